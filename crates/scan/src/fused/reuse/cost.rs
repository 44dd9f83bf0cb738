//! Whether to scan a part, or to correct or make a summary of it. It is pure, and no answer depends on it.
//!
//! Nobody knows whether a query will come again, so this is renting against buying. Each time that a definition is asked of
//! a part, it is credited with what a summary would have saved. One is made when the credit covers what making it costs
//! over a scan. So a summary that is never used again has cost at most as much again as the scans before it, and a part
//! whose rows die too fast to be worth correcting earns nothing.
//!
//! What a scan costs depends on its filters and expressions and on the machine, so it is timed. The rest are constants,
//! fitted on a slow VM, so that they err towards scanning.

use std::time::Instant;

use silt_part::BLOCK_ROWS;

/// Reading a layer, and each of its groups. Those of a cube are mostly only filtered out.
const READ_NS: f64 = 6_000.0;
const READ_GROUP_NS: f64 = 15.0;
const FILTER_GROUP_NS: f64 = 4.0;
/// Making a layer, and each group that has to be keyed for it.
const WRITE_NS: f64 = 30_000.0;
const WRITE_GROUP_NS: f64 = 100.0;
/// Visiting a block for a few of its rows, and each column of each of those, which is a miss in the processor's cache.
const VISIT_NS: f64 = 10_000.0;
const VALUE_NS: f64 = 12.0;
/// Reading up to this many rows again for each query costs less than renewing their summary each time.
pub const MAX_STALE_ROWS: usize = 256;
/// Until one has been made. It is on the high side, since cubes are often far dearer than the scans that they replace.
const CUBE_ROW_NS: f64 = 4.0;
/// A rate forgets over about this many rows.
const REMEMBERED_ROWS: f64 = (1 << 24) as f64;

/// So much of something for each row, lately.
#[derive(Clone, Copy, Default)]
pub struct RowRate {
    amount: f64,
    rows: f64,
}

impl RowRate {
    /// A few rows are mostly fixed costs, and are ignored.
    pub fn observe(&mut self, amount: f64, rows: u64) {
        if rows >= u64::from(BLOCK_ROWS / 8) {
            let kept = REMEMBERED_ROWS / (REMEMBERED_ROWS + rows as f64);
            *self = Self { amount: self.amount * kept + amount, rows: self.rows * kept + rows as f64 };
        }
    }

    pub fn get(self) -> Option<f64> {
        (self.rows > 0.0).then(|| self.amount / self.rows)
    }
}

/// What a node has seen of one definition, over all parts.
#[derive(Clone, Copy, Default)]
pub struct Rates {
    /// Of the queries that it could have served.
    pub scan_ns: RowRate,
    pub aggregate_ns: RowRate,
    pub groups: RowRate,
}

/// The time for a row in each of some blocks. Their median is not misled by a thread that lost its core.
#[derive(Default)]
pub struct BlockTimings {
    row_ns: Vec<f64>,
    rows: u64,
}

impl BlockTimings {
    pub fn push(&mut self, start: Instant, rows: u32) {
        self.row_ns.push(start.elapsed().as_nanos() as f64 / f64::from(rows));
        self.rows += u64::from(rows);
    }

    pub fn update(&mut self, rate: &mut RowRate) {
        self.row_ns.sort_by(f64::total_cmp);
        if let Some(median) = self.row_ns.get(self.row_ns.len().saturating_sub(1) / 2) {
            rate.observe(median * self.rows as f64, self.rows);
        }
    }
}

/// The costs of one definition's summary of one part.
pub struct Prices {
    rows: f64,
    groups: f64,
    aggregate_row_ns: f64,
    columns: f64,
    extremes: f64,
    is_cube: bool,
}

impl Prices {
    /// `like_scan` is the time that a scan takes for a row, if the definition keeps all the filters that the scan runs.
    pub fn new(rates: Rates, like_scan: Option<f64>, rows: u64, columns: usize, extremes: usize) -> Self {
        Self {
            rows: rows as f64,
            groups: rates.groups.get().unwrap_or(0.0) * rows as f64,
            aggregate_row_ns: rates.aggregate_ns.get().or(like_scan).unwrap_or(CUBE_ROW_NS),
            columns: columns as f64,
            extremes: extremes as f64,
            is_cube: like_scan.is_none(),
        }
    }

    pub fn knowing_groups(self, groups: usize) -> Self {
        Self { groups: groups as f64, ..self }
    }

    /// To make it and read it.
    pub fn afresh_ns(&self) -> f64 {
        self.read_ns() + WRITE_NS + self.groups * WRITE_GROUP_NS + self.rows * self.aggregate_row_ns
    }

    /// To correct it by so many rows of each block, and read it.
    pub fn corrected_ns(&self, changes: impl Iterator<Item = f64> + Clone) -> f64 {
        let changed: f64 = changes.clone().sum();
        if changed == 0.0 {
            return self.read_ns();
        }
        let whole_block_ns = f64::from(BLOCK_ROWS) * self.aggregate_row_ns;
        let visit = |rows: f64| rows.min(1.0) * VISIT_NS + (rows * self.columns * VALUE_NS).min(whole_block_ns);
        // Each correction is one more layer to read, until that has cost as much as flattening them.
        let keyed = changed.min(self.groups);
        let flatten_ns = flatten_ns(self.groups);
        let layers_ns = if self.extremes > 0.0 { flatten_ns } else { (2.0 * self.layer_ns(keyed) * flatten_ns).sqrt() };
        let loses_an_extreme = (changed * self.groups.max(1.0) * self.extremes / self.rows).min(1.0);
        let rows_per_renewal = if self.extremes > 0.0 { 1.0 } else { MAX_STALE_ROWS as f64 };
        self.read_ns()
            + (changed / rows_per_renewal).min(1.0) * (WRITE_NS + layers_ns)
            + changes.map(visit).sum::<f64>()
            + keyed * WRITE_GROUP_NS
            + loses_an_extreme * self.afresh_ns()
    }

    fn read_ns(&self) -> f64 {
        if self.groups > (self.rows / 2.0).min(f64::from(BLOCK_ROWS)) {
            return f64::INFINITY;
        }
        self.layer_ns(self.groups)
    }

    fn layer_ns(&self, groups: f64) -> f64 {
        READ_NS + groups * if self.is_cube { FILTER_GROUP_NS } else { READ_GROUP_NS }
    }
}

fn flatten_ns(groups: f64) -> f64 {
    WRITE_NS + groups * WRITE_GROUP_NS
}

/// Takes the groups in each of a summary's layers. Every correction has been read once for each that came after it.
pub fn is_worth_flattening(layers: &[usize]) -> bool {
    let corrections = layers.iter().skip(1).rev().zip(1..);
    let wasted_ns = corrections.map(|(&groups, reads)| f64::from(reads) * (READ_NS + groups as f64 * FILTER_GROUP_NS));
    wasted_ns.sum::<f64>() > flatten_ns(layers.iter().sum::<usize>() as f64)
}

/// One definition's way of answering for one part.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    /// With the summary that there is, or a new one.
    pub now_ns: f64,
    /// Had the last query of this definition left a summary.
    pub kept_up_ns: f64,
    pub credit_ns: f64,
}

/// Credits the offers, and returns the one to take, if a scan is not better. What it costs over the cheapest way comes
/// out of `spare_ns`, which stops one query from paying for the summaries of all its parts at once.
pub fn choose(scan_ns: f64, offers: &mut [Offer], spare_ns: &mut f64) -> Option<usize> {
    let cheapest_ns = offers.iter().map(|offer| offer.now_ns).fold(scan_ns, f64::min);
    for offer in &mut *offers {
        offer.credit_ns = (offer.credit_ns + cheapest_ns - offer.kept_up_ns).max(0.0);
    }
    let may_spend = |offer: &Offer| if *spare_ns > 0.0 { offer.credit_ns } else { 0.0 };
    let affordable = offers.iter_mut().enumerate().filter(|(_, offer)| offer.now_ns - cheapest_ns <= may_spend(offer));
    let (index, offer) = affordable.min_by(|(_, a), (_, b)| a.kept_up_ns.total_cmp(&b.kept_up_ns))?;
    *spare_ns -= offer.now_ns - cheapest_ns;
    offer.credit_ns = 0.0;
    Some(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks 1,000 times of a part whose scan costs 100, and returns when a summary was first made.
    fn first_made(afresh_ns: f64, kept_up_ns: f64, mut spare_ns: f64) -> Option<usize> {
        let mut offers = [Offer { now_ns: afresh_ns, kept_up_ns, credit_ns: 0.0 }];
        (1..=1000).find(|_| choose(100.0, &mut offers, &mut spare_ns).is_some())
    }

    #[test]
    fn a_summary_is_made_once_it_would_have_paid_for_itself() {
        assert_eq!(first_made(110.0, 10.0, 1.0), Some(1));
        assert_eq!(first_made(1000.0, 10.0, 1.0), Some(10));
        assert_eq!(first_made(1000.0, 10.0, 0.0), None, "the query had spent enough on other parts");
        assert_eq!(first_made(110.0, 101.0, 1.0), None, "its rows die too fast");
        assert_eq!(first_made(f64::INFINITY, f64::INFINITY, 1.0), None, "it has too many groups");
    }

    #[test]
    fn an_exact_summary_earns_only_what_it_saves_over_the_cube() {
        let cube = Offer { now_ns: 20.0, kept_up_ns: 20.0, credit_ns: 0.0 };
        let mut offers = [Offer { now_ns: 120.0, kept_up_ns: 10.0, credit_ns: 0.0 }, cube];
        assert_eq!((1..).find(|_| choose(100.0, &mut offers, &mut 1.0) == Some(0)), Some(10));
    }
}
