//! Statements that only read: queries, which go to the engine, and `SHOW`, which the session answers itself.

use std::sync::Arc;

use silt_core::Result;
use silt_query::{Query, Sql};
use silt_sql::Parameter;

use super::cursor::ResultCursor;
use super::{Session, variables};

impl Session {
    /// Starts a query. Its rows are computed as the cursor is read.
    pub(super) async fn query(&mut self, sql: &Arc<str>, parameters: &[Parameter]) -> Result<ResultCursor> {
        let query = self.query_request(sql, parameters).await?;
        let rows = self.client.watch(self.server.engine.run(query)).await?;
        ResultCursor::new(rows, &self.variables.query.time_zone)
    }

    /// Joins a query's text with the session's settings, and with the snapshot and writes that its block must see.
    pub(super) async fn query_request(&mut self, sql: &Arc<str>, parameters: &[Parameter]) -> Result<Query> {
        let scope = Box::pin(self.scope(sql)).await?;
        let settings = Arc::clone(&self.variables.query);
        Ok(Query { sql: Sql::Text(Arc::clone(sql)), parameters: parameters.to_vec(), settings, scope })
    }

    /// The result of `SHOW name`, or of `SHOW ALL` if there is no name.
    pub(super) fn show_rows(&self, name: Option<&str>) -> Result<ResultCursor> {
        let Some(name) = name else {
            let (names, values) = self.variables.all().iter().map(|(name, value)| (&**name, &**value)).unzip();
            return Ok(ResultCursor::of_text(vec![("name", names), ("setting", values)]));
        };
        let folding = || if self.server.engine.log().latest().catalog.folding { "on" } else { "off" }.to_owned();
        let value = if name == "folding" { folding() } else { self.show(name)? };
        Ok(ResultCursor::of_text(vec![(variables::heading(name), vec![&value])]))
    }
}
