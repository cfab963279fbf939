//! The `hotshard` command: every process of a cluster, and every tool that an operator needs.

mod admin;
mod files;
mod heap;
mod output;
mod serve;
mod settings;
mod signals;
mod stdio;
mod tail;
mod top;
mod transfer;
mod up;

use std::env;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A linearizable key-value store on disaggregated memory
#[derive(Parser)]
#[command(name = "hotshard", version, args_override_self = true, max_term_width = 100)]
enum Command {
    /// Run the auction workload on a cluster sized to this machine, and print the verdict
    Demo(hotshard_bench::DemoArgs),
    /// Run a whole cluster on this machine, until Ctrl-C
    Up(up::Args),
    /// Show the cluster's health
    Status(admin::status::Args),
    /// Watch load, hot keys, moves and repair as they happen
    Top(top::Args),
    /// Store the rows of CSV, JSON Lines or Parquet files, or of a dump
    Load(transfer::load::Args),
    /// Copy every key of a live cluster into a file
    Dump(transfer::dump::Args),
    /// Copy a live Valkey or Redis, and follow it until the cut-over
    Sync(transfer::sync::Args),
    /// Print the changes that a ledger has kept, as JSON Lines or as commands for Valkey
    Tail(tail::Args),
    /// Put a ledger's values and ids into a cluster that is new or has lost data
    Restore(transfer::restore::Args),
    /// Take a node, a memory server or a coordinator out of service
    Drain(admin::drain::Args),
    /// Add a memory server to the pool
    Add(admin::members::Add),
    /// Give up a memory server that will not come back
    Remove(admin::members::Remove),
    /// Say in which rack running memory servers are
    Label(admin::members::Label),
    /// Go on without the data that memory servers have lost
    AcceptLoss(admin::loss::Args),
    /// Give a coordinator a new address, when its host is gone
    Replace(admin::members::Replace),
    /// Say which processes have yet to be upgraded
    Upgrade(admin::upgrade::Args),
    /// Measure a workload, checking every answer
    Bench(Box<hotshard_bench::Args>),
    /// Run one memory server
    MemoryServer(serve::memory_server::Args),
    /// Run one coordinator
    Coordinator(serve::coordinator::Args),
    /// Run one node, with a Redis port
    Node(serve::node::Args),
    /// Run one ledger, which keeps the changes and the values of some keys on disk
    Ledger(serve::ledger::Args),
}

fn run() -> Result<()> {
    match Command::parse_from(settings::expand(Command::command(), env::args_os().collect())?) {
        Command::Demo(args) => hotshard_bench::demo(args),
        Command::Up(args) => up::run(args),
        Command::Status(args) => admin::status::run(args),
        Command::Top(args) => top::run(args),
        Command::Load(args) => transfer::load::run(args),
        Command::Dump(args) => transfer::dump::run(args),
        Command::Sync(args) => transfer::sync::run(args),
        Command::Tail(args) => tail::run(args),
        Command::Restore(args) => transfer::restore::run(args),
        Command::Drain(args) => admin::drain::run(args),
        Command::Add(args) => args.run(),
        Command::Remove(args) => args.run(),
        Command::Label(args) => args.run(),
        Command::AcceptLoss(args) => admin::loss::run(args),
        Command::Replace(args) => args.run(),
        Command::Upgrade(args) => admin::upgrade::run(args),
        Command::Bench(args) => hotshard_bench::run(*args),
        Command::MemoryServer(args) => serve::memory_server::run(args),
        Command::Coordinator(args) => serve::coordinator::run(args),
        Command::Node(args) => {
            heap::keep_warm()?;
            serve::node::run(args)
        }
        Command::Ledger(args) => serve::ledger::run(args),
    }
}

fn main() -> ExitCode {
    // Memory that went back to the kernel would cost a data thread a page fault when it is next used.
    // SAFETY: it sets an option of the allocator, before there is a second thread.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, -1) };
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::note(format!("{error:#}"));
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subcommands_flags_are_consistent() {
        Command::command().debug_assert();
    }
}
