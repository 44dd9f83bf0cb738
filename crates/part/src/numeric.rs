//! Plain `NUMERIC`s in Arrow: a view of each number's bytes. Nearly all are short enough to lie in the view itself.

use arrow::array::{Array, BinaryViewArray, NullBufferBuilder, make_view};
use arrow::buffer::{Buffer, NullBuffer};
use silt_core::numeric::{SHORT_BYTES, Small, decode_small, encode_small, normalize};
use silt_core::{Numeric, Result};

/// The number in a row that is not null.
#[inline]
pub fn at(array: &BinaryViewArray, row: usize) -> Result<Numeric> {
    Numeric::decode(array.value(row))
}

/// The number in a row, if it is finite and lies in its view. That of a null row means nothing.
#[inline(always)]
pub fn small_at(array: &BinaryViewArray, row: usize) -> Option<Small> {
    let view = array.views()[row];
    if view as u32 == SHORT_BYTES as u32 { decode_small(view >> u32::BITS) } else { None }
}

/// An array of so many rows, unless one has no number or a long one.
#[inline(always)]
pub fn from_small(
    rows: usize,
    nulls: Option<NullBuffer>,
    number: impl Fn(usize) -> Option<Small>,
) -> Option<BinaryViewArray> {
    let mut builder = NumericBuilder { views: vec![0; rows], ..NumericBuilder::with_capacity(0) };
    for (row, view) in builder.views.iter_mut().enumerate() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            *view = view_of(encode_small(number(row)?)?);
        }
    }
    Some(builder.into_array(nulls))
}

#[inline]
pub fn iter(array: &BinaryViewArray) -> impl ExactSizeIterator<Item = Result<Option<Numeric>>> {
    (0..array.len()).map(|row| array.is_valid(row).then(|| at(array, row)).transpose())
}

#[inline]
pub fn collect(numbers: impl Iterator<Item = Result<Option<Numeric>>>) -> Result<BinaryViewArray> {
    let mut builder = NumericBuilder::with_capacity(numbers.size_hint().0);
    for number in numbers {
        builder.push(number?.as_ref());
    }
    Ok(builder.finish())
}

/// The same numbers in their normal forms, so that equal ones have equal bytes.
pub fn keys(array: &BinaryViewArray) -> BinaryViewArray {
    /// The last byte of a view is the scale of a short number.
    const WITHOUT_SCALE: u128 = u128::MAX >> 8;
    let mut builder = NumericBuilder::with_capacity(array.len());
    for (row, &view) in array.views().iter().enumerate() {
        if view as u32 == SHORT_BYTES as u32 {
            builder.views.push(view & WITHOUT_SCALE);
        } else if array.is_valid(row) {
            builder.push_view(|out| normalize(array.value(row), out));
        } else {
            builder.views.push(0);
        }
    }
    builder.into_array(array.nulls().cloned())
}

#[inline]
pub(crate) fn from_packed(numbers: impl Iterator<Item = u128>, nulls: Option<NullBuffer>) -> BinaryViewArray {
    NumericBuilder { views: numbers.map(view_of).collect(), ..NumericBuilder::with_capacity(0) }.into_array(nulls)
}

pub struct NumericBuilder {
    views: Vec<u128>,
    /// Only the last is still being filled.
    buffers: Vec<Vec<u8>>,
    nulls: NullBufferBuilder,
}

impl NumericBuilder {
    pub fn with_capacity(rows: usize) -> Self {
        Self { views: Vec::with_capacity(rows), buffers: Vec::new(), nulls: NullBufferBuilder::new(rows) }
    }

    #[inline]
    pub fn push(&mut self, number: Option<&Numeric>) {
        self.nulls.append(number.is_some());
        match number {
            None => self.views.push(0),
            Some(number) if let Some(short) = number.encode_short() => self.views.push(inline_view(short)),
            Some(number) => self.push_view(|out| number.encode(out)),
        }
    }

    /// Takes a number's bytes as they are.
    #[inline]
    pub fn push_encoded(&mut self, encoded: Option<&[u8]>) {
        self.nulls.append(encoded.is_some());
        match encoded {
            None => self.views.push(0),
            Some(encoded) if let Ok(short) = encoded.try_into() => self.views.push(inline_view(short)),
            Some(encoded) => self.push_view(|out| out.extend_from_slice(encoded)),
        }
    }

    fn push_view(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        /// A view's offset has 32 bits.
        const BUFFER_BYTES: usize = 1 << 30;
        if self.buffers.last().is_none_or(|buffer| buffer.len() > BUFFER_BYTES) {
            self.buffers.push(Vec::new());
        }
        let index = self.buffers.len() - 1;
        let (start, buffer) = (self.buffers[index].len(), &mut self.buffers[index]);
        encode(buffer);
        self.views.push(make_view(&buffer[start..], index as u32, start as u32));
    }

    pub fn finish(mut self) -> BinaryViewArray {
        let nulls = self.nulls.finish();
        self.into_array(nulls)
    }

    fn into_array(self, nulls: Option<NullBuffer>) -> BinaryViewArray {
        let buffers = Vec::from_iter(self.buffers.into_iter().map(Buffer::from_vec));
        // SAFETY: each view is empty, holds its own twelve bytes, or was made by `make_view` from a piece of its buffer.
        unsafe { BinaryViewArray::new_unchecked(self.views.into(), buffers, nulls) }
    }
}

/// A view is its length, and then the bytes if they fit.
#[inline(always)]
fn view_of(packed: u128) -> u128 {
    packed << u32::BITS | SHORT_BYTES as u128
}

#[inline(always)]
fn inline_view([low @ .., a, b, c, d]: [u8; SHORT_BYTES]) -> u128 {
    view_of(u128::from(u32::from_le_bytes([a, b, c, d])) << u64::BITS | u128::from(u64::from_le_bytes(low)))
}
