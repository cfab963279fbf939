//! The two optional fields of a text file that make a key expire.

use std::ops::Range;

use anyhow::{Context, Result, bail};
use hotshard_format::time::UnixMillis;
use hotshard_format::write::Expiry;

use super::gaps::ExpiryGap;

pub const TTL: &str = "ttl_seconds";
pub const EXPIRES: &str = "expires_at_ms";
pub const FIELD_EXPIRES: &str = "field_expires_at_ms";

/// In September 2001. Today's time in seconds is below it, and so are the digits of a date and a
/// minute. Either would drop the key in silence.
const EARLIEST_MILLIS: u64 = 1_000_000_000_000;
/// The digits of a date and a second in this century. As milliseconds they lie beyond the year 2600.
const DATES: Range<u64> = 20_000_101_000_000..21_000_101_000_000;
/// The second day of the year 10000, so that the databases' latest date fits in every time zone.
/// Today's time in microseconds is far above it, and would keep the key for ever.
const LATEST_MILLIS: u64 = 253_402_387_200_000;
/// Over 31 years. Any time since 2001, in seconds since 1970, is at least this.
const TOO_LONG_SECONDS: u64 = 1_000_000_000;

/// What Redis gives for a key with no expiry.
pub const NEVER: &[u8] = b"-1";
/// That, and how databases and R export a missing number.
const ABSENT: [&[u8]; 6] = [b"", br"\N", b"NULL", b"null", b"NA", NEVER];

/// A field is `None` if the row has no place for it.
pub fn parse(
    ttl_seconds: Option<&[u8]>,
    expires_at_ms: Option<&[u8]>,
) -> Result<(Expiry, ExpiryGap)> {
    let expiry = of_fields(ttl_seconds.unwrap_or_default(), expires_at_ms.unwrap_or_default())?;
    let mut fields = [ttl_seconds, expires_at_ms].into_iter().flatten();
    let gap = match expiry {
        _ if ttl_seconds.or(expires_at_ms).is_none() => ExpiryGap::Unmentioned,
        Expiry::Never if !fields.any(|field| field.trim_ascii() == NEVER) => ExpiryGap::Blank,
        _ => ExpiryGap::Stated,
    };
    Ok((expiry, gap))
}

/// A point in time. The store takes later ones than a file may have, so a dump may have those too.
pub fn time(millis: &[u8], is_dumped: bool) -> Result<Option<UnixMillis>> {
    match whole_number(EXPIRES, millis)? {
        Some(at @ EARLIEST_MILLIS..) if is_dumped => Ok(Some(UnixMillis(at))),
        at => of_fields(b"", millis).map(|_| at.map(UnixMillis)),
    }
}

fn of_fields(ttl_seconds: &[u8], expires_at_ms: &[u8]) -> Result<Expiry> {
    match (whole_number(TTL, ttl_seconds)?, whole_number(EXPIRES, expires_at_ms)?) {
        (None, None) => Ok(Expiry::Never),
        (Some(_), Some(_)) => bail!("give {TTL} or {EXPIRES}, not both"),
        (Some(0), None) => bail!("{TTL} is 0; leave it out for a key that never expires"),
        (Some(ttl @ ..TOO_LONG_SECONDS), None) => Ok(Expiry::AfterMillis(ttl * 1000)),
        (Some(ttl), None) => bail!(
            "{TTL} is {ttl}, which is over 31 years. A point in time belongs in {EXPIRES}, in \
             milliseconds, and a key that never expires needs neither"
        ),
        (None, Some(at @ EARLIEST_MILLIS..LATEST_MILLIS)) if !DATES.contains(&at) => {
            Ok(Expiry::At(UnixMillis(at)))
        }
        (None, Some(at)) => {
            bail!("{EXPIRES} must be in milliseconds since 1970, but is {at}, {}", likely(at))
        }
    }
}

/// What a number that is no time in milliseconds is likely to be.
fn likely(number: u64) -> &'static str {
    match number.checked_ilog10() {
        None => "so leave it out for a key that never expires",
        Some(..9) => "which looks like a duration or a date; a duration belongs in ttl_seconds",
        Some(9..11) => "which looks like seconds; multiply it by 1,000",
        Some(11..14) => "which looks like the digits of a date",
        Some(14..18) => "which looks like microseconds; divide it by 1,000",
        Some(18..) => "which looks like nanoseconds; divide it by 1,000,000",
    }
}

/// Data frames write `60.0` in a column with gaps. `60.000` is refused, as it may mean thousands.
fn whole_number(name: &str, field: &[u8]) -> Result<Option<u64>> {
    if ABSENT.contains(&field.trim_ascii()) {
        return Ok(None);
    }
    let text = String::from_utf8_lossy(field.trim_ascii());
    let number = text.strip_suffix(".0").unwrap_or(&text).parse().ok();
    let complaint = || {
        format!("{name} must be a whole number in plain digits, or -1 for none, but is {text:?}")
    };
    number.or_else(|| scientific(&text)).map(Some).with_context(complaint)
}

/// `8.6400E+04`, but not `8.64E+04`: a spreadsheet that leaves digits out may have rounded.
fn scientific(text: &str) -> Option<u64> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let (whole, fraction) = mantissa.split_once('.')?;
    let (digits, rest) = fraction.split_at_checked(exponent.parse().ok()?)?;
    rest.bytes().all(|digit| digit == b'0').then(|| [whole, digits].concat().parse().ok())?
}
