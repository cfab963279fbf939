//! What is known of the live data.
//!
//! A survey can take longer than a leader lasts, so stewards tell every coordinator, and each keeps this.

mod growth;
mod limits;
mod survey;

use hotshard_format::ids::{Incarnation, MapVersion, ServerId};
use hotshard_map::Survey;

use crate::State;
use crate::clock::Awake;
use growth::Growth;
pub(crate) use limits::{DENSE, RELIEF, limit_of, limit_without};
pub(crate) use survey::Findings;

#[derive(Debug, Default)]
pub(crate) struct Stock {
    pub(crate) growth: Growth,
    /// The newest survey's findings. Some may arrive after it has ended.
    pub(crate) gathering: Option<Findings>,
    pub(crate) findings: Option<(Awake, Findings)>,
    /// The survey in progress, and how many had been finished when it began.
    running: Option<(MapVersion, u64)>,
    /// How many answers and parts of long ones have come. A survey that gets those is not stuck.
    pub(crate) parts: u64,
    /// The last survey was given up.
    pub(crate) has_failed: bool,
    /// Victims are queued, and by the findings they are all dead.
    moves_nothing: bool,
}

impl Stock {
    pub fn applied(&mut self, state: &State, now: Awake) {
        let (cleaning, version) = (state.map.globals.cleaning, state.map.version);
        // Dead victims need no room, so if they are stuck the findings may have missed a shard.
        self.findings.take_if(|_| self.moves_nothing && cleaning.withdrawn == version);
        self.moves_nothing = !state.victims.is_empty()
            && cleaning.withdrawn < version
            && state.victims.values().all(|victim| victim.live_bytes == 0);
        if let Some((_, finished)) = self.running.take_if(|it| Some(it.0) != cleaning.survey) {
            self.has_failed = state.tally.surveys == finished;
            self.gathering.take_if(|_| self.has_failed);
            self.take_in(state, now);
        }
        if cleaning.survey == Some(version) && self.running.is_none() {
            self.running = Some((version, state.tally.surveys));
            self.gathering = Some(Findings::new(state));
            self.growth.survey_began();
        }
    }

    pub fn follow(&mut self, state: &State, now: Awake) {
        if state.map.globals.cleaning.survey.is_none() {
            self.take_in(state, now);
        }
    }

    fn take_in(&mut self, state: &State, now: Awake) {
        if let Some(findings) = self.gathering.take_if(|found| found.is_usable(state)) {
            self.growth.surveyed(findings.live_bytes);
            self.findings = Some((now, findings));
        }
    }

    /// A coordinator that has missed the answers to the last survey may have missed much else, and a new
    /// leader does better with no count than with a wrong one.
    pub fn begin_to_lead(&mut self, state: &State, now: Awake) {
        self.follow(state, now);
        if state.map.globals.cleaning.survey.is_none() && self.gathering.is_some() {
            (self.findings, self.growth) = Default::default();
        }
    }

    pub fn surveyed(&mut self, from: Incarnation, survey: &Survey) {
        self.growth.add(survey.grown);
        self.parts += 1;
        let finished = self.findings.as_mut().map(|(_, findings)| findings);
        let mut both = self.gathering.iter_mut().chain(finished);
        if let Some(findings) = both.find(|findings| findings.name == survey.name) {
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

    /// How many more bytes of records the pool could take and still do without these servers, as far as is known.
    pub fn room_without(&self, lost: &[ServerId], state: &State) -> i64 {
        let limit = limit_without(lost, state) * f64::from(state.map.settings.segment_bytes);
        limit.floor() as i64 - self.growth.live_bytes().max(0)
    }

    pub(crate) fn found(&self) -> Option<&Findings> {
        self.findings.as_ref().map(|(_, findings)| findings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_live_bytes_follow_a_load_that_needs_no_cleaning() {
        let findings = Some((Awake::default(), Findings::default()));
        let mut stock = Stock { findings, ..Stock::default() };
        stock.growth.surveyed(70);
        stock.grown(350);
        assert_eq!(stock.live_bytes(), Some(420));
    }

    #[test]
    fn growth_that_comes_with_a_survey_counts_once() {
        let (mut stock, (name, shards, live)) = (Stock::default(), Default::default());
        stock.grown(130);
        stock.growth.survey_began();
        stock.surveyed(Incarnation(1), &Survey { name, shards, live, grown: 60 });
        assert_eq!(stock.growth.live_bytes(), 190);
        stock.growth.surveyed(190);
        stock.grown(100);
        assert_eq!(stock.growth.live_bytes(), 290);
    }
}
