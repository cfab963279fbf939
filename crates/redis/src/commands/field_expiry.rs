//! The commands that name their fields after `FIELDS`, most of which are about their expiry.

use hotshard_client::{Expiry, ExpiryGuard, FieldsBuf, Write};

use super::hashes::{pairs, read};
use super::times::{LONG_AGO, Time, guard};
use super::{Context, Handled, Refusal, SYNTAX, integer, is, lowercase};
use crate::replies::{HashView, Names, Shape};
use crate::resp::Words;

const MISCOUNTED: &str =
    "ERR numfields should be greater than 0 and match the provided number of fields";

/// The words from `first` up to `FIELDS`, and the place of the count that follows that.
fn options(words: Words<'_>, first: usize) -> Result<(Words<'_>, usize), Refusal> {
    let at = (first..words.len() - 1).find(|&at| is(&words[at], "fields")).ok_or(MISCOUNTED)?;
    Ok((words.before(at).from(first), at + 1))
}

/// The words after the count at `at`, of which each field takes `each`.
fn counted(words: Words<'_>, at: usize, each: i64) -> Result<Words<'_>, Refusal> {
    let (count, rest) = (integer(&words[at])?, words.from(at + 1));
    let agrees = count > 0 && count.checked_mul(each) == Some(rest.len() as i64);
    agrees.then_some(rest).ok_or(MISCOUNTED.into())
}

/// The options of `HSETEX` and `HGETEX`.
#[derive(Default)]
struct Options<'a> {
    if_key: Option<bool>,
    if_fields: Option<bool>,
    /// What `KEEPTTL` or `PERSIST` asks for.
    untimed: Option<Expiry>,
    time: Option<(Time, &'a [u8])>,
}

impl<'a> Options<'a> {
    /// An option may be repeated, but not joined by one that contradicts it.
    fn parse(words: Words<'a>, sets: bool) -> Option<Self> {
        let (mut it, mut words) = (Self::default(), words.iter());
        while let Some(word) = words.next() {
            match (lowercase(word).as_str(), sets) {
                ("nx", true) if it.if_key != Some(true) => it.if_key = Some(false),
                ("xx", true) if it.if_key != Some(false) => it.if_key = Some(true),
                ("fnx", true) if it.if_fields != Some(true) => it.if_fields = Some(false),
                ("fxx", true) if it.if_fields != Some(false) => it.if_fields = Some(true),
                ("keepttl", true) => it.untimed = Some(Expiry::Keep),
                ("persist", false) => it.untimed = Some(Expiry::Never),
                (name, _) => Time::choose(&mut it.time, name, words.next())?,
            }
        }
        (it.untimed.is_none() || it.time.is_none()).then_some(it)
    }

    fn expiry(&self, context: &Context<'_>, name: &[u8]) -> Result<Option<Expiry>, Refusal> {
        let Some((time, word)) = self.time else { return Ok(self.untimed) };
        time.of_field(word, name, context.wall).map(Some)
    }
}

/// `HSETEX key [NX | XX] [FNX | FXX] [EX | PX | EXAT | PXAT time | KEEPTTL] FIELDS count field value...`
pub fn set(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let (options, at) = options(words, 2)?;
    let options @ Options { if_key, if_fields, .. } =
        Options::parse(options, true).ok_or(SYNTAX)?;
    let fields = pairs(counted(words, at, 2)?);
    let expiry = match options.expiry(context, &words[0]) {
        Ok(expiry) => expiry.unwrap_or(Expiry::Never),
        Err(why) => return read(context, words, HashView::Refused(why.0, if_key)),
    };
    context.write(words, Write::PutFields { fields, expiry, if_key, if_fields }, Shape::Applied)
}

/// `HGETEX key [EX | PX | EXAT | PXAT time | PERSIST] FIELDS count field...`
pub fn get(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let (options, at) = options(words, 2)?;
    let options = Options::parse(options, false).ok_or(SYNTAX)?;
    let names = Names::new(counted(words, at, 1)?.iter());
    match options.expiry(context, &words[0]) {
        Ok(Some(expiry)) => get_and_expire(context, words, names, expiry),
        Ok(None) => read(context, words, HashView::Fields(names)),
        Err(why) => read(context, words, HashView::Refused(why.0, None)),
    }
}

/// `HGETDEL key FIELDS count field...`
pub fn take(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    get_and_expire(context, words, Names::new(counted(words, 3, 1)?.iter()), LONG_AGO)
}

fn get_and_expire(
    context: &mut Context<'_>,
    words: Words<'_>,
    names: Names,
    expiry: Expiry,
) -> Handled {
    let write = Write::GetAndExpireFields { names: names.encoded.clone(), expiry };
    context.write(words, write, Shape::Fields(names))
}

/// `HEXPIRE key time [NX | XX | GT | LT] FIELDS count field...`, `HPEXPIRE`, `HEXPIREAT` and `HPEXPIREAT`
pub fn expire(context: &mut Context<'_>, words: Words<'_>, time: Time) -> Handled {
    let (options, at) = options(words, 3)?;
    let (guard, names) = (guard(options.iter())?, FieldsBuf::names(counted(words, at, 1)?.iter()));
    let expiry = time.of_field(&words[2], &words[0], context.wall)?;
    context.write(words, Write::ExpireFields { names, expiry, guard }, Shape::Retimed { kept: 0 })
}

/// `HPERSIST key FIELDS count field...`
pub fn persist(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let (names, expiry) = (FieldsBuf::names(counted(words, 3, 1)?.iter()), Expiry::Never);
    let guard = ExpiryGuard { has_one: true, ..ExpiryGuard::default() };
    context.write(words, Write::ExpireFields { names, expiry, guard }, Shape::Retimed { kept: -1 })
}

/// `HTTL key FIELDS count field...`, `HPTTL`, `HEXPIRETIME` and `HPEXPIRETIME`
pub fn times(context: &mut Context<'_>, words: Words<'_>, time: Time) -> Handled {
    integer(&words[3])?;
    let names = Names::new(counted(words, 3, 1).or(Err(SYNTAX))?.iter());
    read(context, words, HashView::Times(Box::new(names), time))
}
