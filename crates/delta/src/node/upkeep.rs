//! What a node does a few times a second: free what the horizon has passed, count what is left for the heartbeat, and
//! spill. None of it changes any answer, so replicas need not do it in step. It looks only at the tablets
//! that its [`Accounts`] name.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use itertools::Itertools;
use metrics::{counter, gauge};
use silt_core::{Lsn, Result};
use silt_log::DeltaReport;

use super::accounts::Accounts;
use super::{DeltaState, DeltaStatus, Mailbox, Purpose};
use crate::settings::UPKEEP_INTERVAL;
use crate::tablet::{ChunkMemory, Spillable, TabletUsage};

const HEAVIEST_TABLES: usize = 8;
/// A round spills no more than this, so that the heartbeat's figures stay fresh.
const SPILL_BYTES_PER_ROUND: u64 = 256 << 20;

pub async fn run(node: &Arc<DeltaState>) -> Infallible {
    let mut accounts = Accounts::default();
    loop {
        let shared = node.clone();
        accounts = node.host.cores.foreground(move || round(&shared, accounts)).await;
        tokio::time::sleep(UPKEEP_INTERVAL).await;
    }
}

fn round(node: &DeltaState, mut accounts: Accounts) -> Accounts {
    node.measure_index_room();
    node.scratch.cold_reads.measure(&*node.host.disk);
    let resident_bytes = node.resident_chunks.size_bytes();
    // `applied` is read before the bytes are counted, so that they cover at least that LSN. Every mailbox that still
    // has events up to `through` is in the dirty set.
    let (mut mailboxes, applied, horizon, is_up, is_in_step) = {
        let served = node.served.borrow();
        let mailboxes = node.dirty.take();
        let is_served = |mailbox: &Arc<Mailbox>| {
            served.mailboxes.get(&mailbox.id).is_some_and(|served| Arc::ptr_eq(served, mailbox))
        };
        let pending = mailboxes
            .values()
            .filter_map(Weak::upgrade)
            .filter(is_served)
            .filter_map(|mailbox| mailbox.pending().ok()?);
        let applied = pending.filter(|&lsn| lsn > Lsn::ZERO).map(|lsn| Lsn(lsn.0 - 1)).fold(served.through, Lsn::min);
        let up_at = served.up_at.zip(node.first_end.get()).map(|(at, &end)| at.max(end));
        let has_applied = |at: Option<Lsn>| at.is_some_and(|at| applied >= at);
        (mailboxes, applied, served.horizon, has_applied(up_at), has_applied(served.in_step_at))
    };
    mailboxes.extend(accounts.due(horizon));
    counter!("silt_delta_upkeep_rounds_total").increment(1);
    counter!("silt_delta_upkeep_visits_total").increment(mailboxes.len() as u64);
    for (serial, mailbox) in mailboxes {
        let before = accounts.close(serial);
        let after = mailbox.upgrade().and_then(|mailbox| tidy(node, &mailbox, horizon, &mut accounts));
        if after.map_or(0, |usage| usage.files) != before.files {
            node.indexes.note_change();
        }
    }

    let TabletUsage { delta_bytes, retained_bytes, column_bytes, spillable_bytes, dead_set_bytes, .. } = accounts.sum;
    node.resident_chunks.correct(resident_bytes, spillable_bytes);
    let staged_bytes = node.staging.size_bytes();
    let cannot_spill = node.status.lock().cannot_spill;
    let unspilled_bytes =
        if cannot_spill { spillable_bytes.saturating_sub(node.settings.chunk_memory_bytes) } else { 0 };
    let report = DeltaReport {
        applied,
        budget_bytes: node.settings.budget_bytes,
        used_bytes: delta_bytes + retained_bytes + staged_bytes,
        heaviest: accounts.heaviest(HEAVIEST_TABLES),
        unspillable_bytes: (delta_bytes + retained_bytes).saturating_sub(column_bytes)
            + unspilled_bytes
            + node.staging.unspillable_bytes(),
        unspillable_budget_bytes: node.settings.unspillable_bytes,
        job_memory_bytes: node.settings.job_memory_bytes,
    };
    gauge!("silt_delta_unspillable_bytes").set(report.unspillable_bytes as f64);
    gauge!("silt_delta_used_bytes").set(report.used_bytes as f64);
    gauge!("silt_delta_budget_ratio").set(f64::max(
        report.used_bytes as f64 / report.budget_bytes as f64,
        report.unspillable_bytes as f64 / report.unspillable_budget_bytes as f64,
    ));
    gauge!("silt_delta_budget_bytes").set(report.budget_bytes as f64);
    *node.status.lock() = DeltaStatus { is_up, is_in_step, cannot_spill, report };
    gauge!("silt_delta_applied_lsn").set(applied.0 as f64);
    gauge!("silt_delta_bytes").set(delta_bytes as f64);
    gauge!("silt_delta_retained_bytes").set(retained_bytes as f64);
    gauge!("silt_delta_staged_bytes").set(staged_bytes as f64);
    gauge!("silt_delta_index_cache_bytes").set(node.indexes.cached_bytes() as f64);
    gauge!("silt_delta_dead_set_bytes").set(dead_set_bytes as f64);

    let mut spilled = Ok(());
    if let Some(excess @ 1..) = spillable_bytes.checked_sub(node.settings.chunk_memory_bytes) {
        // Applying a large commit makes chunks faster than a disk takes them.
        let _paused = (excess > node.settings.chunk_memory_bytes / 2).then(|| node.workers.pause());
        spilled = spill(node, &accounts.with(|usage| usage.spillable_bytes), excess.min(SPILL_BYTES_PER_ROUND));
    }
    node.status.lock().cannot_spill = spilled.is_err();
    if let Err(error) = spilled
        && !cannot_spill
    {
        tracing::warn!(%error, "cannot spill chunks, so they count against delta.unspillable_bytes");
    }
    if let Some(excess @ 1..) = dead_set_bytes.checked_sub(node.settings.dead_set_bytes) {
        page_out(node, accounts.with(|usage| usage.dead_set_bytes), excess);
    }
    node.indexes.make_room();
    // Until then, a file that nobody holds may be about to be wanted. But it must not take the room of one that is.
    if is_up || node.indexes.is_disk_refusing() {
        node.indexes.sweep();
    }
    accounts
}

/// Releases and recounts one tablet. It returns `None` if the tablet has failed or expired, and stops serving it.
fn tidy(node: &DeltaState, mailbox: &Arc<Mailbox>, horizon: Lsn, accounts: &mut Accounts) -> Option<TabletUsage> {
    let is_following = mailbox.purpose == Purpose::Following;
    let last_checkpoint = node.served.borrow().last_checkpoint;
    let own_horizon = mailbox.own_horizon(horizon, last_checkpoint);
    let only_awaits_saving = is_following && own_horizon < horizon && mailbox.pending() == Ok(None);
    if mailbox.has_failed() || (only_awaits_saving && node.indexes.is_disk_refusing()) {
        mailbox.forget_indexes();
        node.indexes.note_change();
    }
    let Some(usage) =
        mailbox.tidy(if is_following { own_horizon } else { Lsn::ZERO }).filter(|_| !mailbox.has_failed())
    else {
        node.may_lack_tablets.fetch_or(mailbox.has_failed(), Ordering::Relaxed);
        node.served.send_if_modified(|served| {
            if served.mailboxes.get(&mailbox.id).is_some_and(|served| Arc::ptr_eq(served, mailbox)) {
                served.mailboxes.remove(&mailbox.id);
            }
            false
        });
        return None;
    };
    if is_following && usage.files > 1 {
        node.index_merges.watch(mailbox);
    }
    accounts.open(mailbox, usage, mailbox.release_due().filter(|_| is_following));
    Some(usage)
}

/// Pages out cold dead-row bitmaps. It starts at a random tablet, and goes round twice so that warm pages can go too.
fn page_out(node: &DeltaState, mut mailboxes: Vec<Arc<Mailbox>>, mut excess_bytes: u64) {
    let start = node.host.random.next_u64() as usize % mailboxes.len().max(1);
    mailboxes.rotate_left(start);
    for mailbox in mailboxes.iter().chain(&mailboxes) {
        let mut outcome = Ok(());
        mailbox.change(|tablet| outcome = tablet.cool(&mut excess_bytes, &|| node.scratch.page_file()));
        if let Err(error) = mailbox.check_disk(outcome) {
            return tracing::warn!(%error, "cannot page out dead rows");
        } else if excess_bytes == 0 {
            return;
        }
    }
}

/// Retired chunks go first, and then the oldest, which readers are likeliest to have already. The rows of open chunks go last,
/// and the largest of those first.
fn spill(node: &DeltaState, mailboxes: &[Arc<Mailbox>], mut excess_bytes: u64) -> Result<()> {
    // It returns whether to go on.
    let mut spill_from = |mailboxes: &[Arc<Mailbox>], freed_bytes: u64| -> Result<bool> {
        excess_bytes = excess_bytes.saturating_sub(freed_bytes);
        let mut runs = Vec::new();
        for mailbox in mailboxes {
            let found = mailbox.read(|tablet| Ok(tablet.spillable().collect_vec())).unwrap_or_default();
            runs.extend(found.into_iter().map(|run| (mailbox, run)));
        }
        runs.sort_by_key(|(_, Spillable { life: (born, retired), .. })| (retired.is_none(), *born));
        for (mailbox, run) in runs {
            if excess_bytes == 0 {
                break;
            }
            let spilled = node.resident_chunks.spill(&run.vectors)?;
            mailbox.change(|tablet| tablet.spill(&run, spilled));
            node.resident_chunks.note(run.size_bytes, 0);
            excess_bytes = excess_bytes.saturating_sub(run.size_bytes);
        }
        Ok(excess_bytes > 0)
    };
    if !spill_from(mailboxes, 0)? {
        return Ok(());
    }
    let building_bytes = |mailbox: &Mailbox| mailbox.read(|tablet| Ok(tablet.building_bytes())).unwrap_or(0);
    for mailbox in mailboxes.iter().sorted_by_cached_key(|mailbox| Reverse(building_bytes(mailbox))) {
        let mut freed_bytes = 0;
        mailbox.change(|tablet| {
            let before_bytes = tablet.spillable_bytes();
            tablet.end_runs();
            freed_bytes = before_bytes.saturating_sub(tablet.spillable_bytes());
        });
        node.resident_chunks.note(freed_bytes, 0);
        if !spill_from(std::slice::from_ref(mailbox), freed_bytes)? {
            break;
        }
    }
    Ok(())
}
