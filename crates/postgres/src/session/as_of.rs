//! `silt.as_of`: the session's queries read a kept checkpoint.
//!
//! The variable holds only the client's text, so that it is reset and rolled back as any other is. What the text means is settled
//! once, since a time would otherwise come to mean another checkpoint as they are taken and expire.

use std::sync::Arc;

use silt_core::catalog::Checkpoint;
use silt_core::error::SqlState;
use silt_core::past::Past;
use silt_core::{Error, Result};
use silt_history::past::catalog_to_query;
use silt_history::snapshots::describe;
use silt_query::QueryScope;
use silt_statements::{checkpoint_as_of, refit_view};

use super::Session;
use super::variables::AS_OF;

/// It has no catalog, so that an idle session keeps none in memory.
pub(super) struct ChosenCheckpoint {
    text: String,
    checkpoint: Checkpoint,
}

impl Session {
    /// Settles what this value of the variable means, and tells the client.
    pub(super) async fn choose_checkpoint(&mut self, text: &str) -> Result<()> {
        let (server, zone) = (&self.server, &self.variables.query.time_zone);
        let choosing = async {
            let (now, reader) = (server.engine.log().snapshot().await?.catalog, server.engine.reader());
            let kept = checkpoint_as_of(&now, text, zone)?;
            // A snapshot that cannot be read is refused at once.
            server.past_catalogs.read(reader.store(), reader.cores(), &kept.checkpoint, now.clone()).await?;
            let chosen = ChosenCheckpoint { text: text.to_owned(), checkpoint: kept.checkpoint.clone() };
            Ok((chosen, describe(&now.history, kept)))
        };
        let (chosen, described) = self.client.watch(choosing).await?;
        self.client.replies.notice(&format!("reading {described}, at LSN {}", chosen.checkpoint.lsn));
        self.chosen_checkpoint = Some(chosen);
        Ok(())
    }

    /// What a query reads while the variable is set.
    pub(super) async fn past_scope(&mut self) -> Result<QueryScope> {
        let text = self.variables.get(AS_OF)?.to_owned();
        if self.chosen_checkpoint.as_ref().is_none_or(|chosen| chosen.text != text) {
            self.choose_checkpoint(&text).await?;
        }
        let today = self.client.watch(self.server.engine.reader().snapshot()).await?;
        let now = Arc::clone(today.catalog());
        let chosen = self.chosen_checkpoint.as_ref().expect("it has just been chosen");
        if !now.history.checkpoints.contains_key(&chosen.checkpoint.lsn) {
            let message = format!("the snapshot that {AS_OF} chose for '{text}' has expired or been dropped");
            return Err(Error::invalid(SqlState::INVALID_PARAMETER, message)
                .with_hint(format!("Set {AS_OF} again, or reset it.")));
        }
        let reader = self.server.engine.reader();
        let reading = self.server.past_catalogs.read(reader.store(), reader.cores(), &chosen.checkpoint, now.clone());
        let then = self.client.watch(reading).await?;
        let mut past = Past::new(self.variables.query.role, &then.catalog, then.data_version, now);
        let snapshot = then.snapshot(catalog_to_query(&mut past, refit_view));
        Ok(QueryScope { past: Some(Arc::new(past)), today: Some(today), ..QueryScope::at(reader.kept(snapshot)) })
    }
}
