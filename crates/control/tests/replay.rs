//! An upgraded coordinator replays an earlier release's log, and must reach that release's state.
//!
//! A fixture is a run of logs, each followed by the state that it added up to. The code of the state
//! format in its name wrote them, in runs of the simulator and of the model in `cluster/`.

use hotshard_control::{Command, State};

#[test]
fn logs_of_release_0_1_add_up_to_the_same_states() {
    replay(include_bytes!("fixtures/logs-2"));
}

#[test]
fn logs_of_release_0_2_add_up_to_the_same_states() {
    replay(include_bytes!("fixtures/logs-3"));
}

fn replay(mut rest: &[u8]) {
    let mut count = 0;
    while !rest.is_empty() {
        let (log, stored): (Vec<Command>, &[u8]) = postcard::take_from_bytes(rest).unwrap();
        let (expected, next): (State, &[u8]) = postcard::take_from_bytes(stored).unwrap();
        let mut replayed = State::default();
        log.into_iter().for_each(|command| drop(replayed.apply(command)));
        assert!(replayed.map() == expected.map(), "log {count} gives another map");
        let encoded = postcard::to_stdvec(&replayed).unwrap();
        assert!(encoded == stored[..stored.len() - next.len()], "log {count} gives another state");
        assert!(State::decode(&encoded) == Ok(replayed), "log {count} differs from its snapshot");
        (rest, count) = (next, count + 1);
    }
    assert!(count > 0);
}
