//! The last commands that were slow, and whom they waited for.
//!
//! In an overload every command is slow. So an entry only takes over some bytes, and is made sense of when it is read.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hotshard_client::{Moment, UnixMillis, Wait};

use crate::commands::Client;
use crate::resp::Words;

/// These three are Valkey's.
pub const MOST_ENTRIES: usize = 128;
const MOST_WORDS: usize = 32;
const MOST_WORD_BYTES: usize = 128;
const MOST_WAITS: usize = 256;
/// Each word that is kept follows its whole length, in this many bytes.
const LENGTH: usize = size_of::<u32>();

/// A connection's commands that wait for the store, oldest first.
#[derive(Default)]
pub struct Trail {
    /// When each was taken, its number of words, and the bytes that are kept of those.
    commands: VecDeque<(Moment, u32, u32)>,
    bytes: Vec<u8>,
    /// Those before this belong to commands that have ended.
    start: usize,
}

impl Trail {
    #[inline]
    pub fn begin(&mut self, words: Words<'_>, now: Moment) {
        if self.start > self.bytes.len() / 2 {
            self.bytes.drain(..std::mem::take(&mut self.start));
        }
        let before = self.bytes.len();
        for word in words.iter().take(MOST_WORDS - usize::from(words.len() > MOST_WORDS)) {
            self.bytes.extend_from_slice(&(word.len() as u32).to_le_bytes());
            self.bytes.extend_from_slice(&word[..word.len().min(MOST_WORD_BYTES)]);
        }
        self.commands.push_back((now, words.len() as u32, (self.bytes.len() - before) as u32));
    }

    /// Takes the oldest.
    #[inline]
    pub fn end(&mut self) -> Option<Command<&[u8]>> {
        let (taken, count, length) = self.commands.pop_front()?;
        self.start += length as usize;
        Some(Command { taken, count, words: &self.bytes[self.start - length as usize..self.start] })
    }

    pub fn held(&self) -> usize {
        self.bytes.len() - self.start
    }

    pub fn shrink(&mut self) {
        self.bytes.drain(..std::mem::take(&mut self.start));
        self.bytes.shrink_to(2 * self.bytes.len());
        self.commands.shrink_to(2 * self.commands.len());
    }
}

#[derive(Default)]
pub struct Command<W> {
    pub taken: Moment,
    count: u32,
    words: W,
}

/// Each with the time at which it was seen to go on.
type Waits = Arc<Vec<(Arc<Wait>, Moment)>>;

#[derive(Default)]
pub struct Entry {
    pub id: u64,
    pub wall: UnixMillis,
    pub took: Duration,
    command: Command<Vec<u8>>,
    pub address: Option<std::net::SocketAddr>,
    pub name: String,
    waits: Waits,
}

pub struct SlowLog {
    pub threshold: Duration,
    /// The newest first.
    pub entries: VecDeque<Entry>,
    next_id: u64,
    waits: Waits,
}

impl SlowLog {
    pub fn new(threshold: Duration) -> Self {
        Self { threshold, entries: VecDeque::new(), next_id: 0, waits: Waits::default() }
    }

    /// Takes in what the node has seen its jobs wait for.
    pub fn learn(&mut self, seen: impl Iterator<Item = (Wait, Moment)>) {
        let mut new = Vec::from_iter(seen.map(|(wait, at)| (Arc::new(wait), at)));
        if !new.is_empty() {
            new.extend(self.waits.iter().take(MOST_WAITS.saturating_sub(new.len())).cloned());
            self.waits = new.into();
        }
    }

    pub fn add(
        &mut self,
        command: Command<&[u8]>,
        client: &Client,
        (now, wall): (Moment, UnixMillis),
    ) {
        let is_full = self.entries.len() == MOST_ENTRIES;
        let mut entry = self.entries.pop_back_if(|_| is_full).unwrap_or_default();
        (entry.id, entry.wall, entry.took) = (self.next_id, wall, now - command.taken);
        (entry.command.taken, entry.command.count) = (command.taken, command.count);
        command.words.clone_into(&mut entry.command.words);
        (entry.address, entry.waits) = (client.address, self.waits.clone());
        entry.name.clone_from(&client.name);
        self.entries.push_front(entry);
        self.next_id += 1;
    }
}

impl Entry {
    /// The command as Valkey shortens it, and then whom it waited for, if that is known.
    pub fn words(&self) -> Vec<Vec<u8>> {
        let mut words =
            Vec::from_iter(self.kept().map(|(word, length)| match length - word.len() {
                0 => word.to_vec(),
                more => [word, format!("... ({more} more bytes)").as_bytes()].concat(),
            }));
        let more = self.command.count as usize - words.len();
        words.extend((more > 0).then(|| format!("... ({more} more arguments)").into()));
        words.extend(self.cause());
        words
    }

    /// The start of each word, and its length.
    fn kept(&self) -> impl Iterator<Item = (&[u8], usize)> {
        let mut rest = &self.command.words[..];
        std::iter::from_fn(move || {
            let length = u32::from_le_bytes(rest.split_off(..LENGTH)?.try_into().ok()?) as usize;
            Some((rest.split_off(..length.min(MOST_WORD_BYTES))?, length))
        })
    }

    /// The longest wait for one of its keys, or else the longest of any while it ran.
    fn cause(&self) -> Option<Vec<u8>> {
        let (taken, ended) = (self.command.taken, self.command.taken + self.took);
        let is_own = |key: &Vec<u8>| {
            self.kept().skip(1).any(|(word, length)| length == key.len() && key.starts_with(word))
        };
        let rated = self.waits.iter().map(|(wait, seen)| {
            (
                wait.key.as_ref().filter(|it| is_own(it)),
                ended.min(*seen) - taken.max(wait.since),
                &wait.awaited,
            )
        });
        let (key, span, awaited) =
            rated.filter(|it| !it.1.is_zero()).max_by_key(|it| (it.0.is_some(), it.1))?;
        let wait = format!("{:.1} ms for {awaited}", span.as_secs_f64() * 1e3);
        Some(match key {
            Some(key) => [
                b"(the key ",
                &key[..key.len().min(MOST_WORD_BYTES)],
                b" waited ",
                wait.as_bytes(),
                b")",
            ]
            .concat(),
            None => format!("(meanwhile this node waited {wait})").into(),
        })
    }
}
