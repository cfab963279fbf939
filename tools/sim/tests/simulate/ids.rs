//! Keys that see enough ids to need chunks, which the random plans seldom have.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{assert_reaches, at, crash, plan, server};

/// A few keys take all the writes, and their steward dies.
pub fn busy_counters(seed: u64) -> Plan {
    let mut plan = plan(seed);
    plan.load = Load { keys: 12, rate: 800, write_percent: 90, delete_percent: 2, ..plan.load };
    plan.load.reuses_ids = true;
    plan.scenes = vec![at(1200, Who::Owner, &[(0, Who::Subject, crash(100))])];
    plan
}

/// Amid faults, no repeat can be sent in the last second for which its id is remembered.
#[test]
fn ids_are_remembered_to_the_end_of_their_time() {
    assert_reaches(&["repeats"], 8, |seed| {
        let mut plan = Plan { scenes: Vec::new(), ..busy_counters(seed) };
        (plan.setup.id_memory, plan.load.span) = (SECOND, 5 * SECOND);
        plan
    });
}

/// The table is full, so a chunk waits for a larger one while its key is written again.
fn chunks_without_slots(seed: u64) -> Plan {
    let mut plan = busy_counters(seed);
    (plan.setup.first_buckets, plan.setup.commit) = (1, 20 * MILLI);
    plan
}

/// That table is written so slowly that the steward dies first.
pub fn death_before_a_chunk_has_its_slot(seed: u64) -> Plan {
    let mut plan = chunks_without_slots(seed);
    plan.setup.tuning.bulk_bytes_per_second = Some(2000);
    plan.scenes[0].at = (100 + seed % 40 * 15) * MILLI;
    plan
}

/// Small segments make for so many chunks that each heir writes some before it has read its giver's.
pub fn moved_with_many_ids(seed: u64) -> Plan {
    let mut plan = busy_counters(seed);
    plan.load = Load { span: 5 * SECOND, keys: 4, rate: 2000, delete_percent: 0, ..plan.load };
    (plan.setup.segment_bytes, plan.load.most_value_bytes) = (4 << 10, 20);
    let acts = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
    plan.scenes = (0..20).map(|nth| at(4000 + 50 * nth, Who::Owner, &acts)).collect();
    plan.setup.latency = 500 * MICRO;
    plan
}

#[test]
fn ids_hold_while_heirs_ask_their_givers() {
    assert_reaches(&["id_chunks_read", "ids_repeated", "reshapes"], 12, moved_with_many_ids);
}

/// The steward that takes the ids believes that it is yesterday, and its heir does not.
pub fn steward_in_the_past(seed: u64) -> Plan {
    let mut plan = busy_counters(seed);
    let step = Fault::StepWall { millis: -86_400_000 };
    let acts = [(0, Who::Subject, step), (800 * MILLI, Who::Subject, crash(100))];
    plan.scenes = vec![at(100, Who::Owner, &acts)];
    plan
}

/// Both servers are lost about when the keys' first ids move to chunks. Keys with one tag are never
/// cached, so their next writes find no record.
pub fn records_lost_while_ids_spill(seed: u64) -> Plan {
    let mut plan = busy_counters(seed);
    (plan.setup.reckless, plan.load.collision, plan.load.span) = (true, true, SECOND);
    (plan.setup.servers, plan.setup.latency) = (2, 1500 * MICRO);
    (plan.load.hot_keys, plan.load.delete_percent) = (4, 0);
    let acts = [0, 1].map(|s| (0, server(s), crash(10)));
    plan.scenes = vec![at(200 + seed % 700, Who::AnyNode, &acts)];
    plan
}

/// Two of three servers are lost, and the steward has no room to cache records. A table survives, so the
/// keys are put anew even if a write was stuck in the log.
pub fn records_with_ids_lost(seed: u64) -> Plan {
    let mut plan = busy_counters(seed);
    (plan.setup.reckless, plan.setup.servers, plan.setup.node_memory) = (true, 3, 1 << 10);
    let loss = Fault::LoseLog { down: 10 * MILLI };
    Plan { scenes: vec![at(500, Who::AnyNode, &[(0, Who::Subject, loss)])], ..plan }
}

/// The random faults of any theme, with the load of [`busy_counters`] and ids that soon expire.
fn busy_counters_in_any_weather(seed: u64) -> Plan {
    let mut plan = Plan::themed(Theme::TURNS[seed as usize % Theme::TURNS.len()], seed);
    if !plan.load.overfull {
        plan.load = Load { keys: 12, rate: 600, write_percent: 80, ..plan.load };
        plan.setup.id_memory = 2 * SECOND;
    }
    plan
}

#[test]
fn ids_hold_while_chunks_are_written_read_and_moved() {
    let paths = ["id_chunks_written", "id_chunks_read", "ids_repeated", "recoveries"];
    assert_reaches(&paths, 12, |seed| {
        let mut plan = chunks_without_slots(seed);
        plan.setup.policy = [Policy::Static, Policy::Pooled][seed as usize % 2];
        plan
    });
}

#[test]
fn ids_hold_under_any_faults_while_chunks_expire() {
    let paths = ["id_chunks_read", "id_records_expired", "ids_repeated", "reshapes"];
    assert_reaches(&paths, 40, busy_counters_in_any_weather);
}

#[test]
fn a_steward_that_is_short_of_memory_refuses_and_forgets_nothing() {
    assert_reaches(&["ids_refused", "ids_repeated", "id_chunks_written"], 12, |seed| {
        let mut plan = busy_counters(seed);
        plan.setup.node_memory = 6 << 10;
        plan
    });
}
