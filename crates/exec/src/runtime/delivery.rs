//! Settles the race between a run of a query that has its first rows, and the decision to start that query again.

use std::sync::{Arc, OnceLock};

/// Clones share one outcome, and whichever call comes first decides it.
#[derive(Clone, Default)]
pub struct DeliveryGate {
    has_begun: Arc<OnceLock<bool>>,
}

impl DeliveryGate {
    /// Whether the run may send rows. If so, it can no longer be abandoned.
    pub fn try_begin(&self) -> bool {
        *self.has_begun.get_or_init(|| true)
    }

    /// Whether the run has sent no rows. If so, it never will.
    pub fn try_abandon(&self) -> bool {
        !*self.has_begun.get_or_init(|| false)
    }
}
