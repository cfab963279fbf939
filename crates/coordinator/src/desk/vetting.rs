//! What a grant may say, given how sure this coordinator is that it has not been replaced.

use std::time::Duration;

use hotshard_format::time::{LEASE, Moment};
use hotshard_map::Grant;

use crate::era;
use crate::shared::Shared;

/// A lease outlasts this run's last confirmation by at most its own length and this much, and a new
/// run waits this long before `Control` starts its own wait of one lease. So all leases of an
/// earlier run have ended by the time that its successor says so.
pub const GRACE: Duration = Duration::from_millis(100);
/// For how long a coordinator in doubt keeps a node's link.
const LONGEST_REFUSAL: Duration = Duration::from_secs(2);

/// Takes from one link's grants what this coordinator cannot vouch for.
#[derive(Default)]
pub struct Vetting {
    /// Since when every renewal has been refused because the coordinator is in doubt.
    refused: Option<Moment>,
}

impl Vetting {
    /// `None` once a doubt has lasted. The node must then dial again, since this coordinator's address may by now
    /// lead to its successor.
    pub fn vet(&mut self, grant: Grant, shared: &Shared, now: Moment) -> Option<Grant> {
        if era::doubt(shared, now).is_some() {
            let has_lasted = now - *self.refused.get_or_insert(now) > LONGEST_REFUSAL;
            return (!has_lasted).then_some(Grant { lease_from: None, leading: false, ..grant });
        }
        self.refused = None;
        let mut grant = cap(grant, shared.roster.unconfirmed_for(now));
        grant.lease_from.take_if(|_| !era::may_grant(shared, now));
        shared.monitor.edit().counters.leases_granted += u64::from(grant.lease_from.is_some());
        Some(grant)
    }
}

/// Backdates a lease by the time for which this run may have been replaced without knowing it.
fn cap(grant: Grant, unconfirmed_for: Duration) -> Grant {
    let doubt = unconfirmed_for.saturating_sub(GRACE);
    let lease_from = grant.lease_from.filter(|_| doubt < LEASE);
    let backdate = |from: Moment| from.0.checked_sub(doubt.as_nanos() as u64).map(Moment);
    Grant { lease_from: lease_from.and_then(backdate), ..grant }
}

#[cfg(test)]
mod tests {
    use hotshard_format::time::UnixMillis;

    use super::*;

    #[test]
    fn a_lease_starts_no_later_than_the_grace_after_the_last_confirmation() {
        let at = |millis| Moment(0) + Duration::from_millis(millis);
        let grant = Grant {
            lease_from: Some(at(10_000)),
            coordinator: 0,
            voters: 3,
            leading: false,
            cluster: 1,
            wall: UnixMillis(0),
            clock: at(0),
            ..Grant::default()
        };
        let capped = |millis| cap(grant, Duration::from_millis(millis)).lease_from;
        assert_eq!(
            [0, 100, 250, 600].map(capped),
            [Some(at(10_000)), Some(at(10_000)), Some(at(9850)), None]
        );
        assert_eq!(cap(grant, Duration::MAX).lease_from, None);
    }
}
