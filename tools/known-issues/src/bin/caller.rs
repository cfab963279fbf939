//! A user of the library's public interface, with one subcommand for each case that needs one.
//! Settings are `name=value`. It prints lines of `name=number`, and the cases judge them.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use hotshard_client::*;

const LONG: Duration = Duration::from_secs(2);

fn main() {
    match std::env::args().nth(1).expect("a subcommand").as_str() {
        "short-writes" => short_writes(),
        other => panic!("no subcommand {other}"),
    }
    std::process::exit(0);
}

// What the cases share.

fn text(name: &str) -> String {
    let found =
        std::env::args().find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.to_owned()));
    found.unwrap_or_else(|| panic!("give {name}=..."))
}

fn number(name: &str) -> usize {
    text(name).parse().unwrap()
}

fn ms(millis: usize) -> Duration {
    Duration::from_millis(millis as u64)
}

/// Joins as a bidder without shards, so that the cluster's own nodes are the stewards.
fn join() -> Store {
    let mut config = Config::new(text("coordinators").split(','));
    config.no_shards = true;
    let store = Store::join(config).unwrap();
    assert!(store.wait_ready(Duration::from_secs(20)), "not serving");
    until("a first read", || {
        store.get_many(names("probe", 200), LONG).wait().is_ok_and(|it| late(&it) == 0)
    });
    store
}

fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(30), "set-up failed: {what}");
        sleep(ms(2));
    }
}

fn names(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|index| format!("{prefix}:{index}")).collect()
}

fn late(found: &Lookups) -> usize {
    (0..found.len()).filter(|&index| found.content(index).is_err()).count()
}

fn pipeline(store: &Store) -> Pipeline {
    let this = thread::current();
    store.pipeline(move || this.unpark())
}

/// The pipeline's next results, or none after 100 ms.
fn results(pipeline: &mut Pipeline) -> Vec<(u64, Done)> {
    pipeline.flush();
    if pipeline.arm() {
        thread::park_timeout(ms(100));
    }
    let mut out = Vec::new();
    pipeline.drain(&mut out);
    out
}

#[derive(Default)]
struct Ends {
    ok: usize,
    try_again: usize,
    unknown: usize,
    other: usize,
}

impl Ends {
    fn add<T>(&mut self, end: Result<T, Error>) {
        *match end {
            Ok(_) => &mut self.ok,
            Err(Error::TryAgain) => &mut self.try_again,
            Err(Error::Unknown) => &mut self.unknown,
            Err(_) => &mut self.other,
        } += 1;
    }

    fn line(&self) -> String {
        format!(
            "ok={} try_again={} unknown={} other={}",
            self.ok, self.try_again, self.unknown, self.other
        )
    }
}

fn rejoins(store: &Store) -> u64 {
    sleep(ms(1500));
    store.status().counters.rejoins
}

// The cases.

fn short_writes() {
    let store = join();
    let (mut pipeline, mut ends, mut flying) = (pipeline(&store), Ends::default(), 0);
    println!("joined=1");
    let began = Instant::now();
    for index in 0.. {
        let goes_on = began.elapsed() < ms(4000);
        if goes_on && flying < 48 {
            let job =
                Job::Write { key: format!("views:{index}").into(), write: Write::Increment(1) };
            pipeline.submit(0, job, ms(number("within")));
            flying += 1;
        } else if flying == 0 {
            break;
        } else {
            for (_, done) in results(&mut pipeline) {
                let Done::Write(end) = done else { unreachable!() };
                (flying, _) = (flying - 1, ends.add(end));
            }
        }
    }
    println!("{} rejoins={}", ends.line(), rejoins(&store));
}
