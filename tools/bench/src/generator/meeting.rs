//! Generators on separate machines wait for each other through the store. Each puts the time of its
//! arrival under a key of its own, so all find the same time for the last.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hotshard_client::{Condition, Done, Expiry, Job, Lookups, Write};
use hotshard_format::write::parse_counter;

use super::bulk::{Window, pump, written};
use super::unix_now;
use crate::target::Target;

const POLL: Duration = Duration::from_millis(200);
/// How often a generator names one that it still waits for.
const REMINDER: Duration = Duration::from_secs(30);

/// What the generators have finished.
#[derive(Clone, Copy, Debug)]
pub enum Meeting {
    Loading,
    ReadingBack,
}

impl Meeting {
    fn key(self, seed: u64, index: u32) -> Vec<u8> {
        format!("meeting:{seed}:{self:?}:{index}").into_bytes()
    }

    pub(super) fn attend(
        self,
        target: &mut impl Target,
        seed: u64,
        index: u32,
        count: u32,
    ) -> Result<Duration> {
        let value = unix_now().as_secs().to_string().into_bytes();
        let (condition, expiry) = (Condition::Always, Expiry::Never);
        let arrival = Write::Put { value, condition, expiry, return_old: false };
        write(target, self.key(seed, index), &arrival)?;
        let (mut awaited, mut last) = (BTreeSet::from_iter(0..count), 0);
        let mut reminded = Instant::now();
        while !awaited.is_empty() {
            std::thread::sleep(POLL);
            // Many lookups at once would pass for auctions, and the others' loads would yield to them.
            while let Some(&other) = awaited.first()
                && let Some(came) = self.arrival(target, seed, other)?
            {
                awaited.remove(&other);
                last = last.max(came);
            }
            if reminded.elapsed() > REMINDER {
                awaited.first().inspect(|other| eprintln!("Waiting for generator {other}."));
                reminded = Instant::now();
            }
        }
        Ok(Duration::from_secs(last))
    }

    /// When a generator came, if it has.
    fn arrival(self, target: &mut impl Target, seed: u64, index: u32) -> Result<Option<u64>> {
        let begin = |_: &mut _, index| {
            let mut lookups = Lookups::new();
            lookups.push(&self.key(seed, index)).expect("one short key fits");
            (index, Job::Lookups(lookups))
        };
        let end = |arrival: &mut Option<u64>, _, done| {
            let Done::Lookups(lookups) = done else { unreachable!("a lookup ended as {done:?}") };
            let Ok(found) = lookups.content(0) else { return Ok(false) };
            if let Some(content) = found {
                let came = parse_counter(content.value).and_then(|it| it.try_into().ok());
                *arrival = Some(came.context("a key of the meeting holds no time")?);
            }
            Ok(true)
        };
        let mut arrival = None;
        pump(target, Window::of(1), &mut arrival, [index].into_iter(), begin, end)?;
        Ok(arrival)
    }
}

pub fn clear(target: &mut impl Target, seed: u64, index: u32) -> Result<()> {
    [Meeting::Loading, Meeting::ReadingBack].into_iter().try_for_each(|meeting| {
        write(target, meeting.key(seed, index), &Write::Delete { return_old: false })
    })
}

fn write(target: &mut impl Target, key: Vec<u8>, write: &Write) -> Result<()> {
    let begin = |(): &mut (), key| ((), Job::Write { key, write: write.clone() });
    pump(target, Window::of(1), &mut (), [key].into_iter(), begin, |(), (), done| written(&done))
}
