//! `ORDER BY … LIMIT`: rows that cannot be among the first are dropped before any column is widened.
//!
//! It remembers the best values that the first sort key has had, as many as the limit. A row that is worse than them
//! all is out, whatever its other keys, and so that bar is a filter on the next block's codes. The few rows that pass,
//! ties and nulls among them, go to the ordinary sort.

use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::sorts::sort::SortExec;
use silt_core::Class;
use silt_part::vector::Values;

use super::chain::{Chain, Sifted};
use super::formula::{Frame, Input, retain};
use super::sieve::keep_within;
use super::term::Term;

/// Past this, choosing the best anew for each block costs more than it saves.
const MOST_ROWS: usize = 4096;

#[derive(Clone)]
pub struct Best {
    key: Input,
    descends: bool,
    limit: usize,
    /// The highest so far, at most `limit` of them. A score rises as its value gets better.
    scores: Vec<i64>,
    /// The lowest of them, once there are `limit`.
    bar: i64,
}

impl Best {
    pub fn read(sort: &SortExec, chain: &Chain) -> Option<Self> {
        let (first, limit) = (sort.expr().first(), sort.fetch().filter(|limit| (1..=MOST_ROWS).contains(limit))?);
        let key = chain.resolve(&first.expr).filter(|key| key.is::<Column>())?;
        let key = chain.formula(&[key])?.inputs[0];
        let is_fit = key.table == 0 && matches!(key.ty.class(), Class::Int | Class::Decimal);
        is_fit.then(|| Self { key, descends: first.options.descending, limit, scores: Vec::new(), bar: i64::MIN })
    }

    /// It is its own inverse.
    fn score(&self, value: i64) -> i64 {
        if self.descends { value } else { !value }
    }

    /// The block's rows that are still in the running.
    pub fn narrow(&mut self, mut block: Sifted) -> Result<Option<Frame>> {
        let keys = block.vectors[self.key.vector].clone();
        if !matches!(keys.values(), Values::Ints { .. }) {
            return block.next_frame(usize::MAX, &mut Vec::new());
        } else if keys.nulls().is_none() {
            let ends = [self.bar, i64::MAX].map(|score| i128::from(self.score(score)));
            keep_within(&keys, &(ends[0].min(ends[1])..=ends[0].max(ends[1])), &mut block.mask);
        }
        let Some(frame) = block.next_frame(usize::MAX, &mut Vec::new())? else { return Ok(None) };
        let scores = Vec::from_iter(Term::Column(self.key).values(&frame).into_iter().map(|value| self.score(value)));
        let is_null = |place: usize| keys.is_null(frame.rows[0][place] as usize);
        self.scores.extend((0..).zip(&scores).filter(|&(place, _)| !is_null(place)).map(|(_, score)| score));
        if self.scores.len() >= self.limit {
            self.bar = *self.scores.select_nth_unstable_by(self.limit - 1, |a, b| b.cmp(a)).1;
            self.scores.truncate(self.limit);
        }
        let picks = retain((0..frame.len() as u32).collect(), |place| scores[place] >= self.bar || is_null(place));
        Ok((!picks.is_empty()).then(|| frame.pick(&picks)))
    }
}
