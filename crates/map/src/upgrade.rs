//! Which release's rules a map follows.

use serde::{Deserialize, Serialize};

use crate::Map;

/// The meaning of the commands in the coordinators' log. A release's first command adopts its rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    /// These releases are told apart by [`crate::Settings::pool_format`].
    #[default]
    UpToV0_3,
    V0_4,
    V0_5,
}

impl Rules {
    pub const LATEST: Self = Self::V0_5;
}

impl Map {
    /// Whether all commands so far came from releases before the one with these rules.
    #[inline]
    pub fn before(&self, rules: Rules) -> bool {
        self.globals.rules < rules
    }
}
