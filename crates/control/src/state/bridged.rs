//! Reads the last snapshot of the bridge, release 0.5.1, which is all that is known here of earlier releases.
//!
//! That snapshot is CBOR with the names of all fields and variants, as they were then. So the order of either
//! may change freely, and so may commands. Any other change to a stored type needs a line in [`modernise`], and
//! the test here names what lacks one.
//!
//! The bridge leaves no former table, recovery, cleaning round, twin, stale table, loss, or key that waits for
//! a restore. Its members are dead, and their logs have yet to be recovered.

use ciborium::Value;
use hotshard_format::table::Layout;
use hotshard_map::{Cleaning, ClusterVersion};

use super::State;

pub(super) const HEADER: [u8; 2] = [0, 7];

pub(super) fn decode(body: &[u8]) -> Result<State, String> {
    modernised(body)?.deserialized().map_err(|error| error.to_string())
}

fn modernised(body: &[u8]) -> Result<Value, String> {
    let mut state = ciborium::from_reader(body).map_err(|error| error.to_string())?;
    modernise(&mut state);
    // The reserve of a small cluster was larger.
    let supply = state.deserialized::<State>().map_err(|error| error.to_string())?.supply();
    remove(&mut state, "map.globals.headroom");
    insert(
        &mut state,
        "map.globals.headroom",
        &u32::try_from(supply.headroom()).unwrap_or(u32::MAX),
    );
    Ok(state)
}

/// Every difference between the bridge's state and today's.
fn modernise(state: &mut Value) {
    remove(state, "turned_owned");
    insert(state, "checksum", &0u64);
    // Any steward's tail may have a change that was judged before the time that has passed.
    let mut stewards = Vec::new();
    edit(state, "holdings.*", &mut |all, _| stewards.extend(all.iter().map(|it| it.0.clone())));
    insert(state, "judging", &stewards);
    for path in ["map.passed.final_time", "map.passed.forgotten"] {
        insert(state, path, &0u64);
    }
    remove(state, "map.settings.pool_format");
    remove(state, "map.globals.rules");
    insert(state, "map.members.*.applicant.redis_address", &None::<String>);
    insert(state, "map.members.*.applicant.release", &0u64);
    remove(state, "map.feed.restores.runs.*.overrules");
    insert(state, "map.globals.cluster_version", &ClusterVersion::FIRST);
    for path in ["round", "map.globals.round", "tally.rounds_begun", "tally.rounds_finished"] {
        remove(state, path);
    }
    insert(state, "victims", &State::default().victims);
    insert(state, "map.globals.import", &hotshard_map::Import::default());
    insert(state, "map.globals.cleaning", &Cleaning::default());
    insert(state, "tally.batches", &0);
    insert(state, "tally.surveys", &0);
    for tables in ["tables", "draft"] {
        remove(state, &format!("map.shards.*.{tables}.is_accepted"));
        remove(state, &format!("map.shards.*.{tables}.is_doubted"));
        insert(state, &format!("map.shards.*.{tables}.layout"), &Layout::Wide);
    }
}

type Fields = Vec<(Value, Value)>;

fn remove(state: &mut Value, path: &str) {
    edit(state, path, &mut |fields, name| fields.retain(|(key, _)| key.as_text() != Some(name)));
}

fn insert(state: &mut Value, path: &str, value: &impl serde::Serialize) {
    let value = Value::serialized(value).expect("stored types can be serialized");
    edit(state, path, &mut |fields, name| fields.push((name.into(), value.clone())));
}

/// Gives `change` the last name of the path, and the fields of each struct that the rest leads to. In a path, `*`
/// stands for every item of a list or value of a map. An option is passed through.
fn edit(value: &mut Value, path: &str, change: &mut impl FnMut(&mut Fields, &str)) {
    match (value, path.split_once('.')) {
        (Value::Map(fields), None) => change(fields, path),
        (Value::Map(fields), Some((name, rest))) => {
            let named = fields.iter_mut().filter(|it| name == "*" || it.0.as_text() == Some(name));
            named.for_each(|(_, value)| edit(value, rest, change));
        }
        (Value::Array(items), Some(("*", rest))) => {
            items.iter_mut().for_each(|item| edit(item, rest, change));
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::Command;

    /// The bridge wrote these in the simulator. They are never written again.
    fn snapshots() -> Vec<Vec<u8>> {
        let folder =
            std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/bridged"));
        let all =
            Vec::from_iter(folder.unwrap().map(|it| std::fs::read(it.unwrap().path()).unwrap()));
        assert!(!all.is_empty());
        all
    }

    #[track_caller]
    fn assert_same(old: &Value, new: &Value, path: &str) {
        match (old, new) {
            (Value::Map(old), Value::Map(new)) => {
                let find =
                    |fields: &'_ Fields, key: &Value| fields.iter().position(|it| it.0 == *key);
                for (key, _) in new {
                    assert!(find(old, key).is_some(), "`modernise` must insert {key:?} in {path}");
                }
                for (key, value) in old {
                    let Some(at) = find(new, key) else {
                        panic!("`modernise` must remove or rename {key:?} in {path}")
                    };
                    assert_same(
                        value,
                        &new[at].1,
                        &format!("{path}.{}", key.as_text().unwrap_or("*")),
                    );
                }
            }
            (Value::Array(old), Value::Array(new)) if old.len() == new.len() => {
                old.iter()
                    .zip(new)
                    .for_each(|(old, new)| assert_same(old, new, &format!("{path}.*")));
            }
            _ => assert_eq!(old, new, "{path} has changed"),
        }
    }

    /// Serde would skip a field that it does not know, and take an option that is missing for `None`.
    #[test]
    fn the_bridges_snapshots_are_read_with_nothing_dropped_or_made_up() {
        for snapshot in snapshots() {
            let state = State::decode(&snapshot).expect("`modernise` lacks a change");
            let old = modernised(&snapshot[HEADER.len()..]).unwrap();
            assert_same(&old, &Value::serialized(&state).unwrap(), "state");
            assert!(State::decode(&state.encode()) == Ok(state));
        }
    }

    #[test]
    fn their_counts_agree_with_their_maps_and_todays_rules_find_nothing_to_change() {
        for snapshot in snapshots() {
            let mut state = State::decode(&snapshot).unwrap();
            super::super::tests::check_counts(&state);
            assert_eq!(state.apply(Command::default()), None);
        }
    }
}
