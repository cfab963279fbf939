//! Asks a hotshard cluster's coordinators how it is doing.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hotshard_client::Secret;
use hotshard_control::Status;
use hotshard_coordinator::admin::Client;
use serde::{Deserialize, Serialize};

use crate::args::Access;
use crate::generator::{CHURN_ROUNDS, Dataset, Incident, Plan, TICK};
use crate::rig::sizes;

/// How often the progress of a repair is read.
const REPAIR_TICKS: usize = 2;

/// How much a repair had left to do at one time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Repairing {
    pub tick: u32,
    /// Segments and tables that were short of a replica.
    pub short: u64,
}

#[derive(Clone)]
pub struct Observer(Client);

impl Observer {
    pub fn new(coordinators: Vec<String>, secret: Option<Secret>) -> Self {
        Self(Client::new(coordinators, secret))
    }

    /// For the running cluster, if its coordinators were given.
    pub fn of(access: &Access) -> Result<Option<Self>> {
        if access.coordinators.is_empty() {
            return Ok(None);
        }
        let secret = Secret::load(access.secret_file.as_deref())?;
        Ok(Some(Self::new(access.coordinators.clone(), secret)))
    }

    /// Calls `round`, which overwrites keys, until the cleaner is at work. It then goes on for up to
    /// `ageing`, or until there have been as many puts as features, so that segments differ in age
    /// as they do in a long-lived pool. It stops early if `round` gives false. Returns the puts as
    /// a share of the features.
    pub fn wake_cleaner(
        &self,
        dataset: &Dataset,
        ageing: Duration,
        mut round: impl FnMut() -> Result<bool>,
    ) -> Result<f64> {
        let mut status = self.status()?;
        // A pool that is mostly empty is not meant to wrap.
        let roomy = status.pool_bytes / 3 > sizes::live_bytes(dataset);
        let wanted = !roomy && dataset.workload.updates_per_lookup > 0.0;
        let (mut rounds, mut woken) = (0, None);
        while wanted && rounds < 3 * CHURN_ROUNDS && round()? {
            rounds += 1;
            // The coordinators may be choosing a leader.
            let Ok(after) = self.status() else { continue };
            let before = std::mem::replace(&mut status, after);
            if woken.is_some() || has_wrapped(&before, &status) {
                let aged = woken.get_or_insert_with(Instant::now).elapsed() >= ageing;
                if aged || rounds >= CHURN_ROUNDS {
                    break;
                }
            }
        }
        Ok(f64::from(rounds) / f64::from(CHURN_ROUNDS))
    }

    /// If the plan has a kill, follows the repair from then to the end of the run.
    pub fn follow_repair(&self, plan: &Plan) -> Vec<Repairing> {
        let Some(Incident::Kill { at }) = plan.incident else { return Vec::new() };
        let (start, end) = (plan.start(), plan.measured.end);
        let now = || (start.elapsed().as_nanos() / TICK.as_nanos()) as u32;
        let read = |tick| {
            plan.sleep_until(tick);
            let short = self.status().ok()?.under_replicated;
            Some(Repairing { tick: now().max(tick), short })
        };
        (at..end).step_by(REPAIR_TICKS).filter(|&tick| tick >= now()).filter_map(read).collect()
    }

    pub fn status(&self) -> Result<Status> {
        Ok(self.0.status().context("ask the coordinators")?.status)
    }
}

/// Whether cleaning has made at least half of the room that was filled between the two. Until a pool is short of
/// room, it cleans only the few segments that moves leave nearly empty.
fn has_wrapped(before: &Status, after: &Status) -> bool {
    let cleaned = after.segments_cleaned.saturating_sub(before.segments_cleaned);
    let growth = after.pool_used_bytes.saturating_sub(before.pool_used_bytes);
    // Used bytes count both replicas.
    2 * cleaned * u64::from(after.segment_bytes) > growth
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cleaner_is_at_work_once_it_keeps_up_however_much_is_free() {
        let wraps = |used: u64, growth: u64, cleaned: u64| {
            let status = |used: u64, segments_cleaned| Status {
                segment_bytes: 4 << 20,
                pool_bytes: 450_000 << 20,
                pool_used_bytes: used << 20,
                segments_cleaned,
                ..Status::default()
            };
            has_wrapped(&status(used, 55), &status(used + growth, 55 + cleaned))
        };
        assert!(!wraps(280_000, 0, 0) && !wraps(280_000, 5000, 0) && !wraps(280_000, 5000, 55));
        assert!(wraps(440_000, 0, 1) && wraps(400_000, 200, 1200));
    }
}
