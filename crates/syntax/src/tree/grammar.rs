//! The parser's PostgreSQL dialect, with PostgreSQL's order of operators and a bound on its work.
//!
//! The parser backtracks. Sixty unclosed `CAST(`s would keep it busy for 2^60 steps, on a thread that nothing can
//! interrupt. It asks its dialect before each expression, so that is where the steps are counted. A dialect cannot be
//! extended, so this one passes on every method that `PostgreSqlDialect` overrides: compare them after an upgrade.
//!
//! It leaves out arguments that are named by an expression. Looking for those parses each argument twice, which
//! doubles the work at every level of even a sound `replace(replace(…))`.

use std::any::TypeId;
use std::cell::Cell;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Statement, UnaryOperator, Visitor};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use silt_sql::walk::walk;

use super::rare_clauses::hidden_subqueries;
use super::syntax::{MAX_COPIED_BYTES, binary, cast};
use super::writes::parse_merge;

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

/// Where a text comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Client,
    /// Before version 12, `a ~ b || c` was stored for `a ~ (b || c)`, and it keeps that meaning. What is stored now has
    /// parentheses wherever the two readings would differ.
    Catalog,
}

#[derive(Debug)]
pub(crate) struct Grammar {
    steps_left: Cell<usize>,
    origin: Origin,
    is_merge: bool,
    hidden_subqueries: Vec<usize>,
    /// The depth that no operand may reach, if the tokens have not already shown that none can.
    max_depth: Option<usize>,
    /// How many more expressions may be visited to measure depths. A chain is measured again at each of its operators.
    visits_left: Cell<usize>,
}

impl Grammar {
    pub(crate) fn for_tokens(
        tokens: &[TokenWithSpan],
        origin: Origin,
        is_merge: bool,
        max_depth: Option<usize>,
    ) -> Self {
        let count = tokens.len();
        Self {
            hidden_subqueries: hidden_subqueries(tokens),
            steps_left: Cell::new(10_000 + 16 * count),
            origin,
            is_merge,
            max_depth,
            visits_left: Cell::new(10_000_000 + 16 * count),
        }
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.steps_left.get() == 0
    }

    /// Reads one of the [`hidden_subqueries`]. After `ANY` or `ALL` the parser reads its parentheses itself.
    fn hidden_subquery(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.hidden_subqueries.first()?;
        let is_solid = |at: &usize| !matches!(parser.token_at(*at).token, Token::Whitespace(_));
        let opens_one = |at: usize| self.hidden_subqueries.binary_search(&at).is_ok();
        let is_quantifier = |at: usize| matches!(&parser.token_at(at).token, Token::Word(it) if matches!(it.keyword, Keyword::ANY | Keyword::ALL | Keyword::SOME));
        let mut before = (0..parser.index()).rev().filter(is_solid);
        if before.next().is_some_and(opens_one) && before.next().is_some_and(is_quantifier) {
            return Some(parser.parse_query().map(Expr::Subquery));
        }
        (parser.index()..).find(is_solid).is_some_and(opens_one).then(|| {
            parser.expect_token(&Token::LParen)?;
            let query = parser.parse_query()?;
            parser.expect_token(&Token::RParen).map(|_| Expr::Subquery(query))
        })
    }
}

/// Breaks when it is too deep in a tree, or has visited too much.
struct DepthGauge<'a> {
    levels_left: usize,
    visits_left: &'a Cell<usize>,
}

impl Visitor for DepthGauge<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        if self.levels_left == 0 || self.visits_left.get() == 0 {
            return ControlFlow::Break(());
        }
        self.levels_left -= 1;
        self.visits_left.update(|visits| visits - 1);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.levels_left += 1;
        ControlFlow::Continue(())
    }
}

/// The parser would drop the precision of `INTERVAL(0) '1.5 seconds'`.
fn rounded_interval(parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
    let token = |index| &parser.peek_nth_token_ref(index).token;
    let is_interval = matches!(token(0), Token::Word(word) if word.keyword == Keyword::INTERVAL);
    (is_interval && *token(1) == Token::LParen && matches!(token(4), Token::SingleQuotedString(_))).then(|| {
        let ty = parser.parse_data_type()?;
        Ok(cast(Expr::Value(parser.parse_value()?), ty))
    })
}

/// A sign binds more tightly than `^`, and any other operator before its operand less tightly than `+`.
fn prefix_operation(parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
    let (sign, other) = (POSTGRES.prec_value(Precedence::AtTz), POSTGRES.prec_value(Precedence::PgOther));
    let (op, precedence) = match parser.peek_token_ref().token {
        Token::Minus => (UnaryOperator::Minus, sign),
        Token::Plus => (UnaryOperator::Plus, sign),
        Token::AtSign => (UnaryOperator::PGAbs, other),
        Token::Tilde => (UnaryOperator::BitwiseNot, other),
        Token::PGSquareRoot => (UnaryOperator::PGSquareRoot, other),
        Token::PGCubeRoot => (UnaryOperator::PGCubeRoot, other),
        _ => return None,
    };
    parser.advance_token();
    Some(parser.parse_subexpr(precedence).map(|operand| {
        // Without parentheses, `@ -2 - 7` would be printed with the operator `@-`.
        let operand = if matches!(operand, Expr::BinaryOp { .. }) { Expr::Nested(operand.into()) } else { operand };
        Expr::UnaryOp { op, expr: operand.into() }
    }))
}

/// The parser takes `IN ((SELECT …), …)` for one subquery, and stumbles over the comma.
fn list_after_in(parser: &mut Parser, left: &Expr) -> Option<Result<Expr, ParserError>> {
    let is_keyword = |token: &Token, keyword| matches!(token, Token::Word(word) if word.keyword == keyword);
    let is_list = {
        let tokens = (parser.index()..).map(|at| &parser.token_at(at).token).take_while(|token| **token != Token::EOF);
        let mut tokens = tokens.filter(|token| !matches!(token, Token::Whitespace(_))).peekable();
        tokens.next_if(|token| is_keyword(token, Keyword::NOT));
        let mut depth = 1;
        is_keyword(tokens.next()?, Keyword::IN)
            && [tokens.next()?, tokens.next()?] == [&Token::LParen; 2]
            && tokens.any(|token| {
                depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
                depth == 0
            })
            && *tokens.next()? == Token::Comma
    };
    is_list.then(|| {
        let negated = parser.parse_keyword(Keyword::NOT);
        parser.expect_keyword_is(Keyword::IN)?;
        parser.expect_token(&Token::LParen)?;
        let list = parser.parse_comma_separated(Parser::parse_expr)?;
        parser.expect_token(&Token::RParen)?;
        Ok(Expr::InList { expr: left.clone().into(), list, negated })
    })
}

/// The parser lacks `BETWEEN SYMMETRIC`. As in PostgreSQL, it is two tests, with the bounds in either order.
fn symmetric_range(parser: &mut Parser, value: &Expr) -> Option<Result<Expr, ParserError>> {
    use Keyword::{AND, BETWEEN, NOT, SYMMETRIC};
    let negated = parser.parse_keywords(&[NOT, BETWEEN, SYMMETRIC]);
    (negated || parser.parse_keywords(&[BETWEEN, SYMMETRIC])).then(|| {
        let precedence = POSTGRES.prec_value(Precedence::Between);
        let a = parser.parse_subexpr(precedence)?;
        parser.expect_keyword_is(AND)?;
        let b = parser.parse_subexpr(precedence)?;
        let [one, other] = [(&a, &b), (&b, &a)].map(|(low, high)| Expr::Between {
            expr: value.clone().into(),
            negated,
            low: low.clone().into(),
            high: high.clone().into(),
        });
        if one.to_string().len() > MAX_COPIED_BYTES {
            return Err(ParserError::RecursionLimitExceeded);
        }
        Ok(Expr::Nested(binary(one, if negated { BinaryOperator::And } else { BinaryOperator::Or }, other).into()))
    })
}

/// The test that `ISNULL` or `NOTNULL` stands for. The parser would take either for an alias.
pub(super) fn null_test(token: &Token) -> Option<fn(Box<Expr>) -> Expr> {
    match token {
        Token::Word(word) if word.quote_style.is_some() => None,
        Token::Word(word) if word.value.eq_ignore_ascii_case("isnull") => Some(Expr::IsNull),
        Token::Word(word) if word.value.eq_ignore_ascii_case("notnull") => Some(Expr::IsNotNull),
        _ => None,
    }
}

macro_rules! as_postgres {
    ($($method:ident($($argument:ident: $ty:ty)?) -> $result:ty;)*) => {
        $(fn $method(&self, $($argument: $ty)?) -> $result { POSTGRES.$method($($argument)?) })*
    };
    ($($flag:ident)*) => { as_postgres! { $($flag() -> bool;)* } };
}

impl Dialect for Grammar {
    fn parse_statement(&self, parser: &mut Parser) -> Option<Result<Statement, ParserError>> {
        self.is_merge.then(|| parse_merge(parser))
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.steps_left.update(|steps| steps.saturating_sub(1));
        if self.is_exhausted() {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        prefix_operation(parser).or_else(|| rounded_interval(parser)).or_else(|| self.hidden_subquery(parser))
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let other = POSTGRES.prec_value(Precedence::PgOther);
        let precedence = match &parser.peek_token_ref().token {
            token if null_test(token).is_some() => POSTGRES.prec_value(Precedence::Is),
            Token::Word(word) if word.keyword == Keyword::OPERATOR => other,
            Token::Tilde
            | Token::TildeAsterisk
            | Token::ExclamationMarkTilde
            | Token::ExclamationMarkTildeAsterisk
            | Token::DoubleTilde
            | Token::DoubleTildeAsterisk
            | Token::ExclamationMarkDoubleTilde
            | Token::ExclamationMarkDoubleTildeAsterisk
                if self.origin == Origin::Client =>
            {
                // The parser reads the array of `~ ANY (a || b)` only as far as an operator of this same precedence.
                let is_quantified = matches!(&parser.peek_nth_token_ref(1).token,
                    Token::Word(word) if matches!(word.keyword, Keyword::ANY | Keyword::ALL | Keyword::SOME));
                other - u8::from(is_quantified)
            }
            _ => return POSTGRES.get_next_precedence(parser),
        };
        Some(Ok(precedence))
    }

    /// The parser would read `a IS DISTINCT FROM b OR c` as `a IS DISTINCT FROM (b OR c)`.
    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Option<Result<Expr, ParserError>> {
        use Keyword::{DISTINCT, FROM, IS, NOT};
        if let Some(levels_left) = self.max_depth
            && walk(left, &mut DepthGauge { levels_left, visits_left: &self.visits_left }).is_break()
        {
            self.steps_left.set(0);
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        if let Some(test) = null_test(&parser.peek_token_ref().token) {
            parser.advance_token();
            return Some(Ok(test(left.clone().into())));
        }
        // The parser takes this only after a primary, and a dump writes it after a cast.
        if parser.parse_keyword(Keyword::COLLATE) {
            let collation = parser.parse_object_name(false);
            return Some(collation.map(|collation| Expr::Collate { expr: left.clone().into(), collation }));
        }
        if let Some(list) = list_after_in(parser, left) {
            return Some(list);
        }
        if self.origin == Origin::Client
            && let Some(range) = symmetric_range(parser, left)
        {
            return Some(range);
        }
        let is_distinct = parser.parse_keywords(&[IS, DISTINCT, FROM]);
        (is_distinct || parser.parse_keywords(&[IS, NOT, DISTINCT, FROM])).then(|| {
            let test = if is_distinct { Expr::IsDistinctFrom } else { Expr::IsNotDistinctFrom };
            Ok(test(left.clone().into(), parser.parse_subexpr(precedence)?.into()))
        })
    }

    /// The parser would take the `ON` of `INSERT … SELECT 1 ON CONFLICT` for the name of the column.
    fn is_column_alias(&self, word: &Keyword, parser: &mut Parser) -> bool {
        !(*word == Keyword::ON && parser.peek_keyword(Keyword::CONFLICT)) && POSTGRES.is_column_alias(word, parser)
    }

    /// The parser reserves these words for the clauses of other dialects.
    fn is_table_factor_alias(&self, is_explicit: bool, word: &Keyword, parser: &mut Parser) -> bool {
        use Keyword::{CLUSTER, FORMAT, GLOBAL, SAMPLE, SETTINGS, SORT, START};
        matches!(word, CLUSTER | FORMAT | GLOBAL | SAMPLE | SETTINGS | SORT | START)
            || POSTGRES.is_table_factor_alias(is_explicit, word, parser)
    }

    as_postgres! {
        dialect() -> TypeId;
        identifier_quote_style(name: &str) -> Option<char>;
        is_delimited_identifier_start(letter: char) -> bool;
        is_identifier_start(letter: char) -> bool;
        is_identifier_part(letter: char) -> bool;
        is_custom_operator_part(letter: char) -> bool;
        is_reserved_for_identifier(keyword: Keyword) -> bool;
        prec_value(precedence: Precedence) -> u8;
    }

    as_postgres! {
        supports_unicode_string_literal supports_filter_during_aggregation supports_group_by_expr allow_extract_custom
        allow_extract_single_quotes supports_create_index_with_clause supports_explain_with_utility_options
        supports_listen_notify supports_factorial_operator supports_bitwise_shift_operators supports_comment_on
        supports_load_extension supports_empty_projections supports_nested_comments supports_string_escape_constant
        supports_numeric_literal_underscores supports_array_typedef_with_brackets supports_geometric_types
        supports_set_names supports_alter_column_type_using supports_notnull_operator supports_interval_options
        supports_insert_table_alias supports_create_table_like_parenthesized supports_select_wildcard_with_alias
        supports_comma_separated_trim supports_xml_expressions supports_comment_optimizer_hint
    }
}
