//! An upgraded coordinator replays an earlier release's log, and must reach that release's state.
//!
//! The release of the state format in a fixture's name wrote it, in runs of the simulator and of the
//! model in `cluster/`. Formats 4 and 5 also have random steps, some of them around an upgrade.

use hotshard_control::{Command, State};

/// One cluster's log in parts, each with the snapshot that the release took after it.
type Run = Vec<(Vec<Command>, Vec<u8>)>;

#[test]
fn logs_of_release_0_1_add_up_to_the_same_states() {
    replay(include_bytes!("fixtures/logs-2"));
}

#[test]
fn logs_of_release_0_2_add_up_to_the_same_states() {
    replay(include_bytes!("fixtures/logs-3"));
}

#[test]
fn logs_of_release_0_3_add_up_to_the_same_states() {
    replay(include_bytes!("fixtures/logs-4"));
}

#[test]
fn logs_of_release_0_4_add_up_to_the_same_states() {
    replay(include_bytes!("fixtures/logs-5"));
}

fn replay(fixture: &[u8]) {
    let runs: Vec<Run> = postcard::from_bytes(fixture).expect("a stored command has changed");
    assert!(!runs.is_empty());
    for (nth, run) in runs.into_iter().enumerate() {
        let mut state = State::default();
        for (log, snapshot) in run {
            log.into_iter().for_each(|command| drop(state.apply(command)));
            let stored = State::decode(&snapshot).expect("a type in old snapshots has changed");
            assert!(state.map() == stored.map(), "log {nth} gives another map");
            assert!(state == stored, "log {nth} gives another state");
            assert!(State::decode(&state.encode()) == Ok(stored), "log {nth} is not stored whole");
        }
    }
}
