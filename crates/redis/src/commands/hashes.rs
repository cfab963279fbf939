//! The commands on hashes. A hash is one value, so each is one lookup or one write.

use hotshard_client::{FieldsBuf, Write};

use super::{Context, Handled, integer, lowercase, wrong_arity};
use crate::replies::{HashView, Shape, View};
use crate::resp::Words;

/// Any command that reads the hash in its first argument.
pub fn read(context: &mut Context<'_>, words: Words<'_>, view: HashView) -> Handled {
    context.read(words.only(1), View::Hash(view))
}

/// `HMGET key field...`
pub fn get_many(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    read(context, words, HashView::Fields(FieldsBuf::names(words.from(2).iter()), words.len() - 2))
}

/// `HSET key field value...` and `HMSET`
pub fn set(context: &mut Context<'_>, words: Words<'_>, shape: Shape) -> Handled {
    if !words.len().is_multiple_of(2) {
        return Err(wrong_arity(&lowercase(&words[0])));
    }
    context.write(words, Write::SetFields { fields: pairs(words), replace: true }, shape)
}

/// `HSETNX key field value`
pub fn set_if_absent(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.write(words, Write::SetFields { fields: pairs(words), replace: false }, Shape::Number)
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

fn pairs(words: Words<'_>) -> FieldsBuf {
    words.from(2).iter().zip(words.from(3).iter()).step_by(2).collect()
}
