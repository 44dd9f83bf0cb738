//! `silt check`: reads a cluster's tables or a backup from end to end, and names what is damaged.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use silt_history::check::{Findings, check_cluster, check_unfinished};
use silt_history::snapshots::Borrower;
use silt_history::{Backup, ObjectTransfer};
use silt_host::{Cores, Random};
use tokio::time::timeout;

use super::lent_snapshot::{ClusterAccess, LentSnapshot};
use crate::progress::{megabytes, with_progress};
use crate::restoring::open_existing;

/// Damage can keep checkpoints from finishing, and that is just when a check is wanted.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct CheckOptions {
    /// Check this backup, and no cluster: s3://bucket/prefix, or a folder
    #[arg(long, value_name = "PLACE", conflicts_with_all = ["dir", "url", "store"])]
    from: Option<String>,
    #[command(flatten)]
    cluster: ClusterAccess,
}

impl CheckOptions {
    pub async fn run(self) -> Result<()> {
        let transfer = ObjectTransfer::new(Cores::threads()?);
        let Findings { live_rows, problems, undecoded } = match &self.from {
            Some(place) => check_backup(place, &transfer).await.with_context(|| format!("cannot check {place}"))?,
            None => self.check_cluster(&transfer).await?,
        };
        problems.iter().for_each(|problem| println!("{problem}"));
        ensure!(
            problems.is_empty(),
            "problems found: {}. See \"A damaged backup\" in docs/recovery.md",
            problems.len()
        );
        for tablets in undecoded {
            println!("Their checksums are right, but {tablets}");
        }
        println!("Nothing is damaged. Read {}, and {live_rows} live rows.", megabytes(transfer.progress().0));
        Ok(())
    }

    /// It passes only by a checkpoint that began after it did.
    async fn check_cluster(&self, transfer: &ObjectTransfer) -> Result<Findings> {
        let borrow = || self.cluster.borrow_snapshot(Borrower::Check.snapshot_name(Random::from_os().next_u64()));
        let snapshot = match timeout(CHECKPOINT_PATIENCE, borrow()).await {
            Ok(snapshot) => snapshot?,
            Err(_) => {
                eprintln!(
                    "No checkpoint has finished in {CHECKPOINT_PATIENCE:?}. Looking for damage that holds them up."
                );
                let findings = self.check_held_up(transfer).await?;
                if !findings.problems.is_empty() {
                    eprintln!("The rows that were written since the last checkpoint have not been read.");
                    return Ok(findings);
                }
                eprintln!("None was found, but the latest writes cannot be read until a checkpoint has finished.");
                borrow().await.context("the latest writes have not been checked")?
            }
        };
        let work = async { Ok(check_cluster(&snapshot.store, &snapshot.checkpoint, transfer).await?) };
        snapshot.use_for(with_progress("Checking", transfer, work)).await
    }

    async fn check_held_up(&self, transfer: &ObjectTransfer) -> Result<Findings> {
        let LentSnapshot { store, checkpoint, .. } = &self.cluster.last_snapshot().await?;
        let work = async {
            let mut findings = check_cluster(store, checkpoint, transfer).await?;
            findings.problems.extend(check_unfinished(store, checkpoint, transfer).await?);
            Ok(findings)
        };
        with_progress("Checking", transfer, work).await
    }
}

async fn check_backup(place: &str, transfer: &ObjectTransfer) -> Result<Findings> {
    let backup = Backup::new(open_existing(place, &Default::default())?);
    let (findings, numbers) = with_progress("Checking", transfer, backup.check(transfer)).await?;
    for number in numbers {
        if let Ok((_, entry)) = backup.choose(Some(number)).await {
            println!("Snapshot {number} goes up to {entry}.");
        }
    }
    Ok(findings)
}
