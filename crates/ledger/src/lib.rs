//! A ledger keeps every change to the keys that it follows, and their present values, in a folder.
//!
//! Its node delivers the changes, and each delivery becomes one synced *block* of `feed.db`. A second thread
//! *folds* the blocks into `values.db`, and scans the cluster after a gap. [`Tail`] and [`Saved`] read the
//! folder, whether or not the ledger runs.

mod bundles;
mod database;
mod feed;
mod ids;
mod latest;
mod lines;
mod onlooker;
mod run;
mod saved;
mod scan;
mod sorter;
mod standing;
mod tail;
#[cfg(test)]
mod tests;
mod values;

pub use feed::Retention;
pub use hotshard_format::feed::Selection;
pub use ids::{Id, Ids};
pub use run::{Ledger, Watch};
pub use saved::{Last, Overall, Saved};
pub use scan::Pages;
pub use standing::Readiness;
pub use tail::Tail;
pub use values::{Present, Value};
