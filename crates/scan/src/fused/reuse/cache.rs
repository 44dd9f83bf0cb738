//! What a node remembers between queries: the definitions that it has seen, and each one's account with each part.
//!
//! All of it may be forgotten at any time. Summaries never change, so a query works on those that it was handed without
//! a lock, and of two that correct the same one at once, the second to finish leaves its own.

use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashSet;
use metrics::gauge;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use silt_core::PartId;
use tokio::time::Instant;

use super::cost::Rates;
use super::summary::Summary;

/// Windows of different lengths cut a part at different blocks, and would otherwise undo each other's work.
const SUMMARIES_EACH: usize = 3;
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// What the cache spends on an entry, roughly.
const ENTRY_BYTES: usize = 192;

/// One for each query node. Sessions have it among their extensions.
pub struct SummaryCache(Mutex<SummaryCacheState>);

struct SummaryCacheState {
    definitions: Cache<Vec<u8>, Arc<DefinitionStats>, SummaryWeighter>,
    accounts: Cache<(u64, PartId), PartAccount, SummaryWeighter>,
    definitions_seen: u64,
    swept: Instant,
}

/// A definition that has been asked for.
pub struct DefinitionStats {
    /// Never used again, so that if it is forgotten its accounts are only ever evicted.
    number: u64,
    pub rates: Mutex<Rates>,
}

/// One definition's summaries of one part, and the credit that it has earned towards making one.
#[derive(Clone, Default)]
pub struct PartAccount {
    pub credit_ns: f64,
    /// The part's rows and tombstones together, when the definition was last asked of it.
    pub changes_seen: Option<u64>,
    /// The last to be made is first.
    pub summaries: Vec<Arc<Summary>>,
}

impl SummaryCache {
    pub fn new(size_bytes: u64) -> Self {
        let for_definitions = size_bytes / 16;
        Self(Mutex::new(SummaryCacheState {
            definitions: Cache::with_weighter(1 << 12, for_definitions, SummaryWeighter),
            accounts: Cache::with_weighter(1 << 14, size_bytes - for_definitions, SummaryWeighter),
            definitions_seen: 0,
            swept: Instant::now(),
        }))
    }

    /// Also says whether it is new.
    pub(super) fn stats(&self, name: &[u8]) -> (Arc<DefinitionStats>, bool) {
        let mut inner = self.0.lock();
        if let Some(stats) = inner.definitions.get(name) {
            return (stats.clone(), false);
        }
        inner.definitions_seen += 1;
        let stats = Arc::new(DefinitionStats { number: inner.definitions_seen, rates: Mutex::default() });
        inner.definitions.insert(name.to_vec(), stats.clone());
        (stats, true)
    }

    pub(super) fn account(&self, stats: &DefinitionStats, part: PartId) -> PartAccount {
        self.0.lock().accounts.get(&(stats.number, part)).cloned().unwrap_or_default()
    }

    pub(super) fn amend(&self, stats: &DefinitionStats, part: PartId, amend: impl FnOnce(&mut PartAccount)) {
        let mut inner = self.0.lock();
        let key = (stats.number, part);
        let mut account = inner.accounts.peek(&key).cloned().unwrap_or_default();
        amend(&mut account);
        inner.accounts.insert(key, account);
    }

    /// Now and then, drops the accounts of parts that are gone, so that they do not crowd out the rest.
    pub(super) fn sweep(&self, live_parts: impl FnOnce() -> HashSet<PartId>) {
        let mut inner = self.0.lock();
        if inner.swept.elapsed() >= SWEEP_INTERVAL {
            inner.swept = Instant::now();
            let live_parts = live_parts();
            inner.accounts.retain(|(_, part), _| live_parts.contains(part));
        }
        gauge!("silt_reuse_memory_bytes").set((inner.definitions.weight() + inner.accounts.weight()) as f64);
    }
}

impl PartAccount {
    pub fn keep(&mut self, summary: Arc<Summary>) {
        self.summaries.retain(|other| !other.has_the_blocks_of(&summary));
        self.summaries.truncate(SUMMARIES_EACH - 1);
        self.summaries.insert(0, summary);
    }
}

#[derive(Clone)]
struct SummaryWeighter;

impl Weighter<Vec<u8>, Arc<DefinitionStats>> for SummaryWeighter {
    fn weight(&self, name: &Vec<u8>, _: &Arc<DefinitionStats>) -> u64 {
        (ENTRY_BYTES + name.len()) as u64
    }
}

impl Weighter<(u64, PartId), PartAccount> for SummaryWeighter {
    fn weight(&self, _: &(u64, PartId), account: &PartAccount) -> u64 {
        (ENTRY_BYTES + account.summaries.iter().map(|summary| summary.size_bytes()).sum::<usize>()) as u64
    }
}
