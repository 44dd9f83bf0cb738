//! Whether each statement of a script was committed, as far as the server's replies show.
//!
//! The client library keeps command tags and the transaction's status to itself, so they are read from a copy of the replies.

use bytes::BytesMut;
use postgres_protocol::message::backend::{Message, NoticeResponseBody};
use serde::Serialize;
use tokio_postgres::error::SqlState;
use tokio_postgres::fallible_iterator::FallibleIterator;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Fate {
    Saved,
    Undone,
    #[default]
    Unknown,
}

/// One for each statement that ended. `has_failed_cleanly` says that the script ended in an error which rules a commit out.
pub(crate) fn of_statements(mut replies: BytesMut, has_failed_cleanly: bool) -> Vec<Fate> {
    let (mut tags, mut ending) = (Vec::new(), Fate::Unknown);
    let mut warned = Vec::new();
    while let Ok(Some(message)) = Message::parse(&mut replies) {
        match message {
            Message::CommandComplete(done) => tags.push(done.tag().unwrap_or_default().to_owned()),
            Message::NoticeResponse(notice) if is_about_its_block(&notice) => warned.push(tags.len()),
            Message::ErrorResponse(_) => break,
            // The session is closed after its script, which rolls an open transaction back.
            Message::ReadyForQuery(ready) if !tags.is_empty() => {
                ending = if ready.status() == b'I' { Fate::Saved } else { Fate::Undone };
            }
            _ => {}
        }
    }
    let transactions = tags.split_inclusive(|tag| tag == "COMMIT");
    let ending = if has_failed_cleanly { Fate::Undone } else { ending };
    let mut fates = Vec::from_iter(transactions.flat_map(|tags| up_to_a_commit(tags, ending)));
    for (place, tag) in tags.iter().enumerate() {
        // These are no part of their transaction. Only its warning tells an export from a load.
        if tag == "ALTER SYSTEM" || tag == "CHECKPOINT" || (tag.starts_with("COPY") && warned.contains(&place)) {
            fates[place] = Fate::Saved;
        }
    }
    fates
}

fn is_about_its_block(notice: &NoticeResponseBody) -> bool {
    let code = SqlState::ACTIVE_SQL_TRANSACTION;
    notice
        .fields()
        .any(|field| Ok(field.type_() == b'C' && field.value_bytes() == code.code().as_bytes()))
        .unwrap_or(false)
}

/// No tag but the last is a `COMMIT`. `ending` is the fate of what the script leaves open.
fn up_to_a_commit(tags: &[String], ending: Fate) -> Vec<Fate> {
    let ending = if tags.last().is_some_and(|tag| tag == "COMMIT") { Fate::Saved } else { ending };
    let rolled_back = tags.iter().rposition(|tag| tag == "ROLLBACK").unwrap_or(0);
    // `ROLLBACK TO` has the same tag, and does not say how far it went.
    let may_be_partial = ending != Fate::Undone && tags[..rolled_back].iter().any(|tag| tag == "SAVEPOINT");
    let mut fates = vec![if may_be_partial { Fate::Unknown } else { Fate::Undone }; rolled_back];
    fates.resize(tags.len(), ending);
    fates
}
