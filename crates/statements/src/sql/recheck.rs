//! How little of an `UPDATE` or `DELETE` must run again, for a row that someone else has written meanwhile.
//!
//! Its subqueries and other tables cost as much for one row as for all. If every round after a conflict read them again, the rounds would
//! never get shorter, and the last would hold its lock for that long. But they are read as of the first snapshot. So a part of the statement
//! gives the same result again, unless a column that it names has changed:
//!
//! ```text
//! UPDATE t SET n = n + 1 WHERE owner IN (SELECT …)
//!
//! the other writer changed     what is needed
//! note                         nothing: the first result's n goes into the new row
//! n                            the SET alone
//! owner                        the whole query
//! ```

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast;
use silt_core::{Datum, Result, Schema, row};
use silt_sql::walk::walk_relations;
use silt_txn::values::literal::parameters_in;
use silt_txn::values::syntax;

use super::column_source::ColumnSource;

/// A value from one of these must not be older than the write that it follows.
const RISING_FUNCTIONS: [&str; 2] = ["clock_timestamp", "nextval"];

#[derive(Clone, Copy)]
pub(super) enum Recheck {
    Nothing,
    Assignments,
    Everything,
}

/// The columns that must be unchanged for each shortcut. They are absent if that shortcut cannot be taken, or would gain nothing.
#[derive(Default)]
pub(super) struct RecheckRules {
    for_nothing: Option<Vec<usize>>,
    for_assignments: Option<Vec<usize>>,
}

impl RecheckRules {
    /// The target is the query's first table.
    pub fn of(query: &ast::Query, alias: &str, schema: &Schema, columns: &[(usize, ColumnSource)]) -> Self {
        let mut rest = query.clone();
        let select = syntax::select_of(&mut rest);
        select.from.remove(0);
        let computed = columns.iter().filter_map(|(_, source)| match *source {
            ColumnSource::Computed(output) => Some(select.projection[output].clone()),
            _ => None,
        });
        select.projection = computed.collect();
        // A parameter may take its type from the condition.
        let assigned = parameters_in(&select.projection);
        let condition = select.selection.as_ref().filter(|condition| {
            select.from.is_empty() && parameters_in(*condition).iter().all(|it| !assigned.contains(it))
        });
        let for_assignments = condition.map(|it| columns_named(&it.to_string(), alias, schema));
        if walk_relations(&rest, |_| ControlFlow::Break(())).is_continue() {
            return Self::default();
        }
        let text = rest.to_string().to_ascii_lowercase();
        let may_keep_result = schema.version_column.is_none()
            && !RISING_FUNCTIONS.iter().any(|name| text.contains(name))
            && !columns.iter().any(|(_, source)| matches!(source, ColumnSource::Generated));
        Self { for_nothing: may_keep_result.then(|| columns_named(&text, alias, schema)), for_assignments }
    }

    pub fn has_shortcut(&self) -> bool {
        self.for_nothing.is_some() || self.for_assignments.is_some()
    }

    pub fn needed(&self, schema: &Schema, old_row: &[u8], new_row: &[u8]) -> Result<Recheck> {
        let (mut old, mut new) = (Vec::new(), Vec::new());
        row::decode(schema, old_row, &mut old)?;
        row::decode(schema, new_row, &mut new)?;
        let is_same = |&column: &usize| match (old[column], new[column]) {
            (Datum::Float(old), Datum::Float(new)) => old.to_bits() == new.to_bits(),
            (Datum::Numeric(old), Datum::Numeric(new)) => old.as_bytes() == new.as_bytes(),
            (old, new) => old == new,
        };
        let holds = |columns: &Option<Vec<usize>>| columns.as_ref().is_some_and(|it| it.iter().all(is_same));
        Ok(match (holds(&self.for_nothing), holds(&self.for_assignments)) {
            (true, _) => Recheck::Nothing,
            (false, true) => Recheck::Assignments,
            (false, false) => Recheck::Everything,
        })
    }
}

/// Every column of the target that this SQL may read. Searching its text finds too many, which is harmless, and no form of syntax can
/// hide one from it. Any use of the alias but before a column's name counts as one of the whole row.
fn columns_named(sql: &str, alias: &str, schema: &Schema) -> Vec<usize> {
    let plain = |text: &str| text.to_ascii_lowercase().replace('"', "");
    let (sql, names) = (plain(sql), Vec::from_iter(schema.columns.iter().map(|column| plain(&column.name))));
    let ends_word = |rest: &str| !rest.starts_with(is_in_word);
    let is_column = |rest: &str| names.iter().any(|name| rest.strip_prefix(name).is_some_and(ends_word));
    let is_whole = after_word(&sql, &plain(alias)).any(|rest| !rest.strip_prefix('.').is_some_and(is_column));
    let is_odd = |name: &str| name.is_empty() || !name.chars().all(is_in_word);
    if is_whole || is_odd(&plain(alias)) || names.iter().any(|name| is_odd(name)) {
        return (0..names.len()).collect();
    }
    (0..names.len()).filter(|&index| after_word(&sql, &names[index]).next().is_some()).collect()
}

/// What follows each occurrence of a whole word.
fn after_word<'a>(text: &'a str, word: &'a str) -> impl Iterator<Item = &'a str> {
    let starts = text.match_indices(word).filter(|&(at, _)| !text[..at].ends_with(is_in_word));
    starts.map(|(at, _)| &text[at + word.len()..]).filter(|rest| !rest.starts_with(is_in_word))
}

fn is_in_word(letter: char) -> bool {
    letter == '_' || letter.is_alphanumeric()
}

#[cfg(test)]
mod tests {
    use silt_core::ColumnType::Int;

    use super::*;

    #[test]
    fn no_column_that_may_be_read_is_missed() {
        let schema = Schema::new(&[("id", Int), ("n", Int), ("Note", Int)], 1);
        let named = |sql| columns_named(sql, "t", &schema);
        assert_eq!(named("N + 1 IN (SELECT nn FROM other)"), [1]);
        assert_eq!(named("\"t\".\"Note\" = t.id"), [0, 2]);
        for whole_row in ["t IS NULL", "to_json(t.*)", "(SELECT \"t\".*)", "(T).n", "t.to_json"] {
            assert_eq!(named(whole_row), [0, 1, 2], "{whole_row}");
        }
    }
}
