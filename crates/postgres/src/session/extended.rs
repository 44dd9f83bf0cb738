//! The extended protocol: `Parse` makes a statement, `Bind` makes a portal of it, and `Execute` runs that.
//!
//! A prepared statement is planned for its types only if they are needed. Describing a portal starts its query, so the
//! usual sequence of `Bind`, `Describe` and `Execute` plans the query once. A named portal may be kept while other
//! statements run, so its query starts at `Bind`, and sees nothing that they change.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use silt_activity::CatalogEffect;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::CommitDelay;
use silt_query::ResultColumn;
use silt_sql::{Parameter, PgType};

use super::block::BlockState;
use super::cursor::{ExpectedResult, check_width};
use super::diagnosis::{chars_before, with_position};
use super::perform::StatementPosition;
use super::portal::{Portal, StatementOutcome};
use super::prepared::{Described, Prepared, ResultShape, is_foreign};
use super::statement::Statement;
use super::words::{StatementWords, split};
use super::{Session, resend};
use crate::wire::{Bind, Formats, NamedObject, ProtocolStep, violation};

impl Session {
    pub(super) async fn parse(&mut self, name: String, sql: &str, type_oids: Vec<u32>) -> Result<()> {
        let mut statements = split(sql);
        let text = statements.next().unwrap_or_default();
        let chars_before = chars_before(text, sql);
        self.activity.begin(text, self.role(), None);
        let statement = Statement::classify(text).map_err(|error| with_position(error, text, chars_before))?;
        if statements.next().is_some() {
            return Err(Error::invalid(
                SqlState::SYNTAX_ERROR,
                "cannot insert multiple commands into a prepared statement",
            ));
        }
        self.refuse_if_failed(&statement)?;
        let prepared =
            Prepared { chars_before, text: statement.shared_text(text), ..Prepared::new(statement, type_oids) };
        self.keep_statement(name, prepared, text.len()).await?;
        self.client.replies.parsed();
        Ok(())
    }

    pub(super) async fn bind(&mut self, bind: Bind) -> Result<()> {
        let prepared = self.statement_named(&bind.statement)?;
        self.activity.begin(&prepared.text, self.role(), Some(self.portals_opened + 1));
        self.refuse_if_failed(&prepared.statement)?;
        let given = bind.parameters.len();
        bind.parameter_formats.check(given)?;
        for (index, (&oid, value)) in prepared.declared_oids.iter().zip(&bind.parameters).enumerate() {
            // Its text could be read as any type's, but its bytes would mean something else.
            if is_foreign(oid) && value.is_some() && bind.parameter_formats.is_binary(index) {
                return Err(Error::unsupported(format!("a binary parameter of the type {oid} is not supported")));
            }
        }
        // A binary parameter cannot be decoded until its type is known.
        if (0..given).any(|index| bind.parameter_formats.is_binary(index) && prepared.parameter_type(index).is_none()) {
            Box::pin(self.described(&prepared)).await?;
        }
        // A value on the left of these takes its type from the right, but a null needs to be told, or the result's type would change.
        let is_open_null = |index: usize| bind.parameters[index].is_none() && prepared.parameter_type(index).is_none();
        let matches_sides = |word: &str| ["except", "intersect"].iter().any(|it| word.eq_ignore_ascii_case(it));
        if (0..given).any(is_open_null)
            && matches!(&prepared.statement, Statement::Query(sql) if StatementWords::new(sql).any(matches_sides))
            && let Err(error) = Box::pin(self.described(&prepared)).await
            // It may yet be possible to plan it with its values.
            && !error.sql_state().0.starts_with(b"42")
            && error.sql_state() != SqlState::FEATURE_NOT_SUPPORTED
        {
            return Err(error);
        }
        let wanted = prepared
            .described
            .get()
            .map_or(given.max(prepared.declared_oids.len()), |described| described.parameters.len());
        if given != wanted {
            return Err(violation(format_args!("{given} parameters were given, but the statement has {wanted}")));
        }
        let parameters = prepared.bound(bind.parameters, &bind.parameter_formats);
        prepared.was_bound.store(true, Relaxed);
        let portal = self.new_portal(prepared, parameters, bind.result_formats);
        self.keep_portal(bind.portal.clone(), portal).await?;
        if !bind.portal.is_empty() {
            self.start_if_query(bind.portal).await?;
        }
        self.client.replies.bound();
        Ok(())
    }

    pub(super) async fn describe(&mut self, target: NamedObject) -> Result<()> {
        match target {
            NamedObject::Statement(name) => {
                let prepared = self.statement_named(&name)?;
                self.activity.begin(&prepared.text, self.role(), None);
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
                prepared.note_shown(described.columns.as_deref());
                self.client.replies.columns(described.columns.as_deref(), &Formats::default());
            }
            NamedObject::Portal(name) => {
                let mut portal = self.take_portal(&name)?;
                self.activity.begin(&portal.prepared.text, self.role(), Some(portal.number));
                if matches!(
                    self.underlying(&portal.prepared)?.statement,
                    Statement::Query(_) | Statement::Show(_) | Statement::Fetch { .. }
                ) {
                    self.start(&mut portal, None).await?;
                }
                let columns = match &self.underlying(&portal.prepared)?.statement {
                    // A write must not run before its `Execute`, so its columns are found by planning alone.
                    Statement::Write(sql)
                        if StatementWords::new(sql).find_outermost(&["returning"]).is_some()
                            || super::statement::uses_sequence(sql) =>
                    {
                        Box::pin(self.described(&portal.prepared)).await?.columns.clone()
                    }
                    _ => portal.outcome.as_ref().and_then(|outcome| self.columns_of(outcome)).map(<[_]>::to_vec),
                };
                portal.prepared.note_shown(columns.as_deref());
                self.client.replies.columns(columns.as_deref(), &portal.formats);
                self.portals.insert(name, portal);
            }
        }
        Ok(())
    }

    /// Returns the statement's types. They are inferred on the first call, and remembered.
    async fn described<'a>(&mut self, prepared: &'a Arc<Prepared>) -> Result<&'a Described> {
        if let Some(described) = prepared.described.get() {
            return Ok(described);
        }
        self.begin_statement();
        let underlying = self.underlying(prepared)?;
        let (mut inferred, columns) = self.infer(&underlying).await.map_err(|error| prepared.locate(error))?;
        if !Arc::ptr_eq(&underlying, prepared) {
            inferred.clear();
        }
        // A parameter has no length or scale, whatever it is compared with.
        let parameters = (0..inferred.len().max(prepared.declared_oids.len())).map(|index| {
            let inferred = inferred.get(index).copied().flatten().and_then(|ty| PgType::from_oid(ty.oid()));
            prepared.parameter_type(index).or(inferred).unwrap_or(PgType::TEXT)
        });
        let parameters = Vec::from_iter(parameters);
        let columns_bytes: usize = columns.iter().flatten().map(|column| size_of_val(column) + column.name.len()).sum();
        let bytes = size_of_val(&parameters[..]) + columns_bytes;
        let memory = self.memory_to_keep(!prepared.name.is_empty(), ProtocolStep::Describe, bytes).await?;
        let described = Described { parameters, columns, memory };
        Ok(prepared.described.get_or_init(|| described))
    }

    /// Plans a statement without running it, and returns the types of its parameters and its result columns.
    pub(super) async fn infer(
        &mut self,
        prepared: &Prepared,
    ) -> Result<(Vec<Option<PgType>>, Option<Vec<ResultColumn>>)> {
        let unbound = |&oid: &u32| Parameter {
            is_regclass: oid == Parameter::REGCLASS_OID,
            ..Parameter::unbound(PgType::from_oid(oid))
        };
        let declared = Vec::from_iter(prepared.declared_oids.iter().map(unbound));
        Ok(match &prepared.statement {
            Statement::Query(sql) | Statement::Declare { query: sql, .. } => {
                let query = self.request_to_describe(sql, &declared).await?;
                let description = self.client.watch(self.server.engine.describe(query)).await?;
                check_width(&description.columns)?;
                let columns = matches!(prepared.statement, Statement::Query(_)).then_some(description.columns);
                (description.parameters.into_iter().map(Some).collect(), columns)
            }
            Statement::Write(sql) => {
                let mut fresh = self.begin_transaction(CommitDelay::Off);
                let settings = self.statement_settings();
                let writes = self.block.writes.as_mut().unwrap_or(&mut fresh);
                match self.client.watch(self.server.sql_writer.describe(writes, sql, &declared, &settings)).await {
                    Ok(description) => description,
                    Err(error) => {
                        self.fail_unless_resend(error).await?;
                        (vec![None; resend::parameters_in(sql)], None)
                    }
                }
            }
            Statement::Show(name) => (Vec::new(), Some(self.show_rows(name.as_deref())?.columns)),
            Statement::Fetch { name, .. } => (Vec::new(), self.declared_columns(name).map(<[_]>::to_vec)),
            _ => (Vec::new(), None),
        })
    }

    /// Takes the snapshot of a portal that is a query, if it has none yet.
    async fn start_if_query(&mut self, name: String) -> Result<()> {
        let Some(portal) = self.portals.get(&name) else { return Ok(()) };
        if portal.outcome.is_none() && matches!(self.underlying(&portal.prepared)?.statement, Statement::Query(_)) {
            let mut portal = self.take_portal(&name)?;
            let shown = portal.prepared.last_shown();
            self.start(&mut portal, shown).await?;
            self.portals.insert(name, portal);
        }
        Ok(())
    }

    /// Runs the portal's statement, unless an earlier message has done so. Its result must be as `shown`, if that is given.
    async fn start(&mut self, portal: &mut Portal, shown: Option<ResultShape>) -> Result<()> {
        if portal.outcome.is_some() {
            return Ok(());
        }
        // Some statements depend on whether `Sync` comes next: a write can then commit as it runs, a `SET LOCAL` or
        // a `LOCK` has no effect, and no rollback can follow an export. Waiting for the next message delays nothing,
        // because the client gets no answer before it sends that message.
        let depends_on_position = matches!(
            self.underlying(&portal.prepared)?.statement,
            Statement::Write(_)
                | Statement::Command(_)
                | Statement::Load(_)
                | Statement::CopyOut(_)
                | Statement::AlterSystem { .. }
                | Statement::Checkpoint
                | Statement::DiscardAll
                | Statement::DiscardTemporary
                | Statement::Lock { .. }
                | Statement::Set { is_local: true, .. }
        );
        let is_last =
            depends_on_position && self.block.state == BlockState::Implicit && self.client.sync_is_next().await?;
        self.begin_statement();
        let position = StatementPosition { is_first: self.block.is_blank(), is_last };
        let expected = ExpectedResult { described: portal.prepared.described.get(), shown, formats: &portal.formats };
        let outcome = self.perform(&portal.prepared.statement, &portal.parameters, position, expected).await;
        let outcome = outcome.map_err(|error| portal.prepared.locate(error))?;
        if self.block.resent.is_none() {
            expected.check_types(self.columns_of(&outcome))?;
        }
        portal.outcome = Some(outcome);
        Ok(())
    }

    pub(super) async fn execute(&mut self, name: String, max_rows: u64) -> Result<()> {
        if let Some(portal) = self.portals.get(&name) {
            self.refuse_if_failed(&portal.prepared.statement)?;
        }
        if !name.is_empty() && self.block.state != BlockState::Failed {
            Box::pin(self.start_if_query(String::new())).await?;
        }
        let mut portal = self.take_portal(&name)?;
        self.activity.begin(&portal.prepared.text, self.role(), Some(portal.number));
        // Its tag would acknowledge a write or a commit that has not been made again, and may have been rolled back.
        if matches!(&portal.outcome, Some(StatementOutcome::Done(tag)) if !tag.is_empty()) {
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("portal \"{name}\" cannot be run")));
        }
        self.begin_statement();
        let shown = portal.prepared.last_shown();
        let repeats = if name.is_empty() { self.look_ahead(&portal) } else { Vec::new() };
        self.start(&mut portal, shown).await?;
        if let Some(outcome) = &mut portal.outcome {
            let tag = self.send(outcome, &portal.formats, max_rows).await?;
            let ended_with = tag.as_deref().unwrap_or_default();
            self.note_success(&portal.prepared.statement, ended_with);
            match tag {
                Some(tag) => self.client.replies.complete(&tag),
                None => self.client.replies.suspended(),
            }
        }
        self.answer_repeats(repeats);
        self.portals.insert(name, portal);
        Ok(())
    }

    /// Commits the pipeline, unless its last statement has. The history shows that as a statement, since it can fail or be slow.
    pub(super) async fn sync(&mut self) -> Result<()> {
        if self.block.state != BlockState::Implicit || self.block.is_blank() {
            return self.commit_if_implicit().await;
        }
        self.activity.begin("COMMIT", self.role(), None);
        self.commit().await?;
        self.activity.end("COMMIT", CatalogEffect::None);
        Ok(())
    }

    pub(super) fn close(&mut self, target: NamedObject) {
        match target {
            NamedObject::Statement(name) => drop(self.statements.remove(&name)),
            NamedObject::Portal(name) => drop(self.portals.remove(&name)),
        }
        self.client.replies.closed();
    }
}
