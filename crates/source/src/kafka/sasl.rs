//! The client's side of SCRAM (RFC 5802). PostgreSQL's libraries have only SHA-256, and send no user's name.

use std::num::NonZeroU32;

use aws_lc_rs::{digest, hmac, pbkdf2, rand};
use base64::prelude::{BASE64_STANDARD, Engine};
use silt_core::{Error, Result};

use crate::socket::broken;

/// Kafka's own limits. Fewer would make the proof easy to crack, and more would hold up a thread.
const ITERATIONS: std::ops::RangeInclusive<u32> = 4096..=16384;

pub(super) struct ScramLogin {
    signing: hmac::Algorithm,
    stretching: pbkdf2::Algorithm,
    nonce: String,
    first_message: String,
}

impl ScramLogin {
    /// Returns `None` for a mechanism that is not SCRAM.
    pub fn new(mechanism: &str, user: &str) -> Result<Option<Self>> {
        let (signing, stretching) = match mechanism {
            "SCRAM-SHA-256" => (hmac::HMAC_SHA256, pbkdf2::PBKDF2_HMAC_SHA256),
            "SCRAM-SHA-512" => (hmac::HMAC_SHA512, pbkdf2::PBKDF2_HMAC_SHA512),
            _ => return Ok(None),
        };
        let mut random = [0; 24];
        rand::fill(&mut random).map_err(Error::internal)?;
        let nonce = BASE64_STANDARD.encode(random);
        let first_message = format!("n={},r={nonce}", user.replace('=', "=3D").replace(',', "=2C"));
        Ok(Some(Self { signing, stretching, nonce, first_message }))
    }

    pub fn greeting(&self) -> String {
        format!("n,,{}", self.first_message)
    }

    /// Returns the client's proof, and the reply by which the server proves itself.
    pub fn answer(&self, challenge: &[u8], password: &str) -> Result<(String, String)> {
        let challenge = String::from_utf8_lossy(challenge);
        let part = |name| challenge.split(',').find_map(|part| part.strip_prefix(name));
        let nonce = part("r=").filter(|nonce| nonce.starts_with(&self.nonce));
        let salt = part("s=").and_then(|salt| BASE64_STANDARD.decode(salt).ok());
        let iterations =
            part("i=").and_then(|it| it.parse::<NonZeroU32>().ok()).filter(|it| ITERATIONS.contains(&it.get()));
        let (Some(nonce), Some(salt), Some(iterations)) = (nonce, salt, iterations) else {
            return Err(broken("the server's SCRAM challenge is malformed"));
        };
        let mut salted = vec![0; self.signing.digest_algorithm().output_len()];
        pbkdf2::derive(self.stretching, iterations, &salt, password.as_bytes(), &mut salted);

        let sign = |key: &[u8], text: &str| hmac::sign(&hmac::Key::new(self.signing, key), text.as_bytes());
        let unproven = format!("c=biws,r={nonce}");
        let exchange = format!("{},{challenge},{unproven}", self.first_message);
        let client_key = sign(&salted, "Client Key");
        let signature = sign(digest::digest(self.signing.digest_algorithm(), client_key.as_ref()).as_ref(), &exchange);
        let proof = Vec::from_iter(client_key.as_ref().iter().zip(signature.as_ref()).map(|(key, mask)| key ^ mask));
        let verifier = sign(sign(&salted, "Server Key").as_ref(), &exchange);
        Ok((
            format!("{unproven},p={}", BASE64_STANDARD.encode(proof)),
            format!("v={}", BASE64_STANDARD.encode(verifier)),
        ))
    }
}
