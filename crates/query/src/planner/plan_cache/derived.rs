//! The plans that take the place of a generic plan when rollups answer it: one for each kind of edge, and one for the rest.
//!
//! They are generic plans too, so their operators are cached. None of them depends on which rollups there are.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use silt_exec::small_plan::SmallPlan;
use silt_matching::Matches;

/// A query with many aggregates could have a plan for each set of them.
const MAX_PLANS: usize = 16;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DerivedKind {
    /// An aggregate's place, and the [kind](silt_matching::Edge::kind) of its edge.
    Edge(usize, (usize, usize)),
    /// The places of the aggregates that have subtotals.
    Totals(Vec<usize>),
}

pub(crate) struct DerivedPlans<Plan> {
    pub matches: OnceLock<Matches>,
    /// The plan itself, if it reads only subtotals and is simple enough.
    pub small: OnceLock<Option<Arc<SmallPlan>>>,
    plans: Mutex<BTreeMap<DerivedKind, Arc<Plan>>>,
}

impl<Plan> DerivedPlans<Plan> {
    pub fn new() -> Self {
        Self { matches: OnceLock::new(), small: OnceLock::new(), plans: Mutex::default() }
    }

    pub fn get_or_make(
        &self,
        kind: DerivedKind,
        make: impl FnOnce() -> Option<Plan>,
        on_kept: impl FnOnce(&Plan),
    ) -> Option<Arc<Plan>> {
        if let Some(known) = self.plans.lock().get(&kind) {
            return Some(Arc::clone(known));
        }
        let made = Arc::new(make()?);
        let mut plans = self.plans.lock();
        if plans.len() < MAX_PLANS && plans.insert(kind, Arc::clone(&made)).is_none() {
            on_kept(&made);
        }
        Some(made)
    }
}
