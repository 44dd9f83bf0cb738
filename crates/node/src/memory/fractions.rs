//! Derives a node's budgets from its memory limit.
//!
//! The fractions of a query node add up to more than the whole, because they are seldom all full at once. When they are,
//! the cache gives way to the others.

use silt_core::catalog::Role;
use silt_core::settings::{GIB, KIB, MIB};

use super::MemoryLimit;
use crate::settings::Settings;

/// What a node needs whatever it does: the mapped binary, stacks, the catalog, plan caches and RPC buffers.
const BASELINE_BYTES: u64 = 256 * MIB;
/// A busy thread holds batches between its operators and pages of the allocator, so a small node cannot use many cores.
const BYTES_PER_CORE: u64 = 128 * MIB;
/// With this much beyond the baseline, a delta node's caches and buffers have their defaults. They shrink in proportion below it.
const FULL_DELTA_NODE_BYTES: u64 = 12 * GIB;
/// Half of what a delta node has beyond this goes to finding keys in files, which grows with its tables and not with its delta.
const LARGE_DELTA_NODE_BYTES: u64 = 16 * GIB;
const MAX_OPEN_INDEXES: u64 = 1 << 15;

impl MemoryLimit {
    /// How many cores a node uses.
    pub fn cores(self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        cores.min((self.bytes() / BYTES_PER_CORE) as usize)
    }

    /// Sets each budget of this role to its fraction. `cache_bytes` is `--cache-size`.
    pub fn divide(self, role: Role, cache_bytes: Option<u64>, settings: &mut Settings) {
        match role {
            Role::Query => self.divide_query_node(cache_bytes, settings),
            Role::Delta => self.divide_delta_node(settings),
            Role::Log => self.divide_log_node(settings),
        }
    }

    fn divide_query_node(self, cache_bytes: Option<u64>, settings: &mut Settings) {
        let Settings { cache, engine, txn, load, postgres, .. } = settings;
        let sixty_fourths = |count: u64| (self.bytes() - BASELINE_BYTES) / 64 * count;

        let most_in_memory = sixty_fourths(36);
        cache.copy_bytes = cache_bytes.map_or(3 * most_in_memory, |bytes| bytes.saturating_sub(2 * most_in_memory) / 2);
        let cache_bytes = cache_bytes.map_or(2 * most_in_memory, |bytes| bytes - cache.copy_bytes);
        cache.memory_bytes = cache_bytes.min(most_in_memory);
        cache.disk_bytes = cache_bytes.saturating_sub(most_in_memory);
        cache.disk_buffer_bytes = cache.disk_buffer_bytes.min(sixty_fourths(3));
        cache.in_flight_bytes = sixty_fourths(8);

        engine.memory_bytes = sixty_fourths(24) as usize;
        engine.parse_bytes = sixty_fourths(12);
        engine.reuse_bytes = sixty_fourths(2);
        engine.rollup_bytes = sixty_fourths(16);
        engine.max_rollup_shard_bytes = engine.max_rollup_shard_bytes.max(sixty_fourths(2));
        engine.layout_bytes = sixty_fourths(2);
        engine.bloom_bytes = sixty_fourths(1);
        engine.plan_bytes = sixty_fourths(4);
        engine.threads = self.cores();
        engine.warming.store_lanes = engine.warming.store_lanes.max(self.cores());
        engine.warming.peer_lanes = engine.warming.peer_lanes.max(self.cores() / 4);
        // Fetching and writing this much takes a few hundredths of a core: journal/a-billion-orders-again.md.
        let affordable = 4 * MIB * self.cores() as u64;
        engine.warming.max_copied_bytes_per_second = engine.warming.max_copied_bytes_per_second.min(affordable);

        txn.buffer_bytes = sixty_fourths(4);
        txn.working_bytes = sixty_fourths(12);
        // Every open writer holds a batch or two that no budget counts.
        txn.batch_bytes = txn.batch_bytes.min((self.bytes() / (16 * KIB)) as usize);
        load.memory_bytes = sixty_fourths(24);
        postgres.message_buffer_bytes = sixty_fourths(6);
        postgres.session_bytes = sixty_fourths(24);
        postgres.max_connections = postgres.max_connections.min((self.bytes() / (512 * KIB)) as usize);
        postgres.max_message_bytes = postgres.max_message_bytes.min((self.bytes() / 32) as usize);
    }

    fn divide_delta_node(self, settings: &mut Settings) {
        let (delta, usable_bytes) = (&mut settings.delta, self.bytes() - BASELINE_BYTES);
        let budgets = [
            &mut delta.chunk_memory_bytes,
            &mut delta.staged_memory_bytes,
            &mut delta.index_cache_bytes,
            &mut delta.dead_set_bytes,
            &mut delta.spill_cache_bytes,
            &mut delta.queue_bytes,
        ];
        let mut left_bytes = usable_bytes;
        for budget in budgets {
            *budget = *budget * (usable_bytes.min(FULL_DELTA_NODE_BYTES) / MIB) / (FULL_DELTA_NODE_BYTES / MIB);
            left_bytes -= *budget;
        }
        let eighth_bytes = self.bytes().saturating_sub(LARGE_DELTA_NODE_BYTES) / 8;
        delta.index_cache_bytes += 3 * eighth_bytes;
        delta.dead_set_bytes += eighth_bytes;
        left_bytes -= 4 * eighth_bytes;
        let open_indexes = (silt_host::disk::max_open_files() / 4).min(MAX_OPEN_INDEXES);
        delta.max_open_indexes = delta.max_open_indexes.max(open_indexes as usize);
        // A checkpoint holds up to ten packs at once.
        delta.pack_bytes = delta.pack_bytes.min(usable_bytes / 192);
        delta.job_memory_bytes = delta.job_memory_bytes.min(usable_bytes / 4);
        delta.unspillable_bytes = left_bytes - 10 * delta.pack_bytes - delta.job_memory_bytes;
    }

    fn divide_log_node(self, settings: &mut Settings) {
        let (log, usable_bytes) = (&mut settings.log, self.bytes() - BASELINE_BYTES);
        // A proposal is in memory several times over while it is received, written and replicated.
        log.intake_bytes = log.intake_bytes.min(usable_bytes / 8);
        log.key_history_bytes = log.key_history_bytes.min(usable_bytes / 4);
        log.file_list_bytes = log.file_list_bytes.min(usable_bytes / 12);
        log.budget_entries = log.budget_entries.min(usable_bytes / KIB);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divided(role: Role, gib: u64, cache_bytes: Option<u64>) -> Settings {
        let mut settings = Settings::default();
        MemoryLimit::at_least_minimum(gib * GIB).divide(role, cache_bytes, &mut settings);
        settings
    }

    #[test]
    fn a_cache_beyond_its_fraction_goes_to_disk() {
        let large = divided(Role::Query, 8, Some(20 * GIB)).cache;
        assert!((4 * GIB..5 * GIB).contains(&large.memory_bytes));
        assert_eq!(large.memory_bytes + large.disk_bytes + large.copy_bytes, 20 * GIB);
        assert!(large.disk_bytes > large.copy_bytes && large.copy_bytes > 5 * GIB);
        let small = divided(Role::Query, 8, Some(GIB)).cache;
        assert_eq!((small.memory_bytes, small.disk_bytes, small.copy_bytes), (GIB, 0, 0));
    }

    #[test]
    fn a_small_delta_node_has_smaller_budgets() {
        let chunk_mib = |gib| divided(Role::Delta, gib, None).delta.chunk_memory_bytes / MIB;
        assert_eq!([1, 3, 64].map(chunk_mib), [128, 469, 2048]);
        let unspillable_mib = |gib| divided(Role::Delta, gib, None).delta.unspillable_bytes / MIB;
        assert_eq!([1, 16].map(unspillable_mib), [248, 7168]);
    }

    #[test]
    fn a_large_delta_node_keeps_more_of_its_key_indexes_in_memory() {
        let mib = |gib| {
            let delta = divided(Role::Delta, gib, None).delta;
            (delta.index_cache_bytes / MIB, delta.dead_set_bytes / MIB)
        };
        assert_eq!([16, 32].map(mib), [(1024, 256), (7168, 2304)]);
    }
}
