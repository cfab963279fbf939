//! What keys hold, as the commands that give a Valkey the same.
//!
//! Each key's commands replace it whole, in one step, so sending them again does no harm.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use hotshard_format::fields::Fields;
use hotshard_format::record::{Content, Kind};
use hotshard_redis::{SLOTS, slot_of};
use redis::{Pipeline, pipe};

#[derive(clap::Args)]
pub struct Slots {
    /// With --format resp, take only the keys of these slots, for one primary of a Valkey Cluster
    #[arg(long, value_name = "FIRST-LAST,...", value_delimiter = ',', value_parser = slot_range)]
    slots: Vec<RangeInclusive<u16>>,
}

impl Slots {
    pub fn check(&self, is_resp: bool) -> Result<()> {
        ensure!(is_resp || self.slots.is_empty(), "--slots needs --format resp");
        Ok(())
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.slots.is_empty() || self.slots.iter().any(|it| it.contains(&slot_of(key)))
    }
}

/// Reads `7` or `0-5460`.
pub fn slot_range(text: &str) -> Result<RangeInclusive<u16>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse()?..=last.parse()?;
    ensure!(!range.is_empty() && *range.end() < SLOTS, "slots go from 0 to {}", SLOTS - 1);
    Ok(range)
}

/// With no content, the key is deleted.
pub fn commands(key: &[u8], content: Option<Content<'_>>) -> Vec<u8> {
    let mut all = pipe();
    match content {
        None => _ = all.cmd("DEL").arg(key),
        Some(Content { kind: Kind::String, value, expires }) => {
            all.cmd("SET").arg(key).arg(value).arg(expires.map(|at| ("PXAT", at.0)));
        }
        Some(Content { kind, value, expires }) => {
            all.atomic().cmd("DEL").arg(key);
            add_parts(&mut all, key, kind, Fields::new(value));
            expires.inspect(|at| _ = all.cmd("PEXPIREAT").arg(key).arg(at.0));
        }
    }
    all.get_packed_pipeline()
}

fn add_parts(all: &mut Pipeline, key: &[u8], kind: Kind, fields: Fields<'_>) {
    let (is_hash, mut times) = (kind == Kind::Hash, BTreeMap::<_, Vec<_>>::new());
    all.cmd(if is_hash { "HSET" } else { "SADD" }).arg(key);
    for field in fields.entries() {
        all.arg(field.name).arg(is_hash.then_some(field.value));
        field.expires.inspect(|at| times.entry(at.0).or_default().push(field.name));
    }
    for (at, names) in times {
        all.cmd("HPEXPIREAT").arg(key).arg((at, "FIELDS", names.len())).arg(names);
    }
}
