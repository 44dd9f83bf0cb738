//! Sends a join's build side to every task through a shuffle, so that it need not fit in memory.
//!
//! The library's broadcast keeps all of its rows until its task ends, and cannot spill. A shuffle holds only what has not been
//! read yet, and can. So each row is paired with one *address* for each task, which is a number that the shuffle's hash sends there:
//!
//! ```text
//! Without the address ◀═ Shuffle ◀─ Hash by the address ◀─ Cross join with the addresses ◀─ The build side
//! ```

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::datatypes::UInt32Type;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, internal_err};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::Partitioning;
use datafusion::physical_plan::joins::CrossJoinExec;
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::{BatchPartitioner, RepartitionExec};
use datafusion_distributed::{
    BroadcastExec, NetworkBoundary, NetworkBoundaryExt, NetworkBroadcastExec, NetworkShuffleExec, Stage,
};
use silt_join::JoinOutputExec;
use silt_sql::plan_walk::Walk;

use crate::Plan;

const ADDRESS: &str = "broadcast to";
const TRIED_AT_ONCE: u32 = 256;

/// `tasks` run the plan's root.
pub(super) fn as_shuffles(plan: Plan, tasks: usize) -> Result<Transformed<Plan>> {
    let tasks_below = plan.as_network_boundary().map_or(tasks, |boundary| boundary.input_stage().task_count());
    plan.map_children(|input| as_shuffles(input, tasks_below))?.transform_data(|plan| {
        Ok(match plan.downcast_ref::<NetworkBroadcastExec>() {
            Some(broadcast) => Transformed::yes(shuffled(broadcast.input_stage().clone(), tasks)?),
            // The library leaves one even where a single task is both its writer and its reader.
            None if plan.is::<BroadcastExec>() => Transformed::yes(plan.children()[0].clone()),
            None => Transformed::no(plan),
        })
    })
}

fn shuffled(mut stage: Stage, tasks: usize) -> Result<Plan> {
    let Stage::Local(local) = &mut stage else { return internal_err!("a stage has been sent before it was planned") };
    let rows = local.plan.clone();
    let schema = rows.schema();
    let addresses = batch_of(addresses(tasks)?.into())?;
    let addresses = MemorySourceConfig::try_new_exec(&[vec![addresses.clone()]], addresses.schema(), None)?;
    let copies = JoinOutputExec::over(Arc::new(CrossJoinExec::new(addresses, rows)))?;
    // The library multiplies the partitions by the tasks that read them.
    local.plan = Arc::new(RepartitionExec::try_new(copies, Partitioning::Hash(vec![column(ADDRESS, 0)], 1))?);
    let shuffle = NetworkShuffleExec::try_new(local.plan.clone(), local.tasks)?.with_input_stage(stage)?;
    let kept =
        schema.fields().iter().zip(1..).map(|(field, index)| (column(field.name(), index), field.name().clone()));
    Ok(Arc::new(ProjectionExec::try_new(kept, shuffle)?))
}

/// One for each task.
fn addresses(tasks: usize) -> Result<Vec<u32>> {
    let mut exchange = BatchPartitioner::new_hash_partitioner(vec![column(ADDRESS, 0)], tasks, Time::new())?;
    let mut found = vec![None; tasks];
    let mut tried = 0;
    while found.contains(&None) {
        exchange.partition(batch_of((tried..tried + TRIED_AT_ONCE).collect())?, |task, numbers| {
            found[task] = found[task].or(numbers.column(0).as_primitive::<UInt32Type>().values().first().copied());
            Ok(())
        })?;
        tried += TRIED_AT_ONCE;
    }
    Ok(found.into_iter().flatten().collect())
}

fn batch_of(numbers: UInt32Array) -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter([(ADDRESS, Arc::new(numbers) as ArrayRef)])?)
}

fn column(name: &str, index: usize) -> PhysicalExprRef {
    Arc::new(Column::new(name, index))
}
