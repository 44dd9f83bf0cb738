//! A source's URL, and how its password is kept. No error quotes either.

use percent_encoding::percent_decode_str;
use silt_core::catalog::{SourceKind, SourceServer};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::sealing::SealingKeys;
use url::Url;

use crate::tls::TlsOptions;

#[derive(Clone)]
pub(crate) struct OriginAddress {
    /// It has no password.
    url: Url,
    pub host: String,
    pub port: u16,
    pub user: String,
    pub password: String,
    pub database: String,
    pub tls: TlsOptions,
    /// Kafka's other brokers, to be asked if the first does not answer.
    pub other_hosts: Vec<(String, u16)>,
    /// The ways to log in to Kafka, in the order in which they are tried.
    pub mechanisms: Vec<&'static str>,
}

/// The last shows the password to the server, so it must be asked for.
const MECHANISMS: [&str; 3] = ["SCRAM-SHA-512", "SCRAM-SHA-256", "PLAIN"];

fn host_and_port(url: &Url) -> Option<(String, u16)> {
    let usual_port = match url.scheme() {
        "postgres" | "postgresql" => 5432,
        "mysql" => 3306,
        "kafka" => 9092,
        _ => return None,
    };
    Some((url.host_str()?.trim_matches(['[', ']']).to_owned(), url.port().unwrap_or(usual_port)))
}

/// Kafka's address may lack its scheme, and may list several brokers. All but the first become options.
fn kafka_url(text: &str) -> Option<Url> {
    let rest =
        text.strip_prefix("kafka://").or(Some(text).filter(|text| !text.contains('@') && !text.contains("://")))?;
    let (authority, options) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
    let (login, brokers) = authority.split_at(authority.rfind('@').map_or(0, |at| at + 1));
    let mut brokers = brokers.split(',').map(str::trim);
    let mut url = Url::parse(&format!("kafka://{login}{}{options}", brokers.next()?)).ok()?;
    for broker in brokers {
        url.query_pairs_mut().append_pair("broker", broker);
    }
    Some(url).filter(|url| url.path().len() <= 1)
}

fn bad_url(why: &str) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, format!("the source's URL {why}"))
}

impl OriginAddress {
    pub fn parse(text: &str, kind: SourceKind) -> Result<Self> {
        let is_kafka = kind == SourceKind::Kafka;
        let wrong_form = || {
            bad_url(match is_kafka {
                true => "must have the form host:port,host:port or kafka://user:password@host:port,host:port",
                false => "must have the form postgres://user:password@host:port/database, or the same with mysql://",
            })
        };
        let url = match is_kafka {
            true => kafka_url(text),
            false => Url::parse(text).ok().filter(|url| url.scheme() != "kafka" && !url.username().is_empty()),
        };
        let mut url = url.filter(|url| url.fragment().is_none()).ok_or_else(wrong_form)?;
        let (host, port) = host_and_port(&url).ok_or_else(wrong_form)?;
        let mut tls = TlsOptions::default();
        let mut other_hosts = Vec::new();
        let mut mechanisms = MECHANISMS[..2].to_vec();
        for (name, value) in url.query_pairs() {
            match &*name {
                "broker" if is_kafka => {
                    other_hosts.push(kafka_url(&value).as_ref().and_then(host_and_port).ok_or_else(wrong_form)?)
                }
                "sasl_mechanism" if is_kafka => {
                    let named = MECHANISMS.into_iter().find(|mechanism| mechanism.eq_ignore_ascii_case(&value));
                    mechanisms = vec![named.ok_or_else(|| {
                        bad_url("must have a sasl_mechanism of SCRAM-SHA-512, SCRAM-SHA-256 or PLAIN")
                    })?];
                }
                _ => tls.set(&name, &value).map_err(bad_url)?,
            }
        }
        tls.check().map_err(bad_url)?;
        let decode = |text: &str| percent_decode_str(text).decode_utf8().map(String::from).map_err(|_| wrong_form());
        let password = decode(url.password().unwrap_or_default())?;
        url.set_password(None).map_err(|()| wrong_form())?;
        Ok(Self {
            host,
            port,
            user: decode(url.username())?,
            database: decode(url.path().trim_start_matches('/'))?,
            password,
            tls,
            other_hosts,
            mechanisms,
            url,
        })
    }

    /// The same login, at another of Kafka's brokers.
    pub fn at(&self, host: String, port: u16) -> Self {
        Self { host, port, ..self.clone() }
    }

    pub fn kind(&self) -> SourceKind {
        SourceKind::of_url(self.url.as_str())
    }

    /// Gives a table's name a schema, if that is empty.
    pub fn qualified(&self, [schema, name]: [String; 2]) -> [String; 2] {
        let usual = if self.kind() == SourceKind::Mysql { &self.database } else { "public" };
        [if schema.is_empty() { usual.to_owned() } else { schema }, name]
    }

    /// As the catalog keeps it.
    pub fn seal(&self, keys: &SealingKeys, identity: String) -> Result<SourceServer> {
        let has_password = !self.password.is_empty();
        if has_password && keys.is_empty() {
            let message =
                "there is no key to encrypt the password with: give every query node the same --source-key-file";
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
        }
        let sealed_password = has_password.then(|| keys.seal(&self.password, self.url.as_str())).transpose()?;
        Ok(SourceServer { url: self.url.to_string(), sealed_password, identity })
    }

    pub fn unseal(server: &SourceServer, keys: &SealingKeys) -> Result<Self> {
        let mut address = Self::parse(&server.url, SourceKind::of_url(&server.url))?;
        if let Some(sealed) = &server.sealed_password {
            address.password = keys.open(sealed, &server.url).ok_or_else(|| {
                Error::retry(
                    "this node lacks the key of the source's password: start the query nodes with the old --source-key-file, \
                     or give the password again by ALTER SOURCE … CONNECTION",
                )
            })?;
        }
        Ok(address)
    }
}
