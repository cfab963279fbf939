//! The parser against `redis-protocol`, against itself on other splits, and against damage.

use std::hint::black_box;

use hotshard_client::moment;

use fastrand::Rng;
use proptest::collection::vec;
use proptest::prelude::*;
use redis_protocol::resp2::decode::{decode, decode_range};
use redis_protocol::resp2::encode::encode as reference_encode;
use redis_protocol::resp2::types::OwnedFrame;

use super::client::encode;
use crate::resp::{Malformed, Parsed, Parser};

type Command = Vec<Vec<u8>>;

/// The commands in `stream`, when it arrives in pieces of the lengths that `piece` gives, and the
/// error that ended it. A refused command has no words.
fn parse(stream: &[u8], mut piece: impl FnMut() -> usize) -> (Vec<Command>, Option<Malformed>) {
    let (mut parser, mut bytes) = (Parser::default(), stream.to_vec());
    let (mut start, mut end, mut commands) = (0, 0, Vec::new());
    loop {
        start += match parser.parse(&mut bytes[start..end], false) {
            Err(why) => return (commands, Some(why)),
            Ok(Parsed::Incomplete) if end == bytes.len() => return (commands, None),
            Ok(Parsed::Incomplete) => {
                end = bytes.len().min(end.saturating_add(piece()));
                0
            }
            Ok(Parsed::Nothing(length)) => length,
            Ok(Parsed::Oversized(length, _)) => {
                commands.push(Vec::new());
                length
            }
            Ok(Parsed::Command(length)) => {
                commands.push(parser.words(&bytes[start..]).iter().map(<[u8]>::to_vec).collect());
                length
            }
        };
    }
}

fn frame(command: &Command) -> OwnedFrame {
    OwnedFrame::Array(command.iter().cloned().map(OwnedFrame::BulkString).collect())
}

/// Commands of both forms, with a few bytes changed, added or cut out.
pub fn mutated_stream(rng: &mut Rng) -> Vec<u8> {
    const NAMES: &str = "GET MGET SET MSET DEL INCRBY DECRBY EXPIRE PEXPIREAT SETEX SCAN HS.SPEND \
                         HS.MGET HELLO AUTH CLIENT COMMAND CONFIG INFO SELECT MULTI EXEC RESET \
                         HS.INCRBY HSET HMGET HDEL GETEX";
    const WORDS: &str = "a b 0 1 3 -1 9223372036854775807 -9223372036854775808 nx ex px get ifeq \
                         match count type [a-\\ setname setinfo getkeys info mset \"\\x41\" 'q'";
    const SPLICES: [&[u8]; 10] =
        [b"\r\n", b"\n", b"*", b"$", b"-", b"\"", b"\\", b"\xff", b"0", b"9999999"];
    let [names, words] = [NAMES, WORDS].map(|text| text.split(' ').collect::<Vec<_>>());
    let mut stream = Vec::new();
    for _ in 0..rng.usize(1..12) {
        let mut command = vec![*rng.choice(&names).unwrap()];
        command.extend((0..rng.usize(..5)).map(|_| *rng.choice(&words).unwrap()));
        stream.extend(if rng.bool() {
            encode(&command)
        } else {
            (command.join(" ") + "\n").into()
        });
    }
    for _ in 0..rng.usize(..4) {
        let at = rng.usize(..=stream.len());
        let cut = at..stream.len().min(at + rng.usize(..3));
        stream.splice(cut, rng.choice(SPLICES).unwrap().iter().copied());
    }
    stream
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn reads_what_the_reference_writes(
        commands in vec(vec(vec(any::<u8>(), 0..150), 1..8), 0..8),
        piece in 1..200_usize,
    ) {
        let mut stream = Vec::new();
        for frame in commands.iter().map(frame) {
            let mut bytes = vec![0; 2048];
            let length = reference_encode(&mut bytes, &frame, false).unwrap();
            stream.extend(&bytes[..length]);
        }
        prop_assert_eq!(parse(&stream, || piece), (commands, None));
    }

    #[test]
    fn quoting_carries_any_bytes(command in vec(vec(any::<u8>(), 0..20), 1..5)) {
        let quote = |word: &Vec<u8>| format!("\"{}\" ", word.escape_ascii());
        let line = command.iter().map(quote).collect::<String>() + "\r\n";
        prop_assert_eq!(parse(line.as_bytes(), || 3), (vec![command], None));
    }
}

#[test]
fn damaged_streams_parse_alike_however_they_arrive() {
    let mut errors = 0;
    for seed in 0..100_000 {
        let mut rng = Rng::with_seed(seed);
        let stream = mutated_stream(&mut rng);
        let whole = parse(&stream, || usize::MAX);
        assert_eq!(parse(&stream, || rng.usize(1..8)), whole, "seed {seed}");
        errors += usize::from(whole.1.is_some());

        // This parser is the stricter one, so the reference must agree with all that it accepts.
        if let Ok(Parsed::Command(length)) = Parser::default().parse(&mut stream.clone(), false)
            && stream[0] == b'*'
        {
            assert_eq!(decode(&stream).unwrap(), Some((frame(&whole.0[0]), length)), "seed {seed}");
        }
    }
    assert!((10_000..90_000).contains(&errors), "{errors} streams were malformed");
}

/// Prints the figures of `journal/design/redis/redis-parser.md`.
#[test]
#[ignore = "a measurement"]
fn speed_beside_the_reference() {
    let mget = |keys: usize| {
        let keys = (0..keys).map(|key| format!("feature:{key:012}"));
        encode(&["MGET".into()].into_iter().chain(keys).collect::<Vec<_>>())
    };
    for (name, mut bytes, piece, rounds) in [
        ("GET", encode(&["GET", "feature:000000000001"]), usize::MAX, 2_000_000),
        (
            "SET of 375 bytes",
            encode(&["SET", "feature:1", &"v".repeat(375)]),
            usize::MAX,
            2_000_000,
        ),
        ("MGET of 20", mget(20), usize::MAX, 500_000),
        ("MGET of 10,000 in pieces of 1,460 bytes", mget(10_000), 1460, 20),
    ] {
        let mut ends: Vec<_> = (piece..bytes.len()).step_by(piece).collect();
        ends.push(bytes.len());
        let mut time = |parse: &mut dyn FnMut(&mut [u8]) -> bool| {
            let start = moment();
            for _ in 0..rounds {
                let whole = ends.iter().filter(|&&end| parse(black_box(&mut bytes[..end]))).count();
                assert_eq!(whole, 1);
            }
            (moment() - start) / rounds
        };
        let mut parser = Parser::default();
        let own = time(&mut |input| parser.parse(input, false) != Ok(Parsed::Incomplete));
        let reference = time(&mut |input| black_box(decode_range(input)).unwrap().is_some());
        println!("{name}: {own:?} here, {reference:?} with redis-protocol");
    }
}
