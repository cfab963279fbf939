//! `hotshard accept-loss`.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hotshard_control::{Progress, Refusal, Request};
use hotshard_coordinator::admin::Error;
use hotshard_map::RestoreStep;
use serde_json::json;

use super::Target;
use crate::output::{Output, note};

const PAUSE: Duration = Duration::from_millis(100);
/// What the command gets after its start and after each advance, however short `--wait` is.
const GRACE: Duration = Duration::from_secs(2);
const REMINDER: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "Lost keys answer DATALOSS until this makes them absent. All other keys stay \
    as they are, and nodes keep running. Afterwards `hotshard load --if-absent` restores a dump."
)]
pub struct Args {
    /// Also give up what memory servers and nodes that are out of reach still hold, though they might come back with it
    #[arg(long)]
    give_up_down_servers: bool,
    /// Do not keep a ledger's keys for `hotshard restore`. Otherwise a lost one takes only SET and DEL until then
    #[arg(long)]
    no_restore: bool,
    /// How long to wait for memory servers and nodes that are starting. A server must first take its whole region
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    wait: u64,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    let (most, text) = accept(&args)?;
    args.output.report(&json!({"were_lost": most}), text)
}

/// Returns how many segments and tables were given up, and what to say.
fn accept(args: &Args) -> Result<(u64, String)> {
    let client = args.target.access()?.client();
    let (began, mut noted) = (Instant::now(), Instant::now());
    let mut patience = Duration::from_secs(args.wait).max(GRACE);
    // Each count of what is left shows an advance only once, so the command always ends.
    let mut counts = BTreeSet::new();
    loop {
        let (give_up_servers, waited) = (args.give_up_down_servers, began.elapsed());
        let request = Request::AcceptLoss { give_up_servers, waited };
        let obstacle = match client.request(request) {
            Ok(Progress::Done)
                if args.no_restore
                    && client.request(Request::Restore(RestoreStep::Forgo))? != Progress::Done =>
            {
                "the map does not change".to_owned()
            }
            Ok(Progress::Done) => break,
            Ok(Progress::Pending(left)) => {
                if counts.insert(left) {
                    patience = patience.max(began.elapsed() + GRACE);
                }
                format!("{left} lost segments and tables have yet to be given up")
            }
            Err(Error::Refused(refusal)) => explain(&refusal),
            Err(error) => return Err(error).context("cannot accept the loss"),
        };
        ensure!(began.elapsed() < patience, "gave up waiting, because {obstacle}");
        if noted.elapsed() >= REMINDER {
            noted = Instant::now();
            note(format!("waiting up to {} s, because {obstacle}", args.wait));
        }
        sleep(PAUSE);
    }
    let most = counts.last().copied().unwrap_or(0);
    let awaits_restore = client.status().is_ok_and(|it| it.status.unrestored_prefixes > 0);
    let text = match most {
        _ if awaits_restore => format!(
            "Lost keys are now absent. Segments and tables given up: {most}.\nA ledger's lost keys refuse \
             most writes until you run `hotshard restore`, or this again with --no-restore."
        ),
        0 => "Nothing is lost.".to_owned(),
        _ => format!(
            "Lost keys are now absent, and can be written. Segments and tables given up: {most}."
        ),
    };
    Ok((most, text))
}

fn explain(refusal: &Refusal) -> String {
    match refusal {
        Refusal::MayReturn(_) => format!("{refusal}; start them, or add --give-up-down-servers"),
        Refusal::MayHoldIndexes(_) => {
            format!("{refusal}; bring them back, or add --give-up-down-servers")
        }
        Refusal::MayBeElsewhere(_) => format!(
            "{refusal}; set the names right, or if the old servers are gone for good, add \
             --give-up-down-servers"
        ),
        _ => refusal.to_string(),
    }
}
