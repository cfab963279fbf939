//! Who may use the Redis port.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use hotshard_cluster::{NodeSlot, Role, Signal};

use crate::rig::{PROGRAM, Rig};

const STEWARD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/config/steward.toml");

/// The TCP ports that a process listens on.
fn ports(pid: u32) -> Vec<u16> {
    let files = fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let files: Vec<_> = files.filter_map(|file| fs::read_link(file.ok()?.path()).ok()).collect();
    let table = fs::read_to_string(format!("/proc/{pid}/net/tcp")).unwrap();
    let rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let listening = rows.filter(|row| row[3] == "0A");
    let own = listening.filter(|row| files.contains(&format!("socket:[{}]", row[9]).into()));
    own.map(|row| u16::from_str_radix(row[1].split_once(':').unwrap().1, 16).unwrap()).collect()
}

fn node(slot: &NodeSlot, secret: &Path) -> Vec<String> {
    let metrics = SocketAddr::new(slot.listen.ip(), slot.listen.port() + 1);
    let line = format!(
        "node --coordinators {} --listen {} --metrics {metrics} --memory 16MiB --secret-file",
        slot.coordinators.join(","),
        slot.listen
    );
    let words = [PROGRAM].into_iter().chain(line.split(' ')).chain(secret.to_str());
    words.map(String::from).collect()
}

#[test]
fn with_a_secret_and_no_password_no_port_opens() {
    let rig = Rig::launched(|spec, folder| {
        let secret = folder.path().join("secret");
        fs::write(&secret, "a secret of the whole cluster").unwrap();
        for role in [Role::MemoryServer, Role::Coordinator] {
            spec.add_flags(role, ["--secret-file", secret.to_str().unwrap()]);
        }
        spec.node_command = Some(Arc::new(move |slot| Some(node(slot, &secret))));
        spec.setup(Role::Node, 1).flags = vec!["--config".into(), STEWARD.into()];
    });
    for index in 0..2 {
        let node = rig.cluster.process(Role::Node, index);
        let metrics = SocketAddr::new(node.address.ip(), node.address.port() + 1);
        rig.until(|| hotshard_cluster::http_get(metrics, "/health").is_ok_and(|got| got.0 == 200));
        let mut open = ports(node.pid);
        open.sort_unstable();
        assert_eq!(open, [node.address.port(), metrics.port()]);
    }

    for asked in [["--redis", "127.0.0.1:0"], ["--unix-socket", "redis.sock"]] {
        let mut command = Command::new(PROGRAM);
        command.args(&rig.cluster.process(Role::Node, 0).command[1..]).args(asked);
        command.args(["--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"]);
        let ended = command.env_remove("HOTSHARD_REDIS_PASSWORD").current_dir(&rig.folder).output();
        let complaint = String::from_utf8(ended.unwrap().stderr).unwrap();
        assert!(complaint.contains("needs a password"), "{complaint}");
    }
}

#[test]
fn a_hangup_takes_a_new_acl_file_unless_that_is_bad() {
    let rig = Rig::with(|spec, folder| {
        let file = folder.path().join("users");
        fs::write(&file, "user bidder on >old ~* +@all").unwrap();
        spec.add_flags(Role::Node, ["--acl-file", file.to_str().unwrap()]);
    });
    let lets_in =
        |password| rig.raw(0).send(format!("AUTH bidder {password}\r\n")).reply().starts_with('+');
    let reload = |text| {
        fs::write(rig.folder.path().join("users"), text).unwrap();
        rig.cluster.signal(Role::Node, 0, Signal::HUP).unwrap();
    };
    let mut open = rig.raw(0);
    open.send("AUTH bidder old\r\n").reply();

    reload("user bidder on >new ~* +@lal");
    let node = rig.cluster.process(Role::Node, 0);
    let metrics = || hotshard_cluster::http_get(node.metrics.unwrap(), "/metrics").unwrap().1;
    rig.until(|| metrics().contains("hotshard_redis_reload_failed 1"));
    assert!(lets_in("old") && !lets_in("new"));

    reload("user bidder on >new ~* +@all");
    rig.until(|| lets_in("new") && metrics().contains("hotshard_redis_reload_failed 0"));
    assert!(!lets_in("old"));
    assert!(open.send("SET key 1\r\n").reply().starts_with("+OK"));
}
