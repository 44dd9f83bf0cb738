//! Brings cells to the present by the [plain difference](crate::difference), from an anchor or from nothing, however long that takes.
//!
//! No snapshot lasts for ever, so the work goes in **rounds**, each at a snapshot of its own. A round first corrects the parts that
//! have been counted. That frees the last round's snapshot, and it then counts more parts until its time is up:
//!
//! ```text
//! round 1    + file 1, + file 2
//! round 2    − file 1, which has retired, − the rows of file 2 that have died, + file 3, + file 4
//! ```
//!
//! So after each round the cells are exactly the live rows of the counted parts, at that round's snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use metrics::counter;
use silt_cells::RollupCells;
use silt_core::{Lsn, Result};
use silt_scan::leaf::ScanSpec;
use silt_scan::reader::ReadSnapshot;
use tokio::time::Instant;

use super::Upkeep;
use crate::difference::{PlainDifference, SumTarget, parts_at};

/// A wave should take about this fraction of a round. The first is sized for this many rows a second.
const WAVES_PER_ROUND: u32 = 16;
const GUESSED_ROWS_PER_SECOND: f64 = 1e6;
/// After a longer round, another catches up sooner than the feed, whose rows all pass through one node.
const SHORT_ROUND: Duration = Duration::from_secs(5);
/// After a snapshot has ended under a round, rounds take this fraction of its life.
const LIFE_DIVISOR: u32 = 3;

/// The cells at a snapshot that stays pinned, so that the plain difference can go on from there if the feed cannot.
pub(super) struct Anchor {
    pub snapshot: ReadSnapshot,
    pub cells: Arc<RollupCells>,
}

struct BuildRounds<'a> {
    upkeep: &'a Upkeep,
    round_time: Duration,
    cells: RollupCells,
    /// The parts whose live rows the cells have, and a snapshot that keeps those readable.
    counted: Option<(ScanSpec, ReadSnapshot)>,
    /// When the oldest snapshot was taken that a round still needs.
    oldest: Option<(Lsn, Instant)>,
    /// How many parts the last round left uncounted.
    parts_left: usize,
    /// Whether most of the table has had to be counted. Queries can then scan about as well as wait.
    is_build: bool,
    /// Only a build is given up for its size. Other cells can serve until their shards are built.
    may_divide: bool,
    /// For a correction, and for new parts, whose rows cost far more.
    wave_rows: [u64; 2],
}

impl Upkeep {
    pub(super) async fn bridge(&self, from: Option<Anchor>) -> Result<Anchor> {
        let round_time = *self.round_time.lock();
        let mut rounds = BuildRounds {
            upkeep: self,
            round_time,
            cells: self.recipe.no_cells(),
            counted: None,
            oldest: None,
            parts_left: usize::MAX,
            is_build: false,
            may_divide: from.is_none(),
            wave_rows: [((round_time / WAVES_PER_ROUND).as_secs_f64() * GUESSED_ROWS_PER_SECOND) as u64; 2],
        };
        let outcome = rounds.run(from).boxed().await;
        let horizon = self.context.reader.latest_catalog().horizon;
        *self.round_time.lock() = match (&outcome, rounds.oldest) {
            (Ok(_), _) => self.context.max_round_time,
            (Err(_), Some((lsn, taken))) if lsn < horizon => round_time.min(taken.elapsed()) / LIFE_DIVISOR,
            (Err(_), _) => round_time,
        };
        outcome
    }
}

impl BuildRounds<'_> {
    async fn run(&mut self, from: Option<Anchor>) -> Result<Anchor> {
        if let Some(Anchor { snapshot, cells }) = from {
            self.cells = Arc::unwrap_or_clone(cells);
            self.counted = Some((self.parts_at(&snapshot).await?, snapshot));
        }
        let mut last_whole_round = Duration::MAX;
        loop {
            let began = Instant::now();
            let snapshot = self.round().await?;
            if self.parts_left > 0 {
                continue;
            }
            let took = began.elapsed();
            if took < SHORT_ROUND || took > last_whole_round / 2 || !self.upkeep.has_large_table() {
                return Ok(Anchor { snapshot, cells: Arc::new(self.cells.clone()) });
            }
            (last_whole_round, self.parts_left) = (took, usize::MAX);
            (self.is_build, self.may_divide) = (false, false);
        }
    }

    async fn parts_at(&self, snapshot: &ReadSnapshot) -> Result<ScanSpec> {
        let Upkeep { context, recipe, .. } = self.upkeep;
        parts_at(&context.reader, snapshot, &recipe.definition).await.map(Arc::unwrap_or_clone)
    }

    async fn round(&mut self) -> Result<ReadSnapshot> {
        counter!("silt_rollup_rounds_total").increment(1);
        let began = Instant::now();
        let (snapshot, _) = self.upkeep.snapshot().await?;
        self.oldest.get_or_insert((snapshot.lsn(), began));
        let parts = self.parts_at(&snapshot).await?;

        let mut counted = BTreeSet::new();
        match self.counted.take() {
            Some((before, _pinned)) if PlainDifference::between(&before, &parts).beats_a_build_of(&parts) => {
                counted.extend(before.slices.iter().map(|slice| slice.part.id));
                let kept = parts.slices.iter().filter(|slice| counted.contains(&slice.part.id));
                let mut correction = PlainDifference::between(&before, &parts.of(kept.cloned().collect()));
                while correction.parts() > 0 {
                    self.sum_wave(&mut correction, 1).await?;
                }
            }
            _ => self.cells = self.upkeep.recipe.no_cells(),
        }
        self.oldest = Some((snapshot.lsn(), began));

        let lacking = parts.of(parts.slices.iter().filter(|it| !counted.contains(&it.part.id)).cloned().collect());
        self.is_build |= 2 * lacking.live_rows() > parts.live_rows();
        let mut lacking = PlainDifference::from_nothing(&lacking);
        // Each round leaves fewer parts than the last, however quickly new ones come.
        let most_left = self.parts_left.min(lacking.parts()).saturating_sub(1);
        while lacking.parts() > most_left || (lacking.parts() > 0 && began.elapsed() < self.round_time) {
            let least_parts = lacking.parts().saturating_sub(most_left).max(1);
            self.sum_wave(&mut lacking, least_parts).await?;
        }
        self.parts_left = lacking.parts();
        self.counted = Some((lacking.rest_of(&parts), snapshot.clone()));
        Ok(snapshot)
    }

    /// Takes some parts from a difference, and adds them to the cells. Each wave goes to the nodes that own its blocks by then.
    async fn sum_wave(&mut self, difference: &mut PlainDifference, least_parts: usize) -> Result<()> {
        let Upkeep { context, key, recipe, .. } = self.upkeep;
        let began = Instant::now();
        let wave_rows = &mut self.wave_rows[usize::from(difference.is_from_nothing())];
        let wave = difference.take_wave(context, *wave_rows, least_parts);
        let (upkeep, may_divide) = (self.upkeep, self.may_divide);
        let check = move |cells: &RollupCells| if may_divide { upkeep.check_size_of_build(cells) } else { Ok(()) };
        let target = SumTarget { context, rollup: *key, recipe, gives_way: self.is_build };
        wave.add_to(&mut self.cells, target, &check).boxed().await?;
        if began.elapsed() < self.round_time / WAVES_PER_ROUND / 2 {
            *wave_rows = wave_rows.saturating_mul(2).max(1);
        } else if began.elapsed() > self.round_time / WAVES_PER_ROUND * 2 {
            *wave_rows /= 2;
        }
        Ok(())
    }
}
