//! Decides whether each answer is right.

mod clocks;
mod judge;
mod ledger;
mod order;
mod totals;
mod words;

pub use clocks::{Offset, best_reference};
pub use judge::{Judge, Ticket, Wrong, Wrongs};
pub use ledger::Ledger;
pub use order::{Event, Seen, check_order};
pub use totals::{Total, check_totals};
pub use words::SharedFile;
