//! DDL that two descriptions of a table do not show, because its object came after the first. The rows that were sent do show it.
//!
//! ```text
//! between two looks                                      what gives it away
//! a partition is made, filled and dropped                rows came from a partition that the look lacks
//! one transaction makes, fills and truncates one         its first row is gone, though the stream has not changed it
//! ```

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bytes::Bytes;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use silt_core::Result;
use silt_core::catalog::OriginTable;

use crate::postgres::connection::OriginConnection;
use crate::postgres::describe::{FoundTable, quoted_name};
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::postgres::visibility::Visibility;

/// A partition's first row is looked for in so many of its pages.
const FIRST_PAGES: u32 = 1024;

/// First rows that have outlasted their transactions, each as its partition and that transaction.
pub(crate) type SurvivingRows = BTreeSet<(u32, u32)>;

/// What the uncommitted rows of one table rely on.
#[derive(Default)]
pub(crate) struct Doubts {
    first_rows: Vec<FirstRow>,
    /// The places of those that no later transaction has changed, by their keys.
    untouched: HashMap<Vec<Bytes>, usize>,
}

/// The first change to a partition since it was described. The stream does not say which partition the later ones are of.
struct FirstRow {
    partition: u32,
    transaction: u32,
    fate: RowFate,
}

/// Whether a row was still there at the end of its transaction, as far as the stream does not say otherwise.
#[derive(PartialEq)]
enum RowFate {
    Unknown,
    Survived,
    /// A row has its key, and another writer: a savepoint of its transaction, unless the stream has a later change to tell of.
    Resembled,
    Missed,
}

fn key_of(table: &OriginTable, row: &SentRow) -> Vec<Bytes> {
    let values = table.columns.iter().zip(row).filter(|(column, _)| column.key_place.is_some());
    values.map(|(_, value)| if let SentValue::Text(text) = value { text.clone() } else { Bytes::new() }).collect()
}

impl Doubts {
    /// `partition` is the one that was described just before this change, if any was.
    pub fn note_change(
        &mut self,
        table: &OriginTable,
        change: &NotedChange<'_>,
        partition: Option<u32>,
        transaction: u32,
    ) {
        if !self.untouched.is_empty()
            && let Some(key) = change.old.or(change.new).map(|row| key_of(table, row))
            && let Some(at) = self.untouched.remove(&key)
            && !change.is_insert
        {
            if self.first_rows[at].transaction != transaction {
                self.first_rows[at].fate = RowFate::Survived;
            } else if change.new.is_some_and(|row| key_of(table, row) == key) {
                self.untouched.insert(key, at);
            }
        }
        // A row that an update gives the key of a first row is another row.
        if !self.untouched.is_empty()
            && let [Some(old), Some(new)] = [change.old, change.new].map(|row| row.map(|row| key_of(table, row)))
            && old != new
        {
            self.untouched.remove(&new);
        }
        if let Some(partition) = partition
            && !self.first_rows.iter().any(|it| it.partition == partition)
        {
            self.untouched.extend(change.new.map(|row| (key_of(table, row), self.first_rows.len())));
            // The transaction that makes a partition must begin with an insert.
            let fate = if change.is_insert { RowFate::Unknown } else { RowFate::Survived };
            self.first_rows.push(FirstRow { partition, transaction, fate });
        }
    }

    /// Looks for the first rows that may have been truncated. Returns whether it has missed one, which a change that is yet to come
    /// may still account for. The look that `found` the table must see all the transactions that were noted, here and below.
    pub async fn seek_first_rows(
        &mut self,
        origin: &mut OriginConnection,
        found: &FoundTable,
        visibility: &Visibility,
        proved: &SurvivingRows,
    ) -> Result<bool> {
        let keys = BTreeMap::from_iter(self.untouched.iter().map(|(key, &at)| (at, key)));
        let mut has_missed = false;
        for (at, row) in self.first_rows.iter_mut().enumerate() {
            let place = found.table.partitions.binary_search_by_key(&row.partition, |it| it.oid);
            let (RowFate::Unknown, Ok(place)) = (&row.fate, place) else { continue };
            // Only the transaction that makes a partition can empty it and leave it the same file.
            let maker = found.table.partitions[place].attached_by;
            row.fate = match keys.get(&at) {
                _ if !visibility.is_since(maker, row.transaction) => RowFate::Survived,
                _ if proved.contains(&(row.partition, row.transaction)) => RowFate::Survived,
                Some(key) => row.seek(origin, found, key, maker).await?,
                None => RowFate::Missed,
            };
            has_missed |= row.fate != RowFate::Survived;
        }
        Ok(has_missed)
    }

    /// Call it once the stream has all that was committed when the rows were sought.
    pub fn note_caught_up(&mut self) {
        for &at in self.untouched.values() {
            if self.first_rows[at].fate == RowFate::Resembled {
                self.first_rows[at].fate = RowFate::Survived;
            }
        }
    }

    pub fn has_missed_row(&self) -> bool {
        self.first_rows.iter().any(|row| matches!(row.fate, RowFate::Missed | RowFate::Resembled))
    }

    pub fn survivors(&self) -> impl Iterator<Item = (u32, u32)> {
        self.first_rows.iter().filter(|row| row.fate == RowFate::Survived).map(|row| (row.partition, row.transaction))
    }

    /// Why the table needs a new copy, if it does.
    pub fn staleness(&self, found: &FoundTable) -> Option<&'static str> {
        let is_removed =
            |row: &FirstRow| found.table.partitions.binary_search_by_key(&row.partition, |it| it.oid).is_err();
        if self.first_rows.iter().any(is_removed) {
            Some("has had a partition removed")
        } else if self.first_rows.iter().any(|row| row.fate != RowFate::Survived) {
            Some("has a new partition that may have been emptied")
        } else {
            None
        }
    }
}

pub(crate) struct NotedChange<'a> {
    pub old: Option<&'a SentRow>,
    pub new: Option<&'a SentRow>,
    pub is_insert: bool,
}

impl FirstRow {
    async fn seek(
        &self,
        origin: &mut OriginConnection,
        found: &FoundTable,
        key: &[Bytes],
        maker: u32,
    ) -> Result<RowFate> {
        let Some(leaf) = found.leaves.iter().find(|leaf| leaf.oid == self.partition) else {
            return Ok(RowFate::Missed);
        };
        let rows = if leaf.is_readable {
            format!("ONLY {} WHERE true", leaf.quoted_name)
        } else {
            // The bounds keep the other partitions from being read.
            let [bounds] = origin
                .query_one(&format!("SELECT coalesce(pg_get_partition_constraintdef({}), 'true')", leaf.oid))
                .await?;
            format!("{} WHERE ({bounds}) AND tableoid = {}", quoted_name(&found.table), leaf.oid)
        };
        let mut sql = format!(
            "SELECT xmin::text IN ('{}', '{maker}') FROM {rows} AND ctid < '({FIRST_PAGES},0)'",
            self.transaction
        );
        // The operators of an extension's type are not on the search path, so the values are compared as the stream spells them.
        for (column, text) in found.table.columns.iter().filter(|column| column.key_place.is_some()).zip(key) {
            let text = escape_literal(&String::from_utf8_lossy(text));
            sql += &format!(" AND format('%s', {}) = {text}", escape_identifier(&column.name));
        }
        Ok(match origin.query(&format!("{sql} LIMIT 1")).await?.pop() {
            Some([is_its_own]) if is_its_own == "t" => RowFate::Survived,
            Some(_) => RowFate::Resembled,
            None => RowFate::Missed,
        })
    }
}
