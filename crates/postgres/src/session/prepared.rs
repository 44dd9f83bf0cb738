//! Prepared statements, whether the protocol's `Parse` or SQL's `PREPARE` made them. They last as long as the session.
//!
//! A prepared statement keeps its text and not a plan, because each execution has its own snapshot and is pruned by its
//! own values.

use std::sync::{Arc, OnceLock};

use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_query::ResultColumn;
use silt_sql::PgType;

use super::Session;
use super::diagnosis::with_position;
use super::statement::Statement;

const MAX_STATEMENTS: usize = 10_000;
const MAX_STATEMENT_BYTES: usize = 128 << 20;

pub(super) struct Prepared {
    pub statement: Statement,
    /// The OID of each parameter's type, or zero where the client left the type open.
    pub declared_oids: Vec<u32>,
    /// This is filled in the first time that the statement's types are needed, and never changes afterwards.
    pub described: OnceLock<Described>,
    /// The blanks and comments that the client sent before the statement. The position of an error counts them.
    pub chars_before: usize,
}

/// The types that planning found for a statement's parameters and result.
pub(super) struct Described {
    pub parameters: Vec<PgType>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<ResultColumn>>,
}

impl Prepared {
    pub fn new(statement: Statement, declared_oids: Vec<u32>) -> Self {
        Self { statement, declared_oids, described: OnceLock::new(), chars_before: 0 }
    }

    /// Gives an error of this statement its position in the text.
    pub fn locate(&self, error: Error) -> Error {
        match &self.statement {
            Statement::Query(sql) | Statement::Write(sql) => with_position(error, sql, self.chars_before),
            _ => error,
        }
    }

    /// The type that the client declared for a parameter, or else the one that planning has found, if any.
    pub fn parameter_type(&self, index: usize) -> Option<PgType> {
        let declared = self.declared_oids.get(index).and_then(|&oid| PgType::from_oid(oid));
        declared.or_else(|| self.described.get()?.parameters.get(index).copied())
    }
}

impl Session {
    /// Stores a statement. The one with the empty name is replaced freely, and the limits do not apply to it.
    pub(super) fn keep_statement(&mut self, name: String, prepared: Prepared) -> Result<()> {
        if !name.is_empty() {
            if self.statements.contains_key(&name) {
                return Err(Error::invalid(
                    SqlState::DUPLICATE_STATEMENT,
                    format!("prepared statement \"{name}\" already exists"),
                ));
            }
            let bytes: usize =
                self.statements.iter().map(|(name, kept)| name.len() + kept.statement.size_bytes()).sum();
            if self.statements.len() >= MAX_STATEMENTS || bytes > MAX_STATEMENT_BYTES {
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the session has too many prepared statements"));
            }
        }
        self.statements.insert(name, Arc::new(prepared));
        Ok(())
    }

    pub(super) fn statement_named(&self, name: &str) -> Result<Arc<Prepared>> {
        let missing =
            || Error::invalid(SqlState::UNDEFINED_STATEMENT, format!("prepared statement \"{name}\" does not exist"));
        self.statements.get(name).cloned().ok_or_else(missing)
    }

    /// Returns the statement that an `EXECUTE` names. Any other statement is returned as it is.
    pub(super) fn underlying(&self, prepared: &Arc<Prepared>) -> Result<Arc<Prepared>> {
        match &prepared.statement {
            Statement::Execute { name, .. } => self.statement_named(name),
            _ => Ok(Arc::clone(prepared)),
        }
    }
}
