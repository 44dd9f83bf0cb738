//! The latest row, or the top few, of each group, without sorting the rest.
//!
//! ```text
//! Filter: place <= 3 ◀─ Window: row_number ◀─ Sort ◀─ Leaders ◀─ Hash by group ◀─ Leaders, if groups are few ◀─ Scan
//! ```
//!
//! [`LeadersExec`] drops a row only once it has seen enough rows of its group that sort strictly before it. Everything above it stays, so
//! it may pass on any other row too. It does so for ties, for keys that are alike in their first bytes, and when it runs out of memory.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{concat_batches, filter_record_batch};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, Literal};
use datafusion::physical_expr::utils::split_conjunction;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, apply_expression_roots};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_scan::join_output::compact_strings;
use silt_scan::known_order::KnownOrderExec;
use silt_sql::batch_rows::bytes_of_rows;
use silt_sql::plan_walk::Walk;

use super::one_pass::{RankKind, has_one_order};
use crate::Plan;
use crate::sorts::prefix_of;

/// Each group has room for this many keys, at most.
const MAX_PLACES: usize = 256;
/// Before an exchange, it gives up at this many groups. Finding a row's group would cost about as much as sending the row.
const MAX_GROUPS_BEFORE_EXCHANGE: usize = 1 << 16;
/// The rows that it holds are gone over again once they have doubled, and grown by this many.
const MIN_NEW_ROWS: usize = 1 << 16;

/// Which rows are wanted, by some order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WantedPlaces {
    /// How many of the order's first keys make a group.
    group_keys: usize,
    count: usize,
    /// Whether equal rows share one place.
    is_dense: bool,
    is_before_exchange: bool,
}

/// Puts a [`LeadersExec`] below the sort of each window of ranks whose later places are filtered out.
pub fn keep_leaders(plan: Plan) -> Result<Plan> {
    let change = |plan: Plan| {
        let tests =
            plan.downcast_ref::<FilterExec>().map(|filter| split_conjunction(filter.predicate())).unwrap_or_default();
        let changed =
            tests.into_iter().filter_map(last_place).find_map(|(rank, count)| ranked(plan.children()[0], rank, count));
        match changed {
            Some(input) => with_input(&plan, input).map(Transformed::yes),
            None => Ok(Transformed::no(plan)),
        }
    };
    plan.transform_up(change).data()
}

/// A column, and the highest value that this test lets it have.
fn last_place(test: &PhysicalExprRef) -> Option<(usize, usize)> {
    let test = test.downcast_ref::<BinaryExpr>()?;
    let (value, op, bound) = match test.left().is::<Literal>() {
        true => (test.right(), test.op().swap()?, test.left()),
        false => (test.left(), *test.op(), test.right()),
    };
    let bound = match *bound.downcast_ref::<Literal>()?.value() {
        ScalarValue::Int64(bound) => usize::try_from(bound?).ok()?,
        ScalarValue::UInt64(bound) => usize::try_from(bound?).ok()?,
        _ => return None,
    };
    let count = match op {
        Operator::Eq | Operator::LtEq => bound,
        Operator::Lt => bound.checked_sub(1)?,
        _ => return None,
    };
    (1..=MAX_PLACES).contains(&count).then_some((column_in(value)?, count))
}

fn column_in(value: &PhysicalExprRef) -> Option<usize> {
    match value.downcast_ref::<CastExpr>() {
        Some(cast) => column_in(cast.expr()).filter(|_| cast.cast_type().is_integer()),
        None => value.downcast_ref::<Column>().map(Column::index),
    }
}

/// The same plan, except that it may lack rows whose `column` is a rank above `count`.
fn ranked(plan: &Plan, column: usize, count: usize) -> Option<Plan> {
    let input = *plan.children().first().filter(|_| plan.fetch().is_none())?;
    let changed = if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        ranked(input, filter.projection().as_ref().map_or(column, |kept| kept[column]), count)
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        ranked(input, column_in(&projection.expr()[column].expr)?, count)
    } else if plan.is::<RepartitionExec>() {
        ranked(input, column, count)
    } else {
        // Any other call would see that rows are missing.
        let window = plan.downcast_ref::<BoundedWindowAggExec>().filter(|window| has_one_order(window))?;
        let ranks = window.window_expr().iter().map(|call| RankKind::of(&**call)).collect::<Option<Vec<_>>>()?;
        let is_dense = ranks[column.checked_sub(input.schema().fields().len())?] == RankKind::Dense;
        let call = &window.window_expr()[0];
        let group_keys = call.partition_by().iter().unique().count();
        sorted(
            input,
            call.partition_by(),
            call.order_by(),
            WantedPlaces { group_keys, count, is_dense, is_before_exchange: false },
        )
    };
    with_input(plan, changed?).ok()
}

/// Finds the sort that was made for a window with these keys.
fn sorted(plan: &Plan, groups: &[PhysicalExprRef], order: &[PhysicalSortExpr], places: WantedPlaces) -> Option<Plan> {
    let input = *plan.children().first().filter(|_| plan.fetch().is_none())?;
    if plan.is::<KnownOrderExec>() || plan.is::<SortPreservingMergeExec>() {
        return with_input(plan, sorted(input, groups, order, places)?).ok();
    }
    let keys = plan.downcast_ref::<SortExec>()?.expr();
    let (first, rest) = keys.split_at_checked(places.group_keys)?;
    let within_groups = order.iter().filter(|key| !groups.contains(&key.expr)).unique_by(|key| &key.expr);
    let schema = input.schema();
    // A table of groups may take floats for equal that the sort tells apart.
    let is_group = |key: &PhysicalSortExpr| {
        groups.contains(&key.expr) && key.expr.data_type(&schema).is_ok_and(|ty| !ty.is_floating() && !ty.is_nested())
    };
    let is_fit = !rest.is_empty()
        && first.iter().all(is_group)
        && rest.iter().eq(within_groups)
        && !keys.iter().any(|key| is_volatile(&key.expr))
        && RowConverter::supports_fields(&sort_fields(rest, &schema).ok()?);
    is_fit.then_some(())?;
    let input = match input.downcast_ref::<RepartitionExec>() {
        Some(exchange) => {
            let early = LeadersExec::over(
                exchange.input().clone(),
                keys.clone(),
                WantedPlaces { is_before_exchange: true, ..places },
            );
            with_input(input, early).ok()?
        }
        None => input.clone(),
    };
    with_input(plan, LeadersExec::over(input, keys.clone(), places)).ok()
}

fn with_input(plan: &Plan, input: Plan) -> Result<Plan> {
    plan.clone().map_children(|_| Ok(Transformed::yes(input.clone()))).data()
}

fn sort_fields(keys: &[PhysicalSortExpr], schema: &Schema) -> Result<Vec<SortField>> {
    keys.iter().map(|key| Ok(SortField::new_with_options(key.expr.data_type(schema)?, key.options))).collect()
}

/// Its rows keep their order.
#[derive(Debug)]
pub struct LeadersExec {
    input: Plan,
    pub order: LexOrdering,
    pub places: WantedPlaces,
    metrics: ExecutionPlanMetricsSet,
}

impl LeadersExec {
    pub fn over(input: Plan, order: LexOrdering, places: WantedPlaces) -> Plan {
        Arc::new(Self { input, order, places, metrics: ExecutionPlanMetricsSet::new() })
    }
}

/// One partition's best keys so far, and the rows that may have them.
struct Leaders {
    order: LexOrdering,
    places: WantedPlaces,
    batch_rows: usize,
    converter: RowConverter,
    group_schema: SchemaRef,
    groups: Box<dyn GroupValues>,
    /// For each group, the first bytes of its best keys, in order. A place that is still free has the highest number.
    best: Vec<u128>,
    held: Vec<Candidates>,
    held_rows: usize,
    held_bytes: usize,
    /// How many rows were left when they were last gone over.
    settled_rows: usize,
    has_given_up: bool,
    memory: MemoryReservation,
}

/// Rows, each with its group and the first bytes of its key.
struct Candidates {
    rows: RecordBatch,
    groups: Vec<usize>,
    keys: Vec<u128>,
}

impl Leaders {
    /// Takes the next batch, or `None` at the end, and returns the rows to pass on.
    fn advance(&mut self, batch: Option<RecordBatch>) -> Result<Vec<RecordBatch>> {
        let Some(rows) = batch else { return self.release() };
        if self.has_given_up {
            return Ok(vec![rows]);
        }
        let values = self.order.iter().map(|key| key.expr.evaluate(&rows)?.into_array(rows.num_rows()));
        let values: Vec<_> = values.try_collect()?;
        let (group_values, order_values) = values.split_at(self.places.group_keys);
        let mut groups = vec![0; rows.num_rows()];
        if !group_values.is_empty() {
            self.groups.intern(group_values, &mut groups)?;
        }
        let places = self.groups.len().max(1) * self.places.count;
        if !self.has_room(places)? {
            // Starting again is of use only if it was the groups of many batches that filled the memory.
            self.has_given_up = self.best.is_empty() || self.places.is_before_exchange;
            return Ok(self.release()?.into_iter().chain([rows]).collect());
        }
        self.best.resize(places, u128::MAX);
        let keys = self.converter.convert_columns(order_values)?.iter().map(|key| prefix_of(key.data())).collect_vec();
        for (&group, &key) in groups.iter().zip(&keys) {
            let best = &mut self.best[group * self.places.count..][..self.places.count];
            if key < best[best.len() - 1] {
                let place = best.partition_point(|&better| better < key);
                if !self.places.is_dense || best[place] != key {
                    best.copy_within(place..best.len() - 1, place + 1);
                    best[place] = key;
                }
            }
        }
        self.hold(Candidates { rows, groups, keys })?;
        if self.held_rows > 2 * self.settled_rows + MIN_NEW_ROWS {
            self.settle()?;
        }
        Ok(Vec::new())
    }

    /// Whether it may go on, with so many places in all.
    fn has_room(&mut self, places: usize) -> Result<bool> {
        if self.places.is_before_exchange && self.groups.len() > MAX_GROUPS_BEFORE_EXCHANGE {
            return Ok(false);
        }
        let fits = |all: &Self| {
            let best_bytes = places.max(all.best.capacity()) * size_of::<u128>();
            all.memory.try_resize(all.groups.size() + best_bytes + all.held_bytes).is_ok()
        };
        if !fits(self) && self.held_rows > self.settled_rows + self.settled_rows / 4 {
            self.settle()?;
        }
        Ok(fits(self))
    }

    /// Keeps those of the rows that are still among the best.
    fn hold(&mut self, Candidates { rows, groups, keys }: Candidates) -> Result<()> {
        let last_of = |group: usize| self.best[(group + 1) * self.places.count - 1];
        let is_kept = BooleanBuffer::collect_bool(keys.len(), |row| keys[row] <= last_of(groups[row]));
        let (groups, keys): (Vec<_>, Vec<_>) = is_kept.set_indices().map(|row| (groups[row], keys[row])).unzip();
        if keys.is_empty() {
            return Ok(());
        }
        let rows = compact_strings(filter_record_batch(&rows, &BooleanArray::new(is_kept, None))?)?;
        self.held_rows += keys.len();
        self.held_bytes += bytes_of_rows(&rows) + keys.len() * (size_of::<usize>() + size_of::<u128>());
        self.held.push(Candidates { rows, groups, keys });
        // Merging neighbours of about one size keeps the batches few, and copies each row only a few times.
        while let [.., earlier, later] = &mut self.held[..]
            && earlier.keys.len() <= 2 * later.keys.len()
            && earlier.keys.len() + later.keys.len() <= self.batch_rows / 2
        {
            earlier.rows = concat_batches(&earlier.rows.schema(), [&earlier.rows, &later.rows])?;
            earlier.groups.append(&mut later.groups);
            earlier.keys.append(&mut later.keys);
            self.held.pop();
        }
        Ok(())
    }

    fn settle(&mut self) -> Result<()> {
        (self.held_rows, self.held_bytes) = (0, 0);
        std::mem::take(&mut self.held).into_iter().try_for_each(|candidates| self.hold(candidates))?;
        self.settled_rows = self.held_rows;
        Ok(())
    }

    /// Returns the best rows so far, and forgets them.
    fn release(&mut self) -> Result<Vec<RecordBatch>> {
        self.settle()?;
        self.groups = new_groups(&self.group_schema)?;
        (self.best, self.held_rows, self.held_bytes, self.settled_rows) = (Vec::new(), 0, 0, 0);
        self.memory.free();
        Ok(self.held.drain(..).map(|candidates| candidates.rows).collect())
    }
}

fn new_groups(schema: &SchemaRef) -> Result<Box<dyn GroupValues>> {
    new_group_values(schema.clone(), &GroupOrdering::None)
}

impl ExecutionPlan for LeadersExec {
    fn name(&self) -> &str {
        "LeadersExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::over(children.remove(0), self.order.clone(), self.places))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        apply_expression_roots(self.order.iter().map(|key| key.expr.clone()), visit)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let schema = self.schema();
        let (groups, order) = self.order.split_at(self.places.group_keys);
        let fields = groups
            .iter()
            .map(|key| Ok(Field::new("", key.expr.data_type(&schema)?, true)))
            .collect::<Result<Vec<_>>>()?;
        let group_schema = Arc::new(Schema::new(fields));
        let mut leaders = Leaders {
            order: self.order.clone(),
            places: self.places,
            batch_rows: context.session_config().batch_size(),
            converter: RowConverter::new(sort_fields(order, &schema)?)?,
            groups: new_groups(&group_schema)?,
            group_schema,
            best: Vec::new(),
            held: Vec::new(),
            held_rows: 0,
            held_bytes: 0,
            settled_rows: 0,
            has_given_up: false,
            memory: MemoryConsumer::new("the first rows of groups")
                .with_can_spill(true)
                .register(context.memory_pool()),
        };
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let batches =
            self.input.execute(partition, context)?.map_ok(Some).chain(stream::iter([Ok(None)])).map(move |batch| {
                let _timer = metrics.elapsed_compute().timer();
                let passed = leaders.advance(batch?)?.into_iter().map(|batch| Ok(batch.record_output(&metrics)));
                Ok::<_, DataFusionError>(stream::iter(passed.collect_vec()))
            });
        Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches.try_flatten())))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}

impl DisplayAs for LeadersExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (groups, order) = self.order.split_at(self.places.group_keys);
        let groups = groups.iter().map(|key| &key.expr).format(", ");
        write!(f, "LeadersExec: first={}, groups=[{groups}], order=[{}]", self.places.count, order.iter().format(", "))
    }
}
