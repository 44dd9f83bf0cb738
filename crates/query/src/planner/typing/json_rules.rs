//! What each expression does with operands of `JSON` and `JSONB`, whose types [`super::text_types`] has worked out.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, DFSchemaRef, DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast, lit};
use silt_core::Error;
use silt_core::error::SqlState;
use silt_sql::error::to_datafusion;
use silt_sql::functions::casts::{TO_JSON, TO_JSONB};
use silt_sql::functions::json::build::EMBEDDED;
use silt_sql::functions::json::order::MODE_OF_ROWS;
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::functions::overloads::Overloads;
use silt_sql::functions::signature::Type;
use silt_sql::types::{TimeZone, convert};

use super::jsonb_rows::{self, is_row};
use super::keys::{use_any_key, use_key, use_key_in_sets};
use super::nominal::{Nominal, TextType};
use super::padding;
use super::system_types::listed_call;

pub(super) fn is_json(ty: TextType) -> bool {
    matches!(ty, Some(Nominal::Json | Nominal::Jsonb))
}

pub(super) fn refusal(what: impl std::fmt::Display) -> DataFusionError {
    let message = format!("{what} does not exist for these types: JSON, JSONB and text need casts between them");
    to_datafusion(Error::invalid(SqlState::UNDEFINED_FUNCTION, message))
}

fn is_untyped(expr: &Expr) -> bool {
    match expr {
        Expr::Literal(value, _) => matches!(value, ScalarValue::Utf8(_) | ScalarValue::Null),
        _ => matches!(expr, Expr::Placeholder(_)),
    }
}

fn is_null(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(ScalarValue::is_null)
}

/// Checks that an expression is of the wanted type, or reads it as that type if it has none yet.
pub(super) fn require(expr: &mut Expr, ty: TextType, wanted: Nominal) -> Result<()> {
    match expr {
        _ if ty == Some(wanted) => {}
        Expr::Literal(value, _) if value.is_null() => {}
        Expr::Literal(text @ ScalarValue::Utf8(_), _) => {
            let wanted = wanted.shown_as().expect("it is a kind of JSON");
            let json = convert(&text.to_array()?, wanted.into(), &TimeZone::utc()).map_err(to_datafusion)?;
            *text = ScalarValue::try_from_array(&json, 0)?.cast_to(&DataType::Utf8)?;
        }
        Expr::Placeholder(_) => *expr = cast_to_json(std::mem::take(expr), wanted),
        // DataFusion casts the literals of `VALUES` to the type of their column.
        Expr::Cast(implicit) if is_untyped(&implicit.expr) && implicit.field.data_type().is_string() => {
            require(&mut implicit.expr, None, wanted)?;
        }
        _ => return Err(refusal("this function or operator")),
    }
    Ok(())
}

fn cast_to_json(expr: Expr, ty: Nominal) -> Expr {
    if ty == Nominal::Json { &TO_JSON } else { &TO_JSONB }.call(vec![expr])
}

/// The common type of values of which any may be the result.
pub(super) fn unify<'a>(values: impl Iterator<Item = (&'a mut Expr, TextType)>) -> Result<TextType> {
    let values: Vec<_> = values.collect();
    let Some(json) = values.iter().find_map(|&(_, ty)| ty.filter(|_| is_json(ty))) else { return Ok(None) };
    values.into_iter().try_for_each(|(value, ty)| require(value, ty, json))?;
    Ok(Some(json))
}

/// Prepares values that are compared with each other. The type `JSON` has no comparisons.
fn compare<'a>(values: impl Iterator<Item = (&'a mut Expr, TextType)>) -> Result<TextType> {
    let mut values: Vec<_> = values.collect();
    match unify(values.iter_mut().map(|(value, ty)| (&mut **value, *ty)))? {
        Some(Nominal::Jsonb) => values.into_iter().for_each(|(value, _)| use_key(value)),
        Some(_) => return Err(refusal("this comparison")),
        None => {}
    }
    Ok(None)
}

pub(super) fn common_column_type(sides: &[(DFSchemaRef, Vec<TextType>)], index: usize) -> Result<TextType> {
    let typed = sides.iter().filter(|(schema, _)| !schema.field(index).data_type().is_null());
    let types: Vec<_> = typed.map(|(_, types)| types[index]).collect();
    padding::refuse_name_beside_char(types.iter().copied())?;
    match types[..] {
        [first, ..] if types.iter().all(|&ty| ty == first) => Ok(first),
        _ if types.iter().any(|&ty| is_json(ty)) => Err(refusal("UNION")),
        _ => Ok(jsonb_rows::common_type(types).or_else(|| padding::of_union(sides, index))),
    }
}

/// For a function or an operator that has PostgreSQL's signatures.
pub(super) fn by_signature(call: &mut ScalarFunction, types: &[TextType], schema: &DFSchema) -> Result<TextType> {
    let overloads = Overloads::of(&call.func).expect("it was checked");
    if !overloads.mentions_json() && !types.iter().any(|&ty| is_json(ty)) {
        return Ok(None);
    }
    let (parameters, returns) = overloads.signature_for(&call.args, schema)?;
    let as_json =
        |ty: Type| ty.concrete().and_then(|ty| ty.as_column()).and_then(Nominal::of).filter(|&ty| is_json(Some(ty)));
    // These four are listed for JSONB, and do the same for JSON.
    let reads_json = ["->", "->>", "#>", "#>>"].contains(&call.func.name()) && types[0] == Some(Nominal::Json);
    let as_json = |ty: Type| as_json(if reads_json && ty == Type::Jsonb { Type::Json } else { ty });
    let parameters_are_index = parameters.get(1) == Some(&Type::Int4);
    let mut elements = Vec::new();
    for ((argument, &ty), parameter) in call.args.iter_mut().zip(types).zip(parameters) {
        match (parameter, as_json(parameter)) {
            (_, Some(wanted)) => require(argument, ty, wanted)?,
            (Type::Array | Type::Element, _) => elements.push((argument, ty)),
            _ if !is_json(ty) => {}
            (Type::Any, _) if as_json(returns).is_some() => {
                let embedded = match argument.get_type(schema)? {
                    DataType::List(_) => DataType::new_list(EMBEDDED, true),
                    _ => EMBEDDED,
                };
                *argument = cast(std::mem::take(argument), embedded);
            }
            (Type::Any, _) => {}
            _ => return Err(refusal(call.func.name())),
        }
    }
    let element = match call.func.name() {
        "<" | "<=" | ">" | ">=" | "@>" | "<@" | "&&" | "compare_with_any" | "array_position" | "array_positions" => {
            compare(elements.into_iter())?
        }
        // `array_remove(a, NULL)` compares no two values.
        name @ ("array_remove" | "array_replace") if is_json(types[0]) && !is_null(elements[1].0) => {
            return Err(to_datafusion(Error::unsupported(format!("{name} can look only for NULL among JSON values"))));
        }
        _ => unify(elements.into_iter())?,
    };
    // Unlike `JSON`, a scalar of `JSONB` is its own first element.
    if reads_json && parameters_are_index {
        let name = if call.func.name() == "->" { "json_array_element" } else { "json_array_element_text" };
        call.func = LISTS.overloaded(Kind::Function, name).expect("it is listed");
    }
    Ok(match returns {
        Type::Array | Type::Element => element,
        _ => as_json(returns),
    })
}

/// For any other expression that has a JSON operand. `types` are those of its children, in order.
pub(super) fn over_json(expr: &mut Expr, types: &[TextType], schema: &DFSchema) -> Result<TextType> {
    use Operator::*;
    let each = types.iter().copied();
    let by_name = |name: &str| match name {
        "array_agg" | "any_value" | "first_in_order" | "first_value" | "last_value" | "nth_value" => Ok(types[0]),
        "count" | "grouping" => Ok(None),
        // The JSON is only a key to sort or partition by.
        _ if !is_json(types[0]) => Ok(None),
        _ => Err(refusal(name)),
    };
    match expr {
        Expr::IsNull(_) | Expr::IsNotNull(_) => Ok(None),
        Expr::BinaryExpr(BinaryExpr { left, op: StringConcat, right }) => {
            // Beside text, JSON is joined as text.
            let is_jsonb = |operand: &Expr, ty| ty == Some(Nominal::Jsonb) || is_untyped(operand);
            if !is_jsonb(left, types[0]) || !is_jsonb(right, types[1]) {
                return Ok(None);
            }
            let ty = unify([&mut **left, &mut **right].into_iter().zip(each))?;
            *expr = listed_call("jsonb_concat", vec![std::mem::take(left), std::mem::take(right)]);
            Ok(ty)
        }
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => compare([&mut **left, &mut **right].into_iter().zip(each)),
        Expr::InList(within) => compare([&mut *within.expr].into_iter().chain(&mut within.list).zip(each)),
        Expr::Between(range) => compare([&mut *range.expr, &mut *range.low, &mut *range.high].into_iter().zip(each)),
        Expr::Case(case) => {
            let mut each = each;
            let mut typed = |operand| (operand, each.next().flatten());
            let mut tests: Vec<(&mut Expr, _)> = case.expr.as_deref_mut().map(&mut typed).into_iter().collect();
            let mut results = Vec::new();
            for (when, then) in &mut case.when_then_expr {
                tests.push(typed(when));
                results.push(typed(then));
            }
            results.extend(case.else_expr.as_deref_mut().map(typed));
            compare(tests.into_iter())?;
            unify(results.into_iter())
        }
        Expr::Cast(explicit) => {
            let to = explicit.field.data_type();
            let wanted = match to {
                _ if to.is_string() || to.is_nested() => return Ok(None),
                DataType::Boolean if types[0] == Some(Nominal::Jsonb) => "boolean",
                _ if silt_syntax::numbers::is_number(to) && types[0] == Some(Nominal::Jsonb) => "number",
                _ => return Err(refusal("this cast")),
            };
            let scalar = listed_call("jsonb_of_type", vec![std::mem::take(&mut explicit.expr), lit(wanted)]);
            *explicit.expr = if to.is_integer() { cast(scalar, DataType::Decimal128(38, 0)) } else { scalar };
            Ok(None)
        }
        Expr::ScalarFunction(call) => match call.func.name() {
            "nullif" if types.contains(&Some(Nominal::Jsonb)) => {
                let ty = unify(call.args.iter_mut().zip(each))?;
                *expr = listed_call("jsonb_nullif", std::mem::take(&mut call.args));
                Ok(ty)
            }
            // The only rows with named fields that hold JSON are those of `json_each` and its like.
            "named_struct" => Ok(types[types.len() - 1]),
            "get_field" => Ok(types[0].filter(|_| call.args[1] == lit("value"))),
            "coalesce" | "make_array" => unify(call.args.iter_mut().zip(each)),
            "pg_typeof" => {
                let is_array = call.args[0].get_type(schema)?.is_nested();
                let name = if types[0] == Some(Nominal::Json) { "json" } else { "jsonb" };
                *expr = lit(ScalarValue::Utf8View(Some(format!("{name}{}", if is_array { "[]" } else { "" }))));
                Ok(None)
            }
            "numeric" if types[0] == Some(Nominal::Jsonb) => Ok(None),
            "named_cast" | "typed_case" | "rectangular" | "array_sort" => Ok(types[0]),
            "discrete_percentile_of" if types[0] == Some(Nominal::Jsonb) => Ok(types[0]),
            "mode_of" if types[0] == Some(Nominal::Jsonb) => {
                // A lone value is compared like a row that has only that field.
                call.func = MODE_OF_ROWS.clone();
                call.args.push(jsonb_rows::as_argument(Some(Nominal::RowWithJsonb { fields: 1 })));
                Ok(types[0])
            }
            "ordinals" => Ok(None),
            name => Err(refusal(name)),
        },
        Expr::AggregateFunction(call) => {
            let params = &mut call.params;
            let keys = params.order_by.iter_mut().map(|key| &mut key.expr);
            use_keys(keys, &types[params.args.len() + usize::from(params.filter.is_some())..], schema);
            if params.distinct && call.func.name() == "count" {
                use_keys(params.args.iter_mut(), types, schema);
            } else if call.func.name() == "grouping" {
                let rows = params.args.iter_mut().zip(types).filter(|(_, ty)| is_row(**ty));
                rows.for_each(|(row, &ty)| use_key_in_sets(row, ty, schema));
            }
            by_name(call.func.name())
        }
        Expr::WindowFunction(call) => {
            let params = &mut call.params;
            let keys = params.partition_by.iter_mut().chain(params.order_by.iter_mut().map(|key| &mut key.expr));
            use_keys(keys, &types[params.args.len()..], schema);
            match call.fun.name() {
                "lag" | "lead" if is_row(types[0]) => Ok(types[0]),
                "lag" | "lead" => unify(params.args.iter_mut().zip(each).step_by(2)),
                _ if params.args.is_empty() => Ok(None),
                name => by_name(name),
            }
        }
        _ => Err(refusal("this operator")),
    }
}

fn use_keys<'a>(values: impl Iterator<Item = &'a mut Expr>, types: &[TextType], schema: &DFSchema) {
    values.zip(types).for_each(|(value, &ty)| use_any_key(value, ty, schema));
}
