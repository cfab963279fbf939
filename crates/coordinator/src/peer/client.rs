//! The calling end of a link between coordinators.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hotshard_wire::Role;
use serde::de::DeserializeOwned;

use super::{Answer, Call, Hello, Run};
use crate::connection::{Connection, within};
use crate::lineup;
use crate::shared::Shared;

/// Short, so that calls get through soon after a partition has healed.
const CONNECT_LIMIT: Duration = Duration::from_millis(700);

/// Connects when it has to.
pub struct Client {
    shared: Arc<Shared>,
    id: u64,
    link: Option<Link>,
}

pub struct Link {
    pub(super) connection: Connection,
    address: String,
    run: Run,
}

impl Client {
    pub fn new(shared: Arc<Shared>, id: u64) -> Self {
        Self { shared, id, link: None }
    }

    /// Raft must ask this before it calls, and again before it takes the answer in.
    pub(super) fn may_deal(&self) -> io::Result<()> {
        lineup::may_deal(&self.shared, self.id).map_err(io::Error::other)
    }

    /// Makes sure that there is a link to the present address, and returns what is at its far end.
    pub async fn connect(&mut self) -> io::Result<(Run, SocketAddr)> {
        let address = self.shared.roster.address(self.id);
        let link = match self.link.take() {
            Some(link) if link.address == address => link,
            _ => dial(&self.shared, self.id).await?,
        };
        let far_end = (link.run, link.connection.peer_address()?);
        self.link = Some(link);
        Ok(far_end)
    }

    /// Has the next call look the name up again.
    pub fn hang_up(&mut self) {
        self.link = None;
    }

    /// Returns an answer only from the run that counts when it arrives. The link is kept only after
    /// a whole exchange, so a call that is dropped midway cannot leave its answer for the next one.
    pub async fn call<T: DeserializeOwned>(
        &mut self,
        call: &Call,
        limit: Duration,
    ) -> io::Result<T> {
        let mut link = self.lend().await?;
        let answer = within(limit, link.connection.call(call)).await;
        let answer = self.accept(&link, answer)?;
        self.give_back(link);
        answer.map_err(io::Error::other)
    }

    /// Takes out a link to the run that counts. It is closed unless it is given back.
    pub(super) async fn lend(&mut self) -> io::Result<Link> {
        self.link.take_if(|link| !self.shared.roster.counts(self.id, link.run));
        if self.link.is_none() {
            let Shared { roster, spares, .. } = &*self.shared;
            let address = roster.address(self.id);
            self.link =
                spares.take(self.id, |it| it.address == address && roster.counts(self.id, it.run));
        }
        self.connect().await?;
        let link = self.link.take().expect("it has just connected");
        self.check(link.run)?;
        Ok(link)
    }

    /// For a link on which every call has been answered.
    pub(super) fn give_back(&mut self, link: Link) {
        self.link = Some(link);
    }

    /// Passes an answer on if it has come from the run that counts.
    pub(super) fn accept<T>(
        &self,
        link: &Link,
        answer: io::Result<Answer<T>>,
    ) -> io::Result<Answer<T>> {
        let answer = answer.inspect_err(|_| self.shared.spares.discard(self.id))?;
        self.check(link.run).map(|()| answer)
    }

    fn check(&self, run: Run) -> io::Result<()> {
        if self.shared.roster.counts(self.id, run) {
            return Ok(());
        }
        Err(io::Error::other("the process there is not the one that counts"))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if let Some(link) = self.link.take() {
            self.shared.spares.put(self.id, link);
        }
    }
}

pub async fn dial(shared: &Shared, id: u64) -> io::Result<Link> {
    let Shared { secret, roster, log, .. } = shared;
    let address = roster.address(id);
    let hello = Hello {
        from: roster.id,
        run: roster.run,
        to: id,
        voters: roster.voters(),
        cluster: log.notes().cluster,
    };
    // Encryption adds a fifth round trip.
    let limit = if secret.is_some() { CONNECT_LIMIT * 5 / 4 } else { CONNECT_LIMIT };
    within(limit, async {
        let (mut connection, _) =
            Connection::dial(&address, Role::Coordinator, Role::Coordinator, secret.as_ref())
                .await?;
        let run = connection.call::<Answer<Run>>(&hello).await?.map_err(io::Error::other)?;
        Ok(Link { connection, address, run })
    })
    .await
}
