//! `CREATE TABLE`, and the definitions of columns.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{self, ColumnOption, CreateTableOptions, Expr, SqlOption};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{
    Column, ColumnDefault, ColumnId, ColumnType, Error, HIDDEN_KEY, RelationName, Result, Schema, SchemaVersion,
    SequenceKind, Value,
};
use silt_log::Ddl;
use silt_sql::types::declared::{declared_type, second_digits};
use silt_sql::walk::{walk, walk_expressions};
use silt_txn::defaults::draw_defaults;
use silt_txn::values::assign::is_number;
use silt_txn::values::literal::{self, Bindings};
use silt_txn::values::rows::DELETED;
use silt_txn::values::stored;
use silt_txn::values::syntax::{self, refuse, unsupported};
use silt_txn::workspace::Workspace;

use super::constraints::{DeclaredCheck, DeclaredConstraints};
use super::sequence::shared_default;
use super::table_options::{TtlOptions, ids, is_heap_option, listed_names};
use super::{counters, identity};

/// Returns the checks too, which can be added only to a table that exists.
pub(super) async fn create_table(
    workspace: &mut Workspace,
    name: RelationName,
    create: &ast::CreateTable,
    bindings: &Bindings,
) -> Result<(Ddl, Vec<DeclaredCheck>)> {
    let understood = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .table_options(create.table_options.clone());
    refuse(*create != understood.build(), "a CREATE TABLE with more than columns, constraints and WITH options")?;

    let mut columns = Vec::new();
    let mut constraints = DeclaredConstraints::new(&name, &*workspace.catalog().await?, bindings);
    for (id, definition) in (1..).map(ColumnId).zip(&create.columns) {
        columns.push(Column { id, ..define_column(workspace, &name, definition, &mut constraints, bindings).await? });
    }
    create.constraints.iter().try_for_each(|constraint| constraints.add(constraint, true))?;
    if let Some(columns) = key_option(&create.table_options) {
        constraints.add_key(&None, columns)?;
    }
    let key = constraints.key.take().unwrap_or_default();
    constraints.check_uniques(&key)?;
    let next_column = ColumnId(columns.len() as u32 + 1);
    let key = ids(&name, &columns, key)?;
    check_new_key(&name, columns.iter().filter(|column| key.contains(&column.id)))?;
    let mut schema = Schema {
        version: SchemaVersion::ZERO,
        columns,
        next_column,
        order_by: key.clone(),
        key,
        version_column: None,
        migrated_in: None,
        added_in: None,
        moved_in: None,
        marks: None,
        is_reordered: false,
        ttl: None,
        constraints: constraints.named,
    };
    let tablets = apply_options(&name, &create.table_options, &mut schema)?;
    if schema.key.is_empty() {
        refuse(schema.version_column.is_some(), "a version_column in a table with no primary key")?;
        schema.add_hidden_key();
    }
    for column in &mut schema.columns {
        column.nullable &= !schema.key.contains(&column.id) && schema.version_column != Some(column.id);
    }
    let alias = workspace.writes().next_alias();
    Ok((
        Ddl::CreateTable { name, schema, tablets, if_not_exists: create.if_not_exists, alias, is_from_the_past: false },
        constraints.checks,
    ))
}

/// Keys are told apart by their bytes, and equal values may have different ones: `1` and `1.0` as `JSONB`, or `'a'` and `'a '` as
/// `BPCHAR`. The log cannot check this, because older tables may have such a key.
pub(super) fn check_new_key<'a>(table: &RelationName, mut key: impl Iterator<Item = &'a Column>) -> Result<()> {
    let Some(Column { name, ty, .. }) = key.find(|column| [ColumnType::Jsonb, ColumnType::BPCHAR].contains(&column.ty))
    else {
        return Ok(());
    };
    let hint =
        if *ty == ColumnType::Jsonb { "Store it as TEXT." } else { "Store it as CHAR(n), with a length, or as TEXT." };
    Err(Error::unsupported(format!("{table}.{name}: {ty} cannot be in a primary key")).with_hint(hint))
}

/// The column, with no id yet. Its constraints other than `NOT NULL` are added to `constraints`.
pub(super) async fn define_column(
    workspace: &mut Workspace,
    table: &RelationName,
    definition: &ast::ColumnDef,
    constraints: &mut DeclaredConstraints,
    bindings: &Bindings,
) -> Result<Column> {
    let name = column_name(&definition.name)?;
    let located = |error: Error| error.context(format_args!("{table}.{name}"));
    let serial = identity::serial_type(&definition.data_type);
    let ty = serial.map_or_else(|| declared_type(&definition.data_type), Ok).map_err(located)?;
    let mut column =
        Column { second_digits: second_digits(&definition.data_type), ..Column::new(ColumnId::ZERO, &name, ty) };
    let mut sequence =
        serial.map(|_| identity::define_sequence(workspace, ty, SequenceKind::Serial, &[])).transpose()?;
    let mut defaults = Vec::new();
    if let Some(sequence) = &sequence {
        defaults.push(ColumnDefault::Counter(counters::create(workspace, sequence).await?));
    }
    let mut is_declared_null = false;
    for option in &definition.options {
        match &option.option {
            ColumnOption::Null => is_declared_null = true,
            ColumnOption::NotNull => column.nullable = false,
            ColumnOption::Default(expr) => {
                let default = match shared_default(workspace, &column, expr, bindings).await? {
                    Some(shared) => shared,
                    None => define_default(workspace, table, &column, expr, bindings).await?,
                };
                column.written_default = written_default(&default, expr, ty);
                defaults.push(default);
            }
            ColumnOption::Generated {
                generated_as, sequence_options: Some(options), generation_expr: None, ..
            } => {
                let defined = identity::define_sequence(workspace, ty, identity::kind_of(generated_as), options);
                let defined = sequence.insert(defined.map_err(located)?);
                defaults.push(ColumnDefault::Counter(counters::create(workspace, defined).await?));
                column.sequence_name = identity::name_among(options).map(str::to_owned);
            }
            // These order text by its bytes, as Silt always does.
            ColumnOption::Collation(name)
                if syntax::parts(name).last().is_some_and(|it| ["C", "POSIX", "default"].contains(&&**it)) => {}
            _ => constraints.add_to_column(&name, option)?,
        }
    }
    let default = defaults
        .into_iter()
        .at_most_one()
        .map_err(|_| located(syntax::syntax_error("it has more than one default")))?;
    column.default = default.unwrap_or(column.default);
    column.nullable &= sequence.is_none();
    if is_declared_null && !column.nullable {
        return Err(located(syntax::syntax_error("it cannot be both NULL and NOT NULL")));
    }
    Ok(column)
}

pub(super) async fn define_default(
    workspace: &mut Workspace,
    table: &RelationName,
    column: &Column,
    expr: &Expr,
    bindings: &Bindings,
) -> Result<ColumnDefault> {
    let located = |error: Error| error.context(format_args!("the default of {table}.{}", column.name));
    let has = |test: fn(&Expr) -> bool| {
        walk_expressions(expr, |part| if test(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            .is_break()
    };
    let reads = has_query(expr) || has(|part| literal::as_parameter(part).is_some());
    refuse(reads, "a subquery or parameter in a default")?;
    syntax::require_one_row(expr, "DEFAULT expressions")?;
    if let Some(value) = bindings.literal(expr, column.ty).map_err(located)?.filter(|_| !has(literal::is_now))
        && !depends_on_conversion(expr, &value, column.ty, bindings)
    {
        return match bindings.literal(expr, ColumnType::BPCHAR) {
            // The value has lost these spaces, but they come back if the column is retyped.
            Ok(Some(Value::Bytes(text))) if is_padded(column.ty) && text.ends_with(b" ") => {
                let is_typed = matches!(expr, Expr::Cast { .. } | Expr::TypedString(_));
                if is_typed { stored::default(expr.clone()) } else { stored::spaced_default(&text, column.ty) }
            }
            _ => Ok(ColumnDefault::Constant(value)),
        };
    }
    let mut query = syntax::select(vec![expr.clone()], vec![], None);
    super::instants::add_offsets(workspace, &mut query, bindings).await.map_err(located)?;
    let Some(ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. }) =
        syntax::select_of(&mut query).projection.pop()
    else {
        unreachable!("it selects one expression")
    };
    // Try it now, so that a mistake fails this statement and not every later write.
    let column = Column { default: stored::default(expr)?, ..column.clone() };
    draw_defaults(workspace, &column, 1, bindings).await.map_err(located)?;
    Ok(column.default)
}

/// The [SQL to keep](Column::written_default) beside a default that `expr` has given.
pub(super) fn written_default(default: &ColumnDefault, expr: &Expr, ty: ColumnType) -> Option<String> {
    const MAX_BYTES: usize = 1024;
    let is_constant = matches!(default, ColumnDefault::Constant(value) if *value != Value::Null);
    let may_differ = is_number(ty.item()) || matches!(ty.item(), ColumnType::Varchar { max_chars: Some(_) });
    let sql = (is_constant && may_differ).then(|| stored::text_of(expr.clone()).ok())??;
    // A quoted literal has become a value of the column's type, though not of its size.
    let has_size = matches!(ty.item(), ColumnType::Numeric { .. } | ColumnType::Varchar { .. });
    let sql = if sql.ends_with('\'') && !has_size { format!("CAST({sql} AS {ty})") } else { sql };
    (sql.len() <= MAX_BYTES).then_some(sql)
}

fn is_padded(ty: ColumnType) -> bool {
    matches!(ty, ColumnType::Char { .. }) && ty != ColumnType::BPCHAR
}

/// Whether a literal could give another value than this in another time zone, or once its column has been widened. It must
/// then be kept as it was written.
fn depends_on_conversion(literal: &Expr, value: &Value, ty: ColumnType, bindings: &Bindings) -> bool {
    let written_as = match literal {
        Expr::Nested(inner) => return depends_on_conversion(inner, value, ty, bindings),
        Expr::TypedString(ast::TypedString { data_type, .. }) | Expr::Cast { data_type, .. } => {
            declared_type(data_type).unwrap_or(ty)
        }
        _ => ty,
    };
    let is_rounded = || {
        let stored = bindings.assign(ty, value.as_datum(), ColumnType::Double).ok();
        stored
            .zip(bindings.literal(literal, ColumnType::Double).ok().flatten())
            .is_some_and(|(stored, written)| stored != written)
    };
    let is_exact =
        matches!(ty, ColumnType::SmallInt | ColumnType::Int | ColumnType::BigInt | ColumnType::Numeric { .. });
    let needs_zone = (written_as == ColumnType::TimestampTz) != (ty == ColumnType::TimestampTz);
    *value != Value::Null && (needs_zone || (is_exact && is_rounded()))
}

pub(super) fn has_query(expr: &Expr) -> bool {
    struct QueryFinder;
    impl ast::Visitor for QueryFinder {
        type Break = ();

        fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            ControlFlow::Break(())
        }
    }
    walk(expr, &mut QueryFinder).is_break()
}

pub(super) fn column_name(ident: &ast::Ident) -> Result<String> {
    let name = syntax::name(ident);
    if [DELETED, HIDDEN_KEY].contains(&name.as_str()) {
        return Err(Error::invalid(SqlState::DUPLICATE_COLUMN, format!("{name} is the name of a system column")));
    }
    Ok(name)
}

/// A dump adds primary keys only after the rows. A table with a `version_column` cannot wait, so its key is also an option.
fn key_option(options: &CreateTableOptions) -> Option<Vec<String>> {
    let CreateTableOptions::With(options) = options else { return None };
    options.iter().find_map(|option| match option {
        SqlOption::KeyValue { key, value } if syntax::name(key) == "primary_key" => {
            Some(listed_names(&option_text(value)))
        }
        _ => None,
    })
}

fn option_text(value: &Expr) -> String {
    match value {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. }) => text.clone(),
        other => other.to_string(),
    }
}

/// Returns the number of tablets, if it is given.
fn apply_options(table: &RelationName, options: &CreateTableOptions, schema: &mut Schema) -> Result<Option<u32>> {
    let options = match options {
        CreateTableOptions::None => &[][..],
        CreateTableOptions::With(options) => options,
        // They are not quoted, because the parser reads `PASSWORD …` as one of them.
        _ => return Err(unsupported("a table option outside WITH (…)")),
    };
    let (mut tablets, mut ttl) = (None, TtlOptions::default());
    for option in options {
        let invalid = || {
            Error::invalid(
                SqlState::INVALID_PARAMETER,
                format!(
                    "{table}: {option} is not valid; the options are order_by, tablets, ttl, ttl_column and version_column"
                ),
            )
        };
        let SqlOption::KeyValue { key, value } = option else { return Err(invalid()) };
        let text = option_text(value);
        let listed = || ids(table, &schema.columns, listed_names(&text));
        match syntax::name(key).as_str() {
            "tablets" => tablets = Some(text.parse().map_err(|_| invalid())?),
            "order_by" => schema.order_by = listed()?,
            "version_column" => {
                schema.version_column = Some(listed()?.into_iter().exactly_one().map_err(|_| invalid())?)
            }
            "primary_key" => {}
            "ttl" => ttl.age = Some(text),
            "ttl_column" => ttl.column = Some(listed()?.into_iter().exactly_one().map_err(|_| invalid())?),
            name if is_heap_option(name) => {}
            _ => return Err(invalid()),
        }
    }
    schema.ttl = ttl.finish(table)?;
    Ok(tablets)
}
