//! `hotshard upgrade`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hotshard_coordinator::admin::{Client, Error, Overview, Progress, Request};
use hotshard_map::ClusterVersion;
use serde_json::json;

use super::Target;
use crate::output::{Output, note};

const REPEAT: Duration = Duration::from_millis(200);
/// What the last step gets besides, however short the wait.
const BARRIER: Duration = Duration::from_secs(5);
const CONFIRMING: &str = "the nodes have yet to confirm that no evicted one can read the pool";

#[derive(clap::Args)]
pub struct Args {
    /// Wait until every process runs the new release, and turn its formats on. There is then no way back
    #[arg(long)]
    finalize: bool,
    /// How long --finalize waits
    #[arg(long, value_name = "SECONDS", default_value_t = 60, requires = "finalize")]
    wait: u64,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    let client = args.target.access()?.client();
    let mut overview = client.status().context(
        "a cluster of 0.5.1 or earlier is upgraded by `hotshard-0.5.1 upgrade`, as docs/upgrading.md says",
    )?;
    let newest = overview.newest_version();
    if args.finalize && overview.status.cluster_version != newest.to_string() {
        finalize(&client, newest, Duration::from_secs(args.wait))?;
        overview = client.status()?;
    }
    let Overview { status, .. } = &overview;
    ensure!(status.leading, "no coordinator leads: {}", status.problems.join("; "));
    let (version, waits) = (&status.cluster_version, overview.upgrade_waits(newest));
    let next = match (waits.is_empty(), *version == newest.to_string()) {
        (true, true) => "Nothing is left to do.".into(),
        (true, false) => format!(
            "Every process can use those of {newest}. `hotshard upgrade --finalize` turns them on."
        ),
        (false, _) => format!("The upgrade to {newest} waits for these:\n- {}", waits.join("\n- ")),
    };
    args.output.report(
        &json!({"cluster_version": version, "waits_for": waits}),
        format!("The cluster uses the formats of {version}. {next}"),
    )
}

fn finalize(client: &Client, version: ClusterVersion, patience: Duration) -> Result<()> {
    let (began, mut said) = (Instant::now(), String::new());
    loop {
        let (obstacle, patience) = match client.request(Request::Finalize(version)) {
            Ok(Progress::Done) => return Ok(()),
            Ok(Progress::Pending(_)) => (CONFIRMING.to_owned(), patience.saturating_add(BARRIER)),
            Err(Error::Impossible(waits)) => (waits, patience),
            Err(error @ (Error::Refused(_) | Error::TimedOut(_))) => (error.to_string(), patience),
            Err(error) => return Err(error.into()),
        };
        ensure!(began.elapsed() < patience, "the upgrade still waits: {obstacle}");
        if obstacle != CONFIRMING && std::mem::replace(&mut said, obstacle) != said {
            note(format_args!("waiting: {said}"));
        }
        sleep(REPEAT);
    }
}
