//! A batch that is used again.

use std::time::{Duration, Instant};

use hotshard_client::{Answer, Config, Done, Job, Lookups, Store};

use crate::support::{Local, PATIENCE, eventually};

const KEYS: usize = 200;

fn fill(store: &Store, value: &str) {
    for key in 0..KEYS {
        eventually("the key is stored", || store.put(key.to_string(), value).wait().is_ok());
    }
}

fn complete(store: &Store, mut batch: Lookups) -> Lookups {
    eventually("every key is answered", || {
        batch = store.look_up(std::mem::take(&mut batch), Duration::from_secs(2)).wait().unwrap();
        !batch.answers().any(|answer| matches!(answer, Answer::Unavailable(_)))
    });
    batch
}

#[test]
fn a_batch_is_tried_again_and_takes_nothing_to_another_cluster() {
    let clusters = [Local::start(), Local::start()];
    let [first, second] = clusters.each_ref().map(Local::embed);
    fill(&first, "first");
    fill(&second, "second");
    let mut batch = Lookups::new();
    (0..KEYS).for_each(|key| batch.push(key.to_string().as_bytes()).unwrap());
    batch.allow(0);
    batch = first.look_up(batch, Duration::from_secs(2)).wait().unwrap();
    batch.allow(usize::MAX);
    for (store, value) in [(&first, "first"), (&second, "second")] {
        batch = complete(store, batch);
        let expected = Answer::Value { value: value.as_bytes(), expires: None };
        assert!(batch.answers().all(|answer| answer == expected), "{value}");
    }
}

#[test]
fn an_allowance_counts_values_and_not_their_ids() {
    let local = Local::start();
    let store = local.embed();
    let budgets = Vec::from_iter((0..10).map(|nth| format!("budget:{nth}")));
    let mut batch = Lookups::new();
    for key in &budgets {
        store.put(key, "1000").wait().unwrap();
        (0..20).for_each(|id| _ = store.spend_once(key, 1, id.to_string()).wait().unwrap());
    }
    // Only a node that reads the pool by itself counts them, which a new one does not do at once.
    crate::support::eventually("the node reads the pool", || {
        batch.clear();
        budgets.iter().for_each(|key| batch.push(key.as_bytes()).unwrap());
        batch.allow(2048);
        batch = store.look_up(std::mem::take(&mut batch), Duration::from_secs(2)).wait().unwrap();
        assert!((0..batch.len()).all(|at| batch.put_off(at).is_none()), "its ids were counted");
        let counters = store.status().counters;
        counters.lookups_direct + counters.lookups_owner + counters.lookups_local >= 1000
    });
    assert!((0..batch.len()).all(|at| batch.content(at).is_ok()));
}

#[test]
fn a_loop_that_drives_rests_with_its_node_and_gets_every_answer() {
    let local = Local::start();
    let mut config = Config::new(local.cluster.manifest().coordinators());
    config.tuning.gather = Duration::from_millis(5);
    let store = Store::join(config).unwrap();
    fill(&store, "value");
    let (mut pipeline, mut ended, mut batch) = (store.pipeline(|| ()), Vec::new(), Lookups::new());
    batch.push_all(["1", "2"].iter()).unwrap();
    assert!(!pipeline.rest());
    let (began, mut sent, mut rests) = (Instant::now(), 0, 0);
    while rests < 20 || ended.len() < sent {
        assert!(began.elapsed() < PATIENCE, "{rests} rests, and {} of {sent} ended", ended.len());
        for _ in (0..1 + sent % 7).filter(|_| rests < 20) {
            pipeline.submit(sent as u64, Job::Lookups(batch.clone()), Duration::from_secs(2));
            sent += 1;
        }
        pipeline.drive(Duration::ZERO);
        pipeline.drain(&mut ended);
        rests += usize::from(pipeline.rest());
    }
    let expected = Answer::Value { value: b"value", expires: None };
    for (_, done) in ended {
        let Done::Lookups(batch) = done else { panic!("{done:?}") };
        assert!(complete(&store, batch).answers().all(|answer| answer == expected));
    }
    pipeline.arm();
    assert!(!pipeline.rest());
}
