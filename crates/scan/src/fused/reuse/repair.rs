//! Finds a group's maximum again once the row that held it has been taken back, and likewise a minimum.
//!
//! The summary still has the counts and sums. So only the rows past a **threshold** are summed, which costs little more than one pass
//! over the column. A group that has such a row has its maximum among them. The threshold comes from a sample, and is low enough that the smallest
//! group should have several. If some group has none, the query scans.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch};
use datafusion::arrow::compute::{SortOptions, filter_record_batch, is_not_null, min, nullif, sort_limit};
use datafusion::arrow::datatypes::Decimal128Type;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use hashbrown::HashSet;
use itertools::Itertools;
use silt_core::Column;
use silt_part::BLOCK_ROWS;
use silt_sql::error::to_datafusion;

use super::definition::SummaryDefinition;
use super::reading::{FileRows, RowBatch};
use super::recipe::{Recipe, Sign, query_groups};
use super::rows::{FileAt, RowRanges};
use crate::fused::Expr;
use crate::fused::chain::BlockFilter;

/// If a group's values are like the others', it has none of so many in one case of nine million.
const EXPECTED_ROWS: f64 = 16.0;
/// With more of the rows than this, a scan on all threads is quicker.
const MAX_SHARE: f64 = 0.25;
const SAMPLED_BLOCKS: usize = 16;
const SAMPLED_ROWS_PER_BLOCK: usize = 512;
/// The few highest of a sample say little.
const MIN_RANK: usize = 4;

pub struct ExtremeRepair<'a> {
    pub definition: &'a SummaryDefinition,
    pub keys: &'a [Expr],
    pub block_filter: &'a BlockFilter,
    pub reader: &'a FileRows,
    /// The rows that the summary stands for, at the query's snapshot.
    pub pieces: Vec<(FileAt, RowRanges)>,
    pub memory: &'a MemoryReservation,
}

impl ExtremeRepair<'_> {
    /// Takes the query's groups, of which those that are `lost` no longer know the extreme that is this measure. Returns them without it, and
    /// further groups that have it and count no rows. It is `None` if that would be dear, or some group has not been found.
    pub async fn run(
        &self,
        groups: &RecordBatch,
        measure: usize,
        lost: &BooleanArray,
    ) -> Result<Option<[RecordBatch; 2]>> {
        let (chain, measures, keys) = (self.block_filter.chain(), &self.definition.measures.all, self.keys.len());
        let Some((column, is_max)) = measures[measure].ranked_column() else { return Ok(None) };
        let lost_groups = filter_record_batch(groups, lost)?;
        let share = EXPECTED_ROWS / min(lost_groups.column(keys).as_primitive::<Decimal128Type>()).unwrap_or(0) as f64;
        if share > MAX_SHARE {
            return Ok(None);
        }
        let Some(threshold) = self.threshold(&chain.scan().spec().columns[column], is_max, share).await? else {
            return Ok(None);
        };
        let operator = if is_max { Operator::GtEq } else { Operator::LtEq };
        let is_past: Expr = Arc::new(BinaryExpr::new(measures[measure].arguments[0].clone(), operator, lit(threshold)));
        let Some(recipe) = Recipe::of_query(self.definition, chain, Some(&is_past)) else {
            return exec_err!("the search for an extreme cannot be planned");
        };
        let mut sum = recipe.start(Sign::Added, self.memory);
        self.reader.add_live(&self.pieces, &mut sum).await?;
        let found = query_groups(self.definition, self.keys, self.block_filter, &[sum.finish()?], self.memory).await?;
        let found = filter_record_batch(&found, &is_not_null(found.column(keys + measure))?)?;
        if !has_all(&found, &lost_groups, keys)? {
            return Ok(None);
        }

        let (mut known, mut peaks) = (groups.columns().to_vec(), found.columns().to_vec());
        known[keys + measure] = nullif(&known[keys + measure], lost)?;
        for (peak, _) in peaks[keys..].iter_mut().zip(measures).filter(|(_, it)| !it.is_extreme()) {
            *peak = ScalarValue::new_zero(peak.data_type())?.to_array_of_size(peak.len())?;
        }
        Ok(Some([RecordBatch::try_new(groups.schema(), known)?, RecordBatch::try_new(groups.schema(), peaks)?]))
    }

    /// A value that about this share of the rows reach.
    async fn threshold(&self, column: &Column, is_max: bool, share: f64) -> Result<Option<ScalarValue>> {
        let blocks = self.pieces.iter().flat_map(|(file, ranges)| ranges.by_block().map(move |it| (file, it)));
        let (blocks, mut batch) = (blocks.collect_vec(), RowBatch::default());
        for (file, (block, range)) in blocks.iter().step_by(blocks.len().div_ceil(SAMPLED_BLOCKS).max(1)) {
            let mask = file.tombstones.mask(*block, BLOCK_ROWS).map_err(to_datafusion)?;
            let is_live =
                |position: &u32| mask.as_ref().is_none_or(|it| it.live.value((position % BLOCK_ROWS) as usize));
            let positions = range.clone().step_by(range.len().div_ceil(SAMPLED_ROWS_PER_BLOCK));
            batch.push(&file.part, &positions.filter(is_live).collect_vec());
        }
        let sample = self.reader.gather(&batch, std::slice::from_ref(column)).await?;
        let sample = sample[0].to_arrow(column.ty).map_err(to_datafusion)?;
        let rank = ((share * batch.rows as f64).ceil() as usize).max(MIN_RANK).min(sample.len() - sample.null_count());
        let Some(last) = rank.checked_sub(1) else { return Ok(None) };
        let best = sort_limit(&sample, Some(SortOptions { descending: is_max, nulls_first: false }), Some(rank))?;
        ScalarValue::try_from_array(&best, last).map(Some)
    }
}

/// Whether every one of the `wanted` groups, which have so many keys, has been found.
fn has_all(found: &RecordBatch, wanted: &RecordBatch, keys: usize) -> Result<bool> {
    if keys == 0 {
        return Ok(found.num_rows() > 0);
    }
    let field = |key: &ArrayRef| SortField::new(key.data_type().clone());
    let converter = RowConverter::new(found.columns()[..keys].iter().map(field).collect())?;
    let found = converter.convert_columns(&found.columns()[..keys])?;
    let found = HashSet::<_>::from_iter(&found);
    Ok(converter.convert_columns(&wanted.columns()[..keys])?.iter().all(|group| found.contains(&group)))
}
