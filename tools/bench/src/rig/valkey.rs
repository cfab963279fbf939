//! A Valkey Cluster of the benchmark's own, and the slots of any.

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hotshard_cluster::PortRange;
use hotshard_link::Congestion;
use procfs::process::{FDTarget, Process};
use redis::{Connection, Value, cmd};
use rustix::net::sockopt::set_tcp_nodelay;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use serde_json::json;

use super::Site;
use super::children::Children;
use super::cores::Load;
use super::network::Tier;
use crate::args::Shape;
use crate::report::Conditions;
use crate::target::SLOTS;

const PATIENCE: Duration = Duration::from_secs(60);
const PING_INTERVAL: &str = "cluster-ping-interval";
const SETTINGS: [(&str, &str); 12] = [
    // It listens only on loopback or on the benchmark's private network.
    ("protected-mode", "no"),
    ("cluster-enabled", "yes"),
    ("save", ""),
    ("appendonly", "no"),
    ("repl-diskless-sync-delay", "0"),
    ("repl-diskless-load", "swapdb"),
    // A replica that falls behind during the load must not be cut off and sent everything again.
    ("client-output-buffer-limit", "replica 0 0 0"),
    ("cluster-replica-no-failover", "yes"),
    ("cluster-allow-replica-migration", "no"),
    // Only until the cluster has formed, which takes tens of seconds at the usual pace of gossip.
    (PING_INTERVAL, "100"),
    ("latency-tracking", "no"),
    // Lets its allocator ask for huge pages, as hotshard's does.
    ("disable-thp", "no"),
];

pub struct Valkey {
    /// The primaries' pids, and then their replicas'.
    pids: Vec<u32>,
    addresses: Vec<SocketAddr>,
    _ports: PortRange,
    _tending: Option<mpsc::Sender<()>>,
    _children: Children,
}

/// The cores that Valkey's processes get.
pub fn server_cores(shape: &Shape) -> u32 {
    shape.server_cores.unwrap_or(primaries(shape) * (shape.io_threads + 1))
}

fn primaries(shape: &Shape) -> u32 {
    shape.primaries.unwrap_or(shape.memory_servers)
}

impl Valkey {
    /// Starts the servers, and returns when each replica follows its primary.
    pub fn start(
        shape: &Shape,
        Site { dir, cores, hosts }: Site<'_>,
        into: &mut Conditions,
    ) -> Result<Self> {
        let primaries = primaries(shape) as usize;
        let found = Command::new("valkey-server").arg("--version").output();
        found.context("--via valkey needs valkey-server on PATH")?;
        let ports = PortRange::reserve(4 * primaries as u16)?;
        let (mut children, mut pids, mut addresses) = (Children::default(), Vec::new(), Vec::new());
        let cpus = match cores.pinned {
            true => cores.take(server_cores(shape), Load::Heavy),
            false => cores.all().to_vec(),
        };
        let mut next_cpu = deal(&cpus, primaries * shape.io_threads as usize);
        for server in 0..2 * primaries {
            let threads = if server < primaries { shape.io_threads } else { 1 };
            let own = match cores.pinned {
                true => next_cpu.by_ref().take(threads as usize).collect(),
                false if server < primaries => cores.take(threads, Load::Heavy),
                false => cores.take(threads, Load::Light),
            };
            let host = hosts.add(Tier::Server)?;
            let address = SocketAddr::new(host.address, ports.first() + 2 * server as u16);
            let line = [host.prefix, command(dir, address, threads)?].concat();
            addresses.push(address);
            let log = dir.join(format!("valkey-{server}.log"));
            pids.push(children.start(&line, &own, &log)?);
        }
        let _tending = hosts.is_emulated().then(|| tend_sockets(pids.clone()));
        let valkey = Self { pids, addresses, _ports: ports, _tending, _children: children };
        let version = valkey.form()?;
        into.target =
            format!("Valkey Cluster {version}, {primaries} primaries with a replica each");
        let settings = [
            ("primaries", primaries as u32),
            ("io_threads", shape.io_threads),
            ("server_cores", server_cores(shape)),
        ];
        into.settings.extend(settings.map(|(name, value)| (name.to_owned(), json!(value))));
        into.notes.push(match valkey.pids.iter().try_for_each(|&pid| tune_sockets(pid)) {
            Ok(()) => "Valkey's sockets were given hotshard's TCP options.".to_owned(),
            Err(error) => format!(
                "TCP_NODELAY could not be set on Valkey's sockets ({error}), so WAIT may \
                 stall for 40 ms. Compare with --waive-update-limit."
            ),
        });
        Ok(valkey)
    }

    pub fn primaries(&self) -> &[u32] {
        &self.pids[..self.pids.len() / 2]
    }

    pub fn replicas(&self) -> &[u32] {
        &self.pids[self.pids.len() / 2..]
    }

    pub fn address(&self, server: usize) -> String {
        self.addresses[server].to_string()
    }

    /// Makes one cluster of the servers. Returns Valkey's version.
    fn form(&self) -> Result<String> {
        let primaries = self.primaries().len();
        let open = |server| eventually(|| connect(&self.address(server), None));
        let mut servers = (0..self.pids.len()).map(open).collect::<Result<Vec<_>>>()?;
        let cluster = |verb: &str| cmd("CLUSTER").arg(verb).clone();
        for (at, server) in servers.iter_mut().enumerate() {
            if at < primaries {
                let slots = (at * SLOTS / primaries, (at + 1) * SLOTS / primaries - 1);
                cluster("ADDSLOTSRANGE").arg(slots).exec(server)?;
                cluster("SET-CONFIG-EPOCH").arg(at + 1).exec(server)?;
            }
            for (host, port) in self.addresses[..at].iter().map(|it| (it.ip(), it.port())) {
                cluster("MEET").arg((host.to_string(), port, port + 1)).exec(server)?;
            }
        }
        let (heads, replicas) = servers.split_at_mut(primaries);
        for (head, replica) in heads.iter_mut().zip(replicas.iter_mut()) {
            let id: String = cluster("MYID").query(head)?;
            eventually(|| Ok(cluster("REPLICATE").arg(&id).exec(replica)?))?;
        }
        let shows = |server: &mut Connection, command: &redis::Cmd, line: &str| {
            eventually(|| {
                ensure!(command.query::<String>(server)?.contains(line), "Valkey lacks {line}");
                Ok(())
            })
        };
        replicas.iter_mut().try_for_each(|it| shows(it, &cmd("INFO"), "master_link_status:up"))?;
        heads.iter_mut().try_for_each(|it| shows(it, &cmd("INFO"), "state=online"))?;
        heads.iter_mut().try_for_each(|it| shows(it, &cluster("INFO"), "cluster_state:ok"))?;
        let usual_pace = cmd("CONFIG").arg(("SET", PING_INTERVAL, 0)).clone();
        servers.iter_mut().try_for_each(|it| usual_pace.exec(it))?;
        let info: redis::InfoDict = cmd("INFO").query(&mut servers[0])?;
        info.get("valkey_version").context("valkey-server is not Valkey")
    }
}

/// A CPU for each of the primaries' threads, and then for each replica. Replicas have little to
/// do, so they share what the primaries leave, and join the primaries only if that is nothing.
fn deal(cpus: &[usize], primary_threads: usize) -> impl Iterator<Item = usize> {
    let left = cpus.get(primary_threads..).filter(|left| !left.is_empty()).unwrap_or(cpus);
    cpus.iter().cycle().take(primary_threads).chain(left.iter().cycle()).copied()
}

fn command(dir: &Path, address: SocketAddr, threads: u32) -> Result<Vec<String>> {
    let folder = tempfile::Builder::new().prefix("valkey-").tempdir_in(dir)?.keep();
    let own = [
        ("bind", address.ip().to_string()),
        ("port", address.port().to_string()),
        ("cluster-port", (address.port() + 1).to_string()),
        ("io-threads", threads.to_string()),
        ("dir", folder.display().to_string()),
    ];
    let settings = SETTINGS.map(|(name, value)| (name, value.to_owned())).into_iter().chain(own);
    let flags = settings.flat_map(|(name, value)| [format!("--{name}"), value]);
    Ok(["env", "JE_MALLOC_CONF=thp:always", "valkey-server"]
        .map(String::from)
        .into_iter()
        .chain(flags)
        .collect())
}

/// Valkey leaves Nagle's algorithm on for a replica's link to its primary, which holds back the
/// acknowledgements that `WAIT` needs. A parent may borrow its child's sockets and turn it off.
/// They also get the options of hotshard's sockets, and a listener passes those on to its connections.
fn tune_sockets(pid: u32) -> Result<()> {
    for_each_socket(pid, |socket| {
        hotshard_link::tune(&socket);
        set_tcp_nodelay(&socket, true)
    })
}

/// Gives Valkey's links the congestion control of hotshard's, each second until the result is dropped.
fn tend_sockets(pids: Vec<u32>) -> mpsc::Sender<()> {
    let (alive, ended) = mpsc::channel();
    std::thread::spawn(move || {
        while ended.recv_timeout(Duration::from_secs(1)) == Err(mpsc::RecvTimeoutError::Timeout) {
            for &pid in &pids {
                // The report already says so if sockets cannot be borrowed.
                _ = for_each_socket(pid, |socket| {
                    Congestion::default().tend(socket, 0);
                    Ok(())
                });
            }
        }
    });
    alive
}

fn for_each_socket(pid: u32, act: impl Fn(OwnedFd) -> rustix::io::Result<()>) -> Result<()> {
    let child = pidfd_open(Pid::from_raw(pid as i32).context("no pid")?, PidfdFlags::empty())?;
    for descriptor in Process::new(pid as i32)?.fd()?.flatten() {
        if matches!(descriptor.target, FDTarget::Socket(_)) {
            match pidfd_getfd(&child, descriptor.fd, PidfdGetfdFlags::empty()) {
                Ok(socket) => act(socket)?,
                Err(rustix::io::Errno::BADF) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(())
}

fn eventually<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < PATIENCE => std::thread::sleep(Duration::from_millis(50)),
            result => return result,
        }
    }
}

/// A plain blocking connection to any server that speaks the Redis protocol.
pub fn connect(address: &str, password: Option<&str>) -> Result<Connection> {
    connect_within(PATIENCE, address, password)
}

/// The same, with this limit on connecting and on each answer.
pub fn connect_within(
    limit: Duration,
    address: &str,
    password: Option<&str>,
) -> Result<Connection> {
    let client = redis::Client::open(format!("redis://{address}"));
    let connection = client.and_then(|client| client.get_connection_with_timeout(limit));
    let mut connection = connection.with_context(|| format!("connect to {address:?}"))?;
    connection.set_read_timeout(Some(limit))?;
    if let Some(password) = password {
        cmd("AUTH").arg(password).exec(&mut connection).context("give the password")?;
    }
    Ok(connection)
}

/// The primaries' addresses, and each slot's place among them.
pub fn slot_map(address: &str, password: Option<&str>) -> Result<(Vec<String>, Vec<u16>)> {
    let ranges: Vec<Vec<Value>> =
        cmd("CLUSTER").arg("SLOTS").query(&mut connect(address, password)?)?;
    let (mut primaries, mut slots) = (Vec::new(), vec![None; SLOTS]);
    for range in &ranges {
        let [Value::Int(first), Value::Int(last), Value::Array(primary), ..] = &range[..] else {
            bail!("CLUSTER SLOTS gave {range:?}");
        };
        let [Value::BulkString(host), Value::Int(port), ..] = &primary[..] else {
            bail!("CLUSTER SLOTS gave {primary:?}");
        };
        let primary = format!("{}:{port}", str::from_utf8(host)?);
        let place = primaries.iter().position(|known| *known == primary).unwrap_or(primaries.len());
        primaries.extend((place == primaries.len()).then_some(primary));
        let range = slots.get_mut(*first as usize..=*last as usize).context("no such slots")?;
        range.fill(Some(place as u16));
    }
    Ok((primaries, slots.into_iter().collect::<Option<_>>().context("a slot has no primary")?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_keep_off_the_primaries_cores_if_they_can() {
        let dealt = |cpus| deal(cpus, 3).take(6).collect::<Vec<_>>();
        assert_eq!(dealt(&[1, 2, 3, 4, 5]), [1, 2, 3, 4, 5, 4]);
        assert_eq!(dealt(&[1, 2, 3]), [1, 2, 3, 1, 2, 3]);
    }
}
