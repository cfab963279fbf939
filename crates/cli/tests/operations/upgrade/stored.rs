//! Data of every kind that a release can store, and the check that exactly that is there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::UNIX_EPOCH;

use redis::{Commands, Connection, Pipeline, Value};

use super::release::{NODES, Release};
use crate::support::{Content, Local};

/// The first moment of 2100.
const FAR_MILLIS: i64 = 4_102_444_800_000;
/// Commands in one pipeline.
pub const PIECE: usize = 500;

pub type Key = Vec<u8>;

#[derive(Clone, Default)]
pub struct Stored {
    pub strings: Content,
    pub deleted: BTreeSet<Key>,
    hashes: BTreeMap<Key, Content>,
    /// In Unix milliseconds. Other keys have none.
    expiries: BTreeMap<Key, i64>,
    /// Writes with ids, and their first replies.
    repeats: Vec<(Pipeline, Vec<Value>)>,
    /// Their ids were stored without a kind, so each repeat is refused.
    pub has_unclear_ids: bool,
    /// How often [`Self::change`] has run.
    changes: usize,
}

impl Stored {
    pub fn fill(local: &Local, release: Release) -> Self {
        let mut stored = Self { strings: local.fill(20_000), ..Self::default() };
        stored.has_unclear_ids = release < Release::V0_4;
        let mut redis = local.redis(1);
        let odd =
            [(vec![], vec![]), ((0..=255).collect(), vec![0]), (vec![7; 4096], vec![9; 1 << 20])];
        odd.into_iter().for_each(|pair| stored.put(&mut redis, [pair]));
        // A slot gives a record's size only roughly, so each order of size gets some.
        let sized = |step: i32| vec![step as u8; 1.19f64.powi(step) as usize];
        stored.put(&mut redis, (20..70).map(|step| (format!("size:{step}").into(), sized(step))));
        let () = redis.set("budget", 1000).unwrap();
        let id = release.has_ids_and_hashes().then_some("auction");
        assert_eq!(redis::cmd("HS.SPEND").arg(("budget", 100, id)).query(&mut redis), Ok((1, 900)));
        stored.strings.insert("budget".into(), "900".into());
        if release.has_ids_and_hashes() {
            stored.add_hashes(&mut redis);
            stored.add_ids(&mut redis);
        }
        stored.change(local);
        stored
    }

    pub fn put(&mut self, redis: &mut Connection, pairs: impl IntoIterator<Item = (Key, Vec<u8>)>) {
        for piece in Vec::from_iter(pairs).chunks(PIECE) {
            let () = redis.mset(piece).unwrap();
            for (key, value) in piece {
                self.strings.insert(key.clone(), value.clone());
                self.deleted.remove(key);
                self.expiries.remove(key);
            }
        }
    }

    pub fn delete(&mut self, redis: &mut Connection, keys: impl IntoIterator<Item = Key>) {
        for piece in Vec::from_iter(keys).chunks(PIECE) {
            let present = piece.iter().filter(|key| self.strings.remove(*key).is_some()).count();
            assert_eq!(redis.del(piece), Ok(present));
            piece.iter().for_each(|key| _ = self.expiries.remove(key));
            self.deleted.extend(piece.iter().cloned());
        }
    }

    /// Overwrites, deletes, revives, adds and gives expiry times to other keys each time.
    pub fn change(&mut self, local: &Local) {
        self.changes += 1;
        let (turn, mut redis) = (self.changes, local.redis(self.changes % NODES));
        let keys =
            |step: usize| (turn..20_000).step_by(step).map(|n| Key::from(format!("key:{n}")));
        let fresh = (0..3000).map(|nth| format!("fresh:{turn}:{nth}").into());
        let with_value = |key: Key| (key.clone(), [&key[..], &[turn as u8]].concat());
        self.put(&mut redis, keys(3).chain(fresh).map(with_value));
        self.delete(&mut redis, keys(7));
        let present = Vec::from_iter(keys(11).filter(|key| self.strings.contains_key(key)));
        self.expire(&mut redis, &present);
    }

    fn expire(&mut self, redis: &mut Connection, keys: &[Key]) {
        let mut pipeline = redis::pipe();
        for (key, at) in keys.iter().zip((FAR_MILLIS..).step_by(3_600_000)) {
            pipeline.pexpire_at(key, at);
            self.expiries.insert(key.clone(), at);
        }
        assert_eq!(pipeline.query(redis), Ok(vec![1; keys.len()]));
    }

    pub fn add_hashes(&mut self, redis: &mut Connection) {
        let mut pipeline = redis::pipe();
        for nth in 0..PIECE {
            let field = |at: usize| (vec![at as u8, 0, 255], vec![nth as u8; at * 9]);
            let (key, fields) = (format!("hash:{nth}"), Vec::from_iter((0..=nth % 20).map(field)));
            pipeline.hset(&key, "gone", 1).hset_multiple(&key, &fields).hdel(&key, "gone");
            self.hashes.insert(key.into(), fields.into_iter().collect());
        }
        pipeline.exec(redis).unwrap();
        self.expire(redis, &Vec::from_iter(self.hashes.keys().step_by(5).cloned()));
    }

    /// Ids lie in records, in the chunks of a key that has many, and in the tombstones of deleted keys.
    pub fn add_ids(&mut self, redis: &mut Connection) {
        const MANY: usize = 6 * PIECE;
        let budgets = Vec::from_iter((0..PIECE).map(|nth| Key::from(format!("budget:{nth}"))));
        self.put(redis, budgets.iter().map(|key| (key.clone(), "100".into())));
        let mut pipelines = vec![redis::pipe(); MANY / PIECE + 2];
        for id in 0..MANY {
            pipelines[2 + id / PIECE].cmd("HS.INCRBY").arg(("busy", 1, id));
        }
        for key in &budgets {
            pipelines[0].cmd("HS.SPEND").arg((key, 70, "met"));
            pipelines[1].cmd("HS.SPEND").arg((key, 70, "refused"));
            self.strings.insert(key.clone(), "30".into());
        }
        for pipeline in pipelines {
            let replies = pipeline.query(redis).unwrap();
            self.repeats.push((pipeline, replies));
        }
        self.strings.insert("busy".into(), MANY.to_string().into());
        self.put(redis, budgets.iter().step_by(2).map(|key| (key.clone(), "5000".into())));
        self.delete(redis, budgets.into_iter().step_by(3));
    }

    /// What a dump holds.
    pub fn without_ids(self) -> Self {
        Self { repeats: Vec::new(), ..self }
    }

    /// Repeats each write with an id, and gives the codes of the errors. All others must get their first replies.
    pub fn repeat(&self, redis: &mut Connection) -> BTreeSet<String> {
        let (mut codes, unclear) = (BTreeSet::new(), hotshard_client::Error::IdUnclear.to_string());
        for (pipeline, first) in &self.repeats {
            let replies: Vec<Value> = pipeline.clone().ignore_errors().query(redis).unwrap();
            assert_eq!(replies.len(), first.len());
            for (reply, first) in replies.iter().zip(first) {
                match reply {
                    Value::ServerError(error)
                        if self.has_unclear_ids && error.details() == Some(&unclear) => {}
                    Value::ServerError(error) => _ = codes.insert(error.code().to_owned()),
                    _ if self.has_unclear_ids => panic!("an id without a kind answered {reply:?}"),
                    _ => assert_eq!(reply, first, "an id was forgotten"),
                }
            }
        }
        codes
    }

    /// Each string and deleted key, with what a read must give.
    pub fn reads(&self) -> Vec<(Key, Option<Vec<u8>>)> {
        let present = self.strings.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
        present.chain(self.deleted.iter().map(|key| (key.clone(), None))).collect()
    }

    /// The store holds all of this and nothing else.
    #[track_caller]
    pub fn assert_whole(&self, local: &Local) {
        let codes = self.repeat(&mut local.redis(0));
        assert!(codes.is_empty(), "a repeat is refused: {codes:?}");
        self.assert_keys(local);
    }

    /// The same, but for the ids.
    #[track_caller]
    pub fn assert_keys(&self, local: &Local) {
        for node in 0..NODES {
            self.assert_values(&mut local.redis(node));
        }
        let mut redis = local.redis(1);
        let keys = BTreeSet::from_iter(self.strings.keys().chain(self.hashes.keys()).cloned());
        self.assert_expiries(&mut redis, &Vec::from_iter(&keys));
        let options = redis::ScanOptions::default().with_count(1000);
        let scanned = BTreeSet::from_iter(redis.scan_options(options).unwrap().map(Result::unwrap));
        let odd = keys.symmetric_difference(&scanned).next().map(|key| key.escape_ascii());
        assert!(odd.is_none(), "a scan is wrong about {}", odd.unwrap());
        assert_eq!(redis::cmd("DBSIZE").query(&mut redis), Ok(keys.len()));
    }

    #[track_caller]
    fn assert_values(&self, redis: &mut Connection) {
        for piece in self.reads().chunks(PIECE) {
            let keys = Vec::from_iter(piece.iter().map(|(key, _)| key));
            let found: Vec<Option<Vec<u8>>> = redis::cmd("MGET").arg(keys).query(redis).unwrap();
            assert_eq!(found.len(), piece.len());
            for ((key, value), found) in piece.iter().zip(found) {
                assert!(found == *value, "{} is wrong", key.escape_ascii());
            }
        }
        for (key, fields) in &self.hashes {
            assert_eq!(redis.hgetall(key).as_ref(), Ok(fields), "{}", key.escape_ascii());
        }
    }

    #[track_caller]
    fn assert_expiries(&self, redis: &mut Connection, keys: &[&Key]) {
        /// A node may round, and lean either way by what it knows of its clock.
        const SLACK: i64 = 1000;
        for piece in keys.chunks(PIECE) {
            let mut pipeline = redis::pipe();
            piece.iter().for_each(|key| _ = pipeline.pttl(key));
            let before = unix_millis() - SLACK;
            let spans: Vec<i64> = pipeline.query(redis).unwrap();
            let during = before..=unix_millis() + SLACK;
            for (key, left) in piece.iter().zip(spans) {
                let at = self.expiries.get(*key);
                let is_right = at.map_or(left == -1, |at| during.contains(&(at - left)));
                assert!(is_right, "{} has {left} ms left, and not {at:?}", key.escape_ascii());
            }
        }
    }
}

pub fn unix_millis() -> i64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}
