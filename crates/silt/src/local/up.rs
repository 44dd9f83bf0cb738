//! `silt up`: make or amend the plan, start whatever of it is not running, and wait for SQL.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use silt_core::ObjectName;
use silt_core::catalog::Role;
use silt_core::settings::parse_size;
use silt_node::memory::MemoryLimit;
use silt_node::settings::{Overrides, Settings};
use silt_store::{BucketLocation, Store, StoreProblem};
use tokio::time::{Instant, sleep};

use super::daemon::{self, Daemon};
use super::plan::{AutoscaleRange, ClusterSpec, LOG_NODES, MOST_DELTA_NODES, MOST_QUERY_NODES, Tier};
use super::readiness::{wait_until_placed, wait_until_up};
use super::source_key;
use super::{ClusterDir, DOWN_GRACE, scale};
use crate::process::{self, POLL_INTERVAL, PREDECESSOR_WAIT};

const USUAL_PORT: u16 = 5432;
const PORTS: u16 = 1000;
const STORE_VARIABLES: [&str; 4] = ["AWS_ENDPOINT_URL", "AWS_ENDPOINT", "AWS_REGION", "AWS_DEFAULT_REGION"];

/// An option that is left out keeps the value that the cluster has.
#[derive(clap::Args)]
pub struct Up {
    #[command(flatten)]
    cluster: ClusterDir,
    /// How many nodes answer SQL [default: 2]
    #[arg(long, env = "SILT_QUERY_NODES", value_name = "N", value_parser = count(MOST_QUERY_NODES))]
    query_nodes: Option<u16>,
    // Off by default. In one run, with about a core for each node, it went from 2 nodes to 6 in 17 s, and a load of 8
    // clients went from 21 to 40 queries a second as it grew (journal/look-ups.md). No reason for the default is
    // recorded, but on one machine more nodes add no cores, and it has not been run on separate machines
    // (journal/nodes-come-and-go.md). Turn it on if the load varies and each node has only a part of the cores, by
    // `engine.threads`.
    /// Add and remove query nodes as queries queue for cores, within these bounds; or off [default: off]
    #[arg(long, env = "SILT_AUTOSCALE", value_name = "MIN..MAX", value_parser = parse_autoscale)]
    autoscale: Option<Autoscale>,
    /// How many nodes hold recent writes [default: 2]
    #[arg(long, env = "SILT_DELTA_NODES", value_name = "N", value_parser = count(MOST_DELTA_NODES))]
    delta_nodes: Option<u16>,
    // Off by default. It lets the loss of a zone be tried, and gains nothing else on one machine, where it costs a third
    // delta node (journal/zones.md).
    /// Deal the nodes among this many zones, with at least one delta node in each [default: none]
    #[arg(long, env = "SILT_ZONES", value_name = "N", value_parser = count(LOG_NODES))]
    zones: Option<u16>,
    /// The first SQL port; every other port is among the next 999 [default: 5432, if it is free]
    #[arg(long, env = "SILT_PORT", value_name = "P", value_parser = count(u16::MAX - PORTS + 1))]
    port: Option<u16>,
    /// Where tables live: local (a folder in --dir), emulator, or s3://bucket/prefix [default: local]
    #[arg(long, env = "SILT_STORE", value_parser = parse_store)]
    store: Option<String>,
    // Off by default. The flag of the same name in `emulator.rs` says what it gains, why it is off and when to turn it
    // on.
    /// Start the emulator with no latency, limits or errors
    #[arg(long, env = "SILT_CALM")]
    calm: bool,
    /// How much a delta node may hold before writes are slowed, then refused; like 128MB or 2GiB [default: 8GiB]
    #[arg(long, env = "SILT_DELTA_BUDGET", value_name = "SIZE", value_parser = parse_size)]
    delta_budget: Option<u64>,
    /// Each query node's cache, memory and disk together [default: five times the cache's share of --query-memory]
    #[arg(long, env = "SILT_CACHE_SIZE", value_name = "SIZE", value_parser = parse_size)]
    cache_size: Option<u64>,
    /// The most memory that each query node may have resident; at least 1GiB [default: they share 3/8 of the machine]
    #[arg(long, env = "SILT_QUERY_MEMORY", value_name = "SIZE")]
    query_memory: Option<MemoryLimit>,
    /// The memory of each delta node; at least 1GiB [default: they share a quarter of the machine]
    #[arg(long, env = "SILT_DELTA_MEMORY", value_name = "SIZE")]
    delta_memory: Option<MemoryLimit>,
    // This and the next are off by default. The flags of the same names in `node/security.rs` say what they gain, why
    // they are off and when to turn them on, from journal/security.md.
    /// A node's folder made by `silt certs`. Nodes then accept only each other, over TLS, and offer TLS to clients
    #[arg(long, env = "SILT_CERTS", value_name = "FOLDER", value_parser = existing_path)]
    certs: Option<PathBuf>,
    /// A file with the password to give the role silt, if that has none yet
    #[arg(long, env = "SILT_ADMIN_PASSWORD_FILE", value_name = "FILE", value_parser = existing_path)]
    admin_password_file: Option<PathBuf>,
    /// The key that encrypts the passwords of sources, such as the source.key of a cluster to restore [default: a new one]
    #[arg(long, env = "SILT_SOURCE_KEY_FILE", value_name = "FILE", value_parser = source_key::checked_path)]
    source_key_file: Option<PathBuf>,
    // Off by default. The flag of the same name in `node/options.rs` says what it gains, why it is off and when to turn
    // it on.
    /// A prefix that COPY may read and write; may be repeated, or be empty to allow none again [default: none]
    #[arg(long, env = "SILT_ALLOW_LOCATION", value_name = "s3://BUCKET/PREFIX", value_delimiter = ',', value_parser = parse_location)]
    allow_location: Option<Vec<String>>,
    #[command(flatten)]
    overrides: Overrides,
}

fn count(most: u16) -> impl clap::builder::TypedValueParser<Value = u16> {
    clap::value_parser!(u16).range(1..=i64::from(most))
}

fn existing_path(text: &str) -> std::io::Result<PathBuf> {
    std::fs::metadata(text)?;
    std::path::absolute(text)
}

type Autoscale = Option<AutoscaleRange>;

fn parse_autoscale(text: &str) -> Result<Autoscale, String> {
    (text != "off").then(|| text.parse()).transpose()
}

fn parse_store(text: &str) -> Result<String, &'static str> {
    let known = matches!(text, "local" | "emulator") || text.strip_prefix("s3://").is_some_and(|rest| !rest.is_empty());
    if known {
        return Ok(text.trim_end_matches('/').into());
    }
    // The store of another cluster's folder, which `silt restore` takes over.
    let holds_cluster = |folder: &PathBuf| folder.join(ObjectName::cluster().as_str()).is_file();
    let folder = std::fs::canonicalize(text).ok().filter(holds_cluster);
    let expected = "expected local, emulator or s3://bucket/prefix, or to restore, the folder of a store";
    folder.map(|folder| folder.display().to_string()).ok_or(expected)
}

fn parse_location(text: &str) -> silt_core::Result<String> {
    if text.is_empty() { Ok(String::new()) } else { Ok(text.parse::<BucketLocation>()?.to_string()) }
}

impl Up {
    pub async fn run(self) -> Result<()> {
        let dir = &self.cluster.dir;
        if let Some((zones, nodes)) = self.zones.zip(self.delta_nodes) {
            ensure!(nodes >= zones, "--zones {zones} needs at least {zones} delta nodes");
        }
        let overrides = self.overrides.read()?;
        Settings::default().with(overrides.as_deref().unwrap_or_default())?;
        crate::process::keep_files_private();
        std::fs::create_dir_all(dir).with_context(|| dir.display().to_string())?;
        let _lock = ClusterSpec::lock(dir).await?;
        let old = ClusterSpec::find(dir)?;
        if old.is_some() {
            crate::process::close_folder(&dir.join("store"));
        }
        let mut plan = match &old {
            Some(old) => self.amend(old, overrides).await?,
            None => self.create(overrides.unwrap_or_default()).await?,
        };
        check_ports(&plan).await?;
        check_store(&plan).await?;
        source_key::provide(&plan, self.source_key_file.as_deref())?;
        if old.as_ref() != Some(&plan) {
            plan.save()?;
        }

        daemon::start_all(plan.emulator().as_slice()).await?;
        daemon::start_all(&plan.all_nodes()).await?;
        scale::bring_back(&plan, &Tier::Delta, plan.delta_nodes).await?;
        wait_until_up(&plan.all_nodes()).await?;
        wait_until_placed(&plan.all_nodes()).await?;
        // The file takes this build's version only now. Had the nodes refused their data, an older build would need it.
        plan.save()?;
        if let Some(nodes) = self.delta_nodes.filter(|&nodes| nodes < plan.delta_nodes) {
            scale::retire_delta_nodes(&plan, nodes).await?;
            scale::set_node_count(&mut plan, &Tier::Delta, nodes).await?;
        }
        scale::note_end(&plan, &Tier::default_pool());
        scale::note_end(&plan, &Tier::Delta);
        daemon::start_all(plan.autoscaler().as_slice()).await?;
        let query_nodes = plan.nodes(Role::Query);
        println!("Silt is up: 3 log, {} delta and {} query nodes.", plan.delta_nodes, query_nodes.len());
        if let Some(console) = query_nodes.iter().find_map(|node| node.console.as_ref()) {
            println!("Its console is at http://{console}. To connect:\n");
        }
        if let Some((host, port)) = query_nodes.iter().find_map(|node| node.sql.as_ref()?.rsplit_once(':')) {
            println!("  psql -h {host} -p {port} -U silt silt");
        }
        Ok(())
    }

    /// The cluster that it would make, if its folder has none yet. Nothing is written.
    pub(super) async fn plan_new(&self) -> Result<ClusterSpec> {
        let dir = &self.cluster.dir;
        ensure!(
            ClusterSpec::find(dir)?.is_none(),
            "there is a cluster in {0} already. Give a new --dir, or start that one with `silt up --dir {0}`",
            dir.display()
        );
        self.create(self.overrides.read()?.unwrap_or_default()).await
    }

    async fn create(&self, overrides: Vec<String>) -> Result<ClusterSpec> {
        let mut plan = self.applied_to(ClusterSpec {
            dir: std::path::absolute(&self.cluster.dir)?,
            port: USUAL_PORT,
            query_nodes: 2,
            pools: <_>::default(),
            delta_nodes: 2,
            autoscale: None,
            zones: None,
            store: "local".into(),
            store_variables: <_>::default(),
            calm_emulator: false,
            delta_budget_bytes: None,
            cache_bytes: None,
            certs: None,
            admin_password_file: None,
            allowed_locations: Vec::new(),
            query_memory: None,
            delta_memory: None,
            overrides,
        });
        // A cluster cannot change its ports, so find out before anything is written.
        let wait = if self.port.is_some() { PREDECESSOR_WAIT } else { Duration::ZERO };
        while let Some(address) = still_taken_after(&plan, wait).await {
            ensure!(self.port.is_none() && plan.port < 30_000, "{address} is in use; choose another --port");
            plan.port += PORTS;
        }
        Ok(plan)
    }

    async fn amend(&self, old: &ClusterSpec, overrides: Option<Vec<String>>) -> Result<ClusterSpec> {
        let mut new = self.applied_to(old.clone());
        new.overrides = overrides.unwrap_or(new.overrides);
        let advice = "this cluster has a setting that is no longer valid; replace its settings with --set, or clear them with --set=";
        Settings::default().with(&new.overrides).context(advice)?;
        ensure!(new.port == old.port, "this cluster has --port {}, which cannot change", old.port);
        ensure!(new.store == old.store, "this cluster has --store {}, which cannot change", old.store);
        if new.certs != old.certs {
            for node in old.all_nodes() {
                ensure!(node.look().await.pid.is_none(), "--certs can only change after `silt down`");
            }
        }
        scale::check_delta_nodes(old, new.delta_nodes)?;
        new.resized(&Tier::default_pool(), new.query_nodes)?;
        scale::note_start(old, &Tier::default_pool(), new.query_nodes)?;
        scale::note_start(old, &Tier::Delta, new.delta_nodes)?;
        // Those that are to go must first run, to hand over their tablets.
        new.delta_nodes = new.delta_nodes.max(old.delta_nodes);
        let ClusterSpec { query_nodes, delta_nodes, autoscale, .. } = new;
        let has_new_options = new != ClusterSpec { query_nodes, delta_nodes, autoscale, ..old.clone() };
        if has_new_options && old.all_nodes().iter().any(Daemon::is_running) {
            eprintln!("note: nodes that are already running keep their old options until they are restarted");
        }
        if autoscale.is_none() {
            daemon::stop_all(old.autoscaler().as_slice(), DOWN_GRACE).await?;
        }
        scale::drain_query_nodes(old, &Tier::default_pool(), query_nodes).await?;
        Ok(new)
    }

    fn applied_to(&self, mut plan: ClusterSpec) -> ClusterSpec {
        plan.port = self.port.unwrap_or(plan.port);
        plan.query_nodes = self.query_nodes.unwrap_or(plan.query_nodes);
        plan.autoscale = self.autoscale.unwrap_or(plan.autoscale);
        plan.query_nodes = plan.autoscale.map_or(plan.query_nodes, |bounds| bounds.clamp(plan.query_nodes));
        plan.zones = self.zones.or(plan.zones);
        plan.delta_nodes = self.delta_nodes.unwrap_or(plan.delta_nodes.max(self.zones.unwrap_or(0)));
        plan.store = self.store.clone().unwrap_or(plan.store);
        plan.calm_emulator |= self.calm;
        plan.delta_budget_bytes = self.delta_budget.or(plan.delta_budget_bytes);
        plan.certs = self.certs.clone().or(plan.certs);
        plan.admin_password_file = self.admin_password_file.clone().or(plan.admin_password_file);
        if let Some(locations) = &self.allow_location {
            plan.allowed_locations = locations.iter().filter(|location| !location.is_empty()).cloned().collect();
        }
        plan.cache_bytes = self.cache_size.or(plan.cache_bytes);
        plan.query_memory = self.query_memory.or(plan.query_memory);
        plan.delta_memory = self.delta_memory.or(plan.delta_memory);
        if plan.store.starts_with("s3://") {
            let present = STORE_VARIABLES.iter().filter_map(|&name| Some((name.into(), std::env::var(name).ok()?)));
            plan.store_variables.extend(present);
        }
        plan
    }
}

/// Nodes that are about to start get this process's keys, so a mistake in them can be reported before anything starts.
async fn check_store(plan: &ClusterSpec) -> Result<()> {
    if !plan.store.starts_with("s3://") || plan.all_nodes().iter().all(Daemon::is_running) {
        return Ok(());
    }
    let checking = async {
        let store = Store::open_with(&plan.store, &plan.store_variables)?;
        store.check_kind()?;
        match store.check().await {
            Err(problem @ StoreProblem::Silent) => {
                eprintln!("waiting for {}: {problem}", plan.store);
                store.list(&ObjectName::cluster()).await?;
            }
            outcome => outcome?,
        }
        anyhow::Ok(())
    };
    checking.await.with_context(|| format!("cannot use {}", plan.store))
}

/// Another cluster may have been given these ports while this one was down. Nodes whose own ports are free would join it.
async fn check_ports(plan: &ClusterSpec) -> Result<()> {
    if let Some(address) = still_taken_after(plan, PREDECESSOR_WAIT).await {
        bail!("{address} is in use by a process that is not this cluster's; nothing was started");
    }
    Ok(())
}

/// A process that has just been killed may keep its ports for a moment after `silt down` has seen it go.
async fn still_taken_after(plan: &ClusterSpec, wait: Duration) -> Option<String> {
    let deadline = Instant::now() + wait;
    loop {
        let address = first_taken(plan).await?;
        if Instant::now() >= deadline {
            return Some(address);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The first address that is needed by a process that is not running, and that is not free.
async fn first_taken(plan: &ClusterSpec) -> Option<String> {
    let stopped = plan.daemons().into_iter().filter(|daemon| !daemon.is_running());
    for address in stopped.flat_map(|daemon| [daemon.sql, Some(daemon.rpc), Some(daemon.http)]).flatten() {
        if process::listen_now(&address).await.is_err() {
            return Some(address);
        }
    }
    None
}
