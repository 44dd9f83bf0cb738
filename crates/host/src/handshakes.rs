//! Admitting other nodes over TLS.
//!
//! Anyone can reach the port, so the connections that have proved nothing yet are few, and [give way](crate::strangers) to new ones.
//! The authority may have signed other certificates too, so a caller's must also have the name that marks a node's.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::Listener;
use futures::{Stream, stream};
use silt_core::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{RootCertStore, ServerConfig, crypto};
use tokio_rustls::server::TlsStream;

use crate::strangers::first_to_close;
use crate::tls::{Certificates, NODE_NAME};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each can hold 64 KiB of an unfinished message.
const MAX_HANDSHAKES: usize = 512;

pub(crate) fn acceptor(certificates: &Certificates) -> Result<TlsAcceptor> {
    let chain = |pem| CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>().map_err(Error::internal);
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(chain(&certificates.authority)?);
    // The parser's error could quote a line of the key.
    let key = PrivateKeyDer::from_pem_slice(&certificates.node.key);
    let key = key.map_err(|_| Error::internal("the key is not in PEM"))?;
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(authorities.into(), provider.clone());
    let config = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = config.map_err(Error::internal)?.with_client_cert_verifier(verifier.build().map_err(Error::internal)?);
    let mut config = config.with_single_cert(chain(&certificates.node.certificate)?, key).map_err(Error::internal)?;
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config).into())
}

/// The connections whose callers have proved that they are nodes.
pub(crate) fn admitted(
    listener: TcpListener,
    acceptor: TlsAcceptor,
) -> impl Stream<Item = Result<TlsStream<TcpStream>, Infallible>> {
    let handshakes = Handshakes { listener, acceptor, tasks: JoinSet::new(), unfinished: Vec::new() };
    stream::unfold(handshakes, async |mut handshakes| Some((Ok(handshakes.next_node().await), handshakes)))
}

struct Handshakes {
    listener: TcpListener,
    acceptor: TlsAcceptor,
    tasks: JoinSet<Option<TlsStream<TcpStream>>>,
    /// Oldest first.
    unfinished: Vec<(IpAddr, AbortHandle)>,
}

impl Handshakes {
    async fn next_node(&mut self) -> TlsStream<TcpStream> {
        loop {
            tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next() => if let Ok(Some(connection)) = ended {
                    return connection;
                },
                (socket, caller) = Listener::accept(&mut self.listener) => self.begin(socket, caller.ip()),
            }
        }
    }

    fn begin(&mut self, socket: TcpStream, caller: IpAddr) {
        self.unfinished.retain(|(_, task)| !task.is_finished());
        if self.unfinished.len() == MAX_HANDSHAKES {
            self.make_room();
        }
        socket.set_nodelay(true).ok();
        let handshake = timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket));
        self.unfinished.push((caller, self.tasks.spawn(async { handshake.await.ok()?.ok().filter(is_from_a_node) })));
    }

    fn make_room(&mut self) {
        if let Some(oldest) = first_to_close(self.unfinished.iter().map(|(caller, _)| *caller).zip(0..)) {
            self.unfinished.remove(oldest).1.abort();
        }
    }
}

fn is_from_a_node(connection: &TlsStream<TcpStream>) -> bool {
    let name = ServerName::try_from(NODE_NAME).expect("it is a DNS name");
    let certificate = connection.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
    certificate.is_some_and(|certificate| verify_server_name(&certificate, &name).is_ok())
}
