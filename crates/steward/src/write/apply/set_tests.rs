use std::time::Duration;

use hotshard_format::members::{Members, MembersBuf};
use hotshard_format::write::{BadRate, Decision, Rate};
use proptest::collection::vec;
use proptest::prelude::*;

use super::tests::TERMS;
use super::*;

fn at(millis: u64) -> Terms {
    Terms { wall: NotAhead(UnixMillis(millis)), from: NotBehind(UnixMillis(millis)), ..TERMS }
}

fn take(state: &mut State, rate: Rate, quantity: u64, millis: u64) -> Decision {
    state.expire(at(millis).wall);
    rate.decision(quantity, &state.apply(Write::Throttle { rate, quantity }, at(millis)).unwrap())
}

proptest! {
    #[test]
    fn a_set_has_each_member_once_whether_or_not_it_was_stored_in_between(
        steps in vec((0..7, vec("[ab]{0,3}", 0..40), any::<bool>()), 1..20),
    ) {
        let (mut state, mut twin) = (State::default(), Vec::new());
        for (action, mut given, is_stored) in steps {
            given.truncate(if action % 2 == 0 { 1 } else { 40 });
            let (members, before) = (MembersBuf::from_iter(&given), twin.len());
            let write = match action {
                0..3 => Write::AddMembers(members),
                3..6 => Write::RemoveMembers(members),
                _ => Write::PutSet { members, condition: Condition::Always, expiry: Expiry::Never },
            };
            match action {
                0..3 => {}
                3..6 => std::mem::take(&mut given).iter().for_each(|gone| twin.retain(|it| it != gone)),
                _ => twin.clear(),
            }
            for member in given {
                twin.extend(Some(member).filter(|it| !twin.contains(it)));
            }
            let outcome = state.apply(write, TERMS).unwrap();
            prop_assert!(action == 6 || outcome.number as usize == twin.len().abs_diff(before));
            let expected = MembersBuf::from_iter(&twin);
            let held = state.content().map(|it| it.members().unwrap());
            prop_assert_eq!(held, Some(expected.members()).filter(|it| !it.is_empty()));
            prop_assert!(held.is_none_or(Members::is_whole));
            if let Some(content) = state.content().filter(|_| is_stored) {
                state = State::from(Content { value: Vec::leak(content.value.into()), ..content });
            }
        }
    }

    #[test]
    fn no_stretch_of_time_gets_more_than_the_burst_and_the_rate(
        (burst, count, seconds) in (0..20u64, 1..5000u64, 1..4u64),
        asked in vec((0..30u64, 0..8u64), 1..200),
    ) {
        let rate = Rate::new(burst, count, Duration::from_secs(seconds)).unwrap();
        let (mut state, mut now, mut given) = (State::default(), 1_800_000_000_000, Vec::new());
        for (pause, quantity) in asked {
            now += pause;
            let had = take(&mut state, rate, 0, now).remaining;
            let decision = take(&mut state, rate, quantity, now);
            prop_assert_eq!(decision.allowed, quantity <= had);
            prop_assert_eq!(decision.remaining, had.checked_sub(quantity).unwrap_or(had));
            if let Some(wait) = decision.retry_after {
                let then = now + wait.as_nanos().div_ceil(1_000_000) as u64;
                prop_assert!(!take(&mut state.clone(), rate, quantity, then - 1).allowed);
                prop_assert!(take(&mut state.clone(), rate, quantity, then).allowed);
            }
            given.extend(decision.allowed.then_some((now, quantity)));
            let mut sum = 0;
            for (since, quantity) in given.iter().rev() {
                sum += quantity;
                prop_assert!(sum <= burst + 1 + (now - since) * count / (1000 * seconds));
            }
        }
    }
}

#[test]
fn a_write_for_one_kind_leaves_another_as_it_is() {
    let (one, rate) =
        (MembersBuf::from_iter(["1"]), Rate::new(0, 1, Duration::from_secs(1)).unwrap());
    let writes = [
        (Kind::Set, Write::AddMembers(one.clone())),
        (Kind::Set, Write::RemoveMembers(one.clone())),
        (Kind::Hash, Write::DeleteFields(one.clone().into_fields())),
        (Kind::Hash, Write::IncrementField { name: "1".into(), by: 1 }),
        (Kind::String, Write::Throttle { rate, quantity: 1 }),
    ];
    for kind in [Kind::String, Kind::Hash, Kind::Set] {
        let held = Content { kind, value: one.members().as_fields().as_bytes(), expires: None };
        for (_, write) in writes.iter().filter(|it| it.0 != kind) {
            let mut state = State::from(held);
            assert_eq!(state.apply(write.clone(), TERMS), Err(Error::WrongType));
            assert_eq!((state.content(), state.changed), (Some(held), false));
        }
    }
}

#[test]
fn a_bucket_lives_until_it_is_full_and_only_taking_changes_it() {
    let (mut state, rate) = (State::default(), Rate::new(15, 30, Duration::from_secs(60)).unwrap());
    let too_many = take(&mut state, rate, 17, 5000);
    assert_eq!((too_many.allowed, too_many.remaining, too_many.retry_after), (false, 16, None));
    assert!(take(&mut state, rate, 0, 5000).allowed && !state.changed);
    assert_eq!(take(&mut state, rate, 1, 5000).reset_after, Duration::from_secs(2));
    assert_eq!(state.content().unwrap().expires, Some(UnixMillis(7000)));
}

#[test]
fn a_rate_that_cannot_be_kept_is_refused() {
    let rate = |burst, count, seconds| Rate::new(burst, count, Duration::from_secs(seconds)).err();
    assert_eq!([rate(1, 0, 1), rate(1, 1, 0)], [Some(BadRate::Zero); 2]);
    assert_eq!(
        [rate(1, 1_000_000_000, 1), rate(1, 1_000_000_001, 1)],
        [None, Some(BadRate::TooFast)]
    );
    assert_eq!([rate(u64::MAX, 1, 1), rate(u64::MAX, 1, u64::MAX)], [Some(BadRate::TooSlow); 2]);
}
