//! `CLIENT`: what clients say about themselves, and can learn of each other.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use hotshard_client::Moment;

use super::{
    Context, Handled, Refusal, SYNTAX, bad_subcommand, help, integer, is, lowercase, quoted,
};
use crate::acl::DEFAULT;
use crate::resp::{Protocol, Words};

/// The longest name of a client or of its library.
const MAX_NAME: usize = 1024;
const SUBCOMMANDS: &[&str] = &[
    "id", "getname", "setname", "setinfo", "info", "list", "capa", "no-evict", "no-touch",
    "getredir", "tracking", "reply", "help",
];

/// The open connections, by their ids.
pub type Roster = BTreeMap<u32, Client>;

pub struct Client {
    pub address: Option<SocketAddr>,
    /// The address of this host that it dialled.
    pub(super) local: Option<IpAddr>,
    since: Moment,
    pub(super) protocol: Protocol,
    pub name: String,
    pub(super) user: String,
    pub(super) library: String,
    library_version: String,
}

impl Client {
    pub fn new(address: Option<SocketAddr>, local: Option<IpAddr>, since: Moment) -> Self {
        let (protocol, name, library, library_version) = Default::default();
        Self {
            address,
            local,
            since,
            protocol,
            name,
            user: DEFAULT.into(),
            library,
            library_version,
        }
    }

    pub(super) fn forget_names(&mut self) {
        *self = Self::new(self.address, self.local, self.since);
    }

    fn line(&self, id: u32, now: Moment) -> String {
        let Self { name, user, library, library_version, .. } = self;
        let address = self.address.map_or("unix:0".into(), |address| address.to_string());
        let (age, resp) = ((now - self.since).as_secs(), self.protocol as u8);
        format!(
            "id={id} addr={address} name={name} age={age} flags=N db=0 sub=0 psub=0 user={user} \
             resp={resp} lib-name={library} lib-ver={library_version}\n"
        )
    }
}

impl Context<'_> {
    pub(super) fn client(&mut self) -> &mut Client {
        self.server.roster.get_mut(&self.session.id).expect("each connection is on the roster")
    }
}

pub fn printable(word: &[u8], what: &str) -> Result<String, Refusal> {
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

/// `CLIENT subcommand...`
pub fn client(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let own = context.session.id;
    match (lowercase(&words[1]).as_str(), words.len()) {
        ("id", 2) => return context.answer(|out| out.integer(own)),
        ("getname", 2) => {
            let name = Some(context.client().name.clone().into_bytes()).filter(|it| !it.is_empty());
            return context.answer(|out| out.bulk_or_null(name.as_deref()));
        }
        ("info", 2) => return list(context, |id| id == own),
        ("list", 2) => return list(context, |_| true),
        ("list", 4) if is(&words[2], "type") => return list(context, |_| is(&words[3], "normal")),
        ("list", 4..) if is(&words[2], "id") => {
            let mut ids = words.from(3).iter().map(integer).collect::<Result<Vec<_>, _>>()?;
            ids.sort_unstable();
            return list(context, |id| ids.binary_search(&id.into()).is_ok());
        }
        ("getredir", 2) => return context.answer(|out| out.integer(-1)),
        ("help", 2) => return help(context, SUBCOMMANDS),
        ("setname", 3) => context.client().name = printable(&words[2], "Client names")?,
        ("setinfo", 4) => {
            let field = match lowercase(&words[2]).as_str() {
                "lib-name" => &mut context.client().library,
                "lib-ver" => &mut context.client().library_version,
                _ => return Err(format!("ERR Unrecognized option '{}'", quoted(&words[2])).into()),
            };
            *field = printable(&words[3], &quoted(&words[2]))?;
        }
        // These are about redirection and eviction, which never happen here.
        ("capa", 3..) => {}
        ("no-evict" | "no-touch", 3) if is(&words[2], "on") || is(&words[2], "off") => {}
        ("no-evict" | "no-touch", 3) | ("list", _) => return Err(SYNTAX),
        ("tracking", 3) if is(&words[2], "off") => {}
        ("tracking", 3..) => {
            return Err("ERR this server tracks no keys for clients' caches".into());
        }
        ("reply", 3) if is(&words[2], "on") => {}
        ("reply", 3) => return Err("ERR this server replies to every command".into()),
        _ => return Err(bad_subcommand(words, SUBCOMMANDS)),
    }
    context.ok()
}

fn list(context: &mut Context<'_>, is_asked: impl Fn(u32) -> bool) -> Handled {
    let asked = context.server.roster.iter().filter(|(id, _)| is_asked(**id));
    let text: String = asked.map(|(id, client)| client.line(*id, context.now)).collect();
    context.answer(|out| out.text(&text))
}
