//! The order check for generators on separate machines, on a sample of the keys. It sees a stale
//! read only if it is stale by more than the doubt in the clocks' [`Offset`](super::Offset)s.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Wrong, Wrongs};
use crate::traffic::{Key, Stamp};

/// What a request wrote or read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seen {
    Nothing,
    Put(Stamp),
    /// A budget, after this many increments.
    Count(u32),
}

/// An answered lookup or an acknowledged update. Times are microseconds from the run's start,
/// until an offset is applied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Event {
    pub key: Key,
    pub seen: Seen,
    pub began: u64,
    /// `None` for a lookup.
    pub acknowledged: Option<u64>,
}

/// Checks all generators' events of one run, which must be on one clock. Returns how many lookups
/// followed an update.
pub fn check_order<'a>(events: impl Iterator<Item = &'a Event>, wrongs: &mut Wrongs) -> u64 {
    let mut events: Vec<&Event> = events.collect();
    // Updates sort to the time from which every lookup must reflect them.
    events.sort_by_key(|event| event.acknowledged.map_or(event.began, |at| at.saturating_add(1)));
    let mut ends: FxHashMap<(Key, Stamp), u64> = FxHashMap::default();
    // For a feature the latest start of an acknowledged put; for a budget the highest count.
    let mut floors: FxHashMap<Key, u64> = FxHashMap::default();
    let mut checked = 0;
    for &&Event { key, seen, began, acknowledged } in &events {
        if let Some(end) = acknowledged {
            let floor = floors.entry(key).or_default();
            match seen {
                Seen::Count(count) => *floor = (*floor).max(count.into()),
                Seen::Put(stamp) => {
                    *floor = (*floor).max(began);
                    ends.insert((key, stamp), end);
                }
                Seen::Nothing => {}
            }
        } else if let Some(&floor) = floors.get(&key) {
            checked += 1;
            let stale = match seen {
                Seen::Count(count) => u64::from(count) < floor,
                Seen::Put(stamp) => {
                    let overwritten = |end: &u64| *end < floor;
                    stamp.version == 0 || ends.get(&(key, stamp)).is_some_and(overwritten)
                }
                Seen::Nothing => false,
            };
            if stale {
                wrongs.add(key, Wrong::Stale);
            }
        }
    }
    checked
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::Offset;
    use crate::traffic::Kind;

    /// Whether a lookup is stale after these updates, with clocks within 10 of each other.
    fn stale(updates: &[(Seen, u64, u64)], seen: Seen, began: u64) -> bool {
        let key = Key { kind: Kind::Feature, id: 1 };
        let update = |&(seen, began, end)| Event { key, seen, began, acknowledged: Some(end) };
        let mut events: Vec<Event> = updates.iter().map(update).collect();
        events.push(Event { key, seen, began, acknowledged: None });
        let mut wrongs = Wrongs::default();
        events.iter_mut().for_each(|event| Offset { least: 0, most: 10 }.apply(event));
        check_order(events.iter(), &mut wrongs);
        wrongs.count > 0
    }

    #[test]
    fn only_what_the_clocks_prove_is_stale() {
        let [a, b] = [0, 1].map(|writer| Seen::Put(Stamp { version: 1, writer, serial: 0 }));
        assert!(stale(&[(a, 0, 5), (b, 20, 25)], a, 40));
        assert!(!stale(&[(a, 0, 5), (b, 20, 25)], b, 40));
        assert!(!stale(&[(a, 0, 5), (b, 20, 25)], a, 35), "the lookup may have come first");
        assert!(!stale(&[(a, 0, 15), (b, 20, 25)], a, 40), "the puts may have overlapped");
        assert!(stale(&[(a, 0, 5)], Seen::Put(Stamp::default()), 40));
        assert!(stale(&[(Seen::Count(4), 0, 5)], Seen::Count(3), 40));
        assert!(!stale(&[(Seen::Count(4), 0, 5)], Seen::Count(4), 40));
    }
}
