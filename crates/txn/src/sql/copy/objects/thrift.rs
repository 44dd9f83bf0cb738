//! Just enough of Thrift's compact encoding to look at a Parquet file before the library does.

use silt_core::{Error, Result};

/// The library builds a schema by recursion, and a stack overflow would end the process.
const MAX_SCHEMA_DEPTH: usize = 100;
/// A sound footer nests only a few structs and lists.
const MAX_NESTING: usize = 32;
/// The field of a footer that lists the elements of its schema, each before its children, and the field of an element that counts those.
const SCHEMA_FIELD: i64 = 2;
const CHILDREN_FIELD: i64 = 5;

/// Refuses a footer whose schema is too deep to be built.
pub(super) fn check_schema_depth(mut footer: &[u8]) -> Result<()> {
    let mut depth = 0;
    let read = take_struct(&mut footer, |rest, field, ty| match field {
        SCHEMA_FIELD => take_schema(rest).map(|found| depth = depth.max(found)),
        _ => skip(rest, ty, MAX_NESTING),
    });
    if depth > MAX_SCHEMA_DEPTH {
        return Err(Error::corrupt(format!("its schema is more than {MAX_SCHEMA_DEPTH} levels deep")));
    }
    read.ok_or_else(|| Error::corrupt("its footer is malformed"))
}

/// Returns its depth.
fn take_schema(rest: &mut &[u8]) -> Option<usize> {
    // How many more children each open group has.
    let (mut open, mut depth) = (Vec::new(), 0);
    for _ in 0..take_list_header(rest)?.0 {
        let mut children = 0;
        take_struct(rest, |rest, field, ty| match field {
            CHILDREN_FIELD => take_signed(rest).map(|count| children = count as u32),
            _ => skip(rest, ty, MAX_NESTING),
        })?;
        while open.pop_if(|left| *left == 0).is_some() {}
        if let Some(left) = open.last_mut() {
            *left -= 1;
        }
        open.push(children);
        depth = depth.max(open.len());
    }
    Some(depth)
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
        take_field(rest, field, byte & 0xf)?;
    }
}

/// Returns the number of items, and their type.
fn take_list_header(rest: &mut &[u8]) -> Option<(u64, u8)> {
    let byte = *rest.split_off_first()?;
    let count = if byte >> 4 == 0xf { take_unsigned(rest)? } else { (byte >> 4).into() };
    Some((count, byte & 0xf))
}

fn skip(rest: &mut &[u8], ty: u8, nesting_left: usize) -> Option<()> {
    let nesting_left = nesting_left.checked_sub(1)?;
    let bytes = match ty {
        // A boolean field has its value in its type.
        1 | 2 => 0,
        3 => 1,
        4..=6 => take_unsigned(rest).map(|_| 0)?,
        7 => 8,
        8 => take_unsigned(rest)?.try_into().ok()?,
        9 | 10 => {
            // In a list, a boolean is a byte.
            let (count, item) = take_list_header(rest)?;
            return (0..count).try_for_each(|_| skip(rest, item.max(3), nesting_left));
        }
        12 => return take_struct(rest, |rest, _, ty| skip(rest, ty, nesting_left)),
        13 => 16,
        _ => return None,
    };
    rest.split_off(..bytes).map(drop)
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
