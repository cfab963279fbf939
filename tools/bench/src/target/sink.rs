//! Turns one connection's replies into ends of jobs.

use hotshard_client::{Content, Done, Error, FieldsBuf, Kind, Lookups, Outcome};
use slab::Slab;

use super::connection::Expected;
use super::reply::Reply;
use crate::traffic::field_name;

/// What one connection's replies have begun and not ended.
#[derive(Clone, Default)]
pub struct Partial {
    /// The writes that wait for their `WAIT`.
    unconfirmed: Vec<(u64, Outcome)>,
    hash: FieldsBuf,
}

pub struct Sink<'a> {
    pub jobs: &'a mut Slab<(u64, Lookups)>,
    pub partial: &'a mut Partial,
    pub confirms: bool,
    pub hash_fields: usize,
    pub complaint: &'a mut Option<String>,
    pub ended: &'a mut Vec<(u64, Done)>,
}

impl Sink<'_> {
    #[inline]
    fn answer(&mut self, job: usize, index: usize, kind: Kind, reply: Reply<'_>) {
        let lookups = &mut self.jobs[job].1;
        let found = match reply {
            Reply::Bulk(value) => Ok(Some(Content { kind, value, expires: None })),
            Reply::Null => Ok(None),
            _ => Err(error_of(reply)),
        };
        lookups.set_content(index, found);
        if lookups.unanswered() == 0 {
            let (token, lookups) = self.jobs.remove(job);
            self.ended.push((token, Done::Lookups(lookups)));
        }
    }

    /// An error is given for every field that is left, so the last one decides.
    fn field(&mut self, job: usize, index: usize, nth: u8, reply: Reply<'_>) {
        if let Reply::Bulk(value) = reply {
            self.partial.hash.push(field_name(nth), value);
        }
        if usize::from(nth) + 1 == self.hash_fields {
            let hash = std::mem::take(&mut self.partial.hash).into_bytes();
            let whole = match reply {
                Reply::Bulk(_) | Reply::Null if !hash.is_empty() => Reply::Bulk(&hash),
                _ => reply,
            };
            self.answer(job, index, Kind::Hash, whole);
        }
    }

    #[inline]
    pub fn take(&mut self, expected: Expected, reply: Reply<'_>) {
        if let Reply::Error(text) = reply {
            self.complaint.get_or_insert_with(|| text.escape_ascii().to_string());
        }
        match expected {
            Expected::Auth | Expected::Array(_) => {}
            Expected::Key { job, index } => self.answer(job, index, Kind::String, reply),
            Expected::Field { job, index, nth } => self.field(job, index, nth, reply),
            Expected::Write { token } => match outcome_of(reply) {
                Ok(outcome) if self.confirms => self.partial.unconfirmed.push((token, outcome)),
                end => self.ended.push((token, Done::Write(end))),
            },
            Expected::Wait => {
                let replicated = matches!(reply, Reply::Integer(1..));
                for (token, outcome) in self.partial.unconfirmed.drain(..) {
                    let end = if replicated { Ok(outcome) } else { Err(Error::Unknown) };
                    self.ended.push((token, Done::Write(end)));
                }
            }
        }
    }
}

fn outcome_of(reply: Reply<'_>) -> Result<Outcome, Error> {
    let applied = Outcome { applied: true, ..Outcome::default() };
    match reply {
        Reply::Status => Ok(applied),
        Reply::Integer(number) => Ok(Outcome { number, ..applied }),
        _ => Err(error_of(reply)),
    }
}

fn error_of(reply: Reply<'_>) -> Error {
    let Reply::Error(text) = reply else { return Error::Unknown };
    match text.split(|&byte| byte == b' ').next() {
        Some(b"TRYAGAIN" | b"MOVED" | b"ASK" | b"CLUSTERDOWN" | b"LOADING") => Error::TryAgain,
        Some(b"WRONGTYPE") => Error::WrongType,
        Some(b"OOM") => Error::OutOfMemory,
        Some(b"DATALOSS") => Error::DataLoss,
        _ => Error::Unknown,
    }
}
