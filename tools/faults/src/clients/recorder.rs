//! One connection, and the log of all that went over it.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use hotshard_history::{Action, Condition, FINAL_AFTER, History, Operation, Reply};
use redis::{Parser, Value, cmd};

use super::resp::{self, Fate};
use super::{Kind, Site};

/// Well over the 2 s in which every request must end, so that a late reply is timed.
pub const SILENCE: Duration = Duration::from_secs(5);
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
const MAX_COMPLAINTS: usize = 10;

pub type Request = (String, Action);

/// Requests that were sent together, and how they ended.
#[derive(Clone, Copy, Debug)]
pub struct Batch {
    pub node: usize,
    pub kind: Kind,
    pub call: u64,
    pub end: u64,
    pub served: u32,
    pub refused: u32,
    pub unknown: u32,
    pub out_of_memory: u32,
    pub data_loss: u32,
    pub unanswered: u32,
}

/// The time in which a client wrote and read a key of every shard, retries included.
#[derive(Clone, Copy, Debug)]
pub struct Sweep {
    pub node: usize,
    pub call: u64,
    pub end: u64,
}

#[derive(Default)]
pub struct Log {
    pub history: History,
    pub batches: Vec<Batch>,
    pub sweeps: Vec<Sweep>,
    /// Wrong replies that the history does not show.
    pub complaints: Vec<String>,
    /// The size of the values in acknowledged puts.
    pub bytes_put: u64,
    /// Requests that were served through the library. They are in no batch.
    pub library_served: u64,
}

impl Log {
    pub fn merge(&mut self, other: Self) {
        self.history.merge(other.history);
        self.batches.extend(other.batches);
        self.sweeps.extend(other.sweeps);
        self.complaints.extend(other.complaints);
        self.complaints.truncate(MAX_COMPLAINTS);
        self.bytes_put += other.bytes_put;
        self.library_served += other.library_served;
    }
}

pub struct Recorder {
    site: Arc<Site>,
    id: u32,
    node: usize,
    kind: Kind,
    connection: Option<(TcpStream, Parser)>,
    /// Whether the last connection was ended by its node, and not given up for its silence.
    hung_up: bool,
    log: Log,
}

impl Recorder {
    pub fn new(site: Arc<Site>, id: u32, node: usize, kind: Kind) -> Self {
        Self { site, id, node, kind, connection: None, hung_up: false, log: Log::default() }
    }

    pub fn finish(self) -> Log {
        self.log
    }

    /// Connects if need be, and says whether there is a connection.
    pub fn connect(&mut self) -> bool {
        if self.connection.is_none() {
            self.connection = self.open().inspect_err(|_| thread::sleep(RECONNECT_PAUSE)).ok();
        }
        self.connection.is_some()
    }

    fn open(&self) -> Result<(TcpStream, Parser)> {
        let mut stream = TcpStream::connect_timeout(&self.site.nodes[self.node], SILENCE)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(SILENCE))?;
        stream.set_write_timeout(Some(SILENCE))?;
        let password = self.site.password();
        let mut greeting = cmd(if password.is_some() { "AUTH" } else { "PING" });
        stream.write_all(&greeting.arg(password).get_packed_command())?;
        let mut parser = Parser::new();
        let reply = parser.parse_value(&stream)?;
        ensure!(!matches!(reply, Value::ServerError(_)), "turned away: {reply:?}");
        Ok((stream, parser))
    }

    /// Sends the requests as one pipeline, and returns how each ended.
    pub fn send(&mut self, requests: &[Request]) -> Vec<(Reply, Fate)> {
        self.send_then(requests, || ())
    }

    /// Calls `sent` once the requests are on their way.
    pub fn send_then(&mut self, requests: &[Request], sent: impl FnOnce()) -> Vec<(Reply, Fate)> {
        let (mut bytes, mut counts) = (Vec::new(), Vec::new());
        for (key, action) in requests {
            let commands = resp::commands(key, action);
            commands.iter().for_each(|command| command.write_packed_command(&mut bytes));
            counts.push(commands.len());
        }
        let call = self.write(&bytes);
        sent();
        let answer = |count| ((0..count).fold(None, |_, _| self.read()), self.site.now());
        let answers = counts.into_iter().map(answer).collect();
        self.record(requests, call, answers)
    }

    /// As [`send`](Self::send), but in pieces, so that some requests begin after others have run. Half of the
    /// reads are sent as `HS.MGET`, which begins a new batch.
    pub fn trickle(&mut self, requests: &[Request], rng: &mut Rng) -> Vec<(Reply, Fate)> {
        self.connect();
        let mut pieces = Vec::new();
        for piece in requests.chunks(rng.usize(1..=requests.len())) {
            let mut bytes = Vec::new();
            for (key, action) in piece {
                match *action == Action::Get && rng.bool() {
                    true => cmd("HS.MGET").arg(1_000_000).arg(key).write_packed_command(&mut bytes),
                    false => resp::command(key, action).write_packed_command(&mut bytes),
                }
            }
            thread::sleep(Duration::from_micros(rng.u64(..2000)));
            // Replies on a new connection would be taken for those of earlier pieces.
            pieces.push((piece, self.connection.is_some().then(|| self.write(&bytes)).flatten()));
        }
        let only = |value| match value {
            Value::Array(mut values) if values.len() == 1 => values.remove(0),
            other => other,
        };
        let mut endings = Vec::new();
        for (piece, call) in pieces {
            let answers = piece.iter().map(|_| (self.read().map(only), self.site.now())).collect();
            endings.extend(self.record(piece, call, answers));
        }
        endings
    }

    /// Reads the keys of `requests` with one `HS.MGET`.
    pub fn get_many(&mut self, requests: &[Request], deadline: Duration) {
        let mut command = cmd("HS.MGET");
        command.arg(deadline.as_micros() as u64);
        requests.iter().fold(&mut command, |command, (key, _)| command.arg(key));
        let call = self.write(&command.get_packed_command());
        let (value, end) = (self.read(), self.site.now());
        let answers = match value {
            Some(Value::Array(values)) if values.len() == requests.len() => {
                values.into_iter().map(|value| (Some(value), end)).collect()
            }
            other => vec![(other, end); requests.len()],
        };
        self.record(requests, call, answers);
    }

    /// Repeats each request until it is served or lost for good, or until `give_up`. Returns
    /// whether all were. `again` may change a request before it is repeated.
    pub fn insist(
        &mut self,
        mut requests: Vec<Request>,
        mut again: impl FnMut(&mut Request),
        give_up: impl Fn() -> bool,
    ) -> bool {
        loop {
            let mut fates = self.send(&requests).into_iter().map(|(_, fate)| fate);
            requests.retain(|_| !matches!(fates.next(), Some(Fate::Served | Fate::DataLoss)));
            if requests.is_empty() || give_up() {
                return requests.is_empty();
            }
            requests.iter_mut().for_each(&mut again);
            thread::sleep(Duration::from_millis(5));
        }
    }

    pub fn complain(&mut self, what: std::fmt::Arguments) {
        if self.log.complaints.len() < MAX_COMPLAINTS {
            self.log.complaints.push(format!("node-{} {what}", self.node));
        }
    }

    pub fn swept(&mut self, call: u64) {
        self.log.sweeps.push(Sweep { node: self.node, call, end: self.site.now() });
    }

    /// The time just before the first byte, or `None` if nothing was sent.
    fn write(&mut self, bytes: &[u8]) -> Option<u64> {
        self.connect();
        let call = self.site.now();
        if let Err(error) = self.connection.as_mut()?.0.write_all(bytes) {
            self.lose_connection(matches!(error.kind(), BrokenPipe | ConnectionReset));
        }
        Some(call)
    }

    fn read(&mut self) -> Option<Value> {
        let (stream, parser) = self.connection.as_mut()?;
        let value = parser.parse_value(stream);
        value.inspect_err(|error| self.lose_connection(error.is_connection_dropped())).ok()
    }

    fn lose_connection(&mut self, hung_up: bool) {
        (self.connection, self.hung_up) = (None, hung_up);
    }

    fn record(
        &mut self,
        requests: &[Request],
        call: Option<u64>,
        answers: Vec<(Option<Value>, u64)>,
    ) -> Vec<(Reply, Fate)> {
        let Some(call) = call else {
            return vec![(Reply::Refused, Fate::Unanswered); requests.len()];
        };
        let end = answers.last().map_or(call, |(_, end)| *end);
        let mut endings = Vec::new();
        for ((key, action), (value, end)) in requests.iter().zip(answers) {
            let (reply, fate) = self.interpret(key, action, value);
            if let (Action::Put { value, condition: Condition::Always, .. }, Fate::Served) =
                (action, fate)
            {
                self.log.bytes_put += resp::size(value).unwrap_or(value.len()) as u64;
            }
            endings.push((reply.clone(), fate));
            // Its node can have begun it as late as just before it hung up.
            let end =
                if fate == Fate::Unanswered && self.hung_up { end + FINAL_AFTER } else { end };
            let operation = Operation { client: self.id, call, end, action: action.clone(), reply };
            self.log.history.record(key.as_bytes(), operation);
        }
        let count = |fate| endings.iter().filter(|(_, it)| *it == fate).count() as u32;
        self.log.batches.push(Batch {
            node: self.node,
            kind: self.kind,
            call,
            end,
            served: count(Fate::Served),
            refused: count(Fate::Refused),
            unknown: count(Fate::Unknown),
            out_of_memory: count(Fate::OutOfMemory),
            data_loss: count(Fate::DataLoss),
            unanswered: count(Fate::Unanswered),
        });
        endings
    }

    fn interpret(&mut self, key: &str, action: &Action, value: Option<Value>) -> (Reply, Fate) {
        let silence = if self.hung_up { Reply::Unknown } else { Reply::Unanswered };
        let Some(value) = value else { return (silence, Fate::Unanswered) };
        resp::reply(action, &value).unwrap_or_else(|| {
            self.complain(format_args!("answered {key} {action} with {value:?}"));
            (Reply::Unknown, Fate::Unknown)
        })
    }
}
