//! Just enough of Thrift's compact encoding to look at a Parquet file before the library does.

use silt_core::{Error, Result};

/// The library builds a schema by recursion, and a stack overflow would end the process.
const MAX_SCHEMA_DEPTH: usize = 100;
/// A sound footer nests only a few structs and lists.
const MAX_NESTING: usize = 32;
/// The field of a footer that lists the elements of its schema, each before its children, and the field of an element that counts those.
const SCHEMA_FIELD: i64 = 2;
const CHILDREN_FIELD: i64 = 5;

/// How a value is encoded.
#[derive(Clone, Copy, PartialEq)]
enum ThriftType {
    Boolean,
    Byte,
    Integer,
    Double,
    Binary,
    List,
    Struct,
}

impl ThriftType {
    fn of(code: u8) -> Option<Self> {
        Some(match code {
            1 | 2 => Self::Boolean,
            3 => Self::Byte,
            4..=6 => Self::Integer,
            7 => Self::Double,
            8 => Self::Binary,
            9 | 10 => Self::List,
            12 => Self::Struct,
            _ => return None,
        })
    }

    /// The type that Parquet gives to the field of a footer that these numbers lead to. The items of a list have the number zero.
    ///
    /// The library reads a field that it knows as this type, whatever the footer declares. So a false type could show it other
    /// fields than those that were checked.
    fn at(path: &[i64]) -> Option<Self> {
        use ThriftType::*;
        Some(match *path {
            [1 | 3] => Integer,
            [2 | 4 | 5 | 7] => List,
            [6] | [5, 0, 1 | 2] => Binary,
            [2 | 4 | 5 | 7, 0] | [7, 0, _] => Struct,
            // An element of the schema.
            [2, 0, ref rest @ ..] => match rest {
                [1..=3 | 5..=9] | [10, 5, 1 | 2] | [10, 18, 2] => Integer,
                [4] | [10, 17 | 18, 1] => Binary,
                [10] | [10, _] | [10, 7 | 8, 2] | [10, 7 | 8, 2, _] => Struct,
                [10, 7 | 8, 1] | [10, 10, 2] => Boolean,
                [10, 10 | 16, 1] => Byte,
                _ => return None,
            },
            // The metadata of a column in a row group.
            [4, 0, 1, 0, 3, ref rest @ ..] => match rest {
                [] | [12 | 16 | 17] | [13, 0] | [17, 1] => Struct,
                [1 | 4..=7 | 9..=11 | 14 | 15] | [2, 0] | [12, 3 | 4 | 9] | [13, 0, 1..=3] => Integer,
                [16, 1] | [16, 2 | 3, 0] | [17, 2, 0] => Integer,
                [2 | 13] | [16, 2 | 3] | [17, 2] => List,
                [12, 1 | 2 | 5 | 6] => Binary,
                [12, 7 | 8] => Boolean,
                [17, 1, 1..=8] => Double,
                _ => return None,
            },
            // The rest of a row group.
            [4, 0, ref rest @ ..] => match rest {
                [1 | 4] => List,
                [1 | 4, 0] => Struct,
                [2 | 3 | 5..=7] | [1, 0, 2 | 4..=7] | [4, 0, 1] => Integer,
                [1, 0, 1] => Binary,
                [4, 0, 2 | 3] => Boolean,
                _ => return None,
            },
            _ => return None,
        })
    }
}

/// Refuses a footer whose schema is too deep to be built, or that counts more of anything than it has.
pub(super) fn check_footer(mut footer: &[u8]) -> Result<()> {
    let mut walk = FooterWalk::default();
    let read = walk.take(&mut footer, ThriftType::Struct);
    if walk.children_left.len() > MAX_SCHEMA_DEPTH {
        return Err(Error::corrupt(format!("its schema is more than {MAX_SCHEMA_DEPTH} levels deep")));
    }
    read.ok_or_else(|| Error::corrupt("its footer is malformed"))
}

#[derive(Default)]
struct FooterWalk {
    path: Vec<i64>,
    /// How many more children each open element of the schema has.
    children_left: Vec<u32>,
}

impl FooterWalk {
    fn take_part(&mut self, rest: &mut &[u8], number: i64, ty: ThriftType) -> Option<()> {
        self.path.push(number);
        if self.path.len() > MAX_NESTING || ThriftType::at(&self.path).is_some_and(|known| known != ty) {
            return None;
        }
        if self.path == [SCHEMA_FIELD, 0] {
            self.open_element()?;
        }
        self.take(rest, ty)?;
        if self.path == [SCHEMA_FIELD] && self.children_left.drain(..).any(|left| left > 0) {
            return None;
        }
        self.path.pop().map(drop)
    }

    fn open_element(&mut self) -> Option<()> {
        while self.children_left.pop_if(|left| *left == 0).is_some() {}
        if let Some(left) = self.children_left.last_mut() {
            *left -= 1;
        }
        self.children_left.push(0);
        (self.children_left.len() <= MAX_SCHEMA_DEPTH).then_some(())
    }

    fn take(&mut self, rest: &mut &[u8], ty: ThriftType) -> Option<()> {
        let bytes = match ty {
            // A boolean field has its value in its type.
            ThriftType::Boolean => 0,
            ThriftType::Byte => 1,
            ThriftType::Integer if self.path == [SCHEMA_FIELD, 0, CHILDREN_FIELD] => {
                *self.children_left.last_mut()? = take_signed(rest)?.try_into().ok()?;
                0
            }
            ThriftType::Integer => take_unsigned(rest).map(|_| 0)?,
            ThriftType::Double => 8,
            ThriftType::Binary => take_unsigned(rest)?.try_into().ok()?,
            ThriftType::List => {
                // No footer has a list of booleans.
                let (count, code) = take_list_header(rest)?;
                let item = ThriftType::of(code).filter(|&item| item != ThriftType::Boolean);
                return (0..count).try_for_each(|_| self.take_part(rest, 0, item?));
            }
            ThriftType::Struct => {
                return take_struct(rest, |rest, field, code| self.take_part(rest, field, ThriftType::of(code)?));
            }
        };
        rest.split_off(..bytes).map(drop)
    }
}

/// `take_field` is given each field's number and type, and must take its value.
fn take_struct(rest: &mut &[u8], mut take_field: impl FnMut(&mut &[u8], i64, u8) -> Option<()>) -> Option<()> {
    let mut field = 0_i64;
    loop {
        let byte = *rest.split_off_first()?;
        if byte & 0xf == 0 {
            return Some(());
        }
        field = if byte >> 4 == 0 { take_signed(rest)? } else { field.checked_add((byte >> 4).into())? };
        // The library keeps only sixteen bits of the number.
        i16::try_from(field).ok()?;
        take_field(rest, field, byte & 0xf)?;
    }
}

/// Returns the number of items, and their type.
fn take_list_header(rest: &mut &[u8]) -> Option<(u64, u8)> {
    let byte = *rest.split_off_first()?;
    let count = if byte >> 4 == 0xf { take_unsigned(rest)? } else { (byte >> 4).into() };
    Some((count, byte & 0xf))
}

pub(super) fn take_unsigned(rest: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *rest.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

pub(super) fn take_signed(rest: &mut &[u8]) -> Option<i64> {
    take_unsigned(rest).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}
