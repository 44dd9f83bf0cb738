//! `silt backup`: has the cluster keep a snapshot, and copies it from store to store. No node does any of the work.

use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::{Context, Result};
use silt_core::KeyHash;
use silt_history::{Backup, ObjectTransfer};
use silt_host::Cores;

use super::lent_snapshot::ClusterAccess;
use crate::progress::{megabytes, with_progress};

#[derive(clap::Args)]
pub struct BackupOptions {
    /// The backup: s3://bucket/prefix, with the usual AWS_* variables, or a folder
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Afterwards, drop all but so many of the backup's snapshots [default: keep all]
    #[arg(long, value_name = "N")]
    keep: Option<NonZeroUsize>,
    #[command(flatten)]
    cluster: ClusterAccess,
}

impl BackupOptions {
    pub async fn run(self) -> Result<()> {
        self.back_up().await.with_context(|| format!("cannot back up to {}", self.to))
    }

    async fn back_up(&self) -> Result<()> {
        crate::process::keep_files_private();
        let (place, transfer) = (self.cluster.open_beside(&self.to)?, ObjectTransfer::new(Cores::threads()?));
        // Backups to one place share a name, so that a later one stops an earlier, and frees what a killed one has left.
        let name = format!("backup {:016x}", KeyHash::of(place.address().as_bytes()).0);
        let (backup, snapshot) = (Backup::new(place), self.cluster.borrow_snapshot(name).await?);
        let work = async {
            let began = Instant::now();
            let copying = backup.copy(&snapshot.store, &snapshot.checkpoint, &transfer);
            let (entry, copied_bytes) = with_progress("Copying", &transfer, copying).await?;
            snapshot.renew().await?;
            let number = backup.commit(&entry).await?;
            let seconds = began.elapsed().as_secs_f64();
            println!("Snapshot {number} of the backup goes up to {entry}.");
            println!("Copied {} in {seconds:.1} s.", megabytes(copied_bytes));
            if let Err(error) = snapshot.note_backed_up().await {
                eprintln!("warning: the backup is good, but the cluster's metrics do not know of it: {error:#}");
            }
            if let Some(keep) = self.keep {
                let dropped = backup.keep_latest(keep.get()).await.context("the older snapshots were not dropped")?;
                println!("Older snapshots dropped: {dropped}.");
            }
            Ok(())
        };
        snapshot.use_for(work).await
    }
}
