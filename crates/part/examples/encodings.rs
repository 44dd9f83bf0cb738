//! What each data version's encodings cost for the rows of a real file: `cargo run --release -p silt-part --example encodings FILE`.

use std::time::Instant;

use bytes::Bytes;
use silt_core::{ColumnId, Schema};
use silt_part::{FileLayout, FileWriter, Vector};

fn main() {
    let file = Bytes::from(std::fs::read(std::env::args().nth(1).expect("name a base file")).unwrap());
    let (columns, blocks) = decode(&file);
    let names = Vec::from_iter(columns.iter().map(|(id, _)| format!("c{id}")));
    let schema = Schema::new(&Vec::from_iter(names.iter().zip(&columns).map(|(name, it)| (&name[..], it.1))), 1);
    let rows = blocks.iter().map(|block| block[0].len()).sum::<usize>() as f64;
    for version in [17, 18].repeat(5) {
        let (began, mut writer) = (Instant::now(), FileWriter::new(&schema).unwrap());
        for block in &blocks {
            writer.append(writer.encoder().as_of(version).encode(block).unwrap()).unwrap();
        }
        let (written, writing) = (writer.finish().unwrap(), began.elapsed());
        assert_eq!(decode(&written.bytes).1.len(), blocks.len());
        let [writing, reading] = [writing, began.elapsed() - writing].map(|it| it.as_nanos() as f64 / rows);
        let is_same = file.starts_with(&written.bytes[..written.footer.start as usize]);
        let size = written.bytes.len() as f64 / rows;
        println!(
            "version {version}: {size:.1} bytes, {writing:.0} ns to write, {reading:.0} to read; as the file: {is_same}"
        );
    }
}

fn decode(file: &Bytes) -> (Vec<(ColumnId, silt_core::ColumnType)>, Vec<Vec<Vector>>) {
    let footer_bytes = u32::from_le_bytes(file[file.len() - 8..][..4].try_into().unwrap()) as usize + 8;
    let footer = file.slice(file.len() - footer_bytes..);
    let layout = FileLayout::parse(footer.clone(), crc32fast::hash(&footer)).unwrap();
    let columns = Vec::from_iter((1..).map(ColumnId).map_while(|id| Some((id, layout.column_type(id)?))));
    let vector = |block, id| {
        let range = layout.byte_range(block, id).unwrap();
        layout.decode(block, id, file.slice(range.start as usize..range.end as usize)).unwrap()
    };
    let blocks = (0..layout.blocks()).map(|block| columns.iter().map(|&(id, _)| vector(block, id)).collect()).collect();
    (columns, blocks)
}
