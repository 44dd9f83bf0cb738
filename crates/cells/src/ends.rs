//! Reads only the least and the greatest values of the last key, which is all that a minimum or a maximum needs.
//!
//! Wherever the other keys are constant, the last is sorted. But its greatest value in one run may have died in another. So a few
//! cells are read at each end of every such stretch, and the innermost of them are *marked*:
//!
//! ```text
//! a stretch of one run     3  5  8* ... 70* 81  90        the sum       3  5  8*  70*  81
//! one of another                               -90        its ends      3 and 81
//! ```
//!
//! A mark is one more measure, so it never cancels. Beyond the outermost marks of a group, no cell of any run was skipped. So the
//! ends of the sum are exact unless they are marked, and then more cells are read.
//!
//! Where the stretches are short but the groups are few, two passes over a block find the ends of each group instead.

use std::ops::Range;

use itertools::Itertools;
use silt_core::Result;
use silt_host::ByteBudget;
use silt_part::vector::Codes;

use crate::block::{CellBlock, CellPicks};
use crate::key_column::KeyValue;
use crate::loops::update_each;
use crate::run::CellRun;
use crate::search::FoundCells;
use crate::sums::CellSums;

/// How many cells are read at each end, in the first attempt and in the second. A third reads them all.
pub(crate) const CELLS_AT_AN_END: [usize; 2] = [4, 64];
/// Adding a cell up by sorting costs about as much as passing over this many.
const PASSES_PER_SORT: usize = 12;

/// The cells at both ends of each group of a block, about so many at each, with their marks. `pick` takes the request's columns.
pub(crate) fn marked_ends(
    mut found: FoundCells,
    count: usize,
    pick: impl Fn(&CellPicks) -> Option<CellBlock>,
) -> Option<CellBlock> {
    let has_long_stretches = found.stretches_over(2 * count * PASSES_PER_SORT).is_some();
    let all = if has_long_stretches { None } else { Some(pick(&found.clone().into_picks())?) };
    let (mut block, marks) = match all.as_ref().and_then(|all| Some((all, ends_of_groups(all, count)?))) {
        Some((all, (picks, marks))) => (all.picked(&picks, 0..all.keys.len(), 0..all.measures.len()), marks),
        None => {
            let (picks, marks) = ends_of_stretches(found, count);
            (pick(&picks)?, marks)
        }
    };
    block.measures.push(CellSums::Narrow { min: 0, max: 1, offsets: Codes::U8(marks.into()) });
    Some(block)
}

/// The cells that have one of the `count` least or greatest values of their group. `None` if the groups are too many.
fn ends_of_groups(block: &CellBlock, count: usize) -> Option<(CellPicks, Vec<u8>)> {
    let (last, others) = block.keys.split_last()?;
    let groups = others.iter().try_fold(1_usize, |groups, key| groups.checked_mul(key.domain.len() as usize + 1));
    let groups = groups.filter(|&groups| groups <= block.cells / (2 * count))?;
    let mut group_of = vec![0_u32; block.cells];
    for key in others {
        let base = key.domain.len() + 1;
        update_each(&mut group_of, &key.wide_codes(), move |group, code| *group = *group * base + code);
    }
    // A score is higher the nearer that a value is to an end, and is never zero. Each end of each group has its highest, ascending.
    let scores_of = |code: u32| [!code, code + 1];
    let (codes, mut highest) = (last.wide_codes(), vec![0_u32; 2 * groups * count]);
    for (&group, &code) in group_of.iter().zip(&codes) {
        for (end, score) in scores_of(code).into_iter().enumerate() {
            let highest = &mut highest[(2 * group as usize + end) * count..][..count];
            if score > highest[0]
                && let Err(place) = highest.binary_search(&score)
            {
                highest.copy_within(1..place, 0);
                highest[place - 1] = score;
            }
        }
    }
    let (mut cells, mut marks) = (Vec::new(), Vec::new());
    for (cell, (&group, &code)) in group_of.iter().zip(&codes).enumerate() {
        let [low, high] = scores_of(code);
        let [low_limit, high_limit] = [0, 1].map(|end| highest[(2 * group as usize + end) * count]);
        if low >= low_limit || high >= high_limit {
            cells.push(cell as u32);
            let may_have_skipped = !low_limit < high_limit.saturating_sub(1);
            marks.push(u8::from(may_have_skipped && (low == low_limit || high == high_limit)));
        }
    }
    Some((CellPicks::Listed(cells), marks))
}

/// So many cells at both ends of each stretch.
fn ends_of_stretches(mut found: FoundCells, count: usize) -> (CellPicks, Vec<u8>) {
    let (mut cells, mut marks) = (Vec::new(), Vec::new());
    let picks = match found.stretches_over(2 * count) {
        None => found.into_picks(),
        Some(stretches) => {
            for &Range { start, end } in stretches {
                let low_end = end.min(start + count);
                let high_start = low_end.max(end.saturating_sub(count));
                cells.extend(start as u32..low_end as u32);
                if low_end < high_start {
                    marks.resize(cells.len() - 1, 0);
                    marks.extend([1, 1]);
                }
                cells.extend(high_start as u32..end as u32);
            }
            CellPicks::Listed(cells)
        }
    };
    marks.resize(picks.len(), 0);
    (picks, marks)
}

/// From the sum of what was picked, the cells at the ends of each group, and its null. `None` if one of them is marked.
pub(crate) async fn unmarked_ends(sum: &CellRun) -> Result<Option<CellRun>> {
    let mut ends = Vec::new();
    for (at, block) in sum.blocks.iter().enumerate() {
        let goes_on = |at: usize| {
            sum.blocks.get(at).zip(at.checked_sub(1)).is_some_and(|(next, at)| continues(&sum.blocks[at], next))
        };
        let (last, others) = block.keys.split_last().expect("the request has a key");
        // Whether each cell has a value, and is in the group of the one before it.
        let mut follows = vec![true; block.cells + 1];
        for codes in others.iter().map(|key| key.wide_codes()) {
            follows[1..].iter_mut().zip(codes.windows(2)).for_each(|(follows, pair)| *follows &= pair[0] == pair[1]);
        }
        follows.iter_mut().zip(last.wide_codes()).for_each(|(follows, code)| *follows &= code != last.domain.len());
        follows[0] = goes_on(at);
        follows[block.cells] = goes_on(at + 1);

        let kept = follows.windows(2).positions(|pair| pair != [true, true]).map(|cell| cell as u32).collect_vec();
        if !kept.is_empty() {
            let mut kept = block.picked(&CellPicks::Listed(kept), 0..block.keys.len(), 0..block.measures.len());
            if kept.measures.pop().is_some_and(|marks| marks.widened().iter().any(|&mark| mark != 0)) {
                return Ok(None);
            }
            ends.push(CellRun::adding_up(vec![kept], &ByteBudget::default())?);
        }
        if at > 0 {
            tokio::task::yield_now().await;
        }
    }
    Ok(Some(CellRun::end_to_end(&ends)))
}

fn continues(block: &CellBlock, next: &CellBlock) -> bool {
    let others = block.keys.len() - 1;
    next.keys[others].get(0) != KeyValue::Null
        && block.key_at(block.cells - 1).take(others).eq(next.key_at(0).take(others))
}
