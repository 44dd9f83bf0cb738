//! The names that every part of Silt shares. Nothing here does I/O.
//!
//! Read [`ids`] first, then [`schema`], [`change`] (what a write carries) and [`catalog`] (what exists, and the
//! edits that change it).

pub mod access;
pub mod catalog;
pub mod change;
pub mod column_type;
mod constraint;
pub mod envelope;
pub mod error;
pub mod ids;
pub mod key;
pub mod names;
pub mod numeric;
pub mod object;
pub mod past;
pub mod row;
pub mod row_columns;
pub mod schema;
pub mod sequence;
pub mod settings;
pub mod value;
pub mod varint;
pub mod version;

pub use column_type::{ColumnType, ItemType};
pub use constraint::{Check, Constraint, ConstraintKind, ForeignKeys};
pub use error::{Error, ErrorKind, Result};
pub use ids::{
    ChunkId, ClusterTaskId, ColumnId, CounterId, Epoch, FileId, JobId, Lsn, NodeName, PartId, Position, SchemaVersion,
    SequenceId, TableId, TabletId, UnixMillis,
};
pub use key::{HashRange, KeyHash};
pub use names::RelationName;
pub use numeric::Numeric;
pub use object::{Extent, ObjectName};
pub use schema::{Column, ColumnDefault, HIDDEN_KEY, Schema, Ttl, marks};
pub use sequence::{CounterPointer, Sequence, SequenceKind};
pub use value::{Class, Datum, Value};
