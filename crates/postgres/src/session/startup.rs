//! The start of a connection: either a new session, or a request to cancel another's statement.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_core::catalog::TemporarySchema;
use silt_core::error::SqlState;
use silt_core::{Error, ForeignKeys, Result};
use silt_query::DATABASE;
use tokio::sync::watch;

use super::Server;
use super::login::{AcceptedLogin, log_in};
use super::variables::SessionVariables;
use crate::wire::{Client, Greeting};

const RESERVED_CONNECTIONS: usize = 3;

/// This node's sessions, by their numbers.
#[derive(Default)]
pub(crate) struct SessionList(Mutex<HashMap<i32, ListedSession>>);

struct ListedSession {
    role: RoleId,
    /// Only its own client is told this, and a request to cancel must quote it.
    secret: i32,
    cancel: watch::Sender<()>,
    temporary: Arc<TemporarySchema>,
}

impl SessionList {
    /// Returns those of these temporary schemas that belong to none of the sessions.
    pub(super) fn without_sessions(&self, mut schemas: HashSet<String>) -> Vec<String> {
        if !schemas.is_empty() {
            self.0.lock().values().for_each(|session| _ = schemas.remove(&session.temporary.name));
        }
        schemas.into_iter().collect()
    }
}

/// A session's place among them, until it is dropped.
pub(super) struct Registration {
    server: Arc<Server>,
    connection: i32,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.server.sessions.0.lock().remove(&self.connection);
    }
}

/// Returns the session's role and first settings, or `None` if the client only came to cancel.
pub(super) async fn greet(
    client: &mut Client,
    cancel: watch::Sender<()>,
    server: &Arc<Server>,
) -> Result<Option<(Registration, AcceptedLogin, Arc<SessionVariables>)>> {
    let (minor_version, options) = match client.greeting().await? {
        Greeting::Start { minor_version, options } => (minor_version, options),
        Greeting::Cancel { connection, secret } => {
            if let Some(session) = server.sessions.0.lock().get(&connection).filter(|it| it.secret == secret) {
                session.cancel.send_replace(());
            }
            return Ok(None);
        }
    };
    let extensions: Vec<_> = options.iter().map(|(name, _)| &**name).filter(|name| name.starts_with("_pq_.")).collect();
    if minor_version > 0 || !extensions.is_empty() {
        client.replies.negotiate_version(&extensions);
    }
    let user = option(&options, "user").unwrap_or_default();
    let accepted = log_in(client, user, &server.security, server.engine.log()).await?;
    client.budgets.charge_to(accepted.login.role);
    let secret = rand::random();
    let temporary = Arc::new(TemporarySchema::new(rand::random(), server.node.clone()));
    let registration = register(
        server,
        &accepted,
        ListedSession { role: accepted.login.role, secret, cancel, temporary: Arc::clone(&temporary) },
    )?;
    let values = initial_variables(registration.connection, &accepted, temporary, &options)?;
    client.replies.welcome(registration.connection, secret);
    Ok(Some((registration, accepted, values)))
}

fn register(server: &Arc<Server>, accepted: &AcceptedLogin, session: ListedSession) -> Result<Registration> {
    let mut sessions = server.sessions.0.lock();
    let role = &accepted.attributes;
    // Other roles cannot take the last few places, so that they cannot lock the administrators out.
    let reserved = if role.is_superuser { 0 } else { RESERVED_CONNECTIONS };
    if sessions.len() + reserved >= server.settings.max_connections {
        return Err(Error::invalid(SqlState::TOO_MANY_CONNECTIONS, "this node has too many connections"));
    }
    // Nor can one role take all the rest.
    let most = server.settings.max_connections;
    let is_nearly_full = sessions.len() + reserved + most / 16 >= most;
    let has_half = || sessions.values().filter(|it| it.role == session.role).count() > most / 2;
    if !role.is_superuser && is_nearly_full && has_half() {
        return Err(Error::invalid(
            SqlState::TOO_MANY_CONNECTIONS,
            "this node's last connections are kept for other roles",
        ));
    }
    let is_reached = |limit: u32| sessions.values().filter(|it| it.role == session.role).count() >= limit as usize;
    if !role.is_superuser && role.max_connections.is_some_and(is_reached) {
        let message = format!("too many connections for role \"{}\"", role.name);
        return Err(Error::invalid(SqlState::TOO_MANY_CONNECTIONS, message));
    }
    let mut numbers = std::iter::repeat_with(|| rand::random_range(1..i32::MAX));
    let connection = numbers.find(|number| !sessions.contains_key(number)).unwrap_or_default();
    sessions.insert(connection, session);
    Ok(Registration { server: Arc::clone(server), connection })
}

fn option<'a>(options: &'a [(String, String)], wanted: &str) -> Option<&'a str> {
    options.iter().find(|(name, _)| name == wanted).map(|(_, value)| &**value)
}

fn initial_variables(
    connection: i32,
    accepted: &AcceptedLogin,
    temporary: Arc<TemporarySchema>,
    options: &[(String, String)],
) -> Result<Arc<SessionVariables>> {
    let option = |wanted| option(options, wanted);
    if let Some(database) = option("database").filter(|&database| !database.is_empty() && database != DATABASE) {
        let message = format!("database \"{database}\" does not exist; connect to \"{DATABASE}\"");
        return Err(Error::invalid(SqlState::UNDEFINED_DATABASE, message));
    }
    // `options` is a command line: `-c name=value` or `--name=value`.
    let words = split_options(option("options").unwrap_or_default());
    let flags = words.iter().filter_map(|flag| flag.trim_start_matches("--").trim_start_matches("-c").split_once('='));
    let flags = Vec::from_iter(flags.map(|(name, value)| (name.replace('-', "_"), value)));
    let flags = flags.iter().map(|(name, value)| (&**name, *value));
    let is_setting = |name: &str| !["user", "database", "options"].contains(&name) && !name.starts_with("_pq_.");
    let settings = options.iter().map(|(name, value)| (&**name, &**value)).filter(|(name, _)| is_setting(name));
    let of_role = accepted.attributes.search_path.iter().map(|path| ("search_path", &**path));
    let of_role = of_role.chain(accepted.attributes.foreign_keys.map(|choice| (ForeignKeys::SETTING, choice.name())));
    of_role.chain(flags).chain(settings).try_fold(
        SessionVariables::new(connection, accepted.login, &accepted.attributes, temporary),
        |values, (name, value)| values.with(&name.to_lowercase(), value),
    )
}

/// Splits at blanks. A backslash makes the next character, even a blank, a part of its word.
fn split_options(line: &str) -> Vec<String> {
    let (mut words, mut word, mut letters) = (Vec::new(), String::new(), line.chars());
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => word.extend(letters.next()),
            _ if letter.is_ascii_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(letter),
        }
    }
    words.push(word);
    words
}
