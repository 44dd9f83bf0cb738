//! The arrangements that a node keeps, and the choice of which to make.
//!
//! A piece of an arrangement is found by the addresses of the vectors that it was made from. It holds those weakly, so no address is
//! used again while the piece exists, and the piece goes soon after they leave the cache. Nothing else is ever invalidated.
//!
//! A piece is made only once it has been missed a few times, and a query makes only so many for the blocks that it reads. If they do
//! not all fit, the arrangements that are visited most often have the memory. One that has memory counts double, so a scan that is
//! larger than the cache does not keep replacing its own.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hashbrown::HashMap;
use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use silt_host::{ByteBudget, Reservation, memory};
use silt_part::Vector;
use silt_part::vector::{Codes, StepOffsets, Subset};
use tokio::time::Instant;

use super::members::BloomFilter;
use super::order::RowOrder;

/// How often each kind of piece must be missed, and what it takes from an [`Allowance`].
const ORDER: PieceKind = PieceKind { misses: 3, price: 12 };
const MEMBERS: PieceKind = PieceKind { misses: 3, price: 6 };
const COLUMN: PieceKind = PieceKind { misses: 2, price: 2 };
/// Finding this many steps costs about as much as arranging their column.
const MAX_STEPS: u64 = 256;
/// The cache follows one arrangement for this much of its memory, which is half the order of a block.
const BYTES_PER_ARRANGEMENT: u64 = 64 << 10;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Visits are counted over a period of at least the first, and about half of them are forgotten when it passes the second.
const MIN_PERIOD: Duration = Duration::from_secs(2);
const MAX_PERIOD: Duration = Duration::from_secs(60);
/// An arrangement that has fewer visits a second than this is dropped.
const MIN_RATE: f64 = 1.0 / 3600.0;

struct PieceKind {
    misses: u32,
    price: i64,
}

/// How much one query may still make on one node. It earns one for each block, which is about a fifth of what scanning one costs.
pub struct Allowance(Option<AtomicI64>);

impl Allowance {
    /// One that is unbounded makes every piece when it is first missed. It is for testing with tiny tables.
    pub fn new(is_unbounded: bool) -> Self {
        Self((!is_unbounded).then(|| AtomicI64::new(ORDER.price + 2 * COLUMN.price)))
    }

    pub fn is_unbounded(&self) -> bool {
        self.0.is_none()
    }

    pub fn earn(&self) {
        self.add(1);
    }

    fn add(&self, amount: i64) {
        if let Some(left) = &self.0 {
            left.fetch_add(amount, Relaxed);
        }
    }

    /// Nothing is made while the allowance is in debt. So orders, which cost more, are not crowded out by columns.
    fn allows(&self, kind: &PieceKind, misses: u32) -> bool {
        self.0.as_ref().is_none_or(|left| misses >= kind.misses && left.load(Relaxed) > 0)
    }
}

/// One for each query node, which sessions have among their extensions. Any arrangement may be dropped at any time.
pub struct ArrangementCache {
    /// By the address of the key's vector.
    arrangements: RwLock<HashMap<usize, Arc<Arrangement>>>,
    budget: ByteBudget,
    /// Whether `engine.arrangement_bytes` is set. Otherwise only members are kept.
    pub(super) makes_orders: bool,
    last_sweep: Mutex<Sweep>,
}

struct Sweep {
    at: Instant,
    /// Only arrangements that rank at least this high had room.
    least_rank: f64,
}

pub struct Arrangement {
    key: Weak<Vector>,
    state: Mutex<ArrangementState>,
}

struct ArrangementState {
    visits: f64,
    counted_since: Instant,
    order: KeptPiece<RowOrder>,
    columns: Vec<ArrangedColumn>,
    /// A key that has too many values for an order has only this.
    members: KeptPiece<BloomFilter>,
    /// The size of the last piece that found no room, since the last sweep.
    refused_bytes: u64,
}

struct ArrangedColumn {
    source: Weak<Vector>,
    arranged: KeptPiece<Vector>,
    /// The last step that was asked for, if any, and the column's steps, if it has such.
    steps: Option<(i64, Option<Arc<StepOffsets>>)>,
}

enum KeptPiece<T> {
    Missed(u32),
    Made(Arc<T>, Reservation),
}

impl<T> KeptPiece<T> {
    fn size_bytes(&self) -> u64 {
        if let Self::Made(_, memory) = self { memory.bytes() } else { 0 }
    }
}

impl ArrangementCache {
    pub fn new(size_bytes: u64, makes_orders: bool) -> Self {
        let last_sweep = Mutex::new(Sweep { at: Instant::now(), least_rank: 0.0 });
        Self { arrangements: RwLock::default(), budget: ByteBudget::new(size_bytes), makes_orders, last_sweep }
    }

    pub(super) fn has_memory(&self) -> bool {
        self.most_arrangements() > 0
    }

    fn most_arrangements(&self) -> usize {
        (self.budget.limit_bytes() / BYTES_PER_ARRANGEMENT) as usize
    }

    /// Counts a visit to the arrangement by this key, of which nothing may have been made yet.
    pub(super) fn visit(&self, key: &Arc<Vector>) -> Option<Arc<Arrangement>> {
        let address = Arc::as_ptr(key).addr();
        let known = self.arrangements.read().get(&address).cloned();
        let arrangement = known.or_else(|| {
            let mut all = self.arrangements.write();
            let has_room = all.len() < self.most_arrangements();
            has_room.then(|| all.entry(address).or_insert_with(|| Arrangement::new(key)).clone())
        })?;
        arrangement.state.lock().visits += 1.0;
        Some(arrangement)
    }

    pub(super) fn order(&self, of: &Arrangement, key: &Vector, allowance: &Allowance) -> Option<Arc<RowOrder>> {
        let size_bytes = RowOrder::size_bytes(key.len());
        self.piece(of, |state| &mut state.order, (&ORDER, size_bytes), allowance, || Some(RowOrder::new(key)))
    }

    pub(super) fn members(&self, of: &Arrangement, key: &Codes, allowance: &Allowance) -> Option<Arc<BloomFilter>> {
        let size_bytes = BloomFilter::size_bytes(key.len());
        self.piece(of, |state| &mut state.members, (&MEMBERS, size_bytes), allowance, || Some(BloomFilter::new(key)))
    }

    /// All the rows of another vector of the same block, in the arrangement's order.
    pub(super) fn column(
        &self,
        of: &Arrangement,
        order: &RowOrder,
        vector: &Arc<Vector>,
        allowance: &Allowance,
    ) -> Option<Arc<Vector>> {
        let arrange = || vector.subset(Subset::Rows(&order.rows));
        self.piece(
            of,
            |state| &mut state.column(vector).arranged,
            (&COLUMN, vector.subset_bytes()?),
            allowance,
            arrange,
        )
    }

    /// Finds a piece, or makes it if that is due. No query waits while another makes one.
    fn piece<T>(
        &self,
        of: &Arrangement,
        find: impl Fn(&mut ArrangementState) -> &mut KeptPiece<T>,
        (kind, size_bytes): (&PieceKind, usize),
        allowance: &Allowance,
        make: impl FnOnce() -> Option<T>,
    ) -> Option<Arc<T>> {
        let mut state = of.state.lock();
        let misses = match find(&mut state) {
            KeptPiece::Made(made, _) => return Some(made.clone()),
            KeptPiece::Missed(misses) => misses,
        };
        *misses = misses.saturating_add(1);
        if !allowance.allows(kind, *misses) || memory::is_full() {
            return None;
        }
        let memory = self.budget.reserve(0);
        if state.rank(Instant::now()) < self.last_sweep.lock().least_rank || !memory.try_grow(size_bytes as u64) {
            state.refused_bytes = size_bytes as u64;
            return None;
        }
        *find(&mut state) = KeptPiece::Missed(0);
        drop(state);
        allowance.add(-kind.price);
        let made = Arc::new(make()?);
        *find(&mut of.state.lock()) = KeptPiece::Made(made.clone(), memory);
        Some(made)
    }

    /// Drops what is no longer wanted, and what must make way for arrangements that rank higher.
    pub(super) fn sweep_if_due(&self) {
        let now = Instant::now();
        {
            let mut last = self.last_sweep.lock();
            if now.saturating_duration_since(last.at) < SWEEP_INTERVAL {
                return;
            }
            last.at = now;
        }
        let all = self.arrangements.read().values().cloned().collect_vec();
        let is_crowded = all.len() >= self.most_arrangements();
        let ranked = all.iter().map(|it| (it.state.lock().tidy(now), it)).sorted_by(|a, b| b.0.total_cmp(&a.0));
        let mut room_bytes = Some(if memory::is_full() { 0 } else { self.budget.limit_bytes() });
        let (mut least_rank, mut dropped) = (None, Vec::new());
        for (rank, arrangement) in ranked {
            let mut state = arrangement.state.lock();
            let (held_bytes, refused_bytes) = (state.size_bytes(), std::mem::take(&mut state.refused_bytes));
            if arrangement.key.strong_count() == 0 || rank < MIN_RATE || is_crowded && held_bytes + refused_bytes == 0 {
                dropped.push(arrangement.key.as_ptr().addr());
                continue;
            }
            // The first one that does not fit keeps what it has, if that does.
            let keeps_own = room_bytes.is_some_and(|room| held_bytes <= room);
            room_bytes = room_bytes.and_then(|room| room.checked_sub(held_bytes + refused_bytes));
            if room_bytes.is_none() {
                least_rank.get_or_insert(rank);
            }
            if !keeps_own {
                (state.order, state.columns, state.members) = (KeptPiece::Missed(0), Vec::new(), KeptPiece::Missed(0));
            }
        }
        self.last_sweep.lock().least_rank = least_rank.unwrap_or(0.0);
        // They are freed with `all`, when no query waits for the lock.
        let mut arrangements = self.arrangements.write();
        dropped.iter().for_each(|address| drop(arrangements.remove(address)));
        drop(arrangements);
        drop(all);
        metrics::gauge!("silt_scan_arrangement_bytes").set(self.budget.used_bytes() as f64);
    }
}

impl Arrangement {
    fn new(key: &Arc<Vector>) -> Arc<Self> {
        let state = ArrangementState {
            visits: 0.0,
            counted_since: Instant::now(),
            order: KeptPiece::Missed(0),
            columns: Vec::new(),
            members: KeptPiece::Missed(0),
            refused_bytes: 0,
        };
        Arc::new(Self { key: Arc::downgrade(key), state: Mutex::new(state) })
    }

    /// The steps of another vector of the same block, which then need not be arranged.
    pub(super) fn steps(&self, vector: &Arc<Vector>, step: i64) -> Option<Arc<StepOffsets>> {
        let known = self.state.lock().column(vector).steps.clone();
        if let Some((_, steps)) = known.filter(|known| known.0 == step) {
            return steps;
        }
        let steps = vector.steps(step, MAX_STEPS).map(Arc::new);
        self.state.lock().column(vector).steps = Some((step, steps.clone()));
        steps
    }
}

impl ArrangementState {
    fn column(&mut self, vector: &Arc<Vector>) -> &mut ArrangedColumn {
        let known = self.columns.iter().position(|column| column.source.as_ptr() == Arc::as_ptr(vector));
        let index = known.unwrap_or_else(|| {
            self.forget_evicted();
            let source = Arc::downgrade(vector);
            self.columns.push(ArrangedColumn { source, arranged: KeptPiece::Missed(0), steps: None });
            self.columns.len() - 1
        });
        &mut self.columns[index]
    }

    fn forget_evicted(&mut self) {
        self.columns.retain(|column| column.source.strong_count() > 0);
    }

    fn size_bytes(&self) -> u64 {
        let columns = self.columns.iter().map(|column| column.arranged.size_bytes());
        self.order.size_bytes() + self.members.size_bytes() + columns.sum::<u64>()
    }

    /// Its visits in a second, or twice as many if it has memory.
    fn rank(&self, now: Instant) -> f64 {
        let rate = self.visits / now.saturating_duration_since(self.counted_since).max(MIN_PERIOD).as_secs_f64();
        if self.size_bytes() > 0 { 2.0 * rate } else { rate }
    }

    /// Forgets old visits and evicted columns, and returns its rank.
    fn tidy(&mut self, now: Instant) -> f64 {
        self.forget_evicted();
        let period = now.saturating_duration_since(self.counted_since);
        if period > MAX_PERIOD {
            self.visits *= (MAX_PERIOD / 2).div_duration_f64(period);
            self.counted_since += period - MAX_PERIOD / 2;
        }
        self.rank(now)
    }
}

#[cfg(test)]
mod tests {
    use silt_core::{Class, Datum};
    use silt_part::BLOCK_ROWS;

    use super::*;

    const ORDER_BYTES: u64 = size_of::<RowOrder>() as u64 + 2 * BLOCK_ROWS as u64;

    fn keys(count: usize) -> Vec<Arc<Vector>> {
        Vec::from_iter((0..count).map(|_| Arc::new(Vector::constant(Class::Int, Datum::Int(1), BLOCK_ROWS as usize))))
    }

    /// Visits each key as one query would, and says which have their order.
    fn scan(cache: &ArrangementCache, keys: &[Arc<Vector>]) -> Vec<bool> {
        cache.sweep_if_due();
        let allowance = Allowance::new(false);
        let has_order = |key: &Arc<Vector>| {
            allowance.earn();
            cache.visit(key).and_then(|arrangement| cache.order(&arrangement, key, &allowance)).is_some()
        };
        keys.iter().map(has_order).collect()
    }

    fn count(found: Vec<bool>) -> usize {
        found.into_iter().filter(|&found| found).count()
    }

    #[tokio::test(start_paused = true)]
    async fn arrangements_are_made_a_few_at_a_time_and_go_with_their_vectors() {
        let (cache, keys) = (ArrangementCache::new(100 * ORDER_BYTES, true), keys(24));
        let made = Vec::from_iter((0..20).map(|_| count(scan(&cache, &keys))));
        assert_eq!((&made[..3], made[19]), (&[0, 0, 4][..], 24));
        assert_eq!(cache.budget.used_bytes(), 24 * ORDER_BYTES);
        drop(keys);
        tokio::time::sleep(SWEEP_INTERVAL).await;
        cache.sweep_if_due();
        assert_eq!((cache.budget.used_bytes(), cache.arrangements.read().len()), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_scan_that_does_not_fit_keeps_its_place_until_a_busier_one_comes() {
        let (cache, seldom, often) = (ArrangementCache::new(8 * ORDER_BYTES, true), keys(11), keys(4));
        let mut found = Vec::new();
        for _ in 0..20 {
            found.push(scan(&cache, &seldom));
            tokio::time::sleep(SWEEP_INTERVAL).await;
        }
        assert!(found[10..].iter().all_equal() && count(found.remove(19)) == 8);
        for _ in 0..20 {
            scan(&cache, &seldom);
            (0..5).for_each(|_| drop(scan(&cache, &often)));
            tokio::time::sleep(SWEEP_INTERVAL).await;
        }
        assert_eq!((count(scan(&cache, &often)), count(scan(&cache, &seldom))), (4, 4));
    }
}
