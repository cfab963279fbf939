//! Stores 4 s of 500,000 spends a second, in 40 synced commits a second, as fast as a library can.
//!
//! Arguments: the library, `blocks` (one value for each commit) or `rows` (a row for each spend, and one for
//! its budget, of a million), and an empty folder.

use std::time::Instant;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;
type Commit = Box<dyn FnMut(&Rows) -> Result<(), Box<dyn std::error::Error>>>;

fn open(library: &str, folder: &str) -> Result<Commit, Box<dyn std::error::Error>> {
    Ok(match library {
        "sqlite" => {
            let mut db = rusqlite::Connection::open(format!("{folder}/db"))?;
            db.execute_batch(
                "PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
                 PRAGMA cache_size = -32768; CREATE TABLE t (k BLOB PRIMARY KEY, v BLOB)",
            )?;
            Box::new(move |rows| {
                let step = db.transaction()?;
                for (key, value) in rows {
                    step.prepare_cached("REPLACE INTO t VALUES (?, ?)")?.execute([key, value])?;
                }
                Ok(step.commit()?)
            })
        }
        "redb" => {
            let db = redb::Database::create(format!("{folder}/db"))?;
            Box::new(move |rows| {
                let step = db.begin_write()?;
                let mut table = step.open_table(redb::TableDefinition::<&[u8], &[u8]>::new("t"))?;
                for (key, value) in rows {
                    table.insert(&key[..], &value[..])?;
                }
                drop(table);
                Ok(step.commit()?)
            })
        }
        "lmdb" => {
            // SAFETY: nothing else uses the folder.
            let env = unsafe { heed::EnvOpenOptions::new().map_size(8 << 30).open(folder)? };
            Box::new(move |rows| {
                let mut step = env.write_txn()?;
                let table: heed::Database<heed::types::Bytes, heed::types::Bytes> =
                    env.create_database(&mut step, None)?;
                for (key, value) in rows {
                    table.put(&mut step, key, value)?;
                }
                Ok(step.commit()?)
            })
        }
        _ => {
            let space = fjall::Config::new(folder).open()?;
            let table = space.open_partition("t", Default::default())?;
            Box::new(move |rows| {
                let mut step = space.batch().durability(Some(fjall::PersistMode::SyncAll));
                rows.iter().for_each(|(key, value)| step.insert(&table, &key[..], &value[..]));
                Ok(step.commit()?)
            })
        }
    })
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Vec::from_iter(std::env::args());
    let (mut commit, mut state) = (open(&args[1], &args[3])?, 1u64);
    let mut random = move || {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
        state ^ state >> 32
    };
    let (start, mut spends) = (Instant::now(), 0u64);
    while spends < 2_000_000 && start.elapsed().as_secs() < 5 {
        let block = Vec::from_iter((0..12_500 * 12).flat_map(|_| random().to_le_bytes()));
        let mut rows = Rows::new();
        if args[2] == "rows" {
            for (nth, note) in (spends..).zip(block.chunks(96)) {
                rows.push((nth.to_be_bytes().into(), note.into()));
                rows.push((format!("budget:{}", random() % 1_000_000).into(), note[..40].into()));
            }
            rows.sort();
        } else {
            rows.push((spends.to_be_bytes().into(), block));
        }
        commit(&rows)?;
        spends += 12_500;
    }
    let io = std::fs::read_to_string("/proc/self/io")?;
    let written: u64 = io.lines().find_map(|it| it.strip_prefix("wchar: ")).unwrap_or("0").parse()?;
    let rate = spends as f64 / start.elapsed().as_secs_f64();
    println!("{} {}: {rate:.0} spends/s, {} bytes written for each", args[1], args[2], written / spends);
    Ok(())
}
