//! A set in a file, which is a list in JSON. Parquet's lists come as that too.

use anyhow::{Context, Result, bail, ensure};
use hotshard_format::members::MembersBuf;
use indexmap::IndexSet;
use serde_json::value::RawValue;

use super::members::Bytes;
use super::missing::{Cell, SKIP_HINT};
use super::{Options, doubts, jsonl, quoted};

pub const MEMBERS: [&str; 2] = ["members", "members_base64"];

/// The encoded members in the cell, or `None` if the row is to be skipped. In a cell of base64, each of them is that.
pub fn read(list: Cell<'_>, is_exact: bool, options: &Options) -> Result<Option<Bytes<'static>>> {
    let form: jsonl::Form = if let Cell::Base64(_) = list { Cell::Base64 } else { Cell::Text };
    let list = list.into_written().map_or(Cell::Null, Cell::Text);
    let Some(list) = list.present(false, options)? else { return Ok(None) };
    let items: Vec<&RawValue> = serde_json::from_slice(&list).ok().with_context(|| {
        format!(r#"a set is a list such as ["cars", "pets"], but this is {}"#, quoted(&list))
    })?;
    ensure!(
        !items.is_empty() || options.skip_missing,
        "a set needs at least one member. Fill it in, {SKIP_HINT}"
    );
    let mut members = IndexSet::new();
    for item in items {
        if item.get().starts_with(['{', '[']) {
            bail!("a member must be a string or a number, not {}", quoted(item.get().as_bytes()));
        }
        match jsonl::cell(Some(item), form)?.present(is_exact, options).context("a member")? {
            Some(member) if is_exact => _ = members.insert(member.into_owned()),
            // Members are mostly ids, which the same tools spoil as they do keys.
            Some(member) => {
                doubts::refuse_spoilt_id("member", &member)?;
                members.insert(member.into_owned());
            }
            None if options.merge => {}
            None => return Ok(None),
        }
    }
    let encoded = MembersBuf::from_iter(&members).into_fields().into_bytes();
    Ok((!members.is_empty()).then(|| encoded.into()))
}
