//! The last privileges on the tables, views and schemas that have been dropped, for the snapshots that still have them.
//!
//! A `REPEATABLE READ` transaction is checked against the present privileges, and those of a dropped object are the ones that
//! it had at the end. They are kept until no snapshot can need them, or until there are too many.

use imbl::Vector;
use serde::{Deserialize, Serialize};

use super::{Catalog, Relation};
use crate::access::Acl;
use crate::names::is_temporary_schema;
use crate::{Lsn, RelationName, TableId};

/// How many objects and grants are kept, together. Each takes about ten bytes when it is stored.
const MAX_WEIGHT: u64 = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DroppedObjects {
    /// Oldest first.
    objects: Vector<DroppedObject>,
    weight: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct DroppedObject {
    at: Lsn,
    id: CatalogId,
    /// The id of the schema that it was in, or its own.
    schema: u64,
    acl: Acl,
}

/// What an object is known by, whatever it is called.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum CatalogId {
    /// Its [identity](super::Table::identity).
    Table(TableId),
    View(u64),
    Namespace(u64),
}

impl CatalogId {
    /// A view from before data version 11 has none.
    fn of(name: &RelationName, catalog: &Catalog) -> Option<Self> {
        match catalog.names.get(name)? {
            Relation::Table(id) => Some(Self::Table(catalog.tables[id].identity())),
            Relation::View(view) => view.id.map(Self::View),
        }
    }
}

impl DroppedObject {
    fn weight(&self) -> u64 {
        1 + self.acl.grants.len() as u64
    }
}

impl DroppedObjects {
    fn push(&mut self, object: DroppedObject) {
        self.weight += object.weight();
        self.objects.push_back(object);
        while self.weight > MAX_WEIGHT {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        self.weight = self.objects.pop_front().map_or(0, |oldest| self.weight.saturating_sub(oldest.weight()));
    }

    /// A schema that is renamed is dropped under its old name, and a table may be dropped again after `UNDROP`, so the latest counts.
    fn find(&self, id: CatalogId) -> Option<&DroppedObject> {
        self.objects.iter().rev().find(|object| object.id == id)
    }
}

impl Catalog {
    /// The last privileges on a table or view of an `older` catalog that has been dropped, and those on the schema that it was then in.
    pub fn last_privileges(&self, name: &RelationName, older: &Catalog) -> Option<(&Acl, &Acl)> {
        let dropped = self.dropped.find(CatalogId::of(name, older)?)?;
        let schema = match self.namespaces.by_name.iter().find(|(_, namespace)| namespace.id == dropped.schema) {
            Some((name, _)) => self.access.schema(name),
            None => &self.dropped.find(CatalogId::Namespace(dropped.schema))?.acl,
        };
        Some((&dropped.acl, schema))
    }

    /// Call it before the relation is removed.
    pub(super) fn note_dropped_relation(&mut self, at: Lsn, name: &RelationName) {
        if let Some(id) = CatalogId::of(name, self)
            && let Some(schema) = self.lasting_schema(name.schema())
        {
            self.dropped.push(DroppedObject { at, id, schema, acl: self.access.relation(name).clone() });
        }
    }

    /// Call it before the schema is removed.
    pub(super) fn note_dropped_schema(&mut self, at: Lsn, name: &str) {
        if let Some(schema) = self.lasting_schema(name) {
            let acl = self.access.schema(name).clone();
            self.dropped.push(DroppedObject { at, id: CatalogId::Namespace(schema), schema, acl });
        }
    }

    /// The id of a schema, unless it is temporary: no other session's snapshot can read one of those.
    fn lasting_schema(&self, name: &str) -> Option<u64> {
        self.namespaces.by_name.get(name).filter(|_| !is_temporary_schema(name)).map(|namespace| namespace.id)
    }

    /// Forgets the objects that no readable snapshot has.
    pub(super) fn forget_dropped(&mut self) {
        let oldest_snapshot = self.pins.values().map(|pin| pin.at).fold(self.horizon, Lsn::min);
        while self.dropped.objects.front().is_some_and(|object| object.at <= oldest_snapshot) {
            self.dropped.forget_oldest();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;
    use crate::access::RoleId;
    use crate::catalog::{Edit, Pin};

    #[test]
    fn dropped_objects_are_kept_while_a_snapshot_has_them_and_there_is_room() {
        let mut catalog = Catalog::new(Epoch(0));
        for number in 1..=MAX_WEIGHT + 1 {
            let acl = Acl::owned_by(RoleId::ADMIN);
            catalog.dropped.push(DroppedObject { at: Lsn(number), id: CatalogId::View(number), schema: 0, acl });
        }
        let oldest = |catalog: &Catalog| catalog.dropped.objects.front().map(|object| object.at);
        assert_eq!(oldest(&catalog), Some(Lsn(2)));
        catalog.pins.insert(Lsn(11), Pin { at: Lsn(10), holder: "query-1".into(), saved: None });
        catalog.apply(Lsn(30), &Edit::RaiseHorizon { to: Lsn(20) });
        assert_eq!(oldest(&catalog), Some(Lsn(11)));
        catalog.pins.clear();
        catalog.apply(Lsn(31), &Edit::RaiseHorizon { to: Lsn(21) });
        assert_eq!(oldest(&catalog), Some(Lsn(22)));
    }
}
