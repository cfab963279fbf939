//! The socket by which the coordinators know a memory server that is listed by a name.
//!
//! Only another process at that socket proves that the server is gone. But a server can listen on several,
//! and its name need not lead every coordinator to the same: many hosts resolve their own to loopback.

use std::net::SocketAddr;
use std::time::Duration;

use hotshard_link::route_to;
use hotshard_wire::Role;

use crate::connection::{Connection, within};
use crate::shared::Shared;

/// For a look at a second socket. A probe must not count as slow because that one is silent.
const SECOND_LOOK: Duration = Duration::from_millis(100);

/// Where `server` listens, which a dial of `name` has just found at `socket`.
pub async fn of(shared: &Shared, name: &str, server: u64, socket: SocketAddr) -> SocketAddr {
    let answers_at = async |at: SocketAddr| {
        let (at, secret) = (at.to_string(), shared.secret.as_ref());
        let dial = Connection::dial(&at, Role::Coordinator, Role::MemoryServer, secret);
        within(SECOND_LOOK, dial).await.is_ok_and(|(_, found)| found.incarnation == server)
    };
    let home = shared.log.notes().lineup.pool.home_of(name);
    choose((server, socket), home, outward(shared, socket), answers_at).await
}

/// What a socket on loopback would be to the coordinators on other hosts.
fn outward(shared: &Shared, socket: SocketAddr) -> Option<SocketAddr> {
    if !socket.ip().is_loopback() {
        return None;
    }
    let others = shared.roster.others().into_iter().filter_map(|peer| peer.socket);
    let (own, _) = others.filter_map(route_to).find(|it| !it.0.is_loopback())?;
    Some((own, socket.port()).into())
}

/// `home` is the server that the map has under the name, with its socket.
async fn choose<Answer: Future<Output = bool>>(
    (server, socket): (u64, SocketAddr),
    home: Option<(u64, SocketAddr)>,
    outward: Option<SocketAddr>,
    answers_at: impl Fn(SocketAddr) -> Answer,
) -> SocketAddr {
    let vacated = home.filter(|(known, _)| *known != server).map(|(_, at)| at);
    for at in [vacated, outward].into_iter().flatten() {
        if at == socket || home == Some((server, at)) || answers_at(at).await {
            return at;
        }
    }
    socket
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn a_server_has_one_socket_whether_or_not_its_name_leads_to_loopback() {
        let [inner, outer, far] =
            ["127.0.1.1:1", "10.0.0.1:1", "10.0.0.2:1"].map(|it| it.parse().unwrap());
        let answers_at = |at| ready(at != far);
        for home in [None, Some((1, outer)), Some((2, inner)), Some((2, outer)), Some((1, far))] {
            assert_eq!(choose((2, inner), home, Some(outer), answers_at).await, outer);
            assert_eq!(choose((2, outer), home, None, answers_at).await, outer);
        }
        assert_eq!(choose((2, far), Some((1, outer)), None, |_| ready(true)).await, outer);
        let only_inner = choose((2, inner), Some((1, outer)), Some(outer), |_| ready(false));
        assert_eq!(only_inner.await, inner);
    }
}
