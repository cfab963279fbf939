//! `SLOWLOG`

use super::{Context, Handled, bad_subcommand, help, integer, lowercase};
use crate::resp::Words;

const SUBCOMMANDS: &[&str] = &["get", "len", "reset", "help"];
const USUAL_COUNT: usize = 10;

pub fn slow_log(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    match (lowercase(&words[1]).as_str(), words.len()) {
        ("get", 2) => get(context, USUAL_COUNT),
        ("get", 3) => match integer(&words[2]) {
            Ok(count @ -1..) => get(context, usize::try_from(count).unwrap_or(usize::MAX)),
            _ => Err("ERR count should be greater than or equal to -1".into()),
        },
        ("len", 2) => {
            let count = context.server.slow_log.entries.len();
            context.answer(|out| out.integer(count))
        }
        ("reset", 2) => {
            context.server.slow_log.entries.clear();
            context.ok()
        }
        ("help", 2) => help(context, SUBCOMMANDS),
        _ => Err(bad_subcommand(words, SUBCOMMANDS)),
    }
}

fn get(context: &mut Context<'_>, count: usize) -> Handled {
    let entries = std::mem::take(&mut context.server.slow_log.entries);
    context.reply(|out| {
        out.array(entries.len().min(count));
        for entry in entries.iter().take(count) {
            let words = entry.words();
            out.array(6);
            out.integer(entry.id);
            out.integer(entry.wall.0 / 1000);
            out.integer(entry.took.as_micros());
            out.array(words.len());
            words.iter().for_each(|word| out.bulk(word));
            out.bulk(entry.address.map_or("unix:0".into(), |it| it.to_string()));
            out.bulk(&entry.name);
        }
    });
    context.server.slow_log.entries = entries;
    Ok(())
}
