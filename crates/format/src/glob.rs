//! The patterns of `SCAN MATCH`: `*`, `?`, `[a-z]`, `[^a]` and `\` to escape, over any bytes.
//!
//! Every way to match is followed at once, with a bit for each. So a byte of text takes a few
//! operations for each 64 elements of the pattern, whatever the two contain.

use std::ops::RangeInclusive;

/// A set of bytes.
type Bytes = [u64; 4];

pub struct Glob {
    /// The elements other than stars, each of which takes one byte.
    length: usize,
    /// By byte, a bit for each element that takes it.
    takers: Vec<u64>,
    /// A bit for each count of elements that a star follows.
    stars: Vec<u64>,
}

impl Glob {
    /// `None` if it can match no text of at most `longest` bytes.
    pub fn new(mut pattern: &[u8], longest: usize) -> Option<Self> {
        let words = pattern.len().min(longest) / 64 + 1;
        let mut glob = Self { length: 0, takers: vec![0; 256 * words], stars: vec![0; words] };
        while !pattern.is_empty() {
            let (word, bit) = (glob.length / 64, 1 << (glob.length % 64));
            if let [b'*', rest @ ..] = pattern {
                glob.stars[word] |= bit;
                pattern = rest;
            } else if glob.length < longest {
                for (base, mut bytes) in (0..).step_by(64).zip(element(&mut pattern)) {
                    while bytes != 0 {
                        glob.takers[(base + bytes.trailing_zeros() as usize) * words + word] |= bit;
                        bytes &= bytes - 1;
                    }
                }
                glob.length += 1;
            } else {
                return None;
            }
        }
        Some(glob)
    }

    /// How many times as long as the shortest pattern this one can take for a byte.
    pub fn cost(pattern: &[u8]) -> usize {
        pattern.len() / 64 + 1
    }

    /// Whether all of `text` matches.
    pub fn matches(&self, text: &[u8]) -> bool {
        match self.stars.len() {
            1 => self.matches_with(text, &mut [0]),
            words => self.matches_with(text, &mut vec![0; words]),
        }
    }

    /// `reached` gets a bit for each count of elements that can have taken the text so far.
    #[inline(always)]
    fn matches_with(&self, text: &[u8], reached: &mut [u64]) -> bool {
        let words = reached.len();
        reached[0] = 1;
        for &byte in text {
            let takers = &self.takers[usize::from(byte) * words..][..words];
            let (mut carry, mut any) = (0, 0);
            for ((reached, takers), stars) in reached.iter_mut().zip(takers).zip(&self.stars) {
                let advanced = *reached & takers;
                *reached = advanced << 1 | carry | *reached & stars;
                (carry, any) = (advanced >> 63, any | *reached);
            }
            if any == 0 {
                return false;
            }
        }
        reached[self.length / 64] >> (self.length % 64) & 1 == 1
    }
}

/// Takes the first element of a pattern, and returns the bytes that it matches.
fn element(pattern: &mut &[u8]) -> Bytes {
    let bytes;
    (bytes, *pattern) = match *pattern {
        [] => (Bytes::default(), *pattern),
        [b'?', rest @ ..] => (range(0..=255), rest),
        [b'[', b'^', members @ ..] => {
            let (bytes, rest) = class(members);
            (bytes.map(|word| !word), rest)
        }
        [b'[', members @ ..] => class(members),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (range(*literal..=*literal), rest),
    };
    bytes
}

/// The members of a class, and the pattern after the class.
fn class(mut members: &[u8]) -> (Bytes, &[u8]) {
    let mut all = Bytes::default();
    loop {
        let (low, high, rest) = match members {
            [] => return (all, members),
            [b']', rest @ ..] => return (all, rest),
            [b'\\', only, rest @ ..] => (only, only, rest),
            [one, b'-', other, rest @ ..] => (one.min(other), one.max(other), rest),
            [only, rest @ ..] => (only, only, rest),
        };
        all.iter_mut().zip(range(*low..=*high)).for_each(|(word, more)| *word |= more);
        members = rest;
    }
}

fn range(bytes: RangeInclusive<u8>) -> Bytes {
    let from = |first: u32, word: u32| u64::MAX.unbounded_shl(first.saturating_sub(64 * word));
    let (first, end) = (u32::from(*bytes.start()), u32::from(*bytes.end()) + 1);
    [0, 1, 2, 3].map(|word| from(first, word) & !from(end, word))
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::Glob;

    fn matches(pattern: &[u8], text: &[u8]) -> bool {
        Glob::new(pattern, text.len()).is_some_and(|glob| glob.matches(text))
    }

    fn by_trying(pattern: &[u8], text: &[u8]) -> bool {
        match (pattern, text) {
            ([], _) => text.is_empty(),
            ([b'*', rest @ ..], _) => (0..=text.len()).any(|at| by_trying(rest, &text[at..])),
            (_, []) => false,
            ([one, rest @ ..], [byte, later @ ..]) => {
                [b'?', *byte].contains(one) && by_trying(rest, later)
            }
        }
    }

    #[test]
    fn long_patterns_match_as_trying_every_way_does() {
        let (mut rng, mut matched) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..5000 {
            let text = Vec::from_iter((0..rng.usize(..200)).map(|_| [b'a', 255][rng.usize(..2)]));
            let mut pattern = text.clone();
            for _ in 0..rng.usize(..4) {
                let at = rng.usize(..=pattern.len());
                let end = pattern.len().min(at + rng.usize(..3));
                pattern.splice(at..end, [b"**?a"[rng.usize(..4)]]);
            }
            assert_eq!(matches(&pattern, &text), by_trying(&pattern, &text));
            matched += usize::from(matches(&pattern, &text));
        }
        assert!((1000..4500).contains(&matched), "{matched}");
    }

    #[test]
    fn a_page_of_the_longest_keys_takes_a_fraction_of_a_request_with_the_worst_pattern() {
        let (pattern, began) = (format!("*{}b*", "a".repeat(2000)), Instant::now());
        let glob = Glob::new(pattern.as_bytes(), 4096).unwrap();
        assert!((0..1000).all(|_| !glob.matches(std::hint::black_box(&[b'a'; 4096]))));
        assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
    }

    #[test]
    fn patterns_match_whole_keys() {
        for (pattern, yes, no) in [
            ("user:*", "user:", "a-user:1"),
            ("h?llo", "hello", "hllo"),
            ("*a*b", "xaybzb", "xaybz"),
            ("[a-c]x", "bx", "dx"),
            ("[c-a]", "b", "-"),
            ("[^ab]", "c", "a"),
            (r"[\]]", "]", r"\"),
            (r"a\*", "a*", "ab"),
            ("[ab", "b", "[ab"),
            ("", "", "a"),
        ] {
            assert!(matches(pattern.as_bytes(), yes.as_bytes()), "{pattern} on {yes}");
            assert!(!matches(pattern.as_bytes(), no.as_bytes()), "{pattern} on {no}");
        }
    }

    #[test]
    fn many_stars_do_not_take_exponential_time() {
        assert!(!matches(("a*".repeat(500) + "b").as_bytes(), &[b'a'; 4096]));
    }
}
