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

use bytes::Bytes;
use hashbrown::HashSet;
use itertools::Itertools;
use silt_core::catalog::{Catalog, Edit};
use silt_core::change::{Batch, KeyHashes};
use silt_core::{KeyHash, Lsn, Result, TableId};

use super::LogClient;
use crate::messages::FindWrittenKeys;
use crate::{Feed, Step};

/// The most keys that a search keeps.
const MAX_KEYS: usize = 16 << 20;
const MAX_KEYS_IN_REQUEST: usize = 1 << 20;

/// How much of a table's writes a search has seen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SearchExtent {
    Everything,
    /// The table was also truncated or bulk loaded, and no entry has those keys.
    ChangesByKey,
    /// The entries are gone, or there are too many keys.
    Unknown,
}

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
        let mut written = HashSet::new();
        let pick = |batch: &Batch| Ok(Vec::from_iter(batch.hashes.iter().filter(&wants)));
        let keep = |_, hashes: Vec<KeyHash>, _: &[Bytes]| {
            written.extend(hashes);
            written.len()
        };
        let extent = self.search_writes(table, earlier, since, until, pick, keep).await?;
        Ok((extent == SearchExtent::Everything).then_some(written))
    }

    /// Goes through a table's writes after `since`, at least up to `until`. `pick` copies out what is wanted of a batch. `keep` is
    /// given that in the order of the commits, with the commit's LSN and its void keys, and returns how many keys it now holds. It may be
    /// given the first writes twice.
    pub async fn search_writes<T>(
        &self,
        table: TableId,
        earlier: &Catalog,
        since: Lsn,
        until: Lsn,
        pick: impl Fn(&Batch) -> Result<Vec<T>>,
        mut keep: impl FnMut(Lsn, Vec<T>, &[Bytes]) -> usize,
    ) -> Result<SearchExtent> {
        let checkpoint_of = |catalog: &Catalog| Some(catalog.checkpoint.as_ref()?.lsn).filter(|&lsn| lsn <= since);
        let checkpoint_lsn = checkpoint_of(&self.latest().catalog).or(checkpoint_of(earlier)).unwrap_or(Lsn::ZERO);
        let mut kept = 0;
        let mut extent = SearchExtent::Everything;
        let mut stagings = BTreeMap::<_, Vec<T>>::new();
        let mut after = since;
        let mut has_restarted = false;
        'search: while after < until {
            let Feed::Records { records, through, .. } = self.follow(after).await? else {
                return Ok(SearchExtent::Unknown);
            };
            for (lsn, step) in records.iter().flat_map(|record| record.steps.iter().map(|step| (record.lsn, step))) {
                let is_wanted = |changed: &TableId| *changed == table && lsn > since;
                match step {
                    Step::Write(batch) if is_wanted(&batch.table) => kept = keep(lsn, pick(batch)?, &[]),
                    Step::Edit(Edit::TruncateTable { table } | Edit::CommitLoad { table, .. }) if is_wanted(table) => {
                        extent = SearchExtent::ChangesByKey;
                    }
                    Step::CommitStaged { table, .. } if is_wanted(table) && !has_restarted => {
                        after = checkpoint_lsn;
                        has_restarted = true;
                        continue 'search;
                    }
                    Step::Stage { id, batch } if has_restarted && batch.table == table => {
                        stagings.entry(*id).or_default().extend(pick(batch)?);
                    }
                    Step::CommitStaged { id, table, void } if is_wanted(table) => {
                        kept = keep(lsn, stagings.remove(id).unwrap_or_default(), void);
                    }
                    Step::CommitStaged { id, .. } | Step::AbortStaged { id } => drop(stagings.remove(id)),
                    _ => {}
                }
            }
            if kept + stagings.values().map(Vec::len).sum::<usize>() > MAX_KEYS {
                return Ok(SearchExtent::Unknown);
            }
            after = through;
        }
        Ok(extent)
    }
}
