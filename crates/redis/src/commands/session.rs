//! A connection's own state, and the commands that change it.

use std::sync::Arc;

use super::about::REDIS_VERSION;
use super::clients::printable;
use super::transaction::Transaction;
use super::{Context, Facts, Handled, SYNTAX, integer, is, quoted, wrong_arity};
use crate::acl::{DEFAULT, User, Users};
use crate::resp::{self, Protocol, Words};

/// What a client has said about itself.
#[derive(Debug, Default)]
pub struct Session {
    pub protocol: Protocol,
    /// Nobody until it has given a password, unless it needs none.
    pub(super) user: Option<Arc<User>>,
    /// Whether the connection takes no more commands.
    pub ending: bool,
    /// What it has sent since `MULTI`.
    pub(super) transaction: Option<Transaction>,
    pub(super) id: u32,
}

impl Session {
    pub fn new(id: u32, facts: &Facts) -> Self {
        Self { id, user: facts.users.anonymous().cloned(), ..Self::default() }
    }

    #[inline]
    pub fn is_stranger(&self) -> bool {
        self.user.is_none()
    }

    /// Takes on its user's new rights, or ends if that user may no longer connect.
    pub fn follow(&mut self, users: &Users) {
        let Some(old) = &self.user else { return };
        let Some(new) = users.get(&old.name) else { return self.end() };
        if new.rights != old.rights {
            self.transaction.iter_mut().for_each(Transaction::doom);
        }
        self.user = Some(new.clone());
    }

    /// Takes no more commands, and drops those that wait for `EXEC`.
    pub fn end(&mut self) {
        (self.ending, self.transaction) = (true, None);
    }

    /// The bytes of the commands that wait for `EXEC`.
    pub fn queued_bytes(&self) -> usize {
        self.transaction.as_ref().map_or(0, Transaction::bytes)
    }
}

/// `PING [message]`
pub fn ping(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    match words.len() {
        1 => context.answer(|out| out.status("PONG")),
        2 => echo(context, words),
        _ => Err(wrong_arity("ping")),
    }
}

/// `ECHO message`
pub fn echo(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    context.answer(|out| out.bulk(&words[1]))
}

/// `AUTH [user] password`
pub fn auth(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    match words.len() {
        2 if context.server.facts.users.anonymous().is_some() => {
            return Err("ERR AUTH <password> called without any password configured for the \
                        default user. Are you sure your configuration is correct?"
                .into());
        }
        2 => log_in(context, DEFAULT.as_bytes(), &words[1])?,
        3 => log_in(context, &words[1], &words[2])?,
        _ => return Err(SYNTAX),
    }
    context.ok()
}

fn log_in(context: &mut Context<'_>, user: &[u8], guess: &[u8]) -> Handled {
    let Some(user) = context.server.facts.users.log_in(user, guess) else {
        context.server.stats.failed_logins += 1;
        return Err("WRONGPASS invalid username-password pair or user is disabled.".into());
    };
    (context.session.user, context.client().user) = (Some(user.clone()), user.name.clone());
    Ok(())
}

/// `HELLO [version [AUTH user password] [SETNAME name]]`
pub fn hello(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let mut arguments = words.from(1).iter();
    let protocol = match arguments.next().map(resp::integer) {
        None => context.session.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err("NOPROTO unsupported protocol version".into()),
        Some(None) => return Err("ERR Protocol version is not an integer or out of range".into()),
    };
    let (mut login, mut name) = (None, None);
    while let Some(option) = arguments.next() {
        match arguments.next() {
            Some(user) if is(option, "auth") && arguments.len() > 0 => {
                login = arguments.next().map(|password| (user, password));
            }
            Some(word) if is(option, "setname") => name = Some(printable(word, "Client names")?),
            _ => {
                return Err(format!("ERR Syntax error in HELLO option '{}'", quoted(option)).into());
            }
        }
    }
    if let Some((user, password)) = login {
        log_in(context, user, password)?;
    }
    if context.session.is_stranger() {
        return Err(
            "NOAUTH HELLO must be called with the client already authenticated, otherwise \
                    the HELLO <proto> AUTH <user> <pass> option can be used to authenticate the \
                    client and select the RESP protocol version at the same time"
                .into(),
        );
    }
    if let Some(name) = name {
        context.client().name = name;
    }
    (context.session.protocol, context.client().protocol) = (protocol, protocol);
    greet(context)
}

fn greet(context: &mut Context<'_>) -> Handled {
    let (id, mode) = (context.session.id, context.server.facts.mode());
    context.answer(|out| {
        out.map(7);
        ["server", "hotshard", "version", REDIS_VERSION, "proto"].iter().for_each(|w| out.bulk(w));
        out.integer(out.protocol as u8);
        out.bulk("id");
        out.integer(id);
        ["mode", mode, "role", "master", "modules"].iter().for_each(|w| out.bulk(w));
        out.array(0);
    })
}

/// `QUIT`
pub fn quit(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    context.session.ending = true;
    context.ok()
}

/// `RESET`
pub fn reset(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    *context.session = Session::new(context.session.id, context.server.facts);
    context.client().forget_names();
    context.answer(|out| out.status("RESET"))
}

/// `SELECT 0`
pub fn select(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    match integer(&words[1])? {
        0 => context.ok(),
        _ => Err("ERR DB index is out of range".into()),
    }
}
