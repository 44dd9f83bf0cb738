//! Runs the statements of one request, in a session of their own. A browser that gives up closes that, which stops them.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::State;
use axum::{Extension, Json};
use bytes::BytesMut;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio_postgres::error::ErrorPosition;
use tokio_postgres::{AsyncMessage, Client, Config, NoTls, SimpleQueryMessage};
use tokio_util::io::InspectReader;

use crate::fates::{self, Fate};
use crate::visitor::{ConsoleVisitor, SqlConnector};

const MAX_ROWS: usize = 10_000;
const MAX_VALUES: usize = 100_000;
/// Of all that the server sends. A single row may be far larger, so the stream itself ends here.
const MAX_REPLY_BYTES: u64 = 2 << 20;
const BUFFER_BYTES: usize = 64 << 10;
/// After these errors, a commit may have happened.
const IN_DOUBT: [&str; 3] = ["40003", "08006", "57P01"];
/// The client library gives up at a `COPY … TO STDOUT`, while the server goes on with the script.
const LOST_SESSION_HINT: &str = "Statements that have no result here may have run, and been committed. \
    The node may be stopping, or the script has a COPY from STDIN or to STDOUT, which the console cannot show.";

#[derive(Deserialize)]
pub(crate) struct ConsoleScript {
    user: String,
    password: String,
    sql: String,
}

#[derive(Default, Serialize)]
pub(crate) struct ScriptAnswer {
    results: Vec<ScriptResult>,
    notices: Vec<String>,
    error: Option<ScriptError>,
    /// Whether the session was closed before its end, because the results were too large.
    is_cut: bool,
}

#[derive(Default, Serialize)]
struct ScriptResult {
    columns: Vec<String>,
    rows: Vec<Vec<Option<String>>>,
    /// The count in its command tag, once it has ended.
    count: Option<u64>,
    fate: Fate,
}

#[derive(Serialize)]
struct ScriptError {
    code: String,
    message: String,
    hint: Option<String>,
    /// Among the script's characters, from 1.
    position: Option<u32>,
}

impl From<tokio_postgres::Error> for ScriptError {
    fn from(error: tokio_postgres::Error) -> Self {
        match error.as_db_error() {
            Some(told) => Self {
                code: told.code().code().to_owned(),
                message: told.message().to_owned(),
                hint: told.hint().map(str::to_owned),
                position: match told.position() {
                    Some(&ErrorPosition::Original(position)) => Some(position),
                    _ => None,
                },
            },
            None => Self {
                code: "08006".to_owned(),
                message: format!("the session has ended: {error}"),
                hint: Some(LOST_SESSION_HINT.to_owned()),
                position: None,
            },
        }
    }
}

pub(crate) async fn answer(
    State(connect): State<SqlConnector>,
    Extension(visitor): Extension<ConsoleVisitor>,
    Json(script): Json<ConsoleScript>,
) -> Json<ScriptAnswer> {
    let (ours, theirs) = tokio::io::duplex(BUFFER_BYTES);
    connect(theirs, &visitor);
    let (input, output) = tokio::io::split(ours);
    let (mut input, mut answer) = (input.take(MAX_REPLY_BYTES), ScriptAnswer::default());
    let mut replies = BytesMut::new();
    let copied = InspectReader::new(&mut input, |bytes| replies.extend_from_slice(bytes));
    match script.run(tokio::io::join(copied, output), &visitor, &mut answer).await {
        Ok(()) => {}
        Err(_) if input.limit() == 0 => answer.is_cut = true,
        Err(error) => answer.error = Some(error.into()),
    }
    let has_failed_cleanly = answer.error.as_ref().is_some_and(|error| !IN_DOUBT.contains(&&*error.code));
    let fates = fates::of_statements(replies, has_failed_cleanly && !script.may_commit_early());
    answer.results.iter_mut().zip(fates).for_each(|(result, fate)| result.fate = fate);
    Json(answer)
}

impl ConsoleScript {
    /// As its last statement, either of these commits what came before, and may then fail.
    fn may_commit_early(&self) -> bool {
        let mut words = self.sql.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        words.any(|word| word.eq_ignore_ascii_case("checkpoint") || word.eq_ignore_ascii_case("discard"))
    }

    async fn run(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        visitor: &ConsoleVisitor,
        ScriptAnswer { results, notices, is_cut, .. }: &mut ScriptAnswer,
    ) -> Result<(), tokio_postgres::Error> {
        let mut config = Config::new();
        config.user(&self.user).password(&self.password).dbname("silt").application_name("silt console");
        let (client, mut connection) = config.connect_raw(stream, NoTls).await?;
        visitor.has_logged_in.store(true, Relaxed);
        let driving = async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
                if let AsyncMessage::Notice(notice) = message {
                    notices.push(notice.message().to_owned());
                }
            }
            // That tells the client, which may still have rows to take.
            drop(connection);
            std::future::pending().await
        };
        *is_cut = !tokio::select! {
            is_whole = self.gather(&client, results) => is_whole?,
            never = driving => never,
        };
        Ok(())
    }

    /// Says whether it has got to the end.
    async fn gather(&self, client: &Client, results: &mut Vec<ScriptResult>) -> Result<bool, tokio_postgres::Error> {
        let (mut messages, mut values) = (pin!(client.simple_query_raw(&self.sql).await?), 0);
        while let Some(message) = messages.try_next().await? {
            if results.last().is_none_or(|last| last.count.is_some()) {
                results.push(ScriptResult::default());
            }
            let result = results.last_mut().expect("one has just been added");
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    result.columns = columns.iter().map(|column| column.name().to_owned()).collect();
                }
                SimpleQueryMessage::Row(_) if result.rows.len() == MAX_ROWS || values >= MAX_VALUES => {
                    return Ok(false);
                }
                SimpleQueryMessage::Row(row) => {
                    values += row.len();
                    result.rows.push((0..row.len()).map(|column| row.get(column).map(str::to_owned)).collect());
                }
                SimpleQueryMessage::CommandComplete(count) => result.count = Some(count),
                _ => {}
            }
        }
        Ok(true)
    }
}
