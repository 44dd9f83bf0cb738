//! Prepared statements, whether the protocol's `Parse` or SQL's `PREPARE` made them. They last as long as the session.
//!
//! A prepared statement keeps its text and not a plan, because each execution has its own snapshot and is pruned by its
//! own values.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_query::ResultColumn;
use silt_sql::{Parameter, PgType};

use super::Session;
use super::diagnosis::with_position;
use super::statement::Statement;
use super::words::StatementWords;
use crate::wire::{Formats, HeldMemory, ProtocolStep};

const MAX_STATEMENTS: usize = 10_000;
/// The type `unknown`, which a client may give for a parameter whose type it leaves open.
const UNKNOWN_OID: u32 = 705;

/// Whether a parameter was declared with a type that Silt lacks.
pub(super) fn is_foreign(oid: u32) -> bool {
    ![0, UNKNOWN_OID].contains(&oid) && PgType::from_oid(oid).is_none()
}

pub(super) struct Prepared {
    pub statement: Statement,
    /// As `Parse` gave it, for others to see while it runs.
    pub text: Arc<str>,
    /// The OID of each parameter's type, or zero where the client left the type open.
    pub declared_oids: Vec<u32>,
    /// This is filled in the first time that the statement's types are needed, and never changes afterwards.
    pub described: OnceLock<Described>,
    /// The types that their places give to the parameters, once an `EXECUTE` has needed them.
    pub inferred: OnceLock<Vec<Option<PgType>>>,
    /// The [`ResultShape`] that the client was last told, for the statement or for a portal of it, or else zero.
    pub last_shown: AtomicU64,
    /// The blanks and comments that the client sent before the statement. The position of an error counts them.
    pub chars_before: usize,
    pub name: String,
    pub was_bound: AtomicBool,
    pub memory: HeldMemory,
}

/// The types that planning found for a statement's parameters and result.
pub(super) struct Described {
    pub parameters: Vec<PgType>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<ResultColumn>>,
    pub memory: HeldMemory,
}

/// A hash of the names and types of a result's columns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ResultShape(u64);

impl ResultShape {
    pub fn of(columns: &[ResultColumn]) -> Self {
        let mut hasher = DefaultHasher::new();
        columns.iter().for_each(|column| (&column.name, column.oid()).hash(&mut hasher));
        Self(hasher.finish().max(1))
    }
}

impl Prepared {
    pub fn new(statement: Statement, declared_oids: Vec<u32>) -> Self {
        Self {
            statement,
            text: Arc::default(),
            declared_oids,
            described: OnceLock::new(),
            inferred: OnceLock::new(),
            last_shown: AtomicU64::new(0),
            chars_before: 0,
            name: String::new(),
            was_bound: AtomicBool::new(false),
            memory: HeldMemory::default(),
        }
    }

    /// Drivers keep a description, and decode the rows of later portals by it without asking again.
    pub fn note_shown(&self, columns: Option<&[ResultColumn]>) {
        self.last_shown.store(columns.map_or(0, |columns| ResultShape::of(columns).0), Relaxed);
    }

    pub fn last_shown(&self) -> Option<ResultShape> {
        Some(self.last_shown.load(Relaxed)).filter(|&hash| hash != 0).map(ResultShape)
    }

    fn holds_memory(&self) -> bool {
        self.memory.is_in_a_share() || self.described.get().is_some_and(|described| described.memory.is_in_a_share())
    }

    /// Gives an error of this statement its position in the text.
    pub fn locate(&self, error: Error) -> Error {
        match &self.statement {
            Statement::Query(sql) | Statement::Write(sql) => with_position(error, sql, self.chars_before),
            _ => error,
        }
    }

    /// How many parameters it declares or uses.
    pub fn parameter_count(&self) -> usize {
        let (Statement::Query(sql) | Statement::Write(sql)) = &self.statement else { return self.declared_oids.len() };
        let numbers = StatementWords::new(sql).filter_map(|word| word.strip_prefix('$')?.parse().ok());
        numbers.fold(self.declared_oids.len(), usize::max)
    }

    /// A parameter with no value yet, as the client declared it or planning has typed it.
    pub fn parameter(&self, index: usize) -> Parameter {
        let declared = self.declared_oids.get(index).copied();
        let is_regclass = declared == Some(Parameter::REGCLASS_OID);
        // A plain value of a write is described as its column, but another of its places may come first.
        let is_guessed_string = declared.and_then(PgType::from_oid).is_none()
            && matches!(self.parameter_type(index).and_then(PgType::as_column), Some(ColumnType::Varchar { .. }));
        Parameter {
            is_regclass,
            is_declared_text: declared == Some(PgType::TEXT.oid()),
            ..Parameter::unbound(if is_regclass || is_guessed_string {
                Some(PgType::TEXT)
            } else {
                self.parameter_type(index)
            })
        }
    }

    /// Its parameters, with the values of a `Bind`.
    pub fn bound(&self, values: Vec<Option<Bytes>>, formats: &Formats) -> Vec<Parameter> {
        let bound = values.into_iter().enumerate().map(|(index, bytes)| Parameter {
            is_foreign: self
                .declared_oids
                .get(index)
                .is_some_and(|&oid| is_foreign(oid) && oid != Parameter::REGCLASS_OID),
            binary: formats.is_binary(index),
            bytes,
            ..self.parameter(index)
        });
        bound.collect()
    }

    /// The type that the client declared for a parameter, or else the one that planning has found, if any.
    pub fn parameter_type(&self, index: usize) -> Option<PgType> {
        let declared = self.declared_oids.get(index).and_then(|&oid| PgType::from_oid(oid));
        declared.or_else(|| self.described.get()?.parameters.get(index).copied())
    }
}

impl Session {
    /// Stores a statement that was made from this much text. The one with the empty name is replaced freely.
    pub(super) async fn keep_statement(&mut self, name: String, prepared: Prepared, text_bytes: usize) -> Result<()> {
        let is_named = !name.is_empty();
        if !is_named {
            self.statements.remove("");
        } else if self.statements.contains_key(&name) {
            return Err(Error::invalid(
                SqlState::DUPLICATE_STATEMENT,
                format!("prepared statement \"{name}\" already exists"),
            ));
        } else if self.statements.len() >= MAX_STATEMENTS {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the session has too many prepared statements"));
        }
        let bytes = size_of::<Prepared>() + 2 * name.len() + text_bytes + size_of_val(&prepared.declared_oids[..]);
        let memory = self.memory_to_keep(is_named, ProtocolStep::Parse, bytes).await?;
        self.statements.insert(name.clone(), Arc::new(Prepared { name, memory, ..prepared }));
        Ok(())
    }

    /// Drivers hardly ever bind the unnamed statement again, but never close it. So the idle sessions of a pool would hold their
    /// last long statements for ever, and keep the next ones out. One that is missed after all gets `26000`.
    pub(super) fn drop_spent_statement(&mut self) {
        let is_spent = |kept: &Arc<Prepared>| kept.was_bound.load(Relaxed) && kept.holds_memory();
        if self.statements.get("").is_some_and(is_spent) && self.client.budgets.is_passing_scarce() {
            self.statements.remove("");
        }
    }

    /// Pays for a statement or a portal, or for a part of one.
    pub(super) async fn memory_to_keep(
        &mut self,
        is_named: bool,
        step: ProtocolStep,
        bytes: usize,
    ) -> Result<HeldMemory> {
        if is_named {
            self.client.budgets.for_lasting(bytes)
        } else {
            self.client.budgets.for_passing(step, bytes).await
        }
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
