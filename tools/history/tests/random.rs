//! Random histories: small ones against a search of every order, and long ones from a plain map.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use hotshard_history::{Action, Condition, Expiry, History, Operation, Options, Reply, Verdict};

const EXACT: Options =
    Options { expiry_slack: Duration::ZERO, expiry_lag: Duration::ZERO, effort: 5_000_000 };

#[derive(Clone)]
enum Held {
    String(Vec<u8>),
    Hash(BTreeMap<Vec<u8>, Vec<u8>>),
}

/// A value and when it expires.
type Cell = Option<(Held, Option<u64>)>;

fn run_on_hash(cell: &mut Cell, action: &Action) -> Reply {
    let (mut fields, expires) = match cell.clone() {
        Some((Held::String(_), _)) => return Reply::WrongType,
        Some((Held::Hash(fields), expires)) => (fields, expires),
        None => (BTreeMap::new(), None),
    };
    let number = match action {
        Action::SetFields { fields: given, replace } => {
            let new = given.iter().filter(|(name, _)| !fields.contains_key(name)).count();
            for (name, value) in given.clone() {
                if *replace || !fields.contains_key(&name) {
                    fields.insert(name, value);
                }
            }
            new as i64
        }
        Action::DeleteField(name) => i64::from(fields.remove(name).is_some()),
        Action::IncrementField(name, by) => {
            let field = fields.entry(name.clone()).or_insert("0".into());
            let Ok(old) = String::from_utf8_lossy(field).parse::<i64>() else {
                return Reply::NotAnInteger;
            };
            *field = (old + by).to_string().into();
            old + by
        }
        _ => return Reply::Fields(fields.into_iter().collect()),
    };
    *cell = (!fields.is_empty()).then_some((Held::Hash(fields), expires));
    Reply::Number(number)
}

/// The naive twin of the checker's model.
fn run(cell: &mut Cell, action: &Action) -> Reply {
    use Action::*;
    let (old, expires) = match (cell.clone(), action) {
        (_, Atomic(all)) => return Reply::Steps(all.iter().map(|one| run(cell, one)).collect()),
        (_, GetFields | SetFields { .. } | DeleteField(_) | IncrementField(..)) => {
            return run_on_hash(cell, action);
        }
        (None, _) => (None, None),
        (Some((Held::String(value), expires)), _) => (Some(value), expires),
        (Some(_), Put { condition: Condition::Equals(_), .. }) => return Reply::WrongType,
        (
            Some((_, expires)),
            Put { return_old: false, .. } | Delete { return_old: false } | Expire(_),
        ) => (Some(Vec::new()), expires),
        (Some(_), _) => return Reply::WrongType,
    };
    let resolve = |expiry: &Expiry| match *expiry {
        Expiry::Never => None,
        Expiry::Keep => expires,
        Expiry::At(time) => Some(time),
        Expiry::After(_) => unreachable!("not generated"),
    };
    let number = old.as_ref().map_or(Ok(0), |old| String::from_utf8_lossy(old).parse::<i64>());
    match (action, number) {
        (Action::Get, _) => Reply::Value(old),
        (Action::Put { value, condition, expiry, return_old }, _) => {
            let holds = match condition {
                Condition::Always => true,
                Condition::Absent => old.is_none(),
                Condition::Present => old.is_some(),
                Condition::Equals(wanted) => old.as_ref() == Some(wanted),
            };
            if holds {
                *cell = Some((Held::String(value.clone()), resolve(expiry)));
            }
            if *return_old { Reply::Value(old) } else { Reply::Applied(holds) }
        }
        (Action::Delete { return_old }, _) => {
            *cell = None;
            if *return_old { Reply::Value(old) } else { Reply::Applied(old.is_some()) }
        }
        (Action::Expire(expiry), _) => {
            *cell = cell.take().map(|(held, _)| (held, resolve(expiry)));
            Reply::Applied(cell.is_some())
        }
        (Action::DeleteIfEquals(value), _) => {
            Reply::Applied(cell.take_if(|_| old.as_ref() == Some(value)).is_some())
        }
        (_, Err(_)) => Reply::NotAnInteger,
        (Action::Increment(amount), Ok(number)) => {
            *cell = Some((Held::String((number + amount).to_string().into()), expires));
            Reply::Number(number + amount)
        }
        (Action::Spend(amount), Ok(number)) => {
            let applied = number >= *amount as i64;
            let left = if applied { number - *amount as i64 } else { number };
            *cell = old.map(|_| (Held::String(left.to_string().into()), expires));
            Reply::Spent { applied, left }
        }
        _ => unreachable!("not generated"),
    }
}

/// The checker does not tell a hash with no fields from an absent string.
fn plain(reply: &Reply) -> Reply {
    match reply {
        Reply::Fields(fields) if fields.is_empty() => Reply::Value(None),
        Reply::Steps(replies) => Reply::Steps(replies.iter().map(plain).collect()),
        _ => reply.clone(),
    }
}

fn is_in_doubt(operation: &Operation) -> bool {
    matches!(operation.reply, Reply::Unknown | Reply::Unanswered)
}

fn every_order(cell: &Cell, left: &[&Operation]) -> bool {
    let bounded = left.iter().filter(|operation| operation.reply != Reply::Unanswered);
    let Some(horizon) = bounded.map(|operation| operation.end).min() else { return true };
    let expires = cell.as_ref().and_then(|(_, at)| *at).unwrap_or(u64::MAX);
    if expires <= horizon && every_order(&None, left) {
        return true;
    }
    (0..left.len()).any(|n| {
        let (mut after, mut rest) = (cell.clone(), left.to_vec());
        let operation = rest.remove(n);
        let happens = operation.call <= horizon.min(expires)
            && (plain(&run(&mut after, &operation.action)) == plain(&operation.reply)
                || is_in_doubt(operation));
        let lapses = operation.reply == Reply::Unknown && operation.end == horizon;
        happens && every_order(&after, &rest) || lapses && every_order(cell, &rest)
    })
}

/// Runs `count` operations ten nanoseconds apart, each with its call and end up to `spread` away.
fn generate(
    rng: &mut Rng,
    count: u64,
    spread: u64,
    unknown_one_in: u32,
    mut action: impl FnMut(&mut Rng, u64) -> Action,
) -> Vec<Operation> {
    let mut cell: Cell = None;
    let operation = |n| {
        let (now, action) = (spread + 10 * n, action(rng, n));
        cell.take_if(|(_, expires)| expires.is_some_and(|at| at <= now));
        let doubt = if rng.u8(..4) == 0 { Reply::Unanswered } else { Reply::Unknown };
        let reply = match rng.u32(..2 * unknown_one_in) {
            0 => doubt,
            1 => (run(&mut cell, &action), doubt).1,
            _ => run(&mut cell, &action),
        };
        let (call, end) = (now - rng.u64(..=spread), now + rng.u64(..=spread));
        Operation { client: 0, call, end, action, reply }
    };
    (0..count).map(operation).collect()
}

fn any_action(rng: &mut Rng, _: u64) -> Action {
    let value = |rng: &mut Rng| ["a", "b", "c", "d", "0", "1", "3"][rng.usize(..7)].into();
    let conditions = [Condition::Absent, Condition::Present, Condition::Equals(value(rng))];
    let condition = conditions.get(rng.usize(..6)).cloned().unwrap_or(Condition::Always);
    let expiries = [Expiry::Keep, Expiry::At(rng.u64(..120))];
    let expiry = expiries.get(rng.usize(..6)).copied().unwrap_or(Expiry::Never);
    match rng.u8(..12) {
        0..3 => Action::Get,
        3..7 => Action::Put { value: value(rng), condition, expiry, return_old: rng.bool() },
        7 => Action::Delete { return_old: rng.bool() },
        8..10 => Action::Increment(rng.i64(-1..3)),
        10 => Action::Spend(rng.u64(..3)),
        _ => Action::Expire(expiry),
    }
}

fn hash_or_list(rng: &mut Rng, n: u64) -> Action {
    let name = |rng: &mut Rng| vec![rng.u8(b'x'..=b'y')];
    let value = |rng: &mut Rng| Vec::from(["a", "b", "1"][rng.usize(..3)]);
    match rng.u8(..12) {
        0..2 => Action::GetFields,
        2..4 => Action::SetFields { fields: vec![(name(rng), value(rng))], replace: rng.bool() },
        4 => Action::DeleteField(name(rng)),
        5 => Action::IncrementField(name(rng), 1),
        6 => Action::DeleteIfEquals(value(rng)),
        7..9 => Action::Atomic(vec![hash_or_list(rng, n), hash_or_list(rng, n)]),
        _ => any_action(rng, n),
    }
}

fn check(operations: &[Operation]) -> hotshard_history::Report {
    let mut history = History::default();
    operations.iter().for_each(|operation| history.record(b"key", operation.clone()));
    history.check(&EXACT)
}

#[test]
fn it_agrees_with_a_search_of_every_order() {
    let mut rejected = 0;
    for seed in 0..200_000 {
        let rng = &mut Rng::with_seed(seed);
        let (count, spread) = (rng.u64(2..9), rng.u64(..30));
        let mix = if seed % 2 == 0 { any_action } else { hash_or_list };
        let mut operations = generate(rng, count, spread, 5, mix);
        for _ in 0..rng.u8(..3) {
            let other = rng.choice(&operations).unwrap().clone();
            let spoilt = &mut operations[rng.usize(..count as usize)];
            match rng.u8(..4) {
                0 => spoilt.reply = Reply::Refused,
                3 => (spoilt.call, spoilt.end, spoilt.reply) = (0, spoilt.call, Reply::Unknown),
                1 => (spoilt.action, spoilt.reply) = (other.action, other.reply),
                _ => spoilt.action = any_action(rng, 0),
            }
        }
        let kept: Vec<_> = operations.iter().filter(|o| o.reply != Reply::Refused).collect();
        let good = every_order(&None, &kept);
        let expected = if good { Verdict::Linearizable } else { Verdict::Violated };
        assert_eq!(check(&operations).verdict(), expected, "seed {seed}: {operations:#?}");
        rejected += u32::from(!good);
    }
    assert!((40_000..160_000).contains(&rejected), "{rejected} rejected: too one-sided to tell");
}

fn register(rng: &mut Rng, n: u64) -> Action {
    if rng.bool() { Action::Get } else { Action::put(format!("v{n}")) }
}

fn counter(rng: &mut Rng, _: u64) -> Action {
    if rng.bool() { Action::Get } else { Action::Increment(1) }
}

fn churn(rng: &mut Rng, n: u64) -> Action {
    let (value, expiry) = (format!("v{n}").into(), Expiry::Never);
    match rng.u8(..8) {
        0 => Action::Delete { return_old: rng.bool() },
        1 => Action::Put { value, condition: Condition::Absent, expiry, return_old: false },
        2 => Action::Put { value, condition: Condition::Present, expiry, return_old: true },
        _ => register(rng, n),
    }
}

#[test]
fn long_histories_with_many_clients_and_unknown_outcomes_are_decided() {
    type Mix = fn(&mut Rng, u64) -> Action;
    for (mix, clients) in [(register as Mix, 64), (counter, 64), (churn, 8)] {
        let operations = generate(&mut Rng::with_seed(1), 100_000, 10 * clients, 500, mix);
        assert_eq!(check(&operations).verdict(), Verdict::Linearizable, "{clients} clients");
    }
}

#[test]
fn a_counter_with_hundreds_of_clients_and_many_unknown_sums_is_decided() {
    let operations = generate(&mut Rng::with_seed(3), 20_000, 3000, 100, counter);
    assert_eq!(check(&operations).verdict(), Verdict::Linearizable);
}

#[test]
fn one_stale_read_in_a_long_history_gets_a_short_counter_example() {
    for mix in [register, counter] {
        let mut operations = generate(&mut Rng::with_seed(2), 20_000, 80, 500, mix);
        let is_read = |o: &Operation| matches!(o.reply, Reply::Value(_));
        let read_at = |from: usize| from + operations[from..].iter().position(is_read).unwrap();
        let (old, stale) = (read_at(14_950), read_at(15_000));
        operations[stale].reply = operations[old].reply.clone();

        let report = check(&operations);
        let shown = &report.violations[0].operations;
        assert!(shown.contains(&operations[stale]), "{report}");
        assert!(shown.iter().filter(|o| !is_in_doubt(o)).count() < 30, "{report}");
    }
}
