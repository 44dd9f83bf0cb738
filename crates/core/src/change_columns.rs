//! Deals the fields of encoded [changes](crate::change) into one stream for each column, and puts them together again.
//!
//! A column's values are alike, so they compress far better side by side. Fields are moved as the bytes that they are, and
//! never decoded, so the changes come back exactly.
//!
//! ```text
//! changes    tag key nulls 7 'ab'   tag key nulls 9 'cd'
//! streams    tag tag   key key   nulls nulls   7 9   'ab' 'cd'
//! ```

use serde::{Deserialize, Serialize};

use crate::change::{DELETE, HINTED_MERGE, MERGE, UPSERT, VERSIONED};
use crate::{Class, Schema, varint};

/// The streams that come before those of the columns.
const TAGS: usize = 0;
const KEYS: usize = 1;
const VERSIONS: usize = 2;
const ROW_SIZES: usize = 3;
const NULLS: usize = 4;
const NAMED: usize = 5;
const FIRST_COLUMN: usize = 6;
/// Copying this many bytes takes one instruction, which is quicker than finding how to copy fewer.
const SHORT_BYTES: usize = 16;

/// How the rows of one schema are divided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnLayout(Vec<Class>);

#[derive(Clone, Copy)]
enum Width {
    Fixed(usize),
    Varint,
    Prefixed,
}

/// One direction of the work.
trait Mover<'a> {
    /// Moves one field to or from a stream, and returns it.
    fn field(&mut self, stream: usize, width: Width) -> Option<&'a [u8]>;
}

struct Splitter<'a, 'b> {
    changes: &'a [u8],
    streams: &'b mut [Vec<u8>],
}

struct Joiner<'a, 'b> {
    streams: &'b mut [&'a [u8]],
    changes: &'b mut Vec<u8>,
}

impl<'a> Mover<'a> for Splitter<'a, '_> {
    #[inline(always)]
    fn field(&mut self, stream: usize, width: Width) -> Option<&'a [u8]> {
        move_field(&mut self.changes, self.streams.get_mut(stream)?, width)
    }
}

impl<'a> Mover<'a> for Joiner<'a, '_> {
    #[inline(always)]
    fn field(&mut self, stream: usize, width: Width) -> Option<&'a [u8]> {
        move_field(self.streams.get_mut(stream)?, self.changes, width)
    }
}

#[inline(always)]
fn move_field<'a>(from: &mut &'a [u8], to: &mut Vec<u8>, width: Width) -> Option<&'a [u8]> {
    let (start, mut rest) = (*from, *from);
    match width {
        Width::Fixed(bytes) => rest = rest.get(bytes..)?,
        Width::Varint => _ = varint::take(&mut rest).ok()?,
        Width::Prefixed => _ = varint::take_bytes(&mut rest).ok()?,
    }
    *from = rest;
    let field = &start[..start.len() - rest.len()];
    match start.first_chunk::<SHORT_BYTES>() {
        Some(padded) if field.len() <= SHORT_BYTES => {
            let end = to.len() + field.len();
            to.extend_from_slice(padded);
            to.truncate(end);
        }
        _ => to.extend_from_slice(field),
    }
    Some(field)
}

impl ColumnLayout {
    pub fn of(schema: &Schema) -> Self {
        Self(schema.columns.iter().map(|column| column.ty.class()).collect())
    }

    pub fn streams(&self) -> usize {
        FIRST_COLUMN + self.0.len()
    }

    /// Appends the changes to the streams. Returns `None`, with some of them appended, if they do not have this layout.
    pub fn split(&self, changes: &[u8], streams: &mut [Vec<u8>]) -> Option<()> {
        let mut splitter = Splitter { changes, streams };
        while !splitter.changes.is_empty() {
            self.move_change(&mut splitter)?;
        }
        Some(())
    }

    /// Takes changes of so many bytes in all from the streams, and appends them. Returns `None` if the streams are damaged.
    pub fn join(&self, streams: &mut [&[u8]], size_bytes: usize, changes: &mut Vec<u8>) -> Option<()> {
        let end = changes.len() + size_bytes;
        let mut joiner = Joiner { streams, changes };
        while joiner.changes.len() < end {
            self.move_change(&mut joiner)?;
        }
        (joiner.changes.len() == end).then_some(())
    }

    #[inline(always)]
    fn move_change<'a>(&self, mover: &mut impl Mover<'a>) -> Option<()> {
        let tag = mover.field(TAGS, Width::Fixed(1))?[0];
        mover.field(KEYS, Width::Prefixed)?;
        if tag & VERSIONED != 0 {
            mover.field(VERSIONS, Width::Varint)?;
        }
        let rows = match tag & !VERSIONED {
            DELETE => 0,
            UPSERT | MERGE => 1,
            HINTED_MERGE => 2,
            _ => return None,
        };
        for row in 0..rows {
            self.move_row(mover)?;
            if row == 0 && tag & !VERSIONED != UPSERT {
                mover.field(NAMED, Width::Prefixed)?;
            }
        }
        Some(())
    }

    #[inline(always)]
    fn move_row<'a>(&self, mover: &mut impl Mover<'a>) -> Option<()> {
        mover.field(ROW_SIZES, Width::Varint)?;
        let nulls = mover.field(NULLS, Width::Fixed(self.0.len().div_ceil(8)))?;
        for (index, class) in self.0.iter().enumerate() {
            let stream = FIRST_COLUMN + index;
            match class {
                _ if nulls[index / 8] & (1 << (index % 8)) != 0 => continue,
                Class::Int => mover.field(stream, Width::Varint),
                Class::Float => mover.field(stream, Width::Fixed(size_of::<f64>())),
                Class::Decimal => mover.field(stream, Width::Fixed(size_of::<i128>())),
                Class::Bytes | Class::Numeric => mover.field(stream, Width::Prefixed),
            }?;
        }
        Some(())
    }
}
