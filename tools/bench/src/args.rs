//! The command line of `silt bench`.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::ensure;

use crate::cluster::ClusterArgs;
use crate::drive::bulk;
use crate::plan::{Driver, Phase, Plan, Side, Size};
use crate::workload::{Micros, SECOND};

#[derive(Clone, Debug, clap::Args)]
#[group(id = "bench")]
pub struct Args {
    #[arg(long, value_enum, default_value = "lanternfall")]
    pub workload: WorkloadName,
    #[arg(long, value_enum, default_value = "quick")]
    pub size: Size,
    /// A side run, instead of the headline
    #[arg(long, value_enum)]
    pub run: Option<Side>,
    /// [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Also write the report here
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Whether queries may use rollups and cached partial results; both makes two runs
    #[arg(long, value_enum, default_value = "on")]
    pub reuse: Reuse,
    // Off by default, because the benchmark's definition declares none. Turn it on to measure rollups apart from the
    // engine's own choice of them: journal/measuring-rollups.md has what they gain.
    /// Declare materialized views for the tiles; in the viewers run, only for theirs
    #[arg(long, conflicts_with_all = ["feed", "record", "load_only"])]
    pub views: bool,
    /// In the viewers run, take each viewer's game from a row-level policy, and not from its queries
    #[arg(long)]
    pub policies: bool,
    /// Then repeat the run until the highest rate that passes is found
    #[arg(long, value_enum, conflicts_with_all = ["connect", "dir"])]
    pub search: Option<Rate>,
    /// Replay only one answer in so many
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub check_one_in: Option<u32>,
    /// At the end, compare only one range of orders in so many row by row, and all of them by checksum
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub compare_one_in: Option<u32>,
    /// Stop after the preload
    #[arg(long, conflicts_with_all = ["skip_load", "record", "search"])]
    pub load_only: bool,
    // Off by default, because the headline's preload is defined to go through the log. Turn it on for billions of orders, which the
    // log takes hours over: journal/measuring-ten-billion-rows.md.
    /// Preload the orders by bulk loads from the emulator's bucket `lanternfall`
    #[arg(long, conflicts_with_all = ["skip_load", "record", "feed"])]
    pub bulk_load: bool,
    /// How many COPYs or uploads the preload keeps going
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub load_connections: u16,

    /// Preloaded orders. Business time changes pace so that they span as many days; in model, all else shrinks with them instead
    #[arg(long, value_name = "N", help_heading = ALTER, value_parser = clap::value_parser!(u64).range(1000..))]
    pub orders: Option<u64>,
    /// Changes a second
    #[arg(long, value_name = "N", help_heading = ALTER, value_parser = clap::value_parser!(u32).range(10..))]
    pub rate: Option<u32>,
    /// Dashboards a second; 0 also stops the bursts
    #[arg(long, value_name = "RATE", help_heading = ALTER)]
    pub dashboards: Option<f64>,
    /// Saturate the cluster instead: each driver keeps this many dashboards going
    #[arg(long, value_name = "N", help_heading = ALTER, conflicts_with_all = ["dashboards", "run", "search", "feed"])]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=50))]
    pub at_once: Option<u32>,
    #[arg(long, value_name = "N", help_heading = ALTER, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub sources: Option<u32>,
    #[arg(long, value_name = "N", help_heading = ALTER, value_parser = clap::value_parser!(u32).range(4..=10_000))]
    pub tables: Option<u32>,
    /// Create `orders` with this many tablets
    #[arg(long, value_name = "N", help_heading = ALTER)]
    pub tablets: Option<u32>,
    // Off by default, because it alters the benchmark's workload (docs/benchmark.md). It gains no speed. Turn it on to
    // test the key indexes with keys in no order: in journal/apply-in-bulk.md the delta nodes then took 2.38 cores,
    // with a fifth of the default index cache, and there was no cliff.
    /// Key `orders` by one more column, a random UUID
    #[arg(long, help_heading = ALTER, conflicts_with = "feed")]
    pub random_keys: bool,
    #[arg(long, value_name = "SECONDS", help_heading = ALTER)]
    pub warm_up: Option<u32>,
    #[arg(long, value_name = "SECONDS", help_heading = ALTER, value_parser = clap::value_parser!(u32).range(1..))]
    pub measure: Option<u32>,
    /// In the viewers run, how many there are
    #[arg(long, value_name = "N", help_heading = ALTER, requires = "run")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub viewers: Option<u32>,
    /// In slope, ask dashboards for this long before measuring them [default: the size's warm-up]
    #[arg(long, value_name = "SECONDS", help_heading = ALTER, requires = "run")]
    pub learn: Option<u32>,
    /// The sizes of the fleet in elastic, rescale or capacity. In elastic, N@RATE also sets the dashboards a second
    #[arg(long, value_name = "N,…", help_heading = ALTER, value_delimiter = ',', requires = "run")]
    pub fleets: Vec<Phase>,
    /// In rescale, ask for no dashboards for this long before the first change
    #[arg(long, value_name = "SECONDS", help_heading = ALTER, default_value_t = 0, requires = "run")]
    pub quiet: u32,
    // Off by default, because it departs from the plain run. It gains no speed. Turn it on to test a change of the
    // fleet that loses a node: journal/morning-rush.md has such runs, whose worst dashboard took 21,927 ms or more at
    // first, and later 997 ms with a smaller fleet.
    /// In rescale, kill a joiner or a leaver in the middle of each change
    #[arg(long, help_heading = ALTER, requires = "run")]
    pub kill_halfway: bool,
    /// A setting for the analysts' sessions, such as silt.distribute=shuffle
    #[arg(long, value_name = "NAME=VALUE", help_heading = ALTER)]
    pub session_setting: Vec<String>,

    /// The query nodes of a running cluster, instead of starting one. PGUSER, PGPASSWORD and PGSSLROOTCERT are honoured
    #[arg(long, value_name = "HOST:PORT,…", help_heading = REMOTE, value_delimiter = ',')]
    pub connect: Vec<String>,
    /// Its store, if that is the emulator, for the counters
    #[arg(long, value_name = "URL", help_heading = REMOTE, requires = "connect")]
    pub emulator: Option<String>,
    /// When faults are dealt to it, in seconds from the start; rule 2 does not apply then
    #[arg(long, value_name = "FROM..TO,…", help_heading = REMOTE, requires = "start_at", conflicts_with = "record")]
    #[arg(value_delimiter = ',', value_parser = parse_seconds)]
    pub faults: Vec<Range<Micros>>,
    /// The nodes to which those faults are dealt. In elastic, no other may die
    #[arg(long, value_name = "NAME,…", help_heading = REMOTE, value_delimiter = ',', requires = "faults")]
    pub harmed: Vec<String>,
    /// Do not compare the tables at the end; a later run or --judge on the same database still can
    #[arg(long, help_heading = REMOTE, requires = "connect")]
    pub skip_tables: bool,
    /// The preload is there, from the same seed and options. The stream takes up where any earlier run left it
    #[arg(long, help_heading = REMOTE, requires = "seed")]
    pub skip_load: bool,
    /// Which of several drivers this is, for --load-only or --record
    #[arg(long, value_name = "K/N", help_heading = REMOTE, requires_all = ["connect", "seed"])]
    pub driver: Option<Driver>,
    /// Drive a loaded cluster, and save what was seen for --judge
    #[arg(long, value_name = "FILE", help_heading = REMOTE, conflicts_with = "run")]
    #[arg(requires_all = ["connect", "seed", "start_at"])]
    pub record: Option<PathBuf>,
    /// When the stream begins, for other drivers and for whoever changes the fleet
    #[arg(long, value_name = "UNIX_SECONDS", help_heading = REMOTE, requires = "connect")]
    pub start_at: Option<u64>,
    /// How far apart the drivers' clocks may be
    #[arg(long, value_name = "MS", help_heading = REMOTE, default_value_t = 2)]
    pub clock_error_ms: u64,
    /// Check and report on the drivers' records; with --connect, compare the tables too
    #[arg(long, value_name = "FILE", help_heading = REMOTE, num_args = 1..)]
    pub judge: Vec<PathBuf>,
    /// Hand the workload to another program, through files in this folder
    #[arg(long, hide = true)]
    pub feed: Option<PathBuf>,

    #[command(flatten)]
    pub cluster: ClusterArgs,
}

const ALTER: &str = "Departures from the size";
const REMOTE: &str = "Many machines";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum WorkloadName {
    /// Orders with integer keys, and dashboards
    Lanternfall,
    /// Web visits with UUID keys and long texts. Of the departures from a size, it takes only --measure and --session-setting
    Visits,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Reuse {
    On,
    Off,
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Rate {
    Dashboards,
    Stream,
    Viewers,
}

impl Args {
    pub fn plan(&self) -> anyhow::Result<Plan> {
        ensure!(
            self.driver.is_none() || self.load_only || self.record.is_some(),
            "--driver needs --load-only or --record"
        );
        ensure!(self.dashboards.is_none_or(|rate| (0.0..1e5).contains(&rate)), "--dashboards must be a rate");
        let is_fresh_each_time = self.connect.is_empty() && self.cluster.dir.is_none();
        ensure!(self.reuse != Reuse::Both || is_fresh_each_time, "--reuse both needs two fresh clusters of its own");
        let needs_own_cluster = matches!(
            self.run,
            Some(
                Side::Cold | Side::Headroom | Side::Slope | Side::Failure | Side::Peak | Side::Rescale | Side::SlowNode
            )
        );
        ensure!(!needs_own_cluster || self.connect.is_empty(), "this side run must start its own cluster");
        ensure!(self.run != Some(Side::Slope) || is_fresh_each_time, "slope needs two fresh clusters of its own");
        let has_emulator = self.connect.is_empty() || self.emulator.is_some();
        ensure!(!self.bulk_load || has_emulator, "--bulk-load needs --emulator, to upload the orders to");
        let has_viewers = self.run == Some(Side::Viewers);
        ensure!(has_viewers || self.viewers.is_none(), "--viewers needs --run viewers");
        ensure!(has_viewers || !self.policies, "--policies needs --run viewers");
        match self.search {
            Some(Rate::Viewers) => ensure!(has_viewers, "--search viewers needs --run viewers"),
            Some(_) => ensure!(self.run.is_none(), "this search cannot be part of a side run"),
            None => {}
        }

        // A seed of 32 bits is easy to copy, and survives any reader of JSON.
        let mut plan = Plan::new(self.size, self.seed.unwrap_or_else(|| rand::random::<u32>().into()));
        plan.scale_for(self.run, self.orders);
        plan.views = self.views;
        plan.policies = self.policies;
        plan.reuse_aggregates = self.reuse != Reuse::Off;
        plan.check_one_in = self.check_one_in.unwrap_or(plan.check_one_in);
        plan.compare_one_in = self.compare_one_in.unwrap_or(plan.compare_one_in);
        plan.harmed = self.harmed.clone();
        let mut defined = plan.clone();

        plan.resize(
            self.orders.unwrap_or(plan.shape.orders),
            self.rate.map_or(plan.shape.changes_per_second, f64::from),
        );
        if let Some(side) = self.run {
            plan.turn_into(side);
            defined.turn_into(side);
        }
        plan.shape.sources = self.sources.unwrap_or(plan.shape.sources);
        plan.shape.tables = self.tables.unwrap_or(plan.shape.tables);
        (plan.shape.random_keys, plan.shape.tablets) = (self.random_keys, self.tablets);
        plan.dashboards_per_second = self.dashboards.unwrap_or(plan.dashboards_per_second);
        if let Some(at_once) = self.at_once {
            (plan.dashboards_at_once, plan.dashboards_per_second) = (at_once, 0.0);
        }
        plan.bursts &= plan.dashboards_per_second > 0.0;
        if !self.fleets.is_empty() {
            ensure!(!plan.fleets.is_empty(), "this side run does not resize the fleet");
            plan.measured = plan.measured / plan.fleets.len() as u64 * self.fleets.len() as u64;
            plan.fleets = self.fleets.clone();
        }
        plan.viewers = self.viewers.unwrap_or(plan.viewers);
        plan.learning = self.learn.map_or(plan.learning, |seconds| u64::from(seconds) * SECOND);
        plan.quiet = u64::from(self.quiet) * SECOND;
        plan.kill_halfway = self.kill_halfway;
        plan.session_settings = self.session_setting.clone();
        plan.warm_up = self.warm_up.map_or(plan.warm_up, |seconds| u64::from(seconds) * SECOND);
        plan.measured = self.measure.map_or(plan.measured, |seconds| u64::from(seconds) * SECOND);
        let is_bulk_defined = matches!(self.run, Some(Side::Model | Side::Slope));
        plan.altered = plan != defined
            || self.bulk_load && !is_bulk_defined
            || self.cluster.query_nodes.is_some()
            || !self.cluster.up.is_empty();
        if self.bulk_load && self.tablets.is_none() {
            plan.shape.tablets = bulk::tablets_for(plan.shape.orders);
        }
        Ok(plan)
    }
}

fn parse_seconds(text: &str) -> Result<Range<Micros>, &'static str> {
    let micros = |seconds: &str| Some(u64::from(seconds.parse::<u32>().ok()?) * SECOND);
    text.split_once("..").and_then(|(from, to)| Some(micros(from)?..micros(to)?)).ok_or("expected such as 200..205")
}
