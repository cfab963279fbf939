//! `hotshard accept-loss`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hotshard_control::{Refusal, Request};
use hotshard_coordinator::admin::Error;
use serde_json::json;

use super::Target;
use crate::output::{Output, note};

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
    /// How long to wait for memory servers that are starting. Each must first take its whole region
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    wait: u64,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    let client = args.target.access()?.client();
    let request = Request::AcceptLoss { give_up_servers: args.give_up_down_servers };
    let (began, mut noted, mut most, mut confirming) = (Instant::now(), Instant::now(), 0, false);
    let mut remind = |text: String| {
        if noted.elapsed() >= REMINDER {
            noted = Instant::now();
            note(text);
        }
    };
    loop {
        let outcome = client.carry_out(request.clone(), |left| {
            most = left.max(most);
            remind(format!("lost segments and tables still to give up: {left}; `hotshard status` shows what is down"));
        });
        confirming = match outcome {
            Ok(()) if confirming => break,
            Ok(()) => true,
            Err(Error::Refused(refusal)) if began.elapsed().as_secs() < args.wait => {
                remind(format!("waiting up to {} s, because {}", args.wait, explain(&refusal)));
                false
            }
            Err(Error::Refused(refusal)) => bail!(explain(&refusal)),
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

fn explain(refusal: &Refusal) -> String {
    match refusal {
        Refusal::MayReturn(_) => format!("{refusal}; start them, or add --give-up-down-servers"),
        _ => refusal.to_string(),
    }
}
