//! The writes for sets and for rate limits.

use std::time::Duration;

use hotshard_format::members::MembersBuf;
use hotshard_format::write::{Expiry, ExpiryGuard, Rate, Write};

use super::Workload;
use crate::dice::{Dice, Nanos};

/// With this many, a set is long enough to be logged as patches where segments are small.
const MEMBERS: u64 = 40;

impl Workload {
    pub(super) fn audience_write(&mut self, place: usize, now: Nanos, dice: &mut Dice) -> Write {
        let expiry = self.expiry(place, now, dice);
        match dice.below(40) {
            0 => Write::Delete { return_old: dice.percent(50) },
            1 => Write::IncrementField { name: "clicks".into(), by: 1 },
            2..5 if expiry != Expiry::Keep => {
                Write::Expire { expiry, guard: ExpiryGuard::default() }
            }
            5..10 => Write::AddMembers((0..MEMBERS).map(member).collect()),
            10..15 => Write::Atomic((0..dice.between(2, 4)).map(|_| step(dice)).collect()),
            _ => step(dice),
        }
    }
}

fn member(nth: u64) -> String {
    format!("segment-of-an-audience-{nth}")
}

fn step(dice: &mut Dice) -> Write {
    let members: MembersBuf =
        (0..dice.between(1, 2)).map(|_| member(dice.between(0, MEMBERS))).collect();
    if dice.percent(50) { Write::AddMembers(members) } else { Write::RemoveMembers(members) }
}

/// Some buckets fill many times in a run, and others never.
pub(super) fn throttle(place: usize, dice: &mut Dice) -> Write {
    let period = Duration::from_millis([20, 700, 3_600_000][place % 3]);
    Write::Throttle {
        rate: Rate::new(30, 3, period).expect("it is a rate"),
        quantity: dice.between(1, 4),
    }
}
