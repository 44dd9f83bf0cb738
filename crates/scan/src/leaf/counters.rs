//! What `EXPLAIN ANALYZE` says of a scan on one node.

use datafusion::physical_plan::metrics::{Count, ExecutionPlanMetricsSet, MetricBuilder};

use crate::reader::ReadCounters;

#[derive(Clone)]
pub(super) struct ScanCounters {
    pub parts_pruned: Count,
    pub parts_read: Count,
    pub blocks_pruned: Count,
    pub blocks_read: Count,
    pub dead_rows_skipped: Count,
    pub reads: ReadCounters,
}

impl ScanCounters {
    pub fn register(metrics: &ExecutionPlanMetricsSet) -> Self {
        let counter = |name: &'static str| MetricBuilder::new(metrics).global_counter(name);
        Self {
            parts_pruned: counter("parts_pruned"),
            parts_read: counter("parts_read"),
            blocks_pruned: counter("blocks_pruned"),
            blocks_read: counter("blocks_read"),
            dead_rows_skipped: counter("dead_rows_skipped"),
            reads: ReadCounters {
                cache_hits: counter("cache_hits"),
                cache_misses: counter("cache_misses"),
                store_bytes: counter("store_bytes"),
                delta_bytes: counter("delta_bytes"),
                store_time: MetricBuilder::new(metrics).subset_time("store_time", 0),
                delta_time: MetricBuilder::new(metrics).subset_time("delta_time", 0),
            },
        }
    }
}
