//! The names of result columns.
//!
//! PostgreSQL calls `count(*)` `count` and `a + 1` `?column?`, and lets names repeat. DataFusion names a column after
//! its whole expression, and refuses repeats. So every item gets PostgreSQL's name as an alias, and a repeated one
//! also gets a suffix that the client never sees.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, BinaryOperator, DataType, ExactNumberInfo, Expr, Query, Select, SelectItem, SetExpr,
    TimezoneInfo, TrimWhereField, UnaryOperator, VisitorMut,
};
use silt_sql::walk::walk_mut;

use super::syntax::{arguments, integer_in, keep_wide, last_name, literal, name_of, narrow, number, quoted, take};

const SUFFIX_MARK: char = '\u{1f}';
pub const NAMELESS: &str = "?column?";

/// How an item that has no alias is named.
#[derive(Clone, Copy, PartialEq)]
pub enum Naming {
    Postgres,
    /// The columns of a stored view keep the names that they had in data version 12, which got some casts and `CASE`s wrong.
    Stored,
}

/// Gives an alias to each item whose name depends on the [`Naming`], so that it no longer does. It also pins the types of the
/// integers in arithmetic that version 12 took for `BIGINT`s, so that a stored view does not begin to overflow.
pub fn pin_names(query: &mut Query, naming: Naming) {
    struct Pinner(Naming);
    impl VisitorMut for Pinner {
        type Break = ();

        fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
            for item in &mut select.projection {
                if let SelectItem::UnnamedExpr(expr) = item
                    && (depends_on_naming(expr) || (self.0 == Naming::Stored && subquery_of_wildcard(expr).is_some()))
                {
                    let alias = quoted(of_expr(expr, self.0).into_name());
                    *item = SelectItem::ExprWithAlias { expr: take(expr), alias };
                }
            }
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            use BinaryOperator::*;
            match expr {
                Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide | Modulo, right } => {
                    [left, right].into_iter().for_each(|operand| pin_operand(operand, self.0));
                }
                Expr::Function(call) if last_name(&call.name) == "mod" => {
                    let pin = if self.0 == Naming::Stored { keep_wide } else { narrow };
                    arguments(call).filter(|it| integer_in(it).is_some()).for_each(pin);
                }
                _ => {}
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk_mut(query, &mut Pinner(naming));
}

/// Version 12 knew an `INT` only bare, in parentheses, or after one minus.
fn pin_operand(operand: &mut Expr, naming: Naming) {
    let digits = if let Expr::UnaryOp { op: UnaryOperator::Minus, expr } = &*operand { expr } else { &*operand };
    let Some(value) = integer_in(operand).filter(|_| literal(digits).is_none()) else { return };
    match naming {
        Naming::Stored => keep_wide(operand),
        Naming::Postgres if value >= 0 => *operand = number(value),
        Naming::Postgres => {
            *operand = Expr::UnaryOp { op: UnaryOperator::Minus, expr: number(value.unsigned_abs()).into() };
        }
    }
}

fn depends_on_naming(expr: &Expr) -> bool {
    of_expr(expr, Naming::Postgres).into_name() != of_expr(expr, Naming::Stored).into_name()
}

/// The subquery after which an item is named, if only the listing of a wildcard can tell that name.
pub(crate) fn subquery_of_wildcard(expr: &Expr) -> Option<&Query> {
    let Expr::Subquery(query) = without_casts(expr) else { return None };
    matches!(of_subquery(&query.body, Naming::Postgres), Name::None).then_some(query)
}

/// A column's name without its suffix.
pub fn shown(name: &str) -> &str {
    name.split(SUFFIX_MARK).next().unwrap_or(name)
}

/// A name for the column at this position, which the client sees as `name` although an earlier column has that too.
pub fn repeated(name: &str, index: usize) -> String {
    format!("{name}{SUFFIX_MARK}{index}")
}

pub(crate) fn name_columns(select: &mut Select) {
    let has_wildcard = select.projection.iter().any(|item| of_item(item).is_none());
    let mut taken = HashSet::new();
    // A plain column keeps its name in preference to an expression, because the name may be needed to find it.
    let mut items: Vec<_> = select.projection.iter_mut().enumerate().collect();
    items.sort_by_key(|(_, item)| !matches!(item, SelectItem::UnnamedExpr(expr) if is_column(expr)));
    for (index, item) in items {
        let Some(name) = of_item(item) else { continue };
        let (expr, is_unnamed) = match item {
            SelectItem::UnnamedExpr(expr) => (expr, true),
            SelectItem::ExprWithAlias { expr, .. } => (expr, false),
            _ => continue,
        };
        // The suffix is dropped again by `dialect/wildcards.rs`, if the wildcard has no such column.
        let may_be_in_wildcard =
            has_wildcard && is_unnamed && (is_column(without_casts(expr)) || depends_on_naming(expr));
        let repeats = !taken.insert(name.clone()) || may_be_in_wildcard;
        if repeats || (is_unnamed && !is_column(expr)) {
            let alias = quoted(if repeats { repeated(&name, index) } else { name });
            *item = SelectItem::ExprWithAlias { expr: take(expr), alias };
        }
    }
}

/// An item whose result column has this name. A column that has it already needs no alias.
pub fn item(expr: Expr, name: String) -> SelectItem {
    if is_column(&expr) && of_expr(&expr, Naming::Postgres).into_name() == name {
        return SelectItem::UnnamedExpr(expr);
    }
    SelectItem::ExprWithAlias { expr, alias: quoted(name) }
}

/// The name of an item's result column, or `None` if the item is a wildcard.
pub fn of_item(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some(of_expr(expr, Naming::Postgres).into_name()),
        SelectItem::ExprWithAlias { alias, .. } => Some(name_of(alias)),
        _ => None,
    }
}

fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

fn without_casts(expr: &Expr) -> &Expr {
    match expr {
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => without_casts(inner),
        _ => expr,
    }
}

/// What an expression is called.
enum Name {
    None,
    /// The name of a type, or `case`. A cast around it replaces it.
    Weak(String),
    Strong(String),
}

impl Name {
    fn into_name(self) -> String {
        match self {
            Self::None => NAMELESS.to_owned(),
            Self::Weak(name) | Self::Strong(name) => name,
        }
    }
}

fn of_expr(expr: &Expr, naming: Naming) -> Name {
    let is_stored = naming == Naming::Stored;
    let word = match expr {
        Expr::Identifier(ident) => return Name::Strong(name_of(ident)),
        Expr::CompoundIdentifier(idents) => return idents.last().map(name_of).map_or(Name::None, Name::Strong),
        Expr::Function(function) => return Name::Strong(last_name(&function.name)),
        Expr::CompoundFieldAccess { access_chain, .. }
            if let Some(field) = access_chain.iter().rev().find_map(field_name) =>
        {
            return Name::Strong(field);
        }
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } | Expr::CompoundFieldAccess { root: inner, .. } => {
            return of_expr(inner, naming);
        }
        Expr::Cast { expr, data_type, .. } => {
            return match of_expr(without_casts(expr), naming) {
                name @ Name::Strong(_) => name,
                name @ Name::Weak(_) if is_stored => name,
                _ => Name::Weak(of_type(data_type, naming)),
            };
        }
        Expr::TypedString(typed) => return Name::Weak(of_type(&typed.data_type, naming)),
        Expr::Interval(_) => return Name::Weak("interval".to_owned()),
        Expr::Subquery(query) => return of_subquery(&query.body, naming),
        Expr::Case { else_result, .. } => {
            let otherwise = else_result.as_ref().filter(|otherwise| !is_stored || is_column(otherwise));
            return match otherwise.map(|otherwise| of_expr(otherwise, naming)) {
                Some(name @ Name::Strong(_)) => name,
                _ => Name::Weak("case".to_owned()),
            };
        }
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Array(_) => "array",
        Expr::Tuple(_) => "row",
        Expr::Extract { .. } => "extract",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Position { .. } => "position",
        Expr::Overlay { .. } => "overlay",
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        _ => return Name::None,
    };
    Name::Strong(word.to_owned())
}

fn of_subquery(body: &SetExpr, naming: Naming) -> Name {
    match body {
        SetExpr::Select(select) => match select.projection.first() {
            Some(SelectItem::UnnamedExpr(expr)) => Name::Strong(of_expr(expr, naming).into_name()),
            item => item.and_then(of_item).map_or(Name::None, Name::Strong),
        },
        SetExpr::Values(_) => Name::Strong("column1".to_owned()),
        SetExpr::SetOperation { left, .. } if naming == Naming::Postgres => of_subquery(left, naming),
        SetExpr::Query(query) if naming == Naming::Postgres => of_subquery(&query.body, naming),
        _ => Name::None,
    }
}

fn field_name(access: &AccessExpr) -> Option<String> {
    if let AccessExpr::Dot(Expr::Identifier(name)) = access { Some(name_of(name)) } else { None }
}

fn of_type(ty: &DataType, naming: Naming) -> String {
    match ty {
        _ if naming == Naming::Stored => {}
        DataType::Char(_) | DataType::Character(_) => return "bpchar".to_owned(),
        DataType::Float(ExactNumberInfo::Precision(..=24)) => return "float4".to_owned(),
        DataType::Timestamp(_, TimezoneInfo::WithTimeZone) => return "timestamptz".to_owned(),
        DataType::Time(_, TimezoneInfo::WithoutTimeZone) => return "time".to_owned(),
        DataType::Array(ArrayElemTypeDef::SquareBracket(item, _)) => return of_type(item, naming),
        DataType::Custom(name, _) => return last_name(name),
        _ => {}
    }
    let spelled = ty.to_string().to_lowercase();
    let short = match spelled.split(['(', '[']).next().unwrap_or_default() {
        "boolean" => "bool",
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "bigint" => "int8",
        "real" => "float4",
        "double precision" | "float" => "float8",
        "decimal" => "numeric",
        "character varying" => "varchar",
        "timestamp with time zone" => "timestamptz",
        "timestamp without time zone" => "timestamp",
        other => other,
    };
    short.to_owned()
}

#[cfg(test)]
mod tests {
    use datafusion::sql::sqlparser::ast::Statement;

    use super::*;
    use crate::tree::parse::parse_stored;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "the text is fixed")]
    fn a_stored_view_keeps_the_names_that_its_columns_had() {
        let sql = "SELECT CASE WHEN a THEN 0 ELSE sum(b) END, DATE '2020-01-01'::text, 'a'::char(2), b::text FROM t";
        let Statement::Query(mut query) = parse_stored(sql).unwrap() else { panic!("it is a query") };
        pin_names(&mut query, Naming::Stored);
        let names = Vec::from_iter(query.body.as_select().unwrap().projection.iter().filter_map(of_item));
        assert_eq!(names, ["case", "date", "char", "b"]);
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "the text is fixed")]
    fn only_an_old_view_keeps_its_bigints() {
        let pinned = |sql: &str, naming| {
            let Statement::Query(mut query) = parse_stored(sql).unwrap() else { panic!("it is a query") };
            pin_names(&mut query, naming);
            query.to_string()
        };
        let sql = "SELECT a * (-9), a * +9, mod(a, 9), a * -9, a * (9)";
        assert_eq!(pinned(sql, Naming::Stored), "SELECT a * (-9L), a * +9L, mod(a, 9L), a * -9, a * (9)");
        let new = pinned(sql, Naming::Postgres);
        assert_eq!(pinned(&new, Naming::Stored), new);
    }
}
