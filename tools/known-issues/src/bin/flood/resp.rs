//! A clock, random numbers, arguments and a Redis client that never resends.
use std::collections::HashMap;
use std::io::{BufRead, BufReader, ErrorKind, Read, Result, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Microseconds on the clock of Python's `time.monotonic`.
pub fn now() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}
pub fn sleep(micros: u64) {
    std::thread::sleep(Duration::from_micros(micros))
}

pub fn mix(mut z: u64) -> u64 {
    z = z.wrapping_add(0x9e3779b97f4a7c15);
    z = (z ^ z >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
    z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
    z ^ z >> 31
}
pub struct Rng(pub u64);
impl Rng {
    pub fn below(&mut self, n: u64) -> u64 {
        self.0 = self.0.wrapping_add(1);
        mix(self.0) % n
    }
}

/// Arguments of the form name=value.
pub struct Args(HashMap<String, String>);
impl Args {
    pub fn read() -> Self {
        Self(
            std::env::args()
                .skip(1)
                .map(|a| a.split_once('=').map(|(k, v)| (k.into(), v.into())).expect("name=value"))
                .collect(),
        )
    }
    pub fn text<'a>(&'a self, name: &str, or: &'a str) -> &'a str {
        self.0.get(name).map_or(or, |v| v)
    }
    pub fn number(&self, name: &str, or: u64) -> u64 {
        self.0.get(name).map_or(or, |v| v.parse().expect(name))
    }
    pub fn ports(&self) -> Vec<u16> {
        self.0["ports"].split(',').map(|p| p.parse().unwrap()).collect()
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    Value,
    Error(String),
    List(Vec<Reply>),
    Broken,
    Timeout,
    Unsent,
}

pub fn encode<W: AsRef<[u8]>>(out: &mut Vec<u8>, words: &[W]) {
    write!(out, "*{}\r\n", words.len()).unwrap();
    for word in words {
        write!(out, "${}\r\n", word.as_ref().len()).unwrap();
        out.extend(word.as_ref());
        out.extend(b"\r\n");
    }
}

pub fn read(from: &mut BufReader<TcpStream>) -> Result<Reply> {
    let mut line = String::new();
    if from.read_line(&mut line)? < 3 || !line.ends_with('\n') {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let rest = line[1..].trim_end();
    Ok(match (line.as_bytes()[0], rest.parse::<i64>()) {
        (b'+' | b':', _) | (b'$' | b'*', Ok(-1)) => Reply::Value,
        (b'-', _) => Reply::Error(rest.into()),
        (b'$', Ok(n)) => {
            from.read_exact(&mut vec![0; n as usize + 2])?;
            Reply::Value
        }
        (b'*', Ok(n)) => Reply::List((0..n).map(|_| read(from)).collect::<Result<_>>()?),
        _ => Reply::Error(format!("MALFORMED {}", line.trim_end())),
    })
}

pub fn dial(port: u16) -> Option<TcpStream> {
    let stream = TcpStream::connect_timeout(
        &SocketAddr::from(([127, 0, 0, 1], port)),
        Duration::from_millis(500),
    )
    .ok()?;
    let limit = Some(Duration::from_secs(20));
    (stream
        .set_nodelay(true)
        .and(stream.set_read_timeout(limit))
        .and(stream.set_write_timeout(limit)))
    .ok()
    .map(|_| stream)
}

pub struct Connection {
    pub port: u16,
    stream: Option<BufReader<TcpStream>>,
}
impl Connection {
    pub fn new(port: u16) -> Self {
        Self { port, stream: None }
    }

    /// Sends `count` encoded commands. Returns when they left, and each reply with the time at which it came.
    pub fn run(&mut self, bytes: &[u8], count: usize) -> (u64, Vec<(Reply, u64)>) {
        if self.stream.is_none() {
            self.stream = dial(self.port).map(|s| BufReader::with_capacity(1 << 16, s))
        }
        let call = now();
        let Some(stream) = &mut self.stream else {
            return (call, vec![(Reply::Unsent, call); count]);
        };
        let lost = |e: std::io::Error| {
            if matches!(e.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) {
                Reply::Timeout
            } else {
                Reply::Broken
            }
        };
        let mut failure = stream.get_mut().write_all(bytes).err().map(lost);
        let replies = (0..count)
            .map(|_| {
                let reply = failure.clone().unwrap_or_else(|| {
                    read(stream).unwrap_or_else(|e| failure.insert(lost(e)).clone())
                });
                (reply, now())
            })
            .collect();
        if failure.is_some() {
            self.stream = None
        }
        (call, replies)
    }
}
