//! The objects that history keeps, remembered so that each manifest is read once.
//!
//! Most objects are in most manifests. So each name is held once, with a number, and a manifest is a bitmap of those.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringTreemap;
use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::object::Publisher;
use silt_core::{ErrorKind, JobId, Lsn, ObjectName, Result};
use silt_delta::checkpoint::Manifest;

use crate::Context;

#[derive(Default)]
pub(super) struct KeptObjects {
    numbers: BTreeMap<ObjectName, u64>,
    next_number: u64,
    manifests: BTreeMap<ObjectName, NamedObjects>,
    /// What was kept, and no longer is. Some of it may be garbage now.
    released: BTreeSet<ObjectName>,
}

enum NamedObjects {
    Known(RoaringTreemap),
    /// The manifest is missing or damaged. It may yet be put back, so it is read again each time, and
    /// whatever is old enough to be in it is spared.
    Unknown {
        lsn: Lsn,
        next_job: JobId,
    },
}

impl KeptObjects {
    /// Removes from `objects` those that the history of this catalog keeps.
    pub(super) async fn spare(
        &mut self,
        context: &Context,
        catalog: &Catalog,
        objects: &mut Vec<ObjectName>,
    ) -> Result<()> {
        let kept = BTreeMap::from_iter(catalog.spared_history().map(|kept| (&kept.manifest, kept)));
        let (mut numbers, mut unknown) = (RoaringTreemap::new(), Vec::new());
        for (&name, &checkpoint) in &kept {
            if !matches!(self.manifests.get(name), Some(NamedObjects::Known(_))) {
                let contents = self.read(context, catalog, checkpoint).await?;
                self.manifests.insert(name.clone(), contents);
            }
            match &self.manifests[name] {
                NamedObjects::Known(more) => numbers |= more,
                &NamedObjects::Unknown { lsn, next_job } => unknown.push((lsn, next_job)),
            }
        }
        objects.retain(|name| {
            let may_be_in = |&(kept_lsn, next_job): &(Lsn, JobId)| match name.publisher() {
                Some(Publisher::Job(job)) => job < next_job,
                Some(Publisher::Checkpoint { lsn }) => lsn <= kept_lsn,
                None => false,
            };
            let number = self.numbers.get(name.principal().as_ref().unwrap_or(name));
            !number.is_some_and(|&number| numbers.contains(number)) && !unknown.iter().any(may_be_in)
        });
        Ok(())
    }

    async fn read(&mut self, context: &Context, catalog: &Catalog, checkpoint: &Checkpoint) -> Result<NamedObjects> {
        let mut objects = match Manifest::read_as_history(&context.store, &context.host.cores, checkpoint).await {
            Ok(manifest) => manifest.objects(),
            Err(error) if error.kind == ErrorKind::Corrupt => {
                if !self.manifests.contains_key(&checkpoint.manifest) {
                    tracing::warn!(%error, "a kept checkpoint cannot be read, so no older object is deleted until it is back or expires");
                }
                let next = catalog.history.checkpoints.get(&checkpoint.lsn).map_or(catalog.next, |kept| kept.next);
                return Ok(NamedObjects::Unknown { lsn: checkpoint.lsn, next_job: next.job });
            }
            Err(error) => return Err(error),
        };
        objects.insert(checkpoint.manifest.clone());
        let number_of = |name| {
            let number = *self.numbers.entry(name).or_insert(self.next_number);
            self.next_number = self.next_number.max(number + 1);
            number
        };
        Ok(NamedObjects::Known(objects.into_iter().map(number_of).collect()))
    }

    /// Forgets the manifests that this catalog no longer keeps. Returns the objects that only such manifests had, until
    /// [`Self::forget_released`].
    pub(super) fn released_by(&mut self, catalog: &Catalog) -> BTreeSet<ObjectName> {
        let kept = BTreeSet::from_iter(catalog.spared_history().map(|kept| &kept.manifest));
        if self.manifests.extract_if(.., |name, _| !kept.contains(name)).count() > 0 {
            let mut numbers = RoaringTreemap::new();
            for contents in self.manifests.values() {
                if let NamedObjects::Known(more) = contents {
                    numbers |= more;
                }
            }
            self.released
                .extend(self.numbers.extract_if(.., |_, number| !numbers.contains(*number)).map(|(name, _)| name));
        }
        metrics::gauge!("silt_history_objects").set(self.numbers.len() as f64);
        self.released.clone()
    }

    pub(super) fn forget_released(&mut self) {
        self.released.clear();
    }
}
