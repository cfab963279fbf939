//! The commands that write.

use hotshard_client::{Condition, Expiry, ExpiryGuard, UnixMillis, Write, WriteId};

use super::{Context, Handled, Refusal, SYNTAX, integer, is, lowercase, quoted, wrong_arity};
use crate::replies::{Shape, View};
use crate::resp::Words;
use crate::schedule::put;

/// An expiry that has passed by every clock. Zero would mean none.
const LONG_AGO: Expiry = Expiry::At(UnixMillis(1));

/// How a command counts an expiry time.
#[derive(Clone, Copy, PartialEq, Eq)]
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
    fn choose<'a>(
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
    fn expiry(self, number: i64, wall: UnixMillis) -> Option<Expiry> {
        Some(match number.checked_mul(self.unit_millis)? {
            ..=0 => LONG_AGO,
            millis if self.since_1970 => Expiry::At(UnixMillis(millis as u64)),
            millis => {
                millis.checked_add_unsigned(wall.0).map(|_| Expiry::AfterMillis(millis as u64))?
            }
        })
    }

    /// The expiry of a put, whose time must be positive.
    fn of_put(self, time: &[u8], name: &[u8], wall: UnixMillis) -> Result<Expiry, Refusal> {
        let number = integer(time)?;
        self.expiry(number, wall).filter(|_| number > 0).ok_or_else(|| invalid_time(name))
    }
}

fn invalid_time(command: &[u8]) -> Refusal {
    format!("ERR invalid expire time in '{}' command", lowercase(command)).into()
}

/// The options of `SET`.
#[derive(Default)]
struct SetOptions<'a> {
    condition: Condition,
    return_old: bool,
    keep_expiry: bool,
    time: Option<(Time, &'a [u8])>,
}

impl<'a> SetOptions<'a> {
    /// An option may be repeated, but not joined by one that contradicts it.
    fn parse(mut words: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let mut options = Self::default();
        while let Some(word) = words.next() {
            match (lowercase(word).as_str(), &options.condition) {
                ("nx", Condition::Always | Condition::Absent) => {
                    options.condition = Condition::Absent
                }
                ("xx", Condition::Always | Condition::Present) => {
                    options.condition = Condition::Present
                }
                ("ifeq", Condition::Always) => {
                    options.condition = Condition::Equals(words.next()?.to_vec())
                }
                ("get", _) => options.return_old = true,
                ("keepttl", _) => options.keep_expiry = true,
                (name, _) => Time::choose(&mut options.time, name, words.next())?,
            }
        }
        (!options.keep_expiry || options.time.is_none()).then_some(options)
    }
}

/// `SET key value [NX | XX | IFEQ old] [GET] [EX | PX | EXAT | PXAT time | KEEPTTL]`
pub fn set(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let SetOptions { condition, return_old, keep_expiry, time } =
        SetOptions::parse(words.from(3).iter()).ok_or(SYNTAX)?;
    let expiry = match time {
        Some((time, word)) => time.of_put(word, &words[0], context.wall)?,
        None if keep_expiry => Expiry::Keep,
        None => Expiry::Never,
    };
    let shape = if return_old { Shape::Returned } else { Shape::Stored };
    let value = words[2].to_vec();
    context.write(words, Write::Put { value, condition, expiry, return_old }, shape)
}

/// `SETNX key value`
pub fn set_if_absent(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let (value, condition, expiry) = (words[2].to_vec(), Condition::Absent, Expiry::Never);
    context.write(words, Write::Put { value, condition, expiry, return_old: false }, Shape::Applied)
}

/// `SETEX key time value` and `PSETEX`
pub fn set_expiring(context: &mut Context<'_>, words: Words<'_>, time: Time) -> Handled {
    let expiry = time.of_put(&words[2], &words[0], context.wall)?;
    context.write(words, put(&words[3], expiry), Shape::Stored)
}

/// `MSET key value...`
pub fn set_many(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    if words.len().is_multiple_of(2) {
        return Err(wrong_arity("mset"));
    }
    for at in (1..words.len()).step_by(2) {
        context.add_write(&words[at], put(&words[at + 1], Expiry::Never));
    }
    context.expect_writes(Shape::Stored, words.len() / 2);
    Ok(())
}

/// `GETDEL key`
pub fn take(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.write(words, Write::Delete { return_old: true }, Shape::Returned)
}

/// `DEL key...` and `UNLINK`
pub fn delete(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    for key in words.from(1).iter() {
        context.add_write(key, Write::Delete { return_old: false });
    }
    context.expect_writes(Shape::Applied, words.len() - 1);
    Ok(())
}

/// `INCR key` and `DECR`
pub fn increment(context: &mut Context<'_>, words: Words<'_>, amount: i64) -> Handled {
    context.write(words, Write::Increment(amount), Shape::Number)
}

/// `INCRBY key amount`
pub fn increment_by(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    increment(context, words, integer(&words[2])?)
}

/// `DECRBY key amount`
pub fn decrement_by(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let amount = integer(&words[2])?.checked_neg().ok_or("ERR decrement would overflow")?;
    increment(context, words, amount)
}

/// `INCRBYFLOAT key amount`
pub fn increment_float(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.write(words, Write::IncrementFloat(words[2].to_vec()), Shape::Returned)
}

const NEGATIVE_SPEND: &str = "ERR the amount is negative; to refund a spend or add to a budget, use \
                              HS.INCRBY with a positive amount and an id other than the spend's";

/// `HS.SPEND key amount id`
pub fn spend(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let amount = u64::try_from(integer(&words[2])?).map_err(|_| NEGATIVE_SPEND)?;
    context.write(words, Write::SpendOnce { amount, id: WriteId::new(&words[3])? }, Shape::Spent)
}

/// `HS.INCRBY key amount id [PX milliseconds]`
pub fn increment_once(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let expiry = match words.len() {
        4 => Expiry::Never,
        6 if is(&words[4], "px") => Time::MILLIS.of_put(&words[5], &words[0], context.wall)?,
        _ => return Err(SYNTAX),
    };
    let (by, id) = (integer(&words[2])?, WriteId::new(&words[3])?);
    context.write(words, Write::IncrementOnce { by, id, expiry }, Shape::Number)
}

/// `DELIFEQ key value`
pub fn delete_if_equal(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.write(words, Write::DeleteIfEquals(words[2].to_vec()), Shape::Applied)
}

/// `GETEX key [EX | PX | EXAT | PXAT time | PERSIST]`
pub fn get_and_expire(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let (mut options, mut time, mut persist) = (words.from(2).iter(), None, false);
    while let Some(option) = options.next() {
        match lowercase(option).as_str() {
            "persist" => persist = true,
            name => Time::choose(&mut time, name, options.next()).ok_or(SYNTAX)?,
        }
    }
    let expiry = match (time, persist) {
        (None, false) => return context.read(words.only(1), View::Value),
        (None, true) => Expiry::Never,
        (Some((time, word)), false) => time.of_put(word, &words[0], context.wall)?,
        (Some(_), true) => return Err(SYNTAX),
    };
    context.write(words, Write::GetAndExpire(expiry), Shape::Returned)
}

/// `EXPIRE key time [NX | XX | GT | LT]`, `PEXPIRE`, `EXPIREAT` and `PEXPIREAT`
pub fn expire(context: &mut Context<'_>, words: Words<'_>, time: Time) -> Handled {
    let mut guard = ExpiryGuard::default();
    for word in words.from(3).iter() {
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
    let expiry =
        time.expiry(integer(&words[2])?, context.wall).ok_or_else(|| invalid_time(&words[0]))?;
    context.write(words, Write::Expire { expiry, guard }, Shape::Applied)
}

/// `PERSIST key`
pub fn persist(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let guard = ExpiryGuard { has_one: true, ..ExpiryGuard::default() };
    context.write(words, Write::Expire { expiry: Expiry::Never, guard }, Shape::Applied)
}
