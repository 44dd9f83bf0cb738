//! The OIDs of schemas, tables and views, and the functions that go between OIDs, names and comments.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListArray, StringViewArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, Field, Int64Type};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::ScalarUDF;
use itertools::Itertools;
use silt_core::access::RoleId;
use silt_core::catalog::{Catalog, Relation, SearchPath, Table};
use silt_core::names::{SYSTEM_SCHEMAS, WrittenName, quote_if_needed, split_names};
use silt_core::{ColumnId, RelationName, TableId};
use silt_sql::error::from_datafusion;
use silt_sql::functions::{Call, Function, Nulls};

use crate::settings::QuerySettings;

/// PostgreSQL keeps the OIDs below this for itself.
const FIRST_OID: i64 = 16_384;
const FIRST_SCHEMA_OID: i64 = 1 << 29;
const FIRST_VIEW_OID: i64 = 1 << 30;
/// These are PostgreSQL's own numbers, which some clients know by heart. The first three go with [`SYSTEM_SCHEMAS`].
const SYSTEM_SCHEMA_OIDS: [i64; 3] = [11, 13_000, 13_001];
const PUBLIC_SCHEMA_OID: i64 = 2200;
const CATALOG_OIDS: [(&str, i64); 2] = [("pg_class", 1259), ("pg_namespace", 2615)];

pub(super) fn table_oid(table: TableId) -> i64 {
    FIRST_OID + 2 * i64::from(table.0)
}

pub(super) fn key_oid(table: TableId) -> i64 {
    table_oid(table) + 1
}

/// Views have no ids, only names.
pub(super) fn view_oid(name: &RelationName) -> i64 {
    let seed = xxhash_rust::xxh3::xxh3_64(name.schema().as_bytes());
    FIRST_VIEW_OID + (xxhash_rust::xxh3::xxh3_64_with_seed(name.name().as_bytes(), seed) % FIRST_VIEW_OID as u64) as i64
}

fn relation_oid(catalog: &Catalog, name: &RelationName) -> Option<i64> {
    Some(match catalog.names.get(name)? {
        Relation::Table(id) => table_oid(*id),
        Relation::View(_) => view_oid(name),
    })
}

/// The table of this OID, or whose key it is.
pub(super) fn table_of(catalog: &Catalog, oid: i64) -> Option<&Arc<Table>> {
    catalog.tables.get(&TableId(u32::try_from(oid.checked_sub(FIRST_OID)?.div_euclid(2)).ok()?))
}

pub(super) fn relation_name(catalog: &Catalog, oid: i64) -> Option<&RelationName> {
    let view = || catalog.views().map(|(name, _)| name).find(|name| view_oid(name) == oid);
    table_of(catalog, oid).map(|table| &table.name).or_else(view)
}

pub(super) fn namespace_oid(catalog: &Catalog, name: &str) -> Option<i64> {
    let id = catalog.namespaces.by_name.get(name)?.id;
    Some(if id == 0 { PUBLIC_SCHEMA_OID } else { FIRST_SCHEMA_OID + (id % FIRST_SCHEMA_OID as u64) as i64 })
}

/// Every schema with its OID, the system's included.
pub(super) fn namespaces(catalog: &Catalog) -> impl Iterator<Item = (i64, &str)> {
    let users = catalog.namespaces.by_name.keys().filter_map(|name| Some((namespace_oid(catalog, name)?, &**name)));
    SYSTEM_SCHEMA_OIDS.into_iter().zip(SYSTEM_SCHEMAS).chain(users)
}

pub(super) fn namespace_of(catalog: &Catalog, oid: i64) -> Option<&str> {
    namespaces(catalog).find(|&(known, _)| known == oid).map(|(_, name)| name)
}

/// Everything that the meaning of a name depends on.
pub(super) struct NameContext {
    pub catalog: Arc<Catalog>,
    path: SearchPath,
    role: RoleId,
}

pub(super) struct ListedComment<'a> {
    pub oid: i64,
    pub is_on_schema: bool,
    /// The column's number, or 0 for the object itself.
    pub position: i64,
    pub text: &'a str,
}

impl NameContext {
    pub fn new(catalog: Arc<Catalog>, settings: &QuerySettings) -> Self {
        Self { catalog, path: settings.search_path.clone(), role: settings.role }
    }

    pub fn find(&self, written: &WrittenName) -> Option<RelationName> {
        self.path.find(&self.catalog, self.role, written).ok()?
    }

    /// The text is the name of a relation as SQL would write it, or an OID.
    pub fn oid_of(&self, text: &str) -> Option<i64> {
        if let Ok(oid) = text.parse() {
            return Some(oid);
        }
        let written = WrittenName::from_parts(&split_names(text, '.')?).ok()?;
        // The catalogs themselves are not listed, but clients compare with their OIDs.
        let is_catalog =
            written.name.starts_with("pg_") && written.schema.as_deref().is_none_or(|it| it == "pg_catalog");
        let catalog_oid = || CATALOG_OIDS.iter().find(|(name, _)| *name == written.name).map_or(0, |&(_, oid)| oid);
        self.find(&written).and_then(|name| relation_oid(&self.catalog, &name)).or_else(|| is_catalog.then(catalog_oid))
    }

    /// The relation's name as SQL, with its schema only if the search path would not find it.
    pub fn shortest_name(&self, name: &RelationName) -> String {
        let schema = (!self.path.shows(&self.catalog, self.role, name)).then_some(name.schema());
        schema.into_iter().chain([name.name()]).map(quote_if_needed).join(".")
    }

    pub fn comments(&self) -> impl Iterator<Item = ListedComment<'_>> {
        let on_schemas = self.catalog.namespaces.by_name.iter().filter_map(|(name, namespace)| {
            let oid = namespace_oid(&self.catalog, name)?;
            Some(ListedComment { oid, is_on_schema: true, position: 0, text: namespace.comment.as_ref()? })
        });
        let listed = self.catalog.annotations.keys().filter(|name| !self.path.hides(name.schema()));
        on_schemas.chain(listed.flat_map(|name| self.comments_on(name).unwrap_or_default()))
    }

    fn comments_on(&self, name: &RelationName) -> Option<Vec<ListedComment<'_>>> {
        let annotations = self.catalog.annotations.get(name)?;
        let oid = relation_oid(&self.catalog, name)?;
        let position = |id: ColumnId| match self.catalog.table_named(name) {
            Some(table) => table.schema.index_of(id).map(|index| index as i64 + 1),
            None => Some(id.0.into()),
        };
        let on_columns = annotations.column_comments.iter().filter_map(|(&id, text)| Some((position(id)?, text)));
        let all = annotations.comment.iter().map(|text| (0, text)).chain(on_columns);
        Some(all.map(|(position, text)| ListedComment { oid, is_on_schema: false, position, text }).collect())
    }

    fn description(&self, oid: i64, position: i64) -> Option<&str> {
        if let Some(name) = relation_name(&self.catalog, oid) {
            let comments = self.comments_on(name)?;
            return comments.iter().find(|it| it.oid == oid && it.position == position).map(|it| it.text);
        }
        let namespace = self.catalog.namespaces.by_name.get(namespace_of(&self.catalog, oid)?)?;
        namespace.comment.as_deref().filter(|_| position == 0)
    }

    fn own_temporary_schema(&self) -> Option<&str> {
        self.path.temporary.as_ref().map(|it| &*it.name).filter(|name| self.catalog.namespaces.contains(name))
    }

    /// The schemas that are searched, with or without those that are searched although the path does not list them.
    fn searched(&self, with_implicit: bool) -> Vec<&str> {
        let listed = self.path.usable(&self.catalog, self.role).collect_vec();
        let implicit = self.own_temporary_schema().into_iter().chain(["pg_catalog"]);
        let implicit = implicit.filter(|schema| with_implicit && !listed.contains(schema));
        implicit.chain(listed.iter().copied()).unique().collect()
    }
}

/// Whether a function's answer depends on which schemas, tables and views exist.
pub(crate) fn looks_up_names(function: &str) -> bool {
    matches!(
        function,
        "current_schema"
            | "current_schemas"
            | "to_regclass"
            | "obj_description"
            | "col_description"
            | "pg_get_viewdef"
            | "pg_my_temp_schema"
            | "has_table_privilege"
            | "has_schema_privilege"
    )
}

pub(super) fn function(name: &str, context: NameContext) -> Option<Arc<ScalarUDF>> {
    Some(match name {
        "current_schema" => {
            constant("current_schema", ScalarValue::Utf8View(context.searched(false).first().map(|&it| it.into())))
        }
        "current_schemas" => {
            let item = Arc::new(Field::new_list_field(DataType::Utf8View, true));
            let returns = DataType::List(Arc::clone(&item));
            let returns = move |types: &[&DataType]| (types.len() == 1).then(|| returns.clone());
            Function::stable("current_schemas", Nulls::Whenever, returns, move |call| {
                let flags = call.array_as(0, &DataType::Boolean)?;
                let lists = flags.as_boolean().iter().map(|flag| context.searched(flag == Some(true))).collect_vec();
                let offsets = OffsetBuffer::from_lengths(lists.iter().map(Vec::len));
                let names = Arc::new(StringViewArray::from_iter_values(lists.concat()));
                Ok(Arc::new(ListArray::new(Arc::clone(&item), offsets, names, flags.logical_nulls())))
            })
        }
        "pg_my_temp_schema" => {
            let oid = context.own_temporary_schema().and_then(|name| namespace_oid(&context.catalog, name));
            constant("pg_my_temp_schema", oid.unwrap_or(0).into())
        }
        "pg_is_other_temp_schema" => test_of_oid("pg_is_other_temp_schema", move |oid| {
            namespace_of(&context.catalog, oid).is_some_and(|name| context.path.hides(name))
        }),
        "pg_table_is_visible" => test_of_oid("pg_table_is_visible", move |oid| {
            let NameContext { catalog, path, role } = &context;
            relation_name(catalog, oid).is_none_or(|name| path.shows(catalog, *role, name))
        }),
        // No two objects share an OID, so the name of the catalog that `obj_description` may be given adds nothing.
        "obj_description" | "col_description" => {
            let is_of_column = name == "col_description";
            let counts = if is_of_column { 2..=2 } else { 1..=2 };
            let returns = move |types: &[&DataType]| counts.contains(&types.len()).then_some(DataType::Utf8View);
            let name = if is_of_column { "col_description" } else { "obj_description" };
            Function::stable(name, Nulls::Whenever, returns, move |call| {
                let oids = integers(call, 0)?;
                let positions = if is_of_column { integers(call, 1)? } else { Int64Array::from_value(0, oids.len()) };
                let texts = oids.iter().zip(&positions).map(|(oid, position)| context.description(oid?, position?));
                Ok(Arc::new(texts.collect::<StringViewArray>()))
            })
        }
        _ => return None,
    })
}

fn integers(call: &Call, argument: usize) -> silt_core::Result<Int64Array> {
    Ok(call.array_as(argument, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

fn test_of_oid(name: &'static str, test: impl Fn(i64) -> bool + Send + Sync + 'static) -> Arc<ScalarUDF> {
    let returns = |types: &[&DataType]| (types.len() == 1).then_some(DataType::Boolean);
    Function::stable(name, Nulls::Whenever, returns, move |call| {
        Ok(Arc::new(integers(call, 0)?.iter().map(|oid| oid.map(&test)).collect::<BooleanArray>()) as ArrayRef)
    })
}

/// A function that gives this value, whatever its arguments.
pub(super) fn constant(name: &'static str, value: ScalarValue) -> Arc<ScalarUDF> {
    let ty = value.data_type();
    Function::stable(
        name,
        Nulls::Whenever,
        move |_| Some(ty.clone()),
        move |call| value.to_array_of_size(call.rows()).map_err(from_datafusion),
    )
}
