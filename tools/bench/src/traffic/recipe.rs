//! A workload's file, before its base is filled in and its ranges are drawn.

use anyhow::{Context, Result, bail};
use toml::{Table, Value};

macro_rules! built_in {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../workloads/", $name, ".toml")))),*]
    };
}

pub const BUILT_IN: &[(&str, &str)] = built_in!(
    "auction",
    "storm",
    "steady",
    "clustered",
    "heavy-shards",
    "tight-memory",
    "hot-counter",
    "ycsb-a",
    "ycsb-b",
    "ycsb-c",
    "auction-ids",
    "auction-hashes",
    "surges",
    "uneven",
    "busy-bidder",
    "rewrite",
    "heavy-tail",
    "fleeting",
    "tiny-values"
);

pub fn built_in(name: &str) -> Option<&'static str> {
    BUILT_IN.iter().find(|(known, _)| *known == name).map(|(_, text)| *text)
}

/// With `base = NAME`, what the text leaves out comes from that built-in workload.
pub fn parse(text: &str) -> Result<Table> {
    let mut table: Table = text.parse()?;
    let Some(base) = table.remove("base") else { return Ok(table) };
    let text = base.as_str().and_then(built_in);
    let mut whole = parse(text.with_context(|| format!("the base {base} is not built in"))?)?;
    overlay(&mut whole, table);
    Ok(whole)
}

fn overlay(base: &mut Table, changes: Table) {
    for (name, change) in changes {
        match (base.get_mut(&name), change) {
            (Some(Value::Table(inner)), Value::Table(changes)) => overlay(inner, changes),
            (_, change) => _ = base.insert(name, change),
        }
    }
}

/// Replaces each range `[least, most]` by the number that lies `place()` of the way between them.
pub fn draw(table: &mut Table, place: &mut dyn FnMut() -> f64) -> Result<()> {
    for (name, value) in table {
        let mut between = |least: f64, most: f64| least + (most - least) * place();
        match value {
            Value::Table(inner) => draw(inner, place)?,
            Value::Array(ends) => {
                *value = match ends[..] {
                    [Value::Float(least), Value::Float(most)] => between(least, most).into(),
                    [Value::Integer(least), Value::Integer(most)] => {
                        (between(least as f64, most as f64).round() as i64).into()
                    }
                    _ => bail!("the range of {name} must be two whole numbers or two fractions"),
                }
            }
            _ => {}
        }
    }
    Ok(())
}
