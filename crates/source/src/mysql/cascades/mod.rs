//! The changes that cascading foreign keys make, which InnoDB leaves out of the binary log. They are made again here, from the mirror.
//!
//! ```text
//! the log has     delete orders 7
//! the mirror has  lines (7, 1), lines (7, 2), and notes that refer to those
//! so the commit   deletes them all, at that place among the log's other changes
//! ```
//!
//! To find a row's children takes a scan of their table. So from the first change that can cascade, changes wait in a queue, and are
//! then [replayed](replay) in order, with one scan of each foreign key for them all.
//!
//! Each table's description has every foreign key that can reach it, through any number of tables. Wherever the mirror cannot tell
//! exactly what InnoDB did, the tables that it may have reached are copied again.

pub(super) mod declared;
mod replay;
mod search;

use std::collections::BTreeMap;

use bytes::Bytes;
use silt_core::Result;
use silt_core::catalog::{DatabaseSource, KeyAction, KeyComparison, MirrorState, OriginCascade};

use self::replay::{CascadeReplay, ReplayFailure};
use super::binlog;
use super::connection::MysqlPacket;
use super::values::LoggedType;
use crate::apply::ChangeApplier;
use crate::changes::SentChange;
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::{SourceSetback, StaleTables};
use crate::socket::malformed;

/// The queue is replayed once it has this many changes of parents.
const MAX_QUEUED_PARENTS: usize = 2000;

/// A foreign key that can reach a followed table.
struct FollowedCascade {
    key: OriginCascade,
    /// The places of its own two tables, if they are followed.
    parent: Option<usize>,
    child: Option<usize>,
    /// The places of all the followed tables that it can reach.
    reached: Vec<usize>,
}

/// The delete of a row that others may refer to, or a change to the columns that they refer to.
struct ParentChange {
    cascade: usize,
    old_key: SentRow,
    new_key: Option<SentRow>,
}

enum QueuedChange {
    Logged { place: usize, change: SentChange, bytes: usize },
    OfParent(ParentChange),
}

pub(super) struct CascadeQueue {
    cascades: Vec<FollowedCascade>,
    /// Their indexes, by the schemas and names of their parents.
    by_parent: BTreeMap<[Bytes; 2], Vec<usize>>,
    /// By the place of each table, whether a cascade can change it.
    is_reached: Vec<bool>,
    queued: Vec<QueuedChange>,
    queued_parents: usize,
    queued_bytes: usize,
}

impl FollowedCascade {
    fn action(&self, is_delete: bool) -> KeyAction {
        if is_delete { self.key.on_delete } else { self.key.on_update }
    }
}

impl CascadeQueue {
    pub fn new(source: &DatabaseSource) -> Self {
        let followed = || source.tables.iter().enumerate().filter(|(_, table)| table.state == MirrorState::Following);
        let places = BTreeMap::from_iter(followed().map(|(place, it)| ([&it.origin.schema, &it.origin.name], place)));
        let mut reached = BTreeMap::<_, Vec<_>>::new();
        for (place, table) in followed() {
            table.origin.cascades.iter().for_each(|key| reached.entry(key).or_default().push(place));
        }
        let (mut cascades, mut by_parent) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (key, reached) in reached {
            let [parent, child] = [&key.parent, &key.child].map(|name| places.get(&name.each_ref()).copied());
            by_parent.entry(key.parent.clone().map(Bytes::from)).or_default().push(cascades.len());
            cascades.push(FollowedCascade { key: key.clone(), parent, child, reached });
        }
        let is_reached = source.tables.iter().map(|table| !table.origin.cascades.is_empty()).collect();
        Self { cascades, by_parent, is_reached, queued: Vec::new(), queued_parents: 0, queued_bytes: 0 }
    }

    /// The cascades that begin at a table, which need not be followed itself.
    pub fn of_parent(&self, name: &[Bytes; 2]) -> Vec<usize> {
        self.by_parent.get(name).cloned().unwrap_or_default()
    }

    /// The places of the tables that they can change.
    pub fn reached_by(&self, cascades: &[usize]) -> impl Iterator<Item = usize> {
        cascades.iter().flat_map(|&cascade| self.cascades[cascade].reached.iter().copied())
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    pub async fn add_logged(
        &mut self,
        applier: &mut ChangeApplier<'_>,
        place: usize,
        change: SentChange,
        bytes: usize,
    ) -> Result<()> {
        if self.is_empty() || !self.is_reached[place] {
            return applier.change(place, change, bytes).await;
        }
        self.queued_bytes += bytes;
        self.queued.push(QueuedChange::Logged { place, change, bytes });
        Ok(())
    }

    /// Reads the old image of a parent's row, and the new one if it `has_new`.
    pub fn add_parent(
        &mut self,
        source: &DatabaseSource,
        cascades: &[usize],
        types: &[LoggedType],
        rows: &mut MysqlPacket,
        has_new: bool,
    ) -> Result<()> {
        let old = binlog::next_image(rows, types)?;
        let new = has_new.then(|| binlog::next_image(rows, types)).transpose()?;
        for &index in cascades {
            let cascade = &self.cascades[index];
            let columns = &cascade.key.columns;
            if columns.iter().any(|column| column.in_parent >= types.len()) {
                return Err(malformed());
            }
            let is_kept = |new: &Vec<_>| columns.iter().all(|it| new[it.in_parent] == old[it.in_parent]);
            if cascade.action(!has_new) == KeyAction::Refuse || new.as_ref().is_some_and(is_kept) {
                continue;
            }
            // The parent's types are its child's, or else no key is needed.
            let child = cascade.child.filter(|_| columns.iter().all(|it| it.comparison != KeyComparison::Unknown));
            let key_in = |image: &Vec<Option<Bytes>>| -> Result<SentRow> {
                let Some(child) = child else { return Ok(Vec::new()) };
                let values = columns.iter().map(|column| match image[column.in_parent].clone() {
                    None => Ok(SentValue::Null),
                    Some(bytes) => binlog::next_value(
                        &mut MysqlPacket(bytes),
                        types[column.in_parent],
                        &source.tables[child].origin,
                        column.in_child,
                    ),
                });
                values.collect()
            };
            let (old_key, new_key) = (key_in(&old)?, new.as_ref().map(key_in).transpose()?);
            self.queued.push(QueuedChange::OfParent(ParentChange { cascade: index, old_key, new_key }));
            self.queued_parents += 1;
            self.queued_bytes += old.iter().flatten().map(Bytes::len).sum::<usize>();
        }
        Ok(())
    }

    pub async fn make_room(&mut self, applier: &mut ChangeApplier<'_>) -> Result<(), SourceSetback> {
        if self.queued_parents >= MAX_QUEUED_PARENTS || self.queued_bytes > applier.run.node.gathered_bytes() {
            Box::pin(self.drain(applier)).await?;
            applier.is_full = true;
        }
        Ok(())
    }

    /// Gives the applier all that is queued, and all that follows from it.
    pub async fn drain(&mut self, applier: &mut ChangeApplier<'_>) -> Result<(), SourceSetback> {
        let mut count = self.queued.len();
        while !self.is_empty() {
            count = count.min(self.queued.len());
            match CascadeReplay::run(&self.cascades, &self.queued[..count], applier).await {
                Ok(changes) => {
                    self.queued.drain(..count);
                    for (place, change, bytes) in changes {
                        applier.change(place, change, bytes).await?;
                    }
                }
                Err(ReplayFailure::TooLarge(_)) if count > 1 => count = count.div_ceil(4),
                Err(ReplayFailure::TooLarge(cascade)) => return Err(self.stale(cascade, "has reached too many rows")),
                Err(ReplayFailure::Inexact(cascade, why)) => return Err(self.stale(cascade, why)),
                Err(ReplayFailure::Error(error)) => return Err(error.into()),
            }
        }
        self.queued_parents = 0;
        self.queued_bytes = 0;
        Ok(())
    }

    fn stale(&self, cascade: usize, why: &str) -> SourceSetback {
        let FollowedCascade { key: OriginCascade { parent: [_, parent], child: [_, child], .. }, reached, .. } =
            &self.cascades[cascade];
        let why = format!("a cascade from table \"{parent}\" to \"{child}\" {why}");
        SourceSetback::Stale(StaleTables { places: reached.clone(), why })
    }
}
