//! The functions that keep the order of an object's members, and any repeated names, as the type `JSON` does. The
//! members of `JSONB` are already in their normal order, so these serve for both types.

use std::fmt;

use itertools::Itertools;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::document::{Level, as_text, string, unreadable};
use super::type_name;
use crate::functions::rowwise::TextArray;
use crate::functions::text::invalid_argument;

/// Bounds the stack. A value of the type `JSON` is not checked for its depth when it is read.
const MAX_DEPTH: usize = 128;

pub(super) fn members(json: &str) -> Result<Vec<(String, &str)>> {
    struct InOrder;
    impl<'a> Visitor<'a> for InOrder {
        type Value = Vec<(String, &'a str)>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<Self::Value, A::Error> {
            let entries = std::iter::from_fn(|| object.next_entry::<String, &RawValue>().transpose());
            entries.map_ok(|(name, value)| (name, value.get())).collect()
        }
    }
    crate::cancel::check()?;
    match type_name(json)? {
        "object" => serde_json::Deserializer::from_str(json).deserialize_map(InOrder).map_err(unreadable),
        other => Err(invalid_argument(format!("a JSON {other} has no keys"))),
    }
}

pub(crate) fn names(json: &str) -> Result<Vec<Option<String>>> {
    Ok(members(json)?.into_iter().map(|(name, _)| Some(name)).collect())
}

pub(crate) fn values(json: &str) -> Result<TextArray<'_>> {
    Ok(members(json)?.into_iter().map(|(_, value)| Some(value)).collect())
}

pub(crate) fn values_as_text(json: &str) -> Result<Vec<Option<String>>> {
    members(json)?.into_iter().map(|(_, value)| as_text(value)).collect()
}

/// The value itself, which must be an object whose members are to become the columns of a row.
pub(crate) fn require_object(json: &str) -> Result<&str> {
    super::require_type(json, "object")
}

/// `json_strip_nulls`, which also drops all white space.
pub(crate) fn without_nulls(json: &str, depth: usize) -> Result<String> {
    if depth > MAX_DEPTH {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, format!("JSON may be nested {MAX_DEPTH} deep at most")));
    }
    let inner = |json| without_nulls(json, depth + 1);
    Ok(match Level::read(json)? {
        Level::Object(_) => {
            let kept = members(json)?.into_iter().filter(|(_, value)| *value != "null");
            let kept: Vec<_> =
                kept.map(|(name, value)| Ok(format!("{}:{}", string(&name), inner(value)?))).collect::<Result<_>>()?;
            format!("{{{}}}", kept.join(","))
        }
        Level::Array(elements) => {
            format!("[{}]", elements.into_iter().map(inner).collect::<Result<Vec<_>>>()?.join(","))
        }
        Level::Scalar(text) if text.starts_with('"') => string(&as_text(text)?.unwrap_or_default()),
        Level::Scalar(scalar) => scalar.to_owned(),
    })
}

/// `jsonb_pretty`: each member on its own line, indented by four spaces for each level.
pub(crate) fn pretty(json: &str, depth: usize) -> Result<String> {
    let (lines, open, close): (Vec<_>, _, _) = match Level::read(json)? {
        Level::Scalar(scalar) => return Ok(scalar.to_owned()),
        Level::Array(elements) => (elements.into_iter().map(|element| (String::new(), element)).collect(), '[', ']'),
        Level::Object(_) => {
            (members(json)?.into_iter().map(|(name, value)| (string(&name) + ": ", value)).collect(), '{', '}')
        }
    };
    let indent = "    ".repeat(depth);
    let line = |(label, value)| Ok(format!("\n{indent}    {label}{}", pretty(value, depth + 1)?));
    Ok(format!("{open}{}\n{indent}{close}", lines.into_iter().map(line).collect::<Result<Vec<_>>>()?.join(",")))
}

/// `json_object(names, values)`.
pub(crate) fn object_of(names: TextArray, values: TextArray) -> Result<String> {
    if names.len() != values.len() {
        return Err(Error::invalid(SqlState::ARRAY_SUBSCRIPT, "there must be as many keys as values"));
    }
    let member = |(name, value): (Option<&str>, Option<&str>)| {
        let name = name.ok_or_else(|| Error::invalid(SqlState::NULL_NOT_ALLOWED, "a key must not be null"))?;
        Ok(format!("{} : {}", string(name), value.map_or("null".to_owned(), string)))
    };
    Ok(format!("{{{}}}", names.into_iter().zip(values).map(member).collect::<Result<Vec<_>>>()?.join(", ")))
}

/// `json_object(array)`, in which each name is followed by its value.
pub(crate) fn object_of_pairs(pairs: TextArray) -> Result<String> {
    object_of(pairs.iter().copied().step_by(2).collect(), pairs.iter().copied().skip(1).step_by(2).collect())
}

/// The result of `json_object_agg`, from an object of one member for each row.
pub(crate) fn merged(objects: TextArray) -> Result<String> {
    Ok(format!("{{ {} }}", objects.into_iter().flatten().map(|object| &object[1..object.len() - 1]).format(", ")))
}
