//! A part of the binary log, as the changes that it makes to some tables. Copies and comparisons read these, and commit no position.

use std::collections::BTreeMap;

use silt_core::catalog::OriginTable;
use silt_core::{Error, Result};

use super::binlog::{self, BinlogEvent, OldValues};
use super::connection::MysqlPacket;
use super::gtids::GtidSet;
use super::statement::{StatementKind, may_concern};
use super::values::LoggedType;
use super::witness::LogReader;
use crate::changes::SentChange;
use crate::postgres::pgoutput::SentValue;

pub(super) struct LogExcerpt<'a> {
    pub log: LogReader,
    /// All that came before the excerpt, and all that has been read of it.
    pub gtids: GtidSet,
    tables: &'a [&'a OriginTable],
    old_values: OldValues,
    /// The tables that the present transaction has given ids.
    mapped: BTreeMap<u64, (usize, Vec<LoggedType>)>,
}

/// It names tables by their indexes.
pub(super) enum ExcerptStep {
    Changes {
        table: usize,
        changes: Vec<SentChange>,
        /// About what they take of memory.
        bytes: usize,
    },
    /// From here on, the log does not tell what has become of these tables' rows. Once that is so of all, read no further.
    Untold(Vec<usize>),
}

impl<'a> LogExcerpt<'a> {
    /// The reader must start after `gtids`.
    pub fn new(log: LogReader, gtids: GtidSet, tables: &'a [&'a OriginTable], old_values: OldValues) -> Self {
        Self { log, gtids, tables, old_values, mapped: BTreeMap::new() }
    }

    /// There is none once it is between two transactions, and `is_done`.
    pub async fn next(&mut self, is_done: impl Fn(&LogReader, &GtidSet) -> bool) -> Result<Option<ExcerptStep>> {
        while !(self.log.trail.is_between() && is_done(&self.log, &self.gtids)) {
            if self.log.has_ended {
                return Err(Error::retry("the server has ended its log early"));
            }
            let step = match self.log.next().await? {
                Some(event) => self.take(event)?,
                None => self.untold(|_| !self.log.has_ended),
            };
            if step.is_some() {
                return Ok(step);
            }
        }
        Ok(None)
    }

    fn untold(&self, is_untold: impl Fn(&usize) -> bool) -> Option<ExcerptStep> {
        let tables = Vec::from_iter((0..self.tables.len()).filter(is_untold));
        (!tables.is_empty()).then_some(ExcerptStep::Untold(tables))
    }

    fn take(&mut self, event: BinlogEvent) -> Result<Option<ExcerptStep>> {
        Ok(match event {
            BinlogEvent::Begin { gtid, .. } => {
                self.mapped.clear();
                if self.gtids.add(gtid).is_some() { None } else { self.untold(|_| true) }
            }
            BinlogEvent::Table { id, schema, name, types } => {
                let Some(at) = self.tables.iter().position(|it| it.schema == schema && it.name == name) else {
                    return Ok(None);
                };
                let types = binlog::column_types(types)?;
                if !binlog::types_suit(&types, self.tables[at]) {
                    return Ok(Some(ExcerptStep::Untold(vec![at])));
                }
                self.mapped.insert(id, (at, types));
                None
            }
            BinlogEvent::Rows { table, has_old, has_new, rows } => self.mapped.get(&table).map(|(at, types)| {
                let old = has_old.then_some(self.old_values);
                self.decode(*at, types, rows, old, has_new).unwrap_or_else(|| ExcerptStep::Untold(vec![*at]))
            }),
            BinlogEvent::UnreadableRows { table } => self.mapped.get(&table).map(|it| ExcerptStep::Untold(vec![it.0])),
            BinlogEvent::Statement { schema, text, kind: StatementKind::Ddl } => {
                self.untold(|&at| may_concern(&text, &schema, self.tables[at]))
            }
            BinlogEvent::Statement { kind: StatementKind::Other, .. } | BinlogEvent::Unfollowable(_) => {
                self.untold(|_| true)
            }
            BinlogEvent::Statement { kind: StatementKind::Rollback | StatementKind::RollbackToSavepoint, .. }
            | BinlogEvent::Prepared => self.untold(|at| self.mapped.values().any(|it| it.0 == *at)),
            _ => None,
        })
    }

    /// There is none if the rows lack columns, or have a value that their table's description does not allow.
    fn decode(
        &self,
        table: usize,
        types: &[LoggedType],
        mut rows: MysqlPacket,
        old: Option<OldValues>,
        has_new: bool,
    ) -> Option<ExcerptStep> {
        if !binlog::has_whole_rows(&mut rows, usize::from(old.is_some()) + usize::from(has_new)).ok()? {
            return None;
        }
        // A slice would keep all that arrived with it.
        rows.0 = rows.0.to_vec().into();
        let mut bytes = rows.0.len();
        let mut changes = Vec::new();
        while !rows.0.is_empty() {
            changes.push(binlog::next_change(&mut rows, types, self.tables[table], old, has_new).ok()?);
            bytes += (types.len() + 2) * size_of::<SentValue>();
        }
        Some(ExcerptStep::Changes { table, changes, bytes })
    }
}
