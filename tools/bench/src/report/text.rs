//! A report in lines, for a terminal.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;

use super::{Purpose, Report, Run};
use crate::limits::Limits;
use crate::traffic::Workload;
use crate::units::Count;

/// A figure with three decimals, or a dash.
fn figure(value: Option<f64>) -> String {
    value.map_or("-".to_owned(), |value| format!("{value:.3}"))
}

pub fn millis(value: Option<u32>) -> String {
    value.map_or("never".to_owned(), |ms| format!("after {ms} ms"))
}

/// Leaves out what would show as zero.
fn cores(parts: &BTreeMap<String, f64>) -> String {
    let shown = parts.iter().filter(|(_, cores)| **cores >= 0.05);
    let parts: Vec<_> = shown.map(|(name, cores)| format!("{name} {cores:.1}")).collect();
    parts.join(", ")
}

/// The parts of a workload whose numbers are commonly drawn afresh.
fn untidiness(workload: &Workload) -> Option<String> {
    let Workload { surges, uneven, rewrite, fleeting, data, .. } = workload;
    let parts = [
        surges.map(|it| format!("{it:.2?}")),
        uneven.map(|it| format!("{it:.2?}")),
        rewrite.map(|it| format!("{it:.2?}")),
        fleeting.map(|it| format!("{it:.2?}, absent_share {:.2}", data.absent_share)),
        data.pareto.map(|shape| format!("pareto {shape:.2}")),
    ];
    parts.into_iter().flatten().reduce(|all, part| format!("{all}; {part}"))
}

impl Run {
    /// It names full shape, whose pass is no pass of the standard limits.
    fn outcome(&self) -> String {
        let shape = if self.limits.full_shape { " at full shape" } else { "" };
        format!("{}{shape}", if self.pass { "PASS" } else { "FAIL" })
    }

    pub fn verdict(&self) -> String {
        let Limits { auction_ms, update_ms, .. } = self.limits;
        match self.pass {
            true => format!("{}: limits of {auction_ms} ms and {update_ms} ms", self.outcome()),
            false => format!("{}: {}", self.outcome(), self.failures.join(", ")),
        }
    }

    /// A second line, for a run on an emulated network.
    fn on_network(&self) -> Option<String> {
        let (network, auctions, updates) =
            (self.network.as_ref()?, self.failed_auctions, self.failed_updates);
        let hedges = self.nodes.as_ref().map(|nodes| format!("{} hedges, ", nodes.counters.hedges));
        let hedges = hedges.unwrap_or_default();
        Some(format!("\n  failed {auctions} auctions, {updates} updates | {hedges}{network}"))
    }

    /// The run in one line. Its nanoseconds of CPU time and its frames are for each lookup.
    pub fn summary(&self) -> String {
        let frames = self.nodes.as_ref().map(|nodes| {
            let [peer, pool] = [nodes.peer_frames_per_lookup, nodes.pool_frames_per_lookup];
            format!(", frames {} peer {} pool", figure(peer), figure(pool))
        });
        format!(
            "{}{}/s {} s: done {:.1}% on time {:.2}% | p50 {:.2} p99 {:.2} p99.9 {:.1} shift {:.2} \
             update {:.1} ms | {:.1} cores ({}) | {} ns, generator {}{} | {}{}{}",
            if self.purpose == Purpose::Probe { "probe " } else { "" },
            Count(self.rate),
            self.seconds,
            self.completed_share * 100.0,
            self.on_time_share * 100.0,
            self.p50_ms,
            self.p99_ms,
            self.p999_ms,
            self.worst_shift_p99_ms,
            self.update_p99_ms,
            self.cpu.cores_used,
            cores(&self.cpu.by_kind),
            self.cpu.ns_per_lookup,
            self.cpu.generator_ns_per_lookup,
            frames.unwrap_or_default(),
            self.outcome(),
            if self.wrong_answers > 0 { ", WRONG ANSWERS" } else { "" },
            self.on_network().unwrap_or_default(),
        )
    }

    fn latency(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "lookups    {}/s answered, {:.1}% of those offered; {} wrong answers",
            Count(self.lookups_per_s),
            self.completed_share * 100.0,
            self.wrong_answers
        )?;
        writeln!(
            f,
            "auctions   p50 {:.3} ms, p99 {:.3} ms, p99.9 {:.3} ms; {:.3}% over 10 ms; {} failed",
            self.p50_ms,
            self.p99_ms,
            self.p999_ms,
            self.over_10ms_share * 100.0,
            self.failed_auctions
        )?;
        writeln!(
            f,
            "on time    {:.3}% of the auctions whole within {} ms, which is {} lookups/s",
            self.on_time_share * 100.0,
            self.limits.on_time_ms,
            Count(self.on_time_lookups_per_s)
        )?;
        writeln!(
            f,
            "updates    {}/s; p50 {:.3} ms, p99 {:.3} ms, p99.9 {:.3} ms; {} failed, {} of them unknown",
            Count(self.updates_per_s),
            self.update_p50_ms,
            self.update_p99_ms,
            self.update_p999_ms,
            self.failed_updates,
            self.unknown_updates
        )?;
        for shift in &self.shifts {
            let (at, before, after) = (shift.at_s, shift.before_p99_ms, shift.p99_ms);
            let calm = millis(shift.over_limit_ms);
            writeln!(
                f,
                "shift      at {at} s: p99 {before:.3} ms, then {after:.3} ms; calm {calm}"
            )?;
        }
        if let Some(rate) = self.rewrites_per_s {
            writeln!(f, "rewrite    {} puts/s", Count(rate))?;
        }
        self.incidents.fmt(f)?;
        self.complaint.iter().try_for_each(|text| writeln!(f, "error      {text}"))
    }

    fn costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let cpu = &self.cpu;
        let (used, each) = (cpu.cores_used, Count(cpu.lookups_per_core));
        writeln!(f, "cores      {used:.2} ({}); {each} lookups/s each", cores(&cpu.by_kind))?;
        writeln!(
            f,
            "threads    {}; nodes use {:.2} cores for each bidder; generators use {} ns a lookup, \
             the busiest {:.0}% of a core",
            cores(&cpu.by_thread),
            cpu.cores_per_bidder,
            cpu.generator_ns_per_lookup,
            cpu.busiest_generator * 100.0
        )?;
        if let Some(nodes) = &self.nodes {
            let [verbs, pool, peer, local, direct, hot, frames, entries, busiest] = [
                nodes.pool_verbs_per_lookup,
                nodes.pool_frames_per_lookup,
                nodes.peer_frames_per_lookup,
                nodes.local_share,
                nodes.direct_share,
                nodes.hot_feature_local_share,
                nodes.coherence_frames_per_update,
                nodes.invalidations_per_update,
                nodes.busiest_over_mean,
            ]
            .map(figure);
            let [period, gets, rounds, long, unsettled] = [
                nodes.period_ms,
                nodes.server_frames_per_period,
                nodes.rounds_per_batch,
                nodes.long_batch_share,
                nodes.watermark_wait_share,
            ]
            .map(figure);
            writeln!(
                f,
                "a lookup   {verbs} pool verbs, {pool} pool frames, {peer} peer frames, {:.0} bytes \
                 into its node",
                nodes.bytes_per_lookup.unwrap_or_default()
            )?;
            writeln!(f, "a period   {period} ms, with {gets} frames for each memory server")?;
            writeln!(
                f,
                "a batch    {rounds} rounds; {long} over two, {unsettled} for a watermark"
            )?;
            writeln!(f, "answered   {local} by copies ({hot} of hot features), {direct} directly")?;
            writeln!(f, "an update  {frames} coherence frames, {entries} invalidations")?;
            writeln!(
                f,
                "nodes      busiest {busiest} of the mean; {} held; {} freezes, {} over 10 ms",
                ByteSize(nodes.memory_bytes),
                nodes.counters.reshapes,
                nodes.counters.long_freezes
            )?;
        }
        self.pool.iter().try_for_each(|pool| {
            writeln!(
                f,
                "pool       {}, {:.0}% used, {:.0}% live; {} segments cleaned, {} moves, {} evictions",
                ByteSize(pool.bytes),
                pool.used_share * 100.0,
                pool.live_share * 100.0,
                pool.segments_cleaned,
                pool.moves,
                pool.evictions
            )
        })
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (name, keys) = (self.workload.name.escape_debug(), Count(self.keys.into()));
        let conditions = &self.conditions;
        let shape = if self.headline.limits.full_shape { " at full shape" } else { "" };
        writeln!(f, "{name}{shape} on {}; {keys} keys, seed {}", conditions.target, self.seed)?;
        if let Some(untidy) = untidiness(&self.workload) {
            writeln!(f, "traffic    {untidy}")?;
        }
        conditions.hardware.iter().try_for_each(|line| writeln!(f, "hardware   {line}"))?;
        conditions.emulated_network.iter().try_for_each(|it| writeln!(f, "network    {it}"))?;
        conditions.network_in_load.iter().try_for_each(|it| writeln!(f, "load       {it}"))?;
        self.runs.iter().try_for_each(|run| writeln!(f, "{}", run.summary()))?;
        writeln!(f, "\nAt {}/s:", Count(self.headline.rate))?;
        self.headline.latency(f)?;
        self.headline.costs(f)?;
        let mut examples = self.runs.iter().flat_map(|run| &run.wrong_examples);
        examples.try_for_each(|example| writeln!(f, "wrong      {example}"))?;
        conditions.notes.iter().try_for_each(|note| writeln!(f, "note       {note}"))?;
        write!(f, "{}", self.headline.verdict())
    }
}
