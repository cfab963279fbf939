//! A connection's own state, and the commands that change it.

use super::about::REDIS_VERSION;
use super::transaction::Transaction;
use super::{
    Context, Facts, Handled, Refusal, SYNTAX, bad_subcommand, help, integer, is, lowercase, quoted,
    wrong_arity,
};
use crate::resp::{self, Protocol, Words};

/// The longest name of a client or of its library.
const MAX_NAME: usize = 1024;
const CLIENT_SUBCOMMANDS: &[&str] =
    &["id", "getname", "setname", "setinfo", "info", "capa", "no-evict", "no-touch", "help"];

/// What a client has said about itself.
#[derive(Debug, Default)]
pub struct Session {
    pub protocol: Protocol,
    /// Whether it has yet to give the password.
    pub stranger: bool,
    /// Whether the connection takes no more commands.
    pub ending: bool,
    /// What it has sent since `MULTI`.
    pub(super) transaction: Option<Transaction>,
    id: u32,
    name: String,
    library: String,
    library_version: String,
}

impl Session {
    pub fn new(id: u32, facts: &Facts) -> Self {
        Self { id, stranger: facts.password.is_some(), ..Self::default() }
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
        2 if context.server.facts.password.is_none() => {
            return Err("ERR AUTH <password> called without any password configured for the \
                        default user. Are you sure your configuration is correct?"
                .into());
        }
        2 => log_in(context, b"default", &words[1])?,
        3 => log_in(context, &words[1], &words[2])?,
        _ => return Err(SYNTAX),
    }
    context.ok()
}

fn log_in(context: &mut Context<'_>, user: &[u8], guess: &[u8]) -> Handled {
    let known =
        context.server.facts.password.as_ref().is_none_or(|password| password.matches(guess));
    if !known || user != b"default" {
        context.server.stats.failed_logins += 1;
        return Err("WRONGPASS invalid username-password pair or user is disabled.".into());
    }
    context.session.stranger = false;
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
    if context.session.stranger {
        return Err(
            "NOAUTH HELLO must be called with the client already authenticated, otherwise \
                    the HELLO <proto> AUTH <user> <pass> option can be used to authenticate the \
                    client and select the RESP protocol version at the same time"
                .into(),
        );
    }
    if let Some(name) = name {
        context.session.name = name;
    }
    context.session.protocol = protocol;
    greet(context)
}

fn greet(context: &mut Context<'_>) -> Handled {
    let id = context.session.id;
    context.answer(|out| {
        out.map(7);
        ["server", "hotshard", "version", REDIS_VERSION, "proto"].iter().for_each(|w| out.bulk(w));
        out.integer(out.protocol as u8);
        out.bulk("id");
        out.integer(id);
        ["mode", "standalone", "role", "master", "modules"].iter().for_each(|w| out.bulk(w));
        out.array(0);
    })
}

fn printable(word: &[u8], what: &str) -> Result<String, Refusal> {
    if !word.iter().all(u8::is_ascii_graphic) {
        return Err(
            format!("ERR {what} cannot contain spaces, newlines or special characters.").into()
        );
    }
    if word.len() > MAX_NAME {
        return Err(format!("ERR {what} cannot be longer than {MAX_NAME} bytes.").into());
    }
    Ok(String::from_utf8_lossy(word).into_owned())
}

/// `QUIT`
pub fn quit(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    context.session.ending = true;
    context.ok()
}

/// `RESET`
pub fn reset(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    *context.session = Session::new(context.session.id, context.server.facts);
    context.answer(|out| out.status("RESET"))
}

/// `SELECT 0`
pub fn select(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    match integer(&words[1])? {
        0 => context.ok(),
        _ => Err("ERR DB index is out of range".into()),
    }
}

/// `CLIENT subcommand...`
pub fn client(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let session = &mut *context.session;
    match (lowercase(&words[1]).as_str(), words.len()) {
        ("id", 2) => {
            let id = session.id;
            return context.answer(|out| out.integer(id));
        }
        ("getname", 2) => {
            let name = Some(session.name.clone().into_bytes()).filter(|name| !name.is_empty());
            return context.answer(|out| out.bulk_or_null(name.as_deref()));
        }
        ("info", 2) => {
            let Session { id, name, library, library_version, protocol, .. } = session;
            let line = format!(
                "id={id} name={name} db=0 user=default resp={} lib-name={library} \
                 lib-ver={library_version}\n",
                *protocol as u8
            );
            return context.answer(|out| out.text(&line));
        }
        ("help", 2) => return help(context, CLIENT_SUBCOMMANDS),
        ("setname", 3) => session.name = printable(&words[2], "Client names")?,
        ("setinfo", 4) => {
            let field = match lowercase(&words[2]).as_str() {
                "lib-name" => &mut session.library,
                "lib-ver" => &mut session.library_version,
                _ => return Err(format!("ERR Unrecognized option '{}'", quoted(&words[2])).into()),
            };
            *field = printable(&words[3], &quoted(&words[2]))?;
        }
        // These are about redirection and eviction, which never happen here.
        ("capa", 3..) => {}
        ("no-evict" | "no-touch", 3) if is(&words[2], "on") || is(&words[2], "off") => {}
        ("no-evict" | "no-touch", 3) => return Err(SYNTAX),
        _ => return Err(bad_subcommand(words, CLIENT_SUBCOMMANDS)),
    }
    context.ok()
}
