//! What arrives on the links inside a cluster.

use hotshard_format::fields::Fields;
use hotshard_format::peer::{Head, Message};
use hotshard_link::{Handshake, Secret};
use hotshard_map::{ToCoordinator, ToNode};
use hotshard_memory_server::Region;
use hotshard_wire::handshake::Side;
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::verb::{DONE, Verb};
use hotshard_wire::{Identity, Role, frame};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zerocopy::FromBytes;

/// No frames get past either end of a handshake without its secret.
pub fn handshake(bytes: &[u8]) {
    let secret = Secret::new("what the fuzzer cannot sign with").expect("it is long enough");
    let secrets = [None, Some(&secret)];
    for (side, secret) in
        [Side::Dialer, Side::Acceptor].into_iter().flat_map(|side| secrets.map(|it| (side, it)))
    {
        let (mut input, mut out) = (bytes, Vec::new());
        let me = Identity::anonymous(Role::Node);
        let mut handshake = Handshake::start(side, me, secret, [7; 32], &mut out);
        while let Ok(Some(body)) = frame::take(&mut input, handshake.max_body()) {
            match handshake.receive(body, &mut out) {
                Ok(None) => continue,
                Ok(Some(remote)) => assert!(secret.is_none(), "{remote:?} got in"),
                Err(_) => {}
            }
            break;
        }
    }
}

/// A memory server runs a whole frame or none of it, and its reply has the length that is expected.
pub fn verbs(bytes: &[u8]) {
    let mut region = Region::new(FIRST_EXTENT + 4096).expect("a small region can be mapped");
    let mut reply = Vec::new();
    if region.execute(bytes, &mut reply).is_err() {
        return assert!(region.bytes() == vec![0; region.bytes().len()], "a refusal changed bytes");
    }
    let (mut rest, mut again, mut results) = (bytes, Vec::new(), 0);
    while !rest.is_empty() {
        let verb = Verb::decode(&mut rest).expect("the server ran it");
        verb.encode(&mut again);
        results += verb.result_length() as usize;
    }
    assert_eq!(again, bytes);
    assert_eq!((reply[frame::PREFIX], reply.len()), (DONE, frame::PREFIX + 1 + results));
}

/// A frame between nodes, with what a node does to a message before it trusts it.
pub fn peer(bytes: &[u8]) {
    let Ok((_, mut rest)) = Head::ref_from_prefix(bytes) else { return };
    while let Some((message, after)) = Message::decode(rest) {
        assert!(after.len() < rest.len(), "a message of no bytes would be read for ever");
        let mut again = Vec::new();
        message.encode(&mut again);
        assert_eq!(Message::decode(&again), Some((message.clone(), &[][..])));
        match message {
            Message::Write { write, .. } => _ = (write.check(), write.payload(), write.stores()),
            Message::Written(_, outcome) => outcome.steps().for_each(drop),
            Message::Value { value, .. } => Fields::new(value).iter().for_each(drop),
            _ => {}
        }
        rest = after;
    }
}

/// The messages between nodes and coordinators, either way.
pub fn coordinator(bytes: &[u8]) {
    read_back::<ToCoordinator>(bytes);
    if let Some(ToNode::Deltas(deltas)) = read_back(bytes) {
        deltas.into_iter().for_each(drop);
    }
}

/// Compares encodings, since a message may hold a number that does not equal itself.
pub(crate) fn read_back<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let encode = |message: &T| postcard::to_stdvec(message).expect("a vector takes any message");
    let message = postcard::from_bytes(bytes).ok()?;
    let again = encode(&message);
    assert_eq!(postcard::from_bytes(&again).map(|copy| encode(&copy)), Ok(again));
    Some(message)
}
