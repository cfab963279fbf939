use std::time::Duration;

use super::*;
use crate::dial::Links;

impl Token for () {
    const HEARTBEAT: Self = ();

    fn clock(_: Moment) {}

    fn address(&self) -> Option<Address> {
        None
    }

    fn holds_up_a_lookup(&self) -> bool {
        false
    }

    fn may_be_late(&self) -> bool {
        false
    }

    fn refused_at(&self) -> Option<usize> {
        None
    }
}

/// The coordinators would take that for links that are healing, and wait before they leave anyone out.
#[test]
fn a_new_member_does_not_regain_a_server_just_because_that_is_marked_up() {
    let (mut pool, mut map) = (Pool::<()>::default(), Map::default());
    let (id, now) = (ServerId(1), Moment(1 << 40));
    for up in [false, true] {
        let (address, incarnation, region_bytes, draining, swept, berth) = Default::default();
        let row =
            hotshard_map::Server { address, incarnation, region_bytes, up, draining, swept, berth };
        map.servers.insert(id, row);
        pool.follow(&map, now, &mut Links::default());
        assert_eq!(pool.silent(now), [id]);
    }
}

/// The reader goes on there, so the lookups that it refers to the origin would never get their turn.
#[test]
fn distant_links_are_full_only_once_they_have_queues() {
    let at = |millis| Moment::default() + Duration::from_millis(millis);
    for (least, queue) in [1, 20, 35, 100].into_iter().flat_map(|it| [(it, 8), (it, 35), (it, 300)])
    {
        let mut pool = Pool::<()>::default();
        (0..2).for_each(|id| pool.add_healthy(ServerId(id)));
        for server in &mut pool.servers {
            for millis in 0..=1000 {
                server.push(&[Verb::Read { offset: 0, length: 100_000 }], ());
                server.depart(at(millis));
                if millis == least || millis > least + queue {
                    server.answered(Duration::from_millis(10), at(millis));
                }
            }
        }
        assert_eq!(pool.has_room(ServerId(0)), queue < 10, "{least} ms and a queue of {queue}");
        // On a long path, 35 ms fill one window but not two.
        assert!(queue == 35 || pool.is_congested(at(1000)) == (queue > 35), "{least} and {queue}");
    }
}

#[test]
fn a_silence_is_judged_by_the_links_own_round_trips() {
    let verdicts = |every_tenth| {
        let (mut pool, id, mut now) = (Pool::<()>::default(), ServerId(0), Moment(0));
        pool.add_healthy(id);
        let server = &mut pool.servers[0];
        for nth in 1..=1009 {
            server.push(&[Verb::Read { offset: 0, length: 8 }], ());
            server.depart(now);
            if nth < 1009 {
                now = now + Duration::from_millis(if nth % 10 == 0 { every_tenth } else { 1 });
                server.answered(Duration::from_millis(10), now);
            }
        }
        server.slow = true;
        [6, 20, 100]
            .map(|it| now + Duration::from_millis(it))
            .map(|at| (pool.is_stuck(id, at), pool.is_gone(id, at)))
    };
    assert_eq!(verdicts(1), [(true, false), (true, true), (true, true)]);
    assert_eq!(verdicts(12), [(false, false), (true, false), (true, true)]);
}
