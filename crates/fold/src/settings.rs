//! Every size and interval that decides when, and how, parts are rewritten, and how query nodes are grouped.

use std::time::Duration;

use silt_core::settings::MIB;

silt_core::settings! {
    pub struct FoldSettings {
        /// How often the scheduler looks for work.
        pub scheduler_interval: Duration = Duration::from_millis(500),
        /// How long the scheduler waits, at first, for the delta's statistics or for a small checkpoint.
        pub reply_timeout: Duration = Duration::from_secs(5),

        /// A tablet with at least this many live bytes in its delta is folded once in every `fold_interval`.
        pub min_fold_bytes: u64 = 16 * MIB,
        /// How often a tablet that has `min_fold_bytes` in its delta is folded.
        pub fold_interval: Duration = Duration::from_secs(15),
        /// A tablet with this many live bytes in its delta, which make about one full file, is folded at once.
        pub immediate_fold_bytes: u64 = 104 * MIB,
        /// A tablet's delta that is larger than this is folded in steps of about this size, oldest rows first.
        pub max_fold_bytes: u64 = 512 * MIB,
        /// Changes that have waited about this long are folded, however few they are.
        pub max_delta_age: Duration = Duration::from_secs(3600),
        /// A delta node that has used this fraction of its budget is under pressure, and its largest tablets are folded
        /// at once.
        pub pressure_ratio: f64 = 0.5,
        /// An ordinary fold publishes a new delete bitmap for a file only if the file has gained at least this many
        /// tombstones.
        pub min_bitmap_tombstones: u32 = 4096,

        /// A file is compacted once this fraction of its rows is dead.
        pub max_dead_ratio: f64 = 0.4,
        /// A file is compacted for its dead rows only if that frees at least this much.
        pub min_dead_bytes: u64 = 2 * MIB,
        /// How many files of similar size are merged at once. A row is rewritten about once each time its file grows by
        /// this factor.
        pub fan_in: usize = 12,
        /// The target size of a small tablet's files. The target grows with the tablet.
        pub min_file_bytes: u64 = 64 * MIB,
        /// The target size of a large tablet's files.
        pub max_file_bytes: u64 = 256 * MIB,
        /// A file also ends at this many keys, because they are all sorted in memory to build its key index.
        pub max_file_keys: u64 = 4 << 20,
        /// A tablet whose files are no larger than this in all is rewritten whole by every fold.
        pub small_tablet_bytes: u64 = 16 * MIB,

        /// A table's only tablet is split when it changes faster than this. The threshold rises as the table gains
        /// tablets.
        pub split_changes_per_second: f64 = 50_000.0,
        /// A table's only tablet is split when it has more rows than this. The threshold rises as the table gains
        /// tablets.
        pub split_rows: u64 = 4_000_000,
        /// The period over which a tablet's rate of change is measured.
        pub rate_window: Duration = Duration::from_secs(4),
        /// Splits give a table no more tablets than this.
        pub max_tablets: u32 = 32,

        /// How many folds and compactions one node runs at once.
        pub max_jobs_per_runner: usize = 48,
        /// How many of a node's folds, and how many of its compactions, may each read more than `min_fold_bytes`.
        pub max_big_jobs_per_runner: usize = 4,
        /// A job is given this long, plus a second for each MiB that it reads. Each failure doubles that.
        pub job_timeout: Duration = Duration::from_secs(30),
        /// How many bytes of rows a job sorts in memory at once.
        pub sort_buffer_bytes: u64 = 256 * MIB,
        /// A block ends early, and its file with it, when its rows are this large before compression.
        pub max_block_bytes: u64 = 256 * MIB,
        /// How long a swap waits for query nodes to load the job's new files into their caches. A compaction waits a second
        /// longer for each 4 MiB that it has written.
        pub warm_timeout: Duration = Duration::from_secs(5),
        /// How long a swap waits for a replica to fetch the new key indexes.
        pub index_timeout: Duration = Duration::from_secs(20),
        /// How long the version of a deleted key is remembered, in a table that has a `version_column`. Only time
        /// during which the log has a leader counts.
        pub marker_lifetime: Duration = Duration::from_secs(8 * 86_400),

        /// How often the delta is checkpointed to the object store, so that the log can be truncated.
        pub checkpoint_interval: Duration = Duration::from_secs(30),
        /// How often the leader marks the bucket as its log's. After a restart of all log nodes, folds and checkpoints wait
        /// four times this long, in case another copy of the cluster is running.
        pub lease_interval: Duration = Duration::from_secs(2),
        /// How far the horizon trails the log. This protects a new snapshot until its pin has been reported.
        pub horizon_lag: Duration = Duration::from_secs(3),
        /// How long a snapshot stays readable while it is in use.
        pub max_pin_age: Duration = Duration::from_secs(3600),
        /// How long a running statement's snapshot stays readable past `pressure_ratio`. It is also how long a durable
        /// pin lasts while its node is down.
        pub max_pin_age_under_pressure: Duration = Duration::from_secs(330),
        /// Once a delta node has used this fraction of its budget, pins that are not durable last only for
        /// `horizon_lag`.
        pub unpin_ratio: f64 = 0.85,
        /// How often objects that no snapshot needs any more are deleted.
        pub gc_interval: Duration = Duration::from_secs(5),
        /// How often the whole bucket is listed, to delete objects that were written but never published.
        pub sweep_interval: Duration = Duration::from_secs(600),

        /// A delta node that has been down for this long counts as lost, and its tablets are given to others. A load
        /// whose coordinator has been silent for this long is aborted.
        pub lost_after: Duration = Duration::from_secs(60),
        /// How many tablets may be catching up on one delta node at once.
        pub max_moves_per_node: usize = 256,
        /// How often the balance among delta nodes is reviewed, when no node or tablet has come or gone.
        pub balance_interval: Duration = Duration::from_secs(10),
        /// A tablet that was moved for balance is not moved again for this long, unless a node comes or goes.
        pub move_cooldown: Duration = Duration::from_secs(600),
        /// While the average delta node holds less than this, differences in size count for little in balancing.
        pub negligible_node_bytes: u64 = 64 * MIB,
        /// While the average delta node applies fewer changes than this, differences in load count for little in
        /// balancing.
        pub negligible_changes_per_second: f64 = 10_000.0,
    }
}

impl FoldSettings {
    /// These settings, with the sizes of files and buffers lowered so that any one job fits in this much memory. The
    /// scheduler must plan by the same sizes as the runner with the least, or it would merge that runner's files for ever.
    pub fn within(&self, job_memory_bytes: u64) -> Self {
        Self {
            min_file_bytes: self.min_file_bytes.min(job_memory_bytes / 8),
            max_file_bytes: self.max_file_bytes.min(job_memory_bytes / 8),
            max_block_bytes: self.max_block_bytes.min(job_memory_bytes / 8),
            sort_buffer_bytes: self.sort_buffer_bytes.min(job_memory_bytes / 8),
            max_file_keys: self.max_file_keys.min(job_memory_bytes / 256),
            ..self.clone()
        }
    }
}

silt_core::settings! {
    pub struct HistorySettings {
        /// How long dropped and truncated tables are kept, and one checkpoint in every 24th of this time. The other checkpoints are
        /// kept for a 24th. With zero, only named snapshots are kept.
        pub retention: Duration = Duration::from_secs(24 * 3600),
    }
}

silt_core::settings! {
    pub struct RosterSettings {
        /// The usual number of query nodes in a replica group. A group is larger if the working set needs it. Half this
        /// many nodes that join together form a group of their own.
        pub group_nodes: usize = 24,
        /// Each replica group fetches the delta again, so there are at most this many for each delta node.
        pub groups_per_delta_node: usize = 2,
        /// The oldest group caches each block on two nodes if that fills at most this fraction of its caches. Zero turns
        /// that off.
        pub second_copy_ratio: f64 = 0.6,
        /// The rosters change once no query node has come or gone for this long.
        pub gather_quiet: Duration = Duration::from_secs(2),
        /// While query nodes keep coming or going, the rosters change this often.
        pub gather_timeout: Duration = Duration::from_secs(10),
        /// How long query nodes may take to load their new shares. After that they are given the work cold, unless their
        /// memory is still filling by 20 MiB a second.
        pub load_timeout: Duration = Duration::from_secs(120),
        /// How long a query node that is told to stop goes on serving, while others load its share.
        pub leave_timeout: Duration = Duration::from_secs(90),
        /// A query node that has been down for this long loses its place, and others load its share.
        pub lost_after: Duration = Duration::from_secs(20),
    }
}

silt_core::settings! {
    pub struct LoadSettings {
        /// Memory for all the tasks of loads and exports that one query node runs at once.
        pub memory_bytes: u64 = 2048 * MIB,
        /// How much of a load's input one task reads. A row group of a Parquet object is never divided.
        pub task_input_bytes: u64 = 32 * MIB,
        /// How many bytes of rows a task gathers before it passes them on through the store.
        pub shuffle_bytes: u64 = 32 * MIB,
        /// In a transaction block, an input smaller than this goes through the log even if its table is empty, so that later
        /// statements of the block can read the table.
        pub min_bulk_in_block_bytes: u64 = 64 * MIB,
        /// How many times a task is tried, on one node after another, before its load fails.
        pub max_task_attempts: u32 = 6,
        /// How many bytes of rows, as they are held in memory, go into each object of `COPY … TO`.
        pub export_object_bytes: u64 = 128 * MIB,
    }
}
