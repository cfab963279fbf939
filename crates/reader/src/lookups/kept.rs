//! What a caller keeps of a batch in flight, in case the node never gives that back.

use super::Lookups;

/// With a key of this length in place, all that a pipeline keeps of a job fills one cache line.
const SHORT: usize = 30;

/// Enough to make a batch again.
#[doc(hidden)]
pub enum Kept {
    /// Of a batch that has nothing but keys: their number, and then all of them, followed by each one's length.
    Keys(u16, Box<[u8]>),
    /// The same for one short key, with its length.
    Key(u8, [u8; SHORT]),
    Whole(Lookups),
}

impl Kept {
    #[inline]
    pub fn of(batch: &Lookups) -> Self {
        let is_plain = batch.allowance.is_none()
            && batch.rare().for_length.is_empty()
            && batch.rare().versions.is_empty()
            && batch.open == batch.len()
            && batch.items.iter().map(|item| usize::from(item.key_length)).sum::<usize>()
                == batch.bytes.len();
        if !is_plain {
            return Self::Whole(batch.clone());
        }
        if batch.len() == 1 && batch.bytes.len() <= SHORT {
            let mut key = [0; SHORT];
            key[..batch.bytes.len()].copy_from_slice(&batch.bytes);
            return Self::Key(batch.bytes.len() as u8, key);
        }
        let mut kept = Vec::with_capacity(batch.bytes.len() + 2 * batch.len());
        kept.extend_from_slice(&batch.bytes);
        kept.extend(batch.items.iter().flat_map(|item| item.key_length.to_ne_bytes()));
        Self::Keys(batch.len() as u16, kept.into())
    }

    pub fn into_batch(self) -> Lookups {
        let (count, kept) = match self {
            Self::Keys(count, kept) => (usize::from(count), kept),
            Self::Key(length, key) => {
                (1, [&key[..length.into()], &u16::from(length).to_ne_bytes()].concat().into())
            }
            Self::Whole(batch) => return batch,
        };
        let ((mut keys, lengths), mut batch) =
            (kept.split_at(kept.len() - 2 * count), Lookups::new());
        for &length in lengths.as_chunks().0 {
            let (key, rest) = keys.split_at(u16::from_ne_bytes(length).into());
            batch.push(key).expect("a batch had these keys");
            keys = rest;
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Answer;

    #[test]
    fn one_key_of_any_length_comes_back() {
        for length in 0..2 * SHORT as u8 {
            let (mut batch, key) = (Lookups::new(), Vec::from_iter(1..=length));
            batch.push(&key).unwrap();
            let again = Kept::of(&batch).into_batch();
            assert_eq!((again.len(), again.unanswered(), again.key(0)), (1, 1, &key[..]));
        }
    }

    #[test]
    fn a_batch_comes_back_with_its_keys_and_answers() {
        let (mut batch, keys) = (Lookups::new(), [&b"one"[..], b"", &[7; 4096], b"four"]);
        batch.push_all(keys.iter()).unwrap();
        for index in 0..keys.len() {
            let again = Kept::of(&batch).into_batch();
            assert!((0..again.len()).map(|index| again.key(index)).eq(keys));
            assert!(again.answers().eq(batch.answers()));
            batch.set(index, Answer::Value { value: &b"abc"[..index], expires: None });
        }
    }
}
