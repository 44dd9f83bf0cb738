//! Plans that are made once for all the queries of one shape.
//!
//! Planning a dashboard's tile costs more than running it, and no two tiles have the same text:
//!
//! ```text
//! SELECT sum(cents) FROM orders WHERE at >= TIMESTAMP '2027-01-04 09:30:00.5' AND game IN (3, 7)
//! SELECT sum(cents) FROM orders WHERE at >= $1                                AND game IN ($2, $3)
//! ```
//!
//! A literal can change a query's types, what folds away and which rules apply. So no plan that has seen a value is
//! ever used for another. The second time that a [`shape`] comes, it is planned with placeholders, of which the
//! optimisers can assume nothing. That [`logical`] plan, and the [`physical`] ones made from it, are right for any
//! values. Each query puts in its own, and its own snapshot's tables, and then prunes and routes by them as usual.
//!
//! Whatever does not fit is planned the ordinary way, which also reports every error. `SET plan_cache_mode` to
//! `force_custom_plan` gives the plans that these are tested against.

mod logical;
mod physical;
mod shape;

use std::hash::BuildHasher;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use tokio::time::Instant;

pub(crate) use self::logical::{Bound, GenericPlan};
use self::shape::Key;
pub(crate) use self::shape::Shape;

const MOST_PLANS: usize = 512;
const MOST_SHAPES_SEEN: usize = 4096;
/// A shape that could not be planned may fit once its tables have changed.
const UNFIT_FOR: Duration = Duration::from_secs(60);

/// The setting `plan_cache_mode`, with PostgreSQL's values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PlanCacheMode {
    #[default]
    Auto,
    /// Even the first query of a shape gets a generic plan, if it can have one.
    ForceGeneric,
    ForceCustom,
}

impl FromStr for PlanCacheMode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.to_ascii_lowercase().as_str() {
            "auto" => Ok(Self::Auto),
            "force_generic_plan" => Ok(Self::ForceGeneric),
            "force_custom_plan" => Ok(Self::ForceCustom),
            _ => Err(Error::invalid(
                SqlState::INVALID_PARAMETER,
                "plan_cache_mode must be auto, force_generic_plan or force_custom_plan",
            )),
        }
    }
}

/// A node's generic plans. They hold no snapshot and no rows.
pub(crate) struct GenericPlans {
    plans: Cache<Arc<Key>, Entry>,
    seen: Cache<u64, ()>,
    hasher: std::hash::RandomState,
}

#[derive(Clone)]
enum Entry {
    Made(Arc<GenericPlan>),
    UnfitSince(Instant),
}

/// What is known of a shape that is worth a generic plan.
pub(crate) enum Known {
    Made(Arc<GenericPlan>),
    NotYet,
}

impl GenericPlans {
    pub fn new() -> Self {
        Self { plans: Cache::new(MOST_PLANS), seen: Cache::new(MOST_SHAPES_SEEN), hasher: Default::default() }
    }

    pub fn find(&self, shape: &Shape, mode: PlanCacheMode) -> Option<Known> {
        match self.plans.get(&shape.key) {
            Some(Entry::Made(plan)) => return Some(Known::Made(plan)),
            Some(Entry::UnfitSince(since)) if since.elapsed() < UNFIT_FOR => return None,
            _ => {}
        }
        let hash = self.hasher.hash_one(&shape.key);
        let is_wanted = mode == PlanCacheMode::ForceGeneric || self.seen.get(&hash).is_some();
        self.seen.insert(hash, ());
        is_wanted.then_some(Known::NotYet)
    }

    /// `None` says that the shape cannot have one.
    pub fn keep(&self, shape: &Shape, plan: Option<Arc<GenericPlan>>) {
        self.plans.insert(shape.key.clone(), plan.map_or_else(|| Entry::UnfitSince(Instant::now()), Entry::Made));
    }
}
