//! Texts that say that they are `JSONB`, for an operator that must compare them by [their keys](super::order) and knows only Arrow's types.
//!
//! A recursive `UNION` is one. Its terms mark their values, and it takes the marks off before anything else sees them.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, StringViewArray, StructArray};
use datafusion::arrow::datatypes::DataType;
use itertools::Itertools;
use silt_core::Result;

use super::order::{count_leaves, key, marks};
use crate::error::from_arrow;
use crate::functions::{Function, LazyUdf, Nulls, array_order};
use crate::types::convert::plain;

/// No other text has a zero byte, except before the padding of a `BPCHAR`.
const MARK: &str = "\0j";

/// The bits of all the [leaves](count_leaves) of any value.
pub const ALL_LEAVES: i128 = -1;

/// `mark_jsonb(value, leaves)` marks the texts of those [leaves](count_leaves) whose bits are set.
pub static MARK_JSONB: LazyUdf = LazyUdf::new(|| {
    Function::udf("mark_jsonb", Nulls::IfFirstArgumentIs, array_order::first, |call| {
        map_leaves(&call.array(0)?, marks(call)?, &|json| Ok(format!("{MARK}{}", unmarked(json)).into()))
    })
});

pub fn unmarked(text: &str) -> &str {
    text.strip_prefix(MARK).unwrap_or(text)
}

/// A text that is the same for all the spellings of a marked value. Returns `None` if it has no mark.
pub fn key_text(text: &str) -> Result<Option<String>> {
    text.strip_prefix(MARK).map(|json| Ok(key(json)?.into_iter().map(char::from).collect())).transpose()
}

/// Changes the texts of those [leaves](count_leaves) whose bits are set. The type stays as it is.
pub fn map_leaves(
    values: &ArrayRef,
    mut leaves: i128,
    change: &dyn Fn(&str) -> Result<Cow<'_, str>>,
) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        DataType::List(_) => {
            let (item, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::new(item, offsets, map_leaves(&items, leaves, change)?, nulls))
        }
        DataType::Struct(fields) => {
            let changed = |field: &ArrayRef| {
                let rest = leaves >> count_leaves(field.data_type()).min(i128::BITS - 1);
                map_leaves(field, std::mem::replace(&mut leaves, rest), change)
            };
            let columns = values.as_struct().columns().iter().map(changed).try_collect()?;
            let rows = StructArray::try_new_with_length(fields.clone(), columns, values.nulls().cloned(), values.len());
            Arc::new(rows.map_err(|error| from_arrow(&error))?)
        }
        ty if ty.is_string() && leaves & 1 == 1 => {
            let texts = plain(values, &DataType::Utf8View)?;
            let changed = texts.as_string_view().iter().map(|text| text.map(change).transpose());
            plain(&(Arc::new(changed.collect::<Result<StringViewArray>>()?) as ArrayRef), ty)?
        }
        _ => Arc::clone(values),
    })
}
