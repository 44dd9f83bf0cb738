//! A node's HTTP port: `/healthz` (it runs), `/readyz` (it is up), `/status`, `/settings` and Prometheus `/metrics`.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::serve::Listener;
use axum::{Json, Router};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use metrics::gauge;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use silt_core::catalog::MemberState;
use silt_node::settings::Settings;
use silt_node::{Health, Vitals};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

const SECONDS: [f64; 14] = [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0, 60.0];
/// Samples pile up until they are counted, which must not depend on anyone scraping.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Metrics are recorded from this call on.
pub fn serve(listener: TcpListener, vitals: Vitals, settings: Settings) -> Result<impl Future<Output = Result<()>>> {
    let builder = PrometheusBuilder::new().set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &SECONDS)?;
    let recorder = builder.install_recorder()?;
    let scraped = recorder.clone();
    let metrics = |State(vitals): State<Vitals>| async move {
        measure_process(&vitals.health());
        ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], scraped.render())
    };
    let router = Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(ready))
        .route("/status", get(async |State(vitals): State<Vitals>| Json(vitals.health())))
        .route("/settings", get(async move || Json(settings.report())))
        .route("/metrics", get(metrics))
        .with_state(vitals);
    let upkeep = async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            recorder.run_upkeep();
        }
    };
    Ok(async move {
        tokio::select! {
            never = accept(listener, router) => never,
            never = upkeep => never,
        }
    })
}

/// Anyone can connect, so a connection gets one small request, and little time. When there are too many, the oldest is
/// closed. If the newest had to wait instead, a stranger could make the node fail its probes.
async fn accept(mut listener: TcpListener, router: Router) -> ! {
    let mut server = Builder::new(TokioExecutor::new()).http1_only();
    server.http1().keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    let mut open = VecDeque::<AbortOnDropHandle<()>>::new();
    loop {
        let (socket, _) = Listener::accept(&mut listener).await;
        open.retain(|connection| !connection.is_finished());
        if open.len() == MAX_CONNECTIONS {
            open.pop_front();
        }
        let service = TowerToHyperService::new(router.clone());
        let connection = server.serve_connection(TokioIo::new(socket), service).into_owned();
        let answer = async { drop(tokio::time::timeout(CONNECTION_TIMEOUT, connection).await) };
        open.push_back(AbortOnDropHandle::new(tokio::spawn(answer)));
    }
}

async fn ready(State(vitals): State<Vitals>) -> (StatusCode, String) {
    let state = vitals.health().status.state;
    let status = if state == MemberState::Up { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, format!("{}\n", state.as_str()))
}

fn measure_process(health: &Health) {
    gauge!("silt_up").set(u8::from(health.status.state == MemberState::Up));
    if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
        let busy = usage.user_time() + usage.system_time();
        gauge!("process_cpu_seconds_total").set(busy.num_microseconds() as f64 / 1e6);
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    if let Some(kib) = resident.and_then(|kib| kib.parse::<f64>().ok()) {
        gauge!("process_resident_memory_bytes").set(kib * 1024.0);
    }
}
