use clap::Parser;
use hotshard_format::fields::FieldsBuf;
use hotshard_format::record::Record;
use hotshard_format::time::UnixMillis;
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

mod missing;
mod pipelines;

const LABEL: label::Label = label::Label {
    era: Era(7),
    part: 1,
    parts: 1,
    began: UnixMillis(9),
    prefixes: std::collections::BTreeSet::new(),
};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    options: Options,
}

/// Reads `content` as `load` would, given a file name and flags.
fn read(line: &str, content: impl AsRef<[u8]>) -> Result<Vec<Row<'static>>, String> {
    read_noting(line, content.as_ref(), &mut Notes::default()).map_err(|error| format!("{error:#}"))
}

fn read_noting(line: &str, content: &[u8], notes: &mut Notes) -> Result<Vec<Row<'static>>> {
    let name = Path::new(line.split(' ').next().unwrap());
    let mut rows = open(content, name, &Flags::parse_from(line.split(' ')).options, notes)?;
    all_of(&mut *rows, notes)
}

fn all_of(rows: &mut dyn Rows, notes: &mut Notes) -> Result<Vec<Row<'static>>> {
    let own = |it: Row| Row { kind: it.kind, ..row(&it.key, &it.value, it.expiry) };
    std::iter::from_fn(|| rows.next_row(notes).map(|it| it.map(own)).transpose()).collect()
}

fn row(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, expiry: Expiry) -> Row<'static> {
    let (key, value) = (key.as_ref().to_vec().into(), value.as_ref().to_vec().into());
    Row { key, kind: Kind::String, value, expiry, ..Row::default() }
}

fn hash(key: &str, fields: &[(&str, &str)], expiry: Expiry) -> Row<'static> {
    let value = FieldsBuf::from_iter(fields.iter().copied()).into_bytes();
    Row { kind: Kind::Hash, ..row(key, value, expiry) }
}

fn dump_of(rows: &[Row]) -> Vec<u8> {
    let mut file = Vec::new();
    let mut writer = dump::Writer::new(&mut file, LABEL).unwrap();
    for row in rows {
        let expires = if let Expiry::At(at) = row.expiry { Some(at) } else { None };
        writer
            .add(Record {
                key: &row.key,
                kind: row.kind,
                value: &row.value,
                expires,
                ..Record::default()
            })
            .unwrap();
    }
    writer.finish().unwrap();
    file
}

#[test]
fn files_as_people_save_them_read_like_a_clean_one() {
    let expected = [row("a", "1,5", Expiry::Never), row("é", "say \"hi\"", Expiry::Never)];
    let clean = "key,value\na,\"1,5\"\né,\"say \"\"hi\"\"\"\n";
    let utf16: Vec<u8> =
        format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let json =
        "{\"key\":\"a\",\"value\":\"1,5\"}\n{\"value\":\"say \\\"hi\\\"\",\"key\":\"\\u00e9\"}";
    let files: [(&str, Vec<u8>); _] = [
        ("a.csv", clean.into()),
        ("a.csv", clean.trim_end().into()),
        ("a.csv", format!("\u{feff}{}", clean.replace('\n', "\r\n")).into()),
        ("a.csv", clean.replace('\n', "\r").into()),
        ("a.csv", clean.replace('\n', "\n\n,\n  \n").into()),
        ("a.csv", clean.replace('\n', ",,\n").into()),
        ("a.csv", format!("Budgets for May\n\n{clean}").into()),
        ("a.csv", utf16),
        ("a.csv", "key, value\na, \"1,5\"\né,  say \"hi\"\n".into()),
        ("a.csv", "sep=;\nValue;KEY\n1,5;a\nsay \"hi\";é\n".into()),
        ("a.tsv", "n\tkey\tvalue\n1\ta\t1,5\n2\té\tsay \"hi\"\n".into()),
        ("a.csv --key-column id", clean.replace("key", "id").into()),
        ("a.csv --no-header", clean.replace("key,value\n", "").into()),
        ("a.jsonl", json.into()),
        ("a.JSONL", format!("\u{feff}{}\r\n", json.replace('\n', "\r\n \r\n")).into()),
        ("-", json.into()),
        ("- --no-header", format!("\u{feff}{json}").into()),
        ("a.jsonl", format!("\u{feff}{}", json.replace('\n', "\n\u{feff}")).into()),
        ("a.csv", clean.replace("\né", "\nkey,value\né").into()),
        ("a.csv", clean.replace("\né", "\r\n\u{feff}\"Key\",\"Value\"\r\né").into()),
        ("a.csv --no-header", clean.replace("\né", "\n\u{feff}é").into()),
        ("a.csv", clean.replace("value\n", "value\n---,-----\n").into()),
        ("a.csv", "key,value,ttl_seconds\na,\"1,5\",\\N\né,say \"hi\",-1\n".into()),
        ("any-name", dump_of(&expected)),
    ];
    for (line, content) in files {
        assert_eq!(
            read(line, &content).as_deref(),
            Ok(&expected[..]),
            "{}",
            content.escape_ascii()
        );
    }
}

#[test]
fn expiry_and_json_values_are_kept() {
    let expected = [
        row("7", "{\"a\": [1.50]}", Expiry::AfterMillis(60_000)),
        row("b", "12", Expiry::At(UnixMillis(4_102_444_800_000))),
    ];
    let csv = "key, value,TTL Seconds,expires_at_ms\n7,{\"a\": [1.50]},60.0\nb,12,,4102444800000\n";
    let json = r#"{"key": 7, "value": {"a": [1.50]}, "ttl_seconds": "60"}
                  {"key": "b", "value": 12, "ttl_seconds": null, "expires_at_ms": 4.1024448000000E+12}"#;
    assert_eq!(read("a.csv", csv).unwrap(), expected);
    assert_eq!(read("a.jsonl", json).unwrap(), expected);
}

#[test]
fn a_hash_is_read_from_json_lines_and_from_a_dump() {
    let expected = [hash("u", &[("age", "31"), ("likes", "é")], Expiry::At(UnixMillis(1 << 42)))];
    let json =
        r#"{"key": "u", "fields": {"likes": "é", "age": 31}, "expires_at_ms": 4398046511104}"#;
    assert_eq!(read("a.jsonl", json).unwrap(), expected);
    assert_eq!(read("a.dump", dump_of(&expected)).unwrap(), expected);
    let torn = Row { kind: Kind::Hash, ..row("u", "\x03age\x05x", Expiry::Never) };
    assert!(read("a.dump", dump_of(&[torn])).unwrap_err().contains("bad entry"));
}

#[test]
fn json_lines_with_other_names_say_that_no_flag_renames_them() {
    let error = read("a.jsonl --key-column id", r#"{"id": 1, "value": 2}"#).unwrap_err();
    assert!(error.contains("`id`") && error.contains("--key-column do not apply"), "{error}");
}

#[test]
fn a_bad_file_is_reported_with_its_line_and_cause() {
    let long_key = format!("key,value\n{},1\n", "k".repeat(MAX_KEY + 1));
    let endless = format!("key,value\na,\"{}", "x\n".repeat(MAX_ROW_BYTES));
    let files: [(&str, &[u8], &str); _] = [
        ("a.csv", b"", "the file is empty"),
        ("a.csv", b"a,1\nb,2\n", "line 1: no header"),
        ("a.csv", b"key , value\na , 1\n", "line 2: there are spaces around"),
        ("a.csv", b"key,value,ttl_seconds\na,1,8.64E+04\n", "line 2: ttl_seconds must be a whole"),
        ("a.csv", b"key,value,ttl_seconds\na,1,1.25e1\n", "line 2: ttl_seconds must be a whole"),
        ("a.csv", b"key,value\n,1\n", "line 2: the key is empty"),
        ("a.csv", b"key,value,key\n", "line 1: two columns"),
        ("a.csv", b"key,value\r\n\r\na,\"1\r\n2\"\r\nb\r\n", "line 5: expected 2 fields"),
        ("a.csv", b"key,value\r\ra,1,5\r", "line 3: expected 2 fields but found 3"),
        ("a.csv", b"key,value\na,\"1\nb,2\n", "line 2: a quote is never closed"),
        ("a.csv", b"key,value\na,\"1\nb,\"2\"\n", "line 2: field 2 goes on after"),
        ("a.csv", b"key,value\na,caf\xe9\n", "line 2: it is not UTF-8"),
        ("a.csv", b"key,value,ttl_seconds\na,1,1.5\n", "line 2: ttl_seconds must be a whole"),
        ("a.csv", b"key,value,expires_at_ms\na,1,1800000000\n", "line 2: expires_at_ms must be"),
        ("a.csv", long_key.as_bytes(), "line 2: a key is at most"),
        ("a.csv", endless.as_bytes(), "line 2: it is over 13 MiB"),
        ("a.csv --no-header", b"a;1,5\n", "line 1: cannot tell"),
        ("a.jsonl", b"\n{\"key\":\"a\"}\n", "line 2: the value is null or missing"),
        ("a.jsonl", b"{\"key\":\"a\",\"value\":1,\"ttl\":5}", "line 1: unknown field `ttl`"),
        ("a.jsonl", b"{\"key\":\"a\",\"value\":null}", "line 1: the value is null"),
        ("a.json", b"[\n{\"key\":\"a\",\"value\":1}\n]", "line 1: this is a JSON array"),
        ("a.jsonl", b"# budgets\n", "line 1: expected one JSON object"),
        ("a.jsonl", b"{\"key\":1,\"value\":1}\r{}", "line 1: lines must end with LF"),
        ("a.jsonl", b"{\"key\":1,\"value\":NaN}", "line 1: it is not valid JSON"),
        ("a.jsonl", b"{\"key\":1,\"value\":1}{\"key\":2}", "line 1: there is more after"),
        ("-", b"{\n  \"key\": 1,\n  \"value\": 1\n}", "line 1: the object does not end"),
        ("-", b"[{\"key\":1,\"value\":1}]", "line 1: this is a JSON array"),
        ("-", b"{\"key\":4.2e+15,\"value\":1}", "line 1: the key \"4.2e+15\" is a number that"),
        ("a.csv", b"key,value\n4.20001E+15,a\n", "line 2: the key \"4.20001E+15\" is a number"),
        ("a.csv", b"key;value\nuser:4,2E+15;a\n", "line 2: the key \"user:4,2E+15\" is a number"),
        ("a.csv", b"key,value\n#N/A,1\n", "line 2: the key \"#N/A\" is what an export"),
        ("a.csv", b"key,value\n=\"007\",1\n", "line 2: the key \"=\\\"007\\\"\" is a spreadsheet"),
        ("a.csv", b"key,value\na,1\nvalue,key\n2,b\n", "line 3: this is a header unlike"),
        ("a.csv", b"key,value\na,1\nkey, value\nb, 2\n", "line 3: this is a header unlike"),
        ("a.csv", b"key,value,ttl_seconds\nkey,value,expires_at_ms\n", "line 2: this is a header"),
        ("a.csv", b"key,value,TTL\na,1,60\n", "line 1: the column \"TTL\" is not read"),
        ("a.csv", b"key,value,ttl_seconds\na,1,1800000000\n", "line 2: ttl_seconds is 1800000000,"),
        ("a.csv", b"key,value,ttl_seconds\na,1200,60\nb,12", "line 3: the file seems cut short"),
        ("-", b"*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\n1\r\n", "these are Redis commands"),
        ("a.csv --format csv", b"\x1f\x8b\x08\0", "cannot read: the gzip file is damaged or cut"),
        ("a.dump", b"\x28\xb5\x2f\xfd\x04", "cannot read: the zstd file is damaged or cut"),
        ("- --no-header", b"PAR1\x15\x04,\x15", "this is a Parquet file"),
        ("a.rdb", b"REDIS0011\xfa\tredis-ver", "this is a Redis or Valkey RDB file"),
        ("a.xlsx", b"PK\x03\x04\x14\0", "this is an xlsx"),
        ("a.dump", b"hotshard dump\n\x07\0", "the dump has version 7"),
        ("a.jsonl", b"{\"key\":1,\"fields\":{}}", "line 1: a hash needs at least one field"),
        (
            "a.jsonl",
            b"{\"key\":1,\"fields\":{\"a\":null}}",
            "line 1: the field \"a\": the value is null",
        ),
    ];
    for (line, content, expected) in files {
        let error = read(line, content).unwrap_err();
        assert!(error.starts_with(expected), "expected {expected:?} but got {error:?}");
    }
}

fn utf16(units: impl IntoIterator<Item = u16>) -> Vec<u8> {
    [0xfeff].into_iter().chain(units).flat_map(u16::to_le_bytes).collect()
}

#[test]
fn a_file_that_could_be_misread_is_refused() {
    let whole = utf16("key,value\nbudget:1,1200\n".encode_utf16());
    let half = |text: &str| utf16(text.encode_utf16().map(|it| if it == 63 { 0xd83d } else { it }));
    let (csv, json) = (half("key,value\na,1\nb?,2\n"), half("{\"key\":\"?\",\"value\":1}"));
    let files: [(&str, &[u8], &str); _] = [
        ("a.csv", b"key,value,ttl_seconds\na,1\nb,2,60\nc,25", "line 4: the file seems cut"),
        ("a.csv", b"key,value,ttl_seconds\nc,25", "line 2: the file seems cut"),
        ("a.csv", &whole[..whole.len() - 3], "line 2: it is not UTF-8"),
        ("a.csv", &csv, "line 3: it is not UTF-8"),
        ("a.jsonl", &json, "line 1: it is not UTF-8"),
        ("a.csv --no-header", &whole[2..], "this seems to be UTF-16"),
        ("a.csv --no-header", b"\xff\xfe\0\0a\0\0\0,\0\0\0", "this is text in UTF-32"),
        ("a.csv", b"key, value\na, 1\nkey,value\nb,  2\n", "line 3: this is a header unlike"),
        ("a.csv --literal=", b"May,\nkey,value\na,1\nJune,\nkey,value\n", "line 5: a further file"),
        ("a.csv", b"Year:,26\nkey,value\na,1\nYear:,27\nkey,value\n", "line 5: a further file"),
        ("a.csv --literal=", b"key,value\na,1\nsep=,\nkey,value\n", "line 4: a further file"),
        ("a.csv", b"key,value\na,1\nFor June, final\nkey,value\n", "line 4: a further file"),
        ("a.csv", b"budget:1,5\nkey,value\nuser:1,x\n", "line 1: \"budget:1\" looks like a row"),
        ("a.csv", b"'key','value'\n'a','1'\n", "line 1: the column \"'key'\" has quotes"),
        ("a.csv", b"key, \"\"\"value\"\"\"\n", "line 1: the column \"\\\"value\\\"\" has quotes"),
        ("a.csv", b"key,value,key_ttl\n", "line 1: the column \"key_ttl\" is not read"),
        ("a.csv", b"key,value,Valid until\n", "line 1: the column \"Valid until\" is not read"),
        ("a.csv", b"key,value,expires_at_ms\na,1,202701070930\n", "line 2: expires_at_ms must"),
        ("a.csv", b"key,value,expires_at_ms\na,1,20270107093000\n", "line 2: expires_at_ms must"),
        ("a.tsv", b"key\tvalue\na\t\"x\nb\t5\"\n", "line 2: a field in quotes holds"),
        (
            "a.jsonl",
            br#"{"key":1,"fields":{"a":1,"\u0061":2}}"#,
            "line 1: the field \"a\" is given",
        ),
    ];
    let wrong = files.map(|(line, content, expected)| match read(line, content) {
        Err(error) if error.starts_with(expected) => String::new(),
        other => format!("{}: {other:?}\n", content.escape_ascii()),
    });
    assert!(wrong.concat().is_empty(), "{}", wrong.concat());
}

#[test]
fn the_first_header_decides_how_a_file_is_read() {
    let (never, soon) = (Expiry::Never, Expiry::AfterMillis(600_000));
    let files = [
        ("key\tvalue\na\tid,key,value\n", row("a", "id,key,value", never)),
        ("key;value\na;key,value,key\n", row("a", "key,value,key", never)),
        ("key, value, \"ttl_seconds\"\na, 5, 600\n", row("a", "5", soon)),
        ("key,value, \"ttl_seconds\"\na,5, 600\n", row("a", "5", soon)),
        ("key, \"x, y\", \"value\", z\na, 1, 5, 2\n", row("a", "5", never)),
        ("May,\nkey,value,settled\na,5,no\nkey,value,settled\n", row("a", "5", never)),
    ];
    for (content, expected) in files {
        assert_eq!(read("a.csv", content), Ok(vec![expected]), "{content}");
    }
}

#[test]
fn a_csv_file_passes_in_parts_only_if_it_does_in_order() {
    let options = Flags::parse_from(["load"]).options;
    let file = tempfile::Builder::new().suffix(".csv").tempfile().unwrap();
    let oddities: [(&[u8], _); 7] = [
        (b"k,\"v\"\n", Some(true)),
        (b"k,\"a\nb,c\nd,e\"\n", None),
        (b"key,value\n", None),
        (b"k,\"open\n", Some(false)),
        (b"k,v,more\n", Some(false)),
        (b"A title,x\nkey,value\n", Some(false)),
        (b"\xff\xfek\0,\0v\0\n", Some(false)),
    ];
    for ((odd, passes), place) in oddities.into_iter().flat_map(|it| (1..9).map(move |at| (it, at)))
    {
        let rows = |count| b"user:1,value\n".repeat(count);
        std::fs::write(&file, [b"key,value\n", &rows(place)[..], odd, &rows(8 - place)].concat())
            .unwrap();
        let [whole, cut @ ..] = [1, 2, 3, 8].map(|parts| {
            parts::check(file.path(), (parts, 3), &options, &indicatif::ProgressBar::hidden())
                .is_some()
        });
        assert_eq!(whole, passes.unwrap_or(true), "{odd:?}");
        assert!(passes.is_none() || cut == [whole; 3], "{odd:?} after {place} rows: {cut:?}");
    }
}

#[test]
fn parts_give_the_rows_lines_and_notes_that_reading_in_order_does() {
    let (options, bar) = (Flags::parse_from(["load"]).options, indicatif::ProgressBar::hidden());
    let told = |mut rows: Box<dyn Rows>, mut notes: Notes| {
        let show = || rows.next_row(&mut notes).unwrap().map(|row| format!("{row:?}"));
        (Vec::from_iter(std::iter::from_fn(show)), notes.into_all())
    };
    let csv = "\u{feff}key;value\r\n".to_owned()
        + &"a:1;one\r\n\nb:2;\"two\nc:3;lines\"\nd:4;x\re:5;y\n".repeat(9)
        + "Total;1,200\nf:6;unended";
    let line = |key| format!("{{\"key\": \"{key}\", \"value\": \"v\"}}\n\n");
    let jsonl = line("a").repeat(20) + &line("Total").repeat(9);
    for (suffix, text) in [(".csv", csv), (".jsonl", jsonl)] {
        let file = tempfile::Builder::new().suffix(suffix).tempfile().unwrap();
        std::fs::write(&file, &text).unwrap();
        let mut notes = Notes::default();
        let in_order = told(open_path(file.path(), &options, &mut notes, &bar).unwrap(), notes);
        assert!(in_order.0.len() > 20 && !in_order.1.is_empty());
        let cut = |count| parts::check(file.path(), (count, 3), &options, &bar).unwrap().1;
        for count in 5..30 {
            assert_eq!(told(cut(count).read(3, &bar).unwrap(), Notes::default()), in_order);
        }
        let parts = cut(9);
        std::fs::write(&file, &text[..100]).unwrap();
        assert!(parts.read(3, &bar).is_none());
    }
}

#[test]
fn a_file_that_is_read_ahead_gives_the_same_rows_notes_and_fault() {
    let (options, bar) = (Flags::parse_from(["load"]).options, indicatif::ProgressBar::hidden());
    let told = |open: &dyn Fn(&mut Notes) -> Result<Box<dyn Rows>>| {
        let (mut notes, mut all) = (Notes::default(), Vec::new());
        let end = open(&mut notes).and_then(|mut rows| {
            while let Some(row) = rows.next_row(&mut notes)? {
                all.push(format!("{row:?}"));
            }
            Ok(())
        });
        (all, notes.into_all(), end.map_err(|error| format!("{error:#}")))
    };
    let long = "Title\nkey,value\n".to_owned() + &"a,1\n".repeat(20_000) + "Total,2\n";
    for text in ["", "no header", "key,value\n", &long, &(long.clone() + "b,\"open")] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let in_order = told(&|notes| open_path(file.path(), &options, notes, &bar));
        assert!(
            told(&|notes| ahead::Ahead::begin(file.path(), &options, 0, &bar).open(notes))
                == in_order
        );
    }
}

#[test]
fn a_check_in_parts_finds_a_fault_on_any_line() {
    let valid = |lines: &[String], parts| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("\u{feff}{}", lines.join("\r\n"))).unwrap();
        let options = Flags::parse_from(["load"]).options;
        parts::check(file.path(), (parts, 3), &options, &indicatif::ProgressBar::hidden()).is_some()
    };
    let line = |n: usize| format!(r#"{{"key": {n}, "value": "{}"}}"#, "é".repeat(n * n + 1));
    let lines: Vec<String> = (0..12).map(line).collect();
    for parts in [1, 2, 3, 8, 40] {
        assert!(valid(&lines, parts));
        for broken in 0..lines.len() {
            let mut lines = lines.clone();
            lines[broken].pop();
            assert!(!valid(&lines, parts), "line {broken} in {parts} parts");
        }
    }
}

#[test]
fn an_expiry_in_another_unit_is_refused_with_that_unit() {
    let load = |at: u64| read("a.csv", format!("key,value,expires_at_ms\na,1,{at}\n"));
    let seconds = 1_800_000_000;
    for (factor, unit) in [(1, " seconds"), (1_000_000, "microseconds"), (1_000_000_000, "nano")] {
        let error = load(seconds * factor).unwrap_err();
        assert!(error.contains(unit), "{error}");
    }
    let end_of_9999 = UnixMillis(253_402_300_799_999);
    assert_eq!(load(end_of_9999.0), Ok(vec![row("a", "1", Expiry::At(end_of_9999))]));
}

#[test]
fn keys_that_only_resemble_mistakes_are_stored_without_a_word() {
    let keys =
        ["PAR1", "{user}:1", "4e15", "12e45678", "1.5", "v1.2e3", "aX4E+15", "key", "-", "ｋ"];
    for key in keys {
        let mut notes = Notes::default();
        let rows = read_noting("- --no-header", format!("{key},-\n").as_bytes(), &mut notes);
        assert_eq!((rows.unwrap(), notes.into_all()), (vec![row(key, "-", Expiry::Never)], vec![]));
    }
}

#[test]
fn as_written_stores_what_looks_like_a_mistake() {
    let rows = read("a.csv --as-written", "key,value,ttl\n4.2E+15,a,1\nkey,value,ttl\n");
    let expected = [("4.2E+15", "a"), ("key", "value")];
    assert_eq!(rows.unwrap(), expected.map(|(key, value)| row(key, value, Expiry::Never)));
}

#[test]
fn the_first_doubtful_row_of_each_kind_gets_a_note() {
    let hidden = [" a", "a ", "a\0", "\x1b[32ma", "a\u{a0}", "a\u{200b}b", "e\u{301}"];
    let others = [
        ("Total,5", "row of totals"),
        ("a,2.5E+11", "rounded"),
        ("key,value", "is a header"),
        ("a,250000.0", "plain digits"),
        ("a,\"1,250,000\"", "plain digits"),
        ("a,250\u{a0}000", "plain digits"),
        ("a, 250000", "plain digits"),
        ("17.0,a", "an id that was formatted"),
    ];
    let hidden = hidden.map(|key| (format!("{key},1"), "hidden character"));
    for (line, remark) in hidden.into_iter().chain(others.map(|(it, why)| (it.into(), why))) {
        let (file, mut notes) = (format!("key,value\né b,1\n{line}\n{line}\n"), Notes::default());
        read_noting("a.csv", file.as_bytes(), &mut notes).unwrap();
        let [note] = &notes.into_all()[..] else { panic!("{line:?} should get one note") };
        assert!(note.starts_with("line 3") && note.contains(remark), "{note}");
    }
}

#[test]
fn a_doubtful_field_of_a_hash_gets_a_note() {
    let (file, mut notes) = (r#"{"key": "a", "fields": {"b": 1, "c": 31.0}}"#, Notes::default());
    read_noting("a.jsonl", file.as_bytes(), &mut notes).unwrap();
    let [note] = &notes.into_all()[..] else { panic!("it should get one note") };
    assert!(note.starts_with(r#"line 1: the value "31.0""#), "{note}");
}

#[test]
fn every_cut_and_every_flipped_bit_of_a_dump_is_reported() {
    let file = dump_of(&[row("a", "1", Expiry::At(UnixMillis(5))), row("", "", Expiry::Never)]);
    for position in 0..file.len() {
        assert!(read("a.dump", &file[..position]).is_err(), "cut at {position}");
        for bit in 0..8 {
            let mut damaged = file.clone();
            damaged[position] ^= 1 << bit;
            assert!(read("a.dump", damaged).is_err(), "bit {bit} of byte {position}");
        }
    }
    assert!(read("a.dump", file.repeat(2)).unwrap_err().contains("goes on after its end"));
}

#[test]
fn a_dump_that_lacks_a_whole_block_is_reported() {
    let longest = row("k".repeat(MAX_KEY), "v".repeat(MAX_VALUE), Expiry::Never);
    let rows = [longest.clone(), longest];
    let mut file = dump_of(&rows);
    assert!(read("a.dump", &file).unwrap() == rows);
    let (head, end) = (24, 12);
    file.drain(head..head + (file.len() - head - end) / 2);
    assert!(read("a.dump", file).unwrap_err().contains("damaged"));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn what_a_csv_library_writes_is_read_back(
        pairs in vec(("k[a\"é,;\r\n ]{0,6}", "[a\"é,;\r\n ]{0,6}"), 0..20),
        delimiter in prop::sample::select(b",;\t|".as_slice()),
    ) {
        let mut writer = ::csv::WriterBuilder::new().delimiter(delimiter).from_writer(Vec::new());
        writer.write_record(["key", "value"]).unwrap();
        pairs.iter().for_each(|(key, value)| writer.write_record([key, value]).unwrap());
        let expected = pairs.iter().map(|(key, value)| row(key, value, Expiry::Never)).collect();
        prop_assert_eq!(read("a.csv --as-written", writer.into_inner().unwrap()), Ok(expected));
    }
}

#[test]
fn a_list_of_members_is_a_set_or_is_refused_with_the_cause() {
    let set = |members: &[&[u8]]| {
        let value = FieldsBuf::names(members).into_bytes();
        Ok(vec![Row { kind: Kind::Set, ..row("k", value, Expiry::Never) }])
    };
    let json = |flags: &str, rest: &str| {
        read(&format!("a.jsonl{flags}"), format!(r#"{{"key": "k", {rest}}}"#))
    };
    assert_eq!(
        json("", r#""members": ["b", 12345678901234567890, "b"]"#),
        set(&[b"b", b"12345678901234567890"])
    );
    assert_eq!(json("", r#""members_base64": ["/w=="], "value": null"#), set(&[b"\xff"]));
    assert_eq!(json(" --merge --skip-missing", r#""members": ["a", null]"#), set(&[b"a"]));
    assert_eq!(json("", r#""members": null, "value": 1"#), Ok(vec![row("k", "1", Expiry::Never)]));
    assert_eq!(read("a.csv --members-column In", "key,in\nk,\"[1, 2]\"\n"), set(&[b"1", b"2"]));
    for (rest, cause) in [
        (r#""members": []"#, "at least one member"),
        (r#""members": "a,b""#, "a set is a list"),
        (r#""members": [["a"]]"#, "a string or a number"),
        (r#""members": ["a", null]"#, "null or missing"),
        (r#""members": [1.2345e+17]"#, "has rounded"),
        (r#""members": ["a"], "value": 1"#, "only one of them"),
        (r#""members": ["a"], "delete": true"#, "has a value too"),
    ] {
        assert!(json("", rest).unwrap_err().contains(cause), "{rest}: {:?}", json("", rest));
    }
}
