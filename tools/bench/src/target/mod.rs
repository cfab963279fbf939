//! The ways to reach a store. The generator is the same for all of them.

mod callers;
mod connection;
mod embedded;
mod reply;
mod resp;
mod sink;

use std::time::Duration;

use hotshard_client::{Done, Job};

pub use callers::{Callers, Tasks, Threads};
pub use embedded::{Caller, Embedded, NodeSetup};
pub use resp::{Endpoints, Resp, SLOTS};

/// Takes many requests at a time from one thread. Only `sleep` and `nap` may block.
pub trait Target {
    fn submit(&mut self, token: u64, job: Job, within: Duration);

    /// Sends what is due, and adds the requests that have ended to `ended`.
    fn turn(&mut self, ended: &mut Vec<(u64, Done)>);

    /// Returns when there is something to do, or after about `most`.
    fn sleep(&mut self, most: Duration);

    /// Lets all of `span` pass, whatever ends meanwhile.
    fn nap(&mut self, span: Duration, _ended: &mut Vec<(u64, Done)>) {
        std::thread::sleep(span);
    }

    /// The first error that the store gave in words.
    fn complaint(&self) -> Option<String> {
        None
    }
}
