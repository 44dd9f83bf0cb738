//! The faulty behaviours that DataFusion has a switch for.

use datafusion::config::{ConfigNonZeroUsize, ConfigOptions};

// The options that DataFusion itself has off stay off, but for those that are set here and in `runtime/sessions.rs`.
// The journal records no trial of them, so no gain is known. Turn one on only after it has been judged like a rule, and
// compared with PostgreSQL (journal/random-queries.md).
pub(crate) fn turn_off_faulty_rules(options: &mut ConfigOptions) {
    // Dynamic filters lose rows when column names repeat (DataFusion #25262, #25264 and #25296; see `traps.slt`).
    // They would narrow scans by a join's keys, a top-k's threshold or an aggregate's bounds, within one process. That
    // gain was not measured in Silt, which has key filters and a top-k of its own instead
    // (journal/joins-by-key-filters.md). Turn them on only once those bugs are fixed, and `FilterPushdown` runs again.
    options.optimizer.enable_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    // Queries rely on the order of a sorted subquery, as in `array_agg` over one (see `random_finds.slt`).
    // Turning it on would save that sort, which was not measured. Do so only if it comes to keep the sorts that such
    // queries need. See journal/random-queries.md.
    options.sql_parser.enable_subquery_sort_elimination = false;
    // The logical plan can tell that `CASE WHEN a < b THEN b ELSE 0 END` is never null, and the physical one cannot. This check
    // takes that for a fault (see `traps.slt`).
    // The check would catch plans that disagree about a type; no gain was measured. Turn it on again once the two agree
    // about such a `CASE`. See journal/bugs/q-73-case-that-is-never-null.md.
    options.execution.skip_physical_aggregate_schema_check = true;
    // When two inputs of an exchange spill at once, its reader can wait for ever at the end of one open file while its
    // batch is in the other (DataFusion #24883; see `queries_whose_exchanges_spill_come_to_an_end`). With this limit
    // every file is closed after one batch, so the reader always moves on.
    // Longer files would mean fewer of them, which was not measured. Allow them again once that bug is fixed.
    // See journal/bugs-found.md.
    options.execution.max_spill_file_size_bytes = ConfigNonZeroUsize::try_new(1).expect("it is not zero");
}
