//! The tables of schema `silt`. Each is a list of columns and a function that makes its rows when it is scanned.
//!
//! As in PostgreSQL, every role may see what exists and how it is defined. What would tell of the data is shown only to those
//! who may read it, and what a role is doing is shown only to that role. Members of `pg_read_all_stats` see both.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{RecordBatch, new_empty_array};
use datafusion::arrow::datatypes::{Field, Schema as ArrowSchema, SchemaRef};
use datafusion::catalog::{MemTable, Session, TableProvider};
use datafusion::common::{Result as DataFusionResult, ScalarValue};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use silt_core::ColumnType::{self, BigInt, Boolean, Double, Int, SmallInt, Text, TimestampTz};
use silt_core::access::{Access, Object, Privileges, RoleId, denied, role_and_source_name};
use silt_core::catalog::{Catalog, Duty, Table, Tablet, View};
use silt_core::names::{PUBLIC_SCHEMA, quote_if_needed, quoted_in_full};
use silt_core::{Column, ColumnDefault, ColumnId, RelationName, Result, SequenceKind, TableId};
use silt_part::{Vector, arrow_type};
use silt_sql::error::to_datafusion;
use silt_sql::functions::lists::{Kind, LISTS, Standing};
use silt_sql::functions::signature::Type;
use silt_sql::types::convert::{cast, plain};
use silt_sql::types::{PgType, TimeZone};

use super::Introspection;
use super::definitions::view_definition;
use super::names::{NameContext, key_oid, namespace_oid, namespaces, table_oid, view_oid};
use crate::request::{Query, QueryScope};
use crate::settings::QuerySettings;

type SystemRow = Vec<ScalarValue>;
type ColumnList = &'static [(&'static str, ColumnType)];
type Fill = for<'a> fn(&'a RowSource) -> BoxFuture<'a, Result<Vec<SystemRow>>>;

macro_rules! row {
    ($($value:expr),* $(,)?) => { vec![$(ScalarValue::from($value)),*] };
}

#[rustfmt::skip]
const TABLES: [(&str, ColumnList, Fill); 19] = [
    ("nodes", &[("name", Text), ("role", Text), ("state", Text), ("leader", Boolean), ("rpc", Text), ("http", Text),
        ("sql", Text), ("replica_group", BigInt), ("duty", Text)], |source| source.nodes().boxed()),
    ("tables", &[("name", Text), ("live_rows", BigInt), ("dead_rows", BigInt), ("delta_bytes", BigInt),
        ("base_bytes", BigInt), ("files", BigInt), ("tablets", BigInt), ("schema", Text)], |source| source.tables().boxed()),
    ("tablets", &[("table_name", Text), ("tablet", BigInt), ("node", Text), ("files", BigInt),
        ("folded_through", BigInt), ("splitting", Boolean), ("table_schema", Text)], |source| source.tablets().boxed()),
    ("files", &[("table_name", Text), ("tablet", BigInt), ("file", Text), ("object", Text), ("rows", BigInt),
        ("published_dead_rows", BigInt), ("size_bytes", BigInt), ("index_bytes", BigInt), ("table_schema", Text)],
        |source| source.files().boxed()),
    ("sources", &[("name", Text), ("sequence", BigInt), ("role", Text)], |source| source.sources().boxed()),
    ("jobs", &[("job", BigInt), ("kind", Text), ("table_name", Text), ("tablet", BigInt), ("node", Text),
        ("input_files", BigInt), ("begun_lsn", BigInt), ("begun_at", TimestampTz), ("table_schema", Text)],
        |source| source.jobs().boxed()),
    ("loads", &[("load", BigInt), ("table_name", Text), ("method", Text), ("node", Text), ("phase", Text),
        ("tasks_done", BigInt), ("tasks", BigInt), ("rows_read", BigInt), ("begun_at", TimestampTz),
        ("table_schema", Text)], |source| source.loads().boxed()),
    ("queries", &[("id", BigInt), ("connection", Int), ("elapsed_seconds", Double), ("query", Text), ("node", Text),
        ("role", Text)], |source| source.queries().boxed()),
    ("settings", &[("name", Text), ("value", Text)], |source| source.settings().boxed()),
    ("node_settings", &[("node", Text), ("name", Text), ("value", Text), ("default_value", Text)],
        |source| source.node_settings().boxed()),
    ("relations", &[("oid", BigInt), ("name", Text), ("kind", Text), ("table_oid", BigInt), ("key", Text),
        ("options", Text), ("definition", Text), ("owner_oid", BigInt), ("acl", Text), ("schema", Text),
        ("schema_oid", BigInt), ("temporary", Boolean)], |source| source.relations().boxed()),
    ("schemas", &[("oid", BigInt), ("name", Text), ("owner_oid", BigInt), ("acl", Text)],
        |source| source.schemas().boxed()),
    ("comments", &[("oid", BigInt), ("kind", Text), ("position", Int), ("comment", Text)],
        |source| source.comments().boxed()),
    ("roles", &[("oid", BigInt), ("name", Text), ("superuser", Boolean), ("login", Boolean), ("create_roles", Boolean),
        ("inherit", Boolean), ("connection_limit", Int), ("max_statement_seconds", Double)],
        |source| source.roles().boxed()),
    ("role_members", &[("role_oid", BigInt), ("member_oid", BigInt)], |source| source.role_members().boxed()),
    ("grants", &[("kind", Text), ("name", Text), ("owner", Text), ("grantee", Text), ("privilege", Text),
        ("schema", Text)], |source| source.grants().boxed()),
    ("columns", &[("table_oid", BigInt), ("table_name", Text), ("position", SmallInt), ("name", Text),
        ("type_oid", BigInt), ("type_modifier", Int), ("nullable", Boolean), ("default_value", Text),
        ("key_position", SmallInt), ("table_schema", Text), ("identity", Text)], |source| source.columns().boxed()),
    ("types", &[("oid", BigInt), ("name", Text), ("size_bytes", SmallInt), ("item_oid", BigInt), ("array_oid", BigInt)],
        |source| source.types().boxed()),
    ("functions", &[("family", Text), ("kind", Text), ("name", Text), ("arguments", Text), ("result", Text),
        ("extension", Text)], |_| async { Ok(functions()) }.boxed()),
];

pub(crate) fn table(
    name: &str,
    node: &Arc<dyn Introspection>,
    scope: &QueryScope,
    settings: &Arc<QuerySettings>,
) -> Option<Arc<dyn TableProvider>> {
    let &(_, columns, fill) = TABLES.iter().find(|(known, ..)| *known == name)?;
    let fields = columns.iter().map(|&(name, ty)| Field::new(name, arrow_type(ty), true)).collect_vec();
    let source = RowSource { node: Arc::clone(node), scope: scope.clone(), settings: Arc::clone(settings) };
    Some(Arc::new(SystemTable { schema: Arc::new(ArrowSchema::new(fields)), fill, source }))
}

/// A row for each overload, cast and name of a type that a query may use.
fn functions() -> Vec<SystemRow> {
    const NONE: Option<&str> = None;
    let mut rows = Vec::new();
    for list in &LISTS.families {
        for entry in &list.entries {
            let extension = match entry.standing {
                Standing::Postgres => None,
                Standing::Extension(description) => Some(description),
                Standing::Internal | Standing::Refused => continue,
            };
            let kind = if entry.kind == Kind::Function { "function" } else { "operator" };
            for &name in &entry.names {
                if entry.overloads.is_empty() {
                    rows.push(row![list.family, kind, name, NONE, NONE, extension]);
                }
                for overload in &entry.overloads {
                    let result = Some(overload.returns.shown).filter(|&ty| ty != Type::Any).map(|ty| ty.to_string());
                    let arguments = overload.parameters.iter().join(", ");
                    rows.push(row![list.family, kind, name, arguments, result.as_deref(), extension]);
                }
            }
        }
        for (from, to) in &list.casts {
            rows.push(row![list.family, "cast", format!("{from}::{to}"), from.to_string(), to.to_string(), NONE]);
        }
        rows.extend(list.type_names.iter().map(|&name| row![list.family, "type", name, NONE, NONE, NONE]));
    }
    rows
}

struct SystemTable {
    schema: SchemaRef,
    fill: Fill,
    source: RowSource,
}

#[async_trait]
impl TableProvider for SystemTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    async fn scan(
        &self,
        state: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        let rows = (self.fill)(&self.source).await.map_err(to_datafusion)?;
        let columns = self.schema.fields().iter().enumerate().map(|(index, field)| match rows.is_empty() {
            true => Ok(new_empty_array(field.data_type())),
            false => {
                let values = ScalarValue::iter_to_array(rows.iter().map(|row| row[index].clone()))?;
                plain(&values, field.data_type()).map_err(to_datafusion)
            }
        });
        let batch = RecordBatch::try_new(self.schema(), columns.collect::<DataFusionResult<_>>()?)?;
        MemTable::try_new(self.schema(), vec![vec![batch]])?.scan(state, projection, &[], None).await
    }
}

impl std::fmt::Debug for SystemTable {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SystemTable")
    }
}

struct RowSource {
    node: Arc<dyn Introspection>,
    scope: QueryScope,
    settings: Arc<QuerySettings>,
}

impl RowSource {
    /// What is stored. Names come from the scope's catalog instead, which has a transaction's own DDL.
    fn stored(&self) -> &Catalog {
        self.scope.snapshot.catalog()
    }

    fn name_of(&self, table: TableId) -> Option<&RelationName> {
        self.stored().tables.get(&table).map(|table| &table.name)
    }

    /// A table's schema, and its name in that.
    fn parts_of(&self, table: TableId) -> (Option<&str>, Option<&str>) {
        self.name_of(table).map(|name| (name.schema(), name.name())).unzip()
    }

    fn names(&self) -> NameContext {
        NameContext::new(Arc::clone(&self.scope.catalog), &self.settings)
    }

    /// Other sessions' temporary tables show only where storage is accounted for.
    fn lists(&self, name: &RelationName) -> bool {
        !self.settings.search_path.hides(name.schema())
    }

    fn listed_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.scope.catalog.tables.values().filter(|table| self.lists(&table.name))
    }

    fn listed_views(&self) -> impl Iterator<Item = (&RelationName, &Arc<View>)> {
        self.scope.catalog.views().filter(|(name, _)| self.lists(name))
    }

    fn access(&self) -> &Access {
        &self.scope.catalog.access
    }

    fn sees_all_stats(&self) -> bool {
        self.access().has_rights_of(self.settings.role, RoleId::READ_ALL_STATS)
    }

    fn sees_work_of(&self, role: RoleId) -> bool {
        self.sees_all_stats() || self.access().has_rights_of(self.settings.role, role)
    }

    fn sees_stats_of(&self, table: TableId) -> bool {
        let access = &self.stored().access;
        let may_read = |name| access.has(self.settings.role, access.relation(name), Privileges::SELECT);
        self.sees_all_stats() || self.name_of(table).is_some_and(may_read)
    }

    fn visible_tablets(&self) -> impl Iterator<Item = &Arc<Tablet>> {
        self.stored().tablets.values().filter(|tablet| self.sees_stats_of(tablet.table))
    }

    async fn roles(&self) -> Result<Vec<SystemRow>> {
        let rows = self.access().roles.iter().map(|(id, role)| {
            let connections = role.max_connections.map_or(-1, i64::from);
            let seconds = role.max_statement_timeout.map(|limit| limit.as_secs_f64());
            let name = &*role.name;
            row![
                id.0,
                name,
                role.is_superuser,
                role.can_log_in,
                role.can_create_roles,
                role.inherits,
                connections,
                seconds
            ]
        });
        Ok(rows.collect())
    }

    async fn role_members(&self) -> Result<Vec<SystemRow>> {
        let roles = self.access().roles.iter();
        Ok(roles.flat_map(|(id, role)| role.member_of.iter().map(|group| row![group.0, id.0])).collect())
    }

    async fn grants(&self) -> Result<Vec<SystemRow>> {
        let access = self.access();
        let catalog = &self.scope.catalog;
        let relations = catalog.names.keys().filter(|name| self.lists(name));
        let relations = relations.map(|name| ("relation", name.name(), Some(name.schema()), access.relation(name)));
        let schemas = catalog.namespaces.by_name.keys().map(|name| ("schema", &**name, None, access.schema(name)));
        let mut rows = Vec::new();
        for (kind, name, schema, acl) in
            relations.chain(schemas).chain([("database", crate::DATABASE, None, &*access.database)])
        {
            for (grantee, privileges) in &acl.grants {
                let (owner, grantee) = (access.name_of(acl.owner), access.name_of(*grantee).unwrap_or("PUBLIC"));
                rows.extend(privileges.names().map(|privilege| row![kind, name, owner, grantee, privilege, schema]));
            }
        }
        Ok(rows)
    }

    async fn nodes(&self) -> Result<Vec<SystemRow>> {
        let leader = self.node.log().leader();
        let catalog = self.stored();
        let rows = catalog.members.values().map(|node| {
            let (name, leads) = (node.name.as_str(), leader.as_ref() == Some(&node.name));
            let (group, duty) = catalog.rosters.duty_of(&node.name).unzip();
            let mut row = row![name, node.role.as_str(), catalog.shown_state(node).as_str(), leads];
            row.extend(row![
                &*node.rpc,
                &*node.http,
                node.sql.as_deref(),
                group.map(u64::from),
                duty.map(Duty::as_str)
            ]);
            row
        });
        Ok(rows.collect())
    }

    /// A figure that depends on a tablet whose replicas are all away is null, not too low.
    async fn tables(&self) -> Result<Vec<SystemRow>> {
        let catalog = self.stored();
        let stats = self.node.delta().stats(catalog, self.scope.snapshot.lsn()).await;
        let counts = |tablet: &Tablet| {
            let stats = stats.get(&tablet.id)?;
            let (mut rows, mut dead) = (stats.chunk_rows, stats.chunk_dead);
            for file in tablet.files.values() {
                let found = stats.file_dead.binary_search_by_key(&file.id, |&(id, _)| id);
                rows += u64::from(file.rows);
                dead += u64::from(found.map_or(file.published_dead(), |index| stats.file_dead[index].1));
            }
            Some([rows - dead, dead, stats.delta_bytes])
        };
        let rows = catalog.tables.values().filter(|table| self.sees_stats_of(table.id)).map(|table| {
            let counts = catalog.tablets_of(table).map(|tablet| counts(tablet)).collect_vec();
            let [live, dead, delta_bytes] =
                [0, 1, 2].map(|n| counts.iter().map(|c| Some((*c)?[n])).sum::<Option<u64>>());
            let files = catalog.tablets_of(table).flat_map(|tablet| tablet.files.values()).filter(|file| file.rows > 0);
            let (base_bytes, files) =
                files.fold((0, 0_u64), |(bytes, count), file| (bytes + file.size_bytes(), count + 1));
            let tablets = table.tablets.len() as u64;
            row![table.name.name(), live, dead, delta_bytes, base_bytes, files, tablets, table.name.schema()]
        });
        Ok(rows.collect())
    }

    async fn tablets(&self) -> Result<Vec<SystemRow>> {
        let rows = self.visible_tablets().flat_map(|tablet| {
            let (schema, table) = self.parts_of(tablet.table);
            let (files, splitting) = (tablet.files.len() as u64, tablet.split.is_some());
            let row = move |node: &silt_core::NodeName| {
                row![table, tablet.id.0, node.as_str(), files, tablet.folded_through.0, splitting, schema]
            };
            tablet.replicas.iter().map(row)
        });
        Ok(rows.collect())
    }

    async fn files(&self) -> Result<Vec<SystemRow>> {
        let files = self.visible_tablets().flat_map(|tablet| tablet.files.values().map(move |file| (tablet, file)));
        let rows = files.filter_map(|(tablet, file)| {
            let (schema, table) = self.parts_of(tablet.table);
            let object = file.footer.as_ref()?.object.to_string();
            let (dead, size_bytes) = (file.published_dead(), file.size_bytes());
            Some(row![
                table,
                tablet.id.0,
                file.id.to_string(),
                object,
                file.rows,
                dead,
                size_bytes,
                file.index.size_bytes,
                schema
            ])
        });
        Ok(rows.collect())
    }

    async fn sources(&self) -> Result<Vec<SystemRow>> {
        let sources = self.node.log().sources().await?;
        let rows = sources.iter().filter_map(|(stored, sequence)| {
            let (role, name) = role_and_source_name(stored);
            self.sees_work_of(role).then(|| row![name, *sequence, self.access().name_of(role)])
        });
        Ok(rows.collect())
    }

    async fn jobs(&self) -> Result<Vec<SystemRow>> {
        let rows = self.stored().jobs.values().map(|job| {
            let (schema, table) =
                self.stored().tablets.get(&job.tablet).map_or((None, None), |it| self.parts_of(it.table));
            let kind = if job.folds_delta { "fold" } else { "compaction" };
            let (inputs, begun_micros) = (job.files.len() as u64, job.begun_at.0 as i64 * 1000);
            row![job.id.0, kind, table, job.tablet.0, job.runner.as_str(), inputs, job.begun.0, begun_micros, schema]
        });
        Ok(rows.collect())
    }

    /// The progress of a load is null while its coordinator is not heard from.
    async fn loads(&self) -> Result<Vec<SystemRow>> {
        let reports = self.node.log().reports().await?.members;
        let visible = self.stored().loads.values().filter(|load| self.sees_stats_of(load.table));
        let rows = visible.map(|load| {
            let progress = reports.iter().flat_map(|report| &report.loads).find(|(id, _)| *id == load.id);
            let progress = progress.map(|(_, progress)| progress);
            let (schema, table) = self.parts_of(load.table);
            row![
                load.id.0,
                table,
                if load.bulk.is_some() { "bulk" } else { "log" },
                load.coordinator.as_str(),
                progress.map(|it| it.phase.as_str()),
                progress.map(|it| it.tasks_done),
                progress.map(|it| it.tasks),
                progress.map(|it| it.rows_read),
                load.begun_at.0 as i64 * 1000,
                schema
            ]
        });
        Ok(rows.collect())
    }

    async fn queries(&self) -> Result<Vec<SystemRow>> {
        let nodes = self.node.running_queries().await;
        let rows = nodes.iter().flat_map(|(node, queries)| queries.iter().map(move |query| (node, query))).map(
            |(node, query)| {
                row![
                    query.id,
                    query.connection,
                    query.elapsed.as_secs_f64(),
                    if self.sees_work_of(query.role) {
                        query.text.as_deref()
                    } else {
                        Some("<insufficient privilege>")
                    },
                    node.as_ref().map(|it| it.as_str()),
                    self.access().name_of(query.role)
                ]
            },
        );
        Ok(rows.collect())
    }

    async fn node_settings(&self) -> Result<Vec<SystemRow>> {
        if !self.sees_all_stats() {
            return Err(denied("permission denied for silt.node_settings: this needs the role pg_read_all_stats"));
        }
        let Some(fetch) = self.node.fetch_settings() else { return Ok(Vec::new()) };
        let members = &self.stored().members;
        let replies = join_all(members.values().map(|member| fetch(member))).await;
        let rows = members.keys().zip(replies).flat_map(|(node, settings)| {
            settings.into_iter().map(move |it| row![node.as_str(), it.name, it.value, it.default])
        });
        Ok(rows.collect())
    }

    async fn settings(&self) -> Result<Vec<SystemRow>> {
        Ok(self.settings.variables.iter().map(|(name, value)| row![&**name, &**value]).collect())
    }

    async fn types(&self) -> Result<Vec<SystemRow>> {
        let rows = PgType::bases().flat_map(|ty| {
            let array = PgType { is_array: true, ..ty };
            [
                row![ty.oid(), ty.name(), ty.size_bytes(), 0_u32, array.oid()],
                row![array.oid(), format!("_{}", ty.name()), array.size_bytes(), ty.oid(), 0_u32],
            ]
        });
        Ok(rows.collect())
    }

    /// Tables, views, and each table's key, which PostgreSQL lists as an index.
    async fn relations(&self) -> Result<Vec<SystemRow>> {
        let (names, none) = (self.names(), None::<&str>);
        let mut rows = Vec::new();
        let mut add = |name: &RelationName, mut row: SystemRow, has_acl: bool| {
            let (owner, acl) = owner_and_acl(self.access(), &Object::Relation(name.clone()));
            let schema_oid = namespace_oid(&names.catalog, name.schema());
            row.extend(row![owner, acl.as_deref().filter(|_| has_acl), name.schema(), schema_oid, name.is_temporary()]);
            rows.push(row);
        };
        for table in self.listed_tables() {
            let (oid, schema) = (table_oid(table.id), &table.schema);
            let key = schema.key.iter().filter_map(|&id| Some(schema.index_of(id)? + 1)).join(",");
            let key = (!schema.has_hidden_key()).then(|| format!("{{{key}}}"));
            let (key, options) = (key.as_deref(), options(table));
            add(&table.name, row![oid, table.name.name(), "table", oid, key, options.as_deref(), none], true);
            if let Some(key_name) = table.key_name() {
                add(&table.name, row![key_oid(table.id), key_name, "key", oid, key, none, none], false);
            }
        }
        for (name, view) in self.listed_views() {
            let oid = view_oid(name);
            add(name, row![oid, name.name(), "view", oid, none, none, view_definition(view, &names)], true);
        }
        Ok(rows)
    }

    async fn schemas(&self) -> Result<Vec<SystemRow>> {
        let listed = namespaces(&self.scope.catalog).filter(|(_, name)| !self.settings.search_path.hides(name));
        let rows = listed.map(|(oid, name)| {
            let (owner, acl) = owner_and_acl(self.access(), &Object::Namespace(name.to_owned()));
            row![oid, name, owner, acl.as_deref()]
        });
        Ok(rows.collect())
    }

    async fn comments(&self) -> Result<Vec<SystemRow>> {
        let names = self.names();
        Ok(names
            .comments()
            .map(|it| row![it.oid, if it.is_on_schema { "schema" } else { "relation" }, it.position, it.text])
            .collect())
    }

    async fn columns(&self) -> Result<Vec<SystemRow>> {
        let mut rows = Vec::new();
        let mut add = |oid: i64,
                       table: &RelationName,
                       at: usize,
                       name: &str,
                       ty: PgType,
                       column: Option<(&Table, &Column, Option<usize>)>| {
            let default = column.and_then(|(table, column, _)| default_text(table, column));
            let digits = column.and_then(|(_, column, _)| column.second_digits);
            let identity = match column.and_then(|(_, column, _)| column.sequence()).map(|sequence| sequence.kind) {
                Some(SequenceKind::Always) => Some("ALWAYS"),
                Some(SequenceKind::ByDefault) => Some("BY DEFAULT"),
                Some(SequenceKind::Serial) | None => None,
            };
            let (nullable, key) =
                column.map_or((true, None), |(_, column, key)| (column.nullable, key.map(|at| at as u64 + 1)));
            rows.push(row![
                oid,
                table.name(),
                at as u64 + 1,
                name,
                ty.oid(),
                digits.map_or(ty.modifier(), i32::from),
                nullable,
                default.as_deref(),
                key,
                table.schema(),
                identity
            ]);
        };
        for table in self.listed_tables() {
            for (at, column) in table.schema.visible_columns().iter().enumerate() {
                let key = table.schema.key.iter().position(|&id| id == column.id);
                add(table_oid(table.id), &table.name, at, &column.name, column.ty.into(), Some((table, column, key)));
            }
        }
        for (name, _) in self.listed_views() {
            let sql = format!("SELECT * FROM {}", quoted_in_full(name));
            let (settings, scope) = (Arc::clone(&self.settings), Some(self.scope.clone()));
            // A view that no longer plans has no columns to show.
            let described = self.node.describe(Query { sql: (*sql).into(), parameters: vec![], settings, scope }).await;
            for (at, column) in described.iter().flat_map(|view| &view.columns).enumerate() {
                add(view_oid(name), name, at, &column.name, column.ty, None);
            }
        }
        Ok(rows)
    }
}

/// An object's owner, and its grants as the text of an array like `{ann=arwdDxt/ann,bob=r/ann}`, unless it has none.
fn owner_and_acl(access: &Access, object: &Object) -> (u32, Option<String>) {
    let acl = access.acl(object);
    let shown = |role| access.name_of(role).unwrap_or_default().replace('\\', "\\\\").replace('"', "\\\"");
    let item =
        |(role, held): (RoleId, Privileges)| format!("\"{}={}/{}\"", shown(role), held.letters(), shown(acl.owner));
    let owned = (acl.owner, object.all_privileges());
    let granted = acl.grants.iter().map(|(role, held)| (*role, *held)).filter(|(role, _)| *role != acl.owner);
    let items = [owned].into_iter().chain(granted).map(item).join(",");
    (acl.owner.0, (!acl.grants.is_empty()).then(|| format!("{{{items}}}")))
}

/// As the text of an array. A table that is sorted by a hidden key has none to show.
fn options(table: &Table) -> Option<String> {
    let schema = &table.schema;
    let names = |ids: &[ColumnId]| {
        ids.iter()
            .filter_map(|&id| schema.column(id))
            .map(|column| column.name.replace('\\', "\\\\").replace('"', "\\\""))
            .join(", ")
    };
    let version = schema.version_column.map(|id| format!(",\"version_column={}\"", names(&[id])));
    let is_shown = !schema.has_hidden_key() || schema.order_by != schema.key;
    is_shown.then(|| format!("{{\"order_by={}\"{}}}", names(&schema.order_by), version.unwrap_or_default()))
}

fn default_text(table: &Table, column: &Column) -> Option<String> {
    match &column.default {
        ColumnDefault::Expression(sql) => Some(sql.clone()),
        ColumnDefault::Sequence(sequence) => (sequence.kind == SequenceKind::Serial).then(|| {
            let name = table.sequence_name(column);
            let schema = Some(name.schema()).filter(|&schema| schema != PUBLIC_SCHEMA);
            let name = schema.into_iter().chain([name.name()]).map(quote_if_needed).join(".");
            format!("nextval('{}'::regclass)", name.replace('\'', "''"))
        }),
        ColumnDefault::Constant(value) => {
            let value = Vector::constant(column.ty.class(), value.as_datum(), 1).to_arrow(column.ty).ok()?;
            let text = ScalarValue::try_from_array(&cast(&value, &arrow_type(Text), &TimeZone::utc()).ok()?, 0).ok()?;
            let text = text.try_as_str()??;
            let is_bare = value.data_type().is_numeric() || column.ty == Boolean;
            Some(if is_bare { text.to_owned() } else { format!("'{}'", text.replace('\'', "''")) })
        }
    }
}
