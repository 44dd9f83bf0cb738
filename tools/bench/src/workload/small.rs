//! The smaller tables: `games`, `items` and `players`, which tiles join to, then `t0003` and up.
//!
//! A row is its key and a [`Stamp`]; every other column follows from the stamp's tag. So each change rewrites the
//! whole row, the joined column included.

use super::random::{harmonic, scatter};
use super::{BusinessTime, ORDERS_SHARE, Purpose, Sequence, Shape, SplitMix, Workload};

pub const GAMES: u32 = 200;
pub const MOST_PLAYERS: u32 = 1_000_000;

/// A table's number, which is also its rank by rate of change.
pub type TableNumber = u32;
pub const GAMES_TABLE: TableNumber = 0;
pub const ITEMS_TABLE: TableNumber = 1;
pub const PLAYERS_TABLE: TableNumber = 2;
pub const FIRST_NUMBERED: TableNumber = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stamp {
    pub tag: u32,
    pub at: BusinessTime,
}

impl Stamp {
    /// What tiles group by: a game's edition, an item's category, a player's tier, or a numbered row's kind.
    pub fn label(self, table: TableNumber) -> u8 {
        let labels = [4, 40, 5].get(table as usize).unwrap_or(&12);
        (self.tag % labels) as u8
    }

    pub fn value(self) -> i64 {
        i64::from(self.tag >> 8) % 200_000 - 50_000
    }
}

/// An upsert, or a delete if there is no stamp.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SmallChange {
    pub table: TableNumber,
    pub key: u32,
    pub stamp: Option<Stamp>,
}

pub(super) struct Table {
    keys: u32,
    changes_per_second: f64,
}

/// One source's part in one table.
pub(super) struct Feed {
    table: TableNumber,
    changes_per_second: f64,
    /// If the table is shared: the ranks of this source's keys, each with the running total of their weights.
    ranks: Option<Vec<(u32, f64)>>,
}

pub(super) fn tables(shape: &Shape) -> Vec<Table> {
    let total = shape.changes_per_second * (1.0 - ORDERS_SHARE);
    // Every table changes every second; what is left is shared by Zipf.
    let floor = (total / f64::from(shape.tables)).min(1.0);
    let first = (total - floor * f64::from(shape.tables)) / harmonic(shape.tables);
    let table = |number: TableNumber| {
        let drawn = 100.0 * 1000f64.powf(SplitMix::new(shape.seed, Purpose::Table, number.into(), 0).unit());
        Table {
            keys: [GAMES, shape.items, shape.players].get(number as usize).copied().unwrap_or(drawn as u32),
            changes_per_second: floor + first / f64::from(number + 1),
        }
    };
    (0..shape.tables).map(table).collect()
}

/// Gives each numbered table to one source, and deals out the keys of the joined ones.
pub(super) fn feeds(tables: &[Table], sources: u32) -> Vec<(u32, Feed)> {
    let mut feeds = Vec::new();
    for (table, &Table { keys, changes_per_second }) in (0..).zip(tables) {
        if table >= FIRST_NUMBERED {
            feeds.push((scatter(table, sources), Feed { table, changes_per_second, ranks: None }));
            continue;
        }
        let whole = harmonic(keys);
        for first in 0..sources.min(keys) {
            let mut weight = 0.0;
            let weigh = |rank: u32| {
                weight += 1.0 / f64::from(rank + 1);
                (rank, weight)
            };
            let ranks = Some((first..keys).step_by(sources as usize).map(weigh).collect());
            let feed = Feed { table, changes_per_second: changes_per_second * weight / whole, ranks };
            feeds.push((scatter(first + table * sources / 3, sources), feed));
        }
    }
    feeds
}

impl Workload {
    /// A table's rows when the stream begins. A joined table has all its keys; a numbered one has those that its
    /// changes would have reached while the preloaded orders were made.
    pub fn preloaded_rows(&self, table: TableNumber) -> impl Iterator<Item = (u32, Stamp)> {
        let Table { keys, changes_per_second } = self.tables[table as usize];
        let history_seconds = self.start as f64 / self.orders_per_second;
        let hits_on_first = changes_per_second * history_seconds / harmonic(keys);
        (0..keys).filter_map(move |rank| {
            let random = &mut self.random(Purpose::SmallPreload, table.into(), rank.into());
            let reached = 1.0 - (-hits_on_first / f64::from(rank + 1)).exp();
            let alive = table < FIRST_NUMBERED || random.unit() < 0.95 * reached;
            let stamp = Stamp { tag: random.tag(), at: self.created_at(random.below(self.start)) };
            alive.then(|| (scatter(rank, keys), stamp))
        })
    }

    /// The changes to smaller tables in one transaction, in order. In a numbered table a twentieth are deletes.
    pub fn small_changes(&self, source: u32, sequence: Sequence, mut emit: impl FnMut(SmallChange)) {
        let random = &mut self.random(Purpose::SmallChanges, source.into(), sequence.into());
        let at = self.business_time(self.due(source, sequence));
        for &Feed { table, changes_per_second, ref ranks } in &self.sources[source as usize].feeds {
            let keys = self.tables[table as usize].keys;
            for _ in 0..self.events_due(source, sequence, changes_per_second) {
                let rank = match ranks {
                    None => random.zipf(keys),
                    Some(ranks) => {
                        let drawn = random.unit() * ranks[ranks.len() - 1].1;
                        ranks[ranks.partition_point(|&(_, weight)| weight < drawn)].0
                    }
                };
                let deletes = table >= FIRST_NUMBERED && random.one_in(20);
                let stamp = (!deletes).then(|| Stamp { tag: random.tag(), at });
                emit(SmallChange { table, key: scatter(rank, keys), stamp });
            }
        }
    }
}
