//! One column of one block, in narrow codes.
//!
//! Integers are offsets from the smallest, in the fewest whole bytes. Text with few distinct values is a
//! dictionary and codes. Nothing is bit-packed or run-length coded, so any row can be read directly, and a scan can
//! filter and group on the codes without decoding them:
//!
//! ```text
//! 1500 1520 1499 1700     →   base 1499, offsets (one byte each) 1 21 0 201
//! paid paid shipped paid  →   words [paid, shipped], codes 0 0 1 0
//! ```
//!
//! A null row holds some valid code, so a loop may read it and discard the result.

mod arrow_form;
mod bounds;
mod builder;
mod codes;
pub mod composite;
mod concat;
mod in_place;
mod interleave;
mod numerics;
mod patch;
mod picked;
mod room;
mod scatter;
mod short_words;
mod sketch;
mod strings;
mod subset;
pub(crate) mod wire;

use std::sync::{Arc, OnceLock};

use arrow::buffer::{NullBuffer, ScalarBuffer};
use silt_core::{Class, Column, ColumnType, Datum};

pub use self::arrow_form::arrow_type;
pub use self::bounds::Bounds;
pub use self::builder::VectorBuilder;
pub use self::codes::{Code, Codes};
pub(crate) use self::numerics::Unaligned;
pub use self::numerics::{Exceptions, Numerics};
use self::room::CodeRoom;
pub use self::scatter::Scattered;
pub use self::sketch::{Clipped, Sketch, SketchedRange};
pub use self::strings::Strings;
pub use self::subset::{StepOffsets, Subset};
use crate::with_codes;

/// What a vector counts for beside its buffers. A file's pages of text are cut by [`Vector::size_bytes`], and a lost file must be
/// remade byte for byte, so this may not follow the size of the type.
const OWN_BYTES: usize = 224;

/// Immutable, and cheap to clone.
#[derive(Clone, Debug)]
pub struct Vector {
    class: Class,
    /// Absent when no row is null.
    nulls: Option<NullBuffer>,
    values: Values,
    is_sorted: OnceLock<bool>,
    /// The memory that holds its codes, if it was made by [`Self::extended`].
    room: Option<Arc<CodeRoom>>,
    sketch: Option<Arc<Sketch>>,
}

#[derive(Clone, Debug)]
pub enum Values {
    /// Row `i` is `min + offsets[i]`, which is at most `max`. Decimals take this form too, if they all fit.
    Ints {
        min: i64,
        max: i64,
        offsets: Codes,
    },
    Floats(ScalarBuffer<f64>),
    Decimals(ScalarBuffer<i128>),
    /// Row `i` is `words[codes[i]]`. There is at least one word.
    Dictionary {
        words: Strings,
        codes: Codes,
    },
    Strings(Strings),
    Numerics(Numerics),
    /// Plain `NUMERIC`s, too few of which fit in codes.
    EncodedNumerics(Strings),
}

impl Vector {
    fn new(class: Class, nulls: Option<NullBuffer>, values: Values) -> Self {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        Self { class, nulls, values, is_sorted: OnceLock::new(), room: None, sketch: None }
    }

    pub fn from_datums<'a>(class: Class, datums: impl IntoIterator<Item = Datum<'a>>) -> Self {
        let mut builder = VectorBuilder::new(class);
        datums.into_iter().for_each(|datum| builder.push(datum));
        builder.finish()
    }

    /// The same value in every row.
    pub fn constant(class: Class, datum: Datum<'_>, rows: usize) -> Self {
        let nulls = datum.is_null().then(|| NullBuffer::new_null(rows));
        let zeros = || Codes::U8(vec![0; rows].into());
        let word = |word: &[u8]| Values::Dictionary { words: Strings::from_iter([word]), codes: zeros() };
        let values = match (datum, class) {
            (Datum::Int(int), _) => Values::Ints { min: int, max: int, offsets: zeros() },
            (Datum::Bytes(bytes), _) => word(bytes),
            (Datum::Null, Class::Bytes) => word(b""),
            _ => return Self::from_datums(class, std::iter::repeat_n(datum, rows)),
        };
        Self::new(class, nulls, values)
    }

    /// A vector of only these rows. It shares nothing with the original, unless they repeat long words so often that the whole
    /// dictionary is the smaller.
    pub fn copy_rows(&self, rows: &[u32]) -> Self {
        const MIN_SHARED_BYTES: usize = 1 << 20;
        let rows = || rows.iter().map(|&row| row as usize);
        if let Values::Dictionary { words, codes } = &self.values {
            let copied_bytes: usize =
                rows().map(|row| if let Datum::Bytes(word) = self.get(row) { word.len() } else { 0 }).sum();
            if copied_bytes > words.size_bytes().max(MIN_SHARED_BYTES) {
                let codes = Codes::narrowest(words.len() as u64 - 1, rows().map(|row| codes.get(row)));
                let nulls = rows().any(|row| self.is_null(row)).then(|| rows().map(|row| !self.is_null(row)).collect());
                return Self::new(self.class, nulls, Values::Dictionary { words: words.clone(), codes });
            }
        }
        Self::from_datums(self.class, rows().map(|row| self.get(row)))
    }

    pub fn class(&self) -> Class {
        self.class
    }

    pub fn values(&self) -> &Values {
        &self.values
    }

    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.nulls.as_ref()
    }

    pub fn null_count(&self) -> usize {
        self.nulls.as_ref().map_or(0, NullBuffer::null_count)
    }

    pub fn len(&self) -> usize {
        match &self.values {
            Values::Ints { offsets: codes, .. } | Values::Dictionary { codes, .. } => codes.len(),
            Values::Floats(floats) => floats.len(),
            Values::Decimals(decimals) => decimals.len(),
            Values::Strings(strings) | Values::EncodedNumerics(strings) => strings.len(),
            Values::Numerics(numerics) => numerics.offsets.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether it is of integers whose offsets never fall, null rows' included. Checked once, however many scans ask.
    pub fn is_sorted(&self) -> bool {
        let Values::Ints { offsets, .. } = &self.values else { return false };
        *self.is_sorted.get_or_init(|| with_codes!(offsets, offsets => offsets.is_sorted()))
    }

    /// The memory that it holds.
    pub fn size_bytes(&self) -> usize {
        let values = match &self.values {
            Values::Ints { offsets, .. } => offsets.as_bytes().len(),
            Values::Floats(floats) => floats.inner().len(),
            Values::Decimals(decimals) => decimals.inner().len(),
            Values::Dictionary { words, codes } => words.size_bytes() + codes.as_bytes().len(),
            Values::Strings(strings) | Values::EncodedNumerics(strings) => strings.size_bytes(),
            Values::Numerics(numerics) => numerics.size_bytes(),
        };
        let spare =
            self.room.as_ref().zip(self.codes()).map(|(room, codes)| room.size_bytes() - codes.as_bytes().len());
        let beside = spare.unwrap_or(0) + self.sketch().map_or(0, Sketch::size_bytes);
        OWN_BYTES + values + beside + self.nulls.as_ref().map_or(0, |nulls| nulls.buffer().len())
    }

    fn codes(&self) -> Option<&Codes> {
        match &self.values {
            Values::Ints { offsets: codes, .. }
            | Values::Dictionary { codes, .. }
            | Values::Numerics(Numerics { offsets: codes, .. }) => Some(codes),
            Values::Floats(_) | Values::Decimals(_) | Values::Strings(_) | Values::EncodedNumerics(_) => None,
        }
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    #[inline]
    pub fn get(&self, row: usize) -> Datum<'_> {
        match &self.values {
            _ if self.is_null(row) => Datum::Null,
            Values::Ints { min, offsets, .. } => self.int_datum(min.wrapping_add_unsigned(offsets.get(row))),
            Values::Floats(floats) => Datum::Float(floats[row]),
            Values::Decimals(decimals) => Datum::Decimal(decimals[row]),
            Values::Dictionary { words, codes } => Datum::Bytes(words.get(codes.get(row) as usize)),
            Values::Strings(strings) => Datum::Bytes(strings.get(row)),
            Values::Numerics(numerics) => Datum::Numeric(numerics.get(row)),
            Values::EncodedNumerics(encoded) => Datum::Numeric(encoded.get(row).into()),
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Datum<'_>> {
        (0..self.len()).map(|row| self.get(row))
    }

    /// Brings a vector that was written as `from` to the present type of its column.
    #[must_use]
    pub fn widen(&self, from: ColumnType, column: &Column) -> Self {
        if from.is_held_like(column.ty) {
            return self.clone();
        }
        Self::from_datums(column.ty.class(), self.iter().map(|datum| column.widen(from, datum)))
    }

    #[inline]
    fn int_datum(&self, int: i64) -> Datum<'static> {
        if self.class == Class::Decimal { Datum::Decimal(int.into()) } else { Datum::Int(int) }
    }

    /// Narrows integers. What a null row holds is ignored.
    fn from_ints<T: Copy + Into<i64>>(class: Class, ints: &[T], nulls: Option<NullBuffer>) -> Self {
        let widest = |(min, max): (i64, i64), int: i64| (min.min(int), max.max(int));
        let (min, max) = match &nulls {
            None => ints.iter().map(|&int| int.into()).fold((i64::MAX, i64::MIN), widest),
            Some(nulls) => nulls.valid_indices().map(|row| ints[row].into()).fold((i64::MAX, i64::MIN), widest),
        };
        let (min, max) = if min <= max { (min, max) } else { (0, 0) };
        let span = max.abs_diff(min);
        let offsets = Codes::narrowest(span, ints.iter().map(|&int| (int.into().wrapping_sub(min) as u64).min(span)));
        Self::new(class, nulls, Values::Ints { min, max, offsets })
    }

    fn from_decimals(decimals: &[i128], nulls: Option<NullBuffer>) -> Self {
        match decimals.iter().map(|&decimal| i64::try_from(decimal)).collect::<Result<Vec<_>, _>>() {
            Ok(ints) => Self::from_ints(Class::Decimal, &ints, nulls),
            Err(_) => Self::new(Class::Decimal, nulls, Values::Decimals(decimals.to_vec().into())),
        }
    }

    /// Makes a dictionary if that pays.
    fn from_strings<'a>(strings: impl ExactSizeIterator<Item = &'a [u8]> + Clone, nulls: Option<NullBuffer>) -> Self {
        let values = match strings::dictionary(strings.clone()) {
            Some((words, codes)) => Values::Dictionary { words, codes },
            None => Values::Strings(strings.collect()),
        };
        Self::new(Class::Bytes, nulls, values)
    }
}

/// Equal rows, whatever their coding.
impl PartialEq for Vector {
    fn eq(&self, other: &Self) -> bool {
        self.class == other.class
            && self.len() == other.len()
            && self.iter().zip(other.iter()).all(|(a, b)| a.is_same(b))
    }
}
