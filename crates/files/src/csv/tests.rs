use proptest::prelude::*;
use silt_core::{ColumnType, Result};

use super::*;
use crate::{Target, TargetColumn};

const COMMAS: CsvDialect =
    CsvDialect { delimiter: b',', quote: Some(b'"'), escape: None, skips_spaces: false, ends_in_return: None };

fn read_in_pieces(text: &[u8], dialect: CsvDialect, piece_bytes: usize) -> Result<Vec<Vec<String>>> {
    let (mut reader, mut rows, mut start) = (CsvReader::new(dialect), Vec::new(), 0);
    for end in (0..text.len()).step_by(piece_bytes).chain([text.len()]) {
        while let taken @ 1.. = reader.take(&text[start..end], end == text.len())? {
            rows.push(reader.fields(&text[start..end]).map(|it| String::from_utf8_lossy(it.text).into()).collect());
            start += taken;
        }
    }
    Ok(rows)
}

/// Each row as its fields between bars. It also checks that it makes no difference where the pieces end.
fn read(text: &str, escape: Option<u8>) -> Result<String> {
    let [whole, bytes] = [usize::MAX, 1].map(|it| read_in_pieces(text.as_bytes(), CsvDialect { escape, ..COMMAS }, it));
    assert_eq!(whole, bytes);
    Ok(Vec::from_iter(whole?.iter().map(|row| row.join("|"))).join(" / "))
}

#[test]
fn a_quote_counts_only_at_the_start_of_a_field() {
    assert_eq!(read("1,5\" long\r\n2, \"a,\n\"\"b\" ,\n3,\"\"", None).unwrap(), "1|5\" long / 2|a,\n\"b| / 3|");
    for text in ["\"best\" one\n", "\"a\"b\"\n", "1,\"never\n2,x\n", "\"", "\"a\"\""] {
        assert!(read(text, None).unwrap_err().message.contains("--quote"), "{text}");
    }
}

#[test]
fn a_backslash_before_a_quote_is_read_only_if_one_reading_makes_sense() {
    assert_eq!(read(r#""C:\a\","{""k"": ""\""""}""#, None).unwrap(), r#"C:\a\|{"k": "\""}"#);
    for text in [r#"1,"say \"hi\" now""#, r#"1,"a\\""#, "1,\"5\\\"\"\n2,x\n"] {
        assert!(read(text, None).unwrap_err().message.contains("--escape"), "{text}");
    }
    assert_eq!(read(r#""say \"hi\"","a\\","C:\dir","""#, Some(b'\\')).unwrap(), r#"say "hi"|a\|C:\dir|"#);
    assert_eq!(read(r#"1,"a\\""#, Some(b'"')).unwrap(), r"1|a\\");
}

#[test]
fn the_delimiter_is_the_one_that_fits() {
    let found = |path, text: &str, header, columns: &[&str]| {
        let options = CsvOptions { header, ..CsvOptions::default() };
        let column = |name: &&str| TargetColumn { name: name.to_string(), ty: ColumnType::Text, is_exact: false };
        let target = Target { columns: columns.iter().map(column).collect(), ..Target::default() };
        let layout = CsvLayout::of(path, text.as_bytes(), true, &options, (!columns.is_empty()).then_some(&target));
        layout.ok().map(|layout| char::from(layout.dialect.delimiter))
    };
    let (named, bare) = (CsvHeader::Followed, CsvHeader::Absent);
    assert_eq!(found("a.csv", "id;v\n1;2,5\n", named, &[]), Some(';'));
    assert_eq!(found("a.csv", "\"id\";\"v\"\n1;a\n", named, &[]), Some(';'));
    assert_eq!(found("a.csv", "price, net;n\n1,5;2\n3;4\n", named, &[]), Some(';'));
    assert_eq!(found("a.csv", "note\na;b\n", named, &[]), Some(','));
    assert_eq!(found("a.TSV.gz", "note\na,b\n", named, &[]), Some('\t'));
    assert_eq!(found("a.csv", "sep=|\na,b|c\n", named, &[]), Some('|'));
    assert_eq!(found("a.csv", "a,b|c\n1,2|3\n", named, &[]), None);
    assert_eq!(found("a.csv", "a,b|c\n1,2|3\n", named, &["a", "b|c"]), Some(','));
    assert_eq!(found("a.csv", "1;2,5\n", bare, &["a", "b"]), None);
    assert_eq!(found("a.csv", "a;b\n", bare, &["a"]), Some(','));
}

#[test]
fn fuzz_loaded_csv() {
    silt_fuzz::fuzz(&[br#"1,"a""b\",5" x"#.to_vec(), b"sep=;\r\na;\"b\r\"\r\n".to_vec()], |input| {
        for escape in [None, Some(b'\\')] {
            let options = CsvOptions { escape, header: CsvHeader::Followed, ..CsvOptions::default() };
            if let Ok(CsvLayout { dialect, rows_start, .. }) = CsvLayout::of("a", input, true, &options, None) {
                let [whole, pieces] = [usize::MAX, 3].map(|it| read_in_pieces(&input[rows_start..], dialect, it));
                assert_eq!(whole, pieces);
            }
        }
    });
}

proptest! {
    #[test]
    fn what_another_library_writes_is_read_back(
        rows in prop::collection::vec(prop::collection::vec("[a\"\n\r, \\\\]{0,6}", 2), 1..8),
        piece_bytes in 1_usize..9,
    ) {
        let mut writer = ::csv::Writer::from_writer(Vec::new());
        rows.iter().for_each(|row| writer.write_record(row).unwrap());
        let text = writer.into_inner().unwrap();
        prop_assert_eq!(&read_in_pieces(&text, CsvDialect { escape: Some(b'"'), ..COMMAS }, piece_bytes).unwrap(), &rows);
        match read_in_pieces(&text, COMMAS, piece_bytes) {
            Ok(found) => prop_assert_eq!(found, rows),
            Err(error) => prop_assert!(error.message.contains("is ambiguous")),
        }
    }

    #[test]
    fn every_section_starts_at_a_row_and_knows_its_number(
        lines in prop::collection::vec(r#"(( ?"([a\n, ]|""){0,3}" ?|a["a ]{0,2}|),){1,3}\n"#, 1..20),
        range_bytes in 1_usize..30,
    ) {
        let text = lines.concat();
        prop_assert_eq!(read_in_pieces(text.as_bytes(), COMMAS, 5).unwrap().len(), lines.len());
        let counts = text.as_bytes().chunks(range_bytes).zip(0..).map(|(range, number)| {
            let mut counts = LineCounts::default();
            for (piece, index) in range.chunks(4).zip(0..) {
                counts.add(piece, number * range_bytes as u64 + 4 * index, Some(COMMAS));
            }
            counts
        });
        let mut last = 0;
        for (start, rows_before) in row_starts(counts) {
            prop_assert_eq!(start as usize, lines[..rows_before as usize].concat().len());
            // No line is longer than 34 bytes.
            prop_assert!(start - last <= 2 * range_bytes as u64 + 68);
            last = start;
        }
        prop_assert!(text.len() - last as usize <= 2 * range_bytes + 68);
    }
}
