//! The names of result columns.
//!
//! PostgreSQL calls `count(*)` `count` and `a + 1` `?column?`, and lets names repeat. DataFusion names a column after
//! its whole expression, and refuses repeats. So every item gets PostgreSQL's name as an alias, and a repeated one
//! also gets a suffix that the client never sees.

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast::{AccessExpr, DataType, Expr, Select, SelectItem, SetExpr, TrimWhereField};

use super::syntax::{last_name, name_of, quoted, take};

const SUFFIX_MARK: char = '\u{1f}';
const NAMELESS: &str = "?column?";

/// A column's name without its suffix.
pub(crate) fn shown(name: &str) -> &str {
    name.split(SUFFIX_MARK).next().unwrap_or(name)
}

/// A name for the column at this position, which the client sees as `name` although an earlier column has that too.
pub(crate) fn repeated(name: &str, index: usize) -> String {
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
        let may_be_in_wildcard = has_wildcard && is_unnamed && is_column(without_casts(expr));
        let repeats = !taken.insert(name.clone()) || may_be_in_wildcard;
        if repeats || (is_unnamed && !is_column(expr)) {
            let alias = quoted(if repeats { repeated(&name, index) } else { name });
            *item = SelectItem::ExprWithAlias { expr: take(expr), alias };
        }
    }
}

/// An item whose result column has this name. A column that has it already needs no alias.
pub(crate) fn item(expr: Expr, name: String) -> SelectItem {
    if is_column(&expr) && of_expr(&expr).as_ref() == Some(&name) {
        return SelectItem::UnnamedExpr(expr);
    }
    SelectItem::ExprWithAlias { expr, alias: quoted(name) }
}

/// The name of an item's result column, or `None` if the item is a wildcard.
pub(crate) fn of_item(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some(of_expr(expr).unwrap_or_else(|| NAMELESS.to_owned())),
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

fn of_expr(expr: &Expr) -> Option<String> {
    let word = match expr {
        Expr::Identifier(ident) => return Some(name_of(ident)),
        Expr::CompoundIdentifier(idents) => return idents.last().map(name_of),
        Expr::Function(function) => return Some(last_name(&function.name)),
        Expr::CompoundFieldAccess { access_chain, .. }
            if let Some(field) = access_chain.iter().rev().find_map(field_name) =>
        {
            return Some(field);
        }
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } | Expr::CompoundFieldAccess { root: inner, .. } => {
            return of_expr(inner);
        }
        Expr::Cast { expr, data_type, .. } => return of_expr(without_casts(expr)).or(Some(of_type(data_type))),
        Expr::TypedString(typed) => return Some(of_type(&typed.data_type)),
        Expr::Subquery(query) => match &*query.body {
            SetExpr::Select(select) => return of_item(select.projection.first()?),
            _ => return None,
        },
        Expr::Case { else_result: Some(otherwise), .. } if is_column(otherwise) => return of_expr(otherwise),
        Expr::Case { .. } => "case",
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Array(_) => "array",
        Expr::Tuple(_) => "row",
        Expr::Interval(_) => "interval",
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
        _ => return None,
    };
    Some(word.to_owned())
}

fn field_name(access: &AccessExpr) -> Option<String> {
    if let AccessExpr::Dot(Expr::Identifier(name)) = access { Some(name_of(name)) } else { None }
}

fn of_type(ty: &DataType) -> String {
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
