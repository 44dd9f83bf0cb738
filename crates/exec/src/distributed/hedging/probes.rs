//! The failure detector, which tells a worker that has stopped from one that is merely busy.
//!
//! A paused process closes no connection, so its assignment looks like a long one. But a busy worker answers a [`Ping`] in
//! a millisecond, because the threads that serve its network go before its scans, and a stopped one answers nothing.
//!
//! A worker is probed only while a query waits for it or avoids it, and by one probe at a time, however many queries do.
//! So an idle fleet sends none, unless it has zones. The longer a query has waited, the less often it probes. Otherwise an overloaded fleet would
//! spend ever more of its time on probes, which go before its scans.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use silt_core::NodeName;
use silt_core::catalog::Member;
use silt_host::rpc::{Request, Routes, Rpc};
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::health::{FleetHealth, QUIET, WorkerCondition};
use super::next_check;

/// By default, a worker in a zone is given no longer than the log gives its leader, since they may have been lost together.
const TIMEOUT_RATIO_IN_A_ZONE: f64 = 0.8;
/// A probe's patience is spent in this many sleeps. If this node is itself paused, that ends only one of them, and the
/// answer that was waiting for it is read before the next.
const PATIENCE_STEPS: u32 = 3;

#[derive(Serialize, Deserialize)]
pub struct Ping;

impl Request for Ping {
    const METHOD: &'static str = "query.ping";
    type Reply = ();
}

/// Cheap to clone.
#[derive(Clone)]
pub struct FailureDetector {
    rpc: Rpc,
    /// Probes are timed on the runtime that serves the network, where no scan delays them.
    network: Handle,
    /// A worker that leaves a probe unanswered for this long is lost.
    timeout: Duration,
    health: Arc<Mutex<FleetHealth>>,
}

impl FailureDetector {
    pub fn new(rpc: Rpc, network: Handle, timeout: Duration, routes: &mut Routes) -> Self {
        routes.on(&(), |(), Ping| async { Ok(()) });
        Self { rpc, network, timeout, health: Arc::default() }
    }

    pub fn health(&self) -> MutexGuard<'_, FleetHealth> {
        self.health.lock()
    }

    pub fn condition(&self, worker: &NodeName) -> WorkerCondition {
        self.health().condition(worker, Instant::now())
    }

    /// Sends the worker a probe in the background, unless it has been heard from or probed lately. What counts as lately
    /// grows with how long the caller has `waited` for it.
    pub fn probe(&self, worker: &Arc<Member>, waited: Duration) {
        let patience = self.health().begin_probe(&worker.name, waited, Instant::now());
        if let Some(patience) = patience {
            // This task outlives the query on purpose. The timeout of its call bounds it.
            self.network.spawn(self.clone().send_probe(worker.clone(), patience));
        }
    }

    /// Keeps probing the worker whenever it is quiet, and returns if it is lost.
    pub async fn until_lost(&self, worker: &Arc<Member>) {
        let started = Instant::now();
        tokio::time::sleep(QUIET).await;
        while self.condition(&worker.name) != WorkerCondition::Lost {
            self.probe(worker, started.elapsed());
            next_check(started.elapsed()).await;
        }
    }

    async fn send_probe(self, worker: Arc<Member>, patience: Duration) {
        let notice_silence = async {
            for _ in 0..PATIENCE_STEPS {
                tokio::time::sleep(patience / PATIENCE_STEPS).await;
            }
            self.health().probe_overdue(&worker.name);
            std::future::pending().await
        };
        let timeout = if worker.zone.is_some() { self.timeout.mul_f64(TIMEOUT_RATIO_IN_A_ZONE) } else { self.timeout };
        let answer = tokio::select! {
            biased;
            answer = self.rpc.call(&worker.rpc, &Ping, timeout) => answer,
            never = notice_silence => never,
        };
        self.health().end_probe(&worker.name, answer.is_ok(), Instant::now());
    }
}
