//! A source's URL, and how its password is kept. No error quotes either.

use percent_encoding::percent_decode_str;
use silt_core::catalog::SourceServer;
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
}

fn bad_url(why: &str) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, format!("the source's URL {why}"))
}

impl OriginAddress {
    pub fn parse(text: &str) -> Result<Self> {
        let wrong_form =
            || bad_url("must have the form postgres://user:password@host:port/database, or the same with mysql://");
        let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "postgres" | "postgresql" | "mysql"));
        let mut url =
            url.filter(|url| !url.username().is_empty() && url.fragment().is_none()).ok_or_else(wrong_form)?;
        let mut tls = TlsOptions::default();
        url.query_pairs().try_for_each(|(name, value)| tls.set(&name, &value)).map_err(bad_url)?;
        tls.check().map_err(bad_url)?;
        let decode = |text: &str| percent_decode_str(text).decode_utf8().map(String::from).map_err(|_| wrong_form());
        let password = decode(url.password().unwrap_or_default())?;
        url.set_password(None).map_err(|()| wrong_form())?;
        Ok(Self {
            host: url.host_str().ok_or_else(wrong_form)?.trim_matches(['[', ']']).to_owned(),
            port: url.port().unwrap_or(if url.scheme() == "mysql" { 3306 } else { 5432 }),
            user: decode(url.username())?,
            database: decode(url.path().trim_start_matches('/'))?,
            password,
            tls,
            url,
        })
    }

    pub fn is_mysql(&self) -> bool {
        self.url.scheme() == "mysql"
    }

    /// Gives a table's name a schema, if that is empty.
    pub fn qualified(&self, [schema, name]: [String; 2]) -> [String; 2] {
        let usual = if self.is_mysql() { &self.database } else { "public" };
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
        let mut address = Self::parse(&server.url)?;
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
