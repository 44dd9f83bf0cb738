//! One member of a write set: changes to one table under one schema, in order, that all depend on the same read.
//!
//! After a conflict, some of its keys have to be computed again. They are not removed from it, since it may already be
//! staged in the log. They are made *void*, and their new changes follow in another `TableWrite`.

use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashSet;
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::change::{Action, Batch, BatchBuilder};
use silt_core::{ColumnId, KeyHash, Lsn, Result};
use silt_host::Cores;
use silt_log::{DeltaReport, Op, ReadSetKind, StagingId};
use silt_scan::reader::ReadSnapshot;

use crate::buffer::{Buffer, BufferedBatch, KeySet};
use crate::resources::Resources;

/// How many hashes may be held at once in a search for repeats, however few changes there are.
const ONE_PASS_HASHES: usize = 1 << 17;
/// The void keys of a staging travel in the commit's own entry. A write that has more is staged again without them.
const MAX_VOID_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct TableWrite {
    pub table: Arc<Table>,
    pub batches: Vec<BufferedBatch>,
    /// The keys of rows that it read and left as they are, and that PostgreSQL would have locked. They are encoded as deletes,
    /// but only ever join the read set.
    pub skipped: Vec<BufferedBatch>,
    /// Absent if the changes were made without reading.
    pub basis: Option<ReadBasis>,
    pub staged: Option<StagingId>,
    /// It deletes the keys that rows have moved from.
    pub rekeys: bool,
    pub coverage: ColumnCoverage,
    /// Another's `ALTER` has converted it, and it has yet to meet the `CHECK` constraints of the new schema.
    pub is_unchecked: bool,
    void: HashSet<KeyHash>,
    /// The keys that have become void since it was staged, and what they add to the commit.
    void_since_staged: Vec<Bytes>,
    void_bytes: usize,
}

/// Whether a write also sets the columns that someone adds to its table before it commits.
#[derive(Clone, Copy, PartialEq)]
pub enum ColumnCoverage {
    /// Each change says so itself: an upsert does, and a partial update does not.
    AsEncoded,
    /// It does not. Its changes are upserts only because the columns that its statement named are all that there are.
    NamedColumns,
    /// It was [`Self::NamedColumns`] and a column has been added, so its changes have become partial updates. They need
    /// hints before they can be committed.
    LacksHints,
}

/// The read that a write was computed from. The keys that were read are those that it changes, and those that it skipped.
#[derive(Clone)]
pub struct ReadBasis {
    pub snapshot: ReadSnapshot,
    /// What was read is known to be still true at this LSN.
    pub since: Lsn,
    pub repair: ConflictRepair,
    /// Whether the write is of partial updates, whose hints were read. A statement may ask for another repair than theirs.
    pub is_of_hints: bool,
}

/// What to do about keys that someone else has written since.
#[derive(Clone)]
pub enum ConflictRepair {
    /// Fetch the hints of these partial updates again. If they lack a column that a new row needs, their keys must
    /// still exist. If a `CHECK` has been tested on their merged rows, any change to those is a conflict.
    Hint { missing: Option<ColumnId>, is_checked: bool },
    /// The client has seen the statement's result, so fail if another has really written those rows.
    Verify,
    /// The client has been told which of these whole rows are written, so fail or start over if that has changed.
    VerifyVersions,
    /// Have the lone statement compute these keys again.
    Redo,
    /// The lone statement's rows cannot be redone one by one.
    StartOver,
    /// These keys must be new, so fail if they now have rows. Any other change is a plain upsert.
    RequireAbsent(Arc<KeySelection>),
}

impl ConflictRepair {
    pub fn read_set_kind(&self) -> ReadSetKind {
        if let Self::Hint { missing: None, is_checked: false } = self {
            ReadSetKind::HintsFresh
        } else {
            ReadSetKind::Unchanged
        }
    }

    pub fn is_bound_to_schema(&self) -> bool {
        matches!(self, Self::Redo)
    }
}

impl ReadBasis {
    pub fn new(snapshot: &ReadSnapshot, repair: ConflictRepair) -> Self {
        let is_of_hints = matches!(repair, ConflictRepair::Hint { .. });
        Self { snapshot: snapshot.clone(), since: snapshot.lsn(), repair, is_of_hints }
    }
}

/// Some keys, by hash, or all of them.
pub enum KeySelection {
    All,
    Only(HashSet<KeyHash>),
}

impl KeySelection {
    pub fn contains(&self, hash: KeyHash) -> bool {
        match self {
            Self::All => true,
            Self::Only(hashes) => hashes.contains(&hash),
        }
    }
}

impl TableWrite {
    pub fn new(table: &Arc<Table>, basis: Option<ReadBasis>) -> Self {
        Self {
            table: table.clone(),
            batches: vec![],
            skipped: vec![],
            basis,
            staged: None,
            rekeys: false,
            coverage: ColumnCoverage::AsEncoded,
            is_unchecked: false,
            void: HashSet::new(),
            void_since_staged: vec![],
            void_bytes: 0,
        }
    }

    /// Whether the table's next write would be committed and repaired in the same way as a part of this one.
    pub(crate) fn can_absorb(&self, next: &Self) -> bool {
        let has_same_basis = match (&self.basis, &next.basis) {
            (None, None) => true,
            (Some(ours), Some(theirs)) => {
                [ours, theirs].iter().all(|it| matches!(it.repair, ConflictRepair::Verify) && !it.is_of_hints)
                    && ours.snapshot.lsn() == theirs.snapshot.lsn()
                    && !(self.rekeys || next.rekeys)
                    && self.table.schema.version_column.is_none()
            }
            _ => false,
        };
        has_same_basis && self.coverage == next.coverage && self.table.schema.version == next.table.schema.version
    }

    /// Every batch costs the log and the delta far more than a row does, so small ones are joined.
    pub(crate) fn absorb(&mut self, mut next: Self) {
        self.skipped.append(&mut next.skipped);
        self.batches.append(&mut next.batches);
        while let [.., earlier, later] = &mut self.batches[..]
            && let Some(joined) = earlier.joined(later)
        {
            *earlier = joined;
            self.batches.pop();
        }
    }

    pub fn has_hash(&self, hash: KeyHash) -> bool {
        self.batches.iter().any(|buffered| buffered.hashes.iter().any(|other| other == hash))
    }

    /// How many changes it holds, void ones included.
    #[expect(clippy::len_without_is_empty, reason = "callers ask `is_void` instead")]
    pub fn len(&self) -> usize {
        self.batches.iter().map(|buffered| buffered.hashes.len()).sum()
    }

    pub fn size_bytes(&self) -> u64 {
        self.batches.iter().map(BufferedBatch::size_bytes).sum()
    }

    /// What it adds to the part of the delta that cannot spill.
    pub fn unspillable_bytes(&self) -> u64 {
        DeltaReport::unspillable_bytes_of(self.len(), self.batches.iter().map(|it| it.footprint.extra_key_bytes).sum())
    }

    pub fn live_hashes(&self) -> impl Iterator<Item = KeyHash> {
        self.batches.iter().flat_map(|buffered| buffered.hashes.iter()).filter(|hash| !self.void.contains(hash))
    }

    /// Its changes and its skipped keys.
    pub(crate) fn batches_read(&self) -> impl Iterator<Item = &BufferedBatch> {
        self.batches.iter().chain(&self.skipped)
    }

    /// The keys of its read set.
    pub fn hashes_read(&self) -> impl Iterator<Item = KeyHash> {
        self.batches_read().flat_map(|buffered| buffered.hashes.iter()).filter(|hash| !self.void.contains(hash))
    }

    /// At least as many as [`Self::hashes_read`].
    pub(crate) fn keys_read(&self) -> usize {
        self.batches_read().map(|buffered| buffered.hashes.len()).sum()
    }

    /// The hashes that several changes have, each once. It sorts a few at a time, so it needs about one byte for each change.
    pub fn repeated_hashes(&self) -> impl Iterator<Item = KeyHash> {
        let passes = if self.len() > ONE_PASS_HASHES { 8 } else { 1 };
        (0..passes).flat_map(move |pass| {
            let sorted = self.live_hashes().filter(|hash| hash.0 % passes == pass).sorted_unstable();
            sorted.dedup_with_count().filter(|&(count, _)| count > 1).map(|(_, hash)| hash)
        })
    }

    /// Whether some key is written twice, with no delete in between.
    pub async fn repeats_a_key(&self, keys: &KeySelection, resources: &Resources) -> Result<bool> {
        let mut repeated = self.repeated_hashes().filter(|&hash| keys.contains(hash));
        loop {
            // Two keys can have one hash, so the keys themselves decide.
            let some = HashSet::from_iter(repeated.by_ref().take(ONE_PASS_HASHES));
            if some.is_empty() {
                return Ok(false);
            }
            let (some, mut written) = (KeySelection::Only(some), KeySet::new(&resources.budgets));
            for buffered in &self.batches {
                for change in self.load(buffered, &some, &resources.host.cores).await?.iter() {
                    let (_, change) = change?;
                    if matches!(change.action, Action::Delete) {
                        written.remove(change.key);
                    } else if !written.insert(change.key)? {
                        return Ok(true);
                    }
                }
            }
        }
    }

    /// Whether all its keys are void.
    pub fn is_void(&self) -> bool {
        self.hashes_read().next().is_none()
    }

    /// Reads the changes that one of its batches has for these keys, leaving out the void ones.
    pub async fn load(&self, buffered: &BufferedBatch, keys: &KeySelection, cores: &Cores) -> Result<Batch> {
        let table = self.table.id;
        let schema = self.table.schema.version;
        let wanted = |hash| keys.contains(hash) && !self.void.contains(&hash);
        let mut picked = BatchBuilder::default();
        if buffered.hashes.iter().any(wanted) {
            let whole =
                Batch { table, schema, hashes: buffered.hashes.clone(), changes: buffered.changes(cores).await? };
            if whole.hashes.iter().all(wanted) {
                return Ok(whole);
            }
            for change in whole.iter() {
                let (hash, change) = change?;
                if wanted(hash) {
                    picked.push(change);
                }
            }
        }
        Ok(picked.finish(table, schema))
    }

    pub async fn keys_in(&self, buffered: &BufferedBatch, cores: &Cores) -> Result<Vec<Bytes>> {
        keys_of(&self.load(buffered, &KeySelection::All, cores).await?)
    }

    pub fn make_void(&mut self, keys: Vec<Bytes>) {
        self.void.extend(keys.iter().map(|key| KeyHash::of(key)));
        self.void_bytes += keys.iter().map(|key| key.len() + size_of::<u64>()).sum::<usize>();
        if self.staged.is_some() && self.void_bytes <= MAX_VOID_BYTES {
            // Copied, so as not to keep a spilled batch in memory.
            self.void_since_staged.extend(keys.iter().map(|key| Bytes::copy_from_slice(key)));
        } else {
            self.set_staged(None);
        }
    }

    /// A staging has the changes that are not void when it is made.
    pub(crate) fn set_staged(&mut self, staged: Option<StagingId>) {
        self.staged = staged;
        self.void_since_staged = Vec::new();
        self.void_bytes = 0;
    }

    /// What commits its staging, if it has one.
    pub(crate) fn staged_op(&self) -> Option<Op> {
        self.staged.map(|id| Op::Staged { id, void: self.void_since_staged.clone() })
    }

    /// Its changes to these keys and its skipped ones, gathered into full batches so that each can be read again in one request.
    /// They have a buffer of their own, which is freed with it.
    pub(crate) async fn pick(&self, keys: &KeySelection, resources: &Resources) -> Result<(Self, Buffer)> {
        let mut buffer = Buffer::new(&resources.budgets, &resources.settings);
        if let KeySelection::All = keys {
            return Ok((
                Self { batches: self.batches_read().cloned().collect(), skipped: vec![], ..self.clone() },
                buffer,
            ));
        }
        let mut picked = Self::new(&self.table, None);
        let mut gathered = BatchBuilder::default();
        let mut batches = self.batches_read().peekable();
        while let Some(buffered) = batches.next() {
            for change in self.load(buffered, keys, &resources.host.cores).await?.iter() {
                gathered.push(change?.1);
            }
            if gathered.size_bytes() >= resources.settings.batch_bytes || batches.peek().is_none() {
                let batch = std::mem::take(&mut gathered).finish(self.table.id, self.table.schema.version);
                if !batch.is_empty() {
                    picked.batches.push(buffer.keep(&resources.host, batch).await?);
                }
            }
        }
        Ok((picked, buffer))
    }
}

pub fn keys_of(batch: &Batch) -> Result<Vec<Bytes>> {
    batch.iter().map(|change| Ok(batch.changes.slice_ref(change?.1.key))).collect()
}
