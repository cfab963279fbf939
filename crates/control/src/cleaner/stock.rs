//! What is known of the live data, and of how the last rounds went.
//!
//! A round can take longer than a leader lasts, so stewards tell every coordinator, and each keeps this.

use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_map::Survey;

use super::crowding::Growth;
use super::survey::Findings;
use crate::State;
use crate::clock::Awake;

/// A round, as it began.
#[derive(Clone, Copy, Debug)]
struct Begun {
    name: MapVersion,
    /// The count of finished rounds.
    finished: u64,
    moves_nothing: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Stock {
    pub(super) growth: Growth,
    /// The newest round's findings. Some may arrive after it has ended.
    gathering: Option<Findings>,
    pub(super) findings: Option<(Awake, Findings)>,
    running: Option<Begun>,
    /// How many parts of long surveys have come. A round that waits for those is not stuck.
    pub(super) parts: u64,
    /// The last round, if it was abandoned, and how many in a row were.
    pub(super) abandoned: Option<(MapVersion, u32)>,
}

impl Stock {
    pub fn applied(&mut self, state: &State, now: Awake) {
        let round = state.map.globals.round;
        if let Some(ended) = self.running.take_if(|it| Some(it.name) != round) {
            let is_abandoned = state.tally.rounds_finished == ended.finished;
            self.abandoned = is_abandoned.then(|| (ended.name, self.failures() + 1));
            // Dead victims need no room, so the findings may have missed a shard.
            self.findings.take_if(|_| is_abandoned && ended.moves_nothing);
        }
        if let Some(name) =
            round.filter(|name| *name == state.map.version && self.running.is_none())
        {
            self.take_in(state, now);
            let moves_nothing = state.round.as_ref().is_some_and(|it| it.live_bytes == 0);
            self.running =
                Some(Begun { name, finished: state.tally.rounds_finished, moves_nothing });
            self.gathering = Some(Findings::new(state));
            self.growth.round_began();
        }
    }

    pub fn follow(&mut self, state: &State, now: Awake) {
        if state.round.is_none() {
            self.take_in(state, now);
        }
    }

    fn take_in(&mut self, state: &State, now: Awake) {
        if let Some(findings) = self.gathering.take_if(|found| found.complete(state)) {
            self.growth.round_surveyed(findings.live_bytes);
            self.findings = Some((now, findings));
        }
    }

    /// A coordinator that has missed the last round's surveys may have missed much else, and a new
    /// leader does better with no count than with a wrong one.
    pub fn begin_to_lead(&mut self, state: &State, now: Awake) {
        self.follow(state, now);
        if state.round.is_none() && self.gathering.is_some() {
            (self.findings, self.growth) = Default::default();
        }
    }

    pub fn surveyed(&mut self, from: Incarnation, survey: &Survey) {
        self.growth.add(survey.grown);
        self.parts += u64::from(survey.shards.is_empty());
        let finished = self.findings.as_mut().map(|(_, findings)| findings);
        let mut both = self.gathering.iter_mut().chain(finished);
        if let Some(findings) = both.find(|findings| findings.round == survey.round) {
            findings.add(from, survey);
        }
    }

    pub fn grown(&mut self, bytes: i64) {
        self.growth.add(bytes);
    }

    /// The last survey, and the growth since.
    pub fn live_bytes(&self) -> Option<u64> {
        self.found().map(|_| self.growth.live_bytes().max(0) as u64)
    }

    pub(super) fn found(&self) -> Option<&Findings> {
        self.findings.as_ref().map(|(_, findings)| findings)
    }

    /// How many rounds in a row were abandoned.
    pub(super) fn failures(&self) -> u32 {
        self.abandoned.map_or(0, |(_, count)| count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_live_bytes_follow_a_load_that_needs_no_cleaning() {
        let findings = Some((Awake::default(), Findings::default()));
        let mut stock = Stock { findings, ..Stock::default() };
        stock.growth.round_surveyed(70);
        stock.grown(350);
        assert_eq!(stock.live_bytes(), Some(420));
    }

    #[test]
    fn growth_that_comes_with_a_survey_counts_once() {
        let (mut stock, (round, shards, live)) = (Stock::default(), Default::default());
        stock.grown(130);
        stock.growth.round_began();
        stock.surveyed(Incarnation(1), &Survey { round, shards, live, grown: 60 });
        assert_eq!(stock.growth.live_bytes(), 190);
        stock.growth.round_surveyed(190);
        stock.grown(100);
        assert_eq!(stock.growth.live_bytes(), 290);
    }
}
