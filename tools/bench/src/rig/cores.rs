//! Deals out the machine's CPUs.

use anyhow::{Result, ensure};

use crate::machine;

pub struct Cores {
    all: Vec<usize>,
    /// Dealt from the end, since the first CPUs tend to take the most interrupts.
    free: Vec<usize>,
    /// Whether there are enough for each process to have its own.
    pub pinned: bool,
    wanted: u32,
    /// If not, processes share these groups of CPUs, each of which has this much load so far. A
    /// process that roams the whole machine finds cold caches whenever it wakes.
    groups: Vec<(u32, Vec<usize>)>,
}

/// About how busy a process will be, against the others.
#[derive(Clone, Copy)]
pub enum Load {
    /// A Valkey replica.
    Light = 1,
    Usual = 3,
    /// A steward among many nodes, or a Valkey primary.
    Heavy = 9,
}

impl Cores {
    /// Takes `limit` CPUs, or all that this process may use, for processes that want `wanted`.
    /// If those are too few, processes share groups of `group` CPUs, or with zero all of them.
    pub fn new(limit: Option<u32>, wanted: u32, group: usize) -> Result<Self> {
        let mut all = machine::cpus()?;
        let limit = limit.map_or(all.len(), |limit| limit as usize);
        ensure!(limit <= all.len(), "--cores is {limit}, but only {} can be used", all.len());
        all.drain(..all.len() - limit);
        Ok(Self::of(all, wanted, group))
    }

    fn of(all: Vec<usize>, wanted: u32, group: usize) -> Self {
        let count = all.len().checked_div(group).unwrap_or(1).max(1);
        let edge = |nth: usize| nth * all.len() / count;
        let groups = (0..count).map(|nth| (0, all[edge(nth)..edge(nth + 1)].to_vec())).collect();
        Self { pinned: wanted as usize <= all.len(), wanted, free: all.clone(), all, groups }
    }

    /// Takes CPUs away from all processes, none of which may have any yet. Some must be left.
    pub fn give_away(&mut self, count: usize) -> Option<Vec<usize>> {
        let (given, rest) = self.all.split_at_checked(count).filter(|it| !it.1.is_empty())?;
        let given = given.to_vec();
        *self = Self::of(rest.to_vec(), self.wanted, self.groups[0].1.len());
        Some(given)
    }

    /// Takes CPUs away from the shared groups, which must have no load yet.
    pub fn set_apart(&mut self, count: u32) -> Result<Vec<usize>> {
        ensure!((count as usize) < self.all.len(), "--server-cores leaves no core for the nodes");
        let (rest, apart) = self.all.split_at(self.all.len() - count as usize);
        let Self { free, groups, .. } = Self::of(rest.to_vec(), u32::MAX, self.groups[0].1.len());
        (self.free, self.groups) = (free, groups);
        Ok(apart.to_vec())
    }

    pub fn all(&self) -> &[usize] {
        &self.all
    }

    /// CPUs for one process alone, or if there are too few, the group that has the least load.
    pub fn take(&mut self, count: u32, load: Load) -> Vec<usize> {
        if self.pinned {
            return self.free.split_off(self.free.len() - count as usize);
        }
        let idlest = self.groups.iter_mut().rev().min_by_key(|(load, _)| *load);
        let (sum, cpus) = idlest.expect("there is at least one group");
        *sum += load as u32;
        cpus.clone()
    }

    /// What is left for processes with little to do, or all if nothing is.
    pub fn spare(&self) -> Vec<usize> {
        if self.free.is_empty() { self.all.clone() } else { self.free.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_exclusive_or_all_shared() {
        let mut ample = Cores::of(vec![2, 3, 6, 7], 3, 2);
        let taken = [2, 1].map(|count| ample.take(count, Load::Usual));
        assert_eq!((taken, ample.spare()), ([vec![6, 7], vec![3]], vec![2]));
        let mut scarce = Cores::of(vec![0, 1, 2, 3], 5, 0);
        assert!([1, 2].iter().all(|&count| scarce.take(count, Load::Usual) == [0, 1, 2, 3]));
        assert!(!scarce.pinned);
    }

    #[test]
    fn groups_cover_all_cores_and_get_even_loads() {
        let mut cores = Cores::of(vec![0, 1, 2, 3, 4], 9, 2);
        assert_eq!(cores.take(2, Load::Heavy), [2, 3, 4]);
        assert!((0..3).all(|_| cores.take(2, Load::Usual) == [0, 1]));
        assert_eq!(cores.take(1, Load::Light), [2, 3, 4]);
    }
}
