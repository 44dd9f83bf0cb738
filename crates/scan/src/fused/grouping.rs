//! What an aggregate's plan asks for, restated over a chain's stored columns.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::common::Result;
use datafusion::logical_expr::GroupsAccumulator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};

use super::Expr;
use super::accumulator::AggregateKernel;
use super::chain::Chain;
use super::filter::CodeFilter;
use super::formula::{Frame, FrameFormula};
use super::group_key::{KeyColumn, is_bitmap_word, step_of};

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
        let call = |Aggregate { function, arguments, filter }: &Aggregate| {
            let arguments = chain.formula(arguments)?;
            let filter = match filter {
                Some(filter) => {
                    let predicate = formula(filter)?;
                    Some((CodeFilter::read(filter, &predicate), predicate))
                }
                None => None,
            };
            let kernel = AggregateKernel::read(function, &arguments).map(Arc::new);
            Some(AggregateCall { function: function.clone(), arguments, filter, kernel })
        };
        let calls = aggregates.iter().map(call).collect::<Option<_>>()?;
        Some(Self {
            asked: GroupingSpec { keys: keys.to_vec(), aggregates: aggregates.to_vec() },
            keys: all,
            sources,
            is_one_to_one: keys.iter().all(|key| key.is::<Column>() || is_bitmap_word(key)),
            calls,
        })
    }
}

impl AggregateCall {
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
