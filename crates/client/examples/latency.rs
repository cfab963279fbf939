//! Times single requests from one thread against a running cluster.
//!
//! Usage: `latency COORDINATOR...`

use std::error::Error;
use std::time::{Duration, Instant};

use hotshard_client::{Config, Secret, Store};

const KEYS: u32 = 5000;
/// For each kind of request, so that a slow cluster gives its figures as soon as a fast one.
const MOST_TIME: Duration = Duration::from_secs(2);
/// Reading the clock costs as much as a get from a local copy.
const CLOCK_EVERY: u32 = 50;

fn main() -> Result<(), Box<dyn Error>> {
    let store = Store::join(Config {
        secret: Secret::from_env()?,
        ..Config::new(std::env::args().skip(1))
    })?;
    if !store.wait_ready(Duration::from_secs(10)) {
        return Err(store.last_dial_error().unwrap_or("the cluster has not formed".into()).into());
    }
    let key = |index| format!("latency:{index}");
    let keys = time(&store, "put", KEYS, |index| store.put(key(index), [7; 350]).wait())?;
    time(&store, "cold get", keys, |index| store.get(key(index)).wait())?;
    time(&store, "hot get", 5_000_000, |_| store.get("latency:0").wait())?;
    let deleted = time(&store, "delete", keys, |index| store.delete(key(index)).wait())?;
    (deleted..keys).try_for_each(|index| store.delete(key(index)).wait().map(drop))?;
    store.leave(Duration::from_secs(10));
    Ok(())
}

/// Returns how many requests there was time for.
fn time<T>(
    store: &Store,
    name: &str,
    most: u32,
    mut request: impl FnMut(u32) -> Result<T, hotshard_client::Error>,
) -> Result<u32, hotshard_client::Error> {
    let (start, before) = (Instant::now(), store.status().counters.lookups_local);
    let mut count = 0;
    while count < most && (count % CLOCK_EVERY != 1 || start.elapsed() < MOST_TIME) {
        request(count)?;
        count += 1;
    }
    let mean = start.elapsed() / count;
    // The status lags by a few milliseconds.
    std::thread::sleep(Duration::from_millis(50));
    let local = store.status().counters.lookups_local - before;
    println!("{name}: {mean:.1?} on average; {local} of {count} from a local copy");
    Ok(count)
}
