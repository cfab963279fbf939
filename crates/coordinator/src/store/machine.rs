//! Raft's state machine. It passes each command on to the desk, and keeps a second copy of the
//! state, so that taking a snapshot never holds up the desk.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use hotshard_control::{Command, State};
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
            Some(snapshot) => (snapshot.meta, State::decode(&snapshot.snapshot).map_err(damaged)?),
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

    /// Applies a command on another thread, since a step that changes every shard takes longer than a
    /// leader may be silent.
    async fn carry_out(&mut self, command: Command) -> io::Result<()> {
        let mut state = std::mem::take(&mut self.state);
        let work = move || {
            Arc::make_mut(&mut state).apply(command);
            state
        };
        self.state = spawn_blocking(work).await?;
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
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(Logged(command)) => {
                    self.tell_desk(Event::Apply(command.clone())).await?;
                    self.carry_out(command).await?;
                }
                EntryPayload::Membership(voters) => {
                    self.meta.last_membership = StoredMembership::new(Some(entry.log_id), voters);
                }
            }
            self.meta.last_log_id = Some(entry.log_id);
            self.monitor.edit().checksums.record(entry.log_id, self.state.checksum());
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
            let state = State::decode(&snapshot.snapshot).map_err(damaged)?;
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
