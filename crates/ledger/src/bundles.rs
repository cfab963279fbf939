//! A sorted map in an SQLite table, each of whose rows is a *bundle* of neighbouring entries under the last one's key.
//!
//! SQLite takes microseconds for a row, so this lets the keys that change together share that time.

use anyhow::{Context, Result};
use hotshard_format::encoding::append;
use rusqlite::{Connection, OptionalExtension, Params};
use serde_bytes::Bytes;

use crate::database::{DAMAGED, checked, checksum_of, sealed};

pub const TABLE: &str = "rows (key BLOB PRIMARY KEY, body BLOB) WITHOUT ROWID";
const AT: &str = "SELECT key, body FROM rows WHERE key >= ? ORDER BY key LIMIT 1";
const AFTER: &str = "SELECT key, body FROM rows WHERE key > ? ORDER BY key LIMIT 1";
const LAST: &str = "SELECT key, body FROM rows ORDER BY key DESC LIMIT 1";
/// The most bytes in a bundle of several entries. The tree's inner pages hold rows too, so larger ones make it deeper.
const MOST: usize = 2000;
/// A bundle that is left with fewer takes in the next, if that fits.
const LEAST: usize = MOST / 4;
/// It begins a bundle. Up to format 2 a row had one entry's content, which begins with a number, and none is spelt so.
const MARK: [u8; 2] = [0x80, 0];

/// A key and its content.
pub type Entry<'a> = (&'a [u8], &'a [u8]);

pub fn push((key, content): Entry<'_>, out: &mut Vec<u8>) {
    append(&(Bytes::new(key), Bytes::new(content)), out);
}

pub fn take<'a>(bytes: &mut &'a [u8]) -> Option<Entry<'a>> {
    let entry;
    (entry, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(entry)
}

fn entries_of<'a>(key: &'a [u8], body: &'a [u8]) -> Result<impl Iterator<Item = Entry<'a>>> {
    let content = checked(key, body)?;
    let (lone, mut rest) =
        content.strip_prefix(&MARK).map_or((Some((key, content)), &[][..]), |it| (None, it));
    Ok(lone.into_iter().chain(std::iter::from_fn(move || take(&mut rest))))
}

/// Shows every entry, and gives the sum of the bundles' checksums.
pub fn each(database: &Connection, mut visit: impl FnMut(Entry<'_>) -> Result<()>) -> Result<u64> {
    let mut select = database.prepare("SELECT key, body FROM rows").context(DAMAGED)?;
    let (mut rows, mut sum) = (select.query([])?, 0u64);
    while let Some(row) = rows.next().context(DAMAGED)? {
        let blob = |column| row.get_ref(column)?.as_blob().context(DAMAGED);
        let (key, body) = (blob(0)?, blob(1)?);
        sum = sum.wrapping_add(checksum_of(body));
        entries_of(key, body)?.try_for_each(&mut visit)?;
    }
    Ok(sum)
}

struct Bundle {
    key: Vec<u8>,
    body: Vec<u8>,
}

fn select(database: &Connection, query: &str, params: impl Params) -> Result<Option<Bundle>> {
    let bundle = |row: &rusqlite::Row<'_>| Ok(Bundle { key: row.get(0)?, body: row.get(1)? });
    Ok(database.prepare_cached(query)?.query_row(params, bundle).optional()?)
}

/// Changes the entries of some keys, which come in order, and keeps the `sum` of the checksums up.
///
/// `change` gets a key's content, and writes the new one. If it writes nothing, the entry goes.
pub fn edit<K: AsRef<[u8]>, T>(
    database: &Connection,
    sum: &mut u64,
    keys: impl Iterator<Item = (K, T)>,
    mut change: impl FnMut(Option<&[u8]>, T, &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    let (mut keys, mut draft) = (keys.peekable(), Draft::default());
    let (mut content, mut earlier) = (Vec::new(), Vec::new());
    while let Some((first, _)) = keys.peek() {
        // Keys that come after all others join the last bundle.
        let at = select(database, AT, [first.as_ref()])?;
        let end = at.as_ref().map(|it| it.key.clone());
        let old = if at.is_some() { at } else { select(database, LAST, [])? };
        let kept = old.as_ref().map(|it| entries_of(&it.key, &it.body)).transpose()?;
        let mut kept = kept.into_iter().flatten().peekable();
        let is_within = |(key, _): &(K, T)| end.as_deref().is_none_or(|end| key.as_ref() <= end);
        while let Some((key, given)) = keys.next_if(is_within) {
            let key = key.as_ref();
            while let Some(entry) = kept.next_if(|it| it.0 < key) {
                draft.push(entry);
            }
            content.clear();
            change(kept.next_if(|it| it.0 == key).map(|it| it.1), given, &mut content)?;
            while let Some((_, given)) = keys.next_if(|it| it.0.as_ref() == key) {
                std::mem::swap(&mut content, &mut earlier);
                content.clear();
                change(Some(&earlier[..]).filter(|it| !it.is_empty()), given, &mut content)?;
            }
            if !content.is_empty() {
                draft.push((key, &content));
            }
        }
        kept.for_each(|entry| draft.push(entry));
        let mut old = Vec::from_iter(old);
        while (1..LEAST).contains(&draft.bytes.len())
            && let Some(last) = old.last().filter(|_| end.is_some())
            && let Some(next) = select(database, AFTER, [&last.key])?
            && draft.bytes.len() + next.key.len() + next.body.len() <= MOST
        {
            entries_of(&next.key, &next.body)?.for_each(|entry| draft.push(entry));
            old.push(next);
        }
        draft.replace(old, database, sum)?;
    }
    Ok(())
}

/// The entries that take the place of some neighbouring bundles.
#[derive(Default)]
struct Draft {
    bytes: Vec<u8>,
    /// Where each ends.
    ends: Vec<usize>,
}

impl Draft {
    fn push(&mut self, entry: Entry<'_>) {
        push(entry, &mut self.bytes);
        self.ends.push(self.bytes.len());
    }

    /// Stores them in bundles of about equal length, and is left empty.
    fn replace(
        &mut self,
        mut old: Vec<Bundle>,
        database: &Connection,
        sum: &mut u64,
    ) -> Result<()> {
        let even = self.bytes.len() / self.bytes.len().div_ceil(MOST).max(1);
        let mut replace = database.prepare_cached("REPLACE INTO rows VALUES (?, ?)")?;
        let less = |sum: u64, it: &Bundle| sum.wrapping_sub(checksum_of(&it.body));
        *sum = old.iter().fold(*sum, less);
        let (mut start, mut last) = (0, 0);
        for (nth, &end) in self.ends.iter().enumerate() {
            let last = std::mem::replace(&mut last, end);
            if end - start < even && self.ends.get(nth + 1).is_some_and(|it| it - start <= MOST) {
                continue;
            }
            let (key, _) = take(&mut &self.bytes[last..]).expect("an entry begins there");
            let entries = &self.bytes[std::mem::replace(&mut start, end)..end];
            let body = sealed(key, [&[0; 8], &MARK[..], entries].concat());
            *sum = sum.wrapping_add(checksum_of(&body));
            if old.extract_if(.., |it| it.key == key).next().is_none_or(|it| it.body != body) {
                replace.execute([key, &body])?;
            }
        }
        for Bundle { key, .. } in old {
            database.prepare_cached("DELETE FROM rows WHERE key = ?")?.execute([key])?;
        }
        self.bytes.clear();
        self.ends.clear();
        Ok(())
    }
}

#[cfg(test)]
pub mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// A table whose rows have one entry each, as up to format 2, and the sum of their checksums.
    fn former(entries: &BTreeMap<Vec<u8>, Vec<u8>>) -> (Connection, u64) {
        let (database, mut sum) = (Connection::open_in_memory().unwrap(), 0u64);
        database.execute_batch(&format!("CREATE TABLE {TABLE}")).unwrap();
        for (key, content) in entries {
            let body = sealed(key, [&[0; 8], &content[..]].concat());
            sum = sum.wrapping_add(checksum_of(&body));
            database.execute("INSERT INTO rows VALUES (?, ?)", [key, &body]).unwrap();
        }
        (database, sum)
    }

    /// Each key's content grows by so many bytes. With none it goes.
    fn grow(old: Option<&[u8]>, by: usize, new: &mut Vec<u8>) -> Result<()> {
        new.extend(old.filter(|_| by > 0).unwrap_or_default());
        new.resize(new.len() + by, by as u8 % 0x80);
        Ok(())
    }

    /// The key and then the body of a bundle of two entries.
    pub fn example() -> Vec<u8> {
        let (database, mut sum) = former(&BTreeMap::new());
        edit(&database, &mut sum, [("a", 1), ("bb", 2)].into_iter(), grow).unwrap();
        let Bundle { key, body } = select(&database, LAST, []).unwrap().unwrap();
        [key, body].concat()
    }

    fn changes() -> impl Strategy<Value = Vec<(Vec<u8>, usize)>> {
        let by = prop_oneof![20 => Just(0), 40 => 1..60usize, 1 => 60..2 * MOST];
        vec((vec(0u8..4, 0..5), by), 0..300)
    }

    proptest! {
        #[test]
        fn it_holds_what_a_map_does(first in changes(), edits in vec(changes(), 1..8)) {
            let mut twin = first.into_iter().map(|(key, by)| (key, vec![1; by + 1])).collect();
            let (database, mut sum) = former(&twin);
            for mut keys in edits {
                keys.sort_by(|a, b| a.0.cmp(&b.0));
                for (key, by) in keys.clone() {
                    let mut new = Vec::new();
                    grow(twin.remove(&key).as_deref(), by, &mut new).unwrap();
                    twin.extend((by > 0).then_some((key, new)));
                }
                edit(&database, &mut sum, keys.into_iter(), grow).unwrap();
                let mut all = Vec::new();
                let found = each(&database, |(key, content)| {
                    all.push((key.to_vec(), content.to_vec()));
                    Ok(())
                });
                prop_assert_eq!((found.unwrap(), all), (sum, Vec::from_iter(twin.clone())));
            }
        }
    }

    #[test]
    fn lone_rows_are_bundled_as_they_change_and_an_empty_table_has_none() {
        let keys = || (0..1000u32).map(|it| it.to_be_bytes().to_vec());
        let (database, mut sum) = former(&keys().map(|key| (key, vec![1; 20])).collect());
        let rows = || database.query_row("SELECT count(*) FROM rows", [], |it| it.get::<_, u32>(0));
        edit(&database, &mut sum, keys().map(|key| (key, 1)), grow).unwrap();
        assert!(rows().unwrap() < 100);
        edit(&database, &mut sum, keys().map(|key| (key, 0)), grow).unwrap();
        assert_eq!((rows().unwrap(), sum), (0, 0));
    }
}
