//! An upgraded coordinator replays the last release's log, and must reach that release's state.
//!
//! The fixture is a run of logs, each followed by the state that it added up to. The code of state
//! format 2 wrote them, in runs of the simulator and of the model in `cluster/`.

use hotshard_control::{Command, State};

#[test]
fn logs_of_the_last_release_add_up_to_the_same_states() {
    let mut rest = &include_bytes!("fixtures/logs-2")[..];
    let mut count = 0;
    while !rest.is_empty() {
        let (log, stored): (Vec<Command>, &[u8]) = postcard::take_from_bytes(rest).unwrap();
        let (expected, next): (State, &[u8]) = postcard::take_from_bytes(stored).unwrap();
        let mut replayed = State::default();
        log.into_iter().for_each(|command| drop(replayed.apply(command)));
        assert!(replayed.map() == expected.map(), "log {count} gives another map");
        let encoded = postcard::to_stdvec(&replayed).unwrap();
        assert!(encoded == stored[..stored.len() - next.len()], "log {count} gives another state");
        (rest, count) = (next, count + 1);
    }
    assert!(count > 0);
}
