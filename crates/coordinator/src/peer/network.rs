//! Raft's calls to the other coordinators.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, OptionalSend, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::Call;
use super::ballot::Ballot;
use super::client::Client;
use super::pipeline::Pipeline;
use crate::raft::{Snapshot, Types, Vote, bytes_of};
use crate::shared::Shared;
use crate::store::Image;
use crate::turns::NEGLIGIBLE;

// Raft's own limits follow its heartbeat, and would give up on every call to a slow disk.
const QUICK: Duration = Duration::from_millis(500);
const WITH_SYNC: Duration = Duration::from_secs(2);
const SNAPSHOT: Duration = Duration::from_secs(5);
/// A call gets another second for each of these that it carries.
const BYTES_PER_SECOND: f64 = (1 << 20) as f64;

fn time_to_send(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

pub(super) fn time_for_entries(request: &AppendEntriesRequest<Types>) -> Duration {
    time_to_send(request.entries.iter().map(bytes_of).sum())
}

type Called<T> = Result<T, RPCError<Types>>;

pub struct Network {
    shared: Arc<Shared>,
    ballot: Arc<Mutex<Ballot>>,
}

impl Network {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, ballot: Arc::default() }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Caller;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Caller {
        Caller {
            id: target,
            shared: self.shared.clone(),
            client: Client::new(self.shared.clone(), target),
            ballot: self.ballot.clone(),
        }
    }
}

pub struct Caller {
    id: u64,
    shared: Arc<Shared>,
    client: Client,
    ballot: Arc<Mutex<Ballot>>,
}

impl Caller {
    async fn call<T: DeserializeOwned>(&mut self, call: Call, limit: Duration) -> Called<T> {
        let called = async {
            self.client.may_deal()?;
            let answer = self.client.call(&call, limit).await?;
            self.client.may_deal().map(|()| answer)
        };
        called.await.map_err(|error| Unreachable::new(&error).into())
    }
}

impl RaftNetworkV2<Types> for Caller {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Called<AppendResult<Types>> {
        let limit = if request.entries.is_empty() { QUICK } else { WITH_SYNC };
        let limit = limit + time_for_entries(&request);
        let result: StreamAppendResult<Types> = self.call(Call::Append(request), limit).await?;
        Ok(result.map_err(Into::into))
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Called<BoxStream<'s, Called<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + OptionalSend + Unpin + 'static,
    {
        // Near by, waiting for each answer costs little and lets entries gather for one sync.
        if self.shared.roster.round_trip() < NEGLIGIBLE {
            return stream_append_sequential(self, requests, option);
        }
        let pipeline = Pipeline::new(&mut self.client, requests.fuse(), WITH_SYNC);
        let answers = stream::unfold(Some(pipeline), |pipeline| async {
            let mut pipeline = pipeline?;
            Some(match pipeline.next().await.transpose()? {
                Ok(Ok(acknowledged)) => (Ok(Ok(acknowledged)), Some(pipeline)),
                Ok(Err(refusal)) => (Ok(Err(refusal.into())), None),
                Err(error) => (Err(Unreachable::new(&error).into()), None),
            })
        });
        Box::pin(async { Ok(answers.boxed()) })
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Called<VoteResponse<Types>> {
        self.shared.turns.take_part(&self.shared.roster, Duration::ZERO);
        self.call(Call::PreVote(request), QUICK).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Called<VoteResponse<Types>> {
        self.shared.turns.take_part(&self.shared.roster, self.shared.fitness.majority_sync());
        let term = request.vote.leader_id.term;
        let (response, runs): (VoteResponse<Types>, _) =
            self.call(Call::Vote(request), WITH_SYNC).await?;
        if response.vote_granted && !self.ballot.lock().count(term, self.id, runs) {
            let why = io::Error::other("a voter has restarted during the election");
            return Err(Unreachable::new(&why).into());
        }
        Ok(response)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Called<TransferLeaderResponse<Types>> {
        self.call(Call::HandOver(request), QUICK).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot: image }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + OptionalSend + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let limit = SNAPSHOT + time_to_send(image.len());
        tokio::select! {
            answer = self.call(Call::Snapshot(vote, meta, image), limit) => Ok(answer?),
            closed = cancel => Err(closed.into()),
        }
    }
}
