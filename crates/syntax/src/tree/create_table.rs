//! The forms of PostgreSQL's `CREATE TABLE` and `CREATE VIEW` that the parser lacks, respelled in tokens that it can read.
//!
//! | written | parsed as |
//! |---|---|
//! | `UNLOGGED`, `WITH DATA`, a materialized view's `WITH NO DATA` | nothing |
//! | `AS query WITH NO DATA` | `AS (query) LIMIT 0`, which [`has_no_data`] knows from one that was written |
//! | `AS TABLE t` | `AS SELECT * FROM t` |
//! | `(a, b) AS query` | columns of the type [`TYPE_FROM_QUERY`] |
//! | `(a INT ARRAY)` | `(a INT[])` |
//! | `(LIKE s.t INCLUDING ALL)` | a column named [`LIKE_CLAUSE`], of the type `s.t(including, all)` |
//! | `WITH (security_barrier)` | `WITH (security_barrier = true)`, and so for `security_invoker` |

use datafusion::sql::sqlparser::ast::{Expr, LimitClause, Query};
use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan};
use itertools::Itertools;

/// No statement can spell either of these, because its text has no zero byte.
pub const TYPE_FROM_QUERY: &str = "\0from the query";
pub const LIKE_CLAUSE: &str = "\0like";

/// Whether the query of a `CREATE TABLE` came before `WITH NO DATA`. Its limit then has no place in the text.
pub fn has_no_data(query: &Query) -> bool {
    matches!(&query.limit_clause, Some(LimitClause::LimitOffset { limit: Some(Expr::Value(count)), .. }) if count.span == Span::empty())
}

pub(super) fn respell(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let is_solid = |token: &TokenWithSpan| !matches!(token.token, Token::Whitespace(_));
    let head = || tokens.iter().filter(|token| is_solid(token)).take(4);
    if !head().next().is_some_and(|first| is(first, "create")) {
        return tokens;
    }
    if head().nth(1).is_some_and(|second| is(second, "materialized")) {
        tokens.retain(is_solid);
        tokens.pop_if(|last| last.token == Token::SemiColon);
        // Such a view always has its rows. `pg_dump` says `WITH NO DATA`, and refreshes it later.
        if let [.., with, no, data] = &tokens[..]
            && is(with, "with")
            && is(no, "no")
            && is(data, "data")
        {
            tokens.truncate(tokens.len() - 3);
        }
        respell_query(&mut tokens);
        return with_option_values(tokens);
    }
    let Some(table_at) = head().position(|token| is(token, "table")) else { return with_option_values(tokens) };
    tokens.retain(is_solid);
    tokens.pop_if(|last| last.token == Token::SemiColon);
    if is(&tokens[table_at - 1], "unlogged") {
        tokens.remove(table_at - 1);
    }
    respell_query(&mut tokens);
    let open = tokens.iter().position(|token| token.token == Token::LParen || is(token, "as") || is(token, "with"));
    let Some(open) = open.filter(|&at| tokens[at].token == Token::LParen) else { return tokens };
    let list = tokens.split_off(open + 1);
    let mut item_start = 0;
    for at in outermost(&list).filter(|&at| matches!(list[at].token, Token::Comma | Token::RParen)) {
        tokens.extend(respell_item(&list[item_start..at]));
        tokens.push(list[at].clone());
        item_start = at + 1;
        if list[at].token == Token::RParen {
            break;
        }
    }
    tokens.extend_from_slice(&list[item_start..]);
    tokens
}

fn with_option_values(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let solid = tokens.iter().enumerate().filter(|(_, token)| !matches!(token.token, Token::Whitespace(_)));
    let options = solid.take_while(|(_, token)| !is(token, "as")).skip_while(|(_, token)| !is(token, "with"));
    let bare = options.tuple_windows().filter(|((_, before), (_, name), (_, next))| {
        matches!((&before.token, &next.token), (Token::LParen | Token::Comma, Token::RParen | Token::Comma))
            && (is(name, "security_barrier") || is(name, "security_invoker"))
    });
    for end in bare.map(|(.., (end, _))| end).collect_vec().into_iter().rev() {
        tokens.splice(end..end, [Token::Eq, Token::make_keyword("true")].map(TokenWithSpan::wrap));
    }
    tokens
}

fn is(token: &TokenWithSpan, keyword: &str) -> bool {
    matches!(&token.token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(keyword))
}

fn quoted(name: &str) -> TokenWithSpan {
    TokenWithSpan::wrap(Token::make_word(name, Some('"')))
}

/// The places of the tokens that are inside no brackets. A closing bracket that matches none is one of them.
fn outermost(tokens: &[TokenWithSpan]) -> impl Iterator<Item = usize> {
    let mut depth = 0_usize;
    (0..tokens.len()).filter(move |&at| {
        let is_outermost = depth == 0;
        match tokens[at].token {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
            _ => {}
        }
        is_outermost
    })
}

fn respell_query(tokens: &mut Vec<TokenWithSpan>) {
    let Some(as_at) = outermost(tokens).find(|&at| is(&tokens[at], "as")) else { return };
    match &tokens[as_at + 1..] {
        [.., with, data] if is(with, "with") && is(data, "data") => tokens.truncate(tokens.len() - 2),
        [.., with, no, data] if is(with, "with") && is(no, "no") && is(data, "data") => {
            tokens.truncate(tokens.len() - 3);
            tokens.insert(as_at + 1, TokenWithSpan::wrap(Token::LParen));
            let limit = [Token::RParen, Token::make_keyword("LIMIT"), Token::Number("0".to_owned(), false)];
            tokens.extend(limit.map(TokenWithSpan::wrap));
        }
        _ => {}
    }
}

/// Respells one item of the list of columns and constraints.
fn respell_item(item: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    match item {
        [name] if matches!(name.token, Token::Word(_)) => vec![name.clone(), quoted(TYPE_FROM_QUERY)],
        [like, rest @ ..] if is(like, "like") => {
            let options_at = rest.iter().position(|token| is(token, "including") || is(token, "excluding"));
            let (source, options) = rest.split_at(options_at.unwrap_or(rest.len()));
            // The quotes keep a table called `date` from being read as a type.
            let source = source.iter().map(|token| match &token.token {
                Token::Word(word) if word.quote_style.is_none() => quoted(&word.value.to_ascii_lowercase()),
                _ => token.clone(),
            });
            let mut respelled = Vec::from_iter([quoted(LIKE_CLAUSE)].into_iter().chain(source));
            if !options.is_empty() {
                respelled.push(TokenWithSpan::wrap(Token::LParen));
                respelled.extend_from_slice(options);
                respelled.push(TokenWithSpan::wrap(Token::RParen));
            }
            respelled
        }
        _ => with_brackets_for_array(item),
    }
}

/// The word can end a column's type only after its name and the type of its elements, and before its default.
fn with_brackets_for_array(item: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut respelled = item.to_vec();
    let mut before_default = outermost(item).skip(1).take_while(|&at| !is(&item[at], "default"));
    if let Some(at) = before_default.find(|&at| at > 1 && is(&item[at], "array")) {
        respelled.remove(at);
        if respelled.get(at).is_none_or(|next| next.token != Token::LBracket) {
            respelled.splice(at..at, [Token::LBracket, Token::RBracket].map(TokenWithSpan::wrap));
        }
    }
    respelled
}

#[cfg(test)]
mod tests {
    use super::super::parse::parse;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "nothing is printed")]
    fn fuzz_create_table() {
        let examples = [
            "CREATE UNLOGGED TABLE t (a, \"b\") WITH (tablets = 2) AS SELECT 1, 2 WITH NO DATA;",
            "CREATE TEMP TABLE t (a INT[] DEFAULT ARRAY[1, 2], LIKE s.date INCLUDING ALL EXCLUDING INDEXES) ON COMMIT DROP",
        ];
        examples.iter().for_each(|example| drop(parse(example).unwrap()));
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| drop(parse(&String::from_utf8_lossy(input))));
    }
}
