//! Wakes the tasks whose calls have ended, with the help of the first that runs.
//!
//! On a busy host, a runtime's worker that is woken takes the core from the node's thread. It would run one task and
//! sleep, and the others would wait until the node had a core again, only for that to be lost at the next wake.
//! So the task wakes those behind it, which on the worker's own thread takes no system call.
//!
//! Nothing rests on that help. A task is struck off only after its wake, so if the one that helps stalls, the node
//! still wakes all that are left. Some tasks are therefore woken twice.

use std::sync::{Arc, Weak};

use parking_lot::RwLock;

use crate::mailbox::Mailbox;

/// A task wakes at most so many others, since its own result waits meanwhile.
const MOST_HELPED: usize = 128;

/// A task's mailbox, until it is struck off. Nobody ever waits for the lock.
struct Owed(RwLock<Option<Arc<Mailbox>>>);

impl Owed {
    /// Strikes the task off if `wake` returns true. Returns `None` if another thread has done that.
    fn settle(&self, wake: impl FnOnce(&Mailbox) -> bool) -> Option<bool> {
        let is_woken = wake(self.0.try_read()?.as_deref()?);
        if is_woken {
            // So the thread that made the mailbox and the task frees them, and not the node's.
            drop(self.0.try_write().and_then(|mut owed| owed.take()));
        }
        Some(is_woken)
    }
}

/// The tasks behind one that the node wakes by itself.
pub(crate) struct Behind {
    all: Weak<[Owed]>,
    from: usize,
}

impl Behind {
    /// For that task. It stops at one that the node has reached, so it does nothing if the node has kept its core.
    pub fn wake(&self) {
        let Some(all) = self.all.upgrade() else { return };
        let wake = |task: &Mailbox| task.behind.get().is_none() && task.wake();
        let _ = all[self.from..].iter().take(MOST_HELPED).all(|it| it.settle(wake) == Some(true));
    }
}

/// For mailboxes that were armed, and have results. Returns whether every `wake` returned.
pub(crate) fn wake_all(asleep: &mut Vec<Arc<Mailbox>>) -> bool {
    let is_alone = asleep.len() == 1;
    let others = asleep.extract_if(.., |it| is_alone || !it.may_be_woken_twice());
    let mut all_returned = others.filter(|it| !it.wake()).count() == 0;
    if !asleep.is_empty() {
        let all: Arc<[Owed]> = asleep.drain(..).map(|task| Owed(Some(task).into())).collect();
        for (owed, from) in all.iter().zip(1..) {
            let wake = |task: &Mailbox| {
                task.behind.get_or_init(|| Behind { all: Arc::downgrade(&all), from });
                task.wake()
            };
            all_returned &= owed.settle(wake) != Some(false);
        }
    }
    all_returned
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::sync::Barrier;
    use std::task::{Context, Wake, Waker};
    use std::thread;

    use hotshard_format::time::Moment;
    use parking_lot::Mutex;

    use super::*;
    use crate::give_up::GiveUp;
    use crate::mailbox::Letter;
    use crate::pile::Layer;
    use crate::{Done, Pending};

    /// Notes each wake, and whether the node made it.
    struct Scene {
        wakes: Mutex<Vec<(usize, bool)>>,
        /// The wakes, counted from one, in which the node and the first task stop between two waits at the barrier.
        stops: [(usize, Barrier); 2],
        panics: Option<usize>,
    }

    struct Task(usize, Arc<Scene>);

    impl Wake for Task {
        fn wake(self: Arc<Self>) {
            let Self(nth, scene) = &*self;
            assert_ne!(Some(*nth), scene.panics);
            let mut wakes = scene.wakes.lock();
            let is_node = thread::current().name() == Some("node");
            wakes.push((*nth, is_node));
            let stop = Some(&scene.stops[usize::from(!is_node)]).filter(|it| it.0 == wakes.len());
            drop(wakes);
            stop.into_iter().for_each(|(_, gate)| _ = (gate.wait(), gate.wait()));
        }
    }

    fn has_ended(call: &mut Pending<()>, waker: &Waker) -> bool {
        Pin::new(call).poll(&mut Context::from_waker(waker)).is_ready()
    }

    /// Ends a call for each list of wakers, which have polled it in turn. The node stops in its first wake, and goes
    /// on once that task has ended, or has stalled in the wake `stalls`. Returns the wakes, and whether all returned.
    fn play(
        wakers: &[&[usize]],
        stalls: Option<usize>,
        panics: Option<usize>,
    ) -> (Vec<(usize, bool)>, bool) {
        crate::alarm::start().unwrap();
        let stops = [1, stalls.unwrap_or(0)].map(|at| (at, Barrier::new(2)));
        let scene = Arc::new(Scene { wakes: Mutex::default(), stops, panics });
        let (mut asleep, mut calls) = (Vec::new(), Vec::new());
        for wakers in wakers {
            let (mailbox, mut give_up) = (Arc::<Mailbox>::default(), GiveUp::of_write(Moment(0)));
            give_up.at = Moment(u64::MAX / 4);
            let mut call = Pending::sent(mailbox.clone(), |_| Ok(()), give_up);
            for &nth in *wakers {
                assert!(!has_ended(&mut call, &Arc::new(Task(nth, scene.clone())).into()));
            }
            let results = [(0, Done::Count(Ok(0)))].into();
            assert!(mailbox.leave(Layer::new(Letter { requests: None, results })));
            asleep.push(mailbox);
            calls.push(call);
        }
        let [(_, nodes_gate), (_, tasks_gate)] = &scene.stops;
        let node = thread::Builder::new().name("node".into());
        let node = node.spawn(move || wake_all(&mut asleep)).unwrap();
        nodes_gate.wait();
        let task = thread::spawn(move || assert!(has_ended(&mut calls[0], Waker::noop())));
        let has_stalled = || Some(scene.wakes.lock().len()) == stalls;
        while !task.is_finished() && !has_stalled() {
            thread::yield_now();
        }
        let stalled = has_stalled().then(|| tasks_gate.wait());
        nodes_gate.wait();
        let all_returned = node.join().unwrap();
        stalled.into_iter().for_each(|_| _ = tasks_gate.wait());
        task.join().unwrap();
        (scene.wakes.lock().clone(), all_returned)
    }

    const FOUR: &[&[usize]] = &[&[0], &[1], &[2], &[3]];

    #[test]
    fn a_task_that_takes_the_nodes_core_wakes_the_others() {
        let wakes = vec![(0, true), (1, false), (2, false), (3, false)];
        assert_eq!(play(FOUR, None, None), (wakes, true));
    }

    #[test]
    fn a_task_that_stalls_while_it_wakes_another_holds_up_none() {
        let wakes = vec![(0, true), (1, false), (2, false), (2, true), (3, true)];
        assert_eq!(play(FOUR, Some(3), None), (wakes, true));
    }

    #[test]
    fn a_wake_that_panics_is_left_to_the_node() {
        assert_eq!(play(FOUR, None, Some(2)), (vec![(0, true), (1, false), (3, true)], false));
    }

    #[test]
    fn a_call_that_has_moved_to_another_task_is_woken_there_by_the_node() {
        let wakes = vec![(7, true), (0, true), (2, true)];
        assert_eq!(play(&[&[0], &[1, 7], &[2]], None, None), (wakes, true));
    }

    #[test]
    fn an_alarm_wakes_a_task_whose_node_stalls_between_its_result_and_its_wake() {
        for is_for_task in [true, false] {
            let stops = [0, 0].map(|at| (at, Barrier::new(2)));
            let scene = Arc::new(Scene { wakes: Mutex::default(), stops, panics: None });
            let mailbox = Mailbox::default();
            is_for_task.then(|| mailbox.give_to_task());
            assert!(mailbox.arm(&Arc::new(Task(0, scene.clone())).into()));
            assert!(mailbox.leave(Layer::new(Letter::default())) && mailbox.ring());
            // A pipeline's `wake` is called only once, and the node will do that.
            assert_eq!(scene.wakes.lock().len(), usize::from(is_for_task));
        }
    }
}
