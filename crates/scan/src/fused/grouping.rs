//! What an aggregate's plan asks for, restated over a chain's stored columns.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::GroupsAccumulator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{CaseExpr, CastExpr, Column, Literal};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};

use super::Expr;
use super::accumulator::AggregateKernel;
use super::arranged::ColumnUse;
use super::chain::Chain;
use super::filter::CodeFilter;
use super::formula::{Frame, FrameFormula, StoredColumn};
use super::group_key::{KeyColumn, is_bitmap_word, step_of};
use super::plain_term::number_of;
use super::term::integer_of;

/// One call of an aggregate function, on [resolved](Chain::resolve) expressions.
#[derive(Clone)]
pub struct Aggregate {
    pub function: Arc<AggregateFunctionExpr>,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
}

/// The keys and aggregates as the plan expressed them.
pub struct GroupingSpec {
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
}

pub struct Grouping {
    pub asked: GroupingSpec,
    pub keys: FrameFormula,
    /// One for each input of the keys.
    pub sources: Vec<KeyColumn>,
    /// Whether rows in different buckets are sure to differ in their keys.
    pub is_one_to_one: bool,
    pub calls: Vec<AggregateCall>,
}

pub struct AggregateCall {
    pub function: Arc<AggregateFunctionExpr>,
    pub arguments: FrameFormula,
    pub filter: Option<(Option<CodeFilter>, FrameFormula)>,
    pub kernel: Option<Arc<AggregateKernel>>,
    /// Set if the kernel takes only the `THEN` of the call's argument.
    pub case: Option<CaseArgument>,
    /// Another call whose totals give this one's, as those of `sum(x)` give those of `sum(2 * x + 1)`.
    pub derived_from: Option<usize>,
}

/// An argument of the form `CASE WHEN condition THEN value END`, or for a sum the same with `ELSE 0`. A kernel takes the
/// value of the rows that meet the condition, much as if that were the call's `FILTER`.
pub struct CaseArgument {
    condition: (Option<CodeFilter>, FrameFormula),
    value: FrameFormula,
    pub is_zero_otherwise: bool,
}

impl CaseArgument {
    fn read(aggregate: &Aggregate, chain: &Chain) -> Option<Self> {
        let ([argument], None) = (&aggregate.arguments[..], &aggregate.filter) else { return None };
        let cast = argument.downcast_ref::<CastExpr>();
        let case = cast.map_or(argument, CastExpr::expr).downcast_ref::<CaseExpr>()?;
        let (None, [(condition, value)]) = (case.expr(), case.when_then_expr()) else { return None };
        let is_zero_otherwise = match case.else_expr().map(|it| it.downcast_ref::<Literal>().map(Literal::value)) {
            None => false,
            Some(Some(null)) if null.is_null() => false,
            Some(Some(zero)) if is_zero(zero) && aggregate.function.fun().name() == "sum" => true,
            Some(_) => return None,
        };
        let value = match cast {
            Some(_) => argument.clone().with_new_children(vec![value.clone()]).ok()?,
            None => value.clone(),
        };
        Some(Self { condition: read_filter(condition, chain)?, value: chain.formula(&[value])?, is_zero_otherwise })
    }
}

/// Whether adding it changes neither a sum nor the places that the sum shows.
fn is_zero(constant: &ScalarValue) -> bool {
    integer_of(constant) == Some(0) || number_of(constant).and_then(|number| number.small()) == Some((0, 0))
}

fn read_filter(filter: &Expr, chain: &Chain) -> Option<(Option<CodeFilter>, FrameFormula)> {
    let predicate = chain.formula(std::slice::from_ref(filter))?;
    Some((CodeFilter::read(filter, &predicate), predicate))
}

/// Finds the calls that can be derived from others.
fn find_derived(calls: &mut [AggregateCall]) {
    let linear = |call: &AggregateCall| call.kernel.as_ref().filter(|_| call.kernel_filter().is_none())?.linear_sum();
    let sums = Vec::from_iter(calls.iter().map(linear));
    for (index, (call, own)) in calls.iter_mut().zip(&sums).enumerate() {
        let Some(own) = own else { continue };
        let base = sums.iter().position(|other| other.is_some_and(|it| it.column == own.column && it.factor == 1));
        call.derived_from = base.filter(|&base| base != index);
    }
}

impl Grouping {
    pub fn read(aggregate: &AggregateExec, chain: &Chain) -> Option<Self> {
        let is_simple =
            |it: &Arc<AggregateFunctionExpr>| it.groups_accumulator_supported() && it.order_bys().is_empty();
        if !matches!(aggregate.mode(), AggregateMode::Partial | AggregateMode::Single)
            || aggregate.group_expr().has_grouping_set()
            || aggregate.limit_options().is_some()
            || !aggregate.aggr_expr().iter().all(is_simple)
        {
            return None;
        }
        let resolve = |all: Vec<Expr>| all.iter().map(|expr| chain.resolve(expr)).collect::<Option<Vec<_>>>();
        let keys = resolve(aggregate.group_expr().input_exprs())?;
        let read = |(function, filter): (&Arc<AggregateFunctionExpr>, &Option<Expr>)| {
            let arguments = resolve(function.expressions())?;
            let filter = resolve(Vec::from_iter(filter.clone()))?.pop();
            Some(Aggregate { function: function.clone(), arguments, filter })
        };
        let aggregates = aggregate.aggr_expr().iter().zip(aggregate.filter_expr()).map(read);
        let grouping = Self::new(chain, &keys, &aggregates.collect::<Option<Vec<_>>>()?)?;
        // With no keys, DataFusion has faster accumulators than those for groups.
        let is_native = || !grouping.calls.is_empty() && grouping.calls.iter().all(|call| call.kernel.is_some());
        (!keys.is_empty() || is_native()).then_some(grouping)
    }

    /// The keys must be [resolved](Chain::resolve). With none, all rows are one group, if there are any.
    pub fn new(chain: &Chain, keys: &[Expr], aggregates: &[Aggregate]) -> Option<Self> {
        let formula = |expr: &Expr| chain.formula(std::slice::from_ref(expr));
        let all = chain.formula(keys)?;
        let mut sources = Vec::from_iter(all.inputs.iter().map(|&column| KeyColumn { column, step: i64::MAX }));
        for key in keys {
            let columns = formula(key)?.inputs;
            let step = if let [column] = columns[..] { step_of(key, column.ty).unwrap_or(1) } else { 1 };
            // Of two steps for one column, the smaller divides the greater.
            let used = sources.iter_mut().filter(|source| columns.contains(&source.column));
            used.for_each(|source| source.step = source.step.min(step));
        }
        let call = |aggregate: &Aggregate| {
            let function = aggregate.function.clone();
            let arguments = chain.formula(&aggregate.arguments)?;
            let filter = match &aggregate.filter {
                Some(filter) => Some(read_filter(filter, chain)?),
                None => None,
            };
            let case = CaseArgument::read(aggregate, chain);
            let kernel = AggregateKernel::read(&function, case.as_ref().map_or(&arguments, |case| &case.value));
            Some(AggregateCall { function, arguments, filter, kernel: kernel.map(Arc::new), case, derived_from: None })
        };
        let mut calls: Vec<_> = aggregates.iter().map(call).collect::<Option<_>>()?;
        find_derived(&mut calls);
        Some(Self {
            asked: GroupingSpec { keys: keys.to_vec(), aggregates: aggregates.to_vec() },
            keys: all,
            sources,
            is_one_to_one: keys.iter().all(|key| key.is::<Column>() || is_bitmap_word(key)),
            calls,
        })
    }

    /// What it needs of each of the scan's columns. Returns `None` if it might show the order of its rows.
    pub fn column_uses(&self, columns: usize) -> Option<Vec<ColumnUse>> {
        let mut uses = vec![ColumnUse::Unread; columns];
        for &source in self.sources.iter().filter(|source| source.column.table == 0) {
            uses[source.column.vector] = if source.step > 1 { ColumnUse::Stepped(source) } else { ColumnUse::Whole };
        }
        for call in &self.calls {
            call.kernel.as_ref()?;
            let inputs = call.arguments.inputs.iter().chain(call.filter.iter().flat_map(|filter| &filter.1.inputs));
            inputs.filter(|input| input.table == 0).for_each(|input| uses[input.vector] = ColumnUse::Whole);
        }
        Some(uses)
    }
}

impl AggregateCall {
    /// What a row must pass for the kernel to take its value.
    pub fn kernel_filter(&self) -> Option<&(Option<CodeFilter>, FrameFormula)> {
        self.case.as_ref().map(|case| &case.condition).or(self.filter.as_ref())
    }

    /// The columns that the kernel's value is made of. It is null wherever one of them is.
    pub fn kernel_inputs(&self) -> &[StoredColumn] {
        &self.case.as_ref().map_or(&self.arguments, |case| &case.value).inputs
    }

    /// Feeds a frame to DataFusion's accumulator. Groups must be numbered in the order that the accumulator first meets
    /// them.
    pub fn accumulate(
        &self,
        accumulator: &mut dyn GroupsAccumulator,
        frame: &Frame,
        numbers: &[usize],
        groups: usize,
    ) -> Result<()> {
        let filter = self.filter.as_ref().map(|(_, predicate)| predicate.evaluate(frame)).transpose()?;
        let filter = filter.as_ref().map(|filter| filter[0].as_boolean());
        accumulator.update_batch(&self.arguments.evaluate(frame)?, numbers, filter, groups)
    }
}
