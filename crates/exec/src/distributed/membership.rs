//! A query node's own part in changes of the rosters: loading its share before it is given work, and serving until its
//! heirs have loaded theirs.
//!
//! The scheduler plans the rosters. A node only follows them in the catalog, and says in its heartbeats which version of
//! them it has loaded. Both waits have deadlines, so a store or a log that is away delays a node but never stops it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use silt_core::catalog::{Catalog, MemberState, Roster};
use silt_host::watch;
use silt_log::CacheReport;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Distribution;
use super::warming::is_shrinking;

/// A leaving node that cannot reach the log for this long stops waiting for its heirs, as it would never hear of them.
const LOG_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a leaving node waits for the tasks that it still has. Those that outlast it are run again elsewhere.
const TASKS_TIMEOUT: Duration = Duration::from_secs(20);
const DRAIN_POLL: Duration = Duration::from_millis(100);

impl Distribution {
    /// Loads this node's share whenever the rosters enlarge it, until the future is dropped. After `load_timeout`, and once
    /// its memory has stopped filling, it reports a share as loaded, and leaves the rest for queries to fetch.
    pub async fn follow_rosters(&self, load_timeout: Duration) -> Infallible {
        let mut catalogs = self.0.reader.watch_catalog();
        let mut loaded: Vec<Roster> = Vec::new();
        let mut deadline = None;
        loop {
            let catalog = catalogs.borrow_and_update().clone();
            let listed = self.own_rosters(&catalog);
            let version = self.pool(&catalog).rosters.version;
            if !listed.iter().all(|roster| loaded.iter().any(|old| old.covers(roster))) {
                let deadline = *deadline.get_or_insert_with(|| Instant::now() + load_timeout);
                tokio::select! {
                    () = self.load_share(&catalog) => {}
                    () = self.0.warming.until_overdue(deadline, self.0.reader.elastic_cache()) => {
                        tracing::warn!("could not load this node's share in time, and will serve it partly cold");
                    }
                    () = until(&mut catalogs, |now| self.own_rosters(now) != listed) => continue,
                }
            }
            self.0.warming.is_filling.store(false, Ordering::Relaxed);
            loaded.clone_from(&listed);
            // Leavers take their caches with them, so the loss of one more node would leave its blocks in none. A joiner does not
            // wait for this, since clients are waiting for it.
            if self.has_loaded() && is_shrinking(self.pool(&catalog)) {
                let deadline = *deadline.get_or_insert_with(|| Instant::now() + load_timeout);
                let has_moved_on =
                    |now: &Catalog| self.pool(now).rosters.version != version || !is_shrinking(self.pool(now));
                tokio::select! {
                    _ = timeout_at(deadline, self.load_next_disk_standby(&catalog)) => {}
                    () = until(&mut catalogs, has_moved_on) => continue,
                }
            }
            if !listed.is_empty() {
                self.0.loaded_version.store(version, Ordering::Relaxed);
            }
            deadline = None;
            until(&mut catalogs, |now| self.pool(now).rosters.version != version).await;
        }
    }

    fn own_rosters(&self, catalog: &Catalog) -> Vec<Roster> {
        self.pool(catalog).rosters.listing(&self.0.me.name).cloned().collect()
    }

    /// Whether this node has loaded a share since it started.
    pub fn has_loaded(&self) -> bool {
        self.0.loaded_version.load(Ordering::Relaxed) > 0
    }

    pub fn cache_report(&self, memory_bytes: u64) -> CacheReport {
        let loaded = self.0.loaded_version.load(Ordering::Relaxed);
        let is_filling = self.0.warming.is_filling.load(Ordering::Relaxed);
        CacheReport { memory_bytes, working_set_bytes: self.working_set_bytes(), loaded, is_filling }
    }

    /// Waits until no roster routes queries to this node, or no other node of its pool is left to take its work. The node must be
    /// reporting that it is draining. It gives up after `leave_timeout`.
    pub async fn hand_over(&self, leave_timeout: Duration) {
        let node = &self.0;
        let is_needed = |catalog: &Catalog| {
            let others = self.pool(catalog).members().filter(|member| member.name != node.me.name);
            let mut states = others.map(|member| member.state);
            self.pool(catalog).rosters.serves(&node.me.name)
                && states.any(|state| matches!(state, MemberState::Starting | MemberState::Up))
        };
        let handed_over = async {
            while let Ok(Ok(snapshot)) = timeout(LOG_TIMEOUT, node.reader.snapshot()).await {
                if !is_needed(snapshot.catalog()) {
                    return;
                }
                sleep(DRAIN_POLL).await;
            }
        };
        if timeout(leave_timeout, handed_over).await.is_err() {
            tracing::warn!("leaving before the other nodes have loaded this node's share");
        }
    }

    /// Waits until this node has no task of any query. The first pause lets those arrive that were sent before their
    /// coordinators saw it go.
    pub async fn finish_tasks(&self) {
        let deadline = Instant::now() + TASKS_TIMEOUT;
        sleep(DRAIN_POLL).await;
        while self.0.leases.any_running() && Instant::now() < deadline {
            sleep(DRAIN_POLL).await;
        }
    }
}

async fn until(catalogs: &mut watch::Receiver<Arc<Catalog>>, holds: impl Fn(&Catalog) -> bool) {
    if catalogs.wait_for(|catalog| holds(catalog)).await.is_err() {
        std::future::pending().await
    }
}
