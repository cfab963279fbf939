//! Counts, sizes and times as people type them.

use std::fmt;
use std::time::Duration;

const SUFFIXES: [(char, f64); 5] = [('G', 1e9), ('M', 1e6), ('k', 1e3), ('B', 1e9), ('K', 1e3)];

/// Shows a count as `6.25M`.
pub struct Count(pub f64);

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match SUFFIXES.iter().find(|(_, scale)| self.0 >= *scale) {
            Some((suffix, scale)) => {
                format!("{}{suffix}", (self.0 / scale * 100.0).round() / 100.0)
            }
            None => self.0.round().to_string(),
        };
        f.pad(&text)
    }
}

fn count(text: &str, least: f64, most: f64) -> Result<f64, String> {
    let scaled = SUFFIXES.iter().find_map(|(end, scale)| Some((text.strip_suffix(*end)?, *scale)));
    let (number, scale) = scaled.unwrap_or((text, 1.0));
    let count = number.parse::<f64>().ok().map(|number| (number * scale).round());
    count.filter(|count| (least..=most).contains(count)).ok_or_else(|| {
        format!("expected a count from {} to {}, such as 500k or 6.25M", Count(least), Count(most))
    })
}

pub fn keys(text: &str) -> Result<u32, String> {
    count(text, 1000.0, 4.29e9).map(|keys| keys as u32)
}

pub fn rate(text: &str) -> Result<f64, String> {
    count(text, 100.0, 1e9)
}

pub fn bytes(text: &str) -> Result<u64, String> {
    text.parse::<bytesize::ByteSize>().map(|size| size.as_u64())
}

pub fn percent(text: &str) -> Result<f64, String> {
    let percent = text.parse().ok().filter(|percent| (0.0..=50.0).contains(percent));
    percent.ok_or("expected a percentage from 0 to 50, such as 0.5".to_owned())
}

pub fn millis(text: &str) -> Result<Duration, String> {
    let span = text.parse().ok().and_then(|ms: f64| Duration::try_from_secs_f64(ms / 1e3).ok());
    span.filter(|span| span.as_secs() < 3600).ok_or("expected milliseconds, such as 2.5".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_go_both_ways() {
        for (text, count) in [("6.25M", 6.25e6), ("500k", 5e5), ("1G", 1e9), ("250", 250.0)] {
            assert_eq!((rate(text), Count(count).to_string()), (Ok(count), text.to_owned()));
        }
        assert_eq!(keys("4B"), Ok(4_000_000_000));
        for text in ["", "M", "-1M", "NaN", "0", "5G", "20 million"] {
            assert!(keys(text).is_err(), "{text}");
        }
    }
}
