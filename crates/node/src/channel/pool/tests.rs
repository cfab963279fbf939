use super::*;
use crate::purpose::Purpose;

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
