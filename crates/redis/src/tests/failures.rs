//! What clients are told when the store cannot answer.

use std::time::Duration;

use super::client::code;
use super::fake::Rig;

#[test]
fn each_failure_has_its_code() {
    let rig = Rig::new();
    let mut client = rig.client();
    for (command, expected) in [
        ("SET unknown 1", "UNKNOWN"),
        ("SET full 1", "OOM"),
        ("GET lost", "DATALOSS"),
        ("EXISTS a lost", "DATALOSS"),
        ("MGET a lost b", "DATALOSS"),
        ("TTL lost", "DATALOSS"),
        ("GET stalled", "TRYAGAIN"),
    ] {
        assert_eq!(code(&client.ask(command)), expected, "{command}");
    }
    assert_eq!(client.ask("PING"), "+PONG");
}

#[test]
fn a_command_that_may_have_written_is_unknown() {
    let rig = Rig::new();
    let mut client = rig.client();
    client.send("MSET a 1 b 1 c 1\n").reply();
    let cases = [
        ("MSET d 1 stalled1 1", "UNKNOWN"),
        ("MSET full1 1 e 1", "UNKNOWN"),
        ("MSET full2 1 unknown 1 full3 1", "UNKNOWN"),
        ("DEL stalled2 a", "UNKNOWN"),
        ("MSET full4 1 full5 1", "OOM"),
        ("MSET stalled3 1 stalled4 1", "TRYAGAIN"),
        ("DEL absent stalled5", "TRYAGAIN"),
    ];
    client.send(cases.map(|(command, _)| format!("{command}\n")).concat());
    for (command, expected) in cases {
        assert_eq!(code(&client.reply()), expected, "{command}");
    }
}

#[test]
fn refused_writes_of_a_command_that_has_written_are_sent_again() {
    let rig = Rig::new();
    let mut client = rig.client();
    client.send("MSET a 1 busy1 1 busy2 1\nINCR busy1\nMGET a busy1 busy2\n");
    assert_eq!(client.replies(3), ["+OK", ":2", "[1, 2, 1]"]);
    client.send("MSET b 1 busy3 1 busy3 2\nSET busy3 3\nGET busy3\n");
    assert_eq!(client.replies(3), ["+OK", "+OK", "3"]);
    rig.state().keys.insert(b"busy4".into(), b"1".into());
    assert_eq!(client.ask("DEL a busy4"), ":2");
}

#[test]
fn a_command_longer_than_the_window_outlasts_a_refusal_of_its_first_write() {
    let rig = Rig::new();
    let pairs: String = (0..2500).map(|n| format!(" k{n} 1")).collect();
    assert_eq!(rig.client().ask(&format!("MSET busy 1{pairs}")), "+OK");
    assert_eq!(rig.state().keys.len(), 2501);
}

#[test]
fn a_command_that_is_refused_whole_is_not_sent_again_until_it_applies() {
    let rig = Rig::new();
    let mut client = rig.client();
    for command in ["SET busy1 1", "MSET busy2 1", "MSET busy3 1 busy4 1", "DEL absent busy5"] {
        assert_eq!(code(&client.ask(command)), "TRYAGAIN", "{command}");
    }
    assert!(rig.state().keys.is_empty());
}

#[test]
fn merged_puts_that_are_refused_keep_their_values() {
    let rig = Rig::new();
    let mut client = rig.client();
    client.ask("SET crowded old");
    let replies = client.send("SET crowded longer\nSET crowded longest\nGET crowded\n").replies(3);
    assert_eq!([code(&replies[0]), code(&replies[1]), &replies[2]], ["OOM", "OOM", "old"]);
}

#[test]
fn a_late_key_is_told_apart_from_an_absent_one() {
    let rig = Rig::new();
    let mut client = rig.client();
    client.ask("SET a 1");
    let reply = client.ask("HS.MGET 2000 a b stalled lost");
    assert_eq!(reply, "[1, nil, [+TRYAGAIN], [+DATALOSS]]");
    assert_eq!(code(&client.ask("HS.MGET -1 a")), "ERR");
}

/// Were each command given its own 1.8 s in turn, the client would wait an hour and time out.
#[test]
fn commands_in_line_behind_a_stall_share_its_deadline() {
    let rig = Rig::new();
    let mut client = rig.client();
    client.send("SET stalled 1 GET\n".repeat(200));
    assert!(client.replies(200).iter().all(|reply| code(reply) == "TRYAGAIN"));
    assert!(rig.state().jobs <= 2, "a write was sent after its deadline");
}

#[test]
fn a_write_that_waited_out_a_pause_of_its_node_is_refused() {
    let rig = Rig::new();
    let mut open = rig.client();
    assert_eq!(open.ask("PING"), "+PONG");
    rig.state().pause = Some(Duration::from_secs(3));
    rig.until(|rig| rig.state().pause.is_none());
    let mut new = rig.client();
    for client in [&mut open, &mut new] {
        client.send("SET a late\nGET a\n");
    }
    for client in [&mut open, &mut new] {
        assert_eq!((code(&client.reply()), client.reply().as_str()), ("TRYAGAIN", "nil"));
        assert_eq!(client.ask("SET b fresh"), "+OK");
    }
}

#[test]
fn a_command_is_not_unknown_while_one_of_its_writes_runs() {
    let rig = Rig::new();
    let mut client = rig.client();
    assert_eq!(code(&client.ask("MSET unknown 1 stalled 1")), "UNKNOWN");
    assert_eq!(rig.state().ended, 2);
}

#[test]
fn a_transaction_on_one_key_is_one_write() {
    let rig = Rig::new();
    let mut client = rig.client();
    let replies = client.send("MULTI\nINCR a\nPING\nINCRBY a x\nMGET a a\nEXEC\n").replies(6);
    assert_eq!(replies[5], "[:1, +PONG, -ERR value is not an integer or out of range, [1, 1]]");
    assert_eq!(rig.state().jobs, 1);
    let replies = client.send("MULTI\nINCR unknown\nINCR unknown\nEXEC\n").replies(4);
    assert_eq!(code(&replies[3]), "UNKNOWN");
}

#[test]
fn nothing_of_a_refused_transaction_takes_effect() {
    let rig = Rig::new();
    let mut client = rig.client();
    let long = "INCR a\n".repeat(10_000);
    for (middle, reason) in [
        ("INCR b\n", "transaction=False"),
        ("MGET a b\n", "one key"),
        ("DBSIZE\n", "previous errors"),
        ("HELLO 3\n", "previous errors"),
        ("HS.SPEND a 1\n", "previous errors"),
        (&long, "10,000 commands"),
    ] {
        client.send(format!("MULTI\nSET a 1\n{middle}INCR a\nEXEC\n"));
        let last = client.replies(4 + middle.lines().count()).pop().unwrap();
        assert!(code(&last) == "EXECABORT" && last.contains(reason), "{last}");
    }
    assert_eq!(client.send("MULTI\nSET a 1\nDISCARD\nDBSIZE\n").replies(4)[2..], ["+OK", ":0"]);
}

#[test]
fn a_shutdown_answers_what_it_has_started() {
    let rig = Rig::new();
    let (mut busy, mut idle) = (rig.client(), rig.client());
    assert_eq!(idle.ask("PING"), "+PONG");
    rig.state().paused = true;
    busy.send("SET a 1\nINCR a\nGET a\n");
    rig.until(|rig| rig.state().jobs == 1);
    rig.shut_down_and_resume();
    assert_eq!(busy.replies(3), ["+OK", ":2", "2"]);
    assert!(busy.is_closed() && idle.is_closed());
}

#[test]
fn commands_run_although_their_client_has_left() {
    let rig = Rig::new();
    let mut half_closed = rig.client();
    half_closed.send("SET a 1 GET\n".repeat(1000));
    half_closed.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(half_closed.replies(1000)[999], "1");
    assert!(half_closed.is_closed());

    rig.client().send("INCR b\nGET b\n".repeat(200));
    rig.until(|rig| rig.state().keys.get(b"b".as_slice()).is_some_and(|count| count == b"200"));
    rig.until(|rig| rig.server.stats().accepted == 2 && rig.server.stats().clients == 0);
}

#[test]
fn a_transaction_that_only_reads_is_never_unknown() {
    let rig = Rig::new();
    let mut client = rig.client();
    for (last, expected) in [("TTL", "TRYAGAIN"), ("INCR", "UNKNOWN")] {
        client.send(format!("MULTI\nGET unknown\n{last} unknown\nEXEC\n"));
        assert_eq!(code(&client.replies(4)[3]), expected);
    }
}
