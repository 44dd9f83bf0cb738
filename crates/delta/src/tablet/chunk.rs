//! Up to a block of rows in arrival order. A chunk is open, then sealed, then perhaps spilled; its rows never change.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::{ColumnStats, Rules};
use silt_core::{
    ChunkId, ColumnId, ColumnType, Datum, HashRange, JobId, Lsn, Position, Result, Schema, Value, key, row,
};
use silt_part::{Bounds, Vector, VectorBuilder};

use super::keys::KeyList;
use super::tombstones::Tombstones;
use super::versioned::{Lifetime, VersionedCount};

/// What a value counts for in an open chunk, besides any text.
const VALUE_BYTES: usize = 8;

pub type ColumnTypes = Arc<[(ColumnId, ColumnType)]>;

#[derive(Clone)]
pub struct Chunk {
    pub id: ChunkId,
    pub hashes: HashRange,
    pub life: Lifetime,
    pub column_types: ColumnTypes,
    pub rows: VersionedCount,
    pub tombstones: Tombstones,
    /// The open job that has taken it.
    pub job: Option<JobId>,
    /// Each row's key and version stay in memory while the chunk is alive, so that a write never reads a spilled one.
    pub keys: KeyList,
    body: ChunkBody,
    body_bytes: u64,
}

#[derive(Clone)]
enum ChunkBody {
    Open(Vec<VectorBuilder>),
    Sealed { columns: Columns, bounds: Arc<[Bounds]> },
}

/// A sealed chunk's columns. Cheap to clone, so that they can be read without the tablet's lock.
#[derive(Clone)]
pub enum Columns {
    InMemory(Arc<[Vector]>),
    Spilled(Arc<dyn SpilledColumns>),
}

pub trait SpilledColumns: Send + Sync {
    fn read(&self, column: usize) -> Result<Vector>;
}

impl Columns {
    fn get(&self, column: usize) -> Result<Vector> {
        match self {
            Self::InMemory(vectors) => Ok(vectors[column].clone()),
            Self::Spilled(spilled) => spilled.read(column),
        }
    }
}

/// Some rows of one column, on their way to a reader or a pack.
pub enum Slice {
    Copied(Vector),
    Of { columns: Columns, column: usize, rows: Range<u32> },
}

impl Slice {
    pub fn load(self) -> Result<Vector> {
        match self {
            Self::Copied(vector) => Ok(vector),
            Self::Of { columns, column, rows } => {
                let whole = columns.get(column)?;
                Ok(if rows.len() == whole.len() { whole } else { whole.take(&Vec::from_iter(rows)) })
            }
        }
    }

    pub fn encode_all(slices: Vec<Self>) -> Result<Vec<Bytes>> {
        slices.into_iter().map(|slice| Ok(slice.load()?.to_bytes())).collect()
    }
}

impl Chunk {
    pub fn open(id: ChunkId, hashes: HashRange, born: Lsn, column_types: ColumnTypes) -> Self {
        let builders = column_types.iter().map(|(_, ty)| VectorBuilder::new(ty.class())).collect();
        Self::open_in(builders, id, hashes, born, column_types)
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
            job: None,
            keys: KeyList::default(),
            body: ChunkBody::Open(builders),
            body_bytes: 0,
            column_types,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.body, ChunkBody::Open(_))
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.body, ChunkBody::Sealed { .. })
    }

    /// While it is open, this depends only on the values, so replicas agree on it.
    pub fn body_bytes(&self) -> u64 {
        self.body_bytes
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
        let ChunkBody::Open(builders) = &mut self.body else { panic!("chunk {} is sealed", self.id) };
        let mut bytes = VALUE_BYTES * values.len();
        for (builder, &value) in builders.iter_mut().zip(values) {
            if let Datum::Bytes(text) = value {
                bytes += text.len();
            }
            builder.push(value);
        }
        self.body_bytes += bytes as u64;
    }

    /// Adds the values of encoded rows. Each row adds at most [`Self::most_bytes`].
    pub fn push_rows(&mut self, rows: &mut [row::RowReader<'_>]) -> Result<()> {
        let ChunkBody::Open(builders) = &mut self.body else { panic!("chunk {} is sealed", self.id) };
        for (index, builder) in builders.iter_mut().enumerate() {
            self.body_bytes += (VALUE_BYTES * rows.len() + builder.push_from(rows, index)?) as u64;
        }
        Ok(())
    }

    #[inline]
    pub fn most_bytes(&self, row: &[u8]) -> u64 {
        (VALUE_BYTES * self.column_types.len() + row.len()) as u64
    }

    /// Whether the chunk would be full if it had `more_bytes` besides what it has.
    #[inline]
    pub fn is_full(&self, rules: Rules, more_bytes: u64) -> bool {
        self.rows.now() >= rules.chunk_rows || self.body_bytes + more_bytes >= rules.chunk_bytes
    }

    /// If it was open, returns its builders, emptied.
    pub fn seal(&mut self) -> Option<Vec<VectorBuilder>> {
        let ChunkBody::Open(builders) = &mut self.body else { return None };
        let mut builders = std::mem::take(builders);
        self.set_sealed(builders.iter().map(VectorBuilder::finish).collect());
        builders.iter_mut().for_each(VectorBuilder::clear);
        Some(builders)
    }

    fn set_sealed(&mut self, vectors: Arc<[Vector]>) {
        self.keys.shrink();
        self.body_bytes = vectors.iter().map(|vector| vector.size_bytes() as u64).sum();
        let bounds = vectors.iter().map(Vector::bounds).collect();
        self.body = ChunkBody::Sealed { columns: Columns::InMemory(vectors), bounds };
    }

    /// Returns its keys, which it no longer needs.
    pub fn retire(&mut self, lsn: Lsn) -> KeyList {
        self.seal();
        self.life.retired = Some(lsn);
        self.job = None;
        std::mem::take(&mut self.keys)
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
            self.set_sealed(vectors.into());
        }
    }

    /// Its columns, if it is sealed and has not been spilled.
    pub fn spillable(&self) -> Option<&Arc<[Vector]>> {
        match &self.body {
            ChunkBody::Sealed { columns: Columns::InMemory(vectors), .. } => Some(vectors),
            _ => None,
        }
    }

    pub fn spill(&mut self, spilled: Arc<dyn SpilledColumns>) {
        if let ChunkBody::Sealed { columns, .. } = &mut self.body {
            *columns = Columns::Spilled(spilled);
        }
    }

    pub fn index_of(&self, id: ColumnId) -> Option<usize> {
        self.column_types.iter().position(|&(column, _)| column == id)
    }

    pub fn stats(&self, id: ColumnId) -> Option<ColumnStats> {
        let column = self.index_of(id)?;
        let bounds = match &self.body {
            ChunkBody::Open(builders) => builders[column].bounds(),
            ChunkBody::Sealed { bounds, .. } => bounds[column].clone(),
        };
        Some(bounds.into_stats(id, self.column_types[column].1))
    }

    pub fn slice(&self, column: usize, rows: Range<u32>) -> Slice {
        match &self.body {
            ChunkBody::Open(builders) => Slice::Copied(builders[column].slice(rows.start as usize..rows.end as usize)),
            ChunkBody::Sealed { columns, .. } => Slice::Of { columns: columns.clone(), column, rows },
        }
    }

    /// One row as it reads under a schema that may be later than the chunk's.
    pub fn row(&self, position: Position, schema: &Schema) -> Result<Vec<Value>> {
        let row = position.0 as usize;
        let values = schema.columns.iter().enumerate().map(|(at, column)| {
            let same_place = self.column_types.get(at).is_some_and(|&(id, _)| id == column.id);
            let Some(index) = same_place.then_some(at).or_else(|| self.index_of(column.id)) else {
                return Ok(column.backfill.clone());
            };
            let widen = |datum: Datum<'_>| self.column_types[index].1.widen(datum, column.ty).to_value();
            Ok(match &self.body {
                ChunkBody::Open(builders) => widen(builders[index].get(row)),
                ChunkBody::Sealed { columns: Columns::InMemory(vectors), .. } => widen(vectors[index].get(row)),
                ChunkBody::Sealed { columns, .. } => widen(columns.get(index)?.get(row)),
            })
        });
        values.collect()
    }

    /// Visits the first `rows` keys, encoding them afresh: a retired chunk has given up its list.
    pub fn for_each_key(&self, rows: u32, schema: &Schema, mut visit: impl FnMut(Position, &[u8])) -> Result<()> {
        let indexes = schema.key.iter().filter_map(|&id| self.index_of(id));
        let columns = indexes.map(|index| self.slice(index, 0..self.rows.now()).load()).collect::<Result<Vec<_>>>()?;
        let mut key = Vec::new();
        for row in 0..rows {
            key_into(columns.iter(), row as usize, &mut key);
            visit(Position(row), &key);
        }
        Ok(())
    }
}

fn key_into<'a>(columns: impl ExactSizeIterator<Item = &'a Vector>, row: usize, out: &mut Vec<u8>) {
    out.clear();
    key::encode(columns.map(|column| column.get(row)), out);
}

/// Every row has a version, because the transaction manager refuses a null one.
pub fn as_version(datum: Datum<'_>) -> i64 {
    if let Datum::Int(version) = datum { version } else { i64::MIN }
}
