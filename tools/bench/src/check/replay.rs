//! The tables as the stream leaves them: the preload, then each transaction in turn.
//!
//! Sources own their keys, so a stretch of one source's orders can be replayed alone, whatever the table's size. The smaller tables are
//! replayed together, because a join reads keys of every source.

use std::ops::Range;

use hashbrown::HashMap;
use rayon::prelude::*;

use crate::workload::orders::{Facts, OrderChange, Purge, Status, Version};
use crate::workload::small::{FIRST_NUMBERED, Stamp, TableNumber};
use crate::workload::{BusinessTime, Sequence, Workload};

/// A core replays at most this many of the preload's orders at once, which take 220 MB.
pub const SHARD_ORDERS: usize = 1 << 22;

/// Some consecutive orders of one source, by their [places](Workload::index_of) among its own.
#[derive(Clone)]
pub struct Shard {
    source: u32,
    indexes: Range<usize>,
}

impl Shard {
    /// Those of the busiest source come first. A source's last also has all the orders that the stream creates.
    pub fn all(workload: &Workload, orders_each: usize) -> impl Iterator<Item = Shard> + Send {
        (0..workload.shape.sources).flat_map(move |source| {
            let count = workload.count_below(source, workload.preloaded_ids().end).div_ceil(orders_each).max(1);
            let end = move |number| if number + 1 == count { usize::MAX } else { (number + 1) * orders_each };
            (0..count).map(move |number| Shard { source, indexes: number * orders_each..end(number) })
        })
    }
}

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

/// The orders of one shard, deleted ones included, in the order of their ids.
pub struct SourceOrders<'a> {
    pub workload: &'a Workload,
    pub source: u32,
    indexes: Range<usize>,
    sequence: Sequence,
    pub facets: Vec<Facets>,
    pub details: Vec<Details>,
}

impl SourceOrders<'_> {
    pub fn preloaded(workload: &Workload, Shard { source, indexes }: Shard) -> SourceOrders<'_> {
        let preloaded = indexes.start..workload.count_below(source, workload.preloaded_ids().end).min(indexes.end);
        let (facets, details) = (Vec::with_capacity(preloaded.len()), Vec::with_capacity(preloaded.len()));
        let mut orders = SourceOrders { workload, source, indexes, sequence: 0, facets, details };
        for index in preloaded {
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
        let earlier = self.workload.count_below(self.source, self.workload.first_id_since(time));
        earlier.saturating_sub(self.indexes.start).min(self.facets.len())
    }

    /// The index of one of the source's orders, if it is this shard's.
    pub fn index_of(&self, id: u64) -> Option<usize> {
        let in_source = self.workload.index_of(id);
        self.indexes.contains(&in_source).then(|| in_source - self.indexes.start)
    }

    pub fn version(&self, index: usize) -> Option<Version> {
        let &Facets { amount_cents, tag, status, .. } = self.facets.get(index)?;
        Some(Version { status: status?, amount_cents, updated_at: self.details[index].updated_at, tag })
    }

    fn apply(&mut self, change: OrderChange) {
        let Some(index) = self.index_of(change.id) else { return };
        while self.facets.len() <= index {
            let id = self.workload.nth_id(self.source, self.indexes.start + self.facets.len());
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
