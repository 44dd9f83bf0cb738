//! The rules for the types that only PostgreSQL's catalogs have, which [`super::text_types`] applies as it walks a plan.
//!
//! A `regclass` and its like are OIDs wherever they are compared, joined or sorted, and become names only where they become
//! text: in a cast, in a function that prints its arguments, and in the result. The same goes for the text of an `int2vector`.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Int32Type};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, ScalarUDF, cast, lit};
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::functions::{Function, LazyUdf, Nulls};
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::PgType;

use crate::system::{SystemType, is_system_scan, looks_up_names, map_items};

/// Gives the internal function of this name, which reads the query's catalog.
pub(crate) type CatalogFunctions<'a> = &'a dyn Fn(&str) -> Arc<ScalarUDF>;

/// The functions that take values of any type, and print them.
const PRINTERS: [&str; 16] = [
    "||",
    "array_to_string",
    "concat",
    "concat_ws",
    "format",
    "json_build_array",
    "json_build_object",
    "json_from_collected",
    "json_of_row",
    "jsonb_build_array",
    "jsonb_build_object",
    "quote_literal",
    "quote_nullable",
    "record",
    "to_json",
    "to_jsonb",
];

/// Whether a plan reads a catalog, or calls a function that looks a name up.
pub(super) fn asks_catalog(plan: &LogicalPlan) -> Result<bool> {
    use TreeNodeRecursion::{Continue, Stop};
    let asks = |expr: &Expr| {
        let Expr::ScalarFunction(call) = expr else { return Ok(false) };
        let name = call.name().trim_start_matches("to_");
        let finds_oid = matches!(SystemType::named(name), Some(SystemType::OidAlias(_)));
        Ok(finds_oid || SystemType::is_mark(expr) || looks_up_names(call.name()))
    };
    let walked = plan.apply_throughout(|node| {
        if is_system_scan(node) {
            return Ok(Stop);
        }
        node.apply_exprs(|root| Ok(if root.exists(asks)? { Stop } else { Continue }))
    })?;
    Ok(walked == Stop)
}

/// Silt's names may be longer than a `name`, so a cast to that type must not cut them in a plan that [asks a catalog](asks_catalog).
pub(super) fn spare_long_names(expr: Expr, functions: CatalogFunctions<'_>) -> Expr {
    match expr {
        Expr::ScalarFunction(call) if call.name() == "cut_name" => functions("cut_unknown_name").call(call.args),
        other => other,
    }
}

/// Adjusts an expression to the types of its children, and returns its own.
pub(super) fn apply(
    expr: &mut Expr,
    types: &[Option<SystemType>],
    schema: &DFSchema,
    functions: CatalogFunctions<'_>,
) -> Result<Option<SystemType>> {
    use SystemType::*;
    if let Expr::ScalarFunction(call) = expr
        && let Some(ty) = SystemType::named(call.name().trim_start_matches("to_").trim_start_matches("as_"))
        && matches!(ty, Oid | OidAlias(_))
    {
        // A `name` is cast by its spelling, as a quoted literal is.
        if ty == OidAlias("regclass") && types.first() == Some(&Some(Name)) {
            call.args.truncate(1);
        }
        return Ok(Some(ty));
    }
    if types.iter().all(Option::is_none) {
        return Ok(None);
    }
    let first = types[0];
    let is_zero_based = matches!(first, Some(Vector | ZeroBased));
    let of_items = first.filter(|_| !is_zero_based);
    let print = |value: &mut Expr, ty: Option<SystemType>| *value = as_text(std::mem::take(value), ty, functions);
    Ok(match expr {
        Expr::Alias(_) => first,
        Expr::Cast(cast) => match cast.field.data_type() {
            DataType::List(item) if is_zero_based && !item.data_type().is_string() => Some(ZeroBased),
            DataType::List(item) if is_zero_based || !item.data_type().is_string() => None,
            DataType::Int32 if first == Some(Char) => {
                *cast.expr = listed_call("byte_code", vec![std::mem::take(&mut cast.expr)]);
                None
            }
            to if to.is_string() || to.is_nested() => {
                print(&mut cast.expr, first);
                None
            }
            _ => None,
        },
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right }) if !is_zero_based => {
            print(left, first);
            print(right, types[1]);
            None
        }
        Expr::Case(case) => {
            let tests = usize::from(case.expr.is_some());
            let results = case.when_then_expr.iter().map(|(_, then)| &**then).zip(types[tests + 1..].iter().step_by(2));
            common(results.chain(case.else_expr.as_deref().zip(types.last())))
        }
        Expr::ScalarFunction(call) => match call.func.name() {
            "named_cast" | "typed_case" | "rectangular" | "array_sort" | "or_empty_array" | "nullif" => first,
            "coalesce" | "greatest" | "least" => common(call.args.iter().zip(types)),
            "make_array" => common(call.args.iter().zip(types)).filter(|_| !is_zero_based),
            "array_flatten" => of_items,
            "array_subscript" if first == Some(Name) && !call.args[0].get_type(schema)?.is_nested() => {
                let position = SHIFTED.call(vec![call.args.swap_remove(1), lit(1)]);
                *expr = listed_call("substr", vec![call.args.swap_remove(0), position, lit(1)]);
                None
            }
            "array_subscript" | "array_part" => {
                for subscript in call.args.iter_mut().skip(1).filter(|_| is_zero_based) {
                    *subscript = SHIFTED.call(vec![std::mem::take(subscript), lit(1)]);
                }
                of_items
            }
            "generate_subscripts" | "array_lower" | "array_upper" | "array_position" | "array_positions"
                if is_zero_based =>
            {
                *expr = SHIFTED.call(vec![std::mem::take(expr), lit(-1)]);
                None
            }
            "pg_typeof" if let Some(OidAlias(name)) = first => {
                let suffix = if call.args[0].get_type(schema)?.is_nested() { "[]" } else { "" };
                *expr = lit(ScalarValue::Utf8View(Some(format!("{name}{suffix}"))));
                None
            }
            // Between arrays, `||` prints nothing.
            "||" if call.args.iter().any(|it| it.get_type(schema).is_ok_and(|ty| ty.is_nested())) => of_items,
            name if PRINTERS.contains(&name) => {
                let is_json = name.contains("json");
                // In JSON, even a plain OID is a string.
                for (value, _) in call.args.iter_mut().zip(types).filter(|(_, ty)| is_json && **ty == Some(Oid)) {
                    let is_array = value.get_type(schema)?.is_nested();
                    *value = cast(std::mem::take(value), PgType { is_array, ..PgType::TEXT }.arrow());
                }
                let aliases = call.args.iter_mut().zip(types).filter(|(_, ty)| matches!(ty, Some(OidAlias(_))));
                aliases.for_each(|(value, ty)| print(value, *ty));
                None
            }
            _ => None,
        },
        Expr::AggregateFunction(call) => match call.func.name() {
            "array_agg" => of_items,
            "min" | "max" | "any_value" | "first_in_order" => first,
            _ => None,
        },
        Expr::WindowFunction(call) => {
            first.filter(|_| ["min", "max", "first_value", "last_value", "lag", "lead"].contains(&call.fun.name()))
        }
        _ => None,
    })
}

/// The type of values of which any may be the result. A constant takes the type of the others, if it can.
fn common<'a>(values: impl Iterator<Item = (&'a Expr, &'a Option<SystemType>)>) -> Option<SystemType> {
    let is_adaptable = |value: &Expr| {
        let value = if let Expr::Cast(cast) = value { &cast.expr } else { value };
        value.as_literal().is_some_and(|constant| constant.is_null() || constant.data_type().is_integer())
    };
    let mut types = values.filter(|(value, ty)| ty.is_some() || !is_adaptable(value)).map(|(_, ty)| *ty);
    let first = types.next()?;
    types.all(|ty| ty == first).then_some(first)?
}

/// Whether the text of such a value differs from that of the value that holds it.
pub(super) fn has_own_text(ty: SystemType) -> bool {
    matches!(ty, SystemType::OidAlias(_) | SystemType::Vector)
}

pub(super) fn as_text(value: Expr, ty: Option<SystemType>, functions: CatalogFunctions<'_>) -> Expr {
    match ty {
        Some(SystemType::OidAlias(alias)) => functions("oid_name").call(vec![value, lit(alias)]),
        Some(SystemType::Vector) => listed_call("array_to_string", vec![value, lit(" ")]),
        _ => value,
    }
}

pub(super) fn listed_call(name: &str, arguments: Vec<Expr>) -> Expr {
    LISTS.overloaded(Kind::Function, name).expect("it is listed").call(arguments)
}

/// `shifted(subscripts, by)` adds a constant to a subscript, or to each of an array of them.
static SHIFTED: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| Some(if types[0].is_nested() { types[0].clone() } else { DataType::Int32 });
    Function::udf("shifted", Nulls::Whenever, returns, |call| {
        let by = call.array_as(1, &DataType::Int32)?.as_primitive::<Int32Type>().values().first().copied().unwrap_or(0);
        map_items(call, &DataType::Int32, |subscripts| {
            let shifted = subscripts.as_primitive::<Int32Type>().unary::<_, Int32Type>(|at| at.saturating_add(by));
            Ok(Arc::new(shifted) as ArrayRef)
        })
    })
});
