//! Which changes to a type the records notice, and which they allow.

use serde::Deserialize;

use super::*;

/// Declares each group of types in a module of its own, where `record` describes the type `Top`.
macro_rules! variations {
    ($($module:ident { $($item:item)* })*) => {
        $(mod $module {
            use super::*;

            $(#[derive(Serialize, Deserialize)] $item)*

            pub fn record() -> Record {
                Record::stored("test").postcard::<Top>("top")
            }
        })*
    };
}

variations! {
    original {
        struct Top { first: u64, last: u64, tree: Option<Tree> }
        enum Tree { Empty, Full, Leaf { size: u32 }, Branch(Vec<Tree>) }
    }
    renamed {
        struct Top { low: Lsn, high: Lsn, root: Option<Box<Node>> }
        struct Lsn(u64);
        enum Node { Nothing, Everything, Tip { bytes: u32 }, Fork(Vec<Node>) }
    }
    swapped_fields {
        struct Top { last: u64, first: u64, tree: Option<Tree> }
        enum Tree { Empty, Full, Leaf { size: u32 }, Branch(Vec<Tree>) }
    }
    swapped_variants {
        struct Top { first: u64, last: u64, tree: Option<Tree> }
        enum Tree { Full, Empty, Leaf { size: u32 }, Branch(Vec<Tree>) }
    }
    retyped {
        struct Top { first: u64, last: u64, tree: Option<Tree> }
        enum Tree { Empty, Full, Leaf { size: i32 }, Branch(Vec<Tree>) }
    }
    unmarked_field {
        struct Top { first: u64, last: u64, tree: Option<Tree> }
        enum Tree { Empty, Full, Leaf { size: u32, owner: String }, Branch(Vec<Tree>) }
    }
    grown {
        struct Top { first: u64, last: u64, tree: Option<Tree> }
        enum Tree {
            Empty,
            Full,
            Leaf { #[serde(deserialize_with = "version::since::<2, _, _>")] owner: String, size: u32 },
            Branch(Vec<Tree>),
            Link(u64),
        }
    }
}

/// Tries to record `new` as this version, when `old` is recorded as version 1.
fn record_after(old: Record, new: Record, version: u16) -> Result<(), String> {
    let layout = Layout::parse(&old.layout(1).to_string());
    new.verify(History(vec![(vec![1], layout)]), vec![version], true).map(drop)
}

#[test]
fn renaming_changes_nothing() {
    assert_eq!(record_after(original::record(), renamed::record(), 1), Ok(()));
}

#[test]
fn a_change_cannot_be_recorded_under_a_released_version() {
    let changes =
        [swapped_fields::record, swapped_variants::record, retyped::record, unmarked_field::record, grown::record];
    for change in changes {
        assert!(record_after(original::record(), change(), 1).unwrap_err().contains("Raise DATA_VERSION"));
    }
}

#[test]
fn an_open_version_is_recorded_again_but_must_match_its_record_and_read_the_released_one() {
    let open = RELEASED_DATA_VERSION + 1;
    let layout = || Layout::parse(&original::record().layout(1).to_string());
    let history = || History(vec![(vec![1], layout()), (vec![open], layout())]);
    let verify = |new: Record, may_add| new.verify(history(), vec![open], may_add).map(drop);
    assert_eq!(verify(grown::record(), true), Ok(()));
    assert!(verify(grown::record(), false).unwrap_err().contains("Run `make formats`"));
    assert!(verify(unmarked_field::record(), true).unwrap_err().contains("would be misread"));
}

#[test]
fn a_new_version_must_read_the_old_one() {
    for change in [swapped_fields::record, swapped_variants::record, retyped::record, unmarked_field::record] {
        assert!(record_after(original::record(), change(), 2).unwrap_err().contains("would be misread"));
    }
    assert_eq!(record_after(original::record(), grown::record(), 2), Ok(()));
}

#[test]
fn golden_bytes_need_a_new_version_and_must_still_be_read() {
    let last_byte = |bytes: &[u8]| Ok(bytes.last().copied());
    let old = || Record::stored("test").sample("seven", Some(7), [7], last_byte);
    let padded = || Record::stored("test").sample("seven", Some(7), [0, 7], last_byte);
    let strict = Record::stored("test").sample("seven", Some(7), [0, 7], |bytes| Ok(bytes.get(1).copied()));
    assert!(record_after(old(), padded(), 1).unwrap_err().contains("Raise DATA_VERSION"));
    assert_eq!(record_after(old(), padded(), 2), Ok(()));
    assert!(record_after(old(), strict, 2).unwrap_err().contains("would be misread"));
}
