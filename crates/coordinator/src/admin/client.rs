//! The operator's end.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{self, select_all};
use hotshard_control::{Progress, Refusal, Request};
use hotshard_format::ids::{Incarnation, ServerId, ShardId};
use hotshard_link::Secret;
use hotshard_map::{Placement, Shard};
use hotshard_wire::Role;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Answer, Overview, Question};
use crate::connection::{Connection, within};
use crate::restart::MAJORITY_ADVICE;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one coordinator gets for one answer. It covers a hand-over.
const ANSWER_LIMIT: Duration = Duration::from_secs(3);
const REPEAT: Duration = Duration::from_millis(20);
/// How long a status waits for the leader's answer once it has another's. It covers an election.
const LEADER_WAIT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// With the last thing heard from each address.
    #[error("no coordinator could answer in time ({})", .0.join("; "))]
    TimedOut(Vec<String>),
    /// Likewise.
    #[error("nothing was changed, because too few of the others have answered ({}): {}", .0.join("; "), MAJORITY_ADVICE)]
    TooFewWitnesses(Vec<String>),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(
        "that needs the coordinators' admin secret, in --admin-secret-file or HOTSHARD_ADMIN_SECRET"
    )]
    NoAdminSecret,
    #[error("coordinator {0} has another admin secret")]
    WrongAdminSecret(String),
    #[error("{0}")]
    Impossible(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Asks all coordinators at once, so a dead one costs no time. Its methods block, and must not be
/// called from async code.
#[derive(Clone, Debug)]
pub struct Client {
    coordinators: Vec<String>,
    secret: Option<Secret>,
    admin_secret: Option<Secret>,
    timeout: Duration,
}

/// What one answer does for a question.
enum Verdict<T> {
    Done(T),
    /// The work goes on, so the timeout starts anew.
    Advancing,
    /// No final answer, but the one in hand will do after this long.
    SettleWithin(Duration),
    Wait,
}

impl Client {
    /// Connects to nothing yet.
    pub fn new(coordinators: Vec<String>, secret: Option<Secret>) -> Self {
        Self { coordinators, secret, admin_secret: None, timeout: DEFAULT_TIMEOUT }
    }

    /// For requests that can destroy data.
    pub fn with_admin_secret(self, admin_secret: Option<Secret>) -> Self {
        Self { admin_secret, ..self }
    }

    /// How long a call goes on without a useful answer. The default is 5 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The leader's view, or if there is no leader another coordinator's, which is never healthy.
    pub fn status(&self) -> Result<Overview, Error> {
        self.overview(Question::Status)
    }

    /// The same, but healthy only if every process has been heard since the call began.
    pub fn checked_status(&self) -> Result<Overview, Error> {
        self.overview(Question::CheckedStatus)
    }

    fn overview(&self, question: Question) -> Result<Overview, Error> {
        let mut best: Option<Overview> = None;
        let led = self.ask(question, |answer| {
            let Answer::Status(status, coordinators, coordinator_counters) = answer else {
                return Verdict::Wait;
            };
            let overview = Overview { status: *status, coordinators, coordinator_counters };
            if overview.status.leading {
                return Verdict::Done(overview);
            }
            if best.as_ref().is_none_or(|it| it.status.map_version <= overview.status.map_version) {
                best = Some(overview);
            }
            Verdict::SettleWithin(LEADER_WAIT)
        });
        led.or_else(|error| best.ok_or(error))
    }

    /// Repeats a request until it is done, however long that takes while a leader answers.
    /// `watch` is told how many shards, tables and segments have yet to move.
    pub fn carry_out(&self, request: Request, mut watch: impl FnMut(u64)) -> Result<(), Error> {
        self.ask(Question::Request(request), |answer| match answer {
            Answer::Progress(Progress::Done) => Verdict::Done(()),
            Answer::Progress(Progress::Pending(left)) => {
                watch(left);
                Verdict::Advancing
            }
            _ => Verdict::Wait,
        })
    }

    /// Starts or continues a request, and says how far it has come.
    pub fn request(&self, request: Request) -> Result<Progress, Error> {
        self.ask(Question::Request(request), |answer| match answer {
            Answer::Progress(progress) => Verdict::Done(progress),
            _ => Verdict::Wait,
        })
    }

    /// Returns when the node has handed over its shards and left.
    pub fn drain_node(&self, node: Incarnation, watch: impl FnMut(u64)) -> Result<(), Error> {
        self.carry_out(Request::DrainNode(node), watch)
    }

    /// Returns when the memory server is empty and out of the map, or fails once the drain is called off.
    pub fn drain_server(&self, server: ServerId, mut watch: impl FnMut(u64)) -> Result<(), Error> {
        self.carry_out(Request::BeginDrain(server), &mut watch)?;
        self.carry_out(Request::FinishDrain(server), watch)
    }

    /// Returns when the memory server is in the map and up.
    pub fn add_server(&self, address: &str) -> Result<(), Error> {
        crate::config::check_address(address).map_err(|bad| Error::Impossible(bad.to_string()))?;
        self.until_done(Question::Request(Request::AddServer(address.into())))
    }

    /// Gives up a dead memory server. Without `lose_data`, it is refused if it has a last replica.
    pub fn remove_server(&self, address: &str, lose_data: bool) -> Result<(), Error> {
        let request = Request::RemoveServer { address: address.into(), lose_data };
        self.until_done(Question::Request(request))
    }

    /// Returns when the coordinator does not lead and can be stopped. It is refused if the others
    /// would be no majority. Until it restarts, the coordinator leads only if no other will.
    pub fn drain_coordinator(&self, id: u64) -> Result<(), Error> {
        self.until_done(Question::StepAside(id))
    }

    /// Has a majority of the coordinators store that coordinator `id` is now at `address`. They tell
    /// the rest. Nothing changes unless that many answer first.
    pub fn replace_coordinator(&self, id: u64, address: &str) -> Result<(), Error> {
        let tell = |serial| {
            let (mut witnesses, mut newest, mut needed) = (BTreeSet::new(), 0, u8::MAX);
            self.ask(Question::Readdress { id, address: address.into(), serial }, |answer| {
                let Answer::Witness(witness) = answer else { return Verdict::Wait };
                witnesses.insert(witness.id);
                (newest, needed) = (newest.max(witness.serial), needed.min(witness.needed));
                if witnesses.len() >= needed.into() { Verdict::Done(newest) } else { Verdict::Wait }
            })
        };
        let newest = tell(None).map_err(|error| match error {
            Error::TimedOut(heard) => Error::TooFewWitnesses(heard),
            other => other,
        })?;
        tell(Some(newest + 1)).map(drop)
    }

    /// Advises the shard's steward until the shard has this placement, and returns its row. The
    /// planner may move it again later.
    pub fn place_shard(&self, shard: ShardId, placement: Placement) -> Result<Shard, Error> {
        self.ask(Question::Place(shard, placement), |answer| match answer {
            Answer::Shard(row) if row.placement == placement => Verdict::Done(*row),
            _ => Verdict::Wait,
        })
    }

    fn until_done(&self, question: Question) -> Result<(), Error> {
        self.ask(question, |answer| match answer {
            Answer::Progress(Progress::Done) => Verdict::Done(()),
            _ => Verdict::Wait,
        })
    }

    /// Puts the question to every coordinator again and again, until `judge` is content.
    fn ask<T>(
        &self,
        question: Question,
        mut judge: impl FnMut(Answer) -> Verdict<T>,
    ) -> Result<T, Error> {
        let mut heard = vec![String::from("no answer"); self.coordinators.len()];
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let each = (0..self.coordinators.len()).map(|place| self.answers(place, &question));
            let mut answers = select_all(each.map(Box::pin));
            let mut deadline = Instant::now() + self.timeout;
            while let Ok(Some((place, answer))) = timeout_at(deadline, answers.next()).await {
                heard[place] = match answer {
                    Err(error) => error.to_string(),
                    Ok(Answer::NotNow(why)) => why,
                    Ok(Answer::Refused(refusal)) => return Err(refusal.into()),
                    Ok(Answer::Impossible(why)) => return Err(Error::Impossible(why)),
                    Ok(Answer::Forbidden) if self.admin_secret.is_none() => {
                        return Err(Error::NoAdminSecret);
                    }
                    Ok(Answer::Forbidden) => {
                        return Err(Error::WrongAdminSecret(self.coordinators[place].clone()));
                    }
                    Ok(answer) => {
                        match judge(answer) {
                            Verdict::Done(value) => return Ok(value),
                            Verdict::Advancing => deadline = Instant::now() + self.timeout,
                            Verdict::SettleWithin(span) => {
                                deadline = deadline.min(Instant::now() + span)
                            }
                            Verdict::Wait => {}
                        }
                        "it is not done yet".into()
                    }
                };
            }
            let lines = self.coordinators.iter().zip(&heard);
            Err(Error::TimedOut(lines.map(|(address, why)| format!("{address}: {why}")).collect()))
        })
    }

    /// One coordinator's answers to the same question, without end.
    fn answers(
        &self,
        place: usize,
        question: &Question,
    ) -> impl stream::Stream<Item = (usize, io::Result<Answer>)> {
        stream::unfold((None, false), move |(link, repeated)| async move {
            if repeated {
                sleep(REPEAT).await;
            }
            let (link, answer) = match within(ANSWER_LIMIT, self.call(place, link, question)).await
            {
                Ok((link, answer)) => (Some(link), Ok(answer)),
                Err(error) => (None, Err(error)),
            };
            Some(((place, answer), (link, true)))
        })
    }

    async fn call(
        &self,
        place: usize,
        link: Option<Connection>,
        question: &Question,
    ) -> io::Result<(Connection, Answer)> {
        let (address, secret) = (&self.coordinators[place], self.secret.as_ref());
        let mut link = match link {
            Some(link) => link,
            None => Connection::dial(address, Role::Admin, Role::Coordinator, secret).await?.0,
        };
        let proof = self.admin_secret.as_ref().map(|it| link.prove(it)).unwrap_or_default();
        let answer = link.call(&(question, proof)).await?;
        Ok((link, answer))
    }
}
