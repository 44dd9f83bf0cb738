//! Drops the repeated rows of a recursive `UNION`, in place of DataFusion.
//!
//! DataFusion takes a row to be new if its group's number is the highest so far. But groups whose hashes collide are numbered
//! after the rest of their batch, and `(1, NULL, 2)` has the hash of `(1, 2, NULL)`. So it drops rows that are new.
//! `random_finds.slt` shows when that has been mended. It also compares `JSONB`, `BPCHAR` and arrays of floats by their bytes.

use std::borrow::Cow;
use std::cell::Cell;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;
use parking_lot::Mutex;
use silt_sql::error::to_datafusion;
use silt_sql::functions::array_order::with_one_zero;
use silt_sql::functions::json::marked::{ALL_LEAVES, key_text, map_leaves, unmarked};

use crate::Plan;

/// Makes a recursive `UNION` a `UNION ALL` of the new rows of its terms.
pub(super) fn drop_repeats(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(query) = plan.downcast_ref::<RecursiveQueryExec>().filter(|query| query.is_distinct()) else {
        return Ok(Transformed::no(plan));
    };
    let seen = Arc::default();
    let [first, later] = [(query.static_term(), true), (query.recursive_term(), false)].map(|(term, is_first)| {
        Arc::new(NewRowsExec { input: Arc::clone(term), is_first, seen: Arc::clone(&seen) }) as Plan
    });
    let query = RecursiveQueryExec::try_new(query.name().to_owned(), plan.schema(), first, later, false)?;
    Ok(Transformed::yes(Arc::new(query)))
}

/// Passes on those rows of one term, which has one partition, that neither term has given before.
struct NewRowsExec {
    input: Plan,
    /// The first term starts afresh, since a recursion inside another is run once in each of its rounds.
    is_first: bool,
    seen: Arc<Mutex<Option<SeenRows>>>,
}

struct SeenRows {
    numbers: Box<dyn GroupValues>,
    memory: MemoryReservation,
}

impl SeenRows {
    fn keep_new(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (known, mut numbers) = (self.numbers.len(), Vec::new());
        // `JSONB` comes with a mark, and a `BPCHAR` with a zero byte before its padding. No other text has one.
        let has_marks = Cell::new(false);
        let keys = map_texts(batch, &|text| {
            let key = key_text(text)?.inspect(|_| has_marks.set(true));
            Ok(key.map_or_else(|| text.split('\0').next().unwrap_or_default().into(), Cow::Owned))
        })?;
        let keys: silt_core::Result<Vec<_>> = keys.iter().map(with_one_zero).collect();
        self.numbers.intern(&keys.map_err(to_datafusion)?, &mut numbers)?;
        self.memory.try_resize(self.numbers.size())?;
        let mut is_unseen = vec![true; self.numbers.len() - known];
        let is_new = |number: usize| number.checked_sub(known).is_some_and(|new| std::mem::take(&mut is_unseen[new]));
        let new = filter_record_batch(batch, &BooleanArray::from(Vec::from_iter(numbers.into_iter().map(is_new))))?;
        if !has_marks.get() {
            return Ok(new);
        }
        Ok(RecordBatch::try_new(new.schema(), map_texts(&new, &|text| Ok(unmarked(text).into()))?)?)
    }
}

fn map_texts(batch: &RecordBatch, change: &dyn Fn(&str) -> silt_core::Result<Cow<'_, str>>) -> Result<Vec<ArrayRef>> {
    batch.columns().iter().map(|values| map_leaves(values, ALL_LEAVES, change).map_err(to_datafusion)).collect()
}

impl ExecutionPlan for NewRowsExec {
    fn name(&self) -> &str {
        "NewRowsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { input: children.remove(0), is_first: self.is_first, seen: Arc::clone(&self.seen) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if self.is_first {
            let numbers = new_group_values(self.schema(), &GroupOrdering::None)?;
            let memory = MemoryConsumer::new("RecursiveQueryHashTable").register(context.memory_pool());
            *self.seen.lock() = Some(SeenRows { numbers, memory });
        }
        let seen = Arc::clone(&self.seen);
        let keep_new = move |batch: Result<RecordBatch>| {
            seen.lock().as_mut().expect("the first term is run first").keep_new(&batch?)
        };
        let batches = self.input.execute(partition, context)?.map(keep_new);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for NewRowsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Debug for NewRowsExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
