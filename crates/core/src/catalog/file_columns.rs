//! The bounds of a base file's columns, held compactly.
//!
//! Every node keeps these for every file, so a file has a budget for them, however wide its table is. The columns that do not
//! fit are pruned only by the file's footer. The one with the highest id is always listed, which tells what was added later.
//!
//! A file from before data version 15 lists all of its columns, which may be thousands. But most nodes look at none, and queries
//! only at those that they filter by. So they are kept encoded, in small groups, each of which is decoded when it is first
//! used. They are stored and sent as a plain list.
//!
//! A node reads the whole catalog again with each manifest, and the log's leader may hold six of those at once. So equal lists share their memory.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::envelope::{decode_own, encoded_bytes};
use crate::{ColumnId, ColumnType, Schema, Value};

const GROUP_COLUMNS: usize = 32;
/// This has room for some hundreds of numbers, or for thirty of the longest texts.
const BUDGET_BYTES: u64 = 4096;

/// Bounds on one column of a part, dead rows included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnStats {
    pub id: ColumnId,
    /// The type that it was written as.
    pub ty: ColumnType,
    /// No value is below `min` or above `max`, but neither need occur. Null when no bound is known.
    pub min: Value,
    pub max: Value,
    pub nulls: u32,
}

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct FileColumns(Arc<[ColumnGroup]>);

struct ColumnGroup {
    /// Its lowest id and its highest. The ranges of groups may overlap.
    ids: RangeInclusive<ColumnId>,
    encoded: Box<[u8]>,
    decoded: OnceLock<Box<[ColumnStats]>>,
}

impl FileColumns {
    /// Keeps the bounds that fit. Those of the sort key come first, then those of the primary key, and texts come last.
    pub fn within_budget(mut columns: Vec<ColumnStats>, schema: &Schema) -> Self {
        let newest = columns.iter().map(|stats| stats.id).max();
        columns.sort_by_cached_key(|stats| {
            let place = schema.order_by.iter().chain(&schema.key).position(|id| *id == stats.id);
            let is_text = matches!(stats.min, Value::Bytes(_)) || matches!(stats.max, Value::Bytes(_));
            (Some(stats.id) != newest, place.unwrap_or(usize::MAX), is_text)
        });
        let mut bytes = 0;
        columns.retain(|stats| {
            bytes += encoded_bytes(stats);
            bytes <= BUDGET_BYTES || Some(stats.id) == newest
        });
        columns.sort_by_key(|stats| stats.id);
        columns.into()
    }

    /// Whether the column was added after the file was written.
    pub fn predates(&self, id: ColumnId) -> bool {
        self.0.iter().all(|group| *group.ids.end() < id)
    }

    /// `None` if the file was not written with this column, or had no room for its bounds.
    pub fn get(&self, id: ColumnId) -> Option<&ColumnStats> {
        let groups = self.0.iter().filter(|group| group.ids.contains(&id));
        groups.flat_map(|group| group.decoded.get_or_init(|| group.decode())).find(|stats| stats.id == id)
    }

    pub(super) fn encoded_bytes(&self) -> usize {
        self.0.iter().map(|group| group.encoded.len()).sum()
    }

    /// An equal list that is in memory already, or else this one.
    fn shared(self) -> Self {
        static LISTS: Mutex<SharedLists> = Mutex::new(SharedLists { by_hash: BTreeMap::new(), sweep_at: 0 });
        let hash = self.0.iter().fold(0, |hash, group| xxh3_64_with_seed(&group.encoded, hash));
        let mut lists = LISTS.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = lists.by_hash.get(&hash).and_then(Weak::upgrade).map(Self).filter(|known| *known == self) {
            return known;
        }
        if lists.by_hash.len() >= lists.sweep_at {
            lists.by_hash.retain(|_, list| list.strong_count() > 0);
            lists.sweep_at = 2 * lists.by_hash.len();
        }
        lists.by_hash.insert(hash, Arc::downgrade(&self.0));
        self
    }

    /// All of them, in order. This leaves none decoded.
    pub fn to_vec(&self) -> Vec<ColumnStats> {
        self.0.iter().flat_map(ColumnGroup::decode).collect()
    }
}

impl ColumnGroup {
    fn of(columns: &[ColumnStats]) -> Self {
        let ids = || columns.iter().map(|stats| stats.id);
        let (lowest, highest) = ids().min().zip(ids().max()).expect("a group is not empty");
        let encoded = postcard::to_io(columns, Vec::new()).expect("writing to memory cannot fail");
        Self { ids: lowest..=highest, encoded: encoded[..].into(), decoded: OnceLock::new() }
    }

    fn decode(&self) -> Box<[ColumnStats]> {
        decode_own(&self.encoded)
    }
}

impl From<Vec<ColumnStats>> for FileColumns {
    fn from(columns: Vec<ColumnStats>) -> Self {
        Self(columns.chunks(GROUP_COLUMNS).map(ColumnGroup::of).collect()).shared()
    }
}

/// The lists that this process holds, by their hashes.
struct SharedLists {
    by_hash: BTreeMap<u64, Weak<[ColumnGroup]>>,
    /// The entries of lists that have been dropped are removed when there are this many in all.
    sweep_at: usize,
}

impl PartialEq for FileColumns {
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().map(|group| &group.encoded).eq(other.0.iter().map(|group| &group.encoded))
    }
}

impl fmt::Debug for FileColumns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_vec().fmt(f)
    }
}

impl Serialize for FileColumns {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.to_vec().serialize(to)
    }
}

impl<'de> Deserialize<'de> for FileColumns {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::deserialize(from).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn column(id: u32) -> ColumnStats {
        let min = match id % 4 {
            0 => Value::Null,
            1 => Value::Float(f64::NEG_INFINITY),
            2 => Value::Decimal(i128::MIN),
            _ => Value::Bytes(id.to_string().into()),
        };
        ColumnStats { id: ColumnId(id), ty: ColumnType::BigInt, min, max: Value::Int(id.into()), nulls: id }
    }

    #[test]
    fn a_list_that_is_read_twice_is_held_once() {
        let list = |columns| FileColumns::from(Vec::from_iter((0..columns).map(column)));
        let first = list(77);
        let read_again: FileColumns = decode_own(&postcard::to_io(&first, Vec::new()).unwrap());
        assert!(Arc::ptr_eq(&first.0, &read_again.0) && list(78) != first);
    }

    #[test]
    fn a_wide_file_keeps_the_bounds_of_its_keys_and_knows_which_columns_came_later() {
        let names = Vec::from_iter((1..=1500).map(|id| format!("c{id}")));
        let mut schema = Schema::new(&Vec::from_iter(names.iter().map(|name| (&**name, ColumnType::BigInt))), 1);
        (schema.order_by, schema.key) = (vec![ColumnId(1203)], vec![ColumnId(1407)]);
        let columns = FileColumns::within_budget((1..=1500).map(column).collect(), &schema);
        assert!(encoded_bytes(&columns) <= BUDGET_BYTES + 2);
        for id in [1, 1203, 1407] {
            assert_eq!(columns.get(ColumnId(id)), Some(&column(id)));
        }
        assert_eq!(columns.get(ColumnId(1499)), None);
        assert!(!columns.predates(ColumnId(1499)) && !columns.predates(ColumnId(1500)));
        assert!(columns.predates(ColumnId(1501)));

        let narrow = Vec::from_iter((1..=100).map(column));
        assert_eq!(FileColumns::within_budget(narrow.clone(), &schema).to_vec(), narrow);
    }

    #[test]
    fn they_are_the_list_whatever_the_order_of_its_ids() {
        for count in [0, 1, 32, 33, 200] {
            let list = Vec::from_iter((1..=count).map(|number| column(number * 37 % 211)));
            let stored = postcard::to_io(&list, Vec::new()).unwrap();
            let columns: FileColumns = postcard::from_bytes(&stored).unwrap();
            assert_eq!(postcard::to_io(&columns, Vec::new()).unwrap(), stored);
            assert!(columns.0.iter().all(|group| group.decoded.get().is_none()));
            for id in (0..220).map(ColumnId) {
                assert_eq!(columns.get(id), list.iter().find(|stats| stats.id == id));
            }
        }
    }
}
