//! How far the bucket alone has each source's writes.
//!
//! A checkpoint counts only once a mark in the bucket names it, because until then a restore would not know that it had finished.
//! No decision depends on this, so it lies beside the state machine. It may say too little, and never too much.

use std::collections::VecDeque;

use imbl::OrdMap;
use silt_core::Lsn;

use crate::state_machine::OFFSET_PREFIX;
use crate::{SourceProgress, StateMachine};

/// Marks follow checkpoints closely. One that names an older checkpoint than these is passed over.
const MAX_UNMARKED: usize = 8;

type Sequences = OrdMap<String, u64>;

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct CheckpointedSequences {
    marked: Sequences,
    /// At the finished checkpoints after the marked one, oldest first.
    unmarked: VecDeque<(Lsn, Sequences)>,
}

impl CheckpointedSequences {
    /// `state` is that of a finished checkpoint, and `saved` is what [`Self::save`] gave for it.
    pub fn load(state: &StateMachine, saved: Vec<u64>) -> Self {
        let marked = state.sequences().keys().cloned().zip(saved).collect();
        Self { marked, unmarked: VecDeque::from([(state.lsn(), state.sequences().clone())]) }
    }

    /// Leaves out the names, which the state has.
    pub fn save(&self, state: &StateMachine) -> Vec<u64> {
        state.sequences().keys().map(|name| self.of(name)).collect()
    }

    pub fn note_finished(&mut self, at_checkpoint: &StateMachine) {
        self.unmarked.retain(|(lsn, _)| *lsn < at_checkpoint.lsn());
        self.unmarked.push_back((at_checkpoint.lsn(), at_checkpoint.sequences().clone()));
        if self.unmarked.len() > MAX_UNMARKED {
            self.unmarked.pop_front();
        }
    }

    pub fn note_marked(&mut self, checkpoint: Lsn) {
        while let Some((_, sequences)) = self.unmarked.pop_front_if(|(lsn, _)| *lsn <= checkpoint) {
            self.marked = sequences;
        }
    }

    pub fn progress(&self, state: &StateMachine) -> Vec<SourceProgress> {
        let progress = |(name, &sequence): (&String, &u64)| SourceProgress {
            name: name.clone(),
            sequence,
            checkpointed_sequence: self.of(name).min(sequence),
        };
        state.sequences().iter().filter(|(name, _)| !name.starts_with(OFFSET_PREFIX)).map(progress).collect()
    }

    fn of(&self, name: &str) -> u64 {
        self.marked.get(name).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use silt_core::Epoch;
    use silt_core::catalog::Catalog;

    use super::*;
    use crate::{CheckpointState, Limits};

    /// Its one source has reached ten times its LSN.
    fn state(lsn: u64) -> StateMachine {
        let (catalog, sources) = (Arc::new(Catalog::new(Epoch(1))), vec![("feed".to_owned(), 10 * lsn)]);
        let origin =
            CheckpointState { lsn: Lsn(lsn), catalog, sources, at: None, steady_time: None, emptied: Vec::new() };
        StateMachine::restored(origin, Limits::default())
    }

    #[test]
    fn a_checkpoint_counts_only_once_a_mark_names_it() {
        let shown = |sequences: &CheckpointedSequences| sequences.progress(&state(9))[0].checkpointed_sequence;
        let mut sequences = CheckpointedSequences::load(&state(1), Vec::new());
        sequences.note_finished(&state(2));
        sequences.note_finished(&state(3));
        assert_eq!(shown(&sequences), 0);
        sequences.note_marked(Lsn(2));
        sequences.note_marked(Lsn(1));
        assert_eq!(shown(&sequences), 20);

        let mut restarted = CheckpointedSequences::load(&state(4), sequences.save(&state(4)));
        assert_eq!(shown(&restarted), 20);
        restarted.note_marked(Lsn(4));
        assert_eq!(shown(&restarted), 40);
    }
}
