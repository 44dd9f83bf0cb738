//! Which statements put their `WITH` before more than one query. Those queries must agree about its rows.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Insert, OnConflictAction, OnInsert, SetExpr, Statement, Visitor};
use silt_sql::walk::{Tree, walk, walk_relations};

pub(super) fn may_read_again(with: Option<&ast::With>, statement: &Statement) -> bool {
    match statement {
        // After a conflict, their query runs again for the rows that have changed.
        Statement::Update(_) | Statement::Delete(_) => with.is_some(),
        Statement::Insert(insert) => match insert.source.as_deref() {
            // Its rows are computed a batch at a time.
            Some(source) if matches!(*source.body, SetExpr::Values(_)) => with.is_some() || source.with.is_some(),
            _ => with.is_some() && clauses_read_a_relation(insert),
        },
        _ => false,
    }
}

fn clauses_read_a_relation(insert: &Insert) -> bool {
    let in_update = match &insert.on {
        Some(OnInsert::OnConflict(clause)) if let OnConflictAction::DoUpdate(update) = &clause.action => {
            update.assignments.iter().map(|it| &it.value).chain(&update.selection).any(reads_a_relation)
        }
        _ => false,
    };
    in_update || insert.returning.as_ref().is_some_and(reads_a_relation)
}

fn reads_a_relation(clause: &impl Tree) -> bool {
    walk_relations(clause, |_| ControlFlow::Break(())).is_break()
}

pub(super) fn has_subquery(clause: &impl Tree) -> bool {
    struct FindsSubquery;

    impl Visitor for FindsSubquery {
        type Break = ();

        fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            ControlFlow::Break(())
        }
    }

    walk(clause, &mut FindsSubquery).is_break()
}
