//! Holds what is sent and stored against the files in `formats/`, which `tools/golden/renew` writes.
//!
//! Postcard's bytes follow from the shapes of the types, so those get one line for each struct and each variant. What
//! is laid out by hand gets a line of bytes. A release may add lines, but it must keep every line of the one before.

#[cfg(test)]
mod nodes;
mod shapes;

use std::collections::BTreeSet;
use std::{env, fs};

use serde::Deserialize;

/// The lines of one file.
#[derive(Default)]
pub struct Golden(BTreeSet<String>);

impl Golden {
    /// Adds this type, and all that it can hold.
    pub fn shape<T: Deserialize<'static>>(mut self) -> Self {
        self.0.extend(shapes::of::<T>());
        self
    }

    pub fn bytes(mut self, name: &str, bytes: &[u8]) -> Self {
        let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        self.0.insert(format!("bytes of {name}: {hex}"));
        self
    }

    /// Panics unless every line of the file is among these.
    pub fn check(self, name: &str) {
        let path = format!("{}/formats/{name}.txt", env!("CARGO_MANIFEST_DIR"));
        if env::var_os("HOTSHARD_RENEW_GOLDEN").is_some() {
            fs::write(&path, String::from_iter(self.0.iter().map(|it| format!("{it}\n")))).unwrap();
        }
        let file = fs::read_to_string(&path).unwrap();
        let gone = Vec::from_iter(file.lines().filter(|line| !self.0.contains(*line)));
        assert!(
            gone.is_empty(),
            "These formats have changed:\n{}\nIf a release has them, put them back, and add the new form as \
             packaging/next-release/example.patch does. If not, or if only names differ, run tools/golden/renew.",
            gone.join("\n")
        );
    }
}
