//! Just enough of SQL's lexical rules to find where statements end, and to read the simple ones. It allocates nothing.

use std::borrow::Cow;

use silt_core::error::SqlState;
use silt_core::{Error, Result};

/// The statements of a string, without their semicolons. Empty ones are left out.
pub(super) fn split(sql: &str) -> impl Iterator<Item = &str> {
    let mut words = StatementWords::new(sql);
    std::iter::from_fn(move || {
        while words.eat(";") {}
        let statement = Some(words.rest()).filter(|rest| !rest.is_empty())?;
        // The usual case, which spares reading a long `INSERT`.
        let whole = statement.trim_end_matches(|last: char| last == ';' || last.is_ascii_whitespace());
        if memchr::memchr(b';', whole.as_bytes()).is_none() {
            words = StatementWords::new("");
            return Some(whole);
        }
        while words.peek().is_some_and(|word| word != ";") {
            words.next();
        }
        Some(&statement[..statement.len() - words.rest().len()])
    })
}

/// Yields each word, number, quoted thing or symbol as it is written. A quote that never ends takes the rest.
#[derive(Clone)]
pub(super) struct StatementWords<'a> {
    /// Starts at a word, never at a space or a comment.
    rest: &'a str,
    word_bytes: usize,
}

impl<'a> StatementWords<'a> {
    pub fn new(sql: &'a str) -> Self {
        let rest = skip_blanks(sql);
        Self { rest, word_bytes: word_bytes(rest) }
    }

    pub fn rest(&self) -> &'a str {
        self.rest
    }

    pub fn peek(&self) -> Option<&'a str> {
        Some(&self.rest[..self.word_bytes]).filter(|word| !word.is_empty())
    }

    /// Moves past these keywords or symbols, which spaces separate, if they all come next.
    pub fn eat(&mut self, phrase: &str) -> bool {
        let mut ahead = self.clone();
        for wanted in phrase.split(' ') {
            if !ahead.peek().is_some_and(|word| word.eq_ignore_ascii_case(wanted)) {
                return false;
            }
            ahead.next();
        }
        *self = ahead;
        true
    }

    pub fn eat_any(&mut self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| self.eat(phrase))
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn unexpected(&self) -> Error {
        let place = self.peek().map_or("end of input".to_owned(), |word| format!("or near \"{word}\""));
        Error::invalid(SqlState::SYNTAX_ERROR, format!("syntax error at {place}"))
    }

    /// As [`Self::text`], but it also reads a string in dollar quotes, and one with simple escapes such as `E'a\\b'`.
    pub fn value_text(&mut self) -> Result<Cow<'a, str>> {
        let word = self.peek().unwrap_or_default();
        let text = match *word.as_bytes() {
            [b'$', ref rest @ ..] if let Some(tag_bytes) = dollar_tag_bytes(rest) => {
                let (tag, rest) = word.split_at(tag_bytes);
                rest.strip_suffix(tag).map(Cow::from)
            }
            [b'e' | b'E', b'\'', ..] => unescaped(&word[2..]).map(Cow::from),
            _ => return self.text(),
        };
        let text = text.ok_or_else(|| self.unexpected())?;
        self.next();
        Ok(text)
    }

    /// A word in lower case, a number, or what is inside quotes.
    pub fn text(&mut self) -> Result<Cow<'a, str>> {
        let word = self.peek().ok_or_else(|| self.unexpected())?;
        let inside = |quote: &str| word.strip_prefix(quote)?.strip_suffix(quote);
        let text = match (inside("'"), inside("\"")) {
            (Some(text), _) if text.contains('\'') => text.replace("''", "'").into(),
            (_, Some(text)) if text.contains('"') => text.replace("\"\"", "\"").into(),
            (Some(text), _) | (_, Some(text)) => text.into(),
            _ if word.starts_with('$') || !word.bytes().all(is_word_byte) => return Err(self.unexpected()),
            _ if word.bytes().any(|byte| byte.is_ascii_uppercase()) => word.to_ascii_lowercase().into(),
            _ => word.into(),
        };
        self.next();
        Ok(text)
    }

    /// Moves past the first of these keywords that is outside parentheses, and returns it.
    pub fn find_outermost(&mut self, keywords: &[&'static str]) -> Option<&'static str> {
        let mut depth = 0_i64;
        self.find_map(|word| {
            depth += i64::from(word == "(") - i64::from(word == ")");
            keywords.iter().copied().find(|keyword| depth == 0 && keyword.eq_ignore_ascii_case(word))
        })
    }
}

impl<'a> Iterator for StatementWords<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let word = self.peek()?;
        *self = Self::new(&self.rest[word.len()..]);
        Some(word)
    }
}

/// The value of what follows `E'`, unless it has no end, or spells a character by its number.
fn unescaped(rest: &str) -> Option<String> {
    let (mut text, mut letters) = (String::new(), rest.chars());
    loop {
        let letter = match letters.next()? {
            '\'' if letters.next().is_none() => return Some(text),
            '\\' => match letters.next()? {
                'b' => '\u{8}',
                'f' => '\u{c}',
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                'x' | 'u' | 'U' | '0'..='7' => return None,
                other => other,
            },
            other => other,
        };
        text.push(letter);
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

fn skip_blanks(mut sql: &str) -> &str {
    loop {
        sql = sql.trim_ascii_start();
        match sql.as_bytes() {
            [b'-', b'-', ..] => sql = sql.split_once(['\n', '\r']).map_or("", |(_, rest)| rest),
            [b'/', b'*', ..] if let Some(bytes) = comment_bytes(sql.as_bytes()) => sql = &sql[bytes..],
            _ => return sql,
        }
    }
}

/// Comments nest.
fn comment_bytes(sql: &[u8]) -> Option<usize> {
    let mut at = 2;
    let mut depth = 1;
    while depth > 0 {
        (at, depth) = match sql.get(at..at + 2)? {
            b"/*" => (at + 2, depth + 1),
            b"*/" => (at + 2, depth - 1),
            _ => (at + 1, depth),
        };
    }
    Some(at)
}

fn word_bytes(sql: &str) -> usize {
    let bytes = sql.as_bytes();
    match *bytes {
        [] => 0,
        [quote @ (b'\'' | b'"'), ..] => quoted_bytes(bytes, 1, quote, quote),
        [b'e' | b'E', b'\'', ..] => quoted_bytes(bytes, 2, b'\'', b'\\'),
        [b'/', b'*', ..] => bytes.len(),
        [b'$', ref rest @ ..] if let Some(tag) = dollar_tag_bytes(rest) => {
            let (tag, rest) = sql.split_at(tag);
            rest.find(tag).map_or(sql.len(), |end| end + 2 * tag.len())
        }
        _ => bytes.iter().take_while(|&&byte| is_word_byte(byte)).count().max(1),
    }
}

/// The length of `$$` or `$name$`, given what follows its first dollar.
fn dollar_tag_bytes(rest: &[u8]) -> Option<usize> {
    let name = rest.iter().take_while(|&&byte| is_word_byte(byte) && byte != b'$').count();
    (rest.get(name) == Some(&b'$') && !rest[0].is_ascii_digit()).then_some(name + 2)
}

fn quoted_bytes(sql: &[u8], mut at: usize, quote: u8, escape: u8) -> usize {
    while let Some(found) = sql.get(at..).and_then(|rest| memchr::memchr2(quote, escape, rest)) {
        at += found;
        if sql[at] == quote && sql.get(at + 1) != Some(&quote) {
            return at + 1;
        }
        at += 2;
    }
    sql.len()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn only_a_bare_semicolon_ends_a_statement() {
        let sql = r#"a ';''' ; ; b ";" -- ;
            ; c /* ; /* ; */ ; */ E'\';' $x$;$$;$x$ $1; d a$b$c; -- the end"#;
        let firsts: Vec<_> = split(sql).map(|statement| &statement[..1]).collect();
        assert_eq!(firsts, ["a", "b", "c", "d"]);
        assert_eq!(split(" select 1 ;\n").collect::<Vec<_>>(), ["select 1"]);
        assert_eq!(split(" ; /* nothing */ ").count(), 0);
    }

    proptest! {
        #[test]
        fn no_text_causes_a_panic(sql in r#"[-;'"$eé1/*\\ \n]{0,24}"#) {
            for statement in split(&sql) {
                StatementWords::new(statement).text().ok();
            }
        }
    }
}
