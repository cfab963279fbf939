//! The commands that read.

use std::time::Duration;

use hotshard_client::{Job, Kind, MAX_KEY, REQUEST_LIMIT, less_hand_back};

use super::{Context, Handled, SYNTAX, integer, lowercase, quoted};
use crate::glob::Glob;
use crate::replies::{Shape, View};
use crate::resp::Words;
use crate::schedule::Due;

/// The `COUNT` of a scan that gives none, and the largest that is followed.
const SCAN_COUNT: u32 = 10;
const MAX_SCAN_COUNT: i64 = 1000;
/// The types that Valkey knows, and that no key has here.
const OTHER_TYPES: [&str; 4] = ["list", "set", "zset", "stream"];

/// `HS.MGET microseconds key...`
pub fn get_within(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let micros = u64::try_from(integer(&words[1])?).map_err(|_| "ERR timeout is negative")?;
    let within = less_hand_back(Duration::from_micros(micros)).min(REQUEST_LIMIT);
    let due = Due { at: context.deadlines.read.min(context.now + within), firm: true };
    context.read_by(words.from(2), View::Answers, due)
}

/// `SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]`
pub fn scan(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let cursor = str::from_utf8(&words[1]).ok().and_then(|text| text.parse().ok());
    let cursor = cursor.ok_or("ERR invalid cursor")?;
    let (mut pattern, mut count, mut kinds) = (None, SCAN_COUNT, &[Kind::String, Kind::Hash][..]);
    let mut options = words.from(2).iter();
    while let Some(option) = options.next() {
        match (lowercase(option).as_str(), options.next()) {
            ("match", Some(word)) if word.len() > MAX_KEY => {
                return Err("ERR a pattern is at most 4 KiB".into());
            }
            ("match", Some(word)) => pattern = Some(word.to_vec()),
            ("count", Some(word)) => match integer(word)? {
                ..1 => return Err(SYNTAX),
                asked => count = asked.min(MAX_SCAN_COUNT) as u32,
            },
            ("type", Some(word)) => {
                kinds = match lowercase(word).as_str() {
                    "string" => &[Kind::String],
                    "hash" => &[Kind::Hash],
                    other if OTHER_TYPES.contains(&other) => &[],
                    _ => return Err(format!("ERR unknown type name '{}'", quoted(word)).into()),
                }
            }
            _ => return Err(SYNTAX),
        }
    }
    // A page is matched in one go, so a costly pattern gets a shorter one.
    let cost = pattern.as_deref().map_or(1, Glob::cost);
    let count = count.min((MAX_SCAN_COUNT as usize / cost) as u32);
    context.schedule.scan_or_count(Job::Scan { cursor, count }, context.deadlines.read);
    context.expect(Shape::Keys(pattern, kinds), 1);
    Ok(())
}

/// `DBSIZE`
pub fn size(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    context.schedule.scan_or_count(Job::Count, context.deadlines.read);
    context.expect(Shape::Size, 1);
    Ok(())
}
