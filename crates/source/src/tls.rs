//! The options of a URL that concern TLS. They mean what they do to libpq.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use silt_core::{Error, Result};

const MAX_FILE_BYTES: u64 = 4 << 20;
pub(crate) const UNVERIFIED: &str = "a plain password is sent only to a verified server: give the URL sslrootcert, and sslmode=verify-full or verify-ca";

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum TlsMode {
    Disable,
    Allow,
    Prefer,
    Require,
    VerifyAuthority,
    VerifyFull,
}

#[derive(Clone, Default)]
pub(crate) struct TlsOptions {
    mode: Option<TlsMode>,
    authorities: Option<PathBuf>,
    trusts_system: bool,
    certificate: Option<PathBuf>,
    key: Option<PathBuf>,
}

impl TlsOptions {
    pub fn set(&mut self, name: &str, value: &str) -> Result<(), &'static str> {
        match (name, value) {
            ("sslmode", "disable") => self.mode = Some(TlsMode::Disable),
            ("sslmode", "allow") => self.mode = Some(TlsMode::Allow),
            ("sslmode", "prefer") => self.mode = Some(TlsMode::Prefer),
            ("sslmode", "require") => self.mode = Some(TlsMode::Require),
            ("sslmode", "verify-ca") => self.mode = Some(TlsMode::VerifyAuthority),
            ("sslmode", "verify-full") => self.mode = Some(TlsMode::VerifyFull),
            ("sslmode", _) => {
                return Err("must have an sslmode of disable, allow, prefer, require, verify-ca or verify-full");
            }
            ("sslrootcert", "system") => self.trusts_system = true,
            ("sslrootcert", _) => self.authorities = Some(value.into()),
            ("sslcert", _) => self.certificate = Some(value.into()),
            ("sslkey", _) => self.key = Some(value.into()),
            _ => {
                return Err(
                    "can have no option but sslmode, sslrootcert, sslcert and sslkey, and for Kafka sasl_mechanism",
                );
            }
        }
        Ok(())
    }

    pub fn check(&self) -> Result<(), &'static str> {
        if self.trusts_system && self.mode() != TlsMode::VerifyFull {
            Err("must have sslmode=verify-full with sslrootcert=system")
        } else if self.mode() > TlsMode::Require && !self.trusts_system && self.authorities.is_none() {
            Err("needs sslrootcert for that sslmode: a file on the query nodes, or system")
        } else if self.certificate.is_some() != self.key.is_some() {
            Err("must have both sslcert and sslkey, or neither")
        } else {
            Ok(())
        }
    }

    pub fn check_enough(&self, has_tls: bool) -> Result<()> {
        if has_tls || self.mode() < TlsMode::Require {
            Ok(())
        } else {
            Err(Error::retry("the server has no TLS, which this sslmode needs"))
        }
    }

    pub fn is_given(&self) -> bool {
        self.mode.is_some() || self.trusts_system || self.authorities.is_some() || self.certificate.is_some()
    }

    pub fn verifies_server(&self) -> bool {
        self.trusts_system || self.authorities.is_some()
    }

    /// Whether the URL itself, and no default, has chosen not to check who answers.
    pub fn accepts_any_server(&self) -> bool {
        self.mode.is_some_and(|mode| mode == TlsMode::Disable || !self.verifies_server())
    }

    pub fn mode(&self) -> TlsMode {
        self.mode.unwrap_or(if self.trusts_system { TlsMode::VerifyFull } else { TlsMode::Prefer })
    }

    /// It reads the files anew, so a certificate can be replaced while a source runs.
    pub fn config(&self) -> Result<Arc<ClientConfig>> {
        let trusted = match &self.authorities {
            _ if self.trusts_system => Some(system_authorities()),
            path => path.as_deref().map(certificates_in).transpose()?,
        };
        let provider = aws_lc_rs::default_provider();
        let check = ServerCheck {
            trusted,
            checks_name: self.mode() == TlsMode::VerifyFull,
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
        let builder = builder.map_err(Error::internal)?.dangerous().with_custom_certificate_verifier(Arc::new(check));
        let Some((certificate, path)) = self.certificate.as_ref().zip(self.key.as_ref()) else {
            return Ok(builder.with_no_client_auth().into());
        };
        let key = PrivateKeyDer::from_pem_slice(&read(path)?).map_err(|_| unusable(path, "it has no key in PEM"))?;
        let config = builder.with_client_auth_cert(certificates_in(certificate)?, key);
        config.map(Arc::new).map_err(|error| unusable(certificate, error))
    }
}

fn system_authorities() -> Vec<CertificateDer<'static>> {
    rustls_native_certs::load_native_certs().certs
}

/// Whether a server with this chain of certificates would have passed with `sslrootcert=system`.
pub(crate) fn system_vouches_for(chain: &[CertificateDer<'_>], name: &ServerName<'_>) -> bool {
    let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms;
    let check = ServerCheck { trusted: Some(system_authorities()), checks_name: true, algorithms };
    chain
        .split_first()
        .is_some_and(|(own, rest)| check.verify_server_cert(own, rest, name, &[], UnixTime::now()).is_ok())
}

fn unusable(path: &Path, why: impl std::fmt::Display) -> Error {
    Error::retry(format!("cannot use {}: {why}", path.display()))
}

fn read(path: &Path) -> Result<Vec<u8>> {
    if !path.is_file() {
        return Err(unusable(path, "the query node has no such file"));
    }
    let mut bytes = Vec::new();
    let reading = std::fs::File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes));
    reading.map(|_| bytes).map_err(|error| unusable(path, error))
}

fn certificates_in(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let found = CertificateDer::pem_slice_iter(&read(path)?).collect::<Result<Vec<_>, _>>().ok();
    found.filter(|found| !found.is_empty()).ok_or_else(|| unusable(path, "it has no certificate in PEM"))
}

#[derive(Debug)]
struct ServerCheck {
    /// Without these, any certificate will do.
    trusted: Option<Vec<CertificateDer<'static>>>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for ServerCheck {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _revocations: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let Some(trusted) = &self.trusted else { return Ok(ServerCertVerified::assertion()) };
        let parsed = ParsedCertificate::try_from(shown)?;
        // A self-signed certificate is often marked as an authority's, which no chain may end in.
        if !trusted.contains(shown) {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(trusted.iter().cloned());
            verify_server_cert_signed_by_trust_anchor(&parsed, &roots, intermediates, now, self.algorithms.all)?;
        }
        if self.checks_name {
            verify_server_name(&parsed, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, shown, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, shown, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
