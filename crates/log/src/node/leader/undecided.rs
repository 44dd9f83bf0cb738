//! The commits and commands that this leader has logged and not yet decided, so that no later write overtakes one that is in doubt.
//!
//! A snapshot needs no disk, so it can lack a commit whose sender has given up on it. A write that was computed from such a
//! snapshot would miss that commit's rows, which would appear after it. A sender gives up only once its
//! deadline has passed. So the snapshot of a write waits for the commits that are past theirs, and for no others.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::state_machine::Tenure;

#[derive(Default)]
pub(super) struct UndecidedCommits(Mutex<VecDeque<Weak<Tenure>>>);

/// A commit counts as undecided until this is dropped.
pub(super) struct Undecided {
    _deadline: Arc<Tenure>,
}

impl UndecidedCommits {
    pub fn add(&self, deadline: Tenure) -> Undecided {
        let deadline = Arc::new(deadline);
        let mut deadlines = self.0.lock();
        while deadlines.front().is_some_and(|oldest| oldest.strong_count() == 0) {
            deadlines.pop_front();
        }
        deadlines.push_back(Arc::downgrade(&deadline));
        Undecided { _deadline: deadline }
    }

    /// Whether the sender of any of them may have given up by this time.
    pub fn has_overdue(&self, at: Tenure) -> bool {
        self.0.lock().iter().filter_map(Weak::upgrade).any(|deadline| deadline.elapsed_ms <= at.elapsed_ms)
    }
}
