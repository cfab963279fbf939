//! Notices that this process is paused again and again, each time too briefly for an election.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_link::clock;
use parking_lot::Mutex;
use tokio::time::sleep;

const NAP: Duration = Duration::from_millis(10);
const NAPS: usize = 24;
/// The longest naps are left out, because a pause or two say nothing of what comes next.
const EXCUSED: usize = 3;
/// The mean length of a nap at which the process is starved.
const STARVED: Duration = NAP.saturating_mul(6);
/// It counts as starved for this long afterwards, so that a lull does not bring the lead back.
const REMEMBERED: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Pace {
    starved_until: Mutex<Moment>,
}

impl Pace {
    pub fn is_starved(&self, now: Moment) -> bool {
        now < *self.starved_until.lock()
    }

    /// It never returns.
    pub async fn measure(&self) {
        let (mut naps, mut woke) = (VecDeque::from([NAP; NAPS]), clock::now().moment);
        loop {
            sleep(NAP).await;
            let before = std::mem::replace(&mut woke, clock::now().moment);
            naps.pop_front();
            naps.push_back(woke - before);
            if show_starvation(naps.iter().copied().collect()) {
                *self.starved_until.lock() = woke + REMEMBERED;
            }
        }
    }
}

fn show_starvation(mut naps: Vec<Duration>) -> bool {
    naps.sort_unstable();
    naps.truncate(NAPS - EXCUSED);
    naps.iter().sum::<Duration>() >= STARVED * naps.len() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_short_pauses_starve_and_a_few_long_ones_do_not() {
        let naps = |paused: usize, millis| {
            let length = |nth| if nth < paused { Duration::from_millis(millis) } else { NAP };
            (0..NAPS).map(length).collect()
        };
        assert!(show_starvation(naps(NAPS / 2, 150)));
        assert!(!show_starvation(naps(NAPS, 30)));
        assert!(!show_starvation(naps(2, 60_000)));
    }
}
