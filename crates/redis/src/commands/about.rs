//! The commands with which clients learn what kind of server this is.

use std::fmt::Write;
use std::time::{Duration, SystemTime};

use hotshard_client::{Glob, Job, Moment};

use super::table::{self, Access, COMMANDS, Command};
use super::{Context, Handled, Roster, bad_subcommand, help, is, lowercase};
use crate::acl::Users;
use crate::census::Census;
use crate::replies::{Shape, with_keys};
use crate::resp::{Encoder, Words};
use crate::slow_log::{MOST_ENTRIES, SlowLog};
use crate::standbys::Endpoint;
use crate::stats::Stats;

/// The release of Redis whose behaviour clients should expect. Valkey reports the same.
pub const REDIS_VERSION: &str = "7.2.4";

const COMMAND_SUBCOMMANDS: &[&str] = &["count", "list", "info", "docs", "getkeys", "help"];
const CONFIG_SUBCOMMANDS: &[&str] = &["get", "help"];
/// The settings that tools ask for, and that have a true answer here.
const SETTINGS: [(&str, &str); 8] = [
    ("save", ""),
    ("appendonly", "no"),
    ("databases", "1"),
    ("maxmemory", "0"),
    ("maxmemory-policy", "noeviction"),
    ("timeout", "0"),
    ("notify-keyspace-events", ""),
    ("latency-monitor-threshold", "0"),
];

/// Many clients send a plain `INFO` whenever they connect, and a count asks every shard. So that form
/// waits at most this long for a new count, if there is an earlier one to give.
const COUNT_WAIT: Duration = Duration::from_millis(250);

/// What a command can learn of the server.
pub struct Server<'a> {
    pub facts: &'a Facts,
    pub stats: &'a mut Stats,
    pub census: &'a Census,
    pub roster: &'a mut Roster,
    pub slow_log: &'a mut SlowLog,
    /// The bytes that the node holds.
    pub memory: &'a dyn Fn() -> u64,
    pub standbys: &'a dyn Fn() -> Vec<Endpoint>,
}

/// How the server is set up.
pub struct Facts {
    pub users: Users,
    pub port: u16,
    pub max_clients: usize,
    pub started: Moment,
    pub emulates_cluster: bool,
    pub advertised: Option<Endpoint>,
}

impl Facts {
    pub(super) fn mode(&self) -> &'static str {
        if self.emulates_cluster { "cluster" } else { "standalone" }
    }
}

/// `INFO [section...]`
pub fn info(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let asked = |name: &str| words.from(1).iter().any(|word| is(word, name));
    let by_name = ["keyspace", "all", "everything"].into_iter().any(asked);
    let all = words.len() == 1 || ["all", "default", "everything"].into_iter().any(asked);
    let chosen = sections(context).into_iter().filter(|(name, _)| all || asked(name));
    let texts = chosen.map(|(name, fields)| {
        fields.iter().fold(format!("# {name}\r\n"), |mut text, (field, value)| {
            _ = write!(text, "{field}:{value}\r\n");
            text
        })
    });
    let text = texts.collect::<Vec<_>>().join("\r\n");
    if !all && !by_name {
        return context.answer(|out| out.text(&text));
    }
    let Context { server: Server { census, .. }, now, deadlines, .. } = context;
    if let Some(keys) = census.recent(*now).filter(|_| !by_name) {
        return context.answer(|out| out.text(&with_keys(&text, keys)));
    }
    let (earlier, soon) = (census.keys, deadlines.read.min(*now + COUNT_WAIT));
    let deadline = if by_name || earlier.is_none() { deadlines.read } else { soon };
    context.schedule.scan_or_count(Job::Count, deadline);
    let without_count = match earlier {
        _ if by_name => None,
        Some(keys) => Some(with_keys(&text, keys)),
        // An empty section would say that there are no keys.
        None => Some(text.trim_end_matches("\r\n# Keyspace\r\n").to_owned()),
    };
    context.expect(Shape::Info(text, without_count), 1);
    Ok(())
}

/// `TIME`
pub fn time(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    context.answer(|out| {
        out.array(2);
        out.bulk(since_1970.as_secs().to_string());
        out.bulk(since_1970.subsec_micros().to_string());
    })
}

fn sections(context: &Context<'_>) -> [(&'static str, Vec<(&'static str, String)>); 8] {
    let (facts, stats) = (context.server.facts, &*context.server.stats);
    let memory = (context.server.memory)() + stats.buffered_bytes;
    let server = vec![
        ("redis_version", REDIS_VERSION.into()),
        ("server_name", "hotshard".into()),
        ("hotshard_version", env!("CARGO_PKG_VERSION").into()),
        ("redis_mode", facts.mode().into()),
        ("server_mode", facts.mode().into()),
        ("arch_bits", usize::BITS.to_string()),
        ("process_id", std::process::id().to_string()),
        ("tcp_port", facts.port.to_string()),
        ("uptime_in_seconds", (hotshard_client::moment() - facts.started).as_secs().to_string()),
    ];
    let clients = vec![
        ("connected_clients", stats.clients.to_string()),
        ("blocked_clients", "0".into()),
        ("maxclients", facts.max_clients.to_string()),
    ];
    let memory = vec![
        ("used_memory", memory.to_string()),
        ("used_memory_human", format!("{:.2}M", memory as f64 / f64::from(1 << 20))),
        ("maxmemory", "0".into()),
        ("mem_clients_normal", stats.buffered_bytes.to_string()),
        ("maxmemory_policy", "noeviction".into()),
    ];
    let counts = vec![
        ("total_connections_received", stats.accepted.to_string()),
        ("total_commands_processed", stats.commands.to_string()),
        ("total_net_input_bytes", stats.bytes_in.to_string()),
        ("total_net_output_bytes", stats.bytes_out.to_string()),
        ("rejected_connections", stats.rejected.to_string()),
        ("evicted_clients", stats.dropped.to_string()),
        ("total_error_replies", stats.errors.to_string()),
        ("acl_access_denied_auth", stats.failed_logins.to_string()),
    ];
    let idle = ["loading", "rdb_bgsave_in_progress", "aof_enabled", "aof_rewrite_in_progress"];
    [
        ("Server", server),
        ("Clients", clients),
        ("Memory", memory),
        ("Persistence", idle.map(|name| (name, "0".into())).into()),
        ("Stats", counts),
        ("Replication", vec![("role", "master".into()), ("connected_slaves", "0".into())]),
        ("Cluster", vec![("cluster_enabled", u8::from(facts.emulates_cluster).to_string())]),
        // The count is added when it is known.
        ("Keyspace", Vec::new()),
    ]
}

/// `CONFIG GET pattern...`
pub fn config(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let max_clients = context.server.facts.max_clients.to_string();
    let cluster = if context.server.facts.emulates_cluster { "yes" } else { "no" };
    let (slow, kept) =
        (context.server.slow_log.threshold.as_micros().to_string(), MOST_ENTRIES.to_string());
    let own = [
        ("maxclients", &max_clients[..]),
        ("cluster-enabled", cluster),
        ("slowlog-log-slower-than", &slow),
        ("slowlog-max-len", &kept),
    ];
    let settings = [&SETTINGS[..], &own].concat();
    match (lowercase(&words[1]).as_str(), words.len()) {
        ("get", 3..) => context.answer(|out| {
            let longest = settings.iter().map(|(name, _)| name.len()).max().unwrap_or_default();
            let compile = |pattern| Glob::new(lowercase(pattern).as_bytes(), longest);
            let globs = Vec::from_iter(words.from(2).iter().filter_map(compile));
            let asked =
                |(name, _): &&(&str, &str)| globs.iter().any(|it| it.matches(name.as_bytes()));
            out.map(settings.iter().filter(asked).count());
            for (name, value) in settings.iter().filter(asked) {
                out.bulk(name);
                out.bulk(value);
            }
        }),
        ("help", 2) => help(context, CONFIG_SUBCOMMANDS),
        _ => Err(bad_subcommand(words, CONFIG_SUBCOMMANDS)),
    }
}

/// `COMMAND [subcommand...]`
pub fn command(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let subcommand = words.iter().nth(1).map_or("info".into(), lowercase);
    let named = || -> Vec<_> {
        match words.len() {
            ..=2 => COMMANDS.iter().map(Some).collect(),
            _ => words.from(2).iter().map(table::find).collect(),
        }
    };
    match (subcommand.as_str(), words.len()) {
        ("count", 2) => context.answer(|out| out.integer(COMMANDS.len())),
        ("list", 2) => context.answer(|out| {
            out.array(COMMANDS.len());
            COMMANDS.iter().for_each(|command| out.bulk(command.name));
        }),
        ("info", _) => context.answer(|out| {
            let named = named();
            out.array(named.len());
            for command in named {
                match command {
                    Some(command) => describe(command, out),
                    None => out.null(),
                }
            }
        }),
        // On an error, `redis-cli` uses the help that it was built with. On a reply it would not.
        ("docs", _) => Err("ERR this server has no help texts".into()),
        ("getkeys", 3..) => keys_of(context, words.from(2)),
        ("help", 2) => help(context, COMMAND_SUBCOMMANDS),
        _ => Err(bad_subcommand(words, COMMAND_SUBCOMMANDS)),
    }
}

fn describe(command: &Command, out: &mut Encoder<'_>) {
    let (flag, category) = match command.access {
        Access::Read => ("readonly", "@read"),
        Access::Write => ("write", "@write"),
        Access::Connection => ("fast", "@connection"),
        Access::Anyone => ("no_auth", "@connection"),
    };
    out.array(10);
    out.bulk(command.name);
    out.integer(command.arity);
    out.set(1);
    out.status(flag);
    out.integer(command.keys.first);
    out.integer(command.keys.last);
    out.integer(command.keys.step);
    out.set(1);
    out.status(category);
    // No tips, key specifications or subcommands.
    (0..3).for_each(|_| out.set(0));
}

fn keys_of(context: &mut Context<'_>, words: Words<'_>) -> Handled {
    let command = table::find(&words[0]).ok_or("ERR Invalid command specified")?;
    if command.keys.step == 0 {
        return Err("ERR The command has no key arguments".into());
    }
    if !command.takes(words.len()) {
        return Err("ERR Invalid number of arguments specified for command".into());
    }
    context.answer(|out| {
        out.array(command.keys(words).len());
        command.keys(words).for_each(|key| out.bulk(key));
    })
}
