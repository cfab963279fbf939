//! Prints each step of a run, with the processes' own logs, when asked to.

use std::fmt::{self, Write as _};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anstream::println;
use hotshard_format::peer::{Head, Message};
use hotshard_format::slot::Slot;
use hotshard_map::{ToCoordinator, ToNode};
use hotshard_node::{Answer, Done, Job};
use hotshard_wire::verb::Verb;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use zerocopy::FromBytes;

use crate::cues::verbs;
use crate::dice::Nanos;
use crate::host::Host;
use crate::net::{Packet, SocketId};
use crate::world::World;

/// `None` if there is no trace.
#[derive(Clone)]
pub struct Tracer(Option<Arc<Place>>);

/// The true time, and the index of the host that is running.
#[derive(Default)]
struct Place(AtomicU64, AtomicU64);

impl Tracer {
    pub fn new(on: bool) -> Self {
        Self(on.then(Arc::default))
    }

    pub fn capture_logs(&self) -> Option<DefaultGuard> {
        self.0.as_ref()?;
        let logs = tracing_subscriber::fmt()
            .with_max_level(tracing::Level::TRACE)
            .with_ansi(false)
            .log_internal_errors(false);
        Some(tracing::subscriber::set_default(logs.with_timer(self.clone()).finish()))
    }

    pub fn time_is(&self, now: Nanos) {
        self.0.iter().for_each(|place| place.0.store(now, Relaxed));
    }

    pub fn running(&self, host: Host) {
        self.0.iter().for_each(|place| place.1.store(host.index() as u64, Relaxed));
    }
}

impl FormatTime for Tracer {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        let Some(Place(now, host)) = self.0.as_deref() else { return Ok(()) };
        let host = Host::at(host.load(Relaxed) as usize);
        write!(out, "{:.6} {host}", now.load(Relaxed) as f64 / 1e9)
    }
}

impl World {
    pub(crate) fn trace(&self, line: fmt::Arguments) {
        if self.tracer.0.is_some() {
            println!("{:.6} {line}", self.now() as f64 / 1e9);
        }
    }

    pub(crate) fn trace_packet(&self, id: SocketId, packet: &Packet) {
        if self.tracer.0.is_none() {
            return;
        }
        let (from, to) = (self.net.remote(id), self.net.remote(id.other_end()));
        let text = match (packet, from, to) {
            (Packet::Frame(body), _, Host::Server(_)) => verbs(body).map(describe).collect(),
            (Packet::Frame(body), _, Host::Coordinator(_)) => match postcard::from_bytes(body) {
                Ok(ToCoordinator::Report(..)) => "Report".to_owned(),
                message => format!("{message:?}"),
            },
            (Packet::Frame(body), Host::Coordinator(_), _) => match postcard::from_bytes(body) {
                Ok(ToNode::Map(map)) => format!("Map {}", map.version),
                Ok(ToNode::Deltas(all)) => format!("Deltas to {:?}", all.last().map(|d| d.version)),
                message => format!("{message:?}"),
            },
            (Packet::Frame(body), Host::Node(_), _) => peer_frame(body),
            (Packet::Frame(body), ..) => format!("{} bytes", body.len()),
            _ => format!("{packet:?}"),
        };
        self.trace(format_args!("{from} -> {to} (link {}): {text}", id.0 / 2));
    }

    pub(crate) fn trace_job(&self, n: usize, ticket: usize, job: &Job) {
        if self.tracer.0.is_none() {
            return;
        }
        let shard = |key| crate::keys::shard_of(&self.map().settings, key);
        let name = |key| format!("{} (shard {}) ", short(key), shard(key));
        let text = match job {
            Job::Lookups(all) => {
                (0..all.len()).fold("get ".into(), |text: String, i| text + &name(all.key(i)))
            }
            Job::Write { key, write } | Job::BulkWrite { key, write, .. } => {
                format!("{}{}", name(key), crate::translate::action(write))
            }
            _ => format!("{job:?}"),
        };
        self.trace(format_args!("node{n} Ticket({ticket}) begins: {text}"));
    }

    pub(crate) fn trace_done(&self, n: usize, ticket: u64, done: &Done) {
        if self.tracer.0.is_none() {
            return;
        }
        let mut text = String::new();
        let _ = match done {
            Done::Lookups(all) => {
                all.answers().enumerate().try_for_each(|(i, answer)| match answer {
                    Answer::Value { value, .. } => {
                        write!(text, "{}={} ", short(all.key(i)), short(value))
                    }
                    _ => write!(text, "{}={answer:?} ", short(all.key(i))),
                })
            }
            Done::Write(Ok(outcome)) => {
                let old = outcome.old.as_deref().map(short);
                write!(text, "applied {}, number {}, old {old:?}", outcome.applied, outcome.number)
            }
            Done::Scan(Ok(page)) => {
                write!(text, "{} entries, cursor {:#x}", page.entries.len(), page.cursor)
            }
            _ => write!(text, "{done:?}"),
        };
        self.trace(format_args!("node{n} Ticket({ticket}) ends: {text}"));
    }
}

fn short(bytes: &[u8]) -> String {
    bytes[..bytes.len().min(12)].escape_ascii().to_string()
}

fn describe(verb: Verb) -> String {
    match verb {
        Verb::Read { offset, length } => format!("read {offset}+{length}; "),
        Verb::Write { offset, bytes } => format!("write {offset}+{}; ", bytes.len()),
        Verb::Swap { offset, expected, new } => {
            format!("swap {offset} {} to {}; ", operand(expected), operand(new))
        }
    }
}

/// A swap is of a slot or of a word.
fn operand(bytes: &[u8]) -> String {
    let slot = bytes.first_chunk().map(|&slot| Slot::from_bytes(slot));
    slot.map_or_else(|| format!("{bytes:?}"), describe_slot)
}

fn describe_slot(slot: Slot) -> String {
    format!("[v{} tag {:08x} at {}:{}]", slot.version(), slot.tag(), slot.segment(), slot.offset())
}

fn peer_frame(body: &[u8]) -> String {
    let (head, mut rest) = Head::ref_from_prefix(body).expect("a peer's frame has a head");
    let mut text = format!(
        "#{} confirms {}, clock {}, leases from {} and {}",
        head.number, head.confirmed, head.clock, head.answers_lease, head.tables_lease
    );
    while let Some((message, after)) = Message::decode(rest).filter(|_| !head.has(Head::BARE)) {
        let _ = match message {
            Message::Write { request, key, .. } => {
                write!(text, "; Write({request}, {})", short(key))
            }
            Message::Value { request, value, .. } => {
                write!(text, "; Value({request}, {})", short(value))
            }
            Message::Found(request, slot) => {
                write!(text, "; Found({request}, {})", describe_slot(slot))
            }
            Message::Written(request, _) => write!(text, "; Written({request})"),
            Message::Page { request, keys, next, .. } => {
                write!(text, "; Page({request}, {keys}, {next:?})")
            }
            _ => write!(text, "; {message:?}"),
        };
        rest = after;
    }
    text
}
