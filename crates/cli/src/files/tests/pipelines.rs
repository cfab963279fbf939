//! What Spark and warehouses write.

use std::fs;
use std::io::Write;

use hotshard_format::fields::Field;

use super::*;

const IN_2100: UnixMillis = UnixMillis(4_102_444_800_000);

fn deletion(key: &str) -> Row<'static> {
    hash(key, &[], Expiry::Never)
}

/// A hash whose first field expires in 2100.
fn expiring(key: &str, fields: &[(&[u8], &[u8])]) -> Row<'static> {
    let mut expires = Some(IN_2100);
    let field = |&(name, value)| Field { name, value, expires: expires.take() };
    let value = FieldsBuf::from_iter(fields.iter().map(field)).into_bytes();
    Row { kind: Kind::Hash, ..row(key, value, Expiry::Never) }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, String>, complaint: &str) {
    assert!(result.as_ref().is_err_and(|error| error.contains(complaint)), "{result:?}");
}

#[test]
fn compressed_files_can_be_joined_but_not_cut() {
    for name in ["a.csv.gz", "a.csv.zst"] {
        let packed = |text: &str| {
            let mut file = Vec::new();
            let mut output = compression::Packing::new(&mut file, name.as_ref()).unwrap();
            output.writer().write_all(text.as_bytes()).unwrap();
            output.finish().unwrap();
            file
        };
        let first = packed("key,value\na,1\n");
        let rows = read("-", [first.clone(), packed("b,2\n")].concat());
        assert_eq!(rows.unwrap(), [row("a", "1", Expiry::Never), row("b", "2", Expiry::Never)]);
        (4..first.len()).for_each(|cut| assert_refused(read(name, &first[..cut]), "cut short"));
    }
}

#[test]
fn text_has_binary_values_deletes_and_hashes() {
    let expected = [row("a", [0; 4], Expiry::Never), deletion("b"), row("c", "1", Expiry::Never)];
    let csv = "key,value,value_base64,delete\na,,AAAAAA==,\nb,,,True\nc,1,NULL,false\n";
    let json = r#"{"key": "a", "value_base64": "AAAA\r\nAA=="}
        {"key": "b", "value": null, "delete": true}
        {"key": "c", "value": 1, "delete": false}"#;
    assert_eq!(read("-", csv).unwrap(), expected);
    assert_eq!(read("-", json).unwrap(), expected);
    assert_eq!(read("-", "key,delete\nb,t\n").unwrap(), [deletion("b")]);
    let (line, table) = ("- --key-column id --field-columns age,geo", "id,age,geo\nu,31,\n");
    assert_refused(read(line, table), "line 2: the field \"geo\": the value \"\"");
    let merged = read(&format!("{line} --merge --skip-missing"), table);
    assert_eq!(merged.unwrap(), [hash("u", &[("age", "31")], Expiry::Never)]);
    for (file, complaint) in [
        ("key,value_base64\na,NULL\n", "a missing one"),
        ("key,value_base64\na,x!\n", "not standard base64"),
        ("key,value,value_base64\na,1,AAAA\n", "not both"),
        ("key,value,delete\na,1,true\n", "has a value too"),
        ("key,delete\na,maybe\n", "true or false"),
        ("key,delete\na,false\n", "null or missing"),
        (r#"{"key":1,"fields":{"a":1},"field_expires_at_ms":{"b":4102444800000}}"#, "not among"),
        (r#"{"key":1,"fields":{"a":1},"field_expires_at_ms":{"a":4102444800}}"#, "like seconds"),
    ] {
        assert_refused(read("-", file), complaint);
    }
}

#[test]
fn a_dump_in_json_lines_reads_back_exactly() {
    let rows = [
        row("", "", Expiry::At(UnixMillis(1 << 62))),
        row("4.2E+15", "NULL", Expiry::Never),
        row([0xff], [0xfe, b'\n'], Expiry::At(IN_2100)),
        row("long", vec![0; MAX_VALUE], Expiry::Never),
        expiring("text", &[(b"z", b""), (b"a", b"\"\n")]),
        expiring("bytes", &[(b"\xff", b"1"), (b"", b"")]),
    ];
    let mut file = Vec::new();
    let mut writer = jsonl::dump::Writer::new(&mut file, LABEL);
    for Row { key, kind, value, expiry, .. } in &rows {
        let expires = if let Expiry::At(at) = expiry { Some(*at) } else { None };
        let record = Record { key, kind: *kind, value, expires, ..Record::default() };
        writer.add(record).unwrap();
    }
    writer.finish().unwrap();
    assert!(read("-", &file).unwrap() == rows);
    assert!(dump::Earlier::of(&file[..]).unwrap() == dump::Earlier::Dump(Some(Era(7))));
    assert_eq!(jsonl::signs_of(br#"{"key":"a","value":1200.0,"dump":"07"}"#), None);
}

fn parquet(flags: &str, content: &[u8]) -> Result<Vec<Row<'static>>, String> {
    let (file, mut notes) = (tempfile::NamedTempFile::new().unwrap(), Notes::default());
    fs::write(&file, content).unwrap();
    let options = Flags::parse_from(["load"].into_iter().chain(flags.split_whitespace())).options;
    open_path(file.path(), &options, &mut notes, &ProgressBar::hidden())
        .and_then(|mut rows| all_of(&mut *rows, &mut notes))
        .map_err(|error| format!("{error:#}"))
}

macro_rules! fixture {
    ($name:literal) => {
        include_bytes!(concat!("../../../tests/fixtures/parquet/", $name, ".parquet"))
    };
}

#[test]
fn parquet_from_real_writers_is_read_or_refused_by_name() {
    let user =
        expiring("user:1", &[(b"age", b"31"), (b"score", b"0.1"), (b"likes", b"[\"cars\"]")]);
    let expected = [row("budget:1", "1200", Expiry::At(IN_2100)), user, deletion("user:2")];
    assert_eq!(parquet("", fixture!("duckdb")).unwrap(), expected);
    let binary = fixture!("binary");
    let expected = [row("7", [0; 4], Expiry::Never), row("8", [0xff], Expiry::Never)];
    assert_eq!(parquet("", binary).unwrap(), expected);
    assert_refused(parquet("--key-column id", binary), "floating-point");
    assert_refused(parquet("", &binary[..binary.len() - 1]), "cut short");
    assert_refused(parquet("", fixture!("brotli")), "Brotli");
    assert_refused(parquet("", fixture!("timedelta")), "timedelta");
    assert_refused(parquet("--as-written", fixture!("pandas")), "row 2: the value is null");
    let first = &parquet("--skip-missing", fixture!("pandas")).unwrap()[0];
    assert_eq!(*first, row("a", "1200.0", Expiry::At(IN_2100)));
}

#[test]
fn a_folder_gives_its_data_files_in_order_or_is_refused() {
    let list = |names: &[&str]| {
        let (folder, mut notes) = (tempfile::tempdir().unwrap(), Notes::default());
        for path in names.iter().map(|name| folder.path().join(name)) {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "")).unwrap();
        }
        let options = Flags::parse_from(["load"]).options;
        let files = folders::files(&[folder.path().into()], &options, &mut notes);
        let files = files.map_err(|error| format!("{error:#}"))?;
        let names = files.iter().map(|it| it.strip_prefix(&folder).unwrap().to_str().unwrap());
        Ok((Vec::from_iter(names).join(" "), notes.into_all().concat()))
    };
    let all = ["d=2/part-00", "d=1/part-00", "d=1/.part-00.crc", "_SUCCESS", "_logs/a", "a.kept-1"];
    let (files, notes) = list(&all).unwrap();
    assert_eq!((&*files, notes.contains("_SUCCESS")), ("d=1/part-00 d=2/part-00", false));
    assert!(list(&["part-00"]).unwrap().1.contains("has no _SUCCESS"));
    assert_refused(list(&["_SUCCESS"]), "no files with data");
    assert_refused(list(&["a", "_temporary/0/b"]), "has not finished");
    assert_refused(list(&["a", "_delta_log/0.json"]), "Delta Lake");
    assert_refused(list(&["ttl_seconds=60/a"]), "only in the names of folders");
    assert_refused(list(&["delete=true/a"]), "only in the names of folders");
}
