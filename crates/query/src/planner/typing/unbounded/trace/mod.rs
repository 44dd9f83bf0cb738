//! Computes a rounded number again with all of PostgreSQL's digits, from wherever in the plan it was rounded.
//!
//! If that was below the node that needs it, each node on the way up gets one more column.

pub(super) mod wide;

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Projection, Subquery, Union, lit,
};
use silt_exec::materialized::as_marked;
use silt_sql::functions::arithmetic::{NUMERIC_DIV, NUMERIC_MUL, QUOTIENT_SCALE, exact_scale};
use silt_sql::functions::casts::{NAMED_CAST, TO_NUMERIC, TYPED_CASE};
use silt_sql::functions::unbounded::{BOUNDED, UNBOUNDED};

use self::wide::WideCast;
use super::{is_shown, scale_of};
use crate::planner::typing::rounding::is_repeatable;

/// Columns that are computed from each other can be reached by very many paths.
const MAX_STEPS: usize = 400;
/// DataFusion takes cubic time over nested calls.
const MAX_DEPTH: usize = 48;

/// Where a number's last digits come from. Only numbers of one origin may meet, or exact ones with any.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Provenance {
    /// It has never been rounded.
    Exact,
    /// It may have been rounded where that cannot be undone, as in a table or by `avg`.
    Opaque,
    /// It is computed again from exact numbers.
    FromExact,
    /// It is read again from a text or a float, which may be the rounded copy of a quotient.
    FromCast,
    /// It is computed again from opaque numbers.
    FromOpaque,
    /// It is computed again from a product of numbers of two origins.
    FromBoth,
    /// It is computed from a [cast to over 38 digits](wide), with no rounding, and may meet any number.
    Wide,
    /// It is wide, but also divided or otherwise rounded, so that its copy in a table may have other digits.
    FromWide,
}

impl Provenance {
    pub fn with(self, other: Self) -> Option<Self> {
        match (self, other) {
            (Self::Exact, origin) | (origin, Self::Exact) => Some(origin),
            (Self::Wide, Self::Wide | Self::Opaque) | (Self::Opaque, Self::Wide) => Some(Self::Wide),
            (Self::FromWide, Self::Opaque) | (Self::Opaque, Self::FromWide) => None,
            _ if self.is_wide() || other.is_wide() => Some(Self::FromWide),
            _ => (self == other).then_some(self),
        }
    }

    /// That of a group of numbers.
    fn common(numbers: &[TracedNumber]) -> Option<Self> {
        numbers.iter().map(|number| number.origin).try_fold(Self::Exact, Self::with)
    }

    /// That of a result. A cast may be added to a quotient, though it is not compared with one.
    fn of_operands(operands: &[TracedNumber]) -> Option<Self> {
        let is_true = |it: &TracedNumber| matches!(it.origin, Self::Exact | Self::FromExact | Self::FromCast);
        Self::common(operands).or(operands.iter().all(is_true).then_some(Self::FromExact))
    }

    fn is_wide(self) -> bool {
        matches!(self, Self::Wide | Self::FromWide)
    }

    pub fn is_recomputed(self) -> bool {
        !matches!(self, Self::Exact | Self::Opaque)
    }
}

/// A text if it is [recomputed](Provenance::is_recomputed), and otherwise the number as it was.
#[derive(Clone)]
pub(super) struct TracedNumber {
    pub value: Expr,
    pub origin: Provenance,
}

impl TracedNumber {
    pub fn key(self) -> Expr {
        step("key", [self.value])
    }

    fn text(self) -> Expr {
        if self.origin.is_recomputed() { self.value } else { step("text", [self.value]) }
    }
}

pub(super) fn step(name: &str, operands: impl IntoIterator<Item = Expr>) -> Expr {
    UNBOUNDED.call(std::iter::once(lit(name)).chain(operands).collect())
}

/// Whether it is an operation that can round to the places of a plain `NUMERIC`.
pub(super) fn rounds(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if [&NUMERIC_DIV, &NUMERIC_MUL, &TO_NUMERIC].iter().any(|it| call.func == ***it))
}

/// A function's name, without the types of its overload.
pub(super) fn bare_name(name: &str) -> &str {
    name.split('(').next().unwrap_or(name)
}

/// What all the nodes of a plan share.
#[derive(Default)]
pub(super) struct TracePass {
    /// Whether numbers that round alike may be in different groups.
    pub splits_groups: bool,
    /// Whether two varying numbers are still compared as they are rounded.
    pub matches_rounded: Cell<bool>,
    /// Whether the plan has a cast to over 38 digits.
    pub has_wide_cast: bool,
    /// How many quotients have been traced.
    pub quotients: Cell<usize>,
    columns: Cell<usize>,
    steps: Cell<usize>,
}

impl TracePass {
    pub fn new(splits_groups: bool, has_wide_cast: bool) -> Self {
        Self { splits_groups, has_wide_cast, ..Self::default() }
    }

    /// A later pass over the same plan, which parts no more groups.
    pub fn keeping_groups(&self) -> Self {
        Self { columns: self.columns.clone(), ..Self::new(false, self.has_wide_cast) }
    }

    pub fn new_name(&self) -> String {
        self.columns.update(|count| count + 1);
        format!("__unbounded {}", self.columns.get())
    }
}

/// Traces the expressions of one node.
#[derive(Clone)]
pub(super) struct Tracer<'a> {
    /// The node's inputs, with the columns that have been added to them.
    pub inputs: Vec<LogicalPlan>,
    pub schema: Arc<DFSchema>,
    traced: HashMap<Column, TracedNumber>,
    pub pass: &'a TracePass,
    depth: usize,
}

impl<'a> Tracer<'a> {
    pub fn new(inputs: &[&LogicalPlan], pass: &'a TracePass) -> Self {
        let (schema, inputs) = (Arc::new(merge_schema(inputs)), inputs.iter().copied().cloned().collect());
        Self { inputs, schema, traced: HashMap::new(), pass, depth: 0 }
    }

    fn below(&self, inputs: &[&LogicalPlan]) -> Self {
        Self { depth: self.depth, ..Self::new(inputs, self.pass) }
    }

    /// The numbers, if some can be recomputed and all may meet. Otherwise the inputs stay as they were.
    pub fn recompute<'e>(&mut self, numbers: impl IntoIterator<Item = &'e Expr>) -> Option<Vec<TracedNumber>> {
        self.attempt(|tracer| {
            let traced = numbers.into_iter().map(|number| tracer.start(number)).collect::<Option<Vec<_>>>()?;
            Provenance::common(&traced)?.is_recomputed().then_some(traced)
        })
    }

    pub fn attempt<T>(&mut self, work: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut tracer = self.clone();
        let result = work(&mut tracer)?;
        *self = tracer;
        Some(result)
    }

    pub fn start(&mut self, number: &Expr) -> Option<TracedNumber> {
        self.pass.steps.set(0);
        self.number(number)
    }

    fn number(&mut self, expr: &Expr) -> Option<TracedNumber> {
        silt_host::memory::stop_point();
        self.pass.steps.update(|steps| steps + 1);
        if self.pass.steps.get() > MAX_STEPS || self.depth >= MAX_DEPTH {
            return None;
        }
        self.depth += 1;
        let traced = self.operation(expr);
        self.depth -= 1;
        traced
    }

    fn operation(&mut self, expr: &Expr) -> Option<TracedNumber> {
        let ty = expr.get_type(&self.schema).ok()?;
        let unchanged = |origin| Some(TracedNumber { value: expr.clone(), origin });
        if ty.is_null() {
            return unchanged(Provenance::Exact);
        }
        if let Some(cast) = WideCast::of(expr) {
            return cast.trace(self);
        }
        if exact_scale(&ty).is_some() && is_shown(expr, QUOTIENT_SCALE) {
            return unchanged(Provenance::Opaque);
        }
        if exact_scale(&ty)? < QUOTIENT_SCALE && !matches!(expr, Expr::Cast(_)) {
            return unchanged(Provenance::Exact);
        }
        let (name, operands): (_, Vec<&Expr>) = match expr {
            Expr::Literal(..) | Expr::Placeholder(_) => return unchanged(Provenance::Exact),
            Expr::Alias(alias) => return self.number(&alias.expr),
            Expr::Column(column) => return self.column(column),
            // A cast that the query itself wrote is inside a `named_cast`, so this one has only made two operands alike.
            Expr::Cast(cast) => {
                let from = cast.expr.get_type(&self.schema).ok()?;
                return match exact_scale(&from) {
                    Some(scale) if Some(scale) <= exact_scale(&ty) && ty.is_decimal() => self.number(&cast.expr),
                    _ if exact_scale(&ty)? < QUOTIENT_SCALE => unchanged(Provenance::Exact),
                    _ if from.is_null() || cast.expr.as_literal().is_some() => unchanged(Provenance::Exact),
                    _ => unchanged(Provenance::Opaque),
                };
            }
            Expr::ScalarSubquery(query) if query.outer_ref_columns.is_empty() => {
                let (rows, origin) = self.first_column(query, TracedNumber::text)?;
                let value = if origin.is_recomputed() { Expr::ScalarSubquery(rows) } else { expr.clone() };
                return Some(TracedNumber { value, origin });
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
                ("case", results.map(|result| &**result).collect())
            }
            Expr::Negative(operand) => ("-", vec![operand]),
            Expr::BinaryExpr(it) => match it.op {
                Operator::Plus => ("+", vec![&it.left, &it.right]),
                Operator::Minus => ("-", vec![&it.left, &it.right]),
                Operator::Multiply => ("*", vec![&it.left, &it.right]),
                Operator::Modulo => ("%", vec![&it.left, &it.right]),
                _ => return unchanged(Provenance::Opaque),
            },
            Expr::ScalarFunction(call) => match bare_name(call.name()) {
                _ if call.func == *NUMERIC_DIV => ("/", call.args.iter().collect()),
                _ if call.func == *NUMERIC_MUL => ("*", call.args.iter().collect()),
                _ if call.func == *BOUNDED => return unchanged(Provenance::Exact),
                _ if call.func == *TYPED_CASE => return self.number(&call.args[0]),
                _ if call.func == *NAMED_CAST && !matches!(call.args[0], Expr::Cast(_)) => {
                    return self.number(&call.args[0]);
                }
                _ if call.func == *TO_NUMERIC => {
                    let from = call.args[0].get_type(&self.schema).ok()?;
                    return match from.is_string() || from.is_floating() {
                        true => Some(TracedNumber {
                            value: step("cast", [call.args[0].clone()]),
                            origin: Provenance::FromCast,
                        }),
                        false => self.number(&call.args[0]),
                    };
                }
                name @ ("abs" | "coalesce" | "nullif" | "greatest" | "least") => (name, call.args.iter().collect()),
                _ => return unchanged(Provenance::Opaque),
            },
            _ => return unchanged(Provenance::Opaque),
        };
        let places = operands.iter().filter_map(|it| scale_of(it, &self.schema)).map(i64::from).sum::<i64>();
        let loses_places = name == "/" || name == "*" && places > exact_scale(&ty)?.into();
        let trace = |operand: &Expr| {
            let mut traced = self.number(operand)?;
            // A quotient has at least the places of its operands.
            if name == "/" && traced.origin.is_wide() {
                traced.value = wide::with_places(traced.value, operand, &self.schema)?;
            }
            Some(traced)
        };
        let operands = operands.into_iter().map(trace).collect::<Option<Vec<_>>>()?;
        self.pass.quotients.update(|count| count + usize::from(name == "/"));
        // A number may be divided by its own rounded copy, or subtracted from it, but their product is of no interest.
        let origin = match Provenance::of_operands(&operands).or((name == "*").then_some(Provenance::FromBoth))? {
            Provenance::Exact if rounds(expr) => Provenance::FromExact,
            Provenance::Opaque if rounds(expr) => Provenance::FromOpaque,
            Provenance::Wide if loses_places => Provenance::FromWide,
            origin @ (Provenance::Exact | Provenance::Opaque) => return unchanged(origin),
            origin => origin,
        };
        let operands = operands.into_iter();
        let value = match (expr.clone(), name) {
            (Expr::Case(mut case), _) => {
                let results = case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr);
                results.zip(operands).for_each(|(result, traced)| **result = traced.text());
                Expr::Case(case)
            }
            (Expr::ScalarFunction(call), "coalesce") => call.func.call(operands.map(TracedNumber::text).collect()),
            (Expr::ScalarFunction(call), "nullif" | "greatest" | "least") => {
                call.func.call(operands.map(TracedNumber::key).collect())
            }
            _ => step(name, operands.map(|operand| operand.value)),
        };
        Some(TracedNumber { value, origin })
    }

    /// A subquery that gives its one column in this form.
    pub fn first_column(&self, query: &Subquery, form: fn(TracedNumber) -> Expr) -> Option<(Subquery, Provenance)> {
        let mut below = self.below(&[&query.subquery]);
        let traced = below.number(&query.subquery.schema().columns().first()?.clone().into())?;
        let origin = traced.origin;
        let rows = project(vec![form(traced).alias(self.pass.new_name())], below.inputs.pop()?)?;
        Some((query.with_plan(Arc::new(rows)), origin))
    }

    fn column(&mut self, column: &Column) -> Option<TracedNumber> {
        if let Some(traced) = self.traced.get(column) {
            return Some(traced.clone());
        }
        let find = |(at, input): (usize, &LogicalPlan)| Some((at, input.schema().maybe_index_of_column(column)?));
        let (at, index) = self.inputs.iter().enumerate().find_map(find)?;
        let traced = match self.output(&self.inputs[at], index) {
            Some(TracedColumn::Added { plan, name, origin }) => {
                let added = plan.schema().columns().into_iter().find(|column| column.name == name)?;
                self.inputs[at] = *plan;
                TracedNumber { value: added.into(), origin }
            }
            Some(TracedColumn::Exact) => TracedNumber { value: column.clone().into(), origin: Provenance::Exact },
            None => TracedNumber { value: column.clone().into(), origin: Provenance::Opaque },
        };
        self.traced.insert(column.clone(), traced.clone());
        Some(traced)
    }

    /// What can be had of a column of a plan, unless it is opaque.
    fn output(&self, plan: &LogicalPlan, index: usize) -> Option<TracedColumn> {
        // All the copies of a `WITH` query that is computed once must keep their columns.
        if as_marked(plan).is_some() || plan.inputs().is_empty() {
            return None;
        }
        let (mut below, name) = (self.below(&plan.inputs()), self.pass.new_name());
        let source: Expr = match plan {
            LogicalPlan::Union(union) => return self.output_of_union(union, index, name),
            LogicalPlan::Projection(it) => it.expr[index].clone(),
            LogicalPlan::Aggregate(it) if matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
                let call = &it.aggr_expr[(index + it.aggr_expr.len()).checked_sub(plan.schema().fields().len())?];
                let Expr::AggregateFunction(call) = call.clone().unalias() else { return None };
                return wide::total(it, &call, below, name);
            }
            LogicalPlan::Aggregate(it) => match it.group_expr.iter().chain(&it.aggr_expr).nth(index)?.clone().unalias()
            {
                Expr::AggregateFunction(mut call) if ["min", "max"].contains(&call.func.name()) => {
                    is_repeatable(&Expr::AggregateFunction(call.clone())).then_some(call.params.args.swap_remove(0))?
                }
                Expr::AggregateFunction(call) => return wide::total(it, &call, below, name),
                key => self.pass.splits_groups.then_some(key)?,
            },
            LogicalPlan::Distinct(_) if !self.pass.splits_groups => return None,
            LogicalPlan::SubqueryAlias(it) => Column::from(it.input.schema().qualified_field(index)).into(),
            LogicalPlan::Filter(_)
            | LogicalPlan::Subquery(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Join(_)
            | LogicalPlan::Window(_)
            | LogicalPlan::Distinct(Distinct::All(_)) => Column::from(plan.schema().qualified_field(index)).into(),
            _ => return None,
        };
        let mut traced = below.number(&source)?;
        // A column that is cast to match a wide one, as in a union, has as little room.
        if self.pass.has_wide_cast && !traced.origin.is_recomputed() && wide::is_widened(&source) {
            traced = TracedNumber { value: traced.text(), origin: Provenance::Wide };
        }
        let origin = traced.origin;
        if !origin.is_recomputed() || !is_repeatable(&source) {
            return (origin == Provenance::Exact).then_some(TracedColumn::Exact);
        }
        let plan = match plan {
            LogicalPlan::Projection(it) => {
                project([it.expr.clone(), vec![traced.value.alias(&name)]].concat(), below.inputs.pop()?)?
            }
            LogicalPlan::Aggregate(it) => {
                let (mut keys, mut calls) = (it.group_expr.clone(), it.aggr_expr.clone());
                match index.checked_sub(keys.len()).map(|index| calls[index].clone().unalias()) {
                    Some(Expr::AggregateFunction(mut call)) => {
                        call.params.args = vec![traced.key()];
                        calls.push(Expr::AggregateFunction(call).alias(&name));
                    }
                    _ => keys.push(traced.key().alias(&name)),
                }
                LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(below.inputs.pop()?), keys, calls).ok()?)
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let rows = with_columns(input, vec![traced.key().alias(&name)], below.inputs.pop()?)?;
                LogicalPlan::Distinct(Distinct::All(Arc::new(rows)))
            }
            _ => {
                let name = traced.value.try_as_col()?.name.clone();
                return Some(TracedColumn::Added {
                    plan: Box::new(with_inputs(plan.clone(), below.inputs)?),
                    name,
                    origin,
                });
            }
        };
        Some(TracedColumn::Added { plan: Box::new(plan), name, origin })
    }

    fn output_of_union(&self, union: &Union, index: usize, name: String) -> Option<TracedColumn> {
        let (mut origin, mut inputs) = (Provenance::Exact, Vec::new());
        for side in &union.inputs {
            let mut below = self.below(&[side]);
            let traced = below.number(&Column::from(side.schema().qualified_field(index)).into())?;
            origin = origin.with(traced.origin)?;
            inputs.push(Arc::new(with_columns(side, vec![traced.text().alias(&name)], below.inputs.pop()?)?));
        }
        if !origin.is_recomputed() {
            return (origin == Provenance::Exact).then_some(TracedColumn::Exact);
        }
        let field = vec![Field::new(&name, DataType::Utf8View, true)];
        let schema = union.schema.join(&DFSchema::from_unqualified_fields(field.into(), HashMap::new()).ok()?).ok()?;
        Some(TracedColumn::Added {
            plan: Box::new(LogicalPlan::Union(Union { inputs, schema: schema.into() })),
            name,
            origin,
        })
    }
}

enum TracedColumn {
    /// The column has never been rounded.
    Exact,
    /// The plan has one more column of this name, which has the number in full.
    Added { plan: Box<LogicalPlan>, name: String, origin: Provenance },
}

pub(super) fn project(items: Vec<Expr>, input: LogicalPlan) -> Option<LogicalPlan> {
    Projection::try_new(items, Arc::new(input)).ok().map(LogicalPlan::Projection)
}

/// The columns of a plan and some more, all taken from a wider form of that plan.
pub(super) fn with_columns(plan: &LogicalPlan, more: Vec<Expr>, wider: LogicalPlan) -> Option<LogicalPlan> {
    project(plan.schema().columns().into_iter().map(Expr::Column).chain(more).collect(), wider)
}

pub(super) fn with_inputs(node: LogicalPlan, inputs: Vec<LogicalPlan>) -> Option<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    let node = node.map_children(|input| Ok(Transformed::yes(inputs.next().unwrap_or(input)))).ok()?;
    node.data.recompute_schema().ok()
}
