//! The queries that this node is running, for `silt.queries` and the metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_host::rpc::Request;

use super::{Query, Sql};

#[derive(Default)]
pub(crate) struct Activity(Mutex<Listing>);

#[derive(Default)]
struct Listing {
    last_id: u64,
    running: BTreeMap<u64, (Instant, Running)>,
}

/// Asks a node what it is running.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListQueries;

impl Request for ListQueries {
    const METHOD: &'static str = "query.list";
    type Reply = Vec<Running>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Running {
    pub id: u64,
    pub connection: i32,
    /// As of when it was listed.
    pub elapsed: Duration,
    /// Absent for the reading half of a write.
    pub text: Option<Arc<str>>,
}

/// The query is listed until this is dropped.
pub(super) struct Listed<'a> {
    activity: &'a Activity,
    id: u64,
}

impl Activity {
    pub(super) fn list(&self, query: &Query) -> Listed<'_> {
        let text = if let Sql::Text(text) = &query.sql { Some(Arc::clone(text)) } else { None };
        let mut listing = self.0.lock();
        listing.last_id += 1;
        let id = listing.last_id;
        let running = Running { id, connection: query.settings.connection, elapsed: Duration::ZERO, text };
        listing.running.insert(id, (Instant::now(), running));
        metrics::gauge!("silt_queries_running").set(listing.running.len() as f64);
        Listed { activity: self, id }
    }

    pub(crate) fn running(&self) -> Vec<Running> {
        let listed = |(started, query): &(Instant, Running)| Running { elapsed: started.elapsed(), ..query.clone() };
        self.0.lock().running.values().map(listed).collect()
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let mut listing = self.activity.0.lock();
        if let Some((started, _)) = listing.running.remove(&self.id) {
            metrics::histogram!("silt_query_seconds").record(started.elapsed());
        }
        metrics::gauge!("silt_queries_running").set(listing.running.len() as f64);
    }
}
