use super::*;
use crate::Command;

/// Every state that the releases stored in the logs of `tests/replay.rs`.
fn released_states() -> impl Iterator<Item = State> {
    let fixtures: [&[u8]; 4] = [
        include_bytes!("../../../tests/fixtures/logs-2"),
        include_bytes!("../../../tests/fixtures/logs-3"),
        include_bytes!("../../../tests/fixtures/logs-4"),
        include_bytes!("../../../tests/fixtures/logs-5"),
    ];
    let runs = |bytes| postcard::from_bytes::<Vec<Vec<(Vec<Command>, Vec<u8>)>>>(bytes).unwrap();
    let parts = fixtures.into_iter().flat_map(runs).flatten();
    parts.map(|(_, snapshot)| State::decode(&snapshot).unwrap()).filter(State::created)
}

#[test]
fn every_released_state_is_taken_over_once_and_nodes_learn_all_that_changes() {
    for mut state in released_states() {
        let mut follower = state.map.clone();
        let command = Command { steps: state.steps_to_take_over(), ..Command::default() };
        let delta = state.apply(command.clone()).expect("the map says whose rules it follows");
        delta.changes.into_iter().for_each(|change| follower.change(change));
        follower.version = delta.version;
        assert!(follower == state.map, "a change is not in the delta");
        assert_eq!(state.steps_to_take_over(), []);

        let taken_over = state.clone();
        assert_eq!(state.apply(command), None);
        assert!(State::decode(&state.encode()) == Ok(taken_over));
    }
}

/// 0.4.0 may be replaced before it has recovered the logs of 0.2.0.
#[test]
fn a_log_without_footers_stays_marked_through_a_second_upgrade() {
    let footerless = |state: &State| {
        Vec::from_iter(
            state.map.marks.iter().copied().filter(|it| matches!(it, Mark::Footerless(_))),
        )
    };
    let states = Vec::from_iter(released_states().filter(|it| !footerless(it).is_empty()));
    assert!(!states.is_empty());
    for mut state in states {
        let before = footerless(&state);
        state.apply(Command { steps: state.steps_to_take_over(), ..Command::default() });
        assert_eq!(footerless(&state), before);
    }
}
