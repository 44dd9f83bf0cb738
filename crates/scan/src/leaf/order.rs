//! What a planner may guess of where a table's rows lie. No answer depends on it.

use silt_core::{PartId, Value};

use super::spec::ScanSpec;
use super::table::SiltTable;

impl SiltTable {
    /// Whether this is the first column of its sort key.
    pub fn is_sorted_by(&self, name: &str) -> bool {
        let schema = self.stored_schema();
        schema.column_named(name).is_some_and(|column| schema.order_by.first() == Some(&column.id))
    }

    /// Whether the column's zone maps are likely to be narrow: it is in the sort key, or it leads the primary key, which often
    /// grows with it.
    pub fn is_ordered_by(&self, name: &str) -> bool {
        let schema = self.stored_schema();
        schema
            .column_named(name)
            .is_some_and(|it| schema.order_by.contains(&it.id) || schema.key.first() == Some(&it.id))
    }

    /// A value of the sort key's first column that has about `rows` of a scan's rows between it and the lowest, or the highest.
    /// Each file's values are taken to be spread evenly.
    pub fn cut_at(&self, spec: &ScanSpec, rows: u64, is_lowest: bool) -> Option<i64> {
        let column = *self.stored_schema().order_by.first()?;
        // In these terms, the wanted end is the highest.
        let score =
            |value: &Value| if let Value::Int(int) = *value { Some(if is_lowest { !int } else { int }) } else { None };
        let (low, high) = spec.condition.range_of(column);
        let end = score(if is_lowest { &low } else { &high }).unwrap_or(i64::MAX);
        let files = spec.slices.iter().filter_map(|slice| {
            let PartId::File(id) = slice.part.id else { return None };
            let file = self.snapshot().catalog().tablets.get(&slice.part.tablet)?.files.get(&id)?;
            let stats = file.columns.get(column)?;
            let (a, b) = (score(&stats.min)?, score(&stats.max)?);
            Some((a.min(b), a.max(b), f64::from(file.rows)))
        });
        let files = Vec::from_iter(files);
        let rows_from = |cut: i64| {
            let share = |min: i64, max: i64| {
                (i128::from(max.min(end)) - i128::from(min.max(cut)) + 1).max(0) as f64
                    / (max.abs_diff(min) as f64 + 1.0)
            };
            files.iter().map(|&(min, max, rows)| rows * share(min, max)).sum::<f64>()
        };
        let (mut enough, mut too_few) = (files.iter().map(|file| file.0).min()?, end);
        while enough.abs_diff(too_few) > 1 && enough < too_few {
            let middle = enough.midpoint(too_few);
            *(if rows_from(middle) >= rows as f64 { &mut enough } else { &mut too_few }) = middle;
        }
        Some(if is_lowest { !enough } else { enough })
    }
}
