//! Saves dropped and truncated tables for a checkpoint.
//!
//! Until then only the log has their last rows, so the checkpoint does not finish without them, however full the log is. There are
//! two exceptions: history is off, or an operator has given them up.
//!
//! Damage in the store gives nothing up, since the object may come back. The first attempt that meets it has the log make again what it
//! can. The next saves the table's stretch of the log in place of its rows, so that the checkpoint can finish.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use silt_core::catalog::{Catalog, Tablet};
use silt_core::{Error, ErrorKind, Result, TableId};
use silt_delta::checkpoint::{CarriedTablets, DepartedPacks};
use silt_log::{CheckpointState, HistoryCommand, Maintenance};
use tokio::time::{Instant, sleep, timeout};

use super::escalating_timeout;
use super::lost_objects::LostObjects;
use crate::Context;

/// What the attempts at one checkpoint have found.
#[derive(Default)]
pub(super) struct DepartedSaver {
    timeouts: u32,
    /// When each table was first found damaged, by its stand-in.
    damaged_since: BTreeMap<TableId, Instant>,
}

impl DepartedSaver {
    /// Succeeds once the open checkpoint may finish.
    pub async fn save(
        &mut self,
        context: &Context,
        open: &CheckpointState,
        allowed: Duration,
        lost: &mut LostObjects,
    ) -> Result<()> {
        if open.catalog.history.unsaved().next().is_none() {
            return Ok(());
        }
        let is_awaited = |Catalog { history, .. }: &Catalog| {
            history.retention_ms > 0 && history.unsaved().any(|(departed, _)| departed.at < open.lsn)
        };
        let until_settled = async {
            while is_awaited(&context.log.snapshot().await?.catalog) {
                sleep(context.settings.scheduler_interval).await;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            outcome = self.try_saving(context, open, allowed, lost) => match outcome {
                Err(error) if is_awaited(&context.log.snapshot().await?.catalog) => Err(error.context(
                    "the log is kept for a dropped or truncated table, which DROP UNSAVED TABLES would give up",
                )),
                _ => Ok(()),
            },
            outcome = until_settled => outcome,
        }
    }

    /// Saves those that it can, and fails unless that is all.
    async fn try_saving(
        &mut self,
        context: &Context,
        open: &CheckpointState,
        allowed: Duration,
        lost: &mut LostObjects,
    ) -> Result<()> {
        let Context { log, delta, store, settings, .. } = context;
        let tablets = open.catalog.history.unsaved_tablets().into_values().map(|(_, tablet)| tablet.clone()).collect();
        let is_unsaved = |catalog: &Catalog, it: &Tablet| catalog.history.unsaved_tablets().contains_key(&it.id);
        let damaged = open.catalog.history.unsaved().filter(|(it, _)| self.damaged_since.contains_key(&it.stand_in));
        lost.unbuildable = damaged.map(|(_, unsaved)| unsaved.table.id).collect();
        match lost.remake(context, &open.catalog, tablets, is_unsaved).await {
            // Dropping a table is how an operator gives up such a file. The rest is saved, in case the file is put back.
            Err(error) if error.kind == ErrorKind::Corrupt => tracing::warn!(%error, "a departed table lacks a file"),
            outcome => outcome?,
        }

        let allowed = escalating_timeout(allowed + settings.reply_timeout, self.timeouts);
        let writing = async {
            let mut packs = DepartedPacks::write(delta, store, &log.latest().catalog, open).await;
            let mut damaged = packs.failures();
            damaged.retain(|table, error| error.kind == ErrorKind::Corrupt && self.damaged_since.contains_key(table));
            match carry(context, open, &packs, &damaged.keys().copied().collect(), lost).await {
                Err(error) if error.kind == ErrorKind::Corrupt => {
                    tracing::warn!(%error, "the log of a damaged table that was dropped or truncated cannot be saved");
                    damaged.clear();
                }
                carried => packs.add(carried?),
            }
            let failures = packs.failures();
            Ok::<_, Error>((packs.finish().await?, damaged, failures))
        };
        let Ok(written) = timeout(allowed, writing).await else {
            self.timeouts += 1;
            return Err(Error::retry("saving it took too long"));
        };
        let (saved, carried, failures) = written?;
        if let Some((saved, manifest)) = saved {
            // The fence waits for one that the store is slow to show.
            if store.get_if_present(&saved.manifest).await?.is_some_and(|stored| stored != manifest.encode()) {
                return Err(Error::retry(format!("the object store has damaged {}", saved.manifest)));
            }
            lost.verify_packs(context, &manifest).await?;
            let carried = carried.into_iter().map(|(table, damage)| (table, damage.message)).collect();
            context.fence().save_departed(saved, &manifest, carried).await?;
        }
        for (&table, error) in failures.iter().filter(|(_, error)| error.kind == ErrorKind::Corrupt) {
            // A store may hide an object for a moment.
            let has_lasted =
                self.damaged_since.entry(table).or_insert_with(Instant::now).elapsed() >= settings.reply_timeout;
            let is_noted =
                log.latest().catalog.history.unsaved().any(|(it, _)| it.stand_in == table && it.damage.is_some());
            if has_lasted && !is_noted {
                tracing::error!(%error, "a dropped or truncated table is damaged: put the object back, or run DROP UNSAVED TABLES");
                let command = HistoryCommand::NoteDamage { table, damage: error.message.clone() };
                log.propose(Maintenance::History(command)).await?;
            }
        }
        failures.into_values().next().map_or(Ok(()), Err)
    }
}

/// Fails as corrupt if the tables have also lost something since the last checkpoint, which only the log could make again.
async fn carry(
    context: &Context,
    open: &CheckpointState,
    packs: &DepartedPacks<'_>,
    tables: &BTreeSet<TableId>,
    lost: &mut LostObjects,
) -> Result<CarriedTablets> {
    let carried = packs.carry(&context.log, tables).await?;
    lost.verify_carried(context, &open.catalog, &carried).await.map(|()| carried)
}
