//! Distributed top-k over groups, for `GROUP BY … ORDER BY sum(…) DESC LIMIT k`, and the same with `count`.
//!
//! With a million groups, every node has a partial sum for most of them. Sending them all has a cost that grows with the
//! fleet, though the query wants only a few. So each node sends its highest groups first, as its *head*, and the
//! coordinator asks for the *tails* only if the heads do not settle the answer:
//!
//! ```text
//!            head                        so any other group has at most
//! query-1    a 90   b 70   c 9           9
//! query-2    b 80   a 60   d 8           8
//!
//! a = 150 and b = 150 are exact, c ≤ 17, d ≤ 17, and any unseen group ≤ 17. So a and b are the top two.
//! ```
//!
//! This is the test of Fagin's threshold algorithms. It succeeds when a few groups stand out, which is usually why somebody
//! asks for the top ones. When it fails nothing is scanned again, because the tails are the next pages of the same results.
//!
//! [`heads`] is the workers' operator, and [`threshold`] is the coordinator's. Together they only drop groups that cannot be
//! in the result, and the ordinary final aggregate and sort run above them. `SET silt.top_groups = off` leaves them out.

mod heads;
mod threshold;

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use silt_core::Numeric;
use silt_core::numeric::POWERS_OF_TEN;
use silt_scan::fused::{FusedExec, has_mergeable_states};
use silt_sql::functions::numeric::NUMERIC_KEY;
use silt_sql::types::NUMERIC;

pub use self::heads::HeadsExec;
pub use self::threshold::ThresholdExec;
use crate::Plan;

/// The largest k. The heads grow with it, and one thread compares them.
const MAX_LIMIT: usize = 1 << 10;
const LEAST_HEAD_ROWS: usize = 2048;
const HEAD_ROWS_PER_RESULT: usize = 16;
/// Plain `NUMERIC`s are compared as integers at this scale.
const SCORE_SCALE: u16 = 18;

type Rows = BoxStream<'static, Result<RecordBatch>>;

/// Which groups a query wants. A group's *score* is the value that it is sorted by, highest first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ranking {
    /// How many of the partial aggregate's columns are keys.
    keys: usize,
    /// The column of the partial aggregate whose values add up to the score.
    score: usize,
    limit: usize,
}

impl Ranking {
    /// If `plan` keeps the top groups of a final aggregate, returns their ranking, and that aggregate's input.
    pub fn read(plan: &Plan) -> Option<(Self, &Plan)> {
        let sort = plan.downcast_ref::<SortExec>()?;
        let limit = sort.fetch().filter(|limit| (1..=MAX_LIMIT).contains(limit))?;
        let first = Some(sort.expr().first()).filter(|first| first.options.descending)?;
        let mut column = column_of(&first.expr)?;
        let mut below = sort.input();
        let aggregate = loop {
            if let Some(projection) = below.downcast_ref::<ProjectionExec>() {
                column = column_of(&projection.expr()[column].expr)?;
            } else if !below.is::<FusedExec>() {
                break below.downcast_ref::<AggregateExec>()?;
            }
            below = below.children()[0];
        };
        if !may_have_many_groups(aggregate) || !has_mergeable_states(aggregate) {
            return None;
        }
        let keys = aggregate.group_expr().num_group_exprs();
        let (before, [scored, ..]) = aggregate.aggr_expr().split_at(column.checked_sub(keys)?) else { return None };
        let states_before = before.iter().map(|call| Some(call.state_fields().ok()?.len())).sum::<Option<usize>>()?;
        // A sum of floats depends on the order of its terms, so no bound on it is exact.
        let is_exact = match &scored.state_fields().ok()?[..] {
            [state] => matches!(state.data_type(), DataType::Int64 | DataType::Decimal128(..) | &NUMERIC),
            _ => false,
        };
        let adds_up = matches!(scored.fun().name(), "sum" | "count") && !scored.is_distinct();
        (is_exact && adds_up).then(|| (Self { keys, score: keys + states_before, limit }, aggregate.input()))
    }

    /// How many groups a head has, unless it has all of its list's.
    fn head_rows(self) -> usize {
        LEAST_HEAD_ROWS + self.limit * HEAD_ROWS_PER_RESULT
    }
}

/// The column that an expression is, or is the key of.
fn column_of(expr: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    let key = expr.downcast_ref::<ScalarFunctionExpr>().filter(|call| *call.fun() == **NUMERIC_KEY);
    Some(key.map_or(expr, |key| &key.args()[0]).downcast_ref::<Column>()?.index())
}

/// Whether it is the final step of an aggregate whose groups are not known to be few. A plan has no exchange if they were
/// estimated to be few, but nothing tells how many values a key has unless it is an integer.
fn may_have_many_groups(aggregate: &AggregateExec) -> bool {
    let schema = aggregate.input().schema();
    let mut keys = schema.fields().iter().take(aggregate.group_expr().num_group_exprs());
    match aggregate.mode() {
        AggregateMode::FinalPartitioned => true,
        AggregateMode::Final => keys.any(|key| !key.data_type().is_integer()),
        _ => false,
    }
}

/// Returns `None` if any score is null, since nulls may be sorted first, or is a plain `NUMERIC` that no decimal holds.
fn scores_of(column: &ArrayRef) -> Option<ScalarBuffer<i128>> {
    if column.null_count() > 0 {
        return None;
    }
    if let Some(numbers) = column.as_binary_view_opt() {
        let score = |number: Numeric| {
            let (coefficient, scale) = number.small()?;
            coefficient.checked_mul(POWERS_OF_TEN[usize::from(SCORE_SCALE.checked_sub(scale)?)])
        };
        return silt_part::numeric::iter(numbers).map(|number| score(number.ok()??)).collect();
    }
    match column.as_primitive_opt::<Int64Type>() {
        Some(ints) => Some(ints.values().iter().map(|&int| i128::from(int)).collect()),
        None => Some(column.as_primitive_opt::<Decimal128Type>()?.values().clone()),
    }
}
