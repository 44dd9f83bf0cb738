//! What the enclosing `SELECT`s show to the part of a query that a walk has reached.

use std::ops::{Deref, DerefMut};

use datafusion::sql::sqlparser::ast::TableFactor;

/// A stack with one `T` for each scope that can be seen, innermost last.
pub struct Scopes<T> {
    visible: Vec<T>,
    /// For each enclosing subquery in `FROM`: the scope of that clause, and how many others lie outside it.
    hidden: Vec<(Option<T>, usize)>,
}

impl<T> Default for Scopes<T> {
    fn default() -> Self {
        Self { visible: Vec::new(), hidden: Vec::new() }
    }
}

impl<T> Scopes<T> {
    /// A subquery in `FROM` does not see that same clause. If it is `LATERAL`, it sees what `before_it` leaves of the clause.
    pub fn enter_item(&mut self, item: &TableFactor, before_it: impl FnOnce(&T) -> T) {
        if let TableFactor::Derived { lateral, .. } = item {
            let clause = self.visible.pop();
            let outside = self.visible.len();
            self.visible.extend(clause.as_ref().filter(|_| *lateral).map(before_it));
            self.hidden.push((clause, outside));
        }
    }

    pub fn leave_item(&mut self, item: &TableFactor) {
        if let Some((clause, outside)) = self.hidden.pop_if(|_| matches!(item, TableFactor::Derived { .. })) {
            self.visible.truncate(outside);
            self.visible.extend(clause);
        }
    }
}

impl<T> Deref for Scopes<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.visible
    }
}

impl<T> DerefMut for Scopes<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.visible
    }
}
