//! Regular expressions: `~`, `SIMILAR TO`, `substring(… FROM pattern)` and the `regexp_` functions.
//!
//! [`syntax`] reads a pattern, and [`matcher`] finds the match that PostgreSQL would find, by asking an [`automaton`].

mod automaton;
mod kept;
mod matcher;
mod syntax;

use std::ops::Range;
use std::sync::Arc;

use silt_core::error::SqlState;
use silt_core::{Error, Result};

use self::kept::compiled;
use self::matcher::Regex;
use self::syntax::Flags;
use super::limits::check_size;
use super::rowwise::{Row, TextArray};
use super::text::{escape_character, int, invalid_argument};

/// The members of the class of letters that words are made of.
const WORD: &str = r"\p{Alphabetic}\p{Nd}_";

/// The pattern of a function that does not take the flag `g`. In all of them, the pattern is the second argument.
fn without_global(row: Row, flags_argument: usize) -> Result<Arc<Regex>> {
    let flags = Flags::default().with(row.text(flags_argument))?;
    if flags.is_global {
        return Err(invalid_argument("this function does not support the \"global\" option"));
    }
    compiled(row.text(1), flags)
}

fn at_least(row: Row, argument: usize, least: i64, name: &str) -> Result<Option<usize>> {
    match row.optional_int(argument) {
        Some(value) if value < least => {
            Err(invalid_argument(format!("invalid value for parameter \"{name}\": {value}")))
        }
        value => Ok(value.map(|value| value as usize)),
    }
}

/// The byte at which to start searching, or `None` if that is past the end.
fn start_offset(row: Row, argument: usize) -> Result<Option<usize>> {
    let text = row.text(0);
    let start = at_least(row, argument, 1, "start")?.unwrap_or(1);
    Ok(text.char_indices().map(|(offset, _)| offset).chain([text.len()]).nth(start - 1))
}

/// For `regexp_substr` and `regexp_instr`, whose arguments after the pattern are `start, n, …, flags, group`.
fn nth_group(row: Row, flags_argument: usize) -> Result<Option<Range<usize>>> {
    let start = start_offset(row, 2)?;
    let nth = at_least(row, 3, 1, "n")?.unwrap_or(1);
    let group = at_least(row, flags_argument + 1, 0, "subexpr")?.unwrap_or(0);
    let regex = without_global(row, flags_argument)?;
    let Some(span) = start.and_then(|start| regex.matches(row.text(0), start).nth(nth - 1)).transpose()? else {
        return Ok(None);
    };
    // A pattern without groups is its own first group.
    if group == 0 || (group == 1 && regex.group_count() == 0) {
        return Ok(Some(span));
    }
    Ok(regex.groups(row.text(0), span)?.into_iter().nth(group).flatten())
}

pub(super) fn is_match(row: Row) -> Result<bool> {
    without_global(row, 2)?.is_match(row.text(0))
}

/// For the operators, whose flags are part of their names.
pub(super) fn is_match_with(row: Row, flags: &str) -> Result<bool> {
    compiled(row.text(1), Flags::default().with(flags)?)?.is_match(row.text(0))
}

pub(super) fn count(row: Row) -> Result<i32> {
    let regex = without_global(row, 3)?;
    let Some(start) = start_offset(row, 2)? else { return Ok(0) };
    int(regex.matches(row.text(0), start).try_fold(0, |count, found| found.map(|_| count + 1))?)
}

pub(super) fn nth_match<'a>(row: Row<'a>) -> Result<Option<&'a str>> {
    Ok(nth_group(row, 4)?.map(|span| &row.text(0)[span]))
}

pub(super) fn position(row: Row) -> Result<i32> {
    let wants_end = match row.int(4) {
        option @ (0 | 1) => option == 1,
        option => return Err(invalid_argument(format!("invalid value for parameter \"endoption\": {option}"))),
    };
    let offset = nth_group(row, 5)?.map(|span| if wants_end { span.end } else { span.start });
    int(offset.map_or(0, |offset| row.text(0)[..offset].chars().count() + 1))
}

/// The text of each group, or of the whole match if the pattern has none.
fn captured<'a>(regex: &Regex, text: &'a str, span: Range<usize>) -> Result<TextArray<'a>> {
    let groups = regex.groups(text, span)?.into_iter().skip(regex.group_count().min(1));
    Ok(groups.map(|span| span.map(|span| &text[span])).collect())
}

fn first_captured<'a>(regex: &Regex, text: &'a str) -> Result<Option<TextArray<'a>>> {
    regex.matches(text, 0).next().map(|span| captured(regex, text, span?)).transpose()
}

pub(super) fn first_match<'a>(row: Row<'a>) -> Result<Option<TextArray<'a>>> {
    first_captured(&*without_global(row, 2)?, row.text(0))
}

pub(super) fn all_matches<'a>(row: Row<'a>) -> Result<Vec<TextArray<'a>>> {
    let flags = Flags::default().with(row.text(2))?;
    let regex = compiled(row.text(1), flags)?;
    let spans = regex.matches(row.text(0), 0).take(if flags.is_global { usize::MAX } else { 1 });
    spans.map(|span| captured(&regex, row.text(0), span?)).collect()
}

pub(super) fn substring<'a>(row: Row<'a>) -> Result<Option<&'a str>> {
    first_group(row.text(0), row.text(1))
}

pub(super) fn similar_substring<'a>(row: Row<'a>) -> Result<Option<&'a str>> {
    first_group(row.text(0), &from_similar(row.text(1), row.optional_text(2))?)
}

fn first_group<'a>(text: &'a str, pattern: &str) -> Result<Option<&'a str>> {
    let groups = first_captured(&*compiled(pattern, Flags::default())?, text)?;
    Ok(groups.and_then(|mut groups| groups.swap_remove(0)))
}

/// `regexp_replace(text, pattern, replacement, flags)`.
pub(super) fn replace_from_start(row: Row) -> Result<String> {
    replace(row, Some(0), None, 3)
}

/// `regexp_replace(text, pattern, replacement, start, n, flags)`.
pub(super) fn replace_from(row: Row) -> Result<String> {
    replace(row, start_offset(row, 3)?, at_least(row, 4, 0, "n")?, 5)
}

/// Replaces match number `nth`, or all of them if that is 0. Without it, the flag `g` decides.
fn replace(row: Row, start: Option<usize>, nth: Option<usize>, flags_argument: usize) -> Result<String> {
    let text = row.text(0);
    let flags = Flags::default().with(row.text(flags_argument))?;
    let regex = compiled(row.text(1), flags)?;
    let Some(start) = start else { return Ok(text.to_owned()) };
    let (skipped, taken) = match nth.unwrap_or(if flags.is_global { 0 } else { 1 }) {
        0 => (0, usize::MAX),
        nth => (nth - 1, 1),
    };
    let mut out = String::new();
    let mut copied = 0;
    for span in regex.matches(text, start).skip(skipped).take(taken) {
        let span = span?;
        out.push_str(&text[copied..span.start]);
        copied = span.end;
        substitute(&regex, text, span, row.text(2), &mut out)?;
    }
    Ok(out + &text[copied..])
}

/// Appends a replacement, in which `\1` to `\9` are groups and `\&` is the whole match.
fn substitute(regex: &Regex, text: &str, span: Range<usize>, mut replacement: &str, out: &mut String) -> Result<()> {
    let mut groups = Vec::new();
    while let Some((plain, rest)) = replacement.split_once('\\') {
        out.push_str(plain);
        let (inserted, used_bytes) = match rest.as_bytes() {
            [b'&', ..] => (&text[span.clone()], 1),
            [digit @ b'1'..=b'9', ..] => {
                if groups.is_empty() {
                    groups = regex.groups(text, span.clone())?;
                }
                (groups.get(usize::from(digit - b'0')).cloned().flatten().map_or("", |span| &text[span]), 1)
            }
            [b'\\', ..] => ("\\", 1),
            _ => ("\\", 0),
        };
        out.push_str(inserted);
        check_size(out.len())?;
        replacement = &rest[used_bytes..];
    }
    out.push_str(replacement);
    check_size(out.len())
}

pub(super) fn split<'a>(row: Row<'a>) -> Result<TextArray<'a>> {
    let text = row.text(0);
    let regex = without_global(row, 2)?;
    let mut parts = Vec::new();
    let mut part_start = 0;
    let mut last_end = 0;
    for span in regex.matches(text, 0) {
        let span = span?;
        // An empty match separates nothing at either end of the text, or right after another match.
        if span.start < text.len() && span.end > last_end {
            parts.push(Some(&text[part_start..span.start]));
            part_start = span.end;
        }
        last_end = span.end;
    }
    parts.push(Some(&text[part_start..]));
    Ok(parts)
}

/// The regular expression for a pattern of `SIMILAR TO`, which matches the whole text and has the wildcards of `LIKE`.
/// Two escaped double quotes mark the part that `substring` returns, and that part is as long as it can be.
pub(super) fn from_similar(pattern: &str, escape: Option<&str>) -> Result<String> {
    let escape = escape_character(escape.unwrap_or("\\"))?;
    let mut markers = ["){1,1}?(", "){1,1}(?:"].into_iter();
    let mut regex = "^(?:".to_owned();
    // Where the members of each open bracket begin. A `]` in the first place is a member.
    let mut open_brackets = Vec::new();
    let mut letters = pattern.chars();
    while let Some(letter) = letters.next() {
        match letter {
            _ if Some(letter) == escape => match letters.next() {
                Some('"') if open_brackets.is_empty() => {
                    let too_many = || {
                        Error::invalid(SqlState::INVALID_ESCAPE, "a pattern may have two escaped double quotes at most")
                    };
                    regex.push_str(markers.next().ok_or_else(too_many)?);
                }
                Some(escaped) => regex.extend(['\\', escaped]),
                None => {}
            },
            '\\' => regex.push_str(r"\\"),
            '[' if open_brackets.is_empty() || letters.as_str().starts_with(':') => {
                regex.push('[');
                open_brackets.push(regex.len());
            }
            _ if let Some(&start) = open_brackets.last() => {
                if letter == ']' && !matches!(&regex[start..], "" | "^") {
                    open_brackets.pop();
                }
                regex.push(letter);
            }
            '%' => regex.push_str(".*"),
            '_' => regex.push('.'),
            '(' => regex.push_str("(?:"),
            '.' | '^' | '$' => regex.extend(['\\', letter]),
            _ => regex.push(letter),
        }
    }
    Ok(regex + ")$")
}
