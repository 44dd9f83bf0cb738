//! A snapshot has the rows of its time, and so has whatever is made from it. Each round has a table of its own, which it changes, and
//! then reads, clones, restores and drops.

use crate::client::{Client, ClientContext};

/// The count and the sum of the table's rows, when the snapshot is taken and after the next change.
const THEN: [i64; 2] = [1500, 2000];
const LATER: [i64; 2] = [750, 7500];

struct Historian {
    client: Client,
    sequence: u64,
    violations: Vec<String>,
}

pub async fn run(run: &ClientContext) -> Vec<String> {
    let mut historian = Historian { client: run.client("historian".into()), sequence: 0, violations: Vec::new() };
    for round in 0.. {
        historian.play(&format!("past_{round}")).await;
        if !historian.client.rest(500).await {
            break;
        }
    }
    historian.violations
}

impl Historian {
    /// The name is that of the table, and of its snapshot.
    async fn play(&mut self, name: &str) {
        self.once(&format!("CREATE TABLE IF NOT EXISTS {name} (k INT PRIMARY KEY, v INT)")).await;
        self.once(&format!("INSERT INTO {name} SELECT k, 1 FROM generate_series(1, 2000) AS keys (k)")).await;
        self.client.insist("CHECKPOINT").await;
        self.once(&format!("DELETE FROM {name} WHERE k % 4 = 0; UPDATE {name} SET v = 2 WHERE k % 4 = 1")).await;
        self.client.insist(&format!("CREATE SNAPSHOT IF NOT EXISTS {name}")).await;
        self.once(&format!("DELETE FROM {name} WHERE k > 1000; UPDATE {name} SET v = 10")).await;
        self.client.insist(&format!("VACUUM FULL {name}")).await;
        self.client.rest(8000).await;

        self.expect(&format!("SET LOCAL silt.as_of = '{name}';"), name, THEN).await;
        self.once(&format!("CREATE TABLE IF NOT EXISTS {name}_later CLONE {name}")).await;
        self.once(&format!("RESTORE TABLE {name} AS OF '{name}'")).await;
        self.client.insist(&format!("DROP SNAPSHOT IF EXISTS {name}")).await;
        self.client.rest(8000).await;
        self.expect("", name, THEN).await;
        self.expect("", &format!("{name}_later"), LATER).await;
        self.once(&format!("DROP TABLE IF EXISTS {name}, {name}_later")).await;
    }

    /// The number keeps an attempt whose outcome was unknown from landing later.
    async fn once(&mut self, statements: &str) {
        self.sequence += 1;
        let numbered = format!("SET LOCAL silt.source = 'historian'; SET LOCAL silt.sequence = {}", self.sequence);
        self.client.insist(&format!("BEGIN; {numbered}; {statements}; COMMIT")).await;
    }

    async fn expect(&mut self, setting: &str, table: &str, expected: [i64; 2]) {
        let query = format!("BEGIN; {setting} SELECT count(*), sum(v) FROM {table}; COMMIT");
        let found = self.client.insist(&query).await;
        if found != [expected] {
            self.violations.push(format!("`{query}` gave {found:?}, and not {expected:?}"));
        }
    }
}
