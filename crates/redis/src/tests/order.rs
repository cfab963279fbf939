//! A pipeline runs concurrently, and yet does what its commands would do one by one.

use fastrand::Rng;

use super::client::code;
use super::fake::Rig;

fn random_command(rng: &mut Rng, keys: u8, kinds: &[u8]) -> String {
    let [a, b] = [(); 2].map(|()| format!("k{}", rng.u8(..keys)));
    let small = rng.i64(1..40);
    let number = *rng.choice(&[small, small, small, -small, 0, i64::MAX - small]).unwrap();
    match rng.choice(kinds).unwrap() {
        0 => format!("GET {a}"),
        1 => format!("MGET {a} {b} {a}"),
        2 => format!("SET {a} {number}"),
        3 => format!("SET {a} text NX GET"),
        4 => format!("INCRBY {a} {number}"),
        5 => format!("HS.SPEND {a} {} {}", small / 4, rng.u8(..)),
        6 => format!("MSET {a} {small} {b} {number}"),
        7 => format!("DEL {a} {b} {a}"),
        8 => format!("EXISTS {}", [a, b].map(|key| (key + " ").repeat(90)).concat()),
        9 => format!("HS.MGET 1000000 {a} {b}"),
        10 => "DBSIZE".into(),
        11 => format!("HS.INCRBY {a} {number} {}", rng.u8(..)),
        // A few dozen lookups of this value are past a batch's allowance.
        12 => format!("SET {a} {}", small.to_string().repeat(5000)),
        _ => format!("ECHO {small}"),
    }
}

#[test]
fn a_pipeline_answers_as_its_commands_would_one_by_one() {
    let (piped, single) = (Rig::new(), Rig::new());
    let (mut pipe, mut one) = (piped.client(), single.client());
    for seed in 0..300 {
        // Few keys and few kinds of command make the long runs that merge.
        let mut rng = Rng::with_seed(seed);
        let kinds: Vec<u8> = (0..rng.usize(1..8)).map(|_| rng.u8(..14)).collect();
        let keys = rng.u8(1..6);
        let commands: Vec<_> = (0..100).map(|_| random_command(&mut rng, keys, &kinds)).collect();
        pipe.send(commands.join("\n") + "\n");
        for (index, command) in commands.iter().enumerate() {
            assert_eq!(pipe.reply(), one.ask(command), "seed {seed}, command {index}: {command}");
        }
        assert_eq!(piped.state().keys, single.state().keys, "seed {seed}");
    }
}

#[test]
fn reads_of_one_key_never_go_backwards_and_still_run_side_by_side() {
    const READS: usize = 20_000;
    let rig = Rig::new();
    let mut client = rig.client();
    rig.state().rising = Some(b"n".into());
    let commands = ["GET n", "MGET n other n", "HS.MGET 1800000 n", "GETEX n", "SET other x"];
    let mut rng = Rng::with_seed(1);
    let mut draw = |kinds| commands[rng.usize(..kinds)].to_owned() + "\n";
    for (kinds, most_jobs, has_versions) in
        [(1, READS / 50, false), (5, 2 * READS, false), (5, 2 * READS, true)]
    {
        rig.state().has_versions = has_versions;
        let (jobs, mut last) = (rig.state().jobs, 0);
        client.send((0..READS).map(|_| draw(kinds)).collect::<String>());
        for reply in client.replies(READS) {
            assert!(!reply.contains("TRYAGAIN"), "{reply}");
            for seen in reply.split(['[', ']', ',', ' ']).filter_map(|word| word.parse().ok()) {
                assert!(seen >= last, "{seen} after {last}");
                last = seen;
            }
        }
        let jobs = rig.state().jobs - jobs;
        assert!(last > 0u64 && jobs <= most_jobs, "{jobs} jobs");
    }
}

#[test]
fn a_read_that_found_an_older_version_gets_the_newer_without_running_again() {
    const PAIRS: usize = 60;
    let rig = Rig::new();
    let mut client = rig.client();
    rig.state().rising = Some(b"n".into());
    rig.state().has_versions = true;
    let mut shared = 0;
    for pair in 1..=PAIRS {
        let replies = client.send("MGET n\nHS.MGET 1800000 n\n").replies(2);
        assert!([2 * pair - 1, 2 * pair].iter().any(|n| replies[0] == format!("[{n}]")));
        assert_eq!(replies[1], format!("[{}]", 2 * pair));
        shared += usize::from(replies[0] == replies[1]);
    }
    assert!((1..PAIRS).contains(&shared), "{shared} got the earlier answer");
    assert_eq!(rig.state().lookups, 2 * PAIRS);
}

/// Reads `n` twice behind a held write, and changes it between the two lookups. If the first read `waits` for that
/// write, it runs second. Gives both replies, and whether any read ran again.
fn reads_around_a_change(
    waits: bool,
    values: [Option<&str>; 2],
    has_versions: bool,
) -> (Vec<String>, bool) {
    let rig = Rig::new();
    let mut client = rig.client();
    let [old, new] = values.map(|value| value.map(|it| ("n".into(), it.into())));
    rig.state().keys.extend(old);
    rig.state().has_versions = has_versions;
    rig.state().holds_writes = true;
    let (first, second) = if waits { ("MGET w n\n", "") } else { ("MGET w w\n", "MGET n\n") };
    client.send(format!("DEL w\n{first}HS.MGET 1800000 n\n"));
    rig.until(|rig| rig.state().ended == 1);
    rig.state().keys = new.into_iter().collect();
    client.send(second);
    rig.until(|rig| waits || rig.state().ended == 2);
    rig.state().holds_writes = false;
    let commands = if waits { 3 } else { 4 };
    let of_n = |it: &String| it.trim_start_matches("[nil, ").trim_matches(['[', ']']).to_owned();
    let replies = client.replies(commands)[commands - 2..].iter().map(of_n).collect();
    (replies, rig.state().lookups > commands)
}

#[test]
fn a_read_takes_an_earlier_answer_only_if_that_is_short_and_known_to_be_newer() {
    let long = format!("{:<2000}", 2);
    let [one, two, long] = ["1", "2", &long].map(Some);
    for values in [[one, two], [one, long], [one, None], [None, two]] {
        let [old, new] = values.map(|value| value.unwrap_or("nil").to_owned());
        for has_versions in [false, true] {
            let can_tell = has_versions && !values.contains(&None);
            let in_order = (vec![old.clone(), new.clone()], !can_tell);
            assert_eq!(reads_around_a_change(false, values, has_versions), in_order);
            let reversed = (vec![new.clone(); 2], !can_tell || values[1] == long);
            assert_eq!(reads_around_a_change(true, values, has_versions), reversed);
        }
    }
}

#[test]
fn a_read_that_runs_again_does_not_see_a_later_write() {
    let rig = Rig::new();
    let mut client = rig.client();
    rig.state().rising = Some(b"n".into());
    let round = |n| format!("SET n {n}000000\n") + &"GET n\n".repeat(300);
    client.send((1..=20).map(round).collect::<String>());
    for n in 1..=20 {
        assert_eq!(client.reply(), "+OK");
        assert!(
            client.replies(300).iter().all(|seen| seen.parse::<u64>().unwrap() / 1_000_000 == n)
        );
    }
}

#[test]
fn an_id_counts_once_wherever_it_stands_in_a_pipeline() {
    let rig = Rig::new();
    let mut client = rig.client();
    client.send(
        "HS.INCRBY n 10 a\nHS.SPEND n 3 b\nHS.SPEND n 3 b\nHS.SPEND n 3 c\nHS.INCRBY n 10 a\n",
    );
    assert_eq!(client.replies(5), [":10", "[:1, :7]", "[:1, :7]", "[:1, :4]", ":10"]);
    assert!(client.ask("HS.SPEND n 3").contains("HS.SPEND key amount id"));
    assert!(client.ask(&format!("HS.SPEND n 3 {}", "i".repeat(65))).contains("at most 64 bytes"));
    assert_eq!(client.ask("GET n"), "4");
}

#[test]
fn only_commands_that_conflict_wait() {
    let rig = Rig::new();
    let mut client = rig.client();
    assert_eq!(client.ask("GET a"), "nil");
    rig.state().paused = true;
    client.send("GET a\nMGET a b\nGET c\nSET a 1\nSET d 2\nGET d\nINCR e\n");
    // One batch for the three reads, and the writes to `d` and `e`.
    rig.until(|rig| rig.state().jobs == 1 + 3);
    rig.state().paused = false;
    assert_eq!(client.replies(7), ["nil", "[nil, nil]", "nil", "+OK", "+OK", "2", ":1"]);
    assert_eq!(rig.state().jobs, 1 + 5);
}

#[test]
fn one_connection_keeps_thousands_of_lookups_in_flight() {
    let rig = Rig::new();
    let mut client = rig.client();
    assert_eq!(client.ask("GET a"), "nil");
    rig.state().paused = true;
    client.send("GET a\n".repeat(5000));
    rig.until(|rig| rig.state().lookups > 4000);
    rig.state().paused = false;
    assert!(client.replies(5000).iter().all(|reply| reply == "nil"));
}

#[test]
fn writes_in_line_for_one_key_share_jobs() {
    let rig = Rig::new();
    let mut client = rig.client();
    let spends: String = (0..3000).map(|id| format!("HS.SPEND n 2 {id}\n")).collect();
    client.send("INCR n\n".repeat(5000) + &spends);
    for count in 1..=5000 {
        assert_eq!(client.reply(), format!(":{count}"));
    }
    for count in 1..=3000 {
        let (applied, left) = (u8::from(count <= 2500), (5000 - 2 * count).max(0));
        assert_eq!(client.reply(), format!("[:{applied}, :{left}]"));
    }
    assert!(rig.state().jobs < 800, "{} jobs", rig.state().jobs);
}

#[test]
fn transactions_and_unlike_writes_in_line_share_jobs_too() {
    let rig = Rig::new();
    let mut client = rig.client();
    client.send("MULTI\nINCR n\nPEXPIRE n 9000\nEXEC\nINCR n\nSETNX n 0\n".repeat(1000));
    for count in (1..2000).step_by(2) {
        let expected = [format!("[:{count}, :1]"), format!(":{}", count + 1), ":0".into()];
        assert_eq!(client.replies(6)[3..], expected);
    }
    assert!(rig.state().jobs < 300, "{} jobs", rig.state().jobs);
}

#[test]
fn reads_between_the_writes_of_one_key_share_their_jobs() {
    let rig = Rig::new();
    let mut client = rig.client();
    for length in [1, 2000] {
        let (value, jobs) = (|count| format!("{count:0length$}"), rig.state().jobs);
        let pair = |count| format!("SET n {}\nGET n\n", value(count));
        client.send((0..1000).map(pair).collect::<String>());
        (0..1000).for_each(|count| assert_eq!(client.replies(2), ["+OK".into(), value(count)]));
        let jobs = rig.state().jobs - jobs;
        assert!(jobs < 500, "{jobs} jobs");
    }
}

#[test]
fn a_read_among_writes_whose_fate_is_unknown_is_only_refused() {
    let rig = Rig::new();
    let replies = rig.client().send("INCR unknown\nINCR unknown\nGET unknown\n").replies(3);
    assert!(replies.iter().map(|reply| code(reply)).eq(["UNKNOWN", "UNKNOWN", "TRYAGAIN"]));
}

#[test]
fn a_reply_keeps_the_protocol_that_its_command_was_sent_in() {
    let rig = Rig::new();
    let mut client = rig.client();
    let mut replies = String::new();
    client.send("GET a\nHELLO 3\nGET a\nQUIT\nSET late 1\n");
    std::io::Read::read_to_string(&mut client.0, &mut replies).unwrap();
    assert!(
        replies.starts_with("$-1\r\n%7\r\n") && replies.ends_with("\r\n_\r\n+OK\r\n"),
        "{replies:?}"
    );
    assert!(rig.state().keys.is_empty());
}

#[test]
fn a_scan_crosses_shards_and_filters() {
    let rig = Rig::new();
    let mut client = rig.client();
    assert_eq!(client.ask("MSET a1 x a2 x b1 x b2 x"), "+OK");
    let mut scan = |options: &str| {
        let (mut cursor, mut keys) = ("0".to_string(), String::new());
        loop {
            let reply =
                client.ask(&format!("SCAN {cursor} {options}")).replace(['[', ']', ' '], "");
            let (next, found) = reply.split_once(',').unwrap();
            (cursor, keys) = (next.into(), keys + &found.replace(',', ""));
            if cursor == "0" {
                return keys;
            }
        }
    };
    assert_eq!(scan("COUNT 3"), "a1a2b1b2");
    assert_eq!(scan("MATCH ?2 TYPE string"), "a2b2");
    assert_eq!(scan("TYPE hash"), "");
}
