//! The steps of a key whose slot comes from its owner.

use hotshard_format::ids::Incarnation;
use hotshard_format::location::Location;

use super::Lookup;
use crate::batch::Way;
use crate::copies::Grant;
use crate::{Host, Version};

impl<H: Host> Lookup<'_, H> {
    pub(super) fn ask(self) -> Option<()> {
        let (owner, copy) = (self.row.steward, self.means.copies.of(self.key));
        let is_granted = copy.is_some_and(|copy| copy.granter() == Some(owner));
        self.means.parcels.ask(owner, self.key, is_granted);
        self.batch.reads += 1;
        Some(())
    }

    pub fn located(mut self, owner: Incarnation, bytes: &[u8]) -> Option<()> {
        let location = Location::from_bytes(*bytes.first_chunk()?);
        match (location, self.means.copies.get(self.key.of)) {
            (Location::Granted(slot), Some(copy)) => {
                let record = self.host.map().known_record(slot, self.batch.asked)?;
                let version = Version::of(slot, self.row);
                copy.grant = Some(Grant { owner, record, version, uses: 0 });
            }
            (Location::Unknown, Some(copy)) => copy.stir(self.host.now()),
            _ => {}
        }
        match location {
            Location::Unknown => self.read_home(),
            Location::Absent => self.told().absent(),
            Location::At(slot) | Location::Granted(slot) => self.told().found(slot),
        }
    }

    /// The owner has replied, so a grant that is still there is current.
    pub fn vouched(self, owner: Incarnation) -> Option<()> {
        let grant = self.means.copies.of(self.key).and_then(|copy| copy.grant.as_mut());
        let Some(grant) = grant.filter(|grant| grant.owner == owner) else { return self.begin() };
        grant.uses = grant.uses.saturating_add(1);
        let Grant { record: (at, length), version, .. } = *grant;
        self.batch.note_version(self.key, version);
        self.told().fetch(at, length, true)
    }

    /// An owner tells only of what it has published.
    #[inline(always)]
    fn told(mut self) -> Self {
        let claim = self.own_claim();
        (claim.way, claim.is_told) = (Way::Owner, true);
        self.claim(None);
        self
    }
}
