//! The unmeasured stages, which go as fast as the store answers: loading, overwriting, auditing and
//! reading back. A workload's rewrite is such an overwriting too, beside the measured loop.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hotshard_client::{Done, Error, Job, Lookups};
use hotshard_format::time::REQUEST_LIMIT;
use slab::Slab;

use super::Audit;
use crate::check::{Floor, Judge, Seen, Wrongs};
use crate::target::Target;
use crate::traffic::Key;
use crate::units::Count;

const JOBS: usize = 2048;
/// The keys of one lookup while reading back, and the lookups under way.
const READ_BACK: (usize, usize) = (128, 256);
/// How often a long stage says how far it is.
const PROGRESS: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(30);
/// For puts between machines, where one generator that gives up wastes the loads of all.
const LONG_PATIENCE: Duration = Duration::from_secs(300);
const PAUSE: Duration = Duration::from_millis(1);

/// How many jobs a stage keeps under way. It fails if none succeeds within its patience.
#[derive(Clone, Copy)]
pub struct Window {
    jobs: usize,
    patience: Duration,
}

impl Window {
    pub fn of(jobs: usize) -> Self {
        Self { jobs, patience: PATIENCE }
    }

    /// A put takes several times as long between machines as within one.
    pub fn of_puts(judge: &Judge, given: Option<usize>) -> Self {
        match judge.ledger().is_complete() {
            true => Self::of(given.unwrap_or(JOBS)),
            false => Self { jobs: given.unwrap_or(4 * JOBS), patience: LONG_PATIENCE },
        }
    }
}

/// Makes a job of each item and ends it, again until `end` says that it succeeded.
pub fn pump<S, I: Clone, T>(
    target: &mut impl Target,
    Window { jobs, patience }: Window,
    state: &mut S,
    mut items: impl Iterator<Item = I>,
    begin: impl Fn(&mut S, I) -> (T, Job),
    end: impl Fn(&mut S, T, Done) -> Result<bool>,
) -> Result<()> {
    let (mut flights, mut again, mut ended) = (Slab::new(), Vec::new(), Vec::new());
    let mut last_success = Instant::now();
    loop {
        while flights.len() < jobs
            && let Some(item) = again.pop().or_else(|| items.next())
        {
            let (ticket, job) = begin(state, item.clone());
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
        } else if last_success.elapsed() > patience {
            let complaint = target.complaint().map(|text| format!(": {text}")).unwrap_or_default();
            bail!("no request has succeeded for {patience:?}{complaint}");
        } else if count == 0 {
            target.sleep(PAUSE);
        } else {
            std::thread::sleep(PAUSE);
        }
    }
}

/// Says on standard error how many of `keys` have been taken, if that goes on for long.
pub fn with_progress(verb: &str, keys: impl Iterator<Item = Key>) -> impl Iterator<Item = Key> {
    let (began, mut next) = (Instant::now(), PROGRESS);
    keys.zip(0u32..).map(move |(key, taken)| {
        // Reading the clock for each key would slow the stage.
        if taken.is_multiple_of(1024) && began.elapsed() >= next {
            eprintln!("{verb} {} keys in {:.0?}.", Count(taken.into()), began.elapsed());
            next = began.elapsed() + PROGRESS;
        }
        key
    })
}

pub fn written(done: &Done) -> Result<bool> {
    match done {
        Done::Write(Ok(_)) => Ok(true),
        Done::Write(Err(Error::TryAgain | Error::Unknown)) => Ok(false),
        Done::Write(Err(error)) => bail!("a put failed: {error}"),
        done => unreachable!("a put ended as {done:?}"),
    }
}

pub fn load(
    target: &mut impl Target,
    window: Window,
    judge: &Judge,
    keys: impl Iterator<Item = Key>,
) -> Result<()> {
    pump(
        target,
        window,
        &mut (),
        keys,
        |(), key| ((), Job::Write { key: key.name().to_vec(), write: judge.preload(key) }),
        |(), (), done| written(&done),
    )
}

/// A put that finds the pool full is repeated too, since the cleaner may yet make room.
pub fn overwrite(
    target: &mut impl Target,
    window: Window,
    judge: &mut Judge,
    keys: impl Iterator<Item = Key>,
) -> Result<()> {
    let begin = |judge: &mut Judge, key: Key| {
        let (ticket, write) = judge.begin(key);
        (ticket, Job::Write { key: key.name().to_vec(), write })
    };
    pump(target, window, judge, keys, begin, |judge, ticket, done| {
        let Done::Write(end) = done else { unreachable!("a put ended as {done:?}") };
        Ok(judge.end(ticket, &end)?.is_some())
    })
}

/// Reads and judges each of `keys`. Returns their number, and the wrong answers.
pub fn read_back(
    target: &mut impl Target,
    judge: &Judge,
    mut keys: impl Iterator<Item = Key>,
) -> Result<(u64, Wrongs)> {
    let batch =
        || Some(Vec::from_iter(keys.by_ref().take(READ_BACK.0))).filter(|it| !it.is_empty());
    let begin = |_: &mut _, keys: Vec<Key>| {
        let mut lookups = Lookups::new();
        keys.iter().for_each(|key| lookups.push(&key.name()).expect("a few short keys fit"));
        let floors = Vec::from_iter(keys.into_iter().map(|key| (key, judge.floor(key))));
        (floors, Job::Lookups(lookups))
    };
    let end = |(read, wrongs): &mut (u64, Wrongs), floors: Vec<(Key, Floor)>, done| {
        let Done::Lookups(lookups) = done else { unreachable!("a lookup ended as {done:?}") };
        let mut found = Wrongs::default();
        for (at, &(key, floor)) in floors.iter().enumerate() {
            match judge.read(key, floor, lookups.content(at)) {
                Ok(Some(_)) => {}
                Ok(None) => return Ok(false),
                Err(wrong) => found.add(key, wrong),
            }
        }
        *read += floors.len() as u64;
        wrongs.merge(&found);
        Ok(true)
    };
    let mut tally = (0, Wrongs::default());
    pump(target, Window::of(READ_BACK.1), &mut tally, std::iter::from_fn(batch), begin, end)?;
    Ok(tally)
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
    pump(target, Window::of(JOBS), &mut audit, places, begin, end)?;
    Ok(audit)
}
