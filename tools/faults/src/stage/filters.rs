//! Rules in the hosts' firewalls, which drop or repeat packets.

use anyhow::Result;
use hotshard_network::Network;

pub fn prepare(network: &Network, host: usize) -> Result<()> {
    let chain = "add chain ip cuts input { type filter hook input priority 0 ; }";
    let copies = "add chain ip cuts output { type filter hook output priority 0 ; }";
    network.run(host, &format!("nft add table ip cuts ; {chain} ; {copies}"))
}

/// Drops packets as they arrive, so that their senders learn nothing.
pub fn deafen(network: &Network, host: usize, to: &[usize], longest: u16) -> Result<()> {
    let senders: Vec<_> = to.iter().map(|sender| Network::address(*sender).to_string()).collect();
    let packets = format!("ip saddr {{ {} }} meta length > {longest}", senders.join(","));
    network.run(host, &format!("nft add rule ip cuts input {packets} drop"))
}

/// Drops a share of the datagrams that reach a host, and sends a share of its own twice.
pub fn spoil_datagrams(network: &Network, host: usize, lose: u8, repeat: u8) -> Result<()> {
    let rules = [("input", lose, "drop"), ("output", repeat, "dup to ip daddr")];
    rules.into_iter().filter(|(_, percent, _)| *percent > 0).try_for_each(
        |(chain, percent, verdict)| {
            let share = format!("meta l4proto udp numgen random mod 100 <= {}", percent - 1);
            network.run(host, &format!("nft add rule ip cuts {chain} {share} {verdict}"))
        },
    )
}

pub fn clear(network: &Network, host: usize) -> Result<()> {
    network.run(host, "nft flush table ip cuts")
}
