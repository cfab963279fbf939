//! `hotshard restore`: gives a cluster back what a ledger has kept.
//!
//! A key gets its ids first and its value last, so that no repeated spend meets the one without the other.
//! Each step is safe to repeat.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use hotshard_client::{
    Condition, Done, Error, Expiry, Fields, Job, Kind, Pipeline, REMEMBER_IDS_FOR, REQUEST_LIMIT,
    Write,
};
use hotshard_ledger::{End, Id, Ids, Present, Saved, Value};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::losses::Outset;
use super::summary::plural;
use super::{Membership, PAUSE, allow_retry, flush_and_wait, pipeline};
use crate::files::quoted;
use crate::output::Output;

const IDS_IN_LIST: usize = 4000;
/// The most keys, and about the most bytes, that are under way.
const KEYS_AT_ONCE: usize = 2048;
const BYTES_AT_ONCE: usize = 4 << 20;
/// Ids are kept for somewhat longer than is promised, and stewards' clocks may differ.
const SLACK: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The ledger's folder. The ledger may be running or not
    #[arg(value_name = "DATA")]
    data: PathBuf,
    /// Also replace or delete keys that exist. It is for a new cluster that was loaded from an older dump
    #[arg(long)]
    replace: bool,
    /// The nodes' setting of that name. The ids of that last stretch are restored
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
    /// Those that are absent although an earlier restore has ended.
    left_absent: u64,
    /// Those that may have changed in a gap.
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
    let (open, last_token, bytes, summary) = Default::default();
    let mut restorer =
        Restorer { pipeline: pipeline(&guests.0[0]), open, last_token, bytes, summary };
    let span = Duration::from_secs(args.remember_ids.into()) + SLACK;
    let keys = saved.selection.clone();
    let ended = saved.each(present, span, |key, value, Ids { all: ids, whole_to }| {
        let last = value.map(|value| last_step(value, args.replace));
        let (steps, failing_since) = Default::default();
        restorer.add(Key { key: key.into(), ids, whole_to, last, steps, failing_since })
    });
    let ended =
        ended.and_then(|ended| restorer.wait_until(|it| it.open.is_empty()).map(|()| ended));
    let End { time, doubtful, .. } =
        ended.context("the restore is incomplete; it is safe to run it again")?;
    outset.report_restored(keys)?;
    ensure!(
        outset.has_kept_writes()?,
        "data is lost or out of reach; see `hotshard status`, and then run this again"
    );
    let summary = Summary { last_change_ms: time.map(|it| it.0), doubtful, ..restorer.summary };
    args.output.report(&summary, summary.text())
}

fn last_step(value: Option<Value>, replaces: bool) -> Write {
    let Some(Value { kind, bytes, expires }) = value else {
        return if replaces { Write::Delete { return_old: false } } else { Write::Describe };
    };
    let condition = if replaces { Condition::Always } else { Condition::Absent };
    let expiry = expires.map_or(Expiry::Never, Expiry::At);
    match kind {
        Kind::String => Write::Put { value: bytes, condition, expiry, return_old: false },
        Kind::Hash => Write::PutHash { fields: Fields::new(&bytes).into(), condition, expiry },
    }
}

impl Summary {
    fn text(&self) -> String {
        let Self { restored, deleted, kept, left_absent, doubtful, ids, .. } = self;
        let [restored, ids, deleted] = [(restored, "key"), (ids, "id"), (deleted, "delete")]
            .map(|(&count, noun)| plural(count, noun));
        let mut text = format!("Restored {restored}, {ids} and {deleted}.");
        if *kept > 0 {
            text += &format!(
                "\n{kept} keys keep their live values. If those came from an older dump, run this again with --replace."
            );
        }
        if *left_absent > 0 {
            text += &format!(
                "\n{left_absent} keys stay absent, since they may have been deleted after an earlier restore. If that had the wrong folder, run this again with --replace."
            );
        }
        if *doubtful > 0 {
            text += &format!(
                "\nThe ledger's values of {doubtful} keys may be out of date, since its scan after a gap had not ended."
            );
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

/// What a key has yet to be sent, and the list that is under way.
struct Key {
    key: Vec<u8>,
    ids: Vec<Id>,
    whole_to: Option<Id>,
    last: Option<Write>,
    steps: Vec<Write>,
    failing_since: Option<Instant>,
}

impl Key {
    /// Makes the next list, unless all is sent.
    fn go_on(&mut self) -> bool {
        let left = self.ids.len().saturating_sub(IDS_IN_LIST);
        self.steps = vec![Write::Restoring { up_to: self.whole_to.filter(|_| left == 0) }];
        self.steps.extend(self.ids.drain(left..).rev().map(Write::Remember));
        self.steps.extend(self.last.take_if(|_| left == 0));
        self.failing_since = None;
        self.steps.len() > 1
    }

    fn bytes(&self) -> usize {
        self.key.len() + size_of_val(&self.steps[..]) + self.steps.last().map_or(0, Write::payload)
    }
}

struct Restorer {
    pipeline: Pipeline,
    open: FxHashMap<u64, Key>,
    last_token: u64,
    bytes: usize,
    summary: Summary,
}

impl Restorer {
    fn add(&mut self, mut key: Key) -> Result<()> {
        if key.go_on() {
            self.send(key);
        }
        self.wait_until(|it| it.open.len() < KEYS_AT_ONCE && it.bytes < BYTES_AT_ONCE)
    }

    fn send(&mut self, key: Key) {
        (self.last_token, self.bytes) = (self.last_token + 1, self.bytes + key.bytes());
        let job = Job::Write { key: key.key.clone(), write: Write::Atomic(key.steps.clone()) };
        self.pipeline.submit(self.last_token, job, REQUEST_LIMIT);
        self.open.insert(self.last_token, key);
    }

    fn wait_until(&mut self, holds: impl Fn(&Self) -> bool) -> Result<()> {
        let mut results = Vec::new();
        while !holds(self) {
            flush_and_wait(&mut self.pipeline);
            self.pipeline.drain(&mut results);
            if results.iter().any(|(_, done)| matches!(done, Done::Write(Err(_)))) {
                thread::sleep(PAUSE);
            }
            results.drain(..).try_for_each(|(token, done)| self.ended(token, done))?;
        }
        Ok(())
    }

    fn ended(&mut self, token: u64, done: Done) -> Result<()> {
        let (Done::Write(result), Some(mut key)) = (done, self.open.remove(&token)) else {
            unreachable!("only writes are submitted")
        };
        self.bytes -= key.bytes();
        match result.and_then(|list| list.steps().last().expect("a list has steps")) {
            Ok(last) => {
                let summary = &mut self.summary;
                for step in &key.steps[1..] {
                    match step {
                        Write::Remember(_) => summary.ids += 1,
                        Write::Delete { .. } => summary.deleted += 1,
                        _ if last.applied => summary.restored += 1,
                        _ if last.existed => summary.kept += 1,
                        Write::Describe => summary.deleted += 1,
                        _ => summary.left_absent += 1,
                    }
                }
                if !key.go_on() {
                    return Ok(());
                }
            }
            Err(error) => {
                let error = if error == Error::TooManyIds { Error::TryAgain } else { error };
                allow_retry(error, &mut key.failing_since)
                    .with_context(|| quoted(&key.key).to_string())?;
            }
        }
        self.send(key);
        Ok(())
    }
}
