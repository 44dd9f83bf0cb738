//! The optimisations that DataFusion has a switch for, and that must stay off.

use datafusion::config::ConfigOptions;

pub(crate) fn turn_off_faulty_rules(options: &mut ConfigOptions) {
    // Dynamic filters lose rows when column names repeat (DataFusion #25262, #25264 and #25296; see `traps.slt`).
    options.optimizer.enable_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    // A top-k aggregate allocates for as many groups as the LIMIT says, outside the memory pool, so a large limit ends
    // the process (see `random_finds.slt`).
    options.optimizer.enable_topk_aggregation = false;
    // Queries rely on the order of a sorted subquery, as in `array_agg` over one (see `random_finds.slt`).
    options.sql_parser.enable_subquery_sort_elimination = false;
}
