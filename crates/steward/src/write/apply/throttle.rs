//! What a [rate limit](Rate) does to its key.

use std::cell::OnceCell;

use hotshard_format::time::UnixMillis;
use hotshard_format::write::{Error, Expiry, Outcome, Rate};

use super::value::Value;
use super::{State, Terms};

const NANOS_IN_MILLI: u64 = 1_000_000;

impl State<'_> {
    /// Says whether it took any tokens, and leaves the backlog in the outcome's number.
    pub(super) fn throttle(
        &mut self,
        rate: Rate,
        quantity: u64,
        terms: Terms,
        out: &mut Outcome,
    ) -> Result<bool, Error> {
        // Counted from an earlier time than the one that judges expiry, the key could go at once, and its backlog with it.
        let now = terms.from.0.max(terms.wall.0).0.saturating_mul(NANOS_IN_MILLI);
        let before = self.counter()?.max(0).cast_unsigned().saturating_sub(now);
        out.number = before.cast_signed();
        let Some(backlog) = rate.take(before, quantity).filter(|_| quantity > 0) else {
            return Ok(false);
        };
        let full = now.saturating_add(backlog);
        let value = Value::Counter(full.try_into().or(Err(Error::Overflow))?, OnceCell::new());
        out.number = backlog.cast_signed();
        Ok(self.put(value, Expiry::At(UnixMillis(full.div_ceil(NANOS_IN_MILLI))), terms.from))
    }
}
