//! Missing and doubtful values.

use hotshard_format::record::Content;

use super::*;

const SPELLINGS: [&str; 22] = [
    "",
    " ",
    "\u{a0}",
    "\0",
    "\"\"",
    r"\N",
    r"\\N",
    "NULL",
    "null",
    " Null ",
    "'NULL'",
    "(null)",
    "NaN",
    "nan",
    "NA",
    "<NA>",
    "n/a",
    "None",
    "#N/A",
    "#DIV/0!",
    "undefined",
    "-Infinity",
];

/// Reads a file twice, as `load` does, and gives each row to `judge`.
fn judged<T>(flags: &[&str], file: &str, judge: impl Fn(&Row) -> T) -> Result<Vec<T>, String> {
    let options = Flags::parse_from([&["load"], flags].concat()).options;
    let (mut columns, mut notes) = (Columns::default(), Notes::default());
    let mut pass = || {
        let mut rows = open(file.as_bytes(), Path::new("-"), &options, &mut notes)?;
        let mut verdicts = Vec::new();
        while let Some(mut row) = rows.next_row(&mut notes)? {
            columns.compare(&mut row);
            verdicts.push(judge(&row));
        }
        anyhow::Ok(verdicts)
    };
    pass().and_then(|_| pass()).map_err(|error| format!("{error:#}"))
}

#[test]
fn a_missing_value_is_refused_skipped_or_stored_as_the_flags_say() {
    for text in SPELLINGS {
        let json = serde_json::to_string(text).unwrap();
        let first = r#"{"key": "a", "value": 1}"#;
        for file in [
            format!("key,value\nb,\"{}\"\na,1\n", text.replace('"', "\"\"")),
            format!("{first}\n{{\"key\": \"b\", \"value\": {json}}}\n"),
            format!("{first}\n{{\"key\": \"b\", \"fields\": {{\"x\": 1, \"y\": {json}}}}}\n"),
        ] {
            let stored = |flags: &[&str]| {
                let value = |row: &Row| row.values().last().unwrap().to_vec();
                let rows = judged(flags, &file, |row| (!row.is_skipped()).then(|| value(row)))?;
                Ok::<_, String>(rows.into_iter().flatten().collect::<Vec<_>>())
            };
            let error = stored(&["--literal=other"]).unwrap_err();
            for part in ["line 2: ", &quoted(text.as_bytes()), "--skip-missing", "--literal="] {
                assert!(error.contains(part), "{error}");
            }
            assert_eq!(stored(&["--skip-missing"]), Ok(vec!["1".into()]), "{file}");
            let literal = format!("--literal={text}");
            for flags in [&[&*literal][..], &[&literal, "--skip-missing"], &["--as-written"]] {
                assert!(stored(flags).unwrap().contains(&text.into()), "{file} {flags:?}");
            }
        }
    }
}

#[test]
fn a_null_or_an_absent_member_is_refused_or_skipped_but_never_stored() {
    let fields = ["null", "{}", r#"{"x": 1, "y": null}"#].map(|it| format!(r#", "fields": {it}"#));
    for rest in ["", r#", "value": null"#].into_iter().chain(fields.iter().map(String::as_str)) {
        let file = format!(r#"{{"key": "a"{rest}}}"#);
        for flags in [&[][..], &["--literal=null"], &["--as-written"]] {
            let error = judged(flags, &file, |_| ()).unwrap_err();
            assert!(error.starts_with("line 1: ") && error.contains("--skip-missing"), "{error}");
        }
        assert_eq!(judged(&["--skip-missing"], &file, |row| row.is_skipped()), Ok(vec![true]));
    }
    for word in ["NaN", "-Infinity"] {
        let error = read("a.jsonl", format!(r#"{{"key": "é", "value": {word}}}"#)).unwrap_err();
        assert!(error.contains(word.trim_start_matches('-')), "{error}");
    }
}

#[test]
fn values_that_only_resemble_missing_ones_are_stored() {
    for value in ["0", "false", "nano", "Nonesuch", "null island", "N", "[]", "[null, 1]"] {
        let rows = read("a.csv", format!("key;value\na;{value}\n"));
        assert_eq!(rows, Ok(vec![row("a", value, Expiry::Never)]));
    }
}

/// What the file's first row would take from a key that holds `live`, or nothing.
fn harm(file: &str, live: &Row) -> String {
    let expires = if let Expiry::At(at) = live.expiry { Some(at) } else { None };
    let live = Content { kind: live.kind, value: &live.value, expires };
    let harms = judged(&[], file, |row| row.harm_to(live).filter(|_| row.may_harm()));
    harms.unwrap().swap_remove(0).unwrap_or_default()
}

#[test]
fn a_missing_expiry_harms_only_a_key_that_has_one() {
    let (brief, lasting) = (row("a", "1", Expiry::At(UnixMillis(9))), row("a", "1", Expiry::Never));
    let csv = |ttl| format!("key,value,ttl_seconds,expires_at_ms\na,2,{ttl},\n");
    let json = |rest| format!("{{\"key\": \"a\", \"value\": 2{rest}}}\n");
    let omitted = json("") + &json(r#", "ttl_seconds": 5"#);
    for file in [csv(""), csv(r"\N"), csv("NULL"), json(r#", "ttl_seconds": null"#), omitted] {
        assert!(harm(&file, &brief).starts_with("the expiry is missing"), "{file}");
        assert_eq!(harm(&file, &lasting), "");
    }
    let stated = json(r#", "expires_at_ms": -1"#);
    for file in [csv("-1"), csv("60"), stated, json(""), "key,value\na,2\n".into()] {
        assert_eq!(harm(&file, &brief), "", "{file}");
    }
}

#[test]
fn a_value_that_may_be_a_spoilt_counter_harms_only_a_counter() {
    let (counter, text) = (row("a", "900", Expiry::Never), row("a", "0.5", Expiry::Never));
    let file = |value| format!("key;value\na;{value}\n");
    for value in
        ["1200.0", "1,200", "1.200", "2.5E+11", " 12", "+5", "$12", "１２", "0.75", "paused"]
    {
        assert!(harm(&file(value), &counter).contains(&quoted(value.as_bytes())), "{value}");
        assert_eq!(harm(&file(value), &text), "");
    }
    for value in ["1200", "-3"] {
        assert_eq!(harm(&file(value), &counter), "");
    }
    assert_eq!(harm(&file("0.75"), &row("a", "1", Expiry::Never)), "");
    let live = hash("a", &[("age", "31")], Expiry::Never);
    assert!(harm(r#"{"key": "a", "fields": {"age": 31.0}}"#, &live).contains("\"31.0\""));
}

#[test]
fn any_word_harms_a_counter() {
    let counter = row("budget:1", "900", Expiry::Never);
    for word in ["TBD", "n.a.", "about 2500", "12k", "1200 EUR"] {
        let file = |other| format!("key,value\nbudget:1,{word}\n{other},5\n");
        assert!(harm(&file("budget:2"), &counter).contains(word), "{word}");
        assert!(harm(&file("cap:2"), &counter).contains(word), "{word}");
    }
    let line = |age| format!("{{\"key\": \"a\", \"fields\": {{\"age\": {age}}}}}\n");
    let live = hash("a", &[("age", "31")], Expiry::Never);
    assert!(harm(&(line("\"unknown\"") + &line("40")), &live).contains("unknown"));
    assert!(harm(&line("0.5"), &live).contains("0.5"));
    assert!(harm(&line("40"), &counter).starts_with("fields would replace"));
}

#[test]
fn mere_punctuation_harms_any_key_but_one_that_it_empties() {
    let file = |value| format!("key;value\na;{value}\n");
    let string = |value| row("a", value, Expiry::Never);
    for live in [string("900"), string("sports"), hash("a", &[("x", "1")], Expiry::Never)] {
        for value in ["-", "?", ".", "{}", "—"] {
            assert!(harm(&file(value), &live).contains(value), "{value}");
        }
    }
    assert_eq!(harm(&file("[]"), &string("[7]")), "");
}

#[test]
fn a_short_row_harms_any_key_that_it_would_change() {
    let file = "key,name,value,ttl_seconds\na,500,60\n";
    assert!(harm(file, &row("a", "500", Expiry::Never)).starts_with("the row has fewer fields"));
    assert_eq!(harm(file, &row("a", "60", Expiry::Never)), "");
}

#[test]
fn a_hash_that_lacks_a_field_of_the_others_harms_only_a_key_that_has_more() {
    let line = |fields| format!("{{\"key\": \"a\", \"fields\": {{{fields}}}}}\n");
    let (sparse, full) = (line(r#""x": 1"#), line(r#""x": 1, "y": 2"#));
    let live = |fields: &[_]| hash("a", fields, Expiry::Never);
    let both = live(&[("x", "5"), ("y", "6")]);
    assert!(harm(&(sparse.clone() + &full), &both).starts_with("the field \"y\" is missing"));
    assert_eq!(harm(&(sparse.clone() + &full), &live(&[("x", "5")])), "");
    assert_eq!(harm(&sparse.repeat(2), &both), "");
}
