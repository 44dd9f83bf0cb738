//! Looks ahead in what a client has sent, for the parameters with which it will run a write again.
//!
//! They let the transaction manager fetch the rows of a whole batch at once. They are only a guess: each message is still read and
//! checked in its turn.

use std::sync::Arc;

use silt_txn::Upcoming;

use super::Session;
use super::block::BlockState;
use super::prepared::Prepared;
use super::statement::Statement;
use crate::wire::ClientMessage;

impl Session {
    /// Call this before a portal of the statement is run.
    pub(super) fn look_ahead(&mut self, prepared: &Arc<Prepared>) {
        let Statement::Write(text) = &prepared.statement else { return };
        let (name, arrival) = (&prepared.name, self.client.arrival());
        if self.block.resent.is_some()
            || self.block.writes.as_ref().is_some_and(|writes| writes.knows_upcoming(name, arrival))
        {
            return;
        }
        let is_write =
            |name: &str| self.statements.get(name).is_some_and(|it| matches!(it.statement, Statement::Write(_)));
        let mut binds = Vec::new();
        let mut through = arrival.statement_end;
        for (message, end) in self.client.buffered_messages() {
            match message {
                ClientMessage::Bind(bind) if bind.statement == *name => binds.push(bind),
                ClientMessage::Bind(bind) if is_write(&bind.statement) => {}
                ClientMessage::Parse { sql, .. } if sql.contains(&**text) => {}
                ClientMessage::Describe(_) | ClientMessage::Execute { .. } | ClientMessage::Flush => {}
                ClientMessage::Sync if self.block.state == BlockState::Explicit => {}
                // What follows may have another snapshot.
                _ => break,
            }
            through = end;
        }
        if !binds.is_empty() {
            let prepared = prepared.clone();
            let parameters = binds.into_iter().map(move |it| prepared.bound(it.parameters, &it.parameter_formats));
            self.block.upcoming = Some(Upcoming { statement: name.clone(), through, parameters: Box::new(parameters) });
        }
    }
}
