//! Parquet's shapes, types and counts.

use std::fs;

use parquet::data_type::Int64Type;
use parquet::file::metadata::KeyValue;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::{assert_refused, dry_run};
use crate::support::fixture;

/// Its numbers, and its levels of definition and repetition.
type Column<'a> = (&'a [i64], &'a [i16], &'a [i16]);

/// A file with these keys and one further field.
fn file(
    keys: &[i64],
    field: &str,
    (numbers, definition, repetition): Column,
    spark_type: &str,
) -> Vec<u8> {
    let schema = parse_message_type(&format!("message row {{ required int64 key; {field} }}"));
    let mut writer =
        SerializedFileWriter::new(Vec::new(), schema.unwrap().into(), <_>::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for (numbers, levels) in [(keys, [&[][..]; 2]), (numbers, [definition, repetition])] {
        let [definition, repetition] = levels.map(|it| Some(it).filter(|it| !it.is_empty()));
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(numbers, definition, repetition).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.append_key_value_metadata(KeyValue::new(
        "org.apache.spark.sql.parquet.row.metadata".into(),
        format!(r#"{{"fields": [{{"name": "value", "type": "{spark_type}"}}]}}"#),
    ));
    writer.into_inner().unwrap()
}

fn plain(keys: &[i64], spark_type: &str) -> Vec<u8> {
    file(keys, "required int64 value;", (keys, &[], &[]), spark_type)
}

fn read(file: &[u8], flags: &str) -> Result<String, String> {
    dry_run(&[("d/a.parquet", file), ("d/empty.parquet", b"")], format!("d {flags}").trim_end())
}

#[test]
fn every_form_of_a_list_has_one_level() {
    for field in [
        "repeated int64 value;",
        "required group value (LIST) { repeated int64 array; }",
        "required group value (LIST) { repeated group list { required int64 element; } }",
    ] {
        let file = file(&[1, 2, 3], field, (&[7, 8, 9], &[1, 1, 0, 1], &[0, 1, 0, 0]), "array");
        let said = read(&file, "").unwrap().replace('"', "");
        assert!(said.starts_with("1 = [7,8]\n2 = []\n3 = [9]\n"), "{field}: {said}");
    }
}

#[test]
fn a_list_is_read_however_its_pages_are_cut() {
    assert!(
        read(&fs::read(fixture("parquet/pages.parquet")).unwrap(), "").unwrap().contains("[7,8]")
    );
}

#[test]
fn types_are_read_or_refused_by_name() {
    let file = fs::read(fixture("parquet/types.parquet")).unwrap();
    let said = read(&file, "").unwrap().replace(['"', '\\'], "");
    assert!(said.starts_with("a = hash {cap: 3, scores: {7:[{x:1},null]}}"), "{said}");
    assert_refused(read(&file, "--key-column half"), "floating-point");
    assert_refused(read(&file, "--value-column span"), "durations");
    assert_refused(read(&plain(&[3], "interval year to month"), ""), "durations");
    assert_refused(
        read(&fs::read(fixture("parquet/rounded.parquet")).unwrap(), ""),
        "floating-point",
    );
}

#[test]
fn no_wrong_count_and_no_joined_file_drops_rows() {
    let [good, other] = [0..1000, 1000..2000].map(|keys| plain(&Vec::from_iter(keys), "long"));
    assert!(read(&good, "").unwrap().contains("1000 rows"));
    assert_refused(read(&[&good[..], &other].concat(), ""), "several Parquet files");
    let length = u32::from_le_bytes(*good[good.len() - 8..].first_chunk().unwrap()) as usize;
    // This is how the footer spells 1000.
    let counts =
        (good.len() - 8 - length..good.len()).filter(|at| good[..=*at].ends_with(&[0xd0, 0x0f]));
    assert!(counts.clone().count() >= 4);
    for at in counts {
        let mut bad = good.clone();
        bad[at] ^= 8;
        assert_refused(read(&bad, ""), "damaged");
    }
}

#[test]
fn a_small_file_uses_up_neither_memory_nor_stack() {
    assert_refused(
        read(&fs::read(fixture("parquet/long.parquet")).unwrap(), ""),
        "a page of lists",
    );
    // A schema of 2^17 elements, each of which is a group with the next as its one child.
    let groups = b"\x35\x00\x18\x01a\x15\x02\x00".repeat(1 << 17);
    let footer = [&b"\x15\x02\x19\xfc\x80\x80\x08"[..], &groups, b"\x00"].concat();
    let file = [&b"PAR1"[..], &footer, &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat();
    assert_refused(read(&file, ""), "nests its columns");
}
