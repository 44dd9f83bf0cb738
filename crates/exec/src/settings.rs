//! The settings of the engine, which a node is started with, and those of a query, which come from its session.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::access::{Access, Login, RoleId};
use silt_core::catalog::SearchPath;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_scan::fused::Reuse;
use silt_scan::warming::WarmingSettings;
use silt_sql::types::TimeZone;

use crate::receipt::{QueryCost, StatementReceipt};
use crate::statement::StatementValues;

silt_core::settings! {
    pub struct EngineSettings {
        /// Memory for the sorts, joins and aggregates of all queries together, of which one query may take half. A node
        /// derives it from `--memory`.
        pub memory_bytes: usize = 4 << 30,
        /// Local disk for queries that spill because they have run out of memory.
        pub spill_bytes: u64 = 32 << 30,
        /// Memory for the syntax trees of long statements, which wait for it. A node derives it from `--memory`.
        pub parse_bytes: u64 = 2 << 30,
        /// Memory for the partial aggregates that are kept between queries. A node derives it from `--memory`.
        pub reuse_bytes: u64 = 256 << 20,
        /// Memory for the rollups of materialized views. A node derives it from `--memory`.
        pub rollup_bytes: u64 = 256 << 20,
        /// A rollup that is larger than this when it is built, or grows to twice this, is divided among more nodes. A node with over 4 GiB derives it from `--memory`.
        pub max_rollup_shard_bytes: u64 = 128 << 20,
        /// A rollup's build moves to a new snapshot after this long, or sooner once a snapshot has ended under it.
        pub max_rollup_round_time: Duration = Duration::from_secs(600),
        /// A rollup that is this far behind its table, and is not gaining on it, is suspended.
        pub max_rollup_lag: Duration = Duration::from_secs(30),
        /// Silt makes rollups of its own while all rollups together take less than this share of `rollup_bytes`, or twice that with four query nodes or more. Zero turns that off.
        pub auto_rollup_ratio: f64 = 0.5,
        /// How often a query node considers making or dropping such a rollup. A query must have recurred for six times as long.
        pub auto_rollup_interval: Duration = Duration::from_secs(5),
        /// Such a rollup must save this share of the CPU that its upkeep takes. A lower one spends CPU to shorten queries.
        pub min_rollup_gain_ratio: f64 = 1.0,
        /// The longest that such a rollup is kept unused. That of a table which changes quickly is dropped sooner.
        pub max_rollup_idle_time: Duration = Duration::from_secs(4 * 24 * 3600),
        /// The longest time between two saves of a rollup whose table is changing. One that is quick to save is saved sooner.
        pub max_rollup_save_interval: Duration = Duration::from_secs(1800),
        /// Memory for the layouts of joins' small tables that are kept between queries. A node derives it from `--memory`.
        pub layout_bytes: u64 = 128 << 20,
        /// Memory for the Bloom filters of columns that are often searched for one value. A node derives it from `--memory`.
        pub bloom_bytes: u64 = 64 << 20,
        // Off by default. Under the benchmark's stream it took about 15% from a filtered week's tile and nothing from a day's, for
        // 50 bytes of memory a row: most blocks are rewritten before they have repaid their arranging. Turn it on for a table that
        // changes slowly, on nodes with memory to spare. See journal/arrangements.md.
        /// More memory, to keep the columns of often filtered blocks a second time, in the order of the filter's column.
        pub arrangement_bytes: u64 = 0,
        /// Memory for the plans that are kept between queries. A node derives it from `--memory`.
        pub plan_bytes: u64 = 256 << 20,
        /// How many cores queries use. Zero means all that the process may use. A node allows one for each 128 MiB
        /// of `--memory`.
        pub threads: usize = 0,
        /// A query that reads more rows than this runs on separate threads, so that it does not delay small queries.
        pub small_query_rows: usize = 1 << 20,
        /// A query that has had the equivalent of all the node's cores for this long gives way to other queries. Zero means
        /// that no query, connection or role ever does.
        pub demote_after: Duration = Duration::from_millis(250),
        /// While the cores are fully busy, a large query that would wait longer than this to start is refused. That begins only
        /// once 16 are waiting, or one for each 125 ms of this if that is fewer. For those that
        /// give way to others, the limit is twenty times as long. One that needs the store is also refused if many are waiting
        /// for that, and one of them has waited this long. While planning and small queries take over half of the cores, any query may be refused.
        pub max_queue_wait: Duration = Duration::from_secs(2),
        /// A query whose client is waiting fails with a retryable error, once it has read no block, made no rows and computed
        /// nothing on any node for this long. Zero means no limit.
        pub stall_timeout: Duration = Duration::from_mins(3),
        /// A worker that answers no probe for this long is given up, and its work is run again elsewhere. In a zone it has four fifths of this.
        pub worker_timeout: Duration = Duration::from_millis(1250),
        /// Cache warming.
        pub warming: WarmingSettings = WarmingSettings::default(),
    }
}

impl EngineSettings {
    pub(crate) fn thread_count(&self) -> std::io::Result<usize> {
        Ok(if self.threads > 0 { self.threads } else { std::thread::available_parallelism()?.get() })
    }
}

/// The part of a session that its queries can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuerySettings {
    /// The role whose rights the query has. By default it has none. Rights are checked before a plan leaves its node,
    /// and workers use the role only to share out their cores and memory.
    pub role: RoleId,
    /// The login of the query's session, which must be allowed to act as that role.
    #[serde(skip)]
    pub login: Option<Login>,
    /// Names are resolved before a plan leaves its node.
    #[serde(skip)]
    pub search_path: SearchPath,
    pub time_zone: TimeZone,
    pub reuse_aggregates: Reuse,
    pub distribute: Distribute,
    /// Only the coordinator reads it.
    #[serde(skip)]
    pub hedge: Hedge,
    /// Whether filters, joins and aggregates may run inside the scan.
    pub fuse: bool,
    /// Whether a join may start from the layout of its small table that an earlier query left.
    pub keep_layouts: bool,
    /// Whether the coordinator prunes blocks before it chooses the workers. Only planning reads it.
    #[serde(skip)]
    pub prune_blocks: bool,
    /// Whether workers may send only their highest groups to a top-k. Only planning reads it.
    #[serde(skip)]
    pub top_groups: bool,
    /// Whether the keys of a join's small side may narrow the scans of its other side. Only planning reads it.
    #[serde(skip)]
    pub key_filters: bool,
    /// Whether the optimiser may use Silt's own rewrites of aggregates and joins. Only planning reads it.
    #[serde(skip)]
    pub rewrites: bool,
    // Off by default, because it makes the worst plan on purpose. It gains no speed, only a test of memory limits under
    // a bad estimate, so turn it on (`silt.join_sides = worst`) only for that. It showed what grew in
    // journal/uncounted-memory.md. No other gain was measured.
    /// Whether hash joins build on their larger sides, without key filters. It is for testing, and only planning reads it.
    #[serde(skip)]
    pub worst_join_sides: bool,
    #[serde(skip)]
    pub plan_cache_mode: PlanCacheMode,
    /// The most rows in a batch. The engine lowers it for a query whose rows are wide.
    pub batch_rows: usize,
    /// Whether hash joins shuffle both sides. The engine sets it for a query whose broadcast has proved too large.
    pub shuffles_joins: bool,
    /// The number that the client knows its connection by.
    pub connection: i32,
    /// Every setting as `SHOW` shows it, by its name in lower case. Only planning reads them, so workers get none.
    #[serde(skip)]
    pub variables: Arc<BTreeMap<String, String>>,
    /// The settings that the query's transaction has of its own. They hide those of the same names in `variables`.
    #[serde(skip)]
    pub transaction_variables: Vec<(&'static str, String)>,
    /// The default of each setting, for `pg_settings`.
    #[serde(skip)]
    pub defaults: &'static [(&'static str, &'static str)],
    /// Whether `pg_class` shows the options of tables, which PostgreSQL would refuse in a dump.
    #[serde(skip)]
    pub list_table_options: bool,
    /// What `now()` gives: when the query's transaction began. Only planning reads it.
    #[serde(skip)]
    pub now_micros: Option<i64>,
    /// What the query shares with the others of its write statement, which owns it. Only planning reads it.
    #[serde(skip)]
    pub statement: Weak<StatementValues>,
    /// Where `set_config` notes its changes, if the query may call it.
    #[serde(skip)]
    pub changes: Option<Arc<SettingChanges>>,
    /// How far behind the sources of its tables may be. Only the coordinator reads it.
    #[serde(skip)]
    pub max_source_lag: Option<Duration>,
    /// That of the client's statement to which it belongs. Only the coordinator has it.
    #[serde(skip)]
    pub receipt: Option<Arc<StatementReceipt>>,
    /// Whether the query's rows are to be written. Only planning reads it.
    #[serde(skip)]
    pub is_stored: bool,
    /// Whether its conditions choose rows to change or to delete. Only planning reads it.
    #[serde(skip)]
    pub chooses_rows: bool,
    /// If its statement may run it again on other rows, the name under which that keeps the results of its subqueries. Only planning reads it.
    #[serde(skip)]
    pub rerun_as: Option<&'static str>,
}

/// What a call of `set_config` asks for. No value means the default.
#[derive(Debug, PartialEq)]
pub struct SettingChange {
    pub name: String,
    pub value: Option<String>,
    pub is_local: bool,
}

/// Where a query computes something that may depend on the time zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ZoneUse {
    None,
    /// Only in the items of its select list that follow a call that sets the zone.
    AfterTheCall,
    Elsewhere,
}

/// The changes that one query has asked for, until its session has taken them.
#[derive(Debug)]
pub struct SettingChanges {
    asked: Mutex<Option<Vec<SettingChange>>>,
    zone_use: Mutex<ZoneUse>,
}

impl Default for SettingChanges {
    fn default() -> Self {
        Self { asked: Mutex::new(Some(Vec::new())), zone_use: Mutex::new(ZoneUse::None) }
    }
}

impl SettingChanges {
    const MAX: usize = 1_000;

    pub fn push(&self, change: SettingChange) -> Result<()> {
        let mut changes = self.asked.lock();
        let changes = changes.as_mut().filter(|changes| changes.len() < Self::MAX);
        let refusal = || Error::invalid(SqlState::LIMIT_EXCEEDED, "a query that calls set_config has too many rows");
        changes.ok_or_else(refusal).map(|changes| changes.push(change))
    }

    /// The value that the query has given a setting so far, if any.
    pub fn value_of(&self, name: &str) -> Result<Option<String>> {
        let changes = self.asked.lock();
        let values = Vec::from_iter(changes.iter().flatten().filter(|it| it.name == name).map(|it| &it.value));
        match values[..] {
            [] => Ok(None),
            [Some(value)] => Ok(Some(value.clone())),
            // Rows are computed many at a time, so which of several values a row should see is not known.
            _ => {
                Err(Error::unsupported(format!("a query cannot read \"{name}\" after it resets it, or sets it twice")))
            }
        }
    }

    /// Returns the changes so far. Any later one fails its query.
    pub fn close(&self) -> Vec<SettingChange> {
        self.asked.lock().take().unwrap_or_default()
    }

    pub fn note_zone_use(&self, zone_use: ZoneUse) {
        *self.zone_use.lock() = zone_use;
    }

    pub fn zone_use(&self) -> ZoneUse {
        *self.zone_use.lock()
    }
}

impl QuerySettings {
    /// The same settings for a query of this role. The caller answers for the right to use it.
    pub fn with_role(self: &Arc<Self>, role: RoleId) -> Arc<Self> {
        if self.role == role { Arc::clone(self) } else { Arc::new(Self { role, login: None, ..Self::clone(self) }) }
    }

    /// The same settings, with the session's roles as `access` has them. They may have been renamed or demoted since they were taken.
    pub fn with_roles_in(self: &Arc<Self>, access: &Access) -> Arc<Self> {
        let mut settings = Arc::clone(self);
        let Some((login, role)) = self.login.and_then(|it| access.name_of(it.role)).zip(access.roles.get(&self.role))
        else {
            return settings;
        };
        let chosen = self.variable("role").filter(|&shown| shown != "none").map(|_| ("role", &*role.name));
        let is_superuser = if role.is_superuser { "on" } else { "off" };
        for (name, value) in
            [("session_authorization", login), ("is_superuser", is_superuser)].into_iter().chain(chosen)
        {
            if self.variable(name) != Some(value) {
                Arc::make_mut(&mut Arc::make_mut(&mut settings).variables).insert(name.to_owned(), value.to_owned());
            }
        }
        settings
    }

    /// A setting as `SHOW` shows it. The name must be in lower case.
    pub fn variable(&self, name: &str) -> Option<&str> {
        let own = self.transaction_variables.iter().find(|(own, _)| *own == name).map(|(_, value)| value);
        own.or_else(|| self.variables.get(name)).map(String::as_str)
    }

    pub fn note_cost(&self, cost: QueryCost) {
        self.receipt.iter().for_each(|receipt| receipt.add(cost));
    }

    pub fn check_login(&self, access: &Access) -> Result<()> {
        self.login.map_or(Ok(()), |login| access.check_login(login, self.role))
    }
}

impl Default for QuerySettings {
    fn default() -> Self {
        Self {
            role: RoleId::default(),
            login: None,
            search_path: SearchPath::default(),
            time_zone: TimeZone::utc(),
            reuse_aggregates: Reuse::On,
            distribute: Distribute::Auto,
            hedge: Hedge::Auto,
            fuse: true,
            keep_layouts: true,
            prune_blocks: true,
            top_groups: true,
            key_filters: true,
            rewrites: true,
            worst_join_sides: false,
            shuffles_joins: false,
            plan_cache_mode: PlanCacheMode::Auto,
            batch_rows: silt_sql::batch_rows::MAX_BATCH_ROWS,
            connection: 0,
            variables: Arc::default(),
            transaction_variables: Vec::new(),
            defaults: &[],
            list_table_options: true,
            now_micros: None,
            statement: Weak::new(),
            changes: None,
            max_source_lag: None,
            receipt: None,
            is_stored: false,
            chooses_rows: false,
            rerun_as: None,
        }
    }
}

/// The setting `silt.distribute`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distribute {
    #[default]
    Auto,
    // Off by default, because it spreads even queries that are too small to gain by it. Turn it on only to test
    // distribution; no gain was measured. journal/spreading-a-query.md has what spreading costs.
    /// Cuts every part among all the nodes. It is for testing with tiny tables.
    Always,
    // Off by default, because stages cost more where one call to each node will do: 20.3 to 23.2 ms of CPU for a `GROUP
    // BY`, against 12.0 to 13.6 (journal/spreading-a-query.md). It keeps the stages under test, so turn it on only for
    // that. No gain in speed was measured.
    /// The same, and every plan is cut into stages that shuffle among all of them.
    Shuffle,
    Never,
}

impl Distribute {
    /// Whether every node is to take part in every query.
    pub fn is_forced(self) -> bool {
        matches!(self, Self::Always | Self::Shuffle)
    }
}

impl FromStr for Distribute {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.to_ascii_lowercase().as_str() {
            "auto" => Ok(Self::Auto),
            "always" => Ok(Self::Always),
            "shuffle" => Ok(Self::Shuffle),
            "never" => Ok(Self::Never),
            _ => Err(Error::invalid(
                SqlState::INVALID_PARAMETER,
                "silt.distribute must be auto, always, shuffle or never",
            )),
        }
    }
}

/// The setting `silt.hedge`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hedge {
    /// Work that is late is run again on other nodes.
    #[default]
    Auto,
    // Off by default, because it does all the work twice. Turn it on only to test hedging: with it, the `.slt` files
    // caught both planted bugs in journal/hedging.md. No gain in speed was measured.
    /// Every assignment and every attempt is run twice at once, and either may win. It is for testing.
    Always,
    /// A query waits for its workers until one is lost, and is then run again.
    Never,
}

impl FromStr for Hedge {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.to_ascii_lowercase().as_str() {
            "auto" => Ok(Self::Auto),
            "always" => Ok(Self::Always),
            "never" => Ok(Self::Never),
            _ => Err(Error::invalid(SqlState::INVALID_PARAMETER, "silt.hedge must be auto, always or never")),
        }
    }
}

/// The setting `plan_cache_mode`, with PostgreSQL's values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PlanCacheMode {
    #[default]
    Auto,
    // Off by default, when a shape gets its generic plan only once it comes again. Turn it on only to test those plans,
    // as journal/generic-plans.md does with 8,000 random queries, of which none differed. No gain in speed was
    // measured.
    /// Even the first query of a shape gets a generic plan, if it can have one.
    ForceGeneric,
    ForceCustom,
}

impl FromStr for PlanCacheMode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.to_ascii_lowercase().as_str() {
            "auto" => Ok(Self::Auto),
            "force_generic_plan" => Ok(Self::ForceGeneric),
            "force_custom_plan" => Ok(Self::ForceCustom),
            _ => Err(Error::invalid(
                SqlState::INVALID_PARAMETER,
                "plan_cache_mode must be auto, force_generic_plan or force_custom_plan",
            )),
        }
    }
}
