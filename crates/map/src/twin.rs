//! Replicas of segments that repair is still making.

use hotshard_format::ids::{Incarnation, MapVersion};
use serde::{Deserialize, Serialize};

use crate::Extent;

/// An extent to which a segment is being copied. Nobody reads it until it is adopted as a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin {
    /// The version that allocated it, which tells it from the segment's other twins.
    pub begun: MapVersion,
    pub extent: Extent,
    /// The one member that writes it.
    pub copier: Incarnation,
}
