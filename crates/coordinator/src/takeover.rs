//! How newcomers that are a majority make sure that theirs is the only log.
//!
//! The coordinators that they replace may still run, and may have decided things that no survivor knows.
//! The pool's [stamps](crate::stamps) show that. One swap in each server both checks that its stamp is not
//! past the newcomers' log and raises the era, after which the old ones can decide no more. So one side
//! goes on, and it is the old one if that has moved on.
//!
//! This comes before Raft starts, so that a refusal leaves every log as it was. Only if the pool is out of
//! reach does it come later, since the log may be needed to say where the pool is or to give servers up.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::peer::Peer;
use crate::restart;
use crate::shared::Shared;
use crate::stamps::{self, Position, Raise, Stamp, position};

const RETRY: Duration = Duration::from_millis(200);

pub const LEFT_BEHIND: &str = "the pool shows that the replaced coordinators went on beyond this log; \
    if they still run, keep them and let any survivor rejoin them with an empty folder, and \
    otherwise bring back one of their folders";

/// The newest takeover that had to wait for the pool. Its order is that of events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Takeover {
    /// It is odd until the pool has been checked.
    step: u64,
    /// Where the log ended that the newcomers were given.
    inherited: Position,
}

impl Takeover {
    pub fn is_pending(self) -> bool {
        self.step % 2 == 1
    }

    /// Takes in another's word, unless the own log ends at `last` and shows that it must fail.
    pub fn learn(&mut self, theirs: Self, last: Position) {
        if !theirs.is_pending() || last <= theirs.inherited {
            *self = theirs.max(*self);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Done,
    Refused,
    OutOfReach,
}

/// One round of visits. It is refused if the replaced coordinators have gone past `inherited`.
async fn visit(shared: &Shared, raise: Raise, inherited: impl Fn() -> Position) -> Outcome {
    let round = stamps::visit_all(shared, &shared.log.notes().lineup.pool, raise).await;
    let is_refused = round.stamp.last > inherited() || round.stamp.era > shared.log.era();
    shared.era.set_refused(is_refused);
    match (is_refused, round.is_majority) {
        (true, _) => Outcome::Refused,
        (false, true) => Outcome::Done,
        (false, false) => Outcome::OutOfReach,
    }
}

/// Shuts the replaced coordinators out. It looks first, so that a refusal does not stop them too.
async fn attempt(shared: &Shared, inherited: impl Fn() -> Position) -> io::Result<Outcome> {
    let outcome = visit(shared, Raise::default(), &inherited).await;
    if outcome != Outcome::Done {
        return Ok(outcome);
    }
    shared.log.note(|notes| notes.lineup.era += 1).await?;
    let era = shared.log.era();
    let to = Stamp { era, ..Stamp::default() };
    Ok(visit(shared, Raise { to, unless_past: (era, inherited()), mend: None }, inherited).await)
}

fn newest(shared: &Shared) -> Position {
    position(restart::newest(shared).1)
}

/// For when a majority has lost its folders, but has nobody to shut out. It waits for as long as a
/// server shows that they had more than is left.
pub async fn check(shared: &Shared) {
    while visit(shared, Raise::default(), || newest(shared)).await == Outcome::Refused {
        sleep(RETRY).await;
    }
}

/// For a newcomer, before Raft starts. It waits for as long as the takeover is refused.
pub async fn begin(shared: &Shared) -> io::Result<()> {
    let inherited = || newest(shared);
    let takeover = || shared.log.notes().lineup.takeover;
    while !takeover().is_pending() {
        match attempt(shared, inherited).await? {
            Outcome::Done => return Ok(()),
            Outcome::Refused => sleep(RETRY).await,
            Outcome::OutOfReach => break,
        }
    }
    let step = takeover().step | 1;
    let is_own = !takeover().is_pending();
    while is_own && takeover().step <= step && !(takeover().is_pending() && all_know(shared)) {
        let pending = Takeover { step, inherited: inherited() };
        shared.log.note(|notes| notes.lineup.takeover = pending.max(notes.lineup.takeover)).await?;
        sleep(RETRY).await;
    }
    Ok(())
}

/// Whether the others have stopped stamping for a pending takeover. One that will not has a log that
/// has left this one behind, and the two must not meet.
pub fn all_know(shared: &Shared) -> bool {
    let own = shared.log.notes().lineup.takeover;
    let others = shared.roster.others();
    !own.is_pending()
        || others.iter().filter_map(Peer::present).all(|it| it.lineup.takeover.step >= own.step)
}

/// Returns once no takeover is pending.
pub async fn finish(shared: &Shared) -> io::Result<()> {
    loop {
        let takeover = shared.log.notes().lineup.takeover;
        if !takeover.is_pending() {
            shared.era.set_refused(false);
            return Ok(());
        }
        if attempt(shared, || takeover.inherited).await? == Outcome::Done {
            let done = Takeover { step: takeover.step + 1, ..takeover };
            shared.log.note(|notes| notes.lineup.takeover.learn(done, done.inherited)).await?;
        } else {
            sleep(RETRY).await;
        }
    }
}
