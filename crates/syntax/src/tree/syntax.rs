//! Building and reading small pieces of syntax tree.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, CastKind, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName,
    UnaryOperator, Value,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use silt_core::{Error, Result};
use silt_sql::walk::walk_expressions;

/// The longest operand that a rewrite may repeat. Without a bound, nested rewrites would double the query at each level.
pub const MAX_COPIED_BYTES: usize = 16 << 10;
const MAX_TYPE_NAME_BYTES: usize = 256;

pub fn null() -> Expr {
    Expr::value(Value::Null)
}

pub fn string(text: impl Into<String>) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

pub fn number(number: impl ToString) -> Expr {
    Expr::value(Value::Number(number.to_string(), false))
}

pub fn cast(expr: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr), data_type, array: false, format: None }
}

pub fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}

/// `CASE WHEN condition THEN result END`.
pub fn case_when(condition: Expr, result: Expr) -> Expr {
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: vec![ast::CaseWhen { condition, result }],
        else_result: None,
    }
}

pub fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments.into_iter().map(|argument| FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))).collect();
    Expr::Function(ast::Function {
        name: Ident::new(name).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment: None, args, clauses: vec![] }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: vec![],
    })
}

/// `SELECT items`, with no `FROM`.
#[expect(clippy::disallowed_methods, reason = "the text is fixed")]
pub fn select_of(items: Vec<ast::SelectItem>) -> Result<Box<ast::Query>> {
    let template = Parser::new(&PostgreSqlDialect {}).try_with_sql("SELECT 1").and_then(|mut sql| sql.parse_query());
    let mut query = template.map_err(Error::internal)?;
    let ast::SetExpr::Select(select) = &mut *query.body else { unreachable!("the template is a SELECT") };
    select.projection = items;
    Ok(query)
}

/// `SELECT items FROM table`.
pub(crate) fn select_from(items: Vec<ast::SelectItem>, table: ast::TableFactor) -> Result<Box<ast::Query>> {
    let mut query = select_of(items)?;
    let ast::SetExpr::Select(select) = &mut *query.body else { unreachable!("the template is a SELECT") };
    select.from = vec![ast::TableWithJoins { relation: table, joins: Vec::new() }];
    Ok(query)
}

/// `name AS alias`, for a `FROM`.
pub fn table_named(name: ObjectName, alias: Option<ast::TableAlias>) -> ast::TableWithJoins {
    let relation = ast::TableFactor::Table {
        name,
        alias,
        args: None,
        with_hints: vec![],
        version: None,
        with_ordinality: false,
        partitions: vec![],
        json_path: None,
        sample: None,
        index_hints: vec![],
    };
    ast::TableWithJoins { relation, joins: Vec::new() }
}

/// The query whose rows a `COPY … TO` writes.
pub fn copied_query(source: ast::CopySource) -> Result<Box<ast::Query>> {
    match source {
        ast::CopySource::Query(query) => Ok(query),
        ast::CopySource::Table { table_name, columns } => {
            let mut items = Vec::from_iter(columns.into_iter().map(Expr::Identifier).map(ast::SelectItem::UnnamedExpr));
            if items.is_empty() {
                items.push(ast::SelectItem::Wildcard(ast::WildcardAdditionalOptions::default()));
            }
            select_from(items, table_named(table_name, None).relation)
        }
    }
}

/// `(query) AS alias(columns)`.
pub(crate) fn derived(
    query: Box<ast::Query>,
    alias: &str,
    columns: impl IntoIterator<Item = Ident>,
) -> ast::TableFactor {
    let columns = columns.into_iter().map(|name| ast::TableAliasColumnDef { name, data_type: None }).collect();
    let alias = Some(ast::TableAlias { explicit: true, name: quoted(alias), columns, at: None });
    ast::TableFactor::Derived { lateral: false, subquery: query, alias, sample: None }
}

/// The operator that has this spelling.
#[expect(clippy::disallowed_methods, reason = "only an operator is taken from the text")]
pub fn operator(symbol: &str) -> Option<BinaryOperator> {
    let parsed = Parser::new(&PostgreSqlDialect {}).try_with_sql(&format!("a {symbol} b")).ok()?.parse_expr().ok()?;
    if let Expr::BinaryOp { op, .. } = parsed { Some(op) } else { None }
}

#[expect(clippy::disallowed_methods, reason = "only a type is taken from the text")]
pub fn data_type(name: &str) -> Result<DataType> {
    // Each `[]` would deepen the tree.
    if name.len() > MAX_TYPE_NAME_BYTES {
        return Err(Error::unsupported("no type has so long a name"));
    }
    let parsed = Parser::new(&PostgreSqlDialect {}).try_with_sql(name).and_then(|mut parser| parser.parse_data_type());
    parsed.map_err(|_| Error::unsupported(format!("type {name} is not supported")))
}

/// A name that is taken exactly as it is written.
pub fn quoted(name: impl Into<String>) -> Ident {
    Ident::with_quote('"', name)
}

pub fn take(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, null())
}

/// The name that an identifier stands for, which is in lower case unless it was quoted.
pub fn name_of(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

/// The last part of a qualified name, without its schema.
pub fn last_name(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(name_of).unwrap_or_default()
}

pub fn literal(expr: &Expr) -> Option<&Value> {
    match expr {
        Expr::Value(value) => Some(&value.value),
        Expr::Nested(inner) => literal(inner),
        _ => None,
    }
}

pub fn string_in(expr: &Expr) -> Option<&str> {
    match literal(expr)? {
        Value::SingleQuotedString(text) => Some(text),
        _ => None,
    }
}

pub fn arguments(function: &mut ast::Function) -> impl Iterator<Item = &mut Expr> {
    let list = if let FunctionArguments::List(list) = &mut function.args { &mut list.args[..] } else { &mut [] };
    list.iter_mut().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    })
}

/// Whether it calls a function that gives another value each time, so that no rewrite may copy it.
pub fn is_volatile(expr: &Expr) -> bool {
    const VOLATILE: [&str; 5] = ["random", "gen_random_uuid", "uuid", "clock_timestamp", "read_clock"];
    let found = walk_expressions(expr, |expr| match expr {
        Expr::Function(call) if VOLATILE.contains(&&*last_name(&call.name)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// Visitors stop with `Break` where other code returns an error.
pub fn flow(result: Result<()>) -> ControlFlow<Error> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

pub fn outcome(flow: ControlFlow<Error>) -> Result<()> {
    flow.break_value().map_or(Ok(()), Err)
}

/// A small integer is an `INT` in PostgreSQL, and a `BIGINT` in DataFusion. This is applied only where the type
/// shows, because elsewhere (`ORDER BY 1`, `lag(x, 2)`) DataFusion wants a bare number.
pub(crate) fn narrow(expr: &mut Expr) {
    if integer_in(expr).is_some_and(|value| i32::try_from(value).is_ok()) {
        *expr = cast(take(expr), DataType::Int(None));
    }
}

/// Keeps a written integer from being [narrowed](narrow).
pub(crate) fn keep_wide(expr: &mut Expr) {
    match expr {
        Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => keep_wide(inner),
        Expr::Value(ast::ValueWithSpan { value: Value::Number(_, is_long), .. }) => *is_long = true,
        _ => {}
    }
}

/// The value of an integer that is written with any signs and parentheses.
pub(crate) fn integer_in(expr: &Expr) -> Option<i64> {
    match expr {
        Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Plus, expr: inner } => integer_in(inner),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => integer_in(expr)?.checked_neg(),
        _ if let Some(Value::Number(digits, false)) = literal(expr) => digits.parse().ok(),
        _ => None,
    }
}

const MARK: &str = "once typed";
/// The marks that stand for `-` and `+` before an operand, which DataFusion refuses for a plain `NUMERIC`.
pub const NEGATED_MARK: &str = "negated";
pub const POSITIVE_MARK: &str = "with a plus sign";
/// The mark of a `coalesce` that stands for its first argument, with the type that both have in common.
pub const MERGED_MARK: &str = "merged by using";
/// The mark of a `coalesce` of two equal values that stands for the one with the wider type.
pub const WIDER_MARK: &str = "the wider one";
/// Like [`MERGED_MARK`], but a string takes the type of the second argument, which is the left side of a right join. A third
/// argument may name that type.
pub const LEFT_TYPE_MARK: &str = "merged in the left type";
/// The mark of an element that is cast with its array, and so must not be an array itself.
pub const ELEMENT_MARK: &str = "element of an array";
/// The mark of a cell of `VALUES` that may be a plain `NUMERIC`.
pub const CELL_MARK: &str = "cell of a list of values";
/// The mark of a column of a recursive query, whose scale may change with each round.
pub const TERM_MARK: &str = "column of a recursion";
/// The same in the select list of its recursive term, which takes the types of the first.
pub const ROUND_MARK: &str = "column of a later round";
/// Marks an item of a list that was written after `IN`, whose items have other types than those of an array after `= ANY`.
pub const LIST_MARK: &str = "written as a list";
/// Marks the operand of a cast to `BPCHAR`, which unlike any other cast keeps the padding of a `CHAR(n)`.
pub const PADDED_MARK: &str = "with its padding";

/// Wraps an expression that must be adjusted as soon as its operands have types, before anything is built on it.
///
/// DataFusion lets a planner step in at a binary operator, with the schema at hand, but not at a `CASE` or a call. So
/// the expression becomes the operand of an operator that nobody can write, and `typing::operands` unwraps it.
pub fn mark(expr: &mut Expr) -> Expr {
    mark_as(expr, MARK)
}

pub(crate) fn mark_as(expr: &mut Expr, mark: &str) -> Expr {
    Expr::Nested(binary(take(expr), BinaryOperator::Custom(mark.to_owned()), null()).into())
}

pub(crate) fn has_mark(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => has_mark(inner),
        Expr::BinaryOp { op, .. } => is_mark(op),
        _ => false,
    }
}

pub fn is_mark(op: &BinaryOperator) -> bool {
    const MARKS: [&str; 10] = [
        MARK,
        NEGATED_MARK,
        POSITIVE_MARK,
        MERGED_MARK,
        WIDER_MARK,
        LEFT_TYPE_MARK,
        ELEMENT_MARK,
        CELL_MARK,
        TERM_MARK,
        ROUND_MARK,
    ];
    matches!(op, BinaryOperator::Custom(name) if MARKS.contains(&name.as_str()))
}

pub fn without_plus(mut key: Expr) -> Expr {
    let _ = silt_sql::walk::walk_expressions_mut(&mut key, |part| {
        match part {
            Expr::UnaryOp { op: ast::UnaryOperator::Plus, expr } => *part = take(expr),
            Expr::BinaryOp { left, op: BinaryOperator::Custom(mark), .. } if mark == POSITIVE_MARK => {
                *part = take(left);
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    key
}
