//! The settings of the history of queries.

use std::time::Duration;

silt_core::settings! {
    pub struct QueryHistorySettings {
        /// How long a statement stays in `silt.query_history`. With zero, the node records none and removes none.
        pub retention: Duration = Duration::from_secs(7 * 24 * 3600),
        /// How many statements are kept for each `reason`. The oldest go first.
        pub max_rows: u64 = 2_000_000,
        /// Every statement that takes longer than this is recorded.
        pub slow_after: Duration = Duration::from_millis(100),
        /// The share of the other statements that is recorded. For an audit, 1 records them all.
        pub sample_ratio: f64 = 0.001,
        /// How long a node gathers statements before it writes them.
        pub write_interval: Duration = Duration::from_secs(15),
        /// Memory for the statements that wait to be written. Those that do not fit are only counted.
        pub buffer_bytes: usize = 16 << 20,
        /// How often old statements are removed.
        pub trim_interval: Duration = Duration::from_secs(300),
    }
}
