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
    let packets = format!("ip saddr {} meta length > {longest}", set(to));
    network.run(host, &format!("nft add rule ip cuts input {packets} drop"))
}

/// Drops a share of the packets that a host gets from `others`, and sends them a share of its own twice.
pub fn spoil(network: &Network, host: usize, others: &[usize], lose: u8, repeat: u8) -> Result<()> {
    let rules = [("input", "saddr", lose, "drop"), ("output", "daddr", repeat, "dup to ip daddr")];
    for (chain, end, percent, verdict) in rules.into_iter().filter(|rule| rule.2 > 0) {
        let share = format!("ip {end} {} numgen random mod 100 <= {}", set(others), percent - 1);
        network.run(host, &format!("nft add rule ip cuts {chain} {share} {verdict}"))?;
    }
    Ok(())
}

fn set(hosts: &[usize]) -> String {
    let addresses = Vec::from_iter(hosts.iter().map(|host| Network::address(*host).to_string()));
    format!("{{ {} }}", addresses.join(","))
}

pub fn clear(network: &Network, host: usize) -> Result<()> {
    network.run(host, "nft flush table ip cuts")
}
