//! Prunes blocks on the coordinator, in the files where a scan's range of the sort key begins or ends.
//!
//! A filter on the sort key covers some files whole and rules others out, but each tablet also has a file or two that the
//! filter cuts through. Those are its *edges*. A narrow window may want one block of a file that has forty. If only the
//! workers pruned blocks, the owners of all forty would be woken, and most would find nothing to read.
//!
//! Pruning blocks takes the file's footer, and a query never waits for one here. It uses those that are cached, and has the
//! others fetched for the next query. Workers prune the blocks that they are given in any case.

use std::ops::Range;

use itertools::Itertools;
use silt_core::catalog::{Catalog, Table};
use silt_core::{PartId, Schema};
use silt_part::BLOCK_ROWS;

use super::condition::{Condition, ZoneMap};
use super::spec::{PartSlice, ScanSpec, SliceRows};
use crate::reader::{Footer, ReadContext};

/// If the sort key's values are spread over all the files, then every file is an edge. This bounds the footers that every
/// coordinator would come to cache, and the blocks that it would test one after another.
const MAX_EDGES: usize = 256;

/// The same scan, without those blocks of its edges that the condition rules out. Returns `None` if it has no edges.
pub(super) fn prune(spec: &ScanSpec, table: &Table, catalog: &Catalog, context: &ReadContext) -> Option<ScanSpec> {
    let sort_column = table.schema.column(*table.schema.order_by.first()?)?;
    if !spec.is_of_big_table() || !spec.condition.columns().contains(&sort_column.id) {
        return None;
    }
    let range = spec.condition.on(sort_column.id);
    let is_edge = |PartSlice { part, .. }: &PartSlice| {
        let PartId::File(id) = part.id else { return false };
        let Some(file) = catalog.tablets.get(&part.tablet).and_then(|tablet| tablet.files.get(&id)) else {
            return false;
        };
        part.rows > BLOCK_ROWS && !range.must_hold(&|_| ZoneMap::of_file(sort_column, file))
    };
    let edges = spec.slices.iter().positions(is_edge).take(MAX_EDGES).collect_vec();
    if edges.is_empty() {
        return None;
    }
    let mut pruned = spec.clone();
    for index in edges {
        let slice = &mut pruned.slices[index];
        if let Some(footer) = context.footer_if_cached(&slice.part) {
            slice.rows = SliceRows::LiveIn(rows_that_may_match(&footer, &spec.condition, &table.schema));
        }
    }
    pruned.slices.retain(|slice| slice.rows_visited() > 0);
    pruned.parts_pruned += spec.slices.len() - pruned.slices.len();
    Some(pruned)
}

/// The positions of the blocks whose zone maps do not rule the condition out.
fn rows_that_may_match(footer: &Footer, condition: &Condition, schema: &Schema) -> Vec<Range<u32>> {
    let layout = &footer.layout;
    let may_match = |&block: &u32| {
        condition.may_hold(&|id| {
            Some(ZoneMap::of_block(schema.column(id)?, layout.column_type(id)?, layout.bounds(block, id)?))
        })
    };
    let blocks = (0..layout.blocks()).filter(may_match);
    let ranges = blocks.map(|block| block * BLOCK_ROWS..block * BLOCK_ROWS + layout.block_rows(block));
    ranges.coalesce(|a, b| if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) }).collect()
}
