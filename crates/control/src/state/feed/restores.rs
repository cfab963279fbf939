//! Guards the keys that a ledger can give back, from when they may be missing until a restore has ended.

use hotshard_format::feed::Selection;
use hotshard_format::ids::MapVersion;
use hotshard_map::{Change, FeedChange, Guard, RestoreStep, Restores, overlap};

use crate::state::State;

impl State {
    fn edit_restores(&mut self, edit: impl FnOnce(&mut Restores)) {
        let mut restores = self.map.feed.restores.clone();
        edit(&mut restores);
        restores.kept.sort();
        restores.kept.dedup();
        if restores != self.map.feed.restores {
            self.change(Change::Feed(FeedChange::Restores(restores)));
        }
    }

    fn raise_guard(&mut self, prefixes: Vec<Vec<u8>>, guard: Guard) {
        if prefixes.is_empty() {
            return;
        }
        let version = self.barrier();
        self.edit_restores(|it| {
            for prefix in prefixes {
                let own = it.awaited.entry(prefix.clone()).or_insert(guard);
                *own = guard.max(*own);
                it.kept.push(prefix);
            }
            it.guarded = version;
        });
    }

    /// No node serves before the cluster has formed, so this needs no barrier.
    pub(super) fn expect_ledgers(&mut self, prefixes: Vec<Vec<u8>>) {
        if !self.formed() {
            let guards = prefixes.into_iter().map(|prefix| (prefix, Guard::Foreign));
            self.edit_restores(|it| it.awaited.extend(guards));
        }
    }

    pub(super) fn open_expected(&mut self, prefix: &[u8]) {
        if self.map.feed.restores.expected().any(|it| it == prefix) {
            self.edit_restores(|it| _ = it.awaited.remove(prefix));
        }
    }

    /// A ledger that leaves the map still has its folder.
    pub(super) fn note_kept(&mut self, prefixes: Vec<Vec<u8>>) {
        self.edit_restores(|it| it.kept.extend(prefixes));
    }

    /// A ledger has come with the values of another cluster.
    pub(super) fn await_foreign(&mut self, mut prefixes: Vec<Vec<u8>>) {
        let kept = &self.map.feed.restores.kept;
        prefixes.retain(|prefix| !kept.iter().any(|it| prefix.starts_with(it)));
        self.raise_guard(prefixes, Guard::Foreign);
    }

    /// No run outlasts an accepted loss, but keys that are half replaced stay closed.
    pub(in crate::state) fn await_restore(&mut self) {
        self.edit_restores(|it| {
            it.runs.retain(|run| run.guard == Guard::Replaced && !run.has_ended);
            it.runs.iter_mut().for_each(|run| run.id = 0);
        });
        let feed = &self.map.feed;
        self.raise_guard(
            feed.prefixes().chain(&feed.restores.kept).cloned().collect(),
            Guard::Lost,
        );
    }

    /// Whether the step would change anything.
    pub(crate) fn takes_restore_step(&self, step: &RestoreStep) -> bool {
        let restores = &self.map.feed.restores;
        let is_whole = self.census.lost() == 0 && !self.is_forfeiting();
        match step {
            RestoreStep::Begin(run, seen) => {
                is_whole
                    && seen.guarded == restores.guarded
                    && seen.guard_of_any(&run.keys) == restores.guard_of_any(&run.keys)
                    && seen.runs_of_any(&run.keys).eq(restores.runs_of_any(&run.keys))
            }
            RestoreStep::End { id, .. } => {
                is_whole && restores.run(*id).is_some_and(|it| !it.has_ended)
            }
            RestoreStep::Forgo => restores.guards_any(),
        }
    }

    pub(in crate::state) fn restore_step(&mut self, step: RestoreStep) {
        if !self.takes_restore_step(&step) {
            return;
        }
        let version = self.barrier();
        match step {
            RestoreStep::Begin(mut run, _) => {
                // What an earlier run lacked, this one may not know of.
                let same = self.map.feed.restores.runs.iter().find(|it| it.keys == run.keys);
                run.lacked_ids = same.and_then(|it| it.lacked_ids);
                let mut brought = run.keys.prefixes.clone();
                brought.retain(|own| self.map.feed.restores.expected().any(|it| overlap(own, it)));
                self.note_kept(brought);
                if self.map.feed.restores.guard_of_any(&run.keys) < Some(run.guard) {
                    // A run guards its own keys. Other parts wait too if their past may lie elsewhere.
                    let (feed, mut foreign) = (&self.map.feed, run.keys.prefixes.clone());
                    foreign.retain(|prefix| {
                        let mut known = feed.prefixes().chain(&feed.restores.kept);
                        run.guard == Guard::Foreign || !known.any(|it| prefix.starts_with(it))
                    });
                    self.raise_guard(foreign, run.guard.min(Guard::Foreign));
                    self.edit_restores(|it| it.guarded = it.guarded.max(version));
                }
                self.edit_restores(|it| {
                    it.runs.retain(|other| other.keys != run.keys);
                    // The last run of a key counts, and only one that replaces reopens what has ended.
                    let ended = it.runs.iter().position(|other| other.has_ended);
                    let at = ended.filter(|_| run.guard != Guard::Replaced);
                    it.runs.insert(at.unwrap_or(it.runs.len()), run);
                });
            }
            RestoreStep::End { id, lacks_ids } => {
                let lacked_ids = lacks_ids.then_some(self.map.ageing.uptime);
                self.edit_restores(|it| {
                    let mut ended = Vec::from_iter(it.runs.extract_if(.., |run| run.id == id));
                    ended.iter_mut().for_each(|run| {
                        (run.has_ended, run.lacked_ids) = (true, lacked_ids.or(run.lacked_ids))
                    });
                    it.runs.extend(ended);
                    if it.runs.iter().all(|run| run.has_ended) {
                        let ended = it.ended();
                        it.awaited.retain(|prefix, _| !Selection::cover(&ended, prefix));
                    }
                });
                if let Some(run) = self.map.feed.restores.run(id) {
                    self.note_restored(run.keys.clone(), self.map.last_forfeit);
                }
            }
            RestoreStep::Forgo => {
                self.edit_restores(|it| {
                    let given_up = std::mem::take(&mut it.awaited);
                    it.kept.retain(|prefix| !given_up.contains_key(prefix));
                    it.runs.retain(|run| run.has_ended);
                });
                for (id, prefixes) in self.map.feed.dropped.clone() {
                    if !prefixes.iter().any(|it| self.map.feed.restores.kept.contains(it)) {
                        self.change(Change::Feed(FeedChange::Dropped(id, None)));
                    }
                }
            }
        }
    }

    pub(in crate::state) fn note_restored(&mut self, keys: Selection, era_began: MapVersion) {
        let restored = &self.map.feed.restored;
        if era_began == self.map.last_forfeit
            && self.census.lost() == 0
            && !restored.contains(&keys)
        {
            self.change(Change::Feed(FeedChange::Restored([&restored[..], &[keys]].concat())));
        }
    }

    pub(in crate::state) fn forget_restored(&mut self) {
        if !self.map.feed.restored.is_empty() {
            self.change(Change::Feed(FeedChange::Restored(Vec::new())));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use hotshard_map::Run;

    use super::*;
    use crate::state::tests::with_servers;

    /// Its ledger has left the map, and then a loss was accepted.
    fn after_loss() -> State {
        let mut state = with_servers(3);
        state.note_kept(vec![b"k".into()]);
        state.note_forfeit();
        state
    }

    fn begin(state: &mut State, id: u64, guard: Guard) {
        let keys =
            Selection { prefixes: vec![b"k".into()], part: (NonZeroU32::MIN, NonZeroU32::MIN) };
        let run = Run { id, keys, folder: 0, guard, has_ended: false, lacked_ids: None };
        state.restore_step(RestoreStep::Begin(run, state.map.feed.restores.clone().into()));
    }

    fn end(id: u64) -> RestoreStep {
        RestoreStep::End { id, lacks_ids: false }
    }

    #[test]
    fn only_the_last_run_since_a_loss_can_end_the_guard() {
        let mut state = after_loss();
        begin(&mut state, 1, Guard::Lost);
        state.note_forfeit();
        assert!(!state.map.feed.restores.is_restoring(1, b"key"));
        begin(&mut state, 2, Guard::Lost);
        begin(&mut state, 3, Guard::Lost);
        for (id, guard) in [(1, Some(Guard::Lost)), (2, Some(Guard::Lost)), (3, None)] {
            state.restore_step(end(id));
            assert_eq!(state.map.feed.restores.guard(b"key"), guard);
            assert!(!state.map.feed.restores.is_restoring(id, b"key"));
        }
    }

    #[test]
    fn an_expected_prefix_is_opened_only_if_nothing_has_brought_values_for_it() {
        let bringers: [fn(&mut State); 4] = [
            |_| {},
            |state| state.await_foreign(vec![b"k".into()]),
            |state| state.await_foreign(vec![b"k:part".into()]),
            |state| begin(state, 1, Guard::Foreign),
        ];
        for (nth, bring) in bringers.into_iter().enumerate() {
            let mut state = with_servers(3);
            state.edit_restores(|it| _ = it.awaited.insert(b"k".into(), Guard::Foreign));
            bring(&mut state);
            state.open_expected(b"k");
            assert_eq!(state.map.feed.restores.awaited.contains_key(&b"k"[..]), nth > 0);
        }
    }

    #[test]
    fn a_late_beginning_reopens_nothing() {
        for ending in [end(1), RestoreStep::Forgo] {
            let mut state = after_loss();
            let seen = state.map.feed.restores.clone();
            begin(&mut state, 1, Guard::Lost);
            let late = Run { id: 2, ..state.map.feed.restores.runs[0].clone() };
            state.restore_step(ending);
            state.restore_step(RestoreStep::Begin(late, seen.into()));
            assert_eq!(state.map.feed.restores.guard(b"key"), None);
        }
    }

    #[test]
    fn a_run_that_replaces_live_keys_guards_them_until_it_ends_or_is_given_up() {
        for ending in [end(1), RestoreStep::Forgo] {
            let mut state = with_servers(3);
            state.note_kept(vec![b"k".into()]);
            begin(&mut state, 1, Guard::Replaced);
            let restores = &state.map.feed.restores;
            assert!(restores.awaited.is_empty() && restores.guarded > MapVersion(0));
            assert_eq!(restores.guard(b"key"), Some(Guard::Replaced));
            state.restore_step(ending);
            assert_eq!(state.map.feed.restores.guard(b"key"), None);
        }
    }

    #[test]
    fn keys_that_are_half_replaced_stay_closed_through_a_loss() {
        let mut state = after_loss();
        begin(&mut state, 1, Guard::Replaced);
        state.note_forfeit();
        state.restore_step(end(1));
        assert_eq!(state.map.feed.restores.guard(b"key"), Some(Guard::Replaced));
    }
}
