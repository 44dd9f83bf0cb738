//! Statements that only read: queries, which go to the engine, and `SHOW`, which the session answers itself.

use std::sync::Arc;

use itertools::Itertools;
use silt_activity::SignalCalls;
use silt_core::error::SqlState;
use silt_core::{Error, ForeignKeys, Result};
use silt_query::{Query, SettingChange, SettingChanges, Sql, ZoneUse};
use silt_sql::{Parameter, TimeZone};

use super::cursor::ResultCursor;
use super::{Session, variables};

/// Only a query whose text has this word may change settings, since its result has to be held back.
const SET_CONFIG: &[u8] = b"set_config";
const MAX_HELD_BYTES: usize = 1 << 20;
const MAX_SIGNAL_RESULT_BYTES: usize = 16 << 20;

impl Session {
    /// Starts a query. Its rows are computed as the cursor is read.
    pub(super) async fn query(&mut self, sql: impl Into<Sql>, parameters: &[Parameter]) -> Result<ResultCursor> {
        let query = self.query_request(sql, parameters).await?;
        let text = query.sql.text().map_or("", |text| text);
        if SignalCalls::may_be_in(text)
            && let Some(cursor) = Box::pin(self.query_with_signals(&query)).await?
        {
            return Ok(cursor);
        }
        let may_set = text.as_bytes().windows(SET_CONFIG.len()).any(|word| word.eq_ignore_ascii_case(SET_CONFIG));
        if may_set { Box::pin(self.query_with_changes(query)).await } else { self.open_cursor(query).await }
    }

    async fn open_cursor(&mut self, query: Query) -> Result<ResultCursor> {
        let rows = self.client.watch(self.server.engine.run(query)).await?;
        if let Some(limit) = self.time_limit() {
            rows.limit_unattended_work(limit);
        }
        ResultCursor::new(rows, &self.variables.query.time_zone)
    }

    /// Runs a query that cancels or terminates sessions. Returns `None` if it turns out to be no such query.
    async fn query_with_signals(&mut self, query: &Query) -> Result<Option<ResultCursor>> {
        let Sql::Text(text) = &query.sql else { return Ok(None) };
        let _permit = self.client.watch(self.server.engine.admit(self.role(), text)).await?;
        #[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
        let mut statement = silt_query::parse(text)?;
        let Some(calls) = SignalCalls::take_from(&mut statement)? else { return Ok(None) };
        let query = Query { sql: Sql::Within(Box::new(statement), Arc::clone(text)), ..query.clone() };
        let mut cursor = self.open_cursor(query).await?;
        let mut batches = self.client.watch(cursor.take_batches(MAX_SIGNAL_RESULT_BYTES)).await?;
        let role = self.confirmed_role().await?;
        let signalling = calls.carry_out(&self.server.cluster_sessions, role, &mut cursor.columns, &mut batches);
        for pid in self.client.watch(signalling).await? {
            self.client.replies.warning(SqlState::WARNING, &format!("PID {pid} is not a session"));
        }
        // The session may have signalled itself.
        tokio::task::yield_now().await;
        self.client.check()?;
        Ok(Some(cursor.with_batches(batches)))
    }

    /// Makes the changes that a query's calls of `set_config` have asked for. They wait until its rows are first wanted.
    pub(super) async fn make_changes(&mut self, cursor: &mut ResultCursor) -> Result<()> {
        for SettingChange { name, value, is_local } in std::mem::take(&mut cursor.changes) {
            match &*name {
                "role" => Box::pin(self.set_role(value.as_deref(), is_local)).await?,
                _ => self.set(&name, value.as_deref(), is_local)?,
            }
        }
        Ok(())
    }

    /// Runs a query to its end, to learn what its calls of `set_config` ask for.
    async fn query_with_changes(&mut self, mut query: Query) -> Result<ResultCursor> {
        let (mut cursor, zone_use) = self.run_ahead(query.clone()).await?;
        let zones = cursor.changes.iter().filter(|it| it.name == "timezone").map(|it| it.value.clone()).collect_vec();
        let mut zone = match zones.last() {
            Some(Some(setting)) => TimeZone::of_setting(setting)?.0,
            Some(None) => self.initial_variables.query.time_zone.clone(),
            None => return Ok(cursor),
        };
        let old_zone = &query.settings.time_zone;
        if zone.name() == old_zone.name() || zone_use == ZoneUse::None {
            cursor.print_in(zone);
            return Ok(cursor);
        }
        // The first run has only found the zone that the rest of the select list is to be computed in.
        if zone_use == ZoneUse::AfterTheCall && zones.iter().all_equal() {
            zone.date_order = old_zone.date_order;
            Arc::make_mut(&mut query.settings).time_zone = zone.clone();
            let (mut repeated, _) = self.run_ahead(query).await?;
            if repeated.changes == cursor.changes {
                repeated.print_in(zone);
                return Ok(repeated);
            }
        }
        let refusal = Error::unsupported("a query that sets TimeZone can use it only in the items after that call");
        Err(refusal.with_hint("Set it in a statement of its own."))
    }

    async fn run_ahead(&mut self, mut query: Query) -> Result<(ResultCursor, ZoneUse)> {
        let changes = Arc::<SettingChanges>::default();
        Arc::make_mut(&mut query.settings).changes = Some(Arc::clone(&changes));
        let mut cursor = self.open_cursor(query).await?;
        let has_ended = self.client.watch(cursor.read_ahead(MAX_HELD_BYTES)).await?;
        cursor.changes = changes.close();
        if !has_ended && !cursor.changes.is_empty() {
            return Err(Error::invalid(
                SqlState::LIMIT_EXCEEDED,
                "the result of a query that calls set_config is too large",
            ));
        }
        Ok((cursor, changes.zone_use()))
    }

    /// Joins a query with the session's settings, and with the snapshot and writes that its block must see.
    pub(super) async fn query_request(&mut self, sql: impl Into<Sql>, parameters: &[Parameter]) -> Result<Query> {
        let sql = sql.into();
        let scope = Box::pin(self.scope(&sql)).await?;
        Ok(Query { sql, parameters: parameters.to_vec(), settings: self.statement_settings(), scope })
    }

    /// The result of `SHOW name`, or of `SHOW ALL` if there is no name.
    pub(super) fn show_rows(&self, name: Option<&str>) -> Result<ResultCursor> {
        let Some(name) = name else {
            let (names, values) = self.variables.all().iter().map(|(name, value)| (&**name, &**value)).unzip();
            return Ok(ResultCursor::of_text(vec![("name", names), ("setting", values)]));
        };
        let catalog = self.server.engine.log().latest().catalog;
        let value = match name {
            "folding" => if catalog.folding { "on" } else { "off" }.to_owned(),
            "expiry" => catalog.expiry.name().to_owned(),
            ForeignKeys::SETTING => {
                ForeignKeys::named(&self.show(name)?)?.unwrap_or(catalog.foreign_keys).name().to_owned()
            }
            _ => self.show(name)?,
        };
        Ok(ResultCursor::of_text(vec![(variables::heading(name), vec![&value])]))
    }
}
