//! When a tablet splits, and into how many.
//!
//! A split rewrites the whole tablet, so it is done early and boldly. But each tablet adds files to every scan and
//! objects to every minute, so the bar rises with their number. By default:
//!
//! ```text
//! tablets                     1       4       8      16
//! changes a second, in all   50 k   400 k   1.6 M   6.4 M
//! live rows, in all           4 M   256 M     2 G    16 G
//! ```
//!
//! A first load does not wait to be measured. One tablet applies on one core and folds one job at a time, so by then it
//! would hold a backlog that it must work off alone, before its split can end.

use silt_core::HashRange;

use crate::FoldSettings;

const MOST_CHILDREN: u32 = 8;
/// The first split makes at least this many.
const FEWEST_TABLETS: u32 = 4;

/// The split ranges that a tablet should be split into, if it should.
pub fn split_ranges(
    hashes: HashRange,
    live_rows: u64,
    changes_per_second: f64,
    settings: &FoldSettings,
) -> Option<Vec<HashRange>> {
    // How many tablets the table would have if all were as wide as this one.
    let tablets = (u64::MAX as f64 / (hashes.last.0 - hashes.first.0) as f64).round() as u32;
    let is_enough = |children: u32| {
        let (tablets, children) = (f64::from(tablets) * f64::from(children), f64::from(children));
        changes_per_second / children <= settings.split_changes_per_second * tablets.sqrt().max(tablets / 2.0)
            && live_rows as f64 / children <= settings.split_rows as f64 * tablets * tablets
    };
    let most = MOST_CHILDREN.min(settings.max_tablets / tablets);
    if most < 2 || is_enough(1) {
        return None;
    }
    let serves = |&children: &u32| tablets * children >= FEWEST_TABLETS && is_enough(children);
    Some(hashes.divide([2, 4].into_iter().find(serves).unwrap_or(most).min(most)))
}

/// How many tablets splits would give a table of this size and rate of change.
pub fn settled_tablets(rows: u64, changes_per_second: f64, settings: &FoldSettings) -> u32 {
    let mut tablets = 1;
    loop {
        let first = HashRange::ALL.divide(tablets)[0];
        match split_ranges(first, rows / u64::from(tablets), changes_per_second / f64::from(tablets), settings) {
            Some(split_ranges) => tablets *= split_ranges.len() as u32,
            None => return tablets,
        }
    }
}

/// The split ranges for a table's only tablet, if the changes of one `rate_window` already call for the boldest split.
/// Short of that there is no hurry, and to choose too few would mean rewriting the load.
///
/// The `applied` changes and the `coming` ones are not added up. The latter are known from heartbeats, so they may have
/// been applied since.
pub fn ranges_for_load(
    hashes: HashRange,
    applied: u64,
    coming: u64,
    settings: &FoldSettings,
) -> Option<Vec<HashRange>> {
    let changes = applied.max(coming);
    let split_ranges = split_ranges(hashes, 0, changes as f64 / settings.rate_window.as_secs_f64(), settings)?;
    (hashes == HashRange::ALL && split_ranges.len() == MOST_CHILDREN as usize).then_some(split_ranges)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settles_at(rows: u64, rate: f64) -> u32 {
        settled_tablets(rows, rate, &FoldSettings::default())
    }

    #[test]
    fn tablets_multiply_slowly() {
        assert_eq!(settles_at(1_000_000, 10_000.0), 1);
        assert_eq!(settles_at(5_000_000, 0.0), 4);
        assert_eq!(settles_at(0, 60_000.0), 4);
        assert_eq!(settles_at(100_000_000, 1_500_000.0), 8);
        assert_eq!(settles_at(u64::MAX, 1e12), 32);
    }

    #[test]
    fn only_a_lone_tablet_splits_for_a_load_and_only_boldly() {
        let children = |hashes, applied, coming| {
            ranges_for_load(hashes, applied, coming, &FoldSettings::default()).map(|split_ranges| split_ranges.len())
        };
        assert_eq!(children(HashRange::ALL, 1_000_000, 0), None);
        assert_eq!(children(HashRange::ALL, 1_000_000, 1_000_000), None, "these may be the same changes");
        assert_eq!(children(HashRange::ALL, 2_000_000, 0), Some(8));
        assert_eq!(children(HashRange::ALL, 0, 2_000_000), Some(8));
        assert_eq!(children(HashRange::ALL.divide(4)[0], 100_000_000, 0), None);
    }
}
