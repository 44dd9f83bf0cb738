//! Looks ahead in what a client has sent, for the parameters with which it will run a write again.
//!
//! They let the statement fetch the rows of a whole batch at once. It may also carry out the runs that follow it with nothing in
//! between, which are its *repeats*. Their messages are then answered here. Any others are still read and checked in their turn.

use silt_activity::CatalogEffect;
use silt_sql::Parameter;
use silt_txn::Upcoming;

use super::Session;
use super::block::BlockState;
use super::portal::Portal;
use super::statement::Statement;
use crate::wire::{ClientMessage, NamedObject};

impl Session {
    /// Call this before the unnamed portal is run.
    pub(super) fn look_ahead(&mut self, portal: &Portal) -> Vec<Repeat> {
        let Statement::Write(text) = &portal.prepared.statement else { return Vec::new() };
        let (name, arrival) = (&portal.prepared.name, self.client.arrival());
        let is_known = self.block.writes.as_ref().is_some_and(|writes| writes.knows_upcoming(name, arrival));
        if is_known || self.block.resent.is_some() || portal.outcome.is_some() {
            return Vec::new();
        }
        let is_write =
            |name: &str| self.statements.get(name).is_some_and(|it| matches!(it.statement, Statement::Write(_)));
        let (mut runs, mut repeats) = (Vec::new(), Vec::new());
        // Repeats would run on the first run's clock.
        let mut expected = self.statement_timeout().is_none().then_some(RepeatStep::Bind);
        let mut through = arrival.statement_end;
        for (message, end) in self.client.buffered_messages() {
            expected = match (message, expected) {
                (ClientMessage::Bind(bind), _) if bind.statement == *name => {
                    let is_alike = bind.portal.is_empty()
                        && bind.parameters.len() == portal.parameters.len()
                        && bind.parameter_formats.check(bind.parameters.len()).is_ok();
                    let parameters = portal.prepared.bound(bind.parameters, &bind.parameter_formats);
                    let is_repeat =
                        expected == Some(RepeatStep::Bind) && is_alike && parameters.iter().all(is_readable);
                    runs.push(parameters);
                    is_repeat.then_some(RepeatStep::Execute { is_described: false })
                }
                (
                    ClientMessage::Describe(NamedObject::Portal(name)),
                    Some(RepeatStep::Execute { is_described: false }),
                ) => name.is_empty().then_some(RepeatStep::Execute { is_described: true }),
                (ClientMessage::Execute { portal, .. }, Some(RepeatStep::Execute { is_described }))
                    if portal.is_empty() =>
                {
                    repeats.push(Repeat { is_described, end });
                    Some(RepeatStep::Bind)
                }
                (ClientMessage::Bind(bind), _) if is_write(&bind.statement) => None,
                (ClientMessage::Parse { sql, .. }, _) if sql.contains(&**text) => None,
                (ClientMessage::Describe(_) | ClientMessage::Execute { .. } | ClientMessage::Flush, _) => None,
                (ClientMessage::Sync, _) if self.block.state == BlockState::Explicit => None,
                // What follows may have another snapshot.
                _ => break,
            };
            through = end;
        }
        if self.block.state == BlockState::Implicit {
            // The last may be the one that commits, before it is answered.
            repeats.pop();
        }
        if !runs.is_empty() {
            self.block.upcoming = Some(Upcoming { statement: name.clone(), through, runs, repeats: repeats.len() });
        }
        repeats
    }

    /// Call this once that portal has been answered.
    pub(super) fn answer_repeats(&mut self, repeats: Vec<Repeat>) {
        for (repeat, tag) in repeats.into_iter().zip(std::mem::take(&mut self.block.tags_of_repeats)) {
            self.client.skip_to(repeat.end);
            self.client.replies.bound();
            if repeat.is_described {
                self.client.replies.columns(None, &Default::default());
            }
            self.activity.end(&tag, CatalogEffect::None);
            self.client.replies.complete(&tag);
        }
    }
}

/// The messages of one repeat: a `Bind`, perhaps a `Describe`, and an `Execute`.
pub(super) struct Repeat {
    is_described: bool,
    /// Where they end in the client's input.
    end: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum RepeatStep {
    Bind,
    Execute { is_described: bool },
}

/// Whether `Bind` would take it as it is.
fn is_readable(parameter: &Parameter) -> bool {
    !parameter.binary || (parameter.ty.is_some() && !parameter.is_foreign && !parameter.is_regclass)
}
