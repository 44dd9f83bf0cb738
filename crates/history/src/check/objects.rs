//! Verifies objects by their checksums, and remembers the outcome, since most objects are in most manifests.
//!
//! Two manifests may need different parts of one pack, or of one object of bitmaps. So soundness is remembered for each part.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use silt_core::{ErrorKind, ObjectName, Result};
use silt_fold::soundness::{Expectations, Expected};
use silt_store::Store;

use crate::ObjectTransfer;

pub(crate) struct ObjectCheck<'a> {
    pub(super) store: &'a Store,
    pub(super) transfer: &'a ObjectTransfer,
    verdicts: Mutex<BTreeMap<ObjectName, ObjectRecord>>,
}

#[derive(Default)]
struct ObjectRecord {
    /// Where each part begins that has been found sound.
    sound_parts: BTreeSet<u64>,
    damage: Option<String>,
}

impl ObjectRecord {
    fn passes(&self, expected: &Expected) -> bool {
        expected.part_starts().iter().all(|start| self.sound_parts.contains(start))
    }
}

impl<'a> ObjectCheck<'a> {
    pub fn new(store: &'a Store, transfer: &'a ObjectTransfer) -> Self {
        Self { store, transfer, verdicts: Mutex::default() }
    }

    /// The whole object, if it is sound.
    pub(super) async fn read(&self, name: &ObjectName, expected: &Arc<Expected>) -> Result<Bytes> {
        let outcome = expected.read(self.store, &self.transfer.cores, name).await;
        let mut verdicts = self.verdicts.lock();
        let verdict = verdicts.entry(name.clone()).or_default();
        match &outcome {
            Ok(_) => verdict.sound_parts.extend(expected.part_starts()),
            Err(damage) if damage.kind == ErrorKind::Corrupt => verdict.damage = Some(damage.message.clone()),
            Err(_) => {}
        }
        outcome
    }

    /// What is wrong with each of these that is damaged. It reads only those that it has no verdict on.
    pub(super) async fn damage_among(&self, mut objects: Expectations) -> Result<BTreeSet<String>> {
        objects.retain(|name, expected| !self.verdicts.lock().get(name).is_some_and(|it| it.passes(expected)));
        let damage_to = |name: &ObjectName| self.verdicts.lock().get(name)?.damage.clone();
        let unless_damage = |outcome: Result<Bytes>| match outcome {
            Err(error) if error.kind != ErrorKind::Corrupt => Err(error),
            _ => Ok(()),
        };
        let unread = objects.iter().filter(|(name, _)| damage_to(name).is_none());
        let reads =
            unread.map(|(name, expected)| (expected.size_bytes(), self.read(name, expected).map(unless_damage)));
        self.transfer.run(reads.collect()).await?;
        Ok(objects.keys().filter_map(damage_to).collect())
    }
}
