//! The types to which `EXECUTE` assigns the arguments of parameters that were not declared.
//!
//! PostgreSQL gives a parameter the type of the first place that it analyses. Silt plans in another order, and a type that is too
//! narrow would round an argument. So each place is described on its own, and a type counts only if all places agree on it.
//!
//! Even then it is only a hint, because a description takes `sum(bigint)` for an integer, for example. The rules for quoted
//! literals know the true type. So a time or a `REAL` is passed as such a literal, and a number is rounded only where `'0.5'` is
//! refused.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Result};
use silt_query::ResultColumn;
use silt_sql::PgType;

use super::Session;
use super::prepared::Prepared;
use super::statement::Statement;
use super::words::{StatementWords, parameter_number};

impl Session {
    /// The type of each argument's parameter. One that nothing decides has the type of its argument.
    pub(super) async fn argument_types(&mut self, prepared: &Prepared, given: &[ResultColumn]) -> Result<Vec<PgType>> {
        use ColumnType::*;
        let mut types = Vec::from_iter(given.iter().map(|argument| argument.ty));
        // For each parameter, its places among all those that are open, with their types. They are planned only if they matter.
        let mut places = None;
        let mut listed = None;
        for (index, ty) in types.iter_mut().enumerate() {
            if let Some(known) = prepared.parameter_type(index) {
                *ty = known;
                continue;
            }
            let Some(from @ (Numeric { .. } | Real | Double | Date | Timestamp | TimestampTz)) = ty.as_column() else {
                continue;
            };
            if listed.get_or_insert_with(|| listed_parameters(prepared)).contains(&(index + 1)) {
                continue;
            }
            if places.is_none() {
                let (statement, indexes) = number_places(prepared, None);
                let described = self.describe_places(statement).await?.unwrap_or_default();
                places = Some(indexes.into_iter().zip(described.into_iter().enumerate()).into_group_map());
            }
            let Some(own) = places.as_ref().and_then(|all: &HashMap<_, _>| all.get(&index)) else { continue };
            let agreed = own.iter().map(|(_, ty)| ty.and_then(PgType::as_column)).all_equal_value();
            match (from, agreed.ok().flatten()) {
                (Numeric { .. }, Some(Real)) => *ty = PgType::TEXT,
                (Date | Timestamp | TimestampTz, Some(to @ (Date | Timestamp | TimestampTz))) if from != to => {
                    *ty = PgType::TEXT;
                }
                (Numeric { .. } | Real | Double, Some(to @ (SmallInt | Int | BigInt))) => {
                    let mut is_integer = true;
                    for &(place, _) in own {
                        let (statement, _) = number_places(prepared, Some(place));
                        is_integer =
                            is_integer && self.describe_places(statement).await? == Err(SqlState::INVALID_TEXT);
                    }
                    if is_integer {
                        *ty = to.into();
                    }
                }
                _ => {}
            }
        }
        Ok(types)
    }

    /// The types of a statement's parameters, or the code of an error that is its own fault. Some statements can be planned only
    /// with their values. Any other error is passed on, so that an answer never depends on the node's load.
    async fn describe_places(&mut self, statement: Statement) -> Result<Result<Vec<Option<PgType>>, SqlState>> {
        let is_own = |code: SqlState| ["0A", "22", "42", "54", "XX000"].iter().any(|it| code.as_str().starts_with(it));
        match Box::pin(self.infer(&Prepared::new(statement, Vec::new()))).await {
            Ok((types, _)) => Ok(Ok(types)),
            Err(error) if is_own(error.sql_state()) => Ok(Err(error.sql_state())),
            Err(error) => Err(error),
        }
    }
}

/// The numbers of the parameters that may be items of the list of an `IN` or an `ANY`. Both a description and a quoted literal
/// take the type of its subject there, though another item may have a wider one.
fn listed_parameters(prepared: &Prepared) -> HashSet<usize> {
    let (Statement::Query(sql) | Statement::Write(sql)) = &prepared.statement else { return HashSet::new() };
    let starts_list = |word: &str| ["in", "any", "some", "all"].iter().any(|it| it.eq_ignore_ascii_case(word));
    let pairs = StatementWords::new(sql).skip_while(|word| !starts_list(word)).tuple_windows();
    pairs
        .filter(|(before, _)| ["(", "[", ","].contains(before))
        .filter_map(|(_, word)| parameter_number(word))
        .collect()
}

/// The statement with a number of its own for each place of an open parameter, and the index of the parameter that was there.
/// The other parameters become nulls of their types, and the `probed` place gets a quoted fraction.
fn number_places(prepared: &Prepared, probed: Option<usize>) -> (Statement, Vec<usize>) {
    let (Statement::Query(sql) | Statement::Write(sql)) = &prepared.statement else {
        return (Statement::Empty, Vec::new());
    };
    let (mut numbered, mut indexes, mut copied_bytes) = (String::new(), Vec::new(), 0);
    for word in StatementWords::new(sql) {
        let Some(index) = parameter_number(word).and_then(|number| number.checked_sub(1)) else { continue };
        let start = word.as_ptr().addr() - sql.as_ptr().addr();
        numbered += &sql[copied_bytes..start];
        copied_bytes = start + word.len();
        numbered += &match prepared.parameter_type(index) {
            Some(ty) => format!("CAST(NULL AS {ty})"),
            None => {
                indexes.push(index);
                if probed == Some(indexes.len() - 1) { "'0.5'".to_owned() } else { format!("${}", indexes.len()) }
            }
        };
    }
    numbered += &sql[copied_bytes..];
    let kind = if matches!(prepared.statement, Statement::Query(_)) { Statement::Query } else { Statement::Write };
    (kind(numbered.into()), indexes)
}
