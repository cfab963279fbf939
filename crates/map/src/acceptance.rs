//! What the map says of an operator's acceptance of lost data.

use crate::Map;

impl Map {
    /// Whether keys without a record refuse ids for every loss so far. Nothing lost may seem absent before.
    pub fn has_accepted_losses(&self) -> bool {
        let ageing = self.ageing;
        ageing.accepted_loss.is_some() && ageing.accepted_loss == ageing.last_loss
    }
}
