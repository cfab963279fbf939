//! Times each operation alone on an otherwise idle cluster, one batch at a time.

mod cases;

use std::io::Write as _;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use hotshard_client::{Config, Error, Lookups, MAX_KEYS, MAX_VALUE, REQUEST_LIMIT, Store, Write};
use hotshard_cluster::{Cluster, Role, Spec};
use serde::Serialize;

use crate::report::FORMAT;
use crate::rig::valkey::connect;
use crate::worker::JOIN_PATIENCE;
use crate::{machine, units};
use cases::{COUNTER, Case, Holds, Library, Redis};

/// A case that writes goes round this many keys, unless they would pass `KEY_SET_BYTES`.
const KEY_SET: u64 = 20_000;
const KEY_SET_BYTES: u64 = 64 << 20;
const LEAST_SAMPLES: usize = 3;
/// Enough reads of a key for it to be copied.
const WARMING_READS: usize = 8;
/// Earlier rows may leave the cleaner with a backlog.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Sizes of the values
    #[arg(long, value_delimiter = ',', default_value = "16,375,10KB,1MiB", value_parser = units::bytes)]
    sizes: Vec<u64>,
    /// Keys in a batch
    #[arg(long, value_delimiter = ',', default_value = "1,20,500",
          value_parser = value_parser!(u64).range(1..=MAX_KEYS as u64))]
    batches: Vec<u64>,
    /// Time only the operations with these names
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    only: Vec<String>,
    /// Time for each row, which has at least three samples
    #[arg(long = "each-ms", value_name = "MS", default_value = "150", value_parser = units::millis)]
    each: Duration,
    /// Also time the commands on this lone Valkey, which keeps the keys that they use
    #[arg(long, value_name = "HOST:PORT")]
    valkey: Option<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Via {
    Library,
    Redis,
    Valkey,
}

#[derive(Serialize)]
struct Row {
    operation: &'static str,
    via: &'static str,
    value_bytes: usize,
    batch: usize,
    samples: usize,
    /// For the whole batch, over the samples that succeeded.
    p50_us: Option<f64>,
    p99_us: Option<f64>,
    failed: usize,
    error: Option<String>,
}

struct Timer<'a> {
    args: &'a Args,
    store: Store,
    redis_address: String,
    rows: Vec<Row>,
    /// Each row goes on through the keys from where the last one stopped.
    keys_used: usize,
}

pub fn run(args: &Args) -> Result<()> {
    let largest = args.sizes.iter().copied().max().unwrap_or(0);
    ensure!(largest <= MAX_VALUE as u64, "a value is at most 1 MiB");
    for name in &args.only {
        ensure!(
            cases::all().iter().any(|case| case.name == name),
            "no operation is named {name:?}"
        );
    }
    let folder = tempfile::Builder::new().prefix("hotshard-bench-").tempdir()?;
    let mut spec = Spec::new(std::env::current_exe()?, folder.path());
    let batch_bytes = largest * args.batches.iter().copied().max().unwrap_or(0);
    spec.memory = (1 << 29) + 4 * batch_bytes;
    spec.add_flags(Role::MemoryServer, ["--delay-us", "10", "--prefault"]);
    spec.add_flags(Role::Node, ["--prefault"]);
    let cluster = Cluster::start(spec)?;
    // As the other nodes do. Otherwise the first rows of each size would time page faults.
    hotshard_link::prefault_heap(3 * batch_bytes);
    let store = Store::join(Config::new(cluster.manifest().coordinators()))?;
    ensure!(store.wait_ready(JOIN_PATIENCE), "the cluster did not serve this node");
    let redis_address = cluster.process(Role::Node, 0).redis.context("no Redis port")?.to_string();
    let mut timer = Timer { args, store, redis_address, rows: Vec::new(), keys_used: 0 };
    let local_copy_ns = timer.local_copy_ns()?;
    timer.say("operation        via         value batch     p50 µs     p99 µs")?;
    timer.group(COUNTER.as_bytes(), &[Holds::Counters, Holds::Nothing])?;
    for &size in &args.sizes {
        let kinds = [Holds::Values, Holds::NewValues, Holds::HotValues, Holds::ValuesOnce];
        timer.group(&vec![b'v'; size as usize], &kinds)?;
        timer.group(&vec![b'v'; size as usize], &[Holds::Hashes])?;
        timer.group(&vec![b'v'; size as usize], &[Holds::Sets])?;
    }
    let hardware = machine::describe()?;
    if args.json {
        let rows = timer.rows;
        let report = serde_json::json!({
            "format": FORMAT, "hardware": hardware, "local_copy_ns": local_copy_ns, "rows": rows
        });
        return Ok(writeln!(std::io::stdout(), "{report}")?);
    }
    let local = local_copy_ns.map_or("none was granted".to_owned(), |ns| format!("{ns:.0} ns"));
    timer.say(&format!("reading a local copy of 375 B: {local}\nhardware: {hardware}"))
}

impl Timer<'_> {
    fn say(&self, line: &str) -> Result<()> {
        Ok(if self.args.json { Ok(()) } else { writeln!(std::io::stdout(), "{line}") }?)
    }

    fn address(&self, via: Via) -> &str {
        self.args.valkey.as_ref().filter(|_| via == Via::Valkey).unwrap_or(&self.redis_address)
    }

    fn fill_valkey(
        connection: &mut redis::Connection,
        keys: &[String],
        write: &Write,
    ) -> Result<()> {
        let (name, words): (_, Vec<&[u8]>) = match write {
            Write::PutSet { members, .. } => ("SADD", members.members().iter().collect()),
            Write::PutHash { fields, .. } => {
                ("HSET", fields.fields().iter().flat_map(<[_; 2]>::from).collect())
            }
            Write::Put { value, .. } => ("SET", vec![value]),
            _ => unreachable!("keys are filled by puts"),
        };
        let mut pipeline = redis::pipe();
        keys.iter().for_each(|key| _ = pipeline.cmd(name).arg(key).arg(&words));
        pipeline.exec(connection).context("store the keys in Valkey")
    }

    fn fill(&self, keys: &[String], write: &Write) -> Result<()> {
        for keys in keys.chunks(((8 << 20) / write.payload().max(1)).min(1000)) {
            let pending: Vec<_> =
                keys.iter().map(|key| (key, self.store.write(key, write.clone()))).collect();
            for (key, pending) in pending {
                let (mut end, start) = (pending.wait(), Instant::now());
                while matches!(end, Err(Error::TryAgain | Error::Unknown))
                    && start.elapsed() < PATIENCE
                {
                    std::thread::sleep(Duration::from_millis(10));
                    end = self.store.write(key, write.clone()).wait();
                }
                end.context("store the keys")?;
            }
        }
        Ok(())
    }

    /// Times every case whose keys hold one of `kinds`.
    fn group(&mut self, value: &[u8], kinds: &[Holds]) -> Result<()> {
        let batches = &self.args.batches;
        let count = (KEY_SET_BYTES / value.len().max(1) as u64).min(KEY_SET);
        let count = batches.iter().copied().fold(count, u64::max);
        let family = match kinds {
            [Holds::Hashes] => "hash:",
            [Holds::Sets] => "set:",
            _ => "",
        };
        let keys: Vec<String> =
            (0..count).map(|key| format!("{family}{}:{key}", value.len())).collect();
        let filling = cases::filling(kinds[0], value);
        self.fill(&keys, &filling)?;
        if let Some(address) = &self.args.valkey {
            Self::fill_valkey(&mut connect(address, None)?, &keys, &filling)?;
        }
        let only = &self.args.only;
        let chosen = |case: &Case| only.is_empty() || only.iter().any(|name| name == case.name);
        for case in cases::all().iter().filter(|case| kinds.contains(&case.holds) && chosen(case)) {
            for &batch in if case.holds == Holds::Nothing { &[1][..] } else { batches } {
                if !matches!(case.library, Library::None) {
                    self.row(case, Via::Library, &keys, value, batch as usize)?;
                }
                self.row(case, Via::Redis, &keys, value, batch as usize)?;
                if self.args.valkey.is_some() && case.redis.is_in_valkey() {
                    self.row(case, Via::Valkey, &keys, value, batch as usize)?;
                }
            }
        }
        Ok(())
    }

    fn row(
        &mut self,
        case: &Case,
        via: Via,
        keys: &[String],
        value: &[u8],
        batch: usize,
    ) -> Result<()> {
        let (mut connection, redis) = (connect(self.address(via), None)?, via != Via::Library);
        let is_hot = case.holds == Holds::HotValues;
        let keys = if is_hot { &keys[..batch] } else { keys };
        for _ in 0..if is_hot { WARMING_READS } else { 0 } {
            // A failure shows again in the samples.
            _ = self.time(case, redis.then_some(&mut connection), keys, value);
        }
        let (mut micros, mut errors, start) = (Vec::new(), Vec::new(), Instant::now());
        let done = (self.keys_used % keys.len()).div_ceil(batch);
        for keys in keys.chunks_exact(batch).cycle().skip(done) {
            if micros.len() + errors.len() >= LEAST_SAMPLES && start.elapsed() > self.args.each {
                break;
            }
            self.keys_used += batch;
            let new = keys.iter().filter(|_| case.holds == Holds::NewValues);
            let new: Vec<_> = new.map(|key| format!("{key}:{}", self.keys_used)).collect();
            let keys = if new.is_empty() { keys } else { &new };
            if matches!(case.holds, Holds::NewValues | Holds::ValuesOnce) {
                let filling = cases::filling(case.holds, value);
                match via {
                    Via::Valkey => Self::fill_valkey(&mut connection, keys, &filling)?,
                    _ => self.fill(keys, &filling)?,
                }
            }
            let end = self.time(case, redis.then_some(&mut connection), keys, value);
            let delete = Library::Write(|_| Write::Delete { return_old: false });
            match via {
                Via::Valkey if !new.is_empty() => {
                    redis::cmd("DEL").arg(&new).exec(&mut connection)?
                }
                _ => delete.call(&self.store, &new, value).context("remove the keys")?,
            }
            match end {
                Ok(took) => micros.push(took.as_nanos() as f64 / 1e3),
                Err(error) => {
                    errors.push(error.to_string());
                    connection = connect(self.address(via), None)?;
                }
            }
        }
        micros.sort_by(f64::total_cmp);
        let at = |percent: usize| micros.get(micros.len() * percent / 100).copied();
        let row = Row {
            operation: case.name,
            via: ["library", "redis", "valkey"][via as usize],
            value_bytes: value.len(),
            batch,
            samples: micros.len(),
            p50_us: at(50),
            p99_us: at(99),
            failed: errors.len(),
            error: errors.into_iter().next(),
        };
        self.say(&row.line())?;
        self.rows.push(row);
        Ok(())
    }

    /// Takes one sample, through the Redis port if there is a `connection`.
    fn time(
        &self,
        case: &Case,
        connection: Option<&mut redis::Connection>,
        keys: &[String],
        value: &[u8],
    ) -> Result<Duration> {
        let request = connection.map(|connection| (connection, case.redis.prepare(keys, value)));
        let began = Instant::now();
        match request {
            Some((connection, ref request)) => Redis::call(connection, request)?,
            None => case.library.call(&self.store, keys, value)?,
        }
        Ok(began.elapsed())
    }

    /// Reads a few keys until they have copies here, and then times reads that the node's counter
    /// shows to have been local. Several are tried, since this node may own some.
    fn local_copy_ns(&self) -> Result<Option<f64>> {
        const READS: u64 = 1000;
        let keys: Vec<String> = (0..8).map(|key| format!("hot:{key}")).collect();
        self.fill(&keys, &cases::filling(Holds::Values, &[b'v'; 375]))?;
        let mut lookups = Lookups::new();
        for key in &keys {
            let (local, start) = (self.store.status().counters.lookups_local, Instant::now());
            let mut half = start;
            for read in
                (0..2 * READS).take_while(|read| read % 1024 != 0 || start.elapsed().as_secs() < 1)
            {
                if read == READS {
                    half = Instant::now();
                }
                lookups.clear();
                lookups.push(key.as_bytes())?;
                lookups = self.store.look_up(lookups, REQUEST_LIMIT).wait()?;
            }
            let nanos = half.elapsed().as_nanos() as f64 / READS as f64;
            // The node publishes its counters when it next has something to do.
            std::thread::sleep(Duration::from_millis(250));
            if half > start
                && self.store.status().counters.lookups_local - local > READS * 2 * 99 / 100
            {
                return Ok(Some(nanos));
            }
        }
        Ok(None)
    }
}

impl Row {
    fn line(&self) -> String {
        let Self { operation, via, batch, failed, .. } = self;
        let size = ByteSize(self.value_bytes as u64).to_string();
        let [p50, p99] =
            [self.p50_us, self.p99_us].map(|us| us.map_or("-".to_owned(), |us| format!("{us:.0}")));
        let error = self.error.as_ref().map(|error| format!("  {failed} failed: {error}"));
        let error = error.unwrap_or_default();
        format!("{operation:<16} {via:<7} {size:>9} {batch:>5} {p50:>10} {p99:>10}{error}")
    }
}
