//! The text of a row value, such as `(1,,"a b")`, and its binary form as a `record`.

use std::sync::Arc;

use bytes::BufMut;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, StringViewBuilder, StructArray};
use datafusion::arrow::datatypes::{DataType, Field};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::Printer;
use crate::types::{PgType, TimeZone};

/// Each level of nesting doubles the quotes inside it, so a short query could ask for any amount of text.
const MAX_TEXT_BYTES: usize = 64 << 20;
/// The limit for all the rows of a batch, which may share one long value in memory.
pub(crate) const MAX_BATCH_BYTES: usize = 256 << 20;

/// Whether these are rows, or arrays of them.
pub fn holds_rows(ty: &DataType) -> bool {
    match ty {
        DataType::List(item) => holds_rows(item.data_type()),
        _ => matches!(ty, DataType::Struct(_)),
    }
}

pub fn record_oid(is_array: bool) -> u32 {
    if is_array { 2287 } else { 2249 }
}

impl Printer {
    /// A printer that gives the rows among these values the binary form of a `record`, and not that of their text.
    pub fn of_records(values: &ArrayRef, zone: &TimeZone) -> Result<Self> {
        let mut printer = Self::new(PgType::of(values.data_type()), values, zone)?;
        let (mut leaf, mut values) = (&mut printer, values);
        while leaf.items.is_some()
            && let Some(lists) = values.as_list_opt::<i32>()
        {
            leaf = leaf.items.as_deref_mut().expect("it has items");
            values = lists.values();
        }
        if let Some(rows) = values.as_struct_opt() {
            leaf.fields =
                Some(rows.columns().iter().map(|field| Self::of_records(field, zone)).collect::<Result<_>>()?);
        }
        Ok(printer)
    }

    pub(super) fn oid(&self) -> u32 {
        if self.leaves(0..0).0.fields.is_some() { record_oid(self.ty.is_array) } else { self.ty.oid() }
    }
}

/// The number of fields, and then the type, the length and the value of each.
pub(super) fn binary(fields: &[Printer], row: usize, out: &mut Vec<u8>) {
    out.put_u32(fields.len() as u32);
    for field in fields {
        out.put_u32(field.oid());
        field.field(row, true, out);
    }
}

/// Replaces rows, even those inside arrays, by their text. Other values are left as they are.
pub(super) fn rows_as_text(values: &ArrayRef, zone: &TimeZone) -> Result<ArrayRef> {
    match values.data_type() {
        DataType::Struct(_) => print(values.as_struct(), zone),
        DataType::List(item) if item.data_type().is_nested() => {
            let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = rows_as_text(&items, zone)?;
            let field = Arc::new(Field::new_list_field(items.data_type().clone(), true));
            Ok(Arc::new(ListArray::new(field, offsets, items, nulls)))
        }
        _ => Ok(Arc::clone(values)),
    }
}

fn print(rows: &StructArray, zone: &TimeZone) -> Result<ArrayRef> {
    let fields = rows.columns().iter().map(|field| Printer::new(PgType::of(field.data_type()), field, zone));
    let fields = fields.collect::<Result<Vec<_>>>()?;
    let size_of_row = |row| fields.iter().map(|field| field.size_bytes(row)).sum::<usize>();
    if (0..rows.len()).map(size_of_row).sum::<usize>() > MAX_BATCH_BYTES {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the text of these rows is too long"));
    }
    let mut texts = StringViewBuilder::with_capacity(rows.len());
    let (mut text, mut value) = (Vec::new(), Vec::new());
    for row in 0..rows.len() {
        if rows.is_null(row) {
            texts.append_null();
            continue;
        }
        text.clear();
        text.push(b'(');
        for (index, field) in fields.iter().enumerate() {
            text.extend((index > 0).then_some(b','));
            // A null field is left empty.
            if !field.is_null(row) {
                value.clear();
                field.text(row, &mut value);
                push_field(&value, &mut text);
            }
        }
        text.push(b')');
        if text.len() > MAX_TEXT_BYTES {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the text of a row is too long"));
        }
        texts.append_value(String::from_utf8_lossy(&text));
    }
    Ok(Arc::new(texts.finish()))
}

/// A field is quoted if it could otherwise be misread. Inside the quotes, quotes and backslashes are doubled.
fn push_field(value: &[u8], out: &mut Vec<u8>) {
    let is_special = |byte: &u8| b"(),\"\\\x0b".contains(byte) || byte.is_ascii_whitespace();
    if !value.is_empty() && !value.iter().any(is_special) {
        return out.extend(value);
    }
    out.push(b'"');
    for &byte in value {
        out.extend(std::iter::repeat_n(byte, if matches!(byte, b'"' | b'\\') { 2 } else { 1 }));
    }
    out.push(b'"');
}
