//! A direct-address join to a small table on its integer primary key, where finding a match is a subtraction.
//!
//! The table's columns stay narrow, and a joined row is only a number. So grouping by one of them uses its codes, just
//! as with a column of the scan. If the keys lie close together, each row is put in the place that its key says, and
//! there is nothing to look up:
//!
//! ```text
//! keys 12 10 13, tiers gold tin tin     →     least 10, tiers [tin, ?, gold, tin], filled 1 0 1 1
//! ```
//!
//! This arrangement is the table's [`Layout`]. A layout never changes, but one that differs in a few rows is cheap to
//! derive from it, which is what [`super::layouts`] does from one query to the next.

use std::sync::Arc;

use datafusion::arrow::array::BooleanBufferBuilder;
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use hashbrown::HashMap;
use itertools::Itertools;
use silt_part::vector::{Code, Scattered};
use silt_part::{Vector, with_codes};

use super::filter::keep_within;
use super::formula::{Frame, StoredColumn, code_at, integers, retain};
use super::mask::SelectionMask;

const NO_MATCH: u32 = u32::MAX;
/// Rows are placed by key unless that would take more than this many places for each that was read.
const PLACES_PER_ROW: u64 = 4;
const FREE_PLACES: u64 = 1 << 14;

/// The build side of the join: some live rows of the small table, each in the place of its key. It is cheap to clone.
#[derive(Clone)]
pub struct Layout {
    /// Each has a row for every place. A place that is not filled holds any value.
    pub vectors: Vec<Arc<Vector>>,
    places: Places,
    /// A bit for each place, set if it holds a row.
    filled: BooleanBuffer,
    is_full: bool,
}

/// How a key's place is found.
#[derive(Clone)]
enum Places {
    ByKey { least: i64 },
    Hashed(Arc<HashMap<i64, u32>>),
}

/// The most places that are worth having for a table of so many rows, dead or alive.
fn most_places(rows_read: u64) -> u64 {
    (rows_read * PLACES_PER_ROW + FREE_PLACES).min(NO_MATCH.into())
}

impl Layout {
    /// Lays out the rows of `frames` by `key`. `rows_read` also counts the rows that were dead or failed a filter.
    pub fn build(
        frames: &[Frame],
        rows_read: u64,
        columns: &[StoredColumn],
        key: StoredColumn,
        memory: &MemoryReservation,
    ) -> Result<Self> {
        let rows: usize = frames.iter().map(Frame::len).sum();
        let bounds = frames.iter().map(|frame| integers(frame.column(key).0)).map(|(min, max, _)| (min, max));
        let (least, greatest) = bounds.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or((0, 0));

        let is_dense = greatest.abs_diff(least) < most_places(rows_read);
        let (len, rows_places, places) = if is_dense {
            let len = greatest.abs_diff(least) as usize + 1;
            memory.try_grow(len * columns.len() * size_of::<u64>())?;
            let places = frames.iter().map(|frame| place(frame, key, |key| key.abs_diff(least) as u32)).collect_vec();
            (len, places, Places::ByKey { least })
        } else {
            memory.try_grow(rows * (2 * size_of::<(i64, u32)>() + columns.len() * size_of::<u64>()))?;
            let mut index = HashMap::with_capacity(rows);
            let mut next = |key| {
                let place = index.len() as u32;
                *index.entry(key).or_insert(place)
            };
            let places = frames.iter().map(|frame| place(frame, key, &mut next)).collect();
            (rows, places, Places::Hashed(Arc::new(index)))
        };
        let filled = if rows < len {
            let mut filled = vec![false; len];
            rows_places.iter().flatten().for_each(|&place| filled[place as usize] = true);
            BooleanBuffer::collect_bool(len, |place| filled[place])
        } else {
            BooleanBuffer::new_set(len)
        };
        let lay_out = |&column: &StoredColumn| {
            let sources = frames.iter().map(|frame| frame.column(column)).zip(&rows_places);
            let sources = sources.map(|((vector, rows), places)| Scattered { vector, rows, places }).collect_vec();
            Arc::new(Vector::scatter(column.ty.class(), len, &sources))
        };
        Ok(Self::new(columns.iter().map(lay_out).collect(), places, filled))
    }

    fn new(vectors: Vec<Arc<Vector>>, places: Places, filled: BooleanBuffer) -> Self {
        Self { vectors, places, is_full: filled.count_set_bits() == filled.len(), filled }
    }

    /// The layout that results from taking out the rows with the `removed` keys, and then putting in the rows of `added`.
    /// It shares each vector that this leaves unchanged. Returns `None` if the new rows do not fit this arrangement.
    pub fn patched(
        &self,
        removed: &[i64],
        added: &[Frame],
        rows_read: u64,
        columns: &[StoredColumn],
        key: StoredColumn,
    ) -> Option<Self> {
        let mut places = self.places.clone();
        let added_places = added.iter().map(|frame| place(frame, key, |key| places.find_or_add(key))).collect_vec();
        let len = added_places.iter().flatten().map(|&place| place as usize + 1).fold(self.len(), usize::max);
        if len as u64 > most_places(rows_read) {
            return None;
        }

        let mut filled = BooleanBufferBuilder::new(len);
        filled.append_buffer(&self.filled);
        filled.resize(len);
        removed.iter().for_each(|&key| filled.set_bit(places.find_or_add(key) as usize, false));
        added_places.iter().flatten().for_each(|&place| filled.set_bit(place as usize, true));

        let patch =
            |(&column, old): (&StoredColumn, &Arc<Vector>)| {
                let mut changes = Vec::new();
                for (frame, places) in added.iter().zip(&added_places) {
                    let (vector, rows) = frame.column(column);
                    let values = places.iter().zip(rows).map(|(&place, &row)| (place, vector.get(row as usize)));
                    changes.extend(values.filter(|&(place, value)| {
                        place as usize >= old.len() || !old.get(place as usize).is_same(value)
                    }));
                }
                if changes.is_empty() { Some(old.clone()) } else { old.patched(len, &changes).map(Arc::new) }
            };
        let vectors = columns.iter().zip(&self.vectors).map(patch).collect::<Option<_>>()?;
        Some(Self::new(vectors, places, filled.finish()))
    }

    fn len(&self) -> usize {
        self.filled.len()
    }

    pub fn filled(&self) -> &BooleanBuffer {
        &self.filled
    }

    /// The same layout with only these of its rows.
    pub fn only(self, filled: BooleanBuffer) -> Self {
        assert_eq!(filled.len(), self.len(), "there is a bit for each place");
        Self::new(self.vectors, self.places, filled)
    }

    pub fn size_bytes(&self) -> usize {
        let index_bytes = match &self.places {
            Places::ByKey { .. } => 0,
            Places::Hashed(index) => index.allocation_size(),
        };
        index_bytes + self.len() / 8 + self.vectors.iter().map(|vector| vector.size_bytes()).sum::<usize>()
    }

    /// What to add to the code of a key, modulo 2³², to get the place of its match. It is `None` if keys are hashed.
    pub fn shift_of(&self, keys: &Vector) -> Option<u32> {
        let Places::ByKey { least } = self.places else { return None };
        Some(integers(keys).0.wrapping_sub(least) as u32)
    }

    /// Keeps the rows that have a match. The layout must have a [shift](Self::shift_of).
    pub fn keep_matched(&self, keys: &Vector, mask: &mut SelectionMask) {
        let Places::ByKey { least } = self.places else { unreachable!("it has a shift") };
        keep_within(keys, &(least.into()..=i128::from(least) + self.len() as i128 - 1), mask);
        if let Some(valid) = keys.nulls() {
            mask.keep_valid(valid);
        }
        if !self.is_full {
            let (min, _, offsets) = integers(keys);
            // A row that is not wanted may be tested too, and its key may have no place.
            let place = |code: u64| (min.wrapping_sub(least).wrapping_add_unsigned(code) as usize).min(self.len() - 1);
            with_codes!(offsets, codes => mask.keep_each(codes, |code| self.filled.value(place(code.wide()))));
        }
    }

    /// Gives each row of the frame its match, and drops those that have none.
    pub fn join(&self, mut frame: Frame, key: StoredColumn) -> Frame {
        let (keys, rows) = frame.column(key);
        let (min, max, _) = integers(keys);
        let last = self.len() as u64 - 1;
        let is_filled = |place: u64| self.is_full || self.filled.value(place as usize);
        let mut matches = match self.places {
            Places::ByKey { least } if self.is_full && least <= min && max.abs_diff(least) <= last => {
                place(&frame, key, |key| key.wrapping_sub(least) as u32)
            }
            Places::ByKey { least } => place(&frame, key, |key| {
                // A key below the least wraps round to far past the end.
                let place = key.wrapping_sub(least) as u64;
                std::hint::select_unpredictable(is_filled(place.min(last)) & (place <= last), place as u32, NO_MATCH)
            }),
            Places::Hashed(ref index) => place(&frame, key, |key| {
                index.get(&key).copied().filter(|&place| is_filled(place.into())).unwrap_or(NO_MATCH)
            }),
        };
        if let Some(nulls) = keys.nulls() {
            let nulls = matches.iter_mut().zip(rows).filter(|(_, row)| nulls.is_null(**row as usize));
            nulls.for_each(|(it, _)| *it = NO_MATCH);
        }
        let is_matched = |index: usize| matches[index] != NO_MATCH;
        let matched = matches.contains(&NO_MATCH).then(|| retain((0..matches.len() as u32).collect(), is_matched));
        frame.rows.push(matches);
        match matched {
            Some(matched) => frame.pick(&matched),
            None => frame,
        }
    }
}

impl Places {
    /// The key's place, which may be past the end of the layout if the key is new. It is [`NO_MATCH`] if the key can have
    /// none. A key keeps its place when its row is removed.
    fn find_or_add(&mut self, key: i64) -> u32 {
        match self {
            Self::ByKey { least } if key < *least => NO_MATCH,
            Self::ByKey { least } => key.abs_diff(*least).try_into().unwrap_or(NO_MATCH),
            Self::Hashed(index) => index.get(&key).copied().unwrap_or_else(|| {
                let place = index.len() as u32;
                Arc::make_mut(index).insert(key, place);
                place
            }),
        }
    }
}

/// The place of each row's key.
fn place(frame: &Frame, key: StoredColumn, mut place: impl FnMut(i64) -> u32) -> Vec<u32> {
    let (keys, rows) = frame.column(key);
    let (min, _, offsets) = integers(keys);
    with_codes!(offsets, offsets => {
        rows.iter().map(|&row| place(min.wrapping_add_unsigned(code_at(offsets, row)))).collect()
    })
}
