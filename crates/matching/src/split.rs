//! One aggregate, split into subtotals of one of its tables and the rest of its work.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, new_null_array};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::datasource::provider_as_source;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, Operator, Projection, TableScanBuilder, binary_expr, ident,
    lit,
};
use itertools::Itertools;
use silt_sql::functions::sum::EXACT_SUM;
use silt_sql::plan_walk::Walk;

use crate::conditions::placeholder;
use crate::leaf::SubtotalsTable;
use crate::rows::TableRows;
use crate::subtotals::{
    Additive, Grouped, NeededSubtotals, QUALIFIER, Subtotal, SubtotalKind, column_name, every_row, null_filter,
    unguarded,
};
use crate::windows::Window;

/// Some of the subtotals, by their places, which come from one source together. Those that are grouped by come first.
pub(crate) type Branch = Vec<usize>;

pub(crate) struct SplitAggregate {
    /// Its steps, and the next two fields, are in terms of the subtotals.
    pub rows: TableRows,
    keys: Vec<Expr>,
    results: Vec<Expr>,
    pub subtotals: Vec<Subtotal>,
    pub schema: SchemaRef,
    /// A key that is there only for the sake of a distinct aggregate above this one.
    distinct_key: Option<usize>,
    output: DFSchemaRef,
}

impl SplitAggregate {
    /// `exprs` are the aggregate's keys and then its calls, in terms of `rows`. `distinct_key` is the place of a key that the
    /// plan above only passes to an aggregate. The error says why it cannot be split.
    pub fn new(
        aggregate: &Aggregate,
        mut rows: TableRows,
        exprs: &[Expr],
        distinct_key: Option<usize>,
    ) -> Result<Self, String> {
        const UNGROUPED: &str = "it groups or joins by a float, an interval, an array or a row";
        let (old_keys, calls) = exprs.split_at(aggregate.group_expr.len());
        let mut needed = NeededSubtotals { schema: &rows.schema, columns: Vec::new() };
        let mut keys = old_keys.to_vec();
        for (_, key) in keys.iter_mut().enumerate().filter(|(at, _)| Some(*at) != distinct_key) {
            *key = needed.group_key(key).ok_or(UNGROUPED)?;
        }
        for expr in rows.steps.iter_mut().flat_map(|step| step.exprs_mut()) {
            *expr = needed.shared(expr).ok_or(UNGROUPED)?;
        }
        let mut results = Vec::new();
        for (call, written) in calls.iter().zip(&aggregate.aggr_expr) {
            let (call, written) = call_in(call).zip(call_in(written)).ok_or("an aggregate is not a plain call")?;
            let ty = written.params.args.first().and_then(|it| it.get_type(aggregate.input.schema()).ok());
            results.push(needed.result(call, &ty.unwrap_or(DataType::Null), old_keys)?);
        }
        // It comes last, so as to show whether anything else needs the same subtotal.
        let others = needed.columns.len();
        if let Some(at) = distinct_key {
            keys[at] = needed.group_key(&keys[at]).ok_or(UNGROUPED)?;
        }
        let is_alone = |&at: &usize| keys[at].try_as_col().is_some() && needed.columns.len() == others + 1;
        // The other branches have a null for that key, so they must have a null for the bits of a bitmap too.
        let has_shared_bits = results.iter().filter_map(call_in).any(|call| {
            let subtotal = call.params.args[0].try_as_col().filter(|it| it.relation == Some(QUALIFIER.into()));
            call.func.name() == "bit_or" && subtotal.is_none()
        });
        let distinct_key = distinct_key.filter(|at| is_alone(at) && !has_shared_bits).map(|_| others);
        if needed.columns.is_empty() {
            needed.kept(&Additive::Count, &every_row());
        }

        let subtotals = needed.columns;
        let field = |(at, subtotal): (usize, &Subtotal)| {
            let ty = match &subtotal.kind {
                SubtotalKind::Additive(Additive::Count) => DataType::Int64,
                SubtotalKind::Additive(Additive::Sum(ty)) => ty.clone(),
                _ => subtotal.expr.get_type(&rows.schema)?,
            };
            let is_in_every_row = subtotal.kind == SubtotalKind::Key && Some(at) != distinct_key;
            Ok(Field::new(column_name(at, subtotal), ty, !is_in_every_row || subtotal.expr.nullable(&rows.schema)?))
        };
        let fields: Result<Vec<Field>> = subtotals.iter().enumerate().map(field).collect();
        let schema = Arc::new(Schema::new(fields.map_err(|error| error.to_string())?));
        Ok(Self { rows, keys, results, subtotals, schema, distinct_key, output: Arc::clone(&aggregate.schema) })
    }

    pub fn whole_branch(&self) -> Branch {
        self.branch_of(0..self.subtotals.len())
    }

    /// The keys that every branch has.
    pub fn groups(&self) -> Branch {
        let keys = self.subtotals.iter().positions(|subtotal| subtotal.kind == SubtotalKind::Key);
        keys.filter(|&at| Some(at) != self.distinct_key).collect()
    }

    /// A branch for the counts and sums, and one for each column whose single values are needed. A rollup that has several of
    /// those columns as keys would be nearly as big as its table.
    pub fn narrow_branches(&self) -> Vec<Branch> {
        let common = self.groups();
        let others = (0..self.subtotals.len()).filter(|at| !common.contains(at)).collect_vec();
        let counted = |at: &usize| match &self.subtotals[*at] {
            Subtotal { kind: SubtotalKind::Additive(_), .. } => BTreeSet::new(),
            // It is what is shown for a key, so it adds few cells or none.
            Subtotal { kind: SubtotalKind::Extreme(function), .. } if function.name() == "first_value" => {
                BTreeSet::new()
            }
            Subtotal { expr, .. } => unguarded(expr).0.column_refs().into_iter().collect(),
        };
        let branch =
            |columns| self.branch_of(common.iter().chain(others.iter().filter(|at| counted(at) == columns)).copied());
        if others.is_empty() { vec![common] } else { others.iter().map(counted).sorted().dedup().map(branch).collect() }
    }

    fn branch_of(&self, places: impl Iterator<Item = usize>) -> Branch {
        let is_call = |at: &usize| !matches!(self.subtotals[*at].kind, SubtotalKind::Key | SubtotalKind::Distinct);
        places.sorted_by_key(is_call).collect()
    }

    /// Rows of all the subtotals, from the columns of one branch.
    pub fn padded(&self, branch: &Branch, columns: &[ArrayRef]) -> Result<RecordBatch> {
        let column = |(at, field): (usize, &Arc<Field>)| match branch.iter().position(|own| *own == at) {
            Some(own) => {
                cast_with_options(&columns[own], field.data_type(), &CastOptions { safe: false, ..Default::default() })
            }
            None => Ok(new_null_array(field.data_type(), columns[0].len())),
        };
        let columns = self.schema.fields().iter().enumerate().map(column).try_collect()?;
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }

    /// A plan whose first columns are a branch, of the table's rows in a region. Each of `ends` compares a window's column with one
    /// more placeholder, after the `placeholders` that the query has. They take the place of those windows' own conditions.
    pub fn edge_plan(&self, branch: &Branch, ends: &[(&Window, Operator)], placeholders: usize) -> Result<LogicalPlan> {
        let (mut keys, mut calls) = (Vec::new(), Vec::new());
        for &at in branch {
            let Subtotal { kind, expr } = &self.subtotals[at];
            let name = self.schema.field(at).name();
            // A scan is quicker with a `FILTER`, but it then computes the argument for every row.
            let (value, filter) = match unguarded(expr) {
                (value @ (Expr::Column(_) | Expr::Literal(..)), filter) => (value, filter.cloned()),
                _ => (expr, None),
            };
            let function = match kind {
                // The planner of the scan's groups goes by their columns' names.
                SubtotalKind::Key if expr.try_as_col().is_some() => {
                    keys.push(expr.clone());
                    continue;
                }
                SubtotalKind::Key | SubtotalKind::Distinct => {
                    keys.push(expr.clone().alias(name));
                    continue;
                }
                SubtotalKind::Extreme(function) => Arc::clone(function),
                SubtotalKind::Additive(Additive::Count) => count_udaf(),
                SubtotalKind::Additive(Additive::Sum(_)) => Arc::clone(&EXACT_SUM),
            };
            let filter = conjunction(filter.into_iter().chain(null_filter(&function, value))).map(Box::new);
            let is_too_narrow = function == *EXACT_SUM && value.get_type(&self.rows.schema)? == DataType::Int16;
            let value =
                if is_too_narrow { value.clone().cast_to(&DataType::Int32, &self.rows.schema)? } else { value.clone() };
            let call = AggregateFunction::new_udf(function, vec![value], false, filter, Vec::new(), None);
            calls.push(Expr::AggregateFunction(call).alias(name));
        }
        // With no keys there is a row even if the edge has none, and it must not make a group above.
        let has_rows = keys.is_empty().then(|| ident("edge rows").gt(lit(0_i64)));
        calls.extend(has_rows.iter().map(|_| count_udaf().call(vec![every_row()]).alias("edge rows")));

        let bound = |(at, (window, op)): (usize, &(&Window, Operator))| {
            binary_expr(window.column.clone().into(), *op, placeholder(placeholders + at, &window.ty))
        };
        let is_replaced = |at: &usize| ends.iter().any(|(window, _)| window.conditions.contains(at));
        let others = self.rows.conditions.iter().enumerate().filter(|(at, _)| !is_replaced(at));
        let mut conditions = ends.iter().enumerate().map(bound).collect_vec();
        conditions.extend(others.map(|(_, condition)| condition.clone()));

        let read = conditions.iter().chain(&keys).chain(&calls).flat_map(Expr::column_refs);
        let read: BTreeSet<usize> = read.map(|column| self.rows.schema.index_of_column(column)).try_collect()?;
        let scan = TableScanBuilder::new(self.rows.scan.table_name.clone(), Arc::clone(&self.rows.scan.source));
        let scan = scan.with_projection(Some(read.into_iter().collect())).with_filters(conditions.clone()).build()?;
        let passed = filtered(LogicalPlan::TableScan(scan), conjunction(conditions))?;
        filtered(LogicalPlan::Aggregate(Aggregate::try_new(passed.into(), keys, calls)?), has_rows)
    }

    /// What takes the aggregate's place in its plan.
    pub fn totals_plan(&self, subtotals: SubtotalsTable) -> Result<LogicalPlan> {
        let leaf = TableScanBuilder::new(QUALIFIER, provider_as_source(Arc::new(subtotals))).build()?;
        let joined =
            self.rows.steps.iter().try_fold(LogicalPlan::TableScan(leaf), |plan, step| step.clone().over(plan))?;
        let mut calls = Vec::new();
        let mut take_call = |part: Expr| {
            if !matches!(part, Expr::AggregateFunction(_)) {
                return Ok(Transformed::no(part));
            }
            let at = calls.iter().position(|call| *call == part).unwrap_or(calls.len());
            if at == calls.len() {
                calls.push(part);
            }
            Ok(Transformed::yes(ident(format!("total {at}"))))
        };
        let results = self.results.iter().map(|result| result.clone().transform_down(&mut take_call).data());
        let results: Vec<Expr> = results.try_collect()?;
        let named = |exprs: &[Expr], kind: &str| {
            exprs.iter().enumerate().map(|(at, expr)| expr.clone().alias(format!("{kind} {at}"))).collect()
        };
        let totals = Aggregate::try_new(joined.into(), named(&self.keys, "group"), named(&calls, "total"))?;
        let columns = (0..self.keys.len()).map(|at| ident(format!("group {at}"))).chain(results);
        let columns = columns.zip(self.output.iter());
        let columns = columns.map(|(column, (table, field))| column.alias_qualified(table.cloned(), field.name()));
        Projection::try_new(columns.collect(), LogicalPlan::Aggregate(totals).into()).map(LogicalPlan::Projection)
    }
}

fn filtered(plan: LogicalPlan, condition: Option<Expr>) -> Result<LogicalPlan> {
    let Some(condition) = condition else { return Ok(plan) };
    Filter::try_new(condition, plan.into()).map(LogicalPlan::Filter)
}

pub(crate) fn call_in(expr: &Expr) -> Option<&AggregateFunction> {
    match expr {
        Expr::Alias(alias) => call_in(&alias.expr),
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    }
}
