//! Plain `NUMERIC`s as integers at one scale, so that sums of ordinary money add narrow codes.
//!
//! ```text
//! 12.50  7  NaN  0.3     →   scale 2, base 30, offsets 1220 670 0 0, shown scales 2 0 2 1, exception: row 2
//! ```
//!
//! The scale is the one at which the most rows fit in 64 bits. The others are exceptions, and keep their bytes.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, Int32Array, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use silt_core::numeric::{NumericBytes, POWERS_OF_TEN, SHORT_BYTES, encode_small};
use silt_core::{Class, Numeric};

use super::{Codes, Strings, Values, Vector};

/// The highest scale of codes. Up to it, any 64-bit coefficient is encoded in [`SHORT_BYTES`].
pub(super) const MAX_SCALE: u8 = 38;
/// With more than one exception in so many rows, every row keeps its bytes.
const ROWS_PER_EXCEPTION: usize = 8;
/// Any integer of so many digits fits in 64 bits.
const SAFE_DIGITS: u32 = 18;

/// Row `i` is `(min + offsets[i]) / 10^scale`, unless it is null or an exception. Those hold any valid code.
#[derive(Clone, Debug)]
pub struct Numerics {
    pub min: i64,
    pub max: i64,
    pub offsets: Codes,
    pub scale: u8,
    /// Each row's own scale, which is at most `scale`. Absent if all have that one.
    pub shown: Option<ScalarBuffer<u8>>,
    pub exceptions: Option<Arc<Exceptions>>,
}

#[derive(Debug)]
pub struct Exceptions {
    /// In ascending order.
    pub rows: ScalarBuffer<u32>,
    pub encoded: Strings,
}

impl Numerics {
    #[inline]
    pub(super) fn get(&self, row: usize) -> NumericBytes<'_> {
        match self.exception(row) {
            Some(encoded) => encoded.into(),
            None => bytes_of(self.pack(self.offsets.get(row), self.shown_at(row))),
        }
    }

    #[inline]
    pub(super) fn exception(&self, row: usize) -> Option<&[u8]> {
        let exceptions = self.exceptions.as_deref()?;
        Some(exceptions.encoded.get(exceptions.rows.binary_search(&(row as u32)).ok()?))
    }

    #[inline]
    pub(super) fn shown_at(&self, row: usize) -> u8 {
        self.shown.as_ref().map_or(self.scale, |shown| shown[row])
    }

    /// A number's bytes, [as an integer](encode_small). A key does not depend on the scale, so no division is needed to show fewer
    /// places.
    #[inline(always)]
    pub(super) fn pack(&self, offset: u64, shown: u8) -> u128 {
        let hidden = u128::from(self.scale - shown) << (8 * (SHORT_BYTES - 1));
        pack(self.min.wrapping_add_unsigned(offset), self.scale) - hidden
    }

    /// The number in a row that is not null, unless it is an exception.
    #[inline]
    pub fn coded(&self, row: usize) -> Option<Numeric> {
        self.exception(row).is_none().then(|| Numeric::new(self.own_coefficient(row).into(), self.shown_at(row).into()))
    }

    /// The coefficient of a row that is no exception, at its own scale.
    #[inline]
    pub(super) fn own_coefficient(&self, row: usize) -> i64 {
        let coefficient = self.min.wrapping_add_unsigned(self.offsets.get(row));
        match self.scale - self.shown_at(row) {
            0 => coefficient,
            // Only zero has more zeros at its end than 64 bits have digits.
            hidden => coefficient / i64::try_from(POWERS_OF_TEN[usize::from(hidden)]).unwrap_or(1),
        }
    }

    /// Values among which are the least and the greatest.
    pub(super) fn extremes(&self) -> impl Iterator<Item = NumericBytes<'_>> {
        let exceptions = self.exceptions.iter().flat_map(|exceptions| exceptions.encoded.iter());
        [self.min, self.max]
            .map(|end| bytes_of(pack(end, self.scale)))
            .into_iter()
            .chain(exceptions.map(NumericBytes::from))
    }

    pub(super) fn size_bytes(&self) -> usize {
        let exceptions = self.exceptions.as_ref().map_or(0, |it| it.rows.inner().len() + it.encoded.size_bytes());
        self.offsets.as_bytes().len() + self.shown.as_ref().map_or(0, |shown| shown.len()) + exceptions
    }
}

#[inline(always)]
fn pack(coefficient: i64, scale: u8) -> u128 {
    encode_small((coefficient.into(), scale.into())).expect("the scale of codes is low enough")
}

#[inline(always)]
fn bytes_of(packed: u128) -> NumericBytes<'static> {
    NumericBytes::from(*packed.to_le_bytes().first_chunk::<SHORT_BYTES>().expect("it has more bytes"))
}

/// Numbers that are each still at their own scale.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unaligned {
    coefficients: Vec<i64>,
    /// Or else [`NULL`] or [`OTHER`].
    scales: Vec<u8>,
    /// The bytes of the other numbers, and where each ends.
    others: Vec<u8>,
    ends: Vec<usize>,
}

const NULL: u8 = u8::MAX;
/// The row's coefficient is an index among the other numbers.
const OTHER: u8 = u8::MAX - 1;

impl Unaligned {
    pub fn with_capacity(rows: usize) -> Self {
        Self { coefficients: Vec::with_capacity(rows), scales: Vec::with_capacity(rows), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.scales.len()
    }

    pub fn size_bytes(&self) -> usize {
        8 * (self.coefficients.capacity() + self.ends.capacity()) + self.scales.capacity() + self.others.capacity()
    }

    pub fn clear(&mut self) {
        self.coefficients.clear();
        self.scales.clear();
        self.others.clear();
        self.ends.clear();
    }

    #[inline]
    fn push_parts(&mut self, coefficient: i64, scale: u8) {
        self.coefficients.push(coefficient);
        self.scales.push(scale);
    }

    #[inline]
    pub fn push_null(&mut self) {
        self.push_parts(0, NULL);
    }

    #[inline]
    pub fn push(&mut self, encoded: &[u8]) {
        match encoded.try_into().ok().and_then(Numeric::decode_short) {
            Some((coefficient, scale @ ..=MAX_SCALE)) if let Ok(coefficient) = coefficient.try_into() => {
                self.push_parts(coefficient, scale);
            }
            _ => self.push_other(encoded),
        }
    }

    fn push_other(&mut self, encoded: &[u8]) {
        self.push_parts(self.ends.len() as i64, OTHER);
        self.others.extend_from_slice(encoded);
        self.ends.push(self.others.len());
    }

    /// Replaces a row by a number that has no [parts](Self::parts).
    pub fn set_other(&mut self, row: usize, number: &Numeric) {
        (self.coefficients[row], self.scales[row]) = (self.ends.len() as i64, OTHER);
        number.encode(&mut self.others);
        self.ends.push(self.others.len());
    }

    /// Each row's coefficient, and its scale. Both are null where the number is not finite, or too long.
    pub fn parts(&self) -> [Vector; 2] {
        let has_parts = |row: usize| self.scales[row] <= MAX_SCALE;
        let nulls = Some(NullBuffer::new(BooleanBuffer::collect_bool(self.len(), has_parts)));
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        [
            Vector::from_ints(Class::Int, &self.coefficients, nulls.clone()),
            Vector::from_ints(Class::Int, &self.scales, nulls),
        ]
    }

    /// A row with no parts is null. Returns `None` if a scale is out of range.
    pub fn of_parts(coefficients: &Int64Array, scales: &Int32Array) -> Option<Self> {
        let mut narrow = Vec::from_iter(scales.values().iter().map(|&scale| (scale as u32).min(OTHER.into()) as u8));
        if let Some(nulls) = scales.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| narrow[row] = NULL);
        }
        let is_sound = narrow.iter().fold(true, |is_sound, &scale| is_sound & ((scale <= MAX_SCALE) | (scale == NULL)));
        is_sound.then(|| Self { coefficients: coefficients.values().to_vec(), scales: narrow, ..Self::default() })
    }

    /// Codes are taken without being encoded on their way.
    #[inline]
    pub fn push_row(&mut self, source: &Vector, row: usize) {
        match &source.values {
            _ if source.is_null(row) => self.push_null(),
            Values::Numerics(numerics) => match numerics.exception(row) {
                Some(encoded) => self.push(encoded),
                None => self.push_parts(numerics.own_coefficient(row), numerics.shown_at(row)),
            },
            Values::EncodedNumerics(encoded) => self.push(encoded.get(row)),
            _ => panic!("a vector of {:?} is not of numerics", source.class),
        }
    }

    /// A null row has no bytes.
    #[inline]
    pub fn get(&self, row: usize) -> NumericBytes<'_> {
        match (self.coefficients[row], self.scales[row]) {
            (_, NULL) => NumericBytes::from(&[][..]),
            (index, OTHER) => {
                let start = (index as usize).checked_sub(1).map_or(0, |before| self.ends[before]);
                self.others[start..self.ends[index as usize]].into()
            }
            (coefficient, scale) => bytes_of(pack(coefficient, scale)),
        }
    }

    pub fn finish(&self) -> Vector {
        self.slice(0..self.len())
    }

    pub fn slice(&self, rows: Range<usize>) -> Vector {
        let (coefficients, scales) = (&self.coefficients[rows.clone()], &self.scales[rows.clone()]);
        let nulls = scales
            .contains(&NULL)
            .then(|| NullBuffer::new(BooleanBuffer::collect_bool(scales.len(), |row| scales[row] != NULL)));
        let first = scales.iter().copied().find(|&scale| scale != NULL).unwrap_or(0);
        let values = if first != OTHER && scales.iter().fold(true, |same, &it| same & ((it == first) | (it == NULL))) {
            Values::Numerics(narrow(coefficients, nulls.clone(), first))
        } else {
            self.align(rows.clone()).map_or_else(|| Values::EncodedNumerics(self.strings(rows)), Values::Numerics)
        };
        Vector::new(Class::Numeric, nulls, values)
    }

    /// `None` if too many rows would be exceptions.
    fn align(&self, rows: Range<usize>) -> Option<Numerics> {
        let (coefficients, scales) = (&self.coefficients[rows.clone()], &self.scales[rows.clone()]);
        let scale = best_scale(coefficients, scales);
        let (mut aligned, mut shown, mut exceptional) = (vec![0; rows.len()], vec![scale; rows.len()], Vec::new());
        let mut filler = None;
        for (row, (&coefficient, &own)) in coefficients.iter().zip(scales).enumerate() {
            let power = scale.checked_sub(own).map(|places| POWERS_OF_TEN[usize::from(places)]);
            match power.and_then(|power| coefficient.checked_mul(power.try_into().unwrap_or(i64::MAX))) {
                Some(code) if code == 0 || scale - own <= SAFE_DIGITS as u8 => {
                    (aligned[row], shown[row], filler) = (code, own, Some(code));
                }
                _ if own == NULL => {}
                _ => exceptional.push(row as u32),
            }
        }
        let filler = filler.filter(|_| exceptional.len() * ROWS_PER_EXCEPTION <= rows.len())?;
        let nulls = scales.iter().enumerate().filter(|&(_, &own)| own == NULL).map(|(row, _)| row);
        nulls.chain(exceptional.iter().map(|&row| row as usize)).for_each(|row| aligned[row] = filler);
        let exceptions = (!exceptional.is_empty()).then(|| {
            let encoded = self.strings(exceptional.iter().map(|&row| rows.start + row as usize));
            Arc::new(Exceptions { rows: exceptional.into(), encoded })
        });
        let shown = shown.iter().any(|&own| own != scale).then(|| shown.into());
        Some(Numerics { shown, exceptions, ..narrow(&aligned, None, scale) })
    }

    fn strings(&self, rows: impl ExactSizeIterator<Item = usize>) -> Strings {
        let (mut data, mut ends) = (Vec::with_capacity(rows.len() * SHORT_BYTES), Vec::with_capacity(rows.len()));
        for row in rows {
            data.extend_from_slice(self.get(row).as_bytes());
            ends.push(data.len() as u32);
        }
        Strings::copied(&data, 0, &ends)
    }
}

fn narrow(coefficients: &[i64], nulls: Option<NullBuffer>, scale: u8) -> Numerics {
    let Values::Ints { min, max, offsets } = Vector::from_ints(Class::Int, coefficients, nulls).values else {
        unreachable!("integers are narrowed to codes")
    };
    Numerics { min, max, offsets, scale, shown: None, exceptions: None }
}

/// The lowest of the scales at which the most rows are sure to fit.
fn best_scale(coefficients: &[i64], scales: &[u8]) -> u8 {
    const SCALES: usize = MAX_SCALE as usize + 1;
    // How many more rows fit at each scale than at the one below.
    let mut gained = [0_isize; SCALES + 1];
    for (coefficient, &own) in coefficients.iter().zip(scales).filter(|&(_, &own)| own <= MAX_SCALE) {
        let room = coefficient
            .unsigned_abs()
            .checked_ilog10()
            .map_or(SCALES, |log| SAFE_DIGITS.saturating_sub(log + 1) as usize);
        gained[usize::from(own)] += 1;
        gained[SCALES.min(usize::from(own) + room + 1)] -= 1;
    }
    let fitting = gained.iter().scan(0, |fitting, gained| {
        *fitting += gained;
        Some(*fitting)
    });
    (0..=MAX_SCALE).zip(fitting).min_by_key(|&(_, fitting)| -fitting).map_or(0, |(scale, _)| scale)
}
