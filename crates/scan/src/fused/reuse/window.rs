//! Finds the rows of a scan that a summary could stand for.
//!
//! A **window** is a comparison with a constant that many blocks meet in every row, as their bounds show. It is usually
//! of the time that the table is sorted by, and its constant is never the same twice. So it is left out of the definitions.
//! A summary counts only blocks that lie wholly inside it, and those on its edge are scanned.

use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use itertools::Itertools;
use silt_core::{ColumnType, PartId};

use super::rows::{Coverage, RowRanges};
use crate::fused::chain::{Chain, Clause};
use crate::leaf::{Condition, ResolvedSlice, ScanSpec, zone_map};
use crate::reader::Footer;

/// Whether a comparison is a window is judged by a block of each of about this many files.
const SAMPLED_FILES: usize = 32;

/// All of a query's windows together.
pub struct ScanWindow {
    /// For each step of the chain, whether it is one of them.
    pub steps: Vec<bool>,
    condition: Condition,
    /// The scan, without its slices.
    scan: ScanSpec,
}

impl ScanWindow {
    pub fn of(chain: &Chain, slices: &[ResolvedSlice]) -> Self {
        let spec = chain.scan().spec();
        let files = slices.iter().filter_map(|it| Some((it.footer.as_deref()?, &it.slice))).collect_vec();
        let sample = files.iter().step_by(files.len().div_ceil(SAMPLED_FILES).max(1));
        let middle = |ranges: RowRanges| ranges.blocks().nth(ranges.blocks().count() / 2);
        let sample = sample.filter_map(|&(footer, slice)| Some((footer, middle(RowRanges::of_slice(slice))?)));
        let window = |clause| {
            let Clause::Filter(conjunct) = clause else { return None };
            let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
            let column = spec.columns.get(comparison.left().downcast_ref::<Column>()?.index())?;
            let constant = comparison.right().downcast_ref::<Literal>()?.value();
            let condition = Condition::comparing(column, *comparison.op(), constant)?;
            let is_met = |&(footer, block): &_| condition.must_hold(&|id| zone_map(spec, footer, block, id));
            // As a dimension, a time would make a group of each row.
            let is_time = matches!(column.ty, ColumnType::Timestamp | ColumnType::TimestampTz);
            (is_time || 4 * sample.clone().filter(is_met).count() > sample.clone().count()).then_some(condition)
        };
        let conditions = chain.clauses().map(window).collect_vec();
        Self {
            steps: conditions.iter().map(Option::is_some).collect(),
            condition: Condition::All(conditions.into_iter().flatten().collect()),
            scan: spec.of(Vec::new()),
        }
    }

    /// The rows of files that lie inside it. Also how many of those a scan would read, since other filters may rule blocks out.
    pub fn inside_all(&self, slices: &[ResolvedSlice]) -> (Coverage, u64) {
        let (mut wanted, mut scanned_rows) = (Coverage::default(), 0);
        for ResolvedSlice { slice, footer, .. } in
            slices.iter().filter(|it| matches!(it.slice.part.id, PartId::File(_)))
        {
            let inside = self.inside(footer.as_deref(), &RowRanges::of_slice(slice));
            let is_read = |block| {
                let may_match = |footer| self.scan.condition.may_hold(&|id| zone_map(&self.scan, footer, block, id));
                footer.as_deref().is_none_or(may_match)
            };
            scanned_rows += inside.by_block().filter(|it| is_read(it.0)).map(|it| it.1.len() as u64).sum::<u64>();
            wanted.0.insert(slice.part.id, inside);
        }
        (wanted, scanned_rows)
    }

    /// Those of a file's positions whose blocks meet it in every row.
    pub fn inside(&self, footer: Option<&Footer>, ranges: &RowRanges) -> RowRanges {
        if self.condition.is_always_met() {
            return ranges.clone();
        }
        let is_inside = |block| self.condition.must_hold(&|id| zone_map(&self.scan, footer?, block, id));
        ranges.by_block().filter(|&(block, _)| is_inside(block)).map(|(_, range)| range).collect()
    }
}
