//! The arguments that say when a key or a field expires.

use hotshard_client::{Expiry, ExpiryGuard, UnixMillis};

use super::{Refusal, integer, lowercase, quoted};

/// An expiry that has passed by every clock. Zero would mean none.
pub const LONG_AGO: Expiry = Expiry::At(UnixMillis(1));

/// How a command counts an expiry time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Time {
    unit_millis: i64,
    since_1970: bool,
}

impl Time {
    pub const SECONDS: Self = Self { unit_millis: 1000, since_1970: false };
    pub const MILLIS: Self = Self { unit_millis: 1, since_1970: false };
    pub const AT_SECONDS: Self = Self { unit_millis: 1000, since_1970: true };
    pub const AT_MILLIS: Self = Self { unit_millis: 1, since_1970: true };

    /// Takes in the option `name` and its time. An option may be repeated, but not joined by another.
    pub fn choose<'a>(
        chosen: &mut Option<(Self, &'a [u8])>,
        name: &str,
        word: Option<&'a [u8]>,
    ) -> Option<()> {
        let time = match name {
            "ex" => Self::SECONDS,
            "px" => Self::MILLIS,
            "exat" => Self::AT_SECONDS,
            "pxat" => Self::AT_MILLIS,
            _ => return None,
        };
        chosen.replace((time, word?)).is_none_or(|(earlier, _)| earlier == time).then_some(())
    }

    /// The expiry that `number` stands for, unless it is past the range of an `i64`.
    pub fn expiry(self, number: i64, wall: UnixMillis) -> Option<Expiry> {
        Some(match number.checked_mul(self.unit_millis)? {
            ..=0 => LONG_AGO,
            millis if self.since_1970 => Expiry::At(UnixMillis(millis as u64)),
            millis => {
                millis.checked_add_unsigned(wall.0).map(|_| Expiry::AfterMillis(millis as u64))?
            }
        })
    }

    /// The expiry of a put, whose time must be positive.
    pub fn of_put(self, time: &[u8], name: &[u8], wall: UnixMillis) -> Result<Expiry, Refusal> {
        let number = integer(time)?;
        self.expiry(number, wall).filter(|_| number > 0).ok_or_else(|| invalid_time(name))
    }

    /// The expiry of a field, whose time may be zero too.
    pub fn of_field(self, time: &[u8], name: &[u8], wall: UnixMillis) -> Result<Expiry, Refusal> {
        if time == b"0" { Ok(LONG_AGO) } else { self.of_put(time, name, wall) }
    }

    /// What a client is shown of a time, rounded to the nearest unit.
    pub fn show(self, at: UnixMillis, wall: impl Fn() -> UnixMillis) -> u64 {
        let (unit, from) = (self.unit_millis as u64, if self.since_1970 { 0 } else { wall().0 });
        at.0.saturating_sub(from).saturating_add(unit / 2) / unit
    }
}

pub fn invalid_time(command: &[u8]) -> Refusal {
    format!("ERR invalid expire time in '{}' command", lowercase(command)).into()
}

/// Reads `NX`, `XX`, `GT` and `LT`.
pub fn guard<'a>(words: impl Iterator<Item = &'a [u8]>) -> Result<ExpiryGuard, Refusal> {
    let mut guard = ExpiryGuard::default();
    for word in words {
        match lowercase(word).as_str() {
            "nx" => guard.has_none = true,
            "xx" => guard.has_one = true,
            "gt" => guard.later = true,
            "lt" => guard.sooner = true,
            _ => {
                return Err(format!(
                    "ERR Unsupported option {}",
                    quoted(word).trim_end_matches(['\r', '\n'])
                )
                .into());
            }
        }
    }
    if guard.has_none && (guard.has_one || guard.later || guard.sooner) {
        return Err("ERR NX and XX, GT or LT options at the same time are not compatible".into());
    }
    if guard.later && guard.sooner {
        return Err("ERR GT and LT options at the same time are not compatible".into());
    }
    Ok(guard)
}
