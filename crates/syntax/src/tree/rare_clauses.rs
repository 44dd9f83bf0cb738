//! Forms of a query that the parser lacks, found in its tokens.
//!
//! | written | read as |
//! |---|---|
//! | `((SELECT …) UNION …)` or `(VALUES …)`, as a value | a subquery |
//! | `FETCH FIRST 2 ROWS ONLY OFFSET 1` | `OFFSET 1 FETCH FIRST 2 ROWS ONLY` |
//! | `GROUPING SETS (a, GROUPING SETS (b, c))` | `GROUPING SETS (a, b, c)` |
//! | `ROLLUP ((a + b) * c)` | `ROLLUP (((a + b) * c))` |

use datafusion::sql::sqlparser::keywords::Keyword::{self, *};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Whitespace};
use itertools::Itertools;

/// The places of the tokens that are not blank.
fn solid(tokens: &[TokenWithSpan]) -> Vec<usize> {
    Vec::from_iter((0..tokens.len()).filter(|&at| !matches!(tokens[at].token, Token::Whitespace(_))))
}

fn is_any(token: &TokenWithSpan, keywords: &[Keyword]) -> bool {
    matches!(&token.token, Token::Word(word) if keywords.contains(&word.keyword))
}

/// The places, in order, of the parentheses around queries that the parser would take for expressions.
pub(super) fn hidden_subqueries(tokens: &[TokenWithSpan]) -> Vec<usize> {
    let solid = solid(tokens);
    let (mut open, mut found) = (Vec::new(), Vec::new());
    for (index, &at) in solid.iter().enumerate() {
        let ahead = |by: usize| solid.get(index + by).map(|&at| &tokens[at]);
        let precedes = |keywords: &[Keyword]| ahead(1).is_some_and(|next| is_any(next, keywords));
        match tokens[at].token {
            Token::LParen => {
                open.push(index);
                if precedes(&[VALUES]) && ahead(2).is_some_and(|it| it.token == Token::LParen) {
                    found.push(at);
                }
            }
            Token::RParen => {
                if let (Some(inner), Some(&outer)) = (open.pop(), open.last())
                    && inner == outer + 1
                    && precedes(&[UNION, INTERSECT, EXCEPT, ORDER, LIMIT, OFFSET, FETCH])
                {
                    found.push(solid[outer]);
                }
            }
            _ => {}
        }
    }
    found.sort_unstable();
    found
}

pub(super) fn respell(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    if !tokens.iter().any(|token| is_any(token, &[SETS, ROLLUP, CUBE, FETCH])) {
        return tokens;
    }
    flatten_grouping_sets(&mut tokens);
    put_offsets_first(&mut tokens);
    let parentheses = around_keys(&tokens);
    with_insertions(tokens, parentheses)
}

/// Puts each new token before the one that is at its place.
pub(super) fn with_insertions(tokens: Vec<TokenWithSpan>, insertions: Vec<(usize, Token)>) -> Vec<TokenWithSpan> {
    if insertions.is_empty() {
        return tokens;
    }
    let added = insertions.into_iter().map(|(at, token)| (at, TokenWithSpan::new(token, tokens[at].span)));
    let added = added.sorted_by_key(|(at, _)| *at);
    added.merge_by(tokens.into_iter().enumerate(), |a, b| a.0 <= b.0).map(|(_, token)| token).collect()
}

/// Among grouping sets, the parser takes whatever begins with a parenthesis for a list of keys. This returns the parentheses
/// that make such a list of a subquery, and of a key that goes on after its first part.
fn around_keys(tokens: &[TokenWithSpan]) -> Vec<(usize, Token)> {
    let solid = solid(tokens);
    // For each open bracket: whether it lists grouping sets, where its present member begins, and where its first part ends.
    let (mut open, mut insertions) = (Vec::<(bool, usize, Option<usize>)>::new(), Vec::new());
    for (index, &at) in solid.iter().enumerate() {
        let token = |index: usize| &tokens[solid[index]];
        if let (Token::Comma | Token::RParen, Some((true, start, first_end))) = (&tokens[at].token, open.last_mut()) {
            if token(*start).token == Token::LParen
                && (*first_end != Some(index - 1) || is_any(token(*start + 1), &[SELECT, WITH]))
            {
                insertions.extend([(solid[*start], Token::LParen), (at, Token::RParen)]);
            }
            (*start, *first_end) = (index + 1, None);
        }
        match tokens[at].token {
            Token::LParen | Token::LBracket => {
                let follows = |by: usize, words| index.checked_sub(by).is_some_and(|at| is_any(token(at), words));
                let begins_element = index > 1 && (follows(2, &[BY]) || token(index - 2).token == Token::Comma);
                let lists_sets =
                    follows(1, &[ROLLUP, CUBE]) && begins_element || follows(1, &[SETS]) && follows(2, &[GROUPING]);
                open.push((lists_sets, index + 1, None));
            }
            Token::RParen | Token::RBracket => {
                open.pop();
                if let Some((_, _, first_end)) = open.last_mut() {
                    first_end.get_or_insert(index);
                }
            }
            _ => {}
        }
    }
    insertions
}

fn flatten_grouping_sets(tokens: &mut [TokenWithSpan]) {
    let solid = solid(tokens);
    // For each open parenthesis: whether it lists grouping sets, and whether it is dropped.
    let (mut open, mut dropped) = (Vec::new(), Vec::new());
    for (index, &at) in solid.iter().enumerate() {
        if tokens[at].token == Token::LParen {
            let words = &solid[index.saturating_sub(2)..=index];
            let lists_sets =
                matches!(words, &[a, b, _] if is_any(&tokens[a], &[GROUPING]) && is_any(&tokens[b], &[SETS]));
            let is_nested = lists_sets && matches!(open.last(), Some((true, _)));
            open.push((lists_sets, is_nested));
            if is_nested {
                dropped.extend_from_slice(words);
            }
        } else if tokens[at].token == Token::RParen && matches!(open.pop(), Some((_, true))) {
            dropped.push(at);
        }
    }
    for at in dropped {
        tokens[at].token = Token::Whitespace(Whitespace::Space);
    }
}

/// The count must be one token, as a number or a parameter is. The offset runs to the end of its query.
fn put_offsets_first(tokens: &mut [TokenWithSpan]) {
    let solid = solid(tokens);
    for (index, &fetch) in solid.iter().enumerate() {
        let is_at =
            |by: usize, keywords: &[Keyword]| solid.get(index + by).is_some_and(|&at| is_any(&tokens[at], keywords));
        if !is_at(0, &[FETCH]) || !is_at(1, &[FIRST, NEXT]) {
            continue;
        }
        let Some(offset) = [4, 5].into_iter().find(|&by| is_at(by - 1, &[ONLY]) && is_at(by, &[OFFSET])) else {
            continue;
        };
        let mut depth = 0;
        let is_inside = |&(by, &at): &(usize, &usize)| {
            depth += i32::from(tokens[at].token == Token::LParen) - i32::from(tokens[at].token == Token::RParen);
            let starts_clause = by > 0 && is_any(&tokens[at], &[FOR, ON, RETURNING, WITH, FETCH]);
            depth > 0 || depth == 0 && !starts_clause && !matches!(tokens[at].token, Token::SemiColon | Token::EOF)
        };
        if let Some((_, &last)) = solid[index + offset..].iter().enumerate().take_while(is_inside).last() {
            tokens[fetch..=last].rotate_left(solid[index + offset] - fetch);
        }
    }
}
