//! The writes for hashes that are long enough to be logged as patches.

use hotshard_format::fields::FieldsBuf;
use hotshard_format::write::{Condition, Expiry, ExpiryGuard, Write};

use super::Workload;
use super::writes::FIELDS;
use crate::dice::{Dice, Nanos};

/// Such a hash has this many fields beside the short ones of any profile.
const LONG_FIELDS: usize = 32;

fn long_field(nth: usize) -> String {
    format!("segment{nth}")
}

impl Workload {
    /// Makes the key a hash with all its fields.
    pub(super) fn fill_hash(&mut self, dice: &mut Dice) -> Write {
        let mut names = Vec::from_iter((0..LONG_FIELDS).map(long_field));
        names.insert(dice.below(LONG_FIELDS), FIELDS[0].into());
        let value = |name: &String| if name == FIELDS[0] { "9999".into() } else { self.filling() };
        let fields = names.iter().zip(Vec::from_iter(names.iter().map(value))).collect();
        let set = Write::SetFields { fields, replace: true };
        Write::Atomic(vec![Write::Delete { return_old: false }, set])
    }

    fn filling(&mut self) -> String {
        self.written += 1;
        let width = self.load.large_hash_bytes / LONG_FIELDS;
        format!("{:.<1$}", self.written, width - long_field(LONG_FIELDS).len())
    }

    pub(super) fn large_hash_write(&mut self, place: usize, now: Nanos, dice: &mut Dice) -> Write {
        let (key, expiry) = (&self.keys[place], self.expiry(place, now, dice));
        let is_short = key.seen.as_ref().is_none_or(|it| it.len() < self.load.large_hash_bytes / 2);
        match dice.below(100) {
            0..30 if is_short => self.fill_hash(dice),
            0 => self.fill_hash(dice),
            1 => Write::Delete { return_old: false },
            2 => {
                let (value, condition) = (self.value(place, dice), Condition::Always);
                Write::Put { value, condition, expiry, return_old: false }
            }
            3..6 if expiry != Expiry::Keep => {
                Write::Expire { expiry, guard: ExpiryGuard::default() }
            }
            6..9 => {
                let long = (0..LONG_FIELDS).map(long_field);
                Write::GetFields(FieldsBuf::names(long.chain(FIELDS.map(String::from))))
            }
            9..35 if self.load.campaigns => match self.campaign_write(place, expiry, dice) {
                // The checker takes that reply for the whole hash.
                Write::GetAndExpireFields { names, expiry } => {
                    Write::ExpireFields { names, expiry, guard: ExpiryGuard::default() }
                }
                write => write,
            },
            35..50 => {
                Write::Atomic((0..dice.between(2, 4)).map(|_| self.field_step(dice)).collect())
            }
            _ => self.field_step(dice),
        }
    }

    fn field_step(&mut self, dice: &mut Dice) -> Write {
        let name = long_field(dice.below(LONG_FIELDS));
        match dice.below(8) {
            0 => Write::DeleteFields(FieldsBuf::names([name])),
            1..4 => {
                let by = dice.between(1, 999) as i64;
                Write::IncrementField { name: dice.pick(&FIELDS).into(), by }
            }
            _ => {
                let fields = FieldsBuf::from_iter([(name, self.filling())]);
                Write::SetFields { fields, replace: dice.percent(80) }
            }
        }
    }
}
