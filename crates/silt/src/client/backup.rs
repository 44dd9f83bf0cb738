//! `silt backup`: has the cluster keep a snapshot, and copies it from store to store. No node does any of the work.

use std::num::NonZeroUsize;
use std::time::Instant;

use anyhow::{Context, Result};
use silt_core::KeyHash;
use silt_history::snapshots::Borrower;
use silt_history::{Backup, BackupSource, DAYS_SPARED, ObjectTransfer, Pruned};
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
    /// This cluster has replaced the one that made the backup, so that one's snapshots are now its own to drop
    #[arg(long)]
    take_over: bool,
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
        let name = Borrower::Backup.snapshot_name(KeyHash::of(place.address().as_bytes()).0);
        let (backup, snapshot) = (Backup::new(place), self.cluster.borrow_snapshot(name).await?);
        let work = async {
            let began = Instant::now();
            let source = BackupSource {
                store: &snapshot.store,
                home: snapshot.home,
                runs: self.cluster.log_runs().await?,
                checkpoint: &snapshot.checkpoint,
                takes_over: self.take_over,
            };
            let copied = with_progress("Copying", &transfer, backup.copy(&source, self.keep, &transfer)).await;
            // If a later backup has taken the snapshot away, that is the reason for whatever the copy has met.
            snapshot.renew().await?;
            let new = copied?;
            snapshot.offer().await?;
            backup.commit(&new).await?;
            let seconds = began.elapsed().as_secs_f64();
            println!("Snapshot {} of the backup goes up to {}.", new.number, new.entry);
            println!("Copied {} in {seconds:.1} s.", megabytes(new.copied_bytes));
            if let Err(error) = snapshot.note_backed_up().await {
                eprintln!("warning: the backup is good, but the cluster's metrics do not know of it: {error:#}");
            }
            if new.entry.is_of_a_successor() {
                eprintln!(
                    "warning: this cluster was restored, copied or moved from the one that owns the backup, so a restore needs \
                     --snapshot to choose between them. If it has replaced that one, run this once with --take-over"
                );
            }
            let pruned = backup.prune(&new).await.context("the older snapshots were not dropped")?;
            if let Some(Pruned { dropped, spared, unlinked }) = pruned {
                println!("Older snapshots dropped: {dropped}.");
                if unlinked > 0 {
                    println!(
                        "Kept for up to {DAYS_SPARED} days: {unlinked} more, because every log node has restarted since, and this \
                         cluster may be an image of the one that made them. --take-over drops them now."
                    );
                }
                if spared > 0 {
                    eprintln!(
                        "warning: {spared} more were kept, because another copy of this cluster made them. If that one is gone \
                         for good, run this once with --take-over"
                    );
                }
            }
            Ok(())
        };
        snapshot.use_for(work).await
    }
}
