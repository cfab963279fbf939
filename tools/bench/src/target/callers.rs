//! A node in the generator's own process, called one request at a time from threads or from tasks.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hotshard_client::{Done, Job, Lookups, Outcome, Pending, Store};
use tokio::runtime::{Builder, Runtime};

use super::Target;

/// The name of the threads that call the store.
const THREAD: &str = "caller";
/// With this many threads busy, calls wait for one of them.
const MOST_THREADS: usize = 128;

type Call = (u64, Job, Duration);
type End = (u64, Done);

/// A call that is on its way.
enum Started {
    Lookups(Pending<Lookups>),
    Write(Pending<Outcome>),
}

impl Started {
    fn new(store: &Store, job: Job, within: Duration) -> Self {
        match job {
            Job::Lookups(lookups) => {
                let keys = (0..lookups.len()).map(|index| lookups.key(index));
                Self::Lookups(store.get_many(keys, within))
            }
            Job::Write { key, write } => Self::Write(store.write(key, write)),
            job => unreachable!("the generator made {job:?}"),
        }
    }

    fn wait(self) -> Done {
        match self {
            Self::Lookups(pending) => Done::Lookups(pending.wait().expect(BATCH_FITS)),
            Self::Write(pending) => Done::Write(pending.wait()),
        }
    }

    async fn end(self) -> Done {
        match self {
            Self::Lookups(pending) => Done::Lookups(pending.await.expect(BATCH_FITS)),
            Self::Write(pending) => Done::Write(pending.await),
        }
    }
}

const BATCH_FITS: &str = "only a batch that is too large fails as a whole";

/// A way to make calls away from the generator's thread.
pub trait Dispatch {
    /// Starts the calls that it has room for, and takes those out of `calls`.
    fn dispatch(&mut self, calls: &mut Vec<Call>, store: &Store, ends: &Sender<End>);
}

pub struct Callers<D> {
    dispatch: D,
    store: Store,
    /// Auctions and updates are kept apart, so that no auction waits behind an update.
    calls: [Vec<Call>; 2],
    ends: (Sender<End>, Receiver<End>),
    woken_by: Option<End>,
}

impl<D> Callers<D> {
    pub fn new(store: &Store, dispatch: D) -> Self {
        let (calls, ends) = (Default::default(), mpsc::channel());
        Self { dispatch, store: store.clone(), calls, ends, woken_by: None }
    }
}

impl<D: Dispatch> Target for Callers<D> {
    fn submit(&mut self, token: u64, job: Job, within: Duration) {
        self.calls[usize::from(matches!(job, Job::Write { .. }))].push((token, job, within));
    }

    fn turn(&mut self, ended: &mut Vec<End>) {
        for calls in self.calls.iter_mut().filter(|calls| !calls.is_empty()) {
            self.dispatch.dispatch(calls, &self.store, &self.ends.0);
        }
        let from = ended.len();
        ended.extend(self.woken_by.take().into_iter().chain(self.ends.1.try_iter()));
        for (token, _) in ended[from..].iter().filter(|it| it.0 % 16 == 0 && matches!(it.1, Done::Lookups(_))) {
            let mut spans = SPANS.lock().unwrap();
            if let Some([due, began, end]) = spans.0.remove(token) {
                spans.1 += &format!("{} {} {}\n", (began - due).as_micros(), (end - began).as_micros(), end.elapsed().as_micros());
            }
        }
    }

    fn sleep(&mut self, most: Duration) {
        self.woken_by = self.woken_by.take().or_else(|| self.ends.1.recv_timeout(most).ok());
    }
}

/// Ordinary threads, as many as are needed. One takes the calls that fell due together, makes them
/// all, and waits for each in turn.
pub struct Threads {
    inboxes: Vec<Sender<Vec<Call>>>,
    idle: (Sender<usize>, Receiver<usize>),
    /// The last to have become idle is used first, since it is still in the processor's cache.
    waiting: Vec<usize>,
}

impl Threads {
    pub fn new() -> Self {
        Self { inboxes: Vec::new(), idle: mpsc::channel(), waiting: Vec::new() }
    }

    fn spawn(&mut self, store: &Store, ends: &Sender<End>) -> Option<usize> {
        let index = Some(self.inboxes.len()).filter(|&index| index < MOST_THREADS)?;
        let (inbox, batches) = mpsc::channel::<Vec<Call>>();
        let (store, ends, idle) = (store.clone(), ends.clone(), self.idle.0.clone());
        let serve = move || {
            for calls in batches {
                let start = |(token, job, within)| (token, Started::new(&store, job, within));
                let started: Vec<_> = calls.into_iter().map(start).collect();
                for (token, call) in started {
                    ends.send((token, call.wait())).ok()?;
                }
                idle.send(index).ok()?;
            }
            Some(())
        };
        thread::Builder::new().name(THREAD.to_owned()).spawn(serve).ok()?;
        self.inboxes.push(inbox);
        Some(index)
    }
}

impl Dispatch for Threads {
    fn dispatch(&mut self, calls: &mut Vec<Call>, store: &Store, ends: &Sender<End>) {
        self.waiting.extend(self.idle.1.try_iter());
        if let Some(index) = self.waiting.pop().or_else(|| self.spawn(store, ends)) {
            self.inboxes[index].send(std::mem::take(calls)).expect("an idle thread is alive");
        }
    }
}

/// A tokio task for each call, on a runtime with one worker.
pub struct Tasks(Runtime);

impl Tasks {
    pub fn new() -> Result<Self> {
        Ok(Self(Builder::new_multi_thread().worker_threads(1).thread_name(THREAD).build()?))
    }
}

impl Dispatch for Tasks {
    fn dispatch(&mut self, calls: &mut Vec<Call>, store: &Store, ends: &Sender<End>) {
        let (calls, store, ends) = (std::mem::take(calls), store.clone(), ends.clone());
        // As in a server, the tasks are spawned on the runtime's own thread.
        let now = Instant::now();
        self.0.spawn(async move {
            for (token, job, within) in calls {
                let (store, ends) = (store.clone(), ends.clone());
                tokio::spawn(async move {
                    // Nobody listens once the run has given the call up.
                    let began = (token % 16 == 0 && matches!(job, Job::Lookups(_))).then(Instant::now);
                    let done = Started::new(&store, job, within).end().await;
                    if let Some(began) = began {
                        let due = now - Duration::from_micros(1_799_500).saturating_sub(within);
                        SPANS.lock().unwrap().0.insert(token, [due, began, Instant::now()]);
                    }
                    let _ = ends.send((token, done));
                });
            }
        });
    }
}

static SPANS: std::sync::Mutex<(std::collections::BTreeMap<u64, [Instant; 3]>, String)> =
    std::sync::Mutex::new((std::collections::BTreeMap::new(), String::new()));

impl Drop for Tasks {
    fn drop(&mut self) {
        use std::io::Write;
        let (_, text) = std::mem::take(&mut *SPANS.lock().unwrap());
        let file = std::fs::OpenOptions::new().append(true).create(true).open("/tmp/trial.spans");
        file.unwrap().write_all(text.as_bytes()).unwrap();
    }
}

/// A tokio task for each call, on the generator's own thread.
pub struct Local(Runtime, Store, Vec<Call>, (Sender<End>, Receiver<End>));

impl Local {
    pub fn new(store: &Store) -> Result<Self> {
        let runtime = Builder::new_current_thread().event_interval(u32::MAX).build()?;
        Ok(Self(runtime, store.clone(), Vec::new(), mpsc::channel()))
    }
}

impl Target for Local {
    fn submit(&mut self, token: u64, job: Job, within: Duration) {
        self.2.push((token, job, within));
    }

    fn turn(&mut self, ended: &mut Vec<End>) {
        self.0.block_on(async {
            for (token, job, within) in self.2.drain(..) {
                let (store, ends) = (self.1.clone(), self.3.0.clone());
                tokio::spawn(async move {
                    let _ = ends.send((token, Started::new(&store, job, within).end().await));
                });
            }
            tokio::task::yield_now().await;
        });
        ended.extend(self.3.1.try_iter());
    }

    fn sleep(&mut self, most: Duration) {
        thread::sleep(most.min(Duration::from_micros(500)));
    }
}
