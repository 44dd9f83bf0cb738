//! A query as its caller hands it to the engine, and what the engine can say about it without running it.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::datatypes::{Field, Schema as ArrowSchema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::sql::sqlparser::ast;
use silt_core::access::RoleId;
use silt_core::catalog::Catalog;
use silt_core::names::WrittenName;
use silt_core::{ColumnType, RelationName, Schema};
use silt_exec::settings::QuerySettings;
use silt_scan::reader::ReadSnapshot;
use silt_sql::types::output;
use silt_sql::types::{BaseType, Parameter, PgType};

#[derive(Clone)]
pub struct Query {
    pub sql: Sql,
    pub parameters: Vec<Parameter>,
    pub settings: Arc<QuerySettings>,
    /// Without one, the query takes a fresh snapshot.
    pub scope: Option<QueryScope>,
}

#[derive(Clone)]
pub enum Sql {
    Text(Arc<str>),
    /// It must come from [`crate::parse`], which bounds its depth.
    Parsed(Box<ast::Statement>),
    /// The same, for a query that is part of a longer statement, whose text is what `silt.queries` shows.
    Within(Box<ast::Statement>, Arc<str>),
}

impl Sql {
    /// What the client sent, if that is known.
    pub fn text(&self) -> Option<&Arc<str>> {
        match self {
            Self::Text(text) | Self::Within(_, text) => Some(text),
            Self::Parsed(_) => None,
        }
    }
}

impl From<&str> for Sql {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<&Arc<str>> for Sql {
    fn from(text: &Arc<str>) -> Self {
        Self::Text(Arc::clone(text))
    }
}

impl From<ast::Statement> for Sql {
    fn from(statement: ast::Statement) -> Self {
        Self::Parsed(Box::new(statement))
    }
}

/// A part of a statement, as a query, for finding the types of the parameters in it.
#[derive(Clone)]
pub struct StatementClause {
    pub query: ast::Query,
    /// The types of the columns into which the first items of its select list are written.
    pub stored_as: Vec<PgType>,
}

impl From<ast::Query> for StatementClause {
    fn from(query: ast::Query) -> Self {
        Self { query, stored_as: Vec::new() }
    }
}

/// What a query reads: a snapshot, as the transaction that runs the query sees it.
#[derive(Clone)]
pub struct QueryScope {
    pub snapshot: ReadSnapshot,
    /// Where names are looked up: the snapshot's own, or a transaction's after its DDL.
    pub catalog: Arc<Catalog>,
    /// These are read in place of the tables of the same names, inside views too. A transaction sees its own writes
    /// this way.
    pub substitutes: Vec<(RelationName, Arc<dyn TableProvider>)>,
    /// Whether the snapshot was taken during this statement. If not, the engine looks up the present privileges.
    pub is_fresh: bool,
    /// The catalog with those privileges, once the engine has looked them up.
    pub present: Option<Arc<Catalog>>,
    /// The one table that the query may read without `SELECT`, because its caller shows the client nothing of the rows.
    pub unchecked_read: Option<RelationName>,
    /// Only for a kept checkpoint. It says what names mean there, and who may read what.
    pub past: Option<Arc<silt_core::past::Past>>,
    /// What today's policies read, while a query of that checkpoint is planned.
    pub today: Option<ReadSnapshot>,
}

impl QueryScope {
    pub fn at(snapshot: ReadSnapshot) -> Self {
        let catalog = Arc::clone(snapshot.catalog());
        Self {
            catalog,
            snapshot,
            substitutes: Vec::new(),
            is_fresh: false,
            present: None,
            unchecked_read: None,
            past: None,
            today: None,
        }
    }

    /// An old snapshot shows only what the role could see then, and still can.
    pub(crate) fn has_rights_of(&self, role: RoleId, other: RoleId) -> bool {
        self.present.iter().chain([&self.catalog]).all(|catalog| catalog.access.has_rights_of(role, other))
    }
}

#[derive(Clone, Debug)]
pub struct QueryDescription {
    pub parameters: Vec<PgType>,
    pub columns: Vec<ResultColumn>,
    /// The tables and views in its own text, by what it calls them.
    pub relations: BTreeMap<WrittenName, RelationName>,
    /// The quoted literals that it reads as a `TIMESTAMPTZ`, or as an array of them.
    pub instants: HashSet<String>,
}

/// The Arrow form of a table's rows.
pub fn arrow_schema(schema: &Schema) -> SchemaRef {
    let fields =
        schema.columns.iter().map(|column| Field::new(&column.name, silt_part::arrow_type(column.ty), column.nullable));
    Arc::new(ArrowSchema::new(fields.collect::<Vec<_>>()))
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    /// What the planner has added to the name, to tell it from a namesake. An outer query then cannot find it by that name.
    pub suffix: String,
    pub ty: PgType,
    /// Whether it holds `ROW` values. A client gets those as `record`, and a table as the text that `ty` says.
    pub is_record: bool,
    /// Whether a column or a cast gave a `NUMERIC` its digits. Otherwise they only suit the values of this query.
    pub(crate) is_declared: bool,
}

impl ResultColumn {
    pub fn new(name: impl Into<String>, ty: PgType) -> Self {
        Self { name: name.into(), suffix: String::new(), ty, is_record: false, is_declared: true }
    }

    /// The type that a client is told.
    pub fn oid(&self) -> u32 {
        if self.is_record { output::record_oid(self.ty.is_array) } else { self.ty.oid() }
    }

    /// What a client, or the catalog of a view's columns, is shown after the name of its type. A tool may cast other values to
    /// that type, so a computed `NUMERIC` shows no digits.
    pub fn modifier(&self) -> i32 {
        if self.is_declared { self.ty.modifier() } else { -1 }
    }

    /// The type of a table's column that is made from this one. As in PostgreSQL, a computed `NUMERIC` becomes a plain
    /// one, so that rows which are added later are not rounded to the digits that the first ones happened to have.
    pub fn stored_type(&self) -> ColumnType {
        match self.ty.base {
            BaseType::Column(ColumnType::Numeric { .. }) if !self.is_declared => {
                PgType { base: BaseType::Column(ColumnType::AnyNumeric), ..self.ty }.stored()
            }
            _ => self.ty.stored(),
        }
    }
}
