use std::collections::VecDeque;

use super::*;

const PIECE: usize = 10_000;
const TARGET: Duration = Duration::from_millis(10);
const AIM: Aim =
    Aim { target: TARGET, burst: PIECE, least: 0, share: 0, is_greedy: false, is_patient: false };

fn at(millis: u64) -> Moment {
    Moment(millis * 1_000_000)
}

/// The same number for the same `seed`, below `end`.
fn drawn(seed: u64, end: u64) -> u64 {
    let mixed = (seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) % end
}

#[derive(Default)]
struct Sender {
    control: Control,
    in_flight: usize,
    /// The pieces that its caller makes each millisecond, if it does not always have more, and those that wait.
    offered: Option<usize>,
    waiting: usize,
    most_waiting: usize,
}

/// One link, and those who send over it.
struct Path {
    senders: Vec<Sender>,
    /// Who sent each piece and when, and when it arrives.
    queue: VecDeque<(usize, u64)>,
    flying: VecDeque<(usize, u64, u64)>,
    now: u64,
    aim: Aim,
}

impl Path {
    fn new(senders: usize) -> Self {
        let (queue, flying, now) = Default::default();
        Self {
            senders: Vec::from_iter((0..senders).map(|_| Sender::default())),
            queue,
            flying,
            now,
            aim: AIM,
        }
    }

    /// Carries so many pieces a millisecond for `millis`. A piece takes `distance` milliseconds beside its wait.
    /// Returns the share of the link that was used, and the mean queue in milliseconds, over the second half.
    fn fill(&mut self, millis: u64, rate: usize, distance: impl Fn(u64) -> u64) -> (f64, f64) {
        let (Self { senders, queue, flying, now, aim }, mut sums) = (self, (0, 0));
        for nth in 0..millis {
            *now += 1;
            while let Some((who, began, _)) = flying.pop_front_if(|it| it.2 <= *now) {
                let (sender, began) = (&mut senders[who], at(began));
                let (in_flight, round_trip) = (sender.in_flight * PIECE, at(*now) - began);
                let sample =
                    Sample { in_flight, completed: PIECE, began, round_trip, ..Sample::default() };
                sender.control.follow(sample, *aim, at(*now));
                sender.in_flight -= 1;
            }
            for (who, it) in senders.iter_mut().enumerate() {
                it.waiting = it.offered.map_or(usize::MAX, |more| it.waiting + more);
                while it.in_flight * PIECE < it.control.size().max(aim.least).max(1)
                    && it.waiting > 0
                {
                    queue.push_back((who, *now));
                    (it.in_flight, it.waiting) = (it.in_flight + 1, it.waiting - 1);
                }
                it.most_waiting = it.most_waiting.max(it.waiting);
            }
            let carried = rate.min(queue.len());
            flying.extend(queue.drain(..carried).map(|it| (it.0, it.1, *now + distance(*now))));
            if nth >= millis / 2 {
                sums = (sums.0 + carried, sums.1 + queue.len());
            }
        }
        let all = (rate as u64 * millis / 2) as f64;
        (sums.0 as f64 / all, sums.1 as f64 / all)
    }
}

#[test]
fn a_path_stays_full_and_its_queue_short_however_it_changes() {
    let mut path = Path::new(1);
    for (rate, distance) in [(100, 1), (2, 1), (100, 1), (100, 80), (10, 80), (50, 2)] {
        let (used, queue) = path.fill(6000, rate, |_| distance);
        assert!(
            used > 0.9 && queue < (20 + distance / 2) as f64,
            "{used} and {queue} ms at {rate} over {distance} ms"
        );
    }
}

#[test]
fn a_window_is_cut_long_before_its_backlog_has_passed() {
    let mut path = Path::new(1);
    path.fill(1000, 100, |_| 1);
    path.fill(200, 1, |_| 1);
    let control = path.senders[0].control;
    assert!(path.queue.len() > 600 && control.size() < 100 * PIECE, "{control:?}");
}

#[test]
fn one_long_delay_of_a_sender_that_works_in_lumps_leaves_its_window() {
    let mut control = Control::default();
    let mut follow = |began, now, in_flight| {
        let (began, round_trip) = (at(began), at(now) - at(began));
        let sample =
            Sample { in_flight, completed: in_flight, began, round_trip, ..Sample::default() };
        control.follow(sample, AIM, at(now));
        control.size()
    };
    let usual = (0..20).map(|nth| follow(16 * nth, 16 * nth + 16, 20 * PIECE)).last().unwrap();
    follow(320, 380, 20 * PIECE);
    assert!(follow(380, 440, PIECE) > usual * 9 / 10);
}

#[test]
fn jitter_and_pauses_leave_the_path_full() {
    // A tenth of the time the far end is paused, for 30 ms at once.
    let distance = |now: u64| 2 + now * 7 % 5 + 30_u64.saturating_sub(now % 300);
    let (used, queue) = Path::new(1).fill(6000, 100, distance);
    assert!(used > 0.85 && queue < 15.0, "{used} and {queue} ms");
}

/// A round trip of 2 to 20 ms, and in every second spell of 400 ms up to 70 more.
fn crowded(now: u64) -> u64 {
    2 + drawn(now / 10, 18) + drawn(now / 400, 140).saturating_sub(70)
}

#[test]
fn a_crowded_host_keeps_no_light_sender_waiting() {
    let mut path = Path::new(1);
    path.senders[0].offered = Some(5);
    path.fill(3000, 100, crowded);
    path.senders[0].most_waiting = 0;
    path.fill(60_000, 100, crowded);
    let waited = path.senders[0].most_waiting / 5;
    assert!(waited < 20, "{waited} ms");
}

#[test]
fn a_crowded_host_leaves_the_path_mostly_full() {
    for mut path in [1, 8].map(Path::new) {
        let (used, queue) = path.fill(60_000, 100, crowded);
        assert!(used > 0.7 && queue < 30.0, "{used} and {queue} ms");
    }
}

#[test]
fn a_patient_sender_fills_a_crowded_path_and_keeps_a_quiet_ones_queue_short() {
    for senders in [1, 8] {
        let fill = |distance: fn(u64) -> u64| {
            let mut path = Path { aim: Aim { is_patient: true, ..AIM }, ..Path::new(senders) };
            path.senders.iter_mut().for_each(|it| it.offered = Some(1));
            path.fill(10_000, 100, distance);
            path.senders.iter_mut().for_each(|it| it.offered = None);
            path.fill(60_000, 100, distance)
        };
        let (used, queue) = fill(crowded);
        assert!(used > 0.8 && queue < 50.0, "{used} and {queue} ms");
        let (used, queue) = fill(|now| 2 + drawn(now / 10, 4));
        assert!(used > 0.95 && queue < 30.0, "{used} and {queue} ms");
    }
}

#[test]
fn a_path_that_has_become_longer_keeps_no_light_sender_waiting() {
    for longer in [30, 100] {
        let mut path = Path::new(1);
        path.senders[0].offered = Some(5);
        path.fill(3000, 100, |_| 2);
        path.fill(10_000, 100, |_| longer);
        assert!(path.senders[0].most_waiting / 5 < 20, "{longer} ms");
    }
}

#[test]
fn a_patient_window_at_its_least_grows_beside_the_queue_of_others() {
    for (queue, spread) in [(18, 8), (20, 15), (30, 10), (60, 10)] {
        // One round trip in twenty finds that queue empty.
        let distance = |now: u64| match drawn(now + (1 << 20), 20) {
            0 => 2,
            _ => queue + drawn(now / 5, spread),
        };
        let mut path =
            Path { aim: Aim { least: 2 * PIECE, is_patient: true, ..AIM }, ..Path::new(1) };
        path.senders[0].offered = Some(1);
        path.fill(3000, 100, |_| 2);
        for _ in 0..50 {
            path.senders[0].control.limit(0);
            path.fill(5000, 100, distance);
        }
        let waited = path.senders[0].most_waiting;
        assert!(waited < 2000, "{waited} ms beside {queue} ms");
    }
}

#[test]
fn senders_that_come_one_by_one_share_a_link_and_do_not_take_its_queue_for_distance() {
    let mut path = Path::new(1);
    for _ in 0..8 {
        path.fill(3700, 20, |now| 2 + drawn(now / 10, 4));
        path.senders.push(Sender::default());
    }
    let (used, queue) = path.fill(100_000, 20, |now| 2 + drawn(now / 10, 4));
    assert!(used > 0.95 && queue < 40.0, "{used} and {queue} ms");
}
