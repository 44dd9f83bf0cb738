//! The parser's PostgreSQL dialect, with a bound on its work.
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

use datafusion::sql::sqlparser::ast::{Expr, Statement, Visitor};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use silt_sql::walk::walk;

use super::syntax::cast;
use super::writes::parse_merge;

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

#[derive(Debug)]
pub(crate) struct Grammar {
    steps_left: Cell<usize>,
    is_merge: bool,
    /// The depth that no operand may reach, if the tokens have not already shown that none can.
    max_depth: Option<usize>,
    /// How many more expressions may be visited to measure depths. A chain is measured again at each of its operators.
    visits_left: Cell<usize>,
}

impl Grammar {
    pub(crate) fn for_tokens(count: usize, is_merge: bool, max_depth: Option<usize>) -> Self {
        Self {
            steps_left: Cell::new(10_000 + 16 * count),
            is_merge,
            max_depth,
            visits_left: Cell::new(10_000_000 + 16 * count),
        }
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.steps_left.get() == 0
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
        if self.is_exhausted() { Some(Err(ParserError::RecursionLimitExceeded)) } else { rounded_interval(parser) }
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
        let is_distinct = parser.parse_keywords(&[IS, DISTINCT, FROM]);
        (is_distinct || parser.parse_keywords(&[IS, NOT, DISTINCT, FROM])).then(|| {
            let test = if is_distinct { Expr::IsDistinctFrom } else { Expr::IsNotDistinctFrom };
            Ok(test(left.clone().into(), parser.parse_subexpr(precedence)?.into()))
        })
    }

    /// The parser reserves these words for the clauses of other dialects.
    fn is_table_factor_alias(&self, is_explicit: bool, word: &Keyword, parser: &mut Parser) -> bool {
        use Keyword::{CLUSTER, FORMAT, GLOBAL, SAMPLE, SETTINGS, SORT, START, TOP};
        matches!(word, CLUSTER | FORMAT | GLOBAL | SAMPLE | SETTINGS | SORT | START | TOP)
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
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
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
