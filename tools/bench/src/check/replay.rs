//! The tables as the stream leaves them: the preload, then each transaction in turn.
//!
//! Sources own their keys, so one source's orders can be replayed alone, in a few megabytes. The smaller tables are
//! replayed together, because a join reads keys of every source.

use hashbrown::HashMap;
use rayon::prelude::*;

use crate::workload::orders::{Facts, OrderChange, Purge, Status, Version};
use crate::workload::small::{FIRST_NUMBERED, Stamp, TableNumber};
use crate::workload::{BusinessTime, Sequence, Workload};

/// The columns that filters and the widest tiles read. They are kept apart so that a scan reads a quarter as much.
#[derive(Clone, Copy)]
pub struct Facets {
    pub amount_cents: u32,
    pub tag: u32,
    /// `None` for a deleted order.
    pub status: Option<Status>,
    pub game: u8,
    pub country: u8,
    pub platform: u8,
}

#[derive(Clone, Copy)]
pub struct Details {
    pub id: u64,
    pub facts: Facts,
    pub updated_at: BusinessTime,
}

/// The orders of one source, deleted ones included, in the order of their ids.
pub struct SourceOrders<'a> {
    pub workload: &'a Workload,
    pub source: u32,
    sequence: Sequence,
    pub facets: Vec<Facets>,
    pub details: Vec<Details>,
}

impl SourceOrders<'_> {
    pub fn preloaded(workload: &Workload, source: u32) -> SourceOrders<'_> {
        let mut orders = SourceOrders { workload, source, sequence: 0, facets: Vec::new(), details: Vec::new() };
        for index in 0..workload.count_below(source, workload.preloaded_ids().end) {
            let id = workload.nth_id(source, index);
            orders.apply(OrderChange { id, version: workload.preloaded(id) });
        }
        orders
    }

    pub fn advance_to(&mut self, sequence: Sequence) {
        let workload = self.workload;
        while self.sequence < sequence {
            self.sequence += 1;
            if let Some(purge) = workload.purge(self.source, self.sequence) {
                self.purge(purge);
            }
            workload.order_changes(self.source, self.sequence, |change| self.apply(change));
        }
    }

    /// The index of the first order that was created at or after `time`.
    pub fn first_since(&self, time: BusinessTime) -> usize {
        self.workload.count_below(self.source, self.workload.first_id_since(time)).min(self.facets.len())
    }

    pub fn version(&self, index: usize) -> Option<Version> {
        let &Facets { amount_cents, tag, status, .. } = self.facets.get(index)?;
        Some(Version { status: status?, amount_cents, updated_at: self.details[index].updated_at, tag })
    }

    fn apply(&mut self, change: OrderChange) {
        let index = self.workload.index_of(change.id);
        while self.facets.len() <= index {
            let id = self.workload.nth_id(self.source, self.facets.len());
            let facts @ Facts { game, country, platform, .. } = self.workload.facts(id);
            self.facets.push(Facets { amount_cents: 0, tag: 0, status: None, game, country, platform });
            self.details.push(Details { id, facts, updated_at: 0 });
        }
        let facets = &mut self.facets[index];
        facets.status = change.version.map(|version| version.status);
        if let Some(version) = change.version {
            (facets.amount_cents, facets.tag) = (version.amount_cents, version.tag);
            self.details[index].updated_at = version.updated_at;
        }
    }

    fn purge(&mut self, purge: Purge) {
        let first = self.first_since(purge.since);
        for order in self.facets[first..].iter_mut().filter(|order| order.tag % purge.modulus == purge.remainder) {
            if purge.deletes {
                order.status = None;
            } else {
                (order.amount_cents, order.tag) = (order.amount_cents + 1, (order.tag + 1) % (1 << 31));
            }
        }
    }
}

/// Every table but `orders` and `progress`.
pub struct SmallTables<'a> {
    workload: &'a Workload,
    sequences: Vec<Sequence>,
    pub rows: Vec<HashMap<u32, Stamp>>,
    /// The joined column of each joined table, by key: cheap to copy for a tile.
    labels: [Vec<u8>; FIRST_NUMBERED as usize],
}

impl SmallTables<'_> {
    pub fn preloaded(workload: &Workload) -> SmallTables<'_> {
        let tables = (0..workload.shape.tables).into_par_iter();
        let rows: Vec<HashMap<u32, Stamp>> = tables.map(|table| workload.preloaded_rows(table).collect()).collect();
        let labels = std::array::from_fn(|table| {
            (0..rows[table].len() as u32).map(|key| rows[table][&key].label(table as TableNumber)).collect()
        });
        SmallTables { workload, sequences: vec![0; workload.shape.sources as usize], rows, labels }
    }

    pub fn advance_to(&mut self, claims: &[Sequence]) {
        for (source, (sequence, &claim)) in (0..).zip(self.sequences.iter_mut().zip(claims)) {
            while *sequence < claim {
                *sequence += 1;
                self.workload.small_changes(source, *sequence, |change| {
                    let rows = &mut self.rows[change.table as usize];
                    let Some(stamp) = change.stamp else {
                        rows.remove(&change.key);
                        return;
                    };
                    rows.insert(change.key, stamp);
                    if let Some(labels) = self.labels.get_mut(change.table as usize) {
                        labels[change.key as usize] = stamp.label(change.table);
                    }
                });
            }
        }
    }

    pub fn labels(&self, table: TableNumber) -> &[u8] {
        &self.labels[table as usize]
    }
}
