//! One node's link: a task that reads and writes it and answers its renewals, and a bounded queue of what is to be sent.

use std::io;
use std::sync::Arc;

use hotshard_control::{Grantor, LINK_SILENCE, LinkId};
use hotshard_format::ids::Incarnation;
use hotshard_format::time::Moment;
use hotshard_link::clock;
use hotshard_map::{ToCoordinator, ToNode};
use hotshard_wire::frame;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc};
use tokio::task::AbortHandle;

use super::vetting::Vetting;
use crate::connection::{Detached, framed, within};
use crate::shared::Shared;

/// What may wait to be sent, not counting the largest message, which can be a whole map.
const BACKLOG_BYTES: usize = 4 << 20;

/// A longer frame is no renewal, and only the desk decodes it.
const RENEWAL_BYTES: usize = 256;

/// What the links' tasks have in common.
pub struct Counter {
    /// That of their thread.
    pub runtime: Handle,
    pub grantor: Grantor,
    pub shared: Arc<Shared>,
    pub inbox: mpsc::Sender<(LinkId, Received)>,
}

/// What a link's task tells the desk.
pub enum Received {
    /// A renewal has had its answer.
    Frame(Vec<u8>),
    /// The node has closed the link, or has long been silent.
    End,
    /// This end has closed it.
    Refused,
}

/// Dropping it closes the link.
pub struct NodeLink {
    /// Who the node last said it is.
    pub member: Option<Incarnation>,
    pub cluster: u64,
    pub asked_for_era: Option<Moment>,
    outbox: Arc<Outbox>,
    task: AbortHandle,
}

#[derive(Default)]
struct Outbox {
    waiting: Mutex<Waiting>,
    filled: Notify,
}

#[derive(Default)]
struct Waiting {
    frames: Vec<u8>,
    largest: usize,
}

impl NodeLink {
    pub fn start(
        id: LinkId,
        link: Detached,
        place: OwnedSemaphorePermit,
        counter: &Arc<Counter>,
    ) -> Self {
        let outbox = Arc::new(Outbox::default());
        let (source, own) = (outbox.clone(), counter.clone());
        let task = counter.runtime.spawn(async move {
            let _place = place;
            let end = exchange(id, link, &source, &own).await.map(|()| Received::Refused);
            let end = end.unwrap_or_else(|error| {
                tracing::debug!(link = id.0, %error, "a node's link ended");
                Received::End
            });
            own.inbox.send((id, end)).await.ok();
        });
        Self { member: None, cluster: 0, asked_for_era: None, outbox, task: task.abort_handle() }
    }

    /// Returns false if the node is too far behind.
    #[must_use]
    pub fn send(&self, message: &ToNode) -> bool {
        self.outbox.send(message)
    }
}

impl Outbox {
    fn send(&self, message: &ToNode) -> bool {
        let frame = framed(message);
        let mut waiting = self.waiting.lock();
        waiting.largest = waiting.largest.max(frame.len());
        waiting.frames.extend_from_slice(&frame);
        self.filled.notify_one();
        waiting.frames.len() - waiting.largest <= BACKLOG_BYTES
    }
}

impl Drop for NodeLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Returns with no error when this end gives the link up.
async fn exchange(
    id: LinkId,
    link: Detached,
    outbox: &Outbox,
    Counter { grantor, shared, inbox, .. }: &Counter,
) -> io::Result<()> {
    let link = link.attach()?;
    let reading = async {
        let mut vetting = Vetting::default();
        loop {
            let body = within(LINK_SILENCE, link.receive_frame(frame::MAX_CONTROL_BODY)).await?;
            if body.len() <= RENEWAL_BYTES
                && let Ok(ToCoordinator::Renew(renewal)) = postcard::from_bytes(&body)
            {
                let now = clock::now();
                let Some(grant) = vetting.vet(grantor.answer(&renewal, now), shared, now.moment)
                else {
                    return Ok(());
                };
                if !outbox.send(&ToNode::Grant(grant)) {
                    note_slow_link(id, shared);
                    return Ok(());
                }
            }
            inbox.send((id, Received::Frame(body))).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
    };
    let writing = async {
        loop {
            outbox.filled.notified().await;
            let Waiting { frames, .. } = std::mem::take(&mut *outbox.waiting.lock());
            link.send_frame(&frames).await?;
        }
    };
    tokio::select! {
        ended = reading => ended,
        ended = writing => ended,
    }
}

pub fn note_slow_link(id: LinkId, shared: &Shared) {
    tracing::warn!(link = id.0, "closing the link of a node that does not read it");
    shared.monitor.edit().counters.slow_links_closed += 1;
}
