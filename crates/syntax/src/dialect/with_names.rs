//! Gives each `WITH` query a name that nothing else in the statement has.
//!
//! ```text
//! WITH t AS (SELECT * FROM t) SELECT * FROM t       WITH "t @1" AS (SELECT * FROM t) SELECT * FROM "t @1" AS t
//! ```
//!
//! This is the first pass, so no other needs to know which names a `WITH` hides. In the plan, whatever has such a name is a copy of
//! that one query.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Query, TableAlias, TableFactor, VisitorMut, With};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::walk::walk_mut;

use crate::tree::syntax::{last_name, name_of, outcome, quoted};

/// The `WITH` queries of one text, by their new names.
pub type Declarations = BTreeMap<String, Declaration>;

pub struct Declaration {
    pub written_name: String,
    /// Whether its `WITH` stands before the whole text.
    pub is_outermost: bool,
}

/// `numbers` counts the names for the whole query, with its views.
pub fn make_unique(query: &mut Query, numbers: &Cell<usize>) -> Result<Declarations> {
    let mut renamer = WithRenamer { numbers, declarations: Declarations::new(), open: Vec::new() };
    outcome(walk_mut(query, &mut renamer)).map(|()| renamer.declarations)
}

struct WithRenamer<'a> {
    numbers: &'a Cell<usize>,
    declarations: Declarations,
    /// One for each enclosing query, innermost last.
    open: Vec<OpenWith>,
}

#[derive(Default)]
struct OpenWith {
    /// The new names of those of its queries that are in scope, by their old ones.
    new_names: BTreeMap<String, String>,
    /// The clause is kept out of its query while that is visited, since it has been visited already.
    clause: Option<With>,
}

impl VisitorMut for WithRenamer<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let level = self.open.len();
        self.open.push(OpenWith::default());
        let Some(mut with) = query.with.take() else { return ControlFlow::Continue(()) };
        let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
        for table in &mut with.cte_tables {
            let old = name_of(&table.alias.name);
            if !seen.insert(old.clone()) {
                let message = format!("WITH query name \"{old}\" specified more than once");
                return ControlFlow::Break(Error::invalid(SqlState::DUPLICATE_ALIAS, message));
            }
            self.numbers.update(|count| count + 1);
            let new = format!("{old} @{}", self.numbers.get());
            table.alias.name = quoted(&new);
            self.declarations.insert(new.clone(), Declaration { written_name: old.clone(), is_outermost: level == 0 });
            names.push((old, new));
        }
        if with.recursive {
            self.open[level].new_names.extend(names.clone());
        }
        for (table, (old, new)) in with.cte_tables.iter_mut().zip(names) {
            walk_mut(&mut table.query, self)?;
            self.open[level].new_names.insert(old, new);
        }
        self.open[level].clause = Some(with);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        query.with = self.open.pop().and_then(|open| open.clause);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, args: None, alias, .. } = factor
            && name.0.len() == 1
            && let old = last_name(name)
            && let Some(new) = self.open.iter().rev().find_map(|open| open.new_names.get(&old))
        {
            *name = quoted(new).into();
            alias.get_or_insert(TableAlias { explicit: true, name: quoted(old), columns: Vec::new(), at: None });
        }
        ControlFlow::Continue(())
    }
}
