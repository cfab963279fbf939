//! The result of one request, for a thread or for a task.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use hotshard_link::clock::boot_nanos;
use hotshard_node::Done;

use crate::alarm::Alarm;
use crate::give_up::GiveUp;
use crate::helm::let_go;
use crate::mailbox::Mailbox;
use crate::wakes::Behind;

/// A request that is on its way. Call [`wait`](Self::wait), or `.await` it on any runtime.
///
/// Dropping it discards the result and does not cancel the request.
#[must_use = "the request may have failed"]
pub struct Pending<T>(State<T>);

/// Turns the end of a job into what the caller asked for.
pub(crate) type Convert<T> = fn(Done) -> Result<T, Error>;

enum State<T> {
    Ready(Option<Result<T, Error>>),
    Sent { mailbox: Arc<Mailbox>, convert: Convert<T>, give_up: GiveUp, alarm: Option<Alarm> },
}

impl<T> Pending<T> {
    pub(crate) fn ready(result: Result<T, Error>) -> Self {
        Self(State::Ready(Some(result)))
    }

    pub(crate) fn sent(mailbox: Arc<Mailbox>, convert: Convert<T>, give_up: GiveUp) -> Self {
        Self(State::Sent { mailbox, convert, give_up, alarm: None })
    }

    /// Blocks this thread until the request ends.
    #[inline]
    pub fn wait(mut self) -> Result<T, Error> {
        if let State::Sent { mailbox, give_up, .. } = &mut self.0
            && !mailbox.is_filled()
        {
            let_go();
            let waker = unparker();
            while let Some(left) = arm(mailbox, give_up, &waker) {
                thread::park_timeout(left);
            }
        }
        self.end()
    }

    #[inline]
    fn end(&mut self) -> Result<T, Error> {
        match std::mem::replace(&mut self.0, State::Ready(None)) {
            State::Ready(result) => result.expect("the result was taken by polling"),
            State::Sent { mailbox, convert, mut give_up, .. } => {
                mailbox.drafts.take().for_each(|(_, draft)| give_up.keep(draft));
                convert(
                    give_up.end_with(
                        mailbox
                            .take_deliveries()
                            .next()
                            .and_then(|mut it| it.pop())
                            .map(|(_, done)| done),
                    ),
                )
            }
        }
    }
}

/// Has the result wake `waker`, and returns how long to wait for that, unless the request is over.
fn arm(mailbox: &Mailbox, give_up: &mut GiveUp, waker: &Waker) -> Option<Duration> {
    let now = mailbox.arm(waker).then(|| Moment(boot_nanos()))?;
    (!give_up.is_due(now)).then(|| give_up.at - now)
}

/// Wakes this thread.
pub(crate) fn unparker() -> Waker {
    fn new() -> Waker {
        Arc::new(Unpark(thread::current())).into()
    }
    thread_local!(static OWN: Waker = new());
    // A thread that is ending has none.
    OWN.try_with(Waker::clone).unwrap_or_else(|_| new())
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl<T: Unpin> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        if let State::Sent { mailbox, give_up, alarm, .. } = &mut self.0 {
            mailbox.give_to_task();
            if !mailbox.is_filled() && arm(mailbox, give_up, context.waker()).is_some() {
                if alarm.as_ref().is_none_or(|alarm| alarm.at != give_up.at) {
                    *alarm = Some(Alarm::set(give_up.at, mailbox, Weak::new()));
                }
                return Poll::Pending;
            }
            mailbox.behind.get().into_iter().for_each(Behind::wake);
        }
        Poll::Ready(self.end())
    }
}
