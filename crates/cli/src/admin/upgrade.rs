//! `hotshard upgrade`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hotshard_control::Request;
use hotshard_coordinator::admin::{Client, Crossing};
use serde_json::json;

use super::{Access, Target};
use crate::output::{Output, note};

const PAUSE: Duration = Duration::from_millis(100);
const REMINDER: Duration = Duration::from_secs(5);
/// Just after a start, a pool can seem to have no room until its garbage is counted.
const REFUSAL_STANDS: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(
    after_help = "Every coordinator must run this release, and the nodes this one or 0.5.0. Leave the memory \
    servers running, because they hold the data. The command can be interrupted and run again."
)]
pub struct Args {
    /// Once nothing is left to wait for, freeze the map and make each coordinator's folder ready for 0.6.0
    #[arg(long)]
    finalize: bool,
    /// Take --finalize back, so that this release serves again. It works until 0.6.0 has started
    #[arg(long, conflicts_with = "finalize")]
    undo: bool,
    /// How long to wait while nothing advances
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    wait: u64,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

/// What stands in the way, in sentences.
#[derive(Default, PartialEq)]
struct Obstacles {
    waits: Vec<String>,
    refusals: Vec<String>,
}

enum Stage {
    Waiting(Obstacles),
    Ready,
    Finalized,
}

pub fn run(args: Args) -> Result<()> {
    let access = args.target.access()?;
    if args.undo {
        access.client().carry_out(Request::Unbridge, |_| {}).context("cannot undo the upgrade")?;
        return args.output.report(&json!({"finalized": false}), "The map is not frozen.");
    }
    let (mut last, mut changed, mut noted) =
        (Obstacles::default(), Instant::now(), None::<Instant>);
    let finalized = loop {
        let obstacles = match advance(&access, args.finalize) {
            Stage::Waiting(obstacles) => obstacles,
            Stage::Ready => break false,
            Stage::Finalized => break true,
        };
        if obstacles != last {
            (last, changed) = (obstacles, Instant::now());
        }
        let all = last.refusals.iter().chain(&last.waits);
        let list = String::from_iter(all.map(|it| format!("\n- {it}")));
        let patience = if last.refusals.is_empty() { Duration::MAX } else { REFUSAL_STANDS };
        if changed.elapsed() >= patience.min(Duration::from_secs(args.wait)) {
            bail!("the upgrade cannot finish yet. Run it again once this has changed:{list}");
        }
        if noted.is_none_or(|at| at.elapsed() >= REMINDER) {
            noted = Some(Instant::now());
            note(format!("waiting, because{list}"));
        }
        sleep(PAUSE);
    };
    let text = match finalized {
        false => "Nothing is left to wait for. Run `hotshard upgrade --finalize`.",
        true => {
            "The coordinators' folders are ready, and the map is frozen. Now stop every node, ledger and \
             coordinator, and start those of 0.6.0.\nLeave the memory servers running, because they hold the data."
        }
    };
    args.output.report(&json!({"finalized": finalized}), text)
}

fn advance(access: &Access, finalize: bool) -> Stage {
    let wait = |why: String| Stage::Waiting(Obstacles { waits: vec![why], refusals: Vec::new() });
    let all = match ask_each(access) {
        Ok(all) => all,
        Err(error) => return wait(format!("{error:#}")),
    };
    if all.iter().any(|it| it.is_frozen) {
        return match all.iter().find(|it| !it.is_stored) {
            Some(it) => wait(format!("coordinator {} has yet to store the frozen map", it.id)),
            None => Stage::Finalized,
        };
    }
    match all.iter().find_map(|it| it.cleared) {
        Some(_) if !finalize => Stage::Ready,
        Some(last_server) => match access.client().request(Request::Bridge(last_server)) {
            Ok(_) => wait("the map is being frozen".into()),
            Err(error) => wait(error.to_string()),
        },
        None => match all.into_iter().find(|it| it.waits.len() + it.refusals.len() > 0) {
            Some(Crossing { waits, refusals, .. }) => Stage::Waiting(Obstacles { waits, refusals }),
            None => wait("no coordinator leads".into()),
        },
    }
}

/// Every coordinator of the cluster, whichever of them the operator has named.
fn ask_each(access: &Access) -> Result<Vec<Crossing>> {
    let overview = access.client().status().context("the coordinators must run this release")?;
    let ask = |it: &hotshard_coordinator::admin::CoordinatorStatus| {
        let addresses = [&it.address].into_iter().chain(access.coordinators.get(it.id as usize));
        let client = |address: &String| Client::new(vec![address.clone()], access.secret.clone());
        let mut answers = addresses.filter_map(|address| client(address).crossing().ok());
        answers.find(|answer| answer.id == it.id).with_context(|| {
            format!("coordinator {} at {} is down, or runs an earlier release", it.id, it.address)
        })
    };
    overview.coordinators.iter().map(ask).collect()
}
