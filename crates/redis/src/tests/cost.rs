//! Measures the port's own work, with a store that answers at once.

use std::io::{Read, Write as _};

use fastrand::Rng;
use hotshard_client::{Answer, Done, Job, Moment, Outcome, UnixMillis, Write};

use super::client::{Client, encode};
use crate::backend::Backend;
use crate::{Config, Server};

const VALUE: &[u8] = &[b'v'; 350];
/// Each connection sends this many keys at a time, as a bidder with ten auctions would.
const KEYS: usize = 200;
const CONNECTIONS: usize = 8;
const ROUNDS: usize = 300;

#[derive(Default)]
struct Prompt(Vec<(u64, Done)>);

impl Backend for Prompt {
    fn submit(&mut self, token: u64, job: Job, _: Moment) {
        let mut outcome = Outcome { applied: true, ..Outcome::default() };
        match job {
            Job::Lookups(mut lookups) => {
                let answer = Answer::Value { value: VALUE, expires: None };
                (0..lookups.len()).for_each(|index| lookups.set(index, answer));
                return self.0.push((token, Done::Lookups(lookups)));
            }
            Job::Write { write: Write::Atomic(steps), .. }
            | Job::BulkWrite { write: Write::Atomic(steps), .. } => {
                steps.iter().for_each(|_| outcome.push_step(&Ok(Outcome::default())));
            }
            _ => {}
        }
        self.0.push((token, Done::Write(Ok(outcome))));
    }

    fn flush(&mut self) {}

    fn drain(&mut self, out: &mut Vec<(u64, Done)>) {
        out.append(&mut self.0);
    }

    fn arm(&mut self) -> bool {
        self.0.is_empty()
    }

    fn frozen(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    fn wall(&self) -> UnixMillis {
        UnixMillis(1)
    }

    /// It stands in for a way to read this thread's time, in nanoseconds.
    fn memory(&self) -> u64 {
        let times = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        times.split(' ').next().unwrap().parse().unwrap()
    }
}

/// Commands of this form, with a `PING` after them. A third of the keys are hot.
fn pipeline(form: &str, rng: &mut Rng) -> Vec<u8> {
    let mut word = |word: &str| match word {
        "key" if rng.u8(..3) == 0 => {
            format!("feature:{:08}", 3000f64.powf(rng.f64()) as u32).into()
        }
        "key" => format!("feature:{:08}", rng.u32(..20_000_000)).into(),
        "id" => rng.u64(..).to_string().into(),
        "value" => VALUE.to_vec(),
        other => other.into(),
    };
    let command = |_| encode(&Vec::from_iter(form.split(' ').map(&mut word)));
    (0..KEYS / form.matches("key").count()).flat_map(command).chain(*b"PING\n").collect()
}

fn thread_nanos(client: &mut Client) -> usize {
    let info = client.ask("INFO memory");
    let number =
        |name| info.lines().find_map(|line| line.strip_prefix(name)?.parse::<usize>().ok());
    number("used_memory:").unwrap() - number("mem_clients_normal:").unwrap()
}

#[test]
#[ignore = "a measurement: prints the thread's time for each key, with its system calls"]
fn cost_of_each_command() {
    let twenty = |name: &str| name.to_owned() + &" key".repeat(20);
    let reads = [&twenty("MGET"), &twenty("HS.MGET 5000"), "GET key"];
    for form in reads.into_iter().chain(["SET key value", "INCRBY key 5", "HS.SPEND key 5 id"]) {
        let server =
            Server::start(Config::new(([127, 0, 0, 1], 0).into()), |_| Prompt::default()).unwrap();
        let mut clients = [(); CONNECTIONS].map(|()| Client::connect(server.address()));
        let (mut rng, mut replies) = (Rng::with_seed(1), vec![0; 2 * KEYS * VALUE.len()]);
        let pipelines = Vec::from_iter((0..50).map(|_| pipeline(form, &mut rng)));
        let before = thread_nanos(&mut clients[0]);
        for _ in 0..ROUNDS {
            for Client(socket) in &mut clients {
                socket.get_mut().write_all(rng.choice(&pipelines).unwrap()).unwrap();
            }
            for Client(socket) in &mut clients {
                let mut length = 0;
                while !replies[..length].ends_with(b"+PONG\r\n") {
                    length += socket.read(&mut replies[length..]).unwrap();
                }
                assert_ne!(replies[0], b'-');
            }
        }
        let nanos = (thread_nanos(&mut clients[0]) - before) / (ROUNDS * CONNECTIONS * KEYS);
        println!("{nanos:>5} ns {}", form.split(' ').next().unwrap());
    }
}
