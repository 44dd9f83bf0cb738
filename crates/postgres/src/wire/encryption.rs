//! The first bytes of a connection, in which the client may ask for TLS.
//!
//! Nothing is read beyond the request itself. So bytes that an attacker appends to it reach the TLS handshake, which fails,
//! and can never pass for the start of the encrypted session.

use std::sync::Arc;

use bytes::BytesMut;
use silt_core::{Error, Result};
use silt_host::tls::Identity;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;

const REQUEST_BYTES: u32 = 8;
const SSL_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;

type NetworkSocket = Either<TcpStream, Box<TlsStream<TcpStream>>>;
pub(crate) type Socket = Either<NetworkSocket, DuplexStream>;

/// What the node needs to offer TLS to its clients.
#[derive(Clone)]
pub struct ClientTls {
    acceptor: TlsAcceptor,
    /// In PEM. SCRAM binds a login to it.
    pub(crate) certificate: Arc<[u8]>,
}

impl ClientTls {
    pub fn new(identity: &Identity) -> Result<Self> {
        let chain = CertificateDer::pem_slice_iter(&identity.certificate).collect::<Result<Vec<_>, _>>();
        let chain = chain.map_err(|error| Error::internal(error).context("the certificate"))?;
        // The parser's error could quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(&identity.key).map_err(|_| Error::internal("the key is not in PEM"))?;
        let config = ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
        let config = config.with_safe_default_protocol_versions().map_err(Error::internal)?;
        let mut config = config.with_no_client_auth().with_single_cert(chain, key).map_err(Error::internal)?;
        config.alpn_protocols = vec![b"postgresql".to_vec()];
        Ok(Self { acceptor: Arc::new(config).into(), certificate: identity.certificate.as_slice().into() })
    }

    pub fn config(&self) -> ServerConfig {
        ServerConfig::clone(self.acceptor.config())
    }
}

/// Answers the client's requests for encryption. Returns the socket, and what has been read of the next message.
pub(crate) async fn negotiate(
    mut socket: TcpStream,
    tls: Option<&ClientTls>,
) -> std::io::Result<(NetworkSocket, BytesMut)> {
    // A client may ask once for each of the two kinds.
    for _ in 0..2 {
        let length = socket.read_u32().await?;
        let mut input = BytesMut::from(&length.to_be_bytes()[..]);
        if length != REQUEST_BYTES {
            return Ok((Either::Left(socket), input));
        }
        match (socket.read_u32().await?, tls) {
            (SSL_REQUEST, Some(tls)) => {
                socket.write_all(b"S").await?;
                return Ok((Either::Right(Box::new(tls.acceptor.accept(socket).await?)), BytesMut::new()));
            }
            (SSL_REQUEST | GSS_REQUEST, _) => socket.write_all(b"N").await?,
            (other, _) => {
                input.extend(other.to_be_bytes());
                return Ok((Either::Left(socket), input));
            }
        }
    }
    Ok((Either::Left(socket), BytesMut::new()))
}
