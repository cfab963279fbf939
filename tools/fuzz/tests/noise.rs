//! Runs every target on a little noise, so that the targets themselves stay right between campaigns.

use std::fs;

use fastrand::Rng;
use hotshard_fuzz::{load, pool, redis, wire};

/// Mostly small numbers, so that codes and lengths are often valid.
fn noise(rng: &mut Rng) -> Vec<u8> {
    let byte = |rng: &mut Rng| [0, 0, rng.u8(..4), rng.u8(..20), rng.u8(..)][rng.usize(..5)];
    (0..rng.usize(..120)).map(|_| byte(rng)).collect()
}

#[test]
fn binary_formats_take_noise() {
    let rng = &mut Rng::with_seed(1);
    for target in [wire::handshake, wire::verbs, wire::peer, wire::coordinator, pool::batch] {
        (0..2000).for_each(|_| target(&noise(rng)));
    }
}

#[test]
fn text_formats_take_their_seeds_with_any_byte_left_out() {
    for (folder, target) in [("redis", redis::commands as fn(&[u8])), ("files", load::file)] {
        for file in fs::read_dir(format!("{}/seeds/{folder}", env!("CARGO_MANIFEST_DIR"))).unwrap()
        {
            let seed = fs::read(file.unwrap().path()).unwrap();
            (0..seed.len()).for_each(|at| target(&[&seed[..at], &seed[at + 1..]].concat()));
        }
    }
}
