//! Finds the place in a statement that an error is about, so that a client can point at it.
//!
//! The planner rewrites a statement many times, and few of its forms remember where they were written. But a message
//! names its culprit, in PostgreSQL's words: `column "x" does not exist`. So the culprit is looked for in the text. If it
//! is there more than once, the error may say what it is near; otherwise the first is taken.

use silt_core::Error;
use silt_core::error::{ErrorKind, Near};

use super::words::StatementWords;

/// What to look for.
enum Culprit<'a> {
    /// A name, perhaps with qualifiers.
    Column(&'a str),
    Relation(&'a str),
    Function(&'a str),
    /// The end of the statement.
    End,
    /// An operator, or any other text with which a word begins.
    Symbol(&'a str),
    /// The contents of a quoted literal.
    Literal(&'a str),
    Type(&'a str),
}

/// Gives the error a position, if its culprit is in `statement`. That begins after so many characters of what the
/// client sent.
pub(super) fn with_position(error: Error, statement: &str, chars_before: usize) -> Error {
    let found = culprit(&error).and_then(|culprit| find(&culprit, statement, error.near()));
    match found {
        Some(offset) => error.at_position(chars_before + statement[..offset].chars().count() + 1),
        None => error,
    }
}

/// How many characters of `whole` come before `part`, which is a slice of it.
pub(super) fn chars_before(part: &str, whole: &str) -> usize {
    let offset = part.as_ptr().addr().checked_sub(whole.as_ptr().addr());
    offset.and_then(|offset| whole.get(..offset)).map_or(0, |before| before.chars().count())
}

fn culprit(error: &Error) -> Option<Culprit<'_>> {
    let ErrorKind::Invalid(_) = error.kind else { return None };
    let message = &*error.message;
    let between = |start: &str, end: &str| Some(message.strip_prefix(start)?.split_once(end)?.0);
    let operator =
        message.strip_prefix("operator does not exist: ").or(message.strip_prefix("operator is not unique: "));
    let symbol = operator.and_then(|rest| rest.split(' ').find(|word| !word.starts_with(char::is_lowercase)));
    let column = between("column \"", "\"").or(between("column reference \"", "\""));
    let function = between("function ", " does not exist").or(between("function ", " is not unique"));
    let function = function.or(between("window function ", " ")).and_then(|call| call.split('(').next());
    let near = message.strip_prefix("syntax error at or near \"").and_then(|rest| rest.strip_suffix('"'));
    let literal = between("\"", "\" is not a").or(between("\"", "\" is out of range"));
    (message == "syntax error at end of input")
        .then_some(Culprit::End)
        .or(near.or(symbol).map(Culprit::Symbol))
        .or(message.starts_with("cannot cast type").then_some(Culprit::Symbol("::")))
        .or(column.or(between("subquery uses ungrouped column \"", "\"")).map(Culprit::Column))
        .or(between("missing FROM-clause entry for table \"", "\"").map(Culprit::Relation))
        .or(between("relation \"", "\" does not exist").map(Culprit::Relation))
        .or(function.map(Culprit::Function))
        .or(between("type ", " is not supported").map(Culprit::Type))
        .or(literal.map(Culprit::Literal))
}

/// The offset of the culprit in bytes.
fn find(culprit: &Culprit<'_>, statement: &str, near: Option<Near>) -> Option<usize> {
    if matches!(culprit, Culprit::End) {
        return Some(statement.len());
    }
    let (mut words, mut previous, mut candidates) = (StatementWords::new(statement), "", Vec::new());
    while let Some(word) = words.peek() {
        if begins_with(culprit, previous, words.clone()) {
            candidates.push(statement.len() - words.rest().len());
        }
        previous = word;
        words.next();
    }
    let nearest = near.and_then(|near| {
        let landmark = offset_of(near, statement)?;
        match near.is_before {
            true => candidates.iter().rev().find(|&&offset| offset <= landmark),
            false => candidates.iter().find(|&&offset| offset >= landmark),
        }
    });
    // A symbol is too common for its first use to be a good guess.
    let is_guess = matches!(culprit, Culprit::Symbol(_)) && candidates.len() > 1;
    nearest.or(candidates.first().filter(|_| !is_guess)).copied()
}

fn offset_of(near: Near, statement: &str) -> Option<usize> {
    let earlier_lines = statement.split_inclusive('\n').take(near.line.checked_sub(1)? as usize);
    let start: usize = earlier_lines.map(str::len).sum();
    Some(start + statement[start..].char_indices().nth(near.column.checked_sub(1)? as usize)?.0)
}

fn begins_with(culprit: &Culprit<'_>, previous: &str, mut words: StatementWords<'_>) -> bool {
    let starts_with = |text: &str| words.rest().get(..text.len()).is_some_and(|it| it.eq_ignore_ascii_case(text));
    match *culprit {
        Culprit::Symbol("~~") => words.eat("like") || words.eat("~ ~"),
        Culprit::Symbol("~~*") => words.eat("ilike") || words.eat("~ ~ *"),
        Culprit::Symbol("<>") => starts_with("<>") || starts_with("!="),
        Culprit::Symbol("=") => (starts_with("=") && !["<", ">", "!"].contains(&previous)) || words.eat("in"),
        Culprit::Symbol(text) => starts_with(text),
        Culprit::Type(name) => {
            ["::", ":", "as"].contains(&&*previous.to_lowercase())
                && starts_with(name.split(' ').next().unwrap_or(name))
        }
        Culprit::Literal(text) => starts_with("'") && words.text().is_ok_and(|found| found == text),
        Culprit::End => false,
        Culprit::Column(wanted) | Culprit::Relation(wanted) | Culprit::Function(wanted) => {
            if previous == "." || previous.eq_ignore_ascii_case("as") || starts_with("'") {
                return false;
            }
            let mut parts = Vec::from_iter(words.text().ok());
            while words.eat(".") {
                parts.extend(words.text().ok());
            }
            let (written, is_call) = (parts.join("."), words.peek() == Some("("));
            match culprit {
                Culprit::Function(_) => is_call && parts.last().is_some_and(|name| name == wanted),
                Culprit::Relation(_) => written == wanted || (parts.len() == 2 && parts[0] == wanted),
                // A message may name the table of a column that was written without one.
                _ => !is_call && !parts.is_empty() && (written == wanted || wanted.ends_with(&format!(".{written}"))),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use silt_core::error::SqlState;

    use super::*;

    #[test]
    fn fuzz_position() {
        let examples = ["column \"a\" does not exist\nSELECT t.a, a", "operator does not exist: a = b\nSELECT 'é' = 1"];
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
            let input = String::from_utf8_lossy(input);
            let (message, statement) = input.split_once('\n').unwrap_or_default();
            let near = Near { line: 1, column: message.len() as u32, is_before: false };
            with_position(Error::invalid(SqlState::SYNTAX_ERROR, message).with_near(near), statement, 0);
        });
    }
}
