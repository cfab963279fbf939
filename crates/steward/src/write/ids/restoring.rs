//! Decides what a key takes while it has a [`Guard`].
//!
//! Such a key is *awaited* if nothing shows what it holds. Whatever removes its value meanwhile leaves a
//! tombstone that says so, and that stays for as long as the guard. So a restore stores a value only for an
//! awaited key, in one step with that check, and neither its age nor a repeat of it can undo anything.

use hotshard_context::Context;
use hotshard_format::feed::Op;
use hotshard_format::time::Uptime;
use hotshard_format::write::{Error, Outcome, Restoring, Write};
use hotshard_map::{Guard, Run};

use super::{Recent, lost_until, remember_until};
use crate::write::apply::{State, is_blind};

#[inline]
pub fn restoring(write: &Write) -> Option<Restoring> {
    if let Some(Write::Restoring(head)) = write.steps().first() { Some(*head) } else { None }
}

/// The restores that could not give back all the ids which may still be repeated, nor name the keys that had them.
#[inline]
pub fn lacking_runs(ctx: &Context) -> impl Iterator<Item = &Run> {
    ctx.map.feed.restores.runs.iter().filter(|run| lost_until(ctx, run.lacked_ids).is_some())
}

/// Whether such a restore has left the key without ids. After a loss in this cluster, one that has no mark has kept its own.
#[inline]
pub fn may_lack_ids(ctx: &Context, key: &[u8], recent: &Recent) -> bool {
    lacking_runs(ctx).any(|run| {
        let is_bare = run.guard != Guard::Lost && recent.as_bytes().is_empty();
        (is_bare || recent.chunks().are_lost()) && run.keys.has(key)
    })
}

/// Whether the list may lack some of the key's ids. So it may if an earlier run that lacked some has left a mark.
pub fn lacks_ids(ctx: &Context, head: Restoring, recent: &Recent) -> bool {
    head.lacks_ids || recent.chunks().are_lost() && lacking_runs(ctx).any(|run| run.id == head.run)
}

/// Lets `apply` apply as much of the write as the key's guard allows.
#[inline]
pub fn under_guard<'a>(
    ctx: &Context,
    (key, state): (&[u8], &mut State<'a>),
    write: Write,
    apply: impl FnOnce(&mut State<'a>, Write) -> Result<Outcome, Error>,
) -> Result<Outcome, Error> {
    if is_outrun(ctx, &write) {
        return Err(Error::DataLoss);
    }
    let Some(guard) = ctx.map.feed.restores.guard(key).filter(|_| !write.only_reads()) else {
        return apply(state, write);
    };
    if let Some(head) = restoring(&write) {
        return restore(ctx, (head, guard), state, write, apply);
    }
    let is_whole = |step: &Write| is_blind(step) || *step == Write::Delete { return_old: false };
    let mut changes = write.steps().iter().filter(|step| !step.only_reads());
    let is_allowed = match guard {
        _ if write.unguarded_since().is_some() => false,
        Guard::Lost => state.known.is_some() || changes.next().is_some_and(is_whole),
        Guard::Foreign => changes.all(is_whole),
        Guard::Replaced => false,
    };
    let outcome = if is_allowed { apply(state, write)? } else { return Err(Error::DataLoss) };
    state.changed |= state.known.replace(remember_until(ctx)).is_none();
    Ok(outcome)
}

/// Whether it is from before a loss, and a restore may have come and gone since its sender looked.
#[inline]
pub fn is_outrun(ctx: &Context, write: &Write) -> bool {
    write.unguarded_since().is_some_and(|since| since < ctx.map.feed.restores.guarded)
}

/// The list has the key's ids, and at its end perhaps the value.
#[cold]
fn restore<'a>(
    ctx: &Context,
    (head, guard): (Restoring, Guard),
    state: &mut State<'a>,
    list: Write,
    apply: impl FnOnce(&mut State<'a>, Write) -> Result<Outcome, Error>,
) -> Result<Outcome, Error> {
    let Write::Atomic(mut steps) = list else { return apply(state, list) };
    let takes_value = state.known.is_none() || guard == Guard::Replaced;
    let is_value = |step: &Write| is_blind(step) || matches!(step, Write::Delete { .. });
    if let Some(value) = steps.last_mut().filter(|step| !takes_value && is_value(step)) {
        *value = Write::Describe;
    }
    let stores = steps.last().is_some_and(is_value);
    let has_own_ids = !takes_value && guard == Guard::Lost && !state.ids.await_restore(ctx);
    let lacks_ids = lacks_ids(ctx, head, &state.ids) && !has_own_ids;
    if lacks_ids {
        steps.retain(|step| !matches!(step, Write::Remember(_)));
    }
    let outcome = apply(state, Write::Atomic(steps))?;
    if lacks_ids {
        // No restore makes up for a loss that is later than the accepted one.
        state.ids.lose(ctx, Uptime(ctx.map.ageing.uptime.0 + 1));
        state.changed = true;
    }
    if stores {
        state.known = Some(remember_until(ctx));
    }
    for (holds, what) in [(stores, Restoring::STORED), (lacks_ids, Restoring::LACKING)] {
        state
            .notes
            .iter_mut()
            .filter(|_| holds)
            .for_each(|notes| notes.add(Op::Remember, what, None));
    }
    Ok(outcome)
}
