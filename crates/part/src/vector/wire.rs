//! A vector as bytes, for the network, packs and disk caches: its buffers as they are, checked on the way back in.

use arrow::array::BinaryArray;
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;
use serde::{Deserialize, Serialize};
use silt_core::envelope::Format;
use silt_core::{Class, Error, Result};

use super::{Codes, Exceptions, Numerics, Strings, Values, Vector, numerics};

pub(crate) const FORMAT: Format = Format { name: "a vector", magic: *b"SVEC" };

const _: () = assert!(cfg!(target_endian = "little"), "buffers are stored as they lie in memory");

/// Followed by the validity bits, if any, and then the buffers of the values.
#[derive(Serialize, Deserialize)]
pub(crate) struct VectorHeader {
    pub(super) class: Class,
    pub(super) rows: u32,
    pub(super) has_nulls: bool,
    pub(super) coding: Coding,
}

/// The width of codes is not stored: it is the narrowest that holds the highest.
#[derive(Serialize, Deserialize)]
pub(super) enum Coding {
    Ints {
        min: i64,
        max: i64,
    },
    Floats,
    Decimals,
    Dictionary {
        words: u32,
    },
    Strings,
    /// The offsets, then any shown scales, and then the rows and the bytes of any exceptions. Since data version 16.
    Numerics {
        min: i64,
        max: i64,
        scale: u8,
        has_shown: bool,
        exceptions: u32,
    },
}

impl Vector {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let coding = match &self.values {
            &Values::Ints { min, max, .. } => Coding::Ints { min, max },
            Values::Floats(_) => Coding::Floats,
            Values::Decimals(_) => Coding::Decimals,
            Values::Dictionary { words, .. } => Coding::Dictionary { words: words.len() as u32 },
            Values::Strings(_) | Values::EncodedNumerics(_) => Coding::Strings,
            &Values::Numerics(Numerics { min, max, scale, ref shown, ref exceptions, .. }) => {
                let exceptions = exceptions.as_ref().map_or(0, |exceptions| exceptions.rows.len() as u32);
                Coding::Numerics { min, max, scale, has_shown: shown.is_some(), exceptions }
            }
        };
        let header =
            VectorHeader { class: self.class, rows: self.len() as u32, has_nulls: self.nulls.is_some(), coding };
        out.reserve(self.size_bytes());
        FORMAT.wrap(out, |out| {
            postcard::to_io(&header, &mut *out).expect("writing to memory cannot fail");
            if let Some(nulls) = &self.nulls {
                out.extend_from_slice(&nulls.inner().sliced()[..self.len().div_ceil(8)]);
            }
            match &self.values {
                Values::Ints { offsets, .. } => out.extend_from_slice(offsets.as_bytes()),
                Values::Floats(floats) => out.extend_from_slice(floats.inner()),
                Values::Decimals(decimals) => out.extend_from_slice(decimals.inner()),
                Values::Dictionary { words, codes } => {
                    put_strings(words, out);
                    out.extend_from_slice(codes.as_bytes());
                }
                Values::Strings(strings) | Values::EncodedNumerics(strings) => put_strings(strings, out),
                Values::Numerics(Numerics { offsets, shown, exceptions, .. }) => {
                    out.extend_from_slice(offsets.as_bytes());
                    out.extend_from_slice(shown.as_deref().unwrap_or_default());
                    if let Some(exceptions) = exceptions {
                        out.extend_from_slice(exceptions.rows.inner());
                        put_strings(&exceptions.encoded, out);
                    }
                }
            }
        });
    }

    pub fn to_bytes(&self) -> bytes::Bytes {
        let mut out = Vec::new();
        self.encode(&mut out);
        out.into()
    }

    /// Reads exactly one encoded vector.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (header, buffers) = FORMAT.payload(bytes)?.take()?;
        parse(header, buffers).ok_or_else(|| Error::corrupt("a vector is malformed"))
    }
}

fn put_strings(strings: &Strings, out: &mut Vec<u8>) {
    out.extend_from_slice(bytemuck::cast_slice(strings.offsets()));
    out.extend_from_slice(&strings.data()[..strings.offsets()[strings.len()] as usize]);
}

pub(super) fn parse(header: VectorHeader, mut input: &[u8]) -> Option<Vector> {
    let (input, rows) = (&mut input, header.rows as usize);
    let nulls = match header.has_nulls {
        true => Some(NullBuffer::new(BooleanBuffer::new(take::<u8>(input, rows.div_ceil(8))?.into_inner(), 0, rows))),
        false => None,
    };
    let values = match (header.coding, header.class) {
        (Coding::Ints { min, max }, Class::Int | Class::Decimal) if min <= max => {
            Values::Ints { min, max, offsets: take_codes(input, rows, max.abs_diff(min))? }
        }
        (Coding::Floats, Class::Float) => Values::Floats(take(input, rows)?),
        (Coding::Decimals, Class::Decimal) => Values::Decimals(take(input, rows)?),
        (Coding::Dictionary { words }, Class::Bytes) => Values::Dictionary {
            words: take_strings(input, words as usize)?,
            codes: take_codes(input, rows, words.checked_sub(1)?.into())?,
        },
        (Coding::Strings, Class::Bytes) => Values::Strings(take_strings(input, rows)?),
        (Coding::Strings, Class::Numeric) => Values::EncodedNumerics(take_strings(input, rows)?),
        (Coding::Numerics { min, max, scale, has_shown, exceptions }, Class::Numeric)
            if min <= max && scale <= numerics::MAX_SCALE =>
        {
            let offsets = take_codes(input, rows, max.abs_diff(min))?;
            let is_within = |shown: &ScalarBuffer<u8>| shown.iter().copied().max() <= Some(scale);
            let shown = if has_shown { Some(take(input, rows).filter(is_within)?) } else { None };
            let exceptions =
                if exceptions > 0 { Some(take_exceptions(input, exceptions as usize, rows)?.into()) } else { None };
            Values::Numerics(Numerics { min, max, offsets, scale, shown, exceptions })
        }
        _ => return None,
    };
    input.is_empty().then(|| Vector::new(header.class, nulls, values))
}

fn take<T: ArrowNativeType + bytemuck::Pod>(input: &mut &[u8], count: usize) -> Option<ScalarBuffer<T>> {
    Some(bytemuck::pod_collect_to_vec::<u8, T>(input.split_off(..count.checked_mul(size_of::<T>())?)?).into())
}

fn take_codes(input: &mut &[u8], rows: usize, highest: u64) -> Option<Codes> {
    let codes = match Codes::narrowest(highest, std::iter::empty()) {
        Codes::U8(_) => Codes::U8(take(input, rows)?),
        Codes::U16(_) => Codes::U16(take(input, rows)?),
        Codes::U32(_) => Codes::U32(take(input, rows)?),
        Codes::U64(_) => Codes::U64(take(input, rows)?),
    };
    (codes.highest() <= highest).then_some(codes)
}

fn take_exceptions(input: &mut &[u8], count: usize, all_rows: usize) -> Option<Exceptions> {
    let rows = take::<u32>(input, count)?;
    let is_sound = rows.is_sorted_by(|a, b| a < b) && (*rows.last()? as usize) < all_rows;
    Some(Exceptions { rows, encoded: take_strings(input, count).filter(|_| is_sound)? })
}

fn take_strings(input: &mut &[u8], count: usize) -> Option<Strings> {
    let offsets = take::<i32>(input, count + 1).filter(|offsets| offsets[0] >= 0 && offsets.is_sorted())?;
    let data = Buffer::from_vec(input.split_off(..offsets[count] as usize)?.to_vec());
    BinaryArray::try_new(OffsetBuffer::new(offsets), data, None).ok().map(Strings::new)
}
