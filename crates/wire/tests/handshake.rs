//! Two handshakes talking through buffers.

use hotshard_wire::handshake::{Error, Handshake, MAX_BODY, Side};
use hotshard_wire::{Identity, Role, frame};
use proptest::prelude::*;

const NODE: Identity = Identity { role: Role::Node, cluster: 3, incarnation: 4, region_bytes: 0 };
const SERVER: Identity =
    Identity { role: Role::MemoryServer, cluster: 0, incarnation: 9, region_bytes: 1 << 40 };
const SECRET: Option<&[u8]> = Some(b"the right secret");
/// A hello and a proof, with their prefixes.
const BYTES_EACH_WAY: usize = 4 + 68 + 4 + 32;
/// Where in that the version begins.
const VERSION: usize = 12;

struct End {
    handshake: Handshake,
    sent: Vec<u8>,
    read: usize,
    result: Option<Result<Identity, Error>>,
}

impl End {
    fn new(side: Side, secret: Option<&[u8]>, nonce: u8) -> Self {
        Self::of(if side == Side::Dialer { NODE } else { SERVER }, side, secret, nonce)
    }

    fn of(identity: Identity, side: Side, secret: Option<&[u8]>, nonce: u8) -> Self {
        let mut sent = Vec::new();
        let handshake = Handshake::start(side, identity, secret, [nonce; 32], &mut sent);
        Self { handshake, sent, read: 0, result: None }
    }

    /// Takes what is new in `stream`, which is everything the other end has sent.
    fn hear(&mut self, stream: &[u8]) {
        let mut rest = &stream[self.read..];
        while let (None, Ok(Some(body))) = (self.result, frame::take(&mut rest, MAX_BODY)) {
            self.result = self.handshake.receive(body, &mut self.sent).transpose();
        }
        self.read = stream.len() - rest.len();
    }
}

/// Runs a handshake on a path that may change what each side sends.
fn talk(secrets: [Option<&[u8]>; 2], path: impl Fn(Side, &mut [u8])) -> [End; 2] {
    talk_to(SERVER, secrets, path)
}

fn talk_to(to: Identity, secrets: [Option<&[u8]>; 2], path: impl Fn(Side, &mut [u8])) -> [End; 2] {
    let mut dialer = End::new(Side::Dialer, secrets[0], 1);
    let mut acceptor = End::of(to, Side::Acceptor, secrets[1], 2);
    let carry = |side, sent: &[u8]| {
        let mut bytes = sent.to_vec();
        path(side, &mut bytes);
        bytes
    };
    for _ in 0..2 {
        dialer.hear(&carry(Side::Acceptor, &acceptor.sent));
        acceptor.hear(&carry(Side::Dialer, &dialer.sent));
    }
    [dialer, acceptor]
}

fn results(secrets: [Option<&[u8]>; 2]) -> [Result<Identity, Error>; 2] {
    talk(secrets, |_, _| {}).map(|end| end.result.unwrap())
}

#[test]
fn ends_that_agree_learn_each_others_identity() {
    assert_eq!(results([SECRET, SECRET]), [Ok(SERVER), Ok(NODE)]);
    assert_eq!(results([None, None]), [Ok(SERVER), Ok(NODE)]);
}

#[test]
fn both_ends_learn_why_secrets_do_not_match() {
    assert_eq!(results([Some(b"another"), SECRET]), [Err(Error::WrongSecret); 2]);
    assert_eq!(results([None, SECRET]), [Err(Error::NoSecretHere), Err(Error::NoSecretThere)]);
    assert_eq!(results([SECRET, None]), [Err(Error::NoSecretThere), Err(Error::NoSecretHere)]);
}

#[test]
fn another_version_is_named() {
    for (role, there, here) in [(Role::MemoryServer, 2, 1), (Role::Coordinator, 3, 6)] {
        let acceptor = Identity::anonymous(role);
        let ends = talk_to(acceptor, [SECRET; 2], |_, bytes| bytes[VERSION] = there as u8);
        assert_eq!(ends.map(|end| end.result), [Some(Err(Error::Version { there, here })); 2]);
    }
}

#[test]
fn only_links_to_memory_servers_have_the_first_version() {
    for (role, version) in [(Role::MemoryServer, 1), (Role::Node, 6), (Role::Coordinator, 6)] {
        for end in talk_to(Identity::anonymous(role), [SECRET; 2], |_, _| {}) {
            assert_eq!(end.sent[VERSION], version, "{role:?}");
            assert!(matches!(end.result, Some(Ok(_))), "{role:?}");
        }
    }
}

#[test]
fn no_changed_bit_lets_the_dialer_finish() {
    assert_eq!(talk([SECRET; 2], |_, _| {}).map(|end| end.sent.len()), [BYTES_EACH_WAY; 2]);
    for sender in [Side::Dialer, Side::Acceptor] {
        for bit in 0..BYTES_EACH_WAY * 8 {
            let [dialer, acceptor] = talk([SECRET; 2], |side, bytes| {
                if let Some(byte) = bytes.get_mut(bit / 8).filter(|_| side == sender) {
                    *byte ^= 1 << (bit % 8);
                }
            });
            assert!(!matches!(dialer.result, Some(Ok(_))), "{sender:?} {bit}");
            if sender == Side::Dialer {
                assert!(!matches!(acceptor.result, Some(Ok(_))), "{bit}");
            }
        }
    }
}

#[test]
fn a_recording_is_no_good_on_another_connection() {
    let [dialer, acceptor] = talk([SECRET; 2], |_, _| {});
    for (side, recording) in [(Side::Acceptor, dialer.sent), (Side::Dialer, acceptor.sent)] {
        let mut end = End::new(side, SECRET, 7);
        end.hear(&recording);
        assert_eq!(end.result, Some(Err(Error::WrongSecret)));
    }
}

#[test]
fn an_echo_is_not_taken_for_an_acceptor() {
    let mut dialer = End::new(Side::Dialer, SECRET, 1);
    let hello = End::new(Side::Acceptor, SECRET, 1).sent;
    dialer.hear(&hello);
    let own_proof = dialer.sent[hello.len()..].to_vec();
    dialer.hear(&[hello, own_proof].concat());
    assert_eq!(dialer.result, Some(Err(Error::WrongSecret)));
}

proptest! {
    #[test]
    fn a_cut_or_padded_hello_is_malformed(length in (0..MAX_BODY).prop_filter("", |n| *n != 68)) {
        let mut hello = End::new(Side::Acceptor, SECRET, 1).sent.split_off(frame::PREFIX);
        hello.resize(length, 0);
        let mut acceptor = End::new(Side::Acceptor, SECRET, 2);
        prop_assert_eq!(acceptor.handshake.receive(&hello, &mut Vec::new()), Err(Error::Malformed));
    }
}

/// A path that drops long packets delivers a long write only in part, if at all.
#[test]
fn a_link_to_a_node_or_coordinator_opens_only_once_a_jumbo_frame_has_gone_each_way() {
    for role in [Role::Node, Role::Coordinator] {
        for narrow in [Side::Dialer, Side::Acceptor] {
            let mut dialer = End::new(Side::Dialer, SECRET, 1);
            let mut acceptor = End::of(Identity::anonymous(role), Side::Acceptor, SECRET, 2);
            let carried = |side, sent: &[u8]| {
                sent[..sent.len().min(if side == narrow { 9216 } else { usize::MAX })].to_vec()
            };
            for _ in 0..3 {
                dialer.hear(&carried(Side::Acceptor, &acceptor.sent));
                acceptor.hear(&carried(Side::Dialer, &dialer.sent));
            }
            assert_eq!(dialer.result, None, "{role:?} {narrow:?}");
        }
    }
}
