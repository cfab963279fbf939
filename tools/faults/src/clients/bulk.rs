//! Work on many keys at once: loading, filling the pool, and the last read of every key.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hotshard_history::Action;

use super::mix::COUNTERS;
use super::recorder::Request;
use super::resp::Fate;
use super::{Kind, Log, Mix, Site};

const CHUNK: usize = 200;
/// How long one chunk may stay unserved, and how long filling a pool may take.
const PATIENCE: Duration = Duration::from_secs(30);
const FILL_PATIENCE: Duration = Duration::from_secs(120);
const FILL_BYTES: usize = 4000;
/// The pool counts as full when it has taken no put for this long.
const FULL_FOR: Duration = Duration::from_secs(2);

/// Gets every request served, with all nodes sharing the work.
fn serve_all(site: &Arc<Site>, requests: &[Request], log: &mut Log) -> Result<()> {
    let work = |node| {
        let (mut recorder, _) = site.client(node, Kind::Bulk);
        let mut chunks = requests.chunks(CHUNK).skip(node).step_by(site.nodes.len());
        let done = chunks.all(|chunk| {
            let start = Instant::now();
            recorder.insist(chunk.to_vec(), |_| (), || start.elapsed() > PATIENCE)
        });
        (recorder.finish(), done)
    };
    let mut stuck: Vec<&SocketAddr> = Vec::new();
    thread::scope(|scope| {
        let threads: Vec<_> = (0..site.nodes.len()).map(|n| scope.spawn(move || work(n))).collect();
        for (thread, address) in threads.into_iter().zip(&site.nodes) {
            let (part, done) = thread.join().expect("a client does not panic");
            log.merge(part);
            stuck.extend((!done).then_some(address));
        }
    });
    ensure!(stuck.is_empty(), "{stuck:?} left some key unserved for {PATIENCE:?}");
    Ok(())
}

/// Loads the ballast and funds the budgets.
pub fn prepare(site: &Arc<Site>, log: &mut Log) -> Result<()> {
    let (_, mut mix) = site.client(0, Kind::Bulk);
    let mut requests = Vec::new();
    requests.extend((0..COUNTERS).map(|n| (mix.key("budget", n), Action::put("1000000000"))));
    for n in 0..site.workload.ballast_keys {
        requests.push((mix.key("ballast", n), Action::put(mix.value(site.workload.ballast_bytes))));
    }
    serve_all(site, &requests, log)
}

/// Reads every key of the history once more, so that no lost write goes unseen.
pub fn audit(site: &Arc<Site>, log: &mut Log) -> Result<()> {
    let keys = log.history.keys().into_iter().map(|key| String::from_utf8_lossy(key).into_owned());
    let requests: Vec<_> = keys.map(|key| (key.clone(), Mix::read_of(&key))).collect();
    serve_all(site, &requests, log)
}

/// Puts new keys until the pool is full. Returns them all, and the bytes that were taken.
pub fn fill(site: &Arc<Site>, log: &mut Log) -> Result<(Vec<String>, u64)> {
    let (mut recorder, mut mix) = site.client(0, Kind::Bulk);
    let (family, mut keys) = (format!("fill{}", site.now()), Vec::new());
    let (start, mut taken_at, mut taken) = (Instant::now(), Instant::now(), 0);
    let full = loop {
        let numbers = keys.len() as u64..(keys.len() + CHUNK) as u64;
        let put = |n| (mix.key(&family, n), Action::put(mix.value(FILL_BYTES)));
        let requests: Vec<_> = numbers.map(put).collect();
        let fates: Vec<_> = recorder.send(&requests).into_iter().map(|(_, fate)| fate).collect();
        keys.extend(requests.into_iter().map(|(key, _)| key));
        match fates.iter().filter(|fate| **fate == Fate::Served).count() {
            0 => thread::sleep(Duration::from_millis(50)),
            served => (taken_at, taken) = (Instant::now(), taken + (served * FILL_BYTES) as u64),
        }
        let full = fates.contains(&Fate::OutOfMemory) && taken_at.elapsed() > FULL_FOR;
        if full || start.elapsed() > FILL_PATIENCE {
            break full;
        }
    };
    log.merge(recorder.finish());
    if !full {
        bail!("the pool took {taken} bytes, and gave no lasting OOM in {FILL_PATIENCE:?}");
    }
    Ok((keys, taken))
}

/// Deletes the keys, reading each, and returns how long it then took for puts to be served.
pub fn unfill(site: &Arc<Site>, keys: Vec<String>, log: &mut Log) -> Result<Duration> {
    let delete = |key| (key, Action::Delete { return_old: true });
    serve_all(site, &keys.into_iter().map(delete).collect::<Vec<_>>(), log)?;
    let ((_, mut mix), start) = (site.client(0, Kind::Bulk), Instant::now());
    let put = |n| (mix.key("room", n), Action::put(mix.value(FILL_BYTES)));
    serve_all(site, &(0..CHUNK as u64).map(put).collect::<Vec<_>>(), log)?;
    Ok(start.elapsed())
}
