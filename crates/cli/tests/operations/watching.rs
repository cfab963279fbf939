//! Metrics, health, logs and `top`.

use std::fs;
use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hotshard_cluster::{Role, Signal, http_get};
use redis::Commands;
use serde_json::Value;

use crate::support::{Local, PATIENCE, Running, eventually, hotshard, succeeds};

/// The sum of a metric over all processes of a role.
fn total(local: &Local, role: Role, name: &str) -> f64 {
    let value = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<f64>().ok();
    let pages =
        local.cluster.manifest().of(role).map(|it| http_get(it.metrics.unwrap(), "/metrics"));
    pages.filter_map(|page| page.unwrap().1.lines().find_map(value)).sum()
}

#[test]
fn every_process_counts_its_work_and_says_when_it_is_unwell() {
    let mut local = Local::start();
    local.fill(1000);
    eventually("the counts are published", || {
        total(&local, Role::Node, "hotshard_node_writes_total") == 1000.0
            && total(&local, Role::Node, "hotshard_redis_commands_total") >= 2.0
            && total(&local, Role::MemoryServer, "hotshard_memory_server_writes_total") >= 2.0
            && total(&local, Role::Coordinator, "hotshard_cluster_nodes") == 3.0
    });

    (1..3).for_each(|index| local.cluster.kill(Role::Coordinator, index).unwrap());
    let node = local.cluster.process(Role::Node, 0).metrics.unwrap();
    eventually("the node reports its lost lease", || http_get(node, "/health").unwrap().0 == 503);
    assert_eq!(local.json("status")["healthy"], false);
}

#[test]
fn an_embedded_node_serves_its_metrics_without_being_kept_alive_by_them() {
    let local = Local::start();
    let store = local.embed();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let _endpoint = store.metrics().serve(listener).unwrap();
    for key in ["a", "b", "c"] {
        store.put(key, "1").wait().unwrap();
    }
    store.get_many(["a", "b", "d"], PATIENCE).wait().unwrap();
    let lines = ["write_seconds_count 3", "lookup_seconds_count 1", "writes_total 3"];
    let shows =
        |page: String| lines.iter().all(|it| page.contains(&format!("hotshard_node_{it}\n")));
    eventually("the counts are published", || shows(store.metrics().render()));
    assert!(shows(http_get(address, "/metrics").unwrap().1));
    assert_eq!(http_get(address, "/health").unwrap().0, 200);
    drop(store);
    assert_eq!(http_get(address, "/health").unwrap(), (503, "the node has stopped\n".to_owned()));
}

#[test]
fn the_alert_rules_name_only_metrics_that_exist() {
    let rules = include_str!("../../../../packaging/prometheus/alerts.yml");
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("hotshard_")));
    assert!(!names.is_empty());
    // Only a survey gives these, and a pool this empty needs none.
    let surveyed = ["hotshard_cluster_live_bytes", "hotshard_cluster_room_after_loss_bytes"];
    let local = Local::with(|spec| spec.ledger = vec!["budget:".into()]);
    for name in names.into_iter().filter(|name| !surveyed.contains(name)) {
        let has = |page: String| page.lines().any(|it| it.split([' ', '{']).next() == Some(name));
        eventually(name, || {
            let mut processes = local.cluster.manifest().processes.iter();
            processes.any(|it| has(http_get(it.metrics.unwrap(), "/metrics").unwrap().1))
        });
    }
}

#[test]
fn logs_in_a_file_have_no_colour_codes() {
    let local = Local::start();
    for process in &local.cluster.manifest().processes {
        let log = || fs::read_to_string(&process.log).unwrap();
        eventually("the start is logged", || log().contains("started"));
        assert!(!log().contains('\x1b'), "{:?}", log());
    }
}

#[test]
fn top_shows_a_hot_key_with_its_control_characters_escaped() {
    let local = Local::start();
    let key = "sale\x1b[2J";
    let mut increments = redis::pipe();
    (0..100).for_each(|_| _ = increments.incr(key, 1).get(key));
    let (mut redis, mut screen) = (local.redis(0), String::new());
    std::thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            eventually("the key is shown", || {
                screen = succeeds(&mut local.command("top"));
                screen.contains(r"sale\x1b[2J")
            });
        });
        while !watcher.is_finished() {
            increments.exec(&mut redis).unwrap();
        }
    });
    assert!(!screen.contains('\x1b'));
    for part in ["Healthy", "node-2", "memory-server-2", "local copy", "Hottest shards"] {
        assert!(screen.contains(part), "{part} is not in:\n{screen}");
    }
}

#[test]
fn top_ends_when_its_terminal_closes() {
    let local = Local::with(|spec| spec.nodes = 1);
    let mut options = fs::File::options();
    let mut window =
        options.read(true).write(true).custom_flags(libc::O_NOCTTY).open("/dev/ptmx").unwrap();
    let size = libc::winsize { ws_row: 24, ws_col: 80, ws_xpixel: 0, ws_ypixel: 0 };
    // SAFETY: each call gets an open terminal and the argument that it expects. The last makes a new descriptor.
    let terminal = unsafe {
        let (window, flags) = (window.as_raw_fd(), libc::O_RDWR | libc::O_NOCTTY | libc::O_CLOEXEC);
        assert_eq!((libc::unlockpt(window), libc::ioctl(window, libc::TIOCSWINSZ, &size)), (0, 0));
        fs::File::from_raw_fd(libc::ioctl(window, libc::TIOCGPTPEER, flags))
    };
    let mut top =
        Running::start(local.command("top").stdin(terminal.try_clone().unwrap()).stdout(terminal));
    // Each frame hides the cursor, so after two it has begun to wait for keys.
    let (mut drawn, mut chunk) = (Vec::new(), [0; 4096]);
    while memchr::memmem::find_iter(&drawn, b"\x1b[?25l").count() < 2 {
        let length = window.read(&mut chunk).unwrap();
        drawn.extend(&chunk[..length]);
    }
    drop(window);
    eventually("it ends", || top.0.try_wait().unwrap().is_some());
}

#[test]
fn a_key_that_copies_answer_is_listed_with_all_its_lookups() {
    let local = Local::start();
    let stores = [local.embed(), local.embed()];
    stores[0].put("sale", "1").wait().unwrap();
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = Raise(&done);
        for store in &stores {
            scope.spawn(|| {
                while !done.load(Relaxed) {
                    let keys = ["sale", "sale", "sale", "absent"].repeat(50);
                    store.get_many(keys, PATIENCE).wait().unwrap();
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
        }
        // The machine sets the rates, but the batches set their ratio.
        eventually("both keys are listed at their shares", || {
            let keys = &local.json("status")["hot_keys"];
            let rate = |at: usize| keys[at]["requests_per_s"].as_f64().unwrap_or(f64::NAN);
            (keys[0]["key"] == "sale" && keys[1]["key"] == "absent" && keys[0]["sharers"] == 2)
                && (2.7..3.3).contains(&(rate(0) / rate(1)))
        });
        assert!(succeeds(&mut local.command("top")).contains("sale"));
    });
    let counted = stores[1].status().counters;
    assert!(counted.lookups_local > counted.lookups_owner, "{counted:?}");
}

/// Sets a flag however its scope ends.
struct Raise<'a>(&'a AtomicBool);

impl Drop for Raise<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn json_logs_are_one_object_a_line() {
    let local = Local::with(|spec| {
        for role in [Role::Node, Role::MemoryServer, Role::Coordinator] {
            spec.add_flags(role, ["--log-format", "json"]);
        }
    });
    for process in &local.cluster.manifest().processes {
        let log = fs::read_to_string(&process.log).unwrap();
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let events: Vec<Value> =
            whole_lines.map(|line| serde_json::from_str(line).unwrap()).collect();
        let starts = |event: &Value| event["message"].as_str().unwrap().ends_with("started");
        assert!(events.iter().any(starts), "{log}");
    }
}

#[test]
fn a_node_serves_while_nobody_reads_its_log() {
    let mut local = Local::with(|spec| spec.nodes = 2);
    local.cluster.signal(Role::Node, 1, Signal::TERM).unwrap();
    local.cluster.wait_exit(Role::Node, 1, PATIENCE).unwrap();

    let (_unread, mut full) = io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&full).unwrap();
    full.write_all(&vec![b'\n'; capacity]).unwrap();
    let process = local.cluster.process(Role::Node, 1);
    let _node =
        Running::start(hotshard(&process.command[1..]).env("HOTSHARD_LOG", "trace").stderr(full));
    let health = || http_get(process.metrics.unwrap(), "/health");
    eventually("the node serves", || health().is_ok_and(|(code, _)| code == 200));
    assert_eq!(local.redis(1).incr("visits", 1), Ok(1));
}
