//! The operators and functions of `JSON` and `JSONB`.
//!
//! Both are held as text. The planner makes sure that what arrives here is valid JSON, and that `JSONB` is in its
//! normal form. Whatever returns `JSONB` keeps that form.

pub mod build;
mod document;
pub mod marked;
pub(super) mod members;
pub mod order;
mod seek;

use std::collections::HashSet;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::DataType;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use self::document::{Level, as_text, place, string};
use super::Call;
use super::rowwise::{Row, TextArray};
use super::text::{int, invalid_argument};

pub(super) fn member<'a>(json: &'a str, name: &str) -> Result<Option<&'a str>> {
    if let Some(found) = seek::member(json, name) {
        return Ok(found);
    }
    Ok(if let Level::Object(members) = Level::read(json)? { members.get(name).copied() } else { None })
}

pub(super) fn element(json: &str, index: i32) -> Result<Option<&str>> {
    let Level::Array(elements) = Level::read(json)? else { return Ok(None) };
    Ok(place(index, elements.len()).map(|place| elements[place]))
}

/// As [`element`], for `JSONB`, in which a scalar is its own first element.
pub(super) fn jsonb_element(json: &str, index: i32) -> Result<Option<&str>> {
    if json.starts_with(['[', '{']) { element(json, index) } else { Ok(matches!(index, 0 | -1).then_some(json)) }
}

/// `value[step]…`, in which each step is a name or an index.
pub(super) fn subscript(call: &Call) -> Result<ArrayRef> {
    let mut arrays = vec![call.array(0)?];
    for argument in 1..call.argument_count() {
        let ty = call.borrowed_array(argument)?.data_type();
        if !(ty.is_integer() || ty.is_string() || ty.is_null()) {
            return Err(Error::invalid(SqlState::DATATYPE_MISMATCH, "a subscript of JSONB must be an integer or text"));
        }
        arrays.push(call.array_as(argument, &DataType::Utf8View)?);
    }
    call.map_rows(&Vec::from_iter(&arrays), |row| {
        let mut texts = arrays.iter().map(|texts| texts.as_string_view().value(row));
        at_path(texts.next().unwrap_or_default(), texts.map(Some).collect())
    })
}

/// Where `JSON` repeats a name, the last member from which the whole path can be followed counts.
pub(super) fn at_path<'a>(json: &'a str, path: TextArray) -> Result<Option<&'a str>> {
    // PostgreSQL keeps the spaces before a whole document that is a scalar.
    if path.is_empty() && !json.trim_ascii_start().starts_with(['{', '[']) {
        return Ok(Some(json.trim_ascii_end()));
    }
    let mut pending = vec![(json.trim_ascii(), &path[..], false)];
    while let Some((json, path, has_namesake)) = pending.pop() {
        let [step, rest @ ..] = path else { return Ok(Some(json)) };
        let Some(step) = step else { break };
        if json.starts_with('{') {
            let mut named = members::members(json)?;
            named.retain(|(name, _)| name == step);
            let has_namesake = has_namesake || named.len() > 1;
            pending.extend(named.into_iter().map(|(_, member)| (member, rest, has_namesake)));
        } else if let Ok(index) = step.trim_ascii_start().parse() {
            // PostgreSQL counts from the end of the first of those arrays, and uses that place in all of them.
            if index < 0 && has_namesake {
                let refusal =
                    Error::unsupported("a path cannot have a negative index under a name that the JSON repeats");
                return Err(refusal.with_hint("Cast the value to JSONB, or use -> for each step."));
            }
            pending.extend(element(json, index)?.map(|element| (element, rest, has_namesake)));
        }
    }
    Ok(None)
}

/// The path is the rest of the arguments.
pub(super) fn at_steps<'a>(row: Row<'a>) -> Result<Option<&'a str>> {
    at_path(row.text(0), (1..row.argument_count()).map(|argument| row.optional_text(argument)).collect())
}

pub(super) fn text_of(json: Option<&str>) -> Result<Option<String>> {
    json.map_or(Ok(None), as_text)
}

pub(super) fn type_name(json: &str) -> Result<&'static str> {
    Ok(match json.trim_ascii_start().as_bytes().first() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    })
}

/// The value, which a cast needs to be of this JSON type.
pub(super) fn require_type<'a>(json: &'a str, wanted: &str) -> Result<&'a str> {
    let found = type_name(json)?;
    if found == wanted { Ok(json) } else { Err(invalid_argument(format!("a JSON {found} is not a {wanted}"))) }
}

fn elements_of(json: &str) -> Result<Vec<&str>> {
    match Level::read(json)? {
        Level::Array(elements) => Ok(elements),
        _ => Err(invalid_argument(format!("a JSON {} is not an array", type_name(json)?))),
    }
}

pub(super) fn array_length(json: &str) -> Result<i32> {
    int(elements_of(json)?.len())
}

pub(super) fn elements(json: &str) -> Result<TextArray<'_>> {
    Ok(elements_of(json)?.into_iter().map(Some).collect())
}

pub(super) fn elements_as_text(json: &str) -> Result<Vec<Option<String>>> {
    elements_of(json)?.into_iter().map(as_text).collect()
}

/// Two objects are merged. Anything else is joined as arrays, in which what is not an array is one element.
pub(super) fn concatenate(left: &str, right: &str) -> Result<String> {
    fn as_elements<'a>(level: Level<'a>, json: &'a str) -> Vec<&'a str> {
        if let Level::Array(elements) = level { elements } else { vec![json] }
    }
    let joined = match (Level::read(left)?, Level::read(right)?) {
        (Level::Object(mut members), Level::Object(more)) => {
            members.extend(more);
            Level::Object(members)
        }
        (first, second) => Level::Array([as_elements(first, left), as_elements(second, right)].concat()),
    };
    Ok(joined.to_string())
}

/// `@>`. At the top level only, an array also contains a scalar that is one of its elements.
pub(super) fn contains(outer: &str, inner: &str) -> Result<bool> {
    if outer.starts_with('[') && !inner.starts_with(['[', '{']) {
        return contains_alike(outer, &format!("[{inner}]"));
    }
    contains_alike(outer, inner)
}

fn contains_alike(outer: &str, inner: &str) -> Result<bool> {
    match (Level::read(outer)?, Level::read(inner)?) {
        (Level::Object(members), Level::Object(wanted)) => {
            for (name, wanted) in wanted {
                if !members.get(&name).map_or(Ok(false), |member| contains_alike(member, wanted))? {
                    return Ok(false);
                }
            }
            Ok(true)
        }
        (Level::Array(elements), Level::Array(wanted)) => {
            'wanted: for wanted in wanted {
                for element in &elements {
                    if contains_alike(element, wanted)? {
                        continue 'wanted;
                    }
                }
                return Ok(false);
            }
            Ok(true)
        }
        (Level::Scalar(left), Level::Scalar(right)) => Ok(without_zeros(left) == without_zeros(right)),
        _ => Ok(false),
    }
}

/// The normal form keeps the zeros that end a fraction, though `1.50` equals `1.5`.
fn without_zeros(scalar: &str) -> &str {
    if scalar.contains('.') { scalar.trim_end_matches('0').trim_end_matches('.') } else { scalar }
}

/// `?`: whether the text is a key of the object, an element of the array, or the string itself.
pub(super) fn has_key(json: &str, key: &str) -> Result<bool> {
    Ok(match Level::read(json)? {
        Level::Object(members) => members.contains_key(key),
        Level::Array(elements) => elements.contains(&&*string(key)),
        Level::Scalar(scalar) => scalar == string(key),
    })
}

/// `?&` and `?|`.
pub(super) fn has_keys(json: &str, keys: TextArray, needs_all: bool) -> Result<bool> {
    for key in keys.into_iter().flatten() {
        if has_key(json, key)? != needs_all {
            return Ok(!needs_all);
        }
    }
    Ok(needs_all)
}

pub(super) fn without_keys(json: &str, keys: TextArray) -> Result<String> {
    let mut level = Level::read(json)?;
    match &mut level {
        Level::Object(members) => keys.into_iter().flatten().for_each(|key| _ = members.remove(key)),
        Level::Array(elements) => {
            let unwanted: HashSet<_> = keys.into_iter().flatten().map(string).collect();
            elements.retain(|element| !unwanted.contains(*element));
        }
        Level::Scalar(_) => return Err(invalid_argument("cannot delete from a scalar")),
    }
    Ok(level.to_string())
}

pub(super) fn without_element(json: &str, index: i32) -> Result<String> {
    let mut elements = elements_of(json)?;
    if let Some(place) = place(index, elements.len()) {
        elements.remove(place);
    }
    Ok(Level::Array(elements).to_string())
}

pub(super) fn without_nulls(json: &str) -> Result<String> {
    let mut level = Level::read(json)?;
    let inner: Vec<_> = match &mut level {
        Level::Object(members) => {
            members.retain(|_, member| *member != "null");
            members.values().map(|member| without_nulls(member)).collect::<Result<_>>()?
        }
        Level::Array(elements) => elements.iter().map(|element| without_nulls(element)).collect::<Result<_>>()?,
        Level::Scalar(_) => vec![],
    };
    let inner = inner.iter().map(String::as_str);
    Ok(match level {
        Level::Object(members) => Level::Object(members.into_keys().zip(inner).collect()).to_string(),
        Level::Array(_) => Level::Array(inner.collect()).to_string(),
        Level::Scalar(scalar) => scalar.to_owned(),
    })
}

/// What to do at the end of a path.
#[derive(Clone, Copy)]
pub(super) enum PathEdit<'a> {
    Delete,
    Set { value: &'a str, creates: bool },
    Insert { value: &'a str, is_after: bool },
}

/// `#-`, `jsonb_set` and `jsonb_insert`. A path that leads nowhere changes nothing.
pub(super) fn edit(json: &str, path: &[Option<&str>], edit: PathEdit) -> Result<String> {
    if !json.starts_with(['[', '{']) {
        return Err(invalid_argument("cannot change a path in a scalar"));
    }
    if matches!(json, "[]" | "{}") && matches!(edit, PathEdit::Delete | PathEdit::Set { creates: false, .. }) {
        return Ok(json.to_owned());
    }
    // A new value can make the whole too deep, and the normal form bounds that.
    build::normalised(&edit_within(json, path, edit)?)
}

fn edit_within(json: &str, path: &[Option<&str>], edit: PathEdit) -> Result<String> {
    let [step, rest @ ..] = path else { return Ok(json.to_owned()) };
    let step = step.ok_or_else(|| Error::invalid(SqlState::NULL_NOT_ALLOWED, "an element of the path is null"))?;
    let changed;
    let mut level = Level::read(json)?;
    match &mut level {
        Level::Scalar(_) => {}
        Level::Object(members) => match (members.get_mut(step), edit) {
            (Some(member), _) if !rest.is_empty() => {
                changed = edit_within(member, rest, edit)?;
                *member = &changed;
            }
            (Some(_), PathEdit::Delete) => _ = members.remove(step),
            (Some(member), PathEdit::Set { value, .. }) => *member = value,
            (Some(_), PathEdit::Insert { .. }) => return Err(invalid_argument("cannot replace an existing key")),
            (None, PathEdit::Set { value, creates: true } | PathEdit::Insert { value, .. }) if rest.is_empty() => {
                members.insert(step.to_owned(), value);
            }
            (None, _) => {}
        },
        Level::Array(elements) => {
            let not_an_index = |_| Error::invalid(SqlState::INVALID_TEXT, format!("\"{step}\" is not an array index"));
            let index: i32 = step.trim_ascii_start().parse().map_err(not_an_index)?;
            match (place(index, elements.len()), edit) {
                (Some(place), _) if !rest.is_empty() => {
                    changed = edit_within(elements[place], rest, edit)?;
                    elements[place] = &changed;
                }
                (Some(place), PathEdit::Delete) => _ = elements.remove(place),
                (Some(place), PathEdit::Set { value, .. }) => elements[place] = value,
                (Some(place), PathEdit::Insert { value, is_after }) => {
                    elements.insert(place + usize::from(is_after), value)
                }
                (None, PathEdit::Set { value, creates: true } | PathEdit::Insert { value, .. }) if rest.is_empty() => {
                    elements.insert(if index < 0 { 0 } else { elements.len() }, value);
                }
                (None, _) => {}
            }
        }
    }
    Ok(level.to_string())
}
