//! `tail` with a file as its output.

use std::fs::{self, File};

use redis::Commands;

use crate::support::{Local, eventually, hotshard, succeeds};

#[test]
fn a_line_that_was_cut_short_comes_again_on_a_line_of_its_own() {
    let local = Local::with(|spec| spec.ledger = vec!["budget:".into()]);
    let tail = || {
        let mut command = hotshard(["tail", "ledger-0"]);
        command.current_dir(&local.dir);
        command
    };
    eventually("it is stored", || local.redis(0).set::<_, _, ()>("budget:1", 100).is_ok());
    eventually("the ledger has the change", || succeeds(&mut tail()).contains("budget:1"));
    let (lines, path) = (succeeds(&mut tail()), local.path("feed"));
    let torn = &lines[..10];
    for (before, kept) in
        [("", String::new()), (&lines, lines.clone()), (torn, format!("{torn}\n"))]
    {
        fs::write(&path, before).unwrap();
        let output = File::options().append(true).open(&path).unwrap();
        assert!(tail().stdout(output).status().unwrap().success());
        let after = fs::read_to_string(&path).unwrap();
        assert!(after.starts_with(&(kept + &lines)), "{after}");
    }
}
