//! Which outer query's column a name means, where DataFusion would find another's.
//!
//! A plan knows an outer column only by its name and its table's, and takes the nearest that fits. That is SQL's rule too, but in
//! two places DataFusion sees more tables than SQL does:
//!
//! - It copies a `WITH` query to each place that reads it, where other tables may be nearer.
//! - It lets a `LATERAL` subquery see the tables beside each subquery that encloses it, and those as near as the outer query's.
//!   After a right or full join it also sees twice each column that the join has made nullable.
//!
//! So in those places a name is written with its table, and a table that shares its name with another gets an alias.
//!
//! DataFusion also reads `t.x` as a field of a column `t`, if that is nearer than the table `t`. Such a table gets an alias too.

use std::collections::{BTreeSet, HashSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, Distinct, Expr, GroupByExpr, JoinOperator, OrderBy, Query, Select, TableFactor, TableWithJoins,
    VisitorMut,
};
use itertools::Itertools;
use silt_core::Result;
use silt_core::names::WrittenName;
use silt_sql::walk::walk_mut;

use super::namesakes::give_aliases;
use crate::tree::columns::{NameLookup, Visible, VisibleColumns, label};
use crate::tree::names;
use crate::tree::syntax::name_of;

/// Writes those names with their tables, and gives an alias to each table that needs one. `schema_of` finds the schema of a
/// table that is written without one.
pub fn qualify(
    query: &mut Query,
    relations: &dyn NameLookup,
    schema_of: &dyn Fn(&WrittenName) -> Option<String>,
) -> Result<()> {
    let mut survey = NestingSurvey::default();
    let _ = walk_mut(query, &mut survey);
    let is_at_risk = survey.is_at_risk || (survey.has_lateral && survey.has_right_join);
    if !is_at_risk {
        let hidden = if survey.has_subquery { hidden_tables(query, relations) } else { BTreeSet::new() };
        return give_aliases(query, hidden, schema_of);
    }
    // The aliases must come first, or a nearer table of the same name would take a name that has been written with its table.
    // So a copy shows which tables need one.
    let mut copy = query.clone();
    let referred_to = qualify_at_risk(&mut copy, relations);
    let mut contested = hidden_tables(&mut copy, relations);
    contested.extend(survey.tables.into_iter().duplicates().filter(|table| referred_to.contains(table)));
    give_aliases(query, contested, schema_of)?;
    qualify_at_risk(query, relations);
    Ok(())
}

/// Returns the tables that DataFusion could take for others of their names.
fn qualify_at_risk(query: &mut Query, relations: &dyn NameLookup) -> BTreeSet<String> {
    let mut qualifier = OuterNameQualifier {
        columns: VisibleColumns::new(relations),
        scopes: Vec::new(),
        queries: Vec::new(),
        tables: BTreeSet::new(),
    };
    let _ = walk_mut(query, &mut qualifier);
    qualifier.tables
}

fn hidden_tables(query: &mut Query, relations: &dyn NameLookup) -> BTreeSet<String> {
    let mut finder =
        HiddenTableFinder { columns: VisibleColumns::new(relations), scopes: Vec::new(), found: BTreeSet::new() };
    let _ = walk_mut(query, &mut finder);
    finder.found
}

/// Most queries have neither place, and are spared the listing of their columns.
#[derive(Default)]
struct NestingSurvey {
    depth: usize,
    tables: Vec<String>,
    has_subquery: bool,
    has_lateral: bool,
    /// A full join counts too.
    has_right_join: bool,
    is_at_risk: bool,
}

impl NestingSurvey {
    fn note_joins(&mut self, from: &TableWithJoins) {
        use JoinOperator::{FullOuter, Right, RightOuter};
        self.has_right_join |=
            from.joins.iter().any(|join| matches!(join.join_operator, Right(_) | RightOuter(_) | FullOuter(_)));
    }
}

impl VisitorMut for NestingSurvey {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.has_subquery |= self.depth > 0;
        self.is_at_risk |= self.depth > 0 && query.with.is_some();
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.from.iter().for_each(|from| self.note_joins(from));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            self.note_joins(table_with_joins);
        }
        let is_lateral = matches!(factor, TableFactor::Derived { lateral: true, .. });
        self.has_lateral |= is_lateral;
        self.is_at_risk |= self.depth > 1 && is_lateral;
        self.tables.extend(label(factor));
        ControlFlow::Continue(())
    }
}

/// What one query shows to the part of it that is being visited.
#[derive(Default)]
struct ShownColumns {
    /// Those of its `FROM` clause, or `None` if they cannot be listed.
    columns: Option<Vec<Visible>>,
    /// The names of its results, once the walk has come to the keys, which alone may use them.
    results: HashSet<String>,
    /// Its `DISTINCT`, `GROUP BY` and `HAVING`, which are kept out of the walk until the rest of the `SELECT` has been visited.
    keys: Option<(Option<Distinct>, GroupByExpr, Option<Expr>)>,
    /// The tables of its `FROM` clause that have been visited.
    tables_passed: HashSet<String>,
    place: Place,
}

/// What lasts through all the `SELECT`s of a query.
struct OpenQuery {
    is_one_select: bool,
    /// The `ORDER BY` of a set operation means only its results, so it is kept out of the walk.
    order: Option<OrderBy>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Place {
    #[default]
    Expression,
    With,
    Subquery,
    LateralSubquery,
}

impl ShownColumns {
    fn shows(&self, column: &Visible) -> bool {
        match self.place {
            Place::Expression => true,
            Place::With | Place::Subquery => false,
            Place::LateralSubquery => column.table.as_ref().is_none_or(|table| self.tables_passed.contains(table)),
        }
    }
}

struct OuterNameQualifier<'a> {
    columns: VisibleColumns<'a>,
    /// One for each enclosing query, innermost last.
    scopes: Vec<ShownColumns>,
    queries: Vec<OpenQuery>,
    /// The tables to which a name in one of those places refers.
    tables: BTreeSet<String>,
}

impl OuterNameQualifier<'_> {
    fn scope(&mut self) -> &mut ShownColumns {
        self.scopes.last_mut().expect("the walk begins with a query")
    }

    /// The column that a name means, if DataFusion may find another. The flag says whether it may even if given the table.
    fn at_risk(&self, table: Option<String>, name: &str) -> Option<(Visible, bool)> {
        let mut is_at_risk = false;
        let mut is_in_lateral = false;
        for scope in self.scopes.iter().rev() {
            let is_it = |column: &&Visible| column.name == name && (table.is_none() || column.table == table);
            let (shown, hidden): (Vec<_>, Vec<_>) =
                scope.columns.as_ref()?.iter().filter(is_it).partition(|column| scope.shows(column));
            is_in_lateral |= scope.place == Place::LateralSubquery;
            match shown[..] {
                [] => is_at_risk |= scope.place == Place::With || (is_in_lateral && !hidden.is_empty()),
                // A bare name is ambiguous to DataFusion if the next query out has it too.
                [only] => return (is_at_risk || is_in_lateral).then(|| (only.clone(), is_at_risk)),
                _ => return None,
            }
        }
        None
    }
}

impl VisitorMut for OuterNameQualifier<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let columns = self.columns.enter(query).ok().map(|()| Vec::new());
        let place = if query.with.is_some() { Place::With } else { Place::Expression };
        self.scopes.push(ShownColumns { columns, place, ..ShownColumns::default() });
        let is_one_select = query.body.as_select().is_some();
        self.queries.push(OpenQuery { is_one_select, order: query.order_by.take_if(|_| !is_one_select) });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        query.order_by = query.order_by.take().or(self.queries.pop().and_then(|open| open.order));
        self.scopes.pop();
        self.columns.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let columns = self.columns.of_from(&mut select.from.clone()).ok();
        let group_by = std::mem::replace(&mut select.group_by, GroupByExpr::Expressions(Vec::new(), Vec::new()));
        let keys = Some((select.distinct.take(), group_by, select.having.take()));
        *self.scope() = ShownColumns { columns, keys, ..ShownColumns::default() };
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.scope().results = select.projection.iter().filter_map(names::of_item).collect();
        (select.distinct, select.group_by, select.having) =
            self.scope().keys.take().expect("they were kept on the way in");
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            walk_mut(keys, self)?;
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            walk_mut(keys, self)?;
        }
        select.having.iter_mut().try_for_each(|having| walk_mut(having, self))?;
        if !self.queries.last().is_some_and(|open| open.is_one_select) {
            *self.scope() = ShownColumns { columns: Some(Vec::new()), ..ShownColumns::default() };
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Derived { lateral, .. } = factor {
            self.scope().place = if *lateral { Place::LateralSubquery } else { Place::Subquery };
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        self.scope().place = Place::Expression;
        self.scope().tables_passed.extend(label(factor));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let (table, name) = match &*expr {
            Expr::Identifier(name) => (None, name_of(name)),
            Expr::CompoundIdentifier(path) if let [.., table, name] = &path[..] => {
                (Some(name_of(table)), name_of(name))
            }
            _ => return ControlFlow::Continue(()),
        };
        let may_be_result = table.is_none() && self.scope().results.contains(&name);
        if let Some((column, needs_alias)) = self.at_risk(table, &name) {
            self.tables.extend(column.table.filter(|_| needs_alias));
            if matches!(expr, Expr::Identifier(_)) && !may_be_result {
                *expr = column.expr;
            }
        }
        ControlFlow::Continue(())
    }
}

/// Finds the tables that a subquery names, and that a nearer column of the same name would hide.
struct HiddenTableFinder<'a> {
    columns: VisibleColumns<'a>,
    /// The columns of the `FROM` clause of each enclosing query, innermost last. They outlast a `SELECT`, for `ORDER BY` to use.
    scopes: Vec<Vec<Visible>>,
    found: BTreeSet<String>,
}

impl VisitorMut for HiddenTableFinder<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.columns.enter(query).ok();
        self.scopes.push(Vec::new());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.scopes.pop();
        self.columns.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let columns = self.columns.of_from(&mut select.from.clone()).unwrap_or_default();
        *self.scopes.last_mut().expect("a SELECT is in a query") = columns;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let name = match &*expr {
            Expr::CompoundIdentifier(path) if let [.., table, _] = &path[..] => name_of(table),
            Expr::CompoundFieldAccess { root, access_chain }
                if let (Expr::Identifier(table), Some(AccessExpr::Dot(_))) = (&**root, access_chain.first()) =>
            {
                name_of(table)
            }
            _ => return ControlFlow::Continue(()),
        };
        let has_table = |scope: &Vec<Visible>| scope.iter().any(|column| column.table.as_ref() == Some(&name));
        if let Some(level) = self.scopes.iter().rposition(has_table)
            && self.scopes[level + 1..].iter().flatten().any(|column| column.name == name)
        {
            self.found.insert(name);
        }
        ControlFlow::Continue(())
    }
}
