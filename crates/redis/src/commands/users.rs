//! Holds each command to its user's rights, and `ACL`.

use super::table::{Access, Command};
use super::{Context, Handled, bad_subcommand, help, is, lowercase};
use crate::acl::Need;
use crate::resp::Words;

const SUBCOMMANDS: &[&str] = &["whoami", "users", "help"];
/// The writes that show no value. Any other needs the right to read its key too.
const BLIND: &[&str] = &[
    "set",
    "setex",
    "psetex",
    "setnx",
    "mset",
    "del",
    "unlink",
    "expire",
    "pexpire",
    "expireat",
    "pexpireat",
    "persist",
    "hset",
    "hmset",
    "hsetnx",
    "hsetex",
    "hdel",
    "hexpire",
    "hpexpire",
    "hexpireat",
    "hpexpireat",
    "hpersist",
    "sadd",
    "srem",
];

impl Context<'_> {
    /// Refuses a command that the connection's user may not run.
    #[inline]
    pub(super) fn authorize(&mut self, command: &Command, words: Words<'_>) -> Handled {
        let user = match &self.session.user {
            _ if command.access == Access::Anyone => return Ok(()),
            None => return Err("NOAUTH Authentication required.".into()),
            Some(user) if user.rights.is_unbounded() => return Ok(()),
            Some(user) => user,
        };
        if let Some(name) = user.rights.forbidden(command.name, words.iter().nth(1)) {
            self.server.stats.denied += 1;
            return Err(format!(
                "NOPERM User {} has no permissions to run the '{name}' command",
                user.name
            )
            .into());
        }
        let write = command.access == Access::Write;
        let asks =
            command.name == "set" && words.from(3).iter().any(|it| is(it, "get") || is(it, "ifeq"));
        let need = Need { read: !write || asks || !BLIND.contains(&command.name), write };
        command.keys(words).try_for_each(|key| self.authorize_key(key, need))
    }

    pub(super) fn authorize_key(&mut self, key: &[u8], need: Need) -> Handled {
        if self.session.user.as_ref().is_some_and(|user| user.rights.allows(key, need)) {
            return Ok(());
        }
        self.server.stats.denied += 1;
        Err("NOPERM No permissions to access a key".into())
    }
}

/// `ACL WHOAMI` and `ACL USERS`
pub fn acl(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let users = &context.server.facts.users;
    match (lowercase(&words[1]).as_str(), words.len()) {
        ("whoami", 2) => {
            let name = context.client().user.clone();
            context.answer(|out| out.bulk(name))
        }
        ("users", 2) => context.answer(|out| {
            out.array(users.names().len());
            users.names().for_each(|name| out.bulk(name));
        }),
        ("help", 2) => help(context, SUBCOMMANDS),
        _ => Err(bad_subcommand(words, SUBCOMMANDS)),
    }
}

#[cfg(test)]
mod tests {
    use super::super::table::COMMANDS;
    use crate::acl::Rights;

    #[test]
    fn every_command_is_in_a_category() {
        for command in COMMANDS {
            assert_eq!(Rights::all().forbidden(command.name, Some(b"help")), None);
        }
    }
}
