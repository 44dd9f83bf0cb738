//! The key index: look-ups in one file's index, with all of its pages in memory. They come in sorted groups, as apply makes them.
//!
//! The floor reads each key's position from an array with a slot for every id, which is one cache miss and no search.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;
use rand::prelude::*;
use silt_core::Position;
use silt_core::catalog::KeyIndex;
use silt_part::index::{Entry, IndexReader, IndexWriter, Key, PageBudget};

use crate::orders::{key_of, uneven_id};
use crate::timing::compare;

/// A fold's file has some of the keys in its range. This one has a quarter.
const IDS: u32 = 16_000_000;
const LOOKUPS: usize = 1 << 19;
const KEYS_AT_ONCE: usize = 1024;
const ABSENT: u32 = u32::MAX;

pub fn run(seed: u64) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (present, absent): (Vec<_>, Vec<_>) = (0..IDS).partition(|_| random.random_ratio(1, 4));
    let (index, _) = index_of(&present)?;
    let mut positions = vec![ABSENT; IDS as usize];
    present.iter().zip(0..).for_each(|(&id, position)| positions[id as usize] = position);

    for (name, among) in [("index/present", present), ("index/absent", absent)] {
        let mut ids = (0..LOOKUPS).map(|_| among[uneven_id(random, among.len())]).collect_vec();
        ids.chunks_mut(KEYS_AT_ONCE).for_each(<[u32]>::sort_unstable);
        let key_bytes = ids.iter().flat_map(|&id| key_of(id)).collect_vec();
        let keys = key_bytes.chunks(key_bytes.len() / LOOKUPS).map(Key::of).collect_vec();
        compare(
            name,
            LOOKUPS,
            |watch| {
                let mut answers = vec![ABSENT; LOOKUPS];
                watch.time(|| look_up(&index, &keys, &mut answers)).map(|()| answers)
            },
            |watch| {
                let mut answers = vec![ABSENT; LOOKUPS];
                watch.time(|| answers.iter_mut().zip(&ids).for_each(|(answer, &id)| *answer = positions[id as usize]));
                answers
            },
        )?;
    }
    Ok(())
}

/// The index of a file that has the orders with these rising ids.
pub fn index_of(ids: &[u32]) -> Result<(Arc<IndexReader>, KeyIndex)> {
    let mut writer = IndexWriter::default();
    for (&id, position) in ids.iter().zip(0..) {
        writer.push(&key_of(id), Entry::Row { position: Position(position), version: 0 })?;
    }
    let (bytes, described) = writer.finish("index".into());
    let size_bytes = bytes.len() as u64;
    Ok((Arc::new(IndexReader::open(bytes, size_bytes, PageBudget::new(u64::MAX))?), described))
}

fn look_up(index: &IndexReader, keys: &[Key<'_>], answers: &mut [u32]) -> Result<()> {
    let mut found = Vec::new();
    for (keys, answers) in keys.chunks(KEYS_AT_ONCE).zip(answers.chunks_mut(KEYS_AT_ONCE)) {
        index.get_all(keys, &mut found)?;
        for (place, entry) in found.drain(..) {
            if let Entry::Row { position, .. } = entry {
                answers[place] = position.0;
            }
        }
    }
    Ok(())
}
