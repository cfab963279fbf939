//! Runs a caller's lookup against the node's changes in every order that the memory model allows, with
//! up to three preemptions. `LOOM_MAX_PREEMPTIONS=100` lifts that bound, and takes about two minutes.
//!
//! `cargo test -p hotshard-node --features loom --lib interleavings`

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, Seat};
use hotshard_format::record::Record;
use hotshard_format::time::{Moment, Now};
use hotshard_map::Settings;
use loom::sync::atomic::{self, Ordering};
use loom::sync::{RwLockReadGuard, RwLockWriteGuard};

use super::{Copies, Sharer};
use crate::channel::session::Peer;
use crate::{Answer, Lookups};

/// loom misses a race with a store that follows a load by the same thread. So each access also
/// changes a second word, which orders nothing but makes loom try both orders of any two accesses.
#[derive(Default)]
pub struct AtomicU64 {
    value: atomic::AtomicU64,
    accesses: atomic::AtomicU64,
}

impl AtomicU64 {
    pub fn new(value: u64) -> Self {
        Self { value: atomic::AtomicU64::new(value), accesses: Default::default() }
    }
}

impl std::ops::Deref for AtomicU64 {
    type Target = atomic::AtomicU64;

    fn deref(&self) -> &atomic::AtomicU64 {
        self.accesses.fetch_add(1, Ordering::Relaxed);
        &self.value
    }
}

/// loom's lock, with the methods of `parking_lot`'s.
#[derive(Default)]
pub struct RwLock<T>(loom::sync::RwLock<T>);

impl<T> RwLock<T> {
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().unwrap()
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write().unwrap()
    }
}

const OWNER: Peer = Peer { seat: Seat(1), incarnation: Incarnation(1) };
const HEIR: Peer = Peer { seat: Seat(1), incarnation: Incarnation(2) };
const SECOND: u64 = 1_000_000_000;
const FIRST_END: Moment = Moment(SECOND);
const LATER_END: Moment = Moment(3 * SECOND);

fn key() -> Fingerprint {
    Fingerprint::of(b"key", 0, 1)
}

fn keep(sharer: &mut Sharer, owner: Peer, value: &[u8]) {
    sharer.keep(key(), owner, Record { key: b"key", value, ..Record::default() }, u64::MAX);
}

/// All that a lookup can find while `change` runs. It begins after the lease of the copy "old" has
/// run out, so the owner may have acknowledged a newer value.
fn answers_during(change: fn(&mut Sharer)) -> Vec<String> {
    let answers = Arc::new(Mutex::new(BTreeSet::new()));
    let (mut model, found) = (loom::model::Builder::new(), answers.clone());
    // Clearing visits the lease of every seat.
    model.max_branches = 10_000;
    model.preemption_bound.get_or_insert(3);
    model.check(move || {
        let copies = Arc::new(Copies::new(0));
        let mut sharer = Sharer::new(copies.clone());
        sharer.set_settings(Settings { shards: 1, ..Settings::default() });
        keep(&mut sharer, OWNER, b"old");
        sharer.renewed(OWNER, FIRST_END);

        let node = loom::thread::spawn(move || change(&mut sharer));
        let answer = look_up(&copies);
        node.join().unwrap();
        found.lock().unwrap().insert(answer);
    });
    Vec::from_iter(answers.lock().unwrap().clone())
}

fn look_up(copies: &Copies) -> String {
    let mut lookups = Lookups::new();
    lookups.push(b"key").unwrap();
    copies.answer(&mut lookups, Now { moment: Moment(2 * SECOND), ..Now::default() });
    match lookups.answer(0) {
        Answer::Value { value, .. } => value.escape_ascii().to_string(),
        _ => "nothing".into(),
    }
}

#[test]
fn a_renewal_alone_makes_a_copy_good_again() {
    assert_eq!(answers_during(|sharer| sharer.renewed(OWNER, LATER_END)), ["nothing", "old"]);
}

#[test]
fn a_renewal_never_covers_a_copy_that_was_invalidated_before_it() {
    let answers = answers_during(|sharer| {
        sharer.drop_copy(key());
        sharer.renewed(OWNER, LATER_END);
        keep(sharer, OWNER, b"new");
    });
    assert_eq!(answers, ["new", "nothing"]);
}

#[test]
fn the_lease_of_a_seats_next_member_never_covers_the_last_ones_copies() {
    let answers = answers_during(|sharer| {
        sharer.renewed(HEIR, LATER_END);
        keep(sharer, HEIR, b"new");
    });
    assert_eq!(answers, ["new", "nothing"]);
}

#[test]
fn a_new_lifes_lease_never_covers_the_last_lifes_copies() {
    let answers = answers_during(|sharer| {
        sharer.clear();
        sharer.renewed(OWNER, LATER_END);
    });
    assert_eq!(answers, ["nothing"]);
}
