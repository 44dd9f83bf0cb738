//! `silt restore`: say up to when a backup or a bucket goes, and make a cluster from it.

use anyhow::{Context, Result, ensure};
use silt_history::{Backup, LostCluster};
use silt_host::{Cores, Random};
use silt_node::settings::Settings;
use silt_store::Store;

use super::plan::ClusterSpec;
use super::{DOWN_GRACE, Up, daemon};
use crate::restoring::{describe, fill_store, open_existing};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("origin").args(["from", "in_place"]).required(true))]
#[command(mut_arg("store", |store| store.required_if_eq_any([("in_place", "true"), ("no_start", "true")]).help(STORE_HELP)))]
#[command(mut_arg("dir", |dir| {
    dir.required(false).required_unless_present("no_start").default_value_if("no_start", "true", ".")
}))]
pub struct RestoreCommand {
    /// A backup, which is only read: s3://bucket/prefix, or a folder
    #[arg(long, value_name = "PLACE")]
    from: Option<String>,
    /// Which of the backup's snapshots, as `silt check --from` lists them [default: the latest]
    #[arg(long, value_name = "N", conflicts_with = "in_place")]
    snapshot: Option<u64>,
    /// Use the lost cluster's own store, which the new cluster takes over
    #[arg(long)]
    in_place: bool,
    // Off by default, because it gives up acknowledged writes for good. It gains a running cluster. Turn it on only once
    // the log's disks are known to be gone. See journal/restore-in-place.md.
    /// With --in-place: give up whatever was written after the last checkpoint. Without this, nothing is changed
    #[arg(long)]
    accept_loss: bool,
    /// Start nothing here. The next log nodes that start on the store with empty folders make the cluster
    #[arg(long)]
    no_start: bool,
    #[command(flatten)]
    up: Up,
}

const STORE_HELP: &str = "With --from, an empty store for the new cluster, as for `silt up`. With --in-place, the lost \
                          cluster's: s3://bucket/prefix, or a folder such as OLD/store";

impl RestoreCommand {
    pub async fn run(self) -> Result<()> {
        // Whatever can be wrong with the options is found before the store is changed.
        let plan = self.up.plan_new().await?;
        let settings = Settings::default().with(&plan.overrides)?;
        crate::process::keep_files_private();
        match &self.from {
            Some(place) => {
                self.restore_backup(place, &plan).await.with_context(|| format!("cannot restore from {place}"))?
            }
            None => self.restore_in_place(&plan, &settings).await?,
        }
        if self.no_start {
            println!("Now start the nodes on this store, with empty folders.");
            return Ok(());
        }
        self.up.run().await.context("the store is restored, and `silt up` with the same options starts its cluster")
    }

    async fn restore_backup(&self, place: &str, plan: &ClusterSpec) -> Result<()> {
        let from = open_existing(place, &Default::default())?;
        // Nothing is made for a backup that is not there.
        Backup::new(from.clone()).choose(self.snapshot).await?;
        std::fs::create_dir_all(&plan.dir).with_context(|| plan.dir.display().to_string())?;
        daemon::start_all(plan.emulator().as_slice()).await?;
        let (url, variables) = plan.store_access();
        let filled = async { fill_store(from, self.snapshot, &Store::open_with(&url, &variables)?).await }.await;
        daemon::stop_all(plan.emulator().as_slice(), DOWN_GRACE).await?;
        filled
    }

    async fn restore_in_place(&self, plan: &ClusterSpec, settings: &Settings) -> Result<()> {
        ensure!(
            plan.emulator().is_none(),
            "run `silt emulator` on the old cluster's folder `emulator`, and give its bucket as --store s3://silt"
        );
        let (place, variables) = plan.store_access();
        let context = || format!("cannot restore from {place}");
        let store = Store::open_with(&place, &variables).with_context(context)?;
        eprintln!("Watching {place}, in case its cluster is still running");
        let lost =
            LostCluster::find(&store, &Cores::threads()?, settings.fold.lease_interval).await.with_context(context)?;
        describe("The bucket", lost.point());
        ensure!(
            self.accept_loss,
            "nothing was changed. If the log's disks cannot be brought back, run this again with --accept-loss"
        );
        if !self.no_start {
            std::fs::create_dir_all(&plan.dir).with_context(|| plan.dir.display().to_string())?;
        }
        lost.restore(&Random::from_os()).await.with_context(context)?;
        println!("The old cluster is shut out of the store. Stop whatever is left of it.");
        Ok(())
    }
}
