//! Random commands, many of them wrong, whose replies do not depend on when they run.

use fastrand::Rng;

pub type Words = Vec<Vec<u8>>;

/// Each word after the name is a kind of argument, as [`argument`] draws it. A `*` repeats it up
/// to three times, or leaves it out.
pub const FORMS: &[&str] = &[
    "GET key",
    "MGET key key*",
    "SET key value",
    "SET key number",
    "SET key value set-option*",
    "SET key value set-option*",
    "SET key number set-option*",
    "SETNX key value",
    "SETEX key seconds value",
    "PSETEX key millis value",
    "MSET key value pair*",
    "GETDEL key",
    "DEL key key*",
    "UNLINK key",
    "EXISTS key key*",
    "STRLEN key",
    "INCR key",
    "DECR key",
    "INCRBY key number",
    "DECRBY key number",
    "EXPIRE key seconds guard*",
    "PEXPIRE key millis guard*",
    "EXPIREAT key at-seconds guard*",
    "PEXPIREAT key at-millis guard*",
    "TTL key",
    "PTTL key",
    "EXPIRETIME key",
    "PEXPIRETIME key",
    "PERSIST key",
    "TYPE key",
    "GETEX key getex-option*",
    "DELIFEQ key value",
    "INCRBYFLOAT key fraction",
    "HSET key field value field-pair*",
    "HSET key field number",
    "HMSET key field value",
    "HSETNX key field value",
    "HINCRBY key field number",
    "HDEL key field field*",
    "HGET key field",
    "HMGET key field field*",
    "HGETALL key",
    "HKEYS key",
    "HVALS key",
    "HLEN key",
    "HEXISTS key field",
    "HSTRLEN key field",
    "GETSET key value",
    "HINCRBYFLOAT key field fraction",
    "HSCAN key number scan-option*",
    "HGETDEL key fields",
    "PING value*",
    "ECHO value",
    "NOSUCH value*",
];

/// Once a field has had an expiry, Valkey gives its hash's fields in no order.
pub const FIELD_EXPIRY_FORMS: &[&str] = &[
    "HSETEX key hsetex-option* field-pairs",
    "HSETEX key hsetex-option field-pairs",
    "HGETEX key getex-option* fields",
    "HEXPIRE key seconds guard* fields",
    "HPEXPIRE key millis guard fields",
    "HEXPIREAT key at-seconds guard* fields",
    "HPEXPIREAT key at-millis fields",
    "HPERSIST key fields",
    "HTTL key fields",
    "HPTTL key fields",
    "HEXPIRETIME key fields",
    "HPEXPIRETIME key fields",
];

/// Valkey gives the members of a set of numbers in an order of its own.
pub const SET_FORMS: &[&str] = &[
    "SADD key field field*",
    "SADD key number",
    "SREM key field field*",
    "SREM key number",
    "SISMEMBER key field",
    "SMISMEMBER key field field*",
    "SMEMBERS key",
    "SCARD key",
    "SSCAN key number scan-option*",
];

const KEYS: [&[u8]; 6] = [b"a", b"b", b"c", b"", b"two words", b"\xff\0\r\n"];
const VALUES: [&[u8]; 5] = [b"", b"x", b"y", b"1", b"line\r\nbreak"];
const FIELDS: [&[u8]; 4] = [b"f", b"7", b"", b"\xfe\r\n"];
const FRACTIONS: &str = "0.1 -2.5 3 1e3 .5 inf nan x 1e5000";
const NUMBERS: &str = "0 1 1 -1 7 -40 1000 9223372036854775807 -9223372036854775808 \
                       9223372036854775808 +1 01 -0 1.5 x";
const BAD_TIMES: &str = "0 -1 -5000 x 1.5 -9223372036854775807 9223372036854775808";

/// One command, or now and then a transaction on one key.
pub fn commands(rng: &mut Rng, forms: &[&str]) -> Vec<Words> {
    if rng.u8(..10) > 0 {
        return vec![command(rng, forms, &KEYS)];
    }
    let key = [rng.choice(KEYS).unwrap()];
    let mut all = vec![vec![b"MULTI".into()]];
    while all.len() < 8 && rng.u8(..6) > 0 {
        // A surplus word could be another key.
        all.extend(
            Some(command(rng, forms, &key)).filter(|words| words.last().unwrap() != b"extra"),
        );
    }
    all.push(vec![if rng.u8(..10) == 0 { b"DISCARD".into() } else { b"EXEC".into() }]);
    all
}

pub fn command(rng: &mut Rng, forms: &[&str], keys: &[&[u8]]) -> Words {
    let mut form = rng.choice(forms).unwrap().split(' ');
    let name = form.next().unwrap();
    let mut words = vec![if rng.bool() { name.into() } else { name.to_lowercase().into() }];
    for kind in form {
        let times = if kind.ends_with('*') { rng.usize(..4) } else { 1 };
        (0..times).for_each(|_| argument(kind.trim_end_matches('*'), keys, rng, &mut words));
    }
    match rng.u8(..40) {
        0 if words.len() > 1 => drop(words.pop()),
        1 => words.push(b"extra".into()),
        _ => {}
    }
    words
}

fn argument(kind: &str, keys: &[&[u8]], rng: &mut Rng, words: &mut Words) {
    let mut one_of =
        |text: &str| rng.choice(text.split(' ').collect::<Vec<_>>()).unwrap().to_owned();
    let word = match kind {
        "key" => rng.choice(keys).unwrap().to_vec(),
        "field" => rng.choice(FIELDS).unwrap().into(),
        "fraction" => one_of(FRACTIONS).into(),
        "value" => rng.choice(VALUES).unwrap().into(),
        "number" => one_of(NUMBERS).into(),
        "guard" => one_of("NX XX GT LT gt lt").into(),
        "pair" | "field-pair" => {
            argument(if kind == "pair" { "key" } else { "field" }, keys, rng, words);
            return argument("value", keys, rng, words);
        }
        "fields" | "field-pairs" => {
            let count = rng.usize(1..4);
            words.extend([b"FIELDS".into(), count.to_string().into()]);
            return (0..count).for_each(|_| argument(kind.trim_end_matches('s'), keys, rng, words));
        }
        _ if kind.ends_with("-option") => {
            let own = match kind {
                "set-option" => "NX XX GET get KEEPTTL IFEQ:value IFEQ:number",
                "hsetex-option" => "NX XX FNX fxx KEEPTTL",
                _ => "PERSIST persist",
            };
            let option = match kind {
                "scan-option" => one_of("MATCH:field COUNT:number NOVALUES"),
                _ => one_of(&format!("{own} EX:seconds px:millis EXAT:at-seconds PXAT:at-millis")),
            };
            let mut parts = option.split(':');
            words.extend(parts.next().map(Vec::from));
            return parts.for_each(|kind| argument(kind, keys, rng, words));
        }
        unit => time(unit, rng).into(),
    };
    words.push(word);
}

/// A time that has long passed, is invalid, or is far off and far from any other that is drawn.
fn time(unit: &str, rng: &mut Rng) -> String {
    let seconds = 1000 * rng.u64(1..1_000_000);
    match (rng.u8(..10), unit) {
        (0, _) => rng.choice(BAD_TIMES.split(' ').collect::<Vec<_>>()).unwrap().into(),
        (1, "at-seconds" | "at-millis") => "1000".into(),
        (1, _) => i64::MAX.to_string(),
        (_, "seconds") => seconds.to_string(),
        (_, "millis") => (1000 * seconds).to_string(),
        (_, "at-seconds") => (seconds + 8_000_000_000).to_string(),
        (_, "at-millis") => (1000 * (seconds + 8_000_000_000)).to_string(),
        _ => unreachable!("no argument is called {unit}"),
    }
}

/// A pattern for `SCAN MATCH`, or a key for it to match.
pub fn pattern(rng: &mut Rng) -> String {
    (0..rng.usize(1..7)).map(|_| *rng.choice(br"aabbc**?[[]]^-\").unwrap() as char).collect()
}
