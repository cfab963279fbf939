//! What the library promises even when no cluster answers.

use std::io::{Read, Write as _};
use std::net::{TcpListener, TcpStream};
use std::pin::pin;
use std::sync::{Arc, Barrier, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::thread;
use std::time::{Duration, Instant};

use hotshard_client::{
    Answer, Config, Done, Error, Job, JoinError, Lookups, MAX_KEY, MAX_KEYS, MAX_VALUE, Phase,
    Secret, Store, Write,
};
use hotshard_link::start_handshake;
use hotshard_wire::handshake::Side;
use hotshard_wire::{Identity, Role};

const SHORT: Duration = Duration::from_millis(20);
const LONG: Duration = Duration::from_secs(30);
const LATE: Answer<'_> = Answer::Unavailable(Error::TryAgain);

/// A node whose one coordinator, known by name, never says anything.
fn lonely() -> (Store, TcpListener) {
    let coordinator = TcpListener::bind("127.0.0.1:0").unwrap();
    let name = format!("localhost:{}", coordinator.local_addr().unwrap().port());
    (Store::join(Config::new([name])).unwrap(), coordinator)
}

fn lookups(keys: usize) -> Job {
    let mut lookups = Lookups::new();
    (0..keys).for_each(|key| lookups.push(&key.to_le_bytes()).unwrap());
    Job::Lookups(lookups)
}

#[test]
fn settings_that_cannot_work_are_refused() {
    let good = || Config::new(["127.0.0.1:1"]);
    let everywhere = "0.0.0.0:0".parse().unwrap();
    let error = |config| Store::join(config).unwrap_err();
    assert!(matches!(error(Config { coordinators: vec![], ..good() }), JoinError::NoCoordinators));
    assert!(matches!(error(Config::new(["localhost"])), JoinError::BadAddress(_)));
    let exposed = error(Config { listen: everywhere, advertise: Some("a:1".into()), ..good() });
    assert!(exposed.to_string().contains("without a cluster secret"));
}

#[test]
fn a_node_starts_before_the_names_of_its_coordinators_resolve() {
    // No name server is asked about an empty label.
    let secret = Secret::new("s".repeat(16)).ok();
    let store = Store::join(Config { secret, ..Config::new(["not..yet:1"]) }).unwrap();
    assert_eq!(store.get("k").wait(), Err(Error::TryAgain));
    TcpStream::connect(("127.0.0.1", store.address().port())).unwrap();
}

#[test]
fn requests_over_a_limit_are_refused() {
    let (store, _coordinator) = lonely();
    let long = vec![0; MAX_KEY + 1];
    assert_eq!(store.get(&long).wait(), Err(Error::KeyTooLong));
    assert_eq!(store.delete(&long).wait(), Err(Error::KeyTooLong));
    assert_eq!(store.put("k", vec![0; MAX_VALUE + 1]).wait(), Err(Error::ValueTooLong));
    let too_many = store.get_many(vec!["k"; MAX_KEYS + 1], SHORT);
    assert_eq!(too_many.wait().unwrap_err(), Error::TooManyKeys);
}

#[test]
fn every_request_ends_as_retryable() {
    let (store, _coordinator) = lonely();
    assert!(!store.wait_ready(SHORT));
    assert_eq!(store.status().phase, Phase::Joining);
    let (get, put, count) = (store.get("k"), store.put("k", "v"), store.count());
    let found = store.get_many(["a", "b"], SHORT).wait().unwrap();
    assert_eq!(Vec::from_iter(found.answers()), [LATE; 2]);
    assert_eq!(found.key(1), b"b");
    assert_eq!(get.wait(), Err(Error::TryAgain));
    assert_eq!(put.wait(), Err(Error::TryAgain));
    assert_eq!(count.wait(), Err(Error::TryAgain));
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    struct Signal(mpsc::Sender<()>);
    impl Wake for Signal {
        fn wake(self: Arc<Self>) {
            let _ = self.0.send(());
        }
    }
    let (sender, woken) = mpsc::channel();
    let (waker, mut future) = (Waker::from(Arc::new(Signal(sender))), pin!(future));
    loop {
        match future.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(result) => return result,
            Poll::Pending => woken.recv_timeout(LONG).unwrap(),
        }
    }
}

#[test]
fn a_future_wakes_its_task() {
    let (store, _coordinator) = lonely();
    assert_eq!(block_on(store.get_many(["a"], SHORT)).unwrap().answer(0), LATE);
}

/// Keeps the node's thread in a `wake` until the result is dropped.
fn stop_thread(store: &Store) -> mpsc::Sender<()> {
    let ((inside, is_inside), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let released = std::sync::Mutex::new(released);
    let mut pipeline = store.pipeline(move || {
        inside.send(()).unwrap();
        let _ = released.lock().unwrap().recv_timeout(2 * LONG);
    });
    assert!(pipeline.arm());
    pipeline.submit(0, Job::Count, Duration::ZERO);
    pipeline.flush();
    is_inside.recv_timeout(LONG).unwrap();
    release
}

#[test]
fn every_kind_of_call_ends_while_the_nodes_thread_is_stuck() {
    let (store, _coordinator) = lonely();
    let (stuck, began) = (stop_thread(&store), Instant::now());
    let (get, put, count) = (store.get("k"), store.put("k", "v"), store.count());
    let (awaited_get, awaited_put) = (store.get("k"), store.put("k", "v"));
    assert_eq!(block_on(store.get_many(["a"], SHORT)).unwrap().key(0), b"a");

    let (sender, woken) = mpsc::channel();
    let mut pipeline = store.pipeline(move || _ = sender.send(()));
    let mut results = Vec::new();
    assert!(pipeline.arm());
    pipeline.submit(7, Job::Write { key: vec![], write: Write::Increment(1) }, SHORT);
    let submitted = Instant::now();
    pipeline.submit(8, lookups(2), SHORT);
    pipeline.flush();
    woken.recv_timeout(LONG).unwrap();
    assert!(submitted.elapsed() >= SHORT);
    while results.len() < 2 {
        if pipeline.arm() {
            woken.recv_timeout(LONG).unwrap();
        }
        pipeline.drain(&mut results);
    }
    let [(8, Done::Lookups(found)), (7, Done::Write(Err(Error::Unknown)))] = &results[..] else {
        panic!("{results:?}")
    };
    assert_eq!((found.key(1), found.answer(1)), (&1usize.to_le_bytes()[..], LATE));
    assert!(began.elapsed() >= hotshard_client::LEAST_WRITE_TIME);

    assert_eq!(block_on(awaited_put), Err(Error::Unknown));
    assert!(began.elapsed() >= hotshard_client::REQUEST_LIMIT);
    assert_eq!(put.wait(), Err(Error::Unknown));
    assert_eq!([block_on(awaited_get), get.wait()], [Err(Error::TryAgain), Err(Error::TryAgain)]);
    assert_eq!(count.wait(), Err(Error::TryAgain));

    // What the node makes of those jobs afterwards is not taken for a later one's result.
    drop(stuck);
    results.clear();
    pipeline.submit(9, lookups(3), Duration::from_millis(300));
    while results.is_empty() {
        pipeline.drive(SHORT);
        pipeline.drain(&mut results);
    }
    assert!(matches!(&results[..], [(9, Done::Lookups(found))] if found.len() == 3), "{results:?}");
}

#[test]
fn a_caller_that_stands_still_inside_the_library_does_not_stop_the_node() {
    /// The library drops any waker but the first when it gets a newer one, which is a place to stop its caller.
    struct Stalling(Arc<Barrier>);
    impl Wake for Stalling {
        fn wake(self: Arc<Self>) {}
    }
    impl Drop for Stalling {
        fn drop(&mut self) {
            if thread::current().name() == Some("slow") {
                (0..2).for_each(|_| _ = self.0.wait());
            }
        }
    }
    let ((store, _coordinator), gate) = (lonely(), Arc::new(Barrier::new(2)));
    let (stuck, mut slow) = (stop_thread(&store), store.get("k"));
    let stalling = Waker::from(Arc::new(Stalling(gate.clone())));
    let slow = thread::Builder::new().name("slow".into()).spawn(move || {
        for waker in [Waker::noop().clone(), stalling, Waker::noop().clone()] {
            let _ = pin!(&mut slow).poll(&mut Context::from_waker(&waker));
        }
    });
    gate.wait();
    drop(stuck);
    // By then the node has ended the slow caller's request, and it must still take others.
    thread::sleep(hotshard_client::REQUEST_LIMIT + 10 * SHORT);
    drop(stop_thread(&store));
    let refusal = block_on(store.delete(vec![0; MAX_KEY + 1]));
    gate.wait();
    slow.unwrap().join().unwrap();
    assert_eq!(refusal, Err(Error::KeyTooLong));
}

#[test]
fn each_pipeline_gets_its_own_results_once_and_no_wake_up_is_lost() {
    let (store, _coordinator) = lonely();
    let caller = |keys: usize| {
        let (sender, woken) = mpsc::channel();
        let mut pipeline = store.pipeline(move || sender.send(()).unwrap());
        for round in 0..300 {
            let tokens = round * 10..round * 10 + 10;
            let within = Duration::from_micros(round);
            tokens.clone().for_each(|token| pipeline.submit(token, lookups(keys), within));
            pipeline.flush();
            let mut results = Vec::new();
            while results.len() < 10 {
                if pipeline.arm() {
                    woken.recv_timeout(LONG).unwrap();
                }
                pipeline.drain(&mut results);
            }
            results.sort_by_key(|(token, _)| *token);
            assert!(results.iter().map(|(token, _)| *token).eq(tokens));
            let right = |done: &Done| matches!(done, Done::Lookups(found) if found.len() == keys);
            assert!(results.iter().all(|(_, done)| right(done)));
        }
    };
    thread::scope(|scope| (0..4).for_each(|keys| drop(scope.spawn(move || caller(keys)))));
}

#[test]
fn a_batch_ends_at_its_deadline_while_the_nodes_thread_is_stuck() {
    let (store, _coordinator) = lonely();
    let gate = Arc::new(Barrier::new(2));
    let inside = gate.clone();
    let mut pipeline = store.pipeline(move || {
        inside.wait();
        inside.wait();
    });
    assert!(pipeline.arm());
    pipeline.submit(0, lookups(1), SHORT);
    pipeline.flush();
    gate.wait();
    let found = store.get_many(["a"], SHORT).wait();
    gate.wait();
    assert_eq!(found.unwrap().answer(0), LATE);
}

#[test]
fn a_panic_on_the_nodes_thread_fails_every_request() {
    let (store, _coordinator) = lonely();
    let (mut waiting, began) = (store.pipeline(|| {}), Instant::now());
    waiting.submit(0, lookups(3), LONG);
    waiting.flush();
    let write = store.increment("k", 1);
    let (sender, woken) = mpsc::channel();
    let mut writer = store.pipeline(move || sender.send(Instant::now()).unwrap());
    assert!(writer.arm());
    writer.submit(1, Job::Write { key: vec![], write: Write::Increment(1) }, LONG);
    writer.flush();

    let mut culprit = store.pipeline(|| panic!("expected by this test"));
    assert!(culprit.arm());
    culprit.submit(0, lookups(1), Duration::ZERO);
    culprit.flush();
    assert!(store.wait_left(LONG) && store.has_failed());

    let mut results = Vec::new();
    waiting.drain(&mut results);
    let [(0, Done::Lookups(found))] = &results[..] else { panic!("{results:?}") };
    // The node may have sent the write, so it is final only at its deadline.
    assert_eq!(write.wait(), Err(Error::Unknown));
    assert!(began.elapsed() >= hotshard_client::REQUEST_LIMIT);
    assert!(woken.recv_timeout(LONG).unwrap() - began >= hotshard_client::REQUEST_LIMIT);
    let mut written = Vec::new();
    writer.drain(&mut written);
    assert!(matches!(written[..], [(1, Done::Write(Err(Error::Unknown)))]), "{written:?}");
    assert_eq!(Vec::from_iter(found.answers()), [LATE; 3]);
    assert_eq!(found.key(2), 2usize.to_le_bytes());
    assert_eq!(store.put("k", "v").wait(), Err(Error::Unknown));
    assert_eq!(store.write("k", Write::Inspect).wait(), Err(Error::TryAgain));
    assert_eq!(store.atomically("k", [Write::Inspect]).wait(), Err(Error::TryAgain));
    assert_eq!(store.get("k").wait(), Err(Error::TryAgain));
    assert!(!store.leave(SHORT));
}

#[test]
fn wakes_that_panic_while_the_node_stops_leave_no_caller_waiting() {
    let (store, _coordinator) = lonely();
    let write = || Job::Write { key: vec![], write: Write::Increment(1) };
    let submit = |mut pipeline: hotshard_client::Pipeline, job, within| {
        assert!(pipeline.arm());
        pipeline.submit(0, job, within);
        pipeline.flush();
        pipeline
    };
    let culprit = || store.pipeline(|| panic!("expected by this test"));
    let _culprits = [lookups(1), write()].map(|job| submit(culprit(), job, LONG));
    let (sender, woken) = mpsc::channel();
    let _others = [lookups(1), write()].map(|job| {
        let sender = sender.clone();
        submit(store.pipeline(move || sender.send(()).unwrap()), job, LONG)
    });
    let _first = submit(culprit(), lookups(1), Duration::ZERO);
    (0..2).for_each(|_| woken.recv_timeout(LONG).unwrap());
    assert!(store.wait_left(LONG) && store.has_failed());
}

#[test]
fn dropping_the_last_handle_ends_requests() {
    let (store, _coordinator) = lonely();
    let get = store.get("k");
    drop(store);
    assert_eq!(get.wait(), Err(Error::TryAgain));
}

#[test]
fn a_batch_that_its_node_had_when_it_stopped_keeps_its_keys() {
    let (store, _coordinator) = lonely();
    let batch = store.get_many(["a", "b"], LONG);
    // Requests reach the node in order, so it has the batch once it has refused this.
    assert_eq!(store.delete(vec![0; MAX_KEY + 1]).wait(), Err(Error::KeyTooLong));
    drop(store);
    let found = batch.wait().unwrap();
    assert_eq!([found.key(0), found.key(1)], [b"a", b"b"]);
}

#[test]
fn a_missing_secret_is_reported() {
    let (store, coordinator) = lonely();
    let (mut stream, _) = coordinator.accept().unwrap();
    let (secret, mut hello) = (Secret::new("s".repeat(16)).unwrap(), Vec::new());
    let identity = Identity::anonymous(Role::Coordinator);
    start_handshake(Side::Acceptor, identity, Some(&secret), &mut hello);
    stream.write_all(&hello).unwrap();
    let start = Instant::now();
    while !store.last_dial_error().is_some_and(|why| why.contains("requires the cluster secret")) {
        assert!(start.elapsed() < LONG, "{:?}", store.last_dial_error());
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_connection_that_never_proves_itself_is_closed() {
    let (store, _coordinator) = lonely();
    let mut stream = TcpStream::connect(store.address()).unwrap();
    stream.set_read_timeout(Some(LONG)).unwrap();
    stream.read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn a_driving_caller_does_the_nodes_work_and_its_own_thread_takes_over_afterwards() {
    let (store, _coordinator) = lonely();
    let (sender, woken_on) = mpsc::channel();
    let mut pipeline = store.pipeline(move || sender.send(thread::current().id()).unwrap());
    let mut results = Vec::new();
    for token in 0..3 {
        pipeline.submit(token, lookups(2), SHORT);
    }
    while results.len() < 3 {
        pipeline.drive(LONG);
        pipeline.drain(&mut results);
    }
    assert!(
        results.iter().all(|(_, done)| matches!(done, Done::Lookups(it) if it.answer(1) == LATE))
    );

    // The caller walks away without a word.
    pipeline.drive(Duration::ZERO);
    assert_eq!(store.get_many(["key"], SHORT).wait().unwrap().answer(0), LATE);
    assert_eq!(store.write(vec![0; MAX_KEY + 1], Write::Inspect).wait(), Err(Error::KeyTooLong));

    assert!(pipeline.arm());
    pipeline.submit(3, lookups(1), SHORT);
    pipeline.flush();
    assert_ne!(woken_on.recv_timeout(LONG).unwrap(), thread::current().id());
}

#[test]
fn a_loop_that_drives_both_to_flush_and_to_sleep_does_sleep() {
    let (store, _coordinator) = lonely();
    let mut pipeline = store.pipeline(|| {});
    pipeline.submit(0, lookups(1), Duration::from_millis(500));
    let (mut results, mut rounds) = (Vec::new(), 0);
    while results.is_empty() {
        pipeline.drive(Duration::ZERO);
        pipeline.drain(&mut results);
        pipeline.drive(Duration::from_millis(100));
        rounds += 1;
    }
    assert!(rounds < 5000, "{rounds} rounds for one result");
}

#[test]
fn an_armed_pipeline_is_woken_for_a_job_that_ends_without_the_node() {
    let (store, _coordinator) = lonely();
    let (sender, woken) = mpsc::channel();
    let mut pipeline = store.pipeline(move || _ = sender.send(()));
    let late_write = Job::Write { key: vec![], write: Write::Increment(1) };
    for job in [late_write, Job::Lookups(Lookups::new())] {
        assert!(pipeline.arm());
        pipeline.submit_by(1, job, Instant::now());
        pipeline.flush();
        woken.recv_timeout(LONG).unwrap();
        let mut results = Vec::new();
        pipeline.drain(&mut results);
        assert_eq!(results.len(), 1);
    }
}

#[test]
fn a_thread_that_waits_runs_the_node_until_it_stays_away() {
    let (store, _coordinator) = lonely();
    let (tell, runner) = mpsc::channel();
    let mut other = store.pipeline(move || _ = tell.send(thread::current().id()));
    let mut ask = || {
        other.drain(&mut Vec::new());
        other.submit(0, Job::Count, SHORT);
        assert!(other.arm());
        other.flush();
    };
    let (mut pipeline, began, mut results) = (store.pipeline(|| ()), Instant::now(), Vec::new());
    loop {
        ask();
        pipeline.submit(7, lookups(2), 3 * SHORT);
        pipeline.wait(Duration::MAX);
        pipeline.drain(&mut results);
        assert!(matches!(results.pop(), Some((7, Done::Lookups(batch))) if batch.len() == 2));
        assert!(began.elapsed() < LONG);
        if runner.recv_timeout(LONG).unwrap() == thread::current().id() {
            break;
        }
    }
    // A write that no thread had taken up would end as unknown.
    assert_eq!(store.put("k", "v").wait(), Err(Error::TryAgain));
    let (mut pipeline, began) = (store.pipeline(|| ()), Instant::now());
    pipeline.submit(8, lookups(1), Duration::ZERO);
    pipeline.pause(SHORT);
    pipeline.drain(&mut results);
    assert!(began.elapsed() >= SHORT && results.len() == 1);
}
