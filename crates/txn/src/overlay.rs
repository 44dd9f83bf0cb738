//! Tables as a transaction sees them: a snapshot, with its own changes on top.
//!
//! This is the one place where Silt merges by key as it reads, and it does so only for tables that the reading
//! transaction has itself changed. It must agree with what apply will make of the same changes.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field, Schema as ArrowSchema};
use datafusion::catalog::TableProvider;
use datafusion::common::{Column as Name, JoinType, ScalarValue};
use datafusion::datasource::{MemTable, ViewTable, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, cast, lit};
use hashbrown::HashMap;
use silt_core::catalog::{Catalog, Relation, Table};
use silt_core::change::{Action, Change};
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Column, Datum, Error, KeyHash, RelationName, Result, Schema, TableId, Value, key, row};
use silt_host::Reservation;
use silt_part::{Vector, VectorBuilder, arrow_type};
use silt_query::TypedRows;
use silt_scan::leaf::SiltTable;
use silt_scan::reader::ReadSnapshot;
use silt_sql::error::from_datafusion;
use silt_sql::walk::{Tree, walk_relations};

use crate::pipeline::Pipeline;
use crate::resources::Resources;
use crate::table_write::{KeySelection, TableWrite};
use crate::values::syntax;
use crate::write_set::{WriteSet, WriteStep};
use crate::written_names::NameUse;
use crate::{buffer, convert};

const BATCH_ROWS: usize = 8192;
/// What a key costs in [`ChangedKeys`] besides its bytes, roughly.
const ENTRY_BYTES: u64 = 128;
/// The bounds on how much [`RowsByKey`] reads at once.
const MIN_PIECE_BYTES: u64 = 1 << 20;
const MAX_PIECE_BYTES: u64 = 64 << 20;

pub type Substitute = (RelationName, Arc<dyn TableProvider>);

/// The keys that a transaction has changed, with their rows in the table's latest schema.
type ChangedKeys = HashMap<Bytes, KeyState>;

#[derive(Clone, Default)]
pub struct KeyState {
    pub row: Option<Bytes>,
    /// A deleted key has one too.
    pub version: Option<i64>,
}

/// What some steps have done to one table.
struct OwnWrites<'a> {
    writes: Vec<&'a TableWrite>,
    /// The snapshot's rows still count: the steps have neither created nor truncated it.
    keeps_stored: bool,
}

impl OwnWrites<'_> {
    fn touching(mut self, keys: &KeySelection) -> Self {
        self.writes.retain(|write| {
            write.batches.iter().any(|buffered| buffered.hashes.iter().any(|hash| keys.contains(hash)))
        });
        self
    }
}

/// Reads tables through a write set.
#[derive(Clone, Copy)]
pub struct Overlay<'a> {
    resources: &'a Resources,
    writes: &'a WriteSet,
    pipeline: &'a Pipeline,
    /// Reading more stored rows than this at once fails with `54000`.
    max_read_bytes: u64,
}

impl<'a> Overlay<'a> {
    pub(crate) fn new(resources: &'a Resources, writes: &'a WriteSet, pipeline: &'a Pipeline) -> Self {
        Self { resources, writes, pipeline, max_read_bytes: resources.settings.working_bytes }
    }

    pub fn has_written(&self, table: TableId) -> bool {
        !self.own(self.writes.len(), table).writes.is_empty()
    }

    /// Whether a table's committed rows still count, because the steps have neither created nor truncated it.
    pub fn keeps_stored(&self, table: TableId) -> bool {
        self.own(self.writes.len(), table).keeps_stored
    }

    /// What a query must read in place of a table to see these keys, or `None` if the snapshot's table will do.
    pub async fn substitute(
        &self,
        table: &Arc<Table>,
        snapshot: &ReadSnapshot,
        keys: &KeySelection,
        memory: &Reservation,
    ) -> Result<Option<Substitute>> {
        self.writes.check_usable(table, NameUse::Read)?;
        let own = self.own(self.writes.len(), table.id).touching(keys);
        // A table that has only been renamed is still found in the snapshot, by its id.
        let stored = snapshot.catalog().tables.get(&table.id).filter(|_| own.keeps_stored);
        if own.writes.is_empty() && stored.is_some_and(|stored| stored.schema == table.schema) {
            return Ok(None);
        }
        let columns = table.schema.visible_columns();
        Ok(Some((table.name.clone(), self.provider(&own, table, columns, snapshot, keys, memory).await?)))
    }

    /// A table with all its columns, even those that are hidden or held.
    pub async fn with_key(
        &self,
        table: &Arc<Table>,
        snapshot: &ReadSnapshot,
        memory: &Reservation,
    ) -> Result<Arc<dyn TableProvider>> {
        let own = self.own(self.writes.len(), table.id);
        let is_as_stored = |stored: &Arc<Table>| stored.schema == table.schema && own.keeps_stored;
        if own.writes.is_empty() && snapshot.catalog().tables.get(&table.id).is_some_and(is_as_stored) {
            return SiltTable::provider_with_key(self.resources.engine.reader(), snapshot, table.id, true);
        }
        self.provider(&own, table, &table.schema.columns, snapshot, &KeySelection::All, memory).await
    }

    /// The row of one key after all the steps.
    pub async fn row(&self, table: &Table, snapshot: &ReadSnapshot, key: Bytes) -> Result<Option<Bytes>> {
        let (own, hash) = (self.own(self.writes.len(), table.id), KeyHash::of(&key));
        let mut rows = match own.writes.iter().any(|write| write.has_hash(hash)) {
            true => Box::pin(self.rows_after(self.writes.len(), table, snapshot, &[key])).await?,
            false => self.stored_rows(&own, table, snapshot, &[key]).await?,
        };
        Ok(rows.pop().flatten())
    }

    /// Whether one key has a row after all the steps. Unless they have changed that key, no stored row is read.
    pub async fn has_row(&self, table: &Table, snapshot: &ReadSnapshot, key: Bytes) -> Result<bool> {
        let (own, hash) = (self.own(self.writes.len(), table.id), KeyHash::of(&key));
        if !self.has_stored(table.id, snapshot) || own.writes.iter().any(|write| write.has_hash(hash)) {
            return Ok(Box::pin(self.row(table, snapshot, key)).await?.is_some());
        }
        match self.pipeline.keys.get(&(table.id, snapshot.lsn())).and_then(|known| known.get(&key)) {
            Some(&is_present) => Ok(is_present),
            None => Ok(self.resources.engine.reader().has_keys(snapshot, table.id, &[key]).await? == [true]),
        }
    }

    /// Whether the snapshot has the table, and its rows there still count.
    pub(crate) fn has_stored(&self, table: TableId, snapshot: &ReadSnapshot) -> bool {
        self.keeps_stored(table) && snapshot.catalog().tables.contains_key(&table)
    }

    /// The rows of these keys after the first `steps`, in the schema of `table`.
    async fn rows_after(
        &self,
        steps: usize,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<Option<Bytes>>> {
        let own = self.own(steps, table.id);
        if own.writes.is_empty() {
            return self.stored_rows(&own, table, snapshot, keys).await;
        }
        Ok(self.entries_after(steps, table, snapshot, keys).await?.into_iter().map(|entry| entry.row).collect())
    }

    /// The same with their versions, which may take another round trip.
    async fn entries_after(
        &self,
        steps: usize,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<KeyState>> {
        let own = self.own(steps, table.id);
        if own.writes.is_empty() {
            return self.stored_entries(&own, table, snapshot, keys).await;
        }
        let wanted = KeySelection::Only(keys.iter().map(|key| KeyHash::of(key)).collect());
        let own = own.touching(&wanted);
        let mut overlay = self.replay(&own, table, snapshot, &wanted, &self.resources.budgets.working_memory()).await?;
        self.add_stored(&mut overlay, &own, table, snapshot, keys.to_vec()).await?;
        Ok(keys.iter().map(|key| overlay[key].clone()).collect())
    }

    /// The same for a caller that only asks whether each key has a row. The rows are left empty.
    pub async fn presence_after(
        &self,
        steps: usize,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<KeyState>> {
        let mut stored = RowsByKey::new(steps, table, snapshot, keys).with_versions();
        let mut entries = Vec::with_capacity(keys.len());
        while let Some(piece) = stored.next_piece(*self).await? {
            entries.extend(piece.into_iter().map(|entry| KeyState { row: entry.row.map(|_| Bytes::new()), ..entry }));
        }
        Ok(entries)
    }

    fn own(&self, steps: usize, table: TableId) -> OwnWrites<'_> {
        let mut own = OwnWrites { writes: Vec::new(), keeps_stored: !silt_log::Ddl::is_alias(table) };
        for step in &self.writes.steps()[..steps] {
            match step {
                WriteStep::Write(write) if write.table.id == table && !write.batches.is_empty() => {
                    own.writes.push(write)
                }
                WriteStep::Ddl(_, truncated) if *truncated == Some(table) => {
                    own = OwnWrites { writes: Vec::new(), keeps_stored: false }
                }
                _ => {}
            }
        }
        own
    }

    async fn stored_rows(
        &self,
        own: &OwnWrites<'_>,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<Option<Bytes>>> {
        let stored = snapshot.catalog().tables.get(&table.id).filter(|_| own.keeps_stored && !keys.is_empty());
        let Some(stored) = stored else { return Ok(vec![None; keys.len()]) };
        if let Some(rows) = self.pipeline.rows(table, snapshot.lsn(), keys) {
            return Ok(rows);
        }
        let encode = |values: Vec<Value>| {
            let value = |column| convert::value_in(column, &stored.schema, |index| values[index].as_datum());
            encoded(table.schema.columns.iter().map(value))
        };
        let rows = self.resources.engine.reader().rows_by_key(snapshot, table.id, keys, self.max_read_bytes).await?;
        Ok(rows.into_iter().map(|row| row.map(encode)).collect())
    }

    async fn stored_entries(
        &self,
        own: &OwnWrites<'_>,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<KeyState>> {
        let rows = self.stored_rows(own, table, snapshot, keys).await?;
        let mut entries = Vec::from_iter(rows.into_iter().map(|row| KeyState { row, version: None }));
        let version_at = table.schema.version_column.and_then(|id| table.schema.index_of(id));
        // A snapshot that is repeated may be from before the table.
        let is_stored = own.keeps_stored && snapshot.catalog().tables.contains_key(&table.id);
        let Some(version_at) = version_at.filter(|_| is_stored) else { return Ok(entries) };
        let absent = keys.iter().zip(&entries).filter(|(_, entry)| entry.row.is_none()).map(|(key, _)| key.clone());
        let absent = Vec::from_iter(absent);
        let mut deleted =
            self.resources.engine.reader().deleted_versions(snapshot, table.id, &absent).await?.into_iter();
        for entry in &mut entries {
            entry.version = match &entry.row {
                Some(row) if let Datum::Int(version) = decoded(&table.schema, row)?[version_at] => Some(version),
                Some(_) => None,
                None => deleted.next().flatten(),
            };
        }
        Ok(entries)
    }

    /// Gives the keys that it does not have yet their rows from the snapshot.
    async fn add_stored(
        &self,
        overlay: &mut ChangedKeys,
        own: &OwnWrites<'_>,
        table: &Table,
        snapshot: &ReadSnapshot,
        mut keys: Vec<Bytes>,
    ) -> Result<()> {
        keys.retain(|key| !overlay.contains_key(key));
        let entries = self.stored_entries(own, table, snapshot, &keys).await?;
        overlay.extend(keys.into_iter().zip(entries));
        Ok(())
    }

    async fn replay(
        &self,
        own: &OwnWrites<'_>,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &KeySelection,
        memory: &Reservation,
    ) -> Result<ChangedKeys> {
        let mut overlay = ChangedKeys::new();
        for write in &own.writes {
            for buffered in &write.batches {
                let mut batch = write.load(buffered, keys, &self.resources.host.cores).await?;
                if batch.is_empty() {
                    continue;
                }
                buffer::reserve(memory, 2 * batch.size_bytes() as u64 + ENTRY_BYTES * batch.len() as u64)?;
                if write.table.schema.version != table.schema.version {
                    batch = convert::convert(&batch, &write.table.schema, &table.schema)?;
                }
                let changes = batch.iter().map(|change| Ok(change?.1)).collect::<Result<Vec<Change<'_>>>>()?;
                let reading = changes
                    .iter()
                    .filter(|change| change.version.is_some() || matches!(change.action, Action::Merge { .. }));
                let reading = reading.map(|change| batch.changes.slice_ref(change.key)).collect();
                self.add_stored(&mut overlay, own, table, snapshot, reading).await?;
                for change in changes {
                    let entry = overlay.entry(batch.changes.slice_ref(change.key)).or_default();
                    entry.apply(change, &batch.changes, &table.schema)?;
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(overlay)
    }

    /// The stored rows whose keys are untouched, and then the transaction's own. `shown` is a prefix of the columns.
    async fn provider(
        &self,
        own: &OwnWrites<'_>,
        table: &Table,
        shown: &[Column],
        snapshot: &ReadSnapshot,
        keys: &KeySelection,
        memory: &Reservation,
    ) -> Result<Arc<dyn TableProvider>> {
        let schema = &table.schema;
        let overlay = self.replay(own, table, snapshot, keys, memory).await?;
        // The map's own order differs from process to process, and a simulation must replay.
        let mut entries = Vec::from_iter(&overlay);
        entries.sort_unstable_by_key(|&(key, _)| key);
        let own_rows =
            table_of(shown, schema, &Vec::from_iter(entries.iter().filter_map(|(_, entry)| entry.row.clone())))?;
        let Some(stored) = snapshot.catalog().tables.get(&table.id).filter(|_| own.keeps_stored) else {
            return Ok(own_rows);
        };

        let key: Vec<_> = schema.key.iter().filter_map(|&id| schema.column(id).cloned()).collect();
        let classes: Vec<_> = key.iter().map(|column| column.ty.class()).collect();
        let key_row = |bytes: &Bytes| Ok(encoded(key::decode(&classes, bytes)?.iter().map(Value::as_datum)));
        let key_rows = entries.iter().map(|(key, _)| key_row(key)).collect::<Result<Vec<_>>>()?;
        let own_keys = table_of(&key, &Schema { columns: key.clone(), ..Schema::clone(schema) }, &key_rows)?;

        let shows_marks = schema.marks.is_some() && shown.len() == schema.columns.len();
        let stored_rows =
            SiltTable::provider_with_key(self.resources.engine.reader(), snapshot, table.id, shows_marks)?;
        let as_altered =
            schema.columns.iter().map(|column| stored_column(column, &stored.schema)).collect::<Result<Vec<_>>>()?;
        let scan = |name: &str, provider| LogicalPlanBuilder::scan(name, provider_as_source(provider), None);
        let key_of =
            |relation: &str| key.iter().map(|column| Name::new(Some(relation), &column.name)).collect::<Vec<_>>();
        let plan = || {
            scan("stored", stored_rows)?
                .project(as_altered)?
                .alias("altered")?
                .join(
                    scan("changed", own_keys)?.build()?,
                    JoinType::LeftAnti,
                    (key_of("altered"), key_of("changed")),
                    None,
                )?
                .project(shown.iter().map(|column| Expr::Column(Name::new(Some("altered"), &column.name))))?
                .union(scan("own", own_rows)?.build()?)?
                .build()
        };
        Ok(Arc::new(ViewTable::new(plan().map_err(from_datafusion)?, None)))
    }
}

/// Reads the rows of some keys after the first `steps`, in order, a piece at a time. A batch of short keys can stand for gigabytes of
/// rows, and only reading tells how wide they are. So a piece that turns out to be too large is read again with fewer keys.
pub struct RowsByKey<'a> {
    steps: usize,
    table: &'a Table,
    snapshot: &'a ReadSnapshot,
    keys_left: &'a [Bytes],
    needs_versions: bool,
    keys_at_a_time: usize,
    /// What [`Self::next`] has yet to give of the last piece.
    piece: std::vec::IntoIter<KeyState>,
    piece_memory: Option<Reservation>,
}

impl<'a> RowsByKey<'a> {
    pub fn new(steps: usize, table: &'a Table, snapshot: &'a ReadSnapshot, keys: &'a [Bytes]) -> Self {
        let (piece, keys_at_a_time) = (Vec::new().into_iter(), keys.len());
        Self {
            steps,
            table,
            snapshot,
            keys_left: keys,
            needs_versions: false,
            keys_at_a_time,
            piece,
            piece_memory: None,
        }
    }

    /// Makes [`KeyState::outranks`] work, which may take another round trip.
    pub fn with_versions(self) -> Self {
        Self { needs_versions: true, ..self }
    }

    /// Call it once for each key.
    pub async fn next(&mut self, overlay: Overlay<'_>) -> Result<KeyState> {
        if self.piece.len() == 0 {
            self.piece = Box::pin(self.next_piece(overlay)).await?.unwrap_or_default().into_iter();
        }
        self.piece.next().ok_or_else(|| Error::internal("more rows were wanted than there are keys"))
    }

    /// The piece is paid for until the next call.
    pub async fn next_piece(&mut self, overlay: Overlay<'_>) -> Result<Option<Vec<KeyState>>> {
        let Self { steps, table, snapshot, .. } = *self;
        self.piece_memory = None;
        let memory = overlay.resources.budgets.working_memory();
        while !self.keys_left.is_empty() {
            let (keys, later) = self.keys_left.split_at(self.keys_at_a_time.min(self.keys_left.len()));
            // The more statements read at once, the smaller their pieces.
            let free_bytes = memory.budget().limit_bytes().saturating_sub(memory.budget().used_bytes());
            let max_read_bytes =
                if keys.len() == 1 { u64::MAX } else { (free_bytes / 8).clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES) };
            let overlay = Overlay { max_read_bytes, ..overlay };
            let read = if self.needs_versions {
                overlay.entries_after(steps, table, snapshot, keys).await
            } else {
                let rows = overlay.rows_after(steps, table, snapshot, keys).await;
                rows.map(|rows| rows.into_iter().map(|row| KeyState { row, version: None }).collect())
            };
            match read {
                Err(error) if error.sql_state() == SqlState::LIMIT_EXCEEDED && keys.len() > 1 => {
                    self.keys_at_a_time = keys.len().div_ceil(4);
                }
                Err(error) => return Err(error),
                Ok(piece) => {
                    let bytes: u64 = piece.iter().flat_map(|entry| &entry.row).map(|row| row.len() as u64).sum();
                    if bytes < max_read_bytes.min(MAX_PIECE_BYTES) / 8 {
                        self.keys_at_a_time = 2 * keys.len();
                    }
                    memory.grow(bytes);
                    (self.keys_left, self.piece_memory) = (later, Some(memory));
                    return Ok(Some(piece));
                }
            }
        }
        Ok(None)
    }
}

impl KeyState {
    /// For a table with no `version_column`.
    pub(crate) fn of(row: Option<Bytes>) -> Self {
        Self { row, version: None }
    }

    /// Whether apply would ignore the change.
    pub fn outranks(&self, change: &Change<'_>) -> bool {
        change.version < self.version
    }

    pub(crate) fn apply(&mut self, change: Change<'_>, buffer: &Bytes, schema: &Schema) -> Result<()> {
        if self.outranks(&change) {
            return Ok(());
        }
        self.version = change.version;
        self.row = match (change.action, &self.row) {
            (Action::Delete, _) => None,
            (Action::Upsert { row }, _) | (Action::Merge { row, .. }, None) => Some(buffer.slice_ref(row)),
            (Action::Merge { row, named, .. }, Some(old)) => Some(merged(schema, old, row, named)?),
        };
        Ok(())
    }
}

/// What a partial update makes of the `old` row.
pub fn merged(schema: &Schema, old: &[u8], new: &[u8], named: &[u8]) -> Result<Bytes> {
    let pairs = decoded(schema, old)?.into_iter().zip(decoded(schema, new)?).enumerate();
    Ok(encoded(pairs.map(|(index, (old, new))| if convert::is_named(named, index) { new } else { old })))
}

fn encoded<'a>(values: impl ExactSizeIterator<Item = Datum<'a>>) -> Bytes {
    let mut bytes = Vec::new();
    row::encode(values, &mut bytes);
    bytes.into()
}

fn decoded<'a>(schema: &Schema, row: &'a [u8]) -> Result<Vec<Datum<'a>>> {
    let mut values = Vec::with_capacity(schema.columns.len());
    row::decode(schema, row, &mut values).map(|()| values)
}

/// A column of the transaction's schema, from the table as it is stored.
fn stored_column(column: &Column, stored: &Schema) -> Result<Expr> {
    let expr = match stored.column(column.id) {
        Some(old) => cast(Expr::Column(Name::new(Some("stored"), &old.name)), arrow_type(column.ty)),
        None => {
            let backfill = Vector::constant(column.ty.class(), column.backfill.as_datum(), 1).to_arrow(column.ty)?;
            lit(ScalarValue::try_from_array(&backfill, 0).map_err(from_datafusion)?)
        }
    };
    Ok(expr.alias(&column.name))
}

/// Encoded rows, for a query to read. `shown` is a prefix of the schema's columns.
pub fn table_of(shown: &[Column], schema: &Schema, rows: &[Bytes]) -> Result<Arc<dyn TableProvider>> {
    table_from(shown, rows, |bytes, values| row::decode(schema, bytes, values))
}

/// The same for any rows. `decode` puts the values of one in an empty vector, in the order of `shown`.
pub(crate) fn table_from<'a, R>(
    shown: &[Column],
    rows: &'a [R],
    decode: impl Fn(&'a R, &mut Vec<Datum<'a>>) -> Result<()>,
) -> Result<Arc<dyn TableProvider>> {
    let fields = shown.iter().map(|column| Field::new(&column.name, arrow_type(column.ty), true));
    let fields = Arc::new(ArrowSchema::new(fields.collect::<Vec<_>>()));
    let batch = |rows: &'a [R]| {
        let mut builders: Vec<_> = shown.iter().map(|column| VectorBuilder::new(column.ty.class())).collect();
        let mut values = Vec::new();
        for row in rows {
            decode(row, &mut values)?;
            builders.iter_mut().zip(values.drain(..)).for_each(|(builder, datum)| builder.push(datum));
        }
        let arrays = builders.iter().zip(shown).map(|(builder, column)| builder.finish().to_arrow(column.ty));
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(fields.clone(), arrays.collect::<Result<_>>()?, &options)
            .map_err(Error::internal)
    };
    let batches = rows.chunks(BATCH_ROWS).map(batch).collect::<Result<_>>()?;
    let rows = MemTable::try_new(fields, vec![batches]).map_err(from_datafusion)?;
    Ok(Arc::new(TypedRows { rows, types: shown.iter().map(|column| column.ty).collect() }))
}

/// The tables and views that a statement names, itself or through views and policies. A `WITH` query of the same name counts too, harmlessly.
pub fn relations_behind<'a>(
    statement: &impl Tree,
    catalog: &'a Catalog,
    find: impl Fn(&WrittenName) -> Option<RelationName>,
) -> Vec<(RelationName, &'a Relation)> {
    let mut named = Vec::new();
    let _ = walk_relations(statement, |name| {
        named.extend(syntax::written(name).ok().and_then(|written| find(&written)));
        ControlFlow::<()>::Continue(())
    });
    with_all_read(named, catalog)
}

/// These tables and views, and all that those views read, however indirectly.
pub fn with_all_under(names: Vec<RelationName>, catalog: &Catalog) -> Vec<(RelationName, &Relation)> {
    explore(names, catalog, false)
}

/// The same, with all that the tables' policies read.
pub fn with_all_read(names: Vec<RelationName>, catalog: &Catalog) -> Vec<(RelationName, &Relation)> {
    explore(names, catalog, true)
}

fn explore(
    mut unexplored: Vec<RelationName>,
    catalog: &Catalog,
    follows_policies: bool,
) -> Vec<(RelationName, &Relation)> {
    let mut seen = BTreeSet::new();
    let mut relations = Vec::new();
    while let Some(name) = unexplored.pop() {
        let Some(relation) = catalog.names.get(&name).filter(|_| seen.insert(name.clone())) else { continue };
        match relation {
            Relation::View(view) => unexplored.extend(view.depends_on.iter().cloned()),
            Relation::Table(id) => {
                let policies = catalog.tables[id].row_security.policies.values().filter(|_| follows_policies);
                unexplored.extend(policies.flat_map(|policy| policy.depends_on()).cloned());
            }
        }
        relations.push((name, relation));
    }
    relations
}
