//! The keys that a write may not add, which only a look at the stored rows can tell.

use std::collections::HashSet;
use std::sync::Arc;

use futures::TryStreamExt;
use silt_core::Result;
use silt_core::access::RoleId;
use silt_core::catalog::Table;
use silt_core::change::{Batch, MAX_KEY_BYTES, key_too_long};
use silt_query::QuerySettings;

use super::Workspace;
use crate::jsonb_keys;
use crate::table_write::{KeySelection, TableWrite, keys_of};
use crate::values::assign;
use crate::values::literal::Bindings;

impl Workspace {
    /// Adds a batch to a write that is still being built.
    pub async fn keep(&mut self, write: &mut TableWrite, batch: Batch) -> Result<()> {
        let kept = write.batches.len();
        self.writes.keep(&self.resources.host, write, batch.clone()).await?;
        if write.batches[kept..].iter().any(|buffered| buffered.footprint.longest_key_bytes > MAX_KEY_BYTES) {
            Box::pin(self.refuse_new_long_keys(&write.table, &batch)).await?;
        }
        if jsonb_keys::is_in(&write.table.schema) {
            Box::pin(self.refuse_second_spellings(&write.table, &batch)).await?;
        }
        Ok(())
    }

    /// Keeps a [`JSONB` key](jsonb_keys) from getting a second row under another spelling.
    async fn refuse_second_spellings(&mut self, table: &Table, batch: &Batch) -> Result<()> {
        let (keys, shortest): (Vec<_>, Vec<_>) = jsonb_keys::with_numbers(&table.schema, batch)?.into_iter().unzip();
        if keys.is_empty() {
            return Ok(());
        }
        let snapshot = self.snapshot().await?;
        let rows = self.overlay().presence_after(self.writes.len(), table, &snapshot, &keys).await?;
        let (mut new_keys, mut has_longer) = (HashSet::new(), false);
        for ((key, shortest), entry) in keys.iter().zip(shortest).zip(rows) {
            match (*key == shortest, entry.row.is_some()) {
                (true, true) => {}
                (true, false) => _ = new_keys.insert(shortest),
                (false, true) => has_longer = true,
                (false, false) => return Err(jsonb_keys::not_shortest(table)),
            }
        }
        if has_longer {
            // Someone may delete that row meanwhile, and add the shortest spelling.
            self.read_whole_table(table.id).await?;
        }
        if new_keys.is_empty() {
            return Ok(());
        }
        let catalog = self.catalog().await?;
        let search = jsonb_keys::search(catalog.tables.get(&table.id).map_or(table, |present| present));
        // The statement's own query may still be reading its overlays.
        let statements_memory = self.overlay_memory.take();
        let scope = self.scope_without_noting(&search, &KeySelection::All).await;
        let _memory = std::mem::replace(&mut self.overlay_memory, statements_memory);
        // The client is shown none of the rows, and so needs no right to read them.
        let bindings = Bindings {
            statement: Arc::default(),
            parameters: vec![],
            settings: Arc::<QuerySettings>::default().with_role(RoleId::ADMIN),
            now_micros: self.began_micros,
        };
        let mut stored = self.resources.engine.run(bindings.query(search, &scope?)).await?;
        while let Some(batch) = stored.try_next().await? {
            let outputs = assign::outputs(&batch, bindings.zone())?;
            let shortest = |row| jsonb_keys::shortest_key(&table.schema, outputs.iter().map(|it| it.values.get(row)));
            if (0..batch.num_rows()).filter_map(shortest).any(|key| new_keys.contains(&key)) {
                return Err(jsonb_keys::spelled_otherwise(table));
            }
        }
        Ok(())
    }

    /// A row whose key is from before there was a limit can still be changed and deleted.
    async fn refuse_new_long_keys(&mut self, table: &Table, batch: &Batch) -> Result<()> {
        let mut keys = keys_of(batch)?;
        keys.retain(|key| key.len() > MAX_KEY_BYTES);
        let snapshot = self.snapshot().await?;
        let rows = self.overlay().presence_after(0, table, &snapshot, &keys).await?;
        if rows.iter().all(|entry| entry.row.is_some()) { Ok(()) } else { Err(key_too_long()) }
    }
}
