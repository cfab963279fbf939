//! A memory server has its memory from the start, or does not start.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::Stdio;

use hotshard_cluster::{PortRange, http_get};
use hotshard_memory_server::Limits;

use crate::support::{Running, eventually, hotshard};

const REGION_KIB: u64 = 128 << 10;

/// One of the files in `/proc` of a server that has started.
fn started(flags: &[&str], file: &str) -> String {
    let ports = PortRange::reserve(1).unwrap();
    let metrics = SocketAddr::from((Ipv4Addr::LOCALHOST, ports.first()));
    let line =
        format!("memory-server --listen 127.0.0.1:0 --memory {REGION_KIB}KiB --metrics {metrics}");
    let server = Running::start(hotshard(line.split(' ')).args(flags).stderr(Stdio::null()));
    eventually("it has started", || http_get(metrics, "/health").is_ok());
    fs::read_to_string(format!("/proc/{}/{file}", server.0.id())).unwrap()
}

fn resident_kib(flags: &[&str]) -> u64 {
    let status = started(flags, "status");
    let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    field.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn the_region_is_taken_at_the_start_unless_that_is_turned_off() {
    assert!(resident_kib(&[]) >= REGION_KIB);
    assert!(resident_kib(&["--no-prefault", "--prefault"]) >= REGION_KIB);
    assert!(resident_kib(&["--prefault", "--no-prefault"]) < REGION_KIB);
}

#[test]
fn a_region_that_is_taken_as_it_is_used_asks_for_no_huge_pages() {
    let maps = started(&["--no-prefault"], "smaps");
    // The kernel may merge the region with a small neighbour. The allocator's arena is much larger.
    let is_region = |line: &&str| {
        let size = line.strip_prefix("Size:").map(|it| it.trim_end_matches("kB").trim());
        size.is_some_and(|kib| (REGION_KIB..REGION_KIB / 4 * 5).contains(&kib.parse().unwrap()))
    };
    let mut region = maps.lines().skip_while(|line| !is_region(line));
    assert!(!region.find(|line| line.starts_with("VmFlags:")).unwrap().contains(" hg"));
}

/// The kernel maps up to all of its memory without complaint, though some of that is never free.
#[test]
fn a_region_that_does_not_fit_is_refused() {
    let all = fs::read_to_string("/proc/meminfo").unwrap();
    let all = all.lines().find_map(|line| line.strip_prefix("MemTotal:")).unwrap();
    let kib: u64 = all.trim_end_matches("kB").trim().parse().unwrap();
    assert!(Limits::find().room().unwrap().bytes < kib << 10);
    let line = format!("memory-server --listen 127.0.0.1:0 --memory {kib}KiB");
    let mut server = Running::start(hotshard(line.split(' ')).stderr(Stdio::piped()));
    eventually("it ends", || server.0.try_wait().unwrap().is_some());
    let complaint = std::io::read_to_string(server.0.stderr.take().unwrap()).unwrap();
    assert!(complaint.contains("does not fit") && complaint.contains("available"), "{complaint}");
    assert_eq!(complaint.matches("taking the region's memory").count(), 1, "{complaint}");
    assert_eq!(server.0.wait().unwrap().code(), Some(1));
}
