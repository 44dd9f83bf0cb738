//! The result of `EXPLAIN (FORMAT JSON)`. It has PostgreSQL's outline, and its keys wherever they mean the same.

use serde_json::{Map, Value, json};

use super::{ShownOperator, Timings, milliseconds};

/// A query has timings only if it was run. All times are in milliseconds.
pub fn json(roots: &[ShownOperator], timings: Option<&Timings>, rollups: Vec<String>) -> String {
    let plan = match roots {
        [root] => operator(root),
        _ => json!({ "Node Type": "Result", "Plans": Vec::from_iter(roots.iter().map(operator)) }),
    };
    let mut whole = json!({ "Plan": plan });
    if !rollups.is_empty() {
        whole["Rollups"] = rollups.into();
    }
    if let Some(timings) = timings {
        whole["Snapshot Time"] = milliseconds(timings.snapshot).into();
        whole["Planning Time"] = milliseconds(timings.planning).into();
        whole["Subquery and Key Filter Time"] = milliseconds(timings.subqueries).into();
        whole["Execution Time"] = milliseconds(timings.execution).into();
        whole["Total Time"] = milliseconds(timings.total()).into();
    }
    format!("{:#}", json!([whole]))
}

fn operator(node: &ShownOperator) -> Value {
    let counters = node.counters.iter().map(|(name, &value)| {
        (name.clone(), if name.ends_with("_time") { milliseconds(node.time(name)).into() } else { value.into() })
    });
    let workers = node.workers.iter().map(|worker| {
        json!({
            "Node": worker.node,
            "Actual Rows": worker.rows,
            "Compute Time": milliseconds(worker.busy),
            "Fetch Time": milliseconds(worker.fetching),
        })
    });
    let fields: [(&str, Value); 8] = [
        ("Node Type", node.name.clone().into()),
        ("Detail", node.detail.clone().into()),
        ("Actual Rows", node.rows.into()),
        ("Compute Time", node.rows.map(|_| milliseconds(node.busy)).into()),
        ("Counters", Map::from_iter(counters).into()),
        ("In Place Of", node.absorbed.clone().into()),
        ("Workers", workers.collect()),
        ("Plans", node.inputs.iter().map(operator).collect()),
    ];
    let is_empty = |value: &Value| [Value::Null, json!(""), json!([]), json!({})].contains(value);
    fields.into_iter().filter(|(_, value)| !is_empty(value)).collect()
}
