//! The recorded formats of cache entries, which go to the disk cache and to peers that borrow them.

use bytes::Bytes;
use silt_core::{Class, Datum, Result};
use silt_formats::Record;
use silt_part::Vector;
use silt_store::Cached;

use super::entry::{Entry, StoredFooter};
use super::peers::Borrow;
use super::tombstones::{Flat, Tombstones};

fn encode(entry: &Entry) -> Bytes {
    let mut bytes = Vec::new();
    entry.encode(&mut bytes);
    bytes.into()
}

#[test]
fn cache_entries() {
    let vector = encode(&Entry::Vector(Vector::from_datums(Class::Int, [Datum::Int(1)]).into()));
    let tombstones = encode(&Entry::Tombstones(Tombstones::none()));
    let round_trip = |bytes: &[u8]| -> Result<Bytes> { Ok(encode(&Entry::decode(bytes)?)) };
    Record::sent("cache")
        .request::<Borrow>()
        .postcard::<StoredFooter>("footer")
        .postcard::<Flat>("masks")
        .sample("vector", vector.clone(), vector, round_trip)
        .sample("tombstones", tombstones.clone(), tombstones, round_trip)
        .check();
}
