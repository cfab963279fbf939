//! Writes with an id apply once, however often they are sent.

use std::ops::Range;
use std::thread;

use hotshard_client::{Error, Expiry, Outcome, Pending, Store};
use hotshard_cluster::{Role, Signal};

use super::everything;
use crate::support::{Local, PATIENCE, eventually};

const BUDGET: i64 = 1_000_000;

/// Half of the spends are from one hot budget, and the rest from warm and cold ones.
fn budget_of(id: u64) -> String {
    format!("budget:{}", [0, 1 + id % 7, 0, 10 + id % 997][id as usize % 4])
}

/// Sends a write for each id, many at a time, and repeats each until it has a result.
fn results(
    ids: impl IntoIterator<Item = u64>,
    send: impl Fn(u64) -> Pending<Outcome>,
) -> Vec<Result<Outcome, Error>> {
    let mut results = Vec::new();
    for ids in Vec::from_iter(ids).chunks(500) {
        for (&id, pending) in ids.iter().zip(Vec::from_iter(ids.iter().map(|&id| send(id)))) {
            let mut result = pending.wait();
            eventually("a write has its result", || {
                if let Err(Error::TryAgain | Error::Unknown) = result {
                    result = send(id).wait();
                }
                !matches!(result, Err(Error::TryAgain | Error::Unknown))
            });
            results.push(result);
        }
    }
    results
}

/// Spends 1 for each id, and gives what each left.
fn spend_all(store: &Store, ids: Range<u64>) -> Vec<i64> {
    let results = results(ids, |id| store.spend_once(budget_of(id), 1, id.to_le_bytes()));
    let left = |spent: Outcome| spent.applied.then_some(spent.number);
    results.into_iter().map(|result| left(result.unwrap()).unwrap()).collect()
}

fn number(store: &Store, key: &str) -> i64 {
    let mut value = Err(Error::TryAgain);
    eventually("the key is read", || (value = store.get(key).wait(), value.is_ok()).1);
    String::from_utf8(value.unwrap().unwrap()).unwrap().parse().unwrap()
}

#[test]
fn a_repeat_gives_the_first_reply_whatever_became_of_the_key() {
    let local = Local::start();
    let (one, other) = (local.embed(), local.embed());
    let spend = |store: &Store, amount, id: &str| {
        store.spend_once("budget", amount, id).wait().map(|spent| (spent.applied, spent.number))
    };
    assert_eq!(spend(&one, 5, "absent"), Ok((false, 0)));
    one.put("budget", "text").wait().unwrap();
    assert_eq!(spend(&one, 5, "text"), Err(Error::NotAnInteger));
    one.put("budget", "1000").wait().unwrap();
    assert_eq!(spend(&one, 300, "paid"), Ok((true, 700)));
    assert_eq!(spend(&one, 800, ""), Ok((false, 700)));
    let repeats = || ["absent", "text", "paid", ""].map(|id| spend(&other, 1, id));
    let first = [Ok((false, 0)), Err(Error::NotAnInteger), Ok((true, 700)), Ok((false, 700))];
    let refunds = || {
        let refund = |id| other.increment_once("budget", 300, id, Expiry::Never).wait();
        ["absent", "text", "paid", ""].map(|id| refund(id).err())
    };
    assert_eq!(refunds(), [Some(Error::IdReused); 4]);
    assert_eq!((repeats(), number(&one, "budget")), (first, 700));

    one.delete("budget").wait().unwrap();
    assert_eq!(refunds(), [Some(Error::IdReused); 4]);
    assert_eq!((repeats(), other.get("budget").wait()), (first, Ok(None)));
    assert_eq!((one.count().wait(), everything(&one)), (Ok(0), Vec::new()));

    one.increment_once("budget", 9, "brief", Expiry::AfterMillis(50)).wait().unwrap();
    eventually("the key expires", || one.get("budget").wait() == Ok(None));
    let again = other.increment_once("budget", 9, "brief", Expiry::Never).wait();
    assert_eq!(again, Ok(Outcome { applied: true, number: 9, ..Outcome::default() }));
    assert_eq!((repeats(), other.get("budget").wait()), (first, Ok(None)));
    assert_eq!(spend(&one, 1, &"x".repeat(65)), Err(Error::IdTooLong));
}

#[test]
fn budgets_are_exact_through_moves_and_the_double_failure() {
    const ROUND: u64 = 20_000;
    let mut local = Local::with(|spec| {
        (spec.nodes, spec.memory_servers) = (4, 3);
        spec.flags.insert(Role::Node, vec!["--remember-ids=3600".into()]);
    });
    let (one, other) = (local.embed(), local.embed());
    let budgets = std::collections::BTreeSet::from_iter((0..4 * 997).map(budget_of));
    budgets.iter().for_each(|key| _ = one.put(key, BUDGET.to_string()).wait().unwrap());

    // Every first steward goes, so each budget moves or is recovered while both bidders send each id.
    let mut left = spend_all(&one, 0..ROUND);
    for node in 0..4 {
        let ids = left.len() as u64..left.len() as u64 + ROUND;
        let [mine, theirs] = thread::scope(|scope| {
            let both = [&one, &other].map(|store| scope.spawn(|| spend_all(store, ids.clone())));
            if node % 2 == 0 {
                local.cluster.kill(Role::Node, node).unwrap();
            } else {
                local.cluster.signal(Role::Node, node, Signal::TERM).unwrap();
                local.cluster.wait_exit(Role::Node, node, PATIENCE).unwrap();
            }
            if node == 2 {
                local.cluster.kill(Role::MemoryServer, 0).unwrap();
            }
            local.cluster.restart(Role::Node, node).unwrap();
            both.map(|thread| thread.join().unwrap())
        });
        assert!(mine == theirs, "two replies to one id differ");
        left.extend(mine);
    }

    let refund = |id: u64| one.increment_once(budget_of(id), 1, id.to_le_bytes(), Expiry::Never);
    let refunds = results((0..5 * ROUND).step_by(7), refund);
    assert!(refunds.iter().all(|it| *it == Err(Error::IdReused)), "a spend's id made a refund");
    assert!(spend_all(&other, 0..5 * ROUND) == left, "a late repeat had another reply");
    let spent: i64 = budgets.iter().map(|key| BUDGET - number(&one, key)).sum();
    assert_eq!(spent, 5 * ROUND as i64);
    assert_eq!(everything(&one).len(), budgets.len());
    eventually("the keys are counted", || one.count().wait() == Ok(budgets.len() as u64));
}

#[test]
fn at_the_bound_new_ids_are_refused_and_old_ones_are_known_even_to_the_next_steward() {
    let mut local = Local::with(|spec| {
        (spec.nodes, spec.shards, spec.node_memory) = (2, 4, 256 << 10);
        spec.flags.insert(Role::Node, vec!["--remember-ids=3600".into()]);
    });
    let store = local.embed();
    let add = |id: u64| store.increment_once("cap", 1, id.to_le_bytes(), Expiry::Never);
    let (mut taken, mut refused) = (Vec::new(), Vec::new());
    for (id, result) in (0..).zip(results(0..30_000, add)) {
        match result {
            Ok(outcome) => taken.push((id, outcome.number)),
            Err(error) => refused.push((id, error)),
        }
    }
    assert!(taken.len() > 1000 && !refused.is_empty(), "{} taken", taken.len());
    assert!(refused.iter().all(|(_, error)| *error == Error::TooManyIds));

    // Each node is the survivor once, so the key changes its steward whichever had it.
    for dying in [None, Some(0), Some(1)] {
        if let Some(node) = dying {
            local.wait_serving();
            local.cluster.restart(Role::Node, node).unwrap();
        }
        let sample = || taken.iter().step_by(13);
        for (&(id, sum), again) in sample().zip(results(sample().map(|(id, _)| *id), add)) {
            assert_eq!(again.map(|outcome| outcome.number), Ok(sum), "id {id} after {dying:?}");
        }
        assert_eq!(number(&store, "cap"), taken.len() as i64);
    }
    let new = results(30_000..30_200, add);
    assert!(new.iter().all(|result| matches!(result, Ok(_) | Err(Error::TooManyIds))));
    let applied = new.iter().filter(|result| result.is_ok()).count();
    assert!(applied < new.len() && number(&store, "cap") == (taken.len() + applied) as i64);
    assert!(results([0], |_| store.increment_once("other", 1, "id", Expiry::Never))[0].is_ok());
}

#[test]
fn ids_are_forgotten_in_time_and_leave_nothing_behind() {
    let local = Local::with(|spec| {
        spec.nodes = 1;
        spec.flags.insert(Role::Node, vec!["--remember-ids=1".into()]);
    });
    let store = local.embed();
    let add = |key: &str, id: u64| store.increment_once(key, 1, id.to_le_bytes(), Expiry::Never);
    Vec::from_iter((0..2000).map(|id| add("hot", id))).into_iter().for_each(|it| _ = it.wait());
    add("gone", 0).wait().unwrap();
    store.delete("gone").wait().unwrap();
    let before = number(&store, "hot");
    eventually("the first id is new again", || {
        add("hot", 0).wait().is_ok_and(|it| it.number > before)
    });
    eventually("each chunk and the tombstone are deleted", || {
        let status = local.json("status");
        let count = |name| status["node_list"][0]["counters"][name].as_u64().unwrap();
        count("id_chunks_written") > 0
            && count("id_records_expired") == count("id_chunks_written") + 1
    });
}
