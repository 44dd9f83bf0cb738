//! Which keys were written between two LSNs, from the log's own entries. They reach much further back than the
//! ledger's memory of them.
//!
//! A staging that commits inside the stretch may have pieces before it:
//!
//! ```text
//! cut … stage{a} … since … stage{b} … commit … until         written: {a, b}
//! ```
//!
//! None spans a cut. So a search that meets such a commit begins again from the last cut before `since`.

use std::collections::BTreeMap;

use hashbrown::HashSet;
use silt_core::catalog::{Catalog, Edit};
use silt_core::change::KeyHashes;
use silt_core::{KeyHash, Lsn, Result, TableId};

use super::LogClient;
use crate::{Feed, Step};

/// The most hashes that a search keeps.
const MAX_KEYS: usize = 16 << 20;

impl LogClient {
    /// The keys written after `since`, at least up to `until`. `earlier` is any catalog from no later than `since`.
    ///
    /// `None` if it may be any: the entries are gone, there are too many, or the table was truncated.
    pub async fn keys_written(
        &self,
        table: TableId,
        earlier: &Catalog,
        since: Lsn,
        until: Lsn,
    ) -> Result<Option<HashSet<KeyHash>>> {
        let cut_of = |catalog: &Catalog| Some(catalog.checkpoint.as_ref()?.lsn).filter(|&cut| cut <= since);
        let cut = cut_of(&self.latest().catalog).or(cut_of(earlier)).unwrap_or(Lsn::ZERO);
        let (mut written, mut stagings) = (HashSet::new(), BTreeMap::<_, Vec<KeyHashes>>::new());
        let (mut after, mut is_from_cut) = (since, false);
        'search: while after < until {
            let Feed::Records { records, through, .. } = self.follow(after).await? else { return Ok(None) };
            for (lsn, step) in records.iter().flat_map(|record| record.steps.iter().map(|step| (record.lsn, step))) {
                let is_news = |changed: &TableId| *changed == table && lsn > since;
                match step {
                    Step::Write(batch) if is_news(&batch.table) => written.extend(batch.hashes.iter()),
                    Step::Edit(Edit::TruncateTable { table }) if is_news(table) => return Ok(None),
                    Step::CommitStaged { table, .. } if is_news(table) && !is_from_cut => {
                        (after, is_from_cut) = (cut, true);
                        continue 'search;
                    }
                    Step::Stage { id, batch } if is_from_cut && batch.table == table => {
                        // Copied, so as not to keep the whole entry in memory.
                        stagings.entry(*id).or_default().push(batch.hashes.iter().collect());
                    }
                    Step::CommitStaged { id, table, .. } if is_news(table) => {
                        written.extend(stagings.remove(id).iter().flatten().flat_map(KeyHashes::iter));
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
