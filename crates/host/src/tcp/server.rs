//! The answering end: a task for each connection, and one for each call.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use silt_core::Result;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::JoinMap;

use super::GREETING;
use super::wire::{MAX_CALLS, MAX_MESSAGE_BYTES, Wire};
use crate::grpc;
use crate::rpc::Routes;

const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Answers `routes`, and any gRPC `services`, until it is dropped.
pub async fn serve(listener: TcpListener, routes: Routes, services: tonic::service::Routes) -> Result<()> {
    let (routes, (strangers, grpc_connections)) = (Arc::new(routes), mpsc::channel(1));
    let accept = async {
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            match listener.accept().await {
                Ok((socket, _)) => drop(connections.spawn(greet(socket, routes.clone(), strangers.clone()))),
                // Usually the process is out of file descriptors, which trying again at once will not cure.
                Err(_) => sleep(ACCEPT_PAUSE).await,
            }
        }
    };
    tokio::select! {
        outcome = grpc::serve(grpc_connections, services) => outcome,
        never = accept => never,
    }
}

async fn greet(mut socket: TcpStream, routes: Arc<Routes>, strangers: mpsc::Sender<TcpStream>) -> io::Result<()> {
    let mut greeting = [0; GREETING.len()];
    timeout(GREETING_TIMEOUT, socket.peek(&mut greeting)).await??;
    if greeting[0] != GREETING[0] {
        socket.set_nodelay(true)?;
        return strangers.send(socket).await.map_err(io::Error::other);
    }
    timeout(GREETING_TIMEOUT, socket.read_exact(&mut greeting)).await??;
    if greeting == GREETING { answer(Wire::new(socket), routes).await.map(drop) } else { Ok(()) }
}

async fn answer(mut wire: Wire, routes: Arc<Routes>) -> io::Result<Infallible> {
    let mut calls = JoinMap::new();
    loop {
        tokio::select! {
            biased;
            Some((call, reply)) = calls.join_next() => match reply {
                Ok(reply) if bytes::Bytes::len(&reply) <= MAX_MESSAGE_BYTES => wire.send(call, reply),
                _ => wire.abandon(call),
            },
            // A caller keeps to the limit, but the calls that it has abandoned take a moment to end.
            message = wire.next(), if calls.len() < 2 * MAX_CALLS => match message? {
                (call, Some(request)) => {
                    let routes = routes.clone();
                    calls.spawn(call, async move { routes.answer(request).await });
                }
                (call, None) if calls.abort(&call) => {}
                (call, None) => wire.abandon(call),
            },
        }
    }
}
