//! Random users, in a file that a real Valkey has saved, may run what its `ACL DRYRUN` lets them.

use std::fs;

use fastrand::Rng;
use hotshard_cluster::{Role, Signal};

use crate::differential::Valkey;
use crate::random::{self, Words};
use crate::rig::Rig;

const USERS: usize = 300;
/// None is empty, since Valkey's `%R~*` leaves that key out though its `~*` does not.
const KEYS: [&[u8]; 5] = [b"a", b"b", b"c", b"two words", b"\xff\0\r\n"];
const KEY_RULES: &str = "~* %R~* %W~* ~a %R~a %W~a %R~[ab] %W~[bc] %RW~? %W~two* ~[^a]* resetkeys";
const COMMAND_RULES: &str = "@all @read @write @string @hash @set @keyspace @fast @slow @dangerous \
                             @connection @admin get set del hset incrby expire client client|list";
const OTHER_FORMS: &[&str] = &["DBSIZE", "TOUCH key key*", "PING", "TIME", "INFO", "ROLE"];
/// These need more rights to their key than in Valkey. See journal/design/redis/users.md.
const STRICTER: &str =
    "exists touch strlen type hlen hexists hstrlen scard sismember delifeq ifeq hgetex";

fn rules(rng: &mut Rng) -> Vec<String> {
    let mut pick = |rules: &str| rng.choice(Vec::from_iter(rules.split(' '))).unwrap().to_owned();
    // Valkey takes no pattern after `~*`.
    let mut keys = [(); 3].map(|()| pick(KEY_RULES));
    keys.sort_by_key(|rule| rule == "~*");
    let commands = [(); 6].map(|()| pick("+ + -") + &pick(COMMAND_RULES));
    [&keys[..], &commands, &[pick("alldbs db=0 +select|0")]].concat()
}

fn is_stricter(command: &Words) -> bool {
    command
        .iter()
        .any(|word| STRICTER.split(' ').any(|it| word.eq_ignore_ascii_case(it.as_bytes())))
}

#[test]
#[ignore = "needs valkey-server"]
fn random_users_have_the_rights_that_valkey_gives_them() {
    let rig = Rig::with(|spec, folder| {
        let file = folder.path().join("users");
        fs::write(&file, "user default on nopass ~* &* +@all\n").unwrap();
        spec.add_flags(Role::Node, ["--acl-file", file.to_str().unwrap()]);
    });
    let valkey = Valkey::start(&rig);
    let (mut ours, mut theirs, mut rng) = (rig.raw(0), valkey.raw(), Rng::with_seed(1));
    let users = Vec::from_iter((0..USERS).map(|_| rules(&mut rng).join(" ")));
    for (user, rules) in users.iter().enumerate() {
        let reply = theirs.send(format!("ACL SETUSER {user} on >p {rules}\r\n")).reply();
        assert!(reply.starts_with("+OK"), "{rules}: {reply}");
    }
    assert!(theirs.send("ACL SAVE\r\n").reply().starts_with("+OK"));
    rig.cluster.signal(Role::Node, 0, Signal::HUP).unwrap();

    let forms =
        [random::FORMS, random::FIELD_EXPIRY_FORMS, random::SET_FORMS, OTHER_FORMS].concat();
    let (mut allowed, mut refused) = (0, 0);
    for (user, rules) in users.iter().enumerate() {
        rig.until(|| ours.send(format!("AUTH {user} p\r\n")).reply().starts_with("+OK"));
        for _ in 0..100 {
            let command = random::command(&mut rng, &forms, &KEYS);
            let dry_run =
                [vec!["ACL".into(), "DRYRUN".into(), user.to_string().into()], command.clone()];
            let verdict = theirs.send(redis::pack_command(&dry_run.concat())).reply();
            let reply = ours.send(redis::pack_command(&command)).reply();
            let words = Vec::from_iter(command.iter().map(|word| word.escape_ascii().to_string()));
            let case = format!("{rules}: {words:?} got {reply}, but Valkey says {verdict}");
            match (verdict.as_bytes()[0], reply.starts_with("-NOPERM")) {
                (b'-', _) => assert!(reply.starts_with('-'), "{case}"),
                (b'+', false) => allowed += 1,
                (b'+', true) => assert!(is_stricter(&command) && reply.contains("a key"), "{case}"),
                (_, true) => refused += 1,
                (_, false) => panic!("{case}"),
            }
        }
    }
    assert!(allowed > 10 * USERS && refused > 10 * USERS, "{allowed} and {refused}");
}
