//! One node's link: a task that reads and writes it, and a bounded queue of what is to be sent.

use std::io;
use std::sync::Arc;

use hotshard_control::{LINK_SILENCE, LinkId};
use hotshard_format::ids::Incarnation;
use hotshard_format::time::Moment;
use hotshard_map::ToNode;
use hotshard_wire::frame;
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc};
use tokio::task::AbortHandle;

use super::Received;
use crate::connection::{framed, read_message, within};

/// What may wait to be sent, not counting the largest message, which can be a whole map.
const BACKLOG_BYTES: usize = 4 << 20;

/// Dropping it closes the link.
pub struct NodeLink {
    /// Who the node last said it is.
    pub member: Option<Incarnation>,
    pub cluster: u64,
    pub asked_for_era: Option<Moment>,
    /// Since when every renewal has been refused because the coordinator is in doubt.
    pub refused: Option<Moment>,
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
        stream: std::net::TcpStream,
        place: OwnedSemaphorePermit,
        inbox: mpsc::Sender<Received>,
    ) -> Self {
        let outbox = Arc::new(Outbox::default());
        let source = outbox.clone();
        let task = tokio::spawn(async move {
            let _place = place;
            if let Err(error) = exchange(id, stream, &source, &inbox).await {
                tracing::debug!(link = id.0, %error, "a node's link ended");
            }
            inbox.send((id, None)).await.ok();
        });
        Self {
            member: None,
            cluster: 0,
            asked_for_era: None,
            refused: None,
            outbox,
            task: task.abort_handle(),
        }
    }

    /// Returns false if the node is too far behind.
    #[must_use]
    pub fn send(&self, message: &ToNode) -> bool {
        let frame = framed(message);
        let mut waiting = self.outbox.waiting.lock();
        waiting.largest = waiting.largest.max(frame.len());
        waiting.frames.extend_from_slice(&frame);
        self.outbox.filled.notify_one();
        waiting.frames.len() - waiting.largest <= BACKLOG_BYTES
    }
}

impl Drop for NodeLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn exchange(
    id: LinkId,
    stream: std::net::TcpStream,
    outbox: &Outbox,
    inbox: &mpsc::Sender<Received>,
) -> io::Result<()> {
    let mut stream = TcpStream::from_std(stream)?;
    let (reader, mut writer) = stream.split();
    let mut reader = BufReader::new(reader);
    let reading = async {
        loop {
            let message =
                within(LINK_SILENCE, read_message(&mut reader, frame::MAX_CONTROL_BODY)).await?;
            inbox.send((id, Some(message))).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
    };
    let writing = async {
        loop {
            outbox.filled.notified().await;
            let Waiting { frames, .. } = std::mem::take(&mut *outbox.waiting.lock());
            writer.write_all(&frames).await?;
        }
    };
    tokio::select! {
        ended = reading => ended,
        ended = writing => ended,
    }
}
