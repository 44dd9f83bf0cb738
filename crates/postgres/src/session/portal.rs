//! The results of statements, and the portals that keep them between messages.
//!
//! A *portal* is PostgreSQL's word for a statement that is bound to its parameters, and whose rows can be read a few at a
//! time. The protocol's `Bind` and SQL's `DECLARE` both make one. Portals end with their transaction.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_query::ResultColumn;
use silt_sql::Parameter;

use super::Session;
use super::cursor::ResultCursor;
use super::prepared::Prepared;
use super::statement::Statement;
use crate::wire::{Formats, HeldMemory, ProtocolStep};

/// The limit is low because each portal may keep a query running.
const MAX_PORTALS: usize = 64;

pub(super) struct Portal {
    /// Its place among all those that the session has opened, from 1.
    pub number: u64,
    pub prepared: Arc<Prepared>,
    pub parameters: Vec<Parameter>,
    pub formats: Formats,
    /// `None` until the statement has been started.
    pub outcome: Option<StatementOutcome>,
    pub _memory: HeldMemory,
}

/// What a statement has left to send. The reply ends with a *command tag*, such as `INSERT 0 5`.
pub(super) enum StatementOutcome {
    /// The statement has finished, and only this tag is left.
    Done(Cow<'static, str>),
    /// The statement returns rows. Its tag is the verb, followed by the number of rows unless the verb is `SHOW`.
    Rows { cursor: ResultCursor, verb: &'static str },
    /// The statement returns the next rows of the portal that has this name.
    Fetch { name: String, max_rows: u64 },
}

impl Session {
    /// A portal whose statement has not been started.
    pub(super) fn new_portal(
        &mut self,
        prepared: Arc<Prepared>,
        parameters: Vec<Parameter>,
        formats: Formats,
    ) -> Portal {
        self.portals_opened += 1;
        Portal {
            number: self.portals_opened,
            prepared,
            parameters,
            formats,
            outcome: None,
            _memory: HeldMemory::default(),
        }
    }

    pub(super) async fn keep_portal(&mut self, name: String, mut portal: Portal) -> Result<()> {
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(Error::invalid(SqlState::DUPLICATE_PORTAL, format!("cursor \"{name}\" already exists")));
        }
        if !name.is_empty() && self.portals.len() >= MAX_PORTALS {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the transaction has too many cursors"));
        }
        self.portals.remove(&name);
        let size_of_parameter =
            |parameter: &Parameter| size_of_val(parameter) + parameter.bytes.as_ref().map_or(0, Bytes::len);
        let bytes = size_of::<Portal>() + name.len() + portal.parameters.iter().map(size_of_parameter).sum::<usize>();
        portal._memory = self.memory_to_keep(!name.is_empty(), ProtocolStep::Run, bytes).await?;
        if !name.is_empty() {
            // A parameter is a slice of the connection's buffer, and would keep all of that.
            let values = portal.parameters.iter_mut().filter_map(|parameter| parameter.bytes.as_mut());
            values.for_each(|value| *value = Bytes::copy_from_slice(value));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    /// Removes a portal so that it can be run. The caller puts it back, except after an error, which ends the portal.
    pub(super) fn take_portal(&mut self, name: &str) -> Result<Portal> {
        let missing = || Error::invalid(SqlState::UNDEFINED_PORTAL, format!("cursor \"{name}\" does not exist"));
        self.portals.remove(name).ok_or_else(missing)
    }

    /// Keeps the result of `DECLARE` as a portal that has already been started.
    pub(super) async fn declare(&mut self, name: String, cursor: ResultCursor) -> Result<()> {
        let prepared = Arc::new(Prepared::new(Statement::Query("".into()), vec![]));
        let mut portal = self.new_portal(prepared, vec![], Formats::default());
        portal.outcome = Some(StatementOutcome::Rows { cursor, verb: "SELECT" });
        self.keep_portal(name, portal).await
    }

    pub(super) fn declared_columns(&self, name: &str) -> Option<&[ResultColumn]> {
        match &self.portals.get(name)?.outcome {
            Some(StatementOutcome::Rows { cursor, .. }) => Some(&cursor.columns),
            _ => None,
        }
    }

    pub(super) fn columns_of<'a>(&'a self, outcome: &'a StatementOutcome) -> Option<&'a [ResultColumn]> {
        match outcome {
            StatementOutcome::Done(_) => None,
            StatementOutcome::Rows { cursor, .. } => Some(&cursor.columns),
            StatementOutcome::Fetch { name, .. } => self.declared_columns(name),
        }
    }

    /// Sends the outcome's rows, if it has any. Returns the command tag, or `None` if it stopped after `max_rows` rows.
    /// A `max_rows` of zero means that there is no limit.
    pub(super) async fn send(
        &mut self,
        outcome: &mut StatementOutcome,
        formats: &Formats,
        max_rows: u64,
    ) -> Result<Option<Cow<'static, str>>> {
        match outcome {
            StatementOutcome::Done(tag) => Ok(Some(tag.clone())),
            StatementOutcome::Rows { cursor, verb } => {
                self.make_changes(cursor).await?;
                self.has_rows_to_send = true;
                let rows = cursor
                    .send(&mut self.client, self.server.engine.threads_for_brief_work(), formats, max_rows)
                    .await?;
                if max_rows > 0 && rows == max_rows {
                    return Ok(None);
                }
                let tag = if *verb == "SHOW" { (*verb).into() } else { format!("{verb} {rows}").into() };
                Ok(Some(tag))
            }
            StatementOutcome::Fetch { name, max_rows } => {
                self.has_rows_to_send = true;
                let rows = self.fetch(name, formats, *max_rows).await?;
                let tag = Cow::from(format!("FETCH {rows}"));
                // Another `Execute` of this portal must not take more rows from the cursor.
                *outcome = StatementOutcome::Done(tag.clone());
                Ok(Some(tag))
            }
        }
    }

    async fn fetch(&mut self, name: &str, formats: &Formats, max_rows: u64) -> Result<u64> {
        let mut portal = self.take_portal(name)?;
        let Some(StatementOutcome::Rows { cursor, .. }) = &mut portal.outcome else {
            return Err(Error::unsupported(format!("\"{name}\" is not a cursor")));
        };
        self.make_changes(cursor).await?;
        let rows =
            cursor.send(&mut self.client, self.server.engine.threads_for_brief_work(), formats, max_rows).await?;
        self.portals.insert(name.to_owned(), portal);
        Ok(rows)
    }
}
