//! Bringing a run up to date with what others have written since it was read.

use silt_core::change::BatchBuilder;
use silt_core::{Error, Lsn, Result};
use silt_log::{Conflict, ReadSetKind};

use super::Transaction;
use super::run::{self, Basis, Keys, Repair, Run};
use super::transaction::Step;

impl Transaction {
    /// Makes a step's basis true as of `checked`. Returns how many rows that cost it, or `None` if it cannot be done.
    pub(super) async fn repair(
        &mut self,
        step: usize,
        conflict: Option<&Conflict>,
        checked: Lsn,
    ) -> Result<Option<u64>> {
        let run = self.run_at(step);
        let (table, len) = (run.table.clone(), run.len());
        let basis = run.basis.as_mut().expect("a guard is for a basis");
        let Basis { snapshot: first_read, since, repair } = basis.clone();
        // A guard on hints can pass although its keys were written, which says nothing about a later LSN.
        if conflict.is_some() || repair.guard_kind() == ReadSetKind::Unchanged {
            basis.since = since.max(checked);
        }
        let shared = self.shared.clone();
        let suspects = match conflict.map(|conflict| &conflict.conflicting_keys) {
            None => return Ok(Some(0)),
            Some(Some(hashes)) => Keys::Only(hashes.iter().collect()),
            Some(None) if len <= shared.settings.max_read_set_keys => Keys::All,
            // Reading all its keys again would take so long that the ledger would have forgotten again.
            Some(None) => {
                metrics::counter!("silt_gateway_log_searches_total").increment(1);
                let written = shared.engine.log().keys_written(table.id, first_read.catalog(), since, checked).await?;
                written.map_or(Keys::All, Keys::Only)
            }
        };
        let doubted = self.pick(step, &suspects).await?;
        if doubted.pieces.is_empty() {
            return Ok(Some(0));
        }

        let now = self.snapshot().await?;
        let was_rekeyed = now.catalog().tables.get(&table.id).is_some_and(|it| it.rekeyed_at > first_read.lsn());
        let keys_in = |piece| doubted.keys_in(piece, &shared.host.cores);
        let redone = match &repair {
            Repair::Hint { missing } => self.hint(&doubted, &[], *missing, step).await?,
            Repair::Resolve(resolution) => {
                self.resolve(resolution, &Keys::Only(doubted.live_hashes().collect()), step).await?
            }
            // Its rows may now be under other keys.
            Repair::Recheck(_) if was_rekeyed => return Ok(None),
            Repair::Recheck(rewrite) => {
                let mut redone = Run::new(&table, Some(Basis::new(&now, repair.clone())));
                let mut rows = Vec::new();
                for (index, piece) in doubted.pieces.iter().enumerate() {
                    rows.extend(self.rows_after(0, &table, &now, &keys_in(piece).await?).await?.into_iter().flatten());
                    if rows.len() >= shared.settings.max_read_set_keys || index + 1 == doubted.pieces.len() {
                        self.rewrite_rows(rewrite, &std::mem::take(&mut rows), None, &mut redone).await?;
                    }
                }
                redone
            }
            Repair::StartOver => return Ok(None),
            Repair::Verify => {
                for piece in &doubted.pieces {
                    let batch = doubted.load(piece, &Keys::All, &shared.host.cores).await?;
                    let keys = run::keys_of(&batch)?;
                    let entries_at = |snapshot| self.entries_after(step, &table, snapshot, &keys);
                    let (before, after) = futures::try_join!(entries_at(&first_read), entries_at(&now))?;
                    for ((before, after), change) in before.iter().zip(after).zip(batch.iter()) {
                        if before.row != after.row || after.outranks(&change?.1) {
                            let changed =
                                format!("another transaction changed a row of {} that this one used", table.name);
                            return Err(Error::retry(changed + "; nothing was written"));
                        }
                    }
                }
                return Ok(Some(0));
            }
        };

        if let Keys::All = suspects {
            self.run_at(step).pieces.clear();
        } else {
            for piece in &doubted.pieces {
                let keys = keys_in(piece).await?;
                self.run_at(step).make_void(keys);
            }
        }
        let dropped = doubted.live_hashes().count().saturating_sub(redone.len());
        self.steps.insert(step + 1, Step::Write(redone));
        Ok(Some(dropped as u64))
    }

    fn run_at(&mut self, step: usize) -> &mut Run {
        match &mut self.steps[step] {
            Step::Write(run) => run,
            Step::Ddl(..) => panic!("only runs are guarded"),
        }
    }

    /// A step's changes to these keys, gathered into full pieces so that each can be read again in one request.
    async fn pick(&mut self, step: usize, keys: &Keys) -> Result<Run> {
        let (run, shared) = (self.run_at(step).clone(), self.shared.clone());
        if let Keys::All = keys {
            return Ok(run);
        }
        let (mut picked, mut gathered) = (Run::new(&run.table, None), BatchBuilder::default());
        for (index, piece) in run.pieces.iter().enumerate() {
            for change in run.load(piece, keys, &shared.host.cores).await?.iter() {
                gathered.push(change?.1);
            }
            if gathered.size_bytes() >= shared.settings.batch_bytes || index + 1 == run.pieces.len() {
                let batch = std::mem::take(&mut gathered).finish(run.table.id, run.table.schema.version);
                self.keep(&mut picked, batch).await?;
            }
        }
        Ok(picked)
    }
}
