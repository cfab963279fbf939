//! `hotshard upgrade`.

use anyhow::{Context, Result, ensure};
use hotshard_coordinator::admin::Overview;
use hotshard_wire::Release;
use serde_json::json;

use super::Target;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// Turn this release's formats on. Those of 0.6 are on from its first start
    #[arg(long)]
    finalize: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    let access = args.target.access()?;
    let Overview { status, coordinators, .. } = access.client().status().context(
        "a cluster of 0.5.1 or earlier is upgraded by `hotshard-0.5.1 upgrade`, as docs/upgrading.md says",
    )?;
    ensure!(status.leading, "no coordinator leads: {}", status.problems.join("; "));
    let nodes = status.node_list.iter().map(|it| ("node", &it.address, it.release));
    let servers = status.server_list.iter().map(|it| ("memory server", &it.address, it.release));
    let coordinators = coordinators.iter().map(|it| ("coordinator", &it.address, it.release));
    let left = coordinators.chain(nodes).chain(servers).filter(|it| it.2 < Some(Release::THIS));
    let waits = Vec::from_iter(left.map(|(role, address, release)| {
        let address = address.escape_debug();
        match release {
            Some(release) => {
                format!("{role} {address} runs release {release}; drain and restart it")
            }
            None => format!("{role} {address} has not said which release it runs"),
        }
    }));
    let version = &status.cluster_version;
    let mut lines = vec![match args.finalize {
        true => format!("The formats of {version} are on already."),
        false => format!("The cluster uses the formats of {version}."),
    }];
    lines.extend(
        waits.is_empty().then(|| format!("No process runs a release before {}.", Release::THIS)),
    );
    lines.extend(waits.iter().map(|it| format!("- {it}")));
    args.output.report(&json!({"cluster_version": version, "waits_for": waits}), lines.join("\n"))
}
