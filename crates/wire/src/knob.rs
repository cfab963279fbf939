//! Settings for trials, which a file changes while the processes run.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
static KNOBS: [AtomicU64; 26] = [const { AtomicU64::new(0) }; 26];
#[inline]
pub fn get(name: char) -> u64 { KNOBS[name as usize - 'a' as usize].load(Relaxed) }
#[inline]
pub fn micros(name: char) -> Option<Duration> { Some(get(name)).filter(|&it| it > 0).map(|it| Duration::from_micros(if it == 1 { 0 } else { it })) }
fn read() {
    let text = std::fs::read_to_string("/tmp/knobs").unwrap_or_default();
    let mut all = [0; 26];
    for word in text.split_whitespace().filter(|word| word.as_bytes()[0].is_ascii_lowercase()) {
        all[(word.as_bytes()[0] - b'a') as usize] = word[1..].parse().unwrap();
    }
    KNOBS.iter().zip(all).for_each(|(knob, value)| knob.store(value, Relaxed));
}
pub fn watch() {
    read();
    std::thread::spawn(|| loop { std::thread::sleep(Duration::from_millis(400)); read() });
}
