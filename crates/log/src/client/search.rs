//! Finds the keys that were written between two LSNs, once the state machine has forgotten them. The leader can tell for the last
//! half minute. Further back, it takes a search of the log's own entries.
//!
//! A staging that commits inside the range may have pieces before it:
//!
//! ```text
//! checkpoint … stage{a} … since … stage{b} … commit … until         written: {a, b}
//! ```
//!
//! No staging spans a checkpoint. So a search that meets such a commit begins again from the last checkpoint before
//! `since`.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use itertools::Itertools;
use silt_core::catalog::{Catalog, Edit};
use silt_core::change::KeyHashes;
use silt_core::{KeyHash, Lsn, Result, TableId};

use super::LogClient;
use crate::messages::FindWrittenKeys;
use crate::{Feed, Step};

/// The most hashes that a search keeps.
const MAX_KEYS: usize = 16 << 20;
const MAX_KEYS_IN_REQUEST: usize = 1 << 20;

impl LogClient {
    /// Those of these keys that were written after `after`, up to `through`. Returns `None` if the leader cannot tell.
    pub async fn keys_written_lately(
        &self,
        table: TableId,
        mut keys: impl Iterator<Item = KeyHash>,
        after: Lsn,
        through: Lsn,
    ) -> Result<Option<KeyHashes>> {
        let mut found = Vec::new();
        loop {
            let keys = KeyHashes::from_iter(keys.by_ref().take(MAX_KEYS_IN_REQUEST));
            if keys.is_empty() {
                return Ok(Some(found.iter().map(KeyHashes::iter).kmerge().collect()));
            }
            match self.link().ask(&FindWrittenKeys { table, keys, after, through }).await? {
                Some(written) => found.push(written),
                None => return Ok(None),
            }
        }
    }

    /// The wanted keys that were written after `since`, at least up to `until`. `earlier` is any catalog from no later than `since`.
    ///
    /// Returns `None` if any key may have been written: the entries are gone, there are too many keys, or the table was
    /// truncated or bulk loaded.
    pub async fn keys_written(
        &self,
        table: TableId,
        earlier: &Catalog,
        since: Lsn,
        until: Lsn,
        wants: impl Fn(&KeyHash) -> bool + Sync,
    ) -> Result<Option<HashSet<KeyHash>>> {
        let checkpoint_of = |catalog: &Catalog| Some(catalog.checkpoint.as_ref()?.lsn).filter(|&lsn| lsn <= since);
        let checkpoint_lsn = checkpoint_of(&self.latest().catalog).or(checkpoint_of(earlier)).unwrap_or(Lsn::ZERO);
        let mut written = HashSet::new();
        let mut stagings = BTreeMap::<_, Vec<KeyHashes>>::new();
        let mut after = since;
        let mut has_restarted = false;
        'search: while after < until {
            let Feed::Records { records, through, .. } = self.follow(after).await? else { return Ok(None) };
            for (lsn, step) in records.iter().flat_map(|record| record.steps.iter().map(|step| (record.lsn, step))) {
                let is_wanted = |changed: &TableId| *changed == table && lsn > since;
                match step {
                    Step::Write(batch) if is_wanted(&batch.table) => written.extend(batch.hashes.iter().filter(&wants)),
                    Step::Edit(Edit::TruncateTable { table } | Edit::CommitLoad { table, .. }) if is_wanted(table) => {
                        return Ok(None);
                    }
                    Step::CommitStaged { table, .. } if is_wanted(table) && !has_restarted => {
                        after = checkpoint_lsn;
                        has_restarted = true;
                        continue 'search;
                    }
                    Step::Stage { id, batch } if has_restarted && batch.table == table => {
                        // Copied, so as not to keep the whole entry in memory.
                        stagings.entry(*id).or_default().push(batch.hashes.iter().collect());
                    }
                    Step::CommitStaged { id, table, .. } if is_wanted(table) => {
                        written.extend(stagings.remove(id).iter().flatten().flat_map(KeyHashes::iter).filter(&wants));
                    }
                    Step::CommitStaged { id, .. } | Step::AbortStaged { id } => drop(stagings.remove(id)),
                    _ => {}
                }
            }
            if written.len() + stagings.values().flatten().map(KeyHashes::len).sum::<usize>() > MAX_KEYS {
                return Ok(None);
            }
            after = through;
        }
        Ok(Some(written))
    }
}
