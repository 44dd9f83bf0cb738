//! Decides which spans of a stream a checkpoint inherits from the last one, and which it writes.
//!
//! Writing only what is new would leave a quiet table with a span in every pack of the last hour, and none of those
//! packs could be deleted. Two rules prevent that. First, a new span absorbs the spans before it for as long as they
//! are no bigger than it, like a carry in a binary counter. A stream thus has few spans, and each item is rewritten
//! few times. Second, the live spans of a mostly dead pack are copied out of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use silt_core::{Extent, ObjectName};

/// At least a block, so that a whole chunk can be one span.
const MAX_SPAN_ITEMS: u64 = 1 << 17;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackSpan {
    pub items: Range<u64>,
    pub extent: Extent,
    /// The size of the whole pack.
    pub pack_bytes: u64,
}

/// The packs of which these spans are less than half.
pub fn mostly_dead<'a>(spans: impl Iterator<Item = &'a PackSpan>) -> BTreeSet<ObjectName> {
    let mut packs = BTreeMap::new();
    for span in spans {
        packs.entry(&span.extent.object).or_insert((0, span.pack_bytes)).0 += span.extent.size_bytes();
    }
    packs.into_iter().filter(|(_, (live, size))| live * 2 < *size).map(|(pack, _)| pack.clone()).collect()
}

/// Those of a stream's spans that can stand for the start of `needed`. They may come from a later checkpoint.
pub fn usable<'a>(needed: &Range<u64>, spans: &'a [PackSpan]) -> &'a [PackSpan] {
    let has_start = spans.first().is_some_and(|first| first.items.start <= needed.start);
    &spans[..spans.partition_point(|span| has_start && span.items.end <= needed.end)]
}

/// Covers `needed` with old spans to keep and ranges to write.
pub fn plan(
    needed: &Range<u64>,
    old: &[PackSpan],
    mostly_dead: &BTreeSet<ObjectName>,
) -> (Vec<PackSpan>, Vec<Range<u64>>) {
    let mut old = Vec::from_iter(old.iter().filter(|span| span.items.end > needed.start));
    let needed_of = |span: &PackSpan| span.items.start.max(needed.start)..span.items.end;
    let mut tail = old.last().map_or(needed.start, |span| span.items.end)..needed.end;
    while let Some(last) = old.last().map(|span| needed_of(span))
        && last.end - last.start <= tail.end - tail.start
        && tail.end - last.start <= MAX_SPAN_ITEMS
    {
        tail.start = last.start;
        old.pop();
    }
    let (moved, kept): (Vec<_>, Vec<_>) = old.into_iter().partition(|span| mostly_dead.contains(&span.extent.object));
    let new = tail.clone().step_by(MAX_SPAN_ITEMS as usize).map(|start| start..tail.end.min(start + MAX_SPAN_ITEMS));
    (kept.into_iter().cloned().collect(), moved.into_iter().map(needed_of).chain(new).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(items: Range<u64>, pack: &str) -> PackSpan {
        PackSpan { extent: Extent { object: pack.into(), bytes: items.clone() }, items, pack_bytes: 100 }
    }

    #[test]
    fn a_stream_that_grows_slowly_keeps_few_spans() {
        let (mut spans, mut written) = (Vec::new(), 0);
        for checkpoint_lsn in 1..=120 {
            let (kept, new) = plan(&(0..checkpoint_lsn * 10), &spans, &BTreeSet::new());
            written += new.iter().map(|items| items.end - items.start).sum::<u64>();
            spans = kept.into_iter().chain(new.into_iter().map(|items| span(items, "pack"))).collect();
            assert!(spans.len() <= 7);
        }
        assert!(written <= 4 * 1200, "{written}");
    }

    #[test]
    fn an_unchanged_stream_moves_only_out_of_a_mostly_dead_pack() {
        let old = [span(0..60, "full"), span(60..70, "sparse")];
        assert_eq!(plan(&(0..70), &old, &BTreeSet::new()), (old.to_vec(), vec![]));
        let (kept, new) = plan(&(0..70), &old, &mostly_dead(old.iter()));
        assert_eq!((&kept[..], &new[..]), (&old[..1], std::slice::from_ref(&(60..70))));
    }
}
