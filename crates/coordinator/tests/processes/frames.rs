//! The longest messages that a node sends.

use hotshard_format::MAX_SEGMENTS;
use hotshard_format::ids::{Incarnation, MapVersion, SegmentId};
use hotshard_map::{Survey, ToCoordinator, ToNode};
use hotshard_wire::Role;

use crate::group::Group;
use crate::node::{Link, Node};

#[test]
fn a_survey_of_the_largest_pool_does_not_close_its_link() {
    let group = Group::serving(1);
    let node = Node::join(&group);
    let live = (0..MAX_SEGMENTS).map(|id| (SegmentId(id), 16 << 20)).collect();
    let survey = Survey { name: MapVersion(0), shards: Vec::new(), live, grown: 0 };
    let survey = postcard::to_stdvec(&ToCoordinator::Survey(Incarnation(1), survey)).unwrap();

    let mut link = Link::dial(&group.addresses[0], Role::Node).unwrap();
    link.0.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
    link.send_frame(&survey).unwrap();
    link.send(&node.renewal()).unwrap();
    while !matches!(postcard::from_bytes(&link.frame().unwrap()).unwrap(), ToNode::Grant(_)) {}
}
