//! A snapshot that a command has the cluster keep, while it reads the cluster's store for itself.
//!
//! The snapshot is only lent, and the command renews it. So one that is killed leaves nothing behind for long.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use silt_core::Lsn;
use silt_core::catalog::Checkpoint;
use silt_history::{Home, RunIds};
use silt_store::Store;
use tokio_postgres::{Client, Row};

use super::connection::{ConnectionOptions, explain};
use super::quoted;
use crate::local;
use crate::restoring::open_existing;

const LENT: &str = "FOR 10 MINUTES";
const RENEW_INTERVAL: Duration = Duration::from_secs(30);
const MACHINE_ID: &str = "/sys/class/dmi/id/product_uuid";
const LISTING: &str = "SELECT lsn, manifest, store, store_endpoint FROM silt.snapshots";

#[derive(clap::Args)]
pub struct ClusterAccess {
    #[command(flatten)]
    connection: ConnectionOptions,
    /// The cluster's store as this machine reaches it, with the usual AWS_* variables [default: as the cluster's nodes do]
    #[arg(long)]
    store: Option<String>,
}

pub struct LentSnapshot<'a> {
    access: &'a ClusterAccess,
    name: String,
    pub checkpoint: Checkpoint,
    pub store: Store,
    pub home: Home,
}

fn checkpoint_in(row: &Row) -> Checkpoint {
    Checkpoint { lsn: Lsn(row.get::<_, i64>(0) as u64), manifest: row.get::<_, &str>(1).into() }
}

impl ClusterAccess {
    /// Opens another place. A bucket is at the endpoint of `--dir`'s own store, unless the environment gives an endpoint or keys.
    pub fn open_beside(&self, place: &str) -> Result<Store> {
        let has_own =
            ["AWS_ENDPOINT_URL", "AWS_ENDPOINT", "AWS_ACCESS_KEY_ID"].iter().any(|it| std::env::var_os(it).is_some());
        let dir = self.connection.dir().filter(|_| !has_own);
        let variables = dir.map(|dir| local::store_of(&dir)).transpose()?.map(|(_, variables)| variables);
        Ok(Store::open_with(place, &variables.unwrap_or_default())?.for_transfers())
    }

    /// Takes a snapshot, in place of any with this name. The command that had that one then fails.
    pub async fn borrow_snapshot(&self, name: String) -> Result<LentSnapshot<'_>> {
        let borrow = async |client: &Client| {
            if self.create(client, &name).await?.is_none() {
                client
                    .batch_execute(&format!("DROP SNAPSHOT IF EXISTS {}", quoted(&name, '"')))
                    .await
                    .map_err(explain)?;
                self.create(client, &name).await?.context("another such command has just begun")?;
            }
            find(client, &name).await?.context("another such command has just begun")
        };
        let row = self.connection.while_node_answers(borrow).await?;
        self.lend(name, &row)
    }

    /// The snapshot of the last checkpoint, which needs no name for as long as no other checkpoint finishes.
    pub async fn last_snapshot(&self) -> Result<LentSnapshot<'_>> {
        let query = format!("{LISTING} ORDER BY lsn DESC LIMIT 1");
        let last = async |client: &Client| client.query_opt(&query, &[]).await.map_err(explain);
        let row = self.connection.while_node_answers(last).await?.context("the cluster keeps no snapshot")?;
        self.lend(String::new(), &row)
    }

    fn lend(&self, name: String, row: &Row) -> Result<LentSnapshot<'_>> {
        let (place, variables) = match (&self.store, self.connection.dir()) {
            (Some(place), _) => (place.clone(), Default::default()),
            (None, Some(dir)) => local::store_of(&dir)?,
            (None, None) => {
                let endpoint = row.get::<_, Option<String>>(3).map(|url| ("AWS_ENDPOINT_URL".to_owned(), url));
                (row.get(2), endpoint.into_iter().collect())
            }
        };
        let store = open_existing(&place, &variables).context("cannot reach the cluster's store; give --store")?;
        let folder = self.connection.dir().and_then(|dir| dir.canonicalize().ok());
        let machine = folder.as_ref().and_then(|_| std::fs::read(MACHINE_ID).ok());
        let home = Home::new(row.get(2), row.get(3), folder.as_deref(), machine.as_deref());
        Ok(LentSnapshot { access: self, name, checkpoint: checkpoint_in(row), store, home })
    }

    /// Nothing if the name is taken.
    async fn create(&self, client: &Client, name: &str) -> Result<Option<()>> {
        match client.batch_execute(&format!("CREATE SNAPSHOT {} {LENT}", quoted(name, '"'))).await {
            Err(error) if error.code() == Some(&tokio_postgres::error::SqlState::DUPLICATE_OBJECT) => Ok(None),
            outcome => outcome.map(Some).map_err(explain),
        }
    }

    /// A cluster of an older build has none, and is refused once its snapshot has shown which build that is.
    pub async fn log_runs(&self) -> Result<RunIds> {
        let list = async |client: &Client| Ok(client.query("SELECT run FROM silt.log_runs", &[]).await);
        match self.connection.while_node_answers(list).await? {
            Err(error) if error.code() == Some(&tokio_postgres::error::SqlState::UNDEFINED_TABLE) => Ok(RunIds::new()),
            rows => Ok(rows.map_err(explain)?.iter().map(|row| row.get::<_, i64>(0) as u64).collect()),
        }
    }
}

async fn find(client: &Client, name: &str) -> Result<Option<Row>> {
    client.query_opt(&format!("{LISTING} WHERE name = $1"), &[&name]).await.map_err(explain)
}

impl LentSnapshot<'_> {
    /// Runs some work that reads the snapshot, and then drops that.
    pub async fn use_for<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        // If renewals fail for long, objects go, and it is the work that fails.
        let renewing = async {
            loop {
                tokio::time::sleep(RENEW_INTERVAL).await;
                self.run_if_ours("ALTER", LENT).await.ok();
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            never = renewing => never,
        };
        self.run_if_ours("DROP", "").await.ok();
        outcome
    }

    /// Fails if the snapshot has expired, or another command has taken its name.
    pub async fn renew(&self) -> Result<()> {
        self.run_if_ours("ALTER", LENT).await
    }

    /// Has the cluster remember the snapshot, so that it can later know it for its own in a backup.
    pub async fn offer(&self) -> Result<()> {
        self.run_if_ours("ALTER", "BACKING UP").await?;
        // Another command may have taken the name just before that statement.
        self.renew().await
    }

    pub async fn note_backed_up(&self) -> Result<()> {
        self.run_if_ours("ALTER", "BACKED UP").await
    }

    /// It connects again each time, so that it outlasts any one query node.
    async fn run_if_ours(&self, verb: &str, rest: &str) -> Result<()> {
        let run = async |client: &Client| {
            let is_ours = find(client, &self.name).await?.is_some_and(|row| checkpoint_in(&row) == self.checkpoint);
            ensure!(is_ours, "its snapshot has been dropped, perhaps by another such command");
            client.batch_execute(&format!("{verb} SNAPSHOT {} {rest}", quoted(&self.name, '"'))).await.map_err(explain)
        };
        self.access.connection.while_node_answers(run).await
    }
}
