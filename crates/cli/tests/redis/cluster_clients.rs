//! Cluster clients, with their default settings, work through one node and go on when that dies.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use hotshard_cluster::{Role, Signal};
use redis::AsyncCommands;
use redis::cluster::{ClusterClient, cluster_pipe};
use redis::cluster_routing::{RoutingInfo, SingleNodeRoutingInfo};

use crate::rig::{Rig, script};

fn emulating() -> Rig {
    let rig = Rig::with(|spec, _| {
        spec.nodes = 4;
        spec.add_flags(Role::Node, ["--emulate-cluster"]);
    });
    for node in 0..4 {
        rig.until(|| rig.raw(node).send("CLUSTER INFO\r\n").reply().contains("known_nodes:4"));
    }
    rig
}

fn kill(rig: &Rig, port: &str) {
    let node = (0..4).find(|&node| rig.port(node) == port).expect("a node's port");
    rig.cluster.signal(Role::Node, node, Signal::KILL).unwrap();
    rig.until(|| std::net::TcpStream::connect(rig.address(node)).is_err());
}

/// The script asks twice for its node to be killed. It is given one node, and then three.
fn outlives_its_nodes(program: &str, file: &str, client: &str) {
    for seeds in [1, 3] {
        let rig = emulating();
        let mut command = Command::new(program);
        command.args([script(file), client.into()]).args((0..seeds).map(|node| rig.port(node)));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut said = Vec::new();
        for line in BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap) {
            if let Some(port) = line.strip_prefix("kill ") {
                kill(&rig, port);
                writeln!(child.stdin.as_mut().unwrap()).unwrap();
            }
            said.push(line);
        }
        assert!(child.wait().unwrap().success(), "{said:?}");
        assert_eq!(said.iter().filter(|line| line.starts_with("kill ")).count(), 2);
        assert_eq!(said.last().unwrap(), "passed");
    }
}

#[test]
#[ignore = "needs python3 with redis"]
fn redis_py() {
    outlives_its_nodes("python3", "cluster_with_python.py", "redis");
}

#[test]
#[ignore = "needs python3 with valkey-glide-sync"]
fn valkey_glide() {
    outlives_its_nodes("python3", "cluster_with_python.py", "glide");
}

#[test]
#[ignore = "needs node with ioredis"]
fn ioredis() {
    outlives_its_nodes("node", "cluster_with_ioredis.cjs", "ioredis");
}

#[test]
fn redis_rs() -> redis::RedisResult<()> {
    let rig = emulating();
    let client = ClusterClient::new([format!("redis://{}", rig.address(0))])?;
    let (mut blocking, mut pipeline) = (client.get_connection()?, cluster_pipe());
    (0..200).for_each(|n| _ = pipeline.set(format!("key:{n}"), n));
    pipeline.exec(&mut blocking)?;
    let found: Vec<Option<u32>> =
        redis::cmd("MGET").arg(&["key:7", "absent", "key:199"]).query(&mut blocking)?;
    assert_eq!(found, [Some(7), None, Some(199)]);

    // Only the asynchronous client looks for a new primary.
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut client = client.get_async_connection().await?;
        for round in 1..=2 {
            let primary = RoutingInfo::SingleNode(SingleNodeRoutingInfo::RandomPrimary);
            let info =
                client.route_command(redis::cmd("INFO").arg("server").clone(), primary).await?;
            let info: redis::InfoDict = redis::from_redis_value(info)?;
            kill(&rig, &info.get::<String>("tcp_port").unwrap());
            assert_eq!(client.incr::<_, _, u32>("key:7", 1).await?, 7 + round);
        }
        Ok(())
    })
}

#[test]
fn keys_have_the_slots_of_valkey_cluster() {
    let rig = emulating();
    let mut raw = rig.raw(0);
    // From the specification of Redis Cluster, and from Valkey 9.
    for (key, slot) in
        [("123456789", 0x31C3), ("foo", 12182), ("a{foo}b{c}", 12182), ("{}foo", 9500)]
    {
        assert_eq!(
            raw.send(format!("CLUSTER KEYSLOT {key}\r\n")).reply(),
            format!(":{slot}\\r\\n")
        );
    }
}
