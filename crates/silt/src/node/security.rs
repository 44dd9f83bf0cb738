//! A node's credentials, and the rule that without them it stays on loopback, among the processes of its own user.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use silt_host::grpc;
use silt_host::sealing::{SOURCE_KEY_FILE, SealingKeys};
use silt_host::tls::Certificates;
use silt_node::{Credentials, FirstPassword};
use silt_postgres::{ClientSecurity, ClientTls};

#[derive(clap::Args)]
pub struct SecurityOptions {
    // Off by default. It gains encryption, and keeps strangers off the RPC port, which is not a gain that was measured.
    // It costs about 6% more CPU on query nodes, 20% more on log nodes and 3 ms for an acknowledgment
    // (journal/security.md). No reason for the default is recorded, but it needs certificates to be made first, and
    // without it a node keeps to loopback and to its own user. Turn it on for a cluster of several machines or users
    // (docs/security.md).
    /// A folder made by `silt certs`. Nodes then accept only each other, over TLS, and offer TLS to clients
    #[arg(long, env = "SILT_CERTS", value_name = "FOLDER")]
    certs: Option<PathBuf>,
    // Off by default, since only the operator can choose the password. It gains a password for `silt` before anyone is
    // let in; that gain was not measured. Turn it on if clients come from other machines or through a local proxy
    // (docs/security.md). See journal/security.md.
    /// A file with the password that a query node gives the role silt, if that has none yet
    #[arg(long, env = "SILT_ADMIN_PASSWORD_FILE", value_name = "FILE")]
    admin_password_file: Option<PathBuf>,
    // Off by default, because anyone who reaches the RPC port can then read and change everything (docs/security.md).
    // It gains a cluster of several machines without certificates. It was not measured itself, but it saves what
    // `--certs` costs in journal/security.md. Turn it on only on a network that you trust.
    /// Listen beyond loopback even without --certs, and trust every client as if it were on this machine
    #[arg(long, env = "SILT_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    insecure: bool,
    /// A file with the key that encrypts the passwords of sources, the same on every query node [default: source.key in --certs]
    #[arg(long, env = "SILT_SOURCE_KEY_FILE", value_name = "FILE")]
    source_key_file: Option<PathBuf>,
}

impl SecurityOptions {
    /// Call this before the node listens on `addresses`, or calls any other node.
    pub async fn apply(&self, addresses: &[&str]) -> Result<Credentials> {
        let mut clients = ClientSecurity { tls: None, is_insecure: self.insecure };
        if let Some(folder) = &self.certs {
            let certificates = Certificates::load(folder)?;
            let in_folder = || format!("cannot use the certificates in {}", folder.display());
            clients.tls = Some(ClientTls::new(&certificates.sql).with_context(in_folder)?);
            grpc::require_tls(&certificates).with_context(in_folder)?;
        } else if !self.insecure {
            for address in addresses {
                let mut resolved =
                    tokio::net::lookup_host(address).await.with_context(|| format!("cannot listen on {address}"))?;
                ensure!(
                    resolved.all(|address| address.ip().to_canonical().is_loopback()),
                    "{address} is not on loopback, so anyone who reaches it could read and change everything. \
                     Give --certs (see `silt certs --help`), or --insecure if you trust the whole network"
                );
            }
            grpc::require_same_user().context(
                "this system does not say which user a connection is from, so any user could read and change everything. \
                 Give --certs (see `silt certs --help`), or --insecure if you trust them all",
            )?;
        }
        let first_password = match &self.admin_password_file {
            None => None,
            Some(path) if matches!(path.try_exists(), Ok(false)) => Some(FirstPassword::Absent(path.clone())),
            Some(path) => silt_statements::verifier_of(&read_password(path)?)?.map(FirstPassword::Given),
        };
        Ok(Credentials { clients, first_password, source_keys: self.source_keys()?.into() })
    }

    fn source_keys(&self) -> Result<SealingKeys> {
        let mut keys = SealingKeys::default();
        let with_certificates = self.certs.as_ref().map(|folder| folder.join(SOURCE_KEY_FILE));
        for path in self.source_key_file.iter().chain(with_certificates.iter().filter(|path| path.exists())) {
            read_source_keys(path)?.iter().for_each(|key| keys.add(key));
        }
        // Nodes with neither file still share one secret that the bucket lacks. That of a session would not last.
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        if let (Some(secret), None) = (variable("AWS_SECRET_ACCESS_KEY"), variable("AWS_SESSION_TOKEN")) {
            keys.add(&secret);
        }
        Ok(keys)
    }
}

pub fn read_source_keys(path: &Path) -> Result<Vec<String>> {
    let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
    let keys = Vec::from_iter(text.trim_start_matches('\u{feff}').split_whitespace().map(str::to_owned));
    ensure!(
        !keys.is_empty() && keys.iter().all(|key| key.len() >= 32),
        "{} must have a key of at least 32 characters on each line, such as `openssl rand -hex 32` prints",
        path.display()
    );
    Ok(keys)
}

/// The password is the file's first line.
pub fn read_password(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
    match text.lines().next() {
        Some(password) if !password.is_empty() => Ok(password.to_owned()),
        _ => bail!("{} holds no password", path.display()),
    }
}
