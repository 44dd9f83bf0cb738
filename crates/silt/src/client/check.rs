//! `silt check`: reads a cluster's tables or a backup from end to end, and names what is damaged.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use silt_delta::checkpoint::Manifest;
use silt_history::check::Findings;
use silt_history::snapshots::Borrower;
use silt_history::{Backup, ObjectTransfer};
use silt_host::{Cores, Random};

use super::lent_snapshot::ClusterAccess;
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
        let Findings { live_rows, problems } = match &self.from {
            Some(place) => check_backup(place, &transfer).await.with_context(|| format!("cannot check {place}"))?,
            None => self.check_cluster(&transfer).await?,
        };
        problems.iter().for_each(|problem| println!("{problem}"));
        ensure!(
            problems.is_empty(),
            "problems found: {}. See \"A damaged backup\" in docs/recovery.md",
            problems.len()
        );
        println!("Nothing is damaged. Read {}, and {live_rows} live rows.", megabytes(transfer.progress().0));
        Ok(())
    }

    /// Checks the tables as they are now, and then the objects that only named snapshots have.
    async fn check_cluster(&self, transfer: &ObjectTransfer) -> Result<Findings> {
        let borrowing = self.cluster.borrow_snapshot(Borrower::Check.snapshot_name(Random::from_os().next_u64()));
        let snapshot = match tokio::time::timeout(CHECKPOINT_PATIENCE, borrowing).await {
            Ok(snapshot) => snapshot?,
            Err(_) => {
                eprintln!(
                    "No checkpoint has finished in {CHECKPOINT_PATIENCE:?}, so this checks the last one that did."
                );
                self.cluster.last_snapshot().await?
            }
        };
        let read = async |checkpoint| Manifest::read_as_history(&snapshot.store, &transfer.cores, &checkpoint).await;
        let work = async {
            let (mut findings, manifest) = (Findings::default(), read(snapshot.checkpoint.clone()).await?);
            findings.check_rows(&snapshot.store, &manifest, transfer).await?;
            let mut seen = manifest.objects();
            for checkpoint in self.cluster.named_checkpoints().await? {
                if let Some(manifest) = findings.note(read(checkpoint).await)? {
                    findings.check_objects(&snapshot.store, &manifest, &mut seen, transfer).await?;
                }
            }
            Ok(findings)
        };
        snapshot.use_for(with_progress("Checking", transfer, work)).await
    }
}

async fn check_backup(place: &str, transfer: &ObjectTransfer) -> Result<Findings> {
    let backup = Backup::new(open_existing(place, &Default::default())?);
    let findings = with_progress("Checking", transfer, backup.check(transfer)).await?;
    for number in backup.numbers().await? {
        if let Ok((_, entry)) = backup.choose(Some(number)).await {
            println!("Snapshot {number} goes up to {entry}.");
        }
    }
    Ok(findings)
}
