//! What a client writes to each kind of key.

use hotshard_format::fields::FieldsBuf;
use hotshard_format::time::UnixMillis;
use hotshard_format::write::{Condition, Expiry, ExpiryGuard, Write, WriteId};
use hotshard_node::Job;

use super::{Use, Workload, audiences};
use crate::dice::{Dice, MILLI, Nanos};
use crate::host::FIRST_WALL;

pub(super) const FIELDS: [&str; 3] = ["age", "clicks", ""];
/// The longest value of a profile or of one of its fields. The replies of a list then fit in a batch.
const PROFILE_BYTES: u64 = 40;

impl Workload {
    pub(super) fn value(&mut self, place: usize, dice: &mut Dice) -> Vec<u8> {
        self.written += 1;
        let most = match self.keys[place].holds {
            Use::Counter if place < self.load.budgets => return b"1000000000".to_vec(),
            Use::Counter => return (self.written * 1000).to_string().into_bytes(),
            Use::Profile | Use::LargeHash | Use::Audience | Use::Bucket => PROFILE_BYTES,
            Use::Text => self.load.most_value_bytes,
        };
        let length = if self.load.overfull { most } else { dice.spread(4, most) };
        let mut value = format!("v{}", self.written).into_bytes();
        value.resize(value.len().max(length as usize), b'.');
        value
    }

    pub(super) fn expiry(&self, place: usize, now: Nanos, dice: &mut Dice) -> Expiry {
        if let Some(at) = self.load.expire_at.filter(|_| self.keys[place].expiring) {
            return Expiry::At(UnixMillis(FIRST_WALL + at / MILLI));
        }
        match dice.below(if self.keys[place].expiring { 5 } else { 1 }) {
            0 => Expiry::Never,
            1 => Expiry::Keep,
            2 => Expiry::At(UnixMillis(FIRST_WALL + now / MILLI + dice.spread(1, 3000))),
            _ => Expiry::AfterMillis(dice.spread(1, 3000)),
        }
    }

    pub fn first_write(&mut self, place: usize, now: Nanos, dice: &mut Dice) -> Job {
        if self.keys[place].holds == Use::LargeHash {
            let fill = self.fill_hash(dice);
            return self.write(place, fill);
        }
        if let Use::Audience | Use::Bucket = self.keys[place].holds {
            let write = self.random_write(place, now, dice);
            return self.write(place, write);
        }
        if !self.load.caps {
            return self.plain_put(place, dice);
        }
        let (id, expiry) = (self.next_id(place), self.expiry(place, now, dice));
        let count = Write::IncrementOnce { by: 1, id, expiry: Expiry::Never };
        let end = Write::Expire { expiry, guard: ExpiryGuard::default() };
        self.write(place, Write::Atomic(vec![count, end]))
    }

    pub(super) fn random_write(&mut self, place: usize, now: Nanos, dice: &mut Dice) -> Write {
        if place < self.load.budgets {
            return Write::SpendOnce { amount: 1, id: self.next_id(place) };
        }
        match self.keys[place].holds {
            Use::LargeHash => return self.large_hash_write(place, now, dice),
            Use::Audience => return self.audience_write(place, now, dice),
            Use::Bucket => return audiences::throttle(place, dice),
            _ => {}
        }
        let (key, expiry) = (&self.keys[place], self.expiry(place, now, dice));
        let return_old = dice.percent(40);
        if dice.percent(self.load.delete_percent) {
            return Write::Delete { return_old };
        }
        if self.load.campaigns && key.holds != Use::Text && dice.percent(60) {
            return self.campaign_write(place, expiry, dice);
        }
        let condition = match (dice.below(20), &key.seen) {
            (0, _) => return Write::Inspect,
            (1..=3, _) if key.expiring && expiry != Expiry::Keep => {
                return Write::Expire { expiry, guard: ExpiryGuard::default() };
            }
            (draw @ 4..=17, _) if key.holds == Use::Counter => {
                return self.count(place, draw > 10, dice);
            }
            (8..=14, _) if key.holds == Use::Profile => return self.profile_step(place, dice),
            (15..=18, _) if key.holds == Use::Profile => {
                let steps = (0..dice.between(1, 4)).map(|_| self.profile_step(place, dice));
                return Write::Atomic(steps.collect());
            }
            (4, _) => Condition::Absent,
            (5, _) => Condition::Present,
            (6..=7, Some(seen)) => Condition::Equals(seen.clone()),
            _ => Condition::Always,
        };
        Write::Put { value: self.value(place, dice), condition, expiry, return_old }
    }

    /// The same ids come up on every key.
    pub(super) fn next_id(&mut self, place: usize) -> WriteId {
        self.keys[place].ids += 1;
        WriteId::new(self.keys[place].ids.to_le_bytes()).expect("the id is short")
    }

    /// Most counting has an id.
    fn count(&mut self, place: usize, spends: bool, dice: &mut Dice) -> Write {
        let (id, amount) = (self.next_id(place), dice.between(1, 99));
        match (spends, dice.percent(70)) {
            (true, true) => Write::SpendOnce { amount, id },
            (true, false) => Write::Spend(amount),
            (false, true) => Write::IncrementOnce { by: amount as i64, id, expiry: Expiry::Never },
            (false, false) => Write::Increment(amount as i64),
        }
    }

    /// A write to a hash, or now and then one to a string, which may find the wrong kind.
    fn profile_step(&mut self, place: usize, dice: &mut Dice) -> Write {
        let name = dice.pick(&FIELDS);
        match dice.below(16) {
            0..2 => Write::DeleteFields(FieldsBuf::names([name])),
            2..6 => Write::IncrementField { name: name.into(), by: dice.between(1, 99) as i64 },
            6 => Write::GetFields(FieldsBuf::names(FIELDS)),
            7 => Write::GetAndExpire(Expiry::Keep),
            8 => Write::Increment(1),
            9 => Write::DeleteIfEquals(self.keys[place].seen.clone().unwrap_or_default()),
            10..12 => Write::Delete { return_old: false },
            _ => {
                let names = &FIELDS[dice.below(FIELDS.len())..];
                let fields = names.iter().map(|name| (name, self.value(place, dice))).collect();
                Write::SetFields { fields, replace: dice.percent(80) }
            }
        }
    }
}
