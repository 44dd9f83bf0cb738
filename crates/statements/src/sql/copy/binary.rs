//! `COPY`'s binary format: a header, rows that are a count of fields and each field after its length, and a count of -1.

use silt_core::{ColumnType, Datum, Result};
use silt_sql::types::input;

use super::row::CopyRow;

const SIGNATURE: &[u8; 11] = b"PGCOPY\n\xff\r\n\0";

pub(super) struct BinaryDecoder {
    stage: BinaryStage,
    /// Those of the fields, unless they are the columns' own.
    types: Vec<ColumnType>,
    scratch: Vec<u8>,
}

#[derive(PartialEq)]
enum BinaryStage {
    Header,
    RowStream,
    Ended,
}

impl BinaryDecoder {
    pub fn new(types: &[ColumnType], row: &CopyRow) -> Result<Self> {
        if !types.is_empty() && types.len() != row.columns.len() {
            return Err(row.malformed(None, "there must be one type for each column"));
        }
        Ok(Self { stage: BinaryStage::Header, types: types.to_vec(), scratch: Vec::new() })
    }

    /// Takes one row, or the header or trailer, if it is whole. Returns how many bytes that was.
    pub fn take(&mut self, input: &[u8], is_last: bool, row: &mut CopyRow) -> Result<usize> {
        let rest = match self.stage {
            BinaryStage::Header => self.header(input, row)?,
            BinaryStage::RowStream => self.row(input, row)?,
            BinaryStage::Ended if input.is_empty() => None,
            BinaryStage::Ended => return Err(row.malformed(None, "there is data after the trailer")),
        };
        match rest {
            Some(rest) => Ok(input.len() - rest.len()),
            // As in PostgreSQL, the trailer may be left out.
            None if is_last && (!input.is_empty() || self.stage == BinaryStage::Header) => {
                Err(row.malformed(None, "the data ends too soon"))
            }
            None => Ok(0),
        }
    }

    fn header<'a>(&mut self, mut input: &'a [u8], row: &CopyRow) -> Result<Option<&'a [u8]>> {
        let (Some(signature), Some(flags), Some(extension)) =
            (take(&mut input), take::<4>(&mut input), take(&mut input))
        else {
            return Ok(None);
        };
        if &signature != SIGNATURE || flags[..2] != [0, 0] {
            return Err(row.malformed(None, "this is not the header of a binary COPY"));
        }
        Ok(input.get(u32::from_be_bytes(extension) as usize..).inspect(|_| self.stage = BinaryStage::RowStream))
    }

    fn row<'a>(&mut self, mut input: &'a [u8], row: &mut CopyRow) -> Result<Option<&'a [u8]>> {
        let count = match take(&mut input).map(i16::from_be_bytes) {
            None => return Ok(None),
            Some(-1) => {
                self.stage = BinaryStage::Ended;
                return Ok(Some(input));
            }
            Some(count) if count as usize == row.columns.len() => count as usize,
            Some(count) => {
                return Err(row.malformed(None, &format!("the row has {count} fields, not {}", row.columns.len())));
            }
        };
        // First see that it is all there, so that no field is set twice.
        let mut ahead = input;
        for index in 0..count {
            match field(&mut ahead) {
                BinaryField::Unfinished => return Ok(None),
                BinaryField::BadLength => return Err(row.malformed(Some(index), "the field's length is negative")),
                BinaryField::Value(_) => {}
            }
        }
        for index in 0..count {
            match (field(&mut input), self.types.get(index)) {
                (BinaryField::Value(value), None) => row.set(index, value, true)?,
                (BinaryField::Value(value), Some(&ty)) => {
                    let datum = value.map_or(Ok(Datum::Null), |bytes| input::binary(ty, bytes, &mut self.scratch));
                    row.set_value(index, ty, datum.map_err(|error| row.at(Some(index), error))?)?;
                }
                _ => {}
            }
        }
        row.end(count).map(|()| Some(input))
    }
}

enum BinaryField<'a> {
    Value(Option<&'a [u8]>),
    Unfinished,
    BadLength,
}

#[inline]
fn field<'a>(input: &mut &'a [u8]) -> BinaryField<'a> {
    match take(input).map(i32::from_be_bytes) {
        None => BinaryField::Unfinished,
        Some(-1) => BinaryField::Value(None),
        Some(..-1) => BinaryField::BadLength,
        Some(len) => {
            input.split_off(..len as usize).map_or(BinaryField::Unfinished, |bytes| BinaryField::Value(Some(bytes)))
        }
    }
}

#[inline]
fn take<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    let (bytes, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(*bytes)
}
