//! Fuzz targets for everything that parses bytes from outside a process. Each is a plain function
//! that panics if the parser does, or if what it accepted does not read back.
//!
//! `tools/fuzz/run` drives them with libFuzzer. Built in the ordinary way, a target's program runs
//! the files that it is given, which replays a finding.

pub mod load;
pub mod pool;
pub mod redis;
pub mod wire;

// These parsers are private to their crates. They are compiled here from the same files, under the
// names by which they know each other.
#[allow(dead_code, unused_imports)]
#[path = "../../../crates/cli/src/files/mod.rs"]
mod files;
#[allow(dead_code)]
#[path = "../../../crates/redis/src/limits.rs"]
mod limits;
#[allow(dead_code, unused_imports)]
#[path = "../../../crates/redis/src/resp/mod.rs"]
mod resp;

/// Makes a program of a target.
#[macro_export]
macro_rules! target {
    ($target:path) => {
        #[cfg(fuzzing)]
        libfuzzer_sys::fuzz_target!(|bytes: &[u8]| $target(bytes));

        #[cfg(not(fuzzing))]
        fn main() -> std::io::Result<()> {
            std::env::args_os().skip(1).try_for_each(|file| Ok($target(&std::fs::read(file)?)))
        }
    };
}
