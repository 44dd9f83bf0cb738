//! A table at one snapshot, as DataFusion's planner sees it.

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{ScalarValue, internal_datafusion_err};
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::{Expr, Operator, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::BoxFuture;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{ColumnStats, SortKeyRange, Table};
use silt_core::{Class, Column, ColumnType, Result, Schema, TableId, Value};
use silt_part::arrow_type;
use silt_sql::error::to_datafusion;

use super::condition::{Condition, MAX_KEYS, SCANS_PER_LOOK_UP, ZoneMap};
use super::edges;
use super::exec::{ScanExec, arrow_schema_of};
use super::key_filter::KeyFilter;
use super::parallelism::Parallelism;
use super::spec::{PartSlice, ScanSpec, SliceRows};
use crate::reader::{LocatedKeys, ReadCounters, ReadSnapshot, TableReader};

/// A partition is a task, and in most plans a hash table. It is not worth having for fewer rows than this.
const MIN_PARTITION_ROWS: u64 = 1 << 17;

/// This many keys are looked up without a thought for the size of their table.
const FEW_KEYS: usize = 1024;

const LONG_VALUE_BYTES: usize = 16;
/// The bounds of this many files tell whether a column's values are long.
const SAMPLED_FILES: usize = 4;

#[derive(Clone, Debug)]
pub struct SiltTable {
    reader: TableReader,
    snapshot: ReadSnapshot,
    table: Arc<Table>,
    schema: SchemaRef,
    /// The results of [`Self::prune`] so far, so that physical planning does not ask the delta again.
    pruned: Arc<Mutex<Vec<Arc<ScanSpec>>>>,
    /// Runtime filters from joins, each with the name of the column that it tests.
    key_filters: Vec<(String, Arc<KeyFilter>)>,
    expected_rows: Option<u64>,
    /// The values of primary key columns that a join can match. It is used only if it makes the scan a look-up.
    listed_keys: Option<Arc<Condition>>,
    /// Whether it may read [held](silt_core::marks) columns.
    reads_held: bool,
}

impl SiltTable {
    /// The table as of `snapshot`, which stays pinned for as long as the provider lives.
    pub fn provider(reader: &TableReader, snapshot: &ReadSnapshot, table: TableId) -> Result<Arc<dyn TableProvider>> {
        let table = snapshot.table(table)?;
        Ok(Arc::new(Self::showing(table.schema.visible_columns(), table, reader, snapshot)))
    }

    /// The same with its hidden columns. A statement that changes rows needs a hidden key, and only a source `reads_held`.
    pub fn provider_with_key(
        reader: &TableReader,
        snapshot: &ReadSnapshot,
        table: TableId,
        reads_held: bool,
    ) -> Result<Arc<dyn TableProvider>> {
        let table = snapshot.table(table)?;
        Ok(Arc::new(Self { reads_held, ..Self::showing(&table.schema.columns, table, reader, snapshot) }))
    }

    fn showing(columns: &[Column], table: &Arc<Table>, reader: &TableReader, snapshot: &ReadSnapshot) -> Self {
        Self {
            reader: reader.clone(),
            snapshot: snapshot.clone(),
            schema: arrow_schema_of(columns),
            table: table.clone(),
            pruned: Arc::default(),
            key_filters: Vec::new(),
            expected_rows: None,
            listed_keys: None,
            reads_held: false,
        }
    }

    /// Whatever reads these columns of the table, or answers in their place, must ask first.
    pub fn check_not_held(&self, columns: &[Column]) -> Result<()> {
        columns.iter().filter(|_| !self.reads_held).try_for_each(|column| self.table.check_not_held(column))
    }

    /// The columns that it shows.
    pub fn columns(&self) -> &[Column] {
        &self.table.schema.columns[..self.schema.fields().len()]
    }

    /// The same table, with the runtime filters and the row estimate that join planning found for one scan of it.
    pub fn narrowed(&self, key_filters: Vec<(String, Arc<KeyFilter>)>, expected_rows: Option<u64>) -> Self {
        Self { key_filters, expected_rows, ..self.clone() }
    }

    pub fn expected_rows(&self) -> Option<u64> {
        self.expected_rows
    }

    /// The same table, for a scan that may drop any row that is not equal in these columns to one row of their arrays.
    /// Returns `None` unless some of them belong to the primary key, and their rows are few enough to be looked up.
    pub fn with_listed_keys<'a>(&self, arrays: impl Iterator<Item = (&'a str, &'a ArrayRef)>) -> Option<Self> {
        let schema = &self.table.schema;
        // A value that the column cannot hold becomes a null, which equals nothing.
        let of_key = |(name, values): (&str, &ArrayRef)| {
            let column = schema.column_named(name).filter(|column| schema.key.contains(&column.id))?;
            // Arrow's casts know nothing of a plain `NUMERIC`, and would take its bytes for a string.
            let is_plain = |ty: &_| *ty == arrow_type(ColumnType::AnyNumeric);
            if is_plain(values.data_type()) != is_plain(&arrow_type(column.ty)) {
                return None;
            }
            Some((column, cast(values, &arrow_type(column.ty)).ok()?))
        };
        let arrays = arrays.filter_map(of_key).unique_by(|(column, _)| column.id).collect_vec();
        let rows = (0..arrays.first()?.1.len()).filter(|&row| arrays.iter().all(|(_, values)| values.is_valid(row)));
        let key_at = |row| arrays.iter().map(|(_, values)| ScalarValue::try_from_array(values, row).ok()).collect();
        let keys = rows.map(key_at).collect::<Option<Vec<Vec<_>>>>()?.into_iter().unique().collect_vec();
        let equal_to = |key: &Vec<ScalarValue>| {
            let equals =
                arrays.iter().zip(key).map(|((column, _), value)| Condition::comparing(column, Operator::Eq, value));
            equals.collect::<Option<_>>().map(Condition::All)
        };
        let listed =
            Condition::Any(keys.iter().map(equal_to).collect::<Option<_>>().filter(|_| keys.len() <= MAX_KEYS)?);
        Some(Self { listed_keys: Some(Arc::new(listed)), ..self.clone() })
    }

    /// Whether no two rows have the same value in this column.
    pub fn is_unique(&self, name: &str) -> bool {
        self.table.schema.column_named(name).is_some_and(|column| self.table.schema.key == [column.id])
    }

    /// Whether the column is of text, bytes or UUIDs that seem long. Such values cost far more to read and to hash than
    /// short ones, and are usually many.
    pub fn has_long_values(&self, name: &str) -> bool {
        let column = self.table.schema.column_named(name).filter(|column| column.ty.class() == Class::Bytes);
        let Some(column) = column else { return false };
        let files = self.snapshot.catalog().tablets_of(&self.table).flat_map(|tablet| tablet.files.values());
        let mut stats = files.take(SAMPLED_FILES).filter_map(|file| Some((file.columns.get(column.id)?, file.rows)));
        stats.any(|(stats, rows)| {
            [&stats.min, &stats.max].into_iter().any(|bound| match bound {
                Value::Bytes(bytes) => bytes.len() >= LONG_VALUE_BYTES,
                // The longest values are not kept as bounds.
                _ => stats.nulls < rows,
            })
        })
    }

    pub fn from_provider(provider: Arc<dyn TableProvider>) -> Option<Arc<Self>> {
        (provider as Arc<dyn Any + Send + Sync>).downcast().ok()
    }

    pub fn reader(&self) -> &TableReader {
        &self.reader
    }

    pub fn snapshot(&self) -> &ReadSnapshot {
        &self.snapshot
    }

    pub(super) fn stored_schema(&self) -> &Schema {
        &self.table.schema
    }

    pub fn id(&self) -> TableId {
        self.table.id
    }

    /// Finds the parts, or the rows by key, that a scan with these filters has to read. The spec has no columns yet,
    /// and one partition.
    pub async fn prune(&self, filters: &[Expr]) -> Result<Arc<ScanSpec>> {
        let schema = &self.table.schema;
        let own = Condition::from_filters(filters, schema);
        let listed = self.listed_keys.as_deref().map(|listed| Condition::All(vec![own.clone(), listed.clone()]));
        let condition = listed.filter(|listed| self.keys_to_look_up(listed).is_some()).unwrap_or(own);
        let find = |condition: &Condition| self.pruned.lock().iter().find(|spec| spec.condition == *condition).cloned();
        let bounds = self.key_bounds(true).collect_vec();
        let condition = match find(&condition) {
            Some(known) if bounds.is_empty() || known.is_lookup() => return Ok(known),
            _ if bounds.is_empty() => condition,
            _ => Condition::All([condition].into_iter().chain(bounds).collect()),
        };
        if let Some(known) = find(&condition) {
            return Ok(known);
        }
        let spec = Arc::new(self.spec(condition).await?);
        self.pruned.lock().push(spec.clone());
        Ok(spec)
    }

    /// The ranges of its key filters: either those that are likely to rule out whole parts, or the others.
    fn key_bounds(&self, are_ordered: bool) -> impl Iterator<Item = Condition> {
        let filters = self.key_filters.iter().filter(move |(name, _)| self.is_ordered_by(name) == are_ordered);
        filters.filter_map(|(name, keys)| self.table.schema.column_named(name).map(|it| keys.bounds(it.id, it.ty)))
    }

    /// As [`Self::prune`], but it also prunes blocks at the scan's [`edges`]. Later calls of either give the same spec.
    pub async fn prune_blocks(&self, filters: &[Expr]) -> Result<Arc<ScanSpec>> {
        let spec = self.prune(filters).await?;
        let context = self.reader.read_context(spec.at, ReadCounters::default());
        let Some(pruned) = edges::prune(&spec, &self.table, self.snapshot.catalog(), &context) else { return Ok(spec) };
        let pruned = Arc::new(pruned);
        for known in self.pruned.lock().iter_mut().filter(|known| known.condition == pruned.condition) {
            *known = pruned.clone();
        }
        Ok(pruned)
    }

    /// Adds a scan that [`Self::prune`] has planned to the heat map. A look-up by key adds nothing.
    pub(super) fn record_heat(&self, spec: &ScanSpec, projection: Option<&Vec<usize>>) {
        let schema = &self.table.schema;
        let Some(&sort_column) = schema.order_by.first().filter(|_| !spec.is_lookup()) else { return };
        let (low, high) = spec.condition.range_of(sort_column);
        let is_read = |index: &usize| projection.is_none_or(|indexes| indexes.contains(index));
        let columns = (0..self.columns().len()).filter(is_read).map(|index| schema.columns[index].id);
        self.reader.record_heat(self.table.id, &SortKeyRange::of_scan(low, high, spec.newest), columns);
    }

    /// A limit on the number of distinct values in a column, if the catalog gives one. Integers that lie between the
    /// same multiples of `step` count as one.
    pub fn most_values(&self, name: &str, step: u64) -> Option<u64> {
        let column = self.table.schema.column_named(name)?.id;
        let rows = self.live_rows_in_files();
        if step == 1 && self.table.schema.key == [column] {
            return Some(rows);
        }
        self.span_of(name).map(|span| (span / step).saturating_add(1).min(rows))
    }

    /// How far the greatest value of a column of integers lies above the least, in the table's files.
    pub fn span_of(&self, name: &str) -> Option<u64> {
        let column = self.table.schema.column_named(name)?.id;
        let files = self.snapshot.catalog().tablets_of(&self.table).flat_map(|tablet| tablet.files.values());
        let stats = files.filter_map(|file| file.columns.get(column));
        let ints = stats.flat_map(|stats| [&stats.min, &stats.max]).filter_map(|bound| match bound {
            Value::Int(int) => Some(*int),
            _ => None,
        });
        ints.minmax().into_option().map(|(min, max)| max.abs_diff(min))
    }

    /// Rows that have been rewritten count once they are folded, and their old versions then no longer do.
    fn live_rows_in_files(&self) -> u64 {
        let files = self.snapshot.catalog().tablets_of(&self.table).flat_map(|tablet| tablet.files.values());
        files.map(|file| u64::from(file.rows - file.published_dead())).sum()
    }

    fn keys_to_look_up(&self, condition: &Condition) -> Option<Vec<Bytes>> {
        let is_cheaper = |keys: usize| keys <= FEW_KEYS || keys as u64 * SCANS_PER_LOOK_UP <= self.live_rows_in_files();
        condition.keys(&self.table.schema).filter(|keys| is_cheaper(keys.len()))
    }

    async fn spec(&self, condition: Condition) -> Result<ScanSpec> {
        let schema = &self.table.schema;
        let mut spec = ScanSpec {
            table: self.table.id,
            table_name: self.table.name.to_string(),
            table_rows: 0,
            newest: None,
            has_long_values: false,
            at: self.snapshot.lsn(),
            columns: Vec::new(),
            key: schema.key.clone(),
            condition,
            key_filters: Vec::new(),
            expected_rows: None,
            slices: Vec::new(),
            parts_pruned: 0,
            partitions: 1,
        };
        if let Some(keys) = self.keys_to_look_up(&spec.condition) {
            let slice = |LocatedKeys { part, rows }| PartSlice {
                part,
                rows: SliceRows::At(rows.iter().map(|row| row.0).collect()),
            };
            spec.slices =
                self.reader.locate(&self.snapshot, &self.table, &keys).await?.into_iter().map(slice).collect();
            return Ok(spec);
        }
        self.reader.list_ahead(&self.snapshot, self.table.id);
        let view = self.reader.describe(&self.snapshot, &self.table, &spec.condition.columns()).await?;
        let sort_column = schema.order_by.first().filter(|&&column| spec.condition.range_of(column).0 != Value::Null);
        spec.newest = sort_column.and_then(|&column| view.newest(column));
        let may_have_files = |bounds: &ColumnStats| {
            spec.condition
                .may_hold(&|id| Some(ZoneMap::of_files(schema.column(id).filter(|_| id == bounds.id)?, bounds)))
        };
        for part in view.parts_within(&may_have_files) {
            let may_match = spec.condition.may_hold(&|column| ZoneMap::of_part(schema.column(column)?, part));
            let unpruned = if may_match { part.to_part() } else { None };
            spec.slices
                .extend(unpruned.filter(|part| part.live_rows() > 0).map(|part| PartSlice::whole(&Arc::new(part))));
        }
        spec.table_rows = view.live_rows();
        spec.parts_pruned = view.part_count() - spec.slices.len();
        Ok(spec)
    }
}

impl SiltTable {
    /// The limit is ignored here. It counts live rows, so an operator above the scan applies it.
    fn plan_scan<'a>(
        &'a self,
        session: &'a dyn Session,
        projection: Option<&'a Vec<usize>>,
        filters: &'a [Expr],
        _limit: Option<usize>,
    ) -> BoxFuture<'a, DataFusionResult<Arc<dyn ExecutionPlan>>> {
        self.scan_with(Parallelism::of(session.config()), projection, filters)
    }

    /// Makes the operator that scans these columns, for a caller that has no session.
    pub fn scan_with<'a>(
        &'a self,
        parallelism: Parallelism,
        projection: Option<&'a Vec<usize>>,
        filters: &'a [Expr],
    ) -> BoxFuture<'a, DataFusionResult<Arc<dyn ExecutionPlan>>> {
        Box::pin(async move {
            let mut spec = ScanSpec::clone(&*self.prune(filters).await.map_err(to_datafusion)?);
            let columns = self.columns();
            spec.columns = match projection {
                Some(indexes) => indexes.iter().map(|&index| columns[index].clone()).collect(),
                None => columns.to_vec(),
            };
            self.check_not_held(&spec.columns).map_err(to_datafusion)?;
            spec.has_long_values = spec.columns.iter().any(|column| self.has_long_values(&column.name));
            spec.expected_rows = self.expected_rows;
            for (name, keys) in &self.key_filters {
                // The scan has been pruned by these keys, and only its filters show that it is not whole.
                let index = spec.columns.iter().position(|it| it.name == *name);
                let index = index.ok_or_else(|| internal_datafusion_err!("a scan has lost the key of its join"))?;
                spec.key_filters.push((index, keys.clone()));
            }
            if !self.key_filters.is_empty() {
                spec.condition = Condition::All([spec.condition].into_iter().chain(self.key_bounds(false)).collect());
            }
            let worth_having = spec.live_rows().div_ceil(MIN_PARTITION_ROWS) as usize;
            let fewest = if parallelism.will_be_divided { 2 } else { 1 };
            spec.partitions = worth_having.min(parallelism.partitions).max(fewest);
            Ok(Arc::new(ScanExec::new(self.reader.clone(), Arc::new(spec), None)) as _)
        })
    }
}

impl TableProvider for SiltTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> DataFusionResult<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    crate::scan_by!(plan_scan);
}
