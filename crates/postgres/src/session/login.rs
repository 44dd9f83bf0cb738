//! Establishes which role a client is.
//!
//! - A role that has a password must always prove it, with SCRAM-SHA-256.
//! - Until `silt` has a password the cluster is *open*: a local client may log in as any role that has none.
//! - Every other client goes through SCRAM against a decoy, and fails. So it cannot tell an unknown role, or a role without a
//!   password, from a wrong password.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use pgwire::api::auth::sasl::scram::{ScramSecret, ScramServerAuth};
use silt_core::access::{Access, Login, Privileges, RoleId, Secret, SqlRole, Verifier, denied};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::LogClient;
use tokio::time::timeout;

use crate::wire::{Client, ClientTls, SaslStart};

const SCRAM: &str = "SCRAM-SHA-256";
/// The same, bound to the server's certificate so that the login cannot be relayed.
const SCRAM_PLUS: &str = "SCRAM-SHA-256-PLUS";
/// A decoy looks like the verifiers that Silt and libpq make.
const DECOY_ITERATIONS: u32 = 4096;
const DECOY_SALT_BYTES: usize = 16;
/// How long a login to an open cluster waits to hear that it is still open.
const OPEN_LOGIN_WAIT: Duration = Duration::from_millis(250);

/// How a node lets clients in.
#[derive(Clone, Default)]
pub struct ClientSecurity {
    pub tls: Option<ClientTls>,
    /// Treats every client as if it were on this machine: it needs no TLS, and no password while the cluster is open.
    pub is_insecure: bool,
}

/// A client that has been let in.
pub(super) struct AcceptedLogin {
    pub login: Login,
    pub attributes: Arc<SqlRole>,
}

/// The role, if a local client may log in as it without a password.
fn passwordless<'a>(access: &'a Access, user: &str) -> Option<(RoleId, &'a Arc<SqlRole>)> {
    access.find(user).filter(|(role, _)| access.is_passwordless(*role))
}

pub(super) async fn log_in(
    client: &mut Client,
    user: &str,
    security: &ClientSecurity,
    log: &LogClient,
) -> Result<AcceptedLogin> {
    let is_local = client.is_on_loopback() || security.is_insecure;
    if !is_local && !client.is_encrypted() {
        return Err(Error::invalid(SqlState::INVALID_AUTHORIZATION, "a client on another machine must use TLS"));
    }
    // A new snapshot has every role and password that has been acknowledged. But an open cluster lets its operator in even
    // while the log has no leader. That login is provisional: whatever later reads or changes data checks it again.
    let known = log.latest();
    let fresh = if is_local && passwordless(&known.catalog.access, user).is_some() {
        timeout(OPEN_LOGIN_WAIT, log.snapshot()).await.ok().and_then(Result::ok)
    } else {
        Some(log.snapshot().await?)
    };
    let is_provisional = fresh.is_none();
    let access = &*fresh.unwrap_or(known).catalog.access.clone();

    let (role, attributes) = match passwordless(access, user).filter(|_| is_local) {
        Some(found) => found,
        None => {
            let found = access.find(user);
            let decoy = decoy(access, user);
            let verifier = found.and_then(|(_, role)| role.password.as_ref()).unwrap_or(&decoy);
            let tls = security.tls.as_ref().filter(|_| client.is_encrypted());
            let is_proved = scram(client, verifier, tls).await?;
            found.filter(|_| is_proved).ok_or_else(|| wrong_password(user))?
        }
    };
    if !attributes.can_log_in {
        let message = format!("role \"{user}\" is not permitted to log in");
        return Err(Error::invalid(SqlState::INVALID_AUTHORIZATION, message));
    }
    if !access.has(role, &access.database, Privileges::CONNECT) {
        return Err(denied("permission denied for database silt: this needs CONNECT"));
    }
    Ok(AcceptedLogin { login: Login { role, is_provisional }, attributes: Arc::clone(attributes) })
}

fn wrong_password(user: &str) -> Error {
    metrics::counter!("silt_logins_failed_total").increment(1);
    Error::invalid(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{user}\""))
}

/// A verifier that no password matches. Like a real one, it has the same salt at each attempt and on each node.
fn decoy(access: &Access, user: &str) -> Verifier {
    let key = hmac::Key::new(hmac::HMAC_SHA256, access.decoy_key.as_ref().map_or(&[], |key| &key.0));
    let random_key = || Secret(rand::random::<[u8; 32]>().into());
    Verifier {
        iterations: DECOY_ITERATIONS,
        salt: hmac::sign(&key, user.as_bytes()).as_ref()[..DECOY_SALT_BYTES].to_vec(),
        stored_key: random_key(),
        server_key: random_key(),
    }
}

fn secret_of(verifier: &Verifier) -> ScramSecret {
    ScramSecret::Verifier {
        salt: verifier.salt.clone(),
        iterations: verifier.iterations as usize,
        stored_key: verifier.stored_key.0.clone(),
        server_key: verifier.server_key.0.clone(),
    }
}

/// Carries the messages of the exchange, and returns whether the client proved that it knows the password.
async fn scram(client: &mut Client, verifier: &Verifier, tls: Option<&ClientTls>) -> Result<bool> {
    let mut server = ScramServerAuth::new();
    // Not every kind of certificate can be bound to.
    let can_bind = tls.is_some_and(|tls| server.configure_certificate(&tls.certificate).is_ok());
    let offered: &[&str] = if can_bind { &[SCRAM_PLUS, SCRAM] } else { &[SCRAM] };
    client.replies.offer_sasl(offered);

    let SaslStart { mechanism, message } = SaslStart::decode(client.sasl_message().await?)?;
    if !offered.contains(&&*mechanism) || (mechanism == SCRAM_PLUS) != message.starts_with(b"p=") {
        return Ok(false);
    }
    let Ok((challenge, server)) = server.on_client_first_message_with_secret(&message, secret_of(verifier)) else {
        return Ok(false);
    };
    client.replies.continue_sasl(&challenge);

    let Ok(signature) = server.on_client_final_message(&client.sasl_message().await?) else { return Ok(false) };
    client.replies.finish_sasl(&signature);
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_scram_message() {
        let examples: [&[u8]; 3] = [
            b"SCRAM-SHA-256\0\0\0\0\x0dn,,n=,r=abcde",
            b"p=tls-server-end-point,a=b,n=c,r=d",
            b"c=biws,r=abcde,p=YQ==",
        ];
        let verifier = decoy(&Access::default(), "nobody");
        let begin =
            |message: &[u8]| ScramServerAuth::new().on_client_first_message_with_secret(message, secret_of(&verifier));
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
            drop(SaslStart::decode(input.to_vec().into()));
            drop(begin(input));
            assert!(begin(b"n,,n=,r=abcde").unwrap().1.on_client_final_message(input).is_err());
        });
    }
}
