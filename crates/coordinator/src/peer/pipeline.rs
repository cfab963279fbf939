//! Sends entries to a far coordinator without waiting for the answers to those before them.
//!
//! Raft follows each commit with a call that announces it. One at a time, the next entry would wait for
//! that call's answer, and each commit would take two round trips.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use futures_util::{Stream, StreamExt};
use openraft::raft::{AppendEntriesRequest, StreamAppendResult};
use tokio::time::Instant;

use super::client::{Client, Link};
use super::network::time_for_entries;
use super::{Answer, Call};
use crate::connection::within;
use crate::raft::Types;

/// The most calls that await their answers. The callee syncs each by itself, so more would be slow.
const WINDOW: usize = 3;

pub struct Pipeline<'a, S> {
    client: &'a mut Client,
    requests: S,
    /// The link, while there are calls on it, and when each of those is given up.
    busy: Option<(Link, VecDeque<Instant>)>,
    limit: Duration,
}

impl<'a, S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Pipeline<'a, S> {
    /// `requests` must go on giving `None` once it has ended.
    pub fn new(client: &'a mut Client, requests: S, limit: Duration) -> Self {
        Self { client, requests, busy: None, limit }
    }

    /// The answer to the oldest call, or `None` after the last. It must not be called after an error.
    pub async fn next(&mut self) -> io::Result<Option<StreamAppendResult<Types>>> {
        let (mut link, mut due, mut request) = match self.busy.take() {
            Some((link, due)) => (link, due, None),
            None => {
                let Some(first) = self.requests.next().await else { return Ok(None) };
                (self.client.lend().await?, VecDeque::new(), Some(first))
            }
        };
        let left = |due: &VecDeque<Instant>| due[0].saturating_duration_since(Instant::now());
        let exchange = async {
            loop {
                if let Some(request) = request.take() {
                    self.client.may_deal()?;
                    // Its bytes follow those of the calls before it.
                    let now = Instant::now();
                    let without_bytes = (now + self.limit).max(due.back().copied().unwrap_or(now));
                    let own = without_bytes + time_for_entries(&request);
                    due.push_back(own);
                    within(own - now, link.connection.send(&Call::Append(request))).await?;
                }
                tokio::select! {
                    biased;
                    answer = within(left(&due), link.connection.receive::<Answer<_>>()) => break answer,
                    Some(next) = self.requests.next(), if due.len() < WINDOW => request = Some(next),
                }
            }
        };
        let answer = exchange.await;
        let answer = self.client.accept(&link, answer)?;
        self.client.may_deal()?;
        due.pop_front();
        match due.is_empty() {
            true => self.client.give_back(link),
            false => self.busy = Some((link, due)),
        }
        answer.map(Some).map_err(io::Error::other)
    }
}
