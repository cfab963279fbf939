//! `hotshard restore`: gives a cluster back what a ledger has kept.
//!
//! It has the map begin a [`Run`], and only then reads the values. Whether a key takes one is its steward's decision.

mod checks;
mod sender;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use hotshard_client::{Condition, Expiry, REMEMBER_IDS_FOR, Write};
use hotshard_format::ids::MapVersion;
use hotshard_ledger::{Ids, Last, Overall, Present, Saved, Value};
use hotshard_map::{Feed, Guard, RestoreStep, Run};
use serde::Serialize;

use self::checks::Checks;
use self::sender::Sender;
use super::Membership;
use super::losses::Outset;
use super::summary::plural;
use crate::output::Output;

const OVERTAKEN: &str = "data was lost again, or another command has taken these keys over";

#[derive(clap::Args)]
pub struct Args {
    /// The ledger's folder. The ledger may be running or not
    #[arg(value_name = "DATA")]
    data: PathBuf,
    /// Make the ledger's keys just as it has them, which overwrites and deletes live ones. They take no writes meanwhile.
    /// It is refused once another restore has given the keys their values
    #[arg(long)]
    replace: bool,
    /// In a new cluster, go on although it has other values for some of the ledger's keys, and keep those
    #[arg(long, conflicts_with = "replace")]
    keep_live: bool,
    /// Store the ledger's values although they may be out of date, which can undo spends and deletes
    #[arg(long)]
    stale: bool,
    /// The nodes' setting of that name. It is needed only if it was longer when the changes were made
    #[arg(long, value_name = "SECONDS", default_value_t = REMEMBER_IDS_FOR.as_secs() as u32)]
    remember_ids: u32,
    #[command(flatten)]
    membership: Membership,
    #[command(flatten)]
    output: Output,
}

#[derive(Default, Serialize)]
struct Summary {
    restored: u64,
    /// The keys that are absent, as the ledger has them.
    deleted: u64,
    /// Those whose live values stay.
    kept: u64,
    /// Those that were deleted or have expired since the loss.
    left_absent: u64,
    /// Those that may lack some ids.
    lacking_ids: u64,
    /// So may all that were given none, including those that the ledger does not know.
    others_lack_ids: bool,
    /// The lost ones whose last changes the ledger may lack.
    doubtful: u64,
    ids: u64,
    last_change_ms: Option<u64>,
}

pub fn run(mut args: Args) -> Result<()> {
    let saved = Saved::open(&args.data).context("nothing was restored")?;
    args.membership.parallel = Some(std::num::NonZeroU8::MIN);
    let guests = args.membership.join(None)?;
    let outset = Outset::note(&args.membership)?;
    let present = Present::of(&outset.status)
        .context("the cluster has lost data; run `hotshard accept-loss`, and then this again")?;
    let checks = Checks { args: &args, store: &guests.0[0], present };
    let Some((run, doubtful)) = begin(&checks, &outset, saved).context("nothing was restored")?
    else {
        return args
            .output
            .report(&Summary::default(), "No key of this ledger waits for a restore.".to_owned());
    };
    let summary = store(&checks, run)
        .and_then(|summary| {
            let end = RestoreStep::End { id: run, lacks_ids: summary.others_lack_ids };
            take(&checks, &outset, end, run).map(|()| Summary { doubtful, ..summary })
        })
        .context("the restore is incomplete; it is safe to run it again")?;
    args.output.report(&summary, summary.text())
}

/// Returns the run's id and the number of doubtful keys, unless there is nothing to do.
fn begin(checks: &Checks<'_>, outset: &Outset, saved: Saved) -> Result<Option<(u64, u64)>> {
    let map = checks.map(outset.status.map_version)?;
    ensure!(map.last_forfeit == outset.status.era_began, OVERTAKEN);
    let Some(guard) = checks.guard(&saved, &map)? else {
        ensure!(outset.has_kept_writes()?, "data is lost or out of reach; see `hotshard status`");
        return Ok(None);
    };
    let (restores, keys) = (&map.feed.restores, saved.selection.clone());
    let check = |guarded| {
        checks.await_ledger(guarded)?;
        let may_have_rivals = guard == Guard::Foreign && !checks.args.keep_live;
        if may_have_rivals { checks.refuse_rivals(&saved) } else { Ok(()) }
    };
    // A refusal should come before any key is closed to its clients.
    let is_stricter = restores.guard_of_any(&keys) < Some(guard);
    check(restores.guarded)?;
    if is_stricter {
        checks.expect_ledger(&map)?;
    }
    let doubtful = checks.count_doubtful(restores.guarded)?;
    let id = u64::from_le_bytes(hotshard_link::random()) | 1;
    if checks.args.replace
        && checks.args.stale
        // Keys that are half replaced stay closed until a run ends.
        && restores.guard_of_any(&keys) < Some(Guard::Replaced)
    {
        checks.expect_live_values()?;
    }
    let run = Run { id, keys, folder: saved.identity, guard, has_ended: false, lacked_ids: None };
    take(checks, outset, RestoreStep::Begin(run, restores.clone().into()), id)?;
    if is_stricter {
        check(checks.map(map.version)?.feed.restores.guarded)?;
    }
    Ok(Some((id, doubtful)))
}

/// Has the map take the step, and waits until every node knows of that.
fn take(checks: &Checks<'_>, outset: &Outset, step: RestoreStep, run: u64) -> Result<()> {
    let ends = matches!(step, RestoreStep::End { .. });
    ensure!(
        !ends || outset.has_kept_writes()?,
        "data is lost or out of reach; see `hotshard status`"
    );
    let map = checks.map(outset.take(step)?)?;
    ensure!(map.feed.restores.run(run).is_some_and(|it| it.has_ended == ends), OVERTAKEN);
    checks.await_version(map.globals.awaited, |map| map.globals.settled)
}

fn store(checks: &Checks<'_>, run: u64) -> Result<Summary> {
    let Checks { args, store, present } = *checks;
    let Feed { restores, ids_span, .. } = checks.map(MapVersion(1))?.feed;
    let span = ids_span.max(Duration::from_secs(args.remember_ids.into()));
    ensure!(restores.run(run).is_some(), OVERTAKEN);
    let (saved, mut sender) = (Saved::open(&args.data)?, Sender::new(store, run, restores));
    // A ledger forgets a deleted key in time, so only one that is up to date can tell that a live key is too many.
    let mut unknown =
        if args.replace && !args.stale { checks.live_keys(&saved)? } else { Default::default() };
    let Overall { time, lacks_ids: others_lack_ids } =
        saved.each(present, span, |key, last, ids| {
            unknown.remove(key);
            let value = match last {
                Last::Earlier(value) => Some(value),
                Last::GivenUp(value) => Some(args.stale.then_some(value)),
                Last::Present => None,
            };
            sender.add(key, ids, value.map(|value| last_step(value, args.replace)))
        })?;
    unknown
        .keys()
        .try_for_each(|key| sender.add(key, Ids::default(), Some(last_step(None, true))))?;
    Ok(Summary { last_change_ms: time.map(|it| it.0), others_lack_ids, ..sender.finish()? })
}

fn last_step(value: Option<Value>, replaces: bool) -> Write {
    let Some(Value { kind, bytes, expires }) = value else {
        return if replaces { Write::Delete { return_old: false } } else { Write::Describe };
    };
    Write::put_any(kind, &bytes, Condition::Always, expires.map_or(Expiry::Never, Expiry::At))
}

impl Summary {
    fn text(&self) -> String {
        let Self { restored, deleted, kept, left_absent, lacking_ids, doubtful, ids, .. } = self;
        let [restored, ids, deleted] = [(restored, "key"), (ids, "id"), (deleted, "delete")]
            .map(|(&count, noun)| plural(count, noun));
        let mut text = format!("Restored {restored}, {ids} and {deleted}.");
        for (&count, what) in [
            (doubtful, "may lack their last changes, since their stewards ended with the loss"),
            (kept, "kept their live values"),
            (left_absent, "stay absent, since they were deleted or expired after the loss"),
            (
                lacking_ids,
                "may lack some ids, and if so answer DATALOSS to all until those would have been forgotten",
            ),
        ] {
            if count > 0 {
                text += &format!("\nKeys that {what}: {count}.");
            }
        }
        if self.others_lack_ids {
            text += "\nA recent gap may hide ids, so keys that were given none answer DATALOSS to all until \
                     those would have been forgotten.";
        }
        if let Some(millis) = self.last_change_ms {
            let time = humantime::format_rfc3339_millis(
                SystemTime::UNIX_EPOCH + Duration::from_millis(millis),
            );
            text += &format!("\nThe ledger's last change before the loss was made at {time}.");
        }
        text
    }
}
