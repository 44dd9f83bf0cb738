//! A number that is the same for statements which differ only in their values, their spacing, their comments and the case of their words.
//!
//! It is stored, so it must not change from one build to the next.

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use silt_core::KeyHash;

const VALUE: &str = "?";

/// A text that is cut short, or is no SQL, counts as far as it can be read.
pub(crate) fn fingerprint(sql: &str) -> i64 {
    KeyHash::of(shape(sql).join(" ").as_bytes()).0 as i64
}

fn shape(sql: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location_into_buf(&mut tokens).ok();
    let mut shape: Vec<String> = Vec::new();
    for token in tokens {
        let part = match token.token {
            Token::Whitespace(_) | Token::SemiColon => continue,
            Token::Word(word) if word.quote_style.is_some() => word.value,
            Token::Word(word) => word.value.to_lowercase(),
            Token::Number(..)
            | Token::Placeholder(_)
            | Token::SingleQuotedString(_)
            | Token::EscapedStringLiteral(_)
            | Token::UnicodeStringLiteral(_)
            | Token::DollarQuotedString(_)
            | Token::HexStringLiteral(_) => VALUE.to_owned(),
            symbol => symbol.to_string(),
        };
        let is_sign = |before: &str| !before.ends_with(|last: char| last.is_alphanumeric() || "?)]_".contains(last));
        if part == VALUE && matches!(&shape[..], [.., before, minus] if minus == "-" && is_sign(before)) {
            shape.pop();
        }
        shape.push(part);
        // A list counts as one of its items, and so does a list of lists.
        for (repeated, kept) in [(&["?", ",", "?"][..], 1), (&["(", "?", ")", ",", "(", "?", ")"], 3)] {
            if let Some(start) = shape.len().checked_sub(repeated.len()).filter(|&start| shape[start..] == *repeated) {
                shape.truncate(start + kept);
            }
        }
    }
    shape
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_values_spacing_comments_and_case_are_left_out() {
        let shown = |sql| shape(sql).join(" ");
        assert_eq!(
            shown("SELECT a - 1 /* tile */ FROM \"T\" WHERE b IN (1, -2, $3) AND c = 'x';"),
            "select a - ? from T where b in ( ? ) and c = ?"
        );
        assert_eq!(shown("INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'cut sh"), "insert into t values ( ? ) , ( ? ,");
        assert_ne!(fingerprint("SELECT a FROM t"), fingerprint("SELECT b FROM t"));
    }
}
