//! A plain blocking client, for the tests and the load example.
#![allow(dead_code, reason = "each user needs a different part")]

use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use hotshard_link::{Codec, Secret};
use hotshard_wire::handshake::Side;
use hotshard_wire::verb::Verb;
use hotshard_wire::{Identity, Role, frame};

pub struct Client {
    pub stream: TcpStream,
    pub server: Identity,
    codec: Codec,
    body: Vec<u8>,
}

pub fn node(incarnation: u64) -> Identity {
    Identity { cluster: 1, incarnation, ..Identity::anonymous(Role::Node) }
}

pub fn request(verbs: &[Verb<'_>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let start = frame::begin(&mut bytes);
    verbs.iter().for_each(|verb| verb.encode(&mut bytes));
    frame::end(&mut bytes, start);
    bytes
}

impl Client {
    pub fn connect(
        address: SocketAddr,
        local: Identity,
        secret: Option<&Secret>,
    ) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(Duration::from_secs(30)))?;
        let mut out = Vec::new();
        let codec = Codec::start(Side::Dialer, local, secret, &mut out);
        let mut client = Self { stream, server: local, codec, body: Vec::new() };
        loop {
            client.stream.write_all(&out)?;
            out.clear();
            client.read()?;
            if let Some(server) = client.codec.shake_hands(&mut out)? {
                return Ok(Self { server, ..client });
            }
        }
    }

    fn read(&mut self) -> io::Result<()> {
        match self.codec.read(&self.stream)? {
            (0, _) => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    /// Reads the next frame's body.
    pub fn reply(&mut self) -> io::Result<&[u8]> {
        loop {
            if let Some(body) = self.codec.receive()? {
                body.clone_into(&mut self.body);
                return Ok(&self.body);
            }
            self.read()?;
        }
    }

    pub fn call(&mut self, verbs: &[Verb<'_>]) -> io::Result<&[u8]> {
        self.stream.write_all(self.codec.encode(&request(verbs), &mut Vec::new())?)?;
        self.reply()
    }
}
