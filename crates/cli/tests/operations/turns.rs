//! Keeps the tests from running more clusters at once than the machine has cores for. Their
//! processes would lose their leases, as if they had been paused.

use std::sync::{Condvar, Mutex};
use std::thread;

const CORES_FOR_A_TEST: usize = 3;
static RUNNING: Mutex<usize> = Mutex::new(0);
static ONE_ENDED: Condvar = Condvar::new();

struct Turn;

impl Turn {
    fn wait() -> Self {
        let most = (thread::available_parallelism().unwrap().get() / CORES_FOR_A_TEST).max(2);
        *ONE_ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ONE_ENDED.notify_one();
    }
}

/// Waits for this test's turn, which lasts as long as its thread, however many clusters it starts.
pub fn take() {
    thread_local!(static TURN: Turn = Turn::wait());
    TURN.with(|_| {});
}
