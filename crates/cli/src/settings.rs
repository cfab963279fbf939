//! Settings files. A file's keys are the subcommand's flags, so each setting is defined only once.

use std::ffi::OsString;
use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use bytesize::ByteSize;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use toml::{Table, Value};

/// The id of the argument that names the file.
const CONFIG: &str = "config";

/// Puts the flags from any `--config` file before those that were typed. A setting that was
/// also typed, or that conflicts with a typed flag, is left out.
pub fn expand(command: Command, mut arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    let Ok(matches) = command.clone().ignore_errors(true).try_get_matches_from(&arguments) else {
        return Ok(arguments);
    };
    if let Some((name, matches)) = matches.subcommand()
        && let Ok(Some(path)) = matches.try_get_one::<PathBuf>(CONFIG)
        && let Some(subcommand) = command.find_subcommand(name)
    {
        let flags = read(path, subcommand, matches).with_context(|| path.display().to_string())?;
        arguments.splice(2..2, flags);
    }
    Ok(arguments)
}

fn read(path: &Path, command: &Command, typed: &ArgMatches) -> Result<Vec<OsString>> {
    let text = fs::read_to_string(path)?;
    // The parser's own message quotes the line, which could hold a misplaced secret.
    let table: Table = text.parse().map_err(|error: toml::de::Error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        anyhow!("line {}: {}", before.split(|&byte| byte == b'\n').count(), error.message())
    })?;
    let mut flags = Vec::new();
    for (key, value) in &table {
        let long = key.replace('_', "-");
        let mut known = command.get_arguments().filter(|argument| argument.get_id() != CONFIG);
        let Some(argument) = known.find(|argument| argument.get_long() == Some(&long)) else {
            bail!("{key:?} is not a setting; `hotshard {} --help` lists them", command.get_name());
        };
        if is_overridden(argument, command, typed) {
            continue;
        }
        match (argument.get_action().takes_values(), value) {
            // Such a flag is given once for each item, since those may have commas.
            (true, Value::Array(items))
                if argument.get_value_delimiter().is_none()
                    && matches!(argument.get_action(), clap::ArgAction::Append) =>
            {
                for item in items {
                    let text =
                        flag_text(item).with_context(|| format!("{key} has the wrong type"))?;
                    flags.push(format!("--{long}={text}").into());
                }
            }
            (true, value) => {
                let text = flag_text(value).with_context(|| format!("{key} has the wrong type"))?;
                flags.push(format!("--{long}={text}").into());
            }
            (false, Value::Boolean(on)) => flags.extend(on.then(|| format!("--{long}").into())),
            (false, _) => bail!("{key} must be true or false"),
        }
    }
    Ok(flags)
}

fn is_overridden(setting: &Arg, command: &Command, typed: &ArgMatches) -> bool {
    let excludes = |one, other: &Arg| command.get_arg_conflicts_with(one).contains(&other);
    command.get_arguments().any(|flag| {
        (flag == setting || excludes(flag, setting) || excludes(setting, flag))
            && typed.value_source(flag.get_id().as_str()) == Some(ValueSource::CommandLine)
    })
}

fn flag_text(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Integer(number) => Some(number.to_string()),
        Value::Array(items) => {
            Some(items.iter().map(flag_text).collect::<Option<Vec<_>>>()?.join(","))
        }
        _ => None,
    }
}

/// Parses a size such as `2GiB`, `500MB` or `4096`.
pub fn bytes(text: &str) -> Result<u64, &'static str> {
    text.parse().map(|ByteSize(bytes)| bytes).map_err(|_| "expected a size such as 512MiB or 2GiB")
}

pub fn part(text: &str) -> Result<(NonZeroU32, NonZeroU32), &'static str> {
    let parse = |(part, parts): (&str, &str)| Some((part.parse().ok()?, parts.parse().ok()?));
    let part = text.split_once('/').and_then(parse).filter(|(part, parts)| part <= parts);
    part.ok_or("expected a part such as 2/3, counted from 1")
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn a_typed_list_replaces_that_of_the_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "data = 'd'\nprefix = ['a', 'b']").unwrap();
        for (typed, expected) in [("--prefix=c", &["c"][..]), ("--data=e", &["a", "b"])] {
            let line = ["hotshard", "ledger", typed, "--config", file.path().to_str().unwrap()];
            let line = expand(crate::Command::command(), line.map(OsString::from).into()).unwrap();
            let matches = crate::Command::command().try_get_matches_from(line).unwrap();
            let prefixes = matches.subcommand().unwrap().1.get_many::<String>("prefix").unwrap();
            assert_eq!(Vec::from_iter(prefixes), expected);
        }
    }
}
