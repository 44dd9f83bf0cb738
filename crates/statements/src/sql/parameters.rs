//! Finding where a statement's parameters stand, which gives them their types.
//!
//! A driver converts each value to that type, and some cut off a fraction or a time of day without a word. So in
//! `UPDATE t SET day = $1 WHERE at < $1`, the parameter must be a timestamp, as it is in PostgreSQL, which reads `WHERE` first.

use std::collections::{HashMap, HashSet};

use datafusion::sql::sqlparser::ast::{self, Expr};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Column, ColumnType, Error, Result};
use silt_sql::types::PgType;
use silt_sql::walk::Tree;
use silt_txn::overlay::Substitute;
use silt_txn::values::literal::{self, Bindings};
use silt_txn::workspace::Workspace;

/// Where a statement's parameters stand: straight in a column, or somewhere in a query that it would run.
#[derive(Default)]
pub(super) struct ParameterPlaces {
    pub parameters: Vec<(usize, PgType)>,
    /// The first of these computes the new values.
    pub queries: Vec<ast::Query>,
    /// What PostgreSQL reads before the new values of an `UPDATE` or a `MERGE`, in order: the choice of rows, then `RETURNING`.
    pub earlier: Vec<ast::Query>,
    /// Whether each parameter is first named straight in a column, or in something that is computed.
    pub is_first_plain: HashMap<usize, bool>,
    pub substitutes: Vec<Substitute>,
}

impl ParameterPlaces {
    /// Notes the value of a column, and says whether it is just a parameter.
    pub fn take(&mut self, expr: &Expr, column: &Column) -> bool {
        let Some(index) = literal::as_parameter(expr) else {
            self.note_computed(expr);
            return false;
        };
        self.parameters.push((index, column.ty.into()));
        self.is_first_plain.entry(index).or_insert(true);
        true
    }

    pub fn note_computed(&mut self, tree: &impl Tree) {
        for index in literal::parameters_in(tree) {
            self.is_first_plain.entry(index).or_insert(false);
        }
    }

    /// Each parameter has the type of its column or its first query, unless the place that PostgreSQL reads first keeps more of it,
    /// or is a time without a zone.
    pub async fn types(self, workspace: &mut Workspace, bindings: &Bindings) -> Result<Vec<Option<PgType>>> {
        let (mut places, mut read_first) = (self.parameters, HashMap::new());
        for (number, query) in self.queries.into_iter().enumerate() {
            let inferred = infer(workspace, query, &self.substitutes, bindings).await?;
            if number == 0 {
                let is_computed = |(index, _): &(usize, PgType)| self.is_first_plain.get(index) == Some(&false);
                read_first.extend(inferred.iter().copied().filter(is_computed));
            }
            places.extend(inferred);
        }
        let repeated: HashSet<_> = places.iter().map(|&(index, _)| index).duplicates().collect();
        let is_repeated = |index: &usize| self.is_first_plain.contains_key(index) && repeated.contains(index);
        for query in self.earlier.into_iter().rev().filter(|it| literal::parameters_in(it).iter().any(is_repeated)) {
            // It may not be possible to type it without the new values.
            read_first.extend(infer(workspace, query, &self.substitutes, bindings).await.unwrap_or_default());
        }
        let mut types = Vec::new();
        for (index, ty) in places {
            types.resize(types.len().max(index + 1), None);
            let wins = |first: &&PgType| {
                // A driver that is asked for an instant reads a time without a zone in its own zone.
                let is_local =
                    first.as_column() == Some(ColumnType::Timestamp) && ty.as_column() == Some(ColumnType::TimestampTz);
                is_local || (first.is_array == ty.is_array && first.keeps_more_than(ty))
            };
            types[index].get_or_insert(*read_first.get(&index).filter(wins).unwrap_or(&ty));
        }
        Ok(types)
    }
}

pub(super) fn both_text_and_char(index: usize) -> Error {
    let message = format!("${} ends in a space, and may be both a text and a CHAR", index + 1);
    Error::invalid(SqlState::AMBIGUOUS_PARAMETER, message).with_hint("Declare its type, or use two parameters.")
}

/// Each place of a parameter in the query, with the type that the query gives that parameter.
async fn infer(
    workspace: &mut Workspace,
    query: ast::Query,
    substitutes: &[Substitute],
    bindings: &Bindings,
) -> Result<Vec<(usize, PgType)>> {
    let used = literal::parameters_in(&query);
    if used.is_empty() {
        return Ok(Vec::new());
    }
    let mut scope = workspace.scope_of(&query).await?;
    scope.substitutes.extend_from_slice(substitutes);
    let inferred = workspace.resources().engine.describe(bindings.query(query, &scope)).await?.parameters;
    Ok(used.into_iter().filter_map(|index| Some((index, *inferred.get(index)?))).collect())
}
