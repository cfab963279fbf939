//! Turns a scenario's words into processes.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use hotshard_cluster::Role;
use serde_json::Value;

use super::{Id, PATIENCE, Stage, name};

impl Stage {
    /// The processes that `words` name, apart from those in `taken`. A word is a process
    /// (`node-2`), a role (`nodes`), one running process of a role drawn at random (`any-node`),
    /// `leader`, `follower`, `owner` (the node with the most shards), `sharer` (the one with the
    /// fewest), every process in the rack of another word's (`rack-of-leader`), or `all`.
    pub fn pick(&self, words: &[String], taken: &[Id], rng: &mut Rng) -> Result<Vec<Id>> {
        let mut picked: Vec<Id> = Vec::new();
        for word in words {
            let free = self.all.iter().copied().filter(|id| !taken.contains(id));
            let free: Vec<_> = free.filter(|id| !picked.contains(id)).collect();
            let mut any = |fits: &dyn Fn(Id) -> bool| {
                let running = free.iter().filter(|id| !self.harmed.contains_key(id));
                Vec::from_iter(
                    rng.choice(running.filter(|id| fits(**id)).collect::<Vec<_>>()).copied(),
                )
            };
            let found = match word.as_str() {
                "all" => free.clone(),
                "leader" => vec![self.leader()?],
                "follower" => {
                    let leader = self.leader()?;
                    any(&|id| id.0 == Role::Coordinator && id != leader)
                }
                "owner" => Vec::from_iter(self.nodes_by_shards()?.last().copied()),
                "sharer" => Vec::from_iter(self.nodes_by_shards()?.first().copied()),
                _ if let Some(word) = word.strip_prefix("rack-of-") => {
                    let rack = |(role, index): Id| self.cluster.process(role, index).rack.as_ref();
                    let wanted = rack(self.pick(&[word.to_owned()], taken, rng)?[0]);
                    free.iter()
                        .copied()
                        .filter(|id| wanted.is_some() && rack(*id) == wanted)
                        .collect()
                }
                _ if let Some(role) = word.strip_prefix("any-") => {
                    any(&|id| id.0.to_string() == role)
                }
                _ => {
                    let fits = |id: &Id| *word == name(*id) || *word == format!("{}s", id.0);
                    free.iter().copied().filter(fits).collect()
                }
            };
            ensure!(!found.is_empty(), "{word:?} names no process");
            picked.extend(found);
        }
        Ok(picked)
    }

    fn leaders_status(&self) -> Result<Value> {
        let start = Instant::now();
        loop {
            match self.cluster.status() {
                Ok(status) if status["leading"] == true => return Ok(status),
                _ => ensure!(start.elapsed() < PATIENCE, "no coordinator led for {PATIENCE:?}"),
            }
            thread::sleep(Duration::from_millis(50));
        }
    }

    fn leader(&self) -> Result<Id> {
        let id = self.leaders_status()?["coordinator"].as_u64();
        Ok((Role::Coordinator, id.context("the status names no coordinator")? as usize))
    }

    fn nodes_by_shards(&self) -> Result<Vec<Id>> {
        let status = self.leaders_status()?;
        let shards = |&(role, index): &Id| -> u64 {
            let address = self.cluster.process(role, index).address.to_string();
            let rows = status["node_list"].as_array().into_iter().flatten();
            let rows = rows.filter(|row| row["address"] == address);
            rows.flat_map(|row| ["shards_owned", "shards_pooled"].map(|it| row[it].as_u64()))
                .flatten()
                .sum()
        };
        let mut nodes: Vec<_> = self.all.iter().copied().filter(|id| id.0 == Role::Node).collect();
        nodes.sort_by_key(shards);
        Ok(nodes)
    }
}
