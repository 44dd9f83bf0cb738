//! The tokens of a statement that the general SQL parser does not read. Such a statement may hold a password anywhere, even where it is a mistake, so an
//! error gives a position and never quotes the text.

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, Result};
use silt_txn::values::syntax;

const MAX_TEXT_BYTES: usize = 64 << 10;

pub(super) struct Tokens {
    tokens: Vec<TokenWithSpan>,
    next: usize,
    text: String,
}

impl Tokens {
    pub fn of(sql: &str) -> Result<Self> {
        if sql.len() > MAX_TEXT_BYTES {
            return Err(Error::invalid(
                SqlState::LIMIT_EXCEEDED,
                "a statement of this kind can be at most 64 KiB long",
            ));
        }
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location();
        let mut tokens = tokens.map_err(|error| error_at(error.location, "a quote or comment is malformed"))?;
        tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
        tokens.pop_if(|last| last.token == Token::SemiColon);
        Ok(Self { tokens, next: 0, text: sql.to_owned() })
    }

    pub fn is_at_end(&self) -> bool {
        self.next == self.tokens.len()
    }

    /// Moves past these keywords or symbols, which spaces separate, if they all come next.
    pub fn eat(&mut self, phrase: &str) -> bool {
        let mut ahead = self.tokens[self.next..].iter();
        let comes_next = phrase.split(' ').all(|wanted| match ahead.next().map(|token| &token.token) {
            Some(Token::Word(word)) => word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted),
            Some(symbol) => symbol.to_string() == wanted,
            None => false,
        });
        if comes_next {
            self.next += phrase.split(' ').count();
        }
        comes_next
    }

    pub fn eat_any(&mut self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| self.eat(phrase))
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.expected(&phrase.to_uppercase())) }
    }

    /// Fails with `0A000` if one of these phrases comes next.
    pub fn refuse(&mut self, phrases: &[&str]) -> Result<()> {
        let found = phrases.iter().find(|phrase| self.eat(phrase));
        found.map_or(Ok(()), |phrase| Err(syntax::unsupported(phrase.to_uppercase())))
    }

    /// Whether this keyword is anywhere in the rest of the statement.
    pub fn has_ahead(&self, keyword: &str) -> bool {
        self.tokens[self.next..].iter().any(|token| {
            matches!(&token.token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(keyword))
        })
    }

    /// Moves past the next token if `read` makes something of it.
    pub fn take<T>(&mut self, what: &str, read: impl FnOnce(&Token) -> Option<T>) -> Result<T> {
        let value =
            self.tokens.get(self.next).and_then(|token| read(&token.token)).ok_or_else(|| self.expected(what))?;
        self.next += 1;
        Ok(value)
    }

    pub fn name(&mut self) -> Result<String> {
        self.take("a name", |token| match token {
            Token::Word(word) if word.value.contains('\0') => None,
            Token::Word(word) if word.quote_style.is_some() => Some(word.value.clone()),
            Token::Word(word) => Some(word.value.to_ascii_lowercase()),
            _ => None,
        })
    }

    /// Names with dots between them.
    pub fn path(&mut self) -> Result<Vec<String>> {
        let mut path = vec![self.name()?];
        while self.eat(".") {
            path.push(self.name()?);
        }
        Ok(path)
    }

    pub fn relation(&mut self) -> Result<WrittenName> {
        WrittenName::from_parts(&self.path()?)
    }

    /// A relation, and one of its columns.
    pub fn column(&mut self) -> Result<(WrittenName, String)> {
        let mut path = self.path()?;
        let column = path.pop().filter(|_| !path.is_empty()).ok_or_else(|| self.expected("a table's column"))?;
        Ok((WrittenName::from_parts(&path)?, column))
    }

    /// Returns `None` for `CURRENT_USER`.
    pub fn role(&mut self) -> Result<Option<String>> {
        self.refuse(&["session_user"])?;
        if self.eat_any(&["current_user", "current_role"]) { Ok(None) } else { self.name().map(Some) }
    }

    pub fn string(&mut self) -> Result<String> {
        self.take("a string", |token| match token {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::UnicodeStringLiteral(text) => {
                Some(text.clone())
            }
            Token::DollarQuotedString(text) => Some(text.value.clone()),
            _ => None,
        })
    }

    pub fn number<T: std::str::FromStr>(&mut self) -> Result<T> {
        self.take("a number", |token| if let Token::Number(digits, _) = token { digits.parse().ok() } else { None })
    }

    /// Moves on only if `read` succeeds.
    pub fn attempt<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Option<T> {
        let start = self.next;
        read(self).inspect_err(|_| self.next = start).ok()
    }

    /// The rest of the statement, as it was written.
    pub fn rest(&mut self) -> String {
        self.text_until(self.tokens.len())
    }

    /// Moves past a pair of parentheses, and returns what is between them, as it was written.
    pub fn in_parentheses(&mut self) -> Result<String> {
        self.expect("(")?;
        let mut depth = 1;
        let length = self.tokens[self.next..].iter().position(|token| {
            depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
            depth == 0
        });
        let text = self.text_until(length.map_or(self.tokens.len(), |length| self.next + length));
        self.expect(")").map(|()| text)
    }

    fn text_until(&mut self, end: usize) -> String {
        let rest = &self.tokens[std::mem::replace(&mut self.next, end)..end];
        let Some((first, last)) = rest.first().zip(rest.last()) else { return String::new() };
        let mut at = Location::new(1, 1);
        let is_within = |character: &char| {
            let next =
                if *character == '\n' { Location::new(at.line + 1, 1) } else { Location::new(at.line, at.column + 1) };
            (first.span.start..last.span.end).contains(&std::mem::replace(&mut at, next))
        };
        self.text.chars().filter(is_within).collect()
    }

    /// One or more items, with commas between them.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn expected(&self, what: &str) -> Error {
        match self.tokens.get(self.next) {
            Some(token) => error_at(token.span.start, &format!("expected {what}")),
            None => syntax::syntax_error(format!("syntax error at end of input: expected {what}")),
        }
    }
}

fn error_at(at: Location, why: &str) -> Error {
    syntax::syntax_error(format!("syntax error at line {}, column {}: {why}", at.line, at.column))
}
