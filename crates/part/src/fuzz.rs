//! Damaged vectors, bitmaps and key indexes are refused, or can be read to their ends.

use silt_core::catalog::Bitmap;
use silt_core::{ColumnType, Datum, Extent, FileId, JobId, Lsn, PartId, Position, UnixMillis};
use silt_fuzz::{fuzz, reseal};

use crate::index::{Entry, IndexReader, IndexWriter, Key};
use crate::{DeleteBitmap, Vector};

#[test]
fn fuzz_vector() {
    let numbers = (0..300).map(|number: u32| number.to_string()).collect::<Vec<_>>();
    let columns = [
        (ColumnType::BigInt, vec![Datum::Int(-5), Datum::Null, Datum::Int(70_000)]),
        (ColumnType::Real, vec![Datum::Float(1.5)]),
        (ColumnType::Numeric { precision: 38, scale: 0 }, vec![Datum::Decimal(1 << 100), Datum::Null]),
        (ColumnType::Uuid, vec![Datum::Bytes(&[7; 16]), Datum::Null]),
        (ColumnType::Text, numbers.iter().map(|number| Datum::Bytes(number.as_bytes())).collect()),
    ];
    let examples = columns.each_ref().map(|(ty, rows)| Vector::from_datums(ty.class(), rows.clone()).to_bytes().into());
    fuzz(&examples, |input| {
        let Ok(vector) = Vector::decode(&reseal(input)) else { return };
        vector.bounds();
        assert_eq!(Vector::concat(&[&vector]), vector);
        for array in columns.iter().filter_map(|(ty, _)| vector.to_arrow(*ty).ok()) {
            array.to_data().validate_full().unwrap();
        }
    });
}

#[test]
fn fuzz_bitmap() {
    let part = PartId::File(FileId { job: JobId(1), serial: 0 });
    let mut bitmap = DeleteBitmap { part, as_of: Lsn(9), dead: (0..40).map(|n| n * n * 100).collect() };
    bitmap.dead.insert_range(1 << 20..2 << 20);
    bitmap.dead.optimize();
    let extent = Extent { object: "bitmaps".into(), bytes: 0..0 };
    let (published, mut example) = (Bitmap { extent, as_of: bitmap.as_of, dead: bitmap.dead.len() as u32 }, Vec::new());
    bitmap.encode(&mut example);
    fuzz(&[example], |input| drop(DeleteBitmap::decode(&reseal(input), part, &published)));
}

#[test]
fn fuzz_key_index() {
    let keys: Vec<_> = (10..60).map(|number| format!("key {}", number * number * number)).collect();
    let mut writer = IndexWriter::default();
    for (number, key) in (0..).zip(itertools::sorted(&keys)) {
        let marker = Entry::Marker { version: 3, deleted_at: UnixMillis(77) };
        let row = Entry::Row { position: Position(number * 7 % 50), version: number.into() };
        writer.push(key.as_bytes(), if number % 9 == 0 { marker } else { row }).unwrap();
    }
    fuzz(&[writer.finish("index".into()).0.into()], |input| {
        // Pages lie end to end, and the root's length follows them.
        let (pages, trailer) = input.split_at(input.len().saturating_sub(4));
        let starts = (0..pages.len()).filter(|&at| pages[at..].starts_with(b"SKIX")).chain([pages.len()]);
        let pages = itertools::Itertools::tuple_windows(starts).flat_map(|(start, end)| reseal(&pages[start..end]));
        let Ok(index) = IndexReader::from_bytes(pages.chain(trailer.iter().copied()).collect()) else { return };
        index.for_each(|_, _| {}).ok();
        let keys = Vec::from_iter(keys.iter().step_by(7).map(|key| Key::of(key.as_bytes())));
        drop(index.get_all(&keys, &mut Vec::new()));
    });
}
