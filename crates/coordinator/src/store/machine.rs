//! Raft's state machine. It passes each decision on to the desk, and keeps a second copy of the
//! state, so that taking a snapshot never holds up the desk.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use hotshard_control::{Decision, State, Unreadable};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, OptionalSend, RaftSnapshotBuilder, StoredMembership};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::snapshot::{Image, SnapshotFile};
use super::{Log, damaged};
use crate::Monitor;
use crate::desk::Event;
use crate::raft::{LogId, Logged, Snapshot, SnapshotMeta, Types};

pub struct Machine {
    /// It is shared with a snapshot that is being written, and copied only if an entry comes meanwhile.
    state: Arc<State>,
    /// Where in the log `state` stands.
    meta: SnapshotMeta,
    file: Arc<SnapshotFile>,
    log: Log,
    desk: mpsc::Sender<Event>,
    monitor: Monitor,
}

impl Machine {
    pub(super) fn load(
        file: SnapshotFile,
        log: Log,
        desk: mpsc::Sender<Event>,
        monitor: Monitor,
    ) -> io::Result<Self> {
        let file = Arc::new(file);
        let (meta, state) = match file.newest() {
            Some(snapshot) => {
                (snapshot.meta, State::decode(&snapshot.snapshot).map_err(unreadable)?)
            }
            None => Default::default(),
        };
        Ok(Self { state: state.into(), meta, file, log, desk, monitor })
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn applied(&self) -> Option<LogId> {
        self.meta.last_log_id
    }

    async fn tell_desk(&self, event: Event) -> io::Result<()> {
        self.desk.send(event).await.map_err(|_| io::Error::other(crate::Error::Desk))
    }

    /// Applies an entry on another thread, since a change to every shard, or a digest, takes longer than a leader may
    /// be silent. The desk gets only a decision that could be read.
    async fn carry_out(&mut self, id: LogId, decision: Option<Decision>) -> io::Result<()> {
        let (mut state, desk) = (std::mem::take(&mut self.state), self.desk.clone());
        let work = move || {
            if let Some(decision) = decision {
                Arc::make_mut(&mut state).enact(&decision).map_err(unreadable)?;
                let told = desk.blocking_send(Event::Apply(decision));
                told.map_err(|_| io::Error::other(crate::Error::Desk))?;
            }
            io::Result::Ok((state.digest(id.index), state))
        };
        let digest;
        (digest, self.state) = spawn_blocking(work).await??;
        digest.into_iter().for_each(|it| self.monitor.edit().checksums.record(id, it));
        Ok(())
    }

    /// Notes the cluster's id, so that after a restart it is known before the log is replayed.
    async fn note_cluster(&self) -> io::Result<()> {
        let cluster = self.state.map().settings.cluster;
        if cluster == 0 || cluster == self.log.notes().cluster {
            return Ok(());
        }
        self.log.note(|notes| notes.cluster = cluster).await
    }
}

fn unreadable(why: Unreadable) -> io::Error {
    if let Unreadable::Release(why) = why { io::Error::other(why) } else { damaged(why) }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied(), self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + OptionalSend,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let decision = match entry.payload {
                EntryPayload::Blank => None,
                EntryPayload::Normal(Logged(decision)) => Some(decision),
                EntryPayload::Membership(voters) => {
                    self.meta.last_membership = StoredMembership::new(Some(entry.log_id), voters);
                    None
                }
            };
            self.carry_out(entry.log_id, decision).await?;
            self.meta.last_log_id = Some(entry.log_id);
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.note_cluster().await
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        self.monitor.edit().counters.snapshots += 1;
        Builder { state: self.state.clone(), meta: self.meta.clone(), file: self.file.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, image: Image) -> io::Result<()> {
        let (file, snapshot) =
            (self.file.clone(), Snapshot { meta: meta.clone(), snapshot: image });
        let store = move || {
            let state = State::decode(&snapshot.snapshot).map_err(unreadable)?;
            file.save(&snapshot).map(|()| (Box::new(state.clone()), state))
        };
        let (copy, state) = spawn_blocking(store).await??;
        (self.state, self.meta) = (state.into(), meta.clone());
        self.tell_desk(Event::Install(copy)).await?;
        self.note_cluster().await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.file.newest())
    }
}

/// A copy of the state on its way to the disk.
pub struct Builder {
    state: Arc<State>,
    meta: SnapshotMeta,
    file: Arc<SnapshotFile>,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (state, meta, file) = (self.state.clone(), self.meta.clone(), self.file.clone());
        let store = move || {
            let snapshot = Snapshot { meta, snapshot: state.encode().into() };
            file.save(&snapshot).map(|()| snapshot)
        };
        spawn_blocking(store).await?
    }
}
