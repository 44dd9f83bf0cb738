//! How a plan's rows are divided among threads and nodes.
//!
//! DataFusion's planner reads this from its session's options. A plan from the cache needs no session, which takes longer to
//! copy than a small query takes to run, so the choice is also a value of its own.

use std::sync::Arc;

use datafusion::prelude::SessionConfig;

/// The build side of a join is collected whole, rather than shuffled with the other side, up to this size.
const COLLECTED_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq)]
pub struct Parallelism {
    pub partitions: usize,
    pub repartitions_rows: bool,
    pub repartitions_groups: bool,
    /// Whether scans may be divided among nodes.
    pub will_be_divided: bool,
}

/// Its presence among a session's extensions says that scans may be divided among nodes.
struct WillBeDivided;

impl Parallelism {
    pub fn of(config: &SessionConfig) -> Self {
        Self {
            partitions: config.target_partitions(),
            repartitions_rows: config.round_robin_repartition(),
            repartitions_groups: config.repartition_aggregations(),
            will_be_divided: config.get_extension::<WillBeDivided>().is_some(),
        }
    }

    pub fn apply_to(self, config: &mut SessionConfig) {
        let options = config.options_mut();
        options.optimizer.hash_join_single_partition_threshold = COLLECTED_BYTES;
        options.execution.target_partitions = self.partitions;
        options.optimizer.enable_round_robin_repartition = self.repartitions_rows;
        options.optimizer.repartition_aggregations = self.repartitions_groups;
        if self.will_be_divided {
            config.set_extension(Arc::new(WillBeDivided));
        }
    }
}
