//! The statements about schemas, names and comments, and `LOCK`, `DROP INDEX` and `REFRESH`.
//!
//! The general SQL parser lacks several of them, and none has an expression, so they are read from their tokens.

use datafusion::sql::sqlparser::ast::ObjectType;
use silt_core::access::{Object, Privileges, denied};
use silt_core::catalog::Catalog;
use silt_core::catalog::View;
use silt_core::error::SqlState;
use silt_core::names::{WrittenName, is_temporary_schema, no_such_relation};
use silt_core::{ColumnId, Error, RelationName, Result};
use silt_log::ddl::wrong_kind;
use silt_log::{AccessDdl, Ddl, NamingDdl, Premise};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

use super::sequence::{self, SequenceChange};
use super::tokens::Tokens;
use super::view::ViewOption;
use super::{Defined, does_not_exist, view};

/// What a statement asks for, before any of its names is looked up.
#[derive(Debug)]
pub(super) enum NamingRequest {
    /// Without a name, the schema is named after its owner.
    CreateSchema {
        name: Option<String>,
        owner: Option<RoleName>,
        if_not_exists: bool,
    },
    DropSchemas {
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
    RenameSchema {
        name: String,
        to: String,
    },
    SetSchemaOwner {
        name: String,
        owner: RoleName,
    },
    /// `ALTER TABLE` or `ALTER [MATERIALIZED] VIEW`, with `RENAME TO`, `SET SCHEMA`, `OWNER TO` or a view's option.
    AlterRelation {
        kind: ObjectType,
        if_exists: bool,
        name: WrittenName,
        change: RelationChange,
    },
    Comment {
        subject: Subject,
        comment: Option<String>,
    },
    Lock(Vec<WrittenName>),
    Refresh(WrittenName),
    DropIndexes(Vec<WrittenName>),
}

#[derive(Debug)]
pub(super) enum RelationChange {
    Name(String),
    Schema(String),
    Owner(RoleName),
    Options(Vec<ViewOption>),
}

#[derive(Debug)]
pub(super) enum Subject {
    Schema(String),
    Table(WrittenName),
    View(WrittenName, ObjectType),
    Column(WrittenName, String),
}

/// `None` is `CURRENT_USER`.
type RoleName = Option<String>;

/// Returns `None`, having read nothing, if the statement is not one of these.
pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<NamingRequest>> {
    let request = if tokens.eat("create schema") {
        let if_not_exists = tokens.eat("if not exists");
        let mut has_owner = tokens.eat("authorization");
        let name = (!has_owner).then(|| tokens.name()).transpose()?;
        has_owner = has_owner || tokens.eat("authorization");
        let owner = has_owner.then(|| tokens.role()).transpose()?;
        syntax::refuse(tokens.eat_any(&["create", "grant"]), "a statement inside CREATE SCHEMA")?;
        NamingRequest::CreateSchema { name, owner, if_not_exists }
    } else if tokens.eat("drop schema") {
        let if_exists = tokens.eat("if exists");
        let names = tokens.list(Tokens::name)?;
        NamingRequest::DropSchemas { names, if_exists, cascade: !tokens.eat("restrict") && tokens.eat("cascade") }
    } else if tokens.eat("alter schema") {
        let name = tokens.name()?;
        if tokens.eat("owner to") {
            NamingRequest::SetSchemaOwner { name, owner: tokens.role()? }
        } else {
            tokens.expect("rename to")?;
            NamingRequest::RenameSchema { name, to: tokens.name()? }
        }
    } else if tokens.eat("alter table") {
        parse_alteration(tokens, ObjectType::Table)?
    } else if tokens.eat("alter view") {
        parse_alteration(tokens, ObjectType::View)?
    } else if tokens.eat("alter materialized view") {
        parse_alteration(tokens, ObjectType::MaterializedView)?
    } else if tokens.eat("refresh materialized view") {
        tokens.eat("concurrently");
        let name = tokens.relation()?;
        syntax::refuse(tokens.eat("with no data"), "WITH NO DATA, for a view that is always exact,")?;
        tokens.eat("with data");
        NamingRequest::Refresh(name)
    } else if tokens.eat("comment on") {
        let subject = parse_subject(tokens)?;
        tokens.expect("is")?;
        let comment = if tokens.eat("null") { None } else { Some(tokens.string()?) };
        NamingRequest::Comment { subject, comment: comment.filter(|text| !text.is_empty()) }
    } else if tokens.eat_any(&["lock table", "lock"]) {
        let names = tokens.list(|tokens| {
            tokens.eat("only");
            tokens.relation()
        })?;
        // The session runs the weak modes itself, since they keep no writer out.
        let weak = ["access share", "row share", "row exclusive", "share update exclusive"];
        let strong = ["share", "share row exclusive", "exclusive", "access exclusive"];
        _ = weak.iter().chain(&strong).any(|mode| tokens.eat(&format!("in {mode} mode")));
        tokens.eat("nowait");
        NamingRequest::Lock(names)
    } else if tokens.eat("drop index") {
        tokens.eat("concurrently");
        tokens.eat("if exists");
        let names = tokens.list(Tokens::relation)?;
        tokens.eat_any(&["cascade", "restrict"]);
        NamingRequest::DropIndexes(names)
    } else {
        return Ok(None);
    };
    if tokens.is_at_end() { Ok(Some(request)) } else { Err(tokens.expected("the end of the statement")) }
}

fn parse_alteration(tokens: &mut Tokens, kind: ObjectType) -> Result<NamingRequest> {
    let is_view = kind != ObjectType::Table;
    let if_exists = tokens.eat("if exists");
    tokens.eat("only");
    let name = tokens.relation()?;
    let change = if tokens.eat("rename to") {
        RelationChange::Name(tokens.name()?)
    } else if tokens.eat("set schema") {
        RelationChange::Schema(tokens.name()?)
    } else if tokens.eat("owner to") {
        RelationChange::Owner(tokens.role()?)
    } else if is_view && tokens.eat("reset (") {
        let options = tokens.list(|tokens| ViewOption::of(&tokens.name()?, "false"))?;
        tokens.expect(")")?;
        RelationChange::Options(options)
    } else if is_view && tokens.eat("set (") {
        let options = tokens.list(|tokens| {
            let option = tokens.name()?;
            let value =
                if tokens.eat("=") { tokens.take("a value", |it| Some(it.to_string()))? } else { true.to_string() };
            ViewOption::of(&option, value.trim_matches('\''))
        })?;
        tokens.expect(")")?;
        RelationChange::Options(options)
    } else {
        return Err(syntax::unsupported("altering anything of a view but its name, schema, owner or options"));
    };
    Ok(NamingRequest::AlterRelation { kind, if_exists, name, change })
}

fn parse_subject(tokens: &mut Tokens) -> Result<Subject> {
    Ok(if tokens.eat("schema") {
        Subject::Schema(tokens.name()?)
    } else if tokens.eat("table") {
        Subject::Table(tokens.relation()?)
    } else if tokens.eat("view") {
        Subject::View(tokens.relation()?, ObjectType::View)
    } else if tokens.eat("materialized view") {
        Subject::View(tokens.relation()?, ObjectType::MaterializedView)
    } else if tokens.eat("column") {
        let (relation, column) = tokens.column()?;
        Subject::Column(relation, column)
    } else {
        return Err(syntax::unsupported("a comment on anything but a schema, a table, a view or a column"));
    })
}

pub(super) async fn perform(workspace: &mut Workspace, request: NamingRequest, bindings: &Bindings) -> Result<Defined> {
    let catalog = workspace.fresh_catalog().await?;
    let actor = workspace.role();
    let role_name =
        |name: RoleName| name.map_or_else(|| Ok(catalog.access.acting(actor)?.name.clone()), Ok::<_, Error>);
    let mut notice = None;
    let verb = match request {
        NamingRequest::CreateSchema { name, owner, if_not_exists } => {
            let owner = role_name(owner.flatten())?;
            let name = name.unwrap_or_else(|| owner.clone());
            let skipped = format!("schema \"{name}\" already exists, skipping");
            let is_given = catalog.access.id_of(&owner)? != actor;
            let create = NamingDdl::CreateSchema { name: name.clone(), owner: actor, if_not_exists };
            if !workspace.push_ddl(Ddl::Naming(create)).await? {
                notice = Some(skipped);
            } else if is_given {
                // The owner goes by its name, because the id of a role that this transaction creates is only a prediction.
                workspace.push_ddl(Ddl::Access(AccessDdl::set_schema_owner(name, owner))).await?;
            }
            "CREATE SCHEMA"
        }
        NamingRequest::DropSchemas { names, if_exists, cascade } => {
            for name in names {
                let skipped = format!("schema \"{name}\" does not exist, skipping");
                let drop = NamingDdl::DropSchema { name: permanent(name)?, if_exists, cascade };
                if !workspace.push_ddl(Ddl::Naming(drop)).await? {
                    notice = Some(skipped);
                }
            }
            "DROP SCHEMA"
        }
        NamingRequest::RenameSchema { name, to } => {
            workspace.push_ddl(Ddl::Naming(NamingDdl::RenameSchema { name: permanent(name)?, to })).await?;
            "ALTER SCHEMA"
        }
        NamingRequest::SetSchemaOwner { name, owner } => {
            workspace.push_ddl(Ddl::Access(AccessDdl::set_schema_owner(name, role_name(owner)?))).await?;
            "ALTER SCHEMA"
        }
        NamingRequest::AlterRelation { kind, if_exists, name: written, change } => {
            let (verb, is_view) = match kind {
                ObjectType::Table => ("ALTER TABLE", false),
                ObjectType::View => ("ALTER VIEW", true),
                _ => ("ALTER MATERIALIZED VIEW", true),
            };
            let name = match bindings.find(&catalog, &written)? {
                Some(name) if is_view => view::check_kind(&catalog, &name, kind).map(|()| name)?,
                Some(name) => name,
                // This is how `pg_dump` gives a sequence its owner.
                None if let (false, RelationChange::Owner(owner)) = (is_view, &change)
                    && let Some(found) = sequence::find(&catalog, &written, bindings)? =>
                {
                    sequence::alter(workspace, found, SequenceChange::Owner(owner.clone()), bindings).await?;
                    return Ok(Defined::noting(verb, None));
                }
                None if if_exists => {
                    workspace.rely_on_absence(&catalog, &written)?;
                    return Ok(Defined::noting(verb, Some(does_not_exist(&written))));
                }
                None => return Err(no_such_relation(written)),
            };
            let rename = |to| Ddl::Naming(NamingDdl::Rename { name: name.clone(), to });
            let ddl = match change {
                RelationChange::Name(to) => rename(RelationName::new(name.schema(), to)),
                RelationChange::Schema(schema) if schema == name.schema() => {
                    catalog.access.check_owner(actor, &Object::Relation(name))?;
                    return Ok(Defined::noting(verb, None));
                }
                RelationChange::Schema(schema) => {
                    let moved = WrittenName { schema: Some(schema), name: name.name().to_owned() };
                    rename(bindings.settings.search_path.place(&catalog, actor, &moved)?)
                }
                RelationChange::Options(options) => {
                    let old = catalog.view_named(&name).ok_or_else(|| wrong_kind(&name, "view"))?;
                    Ddl::CreateView { view: view::with_options(View::clone(old), &options)?, name, or_replace: true }
                }
                RelationChange::Owner(owner) => Ddl::Access(AccessDdl::set_owner(name.clone(), role_name(owner)?)),
            };
            let new_name = if let Ddl::Naming(NamingDdl::Rename { to, .. }) = &ddl { Some(to.clone()) } else { None };
            new_name.iter().try_for_each(|name| super::sequence_names::check_free(&catalog, name))?;
            workspace.push_ddl(ddl).await?;
            if let Some(name) = new_name {
                super::sequence_names::tell_apart(workspace, &name).await?;
            }
            verb
        }
        NamingRequest::Comment { subject, comment } => {
            let ddl = comment_on(workspace, &catalog, subject, comment, bindings).await?;
            workspace.push_ddl(Ddl::Naming(ddl)).await?;
            "COMMENT"
        }
        // A materialized view is always exact, so there is nothing to do.
        NamingRequest::Refresh(written) => {
            let name = bindings.existing(&catalog, &written)?;
            view::check_kind(&catalog, &name, ObjectType::MaterializedView)?;
            catalog.access.check_owner(actor, &Object::Relation(name))?;
            "REFRESH MATERIALIZED VIEW"
        }
        NamingRequest::Lock(names) => {
            for written in names {
                lock(workspace, &catalog, &bindings.existing(&catalog, &written)?).await?;
            }
            notice = Some(
                "nobody is kept waiting: if others write the table first, this transaction's commit fails with 40001"
                    .into(),
            );
            "LOCK TABLE"
        }
        NamingRequest::DropIndexes(names) => {
            for index in names {
                check_is_no_key(&catalog, &index, bindings)?;
                match super::index::drop_index(&catalog, &index, bindings)? {
                    Some(ddl) => _ = workspace.push_ddl(ddl).await?,
                    None => {
                        notice = Some("there is nothing to drop: Silt keeps no index but that of a primary key".into())
                    }
                }
            }
            "DROP INDEX"
        }
    };
    Ok(Defined::noting(verb, notice))
}

fn permanent(schema: String) -> Result<String> {
    if is_temporary_schema(&schema) { Err(denied("a temporary schema cannot be changed")) } else { Ok(schema) }
}

async fn comment_on(
    workspace: &mut Workspace,
    catalog: &Catalog,
    subject: Subject,
    comment: Option<String>,
    bindings: &Bindings,
) -> Result<NamingDdl> {
    let (name, column) = match &subject {
        Subject::Schema(name) => return Ok(NamingDdl::CommentOnSchema { name: permanent(name.clone())?, comment }),
        Subject::Table(written) => {
            let name = bindings.existing(catalog, written)?;
            catalog.table_named(&name).ok_or_else(|| wrong_kind(&name, "table"))?;
            (name, None)
        }
        Subject::View(written, kind) => {
            let name = bindings.existing(catalog, written)?;
            view::check_kind(catalog, &name, *kind)?;
            (name, None)
        }
        Subject::Column(written, column) => {
            let name = bindings.existing(catalog, written)?;
            let id = match catalog.table_named(&name) {
                Some(table) => table.schema.columns[syntax::column(table, column)?].id,
                None => {
                    let columns = view::columns_of(workspace, &name, bindings).await?;
                    let index = columns.iter().position(|known| known.name == *column);
                    ColumnId(index.ok_or_else(|| syntax::no_such_column(&name, column))? as u32 + 1)
                }
            };
            (name, Some(id))
        }
    };
    Ok(NamingDdl::Comment { name, column, comment })
}

/// Puts the whole table in the read set. A transaction that commits has then had the table to itself since this statement,
/// which is what the lock promises.
async fn lock(workspace: &mut Workspace, catalog: &Catalog, name: &RelationName) -> Result<()> {
    let table = catalog.table_named(name).ok_or_else(|| syntax::unsupported("locking a view"))?;
    let has = |privilege| catalog.access.check_named(workspace.role(), name, privilege);
    has(Privileges::TRUNCATE).or_else(|_| has(Privileges::DELETE)).or_else(|_| has(Privileges::UPDATE))?;
    workspace.rely_on([Premise::definition(catalog, name)]);
    // Its client may copy the rows in a way that nothing here sees.
    let snapshot = workspace.snapshot().await?;
    workspace.note_read(table, &snapshot)?;
    workspace.read_whole_table(table.id).await
}

/// The catalog views list a table's primary key as the index `table_pkey`.
fn check_is_no_key(catalog: &Catalog, index: &WrittenName, bindings: &Bindings) -> Result<()> {
    let Some(name) = index.name.strip_suffix("_pkey") else { return Ok(()) };
    let table = bindings.find(catalog, &WrittenName { schema: index.schema.clone(), name: name.to_owned() })?;
    if table.and_then(|name| catalog.table_named(name)).is_some_and(|table| !table.schema.has_hidden_key()) {
        let message = format!("cannot drop index {index} because the primary key of {name} needs it");
        return Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_naming_statement() {
        let examples = [
            "CREATE SCHEMA IF NOT EXISTS \"a\" AUTHORIZATION current_user",
            "DROP SCHEMA IF EXISTS a, b CASCADE;",
            "ALTER VIEW IF EXISTS silt.a.v SET SCHEMA b",
            "COMMENT ON COLUMN a.t.c IS $x$it's$x$",
            "LOCK TABLE ONLY t, u IN SHARE MODE NOWAIT",
        ];
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
            drop(Tokens::of(&String::from_utf8_lossy(input)).and_then(|mut tokens| parse(&mut tokens)));
        });
    }
}
