//! Keys that the index cannot tell apart.

use hotshard_client::{Lookups, REQUEST_LIMIT, Store};
use redis::Commands;

use crate::support::Local;

const KEYS: usize = 100_000;
const BATCH: usize = 5000;

/// The first of these absent keys that has the tag of a stored one. Its lookup needs room for a record.
fn first_to_collide(store: &Store, keys: impl Iterator<Item = String>) -> String {
    let mut keys = keys.peekable();
    loop {
        assert!(keys.peek().is_some(), "no key collides");
        let mut batch = Lookups::new();
        keys.by_ref().take(BATCH).for_each(|key| batch.push(key.as_bytes()).unwrap());
        batch.allow(0);
        let batch = store.look_up(batch, REQUEST_LIMIT).wait().unwrap();
        if let Some(at) = (0..batch.len()).find(|&at| batch.put_off(at).is_some()) {
            return String::from_utf8(batch.key(at).to_vec()).unwrap();
        }
    }
}

#[test]
fn large_values_whose_keys_share_a_tag_are_all_read() {
    let local = Local::with(|spec| (spec.shards, spec.expected_keys) = (1, Some(2 * KEYS as u64)));
    let (store, mut redis) = (local.embed(), local.redis(0));
    let stored = Vec::from_iter((0..KEYS).map(|nth| (format!("key:{nth}"), 1)));
    stored.chunks(BATCH).for_each(|pairs| redis.mset(pairs).unwrap());
    let first = first_to_collide(&store, (0..).map(|nth| format!("other:{nth}")));
    let () = redis.set(&first, 1).unwrap();
    let keys = Vec::from_iter(stored.into_iter().map(|(key, _)| key));
    keys.chunks(BATCH).for_each(|keys| redis.del(keys).unwrap());
    let second = first_to_collide(&store, keys.into_iter());

    for sizes in [[200, 200], [300, 1024], [1024, 300], [1024, 1024]] {
        let pairs = [(&first, vec![1; sizes[0] << 10]), (&second, vec![2; sizes[1] << 10])];
        let () = redis.mset(&pairs).unwrap();
        for (key, value) in pairs {
            assert!(local.redis(1).get::<_, Vec<u8>>(key).unwrap() == value, "{sizes:?}");
        }
    }
}
