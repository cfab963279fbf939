//! A user of the library's public interface, with one subcommand for each case that needs one.
//! Settings are `name=value`. It prints lines of `name=number`, and the cases judge them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use hotshard_client::*;

const LONG: Duration = Duration::from_secs(2);

fn main() {
    match std::env::args().nth(1).expect("a subcommand").as_str() {
        "get-burst" => get_burst(),
        "stalled-batches" => stalled_batches(),
        "short-writes" => short_writes(),
        "large-batch" => large_batch(),
        "large-puts" => large_puts(),
        "trouble" => trouble(),
        "await" => awaited(),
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

/// Prints a line, and waits for the script's `go`.
fn step(line: &str) {
    println!("{line}");
    if std::io::stdin().read_line(&mut String::new()).unwrap() == 0 {
        std::process::exit(2);
    }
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

/// Stores `count` values, one at a time.
fn fill(store: &Store, prefix: &str, count: usize, bytes: usize) -> Vec<String> {
    let keys = names(prefix, count);
    keys.iter().for_each(|key| until("a put", || store.put(key, vec![7; bytes]).wait().is_ok()));
    keys
}

fn batch(keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Lookups {
    let mut lookups = Lookups::new();
    keys.into_iter().for_each(|key| lookups.push(key.as_ref()).unwrap());
    lookups
}

fn late(found: &Lookups) -> usize {
    (0..found.len()).filter(|&index| found.content(index).is_err()).count()
}

fn put_job(key: impl Into<Vec<u8>>, value: Vec<u8>) -> Job {
    let write = Write::Put {
        value,
        condition: Condition::Always,
        expiry: Expiry::Never,
        return_old: false,
    };
    Job::Write { key: key.into(), write }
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

/// Flushes, and gives each of `count` results to `each`.
fn collect(pipeline: &mut Pipeline, mut count: usize, mut each: impl FnMut(Done)) {
    let began = Instant::now();
    while count > 0 {
        assert!(began.elapsed() < Duration::from_secs(60), "results never came");
        results(pipeline).into_iter().for_each(|(_, done)| (count, _) = (count - 1, each(done)));
    }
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

/// Reads an absent key every 2 ms on a thread of its own. The function that it returns gives the longest wait in ms.
fn watch(store: &Store) -> impl FnOnce() -> u128 + use<> {
    let (store, (stop, stopped)) = (store.clone(), mpsc::channel::<()>());
    let watcher = thread::spawn(move || {
        let mut longest = Duration::ZERO;
        while stopped.recv_timeout(ms(2)) == Err(mpsc::RecvTimeoutError::Timeout) {
            let began = Instant::now();
            let _ = store.get("absent").wait();
            longest = longest.max(began.elapsed());
        }
        longest.as_millis()
    });
    move || (drop(stop), watcher.join().unwrap()).1
}

fn rejoins(store: &Store) -> u64 {
    sleep(ms(1500));
    store.status().counters.rejoins
}

/// The id of this process's thread with this name.
fn thread_id(name: &str) -> i32 {
    let mut tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap());
    let task = tasks.find(|task| {
        std::fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.trim() == name)
    });
    task.expect("no such thread").file_name().to_str().unwrap().parse().unwrap()
}

unsafe extern "C" {
    safe fn tgkill(process: i32, thread: i32, signal: i32) -> i32;
    safe fn signal(signal: i32, handler: extern "C" fn(i32)) -> usize;
}

// The cases.

fn get_burst() {
    let store = join();
    let keys = fill(&store, "model", number("keys"), number("bytes"));
    step("stored=1");
    let (longest, mut pipeline, mut ends) = (watch(&store), pipeline(&store), Ends::default());
    let all = Vec::from_iter(keys.iter().cycle().take(number("gets")));
    let mut slowest = Duration::ZERO;
    for part in all.chunks(number("window")) {
        let began = Instant::now();
        part.iter().for_each(|key| pipeline.submit(0, Job::Lookups(batch([key])), LONG));
        collect(&mut pipeline, part.len(), |done| {
            let Done::Lookups(found) = done else { unreachable!() };
            ends.add(found.content(0));
        });
        slowest = slowest.max(began.elapsed());
    }
    let (slowest, longest) = (slowest.as_millis(), longest());
    println!(
        "{} burst_ms={slowest} small_read_ms={longest} rejoins={}",
        ends.line(),
        rejoins(&store)
    );
}

fn stalled_batches() {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    let fresh = |count| batch((0..count).map(|_| format!("user:{}", NEXT.fetch_add(1, Relaxed))));
    let store = join();
    let (load, size, gap, within) =
        (store.clone(), number("size"), number("gap_us") as u32, ms(number("within")));
    thread::spawn(move || {
        let began = Instant::now();
        for index in 0..20_000_000 / gap {
            sleep((Duration::from_micros(gap.into()) * index).saturating_sub(began.elapsed()));
            drop(load.look_up(fresh(size), within));
        }
    });
    // An auction has 60 keys, so some are in healthy shards. It is blank if none has an answer.
    let auctions = |millis| {
        let (began, mut count, mut blank, mut run, mut longest) =
            (Instant::now(), 0, 0, None, Duration::ZERO);
        while began.elapsed() < ms(millis) {
            let sent = Instant::now();
            let is_blank = late(&store.look_up(fresh(60), ms(10)).wait().unwrap()) == 60;
            (count, blank, run) =
                (count + 1, blank + is_blank as u32, is_blank.then(|| run.unwrap_or(sent)));
            longest = longest.max(run.map_or(Duration::ZERO, |since| since.elapsed()));
            sleep(ms(2));
        }
        format!("auctions={count} blank={blank} longest_blank_ms={}", longest.as_millis())
    };
    auctions(3000);
    step(&auctions(2000));
    println!("{} rejoins={}", auctions(3000), store.status().counters.rejoins);
}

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

fn large_batch() {
    let store = join();
    let large = fill(&store, "model", number("large"), 1 << 20);
    let profiles = fill(&store, "profile", 3000, number("bytes"));
    let mut profiles = profiles.iter().cycle();
    let (mut reads, mut missed, mut longest, mut batch_ms) = (0, 0, Vec::new(), 0);
    for _ in 0..5 {
        let (began, mut slowest) = (Instant::now(), Duration::ZERO);
        thread::scope(|scope| {
            let big = scope.spawn(|| (store.get_many(&large, LONG).wait(), began.elapsed()));
            while !big.is_finished() {
                let sent = Instant::now();
                let _ = store.get(profiles.next().unwrap()).wait();
                (reads, missed) = (reads + 1, missed + (sent.elapsed() > ms(10)) as u32);
                slowest = slowest.max(sent.elapsed());
                sleep(ms(2));
            }
            batch_ms += big.join().unwrap().1.as_millis() / 5;
        });
        longest.push(slowest.as_millis());
        sleep(ms(300));
    }
    longest.sort();
    println!(
        "reads={reads} over_10ms={missed} batch_ms={batch_ms} longest_ms={} all={longest:?}",
        longest[2]
    );
}

fn large_puts() {
    let store = join();
    let (mut pipeline, mut ends, mut early, mut first) = (pipeline(&store), Ends::default(), 0, 0);
    let jobs = Vec::from_iter(
        names("model", number("puts"))
            .into_iter()
            .map(|key| put_job(key, vec![7; number("bytes")])),
    );
    let (count, began) = (jobs.len(), Instant::now());
    jobs.into_iter().for_each(|job| pipeline.submit(0, job, ms(number("within"))));
    collect(&mut pipeline, count, |done| {
        let Done::Write(end) = done else { unreachable!() };
        if end == Err(Error::TryAgain) {
            early += (began.elapsed() < ms(250)) as u32;
            first = if ends.try_again == 0 { began.elapsed().as_millis() } else { first };
        }
        ends.add(end);
    });
    println!("{} refused_within_250ms={early} first_refusal_ms={first}", ends.line());
}

fn trouble() {
    let store = join();
    let keys = fill(&store, "user", 200, 8);
    step("stored=1");
    let (mut blank, mut untroubled) = (0, 0);
    for _ in 0..10 {
        if late(&store.get_many(&keys, ms(500)).wait().unwrap()) == keys.len() {
            blank += 1;
            untroubled += store.status().trouble.is_none() as u32;
        }
    }
    let endpoint = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, status) = (endpoint.local_addr().unwrap().port(), store.status());
    let _endpoint = store.metrics().serve(endpoint).unwrap();
    step(&format!(
        "blank={blank} untroubled={untroubled} port={port} ({:?}, {:?})",
        status.phase, status.trouble
    ));
}

fn awaited() {
    struct Unpark(thread::Thread);
    impl Wake for Unpark {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    fn block_on<T>(future: impl Future<Output = T>) -> T {
        let (mut future, waker) =
            (std::pin::pin!(future), Waker::from(Arc::new(Unpark(thread::current()))));
        loop {
            match future.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(result) => return result,
                Poll::Pending => thread::park(),
            }
        }
    }
    extern "C" fn stand_still(_: i32) {
        sleep(ms(3000));
    }
    let (store, keys) = (&join(), &names("user", 20));
    sleep(ms(200));
    if number("hold") == 1 {
        signal(10, stand_still);
        assert_eq!(tgkill(std::process::id() as i32, thread_id("hotshard-node"), 10), 0);
        sleep(ms(20));
    }
    let calls: [(&str, &(dyn Fn() + Sync)); 5] = [
        ("batch_wait", &|| drop(store.get_many(keys, ms(10)).wait())),
        ("batch_await", &|| drop(block_on(async { store.get_many(keys, ms(10)).await }))),
        ("batch_pipeline", &|| {
            let mut pipeline = pipeline(store);
            pipeline.submit(0, Job::Lookups(batch(keys)), less_hand_back(ms(10)));
            collect(&mut pipeline, 1, drop);
        }),
        ("get_wait", &|| drop(store.get("user:1").wait())),
        ("put_wait", &|| drop(store.put("other", "1").wait())),
    ];
    let line = thread::scope(|scope| {
        let time = |(name, call): (&str, &(dyn Fn() + Sync))| {
            let began = Instant::now();
            call();
            format!("{name}={}", began.elapsed().as_millis())
        };
        calls
            .map(|call| scope.spawn(move || time(call)))
            .map(|thread| thread.join().unwrap())
            .join(" ")
    });
    println!("{line}");
}
