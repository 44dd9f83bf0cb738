//! The two building blocks of a tablet's multi-versioning: a count with its history, and a lifetime in LSNs.

use std::collections::VecDeque;
use std::ops::Range;

use silt_core::Lsn;

/// A count that only rises, and what it was at each LSN since the horizon.
#[derive(Clone, Debug)]
pub struct VersionedCount {
    settled: u32,
    steps: VecDeque<(Lsn, u32)>,
}

impl VersionedCount {
    pub fn new(count: u32) -> Self {
        Self { settled: count, steps: VecDeque::new() }
    }

    #[inline]
    pub fn now(&self) -> u32 {
        self.steps.back().map_or(self.settled, |&(_, count)| count)
    }

    pub fn at(&self, lsn: Lsn) -> u32 {
        match self.steps.back() {
            Some(&(last, count)) if last <= lsn => count,
            _ => match self.steps.partition_point(|&(step, _)| step <= lsn) {
                0 => self.settled,
                after => self.steps[after - 1].1,
            },
        }
    }

    /// Each LSN after `after` and up to `until` at which it rose, with what it rose from and to.
    pub fn between(&self, after: Lsn, until: Lsn) -> impl Iterator<Item = (Lsn, Range<u32>)> {
        let steps = self.steps.range(self.steps.partition_point(|&(step, _)| step <= after)..);
        let steps = steps.take_while(move |&&(step, _)| step <= until);
        steps.scan(self.at(after), |before, &(lsn, count)| Some((lsn, std::mem::replace(before, count)..count)))
    }

    #[inline]
    pub fn rise(&mut self, lsn: Lsn, count: u32) {
        match self.steps.back_mut() {
            Some(step) if step.0 == lsn => step.1 = count,
            _ => self.steps.push_back((lsn, count)),
        }
    }

    /// Forgets what it was before `horizon`, and returns what it was then.
    pub fn truncate_history(&mut self, horizon: Lsn) -> u32 {
        while let Some((_, count)) = self.steps.pop_front_if(|(lsn, _)| *lsn <= horizon) {
            self.settled = count;
        }
        if self.steps.len() * 4 < self.steps.capacity() {
            self.steps.shrink_to_fit();
        }
        self.settled
    }

    pub fn size_bytes(&self) -> u64 {
        (self.steps.len() * size_of::<(Lsn, u32)>()) as u64
    }
}

/// Snapshots from `born` see it, and those from `retired` no longer do.
#[derive(Clone, Copy, Debug)]
pub struct Lifetime {
    pub born: Lsn,
    pub retired: Option<Lsn>,
}

impl Lifetime {
    pub fn from(born: Lsn) -> Self {
        Self { born, retired: None }
    }

    pub fn is_alive(self) -> bool {
        self.retired.is_none()
    }

    pub fn contains(self, lsn: Lsn) -> bool {
        self.born <= lsn && !self.ended_by(lsn)
    }

    pub fn ended_by(self, lsn: Lsn) -> bool {
        self.retired.is_some_and(|retired| retired <= lsn)
    }
}
