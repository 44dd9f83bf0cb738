//! The console's port. It speaks HTTP and, if the node has a certificate, HTTPS.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use axum::serve::Listener;
use axum::{Extension, Router, middleware};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use silt_host::strangers::first_to_close;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;

use crate::guard::{self, SiteRules};
use crate::visitor::{ConsoleVisitor, SqlConnector};
use crate::{page, script};

const MAX_CONNECTIONS: usize = 32;
const MAX_HEADER_BYTES: usize = 32 << 10;
const MAX_BODY_BYTES: usize = 1 << 20;
/// The first byte that a client of TLS sends.
const TLS_HANDSHAKE: u8 = 22;

pub struct Console {
    pub connect: SqlConnector,
    pub tls: Option<ServerConfig>,
    /// Whether a visitor on another machine may do without TLS.
    pub is_insecure: bool,
    /// The name by which it may be reached without TLS, beside `localhost` and any address.
    pub host_name: String,
    /// A script that adds to the page, and the routes that it calls. Those are as closed to other sites as the rest.
    pub extension: (&'static str, Router),
}

/// A connection carries one request. When there are too many, one that has not logged in is closed.
pub async fn serve(mut listener: TcpListener, console: Console) -> Infallible {
    let Console { connect, tls, is_insecure, host_name, extension: (script, routes) } = console;
    let router = page::routes(script)
        .route("/sql", post(script::answer).with_state(connect))
        .merge(routes)
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(Arc::new(SiteRules { is_insecure, host_name }), guard::admit));
    let tls = tls.map(|mut config| {
        config.alpn_protocols.clear();
        TlsAcceptor::from(Arc::new(config))
    });
    let mut open = Vec::<(ConsoleVisitor, AbortOnDropHandle<_>)>::new();
    loop {
        let (socket, address) = Listener::accept(&mut listener).await;
        open.retain(|(_, task)| !task.is_finished());
        if open.len() == MAX_CONNECTIONS {
            let strangers = open.iter().enumerate().filter(|(_, (visitor, _))| !visitor.has_logged_in.load(Relaxed));
            let strangers = Vec::from_iter(strangers.map(|(index, (visitor, _))| (visitor.address.ip(), index)));
            let Some(oldest) = first_to_close(strangers.into_iter()) else {
                continue;
            };
            drop(open.remove(oldest));
        }
        let visitor = ConsoleVisitor { address, is_encrypted: false, has_logged_in: Arc::default() };
        let task = tokio::spawn(answer(socket, visitor.clone(), tls.clone(), router.clone()));
        open.push((visitor, AbortOnDropHandle::new(task)));
    }
}

async fn answer(
    socket: TcpStream,
    mut visitor: ConsoleVisitor,
    tls: Option<TlsAcceptor>,
    router: Router,
) -> Option<()> {
    let mut first = [0];
    socket.peek(&mut first).await.ok()?;
    let tls = tls.filter(|_| first == [TLS_HANDSHAKE]);
    visitor.is_encrypted = tls.is_some();
    let socket = match tls {
        Some(tls) => Either::Left(tls.accept(socket).await.ok()?),
        None => Either::Right(socket),
    };
    let mut server = Builder::new(TokioExecutor::new()).http1_only();
    server.http1().keep_alive(false).max_buf_size(MAX_HEADER_BYTES);
    let service = TowerToHyperService::new(router.layer(Extension(visitor)));
    server.serve_connection(TokioIo::new(socket), service).into_owned().await.ok()
}
