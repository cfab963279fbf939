//! Keeps a ledger's keys fit to be restored, from when a loss is accepted until they are.
//!
//! A restore takes an absent key for a lost one, and any other for a newer one. So meanwhile no write may
//! build on a key's absence, and none may make a key absent. Afterwards they may, so a restore that
//! comes later than the first one's end leaves an absent key alone.

use hotshard_format::record::Role;
use hotshard_format::write::{Condition, Error, Outcome, Write};

use crate::context::Context;
use crate::steward::write::apply::{State, is_blind};

pub fn is_restoring(write: &Write) -> bool {
    matches!(write.steps().first(), Some(Write::Restoring { .. }))
}

/// A value that is to replace any other stays.
#[cold]
fn without_its_value(mut list: Write) -> Write {
    if let Write::Atomic(steps) = &mut list
        && let Some(last) = steps.last_mut()
        && let Write::Put { condition, .. } | Write::PutHash { condition, .. } = last
        && *condition == Condition::Absent
    {
        *last = Write::Describe;
    }
    list
}

/// Lets `apply` apply the write, and takes it back if it turns out to be one of those.
#[inline]
pub fn unless_it_foils_a_restore<'a>(
    ctx: &Context,
    (key, state): (&[u8], &mut State<'a>),
    write: Write,
    apply: impl FnOnce(&mut State<'a>, Write) -> Result<Outcome, Error>,
) -> Result<Outcome, Error> {
    if is_restoring(&write) {
        let is_late = ctx.map.feed.has_restored(key);
        return apply(state, if is_late { without_its_value(write) } else { write });
    }
    if !ctx.map.feed.awaits_restore(key) {
        return apply(state, write);
    }
    let exists = |state: &State<'_>| state.record(key).is_some_and(|it| it.role == Role::Value);
    let (before, has_ground) = (state.clone(), is_blind(&write) || exists(state));
    state.changed = false;
    let result = apply(state, write);
    state.work += before.value_length() + before.ids.as_bytes().len();
    if state.changed && !(has_ground && exists(state)) {
        let work = std::mem::replace(state, before).work;
        state.work = work;
        return Err(Error::DataLoss);
    }
    state.changed |= before.changed;
    result
}
