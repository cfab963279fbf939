//! Runs callers against the engine in every order that the memory model allows.
//!
//! `cargo test -p hotshard-client --features loom --lib interleavings`

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Wake, Waker};
use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_node::{Copies, Done, Job, Status};
pub use loom::sync::atomic::AtomicBool;
use loom::thread::spawn;

use crate::jobs::Request;
use crate::mailbox::Mailbox;
use crate::shared::{Shared, Sleep};

/// loom's lock, with the method of `parking_lot`'s.
#[derive(Default)]
pub struct Mutex<T>(loom::sync::Mutex<T>);

impl<T> Mutex<T> {
    pub fn lock(&self) -> loom::sync::MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }
}

fn start() -> (Arc<Shared>, mio::Poll) {
    let poll = mio::Poll::new().unwrap();
    let waker = mio::Waker::new(poll.registry(), mio::Token(0)).unwrap();
    (Shared::new(Copies::default().into(), waker.into(), Status::default()).into(), poll)
}

fn was_woken(mut poll: mio::Poll) -> bool {
    let mut events = mio::Events::with_capacity(1);
    poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
    !events.is_empty()
}

fn call(shared: &Arc<Shared>, mailbox: &Arc<Mailbox>, token: u64) -> loom::thread::JoinHandle<()> {
    let (shared, mailbox) = (shared.clone(), mailbox.clone());
    let (began, deadline) = (Moment(0), Moment::NEVER);
    let request = Request { job: Job::Count, began, deadline, token, mailbox };
    spawn(move || shared.submit([request].into_iter()))
}

/// Two callers submit while the engine takes what has come and goes to sleep.
fn assert_woken_if_left(sleep: Sleep, enough: usize) {
    loom::model(move || {
        let ((shared, poll), mailbox) = (start(), Arc::default());
        let callers = [0, 1].map(|token| call(&shared, &mailbox, token));
        let mut taken = VecDeque::new();
        shared.take(&mut taken);
        let sleeps = shared.doze(sleep);
        callers.into_iter().for_each(|caller| caller.join().unwrap());

        let mut left = VecDeque::new();
        shared.take(&mut left);
        assert_eq!(taken.len() + left.len(), 2);
        assert_eq!(!sleeps || was_woken(poll), left.len() >= enough);
    });
}

#[test]
fn the_engine_sleeps_on_only_while_too_few_requests_wait() {
    for requests in [1, 2] {
        assert_woken_if_left(Sleep { requests, until: Moment(0) }, requests);
    }
}

#[test]
fn the_engine_never_sleeps_past_the_time_to_start_a_request() {
    assert_woken_if_left(Sleep { requests: 100, until: Moment::NEVER }, 1);
}

#[test]
fn a_request_that_meets_the_engines_end_is_either_taken_or_refused() {
    loom::model(|| {
        let ((shared, _poll), mailbox) = (start(), Arc::default());
        let callers = [0, 1].map(|token| call(&shared, &mailbox, token));
        let (mut taken, mut refused) = (VecDeque::new(), Vec::new());
        shared.close(&mut taken);
        callers.into_iter().for_each(|caller| caller.join().unwrap());

        mailbox.drain(&mut refused);
        let mut tokens = Vec::from_iter(taken.iter().map(|request| request.token));
        tokens.extend(refused.iter().map(|(token, _)| token));
        tokens.sort_unstable();
        assert_eq!(tokens, [0, 1]);
    });
}

#[derive(Default)]
struct Bell(AtomicBool);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_caller_that_waits_is_woken_for_each_result_that_it_has_not_seen() {
    loom::model(|| {
        let (mailbox, bell) = (Arc::new(Mailbox::default()), Arc::new(Bell::default()));
        // The engine and a worker both deliver.
        let threads = [0, 1].map(|token| {
            let mailbox = mailbox.clone();
            spawn(move || mailbox.deliver([(token, Done::Count(Ok(0)))]))
        });
        let mut results = Vec::new();
        mailbox.drain(&mut results);
        while !mailbox.arm(&Waker::from(bell.clone())) {
            let before = results.len();
            mailbox.drain(&mut results);
            assert!(results.len() > before, "a result that keeps its caller awake can be taken");
        }
        threads.into_iter().for_each(|thread| _ = thread.join().unwrap());

        assert_eq!(bell.0.load(Relaxed), results.len() < 2);
        mailbox.drain(&mut results);
        assert_eq!(results.len(), 2);
    });
}
