//! The extended protocol: `Parse` makes a statement, `Bind` makes a portal of it, and `Execute` runs that.
//!
//! A prepared statement keeps its text, not a plan: each execution has its own snapshot, and is pruned by its own values.
//! It is only planned for its types if the client asks for them. Describing a portal starts its query, so the usual
//! `Bind`, `Describe`, `Execute` plans once.

use std::sync::{Arc, OnceLock};

use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::CommitDelay;
use silt_query::ResultColumn;
use silt_sql::{Parameter, PgType};

use super::block::BlockState;
use super::cursor::{ResultCursor, check_width};
use super::perform::{StatementOutcome, StatementPosition};
use super::statement::Statement;
use super::words::{StatementWords, split};
use super::{Session, resend};
use crate::wire::{Bind, Formats, NamedObject, violation};

const MAX_STATEMENTS: usize = 10_000;
const MAX_STATEMENT_BYTES: usize = 128 << 20;
/// Each may hold a running query.
const MAX_PORTALS: usize = 64;

pub(super) struct Prepared {
    pub statement: Statement,
    /// Zero where the client left the type open.
    declared_oids: Vec<u32>,
    described: OnceLock<Described>,
}

struct Described {
    parameters: Vec<PgType>,
    columns: Option<Vec<ResultColumn>>,
}

pub(super) struct Portal {
    prepared: Arc<Prepared>,
    parameters: Vec<Parameter>,
    formats: Formats,
    /// Once it has been started.
    outcome: Option<StatementOutcome>,
}

impl Prepared {
    pub fn new(statement: Statement, declared_oids: Vec<u32>) -> Self {
        Self { statement, declared_oids, described: OnceLock::new() }
    }

    pub fn parameter_type(&self, index: usize) -> Option<PgType> {
        let declared = self.declared_oids.get(index).and_then(|&oid| PgType::from_oid(oid));
        declared.or_else(|| self.described.get()?.parameters.get(index).copied())
    }
}

impl Session {
    pub(super) fn parse(&mut self, name: String, sql: &str, type_oids: Vec<u32>) -> Result<()> {
        let mut statements = split(sql);
        let statement = Statement::classify(statements.next().unwrap_or_default())?;
        if statements.next().is_some() {
            return Err(Error::invalid(
                SqlState::SYNTAX_ERROR,
                "cannot insert multiple commands into a prepared statement",
            ));
        }
        self.refuse_if_failed(&statement)?;
        self.keep_statement(name, Prepared::new(statement, type_oids))?;
        self.client.replies.parsed();
        Ok(())
    }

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

    pub(super) async fn bind(&mut self, bind: Bind) -> Result<()> {
        let prepared = self.statement_named(&bind.statement)?;
        self.refuse_if_failed(&prepared.statement)?;
        let given = bind.parameters.len();
        bind.parameter_formats.check(given)?;
        // Bytes mean nothing without a type.
        if (0..given).any(|index| bind.parameter_formats.is_binary(index) && prepared.parameter_type(index).is_none()) {
            Box::pin(self.described(&prepared)).await?;
        }
        let wanted = prepared
            .described
            .get()
            .map_or(given.max(prepared.declared_oids.len()), |described| described.parameters.len());
        if given != wanted {
            return Err(violation(format_args!("{given} parameters were given, but the statement has {wanted}")));
        }
        let parameters = bind.parameters.into_iter().enumerate().map(|(index, bytes)| Parameter {
            ty: prepared.parameter_type(index),
            binary: bind.parameter_formats.is_binary(index),
            bytes,
        });
        let parameters = parameters.collect();
        self.keep_portal(bind.portal, Portal { prepared, parameters, formats: bind.result_formats, outcome: None })?;
        self.client.replies.bound();
        Ok(())
    }

    fn keep_portal(&mut self, name: String, portal: Portal) -> Result<()> {
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(Error::invalid(SqlState::DUPLICATE_PORTAL, format!("cursor \"{name}\" already exists")));
        }
        if !name.is_empty() && self.portals.len() >= MAX_PORTALS {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the transaction has too many cursors"));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    /// Put it back, unless it fails: an error ends every portal.
    fn take_portal(&mut self, name: &str) -> Result<Portal> {
        let missing = || Error::invalid(SqlState::UNDEFINED_PORTAL, format!("cursor \"{name}\" does not exist"));
        self.portals.remove(name).ok_or_else(missing)
    }

    pub(super) async fn describe(&mut self, target: NamedObject) -> Result<()> {
        match target {
            NamedObject::Statement(name) => {
                let prepared = self.statement_named(&name)?;
                self.refuse_if_failed(&prepared.statement)?;
                let described = Box::pin(self.described(&prepared)).await?;
                let oids = described.parameters.iter().enumerate().map(|(index, ty)| {
                    prepared
                        .declared_oids
                        .get(index)
                        .copied()
                        .filter(|&oid| PgType::from_oid(oid).is_some())
                        .unwrap_or(ty.oid())
                });
                self.client.replies.parameter_types(oids);
                self.client.replies.columns(described.columns.as_deref(), &Formats::default());
            }
            NamedObject::Portal(name) => {
                let mut portal = self.take_portal(&name)?;
                if matches!(
                    self.underlying(&portal.prepared)?.statement,
                    Statement::Query(_) | Statement::Show(_) | Statement::Fetch { .. }
                ) {
                    self.start(&mut portal).await?;
                }
                let columns = match &self.underlying(&portal.prepared)?.statement {
                    // Starting it would write.
                    Statement::Write(sql) if StatementWords::new(sql).find_outermost(&["returning"]).is_some() => {
                        Box::pin(self.described(&portal.prepared)).await?.columns.clone()
                    }
                    _ => portal.outcome.as_ref().and_then(|outcome| self.columns_of(outcome)).map(<[_]>::to_vec),
                };
                self.client.replies.columns(columns.as_deref(), &portal.formats);
                self.portals.insert(name, portal);
            }
        }
        Ok(())
    }

    /// What an `EXECUTE` stands for, or else the statement itself.
    fn underlying(&self, prepared: &Arc<Prepared>) -> Result<Arc<Prepared>> {
        match &prepared.statement {
            Statement::Execute { name, .. } => self.statement_named(name),
            _ => Ok(Arc::clone(prepared)),
        }
    }

    async fn described<'a>(&mut self, prepared: &'a Arc<Prepared>) -> Result<&'a Described> {
        if let Some(described) = prepared.described.get() {
            return Ok(described);
        }
        self.client.begin_statement(self.values.statement_timeout);
        let underlying = self.underlying(prepared)?;
        let (mut inferred, columns) = self.infer(&underlying).await?;
        if !Arc::ptr_eq(&underlying, prepared) {
            inferred.clear();
        }
        // A parameter has no length or scale, whatever it is compared with.
        let parameters = (0..inferred.len().max(prepared.declared_oids.len())).map(|index| {
            let inferred = inferred.get(index).copied().flatten().and_then(|ty| PgType::from_oid(ty.oid()));
            prepared.parameter_type(index).or(inferred).unwrap_or(PgType::TEXT)
        });
        let described = Described { parameters: parameters.collect(), columns };
        Ok(prepared.described.get_or_init(|| described))
    }

    /// The types of its parameters, and its columns.
    async fn infer(&mut self, prepared: &Prepared) -> Result<(Vec<Option<PgType>>, Option<Vec<ResultColumn>>)> {
        Ok(match &prepared.statement {
            Statement::Query(sql) | Statement::Declare { query: sql, .. } => {
                let declared: Vec<_> =
                    prepared.declared_oids.iter().map(|&oid| Parameter::unbound(PgType::from_oid(oid))).collect();
                let query = self.request(sql, &declared).await?;
                let description = self.client.watch(self.server.engine.describe(query)).await?;
                check_width(&description.columns)?;
                let columns = matches!(prepared.statement, Statement::Query(_)).then_some(description.columns);
                (description.parameters.into_iter().map(Some).collect(), columns)
            }
            Statement::Write(sql) => {
                let mut fresh = self.server.transactions.begin(CommitDelay::Off);
                let writes = self.block.writes.as_mut().unwrap_or(&mut fresh);
                match self.client.watch(self.server.sql_writer.describe(writes, sql, &self.values.query)).await {
                    Ok(description) => description,
                    Err(error) => self.excuse(error).await.map(|()| (vec![None; resend::parameters_in(sql)], None))?,
                }
            }
            Statement::Show(name) => (Vec::new(), Some(self.shown(name.as_deref())?.columns)),
            Statement::Fetch { name, .. } => (Vec::new(), self.declared_columns(name).map(<[_]>::to_vec)),
            _ => (Vec::new(), None),
        })
    }

    async fn start(&mut self, portal: &mut Portal) -> Result<()> {
        if portal.outcome.is_some() {
            return Ok(());
        }
        // A write that `Sync` follows can commit as it runs, and a `SET LOCAL` is void.
        // The client gets no answer before it sends its next
        // message, so waiting to see that delays nothing.
        let minds_place = matches!(
            self.underlying(&portal.prepared)?.statement,
            Statement::Write(_) | Statement::Set { is_local: true, .. }
        );
        let is_last = minds_place && self.block.state == BlockState::Implicit && self.client.sync_is_next().await?;
        self.client.begin_statement(self.values.statement_timeout);
        let outcome = self
            .perform(
                &portal.prepared.statement,
                &portal.parameters,
                StatementPosition { is_first: self.block.is_blank(), is_last },
            )
            .await?;
        // The client decodes rows by the types that it was told, perhaps before an `ALTER TABLE`.
        let oids = |columns: &[ResultColumn]| columns.iter().map(|column| column.ty.oid()).collect::<Vec<_>>();
        if let Some(described) = portal.prepared.described.get()
            && self.block.resent.is_none()
            && described.columns.as_deref().map(oids) != self.columns_of(&outcome).map(oids)
        {
            return Err(Error::unsupported("cached plan must not change result type"));
        }
        portal.outcome = Some(outcome);
        Ok(())
    }

    pub(super) async fn execute(&mut self, name: String, max_rows: u64) -> Result<()> {
        let mut portal = self.take_portal(&name)?;
        self.client.begin_statement(self.values.statement_timeout);
        self.start(&mut portal).await?;
        if let Some(outcome) = &mut portal.outcome {
            match self.send(outcome, &portal.formats, max_rows).await? {
                Some(tag) => self.client.replies.complete(&tag),
                None => self.client.replies.suspended(),
            }
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    pub(super) fn close(&mut self, target: NamedObject) {
        match target {
            NamedObject::Statement(name) => drop(self.statements.remove(&name)),
            NamedObject::Portal(name) => drop(self.portals.remove(&name)),
        }
        self.client.replies.closed();
    }

    /// SQL's cursors are portals too.
    pub(super) fn declare(&mut self, name: String, cursor: ResultCursor) -> Result<()> {
        let (prepared, outcome) = (
            Arc::new(Prepared::new(Statement::Query("".into()), vec![])),
            StatementOutcome::Rows { cursor, verb: "SELECT" },
        );
        self.keep_portal(
            name,
            Portal { prepared, parameters: vec![], formats: Formats::default(), outcome: Some(outcome) },
        )
    }

    pub(super) fn declared_columns(&self, name: &str) -> Option<&[ResultColumn]> {
        match &self.portals.get(name)?.outcome {
            Some(StatementOutcome::Rows { cursor, .. }) => Some(&cursor.columns),
            _ => None,
        }
    }

    pub(super) async fn fetch(&mut self, name: &str, formats: &Formats, max_rows: u64) -> Result<u64> {
        let mut portal = self.take_portal(name)?;
        let Some(StatementOutcome::Rows { cursor, .. }) = &mut portal.outcome else {
            return Err(Error::unsupported(format!("\"{name}\" is not a cursor")));
        };
        let rows = cursor.send(&mut self.client, formats, max_rows).await?;
        self.portals.insert(name.to_owned(), portal);
        Ok(rows)
    }
}
