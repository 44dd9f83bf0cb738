//! A stream of numbered transactions, after any number of which the tables can be checked against that number alone.

use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry, try_rows};

pub const TABLES: &str =
    "CREATE TABLE recent (n BIGINT PRIMARY KEY); CREATE TABLE total (k INT PRIMARY KEY, sum BIGINT);
    INSERT INTO total VALUES (0, 0); CREATE TABLE tickets (id SERIAL PRIMARY KEY, n BIGINT)";
/// How many rows `recent` keeps.
const WINDOW: u64 = 20;

/// It adds, changes and deletes rows of three tables, and would show if it were torn, lost or applied twice.
pub fn transaction(n: u64) -> String {
    format!(
        "BEGIN; SET LOCAL silt.source = 'feed'; SET LOCAL silt.sequence = {n}; INSERT INTO recent VALUES ({n});
         DELETE FROM recent WHERE n = {n} - {WINDOW}; UPDATE total SET sum = sum + {n};
         INSERT INTO tickets (n) VALUES ({n}); COMMIT"
    )
}

pub async fn send(client: &Client, n: u64) {
    let attempt = async || match try_rows(client, &transaction(n)).await {
        Ok(_) => Some(()),
        Err(error) if error.code().is_some_and(|code| ["40001", "40003", "53000"].contains(&code.code())) => {
            rows(client, "ROLLBACK").await;
            None
        }
        Err(error) => panic!("transaction {n}: {error:?}"),
    };
    eventually("a commit", attempt).await;
}

pub async fn number(client: &Client, sql: &str) -> u64 {
    rows_with_retry(client, sql).await[0].parse().unwrap()
}

/// Checks that the tables have exactly the transactions up to the source's sequence, and returns that.
pub async fn whole_through(cluster: &Cluster) -> u64 {
    let client = cluster.client(0).await;
    let last = number(&client, "SELECT sequence FROM silt.sources").await;
    let recent = Vec::from_iter((last.saturating_sub(WINDOW) + 1..=last).map(|n| n.to_string()));
    assert_eq!(rows_with_retry(&client, "SELECT n FROM recent ORDER BY n").await, recent);
    let sum = last * (last + 1) / 2;
    assert_eq!(number(&client, "SELECT sum FROM total").await, sum);
    assert_eq!(rows_with_retry(&client, "SELECT count(*), sum(n) FROM tickets").await, [format!("{last}|{sum}")]);
    last
}

/// As [`whole_through`], in one statement, for tables whose names end in `suffix`.
pub async fn whole_in(client: &Client, suffix: &str) -> u64 {
    let sql = format!(
        "SELECT count(*), sum(n), (SELECT sum FROM total{suffix}), (SELECT count(*) FROM recent{suffix}),
                (SELECT sum(n) FROM recent{suffix}) FROM tickets{suffix}"
    );
    let found = Vec::from_iter(rows_with_retry(client, &sql).await[0].split('|').map(|n| n.parse::<u64>().unwrap()));
    let last = found[0];
    let (sum, recent) = ((1..=last).sum(), (last.saturating_sub(WINDOW) + 1..=last).sum());
    assert_eq!(found, [last, sum, sum, last.min(WINDOW), recent]);
    last
}

/// Waits until the stream has gone on by `count` transactions, and returns the last one's number.
pub async fn after_more(client: &Client, count: u64) -> u64 {
    let goal = whole_in(client, "").await + count;
    eventually("the stream to go on", async || Some(whole_in(client, "").await).filter(|&last| last >= goal)).await
}

/// Makes the tables, and writes to them for as long as `work` takes.
pub async fn under_stream<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let client = cluster.client(0).await;
    rows(&client, TABLES).await;
    send(&client, 1).await;
    let stream = async {
        for n in 2.. {
            send(&client, n).await;
        }
    };
    tokio::select! {
        outcome = work => outcome,
        () = stream => unreachable!(),
    }
}
