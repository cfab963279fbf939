//! Bulk transfer. `load` and `dump` join the cluster as nodes that hold no shards, so each key goes
//! straight to or from its steward.

mod backup;
mod census;
pub mod dump;
mod effect;
mod in_doubt;
pub mod load;
mod losses;
mod pace;
mod receipts;
pub mod resp;
pub mod restore;
mod source;
mod spared;
mod summary;
pub mod sync;
mod writer;

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU8;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use hotshard_client::{Config, Error, Pipeline, Store, Trouble, Tuning};
use indicatif::{ProgressBar, ProgressStyle};

use self::census::Counts;
use crate::admin::Target;
use crate::output::short;
use crate::serve::raise_file_limit;

const JOIN_PATIENCE: Duration = Duration::from_secs(15);
const LEAVE_PATIENCE: Duration = Duration::from_secs(10);
/// How long a request is repeated while the cluster cannot serve it.
const PATIENCE: Duration = Duration::from_secs(30);
/// The wait before a refused request is sent again.
const PAUSE: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Membership {
    #[command(flatten)]
    target: Target,
    /// How many streams to run, each as a node of its own [default: a third of the cores, at most 8]
    #[arg(long, value_name = "N")]
    parallel: Option<NonZeroU8>,
    /// This machine's address, as the nodes reach it [default: the one facing the coordinators]
    #[arg(long, value_name = "IP")]
    host: Option<IpAddr>,
}

/// The nodes of one transfer. They leave when this is dropped.
struct Guests(Vec<Store>);

impl Membership {
    fn join(&self, loading: Option<u64>) -> Result<Guests> {
        raise_file_limit();
        let access = self.target.access()?;
        let config = Config {
            listen: self.host.map_or(Config::ANY_ADDRESS, |host| SocketAddr::new(host, 0)),
            secret: access.secret,
            memory_budget: 0,
            tuning: Tuning { guest: true, loading, ..Tuning::default() },
            ..Config::new(&access.coordinators)
        };
        let cores = thread::available_parallelism()?.get();
        let count = self.parallel.map_or(cores.div_ceil(3).min(8), |count| count.get().into());
        let stores = (0..count).map(|_| Store::join(config.clone()));
        let stores = stores.collect::<Result<Vec<_>, _>>()?;
        if let Some(late) = stores.iter().find(|store| !store.wait_ready(JOIN_PATIENCE)) {
            let hint = || "`hotshard status` may say why".to_owned();
            let why = match late.status().trouble {
                Some(Trouble::Release(why)) => why.to_string(),
                _ => late.last_dial_error().unwrap_or_else(hint),
            };
            bail!("cannot join the cluster: {why}");
        }
        Ok(Guests(stores))
    }
}

impl Drop for Guests {
    /// One that fails to leave is evicted, which loses nothing.
    fn drop(&mut self) {
        for patience in [Duration::ZERO, LEAVE_PATIENCE] {
            self.0.iter().for_each(|store| _ = store.leave(patience));
        }
    }
}

/// Passes on an error unless there should be another try. `since` is when the first failed. A write that
/// ended as unknown may have applied, so its caller must not send one that could apply again.
fn allow_retry(error: Error, since: &mut Option<Instant>) -> Result<()> {
    let patience = match error {
        Error::TryAgain | Error::Unknown => PATIENCE,
        // The cleaner may be about to make room.
        Error::OutOfMemory => Duration::from_secs(5),
        _ => bail!(error),
    };
    if since.get_or_insert_with(Instant::now).elapsed() < patience {
        return Ok(());
    }
    match error {
        Error::OutOfMemory => bail!("the pool is full"),
        _ => bail!("the cluster has not served a request for {patience:?}"),
    }
}

/// A pipeline that wakes the calling thread.
fn pipeline(store: &Store) -> Pipeline {
    let this_thread = thread::current();
    store.pipeline(move || this_thread.unpark())
}

/// Sends what is queued, and sleeps until there is a result or it is time to retry.
fn flush_and_wait(pipeline: &mut Pipeline) {
    pipeline.flush();
    if pipeline.arm() {
        thread::park_timeout(PAUSE);
    }
}

/// What the streams have counted, or the first error of any.
fn join_all(streams: Vec<ScopedJoinHandle<'_, Result<Counts>>>) -> Result<Counts> {
    streams.into_iter().try_fold(Counts::default(), |sum, stream| {
        Ok(sum + stream.join().map_err(|_| anyhow!("a stream panicked"))??)
    })
}

/// Shown only on a terminal.
fn progress_bar(verb: &'static str, length: Option<u64>) -> Result<ProgressBar> {
    let (bar, template) = match length {
        Some(length) => {
            (ProgressBar::new(length), "{prefix} {wide_bar} {percent}% {msg}, {eta} left")
        }
        None => (ProgressBar::no_length(), "{prefix} {spinner} {msg}"),
    };
    let bar = bar.with_style(ProgressStyle::with_template(template)?).with_prefix(verb);
    Ok(bar.with_finish(indicatif::ProgressFinish::AndClear))
}

/// The rows that have been read so far.
#[derive(Clone, Copy, Default)]
struct Progress {
    rows: u64,
    /// Of keys and values.
    bytes: u64,
}

impl Progress {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        self.rows += 1;
        self.bytes += (key.len() + value.len()) as u64;
    }

    fn show(self, bar: &ProgressBar) {
        let (rows, seconds) = (self.rows as f64, bar.elapsed().as_secs_f64());
        bar.set_message(format!("{} keys, {}/s", short(rows), short(rows / seconds)));
    }
}
