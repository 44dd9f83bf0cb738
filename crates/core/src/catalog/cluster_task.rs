//! Work that must run on one query node at a time, for as long as it takes, such as following another database.
//!
//! The scheduler only chooses the node. What makes a run the only one is its *generation*: the log refuses a commit that
//! carries any but the latest. Both a move and the start of a run raise it, so a node that is paused, cut off or restarted
//! can do no harm with what it had begun.
//!
//! ```text
//! create            generation 0, on no node
//! assign query-1    generation 1
//! query-1 claims    generation 2    its commits carry 2
//! assign query-2    generation 3    query-1 was paused; from here on its commits are refused
//! query-2 claims    generation 4    so it reads all that generation 2 will ever have committed
//! ```

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::error::SqlState;
use crate::{ClusterTaskId, Error, NodeName, Result};

/// Every node holds them all in its catalog.
const MAX_TASKS: usize = 16_384;
const MAX_KIND_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterTask {
    pub id: ClusterTaskId,
    /// Chooses the code that runs it. That finds the rest in its own records, by the task's id.
    pub kind: String,
    pub node: Option<NodeName>,
    pub generation: u64,
}

/// The right of one run of a task to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskClaim {
    pub task: ClusterTaskId,
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterTasks {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub by_id: OrdMap<ClusterTaskId, Arc<ClusterTask>>,
    /// The lowest id that has never been used.
    pub next_id: ClusterTaskId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClusterTaskEdit {
    Put(Arc<ClusterTask>),
    Remove(ClusterTaskId),
}

impl Default for ClusterTasks {
    fn default() -> Self {
        Self { by_id: OrdMap::new(), next_id: ClusterTaskId(1) }
    }
}

impl ClusterTask {
    pub fn latest_claim(&self) -> TaskClaim {
        TaskClaim { task: self.id, generation: self.generation }
    }
}

impl ClusterTasks {
    /// A task that is yet to be put in the catalog.
    pub fn draft(&self, kind: &str) -> ClusterTask {
        ClusterTask { id: self.next_id, kind: kind.to_owned(), node: None, generation: 0 }
    }

    /// The edit that makes a task, whose id is the next. DDL that needs a task makes it with its own edits.
    pub fn create(&self, kind: &str) -> Result<ClusterTaskEdit> {
        if self.by_id.len() >= MAX_TASKS || kind.len() > MAX_KIND_BYTES {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, format!("a cluster has at most {MAX_TASKS} tasks")));
        }
        Ok(ClusterTaskEdit::Put(Arc::new(self.draft(kind))))
    }

    /// The task, if this is its latest generation.
    pub fn check(&self, claim: TaskClaim) -> Result<&ClusterTask> {
        let task = self.by_id.get(&claim.task).filter(|task| task.generation == claim.generation);
        task.map(|task| &**task).ok_or_else(|| {
            let message = format!("task {} has moved or ended; nothing was written", claim.task);
            Error::invalid(SqlState::OUT_OF_SEQUENCE, message)
        })
    }

    /// Whether the claim is over for good. A catalog that is too old to know of it says no.
    pub fn has_superseded(&self, claim: TaskClaim) -> bool {
        self.by_id.get(&claim.task).map_or(claim.task < self.next_id, |task| task.generation > claim.generation)
    }

    pub(super) fn apply(&mut self, edit: &ClusterTaskEdit) {
        match edit {
            ClusterTaskEdit::Put(task) => {
                let is_new = task.id == self.next_id;
                let is_later = self.by_id.get(&task.id).is_some_and(|old| old.generation < task.generation);
                assert!(is_new || is_later, "no id or generation is used twice");
                self.next_id = self.next_id.max(task.id.next());
                self.by_id.insert(task.id, task.clone());
            }
            ClusterTaskEdit::Remove(id) => {
                self.by_id.remove(id);
            }
        }
    }
}
