//! Settings files, secrets, and the guards on listeners.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;

use hotshard_cluster::{Cluster, PortRange, Role, Signal, Spec, http_get};
use redis::Commands;

use crate::support::{Local, PROGRAM, Running, eventually, fails, hotshard, succeeds};

const SECRET: &str = "a-secret-that-must-not-show";
const PASSWORD: &str = "a-password-that-must-not-show";

#[test]
fn a_file_gives_the_flags_and_typed_ones_win() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(1).unwrap());
    let metrics = SocketAddr::from((Ipv4Addr::LOCALHOST, ports.first()));
    let file = dir.path().join("server.toml");
    let settings =
        format!("memory = '1GiB'\nlisten = '127.0.0.1:0'\nmetrics = '{metrics}'\ndelay_us = 5");
    fs::write(&file, settings).unwrap();
    let mut command = hotshard(["memory-server", "--memory", "64MiB", "--config"]);
    let mut server = Running::start(command.arg(&file));
    eventually("it serves metrics", || http_get(metrics, "/metrics").is_ok());
    let page = http_get(metrics, "/metrics").unwrap().1;
    assert!(page.contains("hotshard_memory_server_region_bytes 67108864"), "{page}");
    assert!(server.stop(Signal::TERM));
}

#[test]
fn a_bad_file_is_named_but_never_quoted() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("server.toml");
    for (text, complaint) in [
        (format!("secret = '{SECRET}'"), "server.toml: \"secret\" is not a setting"),
        (format!("memory = '1GiB'\nsecret = {SECRET}"), "server.toml: line 2"),
        ("prefault = 'yes'".to_owned(), "prefault must be true or false"),
        ("[memory]".to_owned(), "memory has the wrong type"),
    ] {
        fs::write(&file, text).unwrap();
        let message = fails(hotshard(["memory-server", "--config"]).arg(&file), complaint);
        assert!(!message.contains(SECRET), "{message}");
    }
}

/// Each example is accepted, and gets as far as reading the secret.
#[test]
fn the_example_configuration_is_valid() {
    let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/config");
    for (role, file, flags) in [
        ("memory-server", "memory-server", "--log-format json"),
        ("coordinator", "coordinator", "--id 0 --data unused"),
        ("node", "node", "--advertise bidder-01:7300"),
        ("node", "steward", "--advertise bidder-01:7400"),
    ] {
        let mut command = hotshard([role, "--secret-file", "/nonexistent", "--config"]);
        command.arg(examples.join(format!("{file}.toml"))).args(flags.split(' '));
        fails(&mut command, "cannot read the cluster secret");
    }
}

#[test]
fn the_readmes_ledger_and_the_packaged_one_follow_every_key_that_the_readme_charges() {
    let top = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let [readme, packaged] = ["README.md", "packaging/config/ledger.toml"]
        .map(|name| fs::read_to_string(top.join(name)).unwrap());
    let prefixes = packaged.lines().find(|line| line.starts_with("prefix = ")).unwrap();
    let coordinator = fs::read_to_string(top.join("packaging/config/coordinator.toml")).unwrap();
    assert!(coordinator.contains(&format!("\nledger-{prefixes}\n")));
    let up = readme.lines().find(|line| line.starts_with("hotshard up --ledger")).unwrap();
    let words = Vec::from_iter(readme.split_whitespace());
    let commands = ["HS.SPEND", "HS.HSPEND", "HS.INCRBY"];
    let charges = Vec::from_iter(words.windows(2).filter(|pair| commands.contains(&pair[0])));
    assert!(charges.len() >= commands.len());
    for charge in charges {
        let prefix = charge[1].split_inclusive(':').next().unwrap();
        assert!(up.contains(prefix) && packaged.contains(&format!("{prefix:?}")), "{prefix}");
    }
}

#[test]
fn nothing_listens_beyond_loopback_without_a_credential() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(1).unwrap());
    let peers = format!("--coordinators 127.0.0.1:{}", ports.first());
    let servers = format!("--memory-servers 127.0.0.1:{}", ports.first());
    for (line, complaint) in [
        ("memory-server --memory 64MiB --listen 0.0.0.0:0".to_owned(), "without a cluster secret"),
        (
            format!("coordinator --id 0 --data d {peers} {servers} --listen 0.0.0.0:0"),
            "without a cluster secret",
        ),
        (
            format!("node {peers} --listen 0.0.0.0:0 --advertise localhost:1"),
            "without a cluster secret",
        ),
        (format!("node {peers} --redis 0.0.0.0:0"), "needs a password"),
    ] {
        fails(hotshard(line.split(' ')).current_dir(dir.path()), complaint);
    }
}

#[test]
fn secrets_are_required_and_show_nowhere() {
    let dir = tempfile::tempdir().unwrap();
    let file = |name: &str, text: &str| {
        fs::write(dir.path().join(name), format!("{text}\n")).unwrap();
        dir.path().join(name).display().to_string()
    };
    let (secret, password) = (file("secret", SECRET), file("password", PASSWORD));
    let mut spec = Spec { nodes: 1, shards: 16, ..Spec::new(PROGRAM, dir.path().join("cluster")) };
    for role in [Role::Node, Role::MemoryServer, Role::Coordinator] {
        spec.add_flags(role, ["--secret-file", &secret]);
        for index in 0..spec.count(role) {
            spec.setup(role, index).prefix = vec!["env".into(), "HOTSHARD_LOG=trace".into()];
        }
    }
    spec.add_flags(Role::Node, ["--password-file", &password]);
    let cluster = Cluster::launch(spec).unwrap();
    let node = cluster.process(Role::Node, 0);
    let health = || http_get(node.metrics.unwrap(), "/health");
    eventually("the node serves", || health().is_ok_and(|(code, _)| code == 200));

    let status = || hotshard(&cluster.admin_command("status")[1..]);
    fails(&mut status(), "requires the cluster secret");
    let mut shown = fails(status().env("HOTSHARD_SECRET", PASSWORD), "secret");
    shown += &succeeds(status().env("HOTSHARD_SECRET", SECRET).arg("--json"));
    shown += &succeeds(hotshard(["node", "--help"]).env("HOTSHARD_SECRET", SECRET));

    let visit = |login: &str| -> redis::RedisResult<u64> {
        redis::Client::open(format!("redis://{login}{}", node.redis.unwrap()))?.incr("visits", 1)
    };
    assert!(visit("").is_err() && visit(&format!(":{SECRET}@")).is_err());
    assert_eq!(visit(&format!(":{PASSWORD}@")), Ok(1));

    shown += &serde_json::to_string(cluster.manifest()).unwrap();
    for process in &cluster.manifest().processes {
        shown += &http_get(process.metrics.unwrap(), "/metrics").unwrap().1;
        shown += &fs::read_to_string(format!("/proc/{}/cmdline", process.pid)).unwrap();
        shown += &String::from_utf8_lossy(&fs::read(&process.log).unwrap());
    }
    assert!(!shown.contains("must-not-show"));
}

/// Each gets as far as reading the secret, which comes after the flags are accepted.
#[test]
fn a_typed_flag_overrides_the_settings_that_it_conflicts_with() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("node.toml");
    for (setting, typed, complaint) in [
        ("redis = '127.0.0.1:1'\nunix-socket = 's'", "--no-redis", "cluster secret"),
        ("no-redis = true", "--redis=127.0.0.1:1", "cluster secret"),
        ("no-redis = true\nredis = '127.0.0.1:1'", "--no-shards", "cannot be used with"),
    ] {
        fs::write(&file, format!("coordinators = ['127.0.0.1:1']\n{setting}")).unwrap();
        let mut command = hotshard(["node", "--secret-file", "/nonexistent", typed, "--config"]);
        fails(command.arg(&file), complaint);
    }
}

#[test]
fn every_packaged_unit_waits_until_its_process_is_ready() {
    let units = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/systemd");
    for name in ["coordinator@", "ledger", "memory-server", "node", "steward"] {
        let unit = fs::read_to_string(units.join(format!("hotshard-{name}.service"))).unwrap();
        for setting in ["Type=exec", "TimeoutStartSec=infinity", "DefaultDependencies=no"] {
            assert!(unit.lines().any(|line| line == setting), "{name} lacks {setting}");
        }
        let waits = |line: &str| line.starts_with("ExecStartPost=") && line.contains("/ready");
        assert!(unit.lines().any(waits), "{name}");
    }
}

#[test]
fn a_coordinator_needs_only_to_pass_through_the_parent_of_its_folder() {
    const NOBODY: u32 = 65534;
    let (dir, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(2).unwrap());
    let [own, server] = [0, 1].map(|nth| format!("127.0.0.1:{}", ports.first() + nth));
    let data = dir.path().join("map");
    fs::create_dir(&data).unwrap();
    // Another user may have no way to the program or the folder, so both are opened for it.
    let mut command = std::process::Command::new("/proc/self/fd/0");
    command.stdin(fs::File::open(PROGRAM).unwrap()).stdout(fs::File::open(&data).unwrap());
    command.args(["coordinator", "--id=0", "--data=/proc/self/fd/1/"]).env_clear();
    command.args(["--coordinators", &own, "--memory-servers", &server]);
    if rustix::process::geteuid().is_root() {
        std::os::unix::fs::chown(&data, Some(NOBODY), None).unwrap();
        command.uid(NOBODY);
    }
    let set_mode = |mode| fs::set_permissions(&dir, fs::Permissions::from_mode(mode)).unwrap();
    set_mode(0o111);
    let mut coordinator = Running::start(&mut command);
    eventually("it answers", || {
        assert_eq!(coordinator.0.try_wait().unwrap(), None);
        hotshard(["status", "--coordinators", &own]).output().unwrap().status.success()
    });
    set_mode(0o700);
}

#[test]
fn a_coordinator_says_that_a_changed_number_of_shards_has_no_effect() {
    let mut local = Local::start();
    let first = local.cluster.process(Role::Coordinator, 0).clone();
    local.cluster.kill(Role::Coordinator, 0).unwrap();
    let mut arguments = first.command[1..].to_vec();
    let flag = arguments.iter().position(|it| it == "--shards").unwrap();
    arguments[flag + 1] = "128".into();
    let log = local.path("again.log");
    let _again = Running::start(hotshard(arguments).stderr(fs::File::create(&log).unwrap()));
    let warning = "--shards is 128, but the cluster was created with 64";
    eventually("it says so", || fs::read_to_string(&log).unwrap().contains(warning));
    assert!(!fs::read_to_string(first.log).unwrap().contains("was created with"));
}
