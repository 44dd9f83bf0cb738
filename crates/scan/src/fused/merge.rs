//! The final step of an aggregate over one integer key, with an array in place of its hash table.
//!
//! A [group array](super::group_array) emits its groups in the order of their keys. So merging a million groups
//! from several nodes walks through the array, where a hash table would miss the processor's cache for each.
//!
//! If the keys turn out to lie too far apart, or memory is short, what has been merged so far goes back in front of
//! the rest of the input, and the ordinary operator starts on that. It can spill.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch};
use datafusion::arrow::compute::{cast, max, min};
use datafusion::arrow::datatypes::{DataType, Int64Type, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::Plan;
use super::groups::{MAX_GROUPS, in_batches};
use super::hashed::merge_states;
use super::stream_input::run_on;

/// The aggregate, if `plan` is one that can be merged this way.
pub fn mergeable(plan: &Plan) -> Option<&AggregateExec> {
    plan.downcast_ref::<AggregateExec>().filter(|aggregate| {
        matches!(aggregate.mode(), AggregateMode::Final | AggregateMode::FinalPartitioned)
            && aggregate.group_expr().num_group_exprs() == 1
            && !aggregate.group_expr().has_grouping_set()
            && aggregate.schema().field(0).data_type().is_signed_integer()
            && *aggregate.input_order_mode() == InputOrderMode::Linear
            && aggregate.limit_options().is_none()
            && aggregate.aggr_expr().iter().all(|it| it.groups_accumulator_supported() && it.order_bys().is_empty())
    })
}

/// One partition of a [`mergeable`] plan.
pub async fn merge(
    plan: Plan,
    partition: usize,
    context: Arc<TaskContext>,
    time: Time,
) -> Result<BoxStream<'static, Result<RecordBatch>>> {
    let aggregate = mergeable(&plan).expect("the caller has asked");
    let memory = MemoryConsumer::new("Merge").with_can_spill(true).register(context.memory_pool());
    let mut input = aggregate.input().execute(partition, context.clone())?;
    let mut numbers = GroupNumbers::default();
    let mut accumulators: Vec<_> =
        aggregate.aggr_expr().iter().map(|function| function.create_groups_accumulator()).try_collect()?;
    let finish = |numbers: GroupNumbers, accumulators: Vec<Box<dyn GroupsAccumulator>>, schema: SchemaRef, is_final| {
        if numbers.keys.is_empty() {
            return Ok(stream::iter(Vec::new()));
        }
        let mut arrays = vec![cast(&numbers.into_keys(), schema.field(0).data_type())?];
        for mut it in accumulators {
            arrays.extend(if is_final { vec![it.evaluate(EmitTo::All)?] } else { it.state(EmitTo::All)? });
        }
        Result::<_>::Ok(stream::iter(in_batches(RecordBatch::try_new(schema, arrays)?).map(Ok).collect_vec()))
    };

    while let Some(batch) = input.try_next().await? {
        let _timer = time.timer();
        let keys = cast(batch.column(0), &DataType::Int64)?;
        let size_bytes = numbers.size_bytes() + accumulators.iter().map(|it| it.size()).sum::<usize>();
        let Some(groups) = memory.try_resize(size_bytes).ok().and_then(|()| numbers.number(&keys)) else {
            let schema = input.schema();
            let merged = finish(numbers, accumulators, schema.clone(), false)?;
            let all = RecordBatchStreamAdapter::new(schema, merged.chain(stream::iter([Ok(batch)])).chain(input));
            return Ok(run_on(&plan, Box::pin(all), context)?.boxed());
        };
        let functions = aggregate.aggr_expr().iter().zip(&mut accumulators);
        merge_states(functions, &batch.columns()[1..], &groups, numbers.keys.len())?;
    }
    let _timer = time.timer();
    let batches = finish(numbers, accumulators, plan.schema(), true)?;
    // The memory is held until the last of them has gone.
    Ok(batches.inspect(move |_| _ = &memory).boxed())
}

/// Numbers groups in the order that their keys first come.
#[derive(Default)]
struct GroupNumbers {
    least: i64,
    /// For each key from the least, one more than its group. Zero if it has none yet.
    groups: Vec<u32>,
    null_group: Option<usize>,
    keys: Vec<i64>,
}

impl GroupNumbers {
    /// Each row's group, unless some key is out of reach. Then nothing has been numbered.
    fn number(&mut self, keys: &ArrayRef) -> Option<Vec<usize>> {
        let keys = keys.as_primitive::<Int64Type>();
        if let Some((low, high)) = min(keys).zip(max(keys)) {
            self.reach(low, high)?;
        }
        let number = |(row, &key): (usize, &i64)| {
            let fresh = self.keys.len();
            let group = if keys.is_null(row) {
                *self.null_group.get_or_insert(fresh)
            } else {
                let group = &mut self.groups[key.abs_diff(self.least) as usize];
                *group = if *group == 0 { fresh as u32 + 1 } else { *group };
                *group as usize - 1
            };
            self.keys.push(key);
            self.keys.truncate(fresh + usize::from(group == fresh));
            group
        };
        Some(keys.values().iter().enumerate().map(number).collect())
    }

    fn reach(&mut self, low: i64, high: i64) -> Option<()> {
        let len = self.groups.len();
        let (least, greatest) = if len == 0 { (low, high) } else { (self.least, self.least + (len as i64 - 1)) };
        // Growing downwards moves everything, so it leaves as much room again.
        let first = if low < least { low.saturating_sub(len as i64) } else { least };
        let last = high.max(greatest).abs_diff(first);
        if last >= 2 * MAX_GROUPS as u64 {
            return None;
        }
        self.groups.splice(..0, std::iter::repeat_n(0, least.abs_diff(first) as usize));
        self.groups.resize(last as usize + 1, 0);
        self.least = first;
        Some(())
    }

    fn into_keys(self) -> Int64Array {
        let valid = self.null_group.map(|null| (0..self.keys.len()).map(|group| group != null).collect());
        Int64Array::new(self.keys.into(), valid)
    }

    fn size_bytes(&self) -> usize {
        self.groups.capacity() * size_of::<u32>() + self.keys.capacity() * size_of::<i64>()
    }
}
