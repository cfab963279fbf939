//! The leases that two members give each other, and what each knows of the other's clock.
//!
//! A pair lease covers all its holder's direct reads of the giver's pooled shards. It rides on the heads of their frames.

use std::time::Duration;

use hotshard_format::peer::Head;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, PAIR_LEASE, less_drift};

/// Pair leases are asked for until this long after the last use of one.
const KEEP_LEASED: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct PairLeases {
    /// The peer's newest request that is not met yet, on its clock.
    asked: Moment,
    /// The ends of the lease that we gave and of the one that we hold, on our clock.
    pub given: Moment,
    pub held: Moment,
    /// Until when direct reads want the lease renewed.
    direct_until: Moment,
    /// A reading of the peer's clock, and our own clock some time after it was taken.
    reading: Option<(Moment, Moment)>,
}

impl PairLeases {
    /// The least that the peer's clock will show when ours shows `moment`, which is not in the past.
    #[inline]
    pub fn least_clock(&self, moment: Moment) -> Option<Moment> {
        self.reading.map(|(theirs, ours)| theirs + less_drift(moment - ours))
    }

    /// Whether the tables of the peer's pooled shards may be read directly. The pair lease is its
    /// word that no write of theirs that has ended is still on its way there.
    #[inline]
    pub fn allows_direct_read(&mut self, now: Moment) -> bool {
        self.direct_until = now + KEEP_LEASED;
        now < self.held
    }

    pub fn reads_directly(&self, now: Moment) -> bool {
        now < self.direct_until
    }

    /// Meets the peer's request, with a lease that ends before our own does. Returns its end on the
    /// peer's clock, or zero.
    pub fn give(&mut self, now: Moment, own_lease: Moment) -> Moment {
        let left = if upheld(Rule::PairLeaseCap) { own_lease - now } else { PAIR_LEASE };
        let (asked, length) = (std::mem::take(&mut self.asked), left.min(PAIR_LEASE));
        if asked == Moment::default() || length.is_zero() {
            return Moment::default();
        }
        self.given = self.given.max(now + length);
        asked + less_drift(length)
    }

    /// Takes in a frame's head. Every frame that was sent before it must have been acted on.
    pub fn receive(&mut self, head: &Head, now: Moment) {
        let clock = Moment(head.clock.get());
        if head.has(Head::WANTS_LEASE) {
            self.asked = self.asked.max(clock);
        }
        if clock > self.least_clock(now).unwrap_or_default() {
            self.reading = Some((clock, now));
        }
        self.held = self.held.max(Moment(head.lease_until.get()));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn at(micros: u64) -> Moment {
        Moment(micros * 1000)
    }

    proptest! {
        /// The holder's clock is as slow as it may be, and its request took no time to arrive.
        #[test]
        fn a_pair_lease_ends_before_its_givers_own(theirs in 1..1u64 << 40, left in 0..500_000u64) {
            let (mut leases, now) = (PairLeases::default(), at(1_000_000));
            let (clock, flags) = (at(theirs).0.into(), Head::WANTS_LEASE);
            leases.receive(&Head { clock, flags, ..Head::default() }, now);
            let own_lease = at(900_000 + left);
            let held = leases.give(now, own_lease) - at(theirs);
            prop_assert!(held <= less_drift(own_lease - now) && held <= less_drift(PAIR_LEASE));
            prop_assert_eq!(held.is_zero(), own_lease <= now);
            prop_assert!(leases.given <= own_lease.max(now));
        }
    }
}
