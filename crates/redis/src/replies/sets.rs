//! What a reply shows of a set.

use std::borrow::Cow;

use hotshard_client::{Members, MembersBuf, Outline, Write};

use super::Names;
use super::hashes::page;
use crate::resp::Encoder;

#[derive(Debug)]
pub enum SetView {
    Has(Vec<u8>),
    HasEach(Names),
    All,
    Count,
    /// The members that match, as the last page of a scan.
    Page(Option<Vec<u8>>),
    /// This error about a scan's argument, if the key holds a set. Valkey looks at the key first.
    RefusedPage(Cow<'static, str>),
}

impl SetView {
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Has(bytes) | Self::Page(Some(bytes)) => bytes.len(),
            Self::HasEach(names) => names.bytes(),
            _ => 0,
        }
    }

    /// The step of a transaction that finds as much of a set as this view shows.
    pub(super) fn step(&self) -> Write {
        Write::Outline(match self {
            Self::Has(member) => Outline::Among(MembersBuf::from_iter([member])),
            Self::HasEach(names) => Outline::Among(names.iter().collect()),
            Self::Count => Outline::MemberCount,
            Self::All | Self::Page(_) | Self::RefusedPage(_) => return Write::Inspect,
        })
    }

    pub(super) fn part(&self, members: Members<'_>, out: &mut Encoder<'_>) {
        match self {
            Self::Has(member) => out.integer(u8::from(members.contains(member))),
            Self::HasEach(names) => {
                out.array(names.iter().len());
                members.contains_each(names.iter()).for_each(|has| out.integer(u8::from(has)));
            }
            Self::All => {
                out.set(members.len());
                members.iter().for_each(|member| out.bulk(member));
            }
            Self::Count => out.integer(members.len()),
            Self::Page(pattern) => page(members.as_fields(), pattern.as_deref(), false, out),
            Self::RefusedPage(_) if members.is_empty() => Self::Page(None).part(members, out),
            Self::RefusedPage(why) => out.error(why),
        }
    }
}
