//! Decides whether each answer is right.

mod clocks;
mod fleeting;
mod judge;
mod ledger;
mod order;
mod totals;
mod verdict;
mod words;

pub use clocks::{Offset, best_reference};
pub use judge::{Floor, Judge, Ticket};
pub use ledger::Ledger;
pub use order::{Event, Seen, check_order};
pub use totals::{Total, check_totals};
pub use verdict::{Wrong, Wrongs};
pub use words::SharedFile;
