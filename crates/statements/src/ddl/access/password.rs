//! Turns the text after `PASSWORD` into a verifier. The password itself goes no further than the query node.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use silt_core::access::{Secret, Verifier};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

const PREFIX: &str = "SCRAM-SHA-256$";
const KEY_BYTES: usize = 32;
const MAX_TEXT_BYTES: usize = 1024;

/// As in PostgreSQL, the text is either a password or a verifier that the client has made, as psql's `\password` does. An
/// empty password is the same as none.
pub fn verifier_of(text: &str) -> Result<Option<Verifier>> {
    let is_md5 = |hash: &str| hash.len() == 32 && hash.bytes().all(|digit| digit.is_ascii_hexdigit());
    if text.strip_prefix("md5").is_some_and(is_md5) {
        return Err(Error::unsupported("MD5 passwords are not supported; use SCRAM-SHA-256"));
    }
    if text.len() > MAX_TEXT_BYTES {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the password is too long"));
    }
    if text.is_empty() {
        return Ok(None);
    }
    let made = || parse(&postgres_protocol::password::scram_sha_256(text.as_bytes()));
    parse(text).or_else(made).map(Some).ok_or_else(|| Error::internal("a verifier could not be made"))
}

/// Reads `SCRAM-SHA-256$iterations:salt$stored key:server key`.
fn parse(text: &str) -> Option<Verifier> {
    let (parameters, keys) = text.strip_prefix(PREFIX)?.split_once('$')?;
    let (iterations, salt) = parameters.split_once(':')?;
    let (stored_key, server_key) = keys.split_once(':')?;
    let key = |text| BASE64_STANDARD.decode(text).ok().filter(|key| key.len() == KEY_BYTES).map(Secret);
    Some(Verifier {
        iterations: iterations.parse().ok().filter(|&iterations| iterations > 0)?,
        salt: BASE64_STANDARD.decode(salt).ok().filter(|salt| !salt.is_empty())?,
        stored_key: key(stored_key)?,
        server_key: key(server_key)?,
    })
}
