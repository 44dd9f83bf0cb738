//! PostgreSQL's rules for where a token ends, where the parser's tokenizer has others.
//!
//! | written | the tokenizer makes | PostgreSQL, and so Silt |
//! |---|---|---|
//! | `x>-1` | the operator `>-` | `>`, and then a sign |
//! | `'a'`, a new line, `'b'` | a string and its alias | one string |
//! | `X'41'` | bytes | a bit string, which Silt refuses |
//! | `0b101` | zero and its alias | an error |

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

pub fn retokenize(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut result = Vec::with_capacity(tokens.len());
    for TokenWithSpan { token, span } in tokens {
        match &token {
            Token::CustomBinaryOperator(symbols) if let Some(parts) = without_signs(symbols) => {
                result.extend(parts.into_iter().map(|token| TokenWithSpan { token, span }));
            }
            Token::HexStringLiteral(_) | Token::SingleQuotedByteStringLiteral(_) => {
                let refusal = Error::unsupported("bit strings such as X'41' are not supported");
                return Err(refusal.with_hint(r"Write bytes as '\x41'::bytea."));
            }
            Token::Word(word) if has_radix(&result, &word.value) => {
                return Err(Error::invalid(
                    SqlState::SYNTAX_ERROR,
                    "syntax error: trailing junk after numeric literal",
                ));
            }
            _ => result.push(TokenWithSpan { token, span }),
        }
    }
    with_continued_strings(result)
}

/// Whether this word is the rest of a number such as `0b101`.
fn has_radix(before: &[TokenWithSpan], word: &str) -> bool {
    matches!(before.last().map(|last| &last.token), Some(Token::Number(digits, _)) if digits == "0")
        && matches!(word.as_bytes(), [b'b' | b'B' | b'o' | b'O' | b'X', ..])
        && !word.eq_ignore_ascii_case("or")
}

/// An operator ends in a sign only if it has a symbol that SQL's own operators lack. Otherwise each sign is a token.
fn without_signs(symbols: &str) -> Option<Vec<Token>> {
    if !symbols.ends_with(['+', '-'])
        || symbols.contains(|symbol| !"+-*/<>=".contains(symbol))
        || symbols.contains("--")
    {
        return None;
    }
    let (operator, signs) = symbols.split_at(symbols.trim_end_matches(['+', '-']).len());
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, operator).tokenize().ok()?;
    tokens.extend(signs.chars().map(|sign| if sign == '+' { Token::Plus } else { Token::Minus }));
    Some(tokens)
}

/// A string goes on in the next, if a line ends between them. The parser would take the second for an alias.
fn with_continued_strings(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    // Where the last token that is not blank is, and the line on which it ended.
    let mut last = None;
    for at in 0..tokens.len() {
        let (before, [next, ..]) = tokens.split_at_mut(at) else { break };
        let earlier = last.map(|(at, line): (usize, _)| (&mut before[at].token, line < next.span.start.line));
        match (earlier, &next.token) {
            (_, Token::Whitespace(_)) => {}
            (Some((Token::SingleQuotedString(text), true)), Token::SingleQuotedString(more)) => {
                text.push_str(more);
                next.token = Token::Whitespace(Whitespace::Space);
                last = last.map(|(at, _)| (at, next.span.end.line));
            }
            (Some((earlier, _)), Token::SingleQuotedString(_)) if is_string(earlier) => {
                return Err(Error::invalid(
                    SqlState::SYNTAX_ERROR,
                    "syntax error: one string follows another; join them with ||",
                ));
            }
            _ => last = Some((at, next.span.end.line)),
        }
    }
    Ok(tokens)
}

fn is_string(token: &Token) -> bool {
    use Token::*;
    matches!(
        token,
        SingleQuotedString(_)
            | EscapedStringLiteral(_)
            | UnicodeStringLiteral(_)
            | NationalStringLiteral(_)
            | HexStringLiteral(_)
            | SingleQuotedByteStringLiteral(_)
            | DollarQuotedString(_)
    )
}
