//! Finds a failover that a source with one primary cannot tell of, because that primary was cut off from it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use redis::{InfoDict, ProtocolVersion, cmd};

use super::layout::Layout;
use super::server::{Access, Address};
use crate::output::note;

/// Every server that was a replica of the only primary when an attempt began.
#[derive(Default)]
pub struct Replicas(BTreeSet<Address>);

impl Replicas {
    pub fn learn(&mut self, access: &Access, layout: &Layout) -> Result<()> {
        if let [only] = &layout.primaries[..] {
            self.0.extend(listed(&ask(access, &only.address)?).map(|it| it.0));
        }
        Ok(())
    }

    /// Fails if one that no longer follows the primary has become a primary itself.
    pub fn check(mut self, access: &Access, layout: &Layout) -> Result<()> {
        let ([only], false) = (&layout.primaries[..], self.0.is_empty()) else { return Ok(()) };
        let primary = ask(access, &only.address)?;
        // A replica reports every second.
        listed(&primary).filter(|it| it.1 <= 1).for_each(|it| _ = self.0.remove(&it.0));
        for address in &self.0 {
            match ask(access, address) {
                Ok(info) => ensure!(
                    info.contains_key(&"master_host")
                        || info.get::<String>("run_id") == primary.get("run_id"),
                    "{address} was a replica and is now a primary, so {} may lack the last writes. Run this again with the one that your clients use",
                    only.address
                ),
                Err(error) => note(format_args!(
                    "a replica has gone, and is taken not to have become the primary: {error}"
                )),
            }
        }
        Ok(())
    }
}

fn ask(access: &Access, address: &Address) -> Result<InfoDict> {
    access.connect(address, ProtocolVersion::RESP2)?.ask(cmd("INFO").arg(("server", "replication")))
}

/// A primary's replicas, each with the seconds since it last reported.
fn listed(info: &InfoDict) -> impl Iterator<Item = (Address, u64)> {
    (0..).map_while(|nth| info.get::<String>(&format!("slave{nth}"))).filter_map(|line| {
        let part = |name| line.split(',').find_map(|it| it.strip_prefix(name));
        let address = Address { host: part("ip=")?.into(), port: part("port=")?.parse().ok()? };
        Some((address, part("lag=")?.parse().ok()?))
    })
}
