//! The OIDs of schemas and relations, and the functions that go between OIDs, names and comments.
//!
//! No OID is stored. Each is computed from its object's id, in a range that says what kind of object it is, so it stays the same
//! when the object is renamed. All are below 2^31, because some clients read them as signed.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListArray, StringViewArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{is_null, nullif};
use datafusion::arrow::datatypes::{DataType, Field, Int64Type};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::ScalarUDF;
use itertools::Itertools;
use silt_core::access::RoleId;
use silt_core::catalog::{Catalog, Relation, SearchPath, Table, View};
use silt_core::names::{SYSTEM_SCHEMAS, WrittenName, quoted_in_full, split_names};
use silt_core::{ColumnId, Error, RelationName, TableId};
use silt_exec::settings::QuerySettings;
use silt_sql::error::from_datafusion;
use silt_sql::functions::{Call, Function, Nulls, quote_identifier};

use super::catalogs::{CATALOGS, SystemRelation, catalog};

/// PostgreSQL keeps the OIDs below this for itself.
const FIRST_OID: i64 = 16_384;
const FIRST_SCHEMA_OID: i64 = 1 << 29;
const FIRST_VIEW_OID: i64 = 2 << 29;
const FIRST_SEQUENCE_OID: i64 = 3 << 29;
/// A table has an alias for its id until its transaction commits.
const FIRST_ALIAS_OID: i64 = 1 << 32;
const OIDS_OF_A_KIND: i64 = 1 << 29;
/// A table's further sequences work, but are not listed.
const MAX_LISTED_SEQUENCES: usize = 32;
/// These are PostgreSQL's own numbers, which some clients know by heart. The first three go with [`SYSTEM_SCHEMAS`].
const SYSTEM_SCHEMA_OIDS: [i64; 3] = [11, 13_000, 13_001];
const PUBLIC_SCHEMA_OID: i64 = 2200;

pub(super) fn table_oid(table: TableId) -> i64 {
    FIRST_OID + 2 * i64::from(table.0)
}

/// A view from before there were ids is known by a hash of its name, in the upper half of the range.
fn view_oid(name: &RelationName, view: &View) -> i64 {
    const HALF: u64 = OIDS_OF_A_KIND as u64 / 2;
    let by_name = || HALF + xxhash_rust::xxh3::xxh3_64(quoted_in_full(name).as_bytes()) % HALF;
    FIRST_VIEW_OID + view.id.map_or_else(by_name, |id| id % HALF) as i64
}

/// The OID of the sequence of the table's column at `index`.
pub(super) fn sequence_oid(table: &Table, index: usize) -> i64 {
    let earlier = table.schema.columns[..index].iter().filter(|column| column.counter().is_some()).count();
    FIRST_SEQUENCE_OID + (i64::from(table.id.0) * MAX_LISTED_SEQUENCES as i64 + earlier as i64) % OIDS_OF_A_KIND
}

/// The OID of a column's default, which need only differ from those of other defaults.
pub(super) fn default_oid(table_oid: i64, position: i64) -> i64 {
    FIRST_OID + ((table_oid - FIRST_OID) / 2 * 2048 + position) % (3 * OIDS_OF_A_KIND)
}

/// The OID of one of a table's checks, which need only differ from those of other checks and of primary keys.
pub(super) fn constraint_oid(table: &Table, index: usize) -> i64 {
    FIRST_SCHEMA_OID + (i64::from(table.id.0) * 2048 + index as i64) % (3 * OIDS_OF_A_KIND)
}

/// The OID of one of a table's policies, which need only differ from those of other policies.
pub(super) fn policy_oid(table: &Table, index: usize) -> i64 {
    FIRST_OID + (i64::from(table.id.0) * 10_000 + index as i64) % (3 * OIDS_OF_A_KIND)
}

/// A name as SQL, in quotes if it needs them.
pub(super) fn quoted(name: &str) -> String {
    quote_identifier(name).into_owned()
}

/// Whatever has a row in `pg_class`.
#[derive(Clone)]
pub(super) enum ListedRelation {
    Table(Arc<Table>),
    /// A table's primary key, which PostgreSQL lists as an index.
    Key(Arc<Table>),
    /// The sequence of the table's column at this index, and the name under which it is listed.
    Sequence(Arc<Table>, usize, RelationName),
    View(RelationName, Arc<View>),
    System(&'static SystemRelation),
}

impl ListedRelation {
    /// The user's table or view of this name.
    pub fn named(catalog: &Catalog, name: &RelationName) -> Option<Self> {
        Some(match catalog.names.get(name)? {
            Relation::Table(id) => Self::Table(Arc::clone(catalog.tables.get(id)?)),
            Relation::View(view) => Self::View(name.clone(), Arc::clone(view)),
        })
    }

    /// The key and the sequences of a table.
    fn parts_of<'a>(table: &'a Arc<Table>, catalog: &'a Catalog) -> impl Iterator<Item = Self> {
        let key = (!table.schema.has_hidden_key()).then(|| Self::Key(Arc::clone(table)));
        let numbered = table.schema.columns.iter().positions(|column| column.counter().is_some());
        let owned =
            numbered.take(MAX_LISTED_SEQUENCES).filter(|&at| catalog.owns_sequence(table, &table.schema.columns[at]));
        let name = |index: usize| catalog.listed_sequence_name(table, &table.schema.columns[index]);
        key.into_iter().chain(owned.map(move |index| Self::Sequence(Arc::clone(table), index, name(index))))
    }

    pub fn oid(&self) -> i64 {
        match self {
            Self::Table(table) => table_oid(table.id),
            Self::Key(table) => table_oid(table.id) + 1,
            Self::Sequence(table, index, _) => sequence_oid(table, *index),
            Self::View(name, view) => view_oid(name, view),
            Self::System(system) => system.oid,
        }
    }

    pub fn name(&self) -> RelationName {
        match self {
            Self::Table(table) => table.name.clone(),
            Self::Key(table) => RelationName::new(table.name.schema(), table.key_name().unwrap_or_default()),
            Self::Sequence(.., name) | Self::View(name, _) => name.clone(),
            Self::System(system) => RelationName::new(system.schema, system.name),
        }
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Self::Key(_) => "key",
            Self::Sequence(..) => "sequence",
            Self::View(_, view) if view.is_materialized => "materialized view",
            Self::View(..) | Self::System(SystemRelation { is_view: true, .. }) => "view",
            Self::Table(_) | Self::System(_) => "table",
        }
    }

    /// The user's table that it is, or is a part of.
    pub fn table(&self) -> Option<&Arc<Table>> {
        match self {
            Self::Table(table) | Self::Key(table) | Self::Sequence(table, ..) => Some(table),
            Self::View(..) | Self::System(_) => None,
        }
    }

    /// The relation whose owner and privileges apply to it.
    pub fn guarded_by(&self) -> RelationName {
        self.table().map_or_else(|| self.name(), |table| table.name.clone())
    }
}

pub(super) fn namespace_oid(catalog: &Catalog, name: &str) -> Option<i64> {
    if let Some(index) = SYSTEM_SCHEMAS.iter().position(|&system| system == name) {
        return Some(SYSTEM_SCHEMA_OIDS[index]);
    }
    let id = catalog.namespaces.by_name.get(name)?.id;
    Some(if id == 0 { PUBLIC_SCHEMA_OID } else { FIRST_SCHEMA_OID + (id % OIDS_OF_A_KIND as u64) as i64 })
}

/// Every schema with its OID, the system's included.
pub(super) fn namespaces(catalog: &Catalog) -> impl Iterator<Item = (i64, &str)> {
    let names = SYSTEM_SCHEMAS.into_iter().chain(catalog.namespaces.by_name.keys().map(String::as_str));
    names.filter_map(|name| Some((namespace_oid(catalog, name)?, name)))
}

/// Everything that the meaning of a name depends on.
pub(super) struct NameContext {
    pub catalog: Arc<Catalog>,
    path: SearchPath,
    role: RoleId,
    /// These are made when they are first needed, so that a function of every row of `pg_class` takes linear time.
    views: OnceLock<HashMap<i64, RelationName>>,
    namespaces: OnceLock<HashMap<i64, String>>,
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
        let path = settings.search_path.clone();
        Self { catalog, path, role: settings.role, views: OnceLock::new(), namespaces: OnceLock::new() }
    }

    pub fn find(&self, written: &WrittenName) -> Option<RelationName> {
        self.path.find(&self.catalog, self.role, written).ok()?
    }

    /// Every relation but the temporary tables of other sessions.
    pub fn relations(&self) -> impl Iterator<Item = ListedRelation> {
        let tables = self.catalog.tables.values().filter(|table| !self.path.hides(table.name.schema()));
        let tables = tables.filter(|table| !table.name.is_query_history()).flat_map(|table| {
            [ListedRelation::Table(Arc::clone(table))].into_iter().chain(ListedRelation::parts_of(table, &self.catalog))
        });
        let views = self.catalog.views().filter(|(name, _)| !self.path.hides(name.schema()));
        let views = views.map(|(name, view)| ListedRelation::View(name.clone(), Arc::clone(view)));
        tables.chain(views).chain(CATALOGS.iter().map(ListedRelation::System))
    }

    pub fn relation(&self, oid: i64) -> Option<ListedRelation> {
        let table = |id: i64| self.catalog.tables.get(&TableId(id.try_into().ok()?));
        let part_of = |table| ListedRelation::parts_of(table, &self.catalog).find(|part| part.oid() == oid);
        match oid {
            ..FIRST_OID => CATALOGS.iter().find(|system| system.oid == oid).map(ListedRelation::System),
            FIRST_OID..FIRST_VIEW_OID | FIRST_ALIAS_OID.. => {
                let table = table((oid - FIRST_OID) / 2)?;
                if oid == table_oid(table.id) { Some(ListedRelation::Table(Arc::clone(table))) } else { part_of(table) }
            }
            FIRST_VIEW_OID..FIRST_SEQUENCE_OID => {
                let all = || self.catalog.views().map(|(name, view)| (view_oid(name, view), name.clone())).collect();
                ListedRelation::named(&self.catalog, self.views.get_or_init(all).get(&oid)?)
            }
            FIRST_SEQUENCE_OID.. => part_of(table((oid - FIRST_SEQUENCE_OID) / MAX_LISTED_SEQUENCES as i64)?),
        }
        .filter(|relation| !self.path.hides(relation.name().schema()))
    }

    pub fn namespace(&self, oid: i64) -> Option<&str> {
        let all = || namespaces(&self.catalog).map(|(oid, name)| (oid, name.to_owned())).collect();
        self.namespaces.get_or_init(all).get(&oid).map(String::as_str)
    }

    /// The relation of any kind that a name means.
    pub fn resolve(&self, written: &WrittenName) -> Option<ListedRelation> {
        let first = (written.schema.is_none() && !self.path.lists("pg_catalog")).then_some("pg_catalog");
        let searched = self.path.searched(&self.catalog, self.role, written).ok()?;
        first.into_iter().chain(searched).find_map(|schema| {
            let name = RelationName::new(schema, &written.name);
            let part = || {
                let in_schema = self.catalog.names.range(RelationName::new(schema, "")..).map(|(name, _)| name);
                let tables =
                    in_schema.take_while(|it| it.schema() == schema).filter_map(|it| self.catalog.table_named(it));
                tables.flat_map(|table| ListedRelation::parts_of(table, &self.catalog)).find(|part| part.name() == name)
            };
            // A counter is listed under one name, but the name of each column's sequence finds it.
            let shared = || {
                let (table, column) = self.catalog.columns_with_sequence(&name).next()?;
                let (owner, column) = self.catalog.shown_owner(table, column)?;
                self.relation(sequence_oid(owner, owner.schema.index_of(column.id)?))
            };
            let system = catalog(schema, &written.name).map(ListedRelation::System);
            system.or_else(|| ListedRelation::named(&self.catalog, &name)).or_else(part).or_else(shared)
        })
    }

    /// The text is the name of a relation as SQL would write it, or an OID.
    pub fn oid_of(&self, text: &str) -> Option<i64> {
        text.parse().ok().or_else(|| self.oid_of_name(text))
    }

    pub fn oid_of_name(&self, text: &str) -> Option<i64> {
        Some(self.resolve(&WrittenName::from_parts(&split_names(text, '.')?).ok()?)?.oid())
    }

    /// Whether the search path finds it. A key or a sequence is taken to be found whenever its schema is searched.
    fn is_visible(&self, name: &RelationName) -> bool {
        let is_catalog = catalog("pg_catalog", name.name()).is_some() && !self.path.lists("pg_catalog");
        match self.find(&WrittenName { schema: None, name: name.name().to_owned() }) {
            _ if is_catalog => name.schema() == "pg_catalog",
            Some(found) => found == *name,
            None => self.searched(true).contains(&name.schema()),
        }
    }

    /// The relation's name as SQL, with its schema only if the search path would not find it.
    pub fn shortest_name(&self, name: &RelationName) -> String {
        let schema = (!self.is_visible(name)).then_some(name.schema());
        schema.into_iter().chain([name.name()]).map(quote_identifier).join(".")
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
        let oid = ListedRelation::named(&self.catalog, name)?.oid();
        let position = |id: ColumnId| match self.catalog.table_named(name) {
            Some(table) => table.schema.index_of(id).map(|index| index as i64 + 1),
            None => Some(id.0.into()),
        };
        let on_columns = annotations.column_comments.iter().filter_map(|(&id, text)| Some((position(id)?, text)));
        let all = annotations.comment.iter().map(|text| (0, text)).chain(on_columns);
        Some(all.map(|(position, text)| ListedComment { oid, is_on_schema: false, position, text }).collect())
    }

    fn description(&self, oid: i64, position: i64) -> Option<&str> {
        if let Some(relation) = self.relation(oid) {
            let comments = self.comments_on(&relation.name())?;
            return comments.iter().find(|it| it.oid == oid && it.position == position).map(|it| it.text);
        }
        let namespace = self.catalog.namespaces.by_name.get(self.namespace(oid)?)?;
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

pub(super) fn function(name: &'static str, context: NameContext) -> Option<Arc<ScalarUDF>> {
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
            context.namespace(oid).is_some_and(|name| context.path.hides(name))
        }),
        "pg_table_is_visible" => test_of_oid("pg_table_is_visible", move |oid| {
            context.relation(oid).is_some_and(|relation| context.is_visible(&relation.name()))
        }),
        // No two objects share an OID, so the name of the catalog that `obj_description` may be given adds nothing.
        "obj_description" | "col_description" => {
            let is_of_column = name == "col_description";
            let counts = if is_of_column { 2..=2 } else { 1..=2 };
            let returns = move |types: &[&DataType]| counts.contains(&types.len()).then_some(DataType::Utf8View);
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

pub(super) fn integers(call: &Call, argument: usize) -> silt_core::Result<Int64Array> {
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
        move |call| {
            // As in PostgreSQL, a null argument gives a null.
            let values = value.to_array_of_size(call.rows()).map_err(from_datafusion)?;
            (0..call.argument_count()).try_fold(values, |values, argument| {
                is_null(&call.array(argument)?).and_then(|nulls| nullif(&values, &nulls)).map_err(Error::internal)
            })
        },
    )
}
