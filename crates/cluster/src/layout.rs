//! Turns a spec into each process's addresses and command.
//!
//! The nodes' Redis ports come first. Then each coordinator, memory server, node and ledger has a pair of
//! ports: one for the cluster's links and one for metrics.

use std::net::SocketAddr;
use std::path::Path;

use crate::manifest::{Manifest, Process, Role};
use crate::spec::{COORDINATORS, NodeSlot, Setup, Spec};

pub(crate) struct Layout {
    /// With absolute paths.
    pub spec: Spec,
    pub first_port: u16,
}

/// An argument list under construction.
struct Line(Vec<String>);

impl Line {
    fn admin_secret(&mut self, manifest: &Manifest) -> &mut Self {
        self.optional(
            "--admin-secret-file",
            manifest.admin_secret_file.as_deref().map(Path::display),
        )
    }

    fn flag(&mut self, name: &str, value: impl ToString) -> &mut Self {
        self.0.extend([name.to_owned(), value.to_string()]);
        self
    }

    fn optional(&mut self, name: &str, value: Option<impl ToString>) -> &mut Self {
        match value {
            Some(value) => self.flag(name, value),
            None => self,
        }
    }
}

impl Layout {
    pub fn setup(&self, role: Role, index: usize) -> Setup {
        self.spec.setups.get(&(role, index)).cloned().unwrap_or_default()
    }

    fn socket(&self, role: Role, index: usize, offset: usize) -> SocketAddr {
        SocketAddr::new(self.setup(role, index).host, self.first_port + offset as u16)
    }

    fn address(&self, role: Role, index: usize) -> SocketAddr {
        let pairs_before = match role {
            Role::Coordinator => 0,
            Role::MemoryServer => COORDINATORS,
            Role::Node => COORDINATORS + self.spec.room(Role::MemoryServer),
            Role::Ledger => {
                COORDINATORS + self.spec.room(Role::MemoryServer) + self.spec.room(Role::Node)
            }
        };
        self.socket(role, index, self.spec.room(Role::Node) + 2 * (pairs_before + index))
    }

    fn addresses(&self, role: Role) -> Vec<String> {
        (0..self.spec.count(role)).map(|index| self.address(role, index).to_string()).collect()
    }

    /// A process that has not been started yet. `manifest` names the secrets' files.
    pub fn process(&self, role: Role, index: usize, manifest: &Manifest) -> Process {
        let address = self.address(role, index);
        let custom = self.spec.node_command.as_ref().filter(|_| role == Role::Node);
        let custom = custom.and_then(|command| command(&self.slot(index, manifest)));
        let name = format!("{role}-{index}");
        let mut process = Process {
            role,
            index,
            pid: 0,
            command: Vec::new(),
            address,
            metrics: custom.is_none().then(|| SocketAddr::new(address.ip(), address.port() + 1)),
            redis: (role == Role::Node).then(|| self.socket(role, index, index)),
            data: matches!(role, Role::Coordinator | Role::Ledger)
                .then(|| self.spec.dir.join(&name)),
            rack: self.spec.racks.map(|racks| format!("rack-{}", index % racks)),
            log: self.spec.dir.join(format!("{name}.log")),
        };
        let own = custom.unwrap_or_else(|| self.standard_command(&process, manifest));
        let setup = self.setup(role, index);
        let role_flags = self.spec.flags.get(&role).cloned().unwrap_or_default();
        process.command = [setup.prefix, own, role_flags, setup.flags].concat();
        process
    }

    fn slot(&self, index: usize, manifest: &Manifest) -> NodeSlot {
        NodeSlot {
            index,
            listen: self.address(Role::Node, index),
            redis: self.socket(Role::Node, index, index),
            coordinators: self.addresses(Role::Coordinator),
            memory_budget: self.spec.node_memory,
            secret_file: manifest.secret_file.clone(),
        }
    }

    /// A `hotshard` subcommand with the flags that lead it to this cluster.
    pub fn subcommand(&self, name: &str, manifest: &Manifest) -> Vec<String> {
        let mut line = self.line(name, true, manifest);
        line.admin_secret(manifest);
        line.0
    }

    fn line(&self, name: &str, with_coordinators: bool, manifest: &Manifest) -> Line {
        let mut line = Line(vec![self.spec.program.display().to_string(), name.to_owned()]);
        let coordinators = with_coordinators.then(|| self.addresses(Role::Coordinator).join(","));
        line.optional("--coordinators", coordinators)
            .optional("--secret-file", manifest.secret_file.as_deref().map(Path::display));
        line
    }

    fn standard_command(&self, process: &Process, manifest: &Manifest) -> Vec<String> {
        let spec = &self.spec;
        let with_coordinators = process.role != Role::MemoryServer;
        let mut line = self.line(&process.role.to_string(), with_coordinators, manifest);
        line.flag("--listen", process.address).optional("--metrics", process.metrics);
        line.optional("--rack", process.rack.as_ref());
        match process.role {
            Role::MemoryServer => line.flag("--memory", spec.memory),
            Role::Node => line
                .flag("--memory", spec.node_memory)
                .optional("--redis", process.redis)
                .optional("--password-file", manifest.password_file.as_deref().map(Path::display)),
            Role::Coordinator => {
                let guarded = spec.ledger.iter().filter(|_| spec.guards_ledger);
                line.0.extend(guarded.map(|it| format!("--ledger-prefix={it}")));
                line.admin_secret(manifest)
                    .flag("--id", process.index)
                    .optional("--data", process.data.as_deref().map(Path::display))
                    .flag("--memory-servers", self.addresses(Role::MemoryServer).join(","))
                    .flag("--nodes", spec.nodes)
                    .flag("--shards", spec.shards)
                    .flag("--segment-size", spec.segment_bytes)
                    .optional("--expected-keys", spec.expected_keys)
            }
            Role::Ledger => {
                line.0.extend(spec.ledger.iter().map(|prefix| format!("--prefix={prefix}")));
                line.optional("--data", process.data.as_deref().map(Path::display))
            }
        };
        line.0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_large_cluster_has_distinct_ports_within_its_range() {
        let spec = Spec { nodes: 128, memory_servers: 64, ..Spec::new("/hotshard", "/dir") };
        let count = spec.ports().unwrap();
        let layout = Layout { spec, first_port: 7000 };
        let mut ports = BTreeSet::new();
        for role in [Role::Node, Role::MemoryServer, Role::Coordinator] {
            for index in 0..layout.spec.room(role) {
                let process = layout.process(role, index, &Manifest::empty());
                let redis_port = (role == Role::Node).then_some(7000 + index as u16);
                assert_eq!(process.redis.map(|redis| redis.port()), redis_port);
                for address in [Some(process.address), process.metrics, process.redis] {
                    assert!(address.is_none_or(|address| ports.insert(address.port())));
                }
            }
        }
        assert!(ports.into_iter().eq(7000..7000 + count));
    }
}
