//! Drops most of the rows whose keys have come before, from a side of which a join asks only whether it has a key.
//!
//! DataFusion's semi, anti and mark joins go through every pair of equal keys. So a key that is in a million rows of each
//! side would cost them a million million steps. Looking keys up costs about as much as the join, so it is done only for the
//! batches whose first rows show repeats.

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, with_hashes};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use futures::StreamExt;
use itertools::Itertools;

use crate::Batches;

const SAMPLED_ROWS: usize = 256;
/// A batch is thinned if at least one in this many of its sampled rows is a repeat.
const ROWS_PER_REPEAT: usize = 32;
/// The keys that have been seen are forgotten when they take more than this. Like a batch, they are not reserved.
const MAX_SEEN_BYTES: usize = 1 << 20;

pub(crate) fn without_repeats(batches: Batches, keys: &[PhysicalExprRef], schema: &Schema) -> Batches {
    // A grouping and a join need not agree on which floats are equal.
    let field = |key: &PhysicalExprRef| {
        let ty = key.data_type(schema).ok().filter(|ty| !ty.is_floating() && !ty.is_nested() && !is_volatile(key))?;
        Some(Field::new("", ty, true))
    };
    let Some(fields) = keys.iter().map(field).collect::<Option<Vec<_>>>() else { return batches };
    let mut seen = SeenKeys { keys: keys.to_vec(), schema: Schema::new(fields).into(), values: None };
    batches.map(move |batch| seen.new_rows_of(batch?)).boxed()
}

struct SeenKeys {
    keys: Vec<PhysicalExprRef>,
    schema: SchemaRef,
    values: Option<Box<dyn GroupValues>>,
}

impl SeenKeys {
    fn new_rows_of(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        if !self.has_repeats(&batch.slice(0, batch.num_rows().min(SAMPLED_ROWS)))? {
            return Ok(batch);
        }
        let values = match self.values.take().filter(|values| values.size() <= MAX_SEEN_BYTES) {
            Some(values) => self.values.insert(values),
            None => self.values.insert(new_group_values(self.schema.clone(), &GroupOrdering::None)?),
        };
        let old_keys = values.len();
        let mut numbers = Vec::new();
        values.intern(&evaluate_expressions_to_arrays(&self.keys, &batch)?, &mut numbers)?;

        let mut is_unseen = vec![true; values.len() - old_keys];
        let is_first = |row: usize| {
            numbers[row].checked_sub(old_keys).is_some_and(|new| std::mem::replace(&mut is_unseen[new], false))
        };
        Ok(filter_record_batch(&batch, &BooleanArray::from(BooleanBuffer::collect_bool(batch.num_rows(), is_first)))?)
    }

    fn has_repeats(&self, sample: &RecordBatch) -> Result<bool> {
        with_hashes(evaluate_expressions_to_arrays(&self.keys, sample)?, &RandomState::default(), |hashes| {
            let repeats = hashes.len() - hashes.iter().copied().sorted_unstable().dedup().count();
            Ok(repeats > 0 && repeats * ROWS_PER_REPEAT >= hashes.len())
        })
    }
}
