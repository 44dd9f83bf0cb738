//! What a node does a few times a second: free what the horizon has passed, count what is left for the heartbeat, and
//! spill. None of it changes any answer, so replicas need not do it in step.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use itertools::Itertools;
use metrics::gauge;
use silt_core::Lsn;
use silt_log::DeltaReport;

use super::{Node, Purpose, Slot, Status};
use crate::tablet::Spillable;

const HEAVIEST_TABLES: usize = 8;
/// A round spills no more than this, so that the heartbeat's figures stay fresh.
const SPILL_BYTES_PER_ROUND: u64 = 256 << 20;

pub async fn run(node: &Arc<Node>) -> Infallible {
    loop {
        let shared = node.clone();
        node.host.cores.foreground(move || round(&shared)).await;
        tokio::time::sleep(Duration::from_millis(node.settings.upkeep_interval_ms)).await;
    }
}

fn round(node: &Node) {
    // Before counting, so that the bytes cover at least this LSN.
    let (applied, horizon, [is_up, is_in_step]) = {
        let served = node.served.borrow();
        let pending = served.slots.values().filter_map(|slot| slot.pending().ok()?).filter(|&lsn| lsn > Lsn::ZERO);
        let applied = pending.map(|lsn| Lsn(lsn.0 - 1)).fold(served.through, Lsn::min);
        (applied, served.horizon, [served.up_at, served.in_step_at].map(|at| at.is_some_and(|at| applied >= at)))
    };
    let slots = {
        let mut slots = node.slots.lock();
        slots.retain(|slot| slot.strong_count() > 0);
        slots.iter().filter_map(Weak::upgrade).collect_vec()
    };

    let (mut tables, mut spillable) = (BTreeMap::new(), Vec::new());
    let (mut delta_bytes, mut retained_bytes, mut in_memory) = (0, 0, 0);
    for slot in slots {
        let is_revived = slot.purpose == Purpose::Revived;
        let Some(usage) = slot.tidy(if is_revived { Lsn::ZERO } else { horizon }).filter(|_| !slot.has_failed()) else {
            node.served.send_if_modified(|served| {
                if served.slots.get(&slot.id).is_some_and(|served| Arc::ptr_eq(served, &slot)) {
                    served.slots.remove(&slot.id);
                }
                false
            });
            continue;
        };
        if !is_revived {
            *tables.entry(slot.table).or_insert(0) += usage.delta_bytes + usage.retained_bytes;
            delta_bytes += usage.delta_bytes;
            retained_bytes += usage.retained_bytes;
        }
        in_memory += usage.spillable_bytes;
        spillable.extend((usage.spillable_bytes > 0).then_some(slot));
    }

    let staged_bytes = node.staging.size_bytes();
    let report = DeltaReport {
        applied,
        budget_bytes: node.settings.budget_bytes,
        used_bytes: delta_bytes + retained_bytes + staged_bytes,
        heaviest: tables.into_iter().k_largest_by_key(HEAVIEST_TABLES, |&(_, bytes)| bytes).collect(),
    };
    gauge!("silt_delta_used_bytes").set(report.used_bytes as f64);
    gauge!("silt_delta_budget_bytes").set(report.budget_bytes as f64);
    *node.status.lock() = Status { is_up, is_in_step, report };
    gauge!("silt_delta_applied_lsn").set(applied.0 as f64);
    gauge!("silt_delta_bytes").set(delta_bytes as f64);
    gauge!("silt_delta_retained_bytes").set(retained_bytes as f64);
    gauge!("silt_delta_staged_bytes").set(staged_bytes as f64);
    gauge!("silt_delta_index_cache_bytes").set(node.indexes.cached_bytes() as f64);

    if let Some(excess) = in_memory.checked_sub(node.settings.chunk_memory_bytes).filter(|&excess| excess > 0) {
        spill(node, &spillable, excess.min(SPILL_BYTES_PER_ROUND));
    }
    node.indexes.make_room();
    // Until then, a file that nobody holds may be about to be wanted.
    if is_up {
        node.indexes.sweep();
    }
}

/// Retired chunks go first, and then the oldest, which readers are likeliest to have already.
fn spill(node: &Node, slots: &[Arc<Slot>], mut excess_bytes: u64) {
    let mut chunks = Vec::new();
    for slot in slots {
        let found = slot.read(|tablet| Ok(tablet.spillable().collect_vec())).unwrap_or_default();
        chunks.extend(found.into_iter().map(|chunk| (slot, chunk)));
    }
    chunks.sort_by_key(|(_, Spillable { life: (born, retired), .. })| (retired.is_none(), *born));
    for (slot, chunk) in chunks {
        match node.scratch.write_chunk(&chunk.vectors) {
            Ok(spilled) => slot.change(|tablet| tablet.spill(chunk.serial, spilled)),
            Err(error) => return tracing::warn!(%error, "cannot spill a chunk"),
        }
        excess_bytes = excess_bytes.saturating_sub(chunk.size_bytes);
        if excess_bytes == 0 {
            return;
        }
    }
}
