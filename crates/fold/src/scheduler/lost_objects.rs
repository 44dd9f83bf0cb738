//! The files that were written since the last checkpoint, and that the store has lost or damaged.
//!
//! The log has the only copy of their rows, so no checkpoint may finish until a runner has [made them again](RemakeObjects). If none
//! can, the log fills and writes are refused, until the object is put back or its table is dropped or truncated.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use silt_core::catalog::{Catalog, File, MemberState, Role, Tablet};
use silt_core::object::Publisher;
use silt_core::{Error, ErrorKind, Lsn, ObjectName, Result, TableId};
use silt_delta::checkpoint::{CarriedTablets, Manifest};
use tokio::time::sleep;

use super::loads::SeenLoads;
use super::{escalating_timeout, verification};
use crate::Context;
use crate::runner::{RemakeObjects, missing};
use crate::soundness::{self, Expectations};

/// What the attempts at one checkpoint have found.
pub(super) struct LostObjects {
    /// Those that bulk loads and clones have written. Keeping the log would not bring them back.
    pub never_logged: BTreeSet<ObjectName>,
    pub loads: SeenLoads,
    /// The tables that cannot be rebuilt. That takes the output of every job since the last checkpoint, even what has been replaced.
    pub unbuildable: BTreeSet<TableId>,
    pub failures: u32,
}

impl LostObjects {
    pub fn new(loads: &SeenLoads) -> Self {
        Self { never_logged: BTreeSet::new(), loads: loads.clone(), unbuildable: BTreeSet::new(), failures: 0 }
    }

    /// Fails as corrupt if the store has damaged a new file of this catalog, unless the log never had its rows.
    pub async fn verify_files(&mut self, context: &Context, catalog: &Catalog) -> Result<()> {
        let tablets = catalog.tablets.values().cloned().collect_vec();
        let new = self.new_objects(context, catalog, &tablets).await?;
        let damaged = self.damaged_among(context, &tablets, &new).await?;
        damaged.first().map_or(Ok(()), |name| Err(Error::corrupt(keeps_the_log(name))))
    }

    /// Fails as corrupt if the store has lost a new file that a carried tablet needs. A job may have replaced it, but only the log can
    /// make it again.
    pub async fn verify_carried(
        &mut self,
        context: &Context,
        catalog: &Catalog,
        carried: &CarriedTablets,
    ) -> Result<()> {
        let last_lsn = catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |last| last.lsn);
        let files: Vec<_>;
        (self.unbuildable, files) = carried.files_after(last_lsn).unzip();
        let expected = soundness::of_files(files);
        let mut lost = missing(&context.store, expected.keys().cloned().collect()).await?;
        lost.extend(self.damaged(context, expected).await?);
        lost.first().map_or(Ok(()), |name| Err(Error::corrupt(keeps_the_log(name))))
    }

    pub async fn verify_packs(&mut self, context: &Context, manifest: &Manifest) -> Result<()> {
        let outcome = verify_packs(context, manifest, manifest.state.lsn, self.failures).await;
        self.failures += u32::from(outcome.is_err());
        outcome
    }

    /// Has what these tablets have lost made again. `catalog` names the last checkpoint. It fails as corrupt only if all is done
    /// that can be, and it stops once `is_wanted` says that the latest catalog has no use for a tablet.
    pub async fn remake(
        &mut self,
        context: &Context,
        catalog: &Catalog,
        tablets: Vec<Arc<Tablet>>,
        is_wanted: fn(&Catalog, &Tablet) -> bool,
    ) -> Result<()> {
        let new = self.new_objects(context, catalog, &tablets).await?;
        let mut lost = self.damaged_among(context, &tablets, &new).await?;
        lost.extend(missing(&context.store, new.clone()).await?);
        let last_lsn = catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |last| last.lsn);
        let mut outcome = Ok(());
        for tablet in tablets {
            let own = BTreeSet::from_iter(objects_of(&tablet).filter(|name| lost.contains(name)).cloned());
            let has_had_jobs = || tablet.last_fold() > last_lsn || objects_of(&tablet).any(|name| new.contains(name));
            let first = match own.first() {
                Some(name) => name.to_string(),
                None if self.unbuildable.contains(&tablet.table) && has_had_jobs() => {
                    format!("some object of tablet {}", tablet.id)
                }
                None => continue,
            };
            match self.ask_runner(context, tablet, is_wanted).await {
                Ok(written) => self.never_logged.extend(&own - &written),
                Err(error) => {
                    self.failures += 1;
                    let error =
                        error.context(format!("the object store does not have {first} intact, and making it again"));
                    if error.kind != ErrorKind::Corrupt {
                        return Err(error);
                    }
                    outcome = Err(error);
                }
            }
        }
        outcome
    }

    async fn new_objects(
        &self,
        context: &Context,
        catalog: &Catalog,
        tablets: &[Arc<Tablet>],
    ) -> Result<BTreeSet<ObjectName>> {
        let mut new = BTreeSet::from_iter(tablets.iter().flat_map(|tablet| objects_of(tablet)).cloned());
        if let Some(last) = catalog.checkpoint.as_ref().filter(|_| !new.is_empty()) {
            for name in context.log.catalog_at(last.lsn).await?.file_objects() {
                new.remove(name);
            }
        }
        Ok(&new - &self.never_logged)
    }

    /// It does not read what is known to have come by a load or a copy, which may be a whole table.
    async fn damaged_among(
        &mut self,
        context: &Context,
        tablets: &[Arc<Tablet>],
        new: &BTreeSet<ObjectName>,
    ) -> Result<BTreeSet<ObjectName>> {
        let may_be_folded = |file: &&Arc<File>| !file.is_shared() && !self.loads.contains(file.id.job);
        let files = || tablets.iter().flat_map(|tablet| tablet.files.values());
        let mut expected = soundness::of_files(files().filter(may_be_folded));
        expected.extend(soundness::of_bitmaps(files().filter_map(|file| Some((file.id, file.bitmap.clone()?)))));
        expected.retain(|name, _| new.contains(name));
        self.damaged(context, expected).await
    }

    async fn damaged(&mut self, context: &Context, objects: Expectations) -> Result<BTreeSet<ObjectName>> {
        let outcome = verification::damaged(context, objects, self.failures).await;
        self.failures += u32::from(outcome.is_err());
        outcome
    }

    /// After a failure it is another runner's turn.
    async fn ask_runner(
        &self,
        context: &Context,
        tablet: Arc<Tablet>,
        is_wanted: fn(&Catalog, &Tablet) -> bool,
    ) -> Result<BTreeSet<ObjectName>> {
        let Context { log, host, settings, .. } = context;
        let catalog = log.latest().catalog;
        let runners = catalog.members_with(Role::Delta).filter(|it| it.state != MemberState::Down).collect_vec();
        let runner = runners.get(self.failures as usize % runners.len().max(1));
        let runner = runner.ok_or_else(|| Error::retry("no delta node is running"))?;
        let is_worth_waiting = |catalog: &Catalog| {
            is_wanted(catalog, &tablet)
                && catalog.members.get(&runner.name).is_some_and(|it| it.state != MemberState::Down)
        };
        let until_pointless = async {
            while is_worth_waiting(&log.latest().catalog) {
                sleep(settings.scheduler_interval).await;
            }
        };
        let request = RemakeObjects { tablets: vec![tablet.clone()] };
        let allowed = escalating_timeout(settings.job_timeout, self.failures);
        tokio::select! {
            biased;
            written = host.rpc.call(&runner.rpc, &request, allowed) => Ok(written?),
            () = until_pointless => Err(Error::retry(format!("{} or the table has gone", runner.name))),
        }
    }
}

/// Fails if the store has damaged a pack of this manifest that was written for the `open` checkpoint. The next attempt writes others.
pub(super) async fn verify_packs(context: &Context, manifest: &Manifest, open: Lsn, failures: u32) -> Result<()> {
    let mut packs = soundness::of_packs(manifest);
    packs.retain(|name, _| name.publisher() == Some(Publisher::Checkpoint { lsn: open }));
    let damaged = verification::damaged(context, packs, failures).await?;
    damaged.first().map_or(Ok(()), |name| Err(Error::retry(keeps_the_log(name))))
}

fn objects_of(tablet: &Tablet) -> impl Iterator<Item = &ObjectName> {
    tablet.files.values().flat_map(|file| file.own_objects())
}

fn keeps_the_log(name: &ObjectName) -> String {
    format!("the object store has damaged {name}, so the log is not truncated")
}
