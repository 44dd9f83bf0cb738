//! A node's certificates, as `silt certs` leaves them in a folder.
//!
//! Every node's certificate is signed by the cluster's own authority and carries the name [`NODE_NAME`]. Nodes check that
//! name and not each other's addresses, so a node can move, and one certificate can serve a whole fleet.

use std::path::Path;

use silt_core::{Error, Result};

/// The name that marks a certificate as a node's.
pub const NODE_NAME: &str = "node.silt.internal";

pub const AUTHORITY_FILE: &str = "ca.crt";
pub const CERTIFICATE_FILE: &str = "node.crt";
pub const KEY_FILE: &str = "node.key";
/// If the folder has these two, SQL clients are shown this certificate instead, which may be from any authority.
const SQL_CERTIFICATE_FILE: &str = "sql.crt";
const SQL_KEY_FILE: &str = "sql.key";

/// A chain of certificates and its private key, in PEM.
#[derive(Clone)]
pub struct Identity {
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

pub struct Certificates {
    /// The certificates of the authorities whose nodes are trusted, in PEM.
    pub authority: Vec<u8>,
    pub node: Identity,
    pub sql: Identity,
}

impl Certificates {
    pub fn load(folder: &Path) -> Result<Self> {
        let read = |name: &str| {
            let path = folder.join(name);
            std::fs::read(&path).map_err(|error| Error::internal(error).context(path.display()))
        };
        let identity = |certificate, key| Ok::<_, Error>(Identity { certificate: read(certificate)?, key: read(key)? });
        let node = identity(CERTIFICATE_FILE, KEY_FILE)?;
        let has_sql_certificate = folder.join(SQL_CERTIFICATE_FILE).exists();
        let sql = if has_sql_certificate { identity(SQL_CERTIFICATE_FILE, SQL_KEY_FILE)? } else { node.clone() };
        Ok(Self { authority: read(AUTHORITY_FILE)?, node, sql })
    }
}
