//! What becomes of each kind of constraint. None is ignored silently.
//!
//! | constraint | in Silt |
//! |---|---|
//! | `PRIMARY KEY`, `NOT NULL` | enforced |
//! | `UNIQUE` | enforced if it includes the primary key, and otherwise refused |
//! | `CHECK` | [enforced](super::check), unless it says `NOT ENFORCED` |
//! | `FOREIGN KEY` | refused, unless it or `silt.foreign_keys` says that it is not enforced; only its name is then kept |
//! | a `FOREIGN KEY` whose `ON DELETE` or `ON UPDATE` would change rows | refused |
//! | anything else | refused |

use datafusion::sql::sqlparser::ast::{self, ColumnOption, Expr, ReferentialAction, TableConstraint};
use itertools::Itertools;
use silt_core::catalog::Catalog;
use silt_core::error::SqlState;
use silt_core::{Constraint, ConstraintKind, Error, ForeignKeys, RelationName, Result};
use silt_log::{Alteration, Ddl};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax::{self, unsupported};

/// The constraints that one statement declares for a table.
pub(super) struct DeclaredConstraints {
    table: RelationName,
    pub key: Option<Vec<String>>,
    /// The columns of each `UNIQUE`.
    uniques: Vec<Vec<String>>,
    pub named: Vec<Constraint>,
    pub checks: Vec<DeclaredCheck>,
    foreign_keys: ForeignKeys,
}

pub(super) struct DeclaredCheck {
    pub name: Option<String>,
    pub condition: Expr,
    pub is_validated: bool,
}

impl DeclaredConstraints {
    pub fn new(table: &RelationName, catalog: &Catalog, bindings: &Bindings) -> Self {
        let of_session = bindings.settings.variables.get(ForeignKeys::SETTING);
        let foreign_keys = of_session.and_then(|value| ForeignKeys::named(value).ok()?).unwrap_or(catalog.foreign_keys);
        Self {
            table: table.clone(),
            key: None,
            uniques: Vec::new(),
            named: Vec::new(),
            checks: Vec::new(),
            foreign_keys,
        }
    }

    /// Without `is_validated`, the rows that exist need not meet a `CHECK`.
    pub fn add(&mut self, constraint: &TableConstraint, is_validated: bool) -> Result<()> {
        let listed = |columns: &[ast::IndexColumn]| -> Result<Vec<_>> {
            let name = |part: &ast::IndexColumn| match &part.column.expr {
                Expr::Identifier(name) => Ok(syntax::name(name)),
                _ => Err(unsupported(constraint)),
            };
            columns.iter().map(name).collect()
        };
        match constraint {
            TableConstraint::PrimaryKey(key) if key.characteristics.is_none() => {
                self.add_key(&key.name, listed(&key.columns)?)?
            }
            TableConstraint::Unique(unique) => self.add_unique(&unique.name, listed(&unique.columns)?),
            TableConstraint::ForeignKey(key) => {
                self.add_foreign_key(&key.name, &key.columns.iter().map(syntax::name).collect_vec(), key)?
            }
            TableConstraint::Check(check) => self.add_check(&check.name, &[], check, is_validated),
            _ => return Err(unsupported(constraint)),
        }
        Ok(())
    }

    /// Adds a constraint that is written as part of a column's definition.
    pub fn add_to_column(&mut self, column: &str, definition: &ast::ColumnOptionDef) -> Result<()> {
        let (name, columns) = (&definition.name, vec![column.to_owned()]);
        match &definition.option {
            ColumnOption::PrimaryKey(key) if key.characteristics.is_none() => self.add_key(name, columns)?,
            ColumnOption::Unique(_) => self.add_unique(name, columns),
            ColumnOption::ForeignKey(key) => self.add_foreign_key(name, &columns, key)?,
            ColumnOption::Check(check) => self.add_check(name, &columns, check, true),
            other => return Err(unsupported(format_args!("{}.{column}: {other}", self.table))),
        }
        Ok(())
    }

    pub fn add_key(&mut self, name: &Option<ast::Ident>, columns: Vec<String>) -> Result<()> {
        if let Some(name) = columns.iter().duplicates().next() {
            let message = format!("{}: column \"{name}\" is listed twice", self.table);
            return Err(Error::invalid(SqlState::DUPLICATE_COLUMN, message));
        }
        if self.key.replace(columns).is_some() {
            return Err(second_key(&self.table));
        }
        if name.is_some() {
            self.name(name, &[], "pkey", ConstraintKind::PrimaryKey);
        }
        Ok(())
    }

    fn add_unique(&mut self, name: &Option<ast::Ident>, columns: Vec<String>) {
        self.name(name, &columns, "key", ConstraintKind::Unique);
        self.uniques.push(columns);
    }

    fn add_check(
        &mut self,
        name: &Option<ast::Ident>,
        columns: &[String],
        check: &ast::CheckConstraint,
        is_validated: bool,
    ) {
        if check.enforced == Some(false) {
            return self.name(name, columns, "check", ConstraintKind::IgnoredCheck);
        }
        let name = name.as_ref().map(syntax::name);
        self.checks.push(DeclaredCheck { name, condition: Expr::clone(&check.expr), is_validated });
    }

    /// An application relies on an action to change its rows, so a notice that it will not would not be enough.
    fn add_foreign_key(
        &mut self,
        name: &Option<ast::Ident>,
        columns: &[String],
        key: &ast::ForeignKeyConstraint,
    ) -> Result<()> {
        let changes_rows = |action: &_| !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
        for (event, action) in [("DELETE", key.on_delete), ("UPDATE", key.on_update)] {
            if let Some(action) = action.filter(changes_rows) {
                let refusal = unsupported(format_args!("{}: ON {event} {action}", self.table));
                return Err(refusal.with_hint("Leave the action out, and change the referring rows yourself."));
            }
        }
        let says_so = key.characteristics.is_some_and(|it| it.enforced == Some(false));
        if !says_so && self.foreign_keys == ForeignKeys::Refused {
            let refusal = Error::unsupported(format!(
                "{}: Silt cannot enforce a FOREIGN KEY; declare it NOT ENFORCED, or set silt.foreign_keys = not_enforced",
                self.table
            ));
            return Err(refusal.with_hint("The setting takes SET, ALTER ROLE … SET and ALTER SYSTEM SET."));
        }
        self.name(name, columns, "fkey", ConstraintKind::ForeignKey);
        Ok(())
    }

    /// Records a constraint under its given name, or else under a [free one](free_name).
    fn name(&mut self, given: &Option<ast::Ident>, columns: &[String], suffix: &str, kind: ConstraintKind) {
        let unnamed = || free_name(&self.table, columns, suffix, |name| self.named.iter().any(|it| it.name == name));
        let name = given.as_ref().map_or_else(unnamed, syntax::name);
        self.named.push(Constraint { name, kind });
    }

    /// Refuses each `UNIQUE` that does not follow from this primary key.
    pub fn check_uniques(&self, key: &[String]) -> Result<()> {
        match self.uniques.iter().find(|unique| key.is_empty() || !key.iter().all(|column| unique.contains(column))) {
            Some(unique) => Err(Error::unsupported(format!(
                "{}: UNIQUE ({}) cannot be enforced, because Silt keeps only the primary key unique",
                self.table,
                unique.join(", ")
            ))),
            None => Ok(()),
        }
    }
}

/// A name like PostgreSQL's, such as `orders_customer_fkey`.
pub(super) fn free_name(
    table: &RelationName,
    columns: &[String],
    suffix: &str,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let stem = [table.name()].into_iter().chain(columns.iter().map(String::as_str)).join("_");
    let numbered = (1..).map(|number| format!("{stem}_{suffix}{number}"));
    [format!("{stem}_{suffix}")]
        .into_iter()
        .chain(numbered)
        .find(|name| !is_taken(name))
        .expect("the numbers never end")
}

pub(super) fn no_such_constraint(table: &RelationName, name: &str) -> Error {
    Error::invalid(SqlState::UNDEFINED_OBJECT, format!("constraint \"{name}\" of relation \"{table}\" does not exist"))
}

pub(super) fn second_key(table: &RelationName) -> Error {
    Error::invalid(SqlState::INVALID_TABLE_DEFINITION, format!("{table} cannot have more than one primary key"))
}

/// What the client must be told if this DDL declares constraints that are not enforced.
pub(super) fn notice(ddl: &Ddl) -> Option<String> {
    let declared = match ddl {
        Ddl::CreateTable { schema, .. } => schema.constraints.iter().collect(),
        Ddl::AlterTable { alterations, .. } => alterations
            .iter()
            .filter_map(|it| if let Alteration::AddConstraint(it) = it { Some(it) } else { None })
            .collect(),
        _ => Vec::new(),
    };
    let names = declared.iter().filter(|it| !it.kind.is_enforced()).map(|it| format!("\"{}\"", it.name)).join(", ");
    (!names.is_empty())
        .then(|| format!("Silt keeps only the name of a constraint that is not enforced, and ignores {names}"))
}
