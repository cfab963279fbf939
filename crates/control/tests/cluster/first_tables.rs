//! A new cluster whose expected tables would take long to write.

use crate::model::{Cluster, Shape, ms};

/// 4 GiB of tables, or 1 GiB for each node.
const BUCKETS: u32 = 1 << 18;

fn just_formed(segments_per_server: u64) -> Cluster {
    let shape = Shape { servers: 4, buckets: BUCKETS, segments_per_server, ..Shape::default() };
    let mut cluster = Cluster::new(&shape);
    cluster.within(ms(2000), |it| !it.map().shards.is_empty());
    cluster
}

#[test]
fn small_tables_serve_until_the_expected_ones_are_written_and_then_leave_no_trace() {
    let mut cluster = just_formed(1000);
    let first: u64 = cluster.map().shards.iter().map(|row| row.tables.bytes()).sum();
    assert!(first <= 4 * (65 << 20), "{first} bytes must be written before the first put");
    for row in &cluster.map().shards {
        let draft = row.draft.as_ref().unwrap();
        assert!(draft.buckets == BUCKETS && draft.born != row.tables.born);
    }
    let taken = cluster.status().pool_used_bytes;

    cluster.run(ms(3000));
    assert!(cluster.map().shards.iter().all(|it| it.tables.buckets == BUCKETS));
    assert_eq!(cluster.map().unwritten_shards().count(), 0);
    let status = cluster.status();
    assert_eq!(
        status.pool_used_bytes - 2 * status.segments * crate::model::SEGMENT,
        taken - 2 * first
    );
}

#[test]
fn a_cluster_forms_although_its_servers_have_no_room_for_all_the_small_tables() {
    let cluster = just_formed(540);
    let has_draft = Vec::from_iter(cluster.map().shards.iter().map(|row| row.draft.is_some()));
    assert!(has_draft.contains(&true) && has_draft.contains(&false));
}
