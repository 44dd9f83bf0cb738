//! The heat map: which rows and columns of each table the queries have been scanning. Query nodes load those into their
//! caches before they are asked for them. No answer depends on it.
//!
//! A scan heats one [`SortKeyRange`] of the table's sort key, for the columns that it reads. The heat of a block is the sum
//! over the ranges that overlap it:
//!
//! ```text
//!                                   oldest ──────────────────────────────▶ newest
//! everything      5 scans           ███████████████████████████████████████
//! newest week    20 scans                                     █████████████
//! newest day     45 scans                                               ███
//! heat of a block                   5                         25        70
//! ```
//!
//! The map is in the catalog, so all nodes agree on it, and it outlives every one of them. Its size is bounded. Heat
//! halves every six hours, but only when more is added, so a quiet night or weekend forgets next to nothing.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Catalog;
use crate::{ColumnId, Datum, TableId, UnixMillis, Value};

/// The heat that one scan adds. It is all gone after nine halvings, which take over two days.
pub const SCAN_HEAT: u64 = 256;
/// This many look-ups of a table suggest that more will come.
const MANY_LOOKUPS: u64 = 4;
const HALF_LIFE_MS: u64 = 6 * 3600 * 1000;
const MAX_TABLES: usize = 1024;
const MAX_RANGES: usize = 32;
/// A bound of text is left out if it is longer than this.
const MAX_BOUND_BYTES: usize = 64;
/// An integer that has lost these bits to rounding no longer tells of one row.
const BLURRED_BITS: i64 = 1023;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeatMap {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub tables: OrdMap<TableId, Arc<TableHeat>>,
    /// When heat was last added, by the leader's clock.
    pub added_at: UnixMillis,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableHeat {
    pub ranges: Vec<(SortKeyRange, Heat)>,
    /// The heat of the look-ups by key that found their pages in no node's memory. Each adds as much as a scan.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub lookups: u64,
}

/// How much some rows have been scanned: in all, and for each column. A count of rows scans no column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heat {
    pub rows: u64,
    pub columns: BTreeMap<ColumnId, u64>,
}

/// A range of the first column of a table's sort key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortKeyRange {
    /// From this far below the table's newest value, upwards. It slides as rows arrive, as "the last week" does.
    Newest { depth: u64 },
    /// Between these values, inclusive. A null is no bound.
    Fixed { low: Value, high: Value },
}

impl SortKeyRange {
    pub const EVERYTHING: Self = Self::Fixed { low: Value::Null, high: Value::Null };

    /// The range of a scan between these bounds. `newest` is the table's highest value, if its sort key is an integer,
    /// a date or a time.
    ///
    /// A range slides if it ends within its own length of the newest value, which is true of "the last hour" and of
    /// "yesterday", but not of some month last year. Integers are rounded outwards, so that similar scans share a range.
    pub fn of_scan(low: Value, high: Value, newest: Option<i64>) -> Self {
        let sliding = |low: i64, newest: i64| {
            let depth = if low < newest { newest.abs_diff(low) } else { 0 };
            Self::Newest { depth: depth | rounding_mask(depth) }
        };
        match (low, high, newest) {
            (Value::Int(low), Value::Null, Some(newest)) => sliding(low, newest),
            (Value::Int(low), Value::Int(high), Some(newest))
                if high.saturating_add_unsigned(high.abs_diff(low)) >= newest =>
            {
                sliding(low, newest)
            }
            (Value::Int(low), Value::Int(high), _) => {
                let mask = rounding_mask(high.abs_diff(low)) as i64;
                Self::Fixed { low: Value::Int(low & !mask), high: Value::Int(high | mask) }
            }
            (low, high, _) => {
                let short =
                    |bound: Value| if bound.as_datum().length_bytes() > MAX_BOUND_BYTES { Value::Null } else { bound };
                Self::Fixed { low: short(low), high: short(high) }
            }
        }
    }

    /// Whether it may hold a value between `min` and `max`, now that the table's highest is `newest`. Whatever is null
    /// or unknown may.
    pub fn overlaps(&self, min: Datum<'_>, max: Datum<'_>, newest: Option<i64>) -> bool {
        let is_ordered = |a: Datum<'_>, b: Datum<'_>| a.is_null() || b.is_null() || a.total_cmp(b).is_le();
        match self {
            Self::Newest { depth } => {
                newest.is_none_or(|newest| is_ordered(Datum::Int(newest.saturating_sub_unsigned(*depth)), max))
            }
            Self::Fixed { low, high } => is_ordered(low.as_datum(), max) && is_ordered(min, high.as_datum()),
        }
    }

    fn may_quote_a_row(&self) -> bool {
        match self {
            Self::Newest { .. } => false,
            Self::Fixed { low: Value::Int(low), high: Value::Int(high) } => {
                low & BLURRED_BITS != 0 || high & BLURRED_BITS != BLURRED_BITS
            }
            Self::Fixed { .. } => *self != Self::EVERYTHING,
        }
    }

    /// Sorts similar ranges next to each other: the sliding ones by depth, and then the fixed ones by their start.
    fn order(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Newest { depth: a }, Self::Newest { depth: b }) => a.cmp(b),
            (Self::Newest { .. }, Self::Fixed { .. }) => Ordering::Less,
            (Self::Fixed { .. }, Self::Newest { .. }) => Ordering::Greater,
            (Self::Fixed { low: a, .. }, Self::Fixed { low: b, .. }) => {
                b.as_datum().is_null().cmp(&a.as_datum().is_null()).then(a.as_datum().total_cmp(b.as_datum()))
            }
        }
    }

    /// The smallest range that covers this one and `next`, which sorts after it. Only two of one kind have one.
    fn joined_with(&self, next: &Self) -> Option<Self> {
        match (self, next) {
            (Self::Newest { .. }, Self::Newest { .. }) => Some(next.clone()),
            (Self::Fixed { low, high: a }, Self::Fixed { high: b, .. }) => {
                // A null sorts last, so the lack of an upper bound is kept.
                let high = if a.as_datum().total_cmp(b.as_datum()).is_ge() { a } else { b };
                Some(Self::Fixed { low: low.clone(), high: high.clone() })
            }
            _ => None,
        }
    }
}

/// The low bits that can be rounded away from the ends of a range of this length, while changing each by under an eighth.
fn rounding_mask(length: u64) -> u64 {
    (1 << length.checked_ilog2().unwrap_or(0).saturating_sub(3)) - 1
}

impl Heat {
    pub fn of_scan(columns: impl IntoIterator<Item = ColumnId>) -> Self {
        Self { rows: SCAN_HEAT, columns: columns.into_iter().map(|column| (column, SCAN_HEAT)).collect() }
    }

    pub fn add(&mut self, other: &Self) {
        self.rows = self.rows.saturating_add(other.rows);
        for (&column, &heat) in &other.columns {
            let sum = self.columns.entry(column).or_default();
            *sum = sum.saturating_add(heat);
        }
    }

    fn halve(&mut self) {
        self.rows /= 2;
        self.columns.values_mut().for_each(|heat| *heat /= 2);
        self.columns.retain(|_, heat| *heat > 0);
    }
}

impl TableHeat {
    /// The heat of all the scans of the table.
    pub fn total(&self) -> u64 {
        self.ranges.iter().fold(0, |total, (_, heat)| total.saturating_add(heat.rows))
    }

    pub fn has_many_lookups(&self) -> bool {
        self.lookups >= MANY_LOOKUPS * SCAN_HEAT
    }

    pub fn of(&self, range: &SortKeyRange) -> Option<&Heat> {
        self.ranges.iter().find(|(known, _)| known == range).map(|(_, heat)| heat)
    }

    fn add(&mut self, range: &SortKeyRange, heat: &Heat) {
        match self.ranges.iter_mut().find(|(known, _)| known == range) {
            Some((_, sum)) => sum.add(heat),
            None => {
                let place = self.ranges.partition_point(|(known, _)| known.order(range).is_le());
                self.ranges.insert(place, (range.clone(), heat.clone()));
            }
        }
        if self.ranges.len() > MAX_RANGES {
            self.join_coldest_neighbours();
        }
    }

    /// Makes one range of two. The map grows coarser, but no row loses any of its heat.
    fn join_coldest_neighbours(&mut self) {
        let pairs = self.ranges.windows(2).enumerate().filter_map(|(first, pair)| {
            Some((first, pair[0].0.joined_with(&pair[1].0)?, pair[0].1.rows.saturating_add(pair[1].1.rows)))
        });
        let (first, joined, _) = pairs.min_by_key(|(.., heat)| *heat).expect("of many ranges, two are of one kind");
        let (_, heat) = self.ranges.remove(first + 1);
        self.ranges[first].0 = joined;
        self.ranges[first].1.add(&heat);
    }
}

impl Default for HeatMap {
    fn default() -> Self {
        Self { tables: OrdMap::new(), added_at: UnixMillis::ZERO }
    }
}

impl HeatMap {
    pub fn record(&mut self, table: TableId, range: &SortKeyRange, heat: &Heat) {
        self.of_table(table).add(range, heat);
    }

    /// In the tables that have had rows erased, makes a scan of everything out of each scan whose bound may be a value of such a row.
    /// The `DELETE` itself is one, and so is a query that makes sure that the row is gone.
    pub fn forget_erasable_bounds(&mut self, catalog: &Catalog) {
        for (id, old) in &self.tables.clone() {
            if catalog.tables.get(id).is_none_or(|table| table.has_erasures) {
                let mut new = TableHeat { ranges: Vec::new(), lookups: old.lookups };
                for (range, heat) in &old.ranges {
                    new.add(if range.may_quote_a_row() { &SortKeyRange::EVERYTHING } else { range }, heat);
                }
                self.tables.insert(*id, Arc::new(new));
            }
        }
    }

    pub fn record_lookups(&mut self, table: TableId, heat: u64) {
        let lookups = &mut self.of_table(table).lookups;
        *lookups = lookups.saturating_add(heat);
    }

    fn of_table(&mut self, table: TableId) -> &mut TableHeat {
        if self.tables.len() >= MAX_TABLES && !self.tables.contains_key(&table) {
            let coldest =
                self.tables.iter().min_by_key(|(_, heat)| heat.total().max(heat.lookups)).map(|(&table, _)| table);
            self.tables.remove(&coldest.expect("the map is full"));
        }
        Arc::make_mut(self.tables.entry(table).or_default())
    }

    /// Adds what one node has recorded. The old heat is first halved if a half-life has ended since the last addition,
    /// and only once, however long ago that was.
    pub fn add(&mut self, recorded: &Self, now: UnixMillis) {
        if now.0 / HALF_LIFE_MS > self.added_at.0 / HALF_LIFE_MS {
            self.halve();
        }
        self.added_at = now;
        for (&table, heat) in &recorded.tables {
            heat.ranges.iter().for_each(|(range, heat)| self.record(table, range, heat));
            if heat.lookups > 0 {
                self.record_lookups(table, heat.lookups);
            }
        }
    }

    fn halve(&mut self) {
        let halved = |(&table, heat): (&TableId, &Arc<TableHeat>)| {
            let mut ranges = heat.ranges.clone();
            ranges.iter_mut().for_each(|(_, heat)| heat.halve());
            ranges.retain(|(_, heat)| heat.rows > 0);
            let lookups = heat.lookups / 2;
            (!ranges.is_empty() || lookups > 0).then(|| (table, Arc::new(TableHeat { ranges, lookups })))
        };
        self.tables = self.tables.iter().filter_map(halved).collect();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const TABLE: TableId = TableId(1);
    const HOUR_MS: u64 = 3600 * 1000;

    fn one_scan(table: TableId, range: &SortKeyRange) -> HeatMap {
        let mut map = HeatMap::default();
        map.record(table, range, &Heat::of_scan([ColumnId(1)]));
        map
    }

    fn covers(range: &SortKeyRange, value: i64, newest: i64) -> bool {
        range.overlaps(Datum::Int(value), Datum::Int(value), Some(newest))
    }

    #[test]
    fn recent_ranges_slide_and_old_ones_stay() {
        let covered_later = |low, high| {
            let range = SortKeyRange::of_scan(Value::Int(low), high, Some(1000));
            [250, 850, 950, 4700, 4850, 4950].map(|value| covers(&range, value, 5000))
        };
        assert_eq!(covered_later(900, Value::Null), [false, false, false, false, false, true]);
        assert_eq!(covered_later(800, Value::Int(900)), [false, false, false, false, true, true]);
        assert_eq!(covered_later(200, Value::Int(300)), [true, false, false, false, false, false]);
    }

    #[test]
    fn heat_outlasts_a_day_of_other_queries_and_any_silence() {
        let (mut map, other) = (HeatMap::default(), one_scan(TableId(2), &SortKeyRange::EVERYTHING));
        map.add(&one_scan(TABLE, &SortKeyRange::EVERYTHING), UnixMillis(0));
        map.add(&other, UnixMillis(600 * HOUR_MS));
        assert_eq!(map.tables[&TABLE].total(), SCAN_HEAT / 2);
        (601..=630).for_each(|hour| map.add(&other, UnixMillis(hour * HOUR_MS)));
        assert!(map.tables.contains_key(&TABLE));
        (631..=660).for_each(|hour| map.add(&other, UnixMillis(hour * HOUR_MS)));
        assert!(!map.tables.contains_key(&TABLE));
    }

    #[test]
    fn the_coldest_tables_make_room() {
        let mut map = one_scan(TABLE, &SortKeyRange::EVERYTHING);
        (1..3000).for_each(|table| map.add(&one_scan(TableId(table), &SortKeyRange::EVERYTHING), UnixMillis(0)));
        assert!(map.tables.len() == MAX_TABLES && map.tables.contains_key(&TABLE));
    }

    proptest! {
        #[test]
        fn a_bounded_map_gives_every_scanned_value_at_least_its_heat(
            scans in prop::collection::vec((prop::option::of(-999_i64..999), prop::option::of(0_i64..300)), 1..150),
        ) {
            let bounds = Vec::from_iter(scans.iter().map(|&(low, length)| (low, length.map(|it| low.unwrap_or(0) + it))));
            let (mut map, bound) = (HeatMap::default(), |bound: Option<i64>| bound.map_or(Value::Null, Value::Int));
            for &(low, high) in &bounds {
                map.add(&one_scan(TABLE, &SortKeyRange::of_scan(bound(low), bound(high), Some(1300))), UnixMillis(0));
            }
            let ranges = &map.tables[&TABLE].ranges;
            prop_assert!(ranges.len() <= MAX_RANGES);
            for value in (-1000..1300).step_by(37) {
                let scanned = bounds.iter().filter(|(low, high)| (low.unwrap_or(value)..=high.unwrap_or(value)).contains(&value));
                let heat: u64 = ranges.iter().filter(|(range, _)| covers(range, value, 1300)).map(|(_, heat)| heat.rows).sum();
                prop_assert!(heat >= scanned.count() as u64 * SCAN_HEAT);
            }
        }
    }
}
