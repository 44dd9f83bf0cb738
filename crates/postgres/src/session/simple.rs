//! The simple protocol: one message holds a string of statements, which are run in order until one fails.

use silt_core::Result;

use super::cursor::ExpectedResult;
use super::diagnosis::{chars_before, with_position};
use super::perform::StatementPosition;
use super::statement::Statement;
use super::{Session, words};
use crate::wire::Formats;

impl Session {
    pub(super) async fn simple_query(&mut self, sql: &str) -> Result<()> {
        let mut statements = words::split(sql).peekable();
        if statements.peek().is_none() {
            // It ends a pipeline that has had no `Sync`, as any other string does.
            self.commit_if_implicit().await?;
            self.client.replies.complete("");
        }
        let mut is_first = true;
        while let Some(text) = statements.next() {
            let position = StatementPosition { is_first, is_last: statements.peek().is_none() };
            let located = |error| with_position(error, text, chars_before(text, sql));
            let statement = Statement::classify(text).map_err(located)?;
            self.check_login().map_err(|error| self.client.fatal(error))?;
            self.begin_statement();
            let expected = ExpectedResult { described: None, formats: &Formats::default() };
            let mut outcome = self.perform(&statement, &[], position, expected).await.map_err(located)?;
            if let Some(columns) = self.columns_of(&outcome) {
                let columns = columns.to_vec();
                self.client.replies.columns(Some(&columns), &Formats::default());
            }
            let tag = self.send(&mut outcome, &Formats::default(), 0).await?;
            // The client takes the last tag for an acknowledgment, so the commit must come before it.
            if position.is_last {
                self.commit_if_implicit().await?;
            }
            self.client.replies.complete(&tag.unwrap_or_default());
            if self.client.is_full() {
                self.client.flush().await?;
            }
            is_first = false;
        }
        Ok(())
    }
}
