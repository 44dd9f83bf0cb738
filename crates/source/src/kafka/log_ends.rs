//! Notices that PostgreSQL's log has gone back, by the changes of all a source's partitions together.
//!
//! A partition's own [mark](super::repeats) shows a restore only if the partition had a late change before it, and gets an early one
//! after it. With few changes, no partition may have both:
//!
//! ```text
//! partition 0    100         │ 200     it is behind the 300, but was made later
//! partition 1         300    │      400
//! ```
//!
//! Partitions are read at their own pace, so a lower position alone says nothing. Nor does it in MySQL, where a change has the time
//! at which its statement began.
//!
//! A table's logs get new numbers when it has met a restore, and another table's do not. So here a log goes by its connector.
//!
//! A position is the last commit that its own connector has seen. Connectors with one name pass for one log, so nothing is compared once
//! two runs of Connect have been seen to write it at the same time.

use std::collections::{BTreeMap, VecDeque};

use silt_core::catalog::ChangeVersion;

use super::stamp::{RecordStamp, in_log_of, is_postgres, precedes};

/// A commit takes its time just before its position, so the two orders may differ by so much.
const COMMIT_MICROS: u64 = 1_000_000;

const MAX_TASK_RUNS: usize = 16;

/// When one start of a connector is known to have sent records.
struct TaskRun {
    id: u64,
    first_micros: u64,
    last_micros: u64,
}

pub(super) struct LogEnds {
    /// By log, the change with the highest position.
    furthest: BTreeMap<u32, ChangeVersion>,
    /// By log, the change with the highest LSN of its own.
    highest: BTreeMap<u32, ChangeVersion>,
    /// The source has already stopped for the changes from before this.
    last_reset_micros: u64,
    /// By log, the latest first.
    task_runs: BTreeMap<u32, VecDeque<TaskRun>>,
    pub has_namesakes: bool,
}

impl LogEnds {
    pub fn new(last_reset_micros: u64, has_namesakes: bool) -> Self {
        Self {
            furthest: BTreeMap::new(),
            highest: BTreeMap::new(),
            last_reset_micros,
            task_runs: BTreeMap::new(),
            has_namesakes,
        }
    }

    /// Comes before the record is judged.
    pub fn note_task_run(&mut self, id: Option<u64>, change: &ChangeVersion) {
        let Some(id) = id.filter(|_| is_postgres(change)) else { return };
        let (runs, micros) = (self.task_runs.entry(change.log).or_default(), change.sent_at_micros);
        let Some(own) = runs.iter_mut().find(|run| run.id == id) else {
            runs.truncate(MAX_TASK_RUNS - 1);
            return runs.push_front(TaskRun { id, first_micros: micros, last_micros: micros });
        };
        let (first_micros, last_micros) = (own.first_micros.min(micros), own.last_micros.max(micros));
        *own = TaskRun { id, first_micros, last_micros };
        self.has_namesakes |=
            runs.iter().any(|run| run.id != id && run.first_micros < last_micros && first_micros < run.last_micros);
    }

    /// Without a connector, the change is compared only with those of its own log.
    pub fn note(&mut self, change: &ChangeVersion, connector: Option<u32>) {
        let change = &connector.map_or(*change, |connector| in_log_of(connector, change));
        if is_postgres(change) && !change.is_snapshot && change.changed_at_micros >= self.last_reset_micros {
            let furthest = self.furthest.entry(change.log).or_insert(*change);
            if precedes(furthest, change) {
                *furthest = *change;
            }
            let highest = self.highest.entry(change.log).or_insert(*change);
            if highest.step < change.step {
                *highest = *change;
            }
        }
    }

    pub fn has_gone_back(&self, RecordStamp { version, is_understated, connector, .. }: &RecordStamp) -> bool {
        !(self.has_namesakes || version.is_snapshot || *is_understated)
            && [*version, in_log_of(*connector, version)].iter().any(|it| self.is_behind_an_end(it))
    }

    fn is_behind_an_end(&self, version: &ChangeVersion) -> bool {
        let reach = version.position.max(version.step);
        let is_older = |other: &&ChangeVersion| {
            version.changed_at_micros > other.changed_at_micros.saturating_add(COMMIT_MICROS)
                && version.sent_at_micros > other.sent_at_micros
        };
        let is_behind = self.furthest.get(&version.log).filter(is_older).is_some_and(|it| reach < it.position);
        // No commit lies between a change and the commit before it. A restart of Connect may leave the position at that one.
        let is_within = self
            .highest
            .get(&version.log)
            .filter(is_older)
            .is_some_and(|it| it.position < version.position && reach < it.step);
        is_behind || is_within
    }
}
