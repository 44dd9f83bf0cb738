//! What a table should hold: a plain map, which knows nothing of parts.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::{Column, ColumnId, Datum, Lsn, Schema, Value, key};

pub type Row = BTreeMap<ColumnId, Value>;
pub type Rows = BTreeMap<i64, Row>;

/// A change to one key. Its values include the key, which is the first column, and the version if there is one.
#[derive(Clone, Debug)]
pub enum Write {
    Upsert(Row),
    Merge(Row),
    Delete(Row),
}

impl Write {
    pub fn values(&self) -> &Row {
        let (Self::Upsert(values) | Self::Merge(values) | Self::Delete(values)) = self;
        values
    }

    pub fn key(&self) -> i64 {
        key_of(self.values())
    }

    pub fn version(&self, schema: &Schema) -> Option<i64> {
        schema.version_column.map(|id| int(&self.values()[&id]))
    }

    /// With nulls for the columns that it leaves out.
    pub fn whole_row(&self, schema: &Schema) -> Row {
        let value = |column: &Column| (column.id, self.values().get(&column.id).cloned().unwrap_or(Value::Null));
        schema.columns.iter().map(value).collect()
    }
}

#[derive(Clone, Debug)]
pub struct Model {
    pub schema: Arc<Schema>,
    pub rows: Rows,
    /// Of live and deleted keys alike.
    versions: BTreeMap<i64, i64>,
}

impl Model {
    pub fn new(schema: Arc<Schema>) -> Self {
        Self { schema, rows: BTreeMap::new(), versions: BTreeMap::new() }
    }

    pub fn write(&mut self, write: &Write) {
        let key = write.key();
        if let Some(version) = write.version(&self.schema) {
            if self.versions.get(&key).is_some_and(|&last| version < last) {
                return;
            }
            self.versions.insert(key, version);
        }
        match (write, self.rows.get_mut(&key)) {
            (Write::Delete(_), _) => drop(self.rows.remove(&key)),
            (Write::Merge(values), Some(row)) => row.extend(values.clone()),
            _ => drop(self.rows.insert(key, write.whole_row(&self.schema))),
        }
    }

    pub fn assert_has(&self, found: &Rows, at: Lsn) {
        for key in found.keys().chain(self.rows.keys()) {
            assert_eq!(found.get(key), self.rows.get(key), "key {key} at LSN {at}");
        }
    }

    pub fn alter(&mut self, schema: Arc<Schema>) {
        for row in self.rows.values_mut() {
            let value = |column: &Column| match self.schema.column(column.id) {
                Some(old) => (column.id, column.widen(old.ty, row[&column.id].as_datum()).to_value()),
                None => (column.id, column.backfill.clone()),
            };
            *row = schema.columns.iter().map(value).collect();
        }
        self.schema = schema;
    }
}

pub fn int(value: &Value) -> i64 {
    let Value::Int(int) = value else { panic!("{value:?} is not an integer") };
    *int
}

pub fn key_of(row: &Row) -> i64 {
    int(&row[&ColumnId(1)])
}

pub fn encode_key(key: i64) -> Bytes {
    let mut bytes = Vec::new();
    key::encode([Datum::Int(key)].into_iter(), &mut bytes);
    bytes.into()
}
