//! The same commands go to a cluster and to a real Valkey, and must get the same bytes back.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Cursor};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use fastrand::Rng;
use redis::{Commands, ScanOptions};

use crate::random::{self, Words};
use crate::rig::{Raw, Rig};

/// How far two servers' times to live may differ, since each ran the command at its own moment.
const TTL_SLACK_SECONDS: i64 = 60;

pub struct Valkey {
    process: Child,
    socket: PathBuf,
}

impl Valkey {
    /// It keeps its users in the file `users` of the rig's folder.
    pub fn start(rig: &Rig) -> Self {
        let socket = rig.folder.path().join("valkey.sock");
        File::options().create(true).append(true).open(rig.folder.path().join("users")).unwrap();
        let process = Command::new("valkey-server")
            .args(["--aclfile", "users"])
            .args(["--port", "0", "--save", "", "--databases", "1", "--unixsocket"])
            .arg(&socket)
            .current_dir(rig.folder.path())
            .stdout(Stdio::null())
            .spawn()
            .expect("valkey-server is on PATH");
        let (valkey, start) = (Self { process, socket }, Instant::now());
        while UnixStream::connect(&valkey.socket).is_err() {
            assert!(start.elapsed() < Duration::from_secs(30), "Valkey did not start");
            std::thread::sleep(Duration::from_millis(10));
        }
        valkey
    }

    pub fn raw(&self) -> Raw<UnixStream> {
        Raw(BufReader::new(UnixStream::connect(&self.socket).unwrap()))
    }
}

impl Drop for Valkey {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// The replies in a list.
fn elements(list: &[u8]) -> Vec<Vec<u8>> {
    let mut raw = Raw(BufReader::new(Cursor::new(list.to_vec())));
    raw.0.skip_until(b'\n').unwrap();
    std::iter::from_fn(|| (!raw.0.fill_buf().unwrap().is_empty()).then(|| raw.bytes())).collect()
}

/// What comes before a reply's fields, and those fields of `each` elements, sorted.
fn sorted(reply: &[u8], each: usize) -> (&[u8], Vec<Vec<u8>>) {
    let page = reply.strip_prefix(b"*2\r\n$1\r\n0\r\n").filter(|page| page.starts_with(b"*"));
    let list = page.unwrap_or(reply);
    let mut fields = Vec::from_iter(elements(list).chunks(each).map(<[_]>::concat));
    fields.sort();
    (&reply[..reply.len() - fields.concat().len()], fields)
}

/// Compares the replies to the last of `commands`.
fn agree(commands: &[Words], ours: &[u8], theirs: &[u8], in_order: bool) -> bool {
    let (command, before) = commands.split_last().unwrap();
    if command[0] == b"EXEC" && [ours, theirs].iter().all(|reply| reply.starts_with(b"*")) {
        let queued = before.rsplit(|words| words[0] == b"MULTI").next().unwrap();
        let [ours, theirs] = [ours, theirs].map(elements);
        let mut pairs = queued.chunks(1).zip(ours.iter().zip(&theirs));
        return ours.len() == theirs.len() && pairs.all(|(one, (a, b))| agree(one, a, b, in_order));
    }
    let slack = match command[0].to_ascii_lowercase().as_slice() {
        b"ttl" | b"expiretime" | b"httl" | b"hexpiretime" => TTL_SLACK_SECONDS,
        b"pttl" | b"pexpiretime" | b"hpttl" | b"hpexpiretime" => 1000 * TTL_SLACK_SECONDS,
        name @ (b"hgetall" | b"hscan" | b"hkeys" | b"hvals" | b"smembers" | b"sscan")
            if !in_order =>
        {
            let has_pairs =
                name == b"hgetall" || name == b"hscan" && !command.contains(&b"NOVALUES".into());
            let [ours, theirs] = [ours, theirs].map(|it| sorted(it, 1 + usize::from(has_pairs)));
            return ours == theirs;
        }
        _ => return ours == theirs,
    };
    if [ours, theirs].iter().all(|reply| reply.starts_with(b"*")) {
        let [ours, theirs] = [ours, theirs].map(elements);
        let mut pairs = ours.iter().zip(&theirs);
        return ours.len() == theirs.len() && pairs.all(|(a, b)| agree(commands, a, b, in_order));
    }
    let number =
        |reply| str::from_utf8(reply).ok()?.strip_prefix(':')?.trim_end().parse::<i64>().ok();
    match (number(ours), number(theirs)) {
        (Some(ours @ 1..), Some(theirs @ 1..)) => (ours - theirs).abs() <= slack,
        _ => ours == theirs,
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn random_commands_get_valkeys_replies() {
    compare(random::FORMS, true);
}

#[test]
#[ignore = "needs valkey-server"]
fn random_commands_on_fields_that_expire_get_valkeys_replies() {
    compare(
        &[random::FORMS, &random::FIELD_EXPIRY_FORMS.repeat(6), &["DEL key"; 6]].concat(),
        false,
    );
}

#[test]
#[ignore = "needs valkey-server"]
fn random_commands_on_sets_get_valkeys_replies() {
    compare(&[random::FORMS, &random::SET_FORMS.repeat(8), &["DEL key"; 6]].concat(), false);
}

fn compare(forms: &[&str], in_order: bool) {
    let rig = Rig::new();
    let valkey = Valkey::start(&rig);
    let (mut nodes, mut theirs) = ([rig.raw(0), rig.raw(1)], valkey.raw());
    let mut history = Vec::new();
    for seed in 0..2500 {
        let mut rng = Rng::with_seed(seed);
        let (ours, hello) = (&mut nodes[rng.usize(..2)], format!("HELLO {}\n", rng.u8(2..4)));
        ours.send(&hello).reply();
        theirs.send(&hello).reply();
        let depth = rng.choice([1, 3, 40]).unwrap();
        let commands: Vec<_> = (0..depth).flat_map(|_| random::commands(&mut rng, forms)).collect();
        let bytes: Vec<_> = commands.iter().flat_map(|words| redis::pack_command(words)).collect();
        ours.send(&bytes);
        theirs.send(&bytes);
        for (index, command) in commands.iter().enumerate() {
            let (got, expected) = (ours.bytes(), theirs.bytes());
            let agrees = agree(&commands[..=index], &got, &expected, in_order);
            let [got, expected] = [&got, &expected].map(|reply| reply.escape_ascii());
            let words = command.iter().map(|word| format!("\"{}\" ", word.escape_ascii()));
            history.push(format!("{} => {expected}", words.collect::<String>()));
            let recent = || history[history.len().saturating_sub(40)..].join("\n");
            assert!(agrees, "seed {seed}:\n{}\nbut got {got}", recent());
        }
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn connection_commands_and_inline_quoting_get_valkeys_replies() {
    let rig = Rig::new();
    let valkey = Valkey::start(&rig);
    let (mut ours, mut theirs) = (rig.raw(0), valkey.raw());
    for line in include_str!("fixed_commands.txt").lines() {
        let line = format!("{line}\r\n");
        let mut reply = ours.send(&line).reply();
        while let Some(cursor) = unfinished_scan(&reply) {
            reply = ours.send(line.replacen("SCAN 0", &format!("SCAN {cursor}"), 1)).reply();
        }
        assert_eq!(reply, theirs.send(&line).reply(), "{line}");
    }
}

/// The cursor of a page with no keys that is not the last. One call of `SCAN` visits only the shards
/// that it has time for.
fn unfinished_scan(reply: &str) -> Option<u64> {
    let cursor = reply.strip_prefix(r"*2\r\n$")?.strip_suffix(r"\r\n*0\r\n")?;
    cursor.split_once(r"\r\n")?.1.parse().ok().filter(|&cursor| cursor != 0)
}

#[test]
#[ignore = "needs valkey-server"]
fn scans_match_the_keys_that_valkey_matches() {
    let rig = Rig::new();
    let valkey = Valkey::start(&rig);
    let client = redis::Client::open(format!("unix://{}", valkey.socket.display())).unwrap();
    let mut servers = [rig.redis(0), client.get_connection().unwrap()];
    let mut rng = Rng::with_seed(1);
    let pairs: Vec<_> = (0..600).map(|_| (random::pattern(&mut rng), 1)).collect();
    let [ours, theirs] = servers.each_mut().map(|server| {
        redis::pipe().mset(&pairs).ignore().cmd("DBSIZE").query::<(u64,)>(server).unwrap()
    });
    assert_eq!(ours, theirs);
    let mut matched = 0;
    for _ in 0..200 {
        let (pattern, count) = (random::pattern(&mut rng), rng.choice([7, 100, 5000]).unwrap());
        let [ours, theirs] = servers.each_mut().map(|server| {
            let options = ScanOptions::default().with_pattern(&pattern).with_count(count);
            let keys = server.scan_options(options).unwrap();
            keys.collect::<Result<BTreeSet<String>, _>>().unwrap()
        });
        assert_eq!(ours, theirs, "{pattern}");
        matched += ours.len();
    }
    assert!(matched > 1000);
}
