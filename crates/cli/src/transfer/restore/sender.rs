//! Sends each key its ids first and its value last, so that no repeated spend meets the one without the other.
//!
//! A list is sent again after any failure. Its steward applies it only if the key still waits for it.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hotshard_client::{Done, Error, Job, Pipeline, REQUEST_LIMIT, Store, Write};
use hotshard_format::write::Restoring;
use hotshard_ledger::Ids;
use hotshard_map::Restores;
use rustc_hash::FxHashMap;

use super::Summary;
use crate::files::quoted;
use crate::transfer::{PAUSE, allow_retry, flush_and_wait, pipeline};

const IDS_IN_LIST: usize = 4000;
/// The most keys, and about the most bytes, that are under way.
const KEYS_AT_ONCE: usize = 2048;
const BYTES_AT_ONCE: usize = 4 << 20;
/// A key whose steward has had no room for its ids for this long is restored without them.
const ROOM_PATIENCE: Duration = Duration::from_secs(5);

/// What a key has yet to be sent, and the list that is under way.
struct Key {
    key: Vec<u8>,
    ids: Ids,
    last: Option<Write>,
    steps: Vec<Write>,
    failing_since: Option<Instant>,
}

impl Key {
    /// Makes the next list, unless all is sent.
    fn go_on(&mut self, run: u64) -> bool {
        let Ids { all, whole_to, lack_some } = &mut self.ids;
        let left = all.len().saturating_sub(IDS_IN_LIST);
        let head = Restoring { run, up_to: whole_to.filter(|_| left == 0), lacks_ids: *lack_some };
        self.steps = vec![Write::Restoring(head)];
        self.steps.extend(all.drain(left..).rev().map(Write::Remember));
        self.steps.extend(self.last.take_if(|_| left == 0));
        self.failing_since = None;
        self.steps.len() > 1
    }

    /// It then refuses all ids until its own would have been forgotten.
    fn give_up_ids(&mut self, run: u64) {
        let value =
            self.steps.pop_if(|step| !matches!(step, Write::Remember(_) | Write::Restoring(_)));
        (self.last, self.ids) =
            (self.last.take().or(value), Ids { lack_some: true, ..Ids::default() });
        self.go_on(run);
    }

    fn bytes(&self) -> usize {
        self.key.len() + size_of_val(&self.steps[..]) + self.steps.last().map_or(0, Write::payload)
    }
}

pub struct Sender {
    pipeline: Pipeline,
    run: u64,
    restores: Restores,
    open: FxHashMap<u64, Key>,
    last_token: u64,
    bytes: usize,
    summary: Summary,
}

impl Sender {
    pub fn new(store: &Store, run: u64, restores: Restores) -> Self {
        let (open, last_token, bytes, summary) = Default::default();
        Self { pipeline: pipeline(store), run, restores, open, last_token, bytes, summary }
    }

    pub fn add(&mut self, key: &[u8], ids: Ids, last: Option<Write>) -> Result<()> {
        // Another ledger that has only some of these keys may have been restored first.
        if self.restores.guard(key).is_none() {
            return Ok(());
        }
        let mut key = Key { key: key.into(), ids, last, steps: Vec::new(), failing_since: None };
        if key.go_on(self.run) || key.ids.lack_some {
            self.send(key);
        }
        self.wait_until(|it| it.open.len() < KEYS_AT_ONCE && it.bytes < BYTES_AT_ONCE)
    }

    pub fn finish(mut self) -> Result<Summary> {
        self.wait_until(|it| it.open.is_empty()).map(|()| self.summary)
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
                if !key.go_on(self.run) {
                    summary.lacking_ids += u64::from(key.ids.lack_some);
                    return Ok(());
                }
            }
            Err(Error::TooManyIds) => {
                if key.failing_since.get_or_insert_with(Instant::now).elapsed() > ROOM_PATIENCE {
                    key.give_up_ids(self.run);
                }
            }
            Err(error) => {
                let error = if error == Error::Unknown { Error::TryAgain } else { error };
                allow_retry(error, &mut key.failing_since)
                    .with_context(|| quoted(&key.key).to_string())?;
            }
        }
        self.send(key);
        Ok(())
    }
}
