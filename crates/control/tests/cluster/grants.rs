//! What a grant says of its coordinator's clock.

use hotshard_control::{LinkId, Output};
use hotshard_map::{Renewal, ToCoordinator, ToNode};

use crate::model::{Cluster, Shape, ms};

/// A node would take a leap for time that its own clock has missed.
#[test]
fn a_coordinator_that_moves_to_a_host_that_has_been_up_for_longer_shows_no_leap() {
    let mut cluster = Cluster::formed(&Shape::default());
    let clock_of_a_new_process = |cluster: &Cluster| {
        let (mut control, mut outputs) = (cluster.start(1).control, Vec::new());
        control.received(LinkId(0), ToCoordinator::Renew(Renewal::default()), cluster.now);
        control.poll(cluster.now, &mut outputs);
        let clock = |output| match output {
            Output::Send(_, ToNode::Grant(grant)) => Some(grant.clock),
            _ => None,
        };
        outputs.into_iter().find_map(clock).unwrap()
    };
    let first = clock_of_a_new_process(&cluster);
    cluster.now.moment = cluster.now.moment + ms(86_400_000);
    assert_eq!(clock_of_a_new_process(&cluster), first);
}
