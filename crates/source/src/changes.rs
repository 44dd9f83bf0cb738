//! Turns a source's rows into steps of a transaction.
//!
//! Most changes are encoded as they come. But an update leaves out the large values that it did not change, and those must be read from
//! the row that it replaced, which may have had another key. From the first such update on, a table's changes are gathered by key, so that
//! all those rows can be looked up together.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::{OriginTable, Table};
use silt_core::change::Batch;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Datum, Error, Result, row};
use silt_sql::types::{TimeZone, input};
use silt_txn::checks;
use silt_txn::overlay::RowsByKey;
use silt_txn::table_write::{TableWrite, keys_of};
use silt_txn::values::assign::OutputColumn;
use silt_txn::values::rows::RowWriter;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

use crate::held::{MarkedRows, mark_of};
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::{SourceRun, cannot_follow, table_in};
use crate::shards;
use crate::socket::malformed;

/// Encodes rows of text. Their columns are numbered as PostgreSQL sends them.
pub(crate) struct MirrorRows {
    rows: RowWriter,
    /// The mirror's column for each.
    targets: Vec<usize>,
    /// The value of the mirror's first column, if that is a `shard_column`.
    shard: Option<String>,
    /// A shard's own type for each column that the table has wider. Its values are read as that, so that they come out as those did
    /// which were there when the column was widened: a `CHAR` has no padding, and a `REAL` keeps its exact value.
    narrower: Vec<Option<ColumnType>>,
    marks: Option<MarkedRows>,
}

impl MirrorRows {
    pub fn new(run: &SourceRun, mirror: &Arc<Table>, origin: &OriginTable) -> Result<Self> {
        let shard = run.source.shard_value(mirror.id);
        let targets = match shard.is_some() || mirror.schema.marks.is_some() {
            true => syntax::stored_columns(mirror, origin.columns.iter().map(|it| &it.name)).map_err(Error::retry)?,
            false => Vec::from_iter(0..origin.columns.len()),
        };
        let marks = MarkedRows::new(&run.source, mirror, &targets);
        let mut given = Vec::from_iter(shard.iter().map(|_| 0).chain(targets.iter().copied()));
        given.extend(marks.iter().flat_map(MarkedRows::columns));
        let rows = RowWriter::new(mirror, &given, &TimeZone::utc(), &run.node.manager.resources().settings);
        let narrower = origin.columns.iter().zip(&targets).map(|(own, &target)| {
            (shard.is_some() && shards::reads_otherwise(own.held_as, mirror.schema.columns[target].ty))
                .then_some(own.held_as)
        });
        let narrower = narrower.collect();
        Ok(Self { rows, targets, shard, narrower, marks })
    }

    pub fn width(&self) -> usize {
        self.targets.len()
    }

    pub fn set(&mut self, column: usize, text: Option<&[u8]>) -> Result<()> {
        let narrower = self.narrower[column];
        let column = self.targets[column];
        match text {
            Some([b'[', ..]) if matches!(self.rows.table.schema.columns[column].ty, ColumnType::Array(_)) => {
                Err(self.rows.at(Some(column), Error::unsupported("an array must begin at 1")))
            }
            Some(text) if let Some(ty) = narrower => input::text(ty, text, &TimeZone::utc(), &mut Vec::new())
                .map(|value| self.rows.set(column, value))
                .map_err(|error| self.rows.at(Some(column), error)),
            Some(text) => self.rows.set_text(column, text),
            None => {
                self.rows.set(column, Datum::Null);
                Ok(())
            }
        }
    }

    fn set_shard(&mut self) {
        if let Some(shard) = &self.shard {
            self.rows.set(0, Datum::Bytes(shard.as_bytes()));
        }
    }

    pub fn delete(&mut self, columns: &[usize], key: &[Bytes]) -> Result<()> {
        columns.iter().zip(key).try_for_each(|(&column, text)| self.set(column, Some(text)))?;
        self.set_shard();
        self.rows.delete()
    }

    pub fn upsert(&mut self) -> Result<()> {
        self.set_shard();
        if let Some(marks) = &mut self.marks {
            marks.finish(&mut self.rows)?;
        }
        self.rows.upsert()
    }

    pub fn set_all(&mut self, row: &SentRow) -> Result<()> {
        for (column, value) in row.iter().enumerate() {
            self.set(column, if let SentValue::Text(text) = value { Some(text) } else { None })?;
        }
        Ok(())
    }

    /// A row that is deleted needs only its key.
    pub fn add(&mut self, row: &SentRow, is_deleted: bool) -> Result<()> {
        self.set_all(row)?;
        self.set_shard();
        if is_deleted { self.rows.delete() } else { self.upsert() }
    }

    pub fn upsert_output(&mut self, outputs: &[OutputColumn], row: usize) -> Result<()> {
        outputs
            .iter()
            .zip(&self.targets)
            .try_for_each(|(output, &column)| self.rows.set_output(column, output, row))?;
        self.upsert()
    }

    pub fn is_full(&self) -> bool {
        self.rows.is_full()
    }

    pub fn take_batch(&mut self) -> Batch {
        self.rows.take_batch()
    }
}

/// With no old row it is an upsert, and with no new one a delete. Of the old row, only the key is used.
pub(crate) struct SentChange {
    pub old: Option<SentRow>,
    pub new: Option<SentRow>,
    /// That of the new row, if its table has [marks](silt_core::marks).
    pub mark: u32,
    /// The columns whose `Unchanged` keeps whatever is stored, even a null.
    kept: Vec<usize>,
}

impl SentChange {
    pub fn new(old: Option<SentRow>, new: Option<SentRow>) -> Self {
        Self { old, new, mark: 0, kept: Vec::new() }
    }

    pub fn marked(self, mark: u32) -> Self {
        Self { mark, ..self }
    }

    pub fn keeping(self, kept: Vec<usize>) -> Self {
        Self { kept, ..self }
    }
}

/// PostgreSQL may keep a value of over 24 bytes out of its row. Any array with an item has that many there, and a number or a string
/// of bits only if it has more than this here.
const NEVER_LARGE_BYTES: usize = 14;

/// The text of each column of a key.
type SentKey = Vec<Bytes>;

struct GatheredRow {
    values: SentRow,
    mark: u32,
    kept: Vec<usize>,
    /// The key under which the workspace has the values that are still `Unchanged`.
    stored_as: Option<SentKey>,
}

/// The changes to one table that the workspace does not have yet.
pub(crate) struct MirrorChanges {
    origin: Arc<OriginTable>,
    key_columns: Vec<usize>,
    encoded: MirrorRows,
    write: TableWrite,
    /// They come after those that are encoded. `None` is a delete.
    gathered: HashMap<SentKey, Option<GatheredRow>>,
    /// That of the last row among them. They all lack the same columns.
    gathered_mark: Option<u32>,
}

impl MirrorChanges {
    pub fn new(run: &SourceRun, mirror: &Arc<Table>, origin: &Arc<OriginTable>) -> Result<Self> {
        Ok(Self {
            origin: origin.clone(),
            key_columns: (0..origin.columns.len()).filter(|&at| origin.columns[at].key_place.is_some()).collect(),
            encoded: MirrorRows::new(run, mirror, origin)?,
            write: TableWrite::new(mirror, None),
            gathered: HashMap::new(),
            gathered_mark: None,
        })
    }

    fn key_of(&self, row: &SentRow) -> Result<SentKey> {
        let text = |&column: &usize| match &row[column] {
            SentValue::Text(text) => Ok(text.clone()),
            _ => Err(cannot_follow(format!("a change to table \"{}\" came without its key", self.origin.name))),
        };
        self.key_columns.iter().map(text).collect()
    }

    fn row_is_missing(&self) -> Error {
        let name = &self.origin.name;
        cannot_follow(format!(
            "table \"{name}\" lacks a row that PostgreSQL has updated, and the update lacks its large values"
        ))
    }

    fn value_is_missing(&self, column: usize) -> Error {
        cannot_follow(format!(
            "an update lacks the large value of {}.{}, and so does the table: have Debezium make a new snapshot",
            self.origin.name, self.origin.columns[column].name
        ))
    }

    /// A null that may stand for an unchanged value is surely true only if the old value is small.
    fn check_truly_null(&self, column: usize, old_value: Datum<'_>) -> Result<()> {
        let column = &self.origin.columns[column];
        let is_small = match column.held_as {
            ColumnType::Array(_) => old_value.length_bytes() == 0,
            _ => old_value.length_bytes() <= NEVER_LARGE_BYTES,
        };
        if is_small {
            return Ok(());
        }
        let why = "which for a large value of its type may mean that it has not changed";
        Err(Error::invalid(SqlState::NULL_NOT_ALLOWED, format!("{}.{} is null, {why}", self.origin.name, column.name)))
    }

    pub fn must_hold_again(&self, change: &SentChange) -> bool {
        change.new.is_some() && self.encoded.marks.as_ref().is_some_and(|marks| marks.must_hold_again(change.mark))
    }

    /// A gathered row can hand a value down to the next only if neither lacks it. Otherwise the next must read it as it is stored.
    pub fn must_be_written_before(&self, change: &SentChange) -> bool {
        let (Some(marks), Some(last), Some(new)) = (&self.encoded.marks, self.gathered_mark, &change.new) else {
            return false;
        };
        let mut left_out = self.encoded.targets.iter().zip(new).filter(|(_, value)| **value == SentValue::Unchanged);
        !marks.lack_the_same(last, change.mark)
            || !change.kept.is_empty()
            || left_out.any(|(&column, _)| marks.lacks(change.mark, column))
    }

    pub fn add(&mut self, change: SentChange) -> Result<()> {
        if change.old.iter().chain(&change.new).any(|row| row.len() != self.encoded.width()) {
            return Err(malformed());
        }
        if self.reads_rows() || change.new.as_ref().is_some_and(|new| new.iter().any(SentValue::needs_old_row)) {
            return self.gather(change);
        }
        let SentChange { old, new, mark, .. } = change;
        if let Some(old) = old {
            let key = self.key_of(&old)?;
            if new.as_ref().map(|new| self.key_of(new)).transpose()?.is_none_or(|new_key| new_key != key) {
                self.encoded.delete(&self.key_columns, &key)?;
            }
        }
        new.map_or(Ok(()), |new| self.upsert(&new, mark, &[], &[]))
    }

    fn upsert(&mut self, values: &SentRow, mark: u32, as_stored: &[usize], stored: &[Datum<'_>]) -> Result<()> {
        self.encoded.marks.iter_mut().for_each(|marks| marks.mark = mark);
        for (column, value) in values.iter().enumerate() {
            let out = &mut self.encoded;
            if let (SentValue::Unchanged, Some(marks)) = (value, &mut out.marks)
                && marks.inherit(&mut out.rows, out.targets[column], stored, as_stored.contains(&column))?
            {
                continue;
            }
            match value {
                SentValue::Null => out.set(column, None)?,
                SentValue::Text(text) => out.set(column, Some(text))?,
                SentValue::Unchanged
                    if matches!(stored[out.targets[column]], Datum::Null) && !self.origin.topic.name.is_empty() =>
                {
                    return Err(self.value_is_missing(column));
                }
                SentValue::Unchanged => out.rows.set(out.targets[column], stored[out.targets[column]]),
                SentValue::NullOrUnchanged => {
                    out.set(column, None)?;
                    let target = out.targets[column];
                    let may_be_elsewhere = out.marks.as_ref().is_some_and(|marks| marks.may_be_renamed(target, stored));
                    let columns = &self.write.table.schema.columns;
                    for (at, &old_value) in stored.iter().enumerate() {
                        if at == target || (may_be_elsewhere && columns[at].ty == columns[target].ty) {
                            self.check_truly_null(column, old_value)?;
                        }
                    }
                }
            }
        }
        self.encoded.upsert()
    }

    fn gather(&mut self, SentChange { old, new, mark, kept }: SentChange) -> Result<()> {
        let old_key = self.key_of(old.as_ref().or(new.as_ref()).ok_or_else(malformed)?)?;
        let replaced = self.gathered.insert(old_key.clone(), None);
        let Some(mut values) = new else { return Ok(()) };
        for (&column, text) in self.key_columns.iter().zip(&old_key) {
            if values[column] == SentValue::Unchanged {
                values[column] = SentValue::Text(text.clone());
            }
        }
        let stored_as = match replaced {
            _ if !values.iter().any(SentValue::needs_old_row) => None,
            None => Some(old_key),
            Some(None) if !values.contains(&SentValue::Unchanged) => None,
            Some(None) => return Err(self.row_is_missing()),
            Some(Some(replaced)) => {
                for (column, (new, old)) in values.iter_mut().zip(replaced.values.iter().cloned()).enumerate() {
                    match (&*new, old) {
                        (SentValue::Unchanged, SentValue::Null) if !self.origin.topic.name.is_empty() => {
                            return Err(self.value_is_missing(column));
                        }
                        (SentValue::Unchanged, old) | (SentValue::NullOrUnchanged, old @ SentValue::Null) => *new = old,
                        (SentValue::NullOrUnchanged, SentValue::Text(text)) => {
                            let ty = self.origin.columns[column].held_as;
                            self.check_truly_null(column, input::text(ty, &text, &TimeZone::utc(), &mut Vec::new())?)?;
                            *new = SentValue::Null;
                        }
                        _ => {}
                    }
                }
                replaced.stored_as
            }
        };
        self.gathered.insert(self.key_of(&values)?, Some(GatheredRow { values, mark, kept, stored_as }));
        self.gathered_mark = Some(mark);
        Ok(())
    }

    /// If so, every earlier commit must have finished before [`Self::write`].
    pub fn reads_rows(&self) -> bool {
        !self.gathered.is_empty()
    }

    /// Moves the changes to the workspace. No read set is needed, since nobody else may write these rows.
    pub async fn write(mut self, run: &SourceRun, workspace: &mut Workspace) -> Result<()> {
        let (gathered, origin, id) = (std::mem::take(&mut self.gathered), self.origin.clone(), self.write.table.id);
        self.push(workspace).await?;
        if gathered.is_empty() {
            return Ok(());
        }
        // The next snapshot has the earlier commits. Another shard may have altered the table by then.
        workspace.forget_view();
        let mirror = table_in(workspace, id).await?;
        let wanted = MirrorRows::new(run, &mirror, &origin)?;
        Box::pin(Self::new(run, &mirror, &origin)?.write_gathered(workspace, gathered, wanted)).await
    }

    async fn write_gathered(
        mut self,
        workspace: &mut Workspace,
        gathered: HashMap<SentKey, Option<GatheredRow>>,
        mut wanted: MirrorRows,
    ) -> Result<()> {
        // Deletes come first, because two texts can be one key, as 1.0 and 1.00 are.
        for (key, row) in &gathered {
            match row {
                None => self.encoded.delete(&self.key_columns, key)?,
                Some(GatheredRow { stored_as: Some(key), .. }) => wanted.delete(&self.key_columns, key)?,
                Some(_) => {}
            }
        }
        let (keys, mirror) = (keys_of(&wanted.take_batch())?, self.write.table.clone());
        let snapshot = workspace.snapshot().await?;
        let mut stored_rows = RowsByKey::new(workspace.writes().len(), &mirror, &snapshot, &keys);
        for GatheredRow { values, mark, kept, stored_as } in gathered.values().flatten() {
            let (stored_row, mut stored);
            stored = Vec::new();
            if stored_as.is_some() {
                stored_row = stored_rows.next(workspace.overlay()).await?.row;
                match &stored_row {
                    Some(row) => row::decode(&mirror.schema, row, &mut stored)?,
                    None if !values.contains(&SentValue::Unchanged) => {}
                    None => return Err(self.row_is_missing()),
                }
            }
            self.upsert(values, *mark, kept, &stored)?;
            self.make_room(workspace).await?;
        }
        self.push(workspace).await
    }

    /// The row that the workspace has under this one's key.
    async fn stored_row(&mut self, workspace: &mut Workspace, row: &SentRow) -> Result<Option<Bytes>> {
        self.encoded.delete(&self.key_columns, &self.key_of(row)?)?;
        let keys = keys_of(&self.encoded.take_batch())?;
        let snapshot = workspace.snapshot().await?;
        let mut stored_rows = RowsByKey::new(workspace.writes().len(), &self.write.table, &snapshot, &keys);
        Ok(stored_rows.next(workspace.overlay()).await?.row)
    }

    pub async fn stored_mark(mut self, workspace: &mut Workspace, row: &SentRow) -> Result<Option<u32>> {
        let Some(stored_row) = self.stored_row(workspace, row).await? else { return Ok(None) };
        let mut stored = Vec::new();
        row::decode(&self.write.table.schema, &stored_row, &mut stored)?;
        Ok(Some(mark_of(&stored)))
    }

    /// Whether the workspace has a row with the key of this one, and with its other values that are not null.
    pub async fn finds(mut self, workspace: &mut Workspace, row: &SentRow) -> Result<bool> {
        let Some(stored_row) = self.stored_row(workspace, row).await? else { return Ok(false) };
        let (schema, mut stored) = (&self.write.table.schema, Vec::new());
        row::decode(schema, &stored_row, &mut stored)?;
        Ok(row.iter().zip(&self.encoded.targets).all(|(value, &at)| match value {
            SentValue::Text(text) => input::text(schema.columns[at].ty, text, &TimeZone::utc(), &mut Vec::new())
                .is_ok_and(|sent| sent.to_value() == stored[at].to_value()),
            _ => true,
        }))
    }

    pub async fn make_room(&mut self, workspace: &mut Workspace) -> Result<()> {
        if self.encoded.is_full() {
            Box::pin(workspace.keep(&mut self.write, self.encoded.take_batch())).await?;
        }
        Ok(())
    }

    async fn push(mut self, workspace: &mut Workspace) -> Result<()> {
        workspace.keep(&mut self.write, self.encoded.take_batch()).await?;
        checks::push(workspace, self.write).await.map(drop)
    }
}
