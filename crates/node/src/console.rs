//! Joins the console to the node's own sessions. Through the SQL port, every visitor would seem to be on this machine.

use std::convert::Infallible;
use std::sync::Arc;

use silt_console::{Console, ConsoleVisitor};
use silt_core::catalog::Member;
use silt_postgres::{ClientSecurity, RelayedClient};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

const MAX_WAITING_CLIENTS: usize = 64;

/// Serves the console until the handle is dropped, and returns its visitors' connections.
pub(crate) fn start(
    listener: Option<TcpListener>,
    me: &Member,
    security: &ClientSecurity,
) -> (Option<AbortOnDropHandle<Infallible>>, mpsc::Receiver<RelayedClient>) {
    let (relay, relayed) = mpsc::channel(MAX_WAITING_CLIENTS);
    let console = Console {
        connect: Arc::new(move |stream, &ConsoleVisitor { address, is_encrypted, .. }| {
            relay.try_send(RelayedClient { stream, address, is_encrypted }).ok();
        }),
        tls: security.tls.as_ref().map(|tls| tls.config()),
        is_insecure: security.is_insecure,
        host_name: me.rpc.rsplit_once(':').map(|(host, _)| host.to_owned()).unwrap_or_default(),
        extension: Default::default(),
    };
    (listener.map(|listener| AbortOnDropHandle::new(tokio::spawn(silt_console::serve(listener, console)))), relayed)
}
