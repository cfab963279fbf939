//! How a run went during and after a kill, a slowed node or a time of excess load.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use bytesize::ByteSize;
use hotshard_control::{ServerStatus, Status};
use serde::{Deserialize, Serialize};

use super::text::millis;
use super::timeline::{Timeline, seconds};
use super::{Raw, ratio};
use crate::generator::{Incident, TICKS_PER_SECOND};
use crate::observer::Repairing;
use crate::units::Count;

/// The store has this long to get round a node that died or slowed down.
const FAULT_GRACE: u32 = 2 * TICKS_PER_SECOND;
/// It has this long to be back to normal after an excess.
const EXCESS_GRACE: u32 = TICKS_PER_SECOND;
/// What one of 12 memory servers holds of 3 TB.
const FULL_SERVER_BYTES: f64 = 250e9;

/// The requests that were to start in a stretch of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub from_s: f64,
    pub to_s: f64,
    /// The auctions that were not answered whole within the limits' `on_time_ms`.
    pub missed_auctions: u64,
    pub missed_share: f64,
    pub on_time_lookups_per_s: f64,
    pub p99_ms: f64,
    pub updates_per_s: f64,
    pub update_p99_ms: f64,
    pub failed_updates: u64,
    /// Those of the failed updates whose outcome is unknown.
    pub unknown_updates: u64,
    /// Failed requests that the store never saw. If there are many, the generators were a limit.
    pub unsent: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kill {
    pub at_s: f64,
    /// Until five ticks in a row had such a p99. `None` if that never came.
    pub under_10ms_after_ms: Option<u32>,
    pub under_2ms_after_ms: Option<u32>,
    /// The first 2 s, and from then until the repair or else the run ended.
    pub at_first: Stretch,
    pub in_repair: Stretch,
    pub repair: Option<Repair>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repair {
    /// What was allocated on the servers that went down.
    pub lost_bytes: u64,
    /// The share of the segments and tables short of a replica that got one within the run.
    pub done_share: f64,
    /// From the kill. `None` if the run ended first.
    pub ended_after_s: Option<f64>,
    /// From when a replica was first seen to be missing, so any wait for the server's return counts.
    pub bytes_per_s: f64,
    /// For a server with 250 GB, at that rate.
    pub full_size_minutes: Option<f64>,
}

/// The slowed node's own generator is in none of the latencies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slowed {
    pub at_s: f64,
    /// The share of the time for which the node was really let run.
    pub running_share: f64,
    /// Until five ticks in a row were within the auctions' limit.
    pub calm_after_ms: Option<u32>,
    /// The first 2 s, and the rest of the run.
    pub at_first: Stretch,
    pub afterwards: Stretch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excess {
    /// The lookups a second that were offered meanwhile.
    pub rate: f64,
    pub during: Stretch,
    /// What was answered whole and on time meanwhile, as a share of the run's own rate.
    pub on_time_share_of_rate: f64,
    /// The updates acknowledged for each lookup on time, as a share of the workload's proportion.
    pub update_proportion: f64,
    /// From its end until five ticks in a row were within the auctions' limit.
    pub calm_after_ms: Option<u32>,
    /// From 1 s after its end.
    pub afterwards: Stretch,
}

/// At most one is there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Incidents {
    pub kill: Option<Kill>,
    pub slowed: Option<Slowed>,
    pub excess: Option<Excess>,
}

impl Incidents {
    pub fn new(raw: &Raw, timeline: &Timeline<'_>, batch: f64, updates_per_lookup: f64) -> Self {
        let (plan, mut found) = (&raw.plan, Self::default());
        let stretch = |ticks| Stretch::new(timeline, ticks, batch);
        let calm_after_ms = |tick| timeline.calm_after_ms(tick, plan.limits.auction_ms);
        match plan.incident.clone() {
            None => {}
            Some(Incident::Kill { at }) => {
                let end = repair_end(&raw.repair).unwrap_or(plan.measured.end);
                found.kill = Some(Kill {
                    at_s: seconds(plan, at),
                    under_10ms_after_ms: timeline.calm_after_ms(at, 10.0),
                    under_2ms_after_ms: timeline.calm_after_ms(at, 2.0),
                    at_first: stretch(at..at + FAULT_GRACE),
                    in_repair: stretch(at + FAULT_GRACE..end),
                    repair: raw.status.as_ref().and_then(|it| Repair::new(it, &raw.repair, at)),
                });
            }
            Some(Incident::Slow { at }) => {
                found.slowed = Some(Slowed {
                    at_s: seconds(plan, at),
                    running_share: ratio(raw.running_share, 1.0),
                    calm_after_ms: calm_after_ms(at),
                    at_first: stretch(at..at + FAULT_GRACE),
                    afterwards: stretch(at + FAULT_GRACE..plan.measured.end),
                });
            }
            Some(Incident::Excess { ticks, factor }) => {
                let during = stretch(ticks.clone());
                let on_time = during.on_time_lookups_per_s;
                found.excess = Some(Excess {
                    rate: plan.lookups_per_s * factor,
                    on_time_share_of_rate: ratio(on_time, plan.lookups_per_s),
                    update_proportion: ratio(during.updates_per_s, on_time * updates_per_lookup),
                    during,
                    calm_after_ms: calm_after_ms(ticks.end),
                    afterwards: stretch(ticks.end + EXCESS_GRACE..plan.measured.end),
                });
            }
        }
        found
    }
}

impl Stretch {
    /// What lies past the end of the run is left out.
    fn new(timeline: &Timeline<'_>, ticks: Range<u32>, batch: f64) -> Self {
        let plan = timeline.plan();
        let first = ticks.start.min(plan.measured.end);
        let end = ticks.end.clamp(first, plan.measured.end);
        let (all, from_s, to_s) =
            (timeline.merged(first..end), seconds(plan, first), seconds(plan, end));
        let missed_auctions = all.auctions.count_over(plan.limits.on_time_ms);
        let per_s = |count: u64| ratio(count as f64, to_s - from_s);
        Self {
            from_s,
            to_s,
            missed_auctions,
            missed_share: ratio(missed_auctions as f64, all.auctions.count() as f64),
            on_time_lookups_per_s: (per_s(all.auctions.count() - missed_auctions) * batch).round(),
            p99_ms: all.auctions.quantile_ms(0.99),
            updates_per_s: per_s(all.updates_acknowledged).round(),
            update_p99_ms: all.updates.quantile_ms(0.99),
            failed_updates: all.failed_updates,
            unknown_updates: all.unknown_updates,
            unsent: all.unsent,
        }
    }
}

/// The tick from which nothing was short of a replica any more, if something had been.
fn repair_end(samples: &[Repairing]) -> Option<u32> {
    let last_short = samples.iter().rposition(|sample| sample.short > 0)?;
    samples.get(last_short + 1).map(|sample| sample.tick)
}

impl Repair {
    fn new([before, after]: &[Status; 2], samples: &[Repairing], kill: u32) -> Option<Self> {
        let is_lost =
            |old: &&ServerStatus| !after.server_list.iter().any(|new| new.id == old.id && new.up);
        let lost_bytes = before.server_list.iter().filter(is_lost).map(|it| it.used_bytes).sum();
        Self::of(lost_bytes, samples, kill)
    }

    fn of(lost_bytes: u64, samples: &[Repairing], kill: u32) -> Option<Self> {
        let (first, last) = (samples.iter().find(|sample| sample.short > 0)?, samples.last()?);
        let most = samples.iter().map(|sample| sample.short).max()?;
        let done_share = ratio((most - last.short) as f64, most as f64);
        let (end, ticks) = (repair_end(samples), f64::from(TICKS_PER_SECOND));
        let took = f64::from(end.unwrap_or(last.tick) - first.tick) / ticks;
        let bytes_per_s = ratio(lost_bytes as f64 * done_share, took).round();
        Some(Self {
            lost_bytes,
            done_share,
            ended_after_s: end.map(|end| f64::from(end - kill) / ticks),
            bytes_per_s,
            full_size_minutes: (bytes_per_s > 0.0)
                .then(|| ratio(FULL_SERVER_BYTES / 60.0, bytes_per_s)),
        })
    }
}

impl Display for Stretch {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "           {} to {} s: {:.3}% of the auctions missed, {} lookups/s on time, p99 {:.1} \
             ms; {} updates/s, p99 {:.1} ms, {} failed, {} of them unknown; {} requests unsent",
            self.from_s,
            self.to_s,
            self.missed_share * 100.0,
            Count(self.on_time_lookups_per_s),
            self.p99_ms,
            Count(self.updates_per_s),
            self.update_p99_ms,
            self.failed_updates,
            self.unknown_updates,
            self.unsent
        )
    }
}

impl Display for Repair {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [lost, rate] = [self.lost_bytes, self.bytes_per_s as u64].map(ByteSize);
        write!(f, "repair     {:.0}% of {lost} at {rate}/s; ", self.done_share * 100.0)?;
        match self.ended_after_s {
            Some(seconds) => write!(f, "it ended after {seconds} s")?,
            None => write!(f, "the run ended first")?,
        }
        let mut minutes = self.full_size_minutes.iter();
        minutes.try_for_each(|minutes| write!(f, "; 250 GB would take {minutes:.1} minutes"))?;
        writeln!(f)
    }
}

impl Display for Incidents {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let Some(kill) = &self.kill {
            let [ten, two] = [kill.under_10ms_after_ms, kill.under_2ms_after_ms].map(millis);
            writeln!(f, "kill       at {} s: p99 under 10 ms {ten}, under 2 ms {two}", kill.at_s)?;
            write!(f, "{}{}", kill.at_first, kill.in_repair)?;
            kill.repair.iter().try_for_each(|repair| repair.fmt(f))?;
        }
        if let Some(Slowed { at_s, running_share, calm_after_ms, at_first, afterwards }) =
            &self.slowed
        {
            let (percent, calm) = (running_share * 100.0, millis(*calm_after_ms));
            writeln!(
                f,
                "slowed     at {at_s} s, to {percent:.0}% of the time; others calm {calm}"
            )?;
            write!(f, "{at_first}{afterwards}")?;
        }
        self.excess.iter().try_for_each(|excess| {
            writeln!(
                f,
                "excess     of {}/s: {:.0}% of the run's rate on time, with {:.2} times the usual \
                 share of updates; calm {}",
                Count(excess.rate),
                excess.on_time_share_of_rate * 100.0,
                excess.update_proportion,
                millis(excess.calm_after_ms)
            )?;
            write!(f, "{}{}", excess.during, excess.afterwards)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn repair(short: &[u64]) -> Option<Repair> {
        let sample = |(tick, &short)| Repairing { tick, short };
        let samples: Vec<_> = (10..).step_by(10).zip(short).map(sample).collect();
        Repair::of(6_000_000_000, &samples, 10)
    }

    #[test]
    fn the_rate_of_repair_counts_only_what_was_done() {
        let whole = repair(&[0, 80, 40, 0, 0]).unwrap();
        assert_eq!((whole.ended_after_s, whole.bytes_per_s), (Some(3.0), 3e9));
        let part = repair(&[0, 80, 70, 60]).unwrap();
        assert_eq!((part.ended_after_s, part.done_share, part.bytes_per_s), (None, 0.25, 7.5e8));
        assert_eq!(repair(&[80, 80]).unwrap().full_size_minutes, None);
        assert!(repair(&[0, 0]).is_none());
    }
}
