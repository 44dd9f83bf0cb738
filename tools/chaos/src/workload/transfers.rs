//! Transactions are atomic across tables, and a snapshot stays put: money moves, and its total never does.

use rand::Rng;

use crate::client::{Client, ClientContext};

const ACCOUNTS: i64 = 20;
const OPENING_BALANCE: i64 = 1000;
const TOTAL: &str = "SELECT count(*), count(DISTINCT id), sum(balance) FROM";

pub fn tables() -> String {
    let table = |name| {
        let rows: Vec<_> = (0..ACCOUNTS).map(|id| format!("({id}, {OPENING_BALANCE})")).collect();
        format!(
            "CREATE TABLE IF NOT EXISTS {name} (id INT PRIMARY KEY, balance BIGINT NOT NULL) WITH (tablets = 2);
             INSERT INTO {name} VALUES {} ON CONFLICT DO NOTHING;",
            rows.join(", ")
        )
    };
    table("checking") + &table("savings")
}

pub async fn run(run: &ClientContext) -> Vec<String> {
    let tellers = super::clients(run, "teller", 3, |_, client| transfer(client));
    let auditors = super::clients(run, "auditor", 2, |_, client| audit(client));
    tokio::join!(tellers, auditors).1.concat()
}

async fn transfer(mut client: Client) {
    while client.rest(50).await {
        let [from, to] = [(); 2].map(|()| client.random.random_range(0..ACCOUNTS));
        let amount = client.random.random_range(-99..100);
        let statements = &format!(
            "BEGIN; UPDATE checking SET balance = balance - ({amount}) WHERE id = {from};
             UPDATE savings SET balance = balance + ({amount}) WHERE id = {to}; COMMIT"
        );
        client.call((from, to, amount), |sql| async move { sql.rows(statements).await }).await;
    }
}

/// Reads both tables: in one query, or in two that are long enough apart for folds to come between them.
async fn audit(mut client: Client) -> Vec<String> {
    let mut violations = Vec::new();
    while client.rest(100).await {
        let gap_ms = client.random.random_bool(0.1).then(|| client.random.random_range(0..3000));
        let call = client.call(gap_ms, |sql| async move {
            let Some(gap_ms) = gap_ms else {
                return sql.rows(&format!("{TOTAL} checking UNION ALL {TOTAL} savings")).await;
            };
            let first = sql.rows(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {TOTAL} checking")).await?;
            tokio::time::sleep(std::time::Duration::from_millis(gap_ms)).await;
            Ok([first, sql.rows(&format!("{TOTAL} savings; COMMIT")).await?].concat())
        });
        let call = call.await;
        if call.reply().is_some_and(|totals| !adds_up(totals)) {
            violations.push(format!("the accounts do not add up: {call:?}"));
        }
    }
    violations
}

fn adds_up(totals: &[Vec<i64>]) -> bool {
    totals.len() == 2
        && totals.iter().all(|table| table[..2] == [ACCOUNTS; 2])
        && totals[0][2].checked_add(totals[1][2]) == Some(2 * ACCOUNTS * OPENING_BALANCE)
}
