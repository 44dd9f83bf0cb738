//! What one scan of a `silt` table makes its rows from, and what its role may see.
//!
//! As in PostgreSQL, every role may see what exists and how it is defined. What would tell of the data is shown only to those
//! who may read it, and what a role is doing is shown only to that role. Members of `pg_read_all_stats` see both.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use futures::future::BoxFuture;
use silt_core::access::{Access, Privileges, RoleId};
use silt_core::catalog::{COPIES_SCHEMA, Catalog, Table};
use silt_core::{RelationName, Result, TableId};
use silt_exec::settings::QuerySettings;

use super::Introspection;
use super::names::NameContext;
use crate::request::QueryScope;

pub type SystemRow = Vec<Cell>;

/// One value of a row. It is cast to the type of its column once the rows have been made.
#[derive(Clone, PartialEq)]
pub enum Cell {
    Null,
    Boolean(bool),
    Integer(i64),
    Float(f64),
    Text(String),
}

macro_rules! cell_from {
    ($($ty:ty => $make:expr;)*) => {
        $(impl From<$ty> for Cell {
            fn from(value: $ty) -> Self {
                $make(value)
            }
        })*
    };
}

cell_from! {
    bool => Self::Boolean;
    i16 => |value| Self::Integer(i64::from(value));
    i32 => |value| Self::Integer(i64::from(value));
    u32 => |value| Self::Integer(i64::from(value));
    i64 => Self::Integer;
    u64 => |value| Self::Integer(i64::try_from(value).unwrap_or(i64::MAX));
    f64 => Self::Float;
    String => Self::Text;
    &str => |value| Self::Text(str::to_owned(value));
}

impl<T: Into<Self>> From<Option<T>> for Cell {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl Cell {
    pub fn of_constant(value: &ScalarValue) -> Option<Self> {
        match value {
            ScalarValue::Int64(value) => value.map(Self::Integer),
            _ => value.try_as_str()?.map(Self::from),
        }
    }
}

/// A row of a system table.
#[macro_export]
macro_rules! row {
    ($($value:expr),* $(,)?) => { vec![$($crate::Cell::from($value)),*] };
}
pub(super) use row;

/// A system table whose rows a later crate makes. Its columns are declared here, with the others'.
pub trait SuppliedTable: Send + Sync {
    fn rows<'a>(&'a self, source: &'a RowSource) -> BoxFuture<'a, Result<Vec<SystemRow>>>;
}

#[derive(Clone)]
pub struct RowSource {
    pub(super) node: Arc<dyn Introspection>,
    pub scope: QueryScope,
    pub settings: Arc<QuerySettings>,
    /// The columns that the scan reads. The others may be given any value.
    pub needed: Vec<String>,
    /// For some columns, the only values that the query wants. Other rows may be left out, but need not be.
    pub wanted: Vec<(String, Vec<Cell>)>,
}

impl RowSource {
    pub fn needs(&self, column: &str) -> bool {
        self.needed.iter().any(|needed| needed == column)
    }

    pub fn rules_out(&self, column: &str, value: impl Into<Cell> + Copy) -> bool {
        self.wanted.iter().any(|(name, values)| name == column && !values.contains(&value.into()))
    }

    /// What is stored. Names come from the scope's catalog instead, which has a transaction's own DDL.
    pub fn stored(&self) -> &Catalog {
        self.scope.snapshot.catalog()
    }

    pub fn name_of(&self, table: TableId) -> Option<&RelationName> {
        self.stored().tables.get(&table).map(|table| &table.name)
    }

    /// A table's schema, and its name in that.
    pub fn parts_of(&self, table: TableId) -> (Option<&str>, Option<&str>) {
        self.name_of(table).map(|name| (name.schema(), name.name())).unzip()
    }

    pub(super) fn names(&self) -> NameContext {
        NameContext::new(Arc::clone(&self.scope.catalog), &self.settings)
    }

    /// Other sessions' temporary tables show only where storage is accounted for.
    pub fn lists(&self, name: &RelationName) -> bool {
        !self.settings.search_path.hides(name.schema())
    }

    pub fn access(&self) -> &Access {
        &self.scope.catalog.access
    }

    fn has_rights_of(&self, role: RoleId) -> bool {
        self.scope.has_rights_of(self.settings.role, role)
    }

    pub fn sees_all_stats(&self) -> bool {
        self.has_rights_of(RoleId::READ_ALL_STATS)
    }

    pub fn sees_work_of(&self, role: RoleId) -> bool {
        self.sees_all_stats() || self.has_rights_of(role)
    }

    pub fn sees_stats_of(&self, table: TableId) -> bool {
        let shows = |catalog| shows_stats(catalog, self.settings.role, table);
        self.sees_all_stats() || (shows(self.stored()) && self.scope.present.as_deref().is_none_or(shows))
    }
}

/// Whether a role may see a table's sizes and files.
pub(super) fn shows_stats(catalog: &Catalog, role: RoleId, table: TableId) -> bool {
    catalog.access.has_rights_of(role, RoleId::READ_ALL_STATS)
        || catalog.tables.get(&table).is_some_and(|table| may_read_every_row(catalog, role, table))
}

/// A source's unfinished copy gets its policies only when it takes its mirror's place.
pub(super) fn may_read_every_row(catalog: &Catalog, role: RoleId, table: &Table) -> bool {
    let access = &catalog.access;
    access.has(role, access.relation(&table.name), Privileges::SELECT)
        && !catalog.is_bound(role, table)
        && (table.name.schema() != COPIES_SCHEMA || access.bypasses_policies(role))
}
