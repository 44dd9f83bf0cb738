//! The size and speed of a block of money in each of its forms, as `NUMERIC(12,2)` and as plain `NUMERIC`.
//!
//! Build it with `cargo build --release --workspace --example numeric_forms`. See journal/plain-numeric-storage.md.

use std::hint::black_box;
use std::time::Instant;

use silt_core::{ColumnType, KeyHash, Numeric, Schema, Value};
use silt_part::{BLOCK_ROWS, FileLayout, FileWriter, Vector};

const RUNS: usize = 15;

/// The best and the median run, in nanoseconds a row.
fn time<T>(mut run: impl FnMut() -> T) -> String {
    let mut times = [(); RUNS].map(|()| {
        let start = Instant::now();
        black_box(run());
        start.elapsed().as_nanos() as f64 / f64::from(BLOCK_ROWS)
    });
    times.sort_by(f64::total_cmp);
    format!("{:.1} ({:.1})", times[0], times[RUNS / 2])
}

fn measure(name: &str, ty: ColumnType, value_of: impl Fn(i128, u32) -> Value) {
    // Amounts up to 10,000.00, of which the small ones are the commonest.
    let cents = |row: u32| i128::from(KeyHash::of(&row.to_le_bytes()).0 % 1000).pow(2) + i128::from(row % 100);
    let values = Vec::from_iter((0..BLOCK_ROWS).map(|row| value_of(cents(row), row)));
    let build = || Vector::from_datums(ty.class(), values.iter().map(Value::as_datum));
    let (vector, schema) = (build(), Schema::new(&[("amount", ty)], 0));
    let write = || {
        let mut writer = FileWriter::new(&schema).unwrap();
        writer.write_block(std::slice::from_ref(&vector)).unwrap();
        writer.finish().unwrap()
    };
    let (file, id) = (write(), schema.columns[0].id);
    let layout = FileLayout::parse(file.bytes.slice(file.footer.start as usize..), file.footer_checksum).unwrap();
    let range = layout.byte_range(0, id).unwrap();
    let stored = file.bytes.slice(range.start as usize..range.end as usize);
    let read = || layout.decode(0, id, stored.clone()).unwrap();
    assert_eq!(read(), vector);
    let shuffled = Vec::from_iter((0..BLOCK_ROWS).map(|row| row * 40_503 % BLOCK_ROWS));
    let sizes = [vector.size_bytes(), stored.len()].map(|bytes| format!("{:.2}", bytes as f64 / f64::from(BLOCK_ROWS)));
    let times = [time(build), time(|| vector.take(&shuffled)), time(write), time(read), time(|| vector.to_arrow(ty))];
    println!("| {name} | {} | {} |", sizes.join(" | "), times.join(" | "));
}

fn main() {
    println!("| column | bytes in memory | in a file | ns to build | to reorder | to write | to read | to Arrow |");
    let (plain, money) = (ColumnType::AnyNumeric, |cents| Numeric::new(cents, 2));
    measure("NUMERIC(12,2)", ColumnType::Numeric { precision: 12, scale: 2 }, |cents, _| Value::Decimal(cents));
    let old = ColumnType::Numeric { precision: 38, scale: 16 };
    measure("NUMERIC(38,16)", old, |cents, _| Value::Decimal(cents * 10_i128.pow(14)));
    measure("plain, two places", plain, |cents, _| (&money(cents)).into());
    measure("plain, no last zeros", plain, |cents, _| (&money(cents).trim_scale()).into());
    measure("plain, 1% NaN", plain, |cents, row| (&if row % 100 == 0 { Numeric::NAN } else { money(cents) }).into());
    measure("plain, quotients", plain, |cents, _| (&money(cents).div(&7_i64.into()).unwrap()).into());
}
