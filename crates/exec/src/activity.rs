//! The queries that this node is running, for `silt.queries` and the metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::access::{RoleId, before_password};
use silt_host::rpc::Request;

use crate::settings::QuerySettings;

#[derive(Default)]
pub struct Activity(Mutex<ActivityState>);

#[derive(Default)]
struct ActivityState {
    last_id: u64,
    running: BTreeMap<u64, (Instant, RunningQuery)>,
}

/// Asks a node what it is running.
#[derive(Serialize, Deserialize)]
pub struct ListQueries;

impl Request for ListQueries {
    const METHOD: &'static str = "query.list";
    type Reply = Vec<RunningQuery>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RunningQuery {
    pub id: u64,
    pub connection: i32,
    pub role: RoleId,
    /// How long it had been running when the list was made.
    pub elapsed: Duration,
    /// This is absent for the query that an `INSERT`, `UPDATE` or `DELETE` runs to find its rows.
    pub text: Option<Arc<str>>,
}

/// The query is listed until this is dropped.
pub struct ActivityEntry<'a> {
    activity: &'a Activity,
    id: u64,
}

impl Activity {
    pub fn register(&self, text: Option<Arc<str>>, settings: &QuerySettings) -> ActivityEntry<'_> {
        let mut state = self.0.lock();
        state.last_id += 1;
        let id = state.last_id;
        let running =
            RunningQuery { id, connection: settings.connection, role: settings.role, elapsed: Duration::ZERO, text };
        state.running.insert(id, (Instant::now(), running));
        metrics::gauge!("silt_queries_running").set(state.running.len() as f64);
        ActivityEntry { activity: self, id }
    }

    pub fn running(&self) -> Vec<RunningQuery> {
        let running: Vec<_> = self.0.lock().running.values().cloned().collect();
        let shown = |text: Arc<str>| before_password(&text).map(|safe| format!("{safe} …").into()).unwrap_or(text);
        let listed = |(started, query): (Instant, RunningQuery)| RunningQuery {
            elapsed: started.elapsed(),
            text: query.text.map(shown),
            ..query
        };
        running.into_iter().map(listed).collect()
    }
}

impl Drop for ActivityEntry<'_> {
    fn drop(&mut self) {
        let mut state = self.activity.0.lock();
        if let Some((started, _)) = state.running.remove(&self.id) {
            metrics::histogram!("silt_query_seconds").record(started.elapsed());
        }
        metrics::gauge!("silt_queries_running").set(state.running.len() as f64);
    }
}
