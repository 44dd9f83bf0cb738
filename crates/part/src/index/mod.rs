//! The key index beside each file: where in the file a key's row is.
//!
//! It is a tree of three levels of pages, each in its own checksummed envelope:
//!
//! ```text
//! leaf leaf … branch   leaf leaf … branch   …   directory directory …   root   the root's size (4)
//! └─ 8,192 keys ───┘
//! ```
//!
//! A leaf has 256 keys with their entries. A branch has the first key of each of its leaves, and a filter over all
//! their keys. No page need stay in memory. Filters follow key ranges, so where keys rise with time, those of
//! old keys go cold and can be evicted. A key that is absent nearly always stops at the branch.
//!
//! The index also carries the page directory of each of the file's blocks. The root has no
//! filter, and in its place has the offsets that bound those directories. An index from before data version 5 has none.

mod filter;
pub(crate) mod page;
mod reader;
mod resident;
mod writer;

use silt_core::envelope::Format;
use silt_core::{Position, UnixMillis};

pub use self::page::head;
pub use self::reader::{IndexCursor, IndexReader, Key, Source, TreeLevel};
pub use self::resident::PageBudget;
pub use self::writer::IndexWriter;

/// The envelope of a page directory. An index checks it, but does not look inside.
pub(crate) const DIRECTORY: Format = Format { name: "a page directory", magic: *b"SPAG" };

/// What an index knows of a key. It has one entry for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// `version` is the row's `version_column`, or zero if the table has none.
    Row { position: Position, version: i64 },
    /// The key was deleted, in a table with a `version_column`.
    Marker { version: i64, deleted_at: UnixMillis },
}

/// The columns of a leaf. `POSITION` has the key's number in the leaf taken off, so that it takes no space when the
/// file is sorted as its keys are.
const POSITION: usize = 0;
const VERSION: usize = 1;
const DELETED_AT: usize = 2;
/// In place of a position.
const MARKER: i64 = -1;

/// The columns of the root and of a branch: where each child is.
const OFFSET: usize = 0;
const SIZE: usize = 1;

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;
    use proptest::prelude::*;
    use silt_core::Result;

    use super::*;

    fn write(entries: impl IntoIterator<Item = (Vec<u8>, Entry)>) -> Bytes {
        let mut writer = IndexWriter::default();
        entries.into_iter().for_each(|(key, entry)| writer.push(&key, entry).unwrap());
        writer.finish("index".into()).0
    }

    fn get_all<'a>(index: &IndexReader, keys: impl IntoIterator<Item = &'a [u8]>) -> Vec<Option<Entry>> {
        let (keys, mut found) = (Vec::from_iter(keys.into_iter().map(Key::of)), Vec::new());
        index.get_all(&keys, &mut found).unwrap();
        let mut entries = vec![None; keys.len()];
        found.into_iter().for_each(|(at, entry)| assert!(entries[at].replace(entry).is_none()));
        entries
    }

    /// With no room for pages, with room but none in memory yet, and with all in memory.
    fn get_all_ways<'a>(bytes: &Bytes, keys: impl Iterator<Item = &'a [u8]> + Clone) -> Vec<Option<Entry>> {
        let entries = get_all(&IndexReader::from_bytes(bytes.clone()).unwrap(), keys.clone());
        let roomy = IndexReader::open(bytes.clone(), bytes.len() as u64, PageBudget::new(u64::MAX)).unwrap();
        (0..2).for_each(|_| assert!(get_all(&roomy, keys.clone()) == entries));
        entries
    }

    fn row(position: u32) -> Entry {
        Entry::Row { position: Position(position), version: 0 }
    }

    fn entry() -> impl Strategy<Value = Entry> {
        prop_oneof![
            any::<(u32, i64)>().prop_map(|(at, version)| Entry::Row { position: Position(at), version }),
            any::<(i64, u64)>().prop_map(|(version, at)| Entry::Marker { version, deleted_at: UnixMillis(at) }),
        ]
    }

    fn key() -> impl Strategy<Value = Vec<u8>> {
        let byte = || prop::sample::select(vec![0_u8, 1, 2, 0xff]);
        prop_oneof![prop::collection::vec(byte(), 0..12), prop::collection::vec(byte(), 5)]
    }

    /// Keys of one length, many of which differ only after their first eight bytes.
    fn even_keys() -> impl Strategy<Value = std::collections::BTreeSet<Vec<u8>>> {
        let byte = || prop::sample::select(vec![0_u8, 0, 0, 0, 0, 1, 0xff]);
        (1..14_usize)
            .prop_flat_map(move |len| prop::collection::vec(prop::collection::vec(byte(), len), 1..900))
            .prop_map(|keys| keys.into_iter().collect())
    }

    proptest! {
        #[test]
        fn keys_of_one_length_are_searched_as_a_slice_is(
            keys in even_keys(),
            others in prop::collection::vec(key(), 50),
        ) {
            let (keys, mut builder, mut bytes) = (Vec::from_iter(keys), page::PageBuilder::default(), Vec::new());
            keys.iter().for_each(|key| builder.push(key, [0; 3]));
            builder.write(&[], &mut bytes);
            let page = page::Page::decode(bytes.into()).unwrap();
            let near = keys.iter().flat_map(|key| [key.clone(), key[..key.len() - 1].to_vec(), [key, &[0][..]].concat()]);
            for key in near.chain(others) {
                prop_assert_eq!(page.search(&key), keys.binary_search(&key));
                prop_assert_eq!(page.search_near(&key, page.guess(&key)), keys.binary_search(&key));
            }
        }

        #[test]
        fn it_answers_as_a_map_does(
            map in prop::collection::btree_map(key(), entry(), 0..700),
            others in prop::collection::vec(key(), 50),
        ) {
            let (bytes, keys) = (write(map.clone()), map.keys().chain(&others).map(Vec::as_slice));
            prop_assert_eq!(get_all_ways(&bytes, keys.clone()), Vec::from_iter(keys.map(|key| map.get(key).copied())));
            let index = IndexReader::from_bytes(bytes).unwrap();
            let mut all = BTreeMap::new();
            index.for_each(|key, entry| assert!(all.insert(key.to_vec(), entry).is_none())).unwrap();
            prop_assert_eq!(all, map);
        }
    }

    #[test]
    fn rising_integers_take_few_bytes_and_span_branches() {
        let key = |n: u32| (u64::from(n) * 16).to_be_bytes().to_vec();
        let bytes = write((0..100_000).map(|n| (key(n), row(n))));
        assert!(bytes.len() < 400_000, "{} bytes", bytes.len());
        let keys = Vec::from_iter((0..1_600_100_u64).map(u64::to_be_bytes));
        for (entry, n) in get_all_ways(&bytes, keys.iter().map(|key| &key[..])).into_iter().zip(0..) {
            assert_eq!(entry, (n % 16 == 0 && n < 1_600_000).then(|| row(n / 16)));
        }
    }

    #[test]
    fn pages_stay_within_their_room_and_cold_ones_make_way() {
        let key = |n: u32| n.to_be_bytes();
        let (bytes, room) = (write((0..100_000).map(|n| (key(n).to_vec(), row(n)))), PageBudget::new(60_000));
        let index = IndexReader::open(bytes.clone(), bytes.len() as u64, room.clone()).unwrap();
        let get = |n| assert_eq!(get_all(&index, [&key(n)[..]]), [Some(row(n))]);
        (0..100_000).step_by(97).for_each(get);
        assert!(room.is_nearly_full() && room.used_bytes() <= 60_000);
        for _ in 0..5 {
            index.cool();
            [99_999; 2].into_iter().for_each(get);
        }
        // The root, one branch, and one leaf.
        assert!((2_000..5_000).contains(&room.used_bytes()), "{}", room.used_bytes());
        (0..5).for_each(|_| index.cool());
        assert_eq!(room.used_bytes(), 0);
        get(0);
        drop(index);
        assert_eq!(room.used_bytes(), 0);
    }

    #[test]
    fn keys_must_rise() {
        let mut writer = IndexWriter::default();
        writer.push(b"b", row(0)).unwrap();
        assert!(writer.push(b"b", row(1)).is_err() && writer.push(b"a", row(1)).is_err());
    }

    #[test]
    fn any_damage_is_noticed() {
        let good = write((0..300_u32).map(|n| (n.to_be_bytes().to_vec(), row(n))));
        let check = |bytes: Vec<u8>| -> Result<()> { IndexReader::from_bytes(bytes.into())?.verify() };
        check(good.to_vec()).unwrap();
        for at in 0..good.len() {
            let mut flipped = good.to_vec();
            flipped[at] ^= 1;
            assert!(check(flipped).is_err() && check(good[..at].to_vec()).is_err(), "byte {at}");
        }
    }
}
