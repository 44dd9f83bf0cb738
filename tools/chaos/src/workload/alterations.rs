//! Schema changes and forced folds, under the feeds' feet. A column that is added shows its default in every row,
//! wherever that row lies and whatever rewrites it.

use crate::client::ClientContext;

pub async fn run(run: &ClientContext) -> Vec<String> {
    let mut client = run.client("alterer".into());
    let mut violations = Vec::new();
    for round in 0.. {
        // Each round has a name of its own, since a statement whose outcome was unknown may land in a later one.
        let column = format!("extra_{round}");
        let steps = [
            format!("ALTER TABLE events ADD COLUMN IF NOT EXISTS {column} INT DEFAULT {round}"),
            "CHECKPOINT".to_owned(),
            format!("ALTER TABLE events ALTER COLUMN {column} TYPE NUMERIC(20, 2)"),
        ];
        for step in steps {
            client.insist(&step).await;
            if !client.rest(2000).await {
                return violations;
            }
            let odd =
                client.insist(&format!("SELECT count(*) FROM events WHERE {column} IS DISTINCT FROM {round}")).await;
            if odd != [[0]] {
                violations.push(format!("after `{step}`, {odd:?} rows lack the column's default"));
            }
        }
        client.insist(&format!("ALTER TABLE events DROP COLUMN IF EXISTS {column}")).await;
    }
    violations
}
