//! Decides which pieces of a stream a checkpoint inherits from the last one, and which it writes.
//!
//! Writing only what is new would leave a quiet table with a piece in every pack of the last hour, and none of those
//! packs could be deleted. Two rules prevent that. First, a new piece absorbs the pieces before it for as long as they
//! are no bigger than it, like a carry in a binary counter. A stream thus has few pieces, and each item is rewritten
//! few times. Second, the live pieces of a mostly dead pack are copied out of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use silt_core::{Extent, ObjectName};

/// At least a block, so that a whole chunk can be one piece.
const MAX_PIECE_ITEMS: u64 = 1 << 17;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackPiece {
    pub items: Range<u64>,
    pub extent: Extent,
    /// The size of the whole pack.
    pub pack_bytes: u64,
}

/// The packs of which these pieces are less than half.
pub fn mostly_dead<'a>(pieces: impl Iterator<Item = &'a PackPiece>) -> BTreeSet<ObjectName> {
    let mut packs = BTreeMap::new();
    for piece in pieces {
        packs.entry(&piece.extent.object).or_insert((0, piece.pack_bytes)).0 += piece.extent.size_bytes();
    }
    packs.into_iter().filter(|(_, (live, size))| live * 2 < *size).map(|(pack, _)| pack.clone()).collect()
}

/// Those of a stream's pieces that can stand for the start of `needed`. They may come from a later checkpoint.
pub fn usable<'a>(needed: &Range<u64>, pieces: &'a [PackPiece]) -> &'a [PackPiece] {
    let has_start = pieces.first().is_some_and(|first| first.items.start <= needed.start);
    &pieces[..pieces.partition_point(|piece| has_start && piece.items.end <= needed.end)]
}

/// Covers `needed` with old pieces to keep and ranges to write.
pub fn plan(
    needed: &Range<u64>,
    old: &[PackPiece],
    mostly_dead: &BTreeSet<ObjectName>,
) -> (Vec<PackPiece>, Vec<Range<u64>>) {
    let mut old = Vec::from_iter(old.iter().filter(|piece| piece.items.end > needed.start));
    let needed_of = |piece: &PackPiece| piece.items.start.max(needed.start)..piece.items.end;
    let mut tail = old.last().map_or(needed.start, |piece| piece.items.end)..needed.end;
    while let Some(last) = old.last().map(|piece| needed_of(piece))
        && last.end - last.start <= tail.end - tail.start
        && tail.end - last.start <= MAX_PIECE_ITEMS
    {
        tail.start = last.start;
        old.pop();
    }
    let (moved, kept): (Vec<_>, Vec<_>) = old.into_iter().partition(|piece| mostly_dead.contains(&piece.extent.object));
    let new = tail.clone().step_by(MAX_PIECE_ITEMS as usize).map(|start| start..tail.end.min(start + MAX_PIECE_ITEMS));
    (kept.into_iter().cloned().collect(), moved.into_iter().map(needed_of).chain(new).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(items: Range<u64>, pack: &str) -> PackPiece {
        PackPiece { extent: Extent { object: pack.into(), bytes: items.clone() }, items, pack_bytes: 100 }
    }

    #[test]
    fn a_stream_that_grows_slowly_keeps_few_pieces() {
        let (mut pieces, mut written) = (Vec::new(), 0);
        for checkpoint_lsn in 1..=120 {
            let (kept, new) = plan(&(0..checkpoint_lsn * 10), &pieces, &BTreeSet::new());
            written += new.iter().map(|items| items.end - items.start).sum::<u64>();
            pieces = kept.into_iter().chain(new.into_iter().map(|items| piece(items, "pack"))).collect();
            assert!(pieces.len() <= 7);
        }
        assert!(written <= 4 * 1200, "{written}");
    }

    #[test]
    fn an_unchanged_stream_moves_only_out_of_a_mostly_dead_pack() {
        let old = [piece(0..60, "full"), piece(60..70, "sparse")];
        assert_eq!(plan(&(0..70), &old, &BTreeSet::new()), (old.to_vec(), vec![]));
        let (kept, new) = plan(&(0..70), &old, &mostly_dead(old.iter()));
        assert_eq!((&kept[..], &new[..]), (&old[..1], std::slice::from_ref(&(60..70))));
    }
}
