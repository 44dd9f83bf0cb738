//! A node's flags, and the addresses and settings that follow from them.

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use silt_core::catalog::{Member, MemberState, PoolName, Role};
use silt_core::settings::parse_size;
use silt_node::memory::MemoryLimit;
use silt_node::settings::{Overrides, Settings};
use silt_store::BucketLocation;
use tokio::net::{TcpListener, UdpSocket};

use super::security::SecurityOptions;
use crate::process;

const POSTGRES_PORT: u16 = 5432;
const HTTP_OFFSET: u16 = 100;
const SQL_OFFSET: u16 = 200;
const CONSOLE_OFFSET: u16 = 330;
const NO_CONSOLE: &str = "off";

#[derive(clap::Args)]
pub struct NodeOptions {
    /// Log nodes order writes, delta nodes hold recent ones, and query nodes answer SQL
    #[arg(long, env = "SILT_ROLE", value_parser = role_parser())]
    pub role: Role,
    /// The advertised addresses of all the log nodes; the same on every node
    #[arg(long, env = "SILT_JOIN", value_name = "HOST:PORT,…", value_delimiter = ',', required = true)]
    pub join: Vec<String>,
    /// Where it listens for other nodes
    #[arg(long, env = "SILT_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:5500")]
    listen: String,
    /// Where other nodes reach it [default: --listen, or for 0.0.0.0 this machine's address]
    #[arg(long, env = "SILT_ADVERTISE", value_name = "HOST[:PORT]")]
    advertise: Option<String>,
    /// Its own folder
    #[arg(long, env = "SILT_DATA_DIR", value_name = "FOLDER")]
    pub data_dir: PathBuf,
    /// s3://bucket/prefix, with the usual AWS_* variables, or a folder that all nodes share
    #[arg(long, env = "SILT_STORE")]
    pub store: String,
    /// A backup. If --store is empty, log nodes first fill it from there; other nodes wait for them
    #[arg(long, env = "SILT_RESTORE_FROM", value_name = "PLACE")]
    pub restore_from: Option<String>,
    /// Which snapshot of --restore-from [default: the latest]
    #[arg(long, env = "SILT_RESTORE_SNAPSHOT", value_name = "N", requires = "restore_from")]
    pub snapshot: Option<u64>,
    /// Unique in the cluster, and the same after a restart [default: its role and advertised address]
    #[arg(long, env = "SILT_NAME")]
    name: Option<String>,
    /// Its availability zone, or whatever else fails together. Copies are kept in different zones [default: none]
    #[arg(long, env = "SILT_ZONE", value_name = "NAME", value_parser = parse_zone)]
    zone: Option<String>,
    /// A query node's pool. Its clients' queries run only on the nodes of that pool
    #[arg(long, env = "SILT_POOL", value_name = "NAME", default_value_t)]
    pool: PoolName,
    /// For /healthz, /readyz and /metrics [default: the port of --listen, plus 100]
    #[arg(long, env = "SILT_HTTP_LISTEN", value_name = "HOST:PORT")]
    http_listen: Option<String>,
    /// A query node's PostgreSQL port [default: 5432, or if that is taken the port of --listen, plus 200]
    #[arg(long, env = "SILT_SQL_LISTEN", value_name = "HOST:PORT")]
    sql_listen: Option<String>,
    /// A query node's web console, or off [default: the port of --listen, plus 330, if that is free]
    #[arg(long, env = "SILT_CONSOLE_LISTEN", value_name = "HOST:PORT")]
    console_listen: Option<String>,
    /// How much a delta node may hold before writes are slowed, then refused [default: 8GiB]
    #[arg(long, env = "SILT_DELTA_BUDGET", value_name = "SIZE", value_parser = parse_size)]
    delta_budget: Option<u64>,
    /// A query node's cache, memory and disk together [default: five times the cache's share of --memory]
    #[arg(long, env = "SILT_CACHE_SIZE", value_name = "SIZE", value_parser = parse_size)]
    cache_size: Option<u64>,
    /// The most memory that the process may have resident; at least 1GiB [default: 15/16 of the machine or container]
    #[arg(long, env = "SILT_MEMORY", value_name = "SIZE")]
    memory: Option<MemoryLimit>,
    // Off by default. It gains `COPY` from and to a bucket, whose speed is in journal/bulk-load.md; the flag has no
    // measured gain of its own. It is off because `COPY` uses the node's own credentials (docs/loading.md). Turn it on
    // for just the prefixes that loads and exports need. journal/security-review.md tried to get past it.
    /// A prefix that COPY may read and write, with the AWS_* variables; may be repeated [default: none]
    #[arg(long, env = "SILT_ALLOW_LOCATION", value_name = "s3://BUCKET/PREFIX", value_delimiter = ',')]
    pub allow_location: Vec<BucketLocation>,
    // Off by default, because whoever is on call needs the history. It gains a cluster that writes only what its clients do.
    // Turn it on where objects or log entries are counted exactly, or no text may be kept. See journal/query-history.md.
    /// Record no statements, unless --set gives query_history.retention
    #[arg(long, env = "SILT_NO_QUERY_HISTORY", value_parser = clap::builder::BoolishValueParser::new())]
    no_query_history: bool,
    /// Hold a lock on this file for as long as the process runs
    #[arg(long, env = "SILT_PID_FILE", value_name = "FILE")]
    pub pid_file: Option<PathBuf>,
    #[command(flatten)]
    pub security: SecurityOptions,
    #[command(flatten)]
    overrides: Overrides,
}

fn role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new([Role::Log, Role::Delta, Role::Query].map(Role::as_str))
        .try_map(|name| serde_json::from_value(name.into()))
}

fn parse_zone(text: &str) -> Result<String, &'static str> {
    let is_name = (1..=63).contains(&text.len()) && !text.contains(|it: char| it.is_whitespace() || it.is_control());
    is_name.then(|| text.to_owned()).ok_or("expected a name of 1 to 63 bytes with no spaces, such as us-east-1a")
}

pub struct Sockets {
    pub rpc: TcpListener,
    pub http: TcpListener,
    pub sql: Option<TcpListener>,
    pub console: Option<TcpListener>,
}

impl NodeOptions {
    pub fn memory(&self) -> MemoryLimit {
        self.memory.unwrap_or_else(MemoryLimit::of_whole_machine)
    }

    pub fn settings(&self) -> Result<Settings> {
        let mut settings = Settings::default();
        settings.delta.budget_bytes = self.delta_budget.unwrap_or(settings.delta.budget_bytes);
        if self.no_query_history {
            settings.query_history.retention = std::time::Duration::ZERO;
        }
        self.memory().divide(self.role, self.cache_size, &mut settings);
        settings.with(&self.overrides.read()?.unwrap_or_default())
    }

    /// The addresses that it was told to listen on. Its other ports are on the first one's host.
    pub fn listen_addresses(&self) -> Vec<&str> {
        let console = self.console_listen.iter().filter(|address| *address != NO_CONSOLE);
        [&self.listen]
            .into_iter()
            .chain(&self.http_listen)
            .chain(&self.sql_listen)
            .chain(console)
            .map(String::as_str)
            .collect()
    }

    /// Opens the node's ports, and says how others are to find them.
    pub async fn bind(&self) -> Result<(Member, Sockets)> {
        let rpc = process::listen(&self.listen).await?;
        let local = rpc.local_addr()?;
        let on_port = |port: u16| std::net::SocketAddr::new(local.ip(), port).to_string();
        let beside = |offset: u16| on_port(local.port().checked_add(offset).unwrap_or(0));

        let http = process::listen(self.http_listen.as_ref().unwrap_or(&beside(HTTP_OFFSET))).await?;
        let sql = match (self.role, &self.sql_listen) {
            (Role::Query, Some(address)) => Some(process::listen(address).await?),
            (Role::Query, None) => match process::listen_now(&on_port(POSTGRES_PORT)).await {
                Ok(listener) => Some(listener),
                Err(_) => Some(process::listen(&beside(SQL_OFFSET)).await?),
            },
            (Role::Log | Role::Delta, _) => None,
        };
        let console = match (self.role, self.console_listen.as_deref()) {
            (Role::Log | Role::Delta, _) | (_, Some(NO_CONSOLE)) => None,
            (Role::Query, Some(address)) => Some(process::listen(address).await?),
            (Role::Query, None) => {
                let listener = process::listen_now(&beside(CONSOLE_OFFSET)).await;
                listener.inspect_err(|error| tracing::warn!(%error, "there is no console; give --console-listen")).ok()
            }
        };

        let advertised = match &self.advertise {
            Some(address) => address.clone(),
            None if local.ip().is_unspecified() => host_of(self.outward_ip().await?),
            None => self.listen.strip_suffix(":0").unwrap_or(&self.listen).to_owned(),
        };
        let with_port = advertised.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port): (_, u16) = with_port.unwrap_or((&advertised, local.port()));
        let address = |socket: &TcpListener| socket.local_addr().map(|local| format!("{host}:{}", local.port()));
        let member = Member {
            name: self.name.clone().unwrap_or(format!("{}-{host}:{port}", self.role.as_str())).as_str().into(),
            role: self.role,
            state: MemberState::Starting,
            rpc: format!("{host}:{port}"),
            http: address(&http)?,
            sql: sql.as_ref().map(address).transpose()?,
            zone: self.zone.clone(),
            pool: self.pool.clone(),
        };
        Ok((member, Sockets { rpc, http, sql, console }))
    }

    /// The address that this machine would use to reach the log. Nothing is sent.
    async fn outward_ip(&self) -> Result<IpAddr> {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        socket.connect(&self.join[0]).await.context("cannot tell this machine's address; give --advertise")?;
        Ok(socket.local_addr()?.ip())
    }
}

fn host_of(ip: IpAddr) -> String {
    if ip.is_ipv4() { ip.to_string() } else { format!("[{ip}]") }
}
