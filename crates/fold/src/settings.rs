//! Every size and interval that decides when, and how, parts are rewritten.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const MIB: u64 = 1 << 20;
const DAY: Duration = Duration::from_secs(86_400);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How often the scheduler looks at the cluster.
    #[serde(rename = "tick_ms", with = "millis")]
    pub tick: Duration,
    /// How long it waits, at first, for the delta's figures or for a small checkpoint.
    #[serde(rename = "reply_timeout_ms", with = "millis")]
    pub reply_timeout: Duration,

    /// A tablet with this many live bytes in its delta makes a fair file, and folds once in every `fold_interval`.
    pub fair_fold_bytes: u64,
    #[serde(rename = "fold_interval_ms", with = "millis")]
    pub fold_interval: Duration,
    /// With this many, which make about one full file, it folds at once.
    pub full_fold_bytes: u64,
    /// Whatever has waited about this long is folded, however little it is.
    #[serde(rename = "oldest_delta_ms", with = "millis")]
    pub oldest_delta: Duration,
    /// Past this share of its budget, a delta node's heaviest tablets fold at once.
    pub pressure_share: f64,
    /// An ordinary fold publishes a file's bitmap only if it gains at least this many tombstones.
    pub fair_bitmap_tombstones: u32,

    /// A file is rewritten once this share of its rows is dead, if that frees at least this many bytes.
    pub dead_share: f64,
    pub least_dead_bytes: u64,
    /// How many like files are merged at once. Each row is rewritten about once for each such factor of growth.
    pub fan_in: usize,
    /// Files grow with their tablet, from the first of these sizes to the second.
    pub least_file_bytes: u64,
    pub most_file_bytes: u64,
    /// A file also ends at this many keys, since all of them are sorted in memory for its index.
    pub file_keys: u64,
    /// A tablet this small is rewritten whole by every fold.
    pub small_tablet_bytes: u64,

    /// A table's only tablet splits when it passes either of these. Both rise as the tablets multiply.
    pub busy_changes_per_second: f64,
    pub big_tablet_rows: u64,
    /// How long a tablet's rate of change is measured for.
    #[serde(rename = "rate_window_ms", with = "millis")]
    pub rate_window: Duration,
    pub most_tablets: u32,

    pub jobs_per_runner: usize,
    /// How many folds, and how many compactions, of those may read more than `fair_fold_bytes`.
    pub big_jobs_per_runner: usize,
    /// A job is given this long, and a second more for each MiB that it reads. Each failure doubles that.
    #[serde(rename = "job_timeout_ms", with = "millis")]
    pub job_timeout: Duration,
    /// How many bytes of rows a job sorts at once.
    pub slice_bytes: u64,
    /// A block ends early, and its file with it, at this many plain bytes.
    pub block_bytes: u64,
    /// How long a swap waits for a query node to warm the job's output.
    #[serde(rename = "warm_time_ms", with = "millis")]
    pub warm_time: Duration,
    /// How long a swap waits for a replica to fetch the new key indexes.
    #[serde(rename = "index_wait_ms", with = "millis")]
    pub index_wait: Duration,
    /// How long the version of a deleted key is remembered.
    #[serde(rename = "marker_lifetime_ms", with = "millis")]
    pub marker_lifetime: Duration,

    #[serde(rename = "cut_interval_ms", with = "millis")]
    pub cut_interval: Duration,
    /// A log that has used this share of its budget is cut at once.
    pub cut_share: f64,
    /// How far the horizon trails the log, which covers a snapshot until its pin has been reported.
    #[serde(rename = "horizon_lag_ms", with = "millis")]
    pub horizon_lag: Duration,
    /// How long a pin lasts: as a rule, and past `pressure_share` or, for one in the log, while its node is down.
    #[serde(rename = "longest_pin_ms", with = "millis")]
    pub longest_pin: Duration,
    #[serde(rename = "promised_pin_ms", with = "millis")]
    pub promised_pin: Duration,
    /// Past this share of a delta node's budget, pins that are not in the log last only for `horizon_lag`.
    pub unpin_share: f64,
    #[serde(rename = "collect_interval_ms", with = "millis")]
    pub collect_interval: Duration,
    /// How often the whole bucket is listed for objects that nobody published.
    #[serde(rename = "sweep_interval_ms", with = "millis")]
    pub sweep_interval: Duration,

    /// A delta node that has been down this long is lost, and its tablets are given to others.
    #[serde(rename = "lost_after_ms", with = "millis")]
    pub lost_after: Duration,
    /// How many tablets may be catching up on one delta node.
    pub moves_per_node: usize,
    /// How often the balance among delta nodes is judged, when no node or tablet has come or gone.
    #[serde(rename = "balance_interval_ms", with = "millis")]
    pub balance_interval: Duration,
    /// A tablet that has been moved for balance stays for this long, unless a node comes or goes.
    #[serde(rename = "rest_after_move_ms", with = "millis")]
    pub rest_after_move: Duration,
    /// While the average delta node has less than this, differences in it count for little.
    pub negligible_node_bytes: u64,
    pub negligible_changes_per_second: f64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(500),
            reply_timeout: Duration::from_secs(5),

            fair_fold_bytes: 16 * MIB,
            fold_interval: Duration::from_secs(15),
            full_fold_bytes: 104 * MIB,
            oldest_delta: Duration::from_secs(3600),
            pressure_share: 0.5,
            fair_bitmap_tombstones: 4096,

            dead_share: 0.4,
            least_dead_bytes: 2 * MIB,
            fan_in: 6,
            least_file_bytes: 64 * MIB,
            most_file_bytes: 256 * MIB,
            file_keys: 4 << 20,
            small_tablet_bytes: 16 * MIB,

            busy_changes_per_second: 50_000.0,
            big_tablet_rows: 4_000_000,
            rate_window: Duration::from_secs(4),
            most_tablets: 32,

            jobs_per_runner: 48,
            big_jobs_per_runner: 4,
            job_timeout: Duration::from_secs(30),
            slice_bytes: 256 * MIB,
            block_bytes: 256 * MIB,
            warm_time: Duration::from_secs(5),
            index_wait: Duration::from_secs(20),
            marker_lifetime: 8 * DAY,

            cut_interval: Duration::from_secs(30),
            cut_share: 0.25,
            horizon_lag: Duration::from_secs(3),
            longest_pin: Duration::from_secs(3600),
            promised_pin: Duration::from_secs(330),
            unpin_share: 0.85,
            collect_interval: Duration::from_secs(5),
            sweep_interval: Duration::from_secs(600),

            lost_after: Duration::from_secs(60),
            moves_per_node: 256,
            balance_interval: Duration::from_secs(10),
            rest_after_move: Duration::from_secs(600),
            negligible_node_bytes: 64 * MIB,
            negligible_changes_per_second: 10_000.0,
        }
    }
}

mod millis {
    use super::*;

    pub fn serialize<S: serde::Serializer>(duration: &Duration, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(duration.as_millis() as u64)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
        u64::deserialize(from).map(Duration::from_millis)
    }
}
