//! The faulty behaviours that DataFusion has a switch for.

use datafusion::config::{ConfigNonZeroUsize, ConfigOptions};

pub(crate) fn turn_off_faulty_rules(options: &mut ConfigOptions) {
    // Dynamic filters lose rows when column names repeat (DataFusion #25262, #25264 and #25296; see `traps.slt`).
    options.optimizer.enable_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    // Queries rely on the order of a sorted subquery, as in `array_agg` over one (see `random_finds.slt`).
    options.sql_parser.enable_subquery_sort_elimination = false;
    // The logical plan can tell that `CASE WHEN a < b THEN b ELSE 0 END` is never null, and the physical one cannot. This check
    // takes that for a fault (see `traps.slt`).
    options.execution.skip_physical_aggregate_schema_check = true;
    // When two inputs of an exchange spill at once, its reader can wait for ever at the end of one open file while its
    // batch is in the other (DataFusion #24883; see `queries_whose_exchanges_spill_come_to_an_end`). With this limit
    // every file is closed after one batch, so the reader always moves on.
    options.execution.max_spill_file_size_bytes = ConfigNonZeroUsize::try_new(1).expect("it is not zero");
}
