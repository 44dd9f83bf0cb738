//! `silt certs`: makes a cluster's certificate authority, and certificates for its nodes.
//!
//! ```text
//! D/ca.key     signs certificates; no node needs it
//! D/ca.crt     what clients verify a node with
//! D/source.key encrypts the passwords of sources
//! D/NAME/      what a node is given as --certs: ca.crt, node.crt, node.key and source.key
//! ```

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chrono::{Datelike, TimeDelta, Utc};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use silt_host::sealing::{SOURCE_KEY_FILE, SealingKeys};
use silt_host::tls::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, NODE_NAME};

const AUTHORITY_KEY_FILE: &str = "ca.key";
const AUTHORITY_DAYS: u16 = 20 * 365;
const LOCAL_HOSTS: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

#[derive(clap::Args)]
pub struct Certs {
    /// The authority's folder. The first run makes the authority, and later runs sign with it
    #[arg(long, value_name = "FOLDER")]
    dir: PathBuf,
    /// The subfolder for the new certificate. All nodes may share one, or each may have its own
    #[arg(long, default_value = "node")]
    name: String,
    /// The names and addresses by which SQL clients reach the node, besides loopback
    #[arg(long, value_name = "HOST,…", value_delimiter = ',')]
    hosts: Vec<String>,
    /// How long the certificate is valid
    #[arg(long, default_value_t = 730)]
    days: u16,
}

impl Certs {
    pub fn run(self) -> Result<()> {
        let folder = self.dir.join(&self.name);
        ensure!(!folder.join(KEY_FILE).exists(), "{} has a key already; choose another --name", folder.display());
        fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
        let authority = self.authority()?;

        let hosts = [NODE_NAME].into_iter().chain(LOCAL_HOSTS).map(str::to_owned).chain(self.hosts);
        let mut params = params(&format!("Silt {}", self.name), hosts.collect(), self.days)?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        fs::write(folder.join(CERTIFICATE_FILE), params.signed_by(&key, &authority)?.pem())?;
        fs::copy(self.dir.join(AUTHORITY_FILE), folder.join(AUTHORITY_FILE))?;
        write_key(&folder.join(KEY_FILE), &key.serialize_pem())?;
        let source_key = self.dir.join(SOURCE_KEY_FILE);
        if !source_key.exists() {
            write_key(&source_key, &SealingKeys::generate()?)?;
        }
        fs::copy(source_key, folder.join(SOURCE_KEY_FILE))?;

        println!("Give nodes   --certs {}", folder.display());
        println!("Give clients sslmode=verify-full sslrootcert={}", self.dir.join(AUTHORITY_FILE).display());
        println!("Keep {} away from both.", self.dir.join(AUTHORITY_KEY_FILE).display());
        Ok(())
    }

    /// Loads the folder's authority, or makes one if it has none.
    fn authority(&self) -> Result<Issuer<'static, KeyPair>> {
        let mut params = params("Silt cluster authority", Vec::new(), AUTHORITY_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let (certificate_path, key_path) = (self.dir.join(AUTHORITY_FILE), self.dir.join(AUTHORITY_KEY_FILE));
        if certificate_path.exists() {
            let key = fs::read_to_string(&key_path).with_context(|| key_path.display().to_string())?;
            let key = KeyPair::from_pem(&key).ok().with_context(|| format!("{} is not a key", key_path.display()))?;
            return Ok(Issuer::new(params, key));
        }
        let key = KeyPair::generate()?;
        write_key(&key_path, &key.serialize_pem())?;
        fs::write(certificate_path, params.self_signed(&key)?.pem())?;
        Ok(Issuer::new(params, key))
    }
}

/// The certificate is valid from yesterday, since the machines' clocks may differ.
fn params(common_name: &str, hosts: Vec<String>, days: u16) -> Result<CertificateParams> {
    let days_from_now = |days: i64| {
        let day = Utc::now() + TimeDelta::days(days);
        rcgen::date_time_ymd(day.year(), day.month() as u8, day.day() as u8)
    };
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = days_from_now(-1);
    params.not_after = days_from_now(i64::from(days) + 1);
    Ok(params)
}

/// Only its owner can read the file, and a key that exists is never replaced.
fn write_key(path: &Path, key: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(key.as_bytes())).with_context(|| path.display().to_string())
}
