//! Reads keys from a primary.
//!
//! A key takes several commands, between which it can change. The [tracker](super::tracker) then names it, so it is read again.

use anyhow::Result;
use hotshard_client::{Field, FieldsBuf, Kind, MAX_KEY, MAX_VALUE, UnixMillis};
use redis::{Pipeline, cmd};

use super::server::{Server, Setback};
use super::value::Value;

/// About the most that is asked for at once.
pub const BATCH_BYTES: usize = 16 << 20;
/// What a field or a member is taken to need, before it is read.
const PART_BYTES: usize = 128;
const TOO_LONG: &str = "is longer than the 1 MiB that a value may have";

pub enum Found {
    Absent,
    Value(Value),
    /// Why the store cannot hold it.
    Unfit(String),
}

impl Found {
    pub fn value(&self) -> Option<&Value> {
        if let Self::Value(value) = self { Some(value) } else { None }
    }
}

pub struct Fetcher {
    pub server: Server,
    has_field_expiry: bool,
}

impl Fetcher {
    pub fn new(mut server: Server) -> Result<Self> {
        // Otherwise every key would seem to be in use, and the server would evict the wrong ones. Redis 7.0 refuses it.
        match server.ask::<()>(cmd("CLIENT").arg(("NO-TOUCH", "ON"))) {
            Err(error) if error.is::<Setback>() => return Err(error),
            _ => {}
        }
        let [known]: [redis::Value; 1] =
            server.ask(cmd("COMMAND").arg(("INFO", "HPEXPIRETIME")))?;
        Ok(Self { server, has_field_expiry: known != redis::Value::Nil })
    }

    /// Reads the first of the keys, and as many more as fit in a batch.
    pub fn fetch(&mut self, keys: &[Vec<u8>]) -> Result<Vec<Found>> {
        let mut found = self.describe(keys)?;
        self.measure(keys, &mut found)?;
        self.for_each_value(
            keys,
            &mut found,
            |pipe, key, value| {
                let name = match value.kind {
                    Kind::String => "GET",
                    Kind::Hash => "HGETALL",
                    Kind::Set => "SMEMBERS",
                };
                _ = pipe.cmd(name).arg(key)
            },
            read_bytes,
        )?;
        if self.has_field_expiry {
            self.time_fields(keys, &mut found)?;
        }
        for found in &mut found {
            if matches!(found, Found::Value(value) if value.bytes.len() > MAX_VALUE) {
                *found = Found::Unfit(TOO_LONG.into());
            }
        }
        Ok(found)
    }

    /// Those of the keys that the source lacks.
    pub fn absent(&mut self, keys: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>> {
        let mut pipe = Pipeline::new();
        keys.iter().for_each(|key| _ = pipe.cmd("EXISTS").arg(key));
        self.server.send(&pipe.get_packed_pipeline())?;
        let mut absent = Vec::new();
        for key in keys {
            absent.extend((self.server.next()? != Some(1)).then_some(key));
        }
        Ok(absent)
    }

    /// Finds each key's kind and expiry. The values are left empty.
    fn describe(&mut self, keys: &[Vec<u8>]) -> Result<Vec<Found>> {
        let mut pipe = Pipeline::new();
        keys.iter().for_each(|key| _ = pipe.cmd("TYPE").arg(key).cmd("PEXPIRETIME").arg(key));
        self.server.send(&pipe.get_packed_pipeline())?;
        let describe = |key: &Vec<u8>| {
            let name: String = self.server.next()?.unwrap_or_default();
            let expires = self.server.next()?.and_then(time);
            let kind =
                [Kind::String, Kind::Hash, Kind::Set].into_iter().find(|it| it.name() == name);
            Ok(match kind {
                None if name == "none" => Found::Absent,
                None => Found::Unfit(format!("holds a {name}, a type that hotshard lacks")),
                Some(_) if key.len() > MAX_KEY => {
                    Found::Unfit("is longer than the 4 KiB that a key may have".into())
                }
                Some(kind) => Found::Value(Value { kind, bytes: Vec::new(), expires }),
            })
        };
        keys.iter().map(describe).collect()
    }

    /// Rules out what is plainly too long, since reading that would stall the server, and cuts the batch to size.
    fn measure(&mut self, keys: &[Vec<u8>], found: &mut Vec<Found>) -> Result<()> {
        let (mut bytes, mut end) = (0, found.len());
        let ask = |pipe: &mut Pipeline, key: &[u8], value: &Value| {
            let name = match value.kind {
                Kind::String => "STRLEN",
                Kind::Hash => "HLEN",
                Kind::Set => "SCARD",
            };
            _ = pipe.cmd(name).arg(key);
        };
        let mut sizes = Vec::new();
        self.for_each_value(keys, found, ask, |server, value| {
            let length: usize = server.next()?.unwrap_or(0);
            let (least, likely) = if value.kind.has_parts() { (2, PART_BYTES) } else { (1, 1) };
            let fits = length * least <= MAX_VALUE;
            sizes.extend(fits.then_some(length * likely));
            Ok(if fits { Found::Value(value) } else { Found::Unfit(TOO_LONG.into()) })
        })?;
        for ((place, _), size) in
            found.iter().enumerate().filter(|it| matches!(it.1, Found::Value(_))).zip(sizes)
        {
            bytes += size;
            if bytes > BATCH_BYTES {
                end = place + 1;
                break;
            }
        }
        found.truncate(end);
        Ok(())
    }

    fn time_fields(&mut self, keys: &[Vec<u8>], found: &mut [Found]) -> Result<()> {
        let ask = |pipe: &mut Pipeline, key: &[u8], value: &Value| {
            if let Ok(fields) = value.content().fields() {
                pipe.cmd("HPEXPIRETIME").arg(key).arg(("FIELDS", fields.len()));
                fields.iter().for_each(|(name, _)| _ = pipe.arg(name));
            }
        };
        self.for_each_value(keys, found, ask, |server, mut value| {
            let Ok(fields) = value.content().fields() else { return Ok(Found::Value(value)) };
            let Some(Some::<Vec<i64>>(times)) = server.next()? else { return Ok(Found::Absent) };
            if times.iter().any(|it| *it != -1) {
                // -2 says that the field has gone since it was read.
                let left = fields.entries().zip(times).filter(|it| it.1 != -2);
                value.bytes = FieldsBuf::from_iter(
                    left.map(|(field, at)| Field { expires: time(at), ..field }),
                )
                .into_bytes();
            }
            Ok(if value.bytes.is_empty() { Found::Absent } else { Found::Value(value) })
        })
    }

    /// Sends what `ask` adds for each value, and lets `take` replace that by the replies.
    fn for_each_value(
        &mut self,
        keys: &[Vec<u8>],
        found: &mut [Found],
        ask: impl Fn(&mut Pipeline, &[u8], &Value),
        mut take: impl FnMut(&mut Server, Value) -> Result<Found>,
    ) -> Result<()> {
        let mut pipe = Pipeline::new();
        for (key, found) in keys.iter().zip(&*found) {
            if let Found::Value(value) = found {
                ask(&mut pipe, key, value);
            }
        }
        self.server.send(&pipe.get_packed_pipeline())?;
        for found in found {
            *found = match std::mem::replace(found, Found::Absent) {
                Found::Value(value) => take(&mut self.server, value)?,
                other => other,
            };
        }
        Ok(())
    }
}

/// A key that has gone or changed its type since it was described counts as absent.
fn read_bytes(server: &mut Server, value: Value) -> Result<Found> {
    let bytes = match value.kind {
        Kind::String => server.next::<Option<Vec<u8>>>()?.flatten(),
        Kind::Hash => server
            .next::<Vec<(Vec<u8>, Vec<u8>)>>()?
            .map(|it| FieldsBuf::from_iter(it).into_bytes()),
        Kind::Set => server.next::<Vec<Vec<u8>>>()?.map(|it| FieldsBuf::names(it).into_bytes()),
    };
    let bytes = bytes.filter(|it| !(it.is_empty() && value.kind.has_parts()));
    Ok(bytes.map_or(Found::Absent, |bytes| Found::Value(Value { bytes, ..value })))
}

fn time(millis: i64) -> Option<UnixMillis> {
    u64::try_from(millis).ok().map(UnixMillis)
}
