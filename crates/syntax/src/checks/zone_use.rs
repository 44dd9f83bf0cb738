//! What a query that calls `set_config('TimeZone', …)` computes with the zone.
//!
//! PostgreSQL reads a query's literals first, and then computes its select list from left to right. So the items after the call see
//! the new zone. Here one query has one zone, and its session can run it again in the new one, if nothing needs the old.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use silt_core::ColumnType;
use silt_exec::settings::ZoneUse;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::{TimeZone, input};

pub fn of(plan: &LogicalPlan) -> Result<ZoneUse> {
    let top = if let LogicalPlan::Limit(limit) = plan { &*limit.input } else { plan };
    let mut found = ZoneUse::None;
    plan.apply_throughout(|node| {
        let schema = merge_schema(&node.inputs());
        let is_select_list = std::ptr::eq(node, top) && matches!(node, LogicalPlan::Projection(_));
        let mut follows_call = false;
        node.apply_exprs(|item| {
            item.apply(|expr| {
                if uses_zone(expr, &schema)? {
                    let sees_new_zone = follows_call && !has_local_literal(expr)?;
                    found = found.max(if sees_new_zone { ZoneUse::AfterTheCall } else { ZoneUse::Elsewhere });
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
            follows_call |= is_select_list && sets_zone(item);
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(found)
}

fn sets_zone(item: &Expr) -> bool {
    match item {
        Expr::Alias(alias) => sets_zone(&alias.expr),
        Expr::ScalarFunction(call) if call.name() == "set_config" => {
            text_of(&call.args[0]).is_some_and(|name| name.eq_ignore_ascii_case("timezone"))
        }
        _ => false,
    }
}

/// Whether this operation itself may depend on the zone, whatever its operands do.
fn uses_zone(expr: &Expr, schema: &DFSchema) -> Result<bool> {
    let is_zoned = |value: &Expr| value.get_type(schema).is_ok_and(|ty| has_zone(&ty));
    let mut operands = Vec::new();
    expr.apply_children(|operand| {
        operands.push(is_zoned(operand));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(match expr {
        Expr::Alias(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::AggregateFunction(_) => false,
        Expr::ScalarFunction(call) if call.name() == "named_cast" => false,
        Expr::BinaryExpr(_) if operands == [true, true] => false,
        Expr::Cast(cast) if is_zoned(expr) => operands != [true] && !text_of(&cast.expr).is_some_and(has_offset),
        _ => !operands.is_empty() && (operands.contains(&true) || is_zoned(expr)),
    })
}

fn has_zone(ty: &DataType) -> bool {
    match ty {
        DataType::List(item) => has_zone(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_zone(field.data_type())),
        _ => matches!(ty, DataType::Timestamp(_, Some(_))),
    }
}

/// Whether an operand is a literal that PostgreSQL may have read in the old zone.
fn has_local_literal(expr: &Expr) -> Result<bool> {
    let is_local =
        |text: &str| text.starts_with('{') || (moment(text, &TimeZone::utc()).is_some() && !has_offset(text));
    let mut found = false;
    expr.apply_children(|operand| {
        found |= text_of(operand).is_some_and(is_local);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(found)
}

fn has_offset(text: &str) -> bool {
    let other = TimeZone::parse("Asia/Tokyo").expect("it is a zone");
    moment(text, &TimeZone::utc()).is_some_and(|in_utc| Some(in_utc) == moment(text, &other))
}

fn moment(text: &str, zone: &TimeZone) -> Option<silt_core::Value> {
    Some(input::text(ColumnType::TimestampTz, text.as_bytes(), zone, &mut Vec::new()).ok()?.to_value())
}

fn text_of(value: &Expr) -> Option<&str> {
    value.as_literal()?.try_as_str()?
}
