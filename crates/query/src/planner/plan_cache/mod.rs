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
//! Whatever does not fit is planned the ordinary way, which also reports every error. That plan has seen its values, so it
//! is kept only for the very same text, which a report that is refreshed sends again. `SET plan_cache_mode` to
//! `force_custom_plan` gives the plans that these are tested against.

mod derived;
mod kept_plans;
mod kept_types;
mod logical;
mod physical;
mod readers;
mod resolved;
mod shape;

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use quick_cache::UnitWeighter;
use silt_exec::settings::{PlanCacheMode, QuerySettings};
use silt_sql::types::Parameter;
use tokio::time::Instant;

pub(crate) use self::derived::DerivedKind;
use self::kept_plans::{FixedHasher, Kept, KeptPlans};
use self::kept_types::KeptTypes;
pub(crate) use self::logical::{BoundPlan, GenericPlan, table_of_scan, with_values};
pub(crate) use self::readers::{ReaderClass, ReaderClasses};
pub(crate) use self::shape::{QueryShape, QueryText};
use self::shape::{ShapeKey, ShapeTemplate};

const MOST_PLANS: usize = 512;
const MOST_PLANS_OF_TEXTS: usize = 256;
const MOST_TEMPLATES: usize = 128;
/// A token takes tens of times the bytes of its text.
const MOST_TEMPLATE_TEXT_BYTES: usize = 1 << 10;
const MOST_SHAPES_SEEN: usize = 4096;
/// A shape that could not have a generic plan is tried again after this long, because its tables may have changed.
const UNFIT_FOR: Duration = Duration::from_secs(60);

type RepeatableCache<K, V> = quick_cache::sync::Cache<K, V, UnitWeighter, FixedHasher>;

fn cache_of<K: Eq + Hash, V: Clone>(entries: usize) -> RepeatableCache<K, V> {
    RepeatableCache::with(entries, entries as u64, UnitWeighter, FixedHasher::new(), Default::default())
}

/// A node's generic plans. They hold no snapshot and no rows.
pub(crate) struct PlanCache {
    plans: KeptPlans<Arc<ShapeKey>, CachedPlan>,
    plans_of_texts: KeptPlans<QueryText, Arc<GenericPlan>>,
    pub types: KeptTypes,
    pub readers: ReaderClasses,
    seen: RepeatableCache<u64, ()>,
    /// Those of the texts that have parameters, which are likely to come again.
    templates: RepeatableCache<String, Arc<ShapeTemplate>>,
}

#[derive(Clone)]
enum CachedPlan {
    Made(Arc<GenericPlan>),
    UnfitSince(Instant),
}

impl Kept for CachedPlan {
    fn held_bytes(&self) -> u64 {
        if let Self::Made(plan) = self { plan.held_bytes() } else { 0 }
    }
}

/// What is known of a shape that is worth a generic plan.
pub(crate) enum CacheLookup {
    Made(Arc<GenericPlan>),
    NotYet,
}

impl PlanCache {
    pub fn new(bytes: u64) -> Self {
        Self {
            plans: KeptPlans::new(MOST_PLANS, bytes / 3 * 2),
            plans_of_texts: KeptPlans::new(MOST_PLANS_OF_TEXTS, bytes / 3 - bytes / 32),
            types: KeptTypes::new(bytes / 32),
            readers: ReaderClasses::default(),
            seen: cache_of(MOST_SHAPES_SEEN),
            templates: cache_of(MOST_TEMPLATES),
        }
    }

    pub fn shape_of(
        &self,
        sql: &str,
        parameters: &[Parameter],
        settings: &QuerySettings,
        reader: ReaderClass,
    ) -> Option<QueryShape> {
        if parameters.is_empty() || sql.len() > MOST_TEMPLATE_TEXT_BYTES {
            return ShapeTemplate::of(sql)?.with(parameters, settings, reader);
        }
        if let Some(template) = self.templates.get(sql) {
            return template.with(parameters, settings, reader);
        }
        let template = Arc::new(ShapeTemplate::of(sql)?);
        self.templates.insert(sql.to_owned(), template.clone());
        template.with(parameters, settings, reader)
    }

    /// Returns `None` if the query should be planned in the ordinary way: its shape is new, or cannot have a generic plan.
    pub fn find(&self, shape: &QueryShape, mode: PlanCacheMode) -> Option<CacheLookup> {
        match self.plans.get(&shape.key) {
            Some(CachedPlan::Made(plan)) => return Some(CacheLookup::Made(plan)),
            Some(CachedPlan::UnfitSince(since)) if since.elapsed() < UNFIT_FOR => return None,
            _ => {}
        }
        let hash = FixedHasher::new().hash_one(&shape.key);
        let is_wanted = mode == PlanCacheMode::ForceGeneric || self.seen.get(&hash).is_some();
        self.seen.insert(hash, ());
        is_wanted.then_some(CacheLookup::NotYet)
    }

    /// As [`Self::find`], but it does not count as having seen the shape.
    pub fn find_made(&self, shape: &QueryShape) -> Option<Arc<GenericPlan>> {
        let CachedPlan::Made(plan) = self.plans.get(&shape.key)? else { return None };
        Some(plan)
    }

    pub fn find_text(&self, text: &QueryText) -> Option<Arc<GenericPlan>> {
        self.plans_of_texts.get(text)
    }

    pub fn keep_text(&self, text: QueryText, plan: GenericPlan) {
        self.plans_of_texts.insert(text, Arc::new(plan));
    }

    /// Stores a shape's generic plan or, given `None`, the fact that it cannot have one.
    pub fn keep(&self, shape: &QueryShape, plan: Option<Arc<GenericPlan>>) {
        self.plans
            .insert(shape.key.clone(), plan.map_or_else(|| CachedPlan::UnfitSince(Instant::now()), CachedPlan::Made));
    }
}
