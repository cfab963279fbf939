//! `CLUSTER`, as a Valkey Cluster of one shard would answer it. This node is the primary of every slot, and its
//! [standbys](crate::standbys) pass for replicas. Each says the same of itself, so a client that loses this node
//! finds a new primary there.

use std::fmt::Write;

use xxhash_rust::xxh3::xxh3_128;

use super::{Context, Handled, bad_subcommand, help, lowercase, quoted};
use crate::resp::{Encoder, Words};
use crate::standbys::Endpoint;

pub const SLOTS: u16 = 1 << 14;
const SUBCOMMANDS: &[&str] = &[
    "info",
    "keyslot",
    "myid",
    "myshardid",
    "nodes",
    "replicas",
    "shards",
    "slaves",
    "slots",
    "help",
];

/// `CLUSTER subcommand...`
pub fn cluster(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let subcommand = lowercase(&words[1]);
    let arguments = usize::from(matches!(subcommand.as_str(), "keyslot" | "replicas" | "slaves"));
    if !SUBCOMMANDS.contains(&subcommand.as_str()) || words.len() != 2 + arguments {
        return Err(bad_subcommand(words, SUBCOMMANDS));
    }
    require_emulation(context)?;
    let nodes = nodes(context);
    match subcommand.as_str() {
        "slots" => context.answer(|out| slots(&nodes, out)),
        "shards" => context.answer(|out| shards(&nodes, out)),
        "info" => context.answer(|out| out.text(&info(nodes.len()))),
        "myid" => context.answer(|out| out.bulk(id_of(&nodes[0]))),
        "myshardid" => context.answer(|out| out.bulk(format!("{:040x}", 1))),
        "keyslot" => context.answer(|out| out.integer(slot_of(&words[2]))),
        "nodes" => {
            let text = String::from_iter((0..nodes.len()).map(|nth| line(&nodes, nth) + "\n"));
            context.answer(|out| out.text(&text))
        }
        "replicas" | "slaves" => {
            match nodes.iter().position(|node| id_of(node).as_bytes() == &words[2]) {
                None => Err(format!("ERR Unknown node {}", quoted(&words[2])).into()),
                Some(1..) => Err("ERR The specified node is not a master".into()),
                Some(0) => context.answer(|out| {
                    out.array(nodes.len() - 1);
                    (1..nodes.len()).for_each(|nth| out.bulk(line(&nodes, nth)));
                }),
            }
        }
        _ => help(context, SUBCOMMANDS),
    }
}

/// `ASKING`
pub fn asking(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    require_emulation(context)?;
    context.ok()
}

fn require_emulation(context: &Context<'_>) -> Handled {
    match context.server.facts.emulates_cluster {
        true => Ok(()),
        false => Err("ERR This instance has cluster support disabled".into()),
    }
}

/// The primary, and then the replicas.
fn nodes(context: &mut Context<'_>) -> Vec<Endpoint> {
    let (facts, mut all) = (context.server.facts, (context.server.standbys)());
    let client = context.client();
    if client.library.starts_with("Glide") && !all.is_empty() {
        let remote = client.address.map(|it| it.ip().to_canonical()).filter(|it| !it.is_loopback());
        let host = remote.map_or(all[0].host.clone(), |it| it.to_string());
        return agreed_pair(all, &host);
    }
    let dialled = client.local.map_or("127.0.0.1".into(), |it| it.to_canonical().to_string());
    let own = facts.advertised.clone().unwrap_or(Endpoint { host: dialled, port: facts.port });
    all.splice(..all.len().min(1), [own]);
    all
}

/// Valkey-glide asks every node that it knows, and wants a majority unless there are only two. So all name the
/// same two to a client on this `host`, by rendezvous hashing. Only the second of those claims the slots for itself,
/// so that it can take over before the first has left the map.
fn agreed_pair(mut all: Vec<Endpoint>, host: &str) -> Vec<Endpoint> {
    let own = all[0].clone();
    all.sort_by_cached_key(|it| (it.host != host, xxh3_128((id_of(it) + host).as_bytes())));
    if all.get(1) == Some(&own) {
        all.rotate_left(1);
    }
    all.truncate(2);
    all
}

fn id_of(Endpoint { host, port }: &Endpoint) -> String {
    format!("{:032x}{port:08x}", xxh3_128(format!("{host}:{port}").as_bytes()))
}

/// A key's slot in a Valkey Cluster. Only what is between the first braces counts, unless that is empty.
pub fn slot_of(key: &[u8]) -> u16 {
    let after = key.iter().position(|&byte| byte == b'{').map(|at| &key[at + 1..]);
    let tag = after.and_then(|rest| Some(&rest[..rest.iter().position(|&byte| byte == b'}')?]));
    crc16::State::<crc16::XMODEM>::calculate(tag.filter(|tag| !tag.is_empty()).unwrap_or(key))
        % SLOTS
}

fn slots(nodes: &[Endpoint], out: &mut Encoder<'_>) {
    out.array(1);
    out.array(2 + nodes.len());
    out.integer(0);
    out.integer(SLOTS - 1);
    for node in nodes {
        out.array(4);
        out.bulk(&node.host);
        out.integer(node.port);
        out.bulk(id_of(node));
        out.map(0);
    }
}

fn shards(nodes: &[Endpoint], out: &mut Encoder<'_>) {
    out.array(1);
    out.map(2);
    out.bulk("slots");
    out.array(2);
    out.integer(0);
    out.integer(SLOTS - 1);
    out.bulk("nodes");
    out.array(nodes.len());
    for (nth, node) in nodes.iter().enumerate() {
        let role = if nth == 0 { "master" } else { "replica" };
        out.map(7);
        ["id", &id_of(node), "port"].iter().for_each(|word| out.bulk(word));
        out.integer(node.port);
        ["ip", &node.host, "endpoint", &node.host, "role", role]
            .iter()
            .for_each(|word| out.bulk(word));
        out.bulk("replication-offset");
        out.integer(0);
        ["health", "online"].iter().for_each(|word| out.bulk(word));
    }
}

fn line(nodes: &[Endpoint], nth: usize) -> String {
    let (id, Endpoint { host, port }) = (id_of(&nodes[nth]), &nodes[nth]);
    match nth {
        0 => format!("{id} {host}:{port}@0 myself,master - 0 0 1 connected 0-{}", SLOTS - 1),
        _ => format!("{id} {host}:{port}@0 slave {} 0 0 1 connected", id_of(&nodes[0])),
    }
}

fn info(nodes: usize) -> String {
    let counts = [
        ("slots_assigned", SLOTS.into()),
        ("slots_ok", SLOTS.into()),
        ("slots_pfail", 0),
        ("slots_fail", 0),
        ("known_nodes", nodes),
        ("size", 1),
        ("current_epoch", 1),
        ("my_epoch", 1),
    ];
    counts.iter().fold("cluster_state:ok\r\n".to_owned(), |mut text, (name, count)| {
        _ = write!(text, "cluster_{name}:{count}\r\n");
        text
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_nodes_but_the_standby_name_one_pair_and_prefer_the_clients_host() {
        let all = Vec::from_iter(
            (1..=5).map(|nth| Endpoint { host: format!("10.0.0.{nth}"), port: 6379 }),
        );
        let view = |own: &Endpoint, host| {
            let others = all.iter().filter(|it| *it != own);
            agreed_pair([own].into_iter().chain(others).cloned().collect(), host)
        };
        let pair = view(&all[2], "10.0.0.3");
        assert_eq!(pair[0], all[2]);
        for own in &all {
            match *own == pair[1] {
                true => assert_eq!(view(own, "10.0.0.3")[0], *own),
                false => assert_eq!(view(own, "10.0.0.3"), pair),
            }
        }
    }
}
