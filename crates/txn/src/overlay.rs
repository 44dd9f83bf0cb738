//! Tables as a transaction sees them: a snapshot, with its own changes on top.
//!
//! This is the one place where Silt merges by key as it reads, and it does so only for tables that the reading
//! transaction has itself changed. It must agree with what apply will make of the same changes.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{Field, Schema as ArrowSchema};
use datafusion::catalog::TableProvider;
use datafusion::common::{Column as Name, JoinType, ScalarValue};
use datafusion::datasource::{MemTable, ViewTable, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, cast, lit};
use datafusion::sql::sqlparser::ast::{self, Statement};
use hashbrown::HashMap;
use silt_core::catalog::{Catalog, Relation, Table};
use silt_core::change::{Action, Change};
use silt_core::{Column, Datum, Error, KeyHash, Result, Schema, TableId, Value, key, row};
use silt_part::{Vector, VectorBuilder, arrow_type};
use silt_query::{QueryScope, TypedRows};
use silt_scan::leaf::SiltTable;
use silt_scan::reader::ReadSnapshot;
use silt_sql::error::from_datafusion;

use super::buffer::Share;
use super::run::{self, Keys, Run};
use super::transaction::Step;
use super::{Transaction, syntax};

const BATCH_ROWS: usize = 8192;
/// What a key costs in [`Overlay`] besides its bytes, roughly.
const ENTRY_BYTES: u64 = 128;

pub(super) type Substitute = (String, Arc<dyn TableProvider>);

/// The keys that a transaction has changed, with their rows in the table's latest schema.
type Overlay = HashMap<Bytes, Entry>;

#[derive(Clone, Default)]
pub(super) struct Entry {
    pub row: Option<Bytes>,
    /// A deleted key has one too.
    version: Option<i64>,
}

/// What some steps have done to one table.
struct Own<'a> {
    runs: Vec<&'a Run>,
    /// The snapshot's rows still count: the steps have neither created nor truncated it.
    keeps_stored: bool,
}

impl Own<'_> {
    fn touching(mut self, keys: &Keys) -> Self {
        self.runs.retain(|run| run.pieces.iter().any(|piece| piece.hashes.iter().any(|hash| keys.contains(hash))));
        self
    }
}

impl Transaction {
    /// What a query in this transaction reads.
    pub async fn scope(&mut self, statement: &Statement) -> Result<QueryScope> {
        self.forget_freshness();
        let catalog = self.fresh_catalog().await?;
        for table in tables_behind(statement, &catalog) {
            // Deleted keys' versions can only be read as they now are, and not as of a snapshot.
            let is_unsure =
                table.schema.version_column.is_some() && !self.own(self.steps.len(), table.id).runs.is_empty();
            syntax::refuse(
                is_unsure,
                format_args!("reading {}, which has a version_column, after writing it", table.name),
            )?;
        }
        self.scope_of(statement).await
    }

    pub(super) async fn scope_of(&mut self, query: &(impl ast::Visit + Sync)) -> Result<QueryScope> {
        self.scope_for(query, &Keys::All).await
    }

    /// For a query that wants only the rows of these keys. It may see others without the transaction's changes.
    pub(super) async fn scope_for(&mut self, query: &(impl ast::Visit + Sync), keys: &Keys) -> Result<QueryScope> {
        let (catalog, snapshot) = (self.fresh_catalog().await?, self.snapshot().await?);
        self.overlay_memory = None;
        let (mut substitutes, mut memory) = (Vec::new(), self.shared.pools.working_memory());
        for table in tables_behind(query, &catalog) {
            let own = self.own(self.steps.len(), table.id).touching(keys);
            if !own.runs.is_empty() || snapshot.catalog().tables.get(&table.id) != Some(table) {
                substitutes.push((table.name.clone(), self.provider(&own, table, &snapshot, keys, &mut memory).await?));
            }
        }
        self.overlay_memory = Some(memory);
        Ok(QueryScope { snapshot, catalog, substitutes })
    }

    /// The rows of these keys after the first `steps`, in the schema of `table`.
    pub(super) async fn rows_after(
        &self,
        steps: usize,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<Option<Bytes>>> {
        let own = self.own(steps, table.id);
        if own.runs.is_empty() {
            return self.stored_rows(&own, table, snapshot, keys).await;
        }
        Ok(self.entries_after(steps, table, snapshot, keys).await?.into_iter().map(|entry| entry.row).collect())
    }

    /// The same with their versions, which may take another round trip.
    pub(super) async fn entries_after(
        &self,
        steps: usize,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<Entry>> {
        let own = self.own(steps, table.id);
        if own.runs.is_empty() {
            return self.stored_entries(&own, table, snapshot, keys).await;
        }
        let wanted = Keys::Only(keys.iter().map(|key| KeyHash::of(key)).collect());
        let own = own.touching(&wanted);
        let mut overlay = self.replay(&own, table, snapshot, &wanted, &mut self.shared.pools.working_memory()).await?;
        self.add_stored(&mut overlay, &own, table, snapshot, keys.to_vec()).await?;
        Ok(keys.iter().map(|key| overlay[key].clone()).collect())
    }

    fn own(&self, steps: usize, table: TableId) -> Own<'_> {
        let mut own = Own { runs: Vec::new(), keeps_stored: !silt_log::Ddl::is_alias(table) };
        for step in &self.steps[..steps] {
            match step {
                Step::Write(run) if run.table.id == table => own.runs.push(run),
                Step::Ddl(_, truncated) if *truncated == Some(table) => {
                    own = Own { runs: Vec::new(), keeps_stored: false }
                }
                _ => {}
            }
        }
        own
    }

    async fn stored_rows(
        &self,
        own: &Own<'_>,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<Option<Bytes>>> {
        let stored = snapshot.catalog().tables.get(&table.id).filter(|_| own.keeps_stored && !keys.is_empty());
        let Some(stored) = stored else { return Ok(vec![None; keys.len()]) };
        let encode = |values: Vec<Value>| {
            let value = |column| run::value_in(column, &stored.schema, |index| values[index].as_datum());
            encoded(table.schema.columns.iter().map(value))
        };
        let rows = self.shared.engine.reader().rows_by_key(snapshot, table.id, keys).await?;
        Ok(rows.into_iter().map(|row| row.map(encode)).collect())
    }

    async fn stored_entries(
        &self,
        own: &Own<'_>,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &[Bytes],
    ) -> Result<Vec<Entry>> {
        let rows = self.stored_rows(own, table, snapshot, keys).await?;
        let mut entries = Vec::from_iter(rows.into_iter().map(|row| Entry { row, version: None }));
        let version_at = table.schema.version_column.and_then(|id| table.schema.index_of(id));
        let Some(version_at) = version_at.filter(|_| own.keeps_stored) else { return Ok(entries) };
        let absent = keys.iter().zip(&entries).filter(|(_, entry)| entry.row.is_none()).map(|(key, _)| key.clone());
        let absent = Vec::from_iter(absent);
        let mut deleted = self.shared.engine.reader().deleted_versions(snapshot, table.id, &absent).await?.into_iter();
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
        overlay: &mut Overlay,
        own: &Own<'_>,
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
        own: &Own<'_>,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &Keys,
        memory: &mut Share,
    ) -> Result<Overlay> {
        let mut overlay = Overlay::new();
        for run in &own.runs {
            for piece in &run.pieces {
                let mut batch = run.load(piece, keys, &self.shared.host.cores).await?;
                if batch.is_empty() {
                    continue;
                }
                memory.grow(2 * batch.size_bytes() as u64 + ENTRY_BYTES * batch.len() as u64)?;
                if run.table.schema.version != table.schema.version {
                    batch = run::convert(&batch, &run.table.schema, &table.schema)?;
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

    /// The stored rows whose keys are untouched, and then the transaction's own.
    async fn provider(
        &self,
        own: &Own<'_>,
        table: &Table,
        snapshot: &ReadSnapshot,
        keys: &Keys,
        memory: &mut Share,
    ) -> Result<Arc<dyn TableProvider>> {
        let schema = &table.schema;
        let overlay = self.replay(own, table, snapshot, keys, memory).await?;
        // The map's own order differs from process to process, and a simulation must replay.
        let mut entries = Vec::from_iter(&overlay);
        entries.sort_unstable_by_key(|&(key, _)| key);
        let own_rows = table_of(schema, &Vec::from_iter(entries.iter().filter_map(|(_, entry)| entry.row.clone())))?;
        let Some(stored) = snapshot.catalog().tables.get(&table.id).filter(|_| own.keeps_stored) else {
            return Ok(own_rows);
        };

        let key: Vec<_> = schema.key.iter().filter_map(|&id| schema.column(id).cloned()).collect();
        let classes: Vec<_> = key.iter().map(|column| column.ty.class()).collect();
        let key_row = |bytes: &Bytes| Ok(encoded(key::decode(&classes, bytes)?.iter().map(Value::as_datum)));
        let key_rows = entries.iter().map(|(key, _)| key_row(key)).collect::<Result<Vec<_>>>()?;
        let own_keys = table_of(&Schema { columns: key.clone(), ..Schema::clone(schema) }, &key_rows)?;

        let stored_rows = SiltTable::provider(self.shared.engine.reader(), snapshot, table.id)?;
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
                .union(scan("own", own_rows)?.build()?)?
                .build()
        };
        Ok(Arc::new(ViewTable::new(plan().map_err(from_datafusion)?, None)))
    }
}

impl Entry {
    /// Whether apply would ignore the change.
    pub fn outranks(&self, change: &Change<'_>) -> bool {
        change.version < self.version
    }

    fn apply(&mut self, change: Change<'_>, buffer: &Bytes, schema: &Schema) -> Result<()> {
        if self.outranks(&change) {
            return Ok(());
        }
        self.version = change.version;
        self.row = match (change.action, &self.row) {
            (Action::Delete, _) => None,
            (Action::Upsert { row }, _) | (Action::Merge { row, .. }, None) => Some(buffer.slice_ref(row)),
            (Action::Merge { row, named, .. }, Some(old)) => {
                let pairs = decoded(schema, old)?.into_iter().zip(decoded(schema, row)?).enumerate();
                Some(encoded(pairs.map(|(index, (old, new))| if run::is_named(named, index) { new } else { old })))
            }
        };
        Ok(())
    }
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

/// Encoded rows, for a query to read.
pub(super) fn table_of(schema: &Schema, rows: &[Bytes]) -> Result<Arc<dyn TableProvider>> {
    let fields = schema.columns.iter().map(|column| Field::new(&column.name, arrow_type(column.ty), true));
    let fields = Arc::new(ArrowSchema::new(fields.collect::<Vec<_>>()));
    let batch = |rows: &[Bytes]| {
        let mut builders: Vec<_> = schema.columns.iter().map(|column| VectorBuilder::new(column.ty.class())).collect();
        for row in rows {
            builders.iter_mut().zip(decoded(schema, row)?).for_each(|(builder, datum)| builder.push(datum));
        }
        let arrays = builders.iter().zip(&schema.columns).map(|(builder, column)| builder.finish().to_arrow(column.ty));
        RecordBatch::try_new(fields.clone(), arrays.collect::<Result<_>>()?).map_err(Error::internal)
    };
    let batches = rows.chunks(BATCH_ROWS).map(batch).collect::<Result<_>>()?;
    let rows = MemTable::try_new(fields, vec![batches]).map_err(from_datafusion)?;
    Ok(Arc::new(TypedRows { rows, types: schema.columns.iter().map(|column| column.ty).collect() }))
}

/// The tables that a statement names, itself or through views. A `WITH` query of the same name counts too, harmlessly.
fn tables_behind<'a>(statement: &impl ast::Visit, catalog: &'a Catalog) -> Vec<&'a Arc<Table>> {
    let (mut unexplored, mut seen, mut tables) = (Vec::new(), BTreeSet::new(), Vec::new());
    let _ = ast::visit_relations(statement, |name| {
        unexplored.extend(syntax::relation(name));
        ControlFlow::<()>::Continue(())
    });
    while let Some(name) = unexplored.pop() {
        match catalog.names.get(&name).filter(|_| seen.insert(name.clone())) {
            Some(Relation::Table(id)) => tables.push(&catalog.tables[id]),
            Some(Relation::View(view)) => unexplored.extend(view.depends_on.iter().cloned()),
            None => {}
        }
    }
    tables
}
