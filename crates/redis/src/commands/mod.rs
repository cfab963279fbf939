//! What each command means: its arguments are checked, and it is answered or turned into jobs.

mod about;
mod clients;
mod cluster;
mod field_expiry;
mod hashes;
mod probes;
mod reads;
mod session;
mod sets;
mod slow_log;
mod table;
mod times;
mod transaction;
mod users;
mod writes;

use std::borrow::Cow;

use hotshard_client::{Error, MAX_ID, MAX_KEY, MAX_KEYS, Moment, UnixMillis, Write};

pub use self::about::{Facts, Server};
pub use self::clients::{Client, Roster};
pub use self::cluster::{SLOTS, slot_of};
pub use self::session::Session;
use self::table::Command;
pub use self::times::Time;
use self::transaction::Transaction;
use crate::acl::Need;
use crate::replies::{Replies, Reply, Shape, View, error_text};
use crate::resp::{self, Encoder, Words};
use crate::schedule::{Due, Schedule, Spares};
use crate::waiting::Deadlines;

/// How much of a client's word an error repeats.
const QUOTED_BYTES: usize = 128;

/// The error reply to a command that has done nothing. It starts with its code.
#[derive(Debug)]
pub struct Refusal(Cow<'static, str>);

const SYNTAX: Refusal = Refusal(Cow::Borrowed("ERR syntax error"));

impl From<&'static str> for Refusal {
    fn from(text: &'static str) -> Self {
        Self(text.into())
    }
}

impl From<String> for Refusal {
    fn from(text: String) -> Self {
        Self(text.into())
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        error_text(error).into()
    }
}

/// How a command's handler ends. It adds no job and no reply before it knows that it will succeed.
type Handled = Result<(), Refusal>;

/// What a command can reach.
pub struct Context<'a> {
    pub session: &'a mut Session,
    pub schedule: &'a mut Schedule,
    pub replies: &'a mut Replies,
    pub spares: &'a mut Spares,
    pub server: Server<'a>,
    pub wall: UnixMillis,
    pub now: Moment,
    pub deadlines: Deadlines,
}

impl Context<'_> {
    /// Takes one command, which will get exactly one reply.
    pub fn run(&mut self, words: Words<'_>) {
        self.server.stats.commands += 1;
        match self.admit(words) {
            Ok(command) if self.session.transaction.is_some() => self.queue(command, words),
            Ok(command) => self.handle(command, words),
            Err(refusal) => self.refuse(refusal),
        }
        if self.replies.last_waits() {
            self.replies.trail.begin(words, self.now);
        }
    }

    /// Answers the next command with an error, which also dooms any transaction that it is in.
    pub fn refuse(&mut self, refusal: impl Into<Refusal>) {
        self.session.transaction.iter_mut().for_each(Transaction::doom);
        self.reply(|out| out.error(&refusal.into().0));
    }

    #[inline]
    fn handle(&mut self, command: &Command, words: Words<'_>) {
        if let Err(refusal) = (command.run)(self, words) {
            self.reply(|out| out.error(&refusal.0));
        }
    }

    fn admit(&mut self, words: Words<'_>) -> Result<&'static Command, Refusal> {
        let Some(command) = table::find(&words[0]) else {
            // A web page can make a browser post commands here. Its first lines give it away.
            self.session.ending |= is(&words[0], "post") || is(&words[0], "host:");
            return Err(unknown_command(words));
        };
        if !command.takes(words.len()) {
            if command.name == "exec" {
                self.session.transaction = None;
                return Err(
                    "EXECABORT Transaction discarded because of: wrong number of arguments \
                            for 'exec' command"
                        .into(),
                );
            }
            return Err(wrong_arity(command.name));
        }
        self.authorize(command, words)?;
        let mut keys = command.keys(words);
        if keys.len() > MAX_KEYS {
            return Err(Error::TooManyKeys.into());
        }
        if keys.any(|key| key.len() > MAX_KEY) {
            return Err(Error::KeyTooLong.into());
        }
        Ok(command)
    }

    /// Gives the command a reply that needs no job.
    fn reply(&mut self, write: impl FnOnce(&mut Encoder<'_>)) {
        let mut bytes = Vec::new();
        write(&mut Encoder { bytes: &mut bytes, protocol: self.session.protocol });
        self.expect(Shape::Ready(bytes), 0);
    }

    /// As [`Context::reply`], for the end of a handler.
    fn answer(&mut self, write: impl FnOnce(&mut Encoder<'_>)) -> Handled {
        self.reply(write);
        Ok(())
    }

    fn ok(&mut self) -> Handled {
        self.answer(|out| out.status("OK"))
    }

    /// Adds the reply, which takes the results of the last `results` lookups or writes.
    #[inline]
    fn expect(&mut self, shape: Shape, results: usize) {
        let reply = Reply { shape, protocol: self.session.protocol, results };
        match self.recording() {
            Some(transaction) => transaction.add_reply(reply),
            None => self.replies.expect(reply),
        }
    }

    #[inline]
    fn add_write(&mut self, key: &[u8], write: Write) {
        match self.recording() {
            Some(transaction) => transaction.add_step(write),
            None => self.schedule.write(key, write, self.now, self.deadlines.write),
        }
    }

    /// Adds the one write of a command whose first argument is its key, and its reply.
    fn write(&mut self, words: Words<'_>, write: Write, shape: Shape) -> Handled {
        self.add_write(&words[1], write);
        self.expect(shape, 1);
        Ok(())
    }

    /// Adds the reply of a command whose last `count` writes are its own.
    fn expect_writes(&mut self, shape: Shape, count: usize) {
        if self.recording().is_none() {
            self.schedule.join_writes(count);
        }
        self.expect(shape, count);
    }

    /// Adds the lookups of a command, and its reply.
    #[inline]
    fn read(&mut self, keys: Words<'_>, view: View) -> Handled {
        self.read_by(keys, view, Due { at: self.deadlines.read, firm: false })
    }

    /// The same for a subcommand's key, which the table of commands does not know of.
    fn read_argument(&mut self, key: Words<'_>, view: View) -> Handled {
        self.authorize_key(&key[0], Need::READ)?;
        if key[0].len() > MAX_KEY { Err(Error::KeyTooLong.into()) } else { self.read(key, view) }
    }

    #[inline]
    fn read_by(&mut self, keys: Words<'_>, view: View, due: Due) -> Handled {
        if let Some(transaction) = self.recording() {
            keys.iter().for_each(|_| transaction.add_step(view.step()));
        } else if keys.len() == 1 && !due.firm && self.schedule.has_line_for_read(&keys[0]) {
            self.schedule.read_in_line(&keys[0], view.step(), self.now, self.deadlines.write);
        } else {
            self.schedule.look_up(keys.iter(), (due, view.shows_value()), self.spares);
        }
        self.expect(Shape::Read(view), keys.len());
        Ok(())
    }

    /// The transaction that takes the jobs and the reply of the present command, if there is one.
    #[inline]
    fn recording(&mut self) -> Option<&mut Transaction> {
        self.session.transaction.as_mut().filter(|transaction| transaction.is_recording)
    }
}

/// Whether a word is `name` in any case.
fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

fn integer(word: &[u8]) -> Result<i64, Refusal> {
    resp::integer(word).ok_or_else(|| Error::NotAnInteger.into())
}

/// The start of a client's word, to repeat in an error.
fn quoted(word: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&word[..word.len().min(QUOTED_BYTES)])
}

/// An option or a subcommand, to match against.
fn lowercase(word: &[u8]) -> String {
    quoted(word).to_ascii_lowercase()
}

fn wrong_arity(name: &str) -> Refusal {
    let form = match name {
        "hs.spend" => "HS.SPEND key amount id",
        "hs.incrby" => "HS.INCRBY key amount id [PX milliseconds] [MAX most]",
        "hs.hspend" => "HS.HSPEND key id field amount [field amount ...]",
        _ => return format!("ERR wrong number of arguments for '{name}' command").into(),
    };
    format!(
        "ERR wrong number of arguments for '{name}' command: send {form}. The id, such as the \
         auction's, is up to {MAX_ID} bytes, and makes the command safe to repeat"
    )
    .into()
}

fn unknown_command(words: Words<'_>) -> Refusal {
    let mut arguments = String::new();
    for word in words.from(1).iter() {
        let Some(room @ 1..) = QUOTED_BYTES.checked_sub(arguments.len()) else { break };
        arguments += &format!("'{}' ", quoted(&word[..word.len().min(room)]));
    }
    format!("ERR unknown command '{}', with args beginning with: {arguments}", quoted(&words[0]))
        .into()
}

/// The refusal of a subcommand that is not among `known`, or has the wrong number of arguments.
fn bad_subcommand(words: Words<'_>, known: &[&str]) -> Refusal {
    let (command, subcommand) = (lowercase(&words[0]), lowercase(&words[1]));
    if known.contains(&subcommand.as_str()) {
        return wrong_arity(&format!("{command}|{subcommand}"));
    }
    let (word, command) = (quoted(&words[1]), command.to_ascii_uppercase());
    format!("ERR unknown subcommand '{word}'. Try {command} HELP.").into()
}

/// The reply to `HELP`: the subcommands.
fn help(context: &mut Context<'_>, known: &[&str]) -> Handled {
    context.answer(|out| {
        out.array(known.len());
        known.iter().for_each(|name| out.status(&name.to_ascii_uppercase()));
    })
}
