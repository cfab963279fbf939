//! Each operation, as the library and as the Redis port have it.

use std::time::Duration;

use anyhow::{Result, ensure};
use hotshard_client::{
    Answer, Condition, Error, Expiry, ExpiryGuard, FieldsBuf, Lookups, REQUEST_LIMIT, Rate, Store,
    Write, WriteId,
};
use redis::{Connection, Pipeline, cmd};

pub const COUNTER: &str = "1000000000";

/// What an operation's keys hold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holds {
    Values,
    /// Each sample has keys of its own, so that no copy or cache answers.
    NewValues,
    /// Every sample has the same keys, which were read often before the first.
    HotValues,
    /// The operation removes them, so they are put back before each sample.
    ValuesOnce,
    Counters,
    /// Hashes of about the values' size, whose fields are counters.
    Hashes,
    /// Sets of about the values' size.
    Sets,
    /// The operation takes no key.
    Nothing,
}

#[derive(Clone, Copy)]
pub enum Library {
    Get,
    GetMany,
    /// One batch, in whose every answer this finds what it looks for.
    Find(fn(&Lookups, usize) -> Result<bool, Error>),
    /// One write for each key, made from the value.
    Write(fn(&[u8]) -> Write),
    Scan,
    Count,
    /// Through the library this is one of the others.
    None,
}

#[derive(Clone, Copy)]
pub enum Redis {
    /// One command for each key, in a pipeline. `K` and `V` stand for the key and the value, and `I`
    /// for an id that is new in each sample.
    Each(&'static [&'static str]),
    /// One command: these words, then those for each key.
    All(&'static [&'static str], &'static [&'static str]),
}

pub struct Case {
    pub name: &'static str,
    pub holds: Holds,
    pub library: Library,
    pub redis: Redis,
}

fn put(value: &[u8], condition: Condition, expiry: Expiry, return_old: bool) -> Write {
    Write::Put { value: value.to_vec(), condition, expiry, return_old }
}

fn expire(expiry: Expiry) -> Write {
    Write::Expire { expiry, guard: ExpiryGuard::default() }
}

fn new_id() -> WriteId {
    WriteId::new(rand::random::<[u8; 16]>()).expect("the id is short")
}

/// A far expiry that differs from the last, so that setting it is a change.
fn later() -> Expiry {
    Expiry::AfterMillis(rand::random_range(1 << 30..1 << 50))
}

fn spend(_: &[u8]) -> Write {
    Write::SpendOnce { amount: 1, id: new_id() }
}

fn cap(_: &[u8]) -> Write {
    Write::IncrementUpTo { by: 1, most: i64::MAX, id: new_id(), expiry: Expiry::Never }
}

fn spend_fields(_: &[u8]) -> Write {
    Write::SpendFieldsOnce { amounts: vec![("0".into(), 1), ("last".into(), 1)], id: new_id() }
}

fn set_field(expiry: Expiry) -> Write {
    let fields = FieldsBuf::from_iter([("last", COUNTER)]);
    Write::PutFields { fields, expiry, if_key: None, if_fields: None }
}

fn expire_field(_: &[u8]) -> Write {
    let (names, guard) = (FieldsBuf::names(["last"]), ExpiryGuard::default());
    Write::ExpireFields { names, expiry: later(), guard }
}

/// The write that gives a key what it `holds`, with this value or with about its size.
pub fn filling(holds: Holds, value: &[u8]) -> Write {
    let (condition, expiry) = (Condition::Always, Expiry::Never);
    let names = (0..=value.len() / 18).map(|nth| nth.to_string()).chain(["last".into()]);
    match holds {
        Holds::Hashes => Write::PutHash {
            fields: names.map(|name| (name, COUNTER)).collect(),
            condition,
            expiry,
        },
        Holds::Sets => Write::PutSet {
            members: names.map(|name| format!("{name:0>16}")).collect(),
            condition,
            expiry,
        },
        _ => put(value, condition, expiry, false),
    }
}

fn add_member(_: &[u8]) -> Write {
    Write::AddMembers([rand::random::<[u8; 16]>()].into_iter().collect())
}

fn has_member(lookups: &Lookups, index: usize) -> Result<bool, Error> {
    Ok(lookups.members(index)?.contains("000000000000last"))
}

fn throttle(_: &[u8]) -> Write {
    let rate = Rate::new(1_000_000, 1000, Duration::from_secs(1)).expect("it is a rate");
    Write::Throttle { rate, quantity: 1 }
}

pub fn all() -> Vec<Case> {
    use Condition::{Always, Equals, Present};
    use Expiry::Never;
    use Holds::{Counters, Hashes, HotValues, NewValues, Nothing, Sets, Values, ValuesOnce};
    use Redis::{All, Each};
    const HOUR: Expiry = Expiry::AfterMillis(3_600_000);
    let read = |name, holds, library, redis| Case { name, holds, library, redis };
    let write = |name, holds, write, words| read(name, holds, Library::Write(write), Each(words));
    let port = |name, words| read(name, Hashes, Library::None, Each(words));
    vec![
        read("get", NewValues, Library::Get, Each(&["GET", "K"])),
        read("get_many", NewValues, Library::GetMany, All(&["MGET"], &["K"])),
        read("HS.MGET", NewValues, Library::None, All(&["HS.MGET", "1800000"], &["K"])),
        read("EXISTS", NewValues, Library::None, All(&["EXISTS"], &["K"])),
        read("STRLEN", NewValues, Library::None, Each(&["STRLEN", "K"])),
        read("TYPE", NewValues, Library::None, Each(&["TYPE", "K"])),
        read("TTL", NewValues, Library::None, Each(&["TTL", "K"])),
        read("hot get", HotValues, Library::Get, Each(&["GET", "K"])),
        write("put", Values, |v| put(v, Always, Never, false), &["SET", "K", "V"]),
        read("MSET", Values, Library::None, All(&["MSET"], &["K", "V"])),
        write(
            "put if present",
            Values,
            |v| put(v, Present, Never, false),
            &["SET", "K", "V", "XX"],
        ),
        write(
            "put if equal",
            Values,
            |v| put(v, Equals(v.to_vec()), Never, false),
            &["SET", "K", "V", "IFEQ", "V"],
        ),
        write("put and get", Values, |v| put(v, Always, Never, true), &["SET", "K", "V", "GET"]),
        write(
            "put with expiry",
            Values,
            |v| put(v, Always, HOUR, false),
            &["SETEX", "K", "3600", "V"],
        ),
        write("expire", Values, |_| expire(HOUR), &["EXPIRE", "K", "3600"]),
        write("GETSET", Values, |v| put(v, Always, Never, true), &["GETSET", "K", "V"]),
        write("GETEX", Values, |_| Write::GetAndExpire(later()), &["GETEX", "K", "EX", "3600"]),
        write("delete", ValuesOnce, |_| Write::Delete { return_old: false }, &["DEL", "K"]),
        write(
            "get and delete",
            ValuesOnce,
            |_| Write::Delete { return_old: true },
            &["GETDEL", "K"],
        ),
        port("HGET", &["HGET", "K", "last"]),
        port("HMGET", &["HMGET", "K", "0", "1", "last", "none"]),
        port("HGETALL", &["HGETALL", "K"]),
        port("HLEN", &["HLEN", "K"]),
        port("HSCAN", &["HSCAN", "K", "0", "COUNT", "1000000", "MATCH", "1*"]),
        write("HSET", Hashes, |_| set_field(Never), &["HSET", "K", "last", COUNTER]),
        write(
            "HINCRBY",
            Hashes,
            |_| Write::IncrementField { name: "last".into(), by: 1 },
            &["HINCRBY", "K", "last", "1"],
        ),
        port("HINCRBYFLOAT", &["HINCRBYFLOAT", "K", "last", "1"]),
        write("HS.HSPEND", Hashes, spend_fields, &["HS.HSPEND", "K", "I", "0", "1", "last", "1"]),
        write(
            "HSETEX",
            Hashes,
            |_| set_field(HOUR),
            &["HSETEX", "K", "EX", "3600", "FIELDS", "1", "last", COUNTER],
        ),
        write("HEXPIRE", Hashes, expire_field, &["HEXPIRE", "K", "3600", "FIELDS", "1", "last"]),
        port("HGETEX", &["HGETEX", "K", "EX", "3600", "FIELDS", "1", "last"]),
        port("HTTL", &["HTTL", "K", "FIELDS", "1", "last"]),
        read(
            "SISMEMBER",
            Sets,
            Library::Find(has_member),
            Each(&["SISMEMBER", "K", "000000000000last"]),
        ),
        read(
            "SMISMEMBER",
            Sets,
            Library::None,
            Each(&["SMISMEMBER", "K", "000000000000last", "none"]),
        ),
        read("SMEMBERS", Sets, Library::None, Each(&["SMEMBERS", "K"])),
        read("SCARD", Sets, Library::None, Each(&["SCARD", "K"])),
        read(
            "SSCAN",
            Sets,
            Library::None,
            Each(&["SSCAN", "K", "0", "COUNT", "1000000", "MATCH", "*1"]),
        ),
        write("SADD", Sets, add_member, &["SADD", "K", "I"]),
        write("cap", Counters, cap, &["HS.INCRBY", "K", "1", "I", "MAX", "9000000000"]),
        write("increment", Counters, |_| Write::Increment(1), &["INCR", "K"]),
        write("spend", Counters, spend, &["HS.SPEND", "K", "1", "I"]),
        // It leaves a time in the key, so it comes last of those on counters.
        write("CL.THROTTLE", Counters, throttle, &["CL.THROTTLE", "K", "1000000", "1000", "1"]),
        read("scan 100", Nothing, Library::Scan, All(&["SCAN", "0", "COUNT", "100"], &[])),
        read("count", Nothing, Library::Count, All(&["DBSIZE"], &[])),
    ]
}

impl Library {
    /// Starts the operation on all `keys`, which hold `value`, and waits for every end.
    pub fn call(self, store: &Store, keys: &[String], value: &[u8]) -> Result<()> {
        match self {
            Self::Get => {
                for pending in keys.iter().map(|key| store.get(key)).collect::<Vec<_>>() {
                    ensure!(pending.wait()?.as_deref() == Some(value), "a wrong value");
                }
            }
            Self::GetMany => {
                for answer in store.get_many(keys, REQUEST_LIMIT).wait()?.answers() {
                    match answer {
                        Answer::Value { value: found, .. } if found == value => {}
                        Answer::Unavailable(error) => return Err(error.into()),
                        _ => anyhow::bail!("a wrong value"),
                    }
                }
            }
            Self::Find(finds) => {
                let lookups = store.get_many(keys, REQUEST_LIMIT).wait()?;
                for index in 0..keys.len() {
                    ensure!(finds(&lookups, index)?, "a wrong value");
                }
            }
            Self::Write(write) => {
                let all: Vec<_> = keys.iter().map(|key| store.write(key, write(value))).collect();
                for end in all.into_iter().map(|pending| pending.wait()).collect::<Vec<_>>() {
                    ensure!(end?.applied, "a write did not apply");
                }
            }
            // A page ends with its shard, and `SCAN` goes on to the next by itself.
            Self::Scan => {
                let (mut cursor, mut missing) = (0, 100);
                while missing > 0 {
                    let page = store.scan(cursor, missing).wait()?;
                    missing = missing.saturating_sub(page.entries.len() as u32);
                    cursor = page.cursor;
                    if cursor == 0 {
                        break;
                    }
                }
            }
            Self::Count => drop(store.count().wait()?),
            Self::None => {}
        }
        Ok(())
    }
}

impl Redis {
    pub fn is_in_valkey(self) -> bool {
        let (Self::Each(words) | Self::All(words, _)) = self;
        !words[0].contains('.')
    }

    /// The bytes to send, made beforehand so that they are not timed.
    pub fn prepare(self, keys: &[String], value: &[u8]) -> (Vec<u8>, usize) {
        let id = &rand::random::<[u8; 16]>()[..];
        let fill = |words: &'static [&'static str], key| {
            let word = move |word: &&'static str| match *word {
                "K" => String::as_bytes(key),
                "V" => value,
                "I" => id,
                word => word.as_bytes(),
            };
            words.iter().map(word)
        };
        let mut pipeline = Pipeline::new();
        let mut add = |words: Vec<&[u8]>| {
            let name = str::from_utf8(words[0]).expect("a command's name is text");
            pipeline.add_command(cmd(name).arg(&words[1..]).take());
        };
        match self {
            Self::Each(words) => keys.iter().for_each(|key| add(fill(words, key).collect())),
            Self::All(head, words) => {
                let rest = keys.iter().flat_map(|key| fill(words, key));
                add(head.iter().map(|word| word.as_bytes()).chain(rest).collect());
            }
        }
        (pipeline.get_packed_pipeline(), pipeline.len())
    }

    pub fn call(connection: &mut Connection, (bytes, count): &(Vec<u8>, usize)) -> Result<()> {
        use redis::{ConnectionLike, Value};
        for reply in connection.req_packed_commands(bytes, 0, *count)? {
            ensure!(!matches!(reply.extract_error()?, Value::Nil), "a key was absent");
        }
        Ok(())
    }
}
