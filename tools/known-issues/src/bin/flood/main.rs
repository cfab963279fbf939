//! Plain load through the Redis ports, which only counts the replies.
//!
//! flood ports=A,B mode=M seconds=N connections=N depth=N keys=N size=BYTES batch=N deadline=MICROS rate=N pause=MICROS
//! Modes: set, spend, get, mget and hs.mget use random keys `k:N`. fill stores each key once.
//! In mode probe each connection sets and gets one key of its own.
//! With a rate (commands a second), each connection sends `depth` commands at fixed times, whatever has been answered.
//! Without one it waits for their replies and then for `pause`.
//! It prints `row tenth port ok tryagain unknown other longest_ms`, by when the commands were sent, counting each key of a batch.
//! Probes also print `gap port from to` for each time without an answer. Times are on the clock of Python's `time.monotonic`.
mod resp;
use resp::*;
use std::collections::BTreeMap;
use std::io::{BufReader, Write};

#[derive(Default)]
struct Tally {
    rows: BTreeMap<(u64, u16), [u64; 5]>,
    gaps: Vec<(u16, u64, u64)>,
}

impl Tally {
    /// Says whether the command was answered.
    fn count(&mut self, port: u16, call: u64, reply: &Reply, ret: u64, keys: u64) -> bool {
        let row = self.rows.entry((call / 100_000, port)).or_default();
        row[4] = row[4].max((ret - call) / 1000);
        let class = match reply {
            Reply::Error(e) if e.starts_with("TRYAGAIN") => 1,
            Reply::Error(e) if e.starts_with("UNKNOWN") => 2,
            Reply::Error(_) | Reply::Broken | Reply::Timeout | Reply::Unsent => 3,
            _ => 0,
        };
        let late = match reply {
            Reply::List(l) => l.iter().filter(|r| matches!(r, Reply::List(_))).count() as u64,
            _ => 0,
        };
        row[class] += keys - late;
        row[1] += late;
        class == 0
    }
}

fn connection(args: &Args, id: u64, port: u16) -> Tally {
    let (mode, keys, depth, rate, all) = (
        args.text("mode", "set"),
        args.number("keys", 1000),
        args.number("depth", 1),
        args.number("rate", 0),
        args.number("connections", 1),
    );
    let (batch, deadline, pause) = (
        if mode.ends_with("mget") { args.number("batch", 20) } else { 1 },
        args.text("deadline", "10000"),
        args.number("pause", 0),
    );
    let (value, end) = (
        "1".repeat(args.number("size", 100) as usize),
        now() + args.number("seconds", 5) * 1_000_000,
    );
    let (mut rng, mut tally, mut link) =
        (Rng(mix(now() ^ mix(id))), Tally::default(), Connection::new(port));
    let mut pipeline = || {
        let mut bytes = vec![];
        for _ in 0..depth {
            let names: Vec<String> = (0..batch).map(|_| format!("k:{}", rng.below(keys))).collect();
            let names: Vec<&str> = names.iter().map(|n| &n[..]).collect();
            match mode {
                "set" => encode(&mut bytes, &["SET", names[0], &value]),
                "spend" => encode(
                    &mut bytes,
                    &["HS.SPEND", names[0], "1", &rng.below(u64::MAX).to_string()],
                ),
                "hs.mget" => encode(&mut bytes, &[&[mode, deadline], &names[..]].concat()),
                _ => encode(&mut bytes, &[&[mode], &names[..]].concat()),
            }
        }
        bytes
    };
    if mode == "fill" {
        let mut left: Vec<u64> = (id..keys).step_by(all as usize).collect();
        while !left.is_empty() {
            assert!(now() < end, "the keys could not be stored");
            let (part, mut bytes) =
                (left.split_off(left.len().saturating_sub(depth as usize)), vec![]);
            part.iter().for_each(|i| encode(&mut bytes, &["SET", &format!("k:{i}"), &value]));
            let (call, replies) = link.run(&bytes, part.len());
            left.extend(
                part.into_iter()
                    .zip(replies)
                    .filter(|(_, (reply, ret))| !tally.count(port, call, reply, *ret, 1))
                    .map(|(i, _)| i),
            );
            sleep(pause);
        }
    } else if mode == "probe" {
        let (key, mut since) = (format!("probe:{id}"), [None; 2]);
        while now() < end {
            for (words, since) in
                [&["SET", &key, "1"][..], &["GET", &key]].into_iter().zip(&mut since)
            {
                let mut bytes = vec![];
                encode(&mut bytes, words);
                let (call, replies) = link.run(&bytes, 1);
                let (from, (reply, ret)) = (*since.get_or_insert(call), &replies[0]);
                if tally.count(port, call, reply, *ret, 1) {
                    *since = None;
                    if ret - from > 50_000 {
                        tally.gaps.push((port, from, *ret))
                    }
                }
            }
            sleep(10_000 + rng.below(20_000));
        }
        tally.gaps.extend(since.into_iter().flatten().map(|from| (port, from, now())));
    } else if rate == 0 {
        while now() < end {
            let (call, replies) = link.run(&pipeline(), depth as usize);
            replies.iter().for_each(|(reply, ret)| {
                tally.count(port, call, reply, *ret, batch);
            });
            sleep(if matches!(replies[0].0, Reply::Unsent) { 100_000 } else { pause });
        }
    } else {
        let mut stream = dial(port).expect("no connection");
        let (mut replies, (sent, calls)) = (
            BufReader::with_capacity(1 << 16, stream.try_clone().unwrap()),
            std::sync::mpsc::channel(),
        );
        let period = (1_000_000 * depth * all).div_ceil(rate);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for call in calls {
                    for _ in 0..depth {
                        tally.count(
                            port,
                            call,
                            &read(&mut replies).unwrap_or(Reply::Broken),
                            now(),
                            batch,
                        );
                    }
                }
            });
            let (mut due, sent) = (now() + period * id / all, sent);
            while due < end {
                sleep(due.saturating_sub(now()));
                let bytes = pipeline();
                sent.send(now()).unwrap();
                if stream.write_all(&bytes).is_err() {
                    break;
                }
                // After a delay of its own it does not catch up in a burst.
                due = (due + period).max(now().saturating_sub(20_000));
            }
        });
    }
    tally
}

fn main() {
    let args = &Args::read();
    let (ports, mut rows) = (args.ports(), BTreeMap::<_, [u64; 5]>::new());
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..args.number("connections", 1))
            .map(|id| {
                let port = ports[id as usize % ports.len()];
                scope.spawn(move || connection(args, id, port))
            })
            .collect();
        for tally in threads.into_iter().map(|thread| thread.join().unwrap()) {
            tally.gaps.iter().for_each(|(port, from, to)| println!("gap {port} {from} {to}"));
            for (at, more) in tally.rows {
                let row = rows.entry(at).or_default();
                (0..4).for_each(|i| row[i] += more[i]);
                row[4] = row[4].max(more[4]);
            }
        }
    });
    rows.iter().for_each(|((tenth, port), row)| {
        println!("row {tenth} {port} {}", row.map(|n| n.to_string()).join(" "))
    });
}
