//! Makes one step of all the attempts with one id, since together they take effect once.

use crate::model::{Answer, Verb};
use crate::step::Step;

/// The step happens after its kind's first call, and before the first answer to any attempt. Every
/// other answer must repeat its own, or be [`Answer::IdReused`] if it is to another kind.
///
/// If the answers leave open which kind took the id, each that may have is an optional step of its own.
/// `attempts` come in the order of their answers, and the unanswered last.
pub fn join(attempts: impl Iterator<Item = Step>, steps: &mut Vec<Step>) {
    let (turned_away, others): (Vec<_>, Vec<_>) =
        attempts.partition(|step| step.answer == Some(Answer::IdReused));
    let answered = others.first().filter(|first| first.answer.is_some());
    let may_have_id = |step: &Step| {
        answered.is_none_or(|first| is_same_kind(first, step))
            && !turned_away.iter().any(|other| is_same_kind(other, step))
    };
    let mut takers: Vec<Step> = Vec::new();
    for attempt in &others {
        match takers.iter_mut().find(|first| is_same_kind(first, attempt)) {
            Some(first) => {
                first.call = first.call.min(attempt.call);
                first.lapses = first.lapses.zip(attempt.lapses).map(|(one, other)| one.max(other));
                if attempt.answer.is_some() && attempt.answer != first.answer {
                    steps.push(contradiction(attempt));
                }
            }
            None if may_have_id(attempt) => takers.push(*attempt),
            None => steps.extend(attempt.answer.map(|_| contradiction(attempt))),
        }
    }
    match (turned_away.first(), &mut takers[..]) {
        (Some(other), [taker]) if Some(taker.call) <= other.end => {
            taker.end = [taker.end, taker.lapses, other.end].into_iter().flatten().min();
        }
        (Some(other), [] | [_]) => steps.push(contradiction(other)),
        _ => {}
    }
    steps.extend(takers);
}

fn is_same_kind(one: &Step, other: &Step) -> bool {
    match (one.verb, other.verb) {
        (Verb::Increment(one), Verb::Increment(other))
        | (Verb::IncrementUpTo(one, _), Verb::IncrementUpTo(other, _)) => (one < 0) == (other < 0),
        (one, other) => std::mem::discriminant(&one) == std::mem::discriminant(&other),
    }
}

fn contradiction(step: &Step) -> Step {
    Step { verb: Verb::Get, answer: Some(Answer::Contradiction), ..*step }
}
