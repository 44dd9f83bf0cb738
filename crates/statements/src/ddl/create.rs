//! The ways to make a table: from a list of columns, `LIKE` another table, or from the result of a query.
//!
//! The last two are first spelled out as a list of columns, so [`table`](super::table) defines every table. The rows of a
//! query join the transaction's write set like those of an `INSERT`, so the table appears whole or not at all.

use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{self, ColumnDef, DataType, SetExpr, Statement};
use futures::TryStreamExt;
use itertools::Itertools;
use silt_core::access::{Privileges, RoleId};
use silt_core::catalog::{Catalog, OnCommit};
use silt_core::names::quote_if_needed;
use silt_core::{ColumnDefault, ColumnType, RelationName, Result, SequenceKind};
use silt_log::{Ddl, NamingDdl, Premise};
use silt_query::{LIKE_CLAUSE, ResultColumn, TYPE_FROM_QUERY, has_no_data};
use silt_txn::checks::condition;
use silt_txn::table_writer::{TableWriter, WriteMode};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax::{self, refuse, syntax_error};
use silt_txn::workspace::Workspace;

use super::check::add_checks;
use super::constraints::DeclaredCheck;
use super::{Defined, already_exists, apply, constraints, sequence_names, table, temporary};

pub(super) async fn create_table(
    workspace: &mut Workspace,
    create: &ast::CreateTable,
    bindings: &Bindings,
) -> Result<Defined> {
    let verb = if create.query.is_some() { "CREATE TABLE AS" } else { "CREATE TABLE" };
    let name = temporary::place(workspace, &create.name, create.temporary, bindings).await?;
    let catalog = workspace.catalog().await?;
    catalog.access.check_schema(workspace.role(), name.schema(), Privileges::CREATE)?;
    if create.if_not_exists
        && (catalog.names.contains_key(&name) || sequence_names::rely_on_taken(workspace, &catalog, &name))
    {
        workspace.rely_on([Premise::name(&catalog, &name)]);
        return Ok(Defined::noting(verb, Some(already_exists(&name))));
    }
    sequence_names::check_free(&catalog, &name)?;
    let mut plain = ast::CreateTable { temporary: false, global: None, on_commit: None, query: None, ..create.clone() };
    // The query is planned first, because a name in it must not come to mean the new table.
    let mut rows = None;
    let mut originals = Vec::new();
    match &create.query {
        Some(query) => {
            refuse(!create.constraints.is_empty(), "a constraint in CREATE TABLE … AS")?;
            let result = rows.insert(workspace.query((**query).clone(), &bindings.storing()).await?);
            plain.columns = columns_of_result(&create.columns, result.columns())?;
        }
        None => originals = spell_out_likes(workspace, &mut plain, bindings).await?,
    }
    let (mut ddl, mut checks) = table::create_table(workspace, name.clone(), &plain, bindings).await?;
    originals.iter().for_each(|original| original.copy_details(&catalog, workspace.role(), &mut ddl));
    let notice = constraints::notice(&ddl);
    if let Ddl::CreateTable { schema, .. } = &ddl {
        // A restart that does not know of the new table would give the keys of the rows that are copied into it again.
        let own = workspace.catalog().await?;
        workspace.rely_on(schema.columns.iter().filter_map(|it| Some(Premise::counter(&own, it.counter()?.id))));
    }
    apply(workspace, ddl, &[], bindings).await?;
    sequence_names::tell_apart(workspace, &name).await?;
    for original in &originals {
        checks.extend(original.checks(&catalog)?);
        original.copy_comments(workspace, &name).await?;
    }
    add_checks(workspace, &name, checks, true, bindings).await?;
    if let Some(action) = create.on_commit {
        let action = match action {
            ast::OnCommit::PreserveRows => OnCommit::PreserveRows,
            ast::OnCommit::DeleteRows => OnCommit::DeleteRows,
            ast::OnCommit::Drop => OnCommit::Drop,
        };
        workspace.push_ddl(Ddl::Naming(NamingDdl::SetOnCommit { name: name.clone(), action })).await?;
    }
    let rows = rows.filter(|_| !create.query.as_deref().is_some_and(has_no_data));
    let Some(mut rows) = rows else { return Ok(Defined::noting(verb, notice)) };
    let names = plain.columns.iter().map(|column| syntax::name(&column.name)).collect_vec();
    let names = names.iter().map(String::as_str).collect_vec();
    let mut writer = TableWriter::within(workspace, bindings.clone(), &name, WriteMode::Upsert, &names).await?;
    while let Some(batch) = rows.try_next().await? {
        writer.write_batch(&batch).await?;
    }
    Ok(Defined { verb: "SELECT", rows: Some(writer.finish().await?), notice: None })
}

/// Returns the `CREATE TABLE … AS` that a `SELECT … INTO` stands for, or `None` if the query has no `INTO`.
pub(super) fn of_select_into(query: &ast::Query) -> Option<ast::CreateTable> {
    let mut query = Box::new(query.clone());
    let mut first = &mut *query.body;
    let into = loop {
        match first {
            SetExpr::SetOperation { left, .. } => first = left,
            SetExpr::Select(select) => break select.into.take()?,
            _ => return None,
        }
    };
    Some(CreateTableBuilder::new(into.name).temporary(into.temporary).query(Some(query)).build())
}

/// `given` has new names for the first few columns.
fn columns_of_result(given: &[ColumnDef], result: &[ResultColumn]) -> Result<Vec<ColumnDef>> {
    let is_bare = |column: &ColumnDef| matches!(&column.data_type, DataType::Custom(ty, _) if syntax::parts(ty) == [TYPE_FROM_QUERY]);
    if given.len() > result.len() || !given.iter().all(is_bare) {
        return Err(syntax_error("CREATE TABLE … AS takes at most one name for each column, and no types"));
    }
    let define = |(index, column): (usize, &ResultColumn)| {
        let name = given.get(index).map_or_else(|| column.name.clone(), |given| syntax::name(&given.name));
        column_definition(&name, column.stored_type(), true)
    };
    result.iter().enumerate().map(define).collect()
}

fn column_definition(name: &str, ty: ColumnType, is_nullable: bool) -> Result<ColumnDef> {
    let column = table_items(&format!("c {ty}{}", if is_nullable { "" } else { " NOT NULL" }))?.columns.remove(0);
    Ok(ColumnDef { name: syntax::quoted(name), ..column })
}

/// Parses what this module has put together to go between the parentheses of a `CREATE TABLE`.
#[expect(clippy::disallowed_methods, reason = "the text has only types, and names that Silt has quoted")]
fn table_items(sql: &str) -> Result<ast::CreateTable> {
    match silt_query::parse(&format!("CREATE TABLE t ({sql})"))? {
        Statement::CreateTable(create) => Ok(create),
        _ => unreachable!("the text begins with CREATE TABLE"),
    }
}

/// The table or view of a `LIKE` clause, and what is copied from it besides the names, types and `NOT NULL` of its columns.
struct Original {
    name: RelationName,
    /// The options that are in force, in lower case.
    included: Vec<&'static str>,
}

impl Original {
    const OPTIONS: [&'static str; 9] = [
        "comments",
        "compression",
        "constraints",
        "defaults",
        "generated",
        "identity",
        "indexes",
        "statistics",
        "storage",
    ];

    /// `options` alternates between `INCLUDING` or `EXCLUDING` and the name of an option. The last mention of each counts.
    fn new(name: RelationName, options: &[String]) -> Result<Self> {
        let mut included = Vec::new();
        for pair in options.chunks(2) {
            let unknown = || syntax_error(format!("{} is not an option of LIKE", pair.join(" ")));
            let [choice, option] = pair else { return Err(unknown()) };
            let is_meant = |known: &&str| option.eq_ignore_ascii_case(known) || option.eq_ignore_ascii_case("all");
            Self::OPTIONS.into_iter().find(is_meant).ok_or_else(unknown)?;
            match &*choice.to_ascii_lowercase() {
                "including" => included.extend(Self::OPTIONS.into_iter().filter(is_meant)),
                "excluding" => included.retain(|known| !is_meant(known)),
                _ => return Err(unknown()),
            }
        }
        Ok(Self { name, included })
    }

    fn includes(&self, option: &str) -> bool {
        self.included.contains(&option)
    }

    /// Copies what has no spelling in a list of columns. The sort key and the version column go with the primary key,
    /// unless the statement has options of its own for them.
    fn copy_details(&self, catalog: &Catalog, role: RoleId, ddl: &mut Ddl) {
        let (Some(table), Ddl::CreateTable { schema, .. }) = (catalog.table_named(&self.name), ddl) else { return };
        let original = &table.schema;
        for column in &mut schema.columns {
            let Some(old) = original.visible_columns().iter().find(|old| old.name == column.name) else { continue };
            column.second_digits = old.second_digits;
            let is_identity = old.counter().is_some_and(|pointer| pointer.kind != SequenceKind::Serial);
            if self.includes(if is_identity { "identity" } else { "defaults" }) {
                // PostgreSQL gives the copy of an identity column a new sequence. But there a repeated key is an error, and here it
                // replaces a row.
                let shared = old.counter().map(|&pointer| catalog.pointer_for_copy(role, table, pointer));
                column.default = shared.map_or_else(|| old.default.clone(), ColumnDefault::Counter);
                column.written_default.clone_from(&old.written_default);
            }
        }
        if self.includes("indexes") {
            let counterpart = |&id| Some(schema.column_named(&original.column(id)?.name)?.id);
            let order_by = original.order_by.iter().filter_map(counterpart).collect_vec();
            let version_column = original.version_column.as_ref().and_then(counterpart);
            schema.version_column = schema.version_column.or(version_column);
            if schema.order_by == schema.key && !order_by.is_empty() {
                schema.order_by = order_by;
            }
        }
    }

    fn checks(&self, catalog: &Catalog) -> Result<Vec<DeclaredCheck>> {
        let Some(table) = catalog.table_named(&self.name).filter(|_| self.includes("constraints")) else {
            return Ok(Vec::new());
        };
        let copy = |(name, check): (&str, _)| {
            Ok(DeclaredCheck {
                name: Some(name.to_owned()),
                condition: condition(check, &table.schema)?,
                is_validated: true,
            })
        };
        table.schema.checks().map(copy).collect()
    }

    async fn copy_comments(&self, workspace: &mut Workspace, to: &RelationName) -> Result<()> {
        let catalog = workspace.catalog().await?;
        let annotations = catalog.annotations.get(&self.name).filter(|_| self.includes("comments"));
        let Some((annotations, original)) = annotations.zip(catalog.table_named(&self.name)) else { return Ok(()) };
        let copy = syntax::table(&catalog, to)?;
        for (&id, comment) in &annotations.column_comments {
            if let Some(column) = original.schema.column(id).and_then(|old| copy.schema.column_named(&old.name)) {
                let comment =
                    NamingDdl::Comment { name: to.clone(), column: Some(column.id), comment: Some(comment.clone()) };
                workspace.push_ddl(Ddl::Naming(comment)).await?;
            }
        }
        Ok(())
    }
}

/// Replaces each `LIKE` clause with the columns, and perhaps the primary key, that it stands for.
async fn spell_out_likes(
    workspace: &mut Workspace,
    create: &mut ast::CreateTable,
    bindings: &Bindings,
) -> Result<Vec<Original>> {
    let catalog = workspace.catalog().await?;
    let mut originals = Vec::new();
    for item in std::mem::take(&mut create.columns) {
        let original = match &item.data_type {
            DataType::Custom(name, options) if item.name.value == LIKE_CLAUSE && item.options.is_empty() => {
                Original::new(bindings.relation(&catalog, name)?, options)?
            }
            _ if item.name.value == LIKE_CLAUSE => return Err(syntax_error("LIKE takes a table and its options")),
            DataType::Custom(ty, _) if syntax::parts(ty) == [TYPE_FROM_QUERY] => {
                return Err(syntax_error(format!("column {} needs a type", item.name)));
            }
            _ => {
                create.columns.push(item);
                continue;
            }
        };
        catalog.access.check_named(workspace.role(), &original.name, Privileges::SELECT)?;
        // A copy would share the counter, whose last value tells how many rows the policies hide.
        let numbered =
            catalog.table_named(&original.name).filter(|it| it.schema.columns.iter().any(|it| it.counter().is_some()));
        numbered.map_or(Ok(()), |table| catalog.check_unbound(workspace.role(), table))?;
        workspace.rely_on([Premise::definition(&catalog, &original.name)]);
        match catalog.table_named(&original.name).map(|table| &table.schema) {
            Some(schema) => {
                for column in schema.visible_columns() {
                    create.columns.push(column_definition(&column.name, column.ty, column.nullable)?);
                }
                if original.includes("indexes") && !schema.has_hidden_key() {
                    let key = schema.key.iter().filter_map(|&id| schema.column(id));
                    let key = key.map(|column| quote_if_needed(&column.name)).join(", ");
                    create.constraints.extend(table_items(&format!("PRIMARY KEY ({key})"))?.constraints);
                }
            }
            None => {
                let result = super::view::columns_of(workspace, &original.name, bindings).await?;
                create.columns.extend(columns_of_result(&[], &result)?);
            }
        }
        originals.push(original);
    }
    Ok(originals)
}
