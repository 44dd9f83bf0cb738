//! What a join computes, whichever of DataFusion's operators it is, and how to have one compute a part of that.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, new_null_array};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, PartitionMode};
use futures::StreamExt;
use itertools::Itertools;

use crate::repeats::without_repeats;
use crate::supplied::SuppliedExec;
use crate::{Batches, Plan};

pub(crate) struct JoinShape {
    pub kind: JoinType,
    left: SideShape,
    right: SideShape,
    filter: Option<JoinFilter>,
    pub nulls: NullEquality,
    /// Whether it is the anti join of a `NOT IN`.
    pub is_null_aware: bool,
    /// Whether all its partitions share one build side.
    pub is_collected: bool,
    projection: Option<Arc<[usize]>>,
    schema: SchemaRef,
}

pub(crate) struct SideShape {
    pub schema: SchemaRef,
    pub keys: Vec<PhysicalExprRef>,
}

/// One run of one of DataFusion's joins, over some of the rows.
#[derive(Clone, Copy)]
pub(crate) struct JoinPass {
    /// Left and right are still those of the whole join.
    pub kind: JoinType,
    pub built: JoinSide,
}

impl JoinShape {
    /// `join` is a hash join, a nested-loop join or a cross join.
    pub fn of(join: &Plan) -> Self {
        let side = |index: usize| SideShape { schema: join.children()[index].schema(), keys: Vec::new() };
        let mut shape = Self {
            kind: JoinType::Inner,
            left: side(0),
            right: side(1),
            filter: None,
            nulls: NullEquality::NullEqualsNothing,
            is_null_aware: false,
            is_collected: true,
            projection: None,
            schema: join.schema(),
        };
        if let Some(join) = join.downcast_ref::<HashJoinExec>() {
            shape.kind = *join.join_type();
            (shape.left.keys, shape.right.keys) = join.on().iter().cloned().unzip();
            shape.filter = join.filter().cloned();
            shape.nulls = join.null_equality();
            shape.is_null_aware = join.null_aware;
            shape.is_collected = *join.partition_mode() == PartitionMode::CollectLeft;
            shape.projection = join.projection.clone();
        } else if let Some(join) = join.downcast_ref::<NestedLoopJoinExec>() {
            shape.kind = *join.join_type();
            shape.filter = join.filter().cloned();
            shape.projection = join.projection().clone();
        }
        shape
    }

    pub fn side(&self, side: JoinSide) -> &SideShape {
        if side == JoinSide::Left { &self.left } else { &self.right }
    }

    pub fn is_hashed(&self) -> bool {
        !self.left.keys.is_empty()
    }

    /// Whether what becomes of a row of the left side depends on all the rows of the right.
    pub fn tracks_left_rows(&self) -> bool {
        use JoinType::*;
        matches!(self.kind, Left | Full | LeftSemi | LeftAnti | LeftMark)
    }

    /// The rows of one side, less some that cannot change the result.
    pub fn thinned(&self, side: JoinSide, batches: Batches) -> Batches {
        use JoinType::*;
        let searched = match self.kind {
            LeftSemi | LeftAnti | LeftMark => JoinSide::Right,
            RightSemi | RightAnti | RightMark => JoinSide::Left,
            Inner | Left | Right | Full => return batches,
        };
        let SideShape { schema, keys } = self.side(side);
        if side == searched && self.has_only_keys() { without_repeats(batches, keys, schema) } else { batches }
    }

    fn has_only_keys(&self) -> bool {
        self.is_hashed() && self.filter.as_ref().is_none_or(crate::condition::is_constant)
    }

    /// Runs a pass, whose rows have the columns of the whole join. Those of a side that the pass does not return are null.
    pub fn run(&self, pass: JoinPass, built: Batches, probed: Batches, context: Arc<TaskContext>) -> Result<Batches> {
        let is_swapped = pass.built == JoinSide::Right;
        let input = |side: JoinSide, batches| {
            let leaf = SuppliedExec::new(EmptyExec::new(self.side(side).schema.clone()).properties().clone());
            leaf.supply(0, self.thinned(side, batches));
            leaf as Plan
        };
        let built = input(pass.built, built);
        let probed = input(pass.built.negate(), probed);
        let kind = if is_swapped { pass.kind.swap() } else { pass.kind };
        let filter = self.filter.as_ref().map(|filter| if is_swapped { filter.swap() } else { filter.clone() });

        let (_, returned) = build_join_schema(&built.schema(), &probed.schema(), &kind);
        let place_of = |ColumnIndex { index, side }| {
            let side = if is_swapped { side.negate() } else { side };
            returned.iter().position(|column| *column == ColumnIndex { index, side })
        };
        let places = self.columns().into_iter().map(place_of).collect_vec();
        let projection = Some(places.iter().flatten().copied().collect_vec()).filter(|places| !places.is_empty());

        let batches = if self.is_hashed() {
            let keys = |side| self.side(side).keys.iter().cloned();
            let on = keys(pass.built).zip(keys(pass.built.negate())).collect();
            let mode = PartitionMode::Partitioned;
            HashJoinExec::try_new(built, probed, on, filter, &kind, projection, mode, self.nulls, false)?
                .execute(0, context)?
        } else {
            NestedLoopJoinExec::try_new(built, probed, filter, &kind, projection)?.execute(0, context)?
        };
        let schema = self.schema.clone();
        Ok(batches.map(move |batch| padded(&batch?, &places, &schema)).boxed())
    }

    /// Where each column of the result comes from.
    fn columns(&self) -> Vec<ColumnIndex> {
        let (_, all) = build_join_schema(&self.left.schema, &self.right.schema, &self.kind);
        match &self.projection {
            Some(kept) => kept.iter().map(|&index| all[index].clone()).collect(),
            None => all,
        }
    }
}

/// Adds a column of nulls wherever `places` has none.
fn padded(batch: &RecordBatch, places: &[Option<usize>], schema: &SchemaRef) -> Result<RecordBatch> {
    let mut present = batch.columns().iter().cloned();
    let columns = places.iter().zip(schema.fields()).map(|(place, field)| {
        place.and_then(|_| present.next()).unwrap_or_else(|| new_null_array(field.data_type(), batch.num_rows()))
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect(), &options)?)
}
