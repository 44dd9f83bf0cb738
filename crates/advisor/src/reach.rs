//! Rollups that reach back only as far as their queries do.
//!
//! Such a rollup's first condition is `at >= T` for a fixed time, so it means the same at every snapshot, as any other does. Once it
//! spans twice its reach, a **successor** is built that starts later, and the old one is dropped when that is ready.

use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{ident, lit};
use datafusion_proto::bytes::Serializeable;
use silt_core::catalog::AutoRollup;
use silt_matching::{BUCKET_UNITS, FileRanges};
use silt_rollup::RollupShape;
use silt_scan::leaf::SiltTable;

/// A successor must keep this fraction of the rows. Otherwise the newest time is most likely that of a stray row.
const MIN_KEPT_RATIO: f64 = 1.0 / 16.0;

/// The same rollup, of only the rows from `since` on.
pub(crate) fn starting_at(whole: &AutoRollup, table: &SiltTable, column: &str, since: i64) -> Option<AutoRollup> {
    let schema = table.schema();
    let DataType::Timestamp(_, zone) = schema.field_with_name(column).ok()?.data_type() else { return None };
    let start = ident(column).gt_eq(lit(ScalarValue::TimestampMicrosecond(Some(since), zone.clone())));
    let reach = FileRanges::of(table, column)?.newest()?.checked_sub(since).filter(|&reach| reach > 0)?;
    let mut recent = AutoRollup { reach_micros: whole.reach_micros.or(Some(reach)), ..whole.clone() };
    recent.shape[0].insert(0, start.to_bytes().ok()?);
    Some(recent)
}

/// The same rollup without its start.
fn without_start(rollup: &AutoRollup) -> AutoRollup {
    let mut whole = rollup.clone();
    whole.shape[0] = rollup.shape[0].iter().skip(rollup.reach_micros.is_some().into()).cloned().collect();
    whole
}

/// Whether the two differ only in where they start.
pub(crate) fn are_in_one_line(a: &AutoRollup, b: &AutoRollup) -> bool {
    a.reach_micros.is_some()
        && a.reach_micros == b.reach_micros
        && without_start(a).means_the_same_as(&without_start(b))
}

/// The successor of a rollup that has this shape, if one is due.
pub(crate) fn successor(rollup: &AutoRollup, shape: &RollupShape, table: &SiltTable) -> Option<AutoRollup> {
    let (reach, (_, column, since)) = rollup.reach_micros.zip(shape.start())?;
    let files = FileRanges::of(table, column)?;
    let later = later_start(since, reach, files.newest()?)?;
    let [kept, all] = [later, since].map(|from| files.rows_in([from, i64::MAX]) as f64);
    starting_at(&without_start(rollup), table, column, later).filter(|_| kept >= MIN_KEPT_RATIO * all)
}

/// It moves by whole buckets of the longest unit that it starts at.
fn later_start(since: i64, reach: i64, newest: i64) -> Option<i64> {
    let (_, stride) = BUCKET_UNITS.into_iter().rfind(|(_, stride)| since % stride == 0)?;
    let unread = newest.checked_sub(reach)?.checked_sub(since)?;
    (unread >= reach.max(stride)).then(|| since + unread / stride * stride)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_moves_once_half_of_the_rollup_is_out_of_reach() {
        let hour = BUCKET_UNITS[1].1;
        let moved = |since, newest| later_start(since * hour, 10 * hour, newest * hour + 1).map(|it| it / hour);
        assert_eq!([moved(5, 15), moved(5, 24), moved(5, 25), moved(5, 40)], [None, None, Some(15), Some(30)]);
        assert_eq!([moved(24, 50), moved(24, 60)], [None, Some(48)], "its buckets may be days");
    }
}
