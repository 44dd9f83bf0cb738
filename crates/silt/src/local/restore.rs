//! `silt restore`: say up to when a bucket goes, and with the operator's consent make a cluster from it.

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use silt_history::{LostCluster, RestorePoint};
use silt_host::Random;
use silt_node::settings::Settings;
use silt_store::Store;

use super::Up;

#[derive(clap::Args)]
#[command(mut_arg("store", |store| store.required(true).help(STORE_HELP)))]
#[command(mut_arg("dir", |dir| {
    dir.required(false).required_unless_present("no_start").default_value_if("no_start", "true", ".")
}))]
pub struct RestoreCommand {
    /// Use the lost cluster's own store, which the new cluster takes over
    #[arg(long, required = true)]
    in_place: bool,
    /// Give up whatever was written after the last checkpoint. Without this, nothing is changed
    #[arg(long)]
    accept_loss: bool,
    /// Start nothing here. The next log nodes that start on the store with empty folders make the cluster
    #[arg(long)]
    no_start: bool,
    #[command(flatten)]
    up: Up,
}

const STORE_HELP: &str = "The lost cluster's store: s3://bucket/prefix, or a folder such as OLD/store";

impl RestoreCommand {
    pub async fn run(self) -> Result<()> {
        // Whatever can be wrong with the options is found before the store is changed.
        let plan = self.up.plan_new().await?;
        let settings = Settings::default().with(&plan.overrides)?;
        ensure!(
            plan.emulator().is_none(),
            "run `silt emulator` on the old cluster's folder `emulator`, and give its bucket as --store s3://silt"
        );
        let place = plan.store_and_variables().0;
        let context = || format!("cannot restore from {place}");
        let store = Store::open_with(&place, &plan.store_variables).with_context(context)?;
        eprintln!("Watching {place}, in case its cluster is still running");
        let lost = LostCluster::find(&store, settings.fold.lease_interval).await.with_context(context)?;
        describe(lost.point());
        ensure!(
            self.accept_loss,
            "nothing was changed. If the log's disks cannot be brought back, run this again with --accept-loss"
        );
        crate::process::keep_files_private();
        if !self.no_start {
            std::fs::create_dir_all(&plan.dir).with_context(|| plan.dir.display().to_string())?;
        }
        lost.restore(&Random::from_os()).await.with_context(context)?;
        println!("The old cluster is shut out of the store. Stop whatever is left of it.");
        if self.no_start {
            println!("Now start the nodes on this store, with empty folders.");
            return Ok(());
        }
        self.up.run().await.context("the store is restored, and `silt up` with the same options starts its cluster")
    }
}

fn describe(point: &RestorePoint) {
    let (state, time) = (point.state(), DateTime::from_timestamp_millis(point.at().0 as i64).unwrap_or_default());
    println!("The bucket goes up to {} UTC, at LSN {}.", time.format("%Y-%m-%d %H:%M:%S%.3f"), state.lsn);
    println!("  It has every transaction up to then, whole (tables: {}).", state.catalog.tables.len());
    println!("  All that came later is lost: writes and DDL, and also each REVOKE and change of password.");
    println!("  Writers must resend from their sequence in silt.sources (sources: {}).", state.sources.len());
    println!("  SERIAL and identity columns skip ahead.");
}
