use std::time::Duration;

use super::*;
use crate::channel::dial::Links;
use crate::context::purpose::Purpose;

impl Pool<Purpose> {
    pub fn add_healthy(&mut self, id: ServerId) {
        let mut server = Server::new(id, Moment::default());
        server.ready = true;
        self.add(server);
    }

    /// Takes the tokens and the encoded verbs of a server's only frame, as if that had never been begun.
    pub fn take_unsent(&mut self, id: ServerId) -> (Vec<Purpose>, Vec<u8>) {
        let at = self.position(id).unwrap();
        let Server { open, out, .. } =
            std::mem::replace(&mut self.servers[at], Server::new(id, Moment::default()));
        self.servers[at].ready = true;
        let verbs = out.get(hotshard_wire::frame::PREFIX..).unwrap_or_default();
        (open.into_iter().map(|(token, _)| token).collect(), verbs.to_vec())
    }

    /// Its one server has once sent these `bytes` in a millisecond, and has since taken so many.
    pub fn answering(bytes: u32, millis: u64) -> Self {
        let mut pool = Self::default();
        pool.add_healthy(ServerId(0));
        let server = &mut pool.servers[0];
        for millis in std::iter::once(1).chain([millis; 200]) {
            server.push(&[Verb::Read { offset: 0, length: bytes }], Purpose::Nothing);
            server.depart(server.pulse.heard);
            server.answered(
                Duration::from_millis(10),
                server.pulse.heard + Duration::from_millis(millis),
            );
        }
        pool
    }
}

/// The coordinators would take that for links that are healing, and wait before they leave anyone out.
#[test]
fn a_new_member_does_not_regain_a_server_just_because_that_is_marked_up() {
    let (mut pool, mut map) = (Pool::<Purpose>::default(), Map::default());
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
        let mut pool = Pool::<Purpose>::default();
        (0..2).for_each(|id| pool.add_healthy(ServerId(id)));
        for server in &mut pool.servers {
            for millis in 0..=1000 {
                server.push(&[Verb::Read { offset: 0, length: 100_000 }], Purpose::Nothing);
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
        let (mut pool, id, mut now) = (Pool::<Purpose>::default(), ServerId(0), Moment(0));
        pool.add_healthy(id);
        let server = &mut pool.servers[0];
        for nth in 1..=1009 {
            server.push(&[Verb::Read { offset: 0, length: 8 }], Purpose::Nothing);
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
