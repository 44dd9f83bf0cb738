//! The templates of `to_char`, `to_date` and `to_timestamp`. DataFusion takes strftime's, and would print
//! PostgreSQL's `YYYY` as it stands.

use silt_core::{Error, Result};

/// Each with strftime's spelling, and that after `FM`, which drops padding. Longer ones come first.
const FIELDS: [(&str, &str, &str); 22] = [
    ("YYYY", "%Y", "%-Y"),
    ("IYYY", "%G", "%-G"),
    ("HH24", "%H", "%-H"),
    ("HH12", "%I", "%-I"),
    ("DDD", "%j", "%-j"),
    ("YY", "%y", "%-y"),
    ("MM", "%m", "%-m"),
    ("DD", "%d", "%-d"),
    ("HH", "%I", "%-I"),
    ("MI", "%M", "%-M"),
    ("SS", "%S", "%-S"),
    ("MS", "%3f", "%3f"),
    ("US", "%6f", "%6f"),
    ("IW", "%V", "%-V"),
    ("ID", "%u", "%u"),
    ("Q", "%q", "%q"),
    // Names keep their case. Strftime cannot pad them.
    ("Month", "", "%B"),
    ("Mon", "%b", "%b"),
    ("Day", "", "%A"),
    ("Dy", "%a", "%a"),
    ("AM", "%p", "%p"),
    ("PM", "%p", "%p"),
];
const FIRST_NAME: usize = 16;

pub(super) fn to_strftime(template: &str) -> Result<String> {
    let unsupported = |rest: &str| Error::unsupported(format!("the template is not supported at \"{rest}\""));
    let (mut rest, mut format) = (template, String::new());
    while let Some(first) = rest.chars().next() {
        let literal;
        if let Some(quoted) = rest.strip_prefix('"') {
            (literal, rest) = quoted.split_once('"').unwrap_or((quoted, ""));
        } else if !first.is_ascii_alphabetic() || rest.starts_with("THH") {
            (literal, rest) = rest.split_at(first.len_utf8());
        } else {
            let (is_trimmed, field) = rest.strip_prefix("FM").map_or((false, rest), |field| (true, field));
            let begins = |index, name: &str| {
                let start = field.get(..name.len());
                start.is_some_and(|start| start == name || (index < FIRST_NAME && start.eq_ignore_ascii_case(name)))
            };
            let found = FIELDS.iter().enumerate().find(|(index, (name, ..))| begins(*index, name));
            let (_, &(name, padded, trimmed)) = found.ok_or_else(|| unsupported(rest))?;
            let spelling = Some(if is_trimmed { trimmed } else { padded }).filter(|spelling| !spelling.is_empty());
            format.push_str(spelling.ok_or_else(|| unsupported(rest))?);
            (literal, rest) = ("", &field[name.len()..]);
        }
        format.push_str(&literal.replace('%', "%%"));
    }
    Ok(format)
}
