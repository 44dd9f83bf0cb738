//! The demo's console, which adds a Lanternfall dashboard and buttons that break the cluster. The demo serves it itself, so
//! that it outlives any node, and so that no node has a way to kill another.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Context;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use nix::sys::signal::Signal;
use serde::Deserialize;
use serde_json::{Value, json};
use silt_console::Console;
use tokio::io::DuplexStream;
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::Cluster;

/// No node has this one of the cluster's thousand ports.
const PORT_OFFSET: u16 = 468;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Look,
    Kill(String),
    Start(String),
    Scale(u32),
}

type AskedAction = (Action, oneshot::Sender<anyhow::Result<Value>>);

pub async fn listen(cluster: &Cluster) -> anyhow::Result<TcpListener> {
    let first_port = cluster.last_status().sql_addresses().first().and_then(|it| it.rsplit(':').next()?.parse().ok());
    let port = first_port.and_then(|port: u16| port.checked_add(PORT_OFFSET)).unwrap_or(0);
    let addresses = [port, 0].map(|port| std::net::SocketAddr::from(([127, 0, 0, 1], port)));
    Ok(TcpListener::bind(&addresses[..]).await?)
}

/// Only this future uses the cluster, which must stop as soon as the demo drops it. So requests send it their work.
pub async fn serve(listener: TcpListener, cluster: &Cluster) -> Infallible {
    let ((streams, new_streams), (actions, new_actions)) = (mpsc::unbounded(), mpsc::unbounded::<AskedAction>());
    let console = Console {
        connect: Arc::new(move |stream, _| drop(streams.unbounded_send(stream))),
        tls: None,
        is_insecure: false,
        host_name: "localhost".to_owned(),
        extension: (include_str!("demo_console.js"), Router::new().route("/demo", post(answer).with_state(actions))),
    };
    let relaying = new_streams.for_each_concurrent(None, |stream| relay(stream, cluster));
    let acting =
        new_actions.for_each_concurrent(None, async |(action, reply)| drop(reply.send(action.take(cluster).await)));
    tokio::join!(silt_console::serve(listener, console), relaying, acting).0
}

async fn relay(mut stream: DuplexStream, cluster: &Cluster) {
    for address in cluster.last_status().sql_addresses() {
        if let Ok(mut node) = TcpStream::connect(address).await {
            node.set_nodelay(true).ok();
            tokio::io::copy_bidirectional(&mut stream, &mut node).await.ok();
            return;
        }
    }
}

async fn answer(
    State(actions): State<mpsc::UnboundedSender<AskedAction>>,
    Json(action): Json<Action>,
) -> Result<Json<Value>, (StatusCode, String)> {
    let (reply, replied) = oneshot::channel();
    actions.unbounded_send((action, reply)).ok();
    let nodes = replied.await.context("the demo is stopping").flatten();
    nodes.map(Json).map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
}

impl Action {
    /// Returns the nodes as they are afterwards.
    async fn take(self, cluster: &Cluster) -> anyhow::Result<Value> {
        let find = async |name: String| {
            cluster.status().await?.nodes.into_iter().find(|node| node.name == name).context("there is no such node")
        };
        match self {
            Self::Look => {}
            Self::Kill(name) => find(name).await?.signal(Signal::SIGKILL)?,
            Self::Start(name) => cluster.start(&find(name).await?.name).await?,
            Self::Scale(query_nodes) => cluster.scale(query_nodes).await?,
        }
        let nodes = cluster.status().await?.nodes.into_iter();
        Ok(nodes
            .map(|it| json!({ "name": it.name, "role": it.role, "state": it.state, "leader": it.leader }))
            .collect())
    }
}
