//! Which policy relies on a column. A mirror of a Kafka topic drops no column, so its source must ask before it leaves one null.

use std::collections::BTreeSet;

use silt_core::Result;
use silt_core::catalog::{Catalog, Table, View};

use super::reshaping::{Effect, Reshaping};

/// Names a policy that uses the column: as one of its own table, in a subquery, or in a view that a subquery reads.
pub fn policy_using(catalog: &Catalog, table: &Table, column: &str) -> Result<Option<String>> {
    let without_column = Reshaping::of_drop(table, column);
    let mut seen_views = BTreeSet::new();
    for (guarded, name, policy) in catalog.policies() {
        let mut is_used = guarded.id == table.id && policy.uses_column(column);
        let mut queries: Vec<&View> = policy.condition.iter().map(|condition| &condition.query).collect();
        while !is_used && let Some(query) = queries.pop() {
            is_used = query.depends_on.contains(&table.name)
                && matches!(without_column.effect_on(query, catalog)?, Effect::Breaks);
            let unseen = query.depends_on.iter().filter(|&relation| seen_views.insert(relation));
            queries.extend(unseen.filter_map(|relation| catalog.view_named(relation)).map(|view| &**view));
        }
        if is_used {
            return Ok(Some(format!("policy \"{name}\" on table \"{}\"", guarded.name)));
        }
    }
    Ok(None)
}
