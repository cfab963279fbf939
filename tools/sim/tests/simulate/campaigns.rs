//! Fields that expire, budgets in fields, and caps, under the faults that keys and ids are tried with.

use hotshard_sim::*;

use crate::clocks::{HOUR, ahead_with_no_room, expiring_keys};
use crate::frozen::{frozen_past_expiry, frozen_reader_of_expired_keys};
use crate::ids::busy_counters;
use crate::script::{assert_passes, assert_reaches, crash};

#[test]
fn random_plans_pass() {
    assert_passes(8 * Theme::TURNS.len() as u64, |seed| Plan::random(seed).with_campaigns());
}

#[test]
fn no_field_comes_back_with_a_steward_whose_clock_differs() {
    assert_reaches(&["expirations", "recoveries"], 8, |seed| {
        let wrong = Fault::StepWall { millis: [-HOUR, HOUR, -40, 40][seed as usize % 4] };
        let acts = [(0, Who::Subject, wrong), (SECOND, Who::Subject, crash(5000))];
        expiring_keys(seed, &acts).with_campaigns()
    });
}

#[test]
fn no_field_comes_back_after_a_freeze() {
    assert_passes(10, |seed| frozen_past_expiry(seed).with_campaigns());
    assert_passes(10, |seed| frozen_reader_of_expired_keys(seed).with_campaigns());
}

#[test]
fn fields_expire_for_good_while_nothing_can_be_logged() {
    assert_reaches(&["expiries with no delete"], 6, |seed| {
        ahead_with_no_room(seed).with_campaigns()
    });
}

#[test]
fn a_repeat_gets_every_number_of_its_first_reply_from_a_chunk() {
    let paths = ["ids_repeated", "id_chunks_read", "recoveries"];
    assert_reaches(&paths, 20, |seed| busy_counters(seed).with_campaigns());
}
