//! How far this node's sources have got. Its heartbeats carry that, so that any node can show it.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::{ClusterTaskId, NodeName};

use crate::MirrorProgress;

#[derive(Default)]
pub struct HeldMirrors(Mutex<BTreeMap<ClusterTaskId, MirrorProgress>>);

impl HeldMirrors {
    /// It lasts from one run of the task to the next, until the task moves.
    pub fn with<T>(&self, task: ClusterTaskId, change: impl FnOnce(&mut MirrorProgress) -> T) -> T {
        change(self.0.lock().entry(task).or_default())
    }

    pub fn all(&self) -> Vec<(ClusterTaskId, MirrorProgress)> {
        self.0.lock().iter().map(|(task, progress)| (*task, *progress)).collect()
    }

    pub(super) fn forget_moved(&self, me: &NodeName, catalog: &Catalog) {
        self.0.lock().retain(|task, _| catalog.tasks.by_id.get(task).is_some_and(|it| it.node.as_ref() == Some(me)));
    }
}
