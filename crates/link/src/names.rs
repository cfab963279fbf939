//! Turns host names into addresses, so that a slow or failing resolver delays no connection but a
//! name's first.
//!
//! A name that has resolved before gets those addresses at once, and is looked up again for the next
//! time. Each lookup has a short-lived thread, so a slow one holds up no other, and it ends even if
//! its caller has given up.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{io, thread};

/// Past this many names, those that are not being looked up are forgotten.
const REMEMBERED: usize = 4096;

type Addresses = io::Result<Vec<SocketAddr>>;
type Waiter = Box<dyn FnOnce(Addresses) + Send>;

#[derive(Default)]
struct Name {
    /// What the last lookup that succeeded found.
    known: Option<Vec<SocketAddr>>,
    /// Present while a lookup runs.
    waiters: Option<Vec<Waiter>>,
}

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

fn names() -> MutexGuard<'static, BTreeMap<String, Name>> {
    NAMES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Calls `done` with what a `host:port` stands for, on this thread or later on another.
pub fn resolve(name: &str, done: impl FnOnce(Addresses) + Send + 'static) {
    match name.parse() {
        Ok(address) => done(Ok(vec![address])),
        Err(_) => resolve_by(|name| name.to_socket_addrs().map(Iterator::collect), name, done),
    }
}

fn resolve_by(
    look_up: impl FnOnce(&str) -> Addresses + Send + 'static,
    name: &str,
    done: impl FnOnce(Addresses) + Send + 'static,
) {
    let mut all = names();
    if all.len() >= REMEMBERED {
        all.retain(|_, each| each.waiters.is_some());
    }
    let entry = all.entry(name.to_owned()).or_default();
    let is_running = entry.waiters.is_some();
    let waiters = entry.waiters.get_or_insert_default();
    if let Some(known) = entry.known.clone() {
        drop(all);
        done(Ok(known));
    } else {
        waiters.push(Box::new(done));
        drop(all);
    }
    if !is_running {
        let (owned, builder) =
            (name.to_owned(), thread::Builder::new().name("hotshard-dns".into()));
        if let Err(error) = builder.spawn(move || finish(&owned, look_up(&owned))) {
            finish(name, Err(error));
        }
    }
}

fn finish(name: &str, found: Addresses) {
    let mut all = names();
    let entry = all.get_mut(name).expect("a name stays while it is looked up");
    if let Ok(addresses) = &found {
        entry.known = Some(addresses.clone());
    }
    let waiters = entry.waiters.take();
    drop(all);
    for done in waiters.into_iter().flatten() {
        done(found.as_ref().cloned().map_err(|it| io::Error::new(it.kind(), it.to_string())));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_known_name_waits_for_no_lookup_outlasts_a_failed_one_and_follows_a_change() {
        const NAME: &str = "changing:1";
        let at = |port| vec![SocketAddr::from(([127, 0, 0, 1], port))];
        // Returns what was known before the lookup ended, and what the caller got in the end.
        let ask = |found: Addresses| {
            let ((release, held), (done, answers)) = (mpsc::channel(), mpsc::channel());
            resolve_by(move |_| held.recv().unwrap(), NAME, move |it| done.send(it.ok()).unwrap());
            let early = answers.try_recv().ok();
            release.send(found).unwrap();
            while names()[NAME].waiters.is_some() {
                thread::yield_now();
            }
            (early.is_some(), early.unwrap_or_else(|| answers.recv().unwrap()))
        };
        let failure = || Err(io::Error::other("no such host"));
        assert_eq!(ask(failure()), (false, None));
        assert_eq!(ask(Ok(at(1))), (false, Some(at(1))));
        assert_eq!(ask(failure()), (true, Some(at(1))));
        assert_eq!(ask(Ok(at(2))), (true, Some(at(1))));
        assert_eq!(ask(Ok(at(2))), (true, Some(at(2))));
    }
}
