//! A maximum from a rollup that has only the values past a threshold, and likewise a minimum.
//!
//! A rollup of every value of every group is nearly as big as its table. One `WHERE cents >= 10000` is small, and has the maximum of
//! each group that has such a row. Whether all the groups do is known only once the subtotals are read, so they are checked then.

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator};
use hashbrown::HashSet;
use itertools::Itertools;

use crate::conditions::Comparison;
use crate::split::{Branch, SplitAggregate};
use crate::subtotals::{SubtotalKind, unguarded};

/// The one subtotal of a branch beside its groups, if that is a minimum or a maximum.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LoneExtreme {
    subtotal: usize,
    pub argument: Expr,
    pub is_max: bool,
}

impl LoneExtreme {
    pub fn of(split: &SplitAggregate, branch: &Branch) -> Option<Self> {
        let groups = split.groups();
        let subtotal = *branch.iter().filter(|at| !groups.contains(at)).exactly_one().ok()?;
        let SubtotalKind::Extreme(function) = &split.subtotals[subtotal].kind else { return None };
        let argument = unguarded(&split.subtotals[subtotal].expr).0.clone();
        matches!(function.name(), "min" | "max").then(|| Self { subtotal, argument, is_max: function.name() == "max" })
    }
}

/// A rollup's condition that leaves out no value past `value`.
pub(crate) struct Threshold {
    extreme: LoneExtreme,
    value: ScalarValue,
}

impl Threshold {
    pub fn of(kept: &Expr, keys: &[Expr], split: &SplitAggregate, branch: &Branch) -> Option<Self> {
        let (extreme, comparison) = LoneExtreme::of(split, branch).zip(Comparison::of(kept, &split.rows.schema))?;
        let [(op, Expr::Literal(value, _))] = &comparison.any_of[..] else { return None };
        let keeps_extremes = match op {
            Operator::Gt | Operator::GtEq => extreme.is_max,
            Operator::Lt | Operator::LtEq => !extreme.is_max,
            _ => false,
        };
        let fits = keeps_extremes && comparison.subject == extreme.argument && value.data_type().is_primitive();
        (fits && keys.contains(&extreme.argument)).then(|| Self { extreme, value: value.clone() })
    }

    fn rows_past(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let is_past = if self.extreme.is_max { gt_eq } else { lt_eq };
        Ok(filter_record_batch(rows, &is_past(rows.column(self.extreme.subtotal), &self.value.to_scalar()?)?)?)
    }
}

/// Whether each group that is in `listed` has a row in `found` that is past all the thresholds. With no keys there is one group.
pub(crate) fn reach_every_group(
    thresholds: &[&Threshold],
    split: &SplitAggregate,
    found: Vec<&RecordBatch>,
    listed: Vec<&RecordBatch>,
) -> Result<bool> {
    let past = |rows: &RecordBatch| thresholds.iter().try_fold(rows.clone(), |rows, it| it.rows_past(&rows));
    let (found, groups): (Vec<_>, _) = (found.into_iter().map(past).try_collect()?, split.groups());
    if groups.is_empty() {
        return Ok(found.iter().any(|rows| rows.num_rows() > 0));
    }
    let fields = groups.iter().map(|&at| SortField::new(split.schema.field(at).data_type().clone()));
    let converter = RowConverter::new(fields.collect())?;
    let keys_of = |rows: &RecordBatch| {
        converter.convert_columns(&groups.iter().map(|&at| ArrayRef::clone(rows.column(at))).collect_vec())
    };
    let reached: Vec<_> = found.iter().map(keys_of).try_collect()?;
    let reached: HashSet<_> = reached.iter().flatten().collect();
    Ok(listed
        .into_iter()
        .map(keys_of)
        .process_results(|mut all| all.all(|keys| keys.iter().all(|it| reached.contains(&it))))?)
}
