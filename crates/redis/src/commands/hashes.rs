//! The commands on hashes. A hash is one value, so each is one lookup or one write.

use hotshard_client::{FieldsBuf, Write, WriteId};

use super::{Context, Handled, integer, lowercase, wrong_arity};
use crate::replies::{HashView, Names, Shape, View};
use crate::resp::Words;

/// Any command that reads the hash in its first argument.
pub fn read(context: &mut Context<'_>, words: Words<'_>, view: HashView) -> Handled {
    context.read(words.only(1), View::Hash(view))
}

/// `HMGET key field...`
pub fn get_many(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    read(context, words, HashView::Fields(Names::new(words.from(2).iter())))
}

/// `HSET key field value...` and `HMSET`
pub fn set(context: &mut Context<'_>, words: Words<'_>, shape: Shape) -> Handled {
    if !words.len().is_multiple_of(2) {
        return Err(wrong_arity(&lowercase(&words[0])));
    }
    context.write(words, Write::SetFields { fields: pairs(words.from(2)), replace: true }, shape)
}

/// `HSETNX key field value`
pub fn set_if_absent(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.write(
        words,
        Write::SetFields { fields: pairs(words.from(2)), replace: false },
        Shape::Number,
    )
}

/// `HDEL key field...`
pub fn delete(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.write(words, Write::DeleteFields(FieldsBuf::names(words.from(2).iter())), Shape::Number)
}

/// `HINCRBY key field amount`
pub fn increment(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let write = Write::IncrementField { name: words[2].to_vec(), by: integer(&words[3])? };
    context.write(words, write, Shape::Number)
}

/// `HINCRBYFLOAT key field amount`
pub fn increment_float(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let write = Write::IncrementFieldFloat { name: words[2].to_vec(), by: words[3].to_vec() };
    context.write(words, write, Shape::Returned)
}

const NEGATIVE_SPEND: &str =
    "ERR an amount is negative; to add to a budget in a field, use HINCRBY";

/// `HS.HSPEND key id field amount...`
pub fn spend(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    if words.len().is_multiple_of(2) {
        return Err(wrong_arity("hs.hspend"));
    }
    let mut amounts = Vec::with_capacity(words.len() / 2);
    for at in (3..words.len()).step_by(2) {
        let amount = u64::try_from(integer(&words[at + 1])?).map_err(|_| NEGATIVE_SPEND)?;
        amounts.push((words[at].to_vec(), amount));
    }
    let write = Write::SpendFieldsOnce { amounts, id: WriteId::new(&words[2])? };
    context.write(words, write, Shape::SpentFields)
}

pub fn pairs(words: Words<'_>) -> FieldsBuf {
    words.iter().zip(words.from(1).iter()).step_by(2).collect()
}
