//! Turns plain lines straight into changes, by a plan that is kept with the statement.
//!
//! A feed sends thousands of `COPY`s a second, most of them of a row or two. Readying a [`CopyDecoder`](super::CopyDecoder) for
//! each would cost far more than its rows, and that decoder holds each value before it encodes any.
//!
//! This way reports no errors and knows no special cases. At the first line that is quoted, escaped or wrong, it hands the rest of
//! its statement to the decoder. So it can change only how long a `COPY` takes.

use std::cell::RefCell;
use std::sync::Arc;

use memchr::memchr;
use silt_core::access::Privileges;
use silt_core::catalog::Table;
use silt_core::change::{Action, Batch, BatchBuilder, Change, USUAL_FRAMING_BYTES};
use silt_core::row::{self, RowReader};
use silt_core::{Class, ColumnDefault, ColumnType, Datum, Value, key};
use silt_files::text::spells_null;
use silt_sql::types::{TimeZone, input};
use silt_txn::TxnSettings;

use super::options::{CopyFormat, CopyHeader, CopyOptions};
use super::plain_line::{self, quick_value};
use super::row::CopyRow;

/// Thousands of plans are kept, so each must be small.
const MAX_COLUMNS: usize = 256;
const MAX_KEY_COLUMNS: usize = 4;
/// The decoder takes a longer line, because it accounts for its memory.
const MAX_LINE_BYTES: usize = 64 << 10;

/// How the fields of one statement become the rows of one schema.
#[derive(Debug)]
pub(super) struct DirectPlan {
    options: Arc<CopyOptions>,
    /// In the schema's order.
    columns: Box<[PlannedColumn]>,
    pub fields: usize,
    pub privileges: Privileges,
    deleted_field: Option<usize>,
    key_columns: usize,
    /// No later column is the version, or part of the key.
    identity_end: usize,
}

#[derive(Clone, Copy, Debug)]
struct PlannedColumn {
    ty: ColumnType,
    /// A column that has none is null.
    field: Option<u16>,
    is_nullable: bool,
    place_in_key: Option<u8>,
    is_version: bool,
}

impl DirectPlan {
    /// There is none if any row could need more than to have its fields parsed. `row` is the decoder's.
    pub fn new(options: &Arc<CopyOptions>, row: &CopyRow) -> Option<Self> {
        let schema = &row.writer.table.schema;
        let is_plain = matches!(options.format, CopyFormat::Text | CopyFormat::Csv)
            && options.header == CopyHeader::Absent
            && options.file.path.is_none()
            && !options.forces_nulls();
        if !is_plain || schema.columns.len() > MAX_COLUMNS || schema.key.len() > MAX_KEY_COLUMNS {
            return None;
        }
        let mut columns = Vec::with_capacity(schema.columns.len());
        for (index, column) in schema.columns.iter().enumerate() {
            let field = row.columns.iter().position(|&given| given == Some(index)).map(|field| field as u16);
            let place_in_key = schema.key.iter().position(|&id| id == column.id).map(|place| place as u8);
            let is_version = schema.version_column == Some(column.id);
            let stays_null = column.nullable && column.default == ColumnDefault::Constant(Value::Null);
            let is_odd_key = column.ty == ColumnType::BPCHAR || column.ty.class() == Class::Float;
            if field.is_none() && (!stays_null || place_in_key.is_some() || is_version)
                || column.second_digits.is_some_and(|digits| digits < 6)
                || place_in_key.is_some() && is_odd_key
            {
                return None;
            }
            columns.push(PlannedColumn {
                ty: column.ty,
                field,
                is_nullable: column.nullable,
                place_in_key,
                is_version,
            });
        }
        Some(Self {
            options: options.clone(),
            fields: row.columns.len(),
            privileges: row.privileges(),
            deleted_field: row.columns.iter().position(Option::is_none),
            key_columns: schema.key.len(),
            identity_end: 1 + columns.iter().rposition(|column| column.place_in_key.is_some() || column.is_version)?,
            columns: columns.into(),
        })
    }

    /// Encodes the first line in `buffers.row`. Returns its size, and whether it is a delete.
    #[inline]
    fn encode_row(&self, input: &[u8], zone: &TimeZone, buffers: &mut LineBuffers) -> Option<(usize, bool)> {
        let LineBuffers { ends, row: out, scratch, .. } = buffers;
        let line = plain_line::split(input, &self.options, ends)?;
        // The bytes from a field's start on, and its length.
        let text_of = |field: usize| {
            let start = field.checked_sub(1).map_or(0, |before| ends[before] + 1);
            (!spells_null(&input[start..ends[field]], &self.options.null))
                .then(|| (&input[start..], ends[field] - start))
        };
        let is_delete = match self.deleted_field.and_then(text_of).map(|(bytes, len)| &bytes[..len]) {
            None | Some(b"f") => false,
            Some(b"t") => true,
            Some(text) => input::text(ColumnType::Boolean, text, zone, scratch).ok()? == Datum::Int(1),
        };
        row::begin(self.columns.len(), out);
        for (index, column) in self.columns.iter().enumerate() {
            match column.field.and_then(|field| text_of(field.into())) {
                None if column.is_nullable || is_delete => row::append(index, Datum::Null, out),
                None => return None,
                Some((bytes, len)) => match quick_value(column.ty, bytes, len, line.is_ascii) {
                    Some(datum) => row::append(index, datum, out),
                    None => row::append(index, input::text(column.ty, &bytes[..len], zone, scratch).ok()?, out),
                },
            }
        }
        Some((line.size_bytes, is_delete))
    }

    /// Encodes a row's key, and returns its version.
    #[inline]
    fn encode_key(&self, row: &[u8], out: &mut Vec<u8>) -> Option<Option<i64>> {
        let (mut values, mut version) = ([Datum::Null; MAX_KEY_COLUMNS], None);
        let mut reader = RowReader::new(row, self.columns.len()).ok()?;
        for (index, column) in self.columns[..self.identity_end].iter().enumerate() {
            let datum = reader.next(index, column.ty.class()).ok()?;
            if let Some(place) = column.place_in_key {
                values[usize::from(place)] = Some(datum).filter(|datum| !datum.is_null())?;
            }
            if column.is_version {
                let Datum::Int(int) = datum else { return None };
                version = Some(int);
            }
        }
        out.clear();
        key::encode(values[..self.key_columns].iter().copied(), out);
        Some(version)
    }
}

#[derive(Default)]
struct LineBuffers {
    ends: Vec<usize>,
    row: Vec<u8>,
    key: Vec<u8>,
    scratch: Vec<u8>,
}

thread_local! {
    // They hold nothing between lines, so all statements share them, and they stay in the processor's cache.
    static BUFFERS: RefCell<LineBuffers> = RefCell::default();
}

pub(super) struct DirectLoader {
    pub plan: Arc<DirectPlan>,
    batch: BatchBuilder,
    pub rows: u64,
    /// What it has been given and has not loaded: the start of a line, or all of one that is not plain.
    pub unloaded: Vec<u8>,
}

/// Why [`DirectLoader::load`] has returned.
#[derive(PartialEq)]
pub(super) enum DirectStop {
    NeedsData,
    IsFull,
    /// The decoder must go on, with [`DirectLoader::unloaded`] and then the rest of the data.
    NotPlain,
}

impl DirectLoader {
    pub fn new(plan: Arc<DirectPlan>) -> Self {
        Self { plan, batch: BatchBuilder::default(), rows: 0, unloaded: Vec::new() }
    }

    /// Takes lines from the front of `data`, which may end anywhere.
    pub fn load(&mut self, data: &mut &[u8], zone: &TimeZone, settings: &TxnSettings) -> DirectStop {
        if self.batch.is_empty() && !data.is_empty() {
            self.batch.reserve(data.len().min(settings.batch_bytes) + USUAL_FRAMING_BYTES);
        }
        BUFFERS.with_borrow_mut(|buffers| {
            buffers.ends.resize(self.plan.fields, 0);
            while !data.is_empty() {
                if !self.batch.is_empty() && self.batch.size_bytes() >= settings.batch_bytes {
                    return DirectStop::IsFull;
                }
                let window = &data[..data.len().min(MAX_LINE_BYTES - self.unloaded.len())];
                if self.unloaded.is_empty()
                    && let Some(size_bytes) = self.load_line(window, zone, settings, buffers)
                {
                    *data = &data[size_bytes..];
                    continue;
                }
                match memchr(b'\n', window) {
                    None if window.len() == data.len() => self.unloaded.extend_from_slice(std::mem::take(data)),
                    Some(end) if !self.unloaded.is_empty() => {
                        let line = [&self.unloaded[..], &data[..=end]].concat();
                        if self.load_line(&line, zone, settings, buffers).is_none() {
                            return DirectStop::NotPlain;
                        }
                        self.unloaded.clear();
                        *data = &data[end + 1..];
                    }
                    _ => return DirectStop::NotPlain,
                }
            }
            DirectStop::NeedsData
        })
    }

    /// Returns the size of the first line, if it is whole and has become a change.
    #[inline]
    fn load_line(
        &mut self,
        input: &[u8],
        zone: &TimeZone,
        settings: &TxnSettings,
        buffers: &mut LineBuffers,
    ) -> Option<usize> {
        let (size_bytes, is_delete) = self.plan.encode_row(input, zone, buffers)?;
        let LineBuffers { row, key, .. } = buffers;
        let version = self.plan.encode_key(row, key)?;
        if key.len() + row.len() > settings.max_row_bytes {
            return None;
        }
        self.batch.push(Change {
            key,
            version,
            action: if is_delete { Action::Delete } else { Action::Upsert { row } },
        });
        self.rows += 1;
        Some(size_bytes)
    }

    pub fn take_batch(&mut self, table: &Table) -> Batch {
        std::mem::take(&mut self.batch).finish(table.id, table.schema.version)
    }
}
