//! Goes through an object's members without parsing them, for the operators that want only one.
//!
//! The text is known to be valid JSON, so a value's end is found by its quotes and brackets alone. Nothing is allocated.

use silt_core::Result;

use super::document::unreadable;

/// The values of the members that have this name, in order. Anything but an object has none.
pub(super) fn members_named<'a>(json: &'a str, name: &str) -> impl Iterator<Item = Result<&'a str>> {
    let mut rest = json.trim_ascii_start().strip_prefix('{').unwrap_or_default();
    std::iter::from_fn(move || {
        loop {
            let bytes = rest.as_bytes();
            let name_start = bytes.iter().position(|&byte| byte == b'"')?;
            let (name_end, has_escape) = end_of_string(bytes, name_start)?;
            let value_start = name_end + bytes[name_end..].iter().position(|&byte| byte != b':' && byte > b' ')?;
            let value_end = end_of_value(bytes, value_start)?;
            let is_named = match &bytes[name_start..name_end] {
                quoted if has_escape => serde_json::from_slice::<String>(quoted).map(|unescaped| unescaped == name),
                quoted => Ok(&quoted[1..quoted.len() - 1] == name.as_bytes()),
            };
            let value = rest.get(value_start..value_end)?;
            rest = &rest[value_end..];
            match is_named {
                Ok(false) => {}
                Ok(true) => return Some(Ok(value)),
                Err(error) => return Some(Err(unreadable(error))),
            }
        }
    })
}

/// The place after the string whose quote is at `start`, and whether it has a backslash.
#[inline]
fn end_of_string(bytes: &[u8], start: usize) -> Option<(usize, bool)> {
    let (mut at, mut has_escape) = (start + 1, false);
    loop {
        at += quote_or_backslash(bytes.get(at..)?)?;
        if bytes[at] == b'"' {
            return Some((at + 1, has_escape));
        }
        has_escape = true;
        at += 2;
    }
}

/// Most names and values end within eight bytes, which are searched at once and without a call.
#[inline]
fn quote_or_backslash(bytes: &[u8]) -> Option<usize> {
    const ONES: u64 = u64::MAX / 255;
    let word = bytes.first_chunk().map_or(0, |&word| u64::from_le_bytes(word));
    let zeros = |word: u64| word.wrapping_sub(ONES) & !word & (ONES << 7);
    match zeros(word ^ (ONES * u64::from(b'"'))) | zeros(word ^ (ONES * u64::from(b'\\'))) {
        0 => memchr::memchr2(b'"', b'\\', bytes),
        found => Some(found.trailing_zeros() as usize / 8),
    }
}

#[inline]
fn end_of_value(bytes: &[u8], start: usize) -> Option<usize> {
    if !matches!(bytes[start], b'"' | b'{' | b'[') {
        return Some(start + bytes[start..].iter().position(|&byte| matches!(byte, b',' | b'}' | ..=b' '))?);
    }
    let (mut at, mut depth) = (start, 0_usize);
    loop {
        match bytes.get(at)? {
            b'"' => at = end_of_string(bytes, at)?.0 - 1,
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        at += 1;
        if depth == 0 {
            return Some(at);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::Value;

    use super::*;

    const TEXT: &str = r#"[a"\\{}\[\],: é\n]{0,11}"#;

    fn values() -> impl Strategy<Value = Value> {
        let scalars = prop_oneof![Just(Value::Null), any::<i32>().prop_map(Value::from), TEXT.prop_map(Value::from)];
        scalars.prop_recursive(3, 20, 4, |inner| {
            let objects = prop::collection::vec((TEXT, inner.clone()), 0..4).prop_map(Value::from_iter);
            prop_oneof![prop::collection::vec(inner, 0..4).prop_map(Value::from), objects]
        })
    }

    proptest! {
        #[test]
        fn it_finds_the_members_that_a_parser_does(value in values(), other in TEXT) {
            for json in [value.to_string(), format!(" {value:#}\n")] {
                for name in value.as_object().into_iter().flat_map(|object| object.keys()).chain([&other]) {
                    let found = members_named(&json, name).map(|it| serde_json::from_str::<Value>(it.unwrap()).unwrap());
                    prop_assert_eq!(Vec::from_iter(found), Vec::from_iter(value.get(name).cloned()));
                }
            }
        }

        #[test]
        fn text_that_is_not_json_gives_only_parts_of_itself(text in r#"\{[a"\\{}\[\],: é]{0,24}"#) {
            prop_assert!(members_named(&text, "a").flatten().all(|member| text.contains(member)));
        }
    }
}
