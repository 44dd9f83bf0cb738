//! The node's budget for syntax trees.
//!
//! A tree is about a hundred times the size of its text, so a few hundred clients that each send a long `VALUES` list would
//! fill any node. Its blocks are small and nothing can interrupt the parser, so its size is estimated and reserved first.

use std::time::Duration;

use memchr::memmem;
use silt_core::access::RoleId;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::stall::waiting_for;
use silt_host::{ByteBudget, Reservation, RoleShares};
use silt_sql::Parameter;

/// What one token costs, in the list of tokens and in the tree together.
const TOKEN_BYTES: u64 = 200;
/// The text is copied for the parser, into the tokens, and into the tree.
const TEXT_COPIES: u64 = 3;
/// A tree no larger than this counts as part of its connection.
const FREE_BYTES: u64 = 64 << 10;
const MAX_WAIT: Duration = Duration::from_secs(30);

/// A write keeps its tree for as long as it runs, so each role has only a share.
pub struct ParseBudget(RoleShares);

/// Room for one statement's syntax tree, which is given back when this is dropped.
pub struct ParsePermit {
    _held: Option<Reservation>,
}

impl ParseBudget {
    pub fn new(limit_bytes: u64) -> Self {
        Self(RoleShares::new(ByteBudget::new(limit_bytes)))
    }

    pub async fn reserve(&self, role: RoleId, sql: &str, parameters: &[Parameter]) -> Result<ParsePermit> {
        let most_bytes = sql.len() as u64 * (TOKEN_BYTES + TEXT_COPIES);
        let bytes =
            if parameters.is_empty() && most_bytes <= FREE_BYTES { most_bytes } else { tree_bytes(sql, parameters) };
        if bytes <= FREE_BYTES {
            return Ok(ParsePermit { _held: None });
        }
        let budget = self.0.of(role);
        if bytes > budget.room_beside(0) {
            let message = "the statement is too long for this node's memory: divide it, or use COPY";
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
        }
        let acquired = waiting_for(|| "memory to parse in".to_owned(), budget.wait_for(bytes));
        match tokio::time::timeout(MAX_WAIT, acquired).await {
            Ok(held) => Ok(ParsePermit { _held: Some(held) }),
            Err(_) => Err(Error::over_budget("other long statements fill this node's memory; nothing was written")),
        }
    }
}

/// Estimates the memory that parsing takes. A word, a number or anything in quotes is one token, and so is any other character.
fn tree_bytes(sql: &str, parameters: &[Parameter]) -> u64 {
    let size_of = |parameter: &Parameter| parameter.bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
    let (mut tokens, mut parameters_bytes) = (0, 0);
    let (mut rest, mut last_byte, mut knows_quotes) = (sql.as_bytes(), b' ', true);
    while !rest.is_empty() {
        let enclosed = if knows_quotes { enclosed_bytes(rest, last_byte) } else { Some(0) };
        knows_quotes &= enclosed.is_some();
        let token_bytes = match enclosed {
            Some(bytes @ 1..) => bytes,
            _ => {
                1 + rest[1..]
                    .iter()
                    .take_while(|&&byte| is_in_word(byte) && (is_in_word(rest[0]) || rest[0] == b'$'))
                    .count()
            }
        };
        let (token, after) = rest.split_at(token_bytes);
        let number = token.strip_prefix(b"$").and_then(|digits| str::from_utf8(digits).ok()?.parse::<usize>().ok());
        parameters_bytes += number.and_then(|number| parameters.get(number.checked_sub(1)?)).map_or(0, size_of);
        tokens += 1;
        (rest, last_byte) = (after, token[token_bytes - 1]);
    }
    // One use of each parameter is paid for by its message.
    let repeated_bytes = parameters_bytes.saturating_sub(parameters.iter().map(size_of).sum());
    tokens * TOKEN_BYTES + sql.len() as u64 * TEXT_COPIES + repeated_bytes
}

fn is_in_word(byte: u8) -> bool {
    byte == b'_' || !byte.is_ascii() || byte.is_ascii_alphanumeric()
}

/// The length of the comment or the quoted token with which `sql` begins, or zero. It is `None` if the parser might see another
/// end to it, because of the byte before. Nothing after that can be known to be in quotes.
fn enclosed_bytes(sql: &[u8], last_byte: u8) -> Option<usize> {
    let through =
        |end: &[u8], from: usize| memmem::find(&sql[from..], end).map_or(sql.len(), |at| from + at + end.len());
    let is_attached = is_in_word(last_byte) || b"$&.".contains(&last_byte);
    Some(match sql {
        [b'-', b'-', ..] | [b'/', b'*', ..] if b"+-*/<>=~!@#%^&|`?".contains(&last_byte) => return None,
        [b'-', b'-', ..] => memchr::memchr2(b'\n', b'\r', sql).unwrap_or(sql.len()),
        [b'/', b'*', ..] => {
            let (mut at, mut depth) = (2, 1);
            while let Some(pair) = sql.get(at..at + 2).filter(|_| depth > 0) {
                let change = i64::from(pair == b"/*") - i64::from(pair == b"*/");
                (at, depth) = (at + if change == 0 { 1 } else { 2 }, depth + change);
            }
            at
        }
        [b'"', ..] => through(b"\"", 1),
        [b'e' | b'E', b'\'', ..] if !is_attached => {
            let mut at = 2;
            while at < sql.len() && (sql[at] != b'\'' || sql.get(at + 1) == Some(&b'\'')) {
                at += if matches!(sql[at], b'\\' | b'\'') { 2 } else { 1 };
            }
            sql.len().min(at + 1)
        }
        [b'\'', ..] => {
            let mut end = through(b"'", 1);
            while sql.get(end) == Some(&b'\'') {
                end = through(b"'", end + 1);
            }
            // After some prefixes, a backslash escapes a quote.
            Some(end).filter(|&end| !is_attached || memmem::find(&sql[..end], b"\\'").is_none())?
        }
        [b'$', after @ ..] => {
            let name = &after[..after.iter().take_while(|&&byte| is_in_word(byte)).count()];
            match after.get(name.len()) {
                Some(b'$') if is_attached || !name.is_ascii() || name.first().is_some_and(u8::is_ascii_digit) => {
                    return None;
                }
                Some(b'$') => through(&sql[..name.len() + 2], name.len() + 2),
                _ => 0,
            }
        }
        _ => 0,
    })
}

#[cfg(test)]
mod tests {
    use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
    use datafusion::sql::sqlparser::tokenizer::Tokenizer;
    use itertools::Itertools;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_tokens_wait_or_are_refused_but_one_long_string_fits() {
        let budget = ParseBudget::new(1 << 20);
        let values = |rows| format!("VALUES {}", "(1),".repeat(rows));
        let refusal = async |sql: &str| {
            budget.reserve(RoleId::ADMIN, sql, &[]).await.err().map(|error| format!("{:?}", error.sql_state()))
        };
        assert_eq!(refusal(&format!("SELECT '{}'", values(10_000))).await, None);
        assert_eq!(refusal(&values(10_000)).await.unwrap(), "54000");
        let _held = budget.reserve(RoleId::ADMIN, &values(1000), &[]).await.unwrap();
        assert_eq!(refusal(&values(1000)).await.unwrap(), "53000");
    }

    #[test]
    fn no_text_hides_its_tokens_from_the_estimate() {
        let pieces = ["'", "\"", "\\", "e", "x", "U&", "1", "$", "$a$", "--", "/*", "*/", "@", " ", "\n"];
        let list = ",1".repeat(20);
        for start in std::iter::repeat_n(pieces, 4).multi_cartesian_product() {
            for end in ["", "'", "\n'"] {
                let sql = format!("{}{end}{list}", start.concat());
                let parsed = Tokenizer::new(&PostgreSqlDialect {}, &sql).tokenize().map_or(0, |tokens| tokens.len());
                assert!(parsed < 40 || tree_bytes(&sql, &[]) >= 39 * TOKEN_BYTES, "{sql}");
            }
        }
    }
}
