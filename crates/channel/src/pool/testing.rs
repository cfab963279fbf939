//! Pools for the tests of this crate, and of those above it.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_format::time::Moment;
use hotshard_wire::verb::Verb;

use super::server::Server;
use super::{Pool, Token};

impl<T: Token> Pool<T> {
    pub fn add_healthy(&mut self, id: ServerId) {
        let mut server = Server::new(id, Moment::default());
        server.ready = true;
        self.add(server);
    }

    /// Takes the tokens and the encoded verbs of a server's only frame, as if that had never been begun.
    pub fn take_unsent(&mut self, id: ServerId) -> (Vec<T>, Vec<u8>) {
        let at = self.position(id).unwrap();
        let Server { open, out, .. } =
            std::mem::replace(&mut self.servers[at], Server::new(id, Moment::default()));
        self.servers[at].ready = true;
        let verbs = out.get(hotshard_wire::frame::PREFIX..).unwrap_or_default();
        (open.into_iter().map(|(token, _)| token).collect(), verbs.to_vec())
    }

    /// Its one server has once sent these `bytes` in a millisecond, and has since taken so many.
    pub fn answering(bytes: u32, millis: u64) -> Self {
        let mut pool = Self::default();
        pool.add_healthy(ServerId(0));
        let server = &mut pool.servers[0];
        for millis in std::iter::once(1).chain([millis; 200]) {
            server.push(&[Verb::Read { offset: 0, length: bytes }], T::default());
            server.depart(server.pulse.heard);
            server.answered(
                Duration::from_millis(10),
                server.pulse.heard + Duration::from_millis(millis),
            );
        }
        pool
    }
}
