//! The rows of the `silt` tables that say what exists: relations, their columns, and what depends on what.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use itertools::Itertools;
use silt_core::access::{Access, FutureObjects, Object, Privileges, RoleId};
use silt_core::catalog::Table;
use silt_core::names::{quote_if_needed, quoted_in_full};
use silt_core::{Column, ColumnDefault, ColumnId, ColumnType, RelationName, Result, SequenceKind};
use silt_part::{Vector, arrow_type};
use silt_sql::types::convert::cast;
use silt_sql::types::{PgType, TimeZone};

use super::catalogs::class_oid;
use super::definitions::view_definition;
use super::names::{ListedRelation, NameContext, default_oid, namespace_oid, namespaces, sequence_oid, table_oid};
use super::source::{RowSource, SystemRow, row};
use crate::request::{Query, ResultColumn};

/// The schema `silt` and its tables belong to this extension, and so `pg_dump` leaves them out.
const EXTENSION_OID: i64 = 13_002;
const FIRST_DEFAULTS_OID: i64 = 16_384;

/// What `silt.columns` says of a column, apart from where it is.
#[derive(Default)]
struct ListedColumn {
    name: String,
    type_oid: u32,
    modifier: i32,
    is_required: bool,
    default: Option<String>,
    key_position: Option<u64>,
    identity: Option<&'static str>,
}

impl RowSource {
    pub(super) async fn relations(&self) -> Result<Vec<SystemRow>> {
        let names = self.names();
        let mut rows = Vec::new();
        for relation in names.relations() {
            let (oid, name) = (relation.oid(), relation.name());
            if self.rules_out("oid", oid) || self.rules_out("name", name.name()) {
                continue;
            }
            let (mut key, mut options, mut definition) = (None, None, None);
            let checks = if let ListedRelation::Table(table) = &relation { table.schema.checks().count() } else { 0 };
            match &relation {
                ListedRelation::Table(table) => (key, options) = (key_positions(table), self.options(table)),
                ListedRelation::Key(table) => key = key_positions(table),
                ListedRelation::View(_, view) => {
                    let set = [(view.is_barrier, "security_barrier=true"), (view.is_invoker, "security_invoker=true")];
                    let set = set.into_iter().filter(|(is_set, _)| *is_set).map(|(_, option)| option).join(",");
                    options = (!set.is_empty()).then(|| format!("{{{set}}}"));
                    definition =
                        self.needs("definition").then(|| view_definition(view, &names, self.node.stored_parser()));
                }
                _ => {}
            }
            let (owner, acl) = owner_and_acl(self.access(), &Object::Relation(relation.guarded_by()));
            let acl = acl.filter(|_| matches!(relation, ListedRelation::Table(_) | ListedRelation::View(..)));
            let width = if self.needs("columns") { self.columns_of(&relation, &names).await.len() } else { 0 };
            let security = if let ListedRelation::Table(table) = &relation { Some(&table.row_security) } else { None };
            rows.push(row![
                oid,
                name.name(),
                relation.kind(),
                relation.table().map_or(oid, |table| table_oid(table.id)),
                key,
                options,
                definition,
                owner,
                acl,
                name.schema(),
                namespace_oid(&names.catalog, name.schema()),
                name.is_temporary(),
                width as u64,
                self.may_use(&relation),
                relation.table().and_then(|table| self.estimated_rows(table)),
                checks as u64,
                security.is_some_and(|it| it.is_enabled),
                security.is_some_and(|it| it.is_forced)
            ]);
        }
        Ok(rows)
    }

    /// Whether the role has any privilege on it, which decides whether `information_schema` shows it.
    pub(super) fn may_use(&self, relation: &ListedRelation) -> bool {
        use Privileges as P;
        let acl = self.access().relation(&relation.guarded_by());
        let has = |privilege| self.access().has(self.settings.role, acl, privilege);
        matches!(relation, ListedRelation::System(_))
            || [P::SELECT, P::INSERT, P::UPDATE, P::DELETE, P::TRUNCATE, P::REFERENCES, P::TRIGGER].into_iter().any(has)
    }

    /// The rows of its base files, which are known without asking the delta. There is no estimate before the first fold.
    fn estimated_rows(&self, table: &Table) -> Option<u64> {
        let is_shown = self.needs("estimated_rows") && self.sees_stats_of(table.id);
        let table = self.stored().tables.get(&table.id).filter(|_| is_shown)?;
        let files = self.stored().tablets_of(table).flat_map(|tablet| tablet.files.values());
        files.map(|file| u64::from(file.rows - file.published_dead())).sum1()
    }

    /// The options that differ from their defaults, as the text of an array.
    fn options(&self, table: &Table) -> Option<String> {
        let schema = &table.schema;
        let option = |name: &str, ids: &[ColumnId]| {
            let columns =
                ids.iter().filter_map(|&id| schema.column(id)).map(|column| quote_if_needed(&column.name)).join(", ");
            format!("{name}={columns}")
        };
        let order = (schema.order_by != schema.key).then(|| option("order_by", &schema.order_by));
        let version = schema.version_column.map(|id| option("version_column", &[id]));
        // A dump would otherwise create the table with no key, which a version needs.
        let key = version.is_some().then(|| option("primary_key", &schema.key));
        let ttl = schema.ttl.iter().flat_map(|ttl| [format!("ttl={}", ttl.age), option("ttl_column", &[ttl.column])]);
        let options = order.into_iter().chain(version).chain(key).chain(ttl).collect_vec();
        (self.settings.list_table_options && !options.is_empty()).then(|| array_text(options))
    }

    pub(super) async fn schemas(&self) -> Result<Vec<SystemRow>> {
        let listed = namespaces(&self.scope.catalog).filter(|(_, name)| !self.settings.search_path.hides(name));
        let rows = listed.map(|(oid, name)| {
            let (owner, acl) = owner_and_acl(self.access(), &Object::Namespace(name.to_owned()));
            row![oid, name, owner, acl]
        });
        Ok(rows.collect())
    }

    pub(super) async fn databases(&self) -> Result<Vec<SystemRow>> {
        let (owner, acl) = owner_and_acl(self.access(), &Object::Database);
        Ok(vec![row![crate::DATABASE, owner, acl]])
    }

    /// As in PostgreSQL, a list for one schema has only what it adds, and the others have the owner's privileges too.
    pub(super) async fn default_privileges(&self) -> Result<Vec<SystemRow>> {
        let rows = (FIRST_DEFAULTS_OID..).zip(&self.access().defaults).map(|(oid, ((creator, objects), acl))| {
            let mut grants = acl.grants.clone();
            grants.extend(objects.schema().is_none().then(|| (*creator, objects.all_privileges())));
            let items = grants.iter().map(|(role, held)| acl_item(self.access(), *role, &held.letters(), *creator));
            let schema_oid = objects.schema().map(|schema| namespace_oid(&self.scope.catalog, schema));
            let kind = if *objects == FutureObjects::Schemas { "schema" } else { "relation" };
            row![oid, creator.0, schema_oid, kind, array_text(items)]
        });
        Ok(rows.collect())
    }

    pub(super) async fn comments(&self) -> Result<Vec<SystemRow>> {
        let names = self.names();
        let kind = |is_on_schema| if is_on_schema { "schema" } else { "relation" };
        Ok(names.comments().map(|it| row![it.oid, kind(it.is_on_schema), it.position, it.text]).collect())
    }

    pub(super) async fn columns(&self) -> Result<Vec<SystemRow>> {
        let names = self.names();
        let mut rows = Vec::new();
        for relation in names.relations() {
            let (oid, table) = (relation.oid(), relation.name());
            if self.rules_out("table_oid", oid)
                || self.rules_out("table_name", table.name())
                || self.rules_out("table_schema", table.schema())
                || self.rules_out("table_kind", relation.kind())
            {
                continue;
            }
            let may_use = self.may_use(&relation);
            for (position, column) in (1_i16..).zip(self.columns_of(&relation, &names).await) {
                let default_oid = column.default.as_ref().map(|_| default_oid(oid, position.into()));
                rows.push(row![
                    oid,
                    table.name(),
                    position,
                    column.name,
                    column.type_oid,
                    column.modifier,
                    !column.is_required,
                    column.default,
                    column.key_position,
                    table.schema(),
                    column.identity,
                    relation.kind(),
                    may_use,
                    default_oid
                ]);
            }
        }
        Ok(rows)
    }

    async fn columns_of(&self, relation: &ListedRelation, names: &NameContext) -> Vec<ListedColumn> {
        let plain = |name: &str, ty: PgType| ListedColumn {
            name: name.to_owned(),
            type_oid: ty.oid(),
            modifier: ty.modifier(),
            ..ListedColumn::default()
        };
        let stored = |column: &Column| {
            let listed = plain(&column.name, PgType::of_column(column.ty));
            ListedColumn { modifier: column.second_digits.map_or(listed.modifier, i32::from), ..listed }
        };
        match relation {
            ListedRelation::Table(table) => {
                let listed = |column: &Column| ListedColumn {
                    is_required: !column.nullable,
                    default: default_text(table, column, names),
                    key_position: table.schema.key.iter().position(|&id| id == column.id).map(|at| at as u64 + 1),
                    identity: column.counter().and_then(|pointer| identity(pointer.kind)),
                    ..stored(column)
                };
                table.schema.visible_columns().iter().map(listed).collect()
            }
            ListedRelation::Key(table) => {
                table.schema.key.iter().filter_map(|&id| table.schema.column(id)).map(stored).collect()
            }
            ListedRelation::Sequence(..) => {
                let columns = [("last_value", ColumnType::BigInt), ("log_cnt", ColumnType::BigInt)];
                let columns = columns.into_iter().chain([("is_called", ColumnType::Boolean)]);
                columns.map(|(name, ty)| ListedColumn { is_required: true, ..plain(name, ty.into()) }).collect()
            }
            ListedRelation::View(name, _) => {
                let listed = |it: &ResultColumn| ListedColumn { modifier: it.modifier(), ..plain(&it.name, it.ty) };
                self.view_columns(name).await.iter().map(listed).collect()
            }
            ListedRelation::System(system) => Vec::from_iter(system.columns.iter().map(|column| ListedColumn {
                type_oid: column.type_oid,
                is_required: !column.nullable,
                ..plain(column.name, PgType::TEXT)
            })),
        }
    }

    /// A view that no longer plans has no columns to show.
    async fn view_columns(&self, name: &RelationName) -> Arc<[ResultColumn]> {
        let describe = async {
            let sql = format!("SELECT * FROM {}", quoted_in_full(name));
            // Every role may see the columns of a view, whether or not it may read the view.
            let settings = self.settings.with_role(self.access().relation(name).owner);
            let query = Query { sql: (*sql).into(), parameters: vec![], settings, scope: Some(self.scope.clone()) };
            Some(self.node.describe(query).await.ok()?.columns.into())
        };
        self.node.view_columns().get_or(&self.scope.catalog, name, describe).await.unwrap_or_default()
    }

    /// A sequence's last value is the last that has been reserved, which may be beyond the last that was used.
    pub(super) async fn sequences(&self) -> Result<Vec<SystemRow>> {
        let names = self.names();
        let rows = names.relations().filter_map(|relation| {
            let ListedRelation::Sequence(table, index, _) = &relation else { return None };
            let (name, column) = (relation.name(), &table.schema.columns[*index]);
            let (kind, counter) = (column.counter()?.kind, names.catalog.counter_of(column)?);
            let ty = if kind == SequenceKind::Serial { counter.ty } else { column.ty };
            let (min, max) = counter.limits_for(ty);
            let is_called = counter.next != counter.start.into();
            let last = counter.next - i128::from(is_called) * i128::from(counter.increment);
            let is_early = if counter.increment > 0 { last < min.into() } else { last > max.into() };
            let last = last.min(max.into()).max(min.into()) as i64;
            let may_read = self.sees_stats_of(table.id);
            Some(row![
                relation.oid(),
                name.schema(),
                name.name(),
                table_oid(table.id),
                *index as u64 + 1,
                PgType::from(ty).oid(),
                identity(kind),
                counter.start,
                counter.increment,
                min,
                max,
                may_read.then_some(last),
                may_read.then_some(is_called && !is_early)
            ])
        });
        Ok(rows.collect())
    }

    /// The rows of `pg_depend`. A view's rule has the OID of its view, and a primary key that of its index.
    pub(super) async fn dependencies(&self) -> Result<Vec<SystemRow>> {
        let [class, namespace, constraint, default, rule, extension] =
            ["pg_class", "pg_namespace", "pg_constraint", "pg_attrdef", "pg_rewrite", "pg_extension"].map(class_oid);
        let names = self.names();
        let mut rows = Vec::new();
        let mut add = |(class, oid): (i64, i64), (on_class, on_oid): (i64, i64), on_position: usize, kind: &str| {
            rows.push(row![class, oid, on_class, on_oid, on_position as u64, kind]);
        };
        let schema_oid = |name: &str| namespace_oid(&names.catalog, name).unwrap_or_default();
        add((namespace, schema_oid("silt")), (extension, EXTENSION_OID), 0, "e");
        for relation in names.relations() {
            let oid = relation.oid();
            if !matches!(relation, ListedRelation::Key(_) | ListedRelation::System(_)) {
                add((class, oid), (namespace, schema_oid(relation.name().schema())), 0, "n");
            }
            match &relation {
                ListedRelation::Table(table) => {
                    for (index, column) in table.schema.visible_columns().iter().enumerate() {
                        if default_text(table, column, &names).is_none() {
                            continue;
                        }
                        let its_default = (default, default_oid(oid, index as i64 + 1));
                        add(its_default, (class, oid), index + 1, "a");
                        if let Some((owner, numbered)) = names.catalog.shown_owner(table, column)
                            && let Some(index) = owner.schema.index_of(numbered.id)
                        {
                            add(its_default, (class, sequence_oid(owner, index)), 0, "n");
                        }
                    }
                }
                ListedRelation::Key(table) => {
                    add((class, oid), (constraint, oid), 0, "i");
                    for index in table.schema.key.iter().filter_map(|&id| table.schema.index_of(id)) {
                        add((constraint, oid), (class, table_oid(table.id)), index + 1, "a");
                    }
                }
                ListedRelation::Sequence(table, index, _) => {
                    let is_identity = table.schema.columns[*index].counter().and_then(|it| identity(it.kind)).is_some();
                    add((class, oid), (class, table_oid(table.id)), index + 1, if is_identity { "i" } else { "a" });
                }
                ListedRelation::View(_, view) => {
                    add((rule, oid), (class, oid), 0, "i");
                    for used in view.depends_on.iter().filter_map(|name| ListedRelation::named(&names.catalog, name)) {
                        add((rule, oid), (class, used.oid()), 0, "n");
                    }
                }
                ListedRelation::System(system) if system.schema == "silt" => {
                    add((class, oid), (extension, EXTENSION_OID), 0, "e");
                }
                ListedRelation::System(_) => {}
            }
        }
        Ok(rows)
    }
}

fn identity(kind: SequenceKind) -> Option<&'static str> {
    match kind {
        SequenceKind::Always => Some("ALWAYS"),
        SequenceKind::ByDefault => Some("BY DEFAULT"),
        SequenceKind::Serial => None,
    }
}

pub(super) fn array_text(items: impl IntoIterator<Item = String>) -> String {
    let quoted = |item: String| format!("\"{}\"", item.replace('\\', "\\\\").replace('"', "\\\""));
    format!("{{{}}}", items.into_iter().map(quoted).join(","))
}

/// The numbers of the primary key's columns, as the text of an array.
fn key_positions(table: &Table) -> Option<String> {
    let positions = table.schema.key.iter().filter_map(|&id| Some((table.schema.index_of(id)? + 1).to_string()));
    (!table.schema.has_hidden_key()).then(|| array_text(positions))
}

/// One grant as PostgreSQL writes it, such as `bob=r/ann`. `PUBLIC` has the empty name.
pub(super) fn acl_item(access: &Access, grantee: RoleId, letters: &str, grantor: RoleId) -> String {
    let [grantee, grantor] =
        [grantee, grantor].map(|role| access.name_of(role).map(quote_if_needed).unwrap_or_default());
    format!("{grantee}={letters}/{grantor}")
}

/// An object's owner, and its grants as the text of an array like `{ann=arwdDxt/ann,bob=r/ann}`, unless it has none.
fn owner_and_acl(access: &Access, object: &Object) -> (u32, Option<String>) {
    let acl = access.acl(object);
    let item = |(role, held): (RoleId, Privileges)| acl_item(access, role, &held.letters(), acl.owner);
    let owned = (acl.owner, object.all_privileges());
    let granted = acl.grants.iter().map(|(role, held)| (*role, *held)).filter(|(role, _)| *role != acl.owner);
    (acl.owner.0, (!acl.grants.is_empty()).then(|| array_text([owned].into_iter().chain(granted).map(item))))
}

fn default_text(table: &Table, column: &Column, names: &NameContext) -> Option<String> {
    let literal = |text: &str| format!("'{}'", text.replace('\'', "''"));
    match &column.default {
        ColumnDefault::Expression(sql) => Some(sql.clone()),
        ColumnDefault::Counter(pointer) if pointer.kind == SequenceKind::Serial => {
            let (owner, numbered) = names.catalog.shown_owner(table, column)?;
            let name = names.shortest_name(&names.catalog.listed_sequence_name(owner, numbered));
            Some(format!("nextval({}::regclass)", literal(&name)))
        }
        ColumnDefault::Counter(_) | ColumnDefault::OldSequence(_) => None,
        ColumnDefault::Constant(silt_core::Value::Null) => None,
        // A restored column must be able to give it its own scale again.
        ColumnDefault::Constant(silt_core::Value::Decimal(_))
            if let Some(digits) = column.written_default.as_ref().filter(|sql| sql.parse::<f64>().is_ok()) =>
        {
            Some(digits.clone())
        }
        ColumnDefault::Constant(value) => {
            let value = Vector::constant(column.ty.class(), value.as_datum(), 1).to_arrow(column.ty).ok()?;
            let text = cast(&value, &arrow_type(ColumnType::Text), &TimeZone::utc()).ok()?;
            let text = ScalarValue::try_from_array(&text, 0).ok()?;
            let text = text.try_as_str()??;
            let is_number = (value.data_type().is_numeric() || column.ty == ColumnType::AnyNumeric)
                && text.ends_with(|last: char| last.is_ascii_digit())
                && text != "-0";
            Some(if is_number || column.ty == ColumnType::Boolean { text.to_owned() } else { literal(text) })
        }
    }
}
