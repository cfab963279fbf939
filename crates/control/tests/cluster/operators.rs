//! Operators' requests.

use hotshard_control::{Config, LinkId, Progress, Refusal, Request};
use hotshard_format::ids::{Incarnation, ServerId, ShardId};
use hotshard_map::{Bequest, BequestKind, Placement, Proposal, Shard, ToCoordinator};

use crate::model::{Cluster, Node, Server, Shape, ms};

pub fn ask(cluster: &mut Cluster, request: Request) -> Result<Progress, Refusal> {
    let now = cluster.now;
    cluster.control().request(request, now)
}

#[track_caller]
fn complete(cluster: &mut Cluster, request: Request, limit: u64) {
    cluster.within(ms(limit), |c| ask(c, request.clone()).unwrap() == Progress::Done);
}

/// The first answer to `add` that is no call to wait.
pub fn add(cluster: &mut Cluster, address: &str) -> Result<Progress, Refusal> {
    let mut answer = Ok(Progress::Done);
    cluster.within(ms(500), |c| {
        answer = ask(c, Request::AddServer(address.to_owned()));
        !matches!(answer, Ok(Progress::Pending(_)))
    });
    answer
}

#[test]
fn a_drained_node_leaves_without_a_recovery_of_any_shard() {
    let mut cluster = Cluster::formed(&Shape::default());
    for nth in 0..3 {
        let id = cluster.nodes[nth].id.unwrap();
        complete(&mut cluster, Request::DrainNode(id), 500);
        assert_eq!(cluster.status().shards_recovering, 0);
    }
    let last = Request::DrainNode(cluster.nodes[3].id.unwrap());
    assert_eq!(ask(&mut cluster, last), Err(Refusal::LastNode));
    assert_eq!(ask(&mut cluster, Request::DrainNode(Incarnation(99))), Err(Refusal::Unknown));
    assert_eq!((cluster.status().evictions, cluster.status().shards_owned), (0, 64));
}

#[test]
fn a_server_is_added_and_another_drained_and_restarted() {
    let mut cluster = Cluster::formed(&Shape { servers: 2, ..Shape::default() });
    cluster.load(50);
    assert_eq!(ask(&mut cluster, Request::DrainServer(ServerId(1))), Err(Refusal::NoRoom));
    let new =
        Server { address: "new".to_owned(), incarnation: 9, ..cluster.world.servers[0].clone() };
    cluster.world.servers.push(new);
    complete(&mut cluster, Request::AddServer("new".to_owned()), 500);
    complete(&mut cluster, Request::DrainServer(ServerId(1)), 10_000);
    cluster.run(ms(2000));
    assert!(cluster.status().healthy && cluster.status().memory_servers == 2);
    cluster.world.records.assert_none_freed(cluster.map());

    let again = add(&mut cluster, "server-0");
    assert!(matches!(again, Err(Refusal::Unusable(_))), "{again:?}");
    cluster.world.servers[0].incarnation += 100;
    cluster.within(ms(500), |c| c.status().memory_servers == 3);
}

#[test]
fn add_calls_off_a_drain_that_an_operator_still_waits_for() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(50);
    let finish = Request::FinishDrain(ServerId(1));
    complete(&mut cluster, Request::BeginDrain(ServerId(1)), 10_000);
    cluster.within(ms(500), |c| {
        _ = ask(c, finish.clone());
        ask(c, Request::AddServer("server-0".into())) == Ok(Progress::Done)
    });
    cluster.within(ms(2000), |c| ask(c, finish.clone()) == Err(Refusal::CalledOff));
    cluster.run(ms(10_000));
    assert!(!cluster.map().servers[&ServerId(1)].draining);
    complete(&mut cluster, Request::BeginDrain(ServerId(1)), 10_000);
    complete(&mut cluster, finish, 10_000);
}

/// The replaced coordinators may still count on it, and a smaller pool has a smaller majority.
#[test]
fn a_drain_that_began_before_a_fork_does_not_end_in_it() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(50);
    cluster.within(ms(10_000), |c| {
        ask(c, Request::DrainServer(ServerId(1))) == Ok(Progress::Pending(0))
            && c.map().servers[&ServerId(1)].draining
    });
    cluster.coordinators.iter_mut().for_each(|it| it.control.set_forked(true));
    cluster.world.servers[0].answers = false;
    cluster.elect(1);
    cluster.run(ms(10_000));
    assert!(cluster.map().servers.contains_key(&ServerId(1)));
    cluster.coordinators.iter_mut().for_each(|it| it.control.set_forked(false));
    complete(&mut cluster, Request::DrainServer(ServerId(1)), 10_000);
}

#[test]
fn removing_a_server_loses_no_last_replica_unasked_and_outlasts_an_election() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(50);
    let remove =
        |nth, lose_data| Request::RemoveServer { address: format!("server-{nth}"), lose_data };
    complete(&mut cluster, remove(0, false), 100);
    assert!(matches!(ask(&mut cluster, remove(1, false)), Err(Refusal::LastReplicas(_))));
    assert_eq!(ask(&mut cluster, remove(7, true)), Err(Refusal::Unknown));
    cluster.world.servers[0].incarnation += 100;
    cluster.elect(1);
    cluster.run(ms(10_000));
    assert!(cluster.status().healthy && cluster.status().memory_servers == 2);
    let now = cluster.now;
    assert_eq!(
        cluster.coordinators[0].control.request(remove(1, true), now),
        Err(Refusal::NotLeader)
    );
}

#[test]
fn bad_settings_are_named() {
    assert_eq!(Config::default().check(), Ok(()));
    let error = Config { shards: 0, ..Config::default() }.check().unwrap_err();
    assert_eq!(error.to_string(), "shards must be from 1 to 1048576, but is 0");
    let mut cluster = Cluster::new(&Shape { buckets: 1 << 20, ..Shape::default() });
    cluster.run(ms(1000));
    assert!(cluster.status().problems[0].starts_with("the pool is too small"));
}

/// For each server, its primaries and all its tables.
fn tables(cluster: &Cluster) -> Vec<(usize, usize)> {
    let map = cluster.map();
    let count = |id, replicas| {
        let on = |row: &&Shard| row.tables.replicas.iter().take(replicas).any(|c| c.server == id);
        map.shards.iter().filter(on).count()
    };
    map.servers.keys().map(|&id| (count(id, 1), count(id, 2))).collect()
}

#[test]
fn an_added_server_gets_its_share_of_tables_and_then_nothing_moves() {
    for servers in [2, 3, 7] {
        let mut cluster = Cluster::formed(&Shape { servers, shards: 512, ..Shape::default() });
        let epochs = |c: &Cluster| c.map().shards.iter().map(|row| row.epoch.0).sum::<u64>();
        let formed = epochs(&cluster);
        cluster.run(ms(5000));
        assert_eq!(epochs(&cluster), formed);

        let address = "new".to_owned();
        let new = Server { address, incarnation: 9, ..cluster.world.servers[0].clone() };
        cluster.world.servers.push(new);
        complete(&mut cluster, Request::AddServer("new".to_owned()), 500);
        cluster.run(ms(15_000));
        let (share, spread) = (512 / (servers + 1), tables(&cluster));
        let near = |count: usize, share: usize| count.abs_diff(share) <= share / 5;
        assert!(spread.iter().all(|it| near(it.0, share) && near(it.1, 2 * share)), "{spread:?}");

        let settled = epochs(&cluster);
        assert!(settled - formed <= 3 * share as u64, "{} rebuilds", settled - formed);
        cluster.run(ms(10_000));
        assert_eq!((epochs(&cluster), cluster.status().moves), (settled, 0));
    }
}

#[test]
fn a_drain_ends_when_writes_come_to_need_the_server() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(50);
    cluster.world.servers[1].answers = false;
    let drain = Request::DrainServer(ServerId(1));
    cluster.within(ms(2000), |c| {
        ask(c, drain.clone()).is_ok() && c.map().servers[&ServerId(1)].draining
    });
    cluster.within(ms(2000), |c| ask(c, drain.clone()) == Err(Refusal::NoRoom));
    cluster.within(ms(100), |c| !c.map().servers[&ServerId(1)].draining);
}

#[test]
fn a_drain_is_not_done_when_its_server_restarts() {
    let mut cluster = Cluster::formed(&Shape { servers: 4, ..Shape::default() });
    cluster.load(50);
    let drain = Request::DrainServer(ServerId(1));
    cluster.within(ms(2000), |c| {
        ask(c, drain.clone()).is_ok() && c.map().servers[&ServerId(1)].draining
    });
    cluster.nodes.iter_mut().for_each(|node| node.running = false);
    cluster.world.servers[0].incarnation += 100;
    cluster.within(ms(5000), |c| !c.map().servers.contains_key(&ServerId(1)));
    cluster.elect(1);
    assert_eq!(ask(&mut cluster, drain), Err(Refusal::ServerLost));
}

#[test]
fn a_drain_is_not_done_when_its_node_is_evicted() {
    let mut cluster = Cluster::formed(&Shape::default());
    let drain = Request::DrainNode(cluster.nodes[0].id.unwrap());
    cluster.nodes[0].running = false;
    cluster.within(ms(3000), |c| !matches!(ask(c, drain.clone()), Ok(Progress::Pending(_))));
    assert_eq!(ask(&mut cluster, drain), Err(Refusal::NodeEvicted));
}

/// Stops two of three servers. Returns the shards that had both tables there, with their stewards.
fn stop_two_servers(cluster: &mut Cluster) -> Vec<(usize, Incarnation)> {
    cluster.world.servers[..2].iter_mut().for_each(|server| server.answers = false);
    cluster.within(ms(5000), |c| c.status().memory_servers == 1);
    let map = cluster.map();
    let rows = map.shards.iter().enumerate();
    let cut_off =
        rows.filter(|(_, row)| row.tables.replicas.iter().all(|it| !map.servers[&it.server].up));
    cut_off.map(|(at, row)| (at, row.placement.steward)).collect()
}

#[track_caller]
fn assert_unmoved(cluster: &mut Cluster, shards: &[(usize, Incarnation)]) {
    cluster.run(ms(15_000));
    let now = shards.iter().map(|(at, _)| (*at, cluster.map().shards[*at].placement.steward));
    assert_eq!(Vec::from_iter(now), shards, "a shard with no table has moved");
}

#[test]
fn a_node_with_a_last_index_that_nobody_has_the_memory_for_is_not_drained() {
    let mut cluster = Cluster::formed(&Shape { nodes: 1, ..Shape::default() });
    cluster.nodes.push(Node::new(1, 1));
    cluster.within(ms(2000), |c| c.map().members.len() == 2);
    let shards = stop_two_servers(&mut cluster);
    cluster.run(ms(200));
    let drain = Request::DrainNode(shards[0].1);
    assert!(matches!(ask(&mut cluster, drain.clone()), Err(Refusal::LastIndexes(_))));
    for address in ["server-0", "server-1"].map(String::from) {
        complete(&mut cluster, Request::RemoveServer { address, lose_data: true }, 1000);
    }
    assert!(matches!(ask(&mut cluster, drain.clone()), Err(Refusal::LastIndexes(_))));
    // Nor does a signal move them, and whoever asks is told why.
    let (signal, now) = (ToCoordinator::Propose(shards[0].1, vec![Proposal::Drain]), cluster.now);
    cluster.control().received(LinkId(0), signal, now);
    assert_unmoved(&mut cluster, &shards);
    assert!(matches!(ask(&mut cluster, drain.clone()), Err(Refusal::LastIndexes(_))));
    cluster.world.servers[0].incarnation += 100;
    cluster.world.servers[0].answers = true;
    complete(&mut cluster, Request::AddServer("server-0".into()), 5000);
    cluster.within(ms(20_000), |c| ask(c, drain.clone()) == Ok(Progress::Done));
}

#[test]
fn a_drain_says_that_writes_hold_a_last_index_up() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.nodes.iter_mut().for_each(|node| node.has_open_writes = true);
    let drain = Request::DrainNode(stop_two_servers(&mut cluster)[0].1);
    cluster.run(ms(200));
    assert!(matches!(ask(&mut cluster, drain.clone()), Err(Refusal::OpenWrites(_))));
    cluster.world.servers[0].answers = true;
    cluster.within(ms(20_000), |c| ask(c, drain.clone()) == Ok(Progress::Done));
}

#[test]
fn advice_from_before_a_loss_moves_no_last_index() {
    let mut cluster = Cluster::formed(&Shape::default());
    let shards = stop_two_servers(&mut cluster);
    let (id, now) = (shards[0].1, cluster.now);
    let nth = cluster.nodes.iter().position(|node| node.id == Some(id)).unwrap();
    let (shard, epoch) = (ShardId(shards[0].0 as _), cluster.map().shards[shards[0].0].epoch);
    let steward = cluster.nodes[(nth + 1) % 4].id.unwrap();
    let placement = Placement { steward, owned: true };
    let proposals = vec![Proposal::EndEpoch {
        shard,
        epoch,
        placement,
        adopt: None,
        sees_table: None,
        start: 0,
        fed: Default::default(),
    }];
    cluster.control().received(LinkId(nth as _), ToCoordinator::Propose(id, proposals), now);
    assert_unmoved(&mut cluster, &shards);
    assert!(cluster.map().shards[shard.index()].epoch > epoch);
}

#[test]
fn a_drain_that_is_asked_for_as_two_servers_die_keeps_the_last_indexes() {
    let mut cluster = Cluster::formed(&Shape::default());
    let shards = stop_two_servers(&mut cluster);
    let (id, now) = (shards[0].1, cluster.now);
    let nth = cluster.nodes.iter().position(|node| node.id == Some(id)).unwrap();
    // What a request that was granted just before the loss commits.
    let drain = ToCoordinator::Propose(id, vec![Proposal::Drain]);
    cluster.control().received(LinkId(nth as _), drain, now);
    cluster.nodes.iter_mut().for_each(|node| node.loads_nothing = true);
    cluster.run(ms(15_000));
    let (own, others): (Vec<_>, Vec<_>) = shards.iter().partition(|(_, steward)| *steward == id);
    assert_unmoved(&mut cluster, &others);
    for &(at, _) in &own {
        let sole = Bequest { giver: id, kind: BequestKind::Sole };
        assert_eq!(cluster.map().bequest(ShardId(at as _)), Some(sole), "a last index was let go");
    }
    let left = ask(&mut cluster, Request::DrainNode(id));
    assert!(matches!(left, Ok(Progress::Pending(left)) if left >= own.len() as u64), "{left:?}");

    // An heir that leaves before it has the index keeps the shard.
    let heirs = own.iter().map(|&(at, _)| (at, cluster.map().shards[at].placement.steward));
    let heirs = Vec::from_iter(heirs);
    assert!(ask(&mut cluster, Request::DrainNode(heirs[0].1)).is_ok());
    assert_unmoved(&mut cluster, &heirs);

    cluster.nodes.iter_mut().for_each(|node| node.loads_nothing = false);
    cluster.within(ms(5000), |c| ask(c, Request::DrainNode(id)) == Ok(Progress::Done));
}

#[test]
fn a_new_node_is_given_no_shard_whose_index_it_cannot_load() {
    let mut cluster = Cluster::formed(&Shape { nodes: 1, ..Shape::default() });
    let shards = stop_two_servers(&mut cluster);
    let budget = cluster.map().members[&shards[0].1].applicant.index_budget;
    cluster.nodes.push(Node::new(1, budget));
    assert_unmoved(&mut cluster, &shards);
    assert!(cluster.status().moves > 0);
}

/// The first answer to `accept-loss` that is no call to wait a moment.
pub fn accept_loss(cluster: &mut Cluster, give_up_servers: bool) -> Result<Progress, Refusal> {
    let (began, mut answer) = (cluster.now.moment, Ok(Progress::Done));
    cluster.within(ms(5000), |c| {
        let waited = c.now.moment - began;
        answer = ask(c, Request::AcceptLoss { give_up_servers, waited });
        !matches!(answer, Err(Refusal::Unconfirmed(_)))
    });
    answer
}

#[test]
fn nothing_is_lost_only_if_the_servers_have_answered_since_the_question() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(50);
    assert_eq!(accept_loss(&mut cluster, false), Ok(Progress::Done));
    cluster.step();
    cluster.nodes.iter_mut().for_each(|node| node.running = false);
    cluster.world.servers.iter_mut().for_each(|server| server.incarnation += 100);
    assert!(matches!(accept_loss(&mut cluster, false), Err(Refusal::MayReturn(_))));
    cluster.within(ms(10_000), |c| c.status().lost > 0 && c.status().memory_servers == 3);
    assert_eq!(accept_loss(&mut cluster, false), Err(Refusal::NoSteward));
}

#[test]
fn down_servers_are_given_up_though_a_node_died_with_them() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(50);
    cluster.nodes.iter_mut().for_each(|node| node.running = false);
    cluster.world.servers.iter_mut().for_each(|server| server.answers = false);
    cluster.run(ms(3000));
    assert!(matches!(accept_loss(&mut cluster, false), Err(Refusal::MayReturn(_))));
    assert!(matches!(accept_loss(&mut cluster, true), Ok(Progress::Pending(_))));
    cluster.within(ms(100), |c| c.map().servers.is_empty());
}

#[test]
fn an_add_of_a_server_that_is_in_the_map_waits_until_it_is_up() {
    let mut cluster = Cluster::formed(&Shape::default());
    let add = || Request::AddServer("server-0".into());
    assert_eq!(ask(&mut cluster, add()), Ok(Progress::Done));
    cluster.world.servers[0].answers = false;
    cluster.run(ms(4000));
    assert_eq!(ask(&mut cluster, add()), Ok(Progress::Pending(0)));
    cluster.world.servers[0].answers = true;
    complete(&mut cluster, add(), 2000);
    assert_eq!(cluster.status().memory_servers, 3);
}

#[test]
fn an_add_right_after_a_restart_is_not_refused_for_what_ran_there_before() {
    let mut cluster = Cluster::formed(&Shape::default());
    complete(&mut cluster, Request::DrainServer(ServerId(1)), 10_000);
    cluster.run(ms(2000));
    cluster.world.servers[0].incarnation += 100;
    complete(&mut cluster, Request::AddServer("server-0".into()), 1000);
}

#[test]
fn an_add_that_failed_leaves_nothing_behind() {
    let mut cluster = Cluster::new(&Shape::default());
    cluster.nodes.iter_mut().for_each(|node| node.running = false);
    cluster.run(ms(1000));
    for _ in 0..50 {
        assert_eq!(ask(&mut cluster, Request::AddServer("typo".into())), Ok(Progress::Pending(0)));
        cluster.run(ms(20));
    }
    cluster.nodes.iter_mut().for_each(|node| node.running = true);
    cluster.within(ms(5000), |c| c.status().healthy);

    cluster.run(ms(1000));
    let later =
        Server { address: "typo".into(), incarnation: 9, ..cluster.world.servers[0].clone() };
    cluster.world.servers.push(later);
    cluster.run(ms(5000));
    assert_eq!(cluster.status().memory_servers, 3);
    complete(&mut cluster, Request::AddServer("typo".into()), 500);
}

#[test]
fn nodes_that_come_and_go_while_no_steward_runs_leave_it_a_seat() {
    let mut cluster = Cluster::formed(&Shape { nodes: 1, ..Shape::default() });
    cluster.nodes[0].running = false;
    cluster.nodes.extend((1..=40).map(|nth| Node::new(nth, 0)));
    for life in 1..=14 {
        cluster.run(ms(2000));
        for nth in 1..=40 {
            cluster.nodes[nth] = Node::new(nth, 0);
            cluster.nodes[nth].applicant.as_mut().unwrap().nonce += 1000 * life;
        }
    }
    cluster.run(ms(2000));
    cluster.nodes[0].running = true;
    cluster.within(ms(5000), |c| c.status().healthy && c.status().nodes == 41);
}

#[test]
fn a_drain_that_nobody_waits_for_ends_when_writes_come_to_need_the_server() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(40);
    let is_draining = |c: &mut Cluster| c.map().servers[&ServerId(1)].draining;
    cluster
        .within(ms(2000), |c| ask(c, Request::DrainServer(ServerId(1))).is_ok() && is_draining(c));
    cluster.world.servers[1].answers = false;
    cluster.within(ms(2000), |c| !is_draining(c));
    cluster.world.records.put_rate = 50.0;
    cluster.within(ms(2000), |c| c.world.records.puts > 20);
}

/// A pool that holds as much as `status` says it could without one server.
fn at_the_limit(servers: usize) -> Cluster {
    let shape = Shape { servers, segments_per_server: 64, ..Shape::default() };
    let is_within = |segments| {
        let mut cluster = Cluster::formed(&shape);
        cluster.load(segments);
        // The model's nodes do not say how their data grows, so only the next survey shows it all.
        cluster.world.records.put_rate = 1.0;
        cluster.run(ms(32_000));
        (cluster.status().room_after_loss_bytes >= Some(0)).then_some(cluster)
    };
    (1..=22 * (servers as u64 - 1)).rev().find_map(is_within).expect("something fits")
}

#[test]
fn a_drain_that_status_has_the_room_for_ends() {
    let mut cluster = at_the_limit(4);
    complete(&mut cluster, Request::DrainServer(ServerId(1)), 20_000);
}

#[test]
fn puts_go_on_after_a_loss_that_status_has_the_room_for() {
    let mut cluster = at_the_limit(3);
    cluster.world.records.put_rate = 50.0;
    cluster.world.servers[0].answers = false;
    cluster.run(ms(30_000));
    assert_eq!((cluster.world.records.refused, cluster.status().under_replicated), (0, 0));
}

/// Three servers have the bytes for four tables, and the places for only three.
#[test]
fn tables_that_cannot_be_placed_without_a_server_are_warned_of_and_refuse_its_drain() {
    let shape = Shape { servers: 4, segments_per_server: 400, shards: 2, ..Shape::default() };
    let region = Cluster::new(&shape).world.servers[0].region_bytes;
    let buckets = (region / hotshard_format::BUCKET_BYTES * 51 / 100) as u32;
    let mut cluster = Cluster::formed(&Shape { buckets, ..shape });
    assert!(cluster.status().room_after_loss_bytes.is_some_and(|room| room < 0));
    assert_eq!(ask(&mut cluster, Request::DrainServer(ServerId(1))), Err(Refusal::NoRoom));
}

#[test]
fn a_drain_is_called_off_when_another_servers_loss_leaves_it_no_room() {
    let mut cluster = at_the_limit(4);
    let is_draining = |c: &mut Cluster| c.map().servers[&ServerId(1)].draining;
    cluster
        .within(ms(2000), |c| ask(c, Request::DrainServer(ServerId(1))).is_ok() && is_draining(c));
    cluster.world.servers[1].answers = false;
    cluster.within(ms(10_000), |c| !is_draining(c));
    assert_eq!(ask(&mut cluster, Request::DrainServer(ServerId(1))), Err(Refusal::NoRoom));
}

#[test]
fn status_shows_within_half_a_second_that_most_servers_have_crashed() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.within(ms(2000), |c| c.status().healthy);
    cluster.world.servers[..2].iter_mut().for_each(|server| server.answers = false);
    cluster.within(ms(500), |c| !c.status().healthy);
}

#[test]
fn a_server_is_not_removed_on_the_strength_of_one_that_has_just_crashed() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(50);
    cluster.world.servers[..2].iter_mut().for_each(|server| server.answers = false);
    let remove = Request::RemoveServer { address: "server-0".into(), lose_data: false };
    cluster.within(ms(3000), |c| !matches!(ask(c, remove.clone()), Ok(Progress::Pending(_))));
    assert!(matches!(ask(&mut cluster, remove), Err(Refusal::LastReplicas(_))));
}
