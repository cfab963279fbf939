//! What both databases share. SQLite makes commits atomic and lets other processes read meanwhile. It has no
//! checksums, so all that is stored carries one.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hotshard_format::encoding::append;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Format 2 has [`appended`] fields to the blocks and the head of the feed. Format 3 may hold sets and throttles,
/// and has the values in [bundles](crate::bundles).
const FORMAT: u32 = 3;
pub const DAMAGED: &str = "the ledger's folder is damaged";

/// Opens a database for writing. A new one gets this `table`, and this `head`.
pub fn create(path: &Path, table: &str, head: &impl Serialize) -> Result<Connection> {
    let create = || -> Result<_> {
        let mut database = Connection::open(path)?;
        // A reader that may not write to the folder needs the log's files to stay.
        database.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        database.execute_batch(
            "PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
             PRAGMA journal_size_limit = 33554432; PRAGMA cache_size = -32768;",
        )?;
        if format_of(&database)? == 0 {
            let first = database.transaction()?;
            first.execute_batch(&format!(
                "CREATE TABLE {table}; CREATE TABLE head (body BLOB); PRAGMA user_version = {FORMAT};"
            ))?;
            first.execute("INSERT INTO head VALUES (?)", [seal(b"", head)])?;
            first.commit()?;
        }
        let database = check_format(database)?;
        if format_of(&database)? < FORMAT {
            database.pragma_update(None, "user_version", FORMAT)?;
        }
        Ok(database)
    };
    create().with_context(|| format!("cannot open {}", path.display()))
}

pub fn open(path: &Path) -> Result<Connection> {
    ensure!(path.try_exists()?, "there is no {}; give the folder of a ledger", path.display());
    let open =
        || check_format(Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?);
    open().with_context(|| format!("cannot open {}", path.display()))
}

/// Opens a database as it is now, with an index of its log that is this connection's own. The writer knows nothing
/// of it, and may overwrite any page.
pub fn open_unlocked(path: &Path) -> Result<Connection> {
    let open = || {
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY;
        let database = Connection::open_with_flags_and_vfs(path, flags, "unix-none")?;
        database.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        database.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
        check_format(database)
    };
    open().with_context(|| format!("cannot open {}", path.display()))
}

fn format_of(database: &Connection) -> Result<u32> {
    Ok(database.query_row("PRAGMA user_version", [], |row| row.get(0))?)
}

fn check_format(database: Connection) -> Result<Connection> {
    database.busy_timeout(Duration::from_secs(30))?;
    let format = format_of(&database)?;
    ensure!(format != 0, "{DAMAGED}: the file has no content");
    ensure!(
        format <= FORMAT,
        "it has format {format}, and this program reads formats up to {FORMAT}"
    );
    Ok(database)
}

pub fn read_head<T: DeserializeOwned>(database: &Connection) -> Result<T> {
    let mut select = database.prepare_cached("SELECT body FROM head").context(DAMAGED)?;
    unseal(b"", &select.query_row([], |row| row.get::<_, Vec<u8>>(0)).context(DAMAGED)?)
}

pub fn write_head(database: &Connection, head: &impl Serialize) -> Result<()> {
    database.prepare_cached("UPDATE head SET body = ?")?.execute([seal(b"", head)])?;
    Ok(())
}

/// A checksum that also covers `key`, and then the encoded content.
pub fn seal(key: &[u8], content: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![0; 8];
    append(content, &mut bytes);
    sealed(key, bytes)
}

/// The same for content that is encoded already, after room for the checksum.
pub fn sealed(key: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
    let checksum = xxh3_64_with_seed(&bytes[8..], xxh3_64(key));
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

/// Reads a last field, before which format 1 ends.
pub fn appended<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}

pub fn checksum_of(sealed: &[u8]) -> u64 {
    sealed.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

/// The encoded content, if it has its checksum.
pub fn checked<'a>(key: &[u8], sealed: &'a [u8]) -> Result<&'a [u8]> {
    let is_good = |content: &&[u8]| xxh3_64_with_seed(content, xxh3_64(key)) == checksum_of(sealed);
    sealed.get(8..).filter(is_good).context("a checksum fails").context(DAMAGED)
}

pub fn unseal<T: DeserializeOwned>(key: &[u8], sealed: &[u8]) -> Result<T> {
    postcard::from_bytes(checked(key, sealed)?).context(DAMAGED)
}
