//! A generator's way to the store, from which each of its threads makes a target of its own.

use std::sync::OnceLock;
use std::time::Instant;

use anyhow::Result;
use hotshard_client::Store;

use super::{Offered, Plan, TICK, bulk, open_loop};
use crate::check::Judge;
use crate::target::{Caller, Callers, Embedded, Endpoints, Resp, Target, Tasks, Threads};
use crate::traffic::{Key, Rewrite};

/// Runs `$body` with a new target, so that nothing left over from one stage ends in the next.
macro_rules! with_target {
    ($reach:expr, $may_drive:expr, |$target:ident| $body:expr) => {
        match $reach {
            Reach::Library(store, caller) => {
                let $target = &mut Embedded::new(store, *caller, $may_drive);
                $body
            }
            Reach::Resp(endpoints) => {
                let $target = &mut Resp::connect(endpoints)?;
                $body
            }
        }
    };
}

pub(super) use with_target;

pub enum Reach {
    Library(Store, Caller),
    Resp(Endpoints),
}

impl Reach {
    /// The life of a generator's thread number `nth`. It and its callers stay until `sampled` is
    /// set, since the CPU time of a thread that has ended cannot be read.
    pub fn offer(
        &self,
        run: open_loop::Run<'_>,
        nth: u32,
        sampled: &OnceLock<()>,
    ) -> Result<Offered> {
        fn with(mut to: impl Target, run: open_loop::Run<'_>, sampled: &OnceLock<()>) -> Offered {
            let offered = run.offer(&mut to);
            sampled.wait();
            offered
        }
        let mode = std::fs::read_to_string("/tmp/trial.mode").unwrap_or_default();
        let odd = std::env::args().last().and_then(|it| it.parse::<u32>().ok()).unwrap_or(0) % 2 == 1;
        let no_push = mode == "old" || mode == "odd" && odd || mode == "even" && !odd;
        hotshard_client::NO_PUSH.store(no_push, std::sync::atomic::Ordering::Relaxed);
        Ok(match self {
            Self::Library(store, _) if mode == "tokio" => with(Callers::new(store, Tasks::new()?), run, sampled),
            Self::Library(store, _) if mode == "local" => with(crate::target::Local::new(store)?, run, sampled),
            Self::Library(store, _) if mode == "arm" => with(Embedded::new(store, Caller::Arm, true), run, sampled),
            Self::Library(store, Caller::Threads) => {
                with(Callers::new(store, Threads::new()), run, sampled)
            }
            Self::Library(store, Caller::Tokio) => {
                with(Callers::new(store, Tasks::new()?), run, sampled)
            }
            Self::Library(store, caller) => {
                with(Embedded::new(store, *caller, nth == 0), run, sampled)
            }
            Self::Resp(endpoints) => {
                let mut target = Resp::connect(endpoints)?;
                target.tells_deadlines = run.plan.tight_deadline;
                with(target, run, sampled)
            }
        })
    }

    /// Puts `keys` as fast as the store takes them, in the part of the run that `rewrite` says.
    pub fn rewrite(
        &self,
        rewrite: Rewrite,
        plan: &Plan,
        judge: &mut Judge,
        keys: impl Iterator<Item = Key>,
    ) -> Result<Offered> {
        plan.sleep_until(
            plan.measured.start + (plan.measured.len() as f64 * rewrite.start_share) as u32,
        );
        let (end, mut rewritten) = (plan.start() + TICK * plan.measured.end, 0);
        let keys = keys.take_while(|_| Instant::now() < end).inspect(|_| rewritten += 1);
        with_target!(self, false, |target| bulk::overwrite(
            target,
            bulk::Window::of(rewrite.window as usize),
            judge,
            keys
        ))?;
        Ok(Offered { rewritten, ..Offered::default() })
    }
}
