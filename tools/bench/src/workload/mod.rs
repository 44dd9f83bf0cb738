//! Lanternfall: every row, change and tile, as a function of the seed.
//!
//! The generator keeps no state. Transaction 9,000 of source 17 is made without making any other, so the driver
//! needs no memory, sources can run on different machines, and the checker can replay one source at a time.
//!
//! What makes that possible is to count time in orders. Order `n` is created at **moment** `n`, and the ids are
//! dealt into a repeating cycle of **slots**. A slot belongs to one source, and fixes how many moments after their
//! creation its orders are paid, shipped, delivered and closed:
//!
//! ```text
//! id      0  1  2  3 | 4  5  6  7 | 8 …      four slots here; 65,536 for 800 sources
//! source  A  B  A  A | A  B  A  A | A …
//!
//! Slot 1 is paid after 6 moments. So B's transaction for moments 8..12 pays the ids of slot 1 in 2..6: order 5.
//! ```

pub mod orders;
pub mod random;
pub mod small;
pub mod text;
pub mod tiles;
pub mod viewers;

use std::ops::Range;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use orders::{CHANGES_PER_ORDER, LIVE_SHARE, OrderChange, Purge};
pub(crate) use random::{Purpose, SplitMix};
use small::{Feed, SmallChange};

/// Microseconds of real time since the stream began.
pub type Micros = u64;
/// Microseconds of business time since 1970.
pub type BusinessTime = i64;
/// A source's transactions count up from 1; 0 is the preload.
pub type Sequence = u32;

pub const SECOND: Micros = 1_000_000;
/// Each source has a transaction due this often.
pub const TICK: Micros = 250_000;
pub const HOUR: BusinessTime = 3_600_000_000;
pub const DAY: BusinessTime = 24 * HOUR;
/// When order 0 was created: 2026-12-01.
const ORIGIN: BusinessTime = 20_788 * DAY;
const HOT_ORDERS: u64 = 1000;
/// The share of changes that go to `orders`.
const ORDERS_SHARE: f64 = 0.9;

/// Everything that the rows depend on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub seed: u64,
    /// About this many orders are alive when the stream begins.
    pub orders: u64,
    pub changes_per_second: f64,
    pub sources: u32,
    /// Tables other than `orders` and `progress`.
    pub tables: u32,
    /// The keys of `items`, and of `players`.
    pub items: u32,
    pub players: u32,
    /// Whether `ship_address` and `receipt`, which only a look-up reads, are left empty.
    pub narrow: bool,
    /// Business seconds in a real one.
    pub speed: f64,
    /// Whether a source sends a `DELETE … WHERE` or `UPDATE … WHERE` every second.
    pub purges: bool,
    /// Whether the key of `orders` is one more column, a random UUID, and not the rising `order_id`.
    pub random_keys: bool,
    /// How many tablets `orders` starts with, if that is not left to the database.
    pub tablets: Option<u32>,
}

/// A [`Shape`], laid out over slots, sources and tables.
pub struct Workload {
    pub shape: Shape,
    orders_per_second: f64,
    /// The business time between two moments.
    step: BusinessTime,
    /// The moment at which the stream begins.
    start: u64,
    /// A power of two of them.
    slots: Vec<Slot>,
    sources: Vec<Source>,
    tables: Vec<small::Table>,
}

struct Slot {
    source: u32,
    /// Its place among that source's slots.
    index: u32,
    /// Moments from an order's creation to each stage of its life.
    delays: [u64; orders::STAGES],
}

#[derive(Default)]
struct Source {
    /// Ascending.
    slots: Vec<u64>,
    /// When its first transaction is due. Sources do not tick together.
    phase: Micros,
    hot_orders: Vec<u64>,
    feeds: Vec<Feed>,
}

/// What one source commits at once, in this order.
pub struct Transaction {
    pub source: u32,
    pub sequence: Sequence,
    pub purge: Option<Purge>,
    pub orders: Vec<OrderChange>,
    /// Changes to one table are neighbours.
    pub small: Vec<SmallChange>,
    pub sent_twice: bool,
}

impl Transaction {
    /// The row of `progress` is bookkeeping, and is not counted.
    pub fn changes(&self) -> u32 {
        (self.orders.len() + self.small.len()) as u32
    }
}

impl Workload {
    pub fn new(shape: Shape) -> Workload {
        let mut random = SplitMix::new(shape.seed, Purpose::Layout, 0, 0);
        let orders_per_second = shape.changes_per_second * ORDERS_SHARE / CHANGES_PER_ORDER;
        let step = ((shape.speed * 1e6 / orders_per_second).round() as BusinessTime).max(1);
        let start = (shape.orders as f64 / LIVE_SHARE) as u64;

        let mut sources: Vec<Source> =
            (0..shape.sources).map(|_| Source { phase: 1 + random.below(TICK), ..Source::default() }).collect();
        let mut slots = Vec::new();
        for source in deal_slots(shape.sources, &mut random) {
            let owned = &mut sources[source as usize].slots;
            slots.push(Slot { source, index: owned.len() as u32, delays: orders::delays(&mut random, step) });
            owned.push(slots.len() as u64 - 1);
        }
        for _ in 0..HOT_ORDERS {
            let id = random.below(start.max(HOT_ORDERS));
            sources[slots[id as usize % slots.len()].source as usize].hot_orders.push(id);
        }
        let tables = small::tables(&shape);
        for (source, feed) in small::feeds(&tables, shape.sources) {
            sources[source as usize].feeds.push(feed);
        }
        Workload { shape, orders_per_second, step, start, slots, sources, tables }
    }

    pub fn transaction(&self, source: u32, sequence: Sequence) -> Transaction {
        let (mut orders, mut small) = (Vec::new(), Vec::new());
        self.order_changes(source, sequence, |change| orders.push(change));
        self.small_changes(source, sequence, |change| small.push(change));
        let sent_twice = self.random(Purpose::Resend, source.into(), sequence.into()).one_in(1000);
        Transaction { source, sequence, purge: self.purge(source, sequence), orders, small, sent_twice }
    }

    /// When a transaction is due. It carries what happened since the one before was.
    pub fn due(&self, source: u32, sequence: Sequence) -> Micros {
        match sequence {
            0 => 0,
            _ => self.sources[source as usize].phase + Micros::from(sequence - 1) * TICK,
        }
    }

    /// The last transaction of a source that is due by `at`.
    pub fn last_due(&self, source: u32, at: Micros) -> Sequence {
        ((at + TICK - self.sources[source as usize].phase) / TICK) as Sequence
    }

    /// The ids that were created before the stream began.
    pub fn preloaded_ids(&self) -> Range<u64> {
        0..self.start
    }

    /// The first id that has not been created by `at`.
    pub fn moment(&self, at: Micros) -> u64 {
        self.start + (at as f64 / 1e6 * self.orders_per_second) as u64
    }

    pub fn business_time(&self, at: Micros) -> BusinessTime {
        let moments = at as f64 / 1e6 * self.orders_per_second;
        self.moment_begins(self.start) + (moments * self.step as f64) as BusinessTime
    }

    fn moment_begins(&self, moment: u64) -> BusinessTime {
        ORIGIN + moment as BusinessTime * self.step
    }

    /// The moments that a transaction covers.
    fn moments(&self, source: u32, sequence: Sequence) -> Range<u64> {
        self.moment(self.due(source, sequence - 1))..self.moment(self.due(source, sequence))
    }

    /// How many of a steady flow of events fall into a transaction.
    fn events_due(&self, source: u32, sequence: Sequence, per_second: f64) -> u64 {
        // Without the head start, all the sources' slow flows would fire in the same tick.
        let head_start = self.sources[source as usize].phase as f64 / TICK as f64;
        let so_far = |sequence| (self.due(source, sequence) as f64 / 1e6 * per_second + head_start) as u64;
        so_far(sequence) - so_far(sequence - 1)
    }

    #[inline]
    fn random(&self, purpose: Purpose, a: u64, b: u64) -> SplitMix {
        SplitMix::new(self.shape.seed, purpose, a, b)
    }
}

/// The owner of each slot. Shares follow a power law in which the busiest source has ten times the median.
fn deal_slots(sources: u32, random: &mut SplitMix) -> Vec<u32> {
    let slots = (sources as usize * 64).next_power_of_two();
    let exponent = 10f64.ln() / ((f64::from(sources) + 1.0) / 2.0).max(2.0).ln();
    let weights: Vec<f64> = (1..=sources).map(|rank| f64::from(rank).powf(-exponent)).collect();
    let total: f64 = weights.iter().sum();
    let (mut owners, mut dealt) = (Vec::with_capacity(slots), 0.0);
    for (source, weight) in (0..).zip(weights) {
        dealt += weight;
        owners.resize((dealt / total * slots as f64).round() as usize, source);
    }
    owners.shuffle(random);
    owners
}

#[cfg(test)]
mod tests;
