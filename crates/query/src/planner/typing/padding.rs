//! The trailing spaces of a `CHAR(n)`, which PostgreSQL shows but does not compare, and drops when it makes a text of one.
//!
//! Such a value is held in one of two ways, and its type says which:
//!
//! | type | `'US '` is held as | because |
//! |---|---|---|
//! | `CHAR(3)` | `'US'` | The type says what the padding is. So a column is compared, sorted and grouped as it is stored. |
//! | `BPCHAR` | `'US '` | It has no length: it is what a choice among several lengths gives, such as `coalesce(code, '-')`. |
//!
//! Every operand of every expression has an [`OperandRole`], which says whether it is padded, trimmed or left alone. Unless
//! [`role_of`] knows better it becomes a text, so a function that is not named here needs no rule.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, NullEquality, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::Operator::{self, *};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Projection, Subquery, cast, lit};
use silt_sql::functions::bpchar;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::PgType;
use silt_syntax::tree::syntax::PADDED_MARK;

use super::nominal::Nominal;
use super::pairs;
use super::system_types::listed_call;
use crate::system::SystemType;

pub(super) const BPCHAR: Nominal = Nominal::Char { max_chars: None };
const VARCHAR: Nominal = Nominal::Varchar { max_chars: None };
const COMPARISONS: [Operator; 8] = [Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom];
/// The functions that print all their arguments, whatever their types.
const PRINTERS: [&str; 12] = [
    "array_to_json",
    "concat",
    "json_build_array",
    "json_build_object",
    "json_from_collected",
    "json_from_collected_rows",
    "json_of_row",
    "jsonb_build_array",
    "jsonb_build_object",
    "row_to_json",
    "to_json",
    "to_jsonb",
];

/// What an expression does with one of its operands. For an array, it is what it does with the elements.
#[derive(Clone, Copy, PartialEq)]
enum OperandRole {
    /// It reads it as a text, or only sorts or groups by it.
    Text,
    /// It sees the padding.
    Printed,
    /// It compares it with the others of this role, as texts if one of them is a `TEXT`.
    Compared,
    /// It may give it as its result, which has the [common type](common_type) of all those of this role.
    Chosen,
    /// The same, but it compares them too.
    Ranked,
}

/// A string or an array of them, with what is known of its type.
#[derive(Clone, Copy)]
struct StringOperand {
    ty: Option<Nominal>,
    /// Whether it is a quoted literal, a parameter or a null.
    is_untyped: bool,
    is_null: bool,
    is_array: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Respacing {
    None,
    Trim,
    Pad(u32),
    /// To the form of [`Nominal::RankedChar`].
    Rank,
}

/// Pads and trims an expression's operands, and returns its type if that is a `CHAR(n)` or a `VARCHAR`. `types` are those of
/// its children, in order. `is_printed` is what [`prints_rows`] said of its parent.
pub(super) fn apply(
    expr: &mut Expr,
    types: &[Option<Nominal>],
    is_printed: bool,
    schema: &DFSchema,
) -> Result<Option<Nominal>> {
    if !types.iter().any(|&ty| is_char(ty) || is_varchar(ty)) {
        return Ok(None);
    }
    let mut operands = Vec::new();
    expr.apply_children(|operand| {
        operands.push(StringOperand::of(operand, types[operands.len()], schema));
        Ok(TreeNodeRecursion::Continue)
    })?;
    let name = function_name(expr).to_owned();
    if let ("pg_typeof", [StringOperand { ty: Some(ty), is_array, .. }]) = (&*name, &operands[..]) {
        let ty = PgType { base: ty.shown_as().expect("it is a string"), is_array: *is_array };
        *expr = lit(ScalarValue::Utf8View(Some(ty.to_string())));
        return Ok(None);
    }
    let roles = Vec::from_iter((0..types.len()).map(|index| role_of(expr, index, &operands, is_printed)));
    let with_role = |wanted: &[OperandRole]| {
        Vec::from_iter(operands.iter().zip(&roles).filter(|(_, role)| wanted.contains(role)).map(|(it, _)| *it))
    };
    let (compared, mut results) =
        (with_role(&[OperandRole::Compared]), with_role(&[OperandRole::Chosen, OperandRole::Ranked]));
    // PostgreSQL looks at the type of `ELSE` first.
    if matches!(&*expr, Expr::Case(case) if case.else_expr.is_some()) {
        results.rotate_right(1);
    }
    let (meets_char, common) = (compared.iter().any(|it| is_char(it.ty)), common_type(&results));
    let has_arrays = compared.iter().chain(&results).any(|it| it.is_array);

    let is_nullif_of_chars = name == "nullif" && meets_char && !compared.iter().any(|it| it.is_text());
    // Where its type cannot say what the padding of the result is, a function that ignores the padding takes over.
    let keeps_padding = match &*name {
        "mode_of" | "array_replace" => common == Some(BPCHAR),
        "array_remove" => types[0] == Some(BPCHAR),
        _ if has_arrays => false,
        "greatest" | "least" | "min" | "max" => common == Some(BPCHAR),
        _ => is_nullif_of_chars && !matches!(types[0], Some(Nominal::Char { max_chars: Some(_) })),
    };

    let mut index = 0;
    let respaced = std::mem::take(expr).map_children(|mut value| {
        let (operand, role) = (operands[index], roles[index]);
        let respacing = match role {
            OperandRole::Printed => operand.converted_to(Some(BPCHAR)),
            OperandRole::Compared | OperandRole::Ranked if keeps_padding => operand.converted_to(Some(BPCHAR)),
            OperandRole::Compared if meets_char && !operand.is_text() => operand.trimmed(),
            OperandRole::Ranked if is_char(common) => operand.trimmed(),
            OperandRole::Chosen => operand.converted_to(common),
            _ => operand.converted_to(None),
        };
        let is_element = match &*name {
            "compare_with_any" => index == 0,
            _ => index > 0 && name.starts_with("array_"),
        };
        if respacing != Respacing::None {
            respacing.apply(&mut value, operand.is_array || (operand.is_untyped && !is_element && has_arrays));
        }
        if keeps_padding && index == 0 && ["min", "max"].contains(&&*name) {
            value = bpchar::RANKED.call(vec![value]);
        }
        index += 1;
        Ok(Transformed::yes(value))
    });
    *expr = respaced?.data;
    if keeps_padding {
        let Expr::ScalarFunction(call) = expr else { return Ok(Some(Nominal::RankedChar)) };
        call.func = Arc::clone(match &*name {
            "greatest" => &bpchar::GREATEST,
            "least" => &bpchar::LEAST,
            "mode_of" => &bpchar::MODE,
            "array_remove" | "array_replace" => &bpchar::REPLACE,
            _ => &bpchar::NULLIF,
        });
        return Ok(Some(BPCHAR));
    }

    Ok(match &*name {
        _ if is_nullif_of_chars => types[0].filter(|&ty| is_char(Some(ty))).or(Some(BPCHAR)),
        "array_position" | "array_positions" => None,
        "array_remove" if is_char(types[0]) => types[0],
        // These take a `VARCHAR` as a text.
        "min" | "max" => common.filter(|&ty| is_char(Some(ty))),
        "named_cast" | "array_subscript" => common,
        _ if is_varchar(common) && !matches!(expr, Expr::Alias(_)) => Some(VARCHAR),
        _ => common,
    })
}

/// Whether its operands take a common type.
pub(super) fn is_list(expr: &Expr) -> bool {
    matches!(expr, Expr::Case(_) | Expr::InList(_))
        || ["make_array", "coalesce", "nvl", "greatest", "least"].contains(&function_name(expr))
}

/// PostgreSQL makes a `name` of each value of such a list, and that keeps the spaces which a `CHAR` would lose.
pub(super) fn refuse_name_beside_char(mut types: impl Iterator<Item = Option<Nominal>> + Clone) -> Result<()> {
    if types.clone().any(is_char) && types.any(|ty| ty == Some(Nominal::System(SystemType::Name))) {
        return not_impl_err!("a name and a CHAR cannot be in one list: cast one of them to text");
    }
    Ok(())
}

/// Takes a list [apart](pairs) if only some of its items are `CHAR`s, since spaces count beside the others. `types` are those of
/// its children, before and after.
pub(super) fn split_mixed_list(expr: &mut Expr, types: &mut Vec<Option<Nominal>>, schema: &DFSchema) -> Result<()> {
    let is_typed = |subject| !StringOperand::of(subject, types[0], schema).is_untyped;
    if !types.iter().any(|&ty| is_char(ty)) || !(types[0].is_none() || is_varchar(types[0])) {
        return Ok(());
    }
    // The subject of a `CASE` takes no type from its items.
    if let Expr::Case(case) = expr
        && types[1..].iter().step_by(2).take(case.when_then_expr.len()).any(|&ty| is_char(ty))
        && let Some(subject @ Expr::Literal(ScalarValue::Utf8(_), _)) = case.expr.as_deref_mut()
    {
        *subject = cast(std::mem::take(subject), DataType::Utf8View);
    }
    if !pairs::subject_of(expr).is_some_and(is_typed) {
        return Ok(());
    }
    let is_case = matches!(expr, Expr::Case(_));
    let places = Vec::from_iter((1..).step_by(if is_case { 2 } else { 1 }).take(pairs::items_of(expr).len()));
    let is_string = |&at: &usize| types[at].is_none() || is_char(types[at]) || is_varchar(types[at]);
    if places.iter().all(is_string) && places.iter().any(|&at| is_char(types[at]) != is_char(types[1])) {
        pairs::take_apart(expr, &|items, mut test| {
            let types = Vec::from_iter([types[0]].into_iter().chain(items.iter().map(|&item| types[places[item]])));
            apply(&mut test, &types, false, schema).map(|_| test)
        })?;
        places.iter().for_each(|&at| types[at] = None);
        types.remove(0);
    }
    Ok(())
}

/// Whether the rows among its operands are only printed. Any other row may be compared, so its fields stay trimmed,
/// unless its whole plan [only prints rows](only_prints_rows).
pub(super) fn prints_rows(expr: &Expr, is_printed: bool) -> bool {
    match (expr, function_name(expr)) {
        (Expr::Cast(cast), _) => match cast.field.data_type() {
            DataType::List(item) => item.data_type().is_string(),
            other => other.is_string(),
        },
        (Expr::Case(case), _) => is_printed && case.expr.is_none(),
        (_, "record" | "named_cast" | "typed_case" | "coalesce" | "make_array") => is_printed,
        (_, name) => {
            PRINTERS.contains(&name) || ["concat_ws", "format", "quote_literal", "quote_nullable"].contains(&name)
        }
    }
}

/// For each operand, whether the result is the same with and without the padding of a `CHAR` there.
pub(super) fn ignores_padding(expr: &Expr) -> Vec<bool> {
    let is_test = matches!(expr, Expr::BinaryExpr(_) | Expr::InList(_) | Expr::Between(_));
    let passes_on = ["record", "||"].contains(&function_name(expr));
    let operand = [StringOperand { ty: None, is_untyped: false, is_null: false, is_array: false }];
    let mut marks = Vec::new();
    let _ = expr.apply_children(|_| {
        marks.push(is_test || !passes_on && role_of(expr, marks.len(), &operand, false) == OperandRole::Text);
        Ok(TreeNodeRecursion::Continue)
    });
    marks
}

fn goes_on(holds: bool) -> TreeNodeRecursion {
    if holds { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop }
}

pub(super) fn makes_rows(plan: &LogicalPlan) -> Result<bool> {
    let walked = plan.apply_throughout(|node| {
        node.apply_exprs(|root| root.exists(|it| Ok(function_name(it) == "record")).map(|has| goes_on(!has)))
    })?;
    Ok(walked == TreeNodeRecursion::Stop)
}

/// Whether nothing in a plan compares a row or takes one apart. Then each is padded where it is made.
pub(super) fn only_prints_rows(plan: &LogicalPlan) -> Result<bool> {
    use TreeNodeRecursion::{Continue, Stop};
    let walked = plan.apply_throughout(|node| {
        let schema = merge_schema(&node.inputs());
        let is_row = |value: &Expr| value.get_type(&schema).ok().is_none_or(|ty| holds_rows(&ty));
        let compares_columns = match node {
            LogicalPlan::Aggregate(totals) if totals.group_expr.iter().any(is_row) => return Ok(Stop),
            LogicalPlan::Unnest(unnest) => return Ok(goes_on(unnest.struct_type_columns.is_empty())),
            LogicalPlan::RecursiveQuery(query) => query.is_distinct,
            other => matches!(other, LogicalPlan::Distinct(_)),
        };
        if compares_columns && schema.fields().iter().any(|field| holds_rows(field.data_type())) {
            return Ok(Stop);
        }
        let has_keys = matches!(node, LogicalPlan::Sort(_) | LogicalPlan::Join(_) | LogicalPlan::Distinct(_));
        node.apply_exprs(|root| {
            if has_keys && is_row(root) {
                return Ok(Stop);
            }
            root.apply(|expr| {
                let mut index = 0..;
                expr.apply_children(|operand| {
                    let index = index.next().unwrap_or_default();
                    Ok(goes_on(!is_row(operand) || passes_row_on(expr, index)))
                })
            })
        })
    })?;
    Ok(walked == Continue)
}

pub(super) fn holds_rows(ty: &DataType) -> bool {
    if let DataType::List(item) = ty { holds_rows(item.data_type()) } else { matches!(ty, DataType::Struct(_)) }
}

/// Whether an expression does nothing with a row at this place but print it, test it for null, or give it as its result.
fn passes_row_on(expr: &Expr, index: usize) -> bool {
    match (expr, function_name(expr)) {
        (Expr::Cast(_) | Expr::IsNull(_) | Expr::IsNotNull(_), _) => true,
        (_, "record" | "record_is_null" | "record_is_not_null") => true,
        (Expr::AggregateFunction(call), _) if call.params.distinct => false,
        (_, name) => {
            name != "array_sort"
                && matches!(role_of(expr, index, &[], true), OperandRole::Printed | OperandRole::Chosen)
        }
    }
}

/// For each kind of [row](Nominal::RowWithChars), the types of those of its fields that are `CHAR(n)`, `BPCHAR` or `JSON`.
#[derive(Default)]
pub(super) struct RowLayouts(Vec<Vec<Option<Nominal>>>);

impl RowLayouts {
    /// The type of a row whose fields have these types, if it has any such field.
    pub(super) fn type_of(&mut self, fields: &[Option<Nominal>]) -> Option<Nominal> {
        let is_noted = |ty: &Nominal| matches!(ty, Nominal::Char { .. } | Nominal::Json);
        let fields = Vec::from_iter(fields.iter().map(|field| field.filter(is_noted)));
        fields.iter().any(Option::is_some).then(|| {
            let layout = self.0.iter().position(|known| *known == fields).unwrap_or_else(|| {
                self.0.push(fields);
                self.0.len() - 1
            });
            Nominal::RowWithChars { layout }
        })
    }

    /// The type of a row's field that has this name, such as `f1`, if its layout has one.
    pub(super) fn of_field(&self, row: Option<Nominal>, name: &str) -> Option<Nominal> {
        let Nominal::RowWithChars { layout } = row? else { return None };
        *self.0[layout].get(name.strip_prefix('f')?.parse::<usize>().ok()?.checked_sub(1)?)?
    }

    /// A value as it is printed.
    pub(super) fn padded(&self, value: Expr, ty: Option<Nominal>) -> Expr {
        let Some(Nominal::RowWithChars { layout }) = ty else { return value };
        let length = |field: &Option<Nominal>| match field {
            Some(Nominal::Char { max_chars: Some(length) }) => lit(*length as i32),
            _ => lit(0),
        };
        bpchar::PADDED_FIELDS.call(std::iter::once(value).chain(self.0[layout].iter().map(length)).collect())
    }
}

fn function_name(expr: &Expr) -> &str {
    match expr {
        Expr::ScalarFunction(call) => call.func.name(),
        Expr::AggregateFunction(call) => call.func.name(),
        Expr::WindowFunction(call) => call.fun.name(),
        _ => "",
    }
}

fn role_of(expr: &Expr, index: usize, operands: &[StringOperand], is_printed: bool) -> OperandRole {
    use OperandRole::*;
    let (arguments, is_distinct) = match expr {
        Expr::Alias(_) => return Chosen,
        Expr::BinaryExpr(binary) if COMPARISONS.contains(&binary.op) => return Compared,
        Expr::InList(_) | Expr::Between(_) => return Compared,
        Expr::Cast(cast) if operands[0].is_array && cast.field.data_type().is_string() => return Printed,
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Binary => return Printed,
        Expr::Case(case) => {
            let Some(index) = index.checked_sub(case.expr.is_some().into()) else { return Compared };
            let is_result = index % 2 == 1 || index == 2 * case.when_then_expr.len();
            return if is_result { Chosen } else { Compared };
        }
        Expr::ScalarFunction(call) => (&call.args, false),
        Expr::AggregateFunction(call) => (&call.params.args, call.params.distinct),
        Expr::WindowFunction(call) => (&call.params.args, call.params.distinct),
        _ => return Text,
    };
    match (function_name(expr), index) {
        _ if index >= arguments.len() => Text,
        (name, _) if PRINTERS.contains(&name) => Printed,
        ("record", _) if is_printed => Printed,
        ("named_cast", 0) if arguments.get(1) == Some(&lit(PADDED_MARK)) => Printed,
        ("concat_ws" | "format", 1..) | ("array_to_string" | "octet_length", 0) => Printed,
        ("~~" | "!~~" | "~~*" | "!~~*" | "~" | "!~" | "~*" | "!~*", 0) => Printed,

        ("@>" | "<@" | "&&" | "<" | "<=" | ">" | ">=" | "nullif" | "compare_with_any", 0 | 1) => Compared,

        ("greatest" | "least" | "array_remove" | "array_replace", _) => Ranked,
        ("array_position" | "array_positions", 0 | 1) => Ranked,
        ("min" | "max" | "array_distinct" | "mode_of", 0) => Ranked,
        // One without an order of its own is [sorted by keys](super::keys::sort_by_keys), which leaves out what is equal.
        ("array_agg", 0) if is_distinct && !is_unsorted_total(expr) => Ranked,
        ("array_sort" | "discrete_percentile_of", 0) => Chosen,

        ("coalesce" | "nvl" | "make_array" | "array_append" | "array_prepend" | "array_cat", _) => Chosen,
        ("||", _) if operands.iter().any(|it| it.is_array) => Chosen,
        ("lag" | "lead", 0 | 2) => Chosen,
        ("array_agg" | "any_value" | "first_in_order" | "first_value" | "last_value" | "nth_value", 0) => Chosen,
        ("array_subscript" | "array_part" | "array_flatten" | "array_repeat" | "or_empty_array", 0) => Chosen,
        ("named_cast" | "typed_case" | "rectangular", 0) => Chosen,
        _ => Text,
    }
}

fn is_unsorted_total(expr: &Expr) -> bool {
    matches!(expr, Expr::AggregateFunction(call) if call.params.order_by.is_empty())
}

/// Among strings, the first that has a type gives it to the rest. They keep a length only if they all have it.
fn common_type(values: &[StringOperand]) -> Option<Nominal> {
    let first = values.iter().find(|it| !it.is_untyped)?.ty;
    match first? {
        Nominal::Char { .. } | Nominal::Varchar { .. } if values.iter().all(|it| it.is_null || it.ty == first) => first,
        Nominal::Char { .. } => Some(BPCHAR),
        Nominal::Varchar { .. } => Some(VARCHAR),
        _ => None,
    }
}

/// [`apply`], for the cells of one column of `VALUES`.
pub(super) fn apply_to_cells(cells: Vec<(&mut Expr, Option<Nominal>)>) -> Option<Nominal> {
    if !cells.iter().any(|&(_, ty)| is_char(ty) || is_varchar(ty)) {
        return None;
    }
    let operand = |(cell, ty): &(&mut Expr, _)| {
        // By now, a literal has been cast to the type of its column.
        let written = if let Expr::Cast(cast) = &**cell { &*cast.expr } else { &**cell };
        StringOperand::of(written, *ty, &DFSchema::empty())
    };
    let operands = Vec::from_iter(cells.iter().map(operand));
    let common = common_type(&operands);
    for ((cell, _), operand) in cells.into_iter().zip(operands) {
        operand.converted_to(common).apply(cell, operand.is_array);
    }
    common
}

/// [`apply`], for a value that is compared with the rows of a subquery.
pub(super) fn apply_to_rows(
    (value, ty): (&mut Expr, Option<Nominal>),
    (rows, row_type): (&mut Subquery, Option<Nominal>),
    schema: &DFSchema,
) -> Result<()> {
    if is_char(ty) || is_char(row_type) {
        let (operand, item) = (StringOperand::of(value, ty, schema), column(rows.subquery.schema(), 0, row_type));
        if !operand.is_text() {
            operand.trimmed().apply(value, item.is_array);
        }
        if item.ty.is_some() {
            item.trimmed().apply_to_column(&mut rows.subquery, 0)?;
        }
    }
    Ok(())
}

/// [`apply`], for the sides of a set operation. `sides` has the columns of each.
pub(super) fn apply_to_sides(node: &mut LogicalPlan, sides: &[(DFSchemaRef, Vec<Option<Nominal>>)]) -> Result<()> {
    let is_recursive = matches!(node, LogicalPlan::RecursiveQuery(_));
    let (plans, are_compared) = match node {
        LogicalPlan::Union(union) => (union.inputs.iter_mut().collect(), false),
        LogicalPlan::RecursiveQuery(query) => {
            (vec![&mut query.static_term, &mut query.recursive_term], query.is_distinct)
        }
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            (vec![&mut join.left, &mut join.right], true)
        }
        _ => return Ok(()),
    };
    let width = sides.first().map_or(0, |(_, types)| types.len());
    let has_char = |&index: &usize| sides.iter().any(|(_, types)| is_char(types[index]));
    let typing_sides = if is_recursive { &sides[..1] } else { sides };
    let common = Vec::from_iter((0..width).filter(has_char).map(|index| (index, of_union(typing_sides, index))));
    for (plan, (schema, types)) in plans.into_iter().zip(sides) {
        for &(index, common) in &common {
            let own = column(schema, index, types[index]);
            let is_compared = are_compared && is_char(common);
            // The keys of a join have been trimmed already, so its left side can keep its padding.
            let is_key = is_compared && !is_recursive && own.ty == Some(BPCHAR);
            if is_compared
                && is_recursive
                && common == Some(BPCHAR)
                && !is_nested(schema.field(index))
                && sides[0].1[index] == common
            {
                own.converted_to(common).apply_to_column(plan, index)?;
                Respacing::Rank.apply_to_column(plan, index)?;
            } else if !is_key {
                if is_compared { own.trimmed() } else { own.converted_to(common) }.apply_to_column(plan, index)?;
            }
        }
    }
    Ok(())
}

/// The types of a recursive query's columns, given those of its first term. To find its repeated rows, it holds a `BPCHAR` in a
/// form that shows where the padding starts.
pub(super) fn of_rounds(schema: &DFSchema, first: &[Option<Nominal>], is_distinct: bool) -> Vec<Option<Nominal>> {
    let held = |(&ty, field): (&Option<Nominal>, &FieldRef)| match ty {
        Some(BPCHAR) if is_distinct && !is_nested(field) => Some(Nominal::RankedChar),
        _ => ty,
    };
    first.iter().zip(schema.fields()).map(held).collect()
}

/// Whether it is an array of arrays.
fn is_nested(field: &FieldRef) -> bool {
    matches!(field.data_type(), DataType::List(item) if item.data_type().is_nested())
}

/// The type of a union's column, if it is a `CHAR(n)` or a `VARCHAR`.
pub(super) fn of_union(sides: &[(DFSchemaRef, Vec<Option<Nominal>>)], index: usize) -> Option<Nominal> {
    common_type(&Vec::from_iter(sides.iter().map(|(schema, types)| column(schema, index, types[index]))))
}

fn column(schema: &DFSchema, index: usize, ty: Option<Nominal>) -> StringOperand {
    let arrow = schema.field(index).data_type();
    let is_untyped = ty.is_none() && matches!(arrow, DataType::Utf8 | DataType::Null);
    StringOperand { ty, is_untyped, is_null: arrow.is_null(), is_array: arrow.is_list() }
}

/// Makes a `CHAR` fail if it has padding.
pub(super) fn refuse_padding(value: &mut Expr, ty: Option<Nominal>, schema: &DFSchema) {
    let operand = StringOperand::of(value, ty, schema);
    operand.converted_to(Some(BPCHAR)).apply(value, operand.is_array);
    *value = bpchar::UNLESS_PADDED.call(vec![std::mem::take(value)]);
}

/// Replaces a `BPCHAR` with what it is sorted and grouped by.
pub(super) fn use_key(value: &mut Expr, is_array: bool) {
    *value = std::mem::take(value).unalias();
    Respacing::Trim.apply(value, is_array);
}

impl StringOperand {
    fn of(value: &Expr, ty: Option<Nominal>, schema: &DFSchema) -> Self {
        // A quoted literal may already have been cast to the type of an array beside it.
        let (written, is_cast_to_array) = match value {
            Expr::Cast(cast) if cast.field.data_type().is_list() => (&*cast.expr, true),
            _ => (value, false),
        };
        let is_null = matches!(written, Expr::Literal(ScalarValue::Null, _));
        let is_untyped = is_null || matches!(written, Expr::Placeholder(_) | Expr::Literal(ScalarValue::Utf8(_), _));
        let is_array = is_cast_to_array || value.get_type(schema).is_ok_and(|ty| ty.is_list());
        Self { ty, is_untyped, is_null, is_array }
    }

    fn is_text(self) -> bool {
        !self.is_untyped && !is_char(self.ty) && !is_varchar(self.ty)
    }

    fn trimmed(self) -> Respacing {
        let is_trimmed = self.is_null || matches!(self.ty, Some(Nominal::Char { max_chars: Some(_) }));
        if is_trimmed { Respacing::None } else { Respacing::Trim }
    }

    fn converted_to(self, to: Option<Nominal>) -> Respacing {
        match (self.ty, to) {
            (Some(Nominal::Char { max_chars: Some(length) }), Some(BPCHAR)) => Respacing::Pad(length),
            (_, Some(BPCHAR)) => Respacing::None,
            (Some(BPCHAR), _) | (_, Some(Nominal::Char { .. })) => self.trimmed(),
            _ => Respacing::None,
        }
    }
}

impl Respacing {
    fn apply(self, value: &mut Expr, is_array: bool) {
        let padded = |value: Expr, length: u32| listed_call("padded", vec![value, lit(length as i32)]);
        match (self, &mut *value) {
            (Self::None, _) => {}
            (_, Expr::Alias(alias)) => self.apply(&mut alias.expr, is_array),
            (Self::Rank, _) => *value = bpchar::RANKED.call(vec![std::mem::take(value)]),
            (Self::Pad(length), _) => *value = padded(std::mem::take(value), length),
            (_, Expr::Literal(ScalarValue::Utf8(_), _) | Expr::Placeholder(_)) if is_array => {
                *value = padded(cast(std::mem::take(value), DataType::new_list(DataType::Utf8View, true)), 0);
            }
            _ if is_array => *value = padded(std::mem::take(value), 0),
            // It stays a literal, by which a scan can prune.
            (_, Expr::Literal(ScalarValue::Utf8(Some(text)), _)) => text.truncate(text.trim_end_matches(' ').len()),
            _ => *value = listed_call("rtrim", vec![std::mem::take(value)]),
        }
    }

    /// A projection is changed in place, so that its quoted literals can still take the types of another side's columns.
    fn apply_to_column(self, plan: &mut Arc<LogicalPlan>, index: usize) -> Result<()> {
        if self == Self::None {
            return Ok(());
        }
        let schema = Arc::clone(plan.schema());
        let respace = |item: &mut Expr| {
            let (table, field) = schema.qualified_field(index);
            let mut value = std::mem::take(item).unalias();
            self.apply(&mut value, field.data_type().is_list());
            *item = value.alias_qualified(table.cloned(), field.name());
        };
        match Arc::make_mut(plan) {
            LogicalPlan::Projection(projection) => respace(&mut projection.expr[index]),
            LogicalPlan::Distinct(Distinct::All(input)) => self.apply_to_column(input, index)?,
            LogicalPlan::SubqueryAlias(alias) => self.apply_to_column(&mut alias.input, index)?,
            _ => {
                let mut columns = Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
                respace(&mut columns[index]);
                *plan = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, Arc::clone(plan))?));
            }
        }
        Ok(())
    }
}

fn is_varchar(ty: Option<Nominal>) -> bool {
    matches!(ty, Some(Nominal::Varchar { .. }))
}

pub(super) fn is_char(ty: Option<Nominal>) -> bool {
    matches!(ty, Some(Nominal::Char { .. }))
}
