//! Tells apart the tables of a query that have one name in different schemas.
//!
//! The later passes know a table by the last part of its name, and DataFusion lets `a.t.k` match any table that is written
//! as plain `t`. So if different things in a query go by the same name, each gets an alias of its own here, and every
//! reference to them is resolved by PostgreSQL's rules:
//!
//! ```text
//! SELECT a.t.x FROM a.t JOIN b.t USING (k)         SELECT t1.x FROM a.t AS t1 JOIN b.t AS t2 USING (k)
//! ```
//!
//! So does a table that is spelled in one way in `FROM`, and in another before a `*`. Any other query is left exactly as it is.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableAlias, TableFactor, TableWithJoins, Visitor, VisitorMut,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, RelationName, Result};
use silt_sql::walk::{walk, walk_mut};

use crate::tree::enclosed_wildcards::keep_wildcards_closed;
use crate::tree::parse::parse_stored;
use crate::tree::scopes::Scopes;
use crate::tree::syntax::{flow, name_of, outcome, quoted};

/// The target of an `UPDATE` has an alias in the query that finds its rows, so it no longer has a schema there. That query
/// puts this before the schema of a column that may be the target's. No statement can spell it.
pub const MAYBE_TARGET: &str = "\0";
/// Its control character keeps such an alias apart from a table that is really called `t #1`.
const BEFORE_NUMBER: &str = " \u{1e}#";

/// `schema_of` finds the schema of a table that is written without one.
pub fn tell_apart(query: &mut ast::Query, schema_of: &dyn Fn(&WrittenName) -> Option<String>) -> Result<()> {
    let contested = NameCensus::of(query).contested();
    give_aliases(query, contested, schema_of)
}

/// Parses a view's text in order to show it. A table that has been renamed is shown under an alias, so its schema can no longer
/// tell its columns from a namesake's. Those tables get aliases here, of a form that a client may write.
pub fn parse_to_show(sql: &str, bindings: &BTreeMap<WrittenName, RelationName>) -> Result<ast::Statement> {
    #[expect(clippy::disallowed_methods, reason = "a view's text was checked when it was printed")]
    let mut statement = parse_stored(sql)?;
    let ast::Statement::Query(query) = &mut statement else { return Ok(statement) };
    keep_wildcards_closed(query);
    let census = NameCensus::of(query);
    let has_moved = |(written, meant): (&WrittenName, &RelationName)| {
        let qualifiers = census.referred_to_with_schema.get(&written.name).into_iter().flatten();
        let mut schemas = written.schema.iter().chain(qualifiers.filter(|_| written.schema.is_none()));
        written.name != meant.name() || schemas.any(|schema| schema != meant.schema())
    };
    let mut contested = census.contested();
    contested.retain(|name| {
        census.referred_to_with_schema.contains_key(name)
            && bindings.iter().any(|it| it.0.name == *name && has_moved(it))
    });
    let schema_of = |written: &WrittenName| Some(bindings.get(written)?.schema().to_owned());
    // A whole row goes by its table's name, which is therefore kept unless a column would be lost by that.
    let mut aliased = query.clone();
    if give_numbered_aliases(&mut aliased, contested, &schema_of, " #")? {
        *query = aliased;
    }
    Ok(statement)
}

/// Gives an alias of its own to each `FROM` item that has one of these names.
pub(super) fn give_aliases(
    query: &mut ast::Query,
    contested: BTreeSet<String>,
    schema_of: &dyn Fn(&WrittenName) -> Option<String>,
) -> Result<()> {
    give_numbered_aliases(query, contested, schema_of, BEFORE_NUMBER).map(drop)
}

/// Says whether the tables' bare names would have clashed, or have found other tables.
fn give_numbered_aliases(
    query: &mut ast::Query,
    contested: BTreeSet<String>,
    schema_of: &dyn Fn(&WrittenName) -> Option<String>,
    before_number: &'static str,
) -> Result<bool> {
    if contested.is_empty() {
        return Ok(false);
    }
    let mut aliasing = Aliasing {
        contested,
        schema_of,
        before_number,
        scopes: Scopes::default(),
        queries: Vec::new(),
        aliases: 0,
        is_needed: Cell::new(false),
    };
    outcome(walk_mut(query, &mut aliasing)).map(|()| aliasing.is_needed.get())
}

/// The name that a query has for the `FROM` item with this label, which may be one of the aliases that are given here.
pub(super) fn as_written(label: &str) -> &str {
    let alias = label.rsplit_once(BEFORE_NUMBER).filter(|(_, number)| number.parse::<usize>().is_ok());
    alias.map_or(label, |(name, _)| name)
}

fn idents(name: &ObjectName) -> Vec<Ident> {
    name.0.iter().filter_map(|part| part.as_ident().cloned()).collect()
}

/// The name by which a `FROM` item is known. The flag says whether that is an alias.
fn exposed_name(factor: &TableFactor) -> Option<(WrittenName, bool)> {
    match factor {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::UNNEST { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => {
            Some((WrittenName { schema: None, name: name_of(&alias.name) }, true))
        }
        TableFactor::Table { name, args: None, .. } => {
            Some((WrittenName::from_parts(&Vec::from_iter(idents(name).iter().map(name_of))).ok()?, false))
        }
        _ => None,
    }
}

#[derive(Default)]
struct NameCensus {
    /// The schemas with which each name of a `FROM` item is written, there or before a `*`.
    spellings: BTreeMap<String, BTreeSet<Option<String>>>,
    aliases: BTreeSet<String>,
    /// The schemas with which each is written before a column.
    referred_to_with_schema: BTreeMap<String, BTreeSet<String>>,
}

impl NameCensus {
    fn of(query: &ast::Query) -> Self {
        let mut census = Self::default();
        let _ = walk(query, &mut census);
        census
    }

    fn contested(&self) -> BTreeSet<String> {
        let spelled_apart = self.spellings.iter().filter(|(_, ways)| ways.len() > 1).map(|(name, _)| name);
        // Plain `t` and an alias `t` are one spelling, but a reference with a schema can only mean the first.
        spelled_apart
            .chain(self.referred_to_with_schema.keys().filter(|name| self.aliases.contains(*name)))
            .cloned()
            .collect()
    }
}

impl Visitor for NameCensus {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let Some((WrittenName { schema, name }, is_alias)) = exposed_name(factor) {
            self.aliases.extend(is_alias.then(|| name.clone()));
            self.spellings.entry(name).or_default().insert(schema);
        }
        ControlFlow::Continue(())
    }

    /// DataFusion finds the table of a wildcard only if `FROM` spells it alike.
    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        for item in &select.projection {
            if let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) = item
                && let Ok(WrittenName { schema, name }) =
                    WrittenName::from_parts(&Vec::from_iter(idents(table).iter().map(name_of)))
            {
                self.spellings.entry(name).or_default().insert(schema);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Expr::CompoundIdentifier(path) = expr
            && let [.., schema, table, _] = &path[..]
        {
            self.referred_to_with_schema.entry(name_of(table)).or_default().insert(name_of(schema));
        }
        ControlFlow::Continue(())
    }
}

/// A `FROM` item whose name is contested.
#[derive(Clone)]
struct Namesake {
    written: WrittenName,
    /// The schema that it is in, if it is a table that had no alias.
    schema: Option<String>,
    alias: Ident,
    /// Whether the walk is past it, so that a `LATERAL` subquery sees it.
    is_passed: bool,
}

struct Aliasing<'a> {
    contested: BTreeSet<String>,
    schema_of: &'a dyn Fn(&WrittenName) -> Option<String>,
    before_number: &'static str,
    /// The namesakes of each enclosing `SELECT`, outermost first.
    scopes: Scopes<Vec<Namesake>>,
    /// For each enclosing query, whether it is a single `SELECT`, whose tables its `ORDER BY` can then see.
    queries: Vec<bool>,
    aliases: usize,
    is_needed: Cell<bool>,
}

impl Aliasing<'_> {
    fn give_aliases(&mut self, item: &mut TableWithJoins, scope: &mut Vec<Namesake>) {
        for factor in [&mut item.relation].into_iter().chain(item.joins.iter_mut().map(|join| &mut join.relation)) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
                self.give_aliases(table_with_joins, scope);
            }
            let exposed = exposed_name(factor).filter(|(written, _)| self.contested.contains(&written.name));
            let (
                Some((written, is_alias)),
                TableFactor::Table { alias, .. }
                | TableFactor::Derived { alias, .. }
                | TableFactor::UNNEST { alias, .. }
                | TableFactor::NestedJoin { alias, .. },
            ) = (exposed, factor)
            else {
                continue;
            };
            self.aliases += 1;
            let name = quoted(format!("{}{}{}", written.name, self.before_number, self.aliases));
            let columns = alias.take().map(|old| old.columns).unwrap_or_default();
            *alias = Some(TableAlias { explicit: true, name: name.clone(), columns, at: None });
            let schema = written.schema.clone().or_else(|| (self.schema_of)(&written)).filter(|_| !is_alias);
            scope.push(Namesake { written, schema, alias: name, is_passed: false });
        }
    }

    /// The alias that takes the place of a qualifier such as `t` or `a.t`, if its name is contested.
    fn alias_for(&self, qualifier: &[Ident]) -> Result<Option<Ident>> {
        let Some(name) = qualifier.last().map(name_of).filter(|name| self.contested.contains(name)) else {
            return Ok(None);
        };
        let written = WrittenName::from_parts(&Vec::from_iter(qualifier.iter().map(name_of)))?;
        let innermost = |is_meant: &dyn Fn(&Namesake) -> bool| {
            let matches =
                |scope| Vec::from_iter(<[Namesake]>::iter(scope).filter(|it| it.written.name == name && is_meant(it)));
            self.scopes.iter().rev().map(|scope| matches(scope)).find(|found| !found.is_empty())
        };
        let found = match written.schema.as_deref() {
            // Only the target of an `UPDATE` can have an alias that is also the name of a table beside it.
            None => innermost(&|_| true).map(|found| match found[..] {
                [target, ref others @ ..] if target.schema.is_none() && others.iter().all(|it| it.schema.is_some()) => {
                    vec![target]
                }
                _ => found,
            }),
            Some(marked) if let Some(schema) = marked.strip_prefix(MAYBE_TARGET) => {
                let target = || self.scopes.iter().flatten().find(|it| it.written.name == name).map(|it| vec![it]);
                innermost(&|it| it.schema.as_deref() == Some(schema)).or_else(target)
            }
            // The table of a view may have left the schema that the view's text still gives it.
            Some(_) => {
                innermost(&|it| it.schema == written.schema).or_else(|| innermost(&|it| it.written.schema.is_none()))
            }
        };
        match found.as_deref() {
            Some([only]) => {
                let is_nearest =
                    matches!(innermost(&|_| true).as_deref(), Some([nearest]) if nearest.alias == only.alias);
                self.is_needed.update(|earlier| earlier || !is_nearest);
                Ok(Some(only.alias.clone()))
            }
            Some(_) => {
                Err(Error::invalid(SqlState::AMBIGUOUS_TABLE, format!("table reference \"{name}\" is ambiguous")))
            }
            None => Err(Error::invalid(
                SqlState::UNDEFINED_TABLE,
                format!("missing FROM-clause entry for table \"{written}\""),
            )),
        }
    }

    fn respell_wildcard(&self, qualifier: &mut ObjectName) -> Result<()> {
        if let Some(alias) = self.alias_for(&idents(qualifier))? {
            *qualifier = alias.into();
        }
        Ok(())
    }

    fn respell(&self, expr: &mut Expr) -> Result<()> {
        match expr {
            Expr::CompoundIdentifier(path) => {
                let column_at = path.len() - 1;
                if let Some(alias) = self.alias_for(&path[..column_at])? {
                    path.splice(..column_at, [alias]);
                }
            }
            // The parser reads `t.a[1]` as the fields `a` and `[1]` of `t`.
            Expr::CompoundFieldAccess { root, access_chain } if let Expr::Identifier(first) = &**root => {
                let fields = access_chain.iter().map_while(|access| match access {
                    AccessExpr::Dot(Expr::Identifier(field)) => Some(field.clone()),
                    _ => None,
                });
                let path = Vec::from_iter([first.clone()].into_iter().chain(fields));
                if let Some(alias) = self.alias_for(&path[..path.len() - 1])? {
                    **root = Expr::Identifier(alias);
                    access_chain.drain(..path.len() - 2);
                }
            }
            Expr::QualifiedWildcard(qualifier, _) => self.respell_wildcard(qualifier)?,
            Expr::Function(ast::Function { args: FunctionArguments::List(list), .. }) => {
                for argument in &mut list.args {
                    if let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(qualifier)) = argument {
                        self.respell_wildcard(qualifier)?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl VisitorMut for Aliasing<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        self.queries.push(matches!(*query.body, SetExpr::Select(_)));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        if self.queries.pop() == Some(true) {
            self.scopes.pop();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let mut scope = Vec::new();
        select.from.iter_mut().for_each(|item| self.give_aliases(item, &mut scope));
        self.is_needed.update(|earlier| earlier || !scope.iter().map(|it| &it.written.name).all_unique());
        self.scopes.push(scope);
        flow(select.projection.iter_mut().try_for_each(|item| match item {
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                self.respell_wildcard(name)
            }
            _ => Ok(()),
        }))
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        if self.queries.last() != Some(&true) {
            self.scopes.pop();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.scopes.enter_item(factor, |scope| scope.iter().filter(|it| it.is_passed).cloned().collect());
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.scopes.leave_item(factor);
        let name = exposed_name(factor).map(|(written, _)| written.name);
        for namesake in self.scopes.last_mut().into_iter().flatten() {
            namesake.is_passed |= name.as_ref() == Some(&namesake.alias.value);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(self.respell(expr))
    }
}
