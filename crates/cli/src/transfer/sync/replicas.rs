//! Finds a failover that a source with one primary cannot tell of, because that primary was cut off from it.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use redis::{InfoDict, ProtocolVersion, cmd};

use super::LOOK_EVERY;
use super::layout::Layout;
use super::server::{Access, Address};
use crate::output::note;

/// Every server that has been seen to be a replica of the only primary.
#[derive(Default)]
pub struct Replicas {
    seen: BTreeSet<Address>,
    asked: Option<Instant>,
}

impl Replicas {
    /// Asks the primary, unless that was done lately.
    pub fn learn(&mut self, access: &Access, layout: &Layout) -> Result<()> {
        let [only] = &layout.primaries[..] else { return Ok(()) };
        if self.asked.is_some_and(|at| at.elapsed() < LOOK_EVERY) {
            return Ok(());
        }
        for (address, _) in listed(&ask(access, &only.address)?) {
            if self.seen.insert(address.clone()) {
                note(format_args!("{address} is a replica, and is watched for a failover"));
            }
        }
        self.asked = Some(Instant::now());
        Ok(())
    }

    /// Fails if one that no longer follows the primary may have become a primary itself.
    pub fn check(mut self, access: &Access, layout: &Layout) -> Result<()> {
        let ([only], false) = (&layout.primaries[..], self.seen.is_empty()) else { return Ok(()) };
        let primary = ask(access, &only.address)?;
        // A replica reports every second.
        listed(&primary).filter(|it| it.1 <= 1).for_each(|it| _ = self.seen.remove(&it.0));
        for address in &self.seen {
            let info = ask(access, address).with_context(|| {
                format!("{address} was a replica and cannot be asked whether it has become the primary. Run this again with the one that your clients use")
            })?;
            ensure!(
                info.contains_key(&"master_host")
                    || info.get::<String>("run_id") == primary.get("run_id"),
                "{address} was a replica and is now a primary, so {} may lack the last writes. Run this again with the one that your clients use",
                only.address
            );
        }
        Ok(())
    }
}

fn ask(access: &Access, address: &Address) -> Result<InfoDict> {
    access.connect(address, ProtocolVersion::RESP2)?.ask(cmd("INFO").arg(("server", "replication")))
}

/// A primary's replicas, each with the seconds since it last reported. A client that takes a backup
/// is listed as one too, but has no port.
fn listed(info: &InfoDict) -> impl Iterator<Item = (Address, u64)> {
    (0..).map_while(|nth| info.get::<String>(&format!("slave{nth}"))).filter_map(|line| {
        let part = |name| line.split(',').find_map(|it| it.strip_prefix(name));
        let address = Address { host: part("ip=")?.into(), port: part("port=")?.parse().ok()? };
        (address.port != 0).then_some((address, part("lag=")?.parse().ok()?))
    })
}
