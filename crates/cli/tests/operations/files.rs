//! `load` reads a file rightly or refuses it, and takes every dump back.

use std::fs;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::process::Stdio;

use redis::Commands;
use serde_json::json;

use crate::pipelines::ask;
use crate::support::{Local, Running, eventually, fails, hotshard, succeeds};

mod parquet;

const FAR: u64 = 4_000_000_000_000;

/// All that `load --dry-run` says of these `paths` in a folder with these files, as an error if it fails.
fn dry_run(files: &[(&str, &[u8])], paths: &str) -> Result<String, String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, content) in files {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, content)).unwrap();
    }
    let mut command = hotshard(["load", "--dry-run"].into_iter().chain(paths.split(' ')));
    let output = command.current_dir(&folder).output().unwrap();
    assert!(output.status.code().is_some_and(|code| code <= 1), "{output:?}");
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

#[track_caller]
fn assert_refused(result: Result<String, String>, complaint: &str) {
    assert!(result.as_ref().is_err_and(|said| said.contains(complaint)), "{result:?}");
}

#[test]
fn a_field_too_many_and_a_second_header_are_refused_and_escapes_are_noted() {
    let csv = |text: &str| dry_run(&[("a.csv", text.as_bytes())], "a.csv");
    assert_refused(
        csv("key,value,ttl_seconds\nbudget:1,1,200,\n"),
        "expected 3 fields but found 4",
    );
    assert_refused(csv("key,value,ttl_seconds,\nbudget:1,1,200,,\n"), "but found 5");
    for second in ["key,delete", "key,value_base64", "delete,key", "Key,amount"] {
        assert_refused(
            csv(&format!("key,value\na,1\n{second}\nb,true\n")),
            "line 3: this is a header",
        );
    }
    assert!(csv("key,value\nkey,1\n").unwrap().contains(r#""key" = "1""#));
    assert!(csv("key,value\nk,\"a\\\\b\"\n").unwrap().contains("line 2 has backslashes"));
}

#[test]
fn a_part_of_a_folder_is_judged_as_the_whole_would_be() {
    for (data, beside, complaint) in [
        ("out/delete=true", "out/_SUCCESS", "only in the names of folders"),
        ("out/ttl_seconds=60/day=1", "out/_SUCCESS", "only in the names of folders"),
        ("out/day=1", "out/_delta_log/0.json", "Delta Lake"),
        ("out/2027/01", "out/.hoodie/hoodie.properties", "Hudi"),
        ("out/data/day=1", "out/metadata/v1.metadata.json", "Iceberg"),
        ("out/day=1", "out/_temporary/0", "has not finished"),
    ] {
        let file = format!("{data}/part-0.csv");
        for path in [data, &file] {
            assert_refused(
                dry_run(&[(&file, b"key,value\na,1\n"), (beside, b"")], path),
                complaint,
            );
        }
    }
}

fn load(local: &Local, flags: &str, rows: impl AsRef<[u8]>) -> std::process::Command {
    fs::write(local.path("rows"), rows).unwrap();
    local.command(format!("load rows --json {flags}").trim_end())
}

#[test]
fn of_a_keys_rows_the_one_wins_that_the_summary_names() {
    let local = Local::start();
    ask::<()>(&local, "SET live 900 EX 3600");
    let rows = "key,value,ttl_seconds\nnew,1000,3600\nnew,50,\nlive,1000,3600\nlive,50,\n";
    assert!(
        succeeds(&mut load(&local, "--skip-missing", rows))
            .contains("line 5: the expiry is missing")
    );
    assert_eq!(ask::<[u32; 2]>(&local, "MGET new live"), [50, 1000]);

    let rows = "key,value,expires_at_ms,delete\na,,,true\nb,5,1700000000000,\na,1,,\nb,1,,\n";
    assert!(
        succeeds(&mut load(&local, "--if-absent", rows))
            .replace(' ', "")
            .contains(r#""repeated":2"#)
    );
    assert_eq!(ask::<u32>(&local, "EXISTS a b"), 0);
}

#[test]
fn no_row_takes_a_counter_a_field_or_its_expiry_in_silence() {
    let local = Local::start();
    ask::<()>(&local, "SET budget 900");
    ask::<()>(&local, &format!("HSETEX caps PXAT {FAR} FIELDS 2 a 1 b 1"));
    let caps =
        |times| json!({"key": "caps", "fields": {"a": 2, "b": 2}, "field_expires_at_ms": times});
    for row in [
        json!({"key": "budget", "value": "12.50"}),
        json!({"key": "budget", "value": "TBD"}),
        json!({"key": "budget", "value": "to be agreed with the advertiser before the sale"}),
        json!({"key": "caps", "fields": {"a": "x".repeat(5000), "b": 2}}),
        json!({"key": "budget", "fields": {"a": 1}}),
        json!({"key": "caps", "value": "-"}),
        caps(json!({"a": null, "b": FAR})),
        caps(json!({"b": -1})),
        caps(json!(null)),
    ] {
        fails(&mut load(&local, "", row.to_string()), "(1 in all)");
    }
    assert_eq!([ask::<u32>(&local, "GET budget"), ask(&local, "HGET caps a")], [900, 1]);
    succeeds(&mut load(&local, "", caps(json!({"a": -1, "b": FAR})).to_string()));
    assert_eq!(ask::<[i64; 2]>(&local, "HPEXPIRETIME caps FIELDS 2 a b"), [-1, FAR as i64]);
    let sparse = json!({"key": "caps", "fields": {"a": 3}}).to_string();
    assert!(succeeds(&mut load(&local, "", sparse)).contains("loses the field"));
    assert!(succeeds(&mut load(&local, "", "key,value\ncaps,1\n")).contains("changes its type"));
}

#[test]
fn a_merge_takes_the_expiry_of_just_the_fields_that_are_said_to_have_none() {
    let local = Local::start();
    let names = Vec::from_iter((0..70).map(|nth| format!("f{nth:02}")));
    ask::<()>(&local, &format!("HSETEX caps PXAT {FAR} FIELDS 70 {} 1", names.join(" 1 ")));
    let mut fields = json!(serde_json::Map::from_iter(names.into_iter().map(|it| (it, json!(2)))));
    fields["f00"] = json!(null);
    let times = json!({"f00": -1, "f02": -1, "f03": null, "f68": -1});
    let row = json!({"key": "caps", "fields": fields, "field_expires_at_ms": times});
    succeeds(&mut load(&local, "--merge --skip-missing", row.to_string()));
    let (asked, far) = ("f00 f01 f02 f03 f68 f69", FAR as i64);
    assert_eq!(ask::<[i64; 6]>(&local, &format!("HMGET caps {asked}")), [1, 2, 2, 2, 2, 2]);
    let times = ask::<[i64; 6]>(&local, &format!("HPEXPIRETIME caps FIELDS 6 {asked}"));
    assert_eq!(times, [far, far, -1, far, -1, far]);
    let row = json!({"key": "caps", "fields": {"f00": 3}, "field_expires_at_ms": {"f01": -1}});
    fails(&mut load(&local, "--merge", row.to_string()), "not among the row's fields");
}

#[test]
fn dumps_that_may_have_the_same_keys_are_not_loaded_together() {
    let local = Local::start();
    ask::<()>(&local, "SET budget:1 5");
    ask::<()>(&local, "SET cap:1 5");
    for format in ["dump", "jsonl"] {
        let together = |all: &[&str]| {
            let dump = |flags| {
                succeeds(&mut local.command(&format!("dump out.{format}{flags}")));
                fs::read(local.path(&format!("out.{format}"))).unwrap()
            };
            let dumps = Vec::from_iter(all.iter().map(dump));
            let names = ["d/a", "d/b", "d/c"].into_iter();
            dry_run(&Vec::from_iter(names.zip(dumps.iter().map(Vec::as_slice))), "d")
        };
        let same = "may have the same keys";
        for (value, name) in [(1000, "old"), (600, "new")] {
            ask::<()>(&local, &format!("SET budget:1 {value}"));
            succeeds(&mut local.command(&format!("dump {name}.{format}")));
        }
        fails(&mut local.command(&format!("load --no-check new.{format} old.{format}")), same);
        assert_eq!(ask::<u32>(&local, "GET budget:1"), 600);
        assert_refused(together(&["", ""]), same);
        assert_refused(together(&[" --part 1/2", " --part 2/2", ""]), same);
        assert_refused(together(&[" --prefix cap:", ""]), same);
        assert_refused(together(&[" --prefix budget:1 --prefix x", " --prefix bud"]), same);
        let halves = [" --part 1/2 --prefix cap:", " --part 2/2 --prefix budget:"];
        assert_refused(together(&halves), "of a dump is missing");
        assert!(together(&[" --prefix budget:", " --prefix cap:"]).unwrap().contains("2 rows"));
    }
    let kept = ["a", "a.kept-1", "b.kept-1"].map(|name| (name, &b"key,value\nk,1\n"[..]));
    assert_refused(dry_run(&kept, "a a.kept-1"), "that the other has replaced");
    dry_run(&kept, "a.kept-1 b.kept-1").unwrap();
}

#[test]
fn a_load_names_the_kept_dumps_of_all_its_files() {
    let local = Local::start();
    for name in ["a.csv", "b.csv", "a.csv.kept-1", "b.csv.kept-2"] {
        fs::write(local.path(name), format!("key,value\n{name},1\n")).unwrap();
    }
    let notes = local.json("load a.csv b.csv")["notes"].to_string();
    assert!(notes.contains("a.csv.kept-1") && notes.contains("b.csv.kept-2"), "{notes}");
}

#[test]
fn a_merged_row_that_fails_changes_nothing() {
    let local = Local::start();
    ask::<()>(&local, &format!("HSET u version 1 history {}", "x".repeat(1_000_000)));
    let fields = json!({"version": 2, "vector": "y".repeat(100_000)});
    let row = json!({"key": "u", "fields": fields, "field_expires_at_ms": {"vector": FAR}, "ttl_seconds": 600});
    fails(&mut load(&local, "--merge", row.to_string()), "at most 1 MiB");
    assert_eq!([ask::<i64>(&local, "HGET u version"), ask(&local, "TTL u")], [1, -1]);
}

#[test]
fn dumps_of_the_longest_hashes_and_of_nothing_load() {
    let local = Local::start();
    let full = json!({"f": "x".repeat((1 << 20) - 15)});
    let row = json!({"key": "full", "fields": full, "field_expires_at_ms": {"f": FAR}});
    succeeds(&mut load(&local, "", row.to_string()));
    ask::<()>(
        &local,
        &format!("HSETEX escaped PXAT {FAR} FIELDS 1 {} 1", "\u{1}".repeat(1_048_000)),
    );
    for name in ["all.dump", "all.jsonl"] {
        succeeds(local.command("dump").arg(name));
        assert_eq!(local.redis(0).del(&["full", "escaped"]), Ok(2));
        assert_eq!(local.json(&format!("load {name}"))["keys"], 2);
        succeeds(local.command("dump --prefix none").arg(name));
        assert_eq!(local.json(&format!("load {name}"))["keys"], 0);
    }
}

#[test]
fn parts_that_several_hosts_load_are_verified_together() {
    let (old, new) = (Local::start(), Local::start());
    let content = old.fill(300);
    let names = ["1.dump", "2.jsonl", "3.dump.zst"];
    for (part, name) in (1..).zip(names) {
        succeeds(old.command(&format!("dump --part {part}/3")).arg(new.path(name)));
    }
    new.write_rows("other.csv", "other", 1, "1");
    fails(&mut new.command("load other.csv --receipts done"), "nothing was loaded");
    fails(&mut new.command("load --verify done"), "no part has been loaded");
    succeeds(&mut new.command("load 1.dump 3.dump.zst --receipts done"));
    fails(&mut new.command("load --verify done"), "2 of 3 parts have been loaded. Missing: 2");
    succeeds(
        new.command("load - --format jsonl --receipts done")
            .stdin(fs::File::open(new.path(names[1])).unwrap()),
    );
    assert_eq!(new.json("load --verify done"), json!({"parts": 3, "rows": 300}));
    new.assert_holds(0, &content);
    fails(old.command("load --verify").arg(new.path("done")), "2 receipts of another cluster");
}

#[test]
fn a_dump_that_is_cut_short_or_lacks_a_part_or_has_a_stale_one_is_refused() {
    let local = Local::start();
    local.fill(300);
    let [one, two, binary, third] =
        ["1/2 1.jsonl", "2/2 2.jsonl", "2/2 2.dump", "3/3 3.dump"].map(|flags| {
            succeeds(&mut local.command(&format!("dump --part {flags}")));
            fs::read(local.path(&flags[4..])).unwrap()
        });
    let folder = |parts: &[&[u8]]| {
        dry_run(&Vec::from_iter(["d/a", "d/b", "d/c"].into_iter().zip(parts.iter().copied())), "d")
    };
    assert!(folder(&[&one, &binary]).unwrap().contains("300 rows"));
    assert_refused(folder(&[&binary]), "part 1/2 of a dump is missing");
    assert_refused(folder(&[&third]), "part 1/3 of a dump is missing");
    assert_refused(folder(&[&one, &two, &third]), "may have the same keys");
    assert!(dry_run(&[("a", &one)], "a").unwrap().contains("not all of them are loaded"));

    let two = String::from_utf8(two).unwrap();
    let (start, rest) = two.split_at(two.find('\n').unwrap() + 1);
    assert_refused(folder(&[&one, start.as_bytes()]), "cut short");
    folder(&[&one, start.as_bytes(), rest.as_bytes()]).unwrap();
    let began: u64 = start.rsplit(' ').nth(1).unwrap().parse().unwrap();
    for minutes in [24 * 60, 10] {
        let stale = two.replace(&format!(" {began} "), &format!(" {} ", began - minutes * 60_000));
        let files = [("d/a", &one[..]), ("d/b", stale.as_bytes())];
        assert_refused(dry_run(&files, "d"), "left from an earlier run");
        assert_eq!(dry_run(&files, "d --parts-within 1h").is_ok(), minutes < 60);
    }
}

#[test]
fn a_dump_in_an_older_format_is_kept_although_it_is_of_this_era() {
    let local = Local::start();
    local.fill(3);
    for name in ["all.dump", "all.jsonl"] {
        succeeds(local.command("dump").arg(name));
        let mut older = fs::read(local.path(name)).unwrap();
        match name {
            "all.dump" => older["hotshard dump\n".len()] = 4,
            _ => older = older.split_inclusive(|byte| *byte == b'\n').nth(1).unwrap().into(),
        }
        fs::write(local.path(name), &older).unwrap();
        succeeds(local.command("dump").arg(name));
        assert_eq!(fs::read(local.path(&format!("{name}.kept-1"))).unwrap(), older);
    }
}

#[test]
fn a_file_that_is_written_anew_during_its_load_gives_no_row_of_the_new_version() {
    let local = Local::start();
    // It is longer than what is read ahead.
    local.write_rows("rows.csv", "k", 1000, &"1".repeat(60_000));
    let mut command = local.command("load rows.csv --no-check --rate 50 --parallel 1");
    let mut load = Running::start(command.stderr(Stdio::piped()));
    eventually("the load has begun", || local.redis(0).exists("k0") == Ok(true));
    let file = fs::File::options().write(true).open(local.path("rows.csv")).unwrap();
    file.write_all_at(b"2", file.metadata().unwrap().len() - 2).unwrap();
    let mut said = String::new();
    load.0.stderr.take().unwrap().read_to_string(&mut said).unwrap();
    assert!(!load.0.wait().unwrap().success() && said.contains("the file has changed"), "{said}");
    assert_eq!(local.redis(0).exists("k999"), Ok(false));
}
