//! Which views and policies stand in the way of a drop, or go with it.

use std::collections::{BTreeMap, BTreeSet};

use silt_core::access::AccessEdit;
use silt_core::catalog::{Catalog, Edit, PolicyEdit, Relation};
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
    let policy = || {
        let (table, policy, _) = catalog.policies().find(|(.., policy)| policy.depends_on().contains(name))?;
        Some(format!("policy \"{policy}\" on table \"{}\"", table.name))
    };
    views_over(catalog, [name]).first().map(|view| format!("view \"{view}\"")).or_else(policy).map_or(Ok(()), |user| {
        let message = format!("cannot {verb} \"{name}\" because {user} depends on it");
        Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message))
    })
}

/// Drops these relations, which must exist, and first the other views and the policies that depend on them.
pub(super) fn drop_with_views(catalog: &Catalog, names: &BTreeSet<&RelationName>) -> Vec<Edit> {
    let drop = |&name: &&RelationName| match catalog.names[name] {
        Relation::Table(table) => Edit::DropTable { table },
        Relation::View(_) => Edit::DropView { name: name.clone() },
    };
    let above = views_over(catalog, names.iter().copied());
    let goes = |name: &RelationName| names.contains(name) || above.contains(name);
    // A table that goes too keeps its policies, in case it is brought back.
    let policies = catalog.policies().filter(|(table, _, it)| !goes(&table.name) && it.depends_on().iter().any(goes));
    let mut edits = Vec::from_iter(
        policies.map(|(table, name, _)| Edit::Policy { table: table.id, edit: PolicyEdit::Drop(name.clone()) }),
    );
    edits.extend((!edits.is_empty()).then_some(Edit::Access(AccessEdit::NoteRevocation)));
    edits.extend(above.difference(names).chain(names).map(drop));
    edits
}
