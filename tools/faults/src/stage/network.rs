//! A private network with one namespace for each process, whose links can be cut.
//!
//! No namespace has a name and none touches the machine's own network, so all of it goes away with
//! the runner, however that ends.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::File;
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::AsRawFd;
use std::process::{self, Command};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::delay_line::DelayLine;

/// The clients' address. They reach every host at all times.
const HUB: &str = "10.99.0.254/24";

pub struct Network {
    hosts: Vec<File>,
    lines: BTreeMap<usize, DelayLine>,
}

impl Network {
    /// Moves this thread, and with it every thread and process that it starts, to the hub.
    pub fn enter(hosts: usize) -> Result<Self> {
        ensure!(hosts < 254, "the private network has room for 253 processes");
        leave_network()?;
        run(&[], "ip link set lo up")?;
        run(&[], "ip link add hub type bridge")?;
        run(&[], &format!("ip address add {HUB} dev hub"))?;
        run(&[], "ip link set hub up")?;
        let mut network = Self { hosts: Vec::new(), lines: BTreeMap::new() };
        for host in 0..hosts {
            let create =
                || leave_network().and_then(|()| Ok(File::open("/proc/thread-self/ns/net")?));
            network.hosts.push(thread::spawn(create).join().expect("it does not panic")?);
            network.plug_in(host)?;
        }
        Ok(network)
    }

    fn plug_in(&self, host: usize) -> Result<()> {
        let (path, inside) = (self.path(host), self.prefix(host));
        run(&[], &format!("ip link add host{host} type veth peer name uplink netns {path}"))?;
        run(&[], &format!("ip link set host{host} master hub up"))?;
        run(&inside, &format!("ip address add {}/24 dev uplink", Self::address(host)))?;
        run(&inside, "ip link set uplink mtu 1500 up")?;
        run(&inside, "ip link set lo up")?;
        let chain = "add chain ip cuts input { type filter hook input priority 0 ; }";
        let copies = "add chain ip cuts output { type filter hook output priority 0 ; }";
        run(&inside, &format!("nft add table ip cuts ; {chain} ; {copies}"))
    }

    pub fn address(host: usize) -> IpAddr {
        Ipv4Addr::new(10, 99, 0, host as u8 + 1).into()
    }

    fn path(&self, host: usize) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.hosts[host].as_raw_fd())
    }

    /// A command that runs the rest of its arguments on that host.
    pub fn prefix(&self, host: usize) -> Vec<String> {
        vec!["nsenter".to_owned(), format!("--net={}", self.path(host))]
    }

    /// Drops packets as they arrive, so that their senders learn nothing.
    pub fn deafen(&self, host: usize, to: &[usize], longest: u16) -> Result<()> {
        let senders: Vec<_> = to.iter().map(|sender| Self::address(*sender).to_string()).collect();
        let packets = format!("ip saddr {{ {} }} meta length > {longest}", senders.join(","));
        let rule = format!("nft add rule ip cuts input {packets} drop");
        run(&self.prefix(host), &rule)
    }

    /// Drops a share of the datagrams that reach a host, and sends a share of its own twice.
    pub fn spoil_datagrams(&self, host: usize, lose_percent: u8, repeat_percent: u8) -> Result<()> {
        let rules =
            [("input", lose_percent, "drop"), ("output", repeat_percent, "dup to ip daddr")];
        rules.into_iter().filter(|(_, percent, _)| *percent > 0).try_for_each(
            |(chain, percent, verdict)| {
                let share = format!("meta l4proto udp numgen random mod 100 <= {}", percent - 1);
                run(&self.prefix(host), &format!("nft add rule ip cuts {chain} {share} {verdict}"))
            },
        )
    }

    /// Adds to a host's round trips. From the first call on, it reaches the hub through a delay line.
    pub fn delay(&mut self, host: usize, round_trip: Duration) -> Result<()> {
        if let Entry::Vacant(place) = self.lines.entry(host) {
            let (near, far) = (format!("near{host}"), format!("far{host}"));
            place.insert(DelayLine::lay([&near, &far])?);
            run(&[], &format!("ip link add spur{host} up type bridge"))?;
            run(&[], &format!("ip link set {near} txqueuelen 10000 master hub up"))?;
            run(&[], &format!("ip link set {far} txqueuelen 10000 master spur{host} up"))?;
            run(&[], &format!("ip link set host{host} master spur{host}"))?;
        }
        self.lines[&host].set(round_trip);
        Ok(())
    }

    pub fn heal(&self, host: usize) -> Result<()> {
        run(&self.prefix(host), "nft flush table ip cuts")
    }
}

fn leave_network() -> Result<()> {
    // SAFETY: only unsharing the table of file descriptors is unsafe, and this leaves it shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
        .context("cannot create a network namespace, which takes root")
}

fn run(prefix: &[String], line: &str) -> Result<()> {
    let words: Vec<_> = prefix.iter().map(String::as_str).chain(line.split(' ')).collect();
    let output = Command::new(words[0]).args(&words[1..]).output();
    let output = output.with_context(|| format!("cannot run {}", words[0]))?;
    ensure!(output.status.success(), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
