//! Every command, with what dispatch and `COMMAND` need to know of it.

use super::{
    Context, Handled, Time, about, clients, cluster, field_expiry, hashes, probes, reads, session,
    sets, slow_log, transaction, users, writes,
};
use crate::replies::{HashView, SetView, Shape, View};
use crate::resp::Words;

type Handler = fn(&mut Context<'_>, Words<'_>) -> Handled;

pub struct Command {
    pub name: &'static str,
    code: u128,
    /// The number of words with the name. If negative, at least that many.
    pub arity: i8,
    pub access: Access,
    pub keys: Keys,
    pub run: Handler,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    /// It touches no data.
    Connection,
    /// It is allowed before authentication.
    Anyone,
}

/// Which words are keys, as `COMMAND` gives it: `last` is -1 for the last word.
#[derive(Clone, Copy)]
pub struct Keys {
    pub first: usize,
    pub last: i8,
    pub step: usize,
}

const NONE: Keys = Keys { first: 0, last: 0, step: 0 };
const ONE: Keys = Keys { first: 1, last: 1, step: 1 };
const ALL: Keys = Keys { first: 1, last: -1, step: 1 };
const PAIRS: Keys = Keys { first: 1, last: -1, step: 2 };
const AFTER_ONE: Keys = Keys { first: 2, last: -1, step: 1 };

const fn row(name: &'static str, arity: i8, access: Access, keys: Keys, run: Handler) -> Command {
    Command { name, code: code(name.as_bytes()), arity, access, keys, run }
}

/// The commands, those of an auction first.
pub static COMMANDS: &[Command] = {
    use Access::{Anyone, Connection, Read, Write};
    &[
        row("get", 2, Read, ONE, |c, w| c.read(w.from(1), View::Value)),
        row("mget", -2, Read, ALL, |c, w| c.read(w.from(1), View::Values)),
        row("hmget", -3, Read, ONE, hashes::get_many),
        row("hget", 3, Read, ONE, |c, w| hashes::read(c, w, HashView::Field(w[2].into()))),
        row("hgetall", 2, Read, ONE, |c, w| hashes::read(c, w, HashView::All)),
        row("set", -3, Write, ONE, writes::set),
        row("incrby", 3, Write, ONE, writes::increment_by),
        row("hs.mget", -3, Read, AFTER_ONE, reads::get_within),
        row("hs.spend", 4, Write, ONE, writes::spend),
        row("hs.incrby", -4, Write, ONE, writes::increment_once),
        row("hs.hspend", -5, Write, ONE, hashes::spend),
        row("sismember", 3, Read, ONE, |c, w| sets::read(c, w, SetView::Has(w[2].into()))),
        row("smismember", -3, Read, ONE, sets::has_each),
        row("smembers", 2, Read, ONE, |c, w| sets::read(c, w, SetView::All)),
        row("cl.throttle", -5, Write, ONE, writes::throttle),
        row("incr", 2, Write, ONE, |c, w| writes::increment(c, w, 1)),
        row("decr", 2, Write, ONE, |c, w| writes::increment(c, w, -1)),
        row("decrby", 3, Write, ONE, writes::decrement_by),
        row("incrbyfloat", 3, Write, ONE, writes::increment_float),
        row("hset", -4, Write, ONE, |c, w| hashes::set(c, w, Shape::Number)),
        row("hmset", -4, Write, ONE, |c, w| hashes::set(c, w, Shape::Ok)),
        row("hsetnx", 4, Write, ONE, hashes::set_if_absent),
        row("hincrby", 4, Write, ONE, hashes::increment),
        row("hdel", -3, Write, ONE, hashes::delete),
        row("hkeys", 2, Read, ONE, |c, w| hashes::read(c, w, HashView::Names)),
        row("hvals", 2, Read, ONE, |c, w| hashes::read(c, w, HashView::Values)),
        row("hlen", 2, Read, ONE, |c, w| hashes::read(c, w, HashView::Count)),
        row("hexists", 3, Read, ONE, |c, w| hashes::read(c, w, HashView::HasField(w[2].into()))),
        row("hstrlen", 3, Read, ONE, |c, w| hashes::read(c, w, HashView::FieldLength(w[2].into()))),
        row("hincrbyfloat", 4, Write, ONE, hashes::increment_float),
        row("hscan", -3, Read, ONE, reads::scan_fields),
        row("hsetex", -6, Write, ONE, field_expiry::set),
        row("hgetex", -5, Write, ONE, field_expiry::get),
        row("hgetdel", -5, Write, ONE, field_expiry::take),
        row("hexpire", -6, Write, ONE, |c, w| field_expiry::expire(c, w, Time::SECONDS)),
        row("hpexpire", -6, Write, ONE, |c, w| field_expiry::expire(c, w, Time::MILLIS)),
        row("hexpireat", -6, Write, ONE, |c, w| field_expiry::expire(c, w, Time::AT_SECONDS)),
        row("hpexpireat", -6, Write, ONE, |c, w| field_expiry::expire(c, w, Time::AT_MILLIS)),
        row("hpersist", -5, Write, ONE, field_expiry::persist),
        row("httl", -5, Read, ONE, |c, w| field_expiry::times(c, w, Time::SECONDS)),
        row("hpttl", -5, Read, ONE, |c, w| field_expiry::times(c, w, Time::MILLIS)),
        row("hexpiretime", -5, Read, ONE, |c, w| field_expiry::times(c, w, Time::AT_SECONDS)),
        row("hpexpiretime", -5, Read, ONE, |c, w| field_expiry::times(c, w, Time::AT_MILLIS)),
        row("sadd", -3, Write, ONE, sets::add),
        row("srem", -3, Write, ONE, sets::remove),
        row("scard", 2, Read, ONE, |c, w| sets::read(c, w, SetView::Count)),
        row("sscan", -3, Read, ONE, reads::scan_members),
        row("getset", 3, Write, ONE, writes::swap),
        row("setnx", 3, Write, ONE, writes::set_if_absent),
        row("setex", 4, Write, ONE, |c, w| writes::set_expiring(c, w, Time::SECONDS)),
        row("psetex", 4, Write, ONE, |c, w| writes::set_expiring(c, w, Time::MILLIS)),
        row("mset", -3, Write, PAIRS, writes::set_many),
        row("getdel", 2, Write, ONE, writes::take),
        row("getex", -2, Write, ONE, writes::get_and_expire),
        row("delifeq", 3, Write, ONE, writes::delete_if_equal),
        row("del", -2, Write, ALL, writes::delete),
        row("unlink", -2, Write, ALL, writes::delete),
        row("expire", -3, Write, ONE, |c, w| writes::expire(c, w, Time::SECONDS)),
        row("pexpire", -3, Write, ONE, |c, w| writes::expire(c, w, Time::MILLIS)),
        row("expireat", -3, Write, ONE, |c, w| writes::expire(c, w, Time::AT_SECONDS)),
        row("pexpireat", -3, Write, ONE, |c, w| writes::expire(c, w, Time::AT_MILLIS)),
        row("persist", 2, Write, ONE, writes::persist),
        row("exists", -2, Read, ALL, |c, w| c.read(w.from(1), View::Existing)),
        row("touch", -2, Read, ALL, |c, w| c.read(w.from(1), View::Existing)),
        row("strlen", 2, Read, ONE, |c, w| c.read(w.from(1), View::Length)),
        row("type", 2, Read, ONE, |c, w| c.read(w.from(1), View::Type)),
        row("ttl", 2, Read, ONE, |c, w| c.read(w.from(1), View::Expiry(Time::SECONDS))),
        row("pttl", 2, Read, ONE, |c, w| c.read(w.from(1), View::Expiry(Time::MILLIS))),
        row("expiretime", 2, Read, ONE, |c, w| c.read(w.from(1), View::Expiry(Time::AT_SECONDS))),
        row("pexpiretime", 2, Read, ONE, |c, w| c.read(w.from(1), View::Expiry(Time::AT_MILLIS))),
        row("scan", -2, Read, NONE, reads::scan),
        row("dbsize", 1, Read, NONE, reads::size),
        row("ping", -1, Connection, NONE, session::ping),
        row("echo", 2, Connection, NONE, session::echo),
        row("time", 1, Connection, NONE, about::time),
        row("hello", -1, Anyone, NONE, session::hello),
        row("auth", -2, Anyone, NONE, session::auth),
        row("quit", -1, Anyone, NONE, session::quit),
        row("reset", 1, Anyone, NONE, session::reset),
        row("select", 2, Connection, NONE, session::select),
        row("client", -2, Connection, NONE, clients::client),
        row("multi", 1, Connection, NONE, transaction::multi),
        row("exec", 1, Connection, NONE, transaction::exec),
        row("discard", 1, Connection, NONE, transaction::discard),
        row("command", -1, Connection, NONE, about::command),
        row("config", -2, Connection, NONE, about::config),
        row("info", -1, Connection, NONE, about::info),
        row("readonly", 1, Connection, NONE, |c, _| c.ok()),
        row("readwrite", 1, Connection, NONE, |c, _| c.ok()),
        row("unwatch", 1, Connection, NONE, |c, _| c.ok()),
        row("asking", 1, Connection, NONE, cluster::asking),
        row("role", 1, Connection, NONE, probes::role),
        row("wait", 3, Connection, NONE, probes::wait),
        row("memory", -2, Read, NONE, probes::memory),
        row("object", -2, Read, NONE, probes::object),
        row("acl", -2, Connection, NONE, users::acl),
        row("cluster", -2, Connection, NONE, cluster::cluster),
        row("commandlog", -2, Connection, NONE, |c, w| probes::answer(c, w, probes::COMMANDLOG)),
        row("function", -2, Connection, NONE, |c, w| probes::answer(c, w, probes::FUNCTION)),
        row("latency", -2, Connection, NONE, |c, w| probes::answer(c, w, probes::LATENCY)),
        row("module", -2, Connection, NONE, |c, w| probes::answer(c, w, probes::MODULE)),
        row("pubsub", -2, Connection, NONE, |c, w| probes::answer(c, w, probes::PUBSUB)),
        row("slowlog", -2, Connection, NONE, slow_log::slow_log),
    ]
};

pub fn find(name: &[u8]) -> Option<&'static Command> {
    let code = code(name);
    COMMANDS.iter().find(|command| command.code == code)
}

/// A number that only this name has, in any case, unless it is longer than every command's.
const fn code(name: &[u8]) -> u128 {
    let (mut code, mut at) = (1, 0);
    while at < name.len() && name.len() < size_of::<u128>() {
        code = code << 8 | name[at].to_ascii_lowercase() as u128;
        at += 1;
    }
    code
}

impl Command {
    /// Whether it can have this many words.
    pub fn takes(&self, words: usize) -> bool {
        let least = usize::from(self.arity.unsigned_abs());
        words == least || (self.arity < 0 && words > least)
    }

    /// The keys among `words`, whose number it takes.
    pub fn keys<'a>(&self, words: Words<'a>) -> impl ExactSizeIterator<Item = &'a [u8]> + use<'a> {
        let Keys { first, last, step } = self.keys;
        let most = usize::try_from(last).unwrap_or(usize::MAX);
        words.from(first).iter().step_by(step.max(1)).take(most)
    }
}
