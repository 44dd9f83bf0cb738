//! Every version of every visit, as a function of the seed.
//!
//! The stream is a sequence of numbered *batches*, and batch 0 is the preload. A batch adds some visits, updates those that
//! were added a few batches earlier, and updates a slice of the preloaded ones. One update in twenty is a delete, and the
//! visit's next update brings it back. So the whole table after any batch can be computed without replaying anything.
//!
//! Each visit belongs to one of a few *sources*, and each source commits its own share of a batch.

use std::time::Duration;

use chrono::DateTime;
use rand::RngCore;
use serde::Serialize;

use crate::workload::random::{Purpose, SplitMix, scatter};
use crate::workload::text::NULL;

pub const SITES: u32 = 300;
pub const REPORTS: u64 = 200;
pub const SOURCES: usize = 8;
const BATCHES_PER_SECOND: u64 = 10;
pub const BATCH_INTERVAL: Duration = Duration::from_millis(1000 / BATCHES_PER_SECOND);
pub const COLUMNS: &str =
    "visit_id, site, visitor, url, referrer, pages, revenue, is_bot, duration_ms, properties, last_seen";
/// In the order of their names.
pub const SYSTEMS: [&str; 5] = ["android", "ios", "linux", "macos", "windows"];
/// A new visit is updated this many batches after it was added.
const UPDATE_LAGS: [u64; 3] = [1, 5, 30];
/// The Unix time of the preload's end. Each batch is a second later than the one before.
const START: u64 = 1_800_000_000;
const PRELOADED_SECONDS: u64 = 86_400;

/// The last batch of each source.
pub type Progress = [u64; SOURCES];

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Model {
    pub seed: u64,
    pub preloaded: u64,
    /// How many visits each batch adds. It updates twice as many preloaded ones.
    pub added_by_batch: u64,
}

/// One version of a visit. Its texts are kept as the numbers that they are made from.
#[derive(Clone, Copy)]
pub struct Visit {
    pub id: u128,
    pub site: u32,
    pub visitor: Option<u32>,
    pub page: u32,
    pub referrer_host: Option<u8>,
    pub pages: u8,
    pub revenue_cents: Option<u32>,
    pub is_bot: bool,
    pub duration_ms: u32,
    pub is_dark: bool,
    pub system: u8,
    pub system_version: u8,
    pub scrolled_percent: u8,
    pub last_seen: u64,
}

impl Model {
    pub fn new(seed: u64, preloaded: u64, changes_per_second: u64) -> Self {
        let changes_for_each_added = 1 + UPDATE_LAGS.len() as u64 + 2;
        Self {
            seed,
            preloaded,
            added_by_batch: changes_per_second.div_ceil(BATCHES_PER_SECOND * changes_for_each_added),
        }
    }

    pub fn source_of(number: u64) -> usize {
        (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize % SOURCES
    }

    pub fn visitors(&self) -> u32 {
        (self.preloaded / 5) as u32
    }

    pub fn time_of(batch: u64) -> u64 {
        START + batch
    }

    /// The preloaded visits are updated in turn, over this many batches.
    pub fn sweep_batches(&self) -> u64 {
        self.preloaded / (2 * self.added_by_batch)
    }

    /// The numbers of the visits that a source changes in a batch after the preload.
    pub fn changed_by(&self, source: usize, batch: u64) -> impl Iterator<Item = u64> {
        let added_by = |batch: u64| {
            let first = self.preloaded + (batch - 1) * self.added_by_batch;
            first..first + self.added_by_batch
        };
        let lags = [0].into_iter().chain(UPDATE_LAGS).filter(move |&lag| lag < batch);
        let swept = ((batch - 1) % self.sweep_batches()..self.preloaded).step_by(self.sweep_batches() as usize);
        lags.flat_map(move |lag| added_by(batch - lag))
            .chain(swept)
            .filter(move |&number| Self::source_of(number) == source)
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
        let visitor = (!fixed.one_in(10)).then(|| fixed.below(self.visitors().into()) as u32);
        let site_rank = match visitor.filter(|_| !fixed.one_in(5)) {
            Some(visitor) => SplitMix::new(self.seed, Purpose::Visit, visitor.into(), 1).zipf(SITES),
            None => fixed.zipf(SITES),
        };
        let visit = Visit {
            id: self.id_of(number),
            site: scatter(site_rank, SITES),
            visitor,
            referrer_host: (!fixed.one_in(3)).then(|| fixed.zipf(40) as u8),
            is_bot: fixed.one_in(25),
            is_dark: fixed.one_in(3),
            system: fixed.below(SYSTEMS.len() as u64) as u8,
            system_version: fixed.below(30) as u8,
            page: own.zipf(self.visitors()),
            pages: 1 + own.below(9) as u8,
            revenue_cents: own.one_in(8).then(|| own.cents()),
            duration_ms: 20 * own.cents() + own.below(20) as u32,
            scrolled_percent: own.below(101) as u8,
            last_seen: if changed == 0 { START - own.below(PRELOADED_SECONDS) } else { Self::time_of(changed) },
        };
        Some((visit, changed > 0 && own.one_in(20)))
    }

    pub fn live(&self, number: u64, batch: u64) -> Option<Visit> {
        self.version(number, batch).filter(|(_, is_deleted)| !is_deleted).map(|(visit, _)| visit)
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
    /// The start of the hour in which it was last seen.
    pub fn hour(&self) -> u64 {
        self.last_seen / 3600 * 3600
    }

    fn properties(&self) -> String {
        format!(
            r#"{{"theme": "{}", "device": {{"os": "{}", "version": {}}}, "scrolled": {}}}"#,
            if self.is_dark { "dark" } else { "light" },
            SYSTEMS[usize::from(self.system)],
            self.system_version,
            self.scrolled_percent
        )
    }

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
            or_null(self.revenue_cents.map(|cents| money(cents.into()))),
            boolean(self.is_bot).to_owned(),
            self.duration_ms.to_string(),
            self.properties(),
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
pub fn host_name(host: u8) -> String {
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
            let mut listed = Vec::from_iter((0..SOURCES).flat_map(|source| model.changed_by(source, batch)));
            listed.sort_unstable();
            let changed = (0..400).filter(|&number| model.last_change(number, batch) == Some(batch));
            assert_eq!(listed, Vec::from_iter(changed), "batch {batch}");
        }
    }
}
