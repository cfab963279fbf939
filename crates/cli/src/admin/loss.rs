//! `hotshard accept-loss`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hotshard_control::{Refusal, Request};
use hotshard_coordinator::admin::Error;
use serde_json::json;

use super::Target;
use crate::output::{Output, note};

/// How long memory servers that have just been started get to be found.
const PATIENCE: Duration = Duration::from_secs(8);
/// The cluster must have nothing lost twice, this far apart. It takes a moment to miss a server.
const PAUSE: Duration = Duration::from_millis(500);
const REMINDER: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "Lost keys answer DATALOSS until this makes them absent. All other keys stay \
    as they are, and nodes keep running. Afterwards `hotshard load --if-absent` restores a dump."
)]
pub struct Args {
    /// Also give up what memory servers that are down still hold, though they might come back with it
    #[arg(long)]
    give_up_down_servers: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    let client = args.target.access()?.client();
    let request = Request::AcceptLoss { give_up_servers: args.give_up_down_servers };
    let (began, mut noted, mut most, mut confirming) = (Instant::now(), Instant::now(), 0, false);
    loop {
        let outcome = client.carry_out(request.clone(), |left| {
            most = left.max(most);
            if noted.elapsed() >= REMINDER {
                noted = Instant::now();
                note(format!(
                    "lost segments and tables still to give up: {left}; `hotshard status` shows what is down"
                ));
            }
        });
        confirming = match outcome {
            Ok(()) if confirming => break,
            Ok(()) => true,
            Err(Error::Refused(_)) if began.elapsed() < PATIENCE => false,
            Err(Error::Refused(refusal @ Refusal::MayReturn(_))) => {
                bail!("{refusal}; start them, or add --give-up-down-servers")
            }
            Err(error) => return Err(error).context("cannot accept the loss"),
        };
        sleep(PAUSE);
    }
    let text = match most {
        0 => "Nothing is lost.".to_owned(),
        _ => format!(
            "Lost keys are now absent, and can be written. Segments and tables given up: {most}."
        ),
    };
    args.output.report(&json!({"were_lost": most}), text)
}
