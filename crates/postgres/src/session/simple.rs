//! The simple protocol: one message holds a string of statements, which are run in order until one fails.

use silt_core::Result;
use silt_core::error::SqlState;
use silt_statements::SqlWriter;

use super::copy::parse_copy_out;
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
            self.activity.begin(text, self.role(), None);
            let statement = Statement::classify(text).map_err(located)?;
            self.check_login().map_err(|error| self.client.fatal(error))?;
            self.begin_statement();
            if is_first && !position.is_last {
                Box::pin(self.check_syntax_after_commit(sql)).await?;
            }
            let expected = ExpectedResult { described: None, shown: None, formats: &Formats::default() };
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
            let tag = tag.unwrap_or_default();
            self.note_success(&statement, &tag);
            self.client.replies.complete(&tag);
            if self.client.is_full() {
                self.client.flush().await?;
            }
            is_first = false;
        }
        Ok(())
    }

    /// PostgreSQL parses a whole string before it runs any of it, so a string with a syntax error commits nothing. Here each
    /// statement is parsed when its turn comes, which is too late only for those that follow a `COMMIT`.
    async fn check_syntax_after_commit(&mut self, sql: &str) -> Result<()> {
        let is_commit = |text: &str| words::StatementWords::new(text).eat_any(&["commit", "end"]);
        for text in words::split(sql).skip_while(|text| !is_commit(text)).skip(1) {
            let parsed = match Statement::classify(text) {
                Ok(Statement::Prepare { statement, .. }) => self.check_syntax(&statement).await,
                Ok(statement) => self.check_syntax(&statement).await,
                Err(error) => Err(error),
            };
            // What is only unsupported fails in its turn.
            if let Err(error) = parsed
                && error.sql_state() != SqlState::FEATURE_NOT_SUPPORTED
            {
                return Err(with_position(error, text, chars_before(text, sql)));
            }
        }
        Ok(())
    }

    /// Parses what [`Statement::classify`] has left as text.
    async fn check_syntax(&mut self, statement: &Statement) -> Result<()> {
        let writer = &self.server.sql_writer;
        let (sql, parse): (_, fn(&SqlWriter, &str) -> Result<()>) = match statement {
            Statement::Query(sql)
            | Statement::Write(sql)
            | Statement::Declare { query: sql, .. }
            | Statement::Execute { arguments: Some(sql), .. } => {
                return self
                    .client
                    .watch(writer.check_syntax(&self.server.transactions, self.variables.query.role, sql))
                    .await;
            }
            Statement::Command(sql) | Statement::Lock { sql, .. } => {
                (sql, |_, sql| SqlWriter::check_command_syntax(sql))
            }
            Statement::CopyIn(sql) | Statement::Load(sql) => (sql, |writer, sql| writer.copy_format(sql).map(drop)),
            Statement::CopyOut(sql) => (sql, |_, sql| parse_copy_out(sql).map(drop)),
            _ => return Ok(()),
        };
        let _permit = self.client.watch(self.server.engine.admit(self.variables.query.role, sql)).await?;
        // These parsers also check values, which PostgreSQL does only when it runs the statement.
        parse(writer, sql)
            .or_else(|error| if error.sql_state() == SqlState::SYNTAX_ERROR { Err(error) } else { Ok(()) })
    }
}
