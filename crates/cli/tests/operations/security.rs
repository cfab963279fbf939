//! What the links hide, and credentials that change while the cluster serves.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io, thread};

use hotshard_client::{Config, Secret, Store};
use hotshard_cluster::{Process, Role, Signal, http_get};
use rcgen::{CertificateParams, KeyPair, date_time_ymd};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use socket2::{Domain, Socket, Type};

use crate::support::{Local, PATIENCE, PROGRAM, Running, eventually, fails, hotshard, succeeds};

const NEW: &str = "the secret that takes over";

fn secret_file(local: &Local) -> PathBuf {
    local.cluster.manifest().secret_file.clone().unwrap()
}

fn join(local: &Local, secret: &Secret) -> Store {
    let defaults = Config::new(local.cluster.manifest().coordinators());
    let store = Store::join(Config { secret: Some(secret.clone()), no_shards: true, ..defaults });
    store.inspect(|store| assert!(store.wait_ready(PATIENCE))).unwrap()
}

fn metric(process: &Process, name: &str) -> u64 {
    let page = http_get(process.metrics.unwrap(), "/metrics").unwrap().1;
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("hotshard_{name} ")));
    value.unwrap().parse::<f64>().unwrap() as u64
}

fn reload_all(local: &mut Local) {
    for process in local.cluster.manifest().processes.clone() {
        let before = metric(&process, "reloads_total");
        local.cluster.signal(process.role, process.index, Signal::HUP).unwrap();
        eventually("it has reloaded", || metric(&process, "reloads_total") > before);
    }
}

fn enter_private_network() {
    // SAFETY: it concerns only this thread, and those that it starts.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0, "it needs root");
    succeeds(Command::new("ip").args(["link", "set", "lo", "up"]));
}

#[test]
#[ignore = "needs root"]
fn a_silent_name_server_does_not_keep_a_node_from_the_coordinators_that_it_can_reach() {
    let test = || {
        enter_private_network();
        let _silent = std::net::UdpSocket::bind("127.0.0.1:53").unwrap();
        let local = Local::with(|spec| spec.secured = true);
        // Each lookup takes longer than the test waits.
        let settings = "nameserver 127.0.0.1\noptions timeout:30 attempts:5";
        fs::write(local.path("resolv.conf"), settings).unwrap();
        let known = local.cluster.manifest().coordinators()[..2].join(",");
        let line = format!(
            "mount --bind resolv.conf /etc/resolv.conf && exec {PROGRAM} node --no-redis \
             --secret-file cluster.secret --coordinators third.example:7100,{known}"
        );
        let mut node = Command::new("unshare");
        let _node = Running::start(node.args(["-m", "sh", "-c", &line]).current_dir(&local.dir));
        eventually("the node has joined", || local.json("status")["nodes"] == 4);
    };
    thread::spawn(test).join().unwrap();
}

/// Every packet of a cluster in a network of its own, in which keys are written, read, moved, followed and dumped.
fn capture(server_flags: &[&str]) -> Vec<u8> {
    enter_private_network();
    let ipv4 = i32::from((libc::ETH_P_IP as u16).to_be());
    let mut tap = Socket::new(Domain::PACKET, Type::DGRAM, Some(ipv4.into())).unwrap();
    rustix::net::sockopt::set_socket_recv_buffer_size_force(&tap, 1 << 29).unwrap();

    let local = Local::with(|spec| {
        (spec.secured, spec.ledger) = (true, vec!["hush".to_owned()]);
        spec.add_flags(Role::MemoryServer, server_flags.iter().copied());
    });
    let store = join(&local, &Secret::from_file(secret_file(&local)).unwrap());
    for nth in 0..300 {
        let (key, value) = (format!("hush-key-{nth}"), "hush-value".repeat(1 + nth % 3 * 900));
        store.put(&key, value.clone()).wait().unwrap();
        assert_eq!(store.get(&key).wait(), Ok(Some(value.into())));
    }
    eventually("the coordinators have heard of a hot key", || {
        (0..1000).for_each(|_| drop(store.increment("hush-key-hot", 1).wait()));
        local.json("status")["hot_keys"].to_string().contains("hush-key-hot")
    });
    for line in ["drain memory-server-0", "drain node-0", "dump keys.dump"] {
        succeeds(&mut local.command(line));
    }
    drop((store, local));

    tap.set_nonblocking(true).unwrap();
    let (mut traffic, mut packet) = (Vec::new(), vec![0; 1 << 17]);
    while let Ok(length) = tap.read(&mut packet) {
        traffic.extend(&packet[..length]);
    }
    let (mut counts, mut length) = ([0u32; 2], 8);
    let (fd, place) = (std::os::fd::AsRawFd::as_raw_fd(&tap), counts.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `length` bytes to `counts`, and both outlive the call.
    unsafe { libc::getsockopt(fd, libc::SOL_PACKET, libc::PACKET_STATISTICS, place, &mut length) };
    assert!(counts[0] > 1000 && counts[1] == 0, "packets seen and missed: {counts:?}");
    traffic
}

#[test]
#[ignore = "needs root"]
fn no_key_or_value_shows_in_the_traffic_of_a_cluster_with_a_secret() {
    for (flags, shows) in [(&[][..], false), (&["--plain-pool-links"], true)] {
        let traffic = thread::spawn(move || capture(flags)).join().unwrap();
        let has = |text: &str| memchr::memmem::find(&traffic, text.as_bytes()).is_some();
        assert_eq!(["hush-key", "hush-value"].map(has), [shows; 2], "{flags:?}");
    }
}

/// Writes a certificate that lasts until that year, and returns what trusts only it.
fn issue(folder: &Path, year: i32) -> Arc<ClientConfig> {
    let (key, mut params) =
        (KeyPair::generate().unwrap(), CertificateParams::new(["localhost".into()]).unwrap());
    params.not_after = date_time_ymd(year, 1, 1);
    let (certificate, mut roots) = (params.self_signed(&key).unwrap(), RootCertStore::empty());
    fs::write(folder.join("certificate"), certificate.pem()).unwrap();
    fs::write(folder.join("key"), key.serialize_pem()).unwrap();
    roots.add(certificate.der().clone()).unwrap();
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    builder.with_root_certificates(roots).with_no_client_auth().into()
}

fn with_certificate(year: i32) -> (Local, Arc<ClientConfig>) {
    let mut trust = None;
    let local = Local::with(|spec| {
        (spec.secured, trust) = (true, Some(issue(&spec.dir, year)));
        spec.ledger = vec!["counter:".to_owned()];
        let flag = |name| format!("--tls-{name}={}", spec.dir.join(name).display());
        spec.setup(Role::Node, 0).flags = ["certificate", "key"].map(flag).into();
    });
    (local, trust.unwrap())
}

struct TlsClient(StreamOwned<ClientConnection, TcpStream>);

impl TlsClient {
    fn log_in(address: SocketAddr, trust: &Arc<ClientConfig>, password: &str) -> io::Result<Self> {
        let tls = ClientConnection::new(trust.clone(), "localhost".try_into().unwrap()).unwrap();
        let mut client = Self(StreamOwned::new(tls, TcpStream::connect(address)?));
        let is_in = client.call(&format!("AUTH {password}"))? == "+OK\r\n";
        is_in.then_some(client).ok_or(io::ErrorKind::PermissionDenied.into())
    }

    fn call(&mut self, line: &str) -> io::Result<String> {
        self.0.write_all(format!("{line}\r\n").as_bytes())?;
        let mut reply = String::new();
        io::BufRead::read_line(&mut self.0, &mut reply).map(|_| reply)
    }
}

#[test]
fn every_credential_changes_under_load_and_the_old_ones_then_open_nothing() {
    let (mut local, old_trust) = with_certificate(4000);
    let (manifest, address) = (local.cluster.manifest().clone(), local.redis_address(0));
    let files = [manifest.secret_file, manifest.admin_secret_file, manifest.password_file];
    let [secret, admin, password] = files.map(Option::unwrap);
    let [old, old_admin, old_password] =
        [&secret, &admin, &password].map(|it| fs::read_to_string(it).unwrap());
    let kept_up = Secret::from_file(&secret).unwrap();
    let (bidder, left_behind) = (join(&local, &kept_up), join(&local, &Secret::new(&old).unwrap()));
    left_behind.put("stolen", "no").wait().unwrap();
    let mut client = TlsClient::log_in(address, &old_trust, &old_password).unwrap();

    let done = Arc::new(AtomicBool::new(false));
    let load = thread::spawn({
        let done = done.clone();
        move || {
            for nth in (0..).take_while(|_| !done.load(Relaxed)) {
                let (key, count) = (format!("counter:{}", nth % 64), 2 * (nth / 64 + 1));
                bidder.increment(&key, 1).wait().unwrap();
                assert_eq!(client.call(&format!("INCR {key}")).unwrap(), format!(":{count}\r\n"));
                assert_eq!(bidder.get(&key).wait(), Ok(Some(count.to_string().into())));
            }
        }
    });
    let trust = issue(local.dir.path(), 4001);
    fs::write(&password, "the next password").unwrap();
    for lines in ["OLD\nNEW\n", "NEW\nOLD\n", "NEW\n"] {
        for (file, old, new) in
            [(&secret, &old, NEW), (&admin, &old_admin, "the next admin secret")]
        {
            let line = |line| if line == "OLD" { format!("{old}\n") } else { format!("{new}\n") };
            fs::write(file, String::from_iter(lines.lines().map(line))).unwrap();
        }
        kept_up.reload().unwrap();
        reload_all(&mut local);
    }
    assert!(left_behind.put("stolen", "yes").wait().is_err());
    assert!(left_behind.get("stolen").wait().is_err());
    done.store(true, Relaxed);
    load.join().unwrap();
    for process in &manifest.processes {
        eventually("it serves", || http_get(process.metrics.unwrap(), "/ready").unwrap().0 == 200);
    }

    assert!(TlsClient::log_in(address, &trust, "\"the next password\"").is_ok());
    assert!(TlsClient::log_in(address, &trust, &old_password).is_err());
    assert!(TlsClient::log_in(address, &old_trust, "\"the next password\"").is_err());
    fs::write(local.path("old"), old).unwrap();
    fs::write(local.path("old-admin"), old_admin).unwrap();
    fails(&mut local.command("status --secret-file old"), "different cluster secrets");
    fails(&mut local.command("accept-loss --admin-secret-file old-admin"), "another admin secret");
    succeeds(&mut local.command("accept-loss"));
}

#[test]
fn a_bad_file_is_reported_and_leaves_the_old_secret_in_use() {
    let mut local = Local::with(|spec| (spec.secured, spec.ledger) = (true, vec!["a".to_owned()]));
    let (file, old) = (secret_file(&local), fs::read_to_string(secret_file(&local)).unwrap());
    fs::write(local.path("old"), &old).unwrap();
    for (text, has_failed) in [(format!("{NEW}\nshort"), 1), (old, 0)] {
        fs::write(&file, text).unwrap();
        reload_all(&mut local);
        for process in &local.cluster.manifest().processes {
            assert_eq!(metric(process, "secret_reload_failed"), has_failed);
        }
        let store = join(&local, &Secret::from_file(local.path("old")).unwrap());
        assert!(store.put("key", "value").wait().is_ok() && store.leave(PATIENCE));
    }
}

#[test]
fn a_command_that_runs_for_long_follows_its_secrets_file() {
    let mut local = Local::with(|spec| spec.secured = true);
    let (file, old) = (secret_file(&local), fs::read_to_string(secret_file(&local)).unwrap());
    let mut load = local.command("load /dev/stdin --format csv --parallel 1");
    let mut load = load.stdin(std::process::Stdio::piped()).spawn().unwrap();
    let (mut rows, secret) = (load.stdin.take().unwrap(), Secret::from_file(&file).unwrap());
    let store = join(&local, &secret);
    writeln!(rows, "key,value").unwrap();
    let mut count = 0;
    for text in [format!("{old}\n{NEW}"), format!("{NEW}\n{old}"), NEW.to_owned(), NEW.to_owned()] {
        let before = store.count().wait().unwrap();
        eventually("more rows are stored", || {
            (count..count + 2000).for_each(|nth| writeln!(rows, "key-{nth},{nth:0200}").unwrap());
            count += 2000;
            store.count().wait().unwrap() > before
        });
        fs::write(&file, text).unwrap();
        thread::sleep(Duration::from_secs(1));
        secret.reload().unwrap();
        reload_all(&mut local);
    }
    drop(rows);
    assert!(load.wait().unwrap().success());
    assert_eq!(store.count().wait(), Ok(count));
}

#[test]
fn the_cluster_secret_alone_runs_no_command_that_can_destroy_data() {
    let local = Local::with(|spec| (spec.secured, spec.memory_servers) = (true, 4));
    let address = |role, index| local.cluster.process(role, index).address;
    let as_bidder = |line: &str| {
        let mut command = hotshard(line.split(' '));
        command.env("HOTSHARD_COORDINATORS", local.cluster.manifest().coordinators().join(","));
        command.arg("--secret-file").arg(secret_file(&local));
        command
    };
    let server = address(Role::MemoryServer, 0);
    for line in [
        &format!("remove {server}"),
        &format!("remove {server} --lose-data"),
        "accept-loss --give-up-down-servers --no-restore",
        "replace 2 127.0.0.1:1",
    ] {
        fails(&mut as_bidder(line), "--admin-secret-file");
        let mut guess = as_bidder(line);
        fails(guess.arg("--admin-secret-file").arg(secret_file(&local)), "another admin secret");
    }
    assert_eq!(local.json("status")["memory_servers"], 4);
    for line in ["status", &format!("drain {}", address(Role::Node, 0)), &format!("drain {server}")]
    {
        succeeds(&mut as_bidder(line));
    }
    let admin = fs::read_to_string(local.cluster.manifest().admin_secret_file.as_ref().unwrap());
    succeeds(as_bidder("accept-loss").env("HOTSHARD_ADMIN_SECRET", admin.unwrap()));
}

#[test]
fn the_status_warns_of_a_certificate_until_it_is_renewed() {
    let (mut local, _) = with_certificate(2001);
    let warns = |local: &Local| succeeds(&mut local.command("status")).contains("has expired");
    eventually("it warns", || warns(&local));
    issue(local.dir.path(), 4000);
    reload_all(&mut local);
    eventually("the warning ends", || !warns(&local));
}
