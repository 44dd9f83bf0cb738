//! Every version of every visit, as a function of the seed.
//!
//! The stream is a sequence of numbered *batches*, and batch 0 is the preload. A batch adds some visits, updates those that
//! were added a few batches earlier, and updates a slice of the preloaded ones. One update in twenty is a delete, and the
//! visit's next update brings it back. So the whole table after any batch can be computed without replaying anything.

use chrono::DateTime;
use rand::RngCore;
use rayon::prelude::*;
use serde::Serialize;

use crate::workload::random::{Purpose, SplitMix, scatter};
use crate::workload::text::NULL;

pub const SITES: u32 = 300;
pub const REPORTS: u64 = 200;
pub const COLUMNS: &str = "visit_id, site, visitor, url, referrer, pages, revenue, is_bot, last_seen";
/// A new visit is updated this many batches after it was added.
const UPDATE_LAGS: [u64; 3] = [1, 5, 30];
/// The Unix time of the preload's end. Each batch is a second later than the one before.
const START: u64 = 1_800_000_000;
const PRELOADED_SECONDS: u64 = 86_400;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Model {
    pub seed: u64,
    pub preloaded: u64,
    /// How many visits each batch adds. It updates twice as many preloaded ones.
    pub added_by_batch: u64,
}

/// One version of a visit. Its texts are kept as the numbers that they are made from.
pub struct Visit {
    pub id: u128,
    pub site: u32,
    pub visitor: Option<u32>,
    pub page: u32,
    pub referrer_host: Option<u32>,
    pub pages: u64,
    pub revenue_cents: Option<u64>,
    pub is_bot: bool,
    pub last_seen: u64,
}

impl Model {
    pub fn visitors(&self) -> u32 {
        (self.preloaded / 5) as u32
    }

    pub fn time_of(batch: u64) -> u64 {
        START + batch
    }

    /// The preloaded visits are updated in turn, over this many batches.
    fn sweep_batches(&self) -> u64 {
        self.preloaded / (2 * self.added_by_batch)
    }

    /// The numbers of the visits that a batch after the preload changes.
    pub fn changed_by(&self, batch: u64) -> impl Iterator<Item = u64> {
        let added_by = |batch: u64| {
            let first = self.preloaded + (batch - 1) * self.added_by_batch;
            first..first + self.added_by_batch
        };
        let lags = [0].into_iter().chain(UPDATE_LAGS).filter(move |&lag| lag < batch);
        let swept = ((batch - 1) % self.sweep_batches()..self.preloaded).step_by(self.sweep_batches() as usize);
        lags.flat_map(move |lag| added_by(batch - lag)).chain(swept)
    }

    /// The last batch up to `batch` that changed a visit, or `None` if it has not been added yet.
    fn last_change(&self, number: u64, batch: u64) -> Option<u64> {
        let Some(later) = number.checked_sub(self.preloaded) else {
            let first = 1 + number % self.sweep_batches();
            return Some(batch.checked_sub(first).map_or(0, |since| batch - since % self.sweep_batches()));
        };
        let added = 1 + later / self.added_by_batch;
        [0].into_iter().chain(UPDATE_LAGS).map(|lag| added + lag).rfind(|&changed| changed <= batch)
    }

    /// The visit's last version up to `batch`, and whether that version is a delete.
    pub fn version(&self, number: u64, batch: u64) -> Option<(Visit, bool)> {
        let changed = self.last_change(number, batch)?;
        let mut fixed = SplitMix::new(self.seed, Purpose::Visit, number, 0);
        let mut own = SplitMix::new(self.seed, Purpose::VisitVersion, number, changed);
        let visit = Visit {
            id: self.id_of(number),
            site: scatter(fixed.zipf(SITES), SITES),
            visitor: (!fixed.one_in(10)).then(|| fixed.below(self.visitors().into()) as u32),
            referrer_host: (!fixed.one_in(3)).then(|| fixed.zipf(40)),
            is_bot: fixed.one_in(25),
            page: own.zipf(self.visitors()),
            pages: 1 + own.below(9),
            revenue_cents: own.one_in(8).then(|| own.cents().into()),
            last_seen: if changed == 0 { START - own.below(PRELOADED_SECONDS) } else { Self::time_of(changed) },
        };
        Some((visit, changed > 0 && own.one_in(20)))
    }

    pub fn live(&self, number: u64, batch: u64) -> Option<Visit> {
        self.version(number, batch).filter(|(_, is_deleted)| !is_deleted).map(|(visit, _)| visit)
    }

    /// The whole table after a batch.
    pub fn table(&self, batch: u64) -> impl ParallelIterator<Item = Visit> {
        let numbers = 0..self.preloaded + batch * self.added_by_batch;
        numbers.into_par_iter().filter_map(move |number| self.live(number, batch))
    }

    /// The low half is the number, scattered one to one, so no two are equal.
    pub fn id_of(&self, number: u64) -> u128 {
        let high = SplitMix::new(self.seed, Purpose::Key, number, 0).next_u64();
        u128::from(high) << 64 | u128::from(number.wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// The number of the visit that a report names, and its reason. Half are of visits that the stream will add.
    pub fn report(&self, report: u64) -> (u64, &'static str) {
        let mut random = SplitMix::new(self.seed, Purpose::Report, report, 0);
        let number = match random.one_in(2) {
            true => random.below(self.preloaded),
            false => self.preloaded + random.below(200 * self.added_by_batch),
        };
        (number, random.pick(&["abuse", "fraud", "spam"]))
    }
}

impl Visit {
    /// Its [`COLUMNS`], as `COPY` and a query both spell them.
    pub fn line(&self) -> String {
        let referrer = self.referrer_host.map(|host| format!("https://{}/from/{:x}", host_name(host), self.id as u16));
        let fields = [
            uuid(self.id),
            site_name(self.site),
            or_null(self.visitor.map(visitor_name)),
            url(self.page),
            or_null(referrer),
            self.pages.to_string(),
            or_null(self.revenue_cents.map(money)),
            boolean(self.is_bot).to_owned(),
            timestamp(self.last_seen),
        ];
        fields.join("\t")
    }
}

pub fn uuid(id: u128) -> String {
    let hex = format!("{id:032x}");
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}

pub fn site_name(site: u32) -> String {
    format!("shop-{site:03}.example")
}

pub fn plan_of(site: u32) -> &'static str {
    ["business", "free", "free", "team"][site as usize % 4]
}

pub fn visitor_name(visitor: u32) -> String {
    format!("visitor-{visitor:08x}-{:08x}", visitor.wrapping_mul(0x9e37_79b9))
}

/// URLs sort as their pages' numbers do.
pub fn url(page: u32) -> String {
    let slug = u64::from(page).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    format!("https://www.example.com/catalogue/{page:08}/{slug:016x}?utm_source=newsletter&lang=en")
}

/// Hosts sort as their numbers do.
pub fn host_name(host: u32) -> String {
    format!("search-{host:02}.example.org")
}

pub fn money(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

pub fn boolean(value: bool) -> &'static str {
    if value { "t" } else { "f" }
}

pub fn timestamp(unix_seconds: u64) -> String {
    DateTime::from_timestamp(unix_seconds as i64, 0).expect("it is in range").naive_utc().to_string() + "+00"
}

pub fn or_null(text: Option<String>) -> String {
    text.unwrap_or_else(|| NULL.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_lists_exactly_the_visits_that_it_changes() {
        let model = Model { seed: 1, preloaded: 103, added_by_batch: 4 };
        for batch in 1..50 {
            let mut listed = Vec::from_iter(model.changed_by(batch));
            listed.sort_unstable();
            let changed = (0..400).filter(|&number| model.last_change(number, batch) == Some(batch));
            assert_eq!(listed, Vec::from_iter(changed), "batch {batch}");
        }
    }
}
