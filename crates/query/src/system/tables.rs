//! The tables of schema `silt`. Each has its columns in `catalogs.txt`, and a function that makes its rows when it is scanned.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, RecordBatchOptions, StringViewArray,
};
use datafusion::arrow::datatypes::{DataType, Field, Schema as ArrowSchema, SchemaRef};
use datafusion::catalog::{MemTable, Session, TableProvider};
use datafusion::common::Result as DataFusionResult;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use silt_core::access::{Privileges, RoleId, denied, role_and_source_name};
use silt_core::catalog::{AutoRollups, Catalog, DatabaseSource, Duty, Role, Tablet};
use silt_core::{Result, TableId};
use silt_exec::settings::QuerySettings;
use silt_rollup::RollupStatus;
use silt_sql::error::to_datafusion;
use silt_sql::functions::KEYWORDS;
use silt_sql::functions::lists::{Kind, LISTS, Standing};
use silt_sql::functions::signature::Type;
use silt_sql::types::convert::plain;

use super::Introspection;
use super::catalogs::SystemRelation;
use super::names::table_oid;
use super::routines::ROUTINES;
use super::source::{Cell, RowSource, SystemRow, may_read_every_row, row};
use super::types::{TYPES, held_as};
use crate::request::QueryScope;

type RowFiller = for<'a> fn(&'a RowSource) -> BoxFuture<'a, Result<Vec<SystemRow>>>;

fn fill_of(table: &str) -> RowFiller {
    match table {
        "nodes" => |source| source.nodes().boxed(),
        "log_runs" => |source| source.log_runs().boxed(),
        "tables" => |source| source.tables().boxed(),
        "tablets" => |source| source.tablets().boxed(),
        "files" => |source| source.files().boxed(),
        "sources" => |source| source.sources().boxed(),
        "snapshots" => |source| source.snapshots().boxed(),
        "jobs" => |source| source.jobs().boxed(),
        "loads" => |source| source.loads().boxed(),
        "rollups" => |source| source.rollups().boxed(),
        "queries" => |source| source.queries().boxed(),
        "metrics" => |source| source.supplied("metrics").boxed(),
        "sessions" => |source| source.supplied("sessions").boxed(),
        // The planner reads the stored table instead, once there is one.
        "query_history" => |_| async { Ok(Vec::new()) }.boxed(),
        "settings" => |source| source.settings().boxed(),
        "node_settings" => |source| source.node_settings().boxed(),
        "relations" => |source| source.relations().boxed(),
        "schemas" => |source| source.schemas().boxed(),
        "comments" => |source| source.comments().boxed(),
        "roles" => |source| source.roles().boxed(),
        "role_members" => |source| source.role_members().boxed(),
        "grants" => |source| source.grants().boxed(),
        "default_privileges" => |source| source.default_privileges().boxed(),
        "columns" => |source| source.columns().boxed(),
        "sequences" => |source| source.sequences().boxed(),
        "dependencies" => |source| source.dependencies().boxed(),
        "constraints" => |source| source.constraints().boxed(),
        "policies" => |source| source.policies().boxed(),
        "databases" => |source| source.databases().boxed(),
        "types" => |_| async { Ok(types()) }.boxed(),
        "routines" => |_| async { Ok(routines()) }.boxed(),
        "keywords" => |_| async { Ok(KEYWORDS.split(' ').map(|word| row![word]).collect()) }.boxed(),
        "functions" => |_| async { Ok(functions()) }.boxed(),
        _ => unreachable!("silt.{table} is declared, so it has rows"),
    }
}

pub(crate) fn table(
    declared: &SystemRelation,
    node: &Arc<dyn Introspection>,
    scope: &QueryScope,
    settings: &Arc<QuerySettings>,
) -> Arc<dyn TableProvider> {
    let fields =
        declared.columns.iter().map(|it| Field::new(it.name, held_as(it.type_oid).0.arrow(), true)).collect_vec();
    let (node, settings) = (Arc::clone(node), Arc::clone(settings));
    let source = RowSource { node, scope: scope.clone(), settings, needed: Vec::new(), wanted: Vec::new() };
    Arc::new(SystemTable { schema: Arc::new(ArrowSchema::new(fields)), name: declared.name, source })
}

/// Whether it is one of the system tables that ask other nodes, so that two scans of it in one query may differ. The others are
/// made from the query's snapshot.
pub(crate) fn shows_the_present(table: &dyn TableProvider) -> bool {
    const ASKING: &[&str] = &[
        "loads",
        "log_runs",
        "metrics",
        "node_settings",
        "nodes",
        "queries",
        "rollups",
        "sessions",
        "sources",
        "tables",
    ];
    table.downcast_ref::<SystemTable>().is_some_and(|table| ASKING.contains(&table.name))
}

fn types() -> Vec<SystemRow> {
    let rows = TYPES.iter().map(|ty| {
        let mut row = row![ty.oid, &*ty.name, ty.size_bytes, ty.item_oid, ty.array_oid];
        row.extend(row![ty.category, ty.is_preferred, ty.alignment, ty.storage, ty.collation_oid]);
        row.extend(ty.functions.map(|(_, oid)| oid.into()));
        row
    });
    rows.collect()
}

fn routines() -> Vec<SystemRow> {
    let arguments = |oids: &[u32]| format!("{{{}}}", oids.iter().join(","));
    ROUTINES.iter().map(|it| row![it.oid, it.name, arguments(&it.arguments), it.result, it.is_aggregate]).collect()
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

/// Whether it reads a table of the schema `silt`.
pub(crate) fn is_system_scan(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::TableScan(scan) if source_as_provider(&scan.source).is_ok_and(|it| it.is::<SystemTable>()))
}

struct SystemTable {
    schema: SchemaRef,
    name: &'static str,
    source: RowSource,
}

impl SystemTable {
    fn plan_scan<'a>(
        &'a self,
        state: &'a dyn Session,
        projection: Option<&'a Vec<usize>>,
        filters: &'a [Expr],
        _: Option<usize>,
    ) -> BoxFuture<'a, DataFusionResult<Arc<dyn ExecutionPlan>>> {
        Box::pin(async move {
            let indices = projection.cloned().unwrap_or_else(|| (0..self.schema.fields().len()).collect());
            let schema = Arc::new(self.schema.project(&indices)?);
            let needed = schema.fields().iter().map(|field| field.name().clone()).collect();
            let wanted = filters.iter().filter_map(wanted_values).collect();
            let rows = fill_of(self.name)(&RowSource { needed, wanted, ..self.source.clone() })
                .await
                .map_err(to_datafusion)?;
            let columns = indices.iter().map(|&index| column(&rows, index, self.schema.field(index).data_type()));
            let columns = columns.collect::<Result<_>>().map_err(to_datafusion)?;
            let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
            let batch = RecordBatch::try_new_with_options(Arc::clone(&schema), columns, &options)?;
            MemTable::try_new(schema, vec![vec![batch]])?.scan(state, None, &[], None).await
        })
    }
}

impl TableProvider for SystemTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> DataFusionResult<Vec<TableProviderFilterPushDown>> {
        use TableProviderFilterPushDown::{Inexact, Unsupported};
        Ok(filters.iter().map(|filter| if wanted_values(filter).is_some() { Inexact } else { Unsupported }).collect())
    }

    silt_scan::scan_by!(plan_scan);
}

/// The column and the values of a filter such as `name = 't'` or `oid IN (1, 2)`.
fn wanted_values(filter: &Expr) -> Option<(String, Vec<Cell>)> {
    let constant = |value: &Expr| Cell::of_constant(value.as_literal()?);
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            Some((left.try_as_col()?.name.clone(), vec![constant(right)?]))
        }
        // The optimiser writes a short list so.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let ((column, values), (other_column, others)) = (wanted_values(left)?, wanted_values(right)?);
            (column == other_column).then(|| (column, [values, others].concat()))
        }
        Expr::InList(within) if !within.negated && within.list.len() <= 100 => {
            Some((within.expr.try_as_col()?.name.clone(), within.list.iter().map(constant).collect::<Option<_>>()?))
        }
        _ => None,
    }
}

fn column(rows: &[SystemRow], index: usize, ty: &DataType) -> Result<ArrayRef> {
    macro_rules! collect {
        ($array:ty, $kind:pat => $value:expr) => {
            Arc::new(<$array>::from_iter(rows.iter().map(|row| match &row[index] {
                $kind => Some($value),
                Cell::Null => None,
                _ => unreachable!("a system table's values have the types of its columns"),
            })))
        };
    }
    let values: ArrayRef = match ty {
        DataType::Boolean => collect!(BooleanArray, Cell::Boolean(value) => *value),
        DataType::Float64 => collect!(Float64Array, Cell::Float(value) => *value),
        DataType::Utf8View => collect!(StringViewArray, Cell::Text(value) => value.as_str()),
        _ => collect!(Int64Array, Cell::Integer(value) => *value),
    };
    plain(&values, ty)
}

impl std::fmt::Debug for SystemTable {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SystemTable")
    }
}

impl RowSource {
    fn visible_tablets(&self) -> impl Iterator<Item = &Arc<Tablet>> {
        self.stored().tablets.values().filter(|tablet| self.sees_stats_of(tablet.table))
    }

    async fn supplied(&self, name: &str) -> Result<Vec<SystemRow>> {
        let Some(table) = self.node.supplied_table(name) else { return Ok(Vec::new()) };
        table.rows(self).await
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
                seconds,
                role.bypasses_policies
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
            let (group, duty) = catalog.pool(&node.pool).rosters.duty_of(&node.name).unzip();
            let mut row = row![name, node.role.as_str(), catalog.shown_state(node).as_str(), leads];
            row.extend(row![
                &*node.rpc,
                &*node.http,
                node.sql.as_deref(),
                group.map(u64::from),
                duty.map(Duty::as_str),
                node.zone.as_deref(),
                (node.role == Role::Query).then(|| node.pool.as_str())
            ]);
            row
        });
        Ok(rows.collect())
    }

    async fn log_runs(&self) -> Result<Vec<SystemRow>> {
        let reports = self.node.log().reports().await?.members;
        Ok(reports.iter().filter_map(|it| Some(row![it.member.name.as_str(), it.run?])).collect())
    }

    /// A figure that depends on a tablet whose replicas are all away is null, not too low.
    async fn tables(&self) -> Result<Vec<SystemRow>> {
        let catalog = self.stored();
        let (snapshot, tablets) = (&self.scope.snapshot, catalog.tablets.keys().copied().collect());
        let stats = self.node.delta().stats_of(&snapshot.catalog_for_delta(), tablets, snapshot.lsn()).await;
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
        let listed = catalog.tables.values().filter(|table| !table.name.is_query_history());
        let rows = listed.filter(|table| self.sees_stats_of(table.id)).map(|table| {
            let counts = catalog.tablets_of(table).map(|tablet| counts(tablet)).collect_vec();
            let [live, dead, delta_bytes] =
                [0, 1, 2].map(|n| counts.iter().map(|c| Some((*c)?[n])).sum::<Option<u64>>());
            let files =
                || catalog.tablets_of(table).flat_map(|tablet| tablet.files.values()).filter(|file| file.rows > 0);
            let unsorted = files().filter(|file| !file.is_sorted_for(&table.schema)).count() as u64;
            let (base_bytes, files) =
                files().fold((0, 0_u64), |(bytes, count), file| (bytes + file.size_bytes(), count + 1));
            let tablets = table.tablets.len() as u64;
            let (name, oid) = (&table.name, table_oid(table.id));
            row![name.name(), live, dead, delta_bytes, base_bytes, files, tablets, name.schema(), oid, unsorted]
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
        let sources = self.node.log().source_progress().await?;
        let rows = sources.iter().filter_map(|source| {
            let (role, name) = role_and_source_name(&source.name);
            let (role_name, none) = (self.access().name_of(role), None::<&str>);
            let row = || {
                row![
                    name,
                    source.sequence,
                    role_name,
                    source.checkpointed_sequence,
                    "client",
                    none,
                    none,
                    none,
                    none,
                    none,
                    none,
                    none
                ]
            };
            (self.sees_work_of(role) && !name.starts_with(DatabaseSource::POSITION_PREFIX)).then(row)
        });
        let databases = self.stored().sources.by_task.values().filter(|_| self.sees_work_of(RoleId::ADMIN));
        let reports =
            if self.stored().sources.by_task.is_empty() { None } else { Some(self.node.log().reports().await?) };
        let now_micros = self.settings.now_micros.unwrap_or_else(|| chrono::Utc::now().timestamp_micros());
        let databases = databases.map(|source| {
            let node = self.stored().tasks.by_id.get(&source.task).and_then(|task| task.node.as_ref());
            let told = reports.as_ref().map(|it| it.progress_of(source, self.stored())).unwrap_or_default();
            let (name, role) = (source.position_name(), self.access().name_of(RoleId::ADMIN));
            let progress = sources.iter().find(|it| it.name == name);
            let (position, saved) = progress.map(|it| (it.sequence, it.checkpointed_sequence)).unzip();
            row![
                source.name.as_str(),
                position,
                role,
                saved,
                source.kind().name(),
                source.shown_state(),
                source.error.as_deref(),
                told.lag_seconds(now_micros),
                source.shown_rows_copied(told.rows_copied),
                node.map(|node| node.as_str()),
                self.stored().held_columns_of(source).as_deref(),
                source.answers().as_deref()
            ]
        });
        Ok(rows.chain(databases).collect())
    }

    /// A checkpoint has a row for each of its names, or one with none.
    async fn snapshots(&self) -> Result<Vec<SystemRow>> {
        let history = &self.stored().history;
        let named = history
            .names
            .iter()
            .filter_map(|(name, it)| Some((history.kept_by(it)?.checkpoint.lsn, (Some(&**name), it.expiry))));
        let mut named = named.into_group_map();
        let micros = |time: silt_core::UnixMillis| time.0.saturating_mul(1000);
        let (store, endpoint) = self.node.reader().store().url_and_endpoint();
        let mut rows = Vec::new();
        for (lsn, kept) in &history.checkpoints {
            let place = [Some(kept.checkpoint.manifest.as_str()), Some(store), endpoint];
            let [manifest, store, endpoint] = place.map(|it| it.filter(|_| self.sees_all_stats()));
            let unnamed = || vec![(None, Some(history.expiry_of(kept, history.reviewed.steady)))];
            for (name, expiry) in named.remove(lsn).unwrap_or_else(unnamed) {
                let expiry = expiry.map(|expiry| micros(history.wall_time(expiry)));
                rows.push(row![name, micros(kept.taken.wall), lsn.0, expiry, manifest, store, endpoint]);
            }
        }
        Ok(rows)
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
                if load.bulk.is_some() {
                    "bulk"
                } else if load.copy.is_some() {
                    "copy"
                } else {
                    "log"
                },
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

    /// This node's rollups. A reason can quote a row, so a role must be able to read every table under the view.
    async fn rollups(&self) -> Result<Vec<SystemRow>> {
        let catalog = self.stored();
        let rows = catalog.views().filter(|(_, view)| view.is_materialized).filter_map(|(name, view)| {
            let (mut tables, mut seen, mut names) = (Vec::new(), BTreeSet::new(), Vec::from_iter(&view.depends_on));
            while let Some(used) = names.pop() {
                if seen.insert(used) {
                    tables.extend(catalog.table_named(used));
                    names.extend(catalog.view_named(used).into_iter().flat_map(|view| &view.depends_on));
                }
            }
            let RollupStatus { table, state, bytes, uses, reason } = self.node.rollups().status_of(view.id?);
            // The rollup is the present one. An older snapshot may have had other tables under the view, or other names for them.
            let may_read_all = |catalog: &Arc<Catalog>| {
                tables.iter().map(|table| table.id).chain(table).all(|table| self.may_read(catalog, table))
            };
            let is_shown = self.scope.present.iter().chain([&self.scope.catalog]).all(may_read_all);
            let (table_schema, table) = self.parts_of(table.or(tables.first().map(|table| table.id))?);
            is_shown.then(|| row![name.name(), table, state, bytes, uses, reason, name.schema(), table_schema])
        });
        let own = catalog.auto_rollups.by_id.iter().filter_map(|(&id, rollup)| {
            let (id, name) = AutoRollups::as_view(id);
            let RollupStatus { state, bytes, uses, reason, .. } = self.node.rollups().status_of(id);
            let is_shown =
                self.scope.present.iter().chain([&self.scope.catalog]).all(|it| self.may_read(it, rollup.table));
            let (table_schema, table) = self.parts_of(rollup.table);
            is_shown.then(|| row![name, table, state, bytes, uses, reason, None::<String>, table_schema])
        });
        Ok(rows.chain(own).collect())
    }

    fn may_read(&self, catalog: &Catalog, table: TableId) -> bool {
        catalog.tables.get(&table).is_some_and(|table| {
            catalog.access.check_schema(self.settings.role, table.name.schema(), Privileges::USAGE).is_ok()
                && may_read_every_row(catalog, self.settings.role, table)
        })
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
        let default =
            |name: &str| self.settings.defaults.iter().find(|(known, _)| *known == name).map(|&(_, value)| value);
        let mut variables = (*self.settings.variables).clone();
        variables.extend(
            self.settings.transaction_variables.iter().map(|(name, value)| ((*name).to_owned(), value.clone())),
        );
        Ok(variables.iter().map(|(name, value)| row![&**name, &**value, default(name)]).collect())
    }
}
