//! Sequenced sources, each resending until it is acknowledged, and readers of all of them at once.

use bytes::Bytes;
use futures::SinkExt;
use rand::Rng;

use super::feed_check::{Read, Send, check};
use super::feed_model::{ALL_ROWS, ROW_DIGEST, Source, Statement};
use crate::client::{Client, ClientContext, Sql, SqlResult};
use crate::history::Outcome;

const SOURCES: usize = 6;
const READERS: usize = 3;

pub async fn run(run: &ClientContext) -> Vec<String> {
    let (mut fed, reads) = tokio::join!(
        super::clients(run, "source", SOURCES, |id, client| feed(Source::new(id), client)),
        super::clients(run, "reader", READERS, |_, client| watch(client)),
    );
    fed.sort_by_key(|(source, _)| source.id);
    let sources: Vec<_> = fed.iter().map(|(source, sends)| (&source.digests[..], &sends[..])).collect();
    let mut violations = check(&sources, &reads.concat());

    let mut client = run.client("comparer".into());
    for stage in ["SELECT 1", "CHECKPOINT"] {
        client.insist(stage).await;
        for (source, _) in &fed {
            let query = format!("SELECT k, a, b FROM {ALL_ROWS} WHERE source = {} ORDER BY k", source.id);
            if !client.insist(&query).await.into_iter().eq(source.rows.iter().map(|(&key, &(a, b))| vec![key, a, b])) {
                violations.push(format!("at the end, after `{stage}`, the rows of source {} are wrong", source.id));
            }
        }
    }
    violations
}

async fn feed(mut source: Source, mut client: Client) -> (Source, Vec<Send>) {
    let mut sends = Vec::new();
    while client.rest(40).await {
        let statements = source.next_transaction(&mut client.random);
        let sequence = source.sequence();
        // Once an attempt may have committed, the next can find the rows already changed.
        let mut may_have_committed = false;
        loop {
            let attempt = |sql| send(sql, source.id, sequence, &statements, !may_have_committed);
            sends.push(client.call(sequence, attempt).await);
            match sends.last().map(|send: &Send| &send.outcome) {
                Some(Outcome::Acknowledged(_)) => break,
                Some(Outcome::Unknown(_)) => may_have_committed = true,
                _ => {}
            }
        }
        if client.random.random_bool(0.02) {
            // An old sequence number must have no effect, whatever comes with it.
            let poison = [Statement::Plain(format!("DELETE FROM progress WHERE source = {}", source.id), None)];
            let old = client.random.random_range(1..=sequence);
            client.call(("resend", old), |sql| send(sql, source.id, old, &poison, false)).await;
        }
    }
    (source, sends)
}

/// Returns whether every row count that was checked was right.
async fn send(sql: Sql, source: usize, sequence: i64, statements: &[Statement], check_counts: bool) -> SqlResult<bool> {
    sql.rows(&format!("BEGIN; SET LOCAL silt.source = 's{source}'; SET LOCAL silt.sequence = {sequence}")).await?;
    let mut counts_are_right = true;
    for statement in statements {
        match statement {
            Statement::Copy { statement, rows } => {
                let mut sink = std::pin::pin!(sql.0.copy_in(*statement).await?);
                sink.send(Bytes::from(rows.clone())).await?;
                sink.finish().await?;
            }
            Statement::Plain(statement, expected) => {
                let count = sql.count(statement).await?;
                counts_are_right &= !check_counts || expected.is_none_or(|expected| expected == count);
            }
        }
    }
    sql.rows("COMMIT").await?;
    Ok(counts_are_right)
}

async fn watch(mut client: Client) -> Vec<Read> {
    let query = &format!(
        "SELECT coalesce(p.source, d.source), coalesce(sequence, 0), coalesce(row_count, 0), coalesce(digest, 0)
         FROM progress p FULL JOIN (SELECT source, count(*) AS row_count, sum({ROW_DIGEST}) AS digest
                                    FROM {ALL_ROWS} GROUP BY source) d ON p.source = d.source"
    );
    let mut reads = Vec::new();
    while client.rest(200).await {
        reads.push(client.call((), |sql| async move { sql.rows(query).await }).await);
    }
    reads
}
