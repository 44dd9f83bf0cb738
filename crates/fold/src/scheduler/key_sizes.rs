//! How much memory each tablet's unfolded keys take, so that no node is given [more than it has room for](crate::plan::key_room).

use std::collections::BTreeMap;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Role, Tablet};
use silt_core::{Lsn, TabletId};
use silt_delta::TabletStats;
use silt_log::Reports;

use crate::plan::key_room::{KeyMemory, KeyRoom, TabletKeys};

/// Each size comes with the LSN at which it was last seen to fall.
#[derive(Default)]
pub(super) struct KeySizes(Mutex<BTreeMap<TabletId, (TabletKeys, Lsn)>>);

impl KeySizes {
    pub fn note(&self, tablet: TabletId, stats: &TabletStats, at: Lsn) {
        let (size_bytes, mut sizes) = (stats.delta_bytes.saturating_sub(stats.chunk_bytes), self.0.lock());
        let (keys, fell_at) = sizes.entry(tablet).or_insert((TabletKeys::default(), Lsn::ZERO));
        if size_bytes < keys.size_bytes {
            *fell_at = at;
        }
        *keys = TabletKeys { size_bytes, peak_bytes: keys.peak_bytes.max(size_bytes) };
    }

    pub fn memory(&self, catalog: &Catalog, reports: &Reports) -> KeyMemory {
        let mut sizes = self.0.lock();
        sizes.retain(|tablet, _| catalog.tablets.contains_key(tablet) || *tablet >= catalog.next.tablet);
        let checkpoint_lsn = catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |last| last.lsn);
        for (keys, _) in sizes.values_mut().filter(|(_, fell_at)| *fell_at <= checkpoint_lsn) {
            keys.peak_bytes = keys.size_bytes;
        }
        let reported = reports.members.iter().filter_map(|it| Some((&it.member.name, it.delta.as_ref()?)));
        let reported = BTreeMap::from_iter(reported);
        // A new scheduler has yet to hear of each tablet, and takes it for an average one of its node.
        let counts = catalog.tablets.values().flat_map(|tablet| &tablet.replicas).counts();
        let guess = |tablet: &Tablet| {
            let average = |node| Some(reported.get(node)?.unspillable_bytes / counts[node] as u64);
            let size_bytes = tablet.replicas.iter().filter_map(average).max().unwrap_or(0);
            TabletKeys { size_bytes, peak_bytes: size_bytes }
        };
        let tablets =
            catalog.tablets.values().map(|it| (it.id, sizes.get(&it.id).map_or_else(|| guess(it), |(keys, _)| *keys)));
        let nodes = catalog.members_with(Role::Delta).map(|member| {
            let room =
                reported.get(&member.name).map(|it| KeyRoom::new(it.unspillable_budget_bytes, it.unspillable_bytes));
            (member.name.clone(), room.unwrap_or_else(KeyRoom::unknown))
        });
        KeyMemory { tablets: tablets.collect(), nodes: nodes.collect() }
    }
}
