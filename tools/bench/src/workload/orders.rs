//! The life of an order.
//!
//! Stage 0 creates it; 1 and 2 pay and ship it within a day; 3 and 4 deliver and close it later that week. A tenth
//! are refunded at stage 4, and a twentieth meet a delete instead of one of their updates. On top of that come
//! **touches**, which rewrite any order of the past or a hot one, and bring a deleted order back.

use std::ops::Range;

use super::random::scatter;
use super::small::GAMES;
use super::{BusinessTime, DAY, HOT_ORDERS, HOUR, ORIGIN, Purpose, SECOND, Sequence, Slot, SplitMix, TICK, Workload};

pub const STAGES: usize = 5;
/// Four for most orders, and two and a half on average for those that are deleted.
const STAGE_UPDATES: f64 = 0.95 * 4.0 + 0.05 * 2.5;
/// Touches are 3% of the updates.
const UPDATES_PER_ORDER: f64 = STAGE_UPDATES / 0.97;
pub const CHANGES_PER_ORDER: f64 = 1.0 + UPDATES_PER_ORDER;
/// The share of the preload's ids that are alive at its end.
pub const LIVE_SHARE: f64 = 0.959;

pub const COUNTRIES: u32 = 60;
pub const PLATFORMS: u32 = 6;
pub const COUPONS: u16 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Created,
    Paid,
    Shipped,
    Delivered,
    Closed,
    Refunded,
}

impl Status {
    pub const ALL: [Status; 6] =
        [Status::Created, Status::Paid, Status::Shipped, Status::Delivered, Status::Closed, Status::Refunded];

    pub fn name(self) -> &'static str {
        ["created", "paid", "shipped", "delivered", "closed", "refunded"][self as usize]
    }
}

/// The columns that never change. The rest of them follow from these and the id.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub player: u32,
    pub discount_cents: u32,
    pub item: u16,
    pub coupon: Option<u16>,
    pub game: u8,
    pub country: u8,
    pub platform: u8,
    pub payment_method: u8,
    pub quantity: u8,
}

/// The columns that do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Version {
    pub status: Status,
    pub amount_cents: u32,
    pub updated_at: BusinessTime,
    pub tag: u32,
}

/// An upsert, or a delete if there is no version.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OrderChange {
    pub id: u64,
    pub version: Option<Version>,
}

/// A statement about the orders of `source` created since `since` whose tag leaves `remainder` over `modulus`.
#[derive(Clone, Copy, Debug)]
pub struct Purge {
    pub source: u32,
    pub since: BusinessTime,
    pub modulus: u32,
    pub remainder: u32,
    /// Otherwise it adds one to the amount and to the tag.
    pub deletes: bool,
}

/// What is in store for an order from the start.
struct Lifecycle {
    deleted_at_stage: Option<usize>,
    refunded: bool,
    reprices: [bool; STAGES],
}

impl Lifecycle {
    fn last_stage(&self) -> usize {
        self.deleted_at_stage.unwrap_or(STAGES - 1)
    }
}

/// The moments from creation to each stage, for one slot.
pub(super) fn delays(random: &mut SplitMix, step: BusinessTime) -> [u64; STAGES] {
    let mut between =
        |from: BusinessTime, to: BusinessTime| (from as u64 + random.below((to - from) as u64)) / step as u64;
    [0, between(HOUR / 60, HOUR), between(HOUR, 20 * HOUR), between(DAY, 4 * DAY), between(4 * DAY, 7 * DAY)]
}

pub fn any_player(random: &mut SplitMix, players: u32) -> u32 {
    match random.one_in(2) {
        true => scatter(random.zipf(players), players),
        false => random.below(players.into()) as u32,
    }
}

pub fn any_game(random: &mut SplitMix) -> u8 {
    scatter(random.zipf(GAMES), GAMES) as u8
}

impl Workload {
    pub fn facts(&self, id: u64) -> Facts {
        let random = &mut self.random(Purpose::Facts, id, 0);
        let coupon = random.one_in(5).then(|| random.below(COUPONS.into()) as u16);
        let percent_off = |code: u16| 5 + 5 * u32::from(code % 6);
        Facts {
            player: any_player(random, self.shape.players),
            discount_cents: coupon.map_or(0, |code| self.price(id, 0) * percent_off(code) / 100),
            item: scatter(random.zipf(self.shape.items), self.shape.items) as u16,
            coupon,
            game: any_game(random),
            country: random.zipf(COUNTRIES) as u8,
            platform: random.below(PLATFORMS.into()) as u8,
            payment_method: random.below(8) as u8,
            quantity: 1 + random.below(10) as u8,
        }
    }

    pub fn created_at(&self, id: u64) -> BusinessTime {
        self.moment_begins(id) + self.random(Purpose::Instant, id, 0).below(self.step as u64) as BusinessTime
    }

    /// The first id that is created at or after `time`.
    pub fn first_id_since(&self, time: BusinessTime) -> u64 {
        let id = ((time - ORIGIN).max(0) / self.step) as u64;
        id + u64::from(self.created_at(id) < time)
    }

    pub fn source_of(&self, id: u64) -> u32 {
        self.slot(id).source
    }

    /// The id of a source's `index`th order.
    pub fn nth_id(&self, source: u32, index: usize) -> u64 {
        let slots = &self.sources[source as usize].slots;
        (index / slots.len() * self.slots.len()) as u64 + slots[index % slots.len()]
    }

    /// The place of an order among those of its source: the inverse of [`Self::nth_id`].
    pub fn index_of(&self, id: u64) -> usize {
        let slot = self.slot(id);
        self.cycle(id) * self.sources[slot.source as usize].slots.len() + slot.index as usize
    }

    /// How many of the ids below `id` belong to a source.
    pub fn count_below(&self, source: u32, id: u64) -> usize {
        let slots = &self.sources[source as usize].slots;
        self.cycle(id) * slots.len() + slots.partition_point(|&slot| slot < id & self.slot_mask())
    }

    /// An order as it stands when the stream begins.
    pub fn preloaded(&self, id: u64) -> Option<Version> {
        let lifecycle = self.lifecycle(id);
        let stage = self.stage_at(id, &lifecycle, self.start - 1);
        // Touches cannot be found from their target, so those of the past are drawn at the rate that they have.
        let random = &mut self.random(Purpose::OldTouch, id, 0);
        if random.unit() < 0.02 * UPDATES_PER_ORDER {
            let moment = id + random.below(self.start - id);
            if moment >= id + self.slot(id).delays[stage] {
                return Some(self.touched(id, moment, random));
            }
        }
        self.at_stage(id, &lifecycle, stage)
    }

    /// The changes to `orders` in one transaction, in order.
    pub fn order_changes(&self, source: u32, sequence: Sequence, mut emit: impl FnMut(OrderChange)) {
        let owner = &self.sources[source as usize];
        let moments = self.moments(source, sequence);
        for stage in 0..STAGES {
            for &slot in &owner.slots {
                for id in self.ids_reaching(slot, stage, &moments) {
                    let lifecycle = self.lifecycle(id);
                    if stage <= lifecycle.last_stage() {
                        emit(OrderChange { id, version: self.at_stage(id, &lifecycle, stage) });
                    }
                }
            }
        }

        let existing = self.count_below(source, moments.end);
        if existing == 0 {
            return;
        }
        let now = moments.end - 1;
        let random = &mut self.random(Purpose::Touches, source.into(), sequence.into());
        let updates_per_second = self.orders_per_second * UPDATES_PER_ORDER;
        for _ in 0..self.events_due(source, sequence, 0.02 * updates_per_second * self.share_of(source)) {
            let id = self.nth_id(source, random.below(existing as u64) as usize);
            emit(OrderChange { id, version: Some(self.touched(id, now, random)) });
        }
        let hot_share = owner.hot_orders.len() as f64 / HOT_ORDERS as f64;
        for _ in 0..self.events_due(source, sequence, 0.01 * updates_per_second * hot_share) {
            let id = random.pick(&owner.hot_orders);
            if id <= now {
                // Now and then a hot key is deleted, to come back within a second.
                emit(OrderChange { id, version: (!random.one_in(100)).then(|| self.touched(id, now, random)) });
            }
        }
    }

    /// The statement that opens this transaction, if it is that source's turn. It matches about 1,000 rows.
    pub fn purge(&self, source: u32, sequence: Sequence) -> Option<Purge> {
        const TICKS_A_SECOND: Sequence = (SECOND / TICK) as Sequence;
        if !self.shape.purges || !sequence.is_multiple_of(TICKS_A_SECOND) {
            return None;
        }
        let random = &mut self.random(Purpose::Purge, sequence.into(), 0);
        if random.below(self.shape.sources.into()) != u64::from(source) {
            return None;
        }
        let rows_a_day = (DAY / self.step) as f64 * self.share_of(source);
        let modulus = ((rows_a_day / 1000.0).round() as u32).max(1);
        let since = self.business_time(self.due(source, sequence)) - DAY;
        Some(Purge {
            source,
            since,
            modulus,
            remainder: random.below(modulus.into()) as u32,
            deletes: random.one_in(2),
        })
    }

    /// The ids of a slot that reach a stage during some moments.
    fn ids_reaching(&self, slot: u64, stage: usize, moments: &Range<u64>) -> impl Iterator<Item = u64> + use<> {
        let delay = self.slots[slot as usize].delays[stage];
        let (from, to) = (moments.start.saturating_sub(delay), moments.end.saturating_sub(delay));
        let (first, cycle) = (from + (slot.wrapping_sub(from) & self.slot_mask()), self.slots.len() as u64);
        (0..).map(move |n| first + n * cycle).take_while(move |&id| id < to)
    }

    fn lifecycle(&self, id: u64) -> Lifecycle {
        let random = &mut self.random(Purpose::Lifecycle, id, 0);
        let ending = random.below(80) as usize;
        Lifecycle {
            deleted_at_stage: (ending < 4).then_some(1 + ending),
            refunded: (4..12).contains(&ending),
            reprices: std::array::from_fn(|stage| stage == 0 || random.one_in(10)),
        }
    }

    fn stage_at(&self, id: u64, lifecycle: &Lifecycle, moment: u64) -> usize {
        let reached = self.slot(id).delays.iter().filter(|&&delay| id + delay <= moment).count();
        (reached - 1).min(lifecycle.last_stage())
    }

    fn at_stage(&self, id: u64, lifecycle: &Lifecycle, stage: usize) -> Option<Version> {
        (lifecycle.deleted_at_stage != Some(stage)).then(|| Version {
            status: if stage == STAGES - 1 && lifecycle.refunded { Status::Refunded } else { Status::ALL[stage] },
            amount_cents: self.price(id, lifecycle.reprices[..=stage].iter().rposition(|&anew| anew).unwrap_or(0)),
            updated_at: self.created_at(id) + self.slot(id).delays[stage] as BusinessTime * self.step,
            tag: self.random(Purpose::Tag, id, stage as u64).tag(),
        })
    }

    /// The order as a touch leaves it: at the stage that it had reached, or closed if it had been deleted.
    fn touched(&self, id: u64, moment: u64, random: &mut SplitMix) -> Version {
        let lifecycle = self.lifecycle(id);
        let (status, amount_cents) = match self.at_stage(id, &lifecycle, self.stage_at(id, &lifecycle, moment)) {
            Some(version) => (version.status, version.amount_cents),
            None => (Status::Closed, self.price(id, 0)),
        };
        Version {
            status,
            amount_cents: if random.one_in(10) { random.cents() } else { amount_cents },
            updated_at: self.created_at(id) + (moment - id) as BusinessTime * self.step,
            tag: random.tag(),
        }
    }

    fn price(&self, id: u64, stage: usize) -> u32 {
        self.random(Purpose::Price, id, stage as u64).cents()
    }

    fn share_of(&self, source: u32) -> f64 {
        self.sources[source as usize].slots.len() as f64 / self.slots.len() as f64
    }

    fn slot(&self, id: u64) -> &Slot {
        &self.slots[(id & self.slot_mask()) as usize]
    }

    fn slot_mask(&self) -> u64 {
        self.slots.len() as u64 - 1
    }

    fn cycle(&self, id: u64) -> usize {
        (id >> self.slots.len().trailing_zeros()) as usize
    }
}
