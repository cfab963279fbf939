//! Pipelines with many commands for each key.
//!
//! The history takes a pipeline's commands for concurrent, so it cannot tell whether they kept their order.
//! Every value is written once and every write returns the one before, so the replies themselves show that.

use std::collections::HashMap;

use fastrand::Rng;
use hotshard_history::{Action, Reply};

use super::recorder::{Recorder, Request};

pub fn play(recorder: &mut Recorder, requests: &[Request], rng: &mut Rng) {
    let replies = recorder.trickle(requests, rng);
    let mut by_key = HashMap::<_, Vec<_>>::new();
    for ((key, action), (reply, _)) in requests.iter().zip(&replies) {
        by_key.entry(key).or_default().push((action, reply));
    }
    for (key, steps) in by_key.into_iter().filter(|(_, steps)| !is_in_order(steps)) {
        let steps = Vec::from_iter(steps.iter().map(|(action, it)| format!("{action} -> {it}")));
        recorder
            .complain(format_args!("ran a pipeline on {key} out of order: {}", steps.join("; ")));
    }
}

/// Whether no value is seen before the step that writes it, or after one that shows it gone.
fn is_in_order(steps: &[(&Action, &Reply)]) -> bool {
    let mut held = Vec::new();
    for (action, reply) in steps {
        let Reply::Value(seen) = reply else { continue };
        held.push(seen.as_ref());
        match action {
            Action::Put { value, .. } if held.contains(&Some(value)) => return false,
            Action::Put { value, .. } => held.push(Some(value)),
            Action::Delete { .. } => held.push(None),
            _ => {}
        }
    }
    held.dedup();
    held.retain(Option::is_some);
    held.sort_unstable();
    held.is_sorted_by(|one, next| one < next)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_seen_neither_early_nor_again() {
        let (get, put) = (&Action::Get, &Action::put("b"));
        let delete = &Action::Delete { return_old: true };
        let [a, b, none] = &[Some("a"), Some("b"), None].map(|it| Reply::Value(it.map(Vec::from)));
        assert!(is_in_order(&[
            (get, none),
            (get, a),
            (put, a),
            (get, b),
            (delete, b),
            (get, none)
        ]));
        assert!(!is_in_order(&[(get, a), (get, b), (get, a)]));
        assert!(!is_in_order(&[(put, a), (get, a)]));
        assert!(!is_in_order(&[(get, b), (put, none)]));
        assert!(!is_in_order(&[(delete, a), (get, a)]));
    }
}
