//! The heat map: which rows and columns of each table the queries have been scanning. Query nodes load those into their
//! caches before they are asked for them. No answer depends on it.
//!
//! A scan heats one [`Window`] of the table's sort key, for the columns that it reads. The heat of a block is the sum
//! over the windows that overlap it:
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

use crate::{ColumnId, Datum, TableId, UnixMillis, Value};

/// The heat that one scan adds. It is all gone after nine halvings, which take over two days.
pub const SCAN_HEAT: u64 = 256;
const HALF_LIFE_MS: u64 = 6 * 3600 * 1000;
const MAX_TABLES: usize = 1024;
const MAX_WINDOWS: usize = 32;
/// A bound of text is left out if it is longer than this.
const MAX_BOUND_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeatMap {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub tables: OrdMap<TableId, Arc<TableHeat>>,
    /// When heat was last added, by the leader's clock.
    pub added_at: UnixMillis,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableHeat {
    pub windows: Vec<(Window, Heat)>,
}

/// How much some rows have been scanned: in all, and for each column. A count of rows scans no column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heat {
    pub rows: u64,
    pub columns: BTreeMap<ColumnId, u64>,
}

/// A range of the first column of a table's sort key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Window {
    /// From this far below the table's newest value, upwards. It slides as rows arrive, as "the last week" does.
    Newest { depth: u64 },
    /// Between these values, inclusive. A null is no bound.
    Fixed { low: Value, high: Value },
}

impl Window {
    pub const EVERYTHING: Self = Self::Fixed { low: Value::Null, high: Value::Null };

    /// The window of a scan between these bounds. `newest` is the table's highest value, if its sort key is an integer,
    /// a date or a time.
    ///
    /// A range slides if it ends within its own length of the newest value, which is true of "the last hour" and of
    /// "yesterday", but not of some month last year. Integers are rounded outwards, so that similar scans share a window.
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
                let short = |bound| match bound {
                    Value::Bytes(bytes) if bytes.len() > MAX_BOUND_BYTES => Value::Null,
                    bound => bound,
                };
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

    /// Sorts similar windows next to each other: the sliding ones by depth, and then the fixed ones by their start.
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

    /// The smallest window that covers this one and `next`, which sorts after it. Only two of one kind have one.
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
        self.windows.iter().fold(0, |total, (_, heat)| total.saturating_add(heat.rows))
    }

    pub fn of(&self, window: &Window) -> Option<&Heat> {
        self.windows.iter().find(|(known, _)| known == window).map(|(_, heat)| heat)
    }

    fn add(&mut self, window: &Window, heat: &Heat) {
        match self.windows.iter_mut().find(|(known, _)| known == window) {
            Some((_, sum)) => sum.add(heat),
            None => {
                let place = self.windows.partition_point(|(known, _)| known.order(window).is_le());
                self.windows.insert(place, (window.clone(), heat.clone()));
            }
        }
        if self.windows.len() > MAX_WINDOWS {
            self.join_coldest_neighbours();
        }
    }

    /// Makes one window of two. The map grows coarser, but no row loses any of its heat.
    fn join_coldest_neighbours(&mut self) {
        let pairs = self.windows.windows(2).enumerate().filter_map(|(first, pair)| {
            Some((first, pair[0].0.joined_with(&pair[1].0)?, pair[0].1.rows.saturating_add(pair[1].1.rows)))
        });
        let (first, joined, _) = pairs.min_by_key(|(.., heat)| *heat).expect("of many windows, two are of one kind");
        let (_, heat) = self.windows.remove(first + 1);
        self.windows[first].0 = joined;
        self.windows[first].1.add(&heat);
    }
}

impl Default for HeatMap {
    fn default() -> Self {
        Self { tables: OrdMap::new(), added_at: UnixMillis::ZERO }
    }
}

impl HeatMap {
    pub fn record(&mut self, table: TableId, window: &Window, heat: &Heat) {
        if self.tables.len() >= MAX_TABLES && !self.tables.contains_key(&table) {
            let coldest = self.tables.iter().min_by_key(|(_, heat)| heat.total()).map(|(&table, _)| table);
            self.tables.remove(&coldest.expect("the map is full"));
        }
        Arc::make_mut(self.tables.entry(table).or_default()).add(window, heat);
    }

    /// Adds what one node has recorded. The old heat is first halved if a half-life has ended since the last addition,
    /// and only once, however long ago that was.
    pub fn add(&mut self, recorded: &Self, now: UnixMillis) {
        if now.0 / HALF_LIFE_MS > self.added_at.0 / HALF_LIFE_MS {
            self.halve();
        }
        self.added_at = now;
        for (&table, heat) in &recorded.tables {
            heat.windows.iter().for_each(|(window, heat)| self.record(table, window, heat));
        }
    }

    fn halve(&mut self) {
        let halved = |(&table, heat): (&TableId, &Arc<TableHeat>)| {
            let mut windows = heat.windows.clone();
            windows.iter_mut().for_each(|(_, heat)| heat.halve());
            windows.retain(|(_, heat)| heat.rows > 0);
            (!windows.is_empty()).then(|| (table, Arc::new(TableHeat { windows })))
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

    fn one_scan(table: TableId, window: &Window) -> HeatMap {
        let mut map = HeatMap::default();
        map.record(table, window, &Heat::of_scan([ColumnId(1)]));
        map
    }

    fn covers(window: &Window, value: i64, newest: i64) -> bool {
        window.overlaps(Datum::Int(value), Datum::Int(value), Some(newest))
    }

    #[test]
    fn recent_windows_slide_and_old_ones_stay() {
        let covered_later = |low, high| {
            let window = Window::of_scan(Value::Int(low), high, Some(1000));
            [250, 850, 950, 4700, 4850, 4950].map(|value| covers(&window, value, 5000))
        };
        assert_eq!(covered_later(900, Value::Null), [false, false, false, false, false, true]);
        assert_eq!(covered_later(800, Value::Int(900)), [false, false, false, false, true, true]);
        assert_eq!(covered_later(200, Value::Int(300)), [true, false, false, false, false, false]);
    }

    #[test]
    fn heat_outlasts_a_day_of_other_queries_and_any_silence() {
        let (mut map, other) = (HeatMap::default(), one_scan(TableId(2), &Window::EVERYTHING));
        map.add(&one_scan(TABLE, &Window::EVERYTHING), UnixMillis(0));
        map.add(&other, UnixMillis(600 * HOUR_MS));
        assert_eq!(map.tables[&TABLE].total(), SCAN_HEAT / 2);
        (601..=630).for_each(|hour| map.add(&other, UnixMillis(hour * HOUR_MS)));
        assert!(map.tables.contains_key(&TABLE));
        (631..=660).for_each(|hour| map.add(&other, UnixMillis(hour * HOUR_MS)));
        assert!(!map.tables.contains_key(&TABLE));
    }

    #[test]
    fn the_coldest_tables_make_room() {
        let mut map = one_scan(TABLE, &Window::EVERYTHING);
        (1..3000).for_each(|table| map.add(&one_scan(TableId(table), &Window::EVERYTHING), UnixMillis(0)));
        assert!(map.tables.len() == MAX_TABLES && map.tables.contains_key(&TABLE));
    }

    proptest! {
        #[test]
        fn a_bounded_map_gives_every_scanned_value_at_least_its_heat(
            scans in prop::collection::vec((prop::option::of(-999_i64..999), prop::option::of(0_i64..300)), 1..150),
        ) {
            let ranges = Vec::from_iter(scans.iter().map(|&(low, length)| (low, length.map(|it| low.unwrap_or(0) + it))));
            let (mut map, bound) = (HeatMap::default(), |bound: Option<i64>| bound.map_or(Value::Null, Value::Int));
            for &(low, high) in &ranges {
                map.add(&one_scan(TABLE, &Window::of_scan(bound(low), bound(high), Some(1300))), UnixMillis(0));
            }
            let windows = &map.tables[&TABLE].windows;
            prop_assert!(windows.len() <= MAX_WINDOWS);
            for value in (-1000..1300).step_by(37) {
                let scanned = ranges.iter().filter(|(low, high)| (low.unwrap_or(value)..=high.unwrap_or(value)).contains(&value));
                let heat: u64 = windows.iter().filter(|(window, _)| covers(window, value, 1300)).map(|(_, heat)| heat.rows).sum();
                prop_assert!(heat >= scanned.count() as u64 * SCAN_HEAT);
            }
        }
    }
}
