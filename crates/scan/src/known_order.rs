//! An operator that says what is known of the order of its rows, in place of all that DataFusion has inferred.
//!
//! DataFusion infers orderings and constants from windows, casts, unions and joins, and some of them are false. Its sorts,
//! windows and aggregates then skip work that they must do. So they read their rows through a [`KnownOrderExec`], which
//! claims only an order that a sort has made, or none at all.
//!
//! It never changes a row. In a build with assertions, it fails the query if the rows are not in the order that it claims.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::row::{OwnedRow, RowConverter, SortField};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, LexOrdering, PhysicalExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, Statistics, StatisticsArgs,
    apply_expression_roots,
};
use futures::StreamExt;
use itertools::Itertools;

/// Passes on its input, and claims nothing of it but how it is partitioned, and this order within each partition.
#[derive(Debug)]
pub struct KnownOrderExec {
    input: Arc<dyn ExecutionPlan>,
    order: Option<LexOrdering>,
    properties: Arc<PlanProperties>,
}

impl KnownOrderExec {
    pub fn over(input: Arc<dyn ExecutionPlan>, order: Option<LexOrdering>) -> Arc<dyn ExecutionPlan> {
        let known = EquivalenceProperties::new_with_orderings(input.schema(), order.clone());
        let properties = Arc::new(PlanProperties::clone(input.properties()).with_eq_properties(known));
        Arc::new(Self { input, order, properties })
    }

    pub fn order(&self) -> Option<&LexOrdering> {
        self.order.as_ref()
    }
}

impl ExecutionPlan for KnownOrderExec {
    fn name(&self) -> &str {
        "KnownOrderExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.remove(0), self.order.clone()))
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        apply_expression_roots(self.order.iter().flatten().map(|key| &key.expr), visit)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = self.input.execute(partition, context)?;
        // A volatile key would have other values here than it had in the sort.
        let keys = self.order.iter().flatten().take_while(|key| !is_volatile(&key.expr)).cloned();
        let Some(order) = LexOrdering::new(keys).filter(|_| cfg!(debug_assertions)) else { return Ok(batches) };
        let schema = self.schema();
        let fields = order.iter().map(|key| Ok(SortField::new_with_options(key.expr.data_type(&schema)?, key.options)));
        let converter = RowConverter::new(fields.collect::<Result<_>>()?)?;
        let mut check = OrderCheck { order, converter, last: None };
        Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches.map(move |batch| check.pass(batch?)))))
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(&self, inputs: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        Ok(Arc::clone(&inputs[0]))
    }
}

impl DisplayAs for KnownOrderExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "KnownOrderExec: [{}]", self.order.iter().flatten().format(", "))
    }
}

/// Compares each row of one partition with the row before it.
struct OrderCheck {
    order: LexOrdering,
    converter: RowConverter,
    last: Option<OwnedRow>,
}

impl OrderCheck {
    fn pass(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let keys = self.order.iter().map(|key| Ok(key.evaluate_to_sort_column(&batch)?.values));
        let rows = self.converter.convert_columns(&keys.collect::<Result<Vec<_>>>()?)?;
        if !self.last.iter().map(OwnedRow::row).chain(&rows).is_sorted() {
            return internal_err!("the plan believes that its rows are sorted by {}, and they are not", self.order);
        }
        if let Some(last) = rows.iter().next_back() {
            self.last = Some(last.owned());
        }
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{ArrayRef, Int32Array};
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::physical_expr::PhysicalSortExpr;
    use datafusion::physical_expr::expressions::Column;
    use datafusion::physical_plan::collect;

    use super::*;

    async fn passes(batches: &[&[i32]]) -> bool {
        let batch = |values: &&[i32]| {
            RecordBatch::try_from_iter([("n", Arc::new(Int32Array::from(values.to_vec())) as ArrayRef)]).unwrap()
        };
        let batches = batches.iter().map(batch).collect_vec();
        let input = MemorySourceConfig::try_new_exec(std::slice::from_ref(&batches), batches[0].schema(), None);
        let order = LexOrdering::new([PhysicalSortExpr::new_default(Arc::new(Column::new("n", 0)))]);
        collect(KnownOrderExec::over(input.unwrap(), order), Arc::default()).await.is_ok()
    }

    #[tokio::test]
    async fn a_false_order_fails_the_query() {
        assert!(passes(&[&[1, 2, 2], &[], &[2, 3]]).await);
        assert!(!passes(&[&[1, 3, 2]]).await);
        assert!(!passes(&[&[1, 3], &[], &[2]]).await);
    }
}
