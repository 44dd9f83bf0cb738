//! Joins two sides that are on disk, one pair of [buckets](crate::buckets) at a time.
//!
//! The table is built from the smaller bucket of a pair, whichever side that is. So a key that is in very many rows of only one
//! side needs no memory. If neither bucket fits, both are divided again. If that cannot help, because one key fills both or
//! the join has no keys, then one bucket is cut into pieces that fit, and the other is read once for each piece.

use datafusion::common::{JoinSide, JoinType, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::Batches;
use crate::buckets::{JoinBucket, SpilledSide, Spilling};
use crate::memory::{Room, TableSize};
use crate::shape::JoinPass;

/// Rows that are still together after this many divisions are taken to have one key.
const MAX_DIVISIONS: u64 = 6;

struct Pair {
    left: JoinBucket,
    right: JoinBucket,
    divisions: u64,
}

/// The rows of the join of two sides that have been divided once.
pub(crate) fn join(spilling: Spilling, mut left: SpilledSide, right: SpilledSide) -> Batches {
    if spilling.shape.is_null_aware {
        // No value is known to be outside a list that has a null, and a null is outside only the empty list.
        if !right.with_nulls.is_empty() {
            return stream::empty().boxed();
        } else if !right.by_hash.iter().all(JoinBucket::is_empty) {
            left.with_nulls = JoinBucket::default();
        }
    }
    let mut pairs = Pairs { spilling, waiting: Vec::new() };
    pairs.add(left, right, 1);
    let joined =
        stream::try_unfold(pairs, async |mut pairs| Result::<_>::Ok(pairs.next().await?.map(|it| (it, pairs))));
    joined.try_flatten().boxed()
}

struct Pairs {
    spilling: Spilling,
    /// The last is taken first, so only one pair at each depth has a second copy on disk.
    waiting: Vec<Pair>,
}

impl Pairs {
    fn add(&mut self, left: SpilledSide, right: SpilledSide, divisions: u64) {
        let kind = self.spilling.shape.kind;
        let unmatched = [(left.with_nulls, JoinBucket::default()), (JoinBucket::default(), right.with_nulls)];
        for (left, right) in left.by_hash.into_iter().zip_eq(right.by_hash).chain(unmatched) {
            let has_no_rows = (left.is_empty() && kind.empty_build_side_produces_empty_result())
                || (right.is_empty() && kind.swap().empty_build_side_produces_empty_result());
            if !has_no_rows {
                self.waiting.push(Pair { left, right, divisions });
            }
        }
    }

    /// The rows of the next pair.
    async fn next(&mut self) -> Result<Option<Batches>> {
        while let Some(pair) = self.waiting.pop() {
            let [left_bytes, right_bytes] = [&pair.left, &pair.right].map(|it| self.peak_bytes(it.batch_sizes().sum()));
            let table_bytes = left_bytes.min(right_bytes);
            let room = self.spilling.share.reserve(self.largest_batch_bytes(&pair), table_bytes);
            let kind = self.spilling.shape.kind;
            let smaller = if left_bytes <= right_bytes { JoinSide::Left } else { JoinSide::Right };
            if room.bytes >= table_bytes {
                return Ok(Some(self.run(&[JoinPass { kind, built: smaller }], pair, room)));
            } else if !self.spilling.shape.is_hashed() || pair.divisions == MAX_DIVISIONS {
                return Ok(Some(self.run(&passes_over_pieces(kind, smaller), pair, room)));
            }
            let wanted_buckets = 2 * table_bytes / room.bytes.max(1);
            drop(room);
            self.divide(pair, wanted_buckets).await?;
        }
        Ok(None)
    }

    fn peak_bytes(&self, size: TableSize) -> usize {
        size.peak_bytes(self.spilling.shape.is_hashed())
    }

    fn largest_batch_bytes(&self, pair: &Pair) -> usize {
        pair.left.batch_sizes().chain(pair.right.batch_sizes()).map(|size| self.peak_bytes(size)).max().unwrap_or(0)
    }

    async fn divide(&mut self, pair: Pair, wanted_buckets: usize) -> Result<()> {
        let spilling = &self.spilling;
        let division = spilling.division(wanted_buckets, pair.divisions);
        let divide =
            |side, rows: JoinBucket| spilling.divide(side, spilling.shape.thinned(side, rows.read()), division);
        let left = divide(JoinSide::Left, pair.left).await?;
        let right = divide(JoinSide::Right, pair.right).await?;
        self.add(left, right, pair.divisions + 1);
        Ok(())
    }

    /// Runs each pass once for each piece of its build side that fits in the room.
    fn run(&self, passes: &[JoinPass], pair: Pair, room: Room) -> Batches {
        let mut steps = Vec::new();
        for &pass in passes {
            let (built, probed) =
                if pass.built == JoinSide::Left { (&pair.left, &pair.right) } else { (&pair.right, &pair.left) };
            let pieces = built.pieces(|size| self.peak_bytes(size) <= room.bytes);
            let pieces = pieces.into_iter().pad_using(1, |_| JoinBucket::default());
            steps.extend(pieces.map(|piece| (pass, piece, probed.clone())));
        }
        let Spilling { shape, context, .. } = self.spilling.clone();
        let run = move |(pass, built, probed): (JoinPass, JoinBucket, JoinBucket)| {
            let _held = &room;
            shape.run(pass, built.read(), probed.read(), context.clone())
        };
        stream::iter(steps).map(run).try_flatten().boxed()
    }
}

/// Passes that give a join's rows although their build sides come in pieces. A pass can tell that a row has no partner only if
/// that row is in the piece, because it sees the whole of only the other side.
fn passes_over_pieces(kind: JoinType, smaller: JoinSide) -> Vec<JoinPass> {
    use JoinType::*;
    match kind {
        Inner => vec![JoinPass { kind, built: smaller }],
        Left | LeftSemi | LeftAnti | LeftMark => vec![JoinPass { kind, built: JoinSide::Left }],
        Right | RightSemi | RightAnti | RightMark => vec![JoinPass { kind, built: JoinSide::Right }],
        Full => {
            vec![JoinPass { kind: Left, built: JoinSide::Left }, JoinPass { kind: RightAnti, built: JoinSide::Right }]
        }
    }
}
