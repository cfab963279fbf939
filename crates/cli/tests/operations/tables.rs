//! Slots whose bytes change in a memory server's RAM.

use hotshard_client::{Config, REQUEST_LIMIT, Route, Store, Tuning};
use hotshard_cluster::{Role, Signal, Spec};
use hotshard_format::BUCKET_BYTES;
use hotshard_format::footer::FOOTER;
use hotshard_format::table::{BUCKET_CELLS, Geometry};
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::verb::Verb;
use redis::Commands;

use crate::damage::{outlast_the_leader, problems, read_region, run};
use crate::support::{Content, Local, PATIENCE, eventually};

const EXPECTED_KEYS: u64 = 2000;

/// Of two words, or of one in an earlier release's table.
/// The 128-bit words of a cell.
const WORDS: usize = 2;
type Cell = [u128; WORDS];

pub fn is_used(cell: &Cell) -> bool {
    cell[0] as u32 != 0
}

fn bits(numbers: &[usize]) -> Cell {
    let mut cell = [0; WORDS];
    numbers.iter().for_each(|bit| cell[bit / 128] ^= 1 << (bit % 128));
    cell
}

pub fn xor(one: Cell, other: Cell) -> Cell {
    std::array::from_fn(|word| one[word] ^ other[word])
}

/// One shard, whose tables lie at the start of both servers.
pub fn one_shard(spec: &mut Spec) {
    (spec.nodes, spec.memory_servers, spec.shards) = (2, 2, 1);
    spec.expected_keys = Some(EXPECTED_KEYS);
}

fn cluster(policy: &str) -> Local {
    Local::with(|spec| {
        one_shard(spec);
        spec.add_flags(Role::Coordinator, ["--policy", policy]);
    })
}

/// The size of the first tables in a pool with room.
fn buckets_for(keys: u64, shards: u32) -> u32 {
    Geometry::wide(hotshard_control::Config::buckets_for(keys, shards)).narrowed().buckets
}

pub fn table(local: &Local, server: usize) -> Vec<Cell> {
    let buckets = buckets_for(EXPECTED_KEYS, 1);
    let read = Verb::Read { offset: FIRST_EXTENT, length: buckets * BUCKET_BYTES as u32 };
    let bytes = run(local, server, &[read]);
    Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes))
        .as_chunks()
        .0
        .to_vec()
}

/// The table and the positions of its keys, once both servers have them all.
pub fn tables_alike(local: &Local, keys: usize) -> (Vec<Cell>, Vec<usize>) {
    let (mut cells, mut used): (Vec<_>, _) = Default::default();
    eventually("the tables are alike", || {
        cells = table(local, 0);
        used = Vec::from_iter((0..cells.len()).filter(|&at| is_used(&cells[at])));
        used.len() == keys && cells == table(local, 1)
    });
    (cells, used)
}

/// The same, once the unused slots are written too.
fn table_at_rest(local: &Local, keys: usize) -> (Vec<Cell>, Vec<usize>) {
    eventually("no slot is zero", || (0..2).all(|server| !table(local, server).contains(&[0; 2])));
    tables_alike(local, keys)
}

/// Flips the given bits at each position.
pub fn flip(local: &Local, server: usize, flips: impl IntoIterator<Item = (usize, Cell)>) {
    let cells = table(local, server);
    let flipped =
        flips.into_iter().map(|(at, bits)| (at, xor(cells[at], bits).map(u128::to_le_bytes)));
    let flipped = Vec::from_iter(flipped);
    let writes = flipped.iter().map(|(at, words)| Verb::Write {
        offset: FIRST_EXTENT + (at * size_of_val(words)) as u64,
        bytes: words.as_flattened(),
    });
    run(local, server, &Vec::from_iter(writes));
}

/// Flips each bit in one used slot, and in one unused slot of a bucket that a key has.
pub fn flip_every_bit(local: &Local, server: usize, cells: &[Cell], used: &[usize]) {
    let last = BUCKET_BYTES as usize / size_of::<Cell>() - 1;
    let mut unused =
        Vec::from_iter(used.iter().map(|at| at | last).filter(|&at| !is_used(&cells[at])));
    unused.dedup();
    for positions in [used, &unused] {
        let each = (0..128 * WORDS).map(|bit| bits(&[bit]));
        flip(local, server, positions.iter().copied().zip(each));
    }
}

/// Leaves no index in any node's memory.
fn restart_nodes(local: &mut Local) {
    (0..2).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
    (0..2).for_each(|node| local.cluster.restart(Role::Node, node).unwrap());
    await_heir(local, 2);
    eventually("both nodes answer", || (0..2).all(|node| answers(local, node)));
}

fn await_heir(local: &Local, evictions: u64) {
    eventually("the shard has a steward", || {
        let status = local.cluster.status();
        status.is_ok_and(|it| it["evictions"] == evictions && it["shards_recovering"] == 0)
    });
}

/// The number of the node that has the only shard.
fn steward(local: &Local) -> usize {
    let status = local.json("status");
    let has_it =
        |node: &&serde_json::Value| node["shards_owned"] == 1 || node["shards_pooled"] == 1;
    let steward = status["node_list"].as_array().unwrap().iter().find(has_it).unwrap();
    let address = |node| local.cluster.process(Role::Node, node).address.to_string();
    (0..2).find(|&node| steward["address"] == address(node)).unwrap()
}

fn answers(local: &Local, node: usize) -> bool {
    let client = redis::Client::open(format!("redis://{}", local.redis_address(node))).unwrap();
    let read = client.get_connection().and_then(|mut it| it.get::<_, Option<Vec<u8>>>("key:0"));
    read.is_ok() || read.is_err_and(|error| error.code() == Some("DATALOSS"))
}

fn assert_serves(local: &Local, content: &Content) {
    (0..2).for_each(|node| local.assert_holds(node, content));
    let scanned = local.redis(0).scan::<Vec<u8>>().unwrap().map(Result::unwrap).collect::<Vec<_>>();
    assert_eq!(content.keys().collect::<std::collections::BTreeSet<_>>(), scanned.iter().collect());
}

#[test]
fn no_flipped_bit_in_either_table_changes_an_answer_or_stops_a_put() {
    for (policy, server) in [("static", 0), ("static", 1), ("pooled", 0), ("pooled", 1)] {
        let mut local = cluster(policy);
        let mut content = local.fill(500);
        let (cells, used) = table_at_rest(&local, content.len());
        flip_every_bit(&local, server, &cells, &used);
        assert_serves(&local, &content);
        restart_nodes(&mut local);
        assert_serves(&local, &content);

        // The steward has the buckets in memory now, so it is the swaps that meet these.
        let pairs = (0..).map(|nth| bits(&[nth * 2 % 255, nth * 2 % 255 + 1][..1 + nth / 128 % 2]));
        let flips = used.iter().copied().skip(128).zip(pairs);
        flip(&local, server, flips);
        content.values_mut().for_each(|value| value.push(b'+'));
        let () = local.redis(0).mset(&Vec::from_iter(&content)).unwrap();
        assert_serves(&local, &content);
        eventually("the keys' slots are mended", || {
            let [one, other] = [0, 1].map(|server| table(&local, server));
            used.iter().all(|&at| one[at] == other[at])
        });
        assert_eq!(local.json("status")["evictions"], 2);
    }
}

#[test]
fn zeros_in_either_table_change_no_answer_and_are_mended() {
    for (policy, server) in [("static", 0), ("static", 1), ("pooled", 0), ("pooled", 1)] {
        let mut local = cluster(policy);
        let content = local.fill(500);
        let (cells, used) = table_at_rest(&local, content.len());
        // A page, and beyond it the whole slot of each key or one half of it.
        let page = (0..512).map(|at| (at, [!0; 2]));
        let masks = [[!0; 2], [0, !0], [!0, 0]].into_iter().cycle();
        let zeroed = page.chain(used.iter().copied().filter(|&at| at >= 512).zip(masks));
        flip(
            &local,
            server,
            zeroed.map(|(at, mask)| (at, [0, 1].map(|word| cells[at][word] & mask[word]))),
        );
        assert_serves(&local, &content);
        let now = table(&local, server);
        flip(&local, server, (0..now.len()).map(|at| (at, now[at])).filter(|it| it.1 != [0; 2]));
        restart_nodes(&mut local);
        assert_serves(&local, &content);
        assert_eq!(redis::cmd("DBSIZE").query(&mut local.redis(1)), Ok(content.len()));
        let () = local.redis(0).mset(&Vec::from_iter(&content)).unwrap();
        table_at_rest(&local, content.len());
    }
}

/// The tables are so large that writing their unused slots takes a while.
#[test]
fn zeros_in_a_new_clusters_table_make_no_key_absent_while_the_other_is_away() {
    const PIECE: u64 = 4 << 20;
    for steward_dies in [false, true] {
        let mut local = Local::with(|spec| {
            one_shard(spec);
            (spec.expected_keys, spec.memory) = (Some(3_333_333), 1 << 30);
            spec.add_flags(Role::Coordinator, ["--policy", "pooled"]);
        });
        let (content, steward) = (local.fill(50), steward(&local));
        local.cluster.signal(Role::MemoryServer, 1, Signal::STOP).unwrap();
        eventually("it is down", || local.cluster.status().unwrap()["memory_servers"] == 1);
        if steward_dies {
            local.cluster.kill(Role::Node, steward).unwrap();
            await_heir(&local, 1);
        }
        let bytes = u64::from(buckets_for(3_333_333, 1)) * BUCKET_BYTES;
        for at in (0..bytes).step_by(PIECE as usize) {
            let zeros = vec![0; PIECE.min(bytes - at) as usize];
            run(&local, 0, &[Verb::Write { offset: FIRST_EXTENT + at, bytes: &zeros }]);
        }
        let keys = Vec::from_iter(content.keys());
        let answers: redis::RedisResult<Vec<Option<Vec<u8>>>> =
            local.redis(1 - steward).mget(&keys);
        assert!(answers.iter().flatten().all(Option::is_some), "a key is absent");
        local.cluster.signal(Role::MemoryServer, 1, Signal::CONT).unwrap();
        eventually("the keys are served", || {
            let values = local.redis(1 - steward).mget::<_, Vec<Vec<u8>>>(&keys);
            values.is_ok_and(|values| values.iter().eq(content.values()))
        });
    }
}

/// Each key's cell is overwritten by one that is sound in its own place: an unused neighbour's, another key's,
/// or that of the next bucket. Nothing is paused or killed, and pooled tables are read directly.
#[test]
fn misplaced_cells_in_either_table_change_no_answer_and_are_mended() {
    for (policy, server) in [("static", 0), ("static", 1), ("pooled", 0), ("pooled", 1)] {
        let mut local = cluster(policy);
        let content = local.fill(500);
        let (cells, used) = table_at_rest(&local, content.len());
        let sources: [&dyn Fn(usize) -> usize; 3] =
            [&|nth| used[nth] | (BUCKET_CELLS - 1), &|nth| used[(nth + 1) % used.len()], &|nth| {
                (used[nth] + BUCKET_CELLS) % cells.len()
            }];
        let misplace = |local: &Local, source: &dyn Fn(usize) -> usize| {
            let cells = table(local, server);
            let copy = |nth: usize| (used[nth], xor(cells[used[nth]], cells[source(nth)]));
            flip(local, server, (0..used.len()).map(copy));
        };
        for source in sources {
            misplace(&local, source);
            assert_serves(&local, &content);
            // Damage in the second table is found only by those who write there.
            let () = local.redis(0).mset(&Vec::from_iter(&content)).unwrap();
            eventually("the table is mended", || table(&local, 0) == table(&local, 1));
        }
        misplace(&local, sources[0]);
        restart_nodes(&mut local);
        assert_serves(&local, &content);
    }
}

#[test]
fn a_misplaced_cell_in_the_only_table_within_reach_is_refused_until_the_other_is_back() {
    for (damaged, away) in [(0, 1), (1, 0)] {
        let mut local = cluster("pooled");
        let () = local.redis(0).set("budget", 1000).unwrap();
        let (cells, used) = table_at_rest(&local, 1);
        local.cluster.signal(Role::MemoryServer, away, Signal::STOP).unwrap();
        (0..2).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
        local.cluster.restart(Role::Node, 0).unwrap();
        flip(&local, damaged, [(used[0], xor(cells[used[0]], cells[used[0] + 1]))]);
        await_heir(&local, 2);
        let client = redis::Client::open(format!("redis://{}", local.redis_address(0))).unwrap();
        let read = || client.get_connection()?.get::<_, Option<u32>>("budget");
        eventually("the server is needed", || {
            assert_ne!(read(), Ok(None));
            problems(&local).contains("may hold the only good replica")
        });
        local.cluster.signal(Role::MemoryServer, away, Signal::CONT).unwrap();
        eventually("the key is served", || {
            read().inspect(|it| assert_eq!(*it, Some(1000))).is_ok()
        });
    }
}

/// Flipped bits in the version make a slot look newer than a change.
#[test]
fn a_slot_that_looks_newer_than_a_change_is_mended_unasked() {
    let local = cluster("static");
    let () = local.redis(0).set("budget", 1000).unwrap();
    let used = table_at_rest(&local, 1).1;
    for (server, flipped) in
        [(0, &[110][..]), (1, &[110]), (0, &[85, 100, 110]), (1, &[85, 100, 110])]
    {
        flip(&local, server, [(used[0], bits(flipped))]);
        let () = local.redis(0).set("budget", server).unwrap();
        table_at_rest(&local, 1);
    }
    assert_eq!(local.redis(1).get("budget"), Ok(1));
}

#[test]
fn a_flipped_bit_is_put_right_in_the_only_table_within_reach() {
    let mut local = cluster("static");
    let content = local.fill(500);
    let (cells, used) = table_at_rest(&local, content.len());
    flip_every_bit(&local, 0, &cells, &used);
    // The shard goes to the other node by a hand-over, which needs no second server.
    let steward = steward(&local);
    local.cluster.kill(Role::MemoryServer, 1).unwrap();
    eventually("it is down", || local.cluster.status().unwrap()["memory_servers"] == 1);
    local.cluster.signal(Role::Node, steward, Signal::TERM).unwrap();
    assert!(local.cluster.wait_exit(Role::Node, steward, PATIENCE).is_some());
    eventually("the other node answers", || answers(&local, 1 - steward));
    local.assert_holds(1 - steward, &content);
    eventually("the table is mended", || table(&local, 0) == cells);
}

#[test]
fn a_slot_that_is_ruined_in_both_tables_is_lost_until_that_is_accepted() {
    for policy in ["static", "pooled"] {
        let mut local = cluster(policy);
        let () = local.redis(0).set("ruined", 1000).unwrap();
        let position = table_at_rest(&local, 1).1[0];
        let content = local.fill(500);
        table_at_rest(&local, 1 + content.len());
        (0..2).for_each(|server| flip(&local, server, [(position, [0xFF_FFFF, 0])]));
        restart_nodes(&mut local);

        let is_lost = |local: &Local, line: &[&str]| {
            let reply = redis::cmd(line[0]).arg(&line[1..]).exec(&mut local.redis(1));
            assert_eq!(reply.unwrap_err().code(), Some("DATALOSS"), "{line:?}");
        };
        is_lost(&local, &["GET", "ruined"]);
        is_lost(&local, &["INCR", "ruined"]);
        is_lost(&local, &["DBSIZE"]);
        let others: Vec<Vec<u8>> = local.redis(0).mget(Vec::from_iter(content.keys())).unwrap();
        assert!(others.iter().eq(content.values()));
        eventually("it is a problem", || problems(&local).contains("1 shards have a slot"));
        outlast_the_leader(&mut local, "1 shards have a slot");
        is_lost(&local, &["GET", "ruined"]);

        assert_eq!(local.json("accept-loss")["were_lost"], 1);
        assert_serves(&local, &content);
        assert_eq!(local.redis(1).incr("ruined", 1), Ok(1));
        assert!(!problems(&local).contains("slot"));
    }
}

/// Far more slots are unreadable than a steward keeps track of, and the pool is written over meanwhile.
#[test]
fn a_table_that_only_an_absent_server_has_stops_no_put_to_another_shard() {
    let mut local = Local::with(|spec| {
        (spec.nodes, spec.memory_servers, spec.shards) = (1, 4, 2);
        (spec.memory, spec.segment_bytes, spec.expected_keys) = (128 << 20, 4 << 20, Some(20_000));
        spec.add_flags(Role::Coordinator, ["--policy", "pooled"]);
    });
    let client = redis::Client::open(format!("redis://{}", local.redis_address(0))).unwrap();
    let put = |key: &[u8], value: &[u8]| client.get_connection()?.set::<_, _, ()>(key, value);
    let get = |key: &[u8]| client.get_connection()?.get::<_, Option<Vec<u8>>>(key);
    let mut content = local.fill(1);
    let length = buckets_for(20_000, 2) * BUCKET_BYTES as u32;
    let has_key = |&server: &usize| {
        let table = run(&local, server, &[Verb::Read { offset: FIRST_EXTENT, length }]);
        table.chunks(size_of::<Cell>()).any(|cell| cell[..4] != [0; 4])
    };
    // A put is answered before its slot is in the tables.
    let mut holders = Vec::new();
    eventually("two tables have the key", || {
        holders = Vec::from_iter((0..4).filter(has_key));
        holders.len() == 2
    });
    let (damaged, away) = (holders[0], holders[1]);
    for nth in 0..80 {
        let (key, value) = (format!("large:{nth}").into_bytes(), vec![0; 300_000]);
        eventually("a put is stored", || put(&key, &value).is_ok());
        content.insert(key, value);
    }
    local.cluster.kill(Role::Node, 0).unwrap();
    local.cluster.signal(Role::MemoryServer, away, Signal::STOP).unwrap();
    run(&local, damaged, &[Verb::Write { offset: FIRST_EXTENT, bytes: &vec![0; length as usize] }]);
    local.cluster.restart(Role::Node, 0).unwrap();
    await_heir(&local, 1);

    let mut served = Vec::new();
    eventually("the other shard is served", || {
        served = std::thread::scope(|scope| {
            let ask = |key: Vec<u8>| scope.spawn(move || get(&key).is_ok().then_some(key));
            let asked = Vec::from_iter(content.keys().cloned().map(ask));
            asked.into_iter().filter_map(|it| it.join().unwrap()).collect()
        });
        served.len() >= 20
    });
    assert!(served.len() < content.len());
    for (nth, key) in served[..20].iter().cycle().take(1500).enumerate() {
        content.insert(key.clone(), vec![nth as u8; 300_000]);
        eventually("a put is stored", || put(key, &content[key]).is_ok());
    }
    local.cluster.signal(Role::MemoryServer, away, Signal::CONT).unwrap();
    for (key, value) in &content {
        let is_right = |read: &Option<Vec<u8>>| assert!(read.as_ref() == Some(value));
        eventually("a key is read", || get(key).inspect(is_right).is_ok());
    }
}

/// The pool is written over several times while the slot cannot be read, so its record must be spared.
#[test]
fn a_slot_that_only_an_absent_server_has_costs_no_other_key_and_no_put() {
    for returns in [true, false] {
        let mut local = Local::with(|spec| {
            one_shard(spec);
            (spec.memory_servers, spec.memory, spec.segment_bytes) = (4, 128 << 20, 4 << 20);
            spec.add_flags(Role::Coordinator, ["--policy", "pooled"]);
        });
        let () = local.redis(0).set("wiped", 1000).unwrap();
        let mut holders = Vec::new();
        let key_at = |server| {
            let cells = table(&local, server);
            cells
                .iter()
                .position(is_used)
                .filter(|_| !cells.contains(&[0; 2]))
                .map(|at| (server, at, cells[at]))
        };
        eventually("two tables have the key", || {
            holders = Vec::from_iter((0..4).filter_map(key_at));
            holders.len() == 2
        });
        let mut content = local.fill(500);
        // These seal the record's segment, which would else be kept as a part of the stale table's log.
        for nth in 0..40 {
            let (key, value) = (format!("large:{nth}").into_bytes(), vec![0; 300_000]);
            eventually("a put is stored", || local.redis(0).set::<_, _, ()>(&key, &value).is_ok());
            content.insert(key, value);
        }
        let (node, (damaged, at, cell), away) = (0, holders[0], holders[1].0);
        // No node has the slot in memory when the damage comes, nor can it ask the other table.
        (0..2).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
        local.cluster.signal(Role::MemoryServer, away, Signal::STOP).unwrap();
        flip(&local, damaged, [(at, cell)]);
        local.cluster.restart(Role::Node, node).unwrap();
        await_heir(&local, 2);

        let client = redis::Client::open(format!("redis://{}", local.redis_address(node))).unwrap();
        let put = |key: &[u8], value: &[u8]| client.get_connection()?.set::<_, _, ()>(key, value);
        let get = |key: &[u8]| client.get_connection()?.get::<_, Option<Vec<u8>>>(key);
        for round in 0..30 {
            for (key, value) in content.iter_mut().filter(|(key, _)| key.starts_with(b"large")) {
                *value = vec![round; 300_000];
                eventually("a put is stored", || put(key, value).is_ok());
            }
        }
        for (key, value) in &content {
            eventually("a key is read", || get(key).is_ok_and(|it| it.unwrap() == *value));
        }
        assert_eq!(get(b"wiped").unwrap_err().code(), Some("TRYAGAIN"));
        assert_eq!(put(b"wiped", b"1").unwrap_err().code(), Some("TRYAGAIN"));
        assert!(problems(&local).contains("may hold the only good replica"));

        if returns {
            local.cluster.signal(Role::MemoryServer, away, Signal::CONT).unwrap();
            content.insert(b"wiped".to_vec(), b"1000".to_vec());
        } else {
            local.json("accept-loss --give-up-down-servers");
        }
        eventually("the key is answered", || {
            let read = get(b"wiped");
            read.inspect(|read| assert_eq!(read.as_ref(), content.get(&b"wiped"[..]))).is_ok()
        });
        eventually("all is repaired", || local.json("status")["under_replicated"] == 0);
        local.assert_holds(node, &content);
        assert_eq!(redis::cmd("DBSIZE").query(&mut local.redis(node)), Ok(content.len()));
    }
}

/// While both servers are down, either may hold the only good slot for all that the map knows.
#[test]
fn losing_the_server_with_the_damaged_slot_loses_nothing() {
    let mut local = cluster("pooled");
    let content = local.fill(1);
    let (cells, used) = table_at_rest(&local, 1);
    (0..2).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
    local.cluster.signal(Role::MemoryServer, 1, Signal::STOP).unwrap();
    flip(&local, 0, [(used[0], cells[used[0]])]);
    local.cluster.restart(Role::Node, 0).unwrap();
    await_heir(&local, 2);
    let needed = |local: &Local| problems(local).matches("may hold the only good replica").count();
    eventually("the slot is awaited", || !answers(&local, 0) && needed(&local) == 1);
    local.cluster.kill(Role::MemoryServer, 0).unwrap();
    eventually("both servers are needed", || needed(&local) == 2);

    local.cluster.restart(Role::MemoryServer, 0).unwrap();
    eventually("the damaged one is gone", || needed(&local) == 1);
    assert!(!problems(&local).contains("no good replica"));
    local.cluster.signal(Role::MemoryServer, 1, Signal::CONT).unwrap();
    eventually("all is repaired", || local.json("status")["healthy"] == true);
    local.assert_holds(0, &content);
    assert_eq!(redis::cmd("HS.INCRBY").arg(("new", 1, "id")).query(&mut local.redis(0)), Ok(1));
    assert_eq!(local.json("accept-loss")["were_lost"], 0);
}

/// Of a lone log at rest, by offset: those of its spares, and those that name its newest batch.
fn footers_of_open_segments(
    local: &Local,
    server: usize,
    region_bytes: u64,
    segment_bytes: u64,
) -> Vec<(u64, Vec<u8>)> {
    // Segments take the highest blocks of a region, and tables the lowest.
    let blocks = (region_bytes - FIRST_EXTENT) / segment_bytes;
    let ends = (blocks / 2..=blocks).map(|nth| FIRST_EXTENT + nth * segment_bytes);
    let read = |offset| run(local, server, &[Verb::Read { offset, length: FOOTER as u32 }]);
    let mut footers = Vec::from_iter(ends.map(|end| end - FOOTER as u64).map(|at| (at, read(at))));
    let next = |footer: &[u8]| u64::from_le_bytes(footer.as_chunks().0[2]);
    let newest = footers.iter().map(|(_, footer)| next(footer)).max().unwrap();
    footers.retain(|(_, footer)| [0, newest].contains(&next(footer)));
    footers
}

/// The server that answers shows blank segments, and the cleaner is after them for their missing replicas.
#[test]
fn a_wiped_server_does_not_get_the_records_on_an_absent_one_freed() {
    let mut local = Local::with(|spec| {
        one_shard(spec);
        (spec.memory_servers, spec.memory, spec.segment_bytes) = (3, 256 << 20, 4 << 20);
        spec.add_flags(Role::Coordinator, ["--policy", "pooled"]);
    });
    let () = local.redis(0).set("first", 1).unwrap();
    let content =
        Content::from_iter((0..200).map(|nth| (format!("key:{nth}").into(), vec![nth; 200_000])));
    for (key, value) in &content {
        eventually("a put is stored", || local.redis(0).set::<_, _, ()>(key, value).is_ok());
    }
    let bytes = read_region(&local, 0).len() as u64;
    // If a server is late for some seconds, its table goes to the third, and not to the start of that.
    let mut pair = None;
    eventually("the tables are written", || {
        let status = local.json("status");
        let holders = Vec::from_iter((0..3).filter(|&server| {
            let address = local.cluster.process(Role::MemoryServer, server).address.to_string();
            let mut servers = status["server_list"].as_array().unwrap().iter();
            servers.any(|it| it["address"] == address && it["tables"] == 1)
        }));
        let [one, other] = holders[..] else { return false };
        let keys = |server| table(&local, server).into_iter().filter(is_used).count();
        pair = [(one, other), (other, one)].into_iter().find(|it| keys(it.1) == 1 + content.len());
        status["healthy"] == true && pair.is_some()
    });
    let (wiped, away) = pair.unwrap();
    // The log notes within 20 ms that it has come to rest.
    std::thread::sleep(std::time::Duration::from_secs(2));
    (0..2).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
    local.cluster.signal(Role::MemoryServer, away, Signal::STOP).unwrap();
    // Without these the recovery would wait for the other server, and nothing would be cleaned.
    let footers = footers_of_open_segments(&local, wiped, bytes, 4 << 20);
    for offset in (FIRST_EXTENT..bytes).step_by(4 << 20) {
        let zeros = vec![0; (bytes - offset).min(4 << 20) as usize];
        run(&local, wiped, &[Verb::Write { offset, bytes: &zeros }]);
    }
    for (offset, footer) in footers {
        run(&local, wiped, &[Verb::Write { offset, bytes: &footer }]);
    }
    local.cluster.restart(Role::Node, 0).unwrap();
    await_heir(&local, 2);
    // Repairs begin when a server has been down for some seconds.
    std::thread::sleep(std::time::Duration::from_secs(12));
    local.cluster.signal(Role::MemoryServer, away, Signal::CONT).unwrap();
    let client = redis::Client::open(format!("redis://{}", local.redis_address(0))).unwrap();
    for (key, value) in &content {
        eventually("the key is back", || {
            let read = client.get_connection().and_then(|mut it| it.get::<_, Vec<u8>>(key));
            assert_ne!(read.as_ref().err().and_then(|it| it.code()), Some("DATALOSS"));
            read.is_ok_and(|read| read == *value)
        });
    }
}

/// An owner answers from its memory, and another steward from the first table, so neither meets it all.
#[test]
fn damage_that_only_lookups_meet_is_mended() {
    for policy in ["static", "pooled"] {
        let local = cluster(policy);
        let content = local.fill(500);
        let (cells, used) = table_at_rest(&local, content.len());
        let tuning = Tuning { route: Route::Table, ..Tuning::default() };
        let config = Config {
            no_shards: true,
            tuning,
            ..Config::new(local.cluster.manifest().coordinators())
        };
        // Nodes in neighbouring seats read different tables.
        let readers = [(); 2].map(|()| Store::join(config.clone()).unwrap());
        flip(&local, 1, used.iter().map(|&at| (at, cells[at])));
        eventually("the table is mended", || {
            readers.iter().for_each(|it| _ = it.get_many(content.keys(), REQUEST_LIMIT).wait());
            table(&local, 1) == cells
        });
    }
}
