//! Builds each command's reply from the results of its jobs, and holds it until it is sent.
//!
//! A reply is concluded only when every job of its command has ended. The store ends a write only
//! once that is final, so nothing of a command can take effect after its reply.

mod hashes;
mod output;
mod sets;
mod shape;

use std::collections::VecDeque;

use hotshard_client::{Content, Done, Error, Kind, Large, Outcome, UnixMillis};

use self::hashes::MAX_FIELDS_REPLY;
pub use self::hashes::{HashView, Names};
use self::output::Output;
pub use self::sets::SetView;
use self::shape::found_by;
pub use self::shape::{Shape, View, with_keys};
use crate::limits::MAX_REPLY;
use crate::resp::{Encoder, Protocol};
use crate::schedule::Found;
use crate::slow_log::{Command, Trail};

/// A reply that is due.
#[derive(Debug)]
pub struct Reply {
    pub shape: Shape,
    pub protocol: Protocol,
    /// How many results it takes: one for each key.
    pub results: usize,
}

impl Reply {
    #[inline]
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.shape.bytes()
    }
}

/// How far the oldest reply has come.
#[derive(Default)]
struct Progress {
    results: usize,
    /// Keys that exist, or writes that applied.
    tally: usize,
    failure: Option<Failure>,
}

#[derive(Clone, Copy)]
enum Failure {
    Store(Error),
    TooLong,
    /// It would repeat the fields of a hash too often.
    Repeated,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Store(error)
    }
}

/// One connection's replies, in the order of its commands.
#[derive(Default)]
pub struct Replies {
    waiting: VecDeque<Reply>,
    waiting_bytes: usize,
    progress: Progress,
    pub output: Output,
    /// The errors written since this was last taken.
    pub errors: u64,
    pub trail: Trail,
    /// How many of the trail's commands have been answered. A transaction's steps count against that until they are.
    ended: isize,
}

impl Replies {
    /// Adds the reply to the next command.
    #[inline]
    pub fn expect(&mut self, reply: Reply) {
        self.waiting_bytes += reply.bytes();
        self.waiting.push_back(reply);
        self.write_ready();
    }

    /// Takes the answer of the next lookup, with its value's length and a large value's index.
    #[inline]
    pub fn take_found(
        &mut self,
        found: Found<'_>,
        extent: (usize, Option<&Large>),
        wall: impl Fn() -> UnixMillis,
    ) {
        // Most results are strings in the middle of a list.
        let (reply, progress) = (&self.waiting[0], &mut self.progress);
        if let Ok(Some(Content { kind: Kind::String, value, .. })) = found
            && let Shape::Read(View::Values | View::Answers) = reply.shape
            && (1..reply.results - 1).contains(&progress.results)
            && progress.failure.is_none()
            && self.output.partial() + value.len() < MAX_REPLY
        {
            progress.results += 1;
            return Encoder { bytes: self.output.end(), protocol: reply.protocol }.bulk(value);
        }
        self.add(|shape, out| match shape {
            Shape::Read(view) => view.part(found, extent, wall, out),
            _ => unreachable!("only reads look keys up"),
        });
    }

    /// Takes the result of the next job of any other kind.
    pub fn take(&mut self, done: &Done, wall: impl Fn() -> UnixMillis) {
        match done {
            Done::Write(Ok(outcome)) if matches!(self.waiting[0].shape, Shape::Transaction(..)) => {
                self.open_transaction();
                outcome.steps().for_each(|step| self.take_outcome(&step, &wall));
            }
            Done::Write(result) => self.take_outcome(result, wall),
            Done::Scan(result) => self.add(|shape, out| {
                shape.page_part(result.as_ref().map_err(|error| *error)?, out);
                Ok(true)
            }),
            Done::Count(result) => self.add(|shape, out| {
                shape.count_part(*result, out)?;
                Ok(true)
            }),
            Done::Lookups(_) => unreachable!("lookups come one by one"),
        }
    }

    /// The lookups still due to a command that has already failed.
    pub fn unwanted(&self) -> usize {
        match (self.progress.failure, self.waiting.front()) {
            (Some(_), Some(Reply { shape: Shape::Read(_), results, .. })) => {
                results - self.progress.results
            }
            _ => 0,
        }
    }

    /// The next command that has been answered after waiting for the store.
    #[inline]
    pub fn next_ended(&mut self) -> Option<Command<&[u8]>> {
        (self.ended > 0).then(|| self.ended -= 1)?;
        self.trail.end()
    }

    /// Whether the newest reply waits for the store.
    #[inline]
    pub fn last_waits(&self) -> bool {
        self.waiting.back().is_some_and(|reply| reply.results > 0)
    }

    /// Whether every command so far has its reply in the buffer.
    pub fn all_written(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The bytes that it holds.
    pub fn held(&self) -> usize {
        self.output.len() + self.waiting_bytes + self.trail.held()
    }

    /// Gives back memory that it does not use.
    pub fn shrink(&mut self) {
        self.waiting.shrink_to(2 * self.waiting.len());
        self.output.shrink();
        self.trail.shrink();
    }

    /// Takes the result of a write, or of a read that ran as [a step](View::step).
    fn take_outcome(&mut self, result: &Result<Outcome, Error>, wall: impl Fn() -> UnixMillis) {
        self.add(|shape, out| match (shape, result) {
            (Shape::Read(view), _) if !view.is_number() => {
                let found = found_by(result);
                let length = found.ok().flatten().map_or(0, |it| it.value.len());
                view.part(found, (length, None), wall, out)
            }
            _ => shape.outcome_part(result.as_ref().map_err(|error| *error)?, out),
        });
    }

    /// Starts the list that answers `EXEC`, and puts the replies of its commands in its place.
    fn open_transaction(&mut self) {
        let Reply { shape: Shape::Transaction(replies, _), protocol, .. } = self.pop() else {
            unreachable!("the oldest reply is a transaction's");
        };
        Encoder { bytes: self.output.end(), protocol }.array(replies.len());
        self.output.commit();
        for reply in replies.into_iter().rev() {
            self.waiting_bytes += reply.bytes();
            self.ended -= isize::from(reply.results > 0);
            self.waiting.push_front(reply);
        }
        self.write_ready();
    }

    /// Adds one result to the oldest reply. `part` writes it, and says whether it is tallied.
    #[inline]
    fn add(&mut self, part: impl FnOnce(&Shape, &mut Encoder<'_>) -> Result<bool, Failure>) {
        let (reply, progress) = (&self.waiting[0], &mut self.progress);
        let mut out = Encoder { bytes: self.output.end(), protocol: reply.protocol };
        if progress.results == 0 && matches!(reply.shape, Shape::Read(View::Values | View::Answers))
        {
            out.array(reply.results);
        }
        match part(&reply.shape, &mut out) {
            Ok(tallied) => progress.tally += usize::from(tallied),
            Err(unknown @ Failure::Store(Error::Unknown)) => progress.failure = Some(unknown),
            Err(failure) => progress.failure = progress.failure.or(Some(failure)),
        }
        if self.output.partial() > MAX_REPLY {
            progress.failure = Some(Failure::TooLong);
        }
        if progress.failure.is_some() {
            self.output.roll_back();
        }
        progress.results += 1;
        if progress.results == reply.results {
            self.conclude();
        }
    }

    fn conclude(&mut self) {
        let Reply { shape, protocol, results } = self.pop();
        let Progress { tally, failure, .. } = std::mem::take(&mut self.progress);
        let mut out = Encoder { bytes: self.output.end(), protocol };
        match (failure, shape) {
            (Some(failure), shape) => {
                self.errors += 1;
                let changed = tally > 0 && matches!(shape, Shape::Stored | Shape::Applied);
                out.error(&failure_text(failure, changed));
            }
            (None, Shape::Read(View::Existing) | Shape::Applied) => out.integer(tally),
            (None, Shape::Stored) if tally == results => out.status("OK"),
            (None, Shape::Stored) => out.null(),
            (None, _) => {}
        }
        self.output.commit();
        self.write_ready();
    }

    #[inline]
    fn write_ready(&mut self) {
        while let Some(Reply { results: 0, shape, .. }) = self.waiting.front() {
            let Shape::Ready(bytes) = shape else { return self.open_transaction() };
            self.errors += u64::from(bytes.starts_with(b"-"));
            self.output.end().extend_from_slice(bytes);
            self.output.commit();
            self.pop();
        }
    }

    #[inline]
    fn pop(&mut self) -> Reply {
        let reply = self.waiting.pop_front().expect("a reply is due");
        self.waiting_bytes -= reply.bytes();
        self.ended += isize::from(reply.results > 0);
        reply
    }
}

/// The reply to a failed command, some of whose writes have `changed` their keys.
fn failure_text(failure: Failure, changed: bool) -> String {
    match failure {
        Failure::Store(_) if changed => {
            "UNKNOWN only some of the command's writes are known to have applied".into()
        }
        Failure::Store(error) => error_text(error),
        Failure::TooLong => {
            format!("ERR a reply is at most {} MiB; ask for fewer keys", MAX_REPLY >> 20)
        }
        Failure::Repeated => format!(
            "ERR the fields in a reply are at most {} MiB; name each only once",
            MAX_FIELDS_REPLY >> 20
        ),
    }
}

/// The word that clients tell an error of the store by.
fn error_code(error: Error) -> &'static str {
    match error {
        Error::TryAgain | Error::TooManyIds => "TRYAGAIN",
        Error::Unknown => "UNKNOWN",
        Error::OutOfMemory => "OOM",
        Error::DataLoss | Error::IdUnclear => "DATALOSS",
        Error::WrongType => "WRONGTYPE",
        _ => "ERR",
    }
}

/// An error of the store, after its code.
pub fn error_text(error: Error) -> String {
    match error {
        Error::WrongType => {
            "WRONGTYPE Operation against a key holding the wrong kind of value".into()
        }
        _ => format!("{} {error}", error_code(error)),
    }
}
