//! `->` and `->>`. JSON is held as text, and a member of a normalised document is itself normalised.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::ScalarUDF;
use serde_json::value::RawValue;
use silt_core::Result;

use super::{Call, Function, Nulls, Shared};

pub(crate) static MEMBER: Shared = Shared::new(|| extractor("json_member", |json| Some(json.to_owned())));

pub(crate) static MEMBER_TEXT: Shared =
    Shared::new(|| extractor("json_member_text", |json| serde_json::from_str(json).unwrap_or(Some(json.to_owned()))));

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    vec![Arc::clone(&MEMBER), Arc::clone(&MEMBER_TEXT)]
}

fn extractor(name: &'static str, show: fn(&str) -> Option<String>) -> Arc<ScalarUDF> {
    let returns = |types: &[&DataType]| (types.len() == 2).then_some(DataType::Utf8View);
    Function::udf(name, Nulls::Whenever, returns, move |call| extract(call, show))
}

fn extract(call: &Call, show: fn(&str) -> Option<String>) -> Result<ArrayRef> {
    let member = if call.arguments.arg_fields[1].data_type().is_integer() { element } else { field };
    let (documents, keys) = (call.array_as(0, &DataType::Utf8View)?, call.array_as(1, &DataType::Utf8View)?);
    let pairs = documents.as_string_view().iter().zip(keys.as_string_view());
    Ok(Arc::new(pairs.map(|(document, key)| show(member(document?, key?)?.get())).collect::<StringViewArray>()))
}

fn field<'a>(document: &'a str, name: &str) -> Option<&'a RawValue> {
    serde_json::from_str::<HashMap<String, &RawValue>>(document).ok()?.remove(name)
}

/// A negative index counts from the end.
fn element<'a>(document: &'a str, index: &str) -> Option<&'a RawValue> {
    let elements: Vec<&RawValue> = serde_json::from_str(document).ok()?;
    let index: isize = index.parse().ok()?;
    elements.get(if index < 0 { elements.len().checked_add_signed(index)? } else { index as usize }).copied()
}
