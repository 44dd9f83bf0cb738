//! Rows that hold `JSONB`, which are compared by keys as their fields are.
//!
//! The type of such a row, or of an array of them, has a bit for each of its *leaves*: the fields, with those of each inner row
//! in that row's place. So in `ROW(1, ROW(doc, 2), doc)` the bits 1 and 3 are set. Only the first 126 leaves count.
//!
//! Whatever gives a row that it was given passes the type on, so a function that is not named here needs no rule.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, lit};
use silt_sql::functions::json::order::{
    JSONB_ROW_KEY, MODE_OF_ROWS, NULLIF_ROW, REPLACE_ROWS, SORT_ROWS, count_leaves, fields_of_rows,
};

use super::nominal::Nominal;

const MARKED_LEAVES: i128 = (1 << 126) - 1;

pub(super) fn is_row(ty: Option<Nominal>) -> bool {
    matches!(ty, Some(Nominal::RowWithJsonb { .. }))
}

fn with_marks(fields: i128) -> Option<Nominal> {
    (fields != 0).then_some(Nominal::RowWithJsonb { fields })
}

fn marks_of(ty: Option<Nominal>) -> i128 {
    if let Some(Nominal::RowWithJsonb { fields }) = ty { fields } else { 0 }
}

/// A plain `JSONB` is like a row that has only it.
pub(super) fn as_row(ty: Option<Nominal>) -> Option<Nominal> {
    if ty == Some(Nominal::Jsonb) { with_marks(1) } else { ty }
}

/// The type of a value that may be any of several. A null field has no mark, so the marks are put together.
pub(super) fn common_type(types: impl IntoIterator<Item = Option<Nominal>>) -> Option<Nominal> {
    with_marks(types.into_iter().fold(0, |all, ty| all | marks_of(ty)))
}

/// The type of a row that has these fields.
pub(super) fn of_fields(fields: &[Expr], types: &[Option<Nominal>], schema: &DFSchema) -> Option<Nominal> {
    if !types.iter().any(|&ty| ty == Some(Nominal::Jsonb) || is_row(ty)) {
        return None;
    }
    let (mut marks, mut leaves) = (0, 0);
    for (field, &ty) in fields.iter().zip(types) {
        let arrow = field.get_type(schema).unwrap_or(DataType::Null);
        let own = if fields_of_rows(&arrow).is_some() { marks_of(ty) } else { (ty == Some(Nominal::Jsonb)).into() };
        marks |= own.checked_shl(leaves).unwrap_or(0) & MARKED_LEAVES;
        leaves += count_leaves(&arrow);
    }
    with_marks(marks)
}

/// The type of the field of a row that has this name.
pub(super) fn of_field(row: &Expr, ty: Option<Nominal>, name: &str, schema: &DFSchema) -> Option<Nominal> {
    let row = row.get_type(schema).ok()?;
    let fields = fields_of_rows(&row)?;
    let (index, field) = fields.find(name)?;
    let marks = marks_of(ty).checked_shr(fields[..index].iter().map(|it| count_leaves(it.data_type())).sum())?;
    let own = with_marks(marks & !(-1_i128).checked_shl(count_leaves(field.data_type())).unwrap_or(0))?;
    Some(if fields_of_rows(field.data_type()).is_some() { own } else { Nominal::Jsonb })
}

pub(super) fn holds_rows(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|ty| fields_of_rows(&ty).is_some())
}

pub(super) fn as_argument(ty: Option<Nominal>) -> Expr {
    lit(ScalarValue::Decimal128(Some(marks_of(ty)), 38, 0))
}

/// Replaces a row, or an array of them, with its key.
pub(super) fn use_key(row: &mut Expr, ty: Option<Nominal>) {
    *row = JSONB_ROW_KEY.call(vec![std::mem::take(row).unalias(), as_argument(ty)]);
}

/// Settles an expression that has such rows among its operands, and returns its type. `types` are those of its children.
pub(super) fn apply(expr: &mut Expr, types: &[Option<Nominal>], schema: &DFSchema) -> Result<Option<Nominal>> {
    let compare = |values: Vec<&mut Expr>, ty| {
        values.into_iter().filter(|it| is_row(ty) && holds_rows(it, schema)).for_each(|value| use_key(value, ty));
    };
    let mut common = common_type(types.iter().copied());
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.supports_propagation() => {
            compare(vec![left, right], common)
        }
        Expr::InList(within) => compare([&mut *within.expr].into_iter().chain(&mut within.list).collect(), common),
        Expr::Between(range) => compare(vec![&mut range.expr, &mut range.low, &mut range.high], common),
        Expr::Case(Case { expr: Some(subject), when_then_expr: branches, .. }) => {
            let (pairs, otherwise) = types[1..].split_at(2 * branches.len());
            let tests = branches.iter_mut().map(|(when, _)| &mut **when);
            compare(
                tests.chain([&mut **subject]).collect(),
                common_type(pairs.iter().step_by(2).chain(&types[..1]).copied()),
            );
            common = common_type(pairs.iter().skip(1).step_by(2).chain(otherwise).copied());
        }
        Expr::ScalarFunction(call) => match (call.func.name(), &mut call.args[..]) {
            ("<" | "<=" | ">" | ">=" | "@>" | "<@" | "&&", values)
            | ("compare_with_any" | "array_position" | "array_positions", values) => {
                compare(values.iter_mut().collect(), common);
            }
            ("nullif", [row, _]) if holds_rows(row, schema) => {
                call.func = NULLIF_ROW.clone();
                call.args.push(as_argument(common));
            }
            ("array_sort", [_, _, _]) => {
                call.func = SORT_ROWS.clone();
                call.args.extend([lit("ALL"), as_argument(common)]);
            }
            ("named_cast", [Expr::ScalarFunction(sort), marker])
                if sort.func == *SORT_ROWS && *marker == lit("DISTINCT") =>
            {
                sort.args[3] = marker.clone();
            }
            // Looking for a null compares no two rows.
            ("array_remove" | "array_replace", [_, Expr::Literal(sought, _), ..]) if sought.is_null() => {}
            (name @ ("array_remove" | "array_replace" | "mode_of"), _) => {
                call.func = if name == "mode_of" { MODE_OF_ROWS.clone() } else { REPLACE_ROWS.clone() };
                call.args.push(as_argument(common));
            }
            ("greatest" | "least", _) => {
                return not_impl_err!("this function cannot compare rows that hold JSONB");
            }
            _ => {}
        },
        _ => {}
    }
    Ok(common.filter(|_| holds_rows(expr, schema)))
}
