//! Two handshakes talking through buffers.

use hotshard_link::{Handshake, Secret};
use hotshard_wire::handshake::{Error, MAX_BODY, Side};
use hotshard_wire::{Identity, Role, frame};
use proptest::prelude::*;

const NODE: Identity = Identity { role: Role::Node, cluster: 3, incarnation: 4, region_bytes: 0 };
const SERVER: Identity =
    Identity { role: Role::MemoryServer, cluster: 0, incarnation: 9, region_bytes: 1 << 40 };
/// Unlike `SERVER`, it allows no plain links.
const ENCRYPTING: Identity = Identity { incarnation: 10, ..SERVER };
const SECRET: Option<&[u8]> = Some(b"the right secret");
/// A hello and a proof, with their prefixes.
const BYTES_EACH_WAY: usize = 4 + 68 + 4 + 32;
/// Where in that the version begins.
const VERSION: usize = 12;
const PROTECTION: usize = 14;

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
        let secret = secret.map(|it| Secret::new(it).unwrap().with_plain_links(identity == SERVER));
        let handshake = Handshake::start(side, identity, secret.as_ref(), [nonce; 32], &mut sent);
        Self { handshake, sent, read: 0, result: None }
    }

    /// Takes what is new in `stream`, which is everything the other end has sent.
    fn hear(&mut self, stream: &[u8]) {
        let mut rest = &stream[self.read..];
        while let (None, Ok(Some(body))) =
            (self.result, frame::take(&mut rest, self.handshake.max_body()))
        {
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
    for _ in 0..3 {
        dialer.hear(&carry(Side::Acceptor, &acceptor.sent));
        acceptor.hear(&carry(Side::Dialer, &dialer.sent));
    }
    [dialer, acceptor]
}

fn results(to: Identity, secrets: [Option<&[u8]>; 2]) -> [Result<Identity, Error>; 2] {
    talk_to(to, secrets, |_, _| {}).map(|end| end.result.unwrap())
}

#[test]
fn ends_that_agree_learn_each_others_identity() {
    for to in [SERVER, ENCRYPTING] {
        assert_eq!(results(to, [SECRET, SECRET]), [Ok(to), Ok(NODE)]);
        assert_eq!(results(to, [None, None]), [Ok(to), Ok(NODE)]);
    }
}

#[test]
fn both_ends_learn_why_secrets_do_not_match() {
    let [here, there] = [Err(Error::NoSecretHere), Err(Error::NoSecretThere)];
    for to in [SERVER, ENCRYPTING] {
        assert_eq!(results(to, [Some(b"quite another one"), SECRET]), [Err(Error::WrongSecret); 2]);
        assert_eq!(results(to, [None, SECRET]), [here, there]);
        assert_eq!(results(to, [SECRET, None]), [there, here]);
    }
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
    let sides = [Side::Dialer, Side::Acceptor];
    for (to, sender) in [SERVER, ENCRYPTING].into_iter().flat_map(|to| sides.map(|it| (to, it))) {
        for bit in 0..talk_to(to, [SECRET; 2], |_, _| {})[sender as usize].sent.len() * 8 {
            let [dialer, acceptor] = talk_to(to, [SECRET; 2], |side, bytes| {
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

/// Memory servers of 0.5.0 make and expect these.
#[test]
fn the_proofs_of_a_plain_link_never_change() {
    let proof = |end: End| String::from_iter(end.sent[76..].iter().map(|it| format!("{it:02x}")));
    let expected = [
        "52ded575227a044084bd435e8668c9769b98b2caac9b96ca351c7f56a1a0c7a8",
        "655ebd2de2e9ee4a8ac70e875f4c1de4a6300d39c96b8949f26feb803817f1c7",
    ];
    assert_eq!(talk([SECRET; 2], |_, _| {}).map(proof), expected);
}

#[test]
fn nobody_on_the_path_can_talk_a_link_out_of_encryption() {
    for to in [ENCRYPTING, Identity::anonymous(Role::Coordinator), NODE] {
        for told_the_acceptor in [1, 2] {
            let ends = talk_to(to, [SECRET; 2], |side, bytes| {
                bytes[PROTECTION] = if side == Side::Acceptor { 1 } else { told_the_acceptor };
            });
            assert!(ends.iter().all(|end| !matches!(end.result, Some(Ok(_)))), "{to:?}");
        }
    }
}

#[test]
fn only_a_memory_server_may_have_plain_links() {
    let (secret, mut hello) = (Secret::new(SECRET.unwrap()).unwrap(), Vec::new());
    Handshake::start(
        Side::Acceptor,
        NODE,
        Some(&secret.with_plain_links(true)),
        [2; 32],
        &mut hello,
    );
    let mut dialer = End::new(Side::Dialer, SECRET, 1);
    dialer.hear(&hello);
    assert_eq!(dialer.result, Some(Err(Error::Unencrypted)));
}

/// It passes on the hellos and the proofs, and has a TLS exchange of its own with each end.
#[test]
fn a_connection_that_is_cut_in_two_gives_no_link() {
    let [dialer, acceptor] = talk_to(ENCRYPTING, [SECRET; 2], |_, _| {});
    let [other_dialer, _] = talk_to(ENCRYPTING, [SECRET; 2], |_, _| {});
    assert_eq!([dialer.result, other_dialer.result], [Some(Ok(ENCRYPTING)); 2]);
    assert_eq!(dialer.sent[..BYTES_EACH_WAY], other_dialer.sent[..BYTES_EACH_WAY]);
    // The nonces are the same, so only the exporter value sets these handshakes apart.
    for (side, recording) in [(Side::Dialer, dialer.sent), (Side::Acceptor, acceptor.sent)] {
        let (proof, length) = (&recording[recording.len() - 32..], recording.len());
        let [dialer, _] = talk_to(ENCRYPTING, [SECRET; 2], |sender, bytes| {
            if sender == side && bytes.len() == length {
                bytes[length - 32..].copy_from_slice(proof);
            }
        });
        assert_eq!(dialer.result, Some(Err(Error::WrongSecret)), "{side:?}");
    }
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
            for _ in 0..4 {
                dialer.hear(&carried(Side::Acceptor, &acceptor.sent));
                acceptor.hear(&carried(Side::Dialer, &dialer.sent));
            }
            assert_eq!(dialer.result, None, "{role:?} {narrow:?}");
        }
    }
}
