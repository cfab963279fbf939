//! Keeps a folder's own values while the cluster is given another folder's, so that `restore --replace` can still
//! take those back. The feed alone would not do, since it lacks what a scan has found and what has passed the retention.

use hotshard_format::ids::MapVersion;
use serde::{Deserialize, Serialize};

use crate::values::{Row, Stamp, Value};

/// Another folder has begun a restore of these keys.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rival {
    /// The beginning of the era in which it did. Nothing is kept beyond that era.
    pub era: Stamp,
    /// The values that are kept were not out of date.
    pub is_sure: bool,
    /// When the last scan before it began.
    pub scanned: Stamp,
}

/// What a key held before the first change of its row that may be a rival's doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Own {
    pub era: Stamp,
    /// It is from before that era, or is `None` if the key had no row.
    pub stamp: Option<Stamp>,
    pub value: Option<Value>,
}

/// It is of no era, since no cluster has this id.
const EARLIER: Stamp = Stamp { cluster: 0, version: MapVersion(1) };

impl Row {
    /// Takes the place of the `old` row, in the `era` of a rival if there is one.
    pub fn after(mut self, old: Option<Self>, era: Option<Stamp>) -> Self {
        let own = self.own.take();
        if let Some(era) = era.filter(|era| self.stamp.has_reached(*era)) {
            let first = || match old {
                Some(Self { own: Some(own), .. }) if own.era == era => own,
                Some(Self { stamp, value, .. }) => {
                    let stamp = Some(if stamp.has_reached(era) { EARLIER } else { stamp });
                    Box::new(Own { era, stamp, value })
                }
                None => Box::new(Own { era, stamp: None, value: None }),
            };
            self.own = Some(own.filter(|own| own.era == era).unwrap_or_else(first));
        }
        self
    }

    /// Whether it has a value that only a rival's restore has taken from the cluster.
    pub fn keeps_a_value(&self, era: Option<Stamp>) -> bool {
        self.own.as_ref().is_some_and(|own| Some(own.era) == era && own.value.is_some())
    }
}
