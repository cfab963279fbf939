//! The commands that write.

use std::time::Duration;

use hotshard_client::{Condition, Error, Expiry, ExpiryGuard, Rate, Write, WriteId};

use super::times::{Time, guard, invalid_time};
use super::{Context, Handled, SYNTAX, integer, is, lowercase, wrong_arity};
use crate::replies::{Shape, View};
use crate::resp::Words;
use crate::schedule::put;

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

/// `GETSET key value`
pub fn swap(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let (value, condition, expiry) = (words[2].to_vec(), Condition::Always, Expiry::Never);
    context.write(words, Write::Put { value, condition, expiry, return_old: true }, Shape::Returned)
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

/// `HS.INCRBY key amount id [PX milliseconds] [MAX most]`
pub fn increment_once(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let (mut options, mut expiry, mut most) = (words.from(4).iter(), Expiry::Never, None);
    while let Some(option) = options.next() {
        let word = options.next().ok_or(SYNTAX)?;
        if is(option, "px") && expiry == Expiry::Never {
            expiry = Time::MILLIS.of_put(word, &words[0], context.wall)?;
        } else if is(option, "max") && most.is_none() {
            most = Some(integer(word)?);
        } else {
            return Err(SYNTAX);
        }
    }
    let (by, id) = (integer(&words[2])?, WriteId::new(&words[3])?);
    match most {
        Some(most) => {
            context.write(words, Write::IncrementUpTo { by, most, id, expiry }, Shape::Spent)
        }
        None => context.write(words, Write::IncrementOnce { by, id, expiry }, Shape::Number),
    }
}

/// `CL.THROTTLE key burst count period [quantity]`
pub fn throttle(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    if words.len() > 6 {
        return Err(wrong_arity("cl.throttle"));
    }
    let mut numbers = [1; 4];
    for (number, word) in numbers.iter_mut().zip(words.from(2).iter()) {
        *number = u64::try_from(integer(word)?).or(Err(Error::NotAnInteger))?;
    }
    let [burst, count, seconds, quantity] = numbers;
    let rate = Rate::new(burst, count, Duration::from_secs(seconds))
        .map_err(|why| format!("ERR {why}"))?;
    context.write(words, Write::Throttle { rate, quantity }, Shape::Throttled(rate, quantity))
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
    let guard = guard(words.from(3).iter())?;
    let expiry =
        time.expiry(integer(&words[2])?, context.wall).ok_or_else(|| invalid_time(&words[0]))?;
    context.write(words, Write::Expire { expiry, guard }, Shape::Applied)
}

/// `PERSIST key`
pub fn persist(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let guard = ExpiryGuard { has_one: true, ..ExpiryGuard::default() };
    context.write(words, Write::Expire { expiry: Expiry::Never, guard }, Shape::Applied)
}
