//! `hotshard ledger`: keeps the changes and the values of some keys on disk.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::ArgAction;
use hotshard_client::{Config, Tuning};
use hotshard_ledger::{Ledger, Present, Retention, Selection};

use super::{Common, Process, ports};
use crate::admin::Target;
use crate::settings;

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the changes and the values. It is created if need be
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Follow the keys that begin with this. Can be given several times
    #[arg(long, value_name = "TEXT", num_args = 1.., required = true)]
    prefix: Vec<String>,
    /// Keep only this one of N parts of those keys, so that N ledgers share them out
    #[arg(long, value_name = "I/N", default_value = "1/1", value_parser = settings::part)]
    part: (NonZeroU32, NonZeroU32),
    /// For how long changes are kept. Values are kept for good
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = humantime::parse_duration)]
    retention: Duration,
    /// The most room for changes. Beyond it, the oldest go early
    #[arg(long, value_name = "SIZE", default_value = "16GiB", value_parser = settings::bytes)]
    retention_size: u64,
    /// Every coordinator
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', action = ArgAction::Set)]
    #[arg(env = "HOTSHARD_COORDINATORS", hide_env_values = true)]
    coordinators: Vec<String>,
    /// In place of those, the folder of a cluster that `hotshard up` started [default: hotshard-local]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Where nodes connect [default: a free port, on the address that faces the coordinators]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address that nodes dial [default: --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    #[command(flatten)]
    common: Common,
}

pub fn run(mut args: Args) -> Result<()> {
    let (dir, secret_file) = (args.dir, args.common.secret_file.clone());
    let target = Target { dir, coordinators: args.coordinators, secret_file, ..Target::default() };
    let access = target.find()?;
    let listen = args.listen.unwrap_or(Config::ANY_ADDRESS);
    let mut process = Process::start(&args.common)?;
    process.secret.clone_from(&access.secret);
    ports::wait_until_free(listen, &process.stop);
    // A limit on the size of files then gives an error, as a full disk does.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, process.stop.flag())?;
    let config = Config {
        listen,
        advertise: args.advertise,
        secret: access.secret.clone(),
        memory_budget: 0,
        rack: args.common.rack,
        tuning: Tuning { guest: true, ..Tuning::default() },
        ..Config::new(&access.coordinators)
    };
    args.prefix.sort();
    args.prefix.dedup();
    let prefixes = args.prefix.into_iter().map(String::into_bytes).collect();
    let retention = Retention { age: args.retention, bytes: args.retention_size };
    let selection = Selection { prefixes, part: args.part };
    let ledger = Ledger::start(&args.data, selection, retention, config)?;
    process.attend(ledger.watch(), || ())?;
    tracing::info!(data = %args.data.display(), "ledger started");
    let admin = access.client().with_timeout(Duration::from_secs(1));
    ledger.run(&process.stop.flag(), move || Present::of(&admin.status().ok()?.status))
}
