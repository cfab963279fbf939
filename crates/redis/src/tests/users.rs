//! Users, their rights, and changes to them.

use super::client::{Client, code};
use super::fake::Rig;
use crate::{Config, Password, ServeError, Users};

const FILE: &str = "\u{feff}# As saved on Windows\r
user bidder on >one >two ~budget:* %R~profile:* %W~log:* &* +@all -@dangerous -flushall -del\r
\r
user analyst on #2bb80d537b1da3e38bd30361aa855686bde0eacd7162fef6a25fe97bf527a25b ~profile:* +@read +client|id\r
user former off >one allkeys allcommands\r
";

fn rig() -> Rig {
    Rig::with(|config| config.users = Some(Users::parse(FILE).unwrap())).unwrap()
}

fn logged_in(rig: &Rig, login: &str) -> Client {
    let mut client = rig.client();
    assert_eq!(client.ask(&format!("AUTH {login}")), "+OK");
    client
}

#[test]
fn only_the_users_of_the_file_get_in() {
    let rig = rig();
    let mut client = rig.client();
    for login in ["one", "default x", "former one", "bidder secret", "nobody one"] {
        assert_eq!(code(&client.ask(&format!("AUTH {login}"))), "WRONGPASS", "{login}");
        assert_eq!(code(&client.ask("GET budget:1")), "NOAUTH");
    }
    for (login, name) in [("bidder one", "bidder"), ("bidder two", "bidder")] {
        assert_eq!(logged_in(&rig, login).ask("ACL WHOAMI"), name);
    }
}

#[test]
fn a_user_has_only_its_commands_and_keys() {
    let rig = rig();
    rig.state()
        .keys
        .extend(["budget:1", "profile:1", "log:1", "other"].map(|key| (key.into(), b"5".into())));
    let (mut bidder, mut analyst) =
        (logged_in(&rig, "bidder one"), logged_in(&rig, "analyst secret"));
    for line in [
        "INCR budget:1",
        "HS.SPEND budget:1 1 id",
        "MGET budget:1 profile:1",
        "SET log:1 x",
        "CLIENT SETNAME x",
    ] {
        assert_eq!(code(&bidder.ask(line)), "no error", "{line}");
    }
    let jobs = rig.state().jobs;
    for line in [
        "DEL budget:1",
        "CLIENT LIST",
        "CONFIG GET save",
        "SET profile:1 x",
        "HS.INCRBY profile:1 1 id",
        "GET log:1",
        "INCR log:1",
        "SET log:1 x GET",
        "SET log:1 x IFEQ 5",
        "MGET budget:1 other",
        "HS.MGET 1000 budget:1 other",
        "MSET budget:1 1 other 1",
        "MEMORY USAGE other",
        "OBJECT ENCODING other",
        "HS.HSPEND other id field 1",
    ] {
        assert_eq!(code(&bidder.ask(line)), "NOPERM", "{line}");
    }
    for line in [
        "SET profile:1 x",
        "GETDEL profile:1",
        "GETEX profile:1",
        "HS.SPEND profile:1 1 id",
        "CLIENT INFO",
        "MULTI",
    ] {
        assert_eq!(code(&analyst.ask(line)), "NOPERM", "{line}");
    }
    let replies = bidder.send("MULTI\r\nSET profile:1 x\r\nEXEC\r\n").replies(3);
    assert_eq!([code(&replies[1]), code(&replies[2])], ["NOPERM", "EXECABORT"]);
    assert_eq!(rig.state().jobs, jobs);
    assert_eq!(analyst.ask("SCAN 0"), "[0, [profile:1]]");
    assert_eq!(bidder.ask("SCAN 0"), "[0, [budget:1, profile:1]]");
}

#[test]
fn open_connections_follow_new_rights_and_outlast_their_passwords() {
    let rig = rig();
    let reload = |text| rig.server.reload(None, Some(Users::parse(text).unwrap())).unwrap();
    let (mut bidder, mut analyst) =
        (logged_in(&rig, "bidder one"), logged_in(&rig, "analyst secret"));
    let begin = |client: &mut Client| client.send("MULTI\r\nSET budget:1 x\r\n").replies(2);
    let lets_in =
        |login: &str| rig.until(|rig| rig.client().ask(&format!("AUTH {login}")) == "+OK");

    assert_eq!(begin(&mut bidder), ["+OK", "+QUEUED"]);
    reload("user bidder on >three ~budget:* %R~profile:* %W~log:* +@all -@dangerous -del");
    lets_in("bidder three");
    assert_eq!(code(&rig.client().ask("AUTH bidder one")), "WRONGPASS");
    assert_eq!(code(&bidder.ask("EXEC")), "no error");
    assert!(analyst.is_closed());

    begin(&mut bidder);
    reload("user bidder on >four %R~* +@all");
    lets_in("bidder four");
    assert_eq!(code(&bidder.ask("EXEC")), "EXECABORT");
    assert_eq!([code(&bidder.ask("SET budget:1 y")), &bidder.ask("GET other")], ["NOPERM", "nil"]);
}

#[test]
fn a_file_that_cannot_be_followed_is_refused_with_its_line() {
    for (line, why) in [
        ("user a on hunter2", "rule 2 of the user \"a\" is unknown"),
        ("user a -dell", "unknown command \"dell\""),
        ("user a -@wirte", "unknown category"),
        ("user a +@absent", "unknown category"),
        ("user a +select|1", "unknown command"),
        ("user a db=1,10", "database 0"),
        ("user a resetdbs", "database 0"),
        ("user a #12", "64 hexadecimal"),
        ("user a >x <y", "does not have"),
        ("user a %X~*", "%R~"),
        ("user a (+get ~*)", "selector"),
        ("user first", "twice"),
        ("users a", "must begin"),
    ] {
        let error = Users::parse(&format!("user first\n{line}")).unwrap_err();
        assert!(
            error.starts_with("line 2: ") && error.contains(why) && !error.contains("hunter2"),
            "{error}"
        );
    }
    assert!(Users::parse("\n").is_err());
}

#[test]
fn a_user_with_no_password_is_refused_where_a_password_is_needed() {
    let config = |text, listen: &str| Config {
        users: Some(Users::parse(text).unwrap()),
        password: Password::new("sesame").ok(),
        ..Config::new(listen.parse().unwrap())
    };
    for text in ["user default on nopass ~* +@all", "user guest on nopass"] {
        assert!(config(text, "127.0.0.1:0").check(false).is_ok());
        assert!(matches!(config(text, "127.0.0.1:0").check(true), Err(ServeError::OpenUser(_))));
        assert!(matches!(config(text, "0.0.0.0:0").check(false), Err(ServeError::OpenUser(_))));
    }
    assert!(config("user guest off nopass", "0.0.0.0:0").check(true).is_ok());
}

#[test]
fn a_user_may_be_held_to_the_first_database() {
    let users = Users::parse("user a on >p ~* db=0,3 -@all +select|0 +get").unwrap();
    let rig = Rig::with(|config| config.users = Some(users)).unwrap();
    let mut client = logged_in(&rig, "a p");
    assert_eq!([client.ask("SELECT 0"), client.ask("GET key")], ["+OK", "nil"]);
}
