//! The start of a connection: either a new session, or a request to cancel another's statement.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_query::DATABASE;
use tokio::sync::watch;

use super::Server;
use super::variables::{SessionVariables, USER};
use crate::wire::{Client, Greeting, violation};

/// This node's sessions, by their numbers: each one's secret, and the way to interrupt it.
#[derive(Default)]
pub(crate) struct Cancels(Mutex<HashMap<i32, (i32, watch::Sender<()>)>>);

/// A session's place among them, until it is dropped.
pub(super) struct Registration {
    server: Arc<Server>,
    connection: i32,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.server.cancels.0.lock().remove(&self.connection);
    }
}

/// Returns the session's first settings, or `None` if the client only came to cancel.
pub(super) async fn greet(
    client: &mut Client,
    cancel: watch::Sender<()>,
    server: &Arc<Server>,
) -> Result<Option<(Registration, Arc<SessionVariables>)>> {
    // A client may ask for each of two kinds of encryption before it starts.
    for _ in 0..3 {
        match client.greeting().await? {
            Greeting::Encrypt => client.replies.refuse_encryption(),
            Greeting::Cancel { connection, secret } => {
                let sessions = server.cancels.0.lock();
                if let Some((_, cancel)) = sessions.get(&connection).filter(|(known, _)| *known == secret) {
                    cancel.send_replace(());
                }
                return Ok(None);
            }
            Greeting::Start { minor_version, options } => {
                let extensions: Vec<_> =
                    options.iter().map(|(name, _)| &**name).filter(|name| name.starts_with("_pq_.")).collect();
                if minor_version > 0 || !extensions.is_empty() {
                    client.replies.negotiate_version(&extensions);
                }
                let secret = rand::random();
                let registration = register(server, secret, cancel)?;
                let values = initial_variables(registration.connection, &options)?;
                client.replies.welcome(registration.connection, secret);
                return Ok(Some((registration, values)));
            }
        }
    }
    Err(violation("encryption was refused, and asked for again"))
}

fn register(server: &Arc<Server>, secret: i32, cancel: watch::Sender<()>) -> Result<Registration> {
    let mut sessions = server.cancels.0.lock();
    if sessions.len() >= server.settings.max_connections {
        return Err(Error::invalid(SqlState::TOO_MANY_CONNECTIONS, "this node has too many connections"));
    }
    let mut numbers = std::iter::repeat_with(|| rand::random_range(1..i32::MAX));
    let connection = numbers.find(|number| !sessions.contains_key(number)).unwrap_or_default();
    sessions.insert(connection, (secret, cancel));
    Ok(Registration { server: Arc::clone(server), connection })
}

fn initial_variables(connection: i32, options: &[(String, String)]) -> Result<Arc<SessionVariables>> {
    let option = |wanted: &str| options.iter().find(|(name, _)| name == wanted).map(|(_, value)| &**value);
    let user = option("user").unwrap_or_default();
    if user != USER {
        let message = format!("role \"{user}\" does not exist; connect as \"{USER}\"");
        return Err(Error::invalid(SqlState::INVALID_AUTHORIZATION, message));
    }
    if let Some(database) = option("database").filter(|&database| !database.is_empty() && database != DATABASE) {
        let message = format!("database \"{database}\" does not exist; connect to \"{DATABASE}\"");
        return Err(Error::invalid(SqlState::UNDEFINED_DATABASE, message));
    }
    // `options` is a command line: `-c name=value` or `--name=value`.
    let flags = option("options").unwrap_or_default().split_whitespace();
    let flags = flags.filter_map(|flag| flag.trim_start_matches("--").trim_start_matches("-c").split_once('='));
    let is_setting = |name: &str| !["user", "database", "options"].contains(&name) && !name.starts_with("_pq_.");
    let settings = options.iter().map(|(name, value)| (&**name, &**value)).filter(|(name, _)| is_setting(name));
    flags
        .chain(settings)
        .try_fold(SessionVariables::new(connection), |values, (name, value)| values.with(&name.to_lowercase(), value))
}
