//! The syntax of PostgreSQL's write statements that the parser lacks.
//!
//! The syntax tree has no fields for it, so it is kept in the nearest that there are:
//!
//! | syntax | in the tree |
//! |---|---|
//! | `OVERRIDING SYSTEM VALUE`, `OVERRIDING USER VALUE` | read it with [`Overriding`] |
//! | `THEN DO NOTHING` in a `MERGE` | an `UPDATE` with no assignments |
//! | `THEN INSERT DEFAULT VALUES` | one row with no values |
//! | `ALTER COLUMN c RESTART WITH 5` | `ADD GENERATED AS IDENTITY (START WITH 5)`, with neither `ALWAYS` nor `BY DEFAULT` |
//! | `ON CONFLICT (k) WHERE …` | no condition, since a primary key satisfies any; only its form is checked |
//! | a join as the source of a `MERGE` | the join in parentheses |

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    self, Insert, Merge, MergeAction, MergeClause, MergeClauseKind, MergeInsertExpr, MergeInsertKind, MergeUpdateExpr,
    SetExpr, Statement, TableFactor,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Whitespace};
use itertools::Itertools;
use silt_core::Error;
use silt_core::error::SqlState;

const OVERRIDING: &str = "OVERRIDING";

/// What an `INSERT` does with the values that it gives to identity columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overriding {
    /// They are refused where the column is `GENERATED ALWAYS`.
    Nothing,
    /// They are written.
    SystemValue,
    /// They are ignored.
    UserValue,
}

impl Overriding {
    pub fn of_insert(insert: &Insert) -> Self {
        let hint = insert.optimizer_hints.iter().find(|hint| hint.prefix == OVERRIDING);
        hint.map_or(Self::Nothing, |hint| Self::named(&hint.text))
    }

    pub fn of_merge(insert: &MergeInsertExpr) -> Self {
        Self::named(&insert.kind_token.0.to_string())
    }

    fn named(word: &str) -> Self {
        match word.to_ascii_lowercase().as_str() {
            "system" => Self::SystemValue,
            "user" => Self::UserValue,
            _ => Self::Nothing,
        }
    }
}

fn is_word(token: &TokenWithSpan, text: &str) -> bool {
    matches!(&token.token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
}

/// The tokens other than white space, with their indexes.
fn solid(tokens: &[TokenWithSpan]) -> impl Iterator<Item = (usize, &TokenWithSpan)> {
    tokens.iter().enumerate().filter(|(_, token)| !matches!(token.token, Token::Whitespace(_)))
}

pub(super) fn is_merge(tokens: &[TokenWithSpan]) -> bool {
    let begins_with = |word| solid(tokens).next().is_some_and(|(_, first)| is_word(first, word));
    let is_verb = |((_, before), (_, verb), (_, after)): ((_, &TokenWithSpan), _, _)| {
        before.token == Token::RParen && is_word(verb, "merge") && is_word(after, "into")
    };
    begins_with("merge") || begins_with("with") && solid(tokens).tuple_windows().any(is_verb)
}

/// Respells the tokens of a statement other than a `MERGE`, so that the parser can read them. Returns the condition that it
/// has taken from `ON CONFLICT (k) WHERE …`, if any.
pub(super) fn respell(tokens: &mut Vec<TokenWithSpan>) -> Option<Vec<TokenWithSpan>> {
    let (_, first) = solid(tokens).next()?;
    if is_word(first, "insert") || is_word(first, "with") {
        overriding_as_hint(tokens);
        unwrap_inserted_rows(tokens);
        return take_index_condition(tokens);
    } else if is_word(first, "create") || is_word(first, "alter") {
        sort_identity_options(tokens);
        restart_as_identity(tokens);
    }
    None
}

/// Whether a statement defines a table with an `EXCLUDE` constraint, which the parser would take for a syntax error.
pub(super) fn has_exclusion(tokens: &[TokenWithSpan]) -> bool {
    let is_definition =
        solid(tokens).next().is_some_and(|(_, first)| is_word(first, "create") || is_word(first, "alter"));
    is_definition
        && solid(tokens).tuple_windows().any(|((_, first), (_, next))| {
            is_word(first, "exclude") && (is_word(next, "using") || next.token == Token::LParen)
        })
}

/// The parser keeps a comment such as `/*OVERRIDING+SYSTEM*/` if it comes straight after `INSERT`.
fn overriding_as_hint(tokens: &mut Vec<TokenWithSpan>) {
    let clause = solid(tokens).tuple_windows().find(|((_, first), (_, whose), (_, last))| {
        is_word(first, OVERRIDING) && (is_word(whose, "system") || is_word(whose, "user")) && is_word(last, "value")
    });
    let Some(((start, _), (_, whose), (end, _))) = clause else { return };
    let Some(verb) = tokens[..start].iter().rposition(|token| is_word(token, "insert")) else { return };
    let hint = Token::Whitespace(Whitespace::MultiLineComment(format!("{OVERRIDING}+{whose}")));
    tokens.drain(start..=end);
    tokens.insert(verb + 1, TokenWithSpan::wrap(hint));
}

/// The condition after `ON CONFLICT (k)` only lets a partial index be chosen, and is never computed.
fn take_index_condition(tokens: &mut Vec<TokenWithSpan>) -> Option<Vec<TokenWithSpan>> {
    let mut depth = 0;
    let outermost = solid(tokens).filter(|(_, token)| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0
    });
    let mut words = outermost.tuple_windows().skip_while(|((_, on), (_, conflict), (_, target), (_, next))| {
        !(is_word(on, "on") && is_word(conflict, "conflict") && target.token == Token::RParen && is_word(next, "where"))
    });
    let (.., (start, _)) = words.next()?;
    let (.., (end, _)) =
        words.find(|(.., (_, before), (_, word))| is_word(word, "do") && before.token != Token::Period)?;
    drop(words);
    Some(tokens.drain(start..end).skip(1).collect())
}

/// A query of such a condition, whose syntax is still to be checked. One that reads the proposed row was surely meant for the end
/// of `DO UPDATE`, and skipping it would overwrite the rows that it was to spare.
pub(super) fn query_of_index_condition(condition: Vec<TokenWithSpan>) -> silt_core::Result<Vec<TokenWithSpan>> {
    for ((_, first), (_, next)) in solid(&condition).tuple_windows() {
        if matches!(&first.token, Token::Word(word) if word.value.eq_ignore_ascii_case("excluded"))
            && next.token == Token::Period
        {
            let message = "EXCLUDED cannot be read before DO UPDATE: its condition goes after the assignments";
            return Err(Error::invalid(SqlState::UNDEFINED_TABLE, message));
        } else if is_word(next, "select") {
            return Err(Error::unsupported("the condition of an index cannot have a subquery"));
        }
    }
    let start = [Token::make_keyword("SELECT"), Token::LParen].map(TokenWithSpan::wrap);
    Ok(start.into_iter().chain(condition).chain([TokenWithSpan::wrap(Token::RParen)]).collect())
}

/// The parser would take the parentheses of `INSERT INTO t (VALUES …)` for a list of columns. They are dropped if they hold the
/// whole query but for its order and limits, or only rows.
fn unwrap_inserted_rows(tokens: &mut [TokenWithSpan]) {
    while let Some(pair) = needless_parentheses(tokens) {
        pair.into_iter().for_each(|at| tokens[at].token = Token::Whitespace(Whitespace::Space));
    }
}

fn needless_parentheses(tokens: &[TokenWithSpan]) -> Option<[usize; 2]> {
    let mut words = solid(tokens).skip_while(|(_, token)| !is_word(token, "insert")).skip(1);
    words.next().filter(|(_, token)| is_word(token, "into"))?;
    let is_in_name = |token: &TokenWithSpan| {
        matches!(token.token, Token::Word(_) | Token::Period)
            && !["values", "select", "with"].iter().any(|it| is_word(token, it))
    };
    let (open, _) = words.find(|(_, token)| !is_in_name(token)).filter(|(_, token)| token.token == Token::LParen)?;
    let ((_, first), (_, second)) = solid(&tokens[open + 1..]).next_tuple()?;
    // A column may be called `values`, but not `with`.
    let has_rows = is_word(first, "values") && second.token == Token::LParen;
    if !has_rows && !is_word(first, "with") && first.token != Token::LParen {
        return None;
    }
    let (mut depth, mut keywords) = (1, 0);
    let (close, _) = words.find(|(_, token)| {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        keywords += usize::from(depth == 1 && matches!(token.token, Token::Word(_)));
        depth == 0
    })?;
    let is_last = words.next().is_none_or(|(_, next)| {
        let clauses = ["on", "returning", "order", "limit", "offset", "fetch"];
        matches!(next.token, Token::SemiColon | Token::RParen) || clauses.iter().any(|it| is_word(next, it))
    });
    (is_last || (has_rows && keywords == 1)).then_some([open, close])
}

/// The parser reads the options of an identity column in one order only. It lacks `SEQUENCE NAME`, which takes the
/// place of `CACHE`, since that has no effect.
fn sort_identity_options(tokens: &mut [TokenWithSpan]) {
    const ORDER: [&str; 7] = ["increment", "minvalue", "maxvalue", "start", "cache", "cycle", "sequence"];
    let lists = solid(tokens).tuple_windows().filter_map(|((_, first), (_, second), (at, third))| {
        (is_word(first, "as") && is_word(second, "identity") && third.token == Token::LParen).then_some(at + 1)
    });
    for start in lists.collect_vec() {
        let length = tokens[start..].iter().take_while(|token| !matches!(token.token, Token::LParen | Token::RParen));
        let end = start + length.count();
        let list = &mut tokens[start..end];
        let words = solid(list).map(|(_, token)| token.clone()).collect_vec();
        let mut rank = 0;
        let (mut ranked, mut name) = (Vec::new(), None);
        for (index, token) in words.iter().enumerate() {
            let keyword = words.get(index + 1).filter(|_| is_word(token, "no")).unwrap_or(token);
            rank = ORDER.iter().position(|word| is_word(keyword, word)).unwrap_or(rank);
            match (&token.token, ORDER[rank]) {
                (Token::Word(word), "sequence") => name = Some(super::syntax::name_of(&word.to_ident(token.span))),
                (_, "sequence") => {}
                _ => ranked.push((rank, token)),
            }
        }
        ranked.retain(|&(rank, _)| name.is_none() || ORDER[rank] != "cache");
        let named = name.map(|name| [Token::make_keyword("CACHE"), Token::Number(name, true)].map(TokenWithSpan::wrap));
        ranked.extend(ORDER.iter().positions(|it| *it == "cache").cartesian_product(named.iter().flatten()));
        let mut sorted = ranked.into_iter().sorted_by_key(|(rank, _)| *rank).map(|(_, token)| token.clone());
        list.fill_with(|| sorted.next().unwrap_or(TokenWithSpan::wrap(Token::Whitespace(Whitespace::Space))));
    }
}

fn restart_as_identity(tokens: &mut Vec<TokenWithSpan>) {
    let words = solid(tokens).collect_vec();
    let is_it = |&at: &usize| {
        let before = |back: usize, word| at >= back && is_word(words[at - back].1, word);
        let follows_name =
            before(2, "column") && before(3, "alter") || at > 2 && before(2, "alter") && !before(1, "column");
        follows_name && is_word(words[at].1, "restart")
    };
    let places = (0..words.len()).filter(is_it).map(|at| words[at].0).collect_vec();
    let keyword = |word| TokenWithSpan::wrap(Token::make_keyword(word));
    for at in places.into_iter().rev() {
        let rest = tokens[at + 1..].iter().take_while(|it| !matches!(it.token, Token::Comma | Token::SemiColon));
        let mut value = rest.cloned().collect_vec();
        let end = at + 1 + value.len();
        if solid(&value).next().is_some() {
            value.splice(..0, [TokenWithSpan::wrap(Token::LParen), keyword("START")]);
            value.push(TokenWithSpan::wrap(Token::RParen));
        }
        tokens.splice(at..end, ["ADD", "GENERATED", "AS", "IDENTITY"].map(keyword).into_iter().chain(value));
    }
}

/// Reads a `MERGE`, with any `WITH` queries before it.
pub(super) fn parse_merge(parser: &mut Parser) -> Result<Statement, ParserError> {
    let mut with = None;
    if parser.parse_keyword(Keyword::WITH) {
        let cte_tables = parser.parse_comma_separated(Parser::parse_cte)?;
        with = Some(ast::With { with_token: AttachedToken::empty(), recursive: false, cte_tables });
    }
    parser.expect_keywords(&[Keyword::MERGE, Keyword::INTO])?;
    let _ = parser.parse_keyword(Keyword::ONLY);
    let table = parser.parse_table_factor()?;
    parser.expect_keyword_is(Keyword::USING)?;
    let source = match parser.parse_table_and_joins()? {
        source if source.joins.is_empty() => source.relation,
        source => TableFactor::NestedJoin { table_with_joins: source.into(), alias: None },
    };
    parser.expect_keyword_is(Keyword::ON)?;
    let on = parser.parse_expr()?.into();
    let mut clauses = vec![parse_clause(parser)?];
    while parser.peek_keyword(Keyword::WHEN) {
        clauses.push(parse_clause(parser)?);
    }
    let merge_token = AttachedToken::empty();
    let merge = Merge { merge_token, optimizer_hints: vec![], into: true, table, source, on, clauses, output: None };
    Ok(Statement::Query(Box::new(ast::Query {
        with,
        body: SetExpr::Merge(Statement::Merge(merge)).into(),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: vec![],
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: vec![],
    })))
}

fn parse_clause(parser: &mut Parser) -> Result<MergeClause, ParserError> {
    let update = |assignments| {
        let update_token = AttachedToken::empty();
        MergeAction::Update(MergeUpdateExpr {
            update_token,
            assignments,
            update_predicate: None,
            delete_predicate: None,
        })
    };
    parser.expect_keyword_is(Keyword::WHEN)?;
    let is_matched = !parser.parse_keyword(Keyword::NOT);
    parser.expect_keyword_is(Keyword::MATCHED)?;
    let predicate = parser.parse_keyword(Keyword::AND).then(|| parser.parse_expr()).transpose()?;
    parser.expect_keyword_is(Keyword::THEN)?;
    let action = if parser.parse_keywords(&[Keyword::DO, Keyword::NOTHING]) {
        update(Vec::new())
    } else if !is_matched {
        MergeAction::Insert(parse_insert(parser)?)
    } else if parser.parse_keyword(Keyword::DELETE) {
        MergeAction::Delete { delete_token: AttachedToken::empty() }
    } else {
        parser.expect_keywords(&[Keyword::UPDATE, Keyword::SET])?;
        update(parser.parse_comma_separated(Parser::parse_assignment)?)
    };
    let clause_kind = if is_matched { MergeClauseKind::Matched } else { MergeClauseKind::NotMatched };
    Ok(MergeClause { when_token: AttachedToken::empty(), clause_kind, predicate, action })
}

fn parse_insert(parser: &mut Parser) -> Result<MergeInsertExpr, ParserError> {
    let insert_token = parser.expect_keyword(Keyword::INSERT)?.into();
    let columns = parser.parse_parenthesized_qualified_column_list(IsOptional::Optional, false)?;
    let mut kind_token = AttachedToken::empty();
    if is_word(parser.peek_token_ref(), OVERRIDING) {
        parser.advance_token();
        parser.expect_one_of_keywords(&[Keyword::SYSTEM, Keyword::USER])?;
        kind_token = parser.get_current_token().clone().into();
        parser.expect_keyword_is(Keyword::VALUE)?;
    }
    let values = if columns.is_empty() && parser.parse_keywords(&[Keyword::DEFAULT, Keyword::VALUES]) {
        ast::Values { explicit_row: false, value_keyword: false, rows: vec![ast::Parens::with_empty_span(Vec::new())] }
    } else {
        parser.expect_keyword_is(Keyword::VALUES)?;
        parser.parse_values(false, false)?
    };
    let kind = MergeInsertKind::Values(values);
    Ok(MergeInsertExpr { insert_token, columns, kind_token, kind, insert_predicate: None })
}
