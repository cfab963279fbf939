//! `hotshard sync`: copies a live Valkey or Redis, and follows it until the cut-over.
//!
//! It copies what keys hold, and not the commands that changed them, so nothing depends on a position in a stream.
//! Whatever may have hidden a change begins a new [attempt], which compares all keys again.

mod attempt;
mod fetch;
mod layout;
mod replicas;
mod server;
mod target;
mod tracker;
mod value;
mod worker;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hotshard_client::Error;
use hotshard_map::Space;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use redis::ProtocolVersion;
use serde::Serialize;

use self::attempt::Attempt;
use self::layout::{Account, Layout};
use self::replicas::Replicas;
use self::server::{Access, Address, Setback};
use self::target::Import;
use self::worker::Standing;
use super::losses::Outset;
use super::{Membership, PATIENCE, progress_bar};
use crate::files::quoted;
use crate::output::{Output, note, short};
use crate::signals::Stop;

const POLL: Duration = Duration::from_millis(5);
/// The source counts as unchanging once no key has changed for this long.
const QUIET: Duration = Duration::from_secs(1);
/// When it is time to end, the source gets this long to become so.
const LAST_CHANGES: Duration = Duration::from_secs(3);
/// How often the coordinators are asked whether the import stands, and how soon a setback is followed by another attempt.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How many of the keys that differ are named.
const NAMED: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    /// Go on copying changes. Stop the source's writers and then press Ctrl-C, to learn that the copy is whole
    #[arg(long, short)]
    follow: bool,
    /// Change nothing, and succeed only if both sides hold the same
    #[arg(long, conflicts_with_all = ["follow", "replace"])]
    verify: bool,
    /// Overwrite and delete keys in hotshard even though clients have written to it
    #[arg(long)]
    replace: bool,
    /// Succeed without the keys that hotshard cannot hold. They are still named
    #[arg(long)]
    skip_unsupported: bool,
    #[command(flatten)]
    membership: Membership,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    source: Access,
}

#[derive(Default, Serialize)]
struct Summary {
    /// In hotshard at the end.
    keys: u64,
    stored: u64,
    deleted: u64,
    skipped: u64,
    seconds: f64,
}

pub fn run(args: Args) -> Result<()> {
    let (start, stop, mut nodes) =
        (Instant::now(), Stop::on_signal()?, vec![args.source.from.clone()]);
    find_layout(&args.source, &mut nodes)?;
    let guests = args.membership.join((!args.verify).then_some(0))?;
    let outset = Outset::note(&args.membership)?;
    outset.status.era.context(Error::DataLoss)?;
    let import =
        (!args.verify).then(|| Import::begin(&outset, &guests.0[0], args.replace)).transpose()?;
    let (mut summary, mut failing) = (Summary::default(), None::<(Instant, String)>);
    let bar = progress_bar(if args.verify { "comparing" } else { "copying" }, None)?;
    let mut replicas = Replicas::default();
    let (standings, layout) = loop {
        let mut watch = Watch {
            args: &args,
            stop: &stop,
            outset: &outset,
            import: import.as_ref(),
            bar: &bar,
            looked: Instant::now(),
            whole_since: None,
            ending: None,
        };
        let (mut standings, began) = (Vec::new(), Instant::now());
        let result = find_layout(&args.source, &mut nodes).and_then(|layout| {
            replicas.learn(&args.source, &layout)?;
            standings.resize_with(layout.primaries.len(), Mutex::default);
            let attempt = Attempt {
                access: &args.source,
                layout,
                stores: &guests.0,
                import: watch.import,
                deletes_first: outset.status.space != Space::Ample,
                standings: &standings,
            };
            let is_over = || {
                replicas.learn(&args.source, &attempt.layout)?;
                watch.is_over(&standings)
            };
            attempt.run(is_over).map(|()| attempt.layout)
        });
        let standings = Vec::from_iter(standings.into_iter().map(Mutex::into_inner));
        summary.stored += standings.iter().map(|it| it.stored).sum::<u64>();
        summary.deleted += standings.iter().map(|it| it.deleted).sum::<u64>();
        let why = match result {
            Ok(layout) => break (standings, layout),
            Err(error) => error.downcast::<Setback>()?.0,
        };
        watch.look()?;
        // An attempt that got somewhere ends a run of failures.
        let earlier =
            failing.take().filter(|_| watch.whole_since.is_none() && began.elapsed() < PATIENCE);
        if earlier.as_ref().is_none_or(|it| it.1 != why) {
            note(format_args!(
                "{why}. Changes may have been missed, so all keys will be compared again"
            ));
        }
        let since = earlier.map_or_else(Instant::now, |it| it.0);
        ensure!(
            args.follow && !stop.is_requested() || since.elapsed() < PATIENCE,
            "the copy may differ, since {why}"
        );
        ensure!(args.follow || !stop.is_requested(), "interrupted");
        failing = Some((since, why));
        thread::sleep(LOOK_EVERY);
    };
    drop(bar);
    replicas.check(&args.source, &layout)?;
    summary.skipped = standings.iter().map(|it| it.unfit.len() as u64).sum();
    judge(&standings)?;
    ensure!(
        summary.skipped == 0 || args.skip_unsupported,
        "hotshard cannot hold {} of the keys, which are named above. Change or delete those, or add --skip-unsupported",
        summary.skipped
    );
    summary.keys = target::count(&guests.0[0])?;
    ensure!(
        outset.has_kept_writes()?,
        "hotshard has lost data meanwhile, or cannot reach it; run this again once it is healthy"
    );
    import.map_or(Ok(()), |it| it.check(&outset.status_now()?))?;
    summary.seconds = start.elapsed().as_secs_f64();
    let Summary { keys, stored, deleted, skipped, .. } = summary;
    let work = if args.verify {
        String::new()
    } else {
        format!(" {stored} values were stored, and {deleted} keys deleted.")
    };
    let rest = if skipped > 0 { format!(" {skipped} more were left out.") } else { String::new() };
    args.output.report(&summary, format!("Both sides hold the same {keys} keys.{rest}{work}"))
}

/// Asks the nodes in turn, and replaces them by those that the first to answer knows.
fn find_layout(access: &Access, nodes: &mut Vec<Address>) -> Result<Layout> {
    let ask = |address| Account::of(&mut access.connect(address, ProtocolVersion::RESP2)?, access);
    let mut answers = nodes.iter().map(ask);
    let first = answers.next().expect("there is a node");
    let Account { layout, mut others, .. } =
        first.or_else(|error| answers.flatten().next().ok_or(error))?;
    // A node that is cut off from its cluster must not be the only one that is asked.
    fastrand::shuffle(&mut others);
    *nodes = others.into_iter().chain([access.from.clone()]).collect();
    Ok(layout)
}

/// Fails if any key is known to differ, and names the first few.
fn judge(standings: &[Standing]) -> Result<()> {
    let differing = standings.iter().flat_map(|it| &it.differing);
    differing
        .clone()
        .take(NAMED)
        .for_each(|(key, how)| note(format_args!("the key {} {how}", quoted(key))));
    match (differing.count(), standings.iter().any(|it| it.has_more_differing)) {
        (0, false) => Ok(()),
        (count, has_more) => bail!(
            "the two sides differ in {}{count} of the keys",
            if has_more { "over " } else { "" }
        ),
    }
}

/// Says when an attempt has come to an end.
struct Watch<'a> {
    args: &'a Args,
    stop: &'a Stop,
    outset: &'a Outset,
    import: Option<&'a Import>,
    bar: &'a ProgressBar,
    looked: Instant,
    /// When every key had been compared.
    whole_since: Option<Instant>,
    /// Since when it has been time to end.
    ending: Option<Instant>,
}

impl Watch<'_> {
    fn is_over(&mut self, standings: &[Mutex<Standing>]) -> Result<bool> {
        if self.looked.elapsed() >= LOOK_EVERY {
            self.look()?;
            let sum = |of: fn(&Standing) -> u64| {
                short(standings.iter().map(|it| of(&it.lock())).sum::<u64>() as f64)
            };
            self.bar.set_message(format!(
                "{} keys listed, {} stored",
                sum(|it| it.listed),
                sum(|it| it.stored)
            ));
        }
        let (follows, is_stopped) = (self.args.follow, self.stop.is_requested());
        ensure!(follows || !is_stopped, "interrupted");
        if follows && is_stopped && self.ending.is_none() && self.whole_since.is_none() {
            note(
                "the copy is not yet whole, so it goes on until it is. Press Ctrl-C again to give up",
            );
            self.ending = Some(Instant::now());
        }
        // In this order, no change is overlooked that came before the time.
        let Some(complete_at) = standings.iter().map(|it| it.lock().complete_at).min().flatten()
        else {
            return Ok(false);
        };
        let changed_at = standings.iter().map(|it| it.lock().changed_at).max().flatten();
        if self.whole_since.is_none() {
            (self.whole_since, self.ending) = (Some(Instant::now()), None);
            if follows && !is_stopped {
                self.bar.suspend(|| note("all keys are copied, and changes are being followed"));
            }
        }
        if follows && !is_stopped {
            return Ok(false);
        }
        let ending = *self.ending.get_or_insert_with(Instant::now);
        // The pass may have copied a change before it was told of, or be shorter than a writer's pauses.
        let is_quiet = changed_at.max(self.whole_since).is_some_and(|at| at + QUIET <= complete_at);
        let is_late = complete_at >= ending + LAST_CHANGES + QUIET;
        if self.args.verify {
            // Another sync may be about to mend what differs.
            let agrees = standings.iter().all(|it| it.lock().differing.is_empty());
            return Ok(complete_at >= ending && agrees || is_late);
        }
        ensure!(
            is_quiet || !is_late,
            "the source is still being written to, so the copy is behind. Run this with --follow, and stop it after the writers"
        );
        Ok(is_quiet && complete_at >= ending)
    }

    /// Fails if hotshard has been written to or has lost data. While no coordinator answers, that can wait.
    fn look(&mut self) -> Result<()> {
        if let Some(status) = self.outset.glance() {
            self.import.map_or(Ok(()), |it| it.check(&status))?;
            ensure!(
                status.era_began <= self.outset.status.era_began,
                "hotshard has lost data; run this again"
            );
        }
        self.looked = Instant::now();
        Ok(())
    }
}
