//! The commands with which clients and tools ask about what this server does not have. They get the
//! answers of a lone Valkey that does not use those things.

use super::{Context, Handled, SYNTAX, bad_subcommand, help, integer, is};
use crate::replies::View;
use crate::resp::Words;

#[derive(Clone, Copy)]
pub enum Answer {
    Ok,
    Zero,
    EmptyList,
    EmptyMap,
}

/// Subcommands, each with its answer and the most arguments that it takes.
type Probes = [(&'static str, Answer, usize)];
const ANY: usize = usize::MAX;

pub const MODULE: &Probes = &[("list", Answer::EmptyList, 0)];
pub const FUNCTION: &Probes = &[("list", Answer::EmptyList, 3)];
pub const PUBSUB: &Probes = &[("channels", Answer::EmptyList, 1), ("numpat", Answer::Zero, 0)];
pub const COMMANDLOG: &Probes =
    &[("get", Answer::EmptyList, 2), ("len", Answer::Zero, 1), ("reset", Answer::Ok, 1)];
pub const LATENCY: &Probes = &[
    ("latest", Answer::EmptyList, 0),
    ("history", Answer::EmptyList, 1),
    ("histogram", Answer::EmptyMap, ANY),
    ("reset", Answer::Zero, ANY),
];

pub fn answer(context: &mut Context<'_>, words: Words<'_>, probes: &Probes) -> Handled {
    let asked =
        probes.iter().find(|(name, _, most)| is(&words[1], name) && words.len() - 2 <= *most);
    let Some(&(_, answer, _)) = asked else {
        let known = Vec::from_iter(probes.iter().map(|probe| probe.0));
        return if is(&words[1], "help") {
            help(context, &known)
        } else {
            Err(bad_subcommand(words, &known))
        };
    };
    context.answer(|out| match answer {
        Answer::Ok => out.status("OK"),
        Answer::Zero => out.integer(0),
        Answer::EmptyList => out.array(0),
        Answer::EmptyMap => out.map(0),
    })
}

/// `ROLE`
pub fn role(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    context.answer(|out| {
        out.array(3);
        out.bulk("master");
        out.integer(0);
        out.array(0);
    })
}

/// `WAIT replicas timeout`. Each write that was acknowledged before it has one replica beside the first.
pub fn wait(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let replicas = integer(&words[1])?.clamp(0, 1);
    match integer(&words[2]).or(Err("ERR timeout is not an integer or out of range"))? {
        ..0 => Err("ERR timeout is negative".into()),
        _ => context.answer(|out| out.integer(replicas)),
    }
}

/// `MEMORY USAGE key [SAMPLES count]`
pub fn memory(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    match words.len() {
        2 if is(&words[1], "help") => help(context, &["usage"]),
        count if count == 2 || !is(&words[1], "usage") => Err(bad_subcommand(words, &["usage"])),
        3 => context.read_argument(words.only(2), View::Bytes(words[2].len())),
        5 if is(&words[3], "samples") && integer(&words[4])? >= 0 => {
            memory(context, words.before(3))
        }
        _ => Err(SYNTAX),
    }
}

/// `OBJECT ENCODING key` and `OBJECT FREQ key`
pub fn object(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    const KNOWN: &[&str] = &["encoding", "freq"];
    match words.len() {
        3 if is(&words[1], "encoding") => context.read_argument(words.only(2), View::Encoding),
        3 if is(&words[1], "freq") => Err("ERR An LFU maxmemory policy is not selected, access \
                                           frequency not tracked. `hotshard top` shows the hot keys"
            .into()),
        2 if is(&words[1], "help") => help(context, KNOWN),
        _ => Err(bad_subcommand(words, KNOWN)),
    }
}
