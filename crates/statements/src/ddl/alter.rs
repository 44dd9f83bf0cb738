//! `ALTER TABLE`.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, AlterColumnOperation, AlterTableOperation, DataType, Expr};
use itertools::Itertools;
use silt_core::catalog::{Catalog, Table, split_listed_name};
use silt_core::error::SqlState;
use silt_core::{
    Column, ColumnDefault, ColumnType, Constraint, ConstraintKind, Error, RelationName, Result, SequenceKind, Value,
};
use silt_log::{Alteration, Ddl, check_backfill};
use silt_sql::types::declared::{declared_type, second_digits};
use silt_sql::types::round_seconds;
use silt_txn::defaults::draw_defaults;
use silt_txn::values::assign::{is_number, is_text};
use silt_txn::values::literal::Bindings;
use silt_txn::values::stored;
use silt_txn::values::syntax::{self, refuse, unsupported};
use silt_txn::workspace::Workspace;

use super::check::CheckChanges;
use super::constraints::{DeclaredConstraints, no_such_constraint, second_key};
use super::counters::SettableCounter;
use super::rekey::Rekeying;
use super::sequence::take_as_default;
use super::table::{column_name, define_column, define_default, written_default};
use super::{counters, identity, policy_reshaping, sequence_names};

/// What an `ALTER TABLE` comes to, in the order in which it is done.
pub(super) struct AlterPlan {
    pub ddl: Ddl,
    /// The columns to be made [`NOT NULL`](super::not_null).
    pub not_null: Vec<String>,
    pub rekeying: Option<Rekeying>,
    pub checks: CheckChanges,
}

pub(super) async fn alter_table(
    workspace: &mut Workspace,
    name: RelationName,
    alter: &ast::AlterTable,
    bindings: &Bindings,
) -> Result<AlterPlan> {
    let catalog = workspace.catalog().await?;
    let Some(table) = catalog.table_named(&name) else {
        // It is a view, for which the log has the right error.
        let ddl = Ddl::AlterTable { name, if_exists: false, alterations: Vec::new() };
        return Ok(AlterPlan { ddl, not_null: Vec::new(), rekeying: None, checks: CheckChanges::default() });
    };
    let mut planner = AlterPlanner {
        workspace,
        bindings,
        table,
        alterations: Vec::new(),
        not_null: Vec::new(),
        filled: Vec::new(),
        retyped: Vec::new(),
        retyped_defaults: Vec::new(),
        constraints: DeclaredConstraints::new(&name, &catalog, bindings),
        validated: Vec::new(),
        drops_key: false,
    };
    let added = alter.operations.iter().filter_map(|operation| match operation {
        AlterTableOperation::AddColumn { column_def, .. } => Some(syntax::name(&column_def.name)),
        _ => None,
    });
    let added = BTreeSet::from_iter(added);
    let dropped = alter.operations.iter().flat_map(|operation| match operation {
        AlterTableOperation::DropColumn { column_names, .. } => &column_names[..],
        _ => &[],
    });
    let replaced = BTreeSet::from_iter(dropped.map(syntax::name).filter(|name| added.contains(name)));
    let is_replaced = |name: &ast::Ident| replaced.contains(&syntax::name(name));
    // As in PostgreSQL, a column is added after its namesake is dropped, or anything of that. A default is set, or a numbering
    // restarted, after any is dropped, and after its column's type is changed.
    let pass = |operation: &&AlterTableOperation| match operation {
        AlterTableOperation::DropColumn { column_names, .. } if column_names.iter().any(is_replaced) => -1,
        AlterTableOperation::AlterColumn {
            column_name,
            op: AlterColumnOperation::DropDefault | AlterColumnOperation::DropNotNull,
        } if is_replaced(column_name) => -1,
        AlterTableOperation::RenameColumn { .. } => 2,
        AlterTableOperation::AlterColumn {
            op: AlterColumnOperation::SetDefault { .. } | AlterColumnOperation::AddGenerated { generated_as: None, .. },
            ..
        } => 1,
        _ => 0,
    };
    let under_same_names =
        alter.operations.split_inclusive(|it| matches!(it, AlterTableOperation::RenameColumn { .. }));
    for operation in under_same_names.flat_map(|operations| operations.iter().sorted_by_key(pass)).collect_vec() {
        planner.add(operation).await?;
    }
    planner.finish(alter.if_exists)
}

struct AlterPlanner<'a> {
    workspace: &'a mut Workspace,
    bindings: &'a Bindings,
    table: &'a Table,
    alterations: Vec<Alteration>,
    not_null: Vec<String>,
    /// The new columns whose defaults differ from row to row.
    filled: Vec<String>,
    retyped: Vec<(String, ColumnType)>,
    retyped_defaults: Vec<Alteration>,
    constraints: DeclaredConstraints,
    validated: Vec<String>,
    drops_key: bool,
}

impl AlterPlanner<'_> {
    async fn add(&mut self, operation: &AlterTableOperation) -> Result<()> {
        match operation {
            AlterTableOperation::AddColumn { if_not_exists, column_def, column_position: None, .. } => {
                self.add_column(column_def, *if_not_exists).await?;
            }
            AlterTableOperation::DropColumn { column_names, if_exists, drop_behavior, .. } => {
                let drop = |name| Alteration::DropColumn { name: syntax::name(name), if_exists: *if_exists };
                self.alterations.extend(column_names.iter().map(drop));
                self.alterations.push(Alteration::MarkRemoval);
                if *drop_behavior == Some(ast::DropBehavior::Cascade) {
                    let altered = self.altered().await?;
                    Box::pin(policy_reshaping::drop_users(self.workspace, self.table, &altered)).await?;
                }
            }
            AlterTableOperation::RenameColumn { old_column_name, new_column_name } => {
                let (name, to) = (syntax::name(old_column_name), column_name(new_column_name)?);
                self.alterations.push(Alteration::RenameColumn { name, to });
            }
            AlterTableOperation::AlterColumn { column_name, op } => {
                self.alter_column(syntax::name(column_name), op).await?
            }
            AlterTableOperation::AddConstraint { constraint, not_valid } => {
                self.constraints.add(constraint, !not_valid)?
            }
            AlterTableOperation::ValidateConstraint { name } => self.validated.push(syntax::name(name)),
            AlterTableOperation::DropConstraint { name, if_exists, .. } => {
                self.drop_constraint(syntax::name(name), *if_exists)?
            }
            _ => return Err(unsupported(operation)),
        }
        Ok(())
    }

    async fn add_column(&mut self, definition: &ast::ColumnDef, if_not_exists: bool) -> Result<()> {
        let exists = self.altered().await?.schema.column_named(&syntax::name(&definition.name)).is_some();
        let mut unused = DeclaredConstraints::new(&self.table.name, &*self.workspace.catalog().await?, self.bindings);
        let constraints = if exists { &mut unused } else { &mut self.constraints };
        let mut column =
            define_column(self.workspace, &self.table.name, definition, constraints, self.bindings).await?;
        let differs_by_row = match &column.default {
            ColumnDefault::Constant(_) => false,
            ColumnDefault::Expression(sql) => syntax::is_volatile(&stored::expression(sql)?),
            ColumnDefault::OldSequence(_) | ColumnDefault::Counter(_) => true,
        };
        if differs_by_row {
            self.filled.extend((!exists).then(|| column.name.clone()));
        } else {
            let value = draw_defaults(self.workspace, &column, 1, self.bindings).await?.pop().unwrap_or(Value::Null);
            check_backfill(&value)?;
            column.backfill = round_seconds(column.ty, value.as_datum(), column.second_digits.unwrap_or(6))?;
        }
        if !column.nullable && column.backfill == Value::Null {
            self.not_null.extend((!exists).then(|| column.name.clone()));
            column.nullable = true;
        }
        self.alterations.push(Alteration::AddColumn { column, if_not_exists });
        self.alterations.extend((!exists).then_some(Alteration::MarkAddition));
        Ok(())
    }

    async fn alter_column(&mut self, name: String, operation: &AlterColumnOperation) -> Result<()> {
        use AlterColumnOperation::*;
        if let SetNotNull = operation {
            self.not_null.push(name);
            return Ok(());
        }
        let table = self.altered().await?;
        let mut column = table.schema.columns[syntax::column(&table, &name)?].clone();
        // The table gets such a type only when it is rewritten, but a new default has to fit it already.
        let new_type = self.retyped.iter().find(|(retyped, _)| *retyped == name).map(|&(_, ty)| ty);
        column.ty = new_type.unwrap_or(column.ty);
        let column = &column;
        let is_identity = column.counter().is_some_and(|pointer| pointer.kind != SequenceKind::Serial);
        let alteration = match operation {
            SetDefault { .. } | DropDefault | DropNotNull if is_identity => {
                return Err(syntax::syntax_error(format!("{}.{name} is an identity column", table.name)));
            }
            // The rows that exist would get the new default instead of their own values.
            SetDefault { .. } | DropDefault if self.filled.contains(&name) => {
                return Err(unsupported("changing a SERIAL or volatile default in the statement that adds its column"));
            }
            AddGenerated { generated_as: None, .. } if is_identity && self.filled.contains(&name) => {
                return Err(unsupported("restarting an identity column in the statement that adds it"));
            }
            SetDefault { value } => {
                let default = match take_as_default(self.workspace, &table, column, value, self.bindings).await? {
                    Some((sequence, named)) => {
                        self.alterations.push(sequence_names::naming(&table, column, Some(named.name())));
                        sequence
                    }
                    None => define_default(self.workspace, &table.name, column, value, self.bindings).await?,
                };
                let written = written_default(&default, value, column.ty);
                if new_type.is_none() {
                    self.alterations.extend(setting_default(&name, default, written));
                    return Ok(());
                }
                self.retyped_defaults.extend(setting_default(&name, default, written));
                Alteration::SetDefault { name, default: ColumnDefault::Constant(Value::Null) }
            }
            DropDefault => {
                if self.workspace.catalog().await?.owns_sequence(&table, column) {
                    let to = Some(table.sequence_name(column).name().to_owned());
                    self.alterations.push(Alteration::NameSequence { name: name.clone(), to });
                }
                let dropping = Alteration::SetDefault { name, default: ColumnDefault::Constant(Value::Null) };
                self.retyped_defaults.extend(new_type.map(|_| dropping.clone()));
                dropping
            }
            DropNotNull => Alteration::DropNotNull { name },
            SetDataType { data_type, using, .. } if using.as_ref().is_none_or(|it| is_just(it, &name, data_type)) => {
                let to = declared_type(data_type)?;
                refuse(self.retyped.iter().any(|(earlier, _)| *earlier == name), "changing a column's type twice")?;
                // The values may have trailing spaces, or be too long, so each has to be converted.
                let is_repadded = (matches!(to.item(), ColumnType::Char { .. })
                    || column.ty.item() == ColumnType::BPCHAR)
                    && is_text(column.ty.item())
                    && is_text(to.item());
                let is_rescaled = [column.ty.item(), to.item()].contains(&ColumnType::AnyNumeric)
                    && is_number(column.ty.item())
                    && is_number(to.item());
                // The bytes of a key, and so its tablet, change with its kind of number.
                let is_rekeyed = is_rescaled && column.ty != to && table.schema.key.contains(&column.id);
                if (is_repadded || is_rescaled)
                    && (to == to.item()) == (column.ty == column.ty.item())
                    && (is_rekeyed || !column.ty.widens_to(to))
                {
                    self.retyped_defaults.extend(self.default_as(column, to).into_iter().flatten());
                    self.retyped.push((name, to));
                    return Ok(());
                }
                self.alterations.push(Alteration::WidenColumn { name: name.clone(), to });
                if let Some(alterations) = self.default_as(column, to) {
                    self.alterations.extend(alterations);
                } else if let (ColumnType::Real, ColumnType::Double, ColumnDefault::Constant(Value::Float(real))) =
                    (column.ty, to, &column.default)
                {
                    // Its shortest digits are what was written, as far as a `REAL` can tell.
                    let written = (*real as f32).to_string().parse().map_err(Error::internal)?;
                    let default = ColumnDefault::Constant(Value::Float(written));
                    self.alterations.push(Alteration::SetDefault { name: name.clone(), default });
                }
                Alteration::SetSecondDigits { name, digits: second_digits(data_type) }
            }
            // The parser gives `RESTART` this form.
            AddGenerated { generated_as: None, sequence_options } => {
                let value = identity::restart_value(&table, column, sequence_options.as_deref().unwrap_or_default())?;
                // The counter's limits are those that the statement's earlier alterations give it.
                let catalog = self.altered_catalog().await?;
                let ddl =
                    SettableCounter::of(self.workspace, &catalog, &table, column)?.restart(self.workspace, value)?;
                return self.workspace.push_ddl(ddl).await.map(drop);
            }
            AddGenerated { generated_as: Some(generated), sequence_options } => {
                self.check_may_become_identity(column)?;
                let options = sequence_options.as_deref().unwrap_or_default();
                let sequence =
                    identity::define_sequence(self.workspace, column.ty, identity::kind_of(generated), options)?;
                let (own_name, shared) = identity::name_among(options).map(split_listed_name).unzip();
                self.alterations.push(sequence_names::naming(&table, column, own_name));
                let pointer = counters::declare(self.workspace, &table, column, &sequence, shared.flatten()).await?;
                Alteration::SetDefault { name, default: ColumnDefault::Counter(pointer) }
            }
            _ => return Err(unsupported(format_args!("ALTER COLUMN {name} {operation}"))),
        };
        self.alterations.push(alteration);
        Ok(())
    }

    /// Reads a default again as it was written, for its column's new type. Without that, its value is converted like the rows'.
    fn default_as(&self, column: &Column, to: ColumnType) -> Option<Vec<Alteration>> {
        let sql = column.written_default.as_ref().filter(|_| !matches!(to.item(), ColumnType::Char { .. }))?;
        let value = self.bindings.literal(&stored::expression(sql).ok()?, to).ok()??;
        Some(setting_default(&column.name, ColumnDefault::Constant(value), Some(sql.clone())))
    }

    fn check_may_become_identity(&self, column: &Column) -> Result<()> {
        if column.nullable && !self.not_null.contains(&column.name)
            || column.default != ColumnDefault::Constant(Value::Null)
        {
            let message = format!(
                "{}.{} must be NOT NULL and have no default to become an identity column",
                self.table.name, column.name
            );
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
        }
        Ok(())
    }

    fn drop_constraint(&mut self, name: String, if_exists: bool) -> Result<()> {
        if self.table.key_name().as_ref() == Some(&name) {
            self.drops_key = true;
        } else if if_exists || self.table.schema.constraints.iter().any(|constraint| constraint.name == name) {
            self.alterations.push(Alteration::DropConstraint { name });
        } else {
            return Err(no_such_constraint(&self.table.name, &name));
        }
        Ok(())
    }

    /// The table once the statement's earlier alterations are made.
    async fn altered(&mut self) -> Result<Arc<Table>> {
        Ok(self.altered_catalog().await?.tables[&self.table.id].clone())
    }

    async fn altered_catalog(&mut self) -> Result<Catalog> {
        let mut catalog = (*self.workspace.catalog().await?).clone();
        let ddl =
            Ddl::AlterTable { name: self.table.name.clone(), if_exists: false, alterations: self.alterations.clone() };
        ddl.preview(&mut catalog, self.workspace.role())?;
        Ok(catalog)
    }

    fn finish(mut self, if_exists: bool) -> Result<AlterPlan> {
        let (name, schema) = (self.table.name.clone(), &self.table.schema);
        let keeps_key = !schema.has_hidden_key() && !self.drops_key;
        let old_key = Vec::from_iter(schema.key.iter().filter_map(|&id| Some(schema.column(id)?.name.clone())));
        // A dump gives a table with a `version_column` its key as an option, and adds it again later. That only names it.
        let names_key = |constraints: &[Constraint]| constraints.iter().any(|it| it.kind == ConstraintKind::PrimaryKey);
        if keeps_key
            && schema.version_column.is_some()
            && names_key(&self.constraints.named)
            && !names_key(&schema.constraints)
        {
            self.constraints.key.take_if(|key| *key == old_key);
        }
        let key = match &self.constraints.key {
            Some(_) if keeps_key => return Err(second_key(&name)),
            Some(key) => key.clone(),
            None if keeps_key => old_key,
            None => Vec::new(),
        };
        self.constraints.check_uniques(&key)?;
        let rewrites =
            self.constraints.key.is_some() || self.drops_key || !self.filled.is_empty() || !self.retyped.is_empty();
        let (constraints, now): (Vec<_>, Vec<_>) =
            self.constraints.named.into_iter().partition(|it| rewrites && it.kind.needs_key());
        self.alterations.extend(now.into_iter().map(Alteration::AddConstraint));
        if let Some(name) = self.table.key_name().filter(|_| self.drops_key) {
            self.alterations.push(Alteration::DropConstraint { name });
        }
        let not_null = self.not_null.extract_if(.., |column| self.filled.contains(column)).collect();
        let rekeying = rewrites.then(|| Rekeying {
            table: name.clone(),
            key,
            filled: self.filled,
            not_null,
            retyped: self.retyped,
            defaults: self.retyped_defaults,
            constraints,
        });
        let ddl = Ddl::AlterTable { name, if_exists, alterations: self.alterations };
        let checks = CheckChanges { added: self.constraints.checks, validated: self.validated };
        Ok(AlterPlan { ddl, not_null: self.not_null, rekeying, checks })
    }
}

fn setting_default(column: &str, default: ColumnDefault, written: Option<String>) -> Vec<Alteration> {
    let spelling = written.map(|sql| Alteration::SpellDefault { name: column.to_owned(), sql });
    [Alteration::SetDefault { name: column.to_owned(), default }].into_iter().chain(spelling).collect()
}

/// Whether a `USING` says no more than the change of type does.
fn is_just(using: &Expr, column: &str, ty: &DataType) -> bool {
    match using {
        Expr::Identifier(name) => syntax::name(name) == column,
        Expr::Cast { expr, data_type, .. } => data_type == ty && is_just(expr, column, ty),
        _ => false,
    }
}
