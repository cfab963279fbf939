//! The commands that read.

use std::time::Duration;

use hotshard_client::{Glob, Job, Kind, MAX_KEY, REQUEST_LIMIT, less_hand_back};

use super::{Context, Handled, Refusal, SYNTAX, hashes, integer, lowercase, quoted, sets};
use crate::replies::{HashView, SetView, Shape, View};
use crate::resp::Words;
use crate::schedule::Due;

/// The `COUNT` of a scan that gives none. Redis has 10, but here a page's round trips cost as much as some
/// hundred keys.
const SCAN_COUNT: u32 = 250;
/// The largest that is followed.
const MAX_SCAN_COUNT: i64 = 1000;
/// All names in a hash are matched in one go. With this, that takes no longer than a page of keys can.
const MAX_FIELD_PATTERN: usize = 255;
/// The types that Valkey knows, and that no key has here.
const OTHER_TYPES: [&str; 3] = ["list", "zset", "stream"];

/// `HS.MGET microseconds key...`
pub fn get_within(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let micros = u64::try_from(integer(&words[1])?).map_err(|_| "ERR timeout is negative")?;
    let within = less_hand_back(Duration::from_micros(micros)).min(REQUEST_LIMIT);
    let due = Due { at: context.deadlines.read.min(context.now + within), firm: true };
    context.read_by(words.from(2), View::Answers, due)
}

struct ScanOptions {
    pattern: Option<Vec<u8>>,
    count: u32,
    kinds: &'static [Kind],
    with_values: bool,
}

impl ScanOptions {
    /// They are for a scan `within` a value of that kind, or else of all keys.
    fn parse(words: Words<'_>, within: Option<Kind>) -> Result<Self, Refusal> {
        let kinds = &[Kind::String, Kind::Hash, Kind::Set];
        let mut it = Self { pattern: None, count: SCAN_COUNT, kinds, with_values: true };
        let mut words = words.iter();
        while let Some(option) = words.next() {
            let mut argument = || words.next().ok_or(SYNTAX);
            match lowercase(option).as_str() {
                "match" => it.pattern = Some(argument()?.to_vec()),
                "count" => match integer(argument()?)? {
                    ..1 => return Err(SYNTAX),
                    asked => it.count = asked.min(MAX_SCAN_COUNT) as u32,
                },
                "type" if within.is_none() => it.kinds = kinds_named(argument()?)?,
                "novalues" if within == Some(Kind::Hash) => it.with_values = false,
                "novalues" => return Err("ERR NOVALUES option can only be used in HSCAN".into()),
                "noscores" => return Err("ERR NOSCORES option can only be used in ZSCAN".into()),
                _ => return Err(SYNTAX),
            }
        }
        match it.pattern.as_ref().map_or(0, Vec::len) {
            long if long > MAX_KEY => Err("ERR a pattern is at most 4 KiB".into()),
            long if long > MAX_FIELD_PATTERN && within.is_some() => Err(format!(
                "ERR a pattern for fields or members is at most {MAX_FIELD_PATTERN} bytes"
            )
            .into()),
            _ => Ok(it),
        }
    }
}

fn kinds_named(word: &[u8]) -> Result<&'static [Kind], Refusal> {
    match lowercase(word).as_str() {
        "string" => Ok(&[Kind::String]),
        "hash" => Ok(&[Kind::Hash]),
        "set" => Ok(&[Kind::Set]),
        other if OTHER_TYPES.contains(&other) => Ok(&[]),
        _ => Err(format!("ERR unknown type name '{}'", quoted(word)).into()),
    }
}

fn cursor(word: &[u8]) -> Result<u64, Refusal> {
    let cursor = str::from_utf8(word).ok().and_then(|text| text.parse().ok());
    cursor.or((word == b"-0").then_some(0)).ok_or("ERR invalid cursor".into())
}

/// `HSCAN key cursor [MATCH pattern] [COUNT count] [NOVALUES]`. A hash is read whole, so its first
/// page is its last.
pub fn scan_fields(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    cursor(&words[2])?;
    let view = match ScanOptions::parse(words.from(3), Some(Kind::Hash)) {
        Ok(ScanOptions { pattern, with_values, .. }) => HashView::Page { pattern, with_values },
        Err(why) => HashView::RefusedPage(why.0),
    };
    hashes::read(context, words, view)
}

/// `SSCAN key cursor [MATCH pattern] [COUNT count]`, whose first page is its last too.
pub fn scan_members(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    cursor(&words[2])?;
    let view = match ScanOptions::parse(words.from(3), Some(Kind::Set)) {
        Ok(options) => SetView::Page(options.pattern),
        Err(why) => SetView::RefusedPage(why.0),
    };
    sets::read(context, words, view)
}

/// `SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]`
pub fn scan(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let cursor = cursor(&words[1])?;
    let ScanOptions { pattern, count, kinds, .. } = ScanOptions::parse(words.from(2), None)?;
    // A page is matched in one go, so a costly pattern gets a shorter one.
    let cost = pattern.as_deref().map_or(1, Glob::cost);
    let count = count.min((MAX_SCAN_COUNT as usize / cost) as u32);
    context.schedule.scan_or_count(Job::ScanKeys { cursor, count }, context.deadlines.read);
    context.expect(Shape::Keys(pattern, kinds, context.session.user.clone()), 1);
    Ok(())
}

/// `DBSIZE`
pub fn size(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    context.schedule.scan_or_count(Job::Count, context.deadlines.read);
    context.expect(Shape::Size, 1);
    Ok(())
}
