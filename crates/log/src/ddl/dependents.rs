//! Which views stand in the way of a drop, or go with it.

use std::collections::{BTreeMap, BTreeSet};

use silt_core::catalog::{Catalog, Edit, Relation};
use silt_core::error::SqlState;
use silt_core::{Error, RelationName, Result};

/// The views that depend on any of these relations, however indirectly.
pub fn views_over<'a>(
    catalog: &'a Catalog,
    relations: impl IntoIterator<Item = &'a RelationName>,
) -> BTreeSet<&'a RelationName> {
    let mut users = BTreeMap::<_, Vec<_>>::new();
    for (name, view) in catalog.views() {
        view.depends_on.iter().for_each(|used| users.entry(used).or_default().push(name));
    }
    let mut found = BTreeSet::new();
    let mut unexplored = Vec::from_iter(relations);
    while let Some(below) = unexplored.pop() {
        unexplored.extend(users.remove(below).into_iter().flatten().filter(|&user| found.insert(user)));
    }
    found
}

pub(super) fn check_unused(catalog: &Catalog, name: &RelationName, verb: &str) -> Result<()> {
    views_over(catalog, [name]).first().map_or(Ok(()), |view| {
        let message = format!("cannot {verb} \"{name}\" because view \"{view}\" depends on it");
        Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message))
    })
}

/// Drops these relations, which must exist, and first the other views that depend on them.
pub(super) fn drop_with_views(catalog: &Catalog, names: &BTreeSet<&RelationName>) -> Vec<Edit> {
    let drop = |&name: &&RelationName| match catalog.names[name] {
        Relation::Table(table) => Edit::DropTable { table },
        Relation::View(_) => Edit::DropView { name: name.clone() },
    };
    views_over(catalog, names.iter().copied()).difference(names).chain(names).map(drop).collect()
}
