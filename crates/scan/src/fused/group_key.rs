//! Encodes one grouping column as a small integer, so that groups can be found without hashing.
//!
//! Rows that are equal in the columns that a `GROUP BY` uses are in the same group, whatever its expressions compute. A
//! [`GroupKey`] numbers the values of one such column. A value's number is its *ordinal*. Unlike a code, an ordinal
//! means the same in every block, and zero always means null:
//!
//! ```text
//! column     ordinals stand for                           found from a code by
//! integers   a range of values, wider than the block's    adding a constant
//! times      a range of hours, if the key is the hour     binary search where they are sorted, or else division
//! text       the words seen so far                        a table that is made for each block
//! ```

use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use hashbrown::HashMap;
use silt_core::{ColumnType, Datum};
use silt_part::vector::{Code, Codes, Values};
use silt_part::{Vector, arrow_type, with_codes};
use silt_sql::error::to_datafusion;
use silt_sql::functions::bitmaps::{BITMAP_WORD, WORD_BITS};
use silt_sql::functions::casts::PG_CAST;
use silt_sql::types::TimeZone;

use super::Expr;
use super::formula::{Frame, StoredColumn, code_at, integers};
use super::simd::widest;
use super::term::array_of;

const MICROS_A_DAY: i64 = 86_400_000_000;
/// Dividing this many rows together costs about as much as listing one and dividing it alone.
const MAX_DIVIDED_PER_WANTED: usize = 6;
const MAX_QUOTIENT: u64 = 1 << 12;

/// A column that the keys use.
#[derive(Clone, Copy)]
pub struct KeyColumn {
    pub column: StoredColumn,
    /// The keys cannot tell apart two values that lie between the same multiples of this.
    pub step: i64,
}

/// Whether the key numbers the words of a column's bitmap.
pub fn is_bitmap_word(key: &Expr) -> bool {
    key.downcast_ref::<ScalarFunctionExpr>().is_some_and(|it| *it.fun() == **BITMAP_WORD && it.args()[0].is::<Column>())
}

/// For a key that truncates its column. An instant has a step only in UTC, where its days begin at multiples of one.
pub fn step_of(key: &Expr, ty: ColumnType) -> Option<i64> {
    if is_bitmap_word(key) {
        return Some(WORD_BITS);
    } else if !matches!(ty, ColumnType::Timestamp | ColumnType::TimestampTz) {
        return None;
    } else if let Some(cast) = key.downcast_ref::<ScalarFunctionExpr>().filter(|call| *call.fun() == **PG_CAST) {
        let is_local = ty == ColumnType::Timestamp || TimeZone::of_session(cast.config_options()).ok()?.is_utc();
        let is_date = is_local && *cast.return_type() == arrow_type(ColumnType::Date) && cast.args()[0].is::<Column>();
        return is_date.then_some(MICROS_A_DAY);
    }
    let call = key.downcast_ref::<ScalarFunctionExpr>().filter(|call| call.name().starts_with("date_trunc("))?;
    if ty == ColumnType::TimestampTz && !TimeZone::of_session(call.config_options()).ok()?.is_utc() {
        return None;
    }
    let [unit, time] = call.args() else { return None };
    let unit = unit.downcast_ref::<Literal>().filter(|_| time.is::<Column>()).map(Literal::value);
    match &*unit.and_then(ScalarValue::try_as_str)??.to_ascii_lowercase() {
        "second" => Some(1_000_000),
        "minute" => Some(60_000_000),
        "hour" => Some(3_600_000_000),
        "day" | "week" | "month" | "quarter" | "year" => Some(MICROS_A_DAY),
        _ => None,
    }
}

impl KeyColumn {
    /// The first and last multiples of the step that the vector's values fall in.
    pub fn span(&self, vector: &Vector) -> Option<(i64, i64)> {
        let Values::Ints { min, max, .. } = *vector.values() else { return None };
        // Before 1970, not every function rounds a time down, and infinity is in no step.
        let is_irregular =
            (min < 0 || max == i64::MAX) && matches!(self.column.ty, ColumnType::Timestamp | ColumnType::TimestampTz);
        (self.step == 1 || !is_irregular).then(|| (min.div_euclid(self.step), max.div_euclid(self.step)))
    }
}

/// The ordinals of one grouping column.
pub struct GroupKey {
    source: KeyColumn,
    /// How many ordinals it has room for, including the one for null.
    pub radix: u32,
    encoding: KeyEncoding,
}

enum KeyEncoding {
    /// Ordinal 1 stands for the value `first × step`, and each further ordinal for one step more.
    Ints { first: i64 },
    Words {
        ordinals: HashMap<Box<[u8]>, u32>,
        /// The vector that was last admitted, and the ordinal of each of its codes.
        latest: Option<(Arc<Vector>, Vec<u32>)>,
        /// Each ordinal's word, once they are asked for.
        words: OnceLock<silt_core::Result<ArrayRef>>,
    },
}

/// How a key's ordinals follow from the low 32 bits of its codes.
pub enum PackedOrdinals<'a> {
    /// `lowest + (start + code) >> shift`.
    Shifted {
        lowest: u32,
        start: u32,
        shift: u32,
    },
    Recoded(&'a [u32]),
}

impl GroupKey {
    /// Makes a key for these vectors' values, with some room to spare, since the next vector will differ a little. Their
    /// words are taken to be those of the largest dictionary.
    pub fn new<'a>(source: KeyColumn, vectors: impl Iterator<Item = &'a Vector> + Clone) -> Option<Self> {
        let words = vectors.clone().filter_map(|vector| match vector.values() {
            Values::Dictionary { words, .. } => Some(words.len()),
            _ => None,
        });
        if let Some(words) = words.max() {
            return Self::of_words(source, words + words / 8 + 1);
        }
        let union = |a: Option<(i64, i64)>, b| a.zip(b).map(|(a, b): (_, (i64, i64))| (a.0.min(b.0), a.1.max(b.1)));
        let (low, high) = vectors.map(|vector| source.span(vector)).reduce(union)??;
        Self::of_ints(source, low, high, 64)
    }

    /// Makes a key with room for both this key's values and the vector's. It grows by half, so that it seldom has to.
    pub fn grown(&self, vector: &Vector) -> Option<Self> {
        let room = self.radix as usize - 1;
        match (&self.encoding, vector.values()) {
            (KeyEncoding::Words { ordinals, .. }, Values::Dictionary { words, .. }) => {
                let unknown = words.iter().filter(|word| !ordinals.contains_key(*word)).count();
                let is_enough = ordinals.len() + unknown <= room;
                Self::of_words(self.source, if is_enough { room } else { (ordinals.len() + unknown) * 3 / 2 })
            }
            (&KeyEncoding::Ints { first }, _) => {
                let (low, high) = self.source.span(vector)?;
                let last = first + (room as i64 - 1);
                let slack_divisor = if first <= low && high <= last { u64::MAX } else { 4 };
                Self::of_ints(self.source, low.min(first), high.max(last), slack_divisor)
            }
            _ => None,
        }
    }

    fn of_words(source: KeyColumn, room: usize) -> Option<Self> {
        let encoding = KeyEncoding::Words { ordinals: HashMap::new(), latest: None, words: OnceLock::new() };
        Some(Self { source, radix: u32::try_from(room + 1).ok()?, encoding })
    }

    /// Makes a key for `low..=high`, with `1 / slack_divisor` of that range to spare at each end.
    fn of_ints(source: KeyColumn, low: i64, high: i64, slack_divisor: u64) -> Option<Self> {
        let spare = high.abs_diff(low).saturating_add(2) / slack_divisor;
        let (first, last) = (low.saturating_sub_unsigned(spare), high.saturating_add_unsigned(spare));
        let radix = u32::try_from(last.abs_diff(first)).ok()?.checked_add(2)?;
        Some(Self { source, radix, encoding: KeyEncoding::Ints { first } })
    }

    /// Prepares for this block. Returns false if some value in it has no ordinal and cannot be given one.
    pub fn admit(&mut self, vectors: &[Arc<Vector>]) -> bool {
        let vector = &vectors[self.source.column.vector];
        let room = self.radix - 1;
        match (&mut self.encoding, vector.values()) {
            (KeyEncoding::Words { latest: Some((latest, _)), .. }, _) if Arc::ptr_eq(latest, vector) => true,
            (KeyEncoding::Words { ordinals, latest, .. }, Values::Dictionary { words, .. }) => {
                let ordinal = |word: &[u8]| match (ordinals.get(word), ordinals.len() as u32) {
                    (Some(&ordinal), _) => Some(ordinal),
                    (None, known) if known < room => Some(*ordinals.entry(word.into()).or_insert(known + 1)),
                    (None, _) => None,
                };
                *latest = words.iter().map(ordinal).collect::<Option<_>>().map(|recoded| (vector.clone(), recoded));
                latest.is_some()
            }
            (&mut KeyEncoding::Ints { first }, _) => {
                self.source.span(vector).is_some_and(|(low, high)| first <= low && high.abs_diff(first) < room.into())
            }
            _ => false,
        }
    }

    /// The ordinal of all the frame's rows, if they are sure to have the same one.
    pub fn constant(&self, frame: &Frame) -> Option<u32> {
        let (vector, rows) = frame.column(self.source.column);
        match &self.encoding {
            _ if vector.nulls().is_some() => None,
            KeyEncoding::Words { latest, .. } => latest.as_ref().filter(|it| it.1.len() == 1).map(|it| it.1[0]),
            &KeyEncoding::Ints { first } => {
                let (mut low, mut high, offsets) = integers(vector);
                if self.is_in_order(vector) {
                    [low, high] =
                        [0, rows.len() - 1].map(|at| low.wrapping_add_unsigned(offsets.get(rows[at] as usize)));
                }
                let [low, high] = [low, high].map(|value| value.div_euclid(self.source.step));
                (low == high).then(|| low.abs_diff(first) as u32 + 1)
            }
        }
    }

    /// Whether a frame's rows have ascending values. Only the scanned table's rows are in order, not those joined to
    /// them.
    fn is_in_order(&self, vector: &Vector) -> bool {
        self.source.column.table == 0 && vector.is_sorted()
    }

    /// Adds each row's ordinal, times `stride`, to that row's bucket number. The frame's block must have been admitted.
    pub fn add_to(&self, buckets: &mut [u32], stride: u32, frame: &Frame) {
        let (vector, rows) = frame.column(self.source.column);
        match (&self.encoding, vector.values()) {
            (KeyEncoding::Words { latest: Some((_, recoded)), .. }, Values::Dictionary { codes, .. }) => {
                with_codes!(codes, codes => {
                    add(buckets, stride, vector, rows, |row| recoded[code_at(codes, row) as usize]);
                });
            }
            (&KeyEncoding::Ints { first }, &Values::Ints { min, max, ref offsets }) => {
                let lowest = min.div_euclid(self.source.step).abs_diff(first) as u32 + 1;
                let step = self.source.step as u64;
                let start = min.rem_euclid(self.source.step) as u64;
                let has_long_stretches = max.abs_diff(min) / step < rows.len() as u64 / 32 && vector.nulls().is_none();
                with_codes!(offsets, offsets => {
                    let divided = |row: u32| lowest + ((start + offsets[row as usize].wide()) / step) as u32;
                    if has_long_stretches && self.is_in_order(vector) {
                        add_stretches(buckets, stride, rows, divided);
                    } else if step.is_power_of_two() {
                        let shift = step.trailing_zeros();
                        add(buckets, stride, vector, rows, |row| {
                            lowest + ((start + code_at(offsets, row)) >> shift) as u32
                        });
                    } else {
                        add(buckets, stride, vector, rows, divided);
                    }
                });
            }
            _ => unreachable!("the block was admitted"),
        }
    }

    /// The codes of its column in an admitted block, and their ordinals. It is `None` if the column is a joined one, has nulls, or
    /// would need a division.
    pub fn packed<'a>(&'a self, vectors: &'a [Arc<Vector>]) -> Option<(&'a Codes, PackedOrdinals<'a>)> {
        let KeyColumn { column, step } = self.source;
        let vector = Some(&vectors[column.vector]).filter(|vector| column.table == 0 && vector.nulls().is_none())?;
        match (&self.encoding, vector.values()) {
            (KeyEncoding::Words { latest: Some((_, recoded)), .. }, Values::Dictionary { codes, .. }) => {
                Some((codes, PackedOrdinals::Recoded(recoded)))
            }
            (&KeyEncoding::Ints { first }, &Values::Ints { min, max, ref offsets }) => {
                let shift = u32::try_from(step).ok().filter(|step| step.is_power_of_two())?.trailing_zeros();
                let start = min.rem_euclid(step) as u32;
                u32::try_from(max.abs_diff(min)).ok()?.checked_add(start)?;
                let lowest = min.div_euclid(step).abs_diff(first) as u32 + 1;
                Some((offsets, PackedOrdinals::Shifted { lowest, start, shift }))
            }
            _ => unreachable!("the block was admitted"),
        }
    }

    pub fn column(&self) -> StoredColumn {
        self.source.column
    }

    /// Codes that tell the ordinals of an admitted vector's rows, but for its nulls, and the ordinal of each code. It is
    /// `None` if there would be more than `most` codes, or if they would be slow to make for only `wanted_rows`.
    pub fn codes_of(&self, vector: &Vector, most: usize, wanted_rows: usize) -> Option<(Codes, Vec<u32>)> {
        match (&self.encoding, vector.values()) {
            (KeyEncoding::Words { latest: Some((_, recoded)), .. }, Values::Dictionary { codes, .. }) => {
                (recoded.len() <= most).then(|| (codes.clone(), recoded.clone()))
            }
            (&KeyEncoding::Ints { first }, &Values::Ints { min, ref offsets, .. }) => {
                let (low, high) = self.source.span(vector).filter(|(low, high)| high.abs_diff(*low) < most as u64)?;
                let codes = match self.source.step {
                    step if step == 1 || low == high => offsets.clone(),
                    step if self.is_in_order(vector) && high.abs_diff(low) <= u16::MAX.into() => {
                        let starts = Vec::from_iter((low + 1..=high).map(|value| (value * step).abs_diff(min)));
                        with_codes!(offsets, offsets => ascending_codes(offsets, &starts))
                    }
                    step if vector.len() <= wanted_rows * MAX_DIVIDED_PER_WANTED && step <= MICROS_A_DAY => {
                        let start = min.rem_euclid(step) as u64;
                        with_codes!(offsets, offsets => match high.abs_diff(low) {
                            0..=0xff => Codes::U8(quotients(offsets, start, step).into()),
                            0x100..MAX_QUOTIENT => Codes::U16(quotients(offsets, start, step).into()),
                            _ => return None,
                        })
                    }
                    _ => return None,
                };
                Some((codes, (low..=high).map(|value| value.abs_diff(first) as u32 + 1).collect()))
            }
            _ => unreachable!("the block was admitted"),
        }
    }

    /// Returns a value of the column for each of these ordinals. No block may be admitted after this.
    pub fn values(&self, ordinals: Vec<u32>) -> Result<ArrayRef> {
        let KeyColumn { column, step } = self.source;
        match &self.encoding {
            KeyEncoding::Ints { first } => {
                let values =
                    ordinals.iter().map(|&ordinal| first.wrapping_add(i64::from(ordinal) - 1).wrapping_mul(step));
                let valid = ordinals.contains(&0).then(|| ordinals.iter().map(|&ordinal| ordinal > 0).collect());
                array_of(&arrow_type(column.ty), values.collect(), valid)
            }
            KeyEncoding::Words { ordinals: known, words, .. } => {
                let words = words.get_or_init(|| {
                    let mut words = vec![Datum::Null; known.len() + 1];
                    // A null row's word may be empty, which no UUID is.
                    let known = known.iter().filter(|(word, _)| column.ty != ColumnType::Uuid || !word.is_empty());
                    known.for_each(|(word, &ordinal)| words[ordinal as usize] = Datum::Bytes(word));
                    Vector::arrow_of(column.ty, words.into_iter())
                });
                let words = words.as_ref().map_err(|error| to_datafusion(error.clone()))?;
                // Without its one null, no bit of validity is taken for each row.
                let (words, ordinals) = match ordinals.contains(&0) {
                    true => (words.clone(), ordinals),
                    false => {
                        (words.slice(1, words.len() - 1), ordinals.into_iter().map(|ordinal| ordinal - 1).collect())
                    }
                };
                Ok(take(&words, &UInt32Array::from(ordinals), None)?)
            }
        }
    }

    pub fn size_bytes(&self) -> usize {
        let KeyEncoding::Words { ordinals, latest: Some((vector, _)), .. } = &self.encoding else { return 0 };
        // Its words are taken to be as long as the latest.
        let Values::Dictionary { words, .. } = vector.values() else { return 0 };
        ordinals.allocation_size() + words.size_bytes() / words.len() * ordinals.len()
    }
}

#[inline(always)]
fn add(buckets: &mut [u32], stride: u32, vector: &Vector, rows: &[u32], ordinal: impl Fn(u32) -> u32) {
    let buckets = buckets.iter_mut().zip(rows);
    match vector.nulls() {
        None => buckets.for_each(|(bucket, &row)| *bucket += stride * ordinal(row)),
        Some(nulls) => buckets.for_each(|(bucket, &row)| {
            *bucket += stride * ordinal(row) * u32::from(nulls.is_valid(row as usize));
        }),
    }
}

/// `(start + offset) / step` for each offset, many at a time. The step is at most a day, and each quotient less than [`MAX_QUOTIENT`].
///
/// With a half added to the dividend, the true quotient is at least 2⁻³⁸ from any integer, and the floats err by less than 2⁻³⁹.
fn quotients<C: Code, Q: Code>(offsets: &[C], start: u64, step: i64) -> Vec<Q> {
    // From here to twice as much, a float's low bits are its integer.
    const INTEGERS: f64 = (1_u64 << 52) as f64;
    let (inverse, mut quotients) = (1.0 / step as f64, vec![Q::narrow(0); offsets.len()]);
    widest(
        #[inline(always)]
        || {
            for (quotient, offset) in quotients.iter_mut().zip(offsets) {
                let dividend =
                    f64::from_bits(INTEGERS.to_bits() | offset.wide().wrapping_add(start)) - (INTEGERS - 0.5);
                *quotient = Q::narrow((dividend * inverse - 0.5 + 1.5 * INTEGERS).to_bits());
            }
        },
    );
    quotients
}

/// For each of some ascending offsets, how many of the ascending `starts` it has reached.
fn ascending_codes<C: Code>(offsets: &[C], starts: &[u64]) -> Codes {
    // The binary searches take their steps together, so that the processor waits for many misses of its cache at once.
    let mut places = vec![0; starts.len()];
    let mut candidates = offsets.len() + 1;
    while candidates > 1 {
        let half = candidates / 2;
        for (place, &start) in places.iter_mut().zip(starts) {
            *place += std::hint::select_unpredictable(offsets[*place + half - 1].wide() < start, half, 0);
        }
        candidates -= half;
    }
    places.push(offsets.len());
    if starts.len() <= u8::MAX.into() { Codes::U8(runs(&places).into()) } else { Codes::U16(runs(&places).into()) }
}

/// A run of each code from zero up, which ends where `ends` says.
fn runs<C: Code>(ends: &[usize]) -> Vec<C> {
    let mut codes = Vec::with_capacity(ends.last().copied().unwrap_or(0));
    (0..).zip(ends).for_each(|(code, &end)| codes.resize(end, C::narrow(code)));
    codes
}

/// Does the same as [`add`] for ascending ordinals. It finds each stretch of equal ones by binary search, so most of
/// the column is never read.
fn add_stretches(buckets: &mut [u32], stride: u32, rows: &[u32], ordinal: impl Fn(u32) -> u32) {
    let mut start = 0;
    while let Some(&row) = rows.get(start) {
        let value = ordinal(row);
        let end = start + rows[start..].partition_point(|&row| ordinal(row) == value);
        buckets[start..end].iter_mut().for_each(|bucket| *bucket += stride * value);
        start = end;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotients_are_exact_at_both_ends_of_every_step() {
        for step in [WORD_BITS, 1_000_000, 60_000_000, 3_600_000_000, MICROS_A_DAY].map(i64::unsigned_abs) {
            for start in [0, 1, step - 1] {
                let dividends =
                    (0..MAX_QUOTIENT).flat_map(|whole| [0, 1, step / 2, step - 1].map(|it| whole * step + it));
                let offsets = Vec::from_iter(dividends.filter_map(|dividend| dividend.checked_sub(start)));
                let expected = Vec::from_iter(offsets.iter().map(|offset| ((start + offset) / step) as u16));
                assert!(quotients::<u64, u16>(&offsets, start, step as i64) == expected, "{step} from {start}");
            }
        }
    }
}
