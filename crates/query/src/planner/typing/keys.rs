//! Makes a plan compare, sort and group values by keys, where equal values may be stored differently.
//!
//! For `JSONB` and `BPCHAR`, [`super::text_types`] finds the places. Intervals show in Arrow's types, and their keys are their lengths.
//! A plain `NUMERIC` shows there too, and its key leaves out its scale.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::functions_aggregate::expr_fn::{first_value, min};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, Projection, RecursiveQuery, lit, when,
};
use silt_sql::functions::array_order::{ARRAY_KEY, WITH_ONE_ZERO, has_floats};
use silt_sql::functions::intervals::{INTERVAL_KEY, has_interval};
use silt_sql::functions::json::marked::MARK_JSONB;
use silt_sql::functions::json::order::JSONB_KEY;
use silt_sql::functions::numeric::NUMERIC_KEY;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::NUMERIC;

use super::jsonb_rows;
use super::nominal::Nominal;
use super::padding::{self, BPCHAR};
use super::system_types::listed_call;
use crate::planner::workarounds::signed_zeros::{regrouped, with_signs_of_zeros};

/// Replaces a value with its key.
pub(super) fn use_key(value: &mut Expr) {
    *value = JSONB_KEY.call(vec![std::mem::take(value).unalias()]);
}

/// Whether a value of these two types has a key that takes its place.
pub(super) fn has_key(nominal: Option<Nominal>, ty: &DataType) -> bool {
    // A row of `json_each` is marked with the type of its JSON field, but it is not JSON itself.
    match (nominal, ty) {
        (Some(Nominal::RowWithJsonb { .. }), DataType::Struct(_) | DataType::List(_)) => true,
        (_, DataType::Struct(_)) => false,
        _ => nominal == Some(Nominal::Jsonb),
    }
}

/// Replaces a value with its key, if it [has one](has_key).
pub(super) fn use_any_key(value: &mut Expr, nominal: Option<Nominal>, schema: &DFSchema) {
    match nominal {
        Some(Nominal::Jsonb) if !is_row(value, schema) => use_key(value),
        Some(Nominal::RowWithJsonb { .. }) if jsonb_rows::holds_rows(value, schema) => {
            jsonb_rows::use_key(value, nominal)
        }
        Some(BPCHAR) => padding::use_key(value, value.get_type(schema).is_ok_and(|ty| ty.is_list())),
        _ => {}
    }
}

/// The keys of a plan's first column.
pub(super) fn keys_of_rows(rows: Arc<LogicalPlan>, use_key: impl Fn(&mut Expr, &DFSchema)) -> Result<Arc<LogicalPlan>> {
    let mut key = Expr::from(rows.schema().qualified_field(0));
    use_key(&mut key, rows.schema());
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(vec![key.alias("__key")], rows)?)))
}

/// Changes a call that sorts an array, or that says that a sorted one is to be distinct, if the elements have keys. `first` is
/// the type of its first argument. Returns whether it was such a call.
pub(super) fn sort_by_keys(expr: &mut Expr, first: Option<Nominal>, schema: &DFSchema) -> bool {
    let (Expr::ScalarFunction(call), false) = (&mut *expr, jsonb_rows::is_row(first)) else { return false };
    let has_intervals = |array: &Expr| array.get_type(schema).is_ok_and(|ty| has_interval(&ty));
    let is_nested =
        |array: &Expr| matches!(array.get_type(schema), Ok(DataType::List(item)) if item.data_type().is_nested());
    let by_keys = |arguments: Vec<Expr>, distinct| {
        let defaults = ["ASC", "NULLS FIRST", distinct].into_iter().skip(arguments.len() - 1).map(lit);
        let name = if first == Some(BPCHAR) { "sort_bpchars" } else { "sort_by_keys" };
        listed_call(name, arguments.into_iter().chain(defaults).collect())
    };
    match (call.func.name(), &mut call.args[..]) {
        ("array_sort", [array, ..]) if matches!(first, Some(Nominal::Jsonb | BPCHAR)) || has_intervals(array) => {
            *expr = by_keys(std::mem::take(&mut call.args), "ALL");
        }
        // Arrow would put the nulls inside a row or an array where it is told to put a null element.
        ("array_sort", [array, order, nulls])
            if is_nested(array) && (*order == lit("DESC")) != (*nulls == lit("NULLS FIRST")) =>
        {
            *expr =
                listed_call("sort_nested", std::mem::take(&mut call.args).into_iter().chain([lit("ALL")]).collect());
        }
        // Floats sort well enough, but the two zeros would both be kept.
        ("named_cast", [Expr::ScalarFunction(sort), marker])
            if sort.name() == "array_sort"
                && *marker == lit("DISTINCT")
                && sort.args[0].get_type(schema).is_ok_and(|ty| has_floats(&ty)) =>
        {
            *expr = by_keys(std::mem::take(&mut sort.args), "DISTINCT");
        }
        ("named_cast", [Expr::ScalarFunction(sort), marker])
            if ["sort_by_keys", "sort_bpchars", "sort_nested"].contains(&sort.name()) && *marker == lit("DISTINCT") =>
        {
            sort.args[3] = marker.clone();
        }
        _ => return false,
    }
    true
}

/// Makes a node that groups its rows do so by the keys of `JSONB` and `BPCHAR`. `types` are those of its columns.
pub(super) fn group_by_nominal_keys(node: LogicalPlan, types: &[Option<Nominal>]) -> Result<LogicalPlan> {
    if let LogicalPlan::RecursiveQuery(query) = node {
        return with_marked_jsonb(query, types);
    }
    let has_sets = matches!(&node, LogicalPlan::Aggregate(it) if matches!(it.group_expr[..], [Expr::GroupingSet(_)]));
    let grouped = group_by_keys(
        &node,
        "JSONB",
        |index, ty| match types[index] {
            // In grouping sets, it has been trimmed already.
            Some(BPCHAR) => !has_sets,
            nominal => has_key(nominal, ty) && !(has_sets && has_key_in_sets(nominal)),
        },
        |index, value| match types[index] {
            ty @ Some(Nominal::RowWithJsonb { .. }) => jsonb_rows::use_key(value, ty),
            Some(BPCHAR) => padding::use_key(value, node.schema().field(index).data_type().is_list()),
            _ => use_key(value),
        },
    )?;
    match grouped {
        Some(grouped) => Ok(grouped),
        None if has_sets => with_values_of_keys(node, |index, _| has_key_in_sets(types[index])),
        None => Ok(node),
    }
}

/// Has the terms of a recursive `UNION` [mark](silt_sql::functions::json::marked) their `JSONB`, so that it finds its repeats by keys.
fn with_marked_jsonb(mut query: RecursiveQuery, types: &[Option<Nominal>]) -> Result<LogicalPlan> {
    let is_jsonb = |index: usize| has_key(types[index], query.schema.field(index).data_type());
    if query.is_distinct && (0..types.len()).any(is_jsonb) {
        let item = |(index, column): (usize, Column)| {
            let (value, leaves) = (column.clone().into(), jsonb_rows::as_argument(jsonb_rows::as_row(types[index])));
            let value = if is_jsonb(index) { MARK_JSONB.call(vec![value, leaves]) } else { value };
            value.alias_qualified(column.relation, column.name)
        };
        for term in [&mut query.static_term, &mut query.recursive_term] {
            let items = term.schema().columns().into_iter().enumerate().map(item).collect();
            *term = Arc::new(LogicalPlan::Projection(Projection::try_new(items, Arc::clone(term))?));
        }
    }
    Ok(LogicalPlan::RecursiveQuery(query))
}

/// A term of a recursive query as it was before [its `JSONB` was marked](with_marked_jsonb).
pub(super) fn unmarked_term(term: &LogicalPlan) -> &LogicalPlan {
    let is_marked =
        |item: &Expr| matches!(item.clone().unalias(), Expr::ScalarFunction(call) if call.func == *MARK_JSONB);
    match term {
        LogicalPlan::Projection(marks) if marks.expr.iter().any(is_marked) => unmarked_term(&marks.input),
        _ => term,
    }
}

/// Whether grouping sets are given the keys of such values in their place.
pub(super) fn has_key_in_sets(nominal: Option<Nominal>) -> bool {
    nominal == Some(BPCHAR) || jsonb_rows::is_row(nominal)
}

/// The key of a row is made one value, since a row with null fields would pass for one that its set has left out.
pub(super) fn use_key_in_sets(value: &mut Expr, nominal: Option<Nominal>, schema: &DFSchema) {
    use_any_key(value, nominal, schema);
    if jsonb_rows::is_row(nominal) {
        *value = ARRAY_KEY.call(vec![std::mem::take(value)]);
    }
}

/// Makes grouping sets show the value of one of a group's rows, wherever the key that has taken its place is not null.
fn with_values_of_keys(node: LogicalPlan, has_key: impl Fn(usize, &Expr) -> bool) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(totals) = &node else { return Ok(node) };
    let (schema, mut calls) = (node.schema(), totals.aggr_expr.clone());
    let mut columns = Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
    for (index, key) in grouping_set_to_exprlist(&totals.group_expr)?.into_iter().enumerate() {
        if !has_key(index, key) {
            continue;
        }
        let Expr::ScalarFunction(key) = key.clone().unalias() else { continue };
        let value = match &key.args[0] {
            Expr::ScalarFunction(of_fields) if key.func == *ARRAY_KEY => of_fields.args[0].clone(),
            value => value.clone(),
        };
        let (name, (table, field)) = (format!("__shown value {index}"), schema.qualified_field(index));
        // The fields of a null row must be null too, which they are only in a literal.
        let null = lit(ScalarValue::try_new_null(&value.get_type(totals.input.schema())?)?);
        calls.push(one_of(value, field.data_type()).alias(&name));
        let shown =
            when(columns[index].clone().is_null(), null).otherwise(Expr::Column(Column::new_unqualified(name)))?;
        columns[index] = shown.alias_qualified(table.cloned(), field.name());
    }
    if calls.len() == totals.aggr_expr.len() {
        return Ok(node);
    }
    regrouped(&totals.input, totals.group_expr.clone(), calls, totals.aggr_expr.len(), columns)
}

/// The same node, if it groups by intervals or floats, in a form that tells them apart and shows them as PostgreSQL does.
pub(super) fn with_exact_groups(node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let Some(signed) = with_signs_of_zeros(node)? else { return group_by_lengths(node) };
    let regroup = |groups| Ok(Transformed::yes(group_by_lengths(&groups)?.unwrap_or(groups)));
    Ok(Some(signed.map_children(regroup)?.data))
}

/// The same node, grouped by the keys of intervals, of plain `NUMERIC`s, and of arrays and rows of floats. Returns `None` unless it groups by some.
fn group_by_lengths(node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let use_key = |index, value: &mut Expr| {
        let key = match node.schema().field(index).data_type() {
            &NUMERIC => &NUMERIC_KEY,
            ty if has_floats(ty) => &ARRAY_KEY,
            _ => &INTERVAL_KEY,
        };
        *value = key.call(vec![std::mem::take(value).unalias()]);
    };
    let is_of_floats = node.schema().fields().iter().all(|field| !has_interval(field.data_type()));
    let has_number_keys = |totals: &Aggregate| {
        let fields = node.schema().fields();
        fields[..fields.len() - totals.aggr_expr.len()].iter().any(|field| has_equal_numbers(field.data_type()))
    };
    match node {
        LogicalPlan::Aggregate(totals)
            if has_number_keys(totals)
                && let [sets @ Expr::GroupingSet(_)] = &totals.group_expr[..] =>
        {
            let names = NamePreserver::new(node);
            let of_keys = |parent: Expr| {
                parent.map_children(|key| {
                    Ok(Transformed::yes(names.save(&key).restore(with_one_zero(key, totals.input.schema()))))
                })
            };
            // The arguments of `grouping` must still be keys.
            let of_total = |total: &Expr| {
                let changed = total.clone().transform_up(|part| match &part {
                    Expr::AggregateFunction(call) if call.func.name() == "grouping" => of_keys(part),
                    _ => Ok(Transformed::no(part)),
                });
                Ok(names.save(total).restore(changed?.data))
            };
            let calls = totals.aggr_expr.iter().map(of_total).collect::<Result<_>>()?;
            let totals = Aggregate::try_new(Arc::clone(&totals.input), vec![of_keys(sets.clone())?.data], calls)?;
            let grouped = LogicalPlan::Aggregate(totals);
            // This refuses any intervals among the keys.
            group_by_keys(&grouped, "interval", |_, ty| has_interval(ty), use_key)?;
            let has_key =
                |index, key: &Expr| has_equal_numbers(node.schema().field(index).data_type()) && !key.is_volatile();
            return with_values_of_keys(grouped, has_key).map(Some);
        }
        // It takes the two zeros for one by itself.
        LogicalPlan::RecursiveQuery(_) if is_of_floats => return Ok(None),
        _ => {}
    }
    group_by_keys(
        node,
        if is_of_floats { "number" } else { "interval" },
        |_, ty| has_interval(ty) || has_equal_numbers(ty),
        use_key,
    )
}

/// Whether two values of this type may differ only in the scale of a number, or in the sign of a zero that is inside them.
fn has_equal_numbers(ty: &DataType) -> bool {
    *ty == NUMERIC || has_floats(ty)
}

fn with_one_zero(value: Expr, schema: &DFSchema) -> Expr {
    match value.get_type(schema) {
        Ok(NUMERIC) => NUMERIC_KEY.call(vec![value.unalias()]),
        Ok(ty) if has_floats(&ty) => WITH_ONE_ZERO.call(vec![value.unalias()]),
        _ => value,
    }
}

/// The aggregate that gives one of a group's equal values. `min` is by far the faster, and every rewrite can take it in two steps.
fn one_of(value: Expr, ty: &DataType) -> Expr {
    if *ty == NUMERIC { min(value) } else { first_value(value, Vec::new()) }
}

/// Whether a subquery has come to compare the key of a number or of a row that belongs to an outer query.
pub(crate) fn has_outer_key(plan: &LogicalPlan) -> Result<bool> {
    let is_one = |expr: &Expr| {
        let is_key =
            matches!(expr, Expr::ScalarFunction(call) if [&*NUMERIC_KEY, &*WITH_ONE_ZERO].contains(&&call.func));
        Ok(is_key && expr.contains_outer())
    };
    let stop_at = |found: bool| if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
    let walked = plan.apply_throughout(|node| node.apply_exprs(|root| root.exists(is_one).map(stop_at)))?;
    Ok(walked == TreeNodeRecursion::Stop)
}

/// Each group shows the value of one of its rows, as in PostgreSQL. The two functions take the index of a column.
fn group_by_keys(
    node: &LogicalPlan,
    kind: &str,
    has_key: impl Fn(usize, &DataType) -> bool,
    use_key: impl Fn(usize, &mut Expr),
) -> Result<Option<LogicalPlan>> {
    let schema = node.schema();
    let has_key = |index: usize| has_key(index, schema.field(index).data_type());
    let has_any_key = |totals: usize| (0..schema.fields().len() - totals).any(has_key);
    let columns = || Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
    let (input, mut keys, mut totals) = match node {
        LogicalPlan::Distinct(Distinct::All(input)) if has_any_key(0) => (input, columns(), Vec::new()),
        LogicalPlan::Aggregate(totals) if has_any_key(totals.aggr_expr.len()) => {
            (&totals.input, totals.group_expr.clone(), totals.aggr_expr.clone())
        }
        LogicalPlan::RecursiveQuery(query) if query.is_distinct && has_any_key(0) => {
            return not_impl_err!("a recursive query that has {kind} columns needs UNION ALL");
        }
        _ => return Ok(None),
    };
    if matches!(keys[..], [Expr::GroupingSet(_)]) {
        return not_impl_err!("grouping sets cannot have {kind} keys: cast them to text");
    }
    // A key that is written twice has only one column.
    keys = grouping_set_to_exprlist(&keys)?.into_iter().cloned().collect();
    let mut columns = columns();
    for (index, key) in keys.iter_mut().enumerate().filter(|(index, _)| has_key(*index)) {
        let (name, (table, field)) = (format!("__{kind} value {index}"), schema.qualified_field(index));
        totals.push(one_of(key.clone().unalias(), field.data_type()).alias(&name));
        columns[index] = Expr::Column(Column::new_unqualified(name)).alias_qualified(table.cloned(), field.name());
        let value = key.clone().unalias();
        use_key(index, key);
        // The argument of `grouping` is the value, or for a row [the key that grouping sets have](use_key_in_sets).
        let spellings = [value, ARRAY_KEY.call(vec![key.clone().unalias()])];
        *key = std::mem::take(key).alias(format!("__{kind} key {index}"));
        for total in &mut totals {
            let name = NamePreserver::new(node).save(total);
            *total = name.restore(with_grouping_of(std::mem::take(total), &spellings, key)?);
        }
    }
    let groups = LogicalPlan::Aggregate(Aggregate::try_new(Arc::clone(input), keys, totals)?);
    Projection::try_new(columns, Arc::new(groups)).map(LogicalPlan::Projection).map(Some)
}

/// Gives `grouping` the key in place of each argument that stands for it, since DataFusion looks for those among the keys.
fn with_grouping_of(total: Expr, spellings: &[Expr], key: &Expr) -> Result<Expr> {
    let changed = total.transform_up(|mut part| {
        if let Expr::AggregateFunction(call) = &mut part
            && call.func.name() == "grouping"
        {
            let arguments = call.params.args.iter_mut().filter(|it| spellings.contains(&Expr::clone(it).unalias()));
            arguments.for_each(|argument| *argument = key.clone());
        }
        Ok(Transformed::yes(part))
    });
    Ok(changed?.data)
}

fn is_row(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value.get_type(schema), Ok(DataType::Struct(_)))
}
