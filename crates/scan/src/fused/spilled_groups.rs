//! The last step of a hash aggregate, within the query's memory however many its groups are.
//!
//! DataFusion's sorts what it spills, and can find that it has no room to merge it. Here the table is DataFusion's too, but a full
//! one is divided into [`buckets`] by the hashes of its keys. All the states of a group are then in one bucket, in the order that
//! they were made. Each bucket is aggregated in the same way, and is divided again if it must be.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, aggregate_expressions};
use datafusion::physical_plan::metrics::{SpillMetrics, Time};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, InputOrderMode, SpillManager};
use futures::future::ready;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::{Itertools, izip};

use super::hashed::merge_states;
use super::{Expr, Plan};
use crate::buckets::{self, Batches, hashes_of};

/// What dividing a table takes for each group: its hash, and its place in a bucket.
const DIVIDING_BYTES: usize = 24;

/// Whether it is the last step of an aggregate that keeps all its groups in a hash table.
pub fn is_last_hashing_step(aggregate: &AggregateExec) -> bool {
    (takes_states(aggregate) || matches!(aggregate.mode(), AggregateMode::Single | AggregateMode::SinglePartitioned))
        && !aggregate.group_expr().is_empty()
        && !aggregate.group_expr().has_grouping_set()
        && *aggregate.input_order_mode() == InputOrderMode::Linear
        && aggregate.limit_options().is_none()
}

fn takes_states(aggregate: &AggregateExec) -> bool {
    matches!(aggregate.mode(), AggregateMode::Final | AggregateMode::FinalPartitioned)
}

/// One partition of such a step.
pub struct SpillingAggregate {
    plan: Plan,
    /// Its schema is the keys and then the aggregates' states.
    spills: SpillManager,
    context: Arc<TaskContext>,
    time: Time,
}

/// The rows that one table after another is filled from.
struct GroupedInput {
    rows: Batches,
    are_states: bool,
    /// How often they have been divided.
    depth: u64,
    is_over: bool,
    memory: MemoryReservation,
}

impl SpillingAggregate {
    /// Aggregates these rows, in place of the step's input.
    pub fn run(
        plan: Plan,
        rows: Batches,
        context: Arc<TaskContext>,
        metrics: SpillMetrics,
        time: Time,
    ) -> Result<Batches> {
        let aggregate: &AggregateExec = plan.downcast_ref().expect("it is an aggregate");
        let are_states = takes_states(aggregate);
        let states = if are_states { aggregate.input().schema() } else { states_of(aggregate)? };
        let spills = SpillManager::new(context.runtime_env(), metrics, states);
        Ok(Arc::new(Self { plan, spills, context, time }).groups_of(rows, are_states, 0))
    }

    fn aggregate(&self) -> &AggregateExec {
        self.plan.downcast_ref().expect("it is an aggregate")
    }

    fn key_count(&self) -> usize {
        self.aggregate().group_expr().num_group_exprs()
    }

    fn groups_of(self: Arc<Self>, rows: Batches, are_states: bool, depth: u64) -> Batches {
        let memory = MemoryConsumer::new("an aggregate").with_can_spill(true).register(self.context.memory_pool());
        let mut input = GroupedInput { rows, are_states, depth, is_over: false, memory };
        let groups = async move {
            let table = self.fill(&mut input).await?;
            if input.is_over {
                return self.results(table, input.memory);
            }
            let (keys, partitions) = (self.key_count(), self.plan.output_partitioning().partition_count());
            let means = (self.spills.clone(), input.memory.new_empty());
            // A join above or below may divide the same keys, so these hashes have other seeds than its own.
            let hash = move |states: &RecordBatch| {
                Ok((hashes_of(&states.columns()[..keys], states.num_rows(), depth + (1 << 32))?, None))
            };
            let states = self.clone().states_from(table, input);
            let buckets = buckets::divide(states, hash, means, partitions, &self.context).await?;
            let buckets = stream::iter(buckets).filter(|bucket| ready(!bucket.is_empty()));
            Ok(buckets.flat_map(move |bucket| self.clone().groups_of(bucket.read(), true, depth + 1)).boxed())
        };
        groups.boxed().try_flatten_stream().boxed()
    }

    /// Reads until the rows end or the pool refuses.
    async fn fill(&self, input: &mut GroupedInput) -> Result<GroupTable> {
        let mut table = GroupTable::new(self.aggregate(), self.spills.schema())?;
        input.memory.free();
        while let Some(batch) = input.rows.try_next().await? {
            let _timer = self.time.timer();
            match input.are_states {
                _ if batch.num_rows() == 0 => continue,
                true => table.merge(self.aggregate(), &batch)?,
                false => table.update(self.aggregate(), &batch)?,
            }
            let bytes = table.size_bytes();
            if input.memory.try_resize(bytes).is_err() {
                if input.depth == 0 || table.rows > self.context.session_config().batch_size() {
                    return Ok(table);
                }
                // Dividing so few rows again might never end. The pool takes a first request as one that cannot be put off.
                input.memory.free();
                input.memory.try_grow(bytes)?;
            }
        }
        input.is_over = true;
        Ok(table)
    }

    /// The states of this table, and then those of the rest of the input.
    fn states_from(self: Arc<Self>, table: GroupTable, input: GroupedInput) -> Batches {
        // If the table has hardly made the states fewer, the rest go to their buckets as they are.
        let is_futile = input.are_states && table.keys.len() > table.rows / 4 * 3;
        let first = stream::once(ready(table.finish(self.spills.schema().clone(), false)));
        if is_futile {
            let rest = stream::once(async move {
                input.memory.free();
                input.rows
            });
            return first.chain(rest.flatten()).boxed();
        }
        let rest = stream::try_unfold((self, input), |(this, mut input)| async move {
            if input.is_over {
                return Ok(None);
            }
            let states = this.fill(&mut input).await?.finish(this.spills.schema().clone(), false)?;
            Ok(Some((states, (this, input))))
        });
        first.chain(rest).boxed()
    }

    /// Their memory is held until the last of them has gone.
    fn results(&self, table: GroupTable, memory: MemoryReservation) -> Result<Batches> {
        let _timer = self.time.timer();
        let (groups, step) = (table.finish(self.plan.schema(), true)?, self.context.session_config().batch_size());
        memory.resize(memory.size().min(groups.get_array_memory_size()));
        let rows = groups.num_rows();
        let batches = (0..rows).step_by(step).map(move |start| Ok(groups.slice(start, step.min(rows - start))));
        let give_back = stream::once(async move { drop(memory) }).filter_map(|()| ready(None));
        Ok(stream::iter(batches).chain(give_back).boxed())
    }
}

/// What a partial step in place of this one would return.
fn states_of(aggregate: &AggregateExec) -> Result<SchemaRef> {
    let mut fields = aggregate.schema().fields()[..aggregate.group_expr().num_group_exprs()].to_vec();
    for call in aggregate.aggr_expr() {
        fields.extend(call.state_fields()?);
    }
    Ok(Arc::new(Schema::new(fields)))
}

struct GroupTable {
    keys: Box<dyn GroupValues>,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    /// The group of each of the latest rows.
    numbers: Vec<usize>,
    /// How many rows it has been given.
    rows: usize,
}

impl GroupTable {
    fn new(aggregate: &AggregateExec, states: &Schema) -> Result<Self> {
        let keys = Arc::new(Schema::new(&states.fields()[..aggregate.group_expr().num_group_exprs()]));
        let accumulators = aggregate.aggr_expr().iter().map(accumulator_of).try_collect()?;
        Ok(Self { keys: new_group_values(keys, &GroupOrdering::None)?, accumulators, numbers: Vec::new(), rows: 0 })
    }

    fn update(&mut self, aggregate: &AggregateExec, rows: &RecordBatch) -> Result<()> {
        let evaluate = |expr: &Expr| expr.evaluate(rows)?.into_array(rows.num_rows());
        let keys: Vec<_> = aggregate.group_expr().expr().iter().map(|(key, _)| evaluate(key)).try_collect()?;
        self.keys.intern(&keys, &mut self.numbers)?;
        self.rows += rows.num_rows();
        let arguments = aggregate_expressions(aggregate.aggr_expr(), aggregate.mode(), keys.len())?;
        for (accumulator, arguments, filter) in izip!(&mut self.accumulators, arguments, aggregate.filter_expr()) {
            let values: Vec<_> = arguments.iter().map(evaluate).try_collect()?;
            let filter = filter.as_ref().map(evaluate).transpose()?;
            accumulator.update_batch(
                &values,
                &self.numbers,
                filter.as_ref().map(|it| it.as_boolean()),
                self.keys.len(),
            )?;
        }
        Ok(())
    }

    fn merge(&mut self, aggregate: &AggregateExec, states: &RecordBatch) -> Result<()> {
        let (keys, partials) = states.columns().split_at(aggregate.group_expr().num_group_exprs());
        self.keys.intern(keys, &mut self.numbers)?;
        self.rows += states.num_rows();
        merge_states(aggregate.aggr_expr().iter().zip(&mut self.accumulators), partials, &self.numbers, self.keys.len())
    }

    fn size_bytes(&self) -> usize {
        let states_bytes: usize = self.accumulators.iter().map(|it| it.size()).sum();
        self.keys.size() + states_bytes + self.keys.len() * DIVIDING_BYTES
    }

    fn finish(mut self, schema: SchemaRef, is_final: bool) -> Result<RecordBatch> {
        if self.keys.is_empty() {
            return Ok(RecordBatch::new_empty(schema));
        }
        let mut columns = self.keys.emit(EmitTo::All)?;
        for mut it in self.accumulators {
            columns.extend(if is_final { vec![it.evaluate(EmitTo::All)?] } else { it.state(EmitTo::All)? });
        }
        Ok(RecordBatch::try_new(schema, columns)?)
    }
}

fn accumulator_of(call: &Arc<AggregateFunctionExpr>) -> Result<Box<dyn GroupsAccumulator>> {
    if call.groups_accumulator_supported() {
        return call.create_groups_accumulator();
    }
    let call = call.clone();
    Ok(Box::new(GroupsAccumulatorAdapter::new(move || call.create_accumulator())))
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::compute::concat_batches;
    use datafusion::execution::memory_pool::{MemoryPool, UnboundedMemoryPool};
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_plan::collect;
    use datafusion::prelude::{SessionConfig, SessionContext};
    use itertools::iproduct;
    use silt_sql::plan_walk::Walk;

    use super::*;
    use crate::fused::{FusedExec, fuse};

    /// Refuses each of our aggregates what is beyond these bytes, unless it holds nothing.
    #[derive(Debug)]
    struct AggregatesLimited(UnboundedMemoryPool, usize);

    impl std::fmt::Display for AggregatesLimited {
        fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            self.0.fmt(f)
        }
    }

    impl MemoryPool for AggregatesLimited {
        fn name(&self) -> &str {
            "aggregates limited"
        }

        fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
            self.0.grow(reservation, bytes);
        }

        fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
            self.0.shrink(reservation, bytes);
        }

        fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
            let is_ours = ["an aggregate", "Merge"].contains(&reservation.consumer().name());
            if is_ours && reservation.size() > 0 && reservation.size() + bytes > self.1 {
                return datafusion::common::resources_err!("out of memory");
            }
            self.0.try_grow(reservation, bytes)
        }

        fn reserved(&self) -> usize {
            self.0.reserved()
        }
    }

    /// Its rows, and how many it spilled. Without a limit on memory, the aggregate is DataFusion's.
    async fn outcome(query: &str, partitions: usize, memory_bytes: Option<usize>) -> (RecordBatch, usize) {
        let pool = AggregatesLimited(UnboundedMemoryPool::default(), memory_bytes.unwrap_or(usize::MAX));
        let runtime = RuntimeEnvBuilder::new().with_memory_pool(Arc::new(pool)).build_arc().unwrap();
        let config = SessionConfig::new().with_target_partitions(partitions).with_batch_size(64);
        let session = SessionContext::new_with_config_rt(config, runtime);
        let plan = session.sql(query).await.unwrap().create_physical_plan().await.unwrap();
        let plan = fuse(plan, 0, memory_bytes.is_some(), 8192).unwrap();
        let rows = concat_batches(&plan.schema(), &collect(plan.clone(), session.task_ctx()).await.unwrap()).unwrap();
        let mut spilled_rows = 0;
        let count = |node: &Plan| {
            spilled_rows += node.downcast_ref::<FusedExec>().and_then(|it| it.metrics()?.spilled_rows()).unwrap_or(0);
            Ok(false)
        };
        plan.exists(count).unwrap();
        (rows, spilled_rows)
    }

    #[tokio::test]
    async fn groups_are_datafusions_however_often_they_are_divided() {
        const ROWS: usize = 8000;
        let keys = ["n", "arrow_cast(md5(n::text), 'Utf8View')", "n % 7, n * 0.5", "make_array(n, NULL)"];
        for (seed, (keys, partitions, memory_bytes)) in iproduct!(keys, [1, 3], [1, 30_000]).enumerate() {
            // A third of the rows have one key, and a tenth have none.
            let scattered = format!("(value * value + {seed}) * 7919 % 10007");
            let n = format!("CASE WHEN value % 10 = 1 THEN NULL WHEN value % 3 = 0 THEN 5 ELSE {scattered} END");
            let calls = "count(*), sum(v) FILTER (WHERE v % 4 > 0), avg(v), median(v), array_agg(v ORDER BY v DESC)";
            let rows = format!("SELECT value % 9973 AS v, {n} AS n FROM range({ROWS})");
            let query = format!("SELECT min(v) AS least, {keys}, {calls} FROM ({rows}) GROUP BY {keys} ORDER BY least");
            let (found, spilled_rows) = outcome(&query, partitions, Some(memory_bytes)).await;
            assert!(found == outcome(&query, partitions, None).await.0, "{query} in {memory_bytes} bytes");
            assert!((1..=3 * ROWS).contains(&spilled_rows), "{query} spilled {spilled_rows} rows");
        }
    }
}
