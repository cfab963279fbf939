//! Which servers of the source hold which keys.
//!
//! A key can pass from one server to another with no word to those who track it. So changes count as followed
//! only for as long as every primary is the same process, and describes the same layout.

use anyhow::{Context, Result, bail, ensure};
use hotshard_client::UnixMillis;
use hotshard_redis::{SLOTS, slot_of};
use redis::{InfoDict, cmd};

use super::server::{Access, Address, Server};
use crate::files;
use crate::transfer::resp::slot_range;

/// How far a server's clock may be from this machine's.
pub const SKEW_MILLIS: u64 = 1000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// By their first slots. A server that is in no cluster has all of them.
    pub primaries: Vec<Primary>,
    /// The place of each slot's primary.
    owners: Vec<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Primary {
    pub address: Address,
    /// Its name and its epoch, which rises whenever it gains a slot.
    tenure: (String, String),
}

/// It changes when a server restarts, takes another's data, or swaps its databases.
pub type Life = [Option<String>; 3];

/// What one server says of the source.
pub struct Account {
    pub layout: Layout,
    pub life: Life,
    /// Other nodes, to ask if this one is gone.
    pub others: Vec<Address>,
}

impl Layout {
    pub fn owner_of(&self, key: &[u8]) -> usize {
        self.owners[usize::from(slot_of(key))].into()
    }
}

impl Account {
    pub fn of(server: &mut Server, access: &Access) -> Result<Self> {
        let sections = ["server", "replication", "cluster", "keyspace", "commandstats"];
        let info: InfoDict = server.ask(cmd("INFO").arg(&sections)).map_err(|error| match error
            .to_string()
            .contains("syntax error")
        {
            true => error.context("sync needs Valkey, or Redis 7 or later"),
            false => error,
        })?;
        let life = ["run_id", "master_replid", "cmdstat_swapdb"].map(|name| info.get(name));
        if let Some(other) = info.keys().find(|it| {
            it.strip_prefix("db").is_some_and(|nth| nth.parse::<u32>().is_ok_and(|it| it > 0))
        }) {
            bail!("{} has keys in {other}, and hotshard has only one database", server.address);
        }
        if info.get("cluster_enabled") == Some(1) {
            let nodes: String = server.ask(cmd("CLUSTER").arg("NODES"))?;
            let (layout, others) = parse(&nodes, server, access.from_tls)?;
            return Ok(Self { layout, life, others });
        }
        if let Some((host, port)) =
            info.get::<String>("master_host").zip(info.get::<u16>("master_port"))
        {
            return Err(server.setback(&format!(
                "is a replica, which may lag; give its primary, {host}:{port}"
            )));
        }
        let only = Primary { address: server.address.clone(), tenure: Default::default() };
        let layout = Layout { primaries: vec![only], owners: vec![0; SLOTS.into()] };
        Ok(Self { layout, life, others: Vec::new() })
    }
}

/// Keys keep their times of expiry, which mean the same only where the clocks agree.
pub fn check_clock(server: &mut Server) -> Result<()> {
    let UnixMillis(before) = files::now();
    let (seconds, micros): (u64, u64) = server.ask(&cmd("TIME"))?;
    let (time, UnixMillis(after)) = (seconds * 1000 + micros / 1000, files::now());
    ensure!(
        (before - SKEW_MILLIS..=after + SKEW_MILLIS).contains(&time),
        "the clock of {} is {} ms from this machine's, so keys would expire at other times; set both right",
        server.address,
        time.abs_diff(after)
    );
    Ok(())
}

/// Reads the reply to `CLUSTER NODES`.
fn parse(nodes: &str, server: &Server, wants_names: bool) -> Result<(Layout, Vec<Address>)> {
    let unexpected = || format!("{} describes its cluster in an unknown way", server.address);
    let (mut holders, mut others) = (Vec::new(), Vec::new());
    for line in nodes.lines() {
        let words = Vec::from_iter(line.split(' '));
        let [name, place, _, _, _, _, epoch, _, slots @ ..] = &words[..] else {
            bail!(unexpected())
        };
        let (socket, rest) = place.split_once('@').with_context(unexpected)?;
        let mut address = Address::parse(socket).with_context(unexpected)?;
        match rest.split(',').nth(1) {
            // A certificate has the name.
            Some(host) if wants_names && !host.is_empty() => address.host = host.into(),
            // A node that has met no other does not know its own address.
            _ if address.host.is_empty() => address.host.clone_from(&server.address.host),
            _ => {}
        }
        if slots.iter().any(|it| it.starts_with('[')) {
            return Err(server.setback("is moving slots"));
        }
        others.push(address.clone());
        let ranges = slots
            .iter()
            .map(|it| slot_range(it))
            .collect::<Result<Vec<_>>>()
            .with_context(unexpected)?;
        if let Some(first) = ranges.iter().map(|it| *it.start()).min() {
            holders.push((
                first,
                Primary { address, tenure: ((*name).into(), (*epoch).into()) },
                ranges,
            ));
        }
    }
    holders.sort_by_key(|it| it.0);
    let mut owners = vec![None; SLOTS.into()];
    for (place, (.., ranges)) in (0..).zip(&holders) {
        ranges.iter().cloned().flatten().for_each(|slot| owners[usize::from(slot)] = Some(place));
    }
    let owners = owners
        .into_iter()
        .collect::<Option<_>>()
        .ok_or_else(|| server.setback("knows of a slot that has no primary"))?;
    Ok((Layout { primaries: holders.into_iter().map(|it| it.1).collect(), owners }, others))
}
