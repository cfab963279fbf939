//! How well each server answers: whether it is prompt, late, slow, stuck or silent.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_format::lateness::{LINK_SLACK, Reading, most_within};
use hotshard_format::time::Moment;
use hotshard_map::{Counters, MOST_GRACE, Map, PoolLink};

use super::{Pool, Server, Token};
use crate::dial::Links;
use crate::liveness::Pulse;

/// A server that has not answered for this long is reported.
pub(super) const SILENT: Duration = Duration::from_millis(200);
/// A link whose oldest frame has waited this long is dialled again.
const BROKEN: Duration = Duration::from_millis(1000);
/// While a server is slow, its reads are looked over this often.
const HEDGE_EVERY: Duration = Duration::from_millis(2);
/// A link that works may keep a frame waiting for this many times the usual queueing.
const BURST: u32 = 8;
/// The servers' round trips are compared this often.
const COMPARE_EVERY: Duration = Duration::from_millis(20);

impl<T: Token> Pool<T> {
    /// Whether the server is ready, and has answered a frame that was sent after that moment.
    pub fn has_answered(&self, id: ServerId, since: Moment) -> bool {
        let server = self.position(id).map(|at| &self.servers[at]);
        server.is_some_and(|server| server.ready && server.alive_at > since)
    }

    /// Whether the server is ready and no reply is overdue.
    #[inline]
    pub fn is_healthy(&self, id: ServerId) -> bool {
        self.position(id).is_some_and(|at| self.servers[at].is_healthy())
    }

    /// Whether every server that is up is healthy, and stays so if it is watched now.
    pub fn is_on_time(&self, now: Moment) -> bool {
        let mut up = self.servers.iter().filter(|server| server.up);
        self.broken.is_empty() && up.all(|server| server.is_healthy() && server.overdue_at() > now)
    }

    /// Whether the server is healthy, and not far later than the others.
    #[inline]
    pub fn is_prompt(&self, id: ServerId) -> bool {
        self.position(id).is_some_and(|at| self.servers[at].is_prompt())
    }

    /// Whether what waits on the server may be hedged.
    #[inline]
    pub fn is_stuck(&self, id: ServerId, now: Moment) -> bool {
        let server = self.position(id).map(|at| &self.servers[at]);
        server.is_none_or(|server| !server.ready || server.slow && server.has_stopped(now))
    }

    /// Whether an append that waits for this server should be made again elsewhere. Where all links have queues, a
    /// short silence is only another node's burst, and a second append would add to those queues and to cleaning.
    pub fn is_worth_leaving(&self, id: ServerId, now: Moment) -> bool {
        let others = self.servers.iter().filter(|it| it.id != id && it.ready && !it.late);
        let usual = || most_within(others.map(Server::queueing)).unwrap_or_default();
        let waited = self
            .position(id)
            .map(|at| &self.servers[at])
            .filter(|it| it.ready)
            .map(|it| it.waited(now));
        self.is_stuck(id, now)
            && (!self.budget.is_spent() || self.is_gone(id, now))
            && waited.is_none_or(|it| it >= (BURST * usual()).min(SILENT))
    }

    /// Whether it has no link, or has been silent for so long that nothing should wait for it, whatever the budget.
    #[inline]
    pub fn is_gone(&self, id: ServerId, now: Moment) -> bool {
        let server = self.position(id).map(|at| &self.servers[at]);
        server.is_none_or(|server| !server.ready || server.slow && server.is_gone(now))
    }

    /// Whether each server has either answered or had time to.
    pub fn is_known(&self, now: Moment) -> bool {
        self.servers
            .iter()
            .all(|server| server.ready || !server.up || now - server.pulse.heard >= SILENT)
    }

    /// Whether it is known, and has the two servers that a write needs, or all that are up.
    pub fn is_usable(&self, now: Moment) -> bool {
        let up = || self.servers.iter().filter(|server| server.up);
        self.is_known(now) && up().filter(|server| server.ready).count() >= up().count().min(2)
    }

    pub fn silent(&self, now: Moment) -> Vec<ServerId> {
        let silent = |server: &&Server<T>| match server.ready {
            true => is_silent(server, now),
            false => !server.up || now - server.pulse.heard >= SILENT,
        };
        self.servers.iter().filter(silent).map(|server| server.id).collect()
    }

    /// The links that have carried an answer.
    pub fn links(&self, now: Moment) -> Vec<PoolLink> {
        let link = |server: &Server<T>| {
            let (round_trip, bytes_per_s) =
                (server.usual_round_trip(now)?, server.traffic.per_second());
            Some(PoolLink { server: server.id, round_trip, bytes_per_s })
        };
        self.servers.iter().filter_map(link).collect()
    }

    fn compare(&mut self, now: Moment) {
        for server in &mut self.servers {
            server.traffic.count(std::mem::take(&mut server.carried) as u64, now);
        }
        let timed = self
            .servers
            .iter_mut()
            .filter_map(|it| Some((it.usual_round_trip(now)?, &mut it.late)));
        let (times, flags): (Vec<_>, Vec<_>) = timed.unzip();
        for (late, reading) in flags.into_iter().zip(Reading::of_each(&times)) {
            *late = reading.is_late(LINK_SLACK);
        }
    }

    /// Notices servers that are late or slow, or whose links are broken.
    pub fn watch(&mut self, map: &Map, now: Moment, counters: &mut Counters, links: &mut Links) {
        if self.comparing.due(now, COMPARE_EVERY) {
            self.compare(now);
            self.budget.review(now);
        }
        for at in 0..self.servers.len() {
            let server = &mut self.servers[at];
            if server.overdue_at() > now {
                continue;
            }
            (server.slow, server.silent) = (true, is_silent(server, now));
            if server.waited(now) >= BROKEN + grace(server) {
                self.close(at, now, links);
            } else if server.has_stopped(now) && server.hedging.due(now, HEDGE_EVERY) {
                let is_gone = server.is_gone(now);
                self.hedge(at, is_gone, map, counters);
            }
        }
    }

    pub fn pulses(&mut self) -> impl Iterator<Item = &mut Pulse> {
        self.servers.iter_mut().map(|server| &mut server.pulse)
    }

    /// Takes note that a part of a reply has come. Only a whole one shows that a new link carries long packets.
    pub fn progressed(&mut self, at: usize, now: Moment) {
        if self.servers[at].ready {
            self.servers[at].progressed(now);
        }
    }

    /// When to watch again.
    pub fn wake(&self) -> Moment {
        let prompt = self.servers.iter().filter(|server| !server.slow);
        prompt.map(Server::overdue_at).min().unwrap_or(Moment::NEVER)
    }
}

fn is_silent<T: Token>(server: &Server<T>, now: Moment) -> bool {
    server.waited(now) >= SILENT + grace(server)
}

/// How much longer a server may take because it has lately had a queue, or packets were lost.
fn grace<T>(server: &Server<T>) -> Duration {
    MOST_GRACE.min(2 * server.backlog.longest()).max(server.pulse.grace)
}
