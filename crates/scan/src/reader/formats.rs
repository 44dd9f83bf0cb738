//! The recorded formats of cache entries, which go to the disk cache and to peers that borrow them.

use bytes::Bytes;
use silt_core::{Class, Datum, Result};
use silt_formats::Record;
use silt_part::Vector;
use silt_store::Cached;

use super::copies::ReadCopy;
use super::entry::{CacheEntry, StoredFooter};
use super::holders::PickRows;
use super::peers::Borrow;
use super::tombstones::{StoredTombstones, TombstonePrefix};

fn encode(entry: &CacheEntry) -> Bytes {
    let mut bytes = Vec::new();
    entry.encode(&mut bytes);
    bytes.into()
}

#[test]
fn cache_entries() {
    let vector = encode(&CacheEntry::Vector(Vector::from_datums(Class::Int, [Datum::Int(1)]).into()));
    let tombstones = encode(&CacheEntry::Tombstones(TombstonePrefix::none()));
    let round_trip = |bytes: &[u8]| -> Result<Bytes> { Ok(encode(&CacheEntry::decode(bytes)?)) };
    Record::sent("cache")
        .request::<Borrow>()
        .request::<PickRows>()
        .request::<ReadCopy>()
        .postcard::<StoredFooter>("footer")
        .postcard::<StoredTombstones>("masks")
        .sample("vector", vector.clone(), vector, round_trip)
        .sample("tombstones", tombstones.clone(), tombstones, round_trip)
        .check();
}
