//! Reads the bodies by column of data versions 16 and 17, in which each field of a change lies in a stream as the bytes that it is.
//!
//! ```text
//! 01 | a Zstandard frame of:  directory | the streams of each large table | the batches of the other tables, end to end
//!
//! changes    tag key nulls 7 'ab'   tag key nulls 9 'cd'
//! streams    tag tag   key key   nulls nulls   7 9   'ab' 'cd'
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::change::{DELETE, HINTED_MERGE, MERGE, UPSERT, VERSIONED};
use silt_core::envelope::Format;
use silt_core::{Class, varint};

pub(super) const BY_STREAM: u8 = 1;
pub(super) const DIRECTORY: Format = Format { name: "the directory of a body", magic: *b"SBDY" };

/// The streams that come before those of the columns.
const TAGS: usize = 0;
const KEYS: usize = 1;
const VERSIONS: usize = 2;
const ROW_SIZES: usize = 3;
const NULLS: usize = 4;
const NAMED: usize = 5;
const FIRST_COLUMN: usize = 6;

#[derive(Serialize, Deserialize)]
pub(super) struct BodyDirectory {
    /// The classes of each one's columns, and the sizes of its streams.
    tables: Vec<(Vec<Class>, Vec<usize>)>,
    /// For each batch, its place among those tables, unless it is stored as it is.
    batches: Vec<Option<usize>>,
}

enum Width {
    Fixed(usize),
    Varint,
    Prefixed,
}

/// The changes of batches of these sizes, end to end. `None` if the streams are damaged.
pub(super) fn join(plain: &[u8], sizes_bytes: &[usize]) -> Option<Bytes> {
    let mut rest = plain;
    let BodyDirectory { tables, batches } = DIRECTORY.decode(varint::take_bytes(&mut rest).ok()?).ok()?;
    if batches.len() != sizes_bytes.len() || rest.len() != sizes_bytes.iter().sum::<usize>() {
        return None;
    }
    let mut changes = Vec::with_capacity(rest.len());
    let mut streams = Vec::new();
    for (_, sizes) in &tables {
        streams.push(sizes.iter().map(|&bytes| rest.split_off(..bytes)).collect::<Option<Vec<_>>>()?);
    }
    for (table, &size_bytes) in batches.into_iter().zip(sizes_bytes) {
        let Some(table) = table else {
            changes.extend_from_slice(rest.split_off(..size_bytes)?);
            continue;
        };
        let end = changes.len() + size_bytes;
        let mut joiner = Joiner { classes: &tables.get(table)?.0, streams: &mut streams[table], changes: &mut changes };
        while joiner.changes.len() < end {
            joiner.move_change()?;
        }
        if changes.len() != end {
            return None;
        }
    }
    Some(changes.into())
}

struct Joiner<'a, 'b> {
    classes: &'b [Class],
    streams: &'b mut [&'a [u8]],
    changes: &'b mut Vec<u8>,
}

impl<'a> Joiner<'a, '_> {
    fn move_field(&mut self, stream: usize, width: Width) -> Option<&'a [u8]> {
        let stream = self.streams.get_mut(stream)?;
        let start = *stream;
        match width {
            Width::Fixed(bytes) => *stream = stream.get(bytes..)?,
            Width::Varint => _ = varint::take(stream).ok()?,
            Width::Prefixed => _ = varint::take_bytes(stream).ok()?,
        }
        let field = &start[..start.len() - stream.len()];
        self.changes.extend_from_slice(field);
        Some(field)
    }

    fn move_change(&mut self) -> Option<()> {
        let tag = self.move_field(TAGS, Width::Fixed(1))?[0];
        self.move_field(KEYS, Width::Prefixed)?;
        if tag & VERSIONED != 0 {
            self.move_field(VERSIONS, Width::Varint)?;
        }
        let rows = match tag & !VERSIONED {
            DELETE => 0,
            UPSERT | MERGE => 1,
            HINTED_MERGE => 2,
            _ => return None,
        };
        for row in 0..rows {
            self.move_row()?;
            if row == 0 && tag & !VERSIONED != UPSERT {
                self.move_field(NAMED, Width::Prefixed)?;
            }
        }
        Some(())
    }

    fn move_row(&mut self) -> Option<()> {
        self.move_field(ROW_SIZES, Width::Varint)?;
        let nulls = self.move_field(NULLS, Width::Fixed(self.classes.len().div_ceil(8)))?;
        for (index, class) in self.classes.iter().enumerate() {
            let width = match class {
                _ if nulls[index / 8] & (1 << (index % 8)) != 0 => continue,
                Class::Int => Width::Varint,
                Class::Float => Width::Fixed(size_of::<f64>()),
                Class::Decimal => Width::Fixed(size_of::<i128>()),
                Class::Bytes | Class::Numeric => Width::Prefixed,
            };
            self.move_field(FIRST_COLUMN + index, width)?;
        }
        Some(())
    }
}
