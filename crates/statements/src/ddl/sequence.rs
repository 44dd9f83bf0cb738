//! `CREATE`, `ALTER` and `DROP SEQUENCE`, as far as they serve to declare and to restart a `SERIAL` column.
//!
//! `pg_dump` declares such a column in steps:
//!
//! ```sql
//! CREATE SEQUENCE t_id_seq AS integer START WITH 1;            -- it waits in its schema, and gives no values
//! ALTER SEQUENCE t_id_seq OWNED BY t.id;                       -- the column takes its name
//! ALTER TABLE t ALTER id SET DEFAULT nextval('t_id_seq');      -- it becomes the column's counter
//! ```
//!
//! A column can take only a sequence that is named after it, or that it owns.

use datafusion::sql::sqlparser::ast::{self, Expr, SequenceOptions};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use silt_core::access::Object;
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::names::{WrittenName, split_names};
use silt_core::{
    Column, ColumnDefault, ColumnType, CounterId, CounterPointer, Error, RelationName, Result, Sequence, SequenceKind,
};
use silt_log::{CounterDdl, Ddl, Premise, SequenceDdl};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax::{self, refuse};
use silt_txn::workspace::Workspace;

use super::counters::SettableCounter;
use super::tokens::Tokens;
use super::{Defined, already_exists, counters, does_not_exist, identity, sequence_names};

pub(super) enum SequenceRequest {
    Create { name: WrittenName, if_not_exists: bool, ty: ColumnType, options: Vec<SequenceOptions> },
    Alter { name: WrittenName, if_exists: bool, change: SequenceChange },
    Drop { names: Vec<WrittenName>, if_exists: bool },
}

pub(super) enum SequenceChange {
    /// `None` is `CURRENT_USER`.
    Owner(Option<String>),
    OwnedBy(WrittenName, String),
    Restart(Option<i64>),
}

pub(crate) enum FoundSequence<'a> {
    OfColumn(&'a Table, &'a Column),
    Unused(RelationName, &'a Sequence),
}

/// Returns `None`, having read nothing, if the statement is not one of these.
pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<SequenceRequest>> {
    let request = if tokens.eat("create sequence") {
        parse_creation(tokens)?
    } else if tokens.eat("alter sequence") {
        SequenceRequest::Alter {
            if_exists: tokens.eat("if exists"),
            name: tokens.relation()?,
            change: parse_change(tokens)?,
        }
    } else if tokens.eat("drop sequence") {
        let request =
            SequenceRequest::Drop { if_exists: tokens.eat("if exists"), names: tokens.list(Tokens::relation)? };
        tokens.eat_any(&["cascade", "restrict"]);
        request
    } else {
        return Ok(None);
    };
    if tokens.is_at_end() { Ok(Some(request)) } else { Err(tokens.expected("the end of the statement")) }
}

fn parse_creation(tokens: &mut Tokens) -> Result<SequenceRequest> {
    let (if_not_exists, name) = (tokens.eat("if not exists"), tokens.relation()?);
    let (mut ty, mut options) = (ColumnType::BigInt, Vec::new());
    let value = |tokens: &mut Tokens| integer(tokens).map(|it| Expr::value(ast::Value::Number(it.to_string(), false)));
    while !tokens.is_at_end() {
        tokens.refuse(&["cycle", "owned by"])?;
        if tokens.eat_any(&["as smallint", "as int2"]) {
            ty = ColumnType::SmallInt;
        } else if tokens.eat_any(&["as integer", "as int", "as int4"]) {
            ty = ColumnType::Int;
        } else if tokens.eat_any(&["increment by", "increment"]) {
            options.push(SequenceOptions::IncrementBy(value(tokens)?, true));
        } else if tokens.eat("minvalue") {
            options.push(SequenceOptions::MinValue(Some(value(tokens)?)));
        } else if tokens.eat("maxvalue") {
            options.push(SequenceOptions::MaxValue(Some(value(tokens)?)));
        } else if tokens.eat_any(&["start with", "start"]) {
            options.push(SequenceOptions::StartWith(value(tokens)?, true));
        } else if tokens.eat("cache") {
            options.push(SequenceOptions::Cache(value(tokens)?));
        } else if !tokens.eat_any(&["as bigint", "as int8", "no minvalue", "no maxvalue", "no cycle"]) {
            return Err(tokens.expected("an option of a sequence"));
        }
    }
    Ok(SequenceRequest::Create { name, if_not_exists, ty, options })
}

fn parse_change(tokens: &mut Tokens) -> Result<SequenceChange> {
    tokens.refuse(&["owned by none"])?;
    if tokens.eat("owner to") {
        tokens.role().map(SequenceChange::Owner)
    } else if tokens.eat("owned by") {
        tokens.column().map(|(table, column)| SequenceChange::OwnedBy(table, column))
    } else if tokens.eat("restart") {
        let has_value = tokens.eat("with") || !tokens.is_at_end();
        has_value.then(|| integer(tokens)).transpose().map(SequenceChange::Restart)
    } else {
        Err(syntax::unsupported("an ALTER SEQUENCE other than OWNED BY, OWNER TO or RESTART"))
    }
}

fn integer(tokens: &mut Tokens) -> Result<i64> {
    let sign = if tokens.eat("-") { "-" } else { "" };
    tokens.take("a BIGINT", |token| match token {
        Token::Number(digits, _) => format!("{sign}{digits}").parse().ok(),
        _ => None,
    })
}

pub(super) async fn perform(
    workspace: &mut Workspace,
    request: SequenceRequest,
    bindings: &Bindings,
) -> Result<Defined> {
    let catalog = workspace.fresh_catalog().await?;
    match request {
        SequenceRequest::Create { name, if_not_exists, ty, options } => {
            let name = bindings.settings.search_path.place(&catalog, workspace.role(), &name)?;
            refuse(name.is_temporary(), "a temporary sequence")?;
            let sequence = identity::define_sequence(workspace, ty, SequenceKind::Serial, &options)?;
            let skipped = already_exists(&name);
            let is_new =
                workspace.push_ddl(Ddl::Sequence(SequenceDdl::Create { name, sequence, if_not_exists })).await?;
            Ok(Defined::noting("CREATE SEQUENCE", (!is_new).then_some(skipped)))
        }
        SequenceRequest::Alter { name, if_exists, change } => match find(&catalog, &name, bindings)? {
            Some(found) => {
                alter(workspace, found, change, bindings).await.map(|()| Defined::noting("ALTER SEQUENCE", None))
            }
            None if if_exists => {
                workspace.rely_on_absence(&catalog, &name)?;
                Ok(Defined::noting("ALTER SEQUENCE", Some(does_not_exist(&name))))
            }
            None => Err(no_such_sequence(name)),
        },
        SequenceRequest::Drop { names, if_exists } => {
            let mut notice = None;
            for written in names.iter().unique_by(ToString::to_string) {
                match find(&catalog, written, bindings)? {
                    Some(FoundSequence::Unused(name, sequence)) => {
                        workspace.push_ddl(Ddl::Sequence(SequenceDdl::Remove { name, id: sequence.id })).await?;
                    }
                    Some(FoundSequence::OfColumn(table, column)) => {
                        let message =
                            format!("cannot drop sequence {written}, because {}.{} uses it", table.name, column.name);
                        return Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message));
                    }
                    None if let Some(ddl) = forgetting(&catalog, written, bindings)? => {
                        workspace.push_ddl(ddl).await?;
                    }
                    None if if_exists => {
                        workspace.rely_on_absence(&catalog, written)?;
                        notice = Some(does_not_exist(written));
                    }
                    None => return Err(no_such_sequence(written)),
                }
            }
            Ok(Defined::noting("DROP SEQUENCE", notice))
        }
    }
}

fn forgetting(catalog: &Catalog, written: &WrittenName, bindings: &Bindings) -> Result<Option<Ddl>> {
    let schemas = bindings.settings.search_path.searched(catalog, bindings.settings.role, written)?;
    Ok(schemas.into_iter().find_map(|it| sequence_names::forgetting(catalog, &RelationName::new(it, &written.name))))
}

pub(super) async fn alter(
    workspace: &mut Workspace,
    found: FoundSequence<'_>,
    change: SequenceChange,
    bindings: &Bindings,
) -> Result<()> {
    let catalog = workspace.catalog().await?;
    let ddl = match (change, &found) {
        (SequenceChange::OwnedBy(table, column), _) => {
            let table = syntax::table(&catalog, &bindings.existing(&catalog, &table)?)?;
            catalog.access.check_owner(workspace.role(), &Object::Relation(table.name.clone()))?;
            let column = &table.schema.columns[syntax::column(&table, &column)?];
            match &found {
                FoundSequence::Unused(name, _)
                    if name.schema() == table.name.schema() && column.counter().is_none() =>
                {
                    let alterations = vec![sequence_names::naming(&table, column, Some(name.name()))];
                    Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations }
                }
                FoundSequence::Unused(..) => return check_named_after(&found, &table, column),
                FoundSequence::OfColumn(..) => {
                    check_named_after(&found, &table, column)?;
                    let (.., pointer) = FoundSequence::OfColumn(&table, column).in_use()?;
                    catalog.check_may_set(workspace.role(), pointer)?;
                    Ddl::Counter(CounterDdl::SetOwner { id: pointer.id, table: table.name.clone(), column: column.id })
                }
            }
        }
        (SequenceChange::Owner(owner), FoundSequence::Unused(name, sequence)) => {
            let owner = owner.unwrap_or(catalog.access.acting(workspace.role())?.name.clone());
            Ddl::Sequence(SequenceDdl::SetOwner { name: name.clone(), id: sequence.id, owner })
        }
        (SequenceChange::Owner(_), FoundSequence::OfColumn(..)) => {
            return Err(syntax::unsupported("giving a column's sequence an owner other than that of its table"));
        }
        (SequenceChange::Restart(value), _) => {
            let (table, column, _) = found.in_use()?;
            SettableCounter::of(workspace, &catalog, table, column)?.restart(workspace, value)?
        }
    };
    workspace.push_ddl(ddl).await.map(drop)
}

/// Gives a column the sequence that its new default names, if that default is a call of `nextval`. Returns its name too.
pub(super) async fn take_as_default(
    workspace: &mut Workspace,
    table: &Table,
    column: &Column,
    default: &Expr,
    bindings: &Bindings,
) -> Result<Option<(ColumnDefault, RelationName)>> {
    let Some(text) = argument_of_nextval(default) else { return Ok(None) };
    let catalog = workspace.catalog().await?;
    let found = named_by(&catalog, &text, bindings)?;
    check_named_after(&found, table, column)?;
    let FoundSequence::Unused(name, &sequence) = found else {
        return Ok(Some((column.default.clone(), table.sequence_name(column))));
    };
    workspace.push_ddl(Ddl::Sequence(SequenceDdl::Remove { name: name.clone(), id: sequence.id })).await?;
    check_integer(column)?;
    let pointer = counters::declare(workspace, table, column, &sequence, None).await?;
    if !pointer.is_guest {
        let owning = CounterDdl::SetOwner { id: pointer.id, table: table.name.clone(), column: column.id };
        workspace.push_ddl(Ddl::Counter(owning)).await?;
    }
    Ok(Some((ColumnDefault::Counter(pointer), name)))
}

/// The default of a new column that shares the sequence of another, if it is a call of `nextval`. A dump has this for a table
/// that was made by `LIKE`, and gives the sequence to its own column only later.
pub(super) async fn shared_default(
    workspace: &mut Workspace,
    column: &Column,
    default: &Expr,
    bindings: &Bindings,
) -> Result<Option<ColumnDefault>> {
    let Some(text) = argument_of_nextval(default) else { return Ok(None) };
    let catalog = workspace.catalog().await?;
    let found = named_by(&catalog, &text, bindings)?;
    check_integer(column)?;
    let (original, pointer) = match &found {
        FoundSequence::Unused(name, sequence) if let Some((table, awaiting)) = column_awaiting(&catalog, name) => {
            (table, counters::declare(workspace, table, awaiting, sequence, None).await?)
        }
        _ => found.in_use().map(|(table, _, pointer)| (table, pointer))?,
    };
    workspace.rely_on([Premise::definition(&catalog, &original.name)]);
    let pointer = CounterPointer { kind: SequenceKind::Serial, ..pointer };
    Ok(Some(ColumnDefault::Counter(catalog.pointer_for_copy(workspace.role(), original, pointer))))
}

/// The column that an unused sequence is named after.
fn column_awaiting<'a>(catalog: &'a Catalog, name: &'a RelationName) -> Option<(&'a Table, &'a Column)> {
    let mut tables = catalog.names_in(name.schema()).filter_map(|table| catalog.table_named(table).map(|it| &**it));
    tables.find_map(|table| Some((table, table.schema.columns.iter().find(|it| table.sequence_name(it) == *name)?)))
}

fn argument_of_nextval(default: &Expr) -> Option<String> {
    let Expr::Function(call) = default else { return None };
    let is_nextval = syntax::parts(&call.name).last().is_some_and(|name| name == "nextval");
    match <[_; 1]>::try_from(arguments_of(call).filter(|_| is_nextval)?).ok()? {
        [Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. })] => Some(text),
        _ => None,
    }
}

fn check_integer(column: &Column) -> Result<()> {
    refuse(
        Sequence::limits_of(column.ty).is_none(),
        "a sequence for a column that is not a SMALLINT, an INT or a BIGINT",
    )
}

fn check_named_after(found: &FoundSequence<'_>, table: &Table, column: &Column) -> Result<()> {
    let wanted = table.sequence_name(column);
    let usual = RelationName::new(table.name.schema(), table.usual_sequence_name(column));
    match found {
        FoundSequence::Unused(name, _) if *name == wanted || *name == usual => Ok(()),
        FoundSequence::OfColumn(_, used) if counter_id(used) == counter_id(column) => Ok(()),
        _ => Err(Error::unsupported(format!(
            "{}.{} can use only a sequence of its own, named {wanted}",
            table.name, column.name
        ))),
    }
}

/// The arguments of a call of a function on sequences. A sequence is known by its name, so a cast to `regclass` is left out.
pub(crate) fn arguments_of(call: &ast::Function) -> Option<Vec<Expr>> {
    let ast::FunctionArguments::List(list) = &call.args else { return None };
    let argument = |argument: &ast::FunctionArg| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => match expr {
            Expr::Cast { expr, data_type: ast::DataType::Regclass, .. } => Some(Expr::clone(expr)),
            _ => Some(expr.clone()),
        },
        _ => None,
    };
    list.args.iter().map(argument).collect::<Option<_>>().filter(|_| call.over.is_none() && call.filter.is_none())
}

impl<'a> FoundSequence<'a> {
    pub fn in_use(&self) -> Result<(&'a Table, &'a Column, CounterPointer)> {
        match *self {
            Self::OfColumn(table, column) => {
                Ok((table, column, *column.counter().expect("it was found by its sequence")))
            }
            Self::Unused(ref name, _) => Err(Error::unsupported(format!(
                "sequence \"{name}\" has no values until it is the default of a column"
            ))),
        }
    }
}

/// The sequence that the text of a function's argument names.
pub(crate) fn named_by<'a>(catalog: &'a Catalog, text: &str, bindings: &Bindings) -> Result<FoundSequence<'a>> {
    let written = WrittenName::from_parts(&split_names(text, '.').ok_or_else(|| no_such_sequence(text))?)?;
    find(catalog, &written, bindings)?.ok_or_else(|| no_such_sequence(text))
}

/// A sequence is looked for along the search path, as a table is.
pub(super) fn find<'a>(
    catalog: &'a Catalog,
    written: &WrittenName,
    bindings: &Bindings,
) -> Result<Option<FoundSequence<'a>>> {
    for schema in bindings.settings.search_path.searched(catalog, bindings.settings.role, written)? {
        let name = RelationName::new(schema, &written.name);
        let ambiguous =
            |_| syntax::unsupported(format_args!("naming \"{written}\", which is the sequence of two columns,"));
        let unused = catalog.namespaces.unused_sequence(&name);
        // While a dump is restored, a column that shares a sequence can have its name before the owner has taken it.
        let is_unused = |column| unused.is_some_and(|it| counter_id(column) == Some(CounterId(it.sequence.id.0)));
        let users = catalog.columns_with_sequence(&name).filter(|(_, column)| !is_unused(column));
        let user = users.unique_by(|(_, column)| counter_id(column)).at_most_one().map_err(ambiguous)?;
        if let Some((table, column)) = user {
            return Ok(Some(FoundSequence::OfColumn(table, column)));
        }
        if let Some(unused) = unused {
            return Ok(Some(FoundSequence::Unused(name, &unused.sequence)));
        }
    }
    Ok(None)
}

fn counter_id(column: &Column) -> Option<CounterId> {
    column.counter().map(|pointer| pointer.id)
}

fn no_such_sequence(name: impl std::fmt::Display) -> Error {
    Error::invalid(SqlState::UNDEFINED_TABLE, format!("sequence \"{name}\" does not exist"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_sequence_statement() {
        let examples = [
            "CREATE SEQUENCE IF NOT EXISTS a.s AS integer START WITH -1 INCREMENT BY -2 NO MINVALUE MAXVALUE 9 CACHE 1;",
            "ALTER SEQUENCE IF EXISTS s OWNED BY a.t.c",
            "ALTER SEQUENCE s RESTART WITH 5",
            "DROP SEQUENCE IF EXISTS s, \"t\" CASCADE",
        ];
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
            drop(Tokens::of(&String::from_utf8_lossy(input)).and_then(|mut tokens| parse(&mut tokens)));
        });
    }
}
