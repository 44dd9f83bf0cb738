//! Parsing, with a bound on the depth of the tree.
//!
//! The parser limits its own recursion, but builds `1 + 1 + 1 + …` in a loop. Copying or dropping such a tree
//! recurses, and a stack overflow would end the process. So the depth is bounded first, from the tokens.
//!
//! The tokens cannot tell whether a `WHEN` ends a chain of operators. The chain may go on after `END`, or the word may be a
//! name. If that could matter, the [`Grammar`] measures each tree as it grows.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Query, SetExpr, Statement, VisitorMut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};
use itertools::Itertools;
use silt_core::access::before_password;
use silt_core::error::{Near, SqlState};
use silt_core::{Error, Result};
use silt_sql::walk::walk_mut;

use super::enclosed_wildcards::{WildcardOpener, has_star_before_parenthesis, with_cast_wildcards_closed};
use super::grammar::{Grammar, Origin, null_test};
use super::{create_table, rare_clauses, writes};

/// The most operators that may lie on one path from the root of the tree.
const MAX_DEPTH: usize = 2_000;
/// The most parentheses and subqueries that may be nested inside each other.
const MAX_NESTING: usize = 200;
/// A tree takes about a hundred times the memory of its text.
const MAX_TEXT_BYTES: usize = 16 << 20;

/// Parses one statement.
pub fn parse(sql: &str) -> Result<Statement> {
    tokens(sql).and_then(parse_tokens).map_err(|error| match before_password(sql) {
        Some(_) if error.sql_state() == SqlState::SYNTAX_ERROR => {
            syntax_error("the details are left out, because the statement may hold a password")
        }
        _ => error,
    })
}

/// Parses the text of a view or a default, which an earlier version may have printed.
pub fn parse_stored(sql: &str) -> Result<Statement> {
    let tokens = tokenize(sql)?;
    check_depth(&tokens, true)?;
    parse_from(Origin::Catalog, tokens)
}

/// Parses one statement from tokens. They must have come from [`tokens`], which bounds the depth of the tree.
pub fn parse_tokens(tokens: Vec<TokenWithSpan>) -> Result<Statement> {
    parse_from(Origin::Client, tokens)
}

fn parse_from(origin: Origin, tokens: Vec<TokenWithSpan>) -> Result<Statement> {
    let tokens = without_only(with_plain_quantified_operators(with_tables_as_selects(with_names_after_dots(tokens))));
    let tokens = with_joins_in_parentheses(with_top_as_a_name(with_cast_wildcards_closed(tokens)));
    let mut tokens = create_table::respell(with_stars_as_fields(without_casts_of_offsets(with_plain_trims(tokens))));
    if writes::has_exclusion(&tokens) {
        return Err(Error::unsupported("an EXCLUDE constraint is not supported"));
    }
    let is_merge = writes::is_merge(&tokens);
    if !is_merge && let Some(condition) = writes::respell(&mut tokens) {
        parse_from(origin, writes::query_of_index_condition(condition)?)?;
    }
    let tokens = rare_clauses::respell(tokens);
    let may_be_too_deep = tokens.len() > MAX_DEPTH && check_depth(&tokens, false).is_err();
    // A stored view keeps the meaning that it had.
    let may_enclose_wildcard = origin == Origin::Client && has_star_before_parenthesis(&tokens);
    let may_enclose_with = origin == Origin::Client && has_with_after_parenthesis(&tokens);
    let grammar = Grammar::for_tokens(&tokens, origin, is_merge, may_be_too_deep.then_some(MAX_DEPTH));
    let mut parser = Parser::new(&grammar).with_recursion_limit(MAX_NESTING).with_tokens_with_locations(tokens);
    match parser.parse_statements() {
        _ if grammar.is_exhausted() => Err(too_complex()),
        Ok(mut statements) if statements.len() == 1 => {
            if may_enclose_wildcard {
                let _ = walk_mut(&mut statements, &mut WildcardOpener);
            }
            if may_enclose_with {
                let _ = walk_mut(&mut statements, &mut WithLifter);
            }
            Ok(statements.remove(0))
        }
        Ok(_) => Err(syntax_error("expected one statement")),
        Err(ParserError::RecursionLimitExceeded) => Err(too_complex()),
        Err(ParserError::ParserError(message) | ParserError::TokenizerError(message)) => Err(from_parser(&message)),
    }
}

fn has_with_after_parenthesis(tokens: &[TokenWithSpan]) -> bool {
    let solid = tokens.iter().map(|it| &it.token).filter(|token| !matches!(token, Token::Whitespace(_)));
    solid.tuple_windows().any(|two| matches!(two, (Token::LParen, Token::Word(word)) if word.keyword == Keyword::WITH))
}

/// The keys and the limit of `(WITH … SELECT …) ORDER BY … LIMIT …` see the `WITH` queries. So those go outside the parentheses.
struct WithLifter;

impl VisitorMut for WithLifter {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if query.order_by.is_some() || query.limit_clause.is_some() {
            let mut body = &mut *query.body;
            while query.with.is_none()
                && let SetExpr::Query(inner) = body
            {
                query.with = inner.with.take();
                body = &mut *inner.body;
            }
        }
        ControlFlow::Continue(())
    }
}

/// After a dot, every word is a name. But the parser takes `t.user` for a call of `user`, as it does with each function
/// that needs no parentheses, and `t.true` for a literal. So those words are quoted.
fn with_names_after_dots(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    const WORDS: &str = "user current_user session_user current_role current_catalog current_schema current_date \
        current_time current_timestamp localtime localtimestamp true false null";
    let mut follows_dot = false;
    for token in tokens.iter_mut().filter(|token| !matches!(token.token, Token::Whitespace(_))) {
        if let Token::Word(word) = &token.token
            && follows_dot
            && word.quote_style.is_none()
            && WORDS.split(' ').any(|special| word.value.eq_ignore_ascii_case(special))
        {
            token.token = Token::make_word(&word.value.to_lowercase(), Some('"'));
        }
        follows_dot = token.token == Token::Period;
    }
    tokens
}

/// The query `TABLE t` is `SELECT * FROM t`. The parser would drop the quotes of its name, and the token after it.
fn with_tables_as_selects(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::*;
    let solid = || tokens.iter().enumerate().filter(|(_, token)| !matches!(token.token, Token::Whitespace(_)));
    let verb = solid().next().and_then(|(_, token)| keyword(token));
    let places = solid().tuple_windows().filter_map(|((_, before), (at, table), (_, name))| {
        let begins_query = matches!(before.token, Token::LParen | Token::RParen)
            || matches!(keyword(before), Some(AS | UNION | INTERSECT | EXCEPT | ALL | DISTINCT))
            || (verb == Some(INSERT) && keyword(before) != Some(INTO))
            || (verb == Some(EXPLAIN) && matches!(keyword(before), Some(EXPLAIN | ANALYZE | VERBOSE)));
        // It may also be the alias of a column, which only a keyword can follow.
        let ends_item = [FROM, WHERE, GROUP, HAVING, WINDOW, ORDER, LIMIT, OFFSET, FETCH, FOR, INTO, ON, RETURNING];
        let is_name =
            keyword(name).is_some_and(|it| !ends_item.contains(&it) && ![UNION, INTERSECT, EXCEPT, WITH].contains(&it));
        (keyword(table) == Some(TABLE) && begins_query && is_name).then_some(at)
    });
    let places =
        solid().next().filter(|_| verb == Some(TABLE)).map(|(at, _)| at).into_iter().chain(places).collect_vec();
    if places.is_empty() {
        return tokens;
    }
    let select = || [Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM")].map(TokenWithSpan::wrap);
    let respell = |(at, token)| if places.binary_search(&at).is_ok() { select().to_vec() } else { vec![token] };
    tokens.into_iter().enumerate().flat_map(respell).collect()
}

/// The parser cannot read `TRIM(BOTH FROM x)`, which is how PostgreSQL dumps a view's `trim(x)`, and it forgets the side in
/// `TRIM(LEADING x, 'y')`. So both become plain calls.
fn with_plain_trims(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    for at in 0..tokens.len() {
        if keyword(&tokens[at]) != Some(Keyword::TRIM) {
            continue;
        }
        let mut solid =
            (at + 1..tokens.len()).filter(|&at| !matches!(tokens[at].token, Token::Whitespace(_))).peekable();
        if solid.next_if(|&at| tokens[at].token == Token::LParen).is_none() {
            continue;
        }
        let mut take =
            |words: &[Keyword]| solid.next_if(|&at| keyword(&tokens[at]).is_some_and(|it| words.contains(&it)));
        let (side, from) = (take(&[Keyword::BOTH, Keyword::LEADING, Keyword::TRAILING]), take(&[Keyword::FROM]));
        let mut depth = 0;
        let end_of_first = solid.map(|at| &tokens[at].token).find(|token| {
            depth += i32::from(matches!(token, Token::LParen | Token::LBracket));
            depth -= i32::from(matches!(token, Token::RParen | Token::RBracket));
            depth < 0 || (depth == 0 && **token == Token::Comma)
        });
        if from.is_some() || (side.is_some() && end_of_first == Some(&Token::Comma)) {
            let name = match side.and_then(|at| keyword(&tokens[at])) {
                Some(Keyword::LEADING) => "ltrim",
                Some(Keyword::TRAILING) => "rtrim",
                _ => "btrim",
            };
            tokens[at].token = Token::make_word(name, None);
            for at in side.into_iter().chain(from) {
                tokens[at].token = Token::Whitespace(Whitespace::Space);
            }
        }
    }
    tokens
}

fn keyword(token: &TokenWithSpan) -> Option<Keyword> {
    if let Token::Word(word) = &token.token { Some(word.keyword) } else { None }
}

/// The parser reads a quoted offset of a window frame as an interval, and then stumbles over the cast in
/// `'1 day'::interval PRECEDING`. So the cast is dropped.
fn without_casts_of_offsets(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let solid = tokens.iter().enumerate().filter(|(_, token)| !matches!(token.token, Token::Whitespace(_)));
    let casts = solid.tuple_windows().filter_map(|((_, text), (at, cast), (name_at, name), (_, side))| {
        match [text, cast, name, side].map(|token| &token.token) {
            [Token::SingleQuotedString(_), Token::DoubleColon, Token::Word(name), Token::Word(side)]
                if name.keyword == Keyword::INTERVAL
                    && matches!(side.keyword, Keyword::PRECEDING | Keyword::FOLLOWING) =>
            {
                Some([at, name_at])
            }
            _ => None,
        }
    });
    for at in casts.flatten().collect_vec() {
        tokens[at].token = Token::Whitespace(Whitespace::Space);
    }
    tokens
}

/// The parser cannot read `OPERATOR(pg_catalog.=) ANY (…)`. So only the operator's symbol is kept.
fn with_plain_quantified_operators(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let is_any_of =
        |token: &Token, keywords: &[Keyword]| matches!(token, Token::Word(word) if keywords.contains(&word.keyword));
    for at in 0..tokens.len() {
        if !is_any_of(&tokens[at].token, &[Keyword::OPERATOR]) {
            continue;
        }
        let solid = (at..tokens.len()).filter(|&at| !matches!(tokens[at].token, Token::Whitespace(_)));
        let Some([word, open, schema, dot, _, close, next]) = solid.take(7).collect_array() else { break };
        if [open, dot, close].map(|at| &tokens[at].token) == [&Token::LParen, &Token::Period, &Token::RParen]
            && is_any_of(&tokens[next].token, &[Keyword::ANY, Keyword::ALL, Keyword::SOME])
        {
            for at in [word, open, schema, dot, close] {
                tokens[at].token = Token::Whitespace(Whitespace::Space);
            }
        }
    }
    tokens
}

/// No table inherits from another, so `FROM ONLY t` is `FROM t`. The parser would take `ONLY` for the table.
fn without_only(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let solid = tokens.iter().enumerate().filter(|(_, token)| !matches!(token.token, Token::Whitespace(_)));
    let places = solid.tuple_windows().filter_map(|((_, before), (at, only), (_, name))| {
        let [Token::Word(before), Token::Word(only), Token::Word(_)] = [before, only, name].map(|it| &it.token) else {
            return None;
        };
        let precedes_table = matches!(before.keyword, Keyword::FROM | Keyword::JOIN | Keyword::UPDATE | Keyword::USING);
        (precedes_table && only.keyword == Keyword::ONLY).then_some(at)
    });
    for at in places.collect_vec() {
        tokens[at].token = Token::Whitespace(Whitespace::Space);
    }
    tokens
}

/// The parser would take the column of `SELECT top FROM boxes` for another dialect's `LIMIT`.
fn with_top_as_a_name(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    for token in &mut tokens {
        if let Token::Word(word) = &mut token.token
            && word.keyword == Keyword::TOP
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
    tokens
}

/// The parser cannot read `a JOIN b JOIN c ON … ON …`, in which each condition belongs to the nearest join that has none yet.
/// So it becomes `a JOIN (b JOIN c ON …) ON …`.
fn with_joins_in_parentheses(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{CROSS, FULL, INNER, JOIN, LEFT, NATURAL, ON, OUTER, RIGHT, SELECT, USING};
    // For each open bracket: the places of its joins that lack their condition, and that of its last join of any kind.
    let mut levels = vec![(Vec::new(), 0)];
    let (mut insertions, mut needs_condition, mut follows_dot) = (Vec::new(), true, false);
    for (at, token) in tokens.iter().enumerate().filter(|(_, token)| !matches!(token.token, Token::Whitespace(_))) {
        let is_nested = levels.len() > 1;
        let (waiting, last) = levels.last_mut().expect("the outermost level is never closed");
        let keyword = if let (Token::Word(word), false) = (&token.token, follows_dot) {
            word.keyword
        } else {
            Keyword::NoKeyword
        };
        match (&token.token, keyword) {
            (Token::LParen, _) => levels.push(Default::default()),
            (Token::RParen, _) if is_nested => drop(levels.pop()),
            (_, SELECT) => waiting.clear(),
            (_, JOIN) => {
                waiting.extend(needs_condition.then_some(at));
                *last = at;
            }
            (_, ON | USING) if let Some(join) = waiting.pop().filter(|join| join != last) => {
                insertions.extend([(join + 1, Token::LParen), (at, Token::RParen)]);
            }
            _ => {}
        }
        needs_condition = match keyword {
            CROSS | NATURAL => false,
            INNER | LEFT | RIGHT | FULL | OUTER => needs_condition,
            _ => true,
        };
        follows_dot = token.token == Token::Period;
    }
    rare_clauses::with_insertions(tokens, insertions)
}

/// The parser cannot read the star of `(f(x)).*`. So it becomes a field of that name.
fn with_stars_as_fields(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    for at in 2..tokens.len() {
        if matches!([at - 2, at - 1, at].map(|at| &tokens[at].token), [Token::RParen, Token::Period, Token::Mul]) {
            tokens[at].token = Token::make_word("*", Some('"'));
        }
    }
    tokens
}

pub fn tokens(sql: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens = silt_sql::lexical::retokenize(tokenize(sql)?)?;
    check_depth(&tokens, true).map(|()| tokens)
}

fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    if sql.len() > MAX_TEXT_BYTES {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the statement is longer than 16 MiB"));
    }
    Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().map_err(|error| from_parser(&error.to_string()))
}

/// `when_ends_item` takes the branches of a `CASE` to lie side by side, as they usually do. Without it the bound is sure, but
/// far too high for a long `CASE`.
fn check_depth(tokens: &[TokenWithSpan], when_ends_item: bool) -> Result<()> {
    let mut open = vec![Bracketed::default()];
    let mut nots = 0;
    for token in tokens.iter().filter(|token| !matches!(token.token, Token::Whitespace(_))) {
        // A long run of `NOT`s is counted here, because the parser would report it as a syntax error and not as too complex.
        nots = if matches!(&token.token, Token::Word(word) if word.keyword == Keyword::NOT) { nots + 1 } else { 0 };
        let nesting = open.len();
        let group = &mut open[nesting - 1];
        match &token.token {
            Token::LParen | Token::LBracket | Token::LBrace if nesting > MAX_NESTING => return Err(too_complex()),
            Token::LParen | Token::LBracket | Token::LBrace => {
                group.operators += 1;
                open.push(Bracketed::default());
                continue;
            }
            Token::RParen | Token::RBracket | Token::RBrace if nesting > 1 => {
                let depth = group.depth();
                open.pop();
                open[nesting - 2].inner = open[nesting - 2].inner.max(depth);
            }
            Token::Word(word) if is_chained(word.keyword) => group.chained += 1,
            Token::Word(word) if when_ends_item && word.keyword == Keyword::WHEN => group.next_item(),
            Token::Comma => group.next_item(),
            Token::Word(word) if word.keyword == Keyword::NoKeyword && null_test(&token.token).is_none() => {}
            Token::Number(..) | Token::SingleQuotedString(_) | Token::Period => {}
            _ => group.operators += 1,
        }
        if nots > MAX_NESTING || open.last().is_some_and(|group| group.depth() > MAX_DEPTH) {
            return Err(too_complex());
        }
    }
    Ok(())
}

/// What is between a pair of brackets. Its items lie side by side in the tree, so only the deepest counts.
#[derive(Default)]
struct Bracketed {
    /// The operators in the item that is being read.
    operators: usize,
    /// The depth of the deepest pair of brackets in that item.
    inner: usize,
    deepest_item: usize,
    /// The count of words such as `UNION` and `JOIN`, each of which deepens the tree for all the items.
    chained: usize,
}

impl Bracketed {
    fn depth(&self) -> usize {
        self.chained + self.deepest_item.max(self.operators + self.inner)
    }

    fn next_item(&mut self) {
        *self = Self { deepest_item: self.depth() - self.chained, chained: self.chained, ..Self::default() };
    }
}

fn is_chained(keyword: Keyword) -> bool {
    matches!(
        keyword,
        Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT | Keyword::MINUS | Keyword::JOIN | Keyword::CASE
    )
}

/// The parser says `Expected: ), found: x at Line: 1, Column: 8`. This puts that in PostgreSQL's words.
fn from_parser(message: &str) -> Error {
    let (message, place) = message.rsplit_once(" at Line: ").unwrap_or((message, ""));
    let near = place.split_once(", Column: ").and_then(|(line, column)| {
        Some(Near { line: line.parse().ok()?, column: column.parse().ok()?, is_before: false })
    });
    let Some((expected, found)) = message.strip_prefix("Expected: ").and_then(|rest| rest.split_once(", found: "))
    else {
        return syntax_error(message);
    };
    let place = if found == "EOF" { "end of input".to_owned() } else { format!("or near \"{found}\"") };
    let error = Error::invalid(SqlState::SYNTAX_ERROR, format!("syntax error at {place}"));
    error.with_hint(format!("Expected {expected}.")).with_near(near)
}

fn syntax_error(message: impl std::fmt::Display) -> Error {
    Error::invalid(SqlState::SYNTAX_ERROR, format!("syntax error: {message}"))
}

pub fn too_complex() -> Error {
    Error::invalid(SqlState::TOO_COMPLEX, "the statement is too complex")
}
