//! Encrypts the secrets that a cluster must be able to use again, such as the passwords of its sources.
//!
//! The keys are given to the query nodes, and are in neither the log nor the store. So those, and the backups made of them, are of
//! no use in logging in to another database.

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use aws_lc_rs::{hmac, rand};
use silt_core::{Error, Result};

/// Its name in the folders that `silt up` and `silt certs` make. It has a key on each line.
pub const SOURCE_KEY_FILE: &str = "source.key";

/// The first seals, and any opens. So a key can be replaced without a stop.
#[derive(Default)]
pub struct SealingKeys(Vec<RandomizedNonceKey>);

impl SealingKeys {
    /// A new key, as a line of text.
    pub fn generate() -> Result<String> {
        let mut bytes = [0; 32];
        rand::fill(&mut bytes).map_err(Error::internal)?;
        Ok(bytes.map(|byte| format!("{byte:02x}")).concat() + "\n")
    }

    pub fn add(&mut self, secret: &str) {
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()), b"silt sealing key");
        self.0.push(RandomizedNonceKey::new(&AES_256_GCM, derived.as_ref()).expect("a digest is as long as a key"));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// It opens only for the same `purpose`, so whoever can write to the store cannot have a password sent elsewhere.
    pub fn seal(&self, secret: &str, purpose: &str) -> Result<Vec<u8>> {
        let key = self.0.first().ok_or_else(|| Error::internal("there is no key to seal with"))?;
        let mut sealed = secret.as_bytes().to_vec();
        let nonce = key.seal_in_place_append_tag(Aad::from(purpose), &mut sealed).map_err(Error::internal)?;
        sealed.extend(nonce.as_ref());
        Ok(sealed)
    }

    pub fn open(&self, sealed: &[u8], purpose: &str) -> Option<String> {
        let (sealed, nonce) = sealed.split_last_chunk::<NONCE_LEN>()?;
        self.0.iter().find_map(|key| {
            let mut bytes = sealed.to_vec();
            let secret = key.open_in_place(Nonce::from(nonce), Aad::from(purpose), &mut bytes).ok()?;
            String::from_utf8(secret.to_vec()).ok()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(secrets: &[&str]) -> SealingKeys {
        let mut keys = SealingKeys::default();
        secrets.iter().for_each(|secret| keys.add(secret));
        keys
    }

    #[test]
    fn a_secret_opens_only_with_its_key_and_for_its_purpose() {
        let sealed = keys(&["old"]).seal("hunter2", "db1").unwrap();
        assert_eq!(keys(&["new", "old"]).open(&sealed, "db1").as_deref(), Some("hunter2"));
        assert_eq!(keys(&["new"]).open(&sealed, "db1"), None);
        assert_eq!(keys(&["old"]).open(&sealed, "db2"), None);
        assert_eq!(keys(&["old"]).open(&sealed[..5], "db1"), None);
    }
}
