//! Up to a block of rows in arrival order. A chunk is open and then sealed, and its rows never change.
//!
//! Where a chunk ends is the same on every replica (I3), so no replica can end one early to save memory. It can spill the
//! rows that it has so far instead. The chunk is then a few *runs* of rows, which readers get joined together.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::{ColumnStats, Rules};
use silt_core::row_columns::RowColumns;
use silt_core::{
    ChunkId, ColumnId, ColumnType, Datum, HashRange, JobId, Lsn, Position, Result, Schema, Value, key, row,
};
use silt_part::{Bounds, Vector, VectorBuilder};

use super::keys::KeyList;
use super::tombstones::Tombstones;
use super::versioned::{Lifetime, VersionedCount};

/// What a value counts for in an open chunk, besides any text.
const VALUE_BYTES: usize = 8;

/// What the buffers of a vector take besides their contents. In a run of a few rows, that is most of its memory.
const VECTOR_OVERHEAD_BYTES: u64 = 256;

/// A spilled column is read whole for a slice of more than one in so many of its rows.
const WHOLE_COLUMN_SHARE: usize = 8;

pub type ColumnTypes = Arc<[(ColumnId, ColumnType)]>;

#[derive(Clone)]
pub struct Chunk {
    pub id: ChunkId,
    pub hashes: HashRange,
    pub life: Lifetime,
    pub column_types: ColumnTypes,
    pub rows: VersionedCount,
    pub tombstones: Tombstones,
    /// Whether a child of a split has taken it over. The child shares its columns, and counts them.
    pub is_inherited: bool,
    /// The open job that has taken it.
    pub job: Option<JobId>,
    /// Whether it retired because its live rows were appended to another chunk, and not by a swap.
    pub is_compacted: bool,
    /// Each row's key and version stay in memory while the chunk is alive, so that a write never reads a spilled one.
    /// For as long as it has them, the tablet's key map has each of its rows that has no tombstone.
    pub keys: KeyList,
    /// Its earlier rows, or all of them once it is sealed.
    runs: Vec<RowRun>,
    /// Of the rows in `runs`. Empty until there is one.
    bounds: Arc<[Bounds]>,
    /// The rows after those. Empty until there is one.
    builders: Vec<VectorBuilder>,
    is_open: bool,
    body_bytes: u64,
    /// The sum of the widest column of each run.
    widest_bytes: u64,
}

#[derive(Clone)]
pub struct RowRun {
    rows: Range<u32>,
    columns: Columns,
    size_bytes: u64,
}

/// A run that has yet to be added to the chunk of this serial.
pub struct FinishedRun {
    pub serial: u64,
    run: RowRun,
    /// Of its rows and all earlier ones.
    bounds: Arc<[Bounds]>,
    widest_bytes: u64,
}

/// The columns of a run. Cheap to clone, so that they can be read without the tablet's lock.
#[derive(Clone)]
enum Columns {
    InMemory(Arc<[Vector]>),
    Spilled(Arc<dyn SpilledColumns>),
}

/// Both calls block.
pub trait SpilledColumns: Send + Sync {
    fn read(&self, column: usize) -> Result<Vector>;
    /// Only these rows of each of these columns, at a cost that does not depend on the other rows.
    fn pick(&self, columns: &[usize], rows: &[u32]) -> Result<Vec<Vector>>;
}

impl RowRun {
    /// `rows` count from its first.
    fn load(&self, column: usize, rows: Range<u32>) -> Result<Vector> {
        let whole = match &self.columns {
            Columns::InMemory(vectors) => vectors[column].clone(),
            Columns::Spilled(spilled) if rows.len() * WHOLE_COLUMN_SHARE > self.rows.len() => spilled.read(column)?,
            Columns::Spilled(spilled) => {
                // Picked texts have lost their dictionary, and taking them all makes it again.
                let all = Vec::from_iter(0..rows.len() as u32);
                return Ok(spilled.pick(&[column], &Vec::from_iter(rows))?[0].take(&all));
            }
        };
        Ok(if rows.len() == whole.len() { whole } else { whole.take(&Vec::from_iter(rows)) })
    }
}

/// Some rows of one column, on their way to a reader or a pack.
pub enum Slice {
    Copied(Vector),
    Of { run: RowRun, column: usize, rows: Range<u32> },
    Joined(Vec<Slice>),
}

impl Slice {
    pub fn load(self) -> Result<Vector> {
        match self {
            Self::Copied(vector) => Ok(vector),
            Self::Of { run, column, rows } => run.load(column, rows),
            Self::Joined(slices) => {
                let vectors = slices.into_iter().map(Self::load).collect::<Result<Vec<_>>>()?;
                Ok(Vector::concat(&Vec::from_iter(&vectors)))
            }
        }
    }

    pub fn encode_all(slices: Vec<Self>) -> Result<Vec<Bytes>> {
        slices.into_iter().map(|slice| Ok(slice.load()?.to_bytes())).collect()
    }
}

impl Chunk {
    pub fn open(id: ChunkId, hashes: HashRange, born: Lsn, column_types: ColumnTypes) -> Self {
        Self::open_in(Vec::new(), id, hashes, born, column_types)
    }

    /// `builders` are empty, and of these types.
    pub fn open_in(
        builders: Vec<VectorBuilder>,
        id: ChunkId,
        hashes: HashRange,
        born: Lsn,
        column_types: ColumnTypes,
    ) -> Self {
        Self {
            id,
            hashes,
            life: Lifetime::from(born),
            rows: VersionedCount::new(0),
            tombstones: Tombstones::none(),
            is_inherited: false,
            job: None,
            is_compacted: false,
            keys: KeyList::default(),
            runs: Vec::new(),
            bounds: Arc::default(),
            builders,
            is_open: true,
            body_bytes: 0,
            widest_bytes: 0,
            column_types,
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// How many of its rows have no tombstone.
    pub fn live_rows(&self) -> u32 {
        self.rows.now() - self.tombstones.count()
    }

    /// While it is open, this depends only on the values, so replicas agree on it.
    pub fn body_bytes(&self) -> u64 {
        self.body_bytes
    }

    /// No column takes much more memory than this.
    pub fn widest_bytes(&self) -> u64 {
        let building_bytes = self.builders.iter().map(|builder| builder.size_bytes() as u64).max().unwrap_or(0);
        // A builder may have much room left from an earlier chunk.
        self.widest_bytes + building_bytes.min(self.body_bytes)
    }

    /// The memory of its builders.
    pub fn building_bytes(&self) -> u64 {
        self.builders.iter().map(|builder| builder.size_bytes() as u64).sum()
    }

    /// The memory of the runs that have not spilled.
    pub fn spillable_bytes(&self) -> u64 {
        self.spillable().map(|(_, size_bytes, _)| size_bytes).sum()
    }

    /// The memory that it keeps when its columns have spilled, apart from its keys and tombstones.
    pub fn overhead_bytes(&self) -> u64 {
        (size_of::<Self>() + size_of_val(&*self.runs) + size_of_val(&*self.bounds)) as u64
    }

    fn rows_in_runs(&self) -> u32 {
        self.runs.last().map_or(0, |run| run.rows.end)
    }

    #[inline]
    fn begin_building(&mut self) {
        assert!(self.is_open, "chunk {} is sealed", self.id);
        if self.builders.is_empty() {
            self.builders = self.column_types.iter().map(|(_, ty)| VectorBuilder::new(ty.class())).collect();
        }
    }

    /// Adds a row's key and version. Its values must follow, in the same order, before anyone reads the chunk.
    #[inline]
    pub fn push_key(&mut self, lsn: Lsn, key: &[u8], version: Option<i64>) -> Position {
        self.keys.push(key, version);
        let position = self.rows.now();
        self.rows.rise(lsn, position + 1);
        Position(position)
    }

    pub fn push_values(&mut self, values: &[Datum<'_>]) {
        self.begin_building();
        let mut bytes = VALUE_BYTES * values.len();
        for (builder, &value) in self.builders.iter_mut().zip(values) {
            bytes += value.length_bytes();
            builder.push(value);
        }
        self.body_bytes += bytes as u64;
    }

    /// Adds the values of encoded rows.
    pub fn push_rows(&mut self, rows: &mut [row::RowReader<'_>]) -> Result<()> {
        self.begin_building();
        for (index, builder) in self.builders.iter_mut().enumerate() {
            self.body_bytes += (VALUE_BYTES * rows.len() + builder.push_from(rows, index)?) as u64;
        }
        Ok(())
    }

    /// Adds the values of these rows, whose columns must be of the chunk's classes.
    pub fn push_picked(&mut self, columns: &RowColumns, rows: &[u32]) {
        self.begin_building();
        assert_eq!(columns.columns.len(), self.builders.len(), "the columns are of the chunk's schema");
        for (builder, column) in self.builders.iter_mut().zip(&columns.columns) {
            self.body_bytes += (VALUE_BYTES * rows.len() + builder.push_picked(column, rows)) as u64;
        }
    }

    /// What a row with so much text adds to [`Self::body_bytes`].
    #[inline]
    pub fn row_bytes(&self, text_bytes: usize) -> u64 {
        (VALUE_BYTES * self.column_types.len() + text_bytes) as u64
    }

    /// Whether the chunk would be full if it had `more_bytes` besides what it has.
    #[inline]
    pub fn is_full(&self, rules: Rules, more_bytes: u64) -> bool {
        self.rows.now() >= rules.chunk_rows || self.body_bytes + more_bytes >= rules.chunk_bytes
    }

    /// Returns its builders, emptied, if it had any.
    pub fn seal(&mut self) -> Vec<VectorBuilder> {
        let builders = self.end_run();
        self.keys.shrink();
        self.is_open = false;
        self.body_bytes = self.runs.iter().map(|run| run.size_bytes).sum();
        builders
    }

    /// Makes a run of the rows in its builders, so that they can spill, and returns the builders. No reader can tell.
    pub fn end_run(&mut self) -> Vec<VectorBuilder> {
        self.finish_run().into_iter().for_each(|run| self.end_run_as(run));
        std::mem::take(&mut self.builders)
    }

    /// The slow part of ending a run. It is `None` if the builders have no rows.
    pub fn finish_run(&self) -> Option<FinishedRun> {
        let has_rows = self.builders.first().is_some_and(|builder| !builder.is_empty());
        has_rows.then(|| self.next_run(self.builders.iter().map(VectorBuilder::finish).collect()))
    }

    /// It is ignored if the builders no longer have just those rows.
    pub fn end_run_as(&mut self, finished: FinishedRun) {
        let (start, len) = (self.rows_in_runs(), self.builders.first().map_or(0, VectorBuilder::len));
        if finished.run.rows == (start..start + len as u32) {
            self.builders.iter_mut().for_each(VectorBuilder::clear);
            self.push_run(finished);
        }
    }

    fn next_run(&self, vectors: Arc<[Vector]>) -> FinishedRun {
        let mut bounds = Vec::from_iter(vectors.iter().map(Vector::bounds));
        bounds.iter_mut().zip(&*self.bounds).for_each(|(bounds, earlier)| bounds.include(earlier));
        let rows = self.rows_in_runs()..self.rows_in_runs() + vectors[0].len() as u32;
        let size_bytes = vectors.iter().map(|vector| vector.size_bytes() as u64).sum();
        let widest_bytes = vectors.iter().map(|vector| vector.size_bytes() as u64).max().unwrap_or(0);
        let run = RowRun { rows, columns: Columns::InMemory(vectors), size_bytes };
        FinishedRun { serial: self.id.serial, run, bounds: bounds.into(), widest_bytes }
    }

    fn push_run(&mut self, FinishedRun { run, bounds, widest_bytes, .. }: FinishedRun) {
        self.bounds = bounds;
        self.widest_bytes += widest_bytes;
        self.runs.push(run);
    }

    pub fn retire(&mut self, lsn: Lsn) {
        self.seal();
        self.life.retired = Some(lsn);
        self.job = None;
    }

    /// Gives a new chunk the rows that a pack held for it.
    pub fn refill(&mut self, vectors: Vec<Vector>, open: bool, schema: &Schema) {
        let key_columns = Vec::from_iter(schema.key.iter().filter_map(|&id| Some(&vectors[self.index_of(id)?])));
        let versions = schema.version_column.and_then(|id| Some(&vectors[self.index_of(id)?]));
        let rows = vectors[0].len();
        let mut key = Vec::new();
        let mut values = Vec::new();
        for row in 0..rows {
            key_into(key_columns.iter().copied(), row, &mut key);
            let version = versions.map(|versions| as_version(versions.get(row)));
            if open {
                values.clear();
                values.extend(vectors.iter().map(|vector| vector.get(row)));
                self.push_key(self.life.born, &key, version);
                self.push_values(&values);
            } else {
                self.keys.push(&key, version);
            }
        }
        self.rows = VersionedCount::new(rows as u32);
        if !open {
            self.push_run(self.next_run(vectors.into()));
            self.seal();
        }
    }

    /// The number, memory and columns of each run that has not spilled.
    pub fn spillable(&self) -> impl Iterator<Item = (usize, u64, &Arc<[Vector]>)> {
        self.runs.iter().enumerate().filter_map(|(number, run)| match &run.columns {
            Columns::InMemory(vectors) => {
                Some((number, run.size_bytes + VECTOR_OVERHEAD_BYTES * vectors.len() as u64, vectors))
            }
            Columns::Spilled(_) => None,
        })
    }

    pub fn spill(&mut self, run: usize, spilled: Arc<dyn SpilledColumns>) {
        self.runs[run].columns = Columns::Spilled(spilled);
    }

    pub fn has_spilled(&self) -> bool {
        self.runs.iter().any(|run| matches!(run.columns, Columns::Spilled(_)))
    }

    /// Whether any of these rows has spilled.
    pub fn has_spilled_any(&self, rows: &Range<u32>) -> bool {
        let runs = &self.runs[self.run_of(rows.start)..];
        runs.iter().take_while(|run| run.rows.start < rows.end).any(|run| matches!(run.columns, Columns::Spilled(_)))
    }

    /// The number of the run that has a row. It is past the last for a row in the builders.
    #[inline]
    fn run_of(&self, row: u32) -> usize {
        self.runs.partition_point(|run| run.rows.end <= row)
    }

    /// One value of a row that has not spilled.
    #[inline]
    pub fn value_in_memory(&self, column: usize, position: Position) -> Datum<'_> {
        match self.runs.get(self.run_of(position.0)) {
            None => self.builders[column].get((position.0 - self.rows_in_runs()) as usize),
            Some(RowRun { columns: Columns::InMemory(vectors), rows, .. }) => {
                vectors[column].get((position.0 - rows.start) as usize)
            }
            Some(_) => unreachable!("chunk {} has spilled", self.id),
        }
    }

    pub fn index_of(&self, id: ColumnId) -> Option<usize> {
        self.column_types.iter().position(|&(column, _)| column == id)
    }

    pub fn stats(&self, id: ColumnId) -> Option<ColumnStats> {
        let column = self.index_of(id)?;
        let mut bounds = self.bounds.get(column).cloned().unwrap_or(Bounds::EMPTY);
        self.builders.get(column).inspect(|builder| bounds.include(&builder.bounds()));
        Some(bounds.into_stats(id, self.column_types[column].1))
    }

    pub fn slice(&self, column: usize, rows: Range<u32>) -> Slice {
        // The wanted rows among these, counted from the first of these.
        let within = |all: Range<u32>| {
            let (start, end) = (rows.start.max(all.start), rows.end.min(all.end));
            (start < end).then(|| start - all.start..end - all.start)
        };
        let of_run = |run: &RowRun| Some(Slice::Of { rows: within(run.rows.clone())?, run: run.clone(), column });
        let mut slices = Vec::from_iter(self.runs.iter().filter_map(of_run));
        if let Some(rows) = within(self.rows_in_runs()..u32::MAX) {
            slices.push(Slice::Copied(self.builders[column].slice(rows.start as usize..rows.end as usize)));
        }
        match slices.len() {
            0 => Slice::Copied(VectorBuilder::new(self.column_types[column].1.class()).finish()),
            1 => slices.remove(0),
            _ => Slice::Joined(slices),
        }
    }

    /// Whether the schema has a column that was added after the chunk began.
    pub fn lacks_columns_of(&self, schema: &Schema) -> bool {
        schema.columns.iter().map(|column| column.id).max() > self.column_types.iter().map(|&(id, _)| id).max()
    }

    /// One row as it reads under a schema that may be later than the chunk's.
    pub fn row(&self, position: Position, schema: &Schema) -> Result<Vec<Value>> {
        if self.has_spilled_any(&(position.0..position.0 + 1)) {
            return Ok(self.rows_at(&[position], schema)?.remove(0));
        }
        Ok(self.row_of(schema, |column| self.value_in_memory(column, position)))
    }

    /// The same for several rows, in ascending order. Those that have spilled share their reads.
    pub fn rows_at(&self, positions: &[Position], schema: &Schema) -> Result<Vec<Vec<Value>>> {
        let mut rows = Vec::with_capacity(positions.len());
        for positions in positions.chunk_by(|a, b| self.run_of(a.0) == self.run_of(b.0)) {
            if let Some(RowRun { columns: Columns::Spilled(spilled), rows: all, .. }) =
                self.runs.get(self.run_of(positions[0].0))
            {
                let wanted = Vec::from_iter(positions.iter().map(|position| position.0 - all.start));
                let vectors = spilled.pick(&Vec::from_iter(0..self.column_types.len()), &wanted)?;
                rows.extend((0..wanted.len()).map(|row| self.row_of(schema, |column| vectors[column].get(row))));
            } else {
                rows.extend(positions.iter().map(|&at| self.row_of(schema, |column| self.value_in_memory(column, at))));
            }
        }
        Ok(rows)
    }

    /// `stored` gives the row's value in each of the chunk's own columns.
    fn row_of<'a>(&self, schema: &Schema, stored: impl Fn(usize) -> Datum<'a>) -> Vec<Value> {
        let values = schema.columns.iter().enumerate().map(|(at, column)| {
            let same_place = self.column_types.get(at).is_some_and(|&(id, _)| id == column.id);
            match same_place.then_some(at).or_else(|| self.index_of(column.id)) {
                Some(index) => column.widen(self.column_types[index].1, stored(index)).to_value(),
                None => column.backfill.clone(),
            }
        });
        values.collect()
    }

    /// The first `rows` rows of the key's columns.
    pub fn key_columns(&self, rows: u32, schema: &Schema) -> Vec<Slice> {
        schema.key.iter().filter_map(|&id| Some(self.slice(self.index_of(id)?, 0..rows))).collect()
    }
}

pub fn key_into<'a>(columns: impl ExactSizeIterator<Item = &'a Vector>, row: usize, out: &mut Vec<u8>) {
    out.clear();
    key::encode(columns.map(|column| column.get(row)), out);
}

/// Every row has a version, because the transaction manager refuses a null one.
pub fn as_version(datum: Datum<'_>) -> i64 {
    if let Datum::Int(version) = datum { version } else { i64::MIN }
}
