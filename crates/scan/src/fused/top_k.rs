//! Top-k for `ORDER BY … LIMIT k`. Rows that cannot be among the first k are dropped before any column is widened.
//!
//! It remembers the k best values of the first sort key so far, and the worst of those is the *threshold*. A row that
//! is worse than the threshold cannot be in the result, whatever its other keys, so the threshold is a filter on the
//! next block's codes. The few rows that pass, including ties and nulls, go to the ordinary sort.
//!
//! Blocks are read in the order of their zone maps, best first, and those that cannot reach the threshold are skipped.
//! They are dealt out among the partitions in that order, and the partitions pool their best values. So the latest rows that pass a
//! filter cost only the blocks that reach back to the k-th of them.
//!
//! A text or a UUID is ranked by eight of its bytes: those after the prefix that all the blocks' bounds share. That makes more ties, and
//! nothing worse.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::future::{ready, try_join};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::{Class, ColumnType, Datum, PartId};
use silt_part::vector::Values;
use silt_sql::error::to_datafusion;

use super::chain::{Chain, FilteredBlock, RunningChain};
use super::filter::keep_within;
use super::formula::{Frame, StoredColumn, retain};
use super::term::Term;
use crate::leaf::{PlannedBlock, ScanBlock, ScanSpec};

/// The largest k. Past it, selecting the best values again for each block costs more than it saves.
const MAX_ROWS: usize = 4096;
/// How many blocks are requested in each round, before the threshold is consulted again. A cold scan waits for the
/// store once in each round.
const ROUNDS: [usize; 5] = [2, 16, 64, 256, usize::MAX];

#[derive(Clone)]
pub struct TopK {
    key: StoredColumn,
    descends: bool,
    are_nulls_first: bool,
    limit: usize,
    shared: Arc<SharedBest>,
}

/// What the partitions of one scan share.
struct SharedBest {
    /// All their blocks, best first, each with the highest [score](TopK::score) that it may have.
    blocks: OnceLock<Vec<(i64, PlannedBlock)>>,
    /// What the bounds of all those begin with, if the key is of bytes.
    prefix: OnceLock<Vec<u8>>,
    /// Each partition's highest scores so far, at most `limit` of them.
    scores: Mutex<Vec<Vec<i64>>>,
    /// The `limit`-th highest of all those.
    threshold: AtomicI64,
}

impl TopK {
    pub fn read(sort: &SortExec, chain: &Chain) -> Option<Self> {
        let first = sort.expr().first();
        let limit = sort.fetch().filter(|limit| (1..=MAX_ROWS).contains(limit))?;
        let key = chain.resolve(&first.expr).filter(|key| key.is::<Column>())?;
        let key = chain.formula(&[key])?.inputs[0];
        let is_fit = key.table == 0
            && (matches!(key.ty.class(), Class::Int | Class::Decimal)
                || matches!(key.ty, ColumnType::Text | ColumnType::Uuid));
        let (descends, are_nulls_first) = (first.options.descending, first.options.nulls_first);
        let scores = Mutex::new(vec![Vec::new(); chain.scan().spec().partitions]);
        let shared = Arc::new(SharedBest {
            blocks: OnceLock::new(),
            prefix: OnceLock::new(),
            scores,
            threshold: i64::MIN.into(),
        });
        is_fit.then_some(Self { key, descends, are_nulls_first, limit, shared })
    }

    /// Maps a value to a score, which is higher for a value that sorts earlier. The function is its own inverse.
    fn score(&self, value: i64) -> i64 {
        if self.descends { value } else { !value }
    }

    /// A value that sorts earlier never has a lower score.
    fn score_of_bytes(&self, bytes: &[u8]) -> i64 {
        let prefix = self.shared.prefix.get().expect("it is set before any block is ranked");
        self.score(match bytes.strip_prefix(&prefix[..]) {
            Some(rest) => (u64::from_be_bytes(std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0))) ^ 1 << 63)
                .cast_signed(),
            None if *bytes < **prefix => i64::MIN,
            None => i64::MAX,
        })
    }

    fn common_prefix<'a>(&self, blocks: impl Iterator<Item = &'a PlannedBlock>, spec: &ScanSpec) -> Vec<u8> {
        let zone_maps = blocks.filter_map(|block| block.zone_map(spec.columns[self.key.vector].id, spec));
        let bounds = zone_maps
            .flat_map(|it| [it.min, it.max])
            .filter_map(|it| if let Datum::Bytes(it) = it { Some(it) } else { None });
        let prefix =
            bounds.reduce(|prefix, bound| &prefix[..prefix.iter().zip(bound).take_while(|(a, b)| a == b).count()]);
        prefix.unwrap_or_default().to_vec()
    }

    /// Returns those of one partition's rows that reach the threshold as it stands when they are read.
    pub fn frames(self, running: &RunningChain, partition: usize) -> impl Stream<Item = Result<Frame>> + use<> {
        let chain = running.chain().clone();
        let started = try_join(chain.scan().plan_blocks().map_err(to_datafusion), running.block_filter());
        let frames = started.map_ok(move |(by_partition, block_filter)| {
            let best_score =
                |block: &PlannedBlock| (self.best_score(block, chain.scan().spec()).unwrap_or(i64::MAX), block.clone());
            let shared = self.shared.clone();
            shared.prefix.get_or_init(|| self.common_prefix(by_partition.iter().flatten(), chain.scan().spec()));
            let ranked = shared.blocks.get_or_init(|| {
                let all = by_partition.iter().flatten().map(best_score);
                all.sorted_by_key(|(best_score, block)| Reverse((*best_score, self.guess(block)))).collect()
            });
            // A partition may have been given no blocks for want of memory.
            let busy = by_partition.iter().positions(|blocks| !blocks.is_empty());
            let own = ranked.iter().zip(busy.cycle()).filter(|(_, taker)| *taker == partition);
            let mut best_scores = own.map(|(block, _)| block.clone()).collect_vec().into_iter();
            let blocks = stream::iter(ROUNDS).flat_map(move |blocks| {
                let candidates = best_scores
                    .by_ref()
                    .take(blocks)
                    .filter(|(best_score, _)| *best_score >= shared.threshold.load(Relaxed));
                chain.scan().read(candidates.map(|(_, block)| block).collect()).map_err(to_datafusion)
            });
            let mut best = Vec::new();
            blocks.try_filter_map(move |block| {
                ready(if self.may_reach(&block) {
                    self.narrow(block_filter.apply(block), partition, &mut best)
                } else {
                    Ok(None)
                })
            })
        });
        frames.try_flatten_stream()
    }

    /// The highest score that a block's zone map allows. It is `None`, and the block must be read, for a chunk or a
    /// block with nulls that come first.
    fn best_score(&self, block: &PlannedBlock, spec: &ScanSpec) -> Option<i64> {
        let zone_map = block.zone_map(spec.columns[self.key.vector].id, spec)?;
        if zone_map.has_nulls && self.are_nulls_first {
            return None;
        }
        match if self.descends { zone_map.max } else { zone_map.min } {
            Datum::Int(int) => Some(self.score(int)),
            Datum::Bytes(bytes) => Some(self.score_of_bytes(bytes)),
            Datum::Decimal(decimal) => Some(self.score(decimal.try_into().ok()?)),
            _ => None,
        }
    }

    /// Orders chunks, which have no zone maps here. Later rows tend to have higher values, such as times and ids.
    fn guess(&self, block: &PlannedBlock) -> Option<i64> {
        let PartId::Chunk(chunk) = block.id.part.id else { return None };
        Some(self.score(chunk.serial as i64))
    }

    /// Whether a block that has been read may have a row that reaches the threshold. The threshold has probably risen
    /// since the block was requested, and this spares it the query's filters.
    fn may_reach(&self, block: &ScanBlock) -> bool {
        let keys = &block.vectors[self.key.vector];
        match *keys.values() {
            Values::Ints { min, max, .. } if keys.nulls().is_none() => {
                self.score(min).max(self.score(max)) >= self.shared.threshold.load(Relaxed)
            }
            _ => true,
        }
    }

    fn narrow(&self, mut block: FilteredBlock, partition: usize, best: &mut Vec<i64>) -> Result<Option<Frame>> {
        let keys = block.vectors[self.key.vector].clone();
        let threshold = self.shared.threshold.load(Relaxed);
        let is_of_bytes = self.key.ty.class() == Class::Bytes;
        if !is_of_bytes && !matches!(keys.values(), Values::Ints { .. }) {
            return block.next_frame(usize::MAX, &mut Vec::new());
        } else if !is_of_bytes && keys.nulls().is_none() {
            let ends = [threshold, i64::MAX].map(|score| i128::from(self.score(score)));
            keep_within(&keys, &(ends[0].min(ends[1])..=ends[0].max(ends[1])), &mut block.mask);
        }
        let Some(frame) = block.next_frame(usize::MAX, &mut Vec::new())? else { return Ok(None) };
        let scores = if is_of_bytes {
            let score = |&row: &u32| {
                if let Datum::Bytes(bytes) = keys.get(row as usize) { self.score_of_bytes(bytes) } else { 0 }
            };
            Vec::from_iter(frame.rows[0].iter().map(score))
        } else {
            Vec::from_iter(Term::Column(self.key).values(&frame).into_iter().map(|value| self.score(value)))
        };
        let is_null = |place: usize| keys.is_null(frame.rows[0][place] as usize);
        best.extend(
            (0..).zip(&scores).filter(|&(place, &score)| score >= threshold && !is_null(place)).map(|(_, score)| score),
        );
        let threshold = self.raise_threshold(partition, best);
        let picks = retain((0..frame.len() as u32).collect(), |place| scores[place] >= threshold || is_null(place));
        Ok((!picks.is_empty()).then(|| frame.pick(&picks)))
    }

    /// A partition's scores replace its earlier ones, so that no row counts twice even if it is run again.
    fn raise_threshold(&self, partition: usize, best: &mut Vec<i64>) -> i64 {
        let keep_highest = |scores: &mut Vec<i64>| {
            if scores.len() >= self.limit {
                let lowest = *scores.select_nth_unstable_by(self.limit - 1, |a, b| b.cmp(a)).1;
                self.shared.threshold.fetch_max(lowest, Relaxed);
                scores.truncate(self.limit);
            }
        };
        keep_highest(best);
        let threshold = self.shared.threshold.load(Relaxed);
        let mut pooled = {
            let mut scores = self.shared.scores.lock();
            scores[partition].clone_from(best);
            scores.iter_mut().for_each(|scores| scores.retain(|&score| score >= threshold));
            scores.concat()
        };
        keep_highest(&mut pooled);
        self.shared.threshold.load(Relaxed)
    }
}
