//! The files that were written since the last checkpoint, and that the store no longer has.
//!
//! The log has the only copy of their rows, so no checkpoint may finish until a runner has [made them again](RemakeObjects). If none
//! can, the log fills and writes are refused, until the object is put back or its table is dropped or truncated.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use silt_core::catalog::{Catalog, MemberState, Role, Tablet};
use silt_core::{Error, ErrorKind, ObjectName, Result};
use tokio::time::sleep;

use super::escalating_timeout;
use crate::Context;
use crate::runner::{RemakeObjects, missing};

/// What the attempts at one checkpoint have found.
#[derive(Default)]
pub(super) struct LostObjects {
    /// Those of bulk loads and clones. Keeping the log would not bring them back.
    pub never_logged: BTreeSet<ObjectName>,
    failures: u32,
}

impl LostObjects {
    /// Has what these tablets have lost made again. `catalog` names the last checkpoint. It fails as corrupt only if all is done
    /// that can be, and it stops once `is_wanted` says that the latest catalog has no use for a tablet.
    pub async fn remake(
        &mut self,
        context: &Context,
        catalog: &Catalog,
        tablets: Vec<Arc<Tablet>>,
        is_wanted: fn(&Catalog, &Tablet) -> bool,
    ) -> Result<()> {
        let mut new = BTreeSet::from_iter(tablets.iter().flat_map(|tablet| objects_of(tablet)).cloned());
        if let Some(last) = catalog.checkpoint.as_ref().filter(|_| !new.is_empty()) {
            for name in context.log.catalog_at(last.lsn).await?.file_objects() {
                new.remove(name);
            }
        }
        let lost = &missing(&context.store, &new - &self.never_logged).await?;
        let mut outcome = Ok(());
        for tablet in tablets {
            let own = BTreeSet::from_iter(objects_of(&tablet).filter(|name| lost.contains(name)).cloned());
            let Some(first) = own.first() else { continue };
            match self.ask_runner(context, tablet, is_wanted).await {
                Ok(written) => self.never_logged.extend(&own - &written),
                Err(error) => {
                    self.failures += 1;
                    let error = error.context(format!("the object store does not have {first}, and making it again"));
                    if error.kind != ErrorKind::Corrupt {
                        return Err(error);
                    }
                    outcome = Err(error);
                }
            }
        }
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

fn objects_of(tablet: &Tablet) -> impl Iterator<Item = &ObjectName> {
    tablet.files.values().flat_map(|file| file.objects())
}
