//! What travels on a link before any meaning is given to it: frames, the handshake in which each end
//! proves its identity, and the three verbs of a memory server. Nothing here knows of keys, slots or
//! records.

pub mod frame;
pub mod handshake;
mod identity;
pub mod prefetch;
pub mod region;
pub mod verb;

pub use identity::{Identity, Role};

/// A trial's setting, from the environment.
#[macro_export]
macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default, |text| text.parse().expect("a number"))
        });
        *VALUE
    }};
}

thread_local!(static SEEN: std::cell::RefCell<(Option<std::time::Instant>, std::collections::BTreeMap<&'static str, Vec<u32>>)> = Default::default());
/// Notes a time for a trial, and each second writes the median and the 99th percentile to the file in `SEEN`.
pub fn note(what: &'static str, time: std::time::Duration) {
    SEEN.with_borrow_mut(|(since, all)| {
        all.entry(what).or_default().push(time.as_micros() as u32);
        if since.get_or_insert_with(std::time::Instant::now).elapsed().as_secs() >= 1 {
            *since = None;
            let mut line = String::new();
            for (what, mut times) in std::mem::take(all) {
                times.sort_unstable();
                line += &format!("{what} {}/{} x{} ", times[times.len() / 2], times[times.len() * 99 / 100], times.len());
            }
            if let Ok(mut file) = std::fs::File::options().append(true).open(std::env::var("SEEN").unwrap_or_default()) {
                _ = std::io::Write::write_all(&mut file, format!("{line}\n").as_bytes());
            }
        }
    });
}
