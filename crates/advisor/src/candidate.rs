//! Which demands one rollup would serve.
//!
//! It has the keys of one demand, its *leader*, and could answer every demand whose keys are among those. But each count or sum that it
//! takes in for them is computed for every row of the build, and for every change after it. So a demand must gain more than it adds.

use itertools::Itertools;
use silt_matching::WantedRollup;

use crate::demand::UnmetDemand;
use crate::upkeep_cost::UpkeepPrice;

/// No demand is taken in if that would make more counts and sums than this. Where nothing changes they are free to keep, but not to
/// build, and the catalog takes only about a hundred.
const MAX_MEASURES: usize = 32;

pub(crate) struct RollupCandidate<'a> {
    pub leader: &'a UnmetDemand,
    /// The demands that it serves, with the leader, and for how many seconds each has been counted.
    pub served: Vec<(&'a UnmetDemand, f64)>,
    pub price: UpkeepPrice,
    measures: usize,
}

impl<'a> RollupCandidate<'a> {
    /// `demands` are those that recur, and whose keys the leader has.
    pub fn new(leader: &'a UnmetDemand, demands: Vec<(&'a UnmetDemand, f64)>, price: UpkeepPrice) -> Self {
        let (mut wanted, mut served) = (WantedRollup::clone(&leader.wanted), Vec::new());
        for demand in demands.into_iter().sorted_by(|a, b| paid_rate(b).total_cmp(&paid_rate(a))) {
            let mut wider = wanted.clone();
            wider.absorb(&demand.0.wanted);
            let added_rate = price.rate_for(wider.measures()) - price.rate_for(wanted.measures());
            if wider.measures() <= wanted.measures().max(MAX_MEASURES) && paid_rate(&demand) >= added_rate {
                wanted = wider;
                served.push(demand);
            }
        }
        Self { leader, served, price, measures: wanted.measures() }
    }

    /// Whether its demands have cost this many rows in all, and cost more each second than its upkeep would.
    pub fn is_dear(&self, min_paid: u64) -> bool {
        paid_by(self.served.iter().map(|(demand, _)| *demand)) >= min_paid
            && self.served.iter().map(paid_rate).sum::<f64>() > self.price.rate_for(self.measures)
    }
}

pub(crate) fn paid_by<'a>(demands: impl IntoIterator<Item = &'a UnmetDemand>) -> u64 {
    demands.into_iter().fold(0, |paid, demand| paid.saturating_add(demand.paid))
}

fn paid_rate((demand, seconds): &(&UnmetDemand, f64)) -> f64 {
    demand.paid as f64 / seconds
}
