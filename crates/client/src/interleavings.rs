//! Runs callers against the engine in the orders that the memory model allows.
//!
//! `cargo test -p hotshard-client --features loom --lib interleavings`

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Wake, Waker};
use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_node::{Done, Mirror, Status};
use loom::thread::spawn;

use crate::jobs::{Query, Request};
use crate::mailbox::Mailbox;
use crate::queue::{Parcel, Sleep};
use crate::shared::Shared;
use crate::sync::AtomicBool;

/// The queue has too many atomics for every order, so threads are preempted only so often.
fn model_with_queue(test: impl Fn() + Send + Sync + 'static) {
    let mut model = loom::model::Builder::new();
    model.preemption_bound.get_or_insert(3);
    model.check(test);
}

fn start() -> (Arc<Shared>, mio::Poll) {
    let poll = mio::Poll::new().unwrap();
    let waker = mio::Waker::new(poll.registry(), mio::Token(0)).unwrap();
    (Shared::new(Mirror::default().into(), waker.into(), Status::default()).into(), poll)
}

fn was_woken(mut poll: mio::Poll) -> bool {
    let mut events = mio::Events::with_capacity(1);
    poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
    !events.is_empty()
}

fn call(shared: &Arc<Shared>, mailbox: &Arc<Mailbox>, token: u64) -> loom::thread::JoinHandle<()> {
    let (shared, mailbox) = (shared.clone(), mailbox.clone());
    let (began, deadline) = (Moment(0), Moment::NEVER.into());
    let request = Request { job: Query::Count, began, deadline, token };
    spawn(move || shared.submit(Parcel { others: [request].into(), ..Parcel::default() }, &mailbox))
}

/// Two callers submit while the engine takes what has come and goes to sleep.
fn assert_woken_if_left(sleep: Sleep, enough: usize) {
    model_with_queue(move || {
        let ((shared, poll), mailbox) = (start(), Arc::default());
        let callers = [0, 1].map(|token| call(&shared, &mailbox, token));
        let mut taken = Vec::new();
        shared.member.queue.take(&mut taken);
        let sleeps = shared.member.queue.doze(sleep);
        callers.into_iter().for_each(|caller| caller.join().unwrap());

        let mut left = Vec::new();
        shared.member.queue.take(&mut left);
        assert_eq!(taken.len() + left.len(), 2);
        // A request that was taken before its caller had counted it can wake the engine too.
        let is_awake = !sleeps || was_woken(poll);
        assert!(if is_awake { left.len() + taken.len() >= enough } else { left.len() < enough });
    });
}

#[test]
fn the_engine_sleeps_on_only_while_too_few_requests_wait() {
    for requests in [1, 2, 3] {
        assert_woken_if_left(Sleep { requests, until: Moment(0) }, requests);
    }
}

#[test]
fn requests_that_have_all_been_taken_keep_nobody_awake() {
    model_with_queue(|| {
        let ((shared, poll), mailbox) = (start(), Arc::default());
        let callers = [0, 1].map(|token| call(&shared, &mailbox, token));
        callers.into_iter().for_each(|caller| caller.join().unwrap());
        shared.member.queue.take(&mut Vec::new());
        assert!(
            shared.member.queue.doze(Sleep { requests: 1, until: Moment(0) }) && !was_woken(poll)
        );
    });
}

#[test]
fn the_engine_never_sleeps_past_the_time_to_start_a_request() {
    assert_woken_if_left(Sleep { requests: 100, until: Moment::NEVER }, 1);
}

#[test]
fn a_request_that_meets_the_engines_end_is_either_taken_or_refused() {
    model_with_queue(|| {
        let ((shared, _poll), mailbox) = (start(), Arc::default());
        let callers = [0, 1].map(|token| call(&shared, &mailbox, token));
        let (mut taken, mut refused) = (Vec::new(), Vec::new());
        shared.close(&shared.member, &mut taken);
        callers.into_iter().for_each(|caller| caller.join().unwrap());

        refused.extend(mailbox.take());
        let mut tokens = Vec::from_iter(
            taken
                .into_iter()
                .filter_map(|it| it.thing.requests)
                .map(|(parcel, _)| parcel.others[0].token),
        );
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
        results.extend(mailbox.take());
        while !mailbox.arm(&Waker::from(bell.clone())) {
            let before = results.len();
            results.extend(mailbox.take());
            assert!(results.len() > before, "a result that keeps its caller awake can be taken");
        }
        threads.into_iter().for_each(|thread| _ = thread.join().unwrap());

        assert_eq!(bell.0.load(Relaxed), results.len() < 2);
        results.extend(mailbox.take());
        assert_eq!(results.len(), 2);
    });
}
