//! How newcomers that are a majority make sure that theirs is the only log.
//!
//! The coordinators that they replace may still run, and may have decided things that no survivor knows.
//! The pool's [stamps](crate::stamps) show that. One swap in each server both checks that its stamp is not
//! past the newcomers' log and raises the era, after which the old ones can decide no more. So one side
//! goes on, and it is the old one if that has moved on. Unless a coordinator [remains](crate::seat::one_remains),
//! the old ones may have gone on with any one server, so every server is read before the first is marked.
//!
//! This comes before Raft starts, so that a refusal leaves every log as it was. Only if the pool is out of
//! reach does it come later, since the log may be needed to say where the pool is or to give servers up.
//!
//! The takeover is then *pending*, and whatever Raft adds is a fork that the pool may yet refuse. A fork
//! serves no node, stamps nothing, is never what a stamp is compared with, and meets only logs that were
//! given the same entries. If a folder turns up that has more of the old log, the forks are emptied.

use std::io;
use std::time::Duration;

use hotshard_link::clock;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::peer::{Account, Peer};
use crate::restart;
use crate::shared::Shared;
use crate::stamps::{self, Position, Raise, Stamp, position};

pub const RETRY: Duration = Duration::from_millis(200);

pub const LEFT_BEHIND: &str = "the pool shows that earlier coordinators went on beyond this log; \
    if they still run, keep them and let any survivor rejoin them with an empty folder, and \
    otherwise bring back one of their folders, or if that is lost and a majority's folders are \
    untouched, restart that majority with --vouch";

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

    /// Whether a log that is under this takeover may meet one that is under `theirs`.
    pub fn is_open_to(self, theirs: Self) -> bool {
        !self.is_pending() || theirs.inherited == self.inherited && theirs.step >= self.step
    }

    /// Whether a stamp at `last` shows that it must fail.
    pub fn is_refused_by(self, last: Position) -> bool {
        self.is_pending() && last > self.inherited
    }

    /// Whether the own log, which ends at `last`, has a fork that has no place under `theirs`.
    fn has_forked_from(self, theirs: Self, last: Position) -> bool {
        self.is_refused_by(last) && theirs.inherited != self.inherited
    }

    /// Takes in another's word, unless the own log ends at `last` and does not fit it.
    pub fn learn(&mut self, theirs: Self, last: Position) {
        if !theirs.is_refused_by(last) && !self.has_forked_from(theirs, last) {
            *self = theirs.max(*self);
        }
    }

    /// Whether the own log must be emptied, because one that ends at `their_last` can take its place.
    pub fn gives_way(self, last: Position, theirs: Self, their_last: Position) -> bool {
        let is_better = theirs.inherited > self.inherited || !theirs.is_pending();
        self.has_forked_from(theirs, last)
            && theirs > self
            && is_better
            && their_last >= theirs.inherited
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
    let has_reached = if shared.log.takeover().is_pending() {
        round.outweighs_the_rest
    } else {
        round.is_decisive
    };
    match (is_refused, has_reached) {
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
    if shared.log.takeover().is_pending() && !majority_answers_afresh(shared).await {
        return Ok(Outcome::OutOfReach);
    }
    shared.log.note(|notes| notes.lineup.era += 1).await?;
    let era = shared.log.era();
    let to = Stamp { era, ..Stamp::default() };
    Ok(visit(shared, Raise { to, unless_past: (era, inherited()), mend: None }, inherited).await)
}

/// A marked era that no other coordinator hears of would shut them all out.
async fn majority_answers_afresh(shared: &Shared) -> bool {
    let (roster, since) = (&shared.roster, clock::now().moment);
    let mut changes = roster.changes();
    while restart::has_majority(shared) {
        let is_fresh = |peer: &&Peer| {
            peer.asked >= Some(since) && peer.present().is_some_and(|it| roster.is_counted_by(it))
        };
        if roster.others().iter().filter(is_fresh).count() >= usize::from(roster.voters() / 2) {
            return true;
        }
        changes.changed().await.ok();
    }
    false
}

/// Where the newest log ends that any coordinator has, without what it has added to a fork.
pub fn unforked(shared: &Shared) -> Position {
    let end = |it: &Account| match (it.lineup.takeover, position(it.last)) {
        (takeover, last) if takeover.is_refused_by(last) => takeover.inherited,
        (_, last) => last,
    };
    restart::accounts(shared).1.iter().map(|(_, it)| end(it)).max().unwrap_or_default()
}

/// The pending takeovers of the others that this coordinator's log has left behind.
pub fn outrun(shared: &Shared) -> Vec<Takeover> {
    let last = position(shared.log.last());
    let theirs = restart::witnesses(shared).into_iter().map(|it| it.lineup.takeover);
    theirs.filter(|it| it.is_refused_by(last) && *it > shared.log.takeover()).collect()
}

/// For a newcomer or a [blind](crate::blind) coordinator, before Raft starts. It waits for as long as the takeover is refused.
pub async fn begin(shared: &Shared) -> io::Result<()> {
    let inherited = || unforked(shared);
    let takeover = || shared.log.takeover();
    while !takeover().is_pending() {
        // Those that wait with an older log give it up only for a takeover that they hear of.
        let is_first = outrun(shared).is_empty();
        let outcome = match is_first {
            true => attempt(shared, inherited).await?,
            false => visit(shared, Raise::default(), inherited).await,
        };
        match outcome {
            Outcome::Done if is_first => return Ok(()),
            Outcome::Refused => sleep(RETRY).await,
            Outcome::Done | Outcome::OutOfReach => break,
        }
    }
    let step = outrun(shared).into_iter().fold(takeover(), Takeover::max).step | 1;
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
    let own = shared.log.takeover();
    let others = shared.roster.others();
    others.iter().filter_map(Peer::present).all(|it| own.is_open_to(it.lineup.takeover))
}

/// Returns once no takeover is pending.
pub async fn finish(shared: &Shared) -> io::Result<()> {
    loop {
        let takeover = shared.log.takeover();
        if !takeover.is_pending() {
            return Ok(());
        }
        if !try_to_finish(shared, takeover).await? {
            sleep(RETRY).await;
        }
    }
}

/// Returns whether the pool has let this pending takeover end.
pub async fn try_to_finish(shared: &Shared, takeover: Takeover) -> io::Result<bool> {
    if attempt(shared, || takeover.inherited).await? != Outcome::Done {
        return Ok(false);
    }
    conclude(shared, takeover).await.map(|()| true)
}

/// Ends this takeover, if it is pending, and so makes its fork the log.
pub async fn conclude(shared: &Shared, takeover: Takeover) -> io::Result<()> {
    if !takeover.is_pending() {
        return Ok(());
    }
    let done = Takeover { step: takeover.step + 1, ..takeover };
    shared.log.note(|notes| notes.lineup.takeover.learn(done, done.inherited)).await
}
