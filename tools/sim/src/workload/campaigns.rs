//! The writes for audience segments and for pacing.

use hotshard_format::fields::FieldsBuf;
use hotshard_format::write::{Expiry, ExpiryGuard, Write};

use super::writes::FIELDS;
use super::{Use, Workload};
use crate::dice::Dice;

impl Workload {
    pub(super) fn campaign_write(
        &mut self,
        place: usize,
        expiry: Expiry,
        dice: &mut Dice,
    ) -> Write {
        let (name, amount) = (dice.pick(&FIELDS), dice.between(1, 99));
        if self.keys[place].holds == Use::Counter {
            let (by, most) = (amount as i64, dice.spread(1, 1 << 24) as i64);
            return Write::IncrementUpTo {
                by,
                most,
                id: self.next_id(place),
                expiry: Expiry::Never,
            };
        }
        let some = FIELDS[dice.below(FIELDS.len())..].iter();
        match dice.below(12) {
            0..4 => {
                let fields = some.map(|name| (name, dice.between(1, 999).to_string())).collect();
                Write::PutFields { fields, expiry, if_key: None, if_fields: None }
            }
            4 => {
                let (names, guard) = (FieldsBuf::names([name]), ExpiryGuard::default());
                Write::ExpireFields { names, expiry, guard }
            }
            5 => Write::GetAndExpireFields { names: FieldsBuf::names(FIELDS), expiry },
            6 => Write::IncrementFieldFloat { name: name.into(), by: amount.to_string().into() },
            _ => {
                let amounts = some.map(|&name| (name.into(), amount)).collect();
                Write::SpendFieldsOnce { amounts, id: self.next_id(place) }
            }
        }
    }
}
