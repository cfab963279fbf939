//! The ways to reach a store. The generator is the same for all of them.

mod callers;
mod connection;
mod embedded;
mod reply;
mod resp;
mod sink;

use std::time::Duration;

use hotshard_client::{Done, Job, REQUEST_LIMIT, Write};

pub use callers::{Callers, Tasks, Threads};
pub use callers::Local;
pub use embedded::{Caller, Embedded, NodeSetup};
pub use resp::{Endpoints, Resp, SLOTS};

/// Takes many requests at a time from one thread. Only `sleep` and `nap` may block.
pub trait Target {
    fn submit(&mut self, token: u64, job: Job, within: Duration);

    /// Submits a write that may take as long as any request. Gives it back if it has been copied.
    fn write(&mut self, token: u64, key: &[u8], write: Write) -> Option<Write> {
        self.submit(token, Job::Write { key: key.to_vec(), write }, REQUEST_LIMIT);
        None
    }

    /// Adds to `ended` the requests that are known to have ended, without a system call.
    fn collect(&mut self, _ended: &mut Vec<(u64, Done)>) {}

    /// Sends what is due, and adds the requests that have ended to `ended`.
    fn turn(&mut self, ended: &mut Vec<(u64, Done)>);

    /// Returns when there is something to do, or after about `most`.
    fn sleep(&mut self, most: Duration);

    /// Lets `span` pass, and wakes for no answer. If this thread has read an auction's anyway, it returns then.
    fn nap(&mut self, span: Duration, _ended: &mut Vec<(u64, Done)>) {
        std::thread::sleep(span);
    }

    /// The first error that the store gave in words.
    fn complaint(&self) -> Option<String> {
        None
    }
}
