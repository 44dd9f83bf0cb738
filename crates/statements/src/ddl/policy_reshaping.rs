//! Keeps policies in step with the columns that they use, as [views](super::reshaping) are.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::catalog::{Catalog, Policy, PolicyCondition, RelationShape, RowSecurity, Table};
use silt_core::error::SqlState;
use silt_core::{Error, RelationName, Result};
use silt_log::Ddl;
use silt_log::ddl::PolicyChange;
use silt_txn::workspace::Workspace;

use super::reshaping::{Effect, Reshaping, rewritten};

/// What a change to a relation's columns does to each policy that uses it. `catalog` is from before the change.
fn effects<'a>(
    reshaping: &Reshaping,
    relation: &RelationName,
    catalog: &'a Catalog,
) -> Result<Vec<(&'a Table, &'a String, Effect)>> {
    let mut effects = Vec::new();
    for (table, name, policy) in catalog.policies() {
        if table.name == *relation && reshaping.lost_columns().any(|column| policy.uses_column(column)) {
            effects.push((&**table, name, Effect::Breaks));
        } else if let Some(condition) = policy.condition.as_ref().filter(|_| policy.depends_on().contains(relation)) {
            effects.push((&**table, name, reshaping.effect_on(&condition.query, catalog)?));
        }
    }
    Ok(effects)
}

/// Makes every policy mean what it did before a relation was reshaped, or fails. `catalog` is from before the change.
pub(super) async fn follow_reshaping(
    workspace: &mut Workspace,
    reshaping: &Reshaping,
    relation: &RelationName,
    catalog: &Catalog,
) -> Result<()> {
    for (table, name, effect) in effects(reshaping, relation, catalog)? {
        let query = match (effect, &table.row_security.policies[name].condition) {
            (Effect::None, _) => continue,
            (Effect::Rebinds, Some(condition)) => rewritten(&condition.query, reshaping, relation)?,
            _ => None,
        };
        let query = query.ok_or_else(|| {
            let user = format!("policy \"{name}\" on table \"{}\"", table.name);
            let message = format!("cannot alter \"{relation}\" in this way, because {user} depends on it");
            Error::invalid(SqlState::DEPENDENT_OBJECTS, message)
        })?;
        workspace.push_ddl(Ddl::policy(&table.name, PolicyChange::Rewrite { name: name.clone(), query })).await?;
    }
    Ok(())
}

/// Makes [detached](Catalog::detached) policies follow whatever has since happened to the relations that they read. One that cannot
/// passes no row.
pub(super) fn reattached(security: &RowSecurity, catalog: &Catalog) -> RowSecurity {
    let followed = |old| follow_since(old, security, catalog).unwrap_or_else(PolicyCondition::passing_no_row);
    let present =
        security.with_each(|policy| Policy { condition: policy.condition.clone().map(followed), ..policy.clone() });
    RowSecurity { written_for: Default::default(), ..present }
}

fn follow_since(old: PolicyCondition, security: &RowSecurity, catalog: &Catalog) -> Option<PolicyCondition> {
    let mut condition = catalog.bound_again(&old)?;
    let (then, now) = (old.query.bindings(), condition.query.bindings());
    let mut changes = Vec::new();
    for (name, old_name) in BTreeMap::from_iter(now.values().zip(then.values())) {
        match (security.written_for.get(old_name)?, catalog.table_named(name)) {
            (shape, _) if Some(shape) == catalog.shape_of(name).as_ref() => {}
            (RelationShape::Table(id, schema, lineage), Some(table)) => {
                changes.push((
                    Table { id: *id, schema: schema.clone(), lineage: lineage.clone(), ..Table::clone(table) },
                    table,
                ));
            }
            _ => return None,
        }
    }
    // Each change is judged among the other tables as they were before it.
    let mut before = catalog.clone();
    before.tables.extend(changes.iter().map(|(old, table)| (table.id, Arc::new(old.clone()))));
    for (old, table) in changes {
        let reshaping = Reshaping::of_past(&old, table);
        match reshaping.effect_on(&condition.query, &before).ok()? {
            Effect::None => {}
            Effect::Rebinds => condition.query = rewritten(&condition.query, &reshaping, &table.name).ok()??,
            Effect::Breaks => return None,
        }
        before.tables.insert(table.id, table.clone());
    }
    Some(condition)
}

/// `DROP COLUMN … CASCADE`: drops the policies that use the columns which `after` lacks.
pub(super) async fn drop_users(workspace: &mut Workspace, before: &Table, after: &Table) -> Result<()> {
    let catalog = workspace.catalog().await?;
    for (table, name, effect) in effects(&Reshaping::of_table(before, after), &before.name, &catalog)? {
        if matches!(effect, Effect::Breaks) {
            workspace.push_ddl(Ddl::policy(&table.name, PolicyChange::DropWithColumn { name: name.clone() })).await?;
        }
    }
    Ok(())
}
