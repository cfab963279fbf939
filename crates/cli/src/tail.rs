//! `hotshard tail`: a ledger's changes on standard output.

use std::io::{self, ErrorKind, Write};
use std::mem;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hotshard_ledger::Tail;

use crate::output::note;
use crate::signals::Stop;
use crate::stdio;
use crate::transfer::resp;

const POLL: Duration = Duration::from_millis(25);
/// A ledger that runs has the cluster record a block well within this time.
const RECORDING: Duration = Duration::from_secs(1);
/// The cursor is saved whenever this much is out.
const CHUNK: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// A line of JSON for each change
    Jsonl,
    /// Commands for `valkey-cli --pipe`, which give each key that changed its new value
    Resp,
}

#[derive(clap::Args)]
pub struct Args {
    /// The ledger's folder. The ledger may be running or not
    #[arg(value_name = "DATA")]
    data: PathBuf,
    /// Go on where this file says, and keep it up to date. It is created if need be
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Wait for more changes, until Ctrl-C
    #[arg(long, short)]
    follow: bool,
    /// What to print
    #[arg(long, default_value = "jsonl")]
    format: Format,
    #[command(flatten)]
    slots: resp::Slots,
}

pub fn run(args: Args) -> Result<()> {
    let (stop, is_resp) = (Stop::on_signal()?, args.format == Format::Resp);
    args.slots.check(is_resp)?;
    let mut tail = Tail::open(&args.data, args.cursor.as_deref())?;
    let mut output = stdio::as_file(io::stdout()).context("cannot write to standard output")?;
    let kind = output.metadata()?.file_type();
    // A full disk or a kill can have cut the last run's output short.
    ensure!(
        !(is_resp && kind.is_file() && output.metadata()?.len() > 0),
        "commands cannot be added to a file, which may end in half of one; begin a new file"
    );
    let mut is_torn = kind.is_file()
        && !stdio::ends_a_line(&output).context(
            "cannot tell whether the file on standard output ends in half a line; let this user read it, or begin a new one",
        )?;
    // A cursor must not outlive a power cut, or a consumer's death, that the lines before it do not.
    let mut deliver = |lines: &[u8]| {
        if !lines.is_empty() && mem::take(&mut is_torn) {
            output.write_all(b"\n")?;
        }
        output.write_all(lines)?;
        match args.cursor.is_some() && !lines.is_empty() {
            true if kind.is_file() => output.sync_data(),
            true if kind.is_fifo() || kind.is_socket() => stdio::wait_until_read(&output),
            _ => Ok(()),
        }
    };
    let mut lines = Vec::new();
    let mut end = if args.follow { recorded_end(&mut tail)? } else { last_end(&mut tail)? };
    while !stop.is_requested() {
        let has_more = match args.format {
            Format::Jsonl => tail.next(end, &mut lines),
            Format::Resp => tail.next_values(end, |key, left| {
                if args.slots.has(key) {
                    lines.extend(resp::commands(key, left));
                }
            }),
        };
        if lines.len() < CHUNK && matches!(has_more, Ok(true)) {
            continue;
        }
        match deliver(&lines) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
            written => written.context("cannot write to standard output")?,
        }
        lines.clear();
        tail.save_cursor()?;
        if !has_more? {
            if !args.follow {
                break;
            }
            thread::sleep(POLL);
            end = recorded_end(&mut tail)?;
        }
    }
    Ok(())
}

/// The end of the blocks whose changes cannot come again without a gap.
fn recorded_end(tail: &mut Tail) -> Result<u64> {
    tail.end().map(|end| tail.recorded(end))
}

/// The end of all blocks. A ledger that has died may never run again, and `restore` counts its last blocks too.
fn last_end(tail: &mut Tail) -> Result<u64> {
    let (end, began) = (tail.end()?, Instant::now());
    while tail.has_any(tail.recorded(end), end) {
        if began.elapsed() > RECORDING {
            note(
                "the cluster has not recorded the last lines, as when the ledger was killed; if this folder \
                 is rolled back before the ledger has run again, they come again with other numbers and no gap",
            );
            break;
        }
        thread::sleep(POLL);
    }
    Ok(end)
}
