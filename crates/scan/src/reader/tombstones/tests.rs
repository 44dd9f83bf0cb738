use itertools::Itertools;
use proptest::prelude::*;
use silt_host::Random;

use super::stored::StoredBlock;
use super::*;

const ROWS: u32 = 2 * BLOCK_ROWS + 100;

#[test]
fn a_short_mask_from_a_peer_is_refused() {
    let stored = StoredTombstones {
        base: 64,
        count: 64,
        blocks: Ok(vec![Some(StoredBlock { mask: Some(vec![0]), tombstones: Vec::new() })]),
    };
    assert!(TombstonePrefix::try_from(stored).is_err());
}

fn masks(tombstones: &TombstonePrefix) -> Vec<Option<LiveMask>> {
    (0..3).map(|block| tombstones.mask(block, BLOCK_ROWS).unwrap()).collect()
}

fn dead_rows(masks: &[Option<LiveMask>]) -> Vec<u32> {
    let mut rows = Vec::new();
    for (block, LiveMask { live, dead }) in (0..).zip(masks).filter_map(|(block, mask)| Some((block, mask.as_ref()?))) {
        assert_eq!(live.count_set_bits() as u32 + dead, BLOCK_ROWS);
        rows.extend((!live).set_indices_u32().map(|row| block * BLOCK_ROWS + row));
    }
    rows
}

proptest! {
    #[test]
    fn every_count_from_the_bitmap_on_is_a_prefix(
        order in prop::collection::vec(0..ROWS, 5..40),
        steps in prop::collection::vec((any::<prop::sample::Index>(), 0_usize..9), 1..20),
        counts in prop::collection::vec(0_u32..40, 1..20),
    ) {
        let order = Vec::from_iter(order.into_iter().unique());
        let first = |count: u32| Vec::from_iter(order[..count as usize].iter().copied().sorted());
        let mut kept = vec![TombstonePrefix::from_bitmap(order[..2].iter().copied(), ROWS).unwrap()];
        // Any prefix may be extended, not only the longest.
        for (which, more) in steps {
            let next = Vec::from_iter(order[which.get(&kept).count as usize..].iter().copied().take(more));
            kept.push(which.get(&kept).extended(&next, ROWS).unwrap());
        }
        let mut held = Vec::new();
        for (tombstones, &count) in kept.iter().cartesian_product(&counts) {
            let served = tombstones.first(count);
            prop_assert_eq!(served.is_some(), (2..=tombstones.count).contains(&count));
            let Some(served) = served else { continue };
            let from_disk = TombstonePrefix::try_from(StoredTombstones::from(&served)).unwrap();
            prop_assert_eq!(from_disk.count, count);
            for earlier in [count, 2, count / 2 + 1] {
                prop_assert_eq!(dead_rows(&masks(&from_disk.first(earlier).unwrap())), first(earlier));
            }
            let flattened = served.without_order(|_| true).unwrap();
            prop_assert_eq!((flattened.count, dead_rows(&masks(&flattened))), (count, first(count)));
            prop_assert_eq!(dead_rows(&masks(&served)), first(count));
            held.extend((count % 3 == 0).then(|| (count, masks(&served))));
        }
        // Queries were still reading these, so nothing since may have changed them.
        for (count, masks) in held {
            prop_assert_eq!(dead_rows(&masks), first(count));
        }
    }
}

#[test]
fn a_tombstone_that_would_spoil_the_count_is_refused() {
    let is_refused = |next: &[u32]| {
        let before = TombstonePrefix::from_bitmap([3], 10).unwrap();
        let outcome = before.extended(next, 10).and_then(|after| after.mask(0, 10));
        assert_eq!(dead_rows(&masks(&before)), [3]);
        outcome.is_err()
    };
    assert_eq!([&[9][..], &[3], &[4, 4], &[10]].map(is_refused), [false, true, true, true]);
}

#[test]
fn pieces_that_do_not_add_up_are_refused() {
    let of = |dead: [u32; 2], block| TombstonePrefix::from_bitmap(dead, ROWS)?.without_order(|it| it == block);
    let join = |pieces: [Result<TombstonePrefix>; 3], count| {
        TombstonePrefix::joined(&pieces.map(Result::unwrap), count, ROWS).is_ok()
    };
    let (right, wrong) = ([1, BLOCK_ROWS], [1, 2]);
    assert!(join([of(right, 0), of(right, 1), of(right, 2)], 2));
    assert!(!join([of(right, 0), of(right, 1), of(right, 2)], 3));
    assert!(!join([of(right, 0), of(wrong, 1), of(right, 2)], 2));
}

#[test]
fn memory_follows_a_nodes_own_blocks_and_not_how_many_rows_have_died() {
    const FILE_ROWS: u32 = 40 * BLOCK_ROWS;
    let (mut plain, mut trimmed) = (TombstonePrefix::none(), TombstonePrefix::none());
    for round in 0..15 {
        let dying = Vec::from_iter((round..FILE_ROWS).step_by(100));
        plain = plain.extended(&dying, FILE_ROWS).unwrap();
        trimmed = trimmed.extended(&dying, FILE_ROWS).unwrap();
        trimmed = trimmed.trimmed(trimmed.count, |block, _| block % 8 == 0).unwrap().unwrap();
        assert!(trimmed.size_bytes < 6 * BLOCK_ROWS as usize / 8, "{} bytes for five blocks", trimmed.size_bytes);
    }
    assert!(plain.size_bytes > 8 * plain.count as usize);
}

/// Three nodes follow one file while its rows die, its bitmaps are published and the rosters change. Whatever any of them answers,
/// for any snapshot, is compared with the plain list of the dead.
struct FileFollowers {
    random: Random,
    dead: Vec<u32>,
    published: Vec<u32>,
    nodes: [TombstonePrefix; 3],
    /// Prefixes that queries are still reading.
    in_use: Vec<TombstonePrefix>,
    masks_compared: usize,
}

impl FileFollowers {
    const BLOCKS: u32 = 5;
    const ROWS: u32 = Self::BLOCKS * BLOCK_ROWS - 7;

    fn below(&self, end: usize) -> usize {
        self.random.next_u64() as usize % end
    }

    fn step(&mut self) {
        let node = self.below(3);
        let (held, bitmap) = (self.nodes[node].clone(), self.published[self.below(self.published.len())]);
        let own = self.random.next_u64() | self.random.next_u64();
        match self.below(8) {
            0 => {
                let dying = (0..self.below(9)).map(|_| self.below(Self::ROWS as usize) as u32).collect_vec();
                self.dead = self.dead.iter().copied().chain(dying).unique().collect();
            }
            1 => self.published.push(self.dead.len() as u32),
            2 => {
                // A load may have begun from a prefix that has been trimmed since.
                let older = self.in_use.get(self.below(2 * self.in_use.len() + 1)).unwrap_or(&held);
                let more = self.dead[older.count as usize..].iter().copied().take(self.below(30)).collect_vec();
                self.nodes[node] = older.extended(&more, Self::ROWS).unwrap();
            }
            3 => {
                let keep = |block, idle: Option<u8>| own >> block & 1 == 1 || idle.is_some_and(|sweeps| sweeps < 2);
                let wanted = (0..Self::BLOCKS).filter(|&block| held.has([block]) && keep(block, None)).collect_vec();
                held.note_sweep();
                self.nodes[node] = held.trimmed(bitmap, keep).unwrap().unwrap_or(held.clone());
                assert!(self.nodes[node].has(wanted));
                let serves = |prefix: &TombstonePrefix, count| prefix.first(count).is_some();
                assert!((bitmap..=held.count).all(|count| serves(&self.nodes[node], count) == serves(&held, count)));
            }
            4 => self.nodes[node] = StoredTombstones::from(&held).try_into().unwrap(),
            5 => {
                let lent = (0..Self::BLOCKS).cartesian_product(&self.nodes).filter_map(|(block, lender)| {
                    let piece = lender.first(bitmap)?.without_order(|it| it == block).unwrap();
                    Some(StoredTombstones::from(&piece).try_into().unwrap()).filter(|_| own >> block & 1 == 1)
                });
                self.nodes[node] = TombstonePrefix::joined(&lent.collect_vec(), bitmap, Self::ROWS).unwrap();
            }
            6 => {
                let dead = self.dead[..bitmap as usize].iter().copied();
                self.nodes[node] = TombstonePrefix::from_bitmap(dead, Self::ROWS).unwrap();
            }
            _ => self.in_use.extend(held.first(held.count.saturating_sub(self.below(20) as u32))),
        }
        let old = self.in_use.get(self.below(self.in_use.len() + 1)).cloned();
        old.into_iter().chain([self.nodes[node].clone()]).for_each(|prefix| self.compare(&prefix));
    }

    fn compare(&mut self, prefix: &TombstonePrefix) {
        let block = self.below(Self::BLOCKS as usize) as u32;
        let Some(prefix) = prefix.first(prefix.count.saturating_sub(self.below(6) as u32)) else { return };
        let Ok(mask) = prefix.mask(block, BLOCK_ROWS) else { return assert!(!prefix.has([block])) };
        let plain = self.dead[..prefix.count as usize].iter().filter(|&row| row / BLOCK_ROWS == block);
        assert_eq!(dead_rows(&[mask]), plain.map(|row| row % BLOCK_ROWS).sorted().collect_vec());
        self.masks_compared += 1;
    }
}

#[test]
fn trimmed_lent_and_stored_tombstones_answer_as_the_plain_list_does() {
    let mut compared = 0;
    for seed in 0..100 {
        let (dead, in_use, masks_compared) = Default::default();
        let nodes = [(); 3].map(|()| TombstonePrefix::none());
        let mut fleet =
            FileFollowers { random: Random::seeded(seed), dead, published: vec![0], nodes, in_use, masks_compared };
        (0..400).for_each(|_| fleet.step());
        compared += fleet.masks_compared;
    }
    assert!(compared > 10_000, "only {compared} masks were compared");
}
