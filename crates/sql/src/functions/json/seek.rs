//! Finds one member of an object without building anything, since that is most of what queries do with JSON.
//!
//! The text is known to be valid, so this only has to tell strings and brackets apart.

/// The text of the last member with this name. The outer `None` means that the object needs a real parser, because some name has an escape.
pub(super) fn member<'a>(json: &'a str, name: &str) -> Option<Option<&'a str>> {
    let bytes = json.as_bytes();
    let mut at = skip_spaces(bytes, 0);
    if *bytes.get(at)? != b'{' {
        return Some(None);
    }
    let mut found = None;
    loop {
        at = skip_spaces(bytes, at + 1);
        if *bytes.get(at)? != b'"' {
            return (bytes[at] == b'}').then_some(found);
        }
        let name_end = quote_or_escape(bytes, at + 1).filter(|&end| bytes[end] == b'"')?;
        let is_wanted = bytes[at + 1..name_end] == *name.as_bytes();
        let start = skip_spaces(bytes, skip_spaces(bytes, name_end + 1) + 1);
        let end = end_of_value(bytes, start)?;
        if is_wanted {
            found = Some(json.get(start..end)?);
        }
        at = skip_spaces(bytes, end);
        if *bytes.get(at)? == b'}' {
            return Some(found);
        }
    }
}

fn skip_spaces(bytes: &[u8], mut at: usize) -> usize {
    while bytes.get(at).is_some_and(u8::is_ascii_whitespace) {
        at += 1;
    }
    at
}

/// Most strings are too short to be worth a call of `memchr`, so this tests eight bytes at a time in place.
fn quote_or_escape(bytes: &[u8], mut at: usize) -> Option<usize> {
    const ONES: u64 = u64::MAX / 0xff;
    while let Some(word) = bytes.get(at..)?.first_chunk() {
        let zeros = |word: u64| word.wrapping_sub(ONES) & !word & (ONES << 7);
        let equal = |byte: u8| zeros(u64::from_le_bytes(*word) ^ (ONES * u64::from(byte)));
        match equal(b'"') | equal(b'\\') {
            0 => at += 8,
            found => return Some(at + found.trailing_zeros() as usize / 8),
        }
    }
    bytes[at..].iter().position(|byte| matches!(byte, b'"' | b'\\')).map(|offset| at + offset)
}

/// `at` is its opening quote.
fn end_of_string(bytes: &[u8], mut at: usize) -> Option<usize> {
    loop {
        at = quote_or_escape(bytes, at + 1)? + 1;
        if bytes[at - 1] == b'"' {
            return Some(at);
        }
    }
}

fn end_of_value(bytes: &[u8], mut at: usize) -> Option<usize> {
    let mut depth = 0_usize;
    loop {
        match *bytes.get(at)? {
            b'"' => at = end_of_string(bytes, at)?,
            b'{' | b'[' => (at, depth) = (at + 1, depth + 1),
            b'}' | b']' => (at, depth) = (at + 1, depth.checked_sub(1)?),
            _ if depth > 0 => at += 1,
            _ => {
                let ends_scalar = |byte: &u8| matches!(byte, b',' | b'}') || byte.is_ascii_whitespace();
                return bytes[at..].iter().position(ends_scalar).map(|length| at + length);
            }
        }
        if depth == 0 {
            return Some(at);
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::prelude::*;

    use super::super::document::Level;

    const NAMES: [&str; 5] = ["a", "", "é a name of some length", r#"a\""#, r"\u0061"];

    fn object(value: impl Strategy<Value = String>) -> impl Strategy<Value = String> {
        let member = (prop::sample::select(&NAMES[..]), "[ \n]{0,2}", value);
        prop::collection::vec(member, 0..4).prop_map(|members| {
            let members = members.iter().map(|(name, gap, value)| format!("{gap}\"{name}\"{gap}:{gap}{value}{gap}"));
            format!("{{{}}}", members.format(","))
        })
    }

    fn value() -> impl Strategy<Value = String> {
        let scalar = r#"null|true|-1\.5e3|0|"(\\"|\\\\|[a{}\[\],: é]){0,20}""#;
        scalar.prop_recursive(3, 20, 4, |inner| {
            let array = prop::collection::vec(inner.clone(), 0..3).prop_map(|items| format!("[{}]", items.join(" , ")));
            prop_oneof![array, object(inner)]
        })
    }

    proptest! {
        #[test]
        fn it_finds_what_a_parser_finds(json in prop_oneof![object(value()), value()], name in 0..3_usize) {
            let name = NAMES[name];
            let parsed = if let Level::Object(members) = Level::read(&json).unwrap() { members.get(name).copied() } else { None };
            match super::member(&json, name) {
                Some(found) => prop_assert_eq!(found, parsed),
                None => prop_assert!(json.contains('\\')),
            }
        }
    }
}
