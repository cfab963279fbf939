//! What a bidder does through the library, while the cluster around it changes.

mod batches;
mod campaigns;
mod hashes;
mod histories;
mod ids;
mod lists;
mod outages;

use hotshard_client::{Entry, Store};

use crate::support::eventually;

/// A whole scan.
fn everything(store: &Store) -> Vec<Entry> {
    let (mut entries, mut cursor) = (Vec::new(), Some(0));
    eventually("the scan ends", || {
        while let Some(Ok(page)) = cursor.map(|cursor| store.scan(cursor, 1000).wait()) {
            entries.extend(page.entries);
            cursor = Some(page.cursor).filter(|cursor| *cursor != 0);
        }
        cursor.is_none()
    });
    entries
}
