//! Structured logs on standard error, which no thread ever waits for.

use std::io::IsTerminal;
use std::{env, io, panic, process};

use anyhow::{Context, Result};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

const FILTER_VARIABLE: &str = "HOTSHARD_LOG";
/// The Raft library reports every failed call to a peer that is away.
const DEFAULT_FILTER: &str = "info,openraft=off";
/// Lines beyond this many are dropped and counted while standard error is stalled.
const QUEUED_LINES: usize = 4096;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Dropping it writes out what is queued.
pub struct Logs {
    _writer: WorkerGuard,
    pub dropped: ErrorCounter,
}

pub fn start(format: LogFormat) -> Result<Logs> {
    let filter = env::var(FILTER_VARIABLE).unwrap_or_else(|_| DEFAULT_FILTER.to_owned());
    let filter: Targets = filter.parse().context(FILTER_VARIABLE)?;
    let (queue, _writer) = NonBlockingBuilder::default()
        .lossy(true)
        .buffered_lines_limit(QUEUED_LINES)
        .thread_name("hotshard-logs")
        .finish(io::stderr());
    let dropped = queue.error_counter();
    let layer = tracing_subscriber::fmt::layer().with_writer(queue);
    let layer = if io::stderr().is_terminal() { layer } else { layer.with_ansi(false) };
    let layer = match format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer.with_filter(filter)).try_init()?;

    // A process with a dead thread could go on holding its lease while it answers nothing.
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));
    Ok(Logs { _writer, dropped })
}
