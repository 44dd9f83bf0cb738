//! The catalog that a query of a kept checkpoint is planned in. [`Past`] says what its names mean, and who may read what.
//!
//! It has the tables of then, without the columns that the role may no longer see, and the views of today. A view that would mean
//! something else over those tables is refused.

use std::sync::Arc;

use silt_core::access::Acl;
use silt_core::catalog::{Catalog, Relation, Table, View};
use silt_core::error::SqlState;
use silt_core::past::Past;
use silt_core::{Error, RelationName, Result};

/// Makes a view of the catalog mean the same over the second table of each pair as over the first, or names one that it does not fit.
pub type ViewRefitter = fn(&View, &[(&Table, &Table)], &Catalog) -> Result<View, RelationName>;

/// Adds what cannot be read to the refusals of `past`.
pub fn catalog_to_query(past: &mut Past, refit: ViewRefitter) -> Catalog {
    let now = past.now.clone();
    let Catalog { members, rosters, other_pools, history, .. } = Catalog::clone(&now);
    let mut catalog = Catalog { members, rosters, other_pools, history, ..past.then.clone() };
    for table in past.then.tables.values() {
        match past.visible_part(table) {
            Ok(part) if Arc::ptr_eq(&part, table) => {}
            Ok(part) => drop(catalog.tables.insert(table.id, part)),
            Err(refusal) => drop(past.refusals.insert(table.name.clone(), refusal)),
        }
    }
    for (name, _) in past.then.views() {
        catalog.names.remove(name);
    }
    for (name, view) in now.views().filter(|(name, _)| past.then.table_named(*name).is_none()) {
        let fitted = fit(name, view, past, &catalog, refit);
        if let Err(used) = &fitted {
            let message =
                format!("view \"{name}\" has today's definition, which does not fit \"{used}\" as it was then");
            past.refusals.insert(name.clone(), Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
        }
        // A rollup has only the present.
        let bound = past.bound(fitted.as_ref().unwrap_or(view));
        let bound = View { is_barrier: view.hides_rows(), is_materialized: false, ..bound };
        catalog.names.insert(name.clone(), Relation::View(Arc::new(bound)));
        let acl = match past.earlier_view(name) {
            Some((earlier, _)) => past.then.access.relation(earlier).clone(),
            None => Acl::owned_by(now.access.relation(name).owner),
        };
        Arc::make_mut(&mut catalog.access).relations.insert(name.clone(), Arc::new(acl));
    }
    catalog
}

/// `catalog` has the tables as the query will see them.
fn fit(
    name: &RelationName,
    view: &View,
    past: &Past,
    catalog: &Catalog,
    refit: ViewRefitter,
) -> Result<View, RelationName> {
    let mut pairs = Vec::new();
    for used in &view.depends_on {
        let Some(meant) = past.table_named(used) else { continue };
        // A view of today has taken the name of a table.
        let today = past.now.table_named(used).ok_or_else(|| used.clone())?;
        // The view has followed its table to a name that another had.
        if let Some(own) = past.earlier(today).filter(|own| own.id != meant.id)
            && past.earlier_view(name).is_some_and(|(_, earlier)| earlier.depends_on.contains(&own.name))
        {
            return Err(used.clone());
        }
        let meant = &catalog.tables[&meant.id];
        if !has_same_columns(today, meant) {
            pairs.push((&**today, &**meant));
        }
    }
    refit(view, &pairs, &past.now)
}

fn has_same_columns(today: &Table, then: &Table) -> bool {
    if today.id == then.id && today.schema.version == then.schema.version {
        return true;
    }
    let (matched, columns) = (today.columns_in(then), then.schema.visible_columns());
    matched.len() == columns.len()
        && matched.iter().zip(columns).all(|((new, old), at_its_place)| {
            old.is_some_and(|old| old.id == at_its_place.id && old.name == new.name && old.ty == new.ty)
        })
}
