//! The unmeasured stages, which go as fast as the store answers: loading, overwriting and auditing.
//! A workload's rewrite is such an overwriting too, beside the measured loop.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hotshard_client::{Done, Error, Job, Lookups};
use hotshard_format::time::REQUEST_LIMIT;
use slab::Slab;

use super::Audit;
use crate::check::{Floor, Judge, Seen};
use crate::target::Target;
use crate::traffic::Key;

pub const WINDOW: usize = 2048;
/// A stage fails if nothing succeeds for this long.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(1);

/// Makes a job of each item and ends it, again until `end` says that it succeeded.
fn pump<S, I: Copy, T>(
    target: &mut impl Target,
    window: usize,
    state: &mut S,
    mut items: impl Iterator<Item = I>,
    begin: impl Fn(&mut S, I) -> (T, Job),
    end: impl Fn(&mut S, T, Done) -> Result<bool>,
) -> Result<()> {
    let (mut flights, mut again, mut ended) = (Slab::new(), Vec::new(), Vec::new());
    let mut last_success = Instant::now();
    loop {
        while flights.len() < window
            && let Some(item) = again.pop().or_else(|| items.next())
        {
            let (ticket, job) = begin(state, item);
            target.submit(flights.insert((item, ticket)) as u64, job, REQUEST_LIMIT);
        }
        if flights.is_empty() {
            return Ok(());
        }
        target.turn(&mut ended);
        let count = ended.len();
        for (token, done) in ended.drain(..) {
            let (item, ticket) = flights.remove(token as usize);
            if !end(state, ticket, done)? {
                again.push(item);
            }
        }
        if again.len() < count {
            last_success = Instant::now();
        } else if last_success.elapsed() > PATIENCE {
            let complaint = target.complaint().map(|text| format!(": {text}")).unwrap_or_default();
            bail!("no request has succeeded for {PATIENCE:?}{complaint}");
        } else if count == 0 {
            target.sleep(PAUSE);
        } else {
            std::thread::sleep(PAUSE);
        }
    }
}

fn written(done: &Done) -> Result<bool> {
    match done {
        Done::Write(Ok(_)) => Ok(true),
        Done::Write(Err(Error::TryAgain | Error::Unknown)) => Ok(false),
        Done::Write(Err(error)) => bail!("a put failed: {error}"),
        done => unreachable!("a put ended as {done:?}"),
    }
}

pub fn load(
    target: &mut impl Target,
    judge: &Judge,
    keys: impl Iterator<Item = Key>,
) -> Result<()> {
    pump(
        target,
        WINDOW,
        &mut (),
        keys,
        |(), key| ((), judge.preload(key)),
        |(), (), done| written(&done),
    )
}

/// A put that finds the pool full is repeated too, since the cleaner may yet make room.
pub fn overwrite(
    target: &mut impl Target,
    window: usize,
    judge: &mut Judge,
    keys: impl Iterator<Item = Key>,
) -> Result<()> {
    pump(target, window, judge, keys, Judge::begin, |judge, ticket, done| {
        let Done::Write(end) = done else { unreachable!("a put ended as {done:?}") };
        Ok(judge.end(ticket, &end)?.is_some())
    })
}

pub fn audit(target: &mut impl Target, judge: &Judge) -> Result<Audit> {
    let mut audit = Audit { totals: judge.totals(), ..Audit::default() };
    let begin = |audit: &mut Audit, place: usize| {
        let (key, mut lookups) = (audit.totals[place].key, Lookups::new());
        lookups.push(&key.name()).expect("one short key fits");
        ((place, judge.floor(key)), Job::Lookups(lookups))
    };
    let end = |audit: &mut Audit, (place, floor): (usize, Floor), done| {
        let Done::Lookups(lookups) = done else { unreachable!("a lookup ended as {done:?}") };
        let total = &mut audit.totals[place];
        match judge.read(total.key, floor, lookups.content(0)) {
            Ok(Some(Seen::Count(count))) => total.found = Some(count),
            Ok(_) => return Ok(false),
            Err(wrong) => audit.wrongs.add(total.key, wrong),
        }
        Ok(true)
    };
    let places = 0..audit.totals.len();
    pump(target, WINDOW, &mut audit, places, begin, end)?;
    Ok(audit)
}
