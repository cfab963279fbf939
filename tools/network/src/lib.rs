//! A private network on one machine, for the benchmark and the fault runner. It takes root.
//!
//! Each *host* is a network namespace. The *hub* is one more, in which the caller runs. No namespace
//! has a name and none touches the machine's own network, so all of it goes away with the caller,
//! however that ends.
//!
//! Many kernels have no `netem`, so packets that are to be delayed pass through threads of this process:
//!
//! ```text
//! host ─ tun ─► its link, outwards ─► the paths ─► the other's link, inwards ─► tun ─ host
//!               rate, queue           delay, stalls, loss      rate, queue
//! ```

mod model;
mod packet;
mod pauses;
mod ping;
mod switch;
mod tun;

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::{AsFd, AsRawFd};
use std::process::{self, Command};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub use model::{Link, Paths};
pub use pauses::Pauses;
pub use ping::{Pings, RoundTrips};
use switch::Switch;
pub use switch::Traffic;

const HUB: Ipv4Addr = Ipv4Addr::new(10, 99, 0, 254);
/// Hosts' addresses end in 1 to 250, which leaves room for the hub's.
const HOSTS_PER_BLOCK: usize = 250;
const MOST_HOSTS: usize = 4 * HOSTS_PER_BLOCK;

pub struct Network {
    hosts: Vec<File>,
    /// Without one, the kernel's bridge carries the packets.
    switch: Option<Switch>,
}

/// How the hosts are joined.
#[derive(Clone, Copy, Debug)]
pub enum Wiring {
    /// By the kernel, which is fastest but takes no conditions.
    Bridge,
    /// By this many threads, which get the CPUs of the calling thread.
    Switch { threads: usize },
}

impl Network {
    /// The threads of a switch that keeps up with the processes on this many cores.
    pub fn threads_for(cores: usize) -> usize {
        cores.div_ceil(3)
    }

    /// Moves this thread for good to the hub, and with it every thread and process that it starts.
    pub fn enter(wiring: Wiring) -> Result<Self> {
        leave_network()?;
        let switch = match wiring {
            Wiring::Bridge => {
                run("ip link add uplink type bridge")?;
                None
            }
            Wiring::Switch { threads } => {
                // Each host takes a descriptor for each thread.
                let most = getrlimit(Resource::Nofile).maximum;
                setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
                let switch = Switch::start(threads)?;
                switch.plug_in(switch::HUB)?;
                Some(switch)
            }
        };
        raise_uplink(HUB.into())?;
        Ok(Self { hosts: Vec::new(), switch })
    }

    /// Returns the new host's number. They count from zero.
    pub fn add_host(&mut self) -> Result<usize> {
        let host = self.hosts.len();
        ensure!(host < MOST_HOSTS, "the private network has room for {MOST_HOSTS} hosts");
        self.hosts.push(on_own_thread(|| {
            leave_network()?;
            Ok(File::open("/proc/thread-self/ns/net")?)
        })?);
        match &self.switch {
            Some(switch) => self.within(host, || switch.plug_in(host))?,
            None => {
                let path = self.path(host);
                run(&format!("ip link add host{host} type veth peer name uplink netns {path}"))?;
                run(&format!("ip link set host{host} master uplink up"))?;
            }
        }
        self.within(host, || raise_uplink(Self::address(host)))?;
        Ok(host)
    }

    pub fn address(host: usize) -> IpAddr {
        let (block, place) = (host / HOSTS_PER_BLOCK, host % HOSTS_PER_BLOCK);
        Ipv4Addr::new(10, 99, block as u8, place as u8 + 1).into()
    }

    fn path(&self, host: usize) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.hosts[host].as_raw_fd())
    }

    /// A command that runs the rest of its arguments on that host.
    pub fn prefix(&self, host: usize) -> Vec<String> {
        vec!["nsenter".to_owned(), format!("--net={}", self.path(host))]
    }

    /// Does `work` on a host. The sockets that it opens stay there.
    pub fn within<T: Send>(
        &self,
        host: usize,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        on_own_thread(|| {
            let kind = Some(LinkNameSpaceType::Network);
            move_into_link_name_space(self.hosts[host].as_fd(), kind)?;
            work()
        })
    }

    /// Runs a command on a host. Spaces part its arguments.
    pub fn run(&self, host: usize, line: &str) -> Result<()> {
        self.within(host, || run(line))
    }

    fn switch(&self) -> Result<&Switch> {
        self.switch.as_ref().context("a bridge takes no conditions")
    }

    /// Sets what lies between any two hosts.
    pub fn set_paths(&self, paths: Paths) -> Result<()> {
        self.switch().map(|switch| switch.set_paths(paths))
    }

    pub fn change_link(&self, host: usize, change: impl FnOnce(&mut Link)) -> Result<()> {
        self.switch().map(|switch| switch.change_link(host, change))
    }

    /// What the switch has done since the last call.
    pub fn take_traffic(&self) -> Result<Traffic> {
        let overruns = (0..self.hosts.len()).map(|host| self.within(host, dropped_by_uplink));
        self.switch()?.take_traffic(overruns.sum::<Result<u64>>()?)
    }
}

/// The inverse of [`Network::address`], with the hub as the switch knows it.
fn host_at(address: Ipv4Addr) -> Option<usize> {
    let [10, 99, block, place] = address.octets().map(usize::from) else { return None };
    let host = (1..=HOSTS_PER_BLOCK).contains(&place).then(|| block * HOSTS_PER_BLOCK + place - 1);
    if address == HUB { Some(switch::HUB) } else { host.filter(|host| *host < MOST_HOSTS) }
}

fn raise_uplink(address: IpAddr) -> Result<()> {
    run(&format!("ip address add {address}/16 dev uplink"))?;
    // The queue is long, since it stands for nothing: it only holds packets until the switch reads them.
    run("ip link set uplink mtu 1500 txqueuelen 10000 up")?;
    run("ip link set lo up")
}

/// The packets that this thread's host could not hand to the switch.
fn dropped_by_uplink() -> Result<u64> {
    const SENT_AND_DROPPED: usize = 11;
    let devices = fs::read_to_string("/proc/thread-self/net/dev")?;
    let counts = devices.lines().find_map(|line| line.trim_start().strip_prefix("uplink:"));
    let count = counts.and_then(|counts| counts.split_whitespace().nth(SENT_AND_DROPPED));
    Ok(count.context("a host has no uplink")?.parse()?)
}

fn on_own_thread<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| scope.spawn(work).join().expect("it does not panic"))
}

fn leave_network() -> Result<()> {
    // SAFETY: only unsharing the table of file descriptors is unsafe, and this leaves it shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
        .context("cannot create a network namespace, which takes root")
}

fn run(line: &str) -> Result<()> {
    let words: Vec<_> = line.split(' ').collect();
    let output = Command::new(words[0]).args(&words[1..]).output();
    let output = output.with_context(|| format!("cannot run {}", words[0]))?;
    ensure!(output.status.success(), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Lets this thread run ahead of all ordinary ones, as a network does not wait for a core. Where
/// that is refused it runs late, which [`Traffic`] shows.
fn run_ahead() {
    // SAFETY: all zeros are a valid `sched_param`.
    let mut priority: libc::sched_param = unsafe { std::mem::zeroed() };
    priority.sched_priority = 1;
    // SAFETY: the call only reads `priority`, which outlives it.
    unsafe { libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_FIFO, &priority) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_address_leads_to_its_host() {
        for host in 0..MOST_HOSTS {
            let IpAddr::V4(address) = Network::address(host) else { panic!("not IPv4") };
            assert_eq!(host_at(address), Some(host));
        }
        let others = [HUB, [10, 99, 4, 1].into(), [10, 99, 0, 0].into(), Ipv4Addr::LOCALHOST];
        assert_eq!(others.map(host_at), [Some(switch::HUB), None, None, None]);
    }
}
