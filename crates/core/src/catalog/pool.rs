//! Pools: sets of query nodes that share no work. This steers traffic; no answer depends on it.
//!
//! A query runs only on the pool of its coordinator. So each pool has its own [`Rosters`], and its own [`HeatMap`] of what
//! its clients read. A pool exists once a node names it. Its heat outlasts its nodes, so that one which runs only at night
//! is loaded before its first query.

use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use super::{Catalog, HeatMap, Member, PoolName, Role, Rosters};
use crate::{NodeName, TableId, UnixMillis};

/// The catalog remembers the heat of this many pools that have no nodes.
const MAX_EMPTY_POOLS: usize = 16;

/// What the catalog keeps of a pool. That of the default one is older than pools, and has fields of its own there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PoolState {
    rosters: Arc<Rosters>,
    heat: HeatMap,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PoolEdit {
    /// It is refused unless their version is the one after the pool's.
    SetRosters(Arc<Rosters>),
    /// Adds the scans that one of its nodes has recorded.
    AddHeat(HeatMap),
}

/// One pool, as a catalog has it.
#[derive(Clone, Copy)]
pub struct Pool<'a> {
    pub catalog: &'a Catalog,
    pub name: &'a PoolName,
    pub rosters: &'a Arc<Rosters>,
    pub heat: &'a HeatMap,
}

impl<'a> Pool<'a> {
    /// Its query nodes, in any state.
    pub fn members(self) -> impl Iterator<Item = &'a Arc<Member>> {
        self.catalog.members.values().filter(move |member| self.has(member))
    }

    /// A roster may still list a node that has restarted in another pool. That is no member of this one.
    pub fn member(self, node: &NodeName) -> Option<&'a Arc<Member>> {
        self.catalog.members.get(node).filter(|member| self.has(member))
    }

    fn has(self, member: &Member) -> bool {
        member.role == Role::Query && member.pool == *self.name
    }
}

impl Catalog {
    pub fn pool<'a>(&'a self, name: &'a PoolName) -> Pool<'a> {
        static NEW: LazyLock<PoolState> = LazyLock::new(PoolState::default);
        if name.is_default() {
            return Pool { catalog: self, name, rosters: &self.rosters, heat: &self.heat };
        }
        let PoolState { rosters, heat } = self.other_pools.get(name).unwrap_or(&NEW);
        Pool { catalog: self, name, rosters, heat }
    }

    pub fn default_pool(&self) -> Pool<'_> {
        static NAME: LazyLock<PoolName> = LazyLock::new(PoolName::default);
        self.pool(&NAME)
    }

    /// The same catalog with no rosters, for a cluster that has none of its query nodes.
    #[must_use]
    pub fn without_rosters(&self) -> Self {
        let heat_alone = |pool: &PoolState| PoolState { rosters: Arc::default(), heat: pool.heat.clone() };
        let other_pools = self.other_pools.iter().map(|(name, pool)| (name.clone(), heat_alone(pool))).collect();
        Self { rosters: Arc::default(), other_pools, ..self.clone() }
    }

    pub(super) fn edit_pool(&mut self, name: &PoolName, edit: &PoolEdit, now: UnixMillis) {
        let (rosters, heat) = if name.is_default() {
            (&mut self.rosters, &mut self.heat)
        } else {
            if !self.other_pools.contains_key(name) {
                self.forget_stale_pools();
            }
            let PoolState { rosters, heat } = self.other_pools.entry(name.clone()).or_default();
            (rosters, heat)
        };
        match edit {
            PoolEdit::SetRosters(new) => *rosters = new.clone(),
            PoolEdit::AddHeat(recorded) => heat.add(recorded, now),
        }
    }

    fn forget_stale_pools(&mut self) {
        let empty = self.other_pools.iter().filter(|(name, _)| self.pool(name).members().next().is_none());
        let mut empty = Vec::from_iter(empty.map(|(name, pool)| (pool.heat.added_at, name.clone())));
        empty.sort();
        for (_, name) in empty.iter().rev().skip(MAX_EMPTY_POOLS) {
            self.other_pools.remove(name);
        }
    }

    pub(super) fn forget_heat(&mut self, table: TableId) {
        self.heat.tables.remove(&table);
        for name in Vec::from_iter(self.other_pools.keys().cloned()) {
            self.other_pools[&name].heat.tables.remove(&table);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;
    use crate::catalog::SCAN_HEAT;

    #[test]
    fn heat_stays_in_its_pool_and_only_the_latest_empty_pools_are_remembered() {
        let (mut catalog, mut heat) = (Catalog::new(Epoch(1)), HeatMap::default());
        heat.record_lookups(TableId(1), SCAN_HEAT);
        let names = Vec::from_iter((0..100).map(|number| format!("job-{number}").parse::<PoolName>().unwrap()));
        for (now, name) in (0..).zip(&names) {
            catalog.edit_pool(name, &PoolEdit::AddHeat(heat.clone()), UnixMillis(now));
        }
        let heated = |catalog: &Catalog| names.iter().position(|name| !catalog.pool(name).heat.tables.is_empty());
        assert_eq!((heated(&catalog), catalog.other_pools.len()), (Some(99 - MAX_EMPTY_POOLS), MAX_EMPTY_POOLS + 1));
        assert!(catalog.default_pool().heat.tables.is_empty());
        catalog.forget_heat(TableId(1));
        assert_eq!(heated(&catalog), None);
    }
}
