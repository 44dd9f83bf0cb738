//! Goes through queued changes in order, and does to their children what InnoDB did.
//!
//! It holds only the rows that the changes touch. Any other is as the mirror had it before the first of them, and is fetched when a
//! parent's key is first wanted, along with the children of every other key that is likely to be.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use silt_core::catalog::{DatabaseSource, KeyAction, KeyComparison, OriginCascade, OriginTable};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::search::{self, EncodedKey, ReferenceKey, primary_key, reference_key, size_bytes};
use super::{FollowedCascade, MAX_QUEUED_PARENTS, ParentChange, QueuedChange};
use crate::apply::ChangeApplier;
use crate::changes::SentChange;
use crate::postgres::pgoutput::{SentRow, SentValue};

/// The fetched rows may take this many times what a source may gather of its stream, and at least the second.
const FETCHED_RATIO: usize = 32;
const MIN_FETCHED_BYTES: usize = 4 << 20;
/// Each search goes through all the changes of the open transaction, so past this many a copy costs less.
const MAX_OPEN_CHANGES: u64 = 500_000;

/// The numbers are indexes of cascades.
pub(super) enum ReplayFailure {
    TooLarge(usize),
    Inexact(usize, &'static str),
    Error(Error),
}

impl From<Error> for ReplayFailure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

/// What is known of the rows that refer to their parents by one foreign key.
#[derive(Default)]
struct KnownChildren {
    /// The rows that have had each key at some time. Those whose key is not plain are all under one.
    by_key: HashMap<ReferenceKey, Vec<EncodedKey>>,
    /// The keys that are likely to be wanted, with the next of them last.
    foreseen: Vec<SentRow>,
    fetched: HashSet<ReferenceKey>,
}

pub(super) struct CascadeReplay<'a> {
    cascades: &'a [FollowedCascade],
    source: Arc<DatabaseSource>,
    /// By the place of the table and the primary key. `None` is a row that has been deleted.
    rows: HashMap<(usize, EncodedKey), Option<SentRow>>,
    /// For each cascade.
    children: Vec<KnownChildren>,
    /// By the place of each table, the cascades of which it is the child, and those of which it is the parent.
    as_child: Vec<Vec<usize>>,
    as_parent: Vec<Vec<usize>>,
    room_bytes: usize,
    /// Each has the place of its table, and its size.
    changes: Vec<(usize, SentChange, usize)>,
}

fn referring(key: &OriginCascade, child: &SentRow) -> SentRow {
    key.columns.iter().map(|column| child[column.in_child].clone()).collect()
}

fn referred_to(key: &OriginCascade, parent: &SentRow) -> SentRow {
    key.columns.iter().map(|column| parent[column.in_parent].clone()).collect()
}

impl<'a> CascadeReplay<'a> {
    /// Returns the logged changes with those that they caused. It only reads through the applier.
    pub async fn run(
        cascades: &'a [FollowedCascade],
        queued: &[QueuedChange],
        applier: &mut ChangeApplier<'_>,
    ) -> Result<Vec<(usize, SentChange, usize)>, ReplayFailure> {
        let source = applier.run.source.clone();
        let mut replay = Self {
            cascades,
            rows: HashMap::new(),
            children: cascades.iter().map(|_| KnownChildren::default()).collect(),
            as_child: vec![Vec::new(); source.tables.len()],
            as_parent: vec![Vec::new(); source.tables.len()],
            room_bytes: MIN_FETCHED_BYTES.max(FETCHED_RATIO * applier.run.node.gathered_bytes()),
            changes: Vec::new(),
            source,
        };
        for (index, cascade) in cascades.iter().enumerate() {
            cascade.child.into_iter().for_each(|place| replay.as_child[place].push(index));
            cascade.parent.into_iter().for_each(|place| replay.as_parent[place].push(index));
        }
        for change in queued {
            if let QueuedChange::Logged { place, change: SentChange { new: Some(row), .. }, .. } = change {
                replay.foresee(*place, row);
            }
        }
        for change in queued.iter().rev() {
            if let QueuedChange::OfParent(parent) = change {
                replay.children[parent.cascade].foreseen.push(parent.old_key.clone());
            }
        }
        for change in queued {
            match change {
                QueuedChange::Logged { place, change, bytes } => {
                    replay.apply(*place, SentChange::new(change.old.clone(), change.new.clone()), *bytes)?;
                }
                QueuedChange::OfParent(parent) => {
                    let mut caused = replay.cascade(parent, applier).await?;
                    while let Some(next) = caused.pop() {
                        caused.extend(replay.cascade(&next, applier).await?);
                    }
                }
            }
            tokio::task::consume_budget().await;
        }
        Ok(replay.changes)
    }

    fn table(&self, place: usize) -> &OriginTable {
        &self.source.tables[place].origin
    }

    /// A cascade may reach this row, and would then want its children.
    fn foresee(&mut self, place: usize, row: &SentRow) {
        for &next in &self.as_parent[place] {
            self.children[next].foreseen.push(referred_to(&self.cascades[next].key, row));
        }
    }

    fn apply(&mut self, place: usize, change: SentChange, bytes: usize) -> Result<()> {
        if let Some(old) = &change.old {
            self.rows.insert((place, primary_key(self.table(place), old)?), None);
        }
        if let Some(new) = &change.new {
            self.hold(place, primary_key(self.table(place), new)?, new.clone())?;
        }
        self.changes.push((place, change, bytes));
        Ok(())
    }

    fn hold(&mut self, place: usize, id: EncodedKey, row: SentRow) -> Result<()> {
        for &index in &self.as_child[place] {
            let declared = &self.cascades[index].key;
            if let Some(key) = reference_key(declared, self.table(place), &referring(declared, &row))? {
                self.children[index].by_key.entry(key).or_default().push(id.clone());
            }
        }
        self.rows.insert((place, id), Some(row));
        Ok(())
    }

    /// Changes the parent's children, and returns what that means for theirs.
    async fn cascade(
        &mut self,
        &ParentChange { cascade: index, ref old_key, ref new_key }: &ParentChange,
        applier: &mut ChangeApplier<'_>,
    ) -> Result<Vec<ParentChange>, ReplayFailure> {
        let cascade = &self.cascades[index];
        let replacement = match cascade.action(new_key.is_none()) {
            KeyAction::Refuse => return Ok(Vec::new()),
            KeyAction::Cascade => new_key.clone(),
            KeyAction::SetNull => Some(vec![SentValue::Null; cascade.key.columns.len()]),
        };
        let Some(place) = cascade.child else {
            return match self.goes_further(&cascade.key, replacement.is_none()) {
                true => Err(ReplayFailure::Inexact(index, "goes on from there, and that table is not being followed")),
                false => Ok(Vec::new()),
            };
        };
        let mut caused = Vec::new();
        for old in self.take_children(index, place, old_key, applier).await? {
            if replacement.as_ref().is_some_and(|values| self.depends_on_order(index, place, values)) {
                return Err(ReplayFailure::Inexact(index, "has changed columns that another foreign key has too"));
            }
            let new = replacement.as_ref().map(|values| {
                let mut new = old.clone();
                cascade.key.columns.iter().zip(values).for_each(|(column, value)| new[column.in_child] = value.clone());
                new
            });
            for &next in &self.as_parent[place] {
                let key_in = |row| referred_to(&self.cascades[next].key, row);
                let (old_key, new_key) = (key_in(&old), new.as_ref().map(key_in));
                if new_key.as_ref() != Some(&old_key) {
                    caused.push(ParentChange { cascade: next, old_key, new_key });
                }
            }
            let bytes = size_bytes(&old) - size_of_val(&old[..]);
            self.apply(place, SentChange::new(Some(old), new), bytes)?;
        }
        Ok(caused)
    }

    /// Whether a cascade that deletes its children, or else changes their columns, can set off another.
    fn goes_further(&self, key: &OriginCascade, is_delete: bool) -> bool {
        let is_changed = |column: usize| is_delete || key.columns.iter().any(|it| it.in_child == column);
        self.cascades.iter().filter(|next| next.key.parent == key.child).any(|next| {
            next.action(is_delete) != KeyAction::Refuse && next.key.columns.iter().any(|it| is_changed(it.in_parent))
        })
    }

    /// Whether giving a child these values could hide it, or its own children, from a cascade that InnoDB may have run first.
    fn depends_on_order(&self, index: usize, place: usize, values: &SentRow) -> bool {
        let columns = |index: usize| self.cascades[index].key.columns.iter().map(|column| column.in_child);
        let mut of_others = self.as_child[place].iter().filter(|&&other| other != index).flat_map(|&it| columns(it));
        of_others.any(|other| columns(index).any(|own| own == other))
            || (values.contains(&SentValue::Null) && self.goes_further(&self.cascades[index].key, false))
    }

    /// Returns the rows that now refer to a key. The caller must change them all.
    async fn take_children(
        &mut self,
        index: usize,
        place: usize,
        values: &SentRow,
        applier: &mut ChangeApplier<'_>,
    ) -> Result<Vec<SentRow>, ReplayFailure> {
        let declared = &self.cascades[index].key;
        let incomparable = Err(ReplayFailure::Inexact(index, "has keys that only the server can compare"));
        if declared.columns.iter().any(|column| column.comparison == KeyComparison::Unknown) {
            return incomparable;
        }
        let key = match reference_key(declared, self.table(place), values)? {
            None => return Ok(Vec::new()),
            Some(ReferenceKey::NotPlain) => return incomparable,
            Some(key) => key,
        };
        if !self.children[index].fetched.contains(&key) {
            self.children[index].foreseen.push(values.clone());
            Box::pin(self.fetch(index, place, applier)).await?;
        }
        let mut children = Vec::new();
        for key in [ReferenceKey::NotPlain, key] {
            let mut ids = self.children[index].by_key.remove(&key).unwrap_or_default();
            ids.sort_unstable();
            ids.dedup();
            for row in ids.into_iter().filter_map(|id| self.rows[&(place, id)].as_ref()) {
                let own = referring(declared, row);
                if reference_key(declared, self.table(place), &own)?.as_ref() != Some(&key) {
                    continue;
                }
                let mut pairs = declared.columns.iter().zip(own.iter().zip(values));
                if pairs.any(|(column, (own, wanted))| column.comparison == KeyComparison::Collated && own != wanted) {
                    return incomparable;
                }
                children.push(row.clone());
            }
        }
        Ok(children)
    }

    async fn fetch(
        &mut self,
        index: usize,
        place: usize,
        applier: &mut ChangeApplier<'_>,
    ) -> Result<(), ReplayFailure> {
        if applier.open_changes() > MAX_OPEN_CHANGES {
            return Err(ReplayFailure::Inexact(index, "is in too large a transaction"));
        }
        let (declared, table) = (&self.cascades[index].key, self.source.tables[place].origin.clone());
        let known = &mut self.children[index];
        let mut wanted = HashMap::new();
        while wanted.len() < 4 * MAX_QUEUED_PARENTS
            && let Some(values) = known.foreseen.pop()
        {
            if let Some(key @ ReferenceKey::Plain(_)) = reference_key(declared, &table, &values)?
                && known.fetched.insert(key.clone())
            {
                wanted.insert(key, values);
            }
        }
        let found = match search::children(applier, place, declared, &wanted, &mut self.room_bytes).await {
            Err(error) if error.sql_state() == SqlState::LIMIT_EXCEEDED => None,
            found => found?,
        };
        for row in found.ok_or(ReplayFailure::TooLarge(index))? {
            let id = primary_key(&table, &row)?;
            self.foresee(place, &row);
            if !self.rows.contains_key(&(place, id.clone())) {
                self.hold(place, id, row)?;
            }
        }
        Ok(())
    }
}
