//! The commands on sets. A set is one value, so each is one lookup or one write.

use hotshard_client::Write;

use super::{Context, Handled};
use crate::replies::{Names, SetView, Shape, View};
use crate::resp::Words;

/// Any command that reads the set in its first argument.
pub fn read(context: &mut Context<'_>, words: Words<'_>, view: SetView) -> Handled {
    context.read(words.only(1), View::Set(view))
}

/// `SMISMEMBER key member...`
pub fn has_each(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    read(context, words, SetView::HasEach(Names::new(words.from(2).iter())))
}

/// `SADD key member...`
pub fn add(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.write(words, Write::AddMembers(words.from(2).iter().collect()), Shape::Number)
}

/// `SREM key member...`
pub fn remove(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.write(words, Write::RemoveMembers(words.from(2).iter().collect()), Shape::Number)
}
