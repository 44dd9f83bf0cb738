//! The columns of a base file and their bounds, held compactly.
//!
//! Every node keeps these for every file, and a wide table has thousands in each. But most nodes look at none, and queries
//! only at those that they filter by. So they are kept encoded, in small groups, each of which is decoded when it is first
//! used. They are stored and sent as a plain list.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::envelope::decode_own;
use crate::{ColumnId, ColumnType, Value};

const GROUP_COLUMNS: usize = 32;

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
    /// `None` if the file was not written with this column.
    pub fn get(&self, id: ColumnId) -> Option<&ColumnStats> {
        let groups = self.0.iter().filter(|group| group.ids.contains(&id));
        groups.flat_map(|group| group.decoded.get_or_init(|| group.decode())).find(|stats| stats.id == id)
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
        Self(columns.chunks(GROUP_COLUMNS).map(ColumnGroup::of).collect())
    }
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
