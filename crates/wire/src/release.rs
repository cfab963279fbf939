//! Which release a process runs.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The major, minor and patch numbers, 16 bits each. Zero stands for the releases that did not say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release(pub u64);

impl Release {
    pub const THIS: Self = Self(
        number(env!("CARGO_PKG_VERSION_MAJOR")) << 32
            | number(env!("CARGO_PKG_VERSION_MINOR")) << 16
            | number(env!("CARGO_PKG_VERSION_PATCH")),
    );
}

const fn number(digits: &str) -> u64 {
    match u16::from_str_radix(digits, 10) {
        Ok(number) => number as u64,
        Err(_) => panic!("a version is made of numbers"),
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match [32, 16, 0].map(|shift| (self.0 >> shift) as u16) {
            [0, 0, 0] => f.write_str("0.5 or earlier"),
            [major, minor, patch] => write!(f, "{major}.{minor}.{patch}"),
        }
    }
}

/// JSON gets the name, and a link the number.
impl Serialize for Release {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Release {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !from.is_human_readable() {
            return u64::deserialize(from).map(Self);
        }
        let name = String::deserialize(from)?;
        let numbers: Result<Vec<u16>, _> = name.split('.').map(str::parse).collect();
        Ok(Self(
            numbers.unwrap_or_default().into_iter().fold(0, |all, it| all << 16 | u64::from(it)),
        ))
    }
}
