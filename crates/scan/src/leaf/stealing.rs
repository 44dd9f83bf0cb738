//! Work stealing among the partitions of one scan.
//!
//! Partitions start with equal shares of the rows, but not of the cores: one is woken late, and another loses its core to a
//! fold. So a partition that has finished takes blocks from the far end of the longest share that is left. Each block is
//! taken exactly once.
//!
//! Only blocks that are in memory are stolen. A partition that meets any other keeps the rest of its share, and
//! [reads ahead](super::read_ahead) in it.

use std::ops::Range;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::Either;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use silt_core::Result;
use silt_sql::scratch::note_rows;

use super::blocks::{BlocksByPartition, PlannedBlock, ScanBlock};
use super::read_ahead::{self, apply_key_filters};
use super::spec::ScanSpec;
use crate::reader::ReadContext;

/// For each partition, the places in its share that nobody has taken.
pub(super) struct Shares(Mutex<Vec<Range<usize>>>);

impl Shares {
    pub fn new(lengths: impl Iterator<Item = usize>) -> Self {
        Self(Mutex::new(lengths.map(|length| 0..length).collect()))
    }

    fn take_next(&self, partition: usize) -> Option<usize> {
        self.0.lock()[partition].next()
    }

    /// Returns where the share ends.
    fn take_rest(&self, partition: usize) -> usize {
        std::mem::take(&mut self.0.lock()[partition]).end
    }

    /// Takes the last block of the longest share, if `read` can read it. That is given the partition and the place.
    fn steal<T>(&self, read: impl Fn(usize, usize) -> Option<T>) -> Option<T> {
        loop {
            let (victim, last) = {
                let shares = self.0.lock();
                let (victim, share) = shares.iter().enumerate().max_by_key(|(_, share)| share.len())?;
                (victim, share.clone().next_back()?)
            };
            let block = read(victim, last)?;
            let share = &mut self.0.lock()[victim];
            if share.contains(&last) {
                share.end = last;
                return Some(block);
            }
        }
    }
}

/// Reads one partition's blocks, and then any that it can steal.
pub(super) fn read(
    spec: Arc<ScanSpec>,
    context: ReadContext,
    planned: BlocksByPartition,
    shares: Arc<Shares>,
    partition: usize,
) -> BoxStream<'static, Result<ScanBlock>> {
    let steps = std::iter::from_fn(move || {
        // A partition is given no blocks if there is no memory for it to work on one.
        let own = Some(&planned[partition]).filter(|own| !own.is_empty())?;
        let in_memory = |block: &PlannedBlock| Some((block.in_memory(&spec, &context)?, block.size_bytes));
        let (block, size_bytes) = match shares.take_next(partition) {
            Some(place) if let Some(block) = in_memory(&own[place]) => block,
            Some(place) => {
                let rest = own[place..shares.take_rest(partition)].to_vec();
                return Some(Either::Left(read_ahead::read(spec.clone(), context.clone(), rest)));
            }
            None => shares.steal(|victim, place| in_memory(&planned[victim][place]))?,
        };
        context.count_hits(&block.id, &spec.columns);
        note_rows(block.id.rows as usize, size_bytes as usize);
        Some(Either::Right(stream::iter(apply_key_filters(&spec, block).map(Ok))))
    });
    stream::iter(steps).flatten().boxed()
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_thief_takes_from_the_far_end_of_the_longest_share_and_leaves_what_it_cannot_read() {
        let shares = Shares::new([1, 4, 2].into_iter());
        assert_eq!(shares.steal(|victim, place| Some((victim, place))), Some((1, 3)));
        assert_eq!(shares.steal(|_, _| None::<()>), None);
        assert_eq!((shares.take_next(1), shares.take_rest(1)), (Some(0), 3));
        assert_eq!(shares.steal(|victim, place| Some((victim, place))), Some((2, 1)));
    }

    #[test]
    fn racing_partitions_take_each_block_exactly_once() {
        const LENGTHS: [usize; 4] = [0, 10, 3000, 5000];
        for round in 0..50 {
            let shares = &Shares::new(LENGTHS.into_iter());
            let run = move |partition| {
                let mut taken = Vec::new();
                while let Some(place) = shares.take_next(partition) {
                    let end = if place == 100 * round { shares.take_rest(partition) } else { place + 1 };
                    taken.extend((place..end).map(|place| (partition, place)));
                }
                taken.extend(std::iter::from_fn(|| shares.steal(|victim, place| Some((victim, place)))));
                taken
            };
            let taken = std::thread::scope(|scope| {
                let threads = (0..LENGTHS.len()).map(|partition| scope.spawn(move || run(partition))).collect_vec();
                threads.into_iter().flat_map(|thread| thread.join().unwrap()).sorted().collect_vec()
            });
            let all = (0..).zip(LENGTHS).flat_map(|(partition, length)| (0..length).map(move |it| (partition, it)));
            assert_eq!(taken, all.collect_vec());
        }
    }
}
