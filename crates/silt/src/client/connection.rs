//! Which cluster a command connects to, and as whom.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use silt_host::Random;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};
use tokio_postgres::{AsyncMessage, Client, Config, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::local;

const DEFAULT_URL: &str = "postgresql://127.0.0.1:5432";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that is paused or has hung still accepts connections. After this long the next is tried beside it.
const NEXT_HOST_AFTER: Duration = Duration::from_secs(2);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_INTERVAL: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct ConnectionOptions {
    /// The folder of a cluster that `silt up` started [env: SILT_DIR]
    #[arg(long, value_name = "FOLDER")]
    dir: Option<PathBuf>,
    /// Any cluster, as postgresql://USER@HOST:PORT; a password is taken from PGPASSWORD [env: SILT_URL] [default: port 5432 of this machine]
    #[arg(long)]
    url: Option<String>,
    /// The ca.crt of `silt certs`. The connection then uses TLS, and checks the node's certificate and name
    #[arg(long, env = "PGSSLROOTCERT", value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl ConnectionOptions {
    /// The server's notices are printed as they come.
    pub async fn connect(&self) -> Result<Client> {
        Ok(self.connect_to_some_node().await?.0)
    }

    /// Runs some work on a new connection, and fails if its node stops answering. The kernel of one that is paused still answers keepalives.
    pub async fn while_node_answers<T>(&self, work: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        let ((client, node), tls) = (self.connect_to_some_node().await?, self.tls()?);
        let until_silent = async {
            sleep(PROBE_INTERVAL).await;
            // A refusal is an answer too.
            while timeout(LOGIN_TIMEOUT, node.connect(tls.clone())).await.is_ok() {
                sleep(PROBE_INTERVAL).await;
            }
        };
        tokio::select! {
            outcome = work(&client) => outcome,
            () = until_silent => Err(anyhow!("its query node has not answered in {LOGIN_TIMEOUT:?}; run it again")),
        }
    }

    /// Also gives the settings that lead to that node.
    async fn connect_to_some_node(&self) -> Result<(Client, Config)> {
        let (config, tls) = (self.config()?, self.tls()?);
        let configs = one_for_each_host(&config);
        let attempts = configs.iter().map(|config| config.connect(tls.clone()).map_ok(move |both| (both, config)));
        let outcome = timeout(LOGIN_TIMEOUT, first_to_succeed(attempts)).await;
        let outcome =
            outcome.map_err(|_| anyhow!("cannot connect: no query node has answered in {LOGIN_TIMEOUT:?}"))?;
        let ((client, mut connection), node) = outcome.map_err(explain).context("cannot connect")?;
        tokio::spawn(async move {
            let mut messages = futures::stream::poll_fn(|context| connection.poll_message(context));
            while let Some(Ok(message)) = messages.next().await {
                if let AsyncMessage::Notice(notice) = message {
                    eprintln!("{}: {}", notice.severity().to_lowercase(), notice.message());
                }
            }
        });
        Ok((client, node.clone()))
    }

    /// Runs some work on a connection. Ctrl-C asks the server to cancel it, so that its outcome is still reported.
    pub async fn cancellable<T>(&self, client: &Client, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        tokio::select! {
            outcome = &mut work => return outcome,
            _ = tokio::signal::ctrl_c() => client.cancel_token().cancel_query(self.tls()?).await?,
        }
        tokio::select! {
            outcome = work => outcome,
            _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted before the server answered")),
        }
    }

    /// The cluster's folder, if that is how it was named.
    pub fn dir(&self) -> Option<PathBuf> {
        let (url, dir) = self.given();
        dir.filter(|_| url.is_none())
    }

    fn given(&self) -> (Option<String>, Option<PathBuf>) {
        // Either option outranks both variables.
        match (&self.url, &self.dir) {
            (None, None) => (std::env::var("SILT_URL").ok(), std::env::var_os("SILT_DIR").map(PathBuf::from)),
            (url, dir) => (url.clone(), dir.clone()),
        }
    }

    fn config(&self) -> Result<Config> {
        let url = match self.given() {
            (Some(url), _) => url,
            (None, Some(dir)) => format!("postgresql://{}", local::sql_addresses(&dir)?.join(",")),
            (None, None) => DEFAULT_URL.to_owned(),
        };
        let mut config: Config = url.parse().context("--url is not a PostgreSQL connection string")?;
        if config.get_user().is_none() {
            config.user("silt");
        }
        if config.get_dbname().is_none() {
            config.dbname(silt_query::DATABASE);
        }
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        if self.ca.is_some() {
            config.ssl_mode(SslMode::Require);
        } else {
            anyhow::ensure!(config.get_ssl_mode() != SslMode::Require, "TLS needs --ca");
            config.ssl_mode(SslMode::Disable);
        }
        config.connect_timeout(CONNECT_TIMEOUT);
        // A machine that loses power closes no connection, and by default the first probe comes after two hours.
        if config.get_keepalives_idle() == Config::new().get_keepalives_idle() {
            config.keepalives_idle(PROBE_INTERVAL);
        }
        config.keepalives_interval(config.get_keepalives_interval().unwrap_or(PROBE_INTERVAL));
        Ok(config)
    }

    fn tls(&self) -> Result<MakeRustlsConnect> {
        let mut roots = rustls::RootCertStore::empty();
        if let Some(path) = &self.ca {
            for certificate in CertificateDer::pem_file_iter(path).with_context(|| path.display().to_string())? {
                roots.add(certificate?)?;
            }
        }
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        Ok(MakeRustlsConnect::new(builder.with_root_certificates(roots).with_no_client_auth()))
    }
}

/// Begins each attempt once the one before has failed or is slow. There must be one. If all fail, the error is the last one's.
async fn first_to_succeed<T, E>(attempts: impl Iterator<Item = impl Future<Output = Result<T, E>>>) -> Result<T, E> {
    let (mut attempts, mut running) = (attempts.peekable(), FuturesUnordered::new());
    loop {
        running.extend(attempts.next());
        match timeout(NEXT_HOST_AFTER, running.next()).await {
            Ok(Some(outcome)) if outcome.is_ok() || (running.is_empty() && attempts.peek().is_none()) => {
                return outcome;
            }
            _ => {}
        }
    }
}

/// The library tries hosts strictly in turn, and has no way to take one out of a list.
fn one_for_each_host(all: &Config) -> Vec<Config> {
    let (hosts, addresses, ports) = (all.get_hosts(), all.get_hostaddrs(), all.get_ports());
    let count = hosts.len().max(addresses.len());
    let fits = |length| length == 0 || length == count;
    if count < 2 || !fits(hosts.len()) || !fits(addresses.len()) || !(fits(ports.len()) || ports.len() == 1) {
        return vec![all.clone()];
    }
    let mut shared = Config::new();
    all.get_user().map(|user| shared.user(user));
    all.get_password().map(|password| shared.password(password));
    all.get_dbname().map(|name| shared.dbname(name));
    all.get_options().map(|options| shared.options(options));
    all.get_application_name().map(|name| shared.application_name(name));
    all.get_connect_timeout().map(|&time| shared.connect_timeout(time));
    all.get_tcp_user_timeout().map(|&time| shared.tcp_user_timeout(time));
    all.get_keepalives_interval().map(|time| shared.keepalives_interval(time));
    all.get_keepalives_retries().map(|count| shared.keepalives_retries(count));
    shared.keepalives(all.get_keepalives()).keepalives_idle(all.get_keepalives_idle());
    shared.ssl_mode(all.get_ssl_mode()).ssl_negotiation(all.get_ssl_negotiation());
    shared.channel_binding(all.get_channel_binding()).target_session_attrs(all.get_target_session_attrs());
    let mut configs = Vec::from_iter((0..count).map(|index| {
        let mut one = shared.clone();
        hosts.get(index).map(|host| match host {
            Host::Tcp(name) => one.host(name),
            Host::Unix(path) => one.host_path(path),
        });
        addresses.get(index).map(|&address| one.hostaddr(address));
        ports.get(index).or(ports.first()).map(|&port| one.port(port));
        one
    }));
    if all.get_load_balance_hosts() == LoadBalanceHosts::Random {
        configs.rotate_left(Random::from_os().next_u64() as usize % count);
    }
    configs
}

/// The server's own message with its SQLSTATE, if the error is the server's.
pub fn explain(error: tokio_postgres::Error) -> anyhow::Error {
    let Some(refusal) = error.as_db_error() else { return error.into() };
    let hint = refusal.hint().map(|hint| format!("\nhint: {hint}")).unwrap_or_default();
    anyhow!("{} ({}){hint}", refusal.message(), refusal.code().code())
}

/// Nulls are left out.
pub async fn first_column(client: &Client, sql: &str) -> Result<Vec<String>> {
    let value = |message| if let SimpleQueryMessage::Row(row) = message { row.get(0).map(str::to_owned) } else { None };
    Ok(client.simple_query(sql).await.map_err(explain)?.into_iter().filter_map(value).collect())
}
