//! Short histories, each with one known flaw or none.

use std::time::Duration;

use hotshard_history::Action::{Delete, Expire, Get, Increment, Spend};
use hotshard_history::Reply::{Applied, Number, Refused, Unanswered, Unknown};
use hotshard_history::Verdict::{Linearizable, Undecided, Violated};
use hotshard_history::{Action, Condition, Expiry, History, Operation, Options, Reply, Verdict};

type Line = (u64, u64, Action, Reply);

const OK: Reply = Applied(true);
const ABSENT: Reply = Reply::Value(None);
const EXACT: Options =
    Options { expiry_slack: Duration::ZERO, expiry_lag: Duration::ZERO, effort: 100_000 };

fn history(lines: impl IntoIterator<Item = Line>) -> History {
    let mut history = History::default();
    for (call, end, action, reply) in lines {
        history.record(b"key", Operation { client: 0, call, end, action, reply });
    }
    history
}

/// The verdict on operations that run one after another, ten nanoseconds apart.
fn in_turn(lines: impl IntoIterator<Item = (Action, Reply)>) -> Verdict {
    let timed = lines.into_iter().zip(0..).map(|((a, r), n)| (10 * n, 10 * n + 1, a, r));
    history(timed).check(&EXACT).verdict()
}

fn put(value: &str) -> Action {
    Action::put(value)
}

fn put_with(value: &str, condition: Condition, expiry: Expiry) -> Action {
    Action::Put { value: value.into(), condition, expiry, return_old: false }
}

fn saw(value: &str) -> (Action, Reply) {
    (Get, Reply::Value(Some(value.into())))
}

fn spent(applied: bool, left: i64) -> Reply {
    Reply::Spent { applied, left }
}

#[test]
fn a_stale_read_is_rejected() {
    assert_eq!(in_turn([(put("a"), OK), (put("b"), OK), saw("b")]), Linearizable);
    assert_eq!(in_turn([(put("a"), OK), (put("b"), OK), saw("a")]), Violated);
}

#[test]
fn a_lost_write_and_a_returning_key_are_rejected() {
    assert_eq!(in_turn([(put("a"), OK), (Get, ABSENT)]), Violated);
    assert_eq!(in_turn([(put("a"), OK), (Delete { return_old: false }, OK), saw("a")]), Violated);
}

#[test]
fn reads_during_a_put_may_not_go_back() {
    let verdict = |first, second| {
        let read = |at, value| (at, at + 1, Get, saw(value).1);
        let puts = [(0, 1, put("a"), OK), (2, 99, put("b"), OK)];
        history(puts.into_iter().chain([read(10, first), read(20, second)])).check(&EXACT).verdict()
    };
    assert_eq!(verdict("a", "b"), Linearizable);
    assert_eq!(verdict("b", "a"), Violated);
}

#[test]
fn a_double_charge_and_an_overdraft_are_rejected() {
    let funded = || (put("10"), OK);
    assert_eq!(in_turn([funded(), (Spend(3), spent(true, 7)), saw("4")]), Violated);
    assert_eq!(in_turn([funded(), (Spend(11), spent(true, -1))]), Violated);
    assert_eq!(in_turn([funded(), (Spend(10), spent(false, 10))]), Violated);
    assert_eq!(in_turn([(Spend(1), spent(false, 0)), (Get, ABSENT)]), Linearizable);
}

#[test]
fn concurrent_writes_cannot_both_win() {
    let both = |action: Action, reply: Reply| {
        history([(0, 9, action.clone(), reply.clone()), (0, 9, action, reply)]).check(&EXACT)
    };
    assert_eq!(both(Increment(1), Number(1)).verdict(), Violated);
    assert_eq!(both(put_with("a", Condition::Absent, Expiry::Never), OK).verdict(), Violated);
}

#[test]
fn a_refused_write_never_takes_effect() {
    assert_eq!(in_turn([(put("a"), Refused), (Get, ABSENT)]), Linearizable);
    assert_eq!(in_turn([(put("a"), Refused), (Get, ABSENT), saw("a")]), Violated);
    assert_eq!(in_turn([(Increment(1), Refused), (Increment(1), Number(2))]), Violated);
}

#[test]
fn an_unknown_write_takes_effect_before_its_end_or_never() {
    assert_eq!(in_turn([(put("a"), Unknown), saw("a")]), Linearizable);
    assert_eq!(in_turn([(put("a"), Unknown), (Get, ABSENT)]), Linearizable);
    assert_eq!(in_turn([(put("a"), Unknown), (Get, ABSENT), saw("a")]), Violated);
    assert_eq!(in_turn([(put("a"), Unknown), (put("b"), OK), saw("a")]), Violated);
    assert_eq!(in_turn([(Increment(1), Unknown), (Increment(1), Number(2))]), Linearizable);
    assert_eq!(in_turn([(Increment(1), Unknown), (Increment(1), Number(3))]), Violated);

    let doubt = [(put("1000"), OK), (Spend(100), Unknown), saw("1000")];
    assert_eq!(in_turn(doubt.into_iter().chain([(Spend(100), spent(true, 800))])), Violated);
}

#[test]
fn a_read_that_began_before_an_unknown_write_ended_is_not_final_about_it() {
    let verdict = |end| {
        let reads = [(10, 30, Get, ABSENT), (40, 41, Get, saw("a").1)];
        history(reads.into_iter().chain([(0, end, put("a"), Unknown)])).check(&EXACT).verdict()
    };
    assert_eq!((verdict(9), verdict(10)), (Violated, Linearizable));
}

#[test]
fn an_unanswered_write_takes_effect_at_most_once_at_any_later_time() {
    let start = || [(put("a"), Unanswered), (put("b"), OK), saw("b"), saw("a")];
    assert_eq!(in_turn(start()), Linearizable);
    assert_eq!(in_turn(start().into_iter().chain([(put("c"), OK), saw("a")])), Violated);
    assert_eq!(in_turn([saw("a"), (put("a"), Unanswered)]), Violated);
}

fn once(id: u64) -> Action {
    Action::Once { id, action: Spend(3).into() }
}

#[test]
fn attempts_with_one_id_take_effect_once_and_get_the_first_reply() {
    let verdict = |lines: &[(Action, Reply)]| in_turn([&[(put("10"), OK)], lines].concat());
    let (first, doubt) = (|| (once(1), spent(true, 7)), || (once(1), Unknown));
    assert_eq!(verdict(&[first(), (once(2), spent(true, 4)), first(), saw("4")]), Linearizable);
    assert_eq!(verdict(&[first(), (once(1), spent(true, 4))]), Violated);
    assert_eq!(verdict(&[first(), first(), saw("4")]), Violated);
    assert_eq!(verdict(&[first(), doubt(), saw("4")]), Violated);
    assert_eq!(verdict(&[doubt(), saw("7"), first(), saw("7")]), Linearizable);
    assert_eq!(verdict(&[doubt(), saw("10"), first(), saw("7")]), Linearizable);
    assert_eq!(verdict(&[doubt(), saw("7"), (once(1), spent(true, 4))]), Violated);
    assert_eq!(verdict(&[doubt(), saw("10"), doubt(), saw("7")]), Linearizable);
    assert_eq!(verdict(&[doubt(), doubt(), saw("4")]), Violated);
    assert_eq!(verdict(&[doubt(), doubt(), saw("10"), saw("7")]), Violated);
    assert_eq!(verdict(&[(once(1), Refused), saw("7"), first()]), Violated);
}

#[test]
fn an_id_belongs_to_the_kind_of_write_that_took_it() {
    let verdict = |lines: &[(Action, Reply)]| in_turn([&[(put("10"), OK)], lines].concat());
    let add = |by, reply| (Action::Once { id: 1, action: Increment(by).into() }, reply);
    let (first, doubt) = (|| (once(1), spent(true, 7)), || (once(1), Unknown));
    let refund = || add(3, Reply::IdReused);
    assert_eq!(verdict(&[first(), refund(), first(), saw("7")]), Linearizable);
    assert_eq!(verdict(&[first(), add(3, Number(7)), saw("7")]), Violated);
    assert_eq!(verdict(&[first(), add(3, Number(10)), saw("10")]), Violated);
    assert_eq!(verdict(&[first(), refund(), saw("10")]), Violated);
    assert_eq!(verdict(&[first(), add(3, Unknown), saw("10")]), Violated);
    assert_eq!(verdict(&[first(), (once(1), Reply::IdReused)]), Violated);
    assert_eq!(verdict(&[refund(), first()]), Violated);
    assert_eq!(verdict(&[(once(1), Refused), refund()]), Violated);
    assert_eq!(verdict(&[doubt(), refund(), saw("7")]), Linearizable);
    assert_eq!(verdict(&[doubt(), refund(), saw("10")]), Violated);
    assert_eq!(verdict(&[doubt(), refund(), saw("10"), first()]), Violated);
    assert_eq!(verdict(&[doubt(), saw("10"), refund()]), Violated);
    assert_eq!(verdict(&[doubt(), add(3, Number(13)), saw("13")]), Linearizable);
    assert_eq!(verdict(&[doubt(), add(3, Number(10))]), Violated);
    assert_eq!(verdict(&[doubt(), add(3, Unknown), saw("13")]), Linearizable);
    assert_eq!(verdict(&[add(3, Number(13)), add(-3, Reply::IdReused)]), Linearizable);
    assert_eq!(verdict(&[add(3, Number(13)), add(-3, Number(13))]), Violated);
}

#[test]
fn nobody_sees_half_of_a_list() {
    let twice = Action::Atomic(vec![Increment(1), Increment(1)]);
    let verdict = |seen| {
        let list = (0, 9, twice.clone(), Reply::Steps(vec![Number(1), Number(2)]));
        history([list, (4, 5, Get, saw(seen).1)]).check(&EXACT).verdict()
    };
    assert_eq!((verdict("1"), verdict("2")), (Violated, Linearizable));
}

#[test]
fn a_key_expires_on_time_and_for_good() {
    let brief = |span| (put_with("1", Condition::Always, Expiry::After(span)), OK);
    assert_eq!(in_turn([brief(15), saw("1"), (Get, ABSENT)]), Linearizable);
    assert_eq!(in_turn([brief(15), (Get, ABSENT)]), Violated);
    assert_eq!(in_turn([brief(15), (Increment(1), Number(2)), saw("2")]), Violated);
    assert_eq!(in_turn([brief(15), (Expire(Expiry::Never), OK), saw("1")]), Linearizable);

    let (action, _) = brief(15);
    let back = history([(0, 1, action, OK), (2, 3, Get, ABSENT), (4, 5, Get, saw("1").1)]);
    assert_eq!(back.check(&Options { expiry_slack: Duration::MAX, ..EXACT }).verdict(), Violated);
}

#[test]
fn a_field_expires_on_time_for_good_and_alone() {
    let named = |names: &[&str]| Vec::from_iter(names.iter().map(|&it| (it.into(), "1".into())));
    let set = |name| (Action::SetFields { fields: named(&[name]), replace: true }, Number(0));
    let brief = |name, span| (Action::PutFields(named(&[name]), Expiry::After(span)), OK);
    let has = |names| (Action::GetFields, Reply::Fields(named(names)));
    let after = |next, last| in_turn([brief("a", 99), brief("b", 15), next, last]);
    assert_eq!(after(has(&["a", "b"]), has(&["a"])), Linearizable);
    assert_eq!(after(set("b"), has(&["a", "b"])), Linearizable);
    assert_eq!(after(set("b"), has(&["a"])), Violated);
    assert_eq!(after(has(&["a"]), has(&["a"])), Violated);
    assert_eq!(after(has(&["a", "b"]), has(&["a", "b"])), Violated);
    assert_eq!(after(has(&["a", "b"]), has(&[])), Violated);

    let back = [brief("a", 99), brief("b", 15), has(&["a"]), has(&["a", "b"])];
    let back = history(back.into_iter().zip(0..).map(|((a, r), n)| (2 * n, 2 * n + 1, a, r)));
    assert_eq!(back.check(&Options { expiry_slack: Duration::MAX, ..EXACT }).verdict(), Violated);
}

#[test]
fn a_guard_decides_whether_a_field_gets_a_new_expiry() {
    use hotshard_history::Guard::*;

    let set = |expiry| (Action::PutFields(vec![("a".into(), "1".into())], expiry), OK);
    let expire = |name: &str, at, guard, code| {
        (Action::ExpireFieldIf { name: name.into(), expiry: Expiry::At(at), guard }, Number(code))
    };
    let shows = |expiry| (Action::GetExpiry(Some("a".into())), Reply::Expiry(Some(expiry)));
    for (old, new, passing) in [
        (Expiry::Never, 200, &[HasNone, NewIsSooner][..]),
        (Expiry::At(200), 100, &[HasOne, NewIsSooner]),
        (Expiry::At(200), 200, &[HasOne]),
        (Expiry::At(200), 300, &[HasOne, NewIsLater]),
    ] {
        for guard in [HasNone, HasOne, NewIsLater, NewIsSooner] {
            let (right, left) =
                if passing.contains(&guard) { (1, Expiry::At(new)) } else { (0, old) };
            let with =
                |name, code| in_turn([set(old), expire(name, new, guard, code), shows(left)]);
            assert_eq!(with("a", right), Linearizable, "{guard:?} from {old:?} to {new}");
            assert_eq!([with("a", 1 - right), with("a", -2), with("b", right)], [Violated; 3]);
        }
    }
    // The old time is known only to lie between 200 and 210.
    for (code, verdicts) in [(0, [Violated, Linearizable]), (1, [Linearizable, Linearizable])] {
        let after = |at| {
            let ((put, _), (action, reply)) =
                (set(Expiry::After(200)), expire("a", at, NewIsLater, code));
            history([(0, 10, put, OK), (11, 12, action, reply)]).check(&EXACT).verdict()
        };
        assert_eq!([211, 205].map(after), verdicts);
    }
}

#[test]
fn fields_are_set_only_if_the_key_and_all_of_them_exist_as_asked() {
    let named = |names: &[&str]| Vec::from_iter(names.iter().map(|&it| (it.into(), "1".into())));
    let put = |names, exists, fields_exist, applied| {
        let (fields, expiry) = (named(names), Expiry::Never);
        (Action::PutFieldsIf { fields, expiry, exists, fields_exist }, Reply::Applied(applied))
    };
    for (names, exists, fields_exist, applies) in [
        (&["b"][..], Some(true), Some(false), true),
        (&["b"], Some(false), None, false),
        (&["a"], None, Some(true), true),
        (&["a", "b"], None, Some(true), false),
        (&["a", "b"], None, Some(false), false),
    ] {
        let left = named(if applies && names == ["b"] { &["a", "b"] } else { &["a"] });
        let with = |applied| {
            let (first, has) = (put(&["a"], Some(false), None, true), Reply::Fields(left.clone()));
            in_turn([first, put(names, exists, fields_exist, applied), (Action::GetFields, has)])
        };
        assert_eq!([applies, !applies].map(with), [Linearizable, Violated]);
    }
    assert_eq!(in_turn([put(&["a"], Some(true), None, true)]), Violated);
}

#[test]
fn budgets_in_fields_are_charged_together_and_a_cap_is_never_passed() {
    let fields = vec![("day".into(), "5".into()), ("all".into(), "9".into())];
    let charge = |amount, applied, left: [i64; 2]| {
        let spend = Action::SpendFields(vec![("day".into(), amount), ("all".into(), amount)]);
        let reply = Reply::Steps(left.map(|left| spent(applied, left)).into());
        in_turn([(Action::PutFields(fields.clone(), Expiry::Never), OK), (spend, reply)])
    };
    assert_eq!([charge(5, true, [0, 4]), charge(6, false, [5, 9])], [Linearizable; 2]);
    assert_eq!([charge(6, false, [5, 3]), charge(6, true, [-1, 3])], [Violated; 2]);
    let add = |applied, sum| (Action::IncrementUpTo { by: 2, most: 3 }, spent(applied, sum));
    assert_eq!(in_turn([add(true, 2), add(false, 2), saw("2")]), Linearizable);
    assert_eq!(in_turn([add(true, 2), add(true, 4)]), Violated);
}

#[test]
fn floats_add_up_once_in_keys_and_in_fields() {
    for field in [None, Some(Vec::from("a"))] {
        let add =
            |reply| (Action::IncrementFloat { field: field.clone(), by: "0.5".into() }, reply);
        let sum = |text: &str| add(Reply::Sum(text.into()));
        let after_doubt = |last| in_turn([sum("0.5"), add(Unknown), sum(last)]);
        assert_eq!(["1", "1.5"].map(after_doubt), [Linearizable; 2]);
        assert_eq!(["0.5", "1.0", "2"].map(after_doubt), [Violated; 3]);
        let whole = field.clone().map_or(Increment(1), |name| Action::IncrementField(name, 1));
        assert_eq!(
            in_turn([
                sum("0.5"),
                (whole.clone(), Reply::NotAnInteger),
                sum("1"),
                (whole, Number(2))
            ]),
            Linearizable
        );
    }
}

#[test]
fn an_expiry_reads_back_as_it_was_last_set() {
    let set = |expiry| (Action::PutFields(vec![("a".into(), "1".into())], expiry), OK);
    let after = |next, field: Option<&str>, expiry| {
        let (get, reply) = (Action::GetExpiry(field.map(Vec::from)), Reply::Expiry(expiry));
        in_turn([
            set(Expiry::After(50)),
            next,
            (Action::Atomic(vec![get]), Reply::Steps(vec![reply])),
        ])
    };
    let renewed = |expiry| after(set(Expiry::After(90)), Some("a"), expiry);
    assert_eq!([Expiry::After(80), Expiry::At(100)].map(Some).map(renewed), [Linearizable; 2]);
    let wrong = [Some(Expiry::After(30)), Some(Expiry::After(90)), Some(Expiry::Never), None];
    assert_eq!(wrong.map(renewed), [Violated; 4]);
    assert_eq!(after(set(Expiry::Keep), Some("b"), None), Linearizable);
    assert_eq!(after(set(Expiry::Keep), None, Some(Expiry::Never)), Linearizable);
    assert_eq!(after(set(Expiry::After(2)), Some("a"), None), Linearizable);
}

#[test]
fn only_the_shortest_spelling_of_a_number_is_a_counter() {
    assert_eq!(in_turn([(put("01"), OK), (Increment(1), Reply::NotAnInteger)]), Linearizable);
    assert_eq!(in_turn([(put("+1"), OK), (Increment(1), Number(2))]), Violated);
    let full = (Increment(i64::MAX), Number(i64::MAX));
    assert_eq!(in_turn([full, (Increment(1), Reply::Overflow)]), Linearizable);
}

#[test]
fn every_key_is_checked_on_any_number_of_threads() {
    let mut history = History::default();
    for key in 0..2000_u32 {
        let reply = if key % 500 == 7 { saw("a").1 } else { ABSENT };
        let read = Operation { client: 0, call: 0, end: 1, action: Get, reply };
        history.record(&key.to_be_bytes(), read);
    }
    assert_eq!(history.keys().len(), 2000);
    for threads in [1, 3] {
        let report = history.check_on(threads.try_into().unwrap(), &EXACT);
        let wrong: Vec<_> = report.violations.into_iter().map(|violation| violation.key).collect();
        assert_eq!(wrong, [7_u32, 507, 1007, 1507].map(u32::to_be_bytes));
        assert_eq!((report.keys, report.operations), (2000, 2000));
    }
}

#[test]
fn giving_up_is_not_a_pass() {
    let unknown = (0..40).map(|bit| (Increment(2 << bit), Unanswered));
    assert_eq!(in_turn(unknown.chain([saw("1")])), Undecided);
}

#[test]
fn saved_histories_merge_and_damaged_ones_are_refused() {
    let mut saved = Vec::new();
    history([(0, 1, put("a"), OK)]).save(&mut saved).unwrap();
    let mut merged = history([(2, 3, Get, ABSENT)]);
    assert_eq!(merged.check(&EXACT).verdict(), Linearizable);
    merged.merge(History::from_bytes(&saved).unwrap());
    assert_eq!(merged.check(&EXACT).verdict(), Violated);
    assert!(History::from_bytes(&saved[1..]).is_err());
    assert!(History::from_bytes(&saved[..saved.len() - 1]).is_err());
}

#[test]
fn a_set_must_keep_its_members_and_its_kind() {
    let names = |names: &str| Vec::from_iter(names.split(' ').map(Vec::from));
    let added = || (Action::AddMembers(names("a b a")), Number(2));
    let removed = || (Action::RemoveMembers(names("b c")), Number(1));
    let then = |last| in_turn([added(), removed(), last]);
    assert_eq!(then((Action::GetMembers, Reply::Members(names("a")))), Linearizable);
    assert_eq!(then((Action::GetFields, Reply::WrongType)), Linearizable);
    assert_eq!(then((Action::GetMembers, Reply::Members(names("a b")))), Violated);
    assert_eq!([then(added()), then(removed()), then((Get, ABSENT))], [Violated; 3]);
}

#[test]
fn a_rate_limit_must_neither_forget_tokens_nor_withhold_them() {
    let take = |call, allowed, full_in| {
        let reply = Reply::Throttled { allowed, full_in: [full_in; 2] };
        (call, call + 1, Action::Throttle { cost: 1000, most: 2000 }, reply)
    };
    let then =
        |last| history([take(0, true, 1000), take(10, true, 1990), last]).check(&EXACT).verdict();
    for right in [take(20, false, 1980), take(1100, true, 1900), take(5000, true, 1000)] {
        assert_eq!(then(right), Linearizable);
    }
    for wrong in [take(20, true, 1980), take(1100, false, 900), take(1100, true, 1000)] {
        assert_eq!(then(wrong), Violated);
    }
}
