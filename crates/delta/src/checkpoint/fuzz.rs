//! Damaged manifests and packs are refused.

use std::sync::Arc;

use silt_core::catalog::{Catalog, Checkpoint, Edit, Rules};
use silt_core::{ChunkId, Class, ColumnType, Datum, Epoch, Extent, Lsn, PartId, Position, Schema, TableId, TabletId};
use silt_fuzz::{fuzz, reseal};
use silt_log::CheckpointState;
use silt_part::Vector;

use super::spans::PackSpan;
use super::{Manifest, StoredTablet, pack};
use crate::tablet::DeltaTablet;
use crate::tablet::image::{Items, Stream};

const CHUNK: ChunkId = ChunkId { tablet: TabletId(1), serial: 0 };

fn span() -> PackSpan {
    PackSpan { items: 0..2, extent: Extent { object: "pack".into(), bytes: 0..9 }, pack_bytes: 9 }
}

#[test]
fn fuzz_pack() {
    let column = Vector::from_datums(Class::Int, [Datum::Int(1), Datum::Null]).to_bytes();
    let spans = [
        (Stream::Rows(CHUNK), Items::Rows(vec![column])),
        (Stream::Tombstones(PartId::Chunk(CHUNK)), Items::Tombstones(vec![Position(1), Position(0)])),
    ];
    let examples = spans.each_ref().map(|(stream, items)| pack::FORMAT.encode(&(stream, span().items, items)));
    fuzz(&examples, |input| {
        spans.iter().for_each(|(stream, _)| drop(pack::decode(&reseal(input), *stream, &span())));
    });
}

#[test]
fn fuzz_manifest() {
    let (mut catalog, checkpoint_lsn) = (Catalog::new(Epoch(1)), Lsn(2));
    let schema = Arc::new(Schema::new(&[("k", ColumnType::BigInt)], 1));
    let replicas = vec![vec!["delta".into()]];
    catalog.apply(Lsn(1), &Edit::CreateTable { table: TableId(1), name: "t".into(), schema: schema.clone(), replicas });
    let mut tablet =
        DeltaTablet::new(CHUNK.tablet, catalog.tablets[&CHUNK.tablet].hashes, Lsn(1), schema, Rules::default());
    tablet.capture_image(checkpoint_lsn);
    let stored =
        StoredTablet { header: tablet.header(checkpoint_lsn).unwrap().clone(), spans: vec![vec![span()]], log: None };
    let state = CheckpointState {
        emptied: Vec::new(),
        lsn: checkpoint_lsn,
        catalog: Arc::new(catalog),
        sources: vec![("source".into(), 7)],
        at: None,
        steady_time: None,
    };
    let checkpoint = Checkpoint { lsn: checkpoint_lsn, manifest: "manifest".into() };
    fuzz(&[Manifest { state, tablets: [(CHUNK.tablet, stored)].into(), version: 0 }.encode()], |input| {
        Manifest::decode(&reseal(input), &checkpoint).map(|manifest| manifest.objects()).ok();
    });
}
