//! The items of `IN` and of `ANY (ARRAY[…])` that PostgreSQL gives a common type before it compares anything.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{BinaryOperator, DataType, Expr, Value};
use itertools::Itertools;
use silt_core::{ColumnType, Error, Result};
use silt_sql::types::declared::column_type;
use silt_sql::walk::walk_expressions;

use crate::tree::syntax::{binary, cast, last_name, literal, string_in, take};

/// For all the copies of a quoted subject.
const MAX_COPIED_TEXT_BYTES: usize = 64 << 20;

pub(super) fn respell(expr: &mut Expr) -> Result<()> {
    use BinaryOperator::*;
    match expr {
        Expr::InList { expr: subject, list, negated }
            if let Some(text) = literal(subject).and_then(|value| value.clone().into_string())
                && list.len() > 1
                && list.iter().any(reads_a_column) =>
        {
            let (lone, constants): (Vec<_>, Vec<_>) = list.drain(..).partition(reads_a_column);
            if text.len() * lone.len() > MAX_COPIED_TEXT_BYTES {
                return Err(Error::unsupported("this text is too long to be compared with so many columns: cast it"));
            }
            // It is read anew for each item that reads a column, and once for all the others.
            let lists = [constants].into_iter().filter(|it| !it.is_empty()).chain(lone.into_iter().map(|it| vec![it]));
            let tests = lists.map(|list| Expr::InList { expr: subject.clone(), list, negated: *negated });
            let whole = tests.tree_reduce(|a, b| binary(a, if *negated { And } else { Or }, b));
            *expr = Expr::Nested(whole.expect("the list has items").into());
        }
        Expr::InList { expr: subject, list, .. } => loosen_strings(subject, list),
        // In parentheses it is built as an array, and not taken for a list.
        Expr::AnyOp { compare_op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right, .. }
        | Expr::AllOp { compare_op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right, .. }
            if matches!(&**right, Expr::Array(array) if may_mix_types(&array.elem)) =>
        {
            **right = Expr::Nested(take(right).into());
        }
        _ => {}
    }
    Ok(())
}

/// What `BETWEEN` stands for.
pub fn as_comparisons(subject: &Expr, low: &mut Expr, high: &mut Expr, negated: bool) -> Expr {
    use BinaryOperator::*;
    let (above, both, below) = if negated { (Lt, Or, Gt) } else { (GtEq, And, LtEq) };
    let compared = |op, end| binary(subject.clone(), op, take(end));
    Expr::Nested(binary(compared(above, low), both, compared(below, high)).into())
}

fn reads_a_column(item: &Expr) -> bool {
    let found = walk_expressions(item, |part| match part {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn uncast(item: &Expr) -> &Expr {
    match item {
        Expr::Cast { expr, .. } | Expr::Nested(expr) => uncast(expr),
        _ => item,
    }
}

/// Where an `IN` list has several constants, they take the subject's type of string. A `VARCHAR` compares as that would.
fn loosen_strings(subject: &Expr, list: &mut [Expr]) {
    if list.iter().filter(|item| literal(uncast(item)).is_some()).count() < 2 {
        return;
    }
    for item in list {
        let (Expr::Cast { data_type, .. }, Some(text)) = (&*item, string_in(uncast(item))) else { continue };
        let would_differ = match column_type(data_type) {
            Ok(ColumnType::Char { .. }) => literal(subject).is_none(),
            ty => ty == Ok(ColumnType::Text) && text.ends_with(' '),
        };
        if would_differ {
            *item = cast(take(item), DataType::Varchar(None));
        }
    }
}

/// Elements of one kind keep their values in their common type.
#[derive(PartialEq)]
enum ElementKind<'a> {
    Quoted,
    ExactNumber,
    Row,
    Declared(&'a DataType),
    Unknown(&'a Expr),
}

fn may_mix_types(elements: &[Expr]) -> bool {
    !elements.iter().filter(|element| literal(element) != Some(&Value::Null)).map(kind_of).all_equal()
}

fn kind_of(element: &Expr) -> ElementKind<'_> {
    use ColumnType::*;
    match element {
        Expr::Value(value) if matches!(value.value, Value::Number(..)) => ElementKind::ExactNumber,
        Expr::Value(_) => ElementKind::Quoted,
        Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => kind_of(inner),
        Expr::TypedString(typed) => ElementKind::Declared(&typed.data_type),
        Expr::Cast { data_type, .. } => match column_type(data_type) {
            Ok(SmallInt | Int | BigInt | Numeric { .. } | AnyNumeric) => ElementKind::ExactNumber,
            _ => ElementKind::Declared(data_type),
        },
        Expr::Tuple(_) => ElementKind::Row,
        Expr::Function(call) if last_name(&call.name) == "row" => ElementKind::Row,
        _ => ElementKind::Unknown(element),
    }
}
