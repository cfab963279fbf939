use rand::{RngExt, SeedableRng};

use super::*;
use crate::check::SharedFile;
use crate::traffic::Keyspace;

const SPACE: Keyspace = Keyspace { budgets: 10, features: 100, fleeting: 10 };
const FEATURE: Key = Key { kind: Kind::Feature, id: 7 };
const FLEETING: Key = Key { kind: Kind::Fleeting, id: 7 };
const BUDGET: Key = Key { kind: Kind::Budget, id: 3 };

fn judge(ledger: Ledger, writer: u32) -> Judge {
    Judge::new(ledger.into(), &Workload::named("fleeting"), 1, writer)
}

/// Two generators on one machine.
fn pair() -> [Judge; 2] {
    let file = SharedFile::new().unwrap();
    [0, 1].map(|writer| judge(Ledger::shared(&file.path(), SPACE, 2).unwrap(), writer))
}

fn value_of(write: Write) -> Vec<u8> {
    let Write::Put { value, .. } = write else { panic!("not a put") };
    value
}

fn applied(number: i64) -> Result<Outcome, Error> {
    Ok(Outcome { applied: true, number, ..Outcome::default() })
}

fn read(judge: &Judge, key: Key, value: &[u8]) -> Result<(), Wrong> {
    judge.read(key, judge.floor(key), Ok(Some(string(value)))).map(drop)
}

fn string(value: &[u8]) -> Content<'_> {
    Content { kind: ValueKind::String, value, expires: None }
}

fn read_absent(judge: &Judge, key: Key) -> Result<(), Wrong> {
    judge.read(key, judge.floor(key), Ok(None)).map(drop)
}

fn balance(count: i64) -> Vec<u8> {
    (BUDGET.opening_balance() + count).to_string().into_bytes()
}

#[test]
fn a_read_is_stale_once_another_generators_put_is_acknowledged() {
    let [mut writer, reader] = pair();
    let old = value_of(writer.preload(FEATURE));
    let (ticket, job) = writer.begin(FEATURE);
    let new = value_of(job);
    assert_eq!((read(&reader, FEATURE, &old), read(&reader, FEATURE, &new)), (Ok(()), Ok(())));
    writer.end(ticket, &applied(0)).unwrap();
    assert_eq!(read(&reader, FEATURE, &old), Err(Wrong::Stale));
    assert_eq!(read(&reader, FEATURE, &new), Ok(()));
}

#[test]
fn torn_missing_and_phantom_values_are_wrong() {
    let [mut judge, _] = pair();
    let [mut torn, other] = [(); 2].map(|()| value_of(judge.begin(FEATURE).1));
    torn[24..32].copy_from_slice(&other[24..32]);
    assert_eq!(read(&judge, FEATURE, &torn), Err(Wrong::Damaged));
    assert_eq!(read(&judge, Key { id: 8, ..FEATURE }, &other), Err(Wrong::Damaged));
    assert_eq!(read(&judge, Key { kind: Kind::Missing, id: 7 }, &other), Err(Wrong::Phantom));
    for key in [FEATURE, BUDGET] {
        assert_eq!(read_absent(&judge, key), Err(Wrong::Missing));
        assert_eq!(judge.read(key, Floor::default(), Err(Error::DataLoss)), Err(Wrong::Missing));
        assert_eq!(judge.read(key, Floor::default(), Err(Error::TryAgain)), Ok(None));
    }
}

#[test]
fn a_refused_put_must_not_show_but_an_unknown_one_may() {
    let [mut writer, reader] = pair();
    for (error, verdict) in [(Error::TryAgain, Err(Wrong::Unearned)), (Error::Unknown, Ok(()))] {
        let (ticket, job) = writer.begin(FEATURE);
        writer.end(ticket, &Err(error)).unwrap();
        assert_eq!(read(&reader, FEATURE, &value_of(job)), verdict);
    }
}

/// After each step of a random interleaving, every value is judged as the definition has it: stale
/// exactly if some acknowledged put began after that value's put was acknowledged.
#[test]
fn overlapping_puts_give_no_false_alarm_and_no_blind_spot() {
    for seed in 0..50 {
        let mut rng = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut judges = pair();
        let mut puts = vec![(value_of(judges[0].preload(FEATURE)), 0, Some(0))];
        let mut open = Vec::new();
        for step in 1..60 {
            if open.is_empty() || rng.random_bool(0.5) {
                let writer = rng.random_range(0..2);
                let (ticket, job) = judges[writer].begin(FEATURE);
                open.push((writer, ticket, puts.len()));
                puts.push((value_of(job), step, None));
            } else {
                let (writer, ticket, put) = open.swap_remove(rng.random_range(0..open.len()));
                judges[writer].end(ticket, &applied(0)).unwrap();
                puts[put].2 = Some(step);
            }
            let latest = puts.iter().filter(|put| put.2.is_some()).map(|put| put.1).max().unwrap();
            for (value, _, ended) in &puts {
                let stale = ended.is_some_and(|ended| ended < latest);
                assert_eq!(read(&judges[0], FEATURE, value).is_err(), stale, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_budget_lies_between_its_acknowledged_and_its_begun_increments() {
    let [mut writer, reader] = pair();
    let [first, _second] = [(); 2].map(|()| writer.begin(BUDGET).0);
    writer.end(first, &applied(BUDGET.opening_balance() + 1)).unwrap();
    let verdicts = [0, 1, 2, 3].map(|count| read(&reader, BUDGET, &balance(count)));
    assert_eq!(verdicts, [Err(Wrong::Stale), Ok(()), Ok(()), Err(Wrong::Unearned)]);
    assert_eq!(read(&reader, Key { id: 4, ..BUDGET }, &balance(1)), Err(Wrong::Damaged));
    let third = writer.begin(BUDGET).0;
    assert_eq!(writer.end(third, &applied(BUDGET.opening_balance() + 1)), Err(Wrong::Stale));
}

#[test]
fn a_generator_on_its_own_accepts_foreign_writes_but_no_step_back() {
    let [mut here, mut there] = [0, 1].map(|index| {
        judge(
            Ledger::alone(&SharedFile::new().unwrap().path(), SPACE, index..index + 1).unwrap(),
            index,
        )
    });
    for _ in 0..2 {
        let ticket = here.begin(FEATURE).0;
        here.end(ticket, &applied(0)).unwrap();
    }
    assert_eq!(read(&here, FEATURE, &value_of(there.begin(FEATURE).1)), Ok(()));
    assert_eq!(read(&here, FEATURE, &value_of(here.preload(FEATURE))), Err(Wrong::Stale));
    assert_eq!(read(&here, BUDGET, &balance(9)), Ok(()));
    assert_eq!(read(&here, BUDGET, &balance(8)), Err(Wrong::Stale));
}

#[test]
fn a_fleeting_key_is_absent_only_if_a_delete_may_be_its_latest_write() {
    let [mut writer, reader] = pair();
    writer.lifetime_ms = 3_600_000;
    let verdicts = |value| (read(&reader, FLEETING, value), read_absent(&reader, FLEETING));
    let (put, job) = writer.begin(FLEETING);
    let value = value_of(job);
    assert_eq!(verdicts(&value), (Ok(()), Ok(())));
    writer.end(put, &applied(0)).unwrap();
    assert_eq!(verdicts(&value), (Ok(()), Err(Wrong::Missing)));
    let refused = writer.begin_delete(FLEETING).0;
    assert_eq!(verdicts(&value), (Ok(()), Ok(())));
    writer.end(refused, &Err(Error::TryAgain)).unwrap();
    assert_eq!(verdicts(&value), (Ok(()), Err(Wrong::Missing)));
    writer.end(writer.begin_delete(FLEETING).0, &applied(0)).unwrap();
    assert_eq!(verdicts(&value), (Err(Wrong::Stale), Ok(())));

    // A delete that overlaps a put may come after it, whichever began first.
    let (delete, put) = (writer.begin_delete(FLEETING).0, writer.begin(FLEETING).0);
    writer.end(delete, &Ok(Outcome::default())).unwrap();
    writer.end(put, &applied(0)).unwrap();
    assert_eq!(read_absent(&reader, FLEETING), Ok(()));
    let put = writer.begin(FLEETING).0;
    writer.end(put, &applied(0)).unwrap();
    assert_eq!(read_absent(&reader, FLEETING), Err(Wrong::Missing));
}

#[test]
fn a_fleeting_key_must_be_gone_after_its_expiry() {
    let [mut writer, reader] = pair();
    writer.lifetime_ms = 0;
    let (put, job) = writer.begin(FLEETING);
    let (value, early) = (value_of(job), reader.floor(FEATURE));
    writer.end(put, &applied(0)).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    assert!(reader.read(FLEETING, early, Ok(Some(string(&value)))).is_ok());
    assert_eq!(read(&reader, FLEETING, &value), Err(Wrong::Expired));
    assert_eq!(read_absent(&reader, FLEETING), Ok(()));
    assert_eq!(read(&reader, Key { id: 8, ..FLEETING }, &value), Err(Wrong::Damaged));
}

#[test]
fn no_two_increments_have_the_same_id() {
    let (file, workload) = (SharedFile::new().unwrap(), Workload::named("auction-ids"));
    let ledger = Arc::new(Ledger::shared(&file.path(), SPACE, 2).unwrap());
    let mut judges = [0, 1].map(|writer| Judge::new(ledger.clone(), &workload, 1, writer));
    let id = |nth: usize| match judges[nth % 2].begin(BUDGET).1 {
        Write::IncrementOnce { id, .. } => id,
        job => panic!("{job:?}"),
    };
    assert_eq!((0..100).map(id).collect::<std::collections::HashSet<_>>().len(), 100);
}
