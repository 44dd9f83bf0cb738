//! Which node reads which rows. It is pure, and no answer depends on it: any node can read anything.
//!
//! A part is cut into *runs*, and each run goes to the node for which it hashes highest (rendezvous hashing). So a run
//! keeps going to the node that has it cached, and a node that comes or goes moves only its own share. Leaving nodes
//! out of a query is the same thing: those that stay keep their runs.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{NodeName, PartId};
use silt_part::BLOCK_ROWS;
use xxhash_rust::xxh3::xxh3_64;

use silt_scan::leaf::{PartSlice, SliceRows};
use silt_scan::reader::Part;

/// A query waits for its busiest node, so runs are short, down to a block. But every node that has a run of a part
/// follows all of that part's tombstones, so a part is cut into no more runs than this unless they are the longest.
const RUNS_PER_PART: u32 = 16;
const LONGEST_RUN_BLOCKS: u32 = 8;

fn run_rows(part: &Part) -> u32 {
    part.rows.div_ceil(RUNS_PER_PART * BLOCK_ROWS).min(LONGEST_RUN_BLOCKS) * BLOCK_ROWS
}

/// Some query nodes, in an order of their own.
#[derive(Clone, Debug)]
pub struct Fleet {
    members: Vec<Arc<Member>>,
    seeds: Vec<u64>,
}

impl Fleet {
    pub fn new(members: impl IntoIterator<Item = Arc<Member>>) -> Self {
        let members = members.into_iter().unique_by(|member| member.name.clone()).collect_vec();
        Self { seeds: members.iter().map(|member| xxh3_64(member.name.as_str().as_bytes())).collect(), members }
    }

    /// Those that take work.
    pub fn up_in(catalog: &Catalog) -> impl Iterator<Item = Arc<Member>> {
        catalog.members_with(Role::Query).filter(|member| member.state == MemberState::Up).cloned()
    }

    pub fn members(&self) -> &[Arc<Member>] {
        &self.members
    }

    pub fn first(&self, count: usize) -> Self {
        Self::new(self.members.iter().take(count).cloned())
    }

    /// The owners of these slices, the busiest first. Those who own only parts of a block or less, which are cheap to
    /// fetch again, are kept only while that leaves each about `rows_each`.
    pub fn narrowed_to<'a>(&self, slices: impl Iterator<Item = &'a PartSlice>, rows_each: u64) -> Self {
        let (mut rows, mut is_needed) = (vec![0; self.members.len()], vec![false; self.members.len()]);
        for slice in slices {
            for (owner, run) in self.runs(slice) {
                rows[owner] += run.len() as u64;
                is_needed[owner] |= slice.part.rows > BLOCK_ROWS;
            }
        }
        let needed = is_needed.iter().filter(|is_needed| **is_needed).count();
        let wanted = needed.max(rows.iter().sum::<u64>().div_ceil(rows_each) as usize);
        let owners = (0..rows.len()).filter(|&index| rows[index] > 0);
        let owners = owners.sorted_by_key(|&index| Reverse((is_needed[index], rows[index])));
        Self::new(owners.take(wanted).map(|index| self.members[index].clone()))
    }

    /// Each member's share. Every row of every slice is in exactly one.
    pub fn divide(&self, slices: &[PartSlice]) -> Vec<Vec<PartSlice>> {
        let mut shares = vec![Vec::new(); self.members.len()];
        for slice in slices {
            if let SliceRows::At(_) = slice.rows {
                shares[self.owner(slice.part.id, 0)].push(slice.clone());
                continue;
            }
            for (owner, runs) in self.runs(slice).into_group_map() {
                shares[owner].push(PartSlice { part: slice.part.clone(), rows: SliceRows::LiveIn(runs) });
            }
        }
        shares
    }

    /// As [`Self::divide`], but every part is cut among all the members, however small it is.
    pub fn scatter(&self, slices: &[PartSlice]) -> Vec<Vec<PartSlice>> {
        let count = self.members.len();
        let piece = |slice: &PartSlice, index: usize| {
            let cut = |length: usize| length * index / count..length * (index + 1) / count;
            let cut_range = |range: &Range<u32>| {
                let Range { start, end } = cut(range.len());
                Some(range.start + start as u32..range.start + end as u32).filter(|piece| !piece.is_empty())
            };
            let rows = match &slice.rows {
                SliceRows::LiveIn(ranges) => SliceRows::LiveIn(ranges.iter().filter_map(cut_range).collect()),
                SliceRows::At(positions) => SliceRows::At(positions[cut(positions.len())].to_vec()),
            };
            Some(PartSlice { part: slice.part.clone(), rows }).filter(|piece| piece.rows_visited() > 0)
        };
        (0..count).map(|index| slices.iter().filter_map(|slice| piece(slice, index)).collect()).collect()
    }

    /// Whether the run that holds this block goes to `node`.
    pub fn routes_to(&self, part: &Part, block: u32, node: &NodeName) -> bool {
        !self.members.is_empty() && self.members[self.owner(part.id, block * BLOCK_ROWS / run_rows(part))].name == *node
    }

    fn runs<'a>(&'a self, slice: &'a PartSlice) -> impl Iterator<Item = (usize, Range<u32>)> + 'a {
        let ranges = match &slice.rows {
            SliceRows::LiveIn(ranges) => &ranges[..],
            SliceRows::At(_) => &[],
        };
        let run_rows = run_rows(&slice.part);
        ranges.iter().flat_map(move |range| {
            (range.start / run_rows..range.end.div_ceil(run_rows)).map(move |run| {
                let rows = range.start.max(run * run_rows)..range.end.min((run + 1).saturating_mul(run_rows));
                (self.owner(slice.part.id, run), rows)
            })
        })
    }

    fn owner(&self, part: PartId, run: u32) -> usize {
        let name = match part {
            PartId::File(file) => [0, file.job.0, u64::from(file.serial) << 32 | u64::from(run)],
            PartId::Chunk(chunk) => [1, chunk.tablet.0.into(), chunk.serial],
        };
        let hash = xxh3_64(name.map(u64::to_le_bytes).as_flattened());
        // This runs for each run and each node. Both sides are hashes already, so one multiplication mixes enough.
        let score = |seed: &u64| {
            let product = u128::from(hash ^ seed) * u128::from(*seed | 1);
            product as u64 ^ (product >> 64) as u64
        };
        self.seeds.iter().map(score).position_max().expect("rows are divided among at least one node")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const RUN_ROWS: u32 = LONGEST_RUN_BLOCKS * BLOCK_ROWS;

    fn fleet(numbers: impl IntoIterator<Item = u32>) -> Fleet {
        Fleet::new(numbers.into_iter().map(|number| {
            let (name, rpc, http) = (format!("query-{number}").as_str().into(), String::new(), String::new());
            Arc::new(Member { name, role: Role::Query, state: MemberState::Up, rpc, http, sql: None })
        }))
    }

    fn files(rows: impl IntoIterator<Item = u32>) -> Vec<PartSlice> {
        (0..).zip(rows).map(|(job, rows)| PartSlice::whole(&Arc::new(Part::made_up(job, rows)))).collect()
    }

    /// Every piece, in order, with its node.
    fn pieces(fleet: &Fleet, shares: Vec<Vec<PartSlice>>) -> BTreeMap<(PartId, u32, u32), NodeName> {
        let mut pieces = BTreeMap::new();
        for (member, slice) in
            fleet.members.iter().zip(shares).flat_map(|(member, share)| std::iter::repeat(member).zip(share))
        {
            let SliceRows::LiveIn(ranges) = slice.rows else { panic!("these are whole files") };
            for range in ranges {
                assert!(pieces.insert((slice.part.id, range.start, range.end), member.name.clone()).is_none());
            }
        }
        pieces
    }

    proptest! {
        #[test]
        fn every_row_goes_to_exactly_one_node(
            rows in prop::collection::vec(prop_oneof![1..9_u32, 1..3 * RUN_ROWS, Just(RUN_ROWS)], 0..6),
            nodes in 1..7_u32,
        ) {
            let (fleet, slices) = (fleet(0..nodes), files(rows));
            for shares in [fleet.divide(&slices), fleet.scatter(&slices)] {
                let joined = pieces(&fleet, shares).into_keys().coalesce(|a, b| {
                    if (a.0, a.2) == (b.0, b.1) { Ok((a.0, a.1, b.2)) } else { Err((a, b)) }
                });
                prop_assert_eq!(joined.collect_vec(), slices.iter().map(|slice| (slice.part.id, 0, slice.part.rows)).collect_vec());
            }
        }
    }

    #[test]
    fn a_new_node_takes_only_its_share() {
        let (slices, before, after) = (files([4 * RUN_ROWS; 500]), fleet(0..4), fleet([3, 4, 0, 2, 1]));
        let (old, new) = (pieces(&before, before.divide(&slices)), pieces(&after, after.divide(&slices)));
        let moved = new.iter().filter(|(run, node)| old[run] != **node).map(|(_, node)| node.as_str()).counts();
        assert_eq!(moved.keys().collect_vec(), [&"query-4"]);
        assert!(new.values().counts().values().all(|runs| (1500..1700).contains(runs)));
        let part = |id| &slices.iter().find(|slice| slice.part.id == id).unwrap().part;
        assert!(new.iter().all(|(&(id, first, _), node)| after.routes_to(part(id), first / BLOCK_ROWS + 1, node)));
    }

    /// The busiest node's rows, in hundredths of the mean, over many windows of so many files.
    fn unevenness(nodes: u32, files_each: usize, file_rows: u32) -> u64 {
        let (fleet, slices) = (fleet(0..nodes), files(vec![file_rows; 100 * files_each]));
        let rows = |share: &Vec<PartSlice>| share.iter().map(PartSlice::rows_visited).sum::<u64>();
        let busiest = slices.chunks(files_each).map(|window| fleet.divide(window).iter().map(rows).max().unwrap());
        busiest.sum::<u64>() * u64::from(nodes) / (files_each as u64 * u64::from(file_rows))
    }

    #[test]
    fn a_window_of_a_few_files_spreads_evenly() {
        let (day, week) = ((20, 6 * BLOCK_ROWS), (50, 14 * BLOCK_ROWS));
        for (nodes, (files, rows), most) in [(4, day, 125), (4, week, 110), (16, day, 175), (16, week, 132)] {
            let found = unevenness(nodes, files, rows);
            assert!(found <= most, "{nodes} nodes, {files} files: {found}");
        }
    }

    #[test]
    fn the_number_of_workers_follows_the_rows() {
        let workers = |slices: Vec<PartSlice>| fleet(0..200).narrowed_to(slices.iter(), RUN_ROWS.into()).members.len();
        assert_eq!(workers(files([1000; 100])), 1);
        assert_eq!(workers(files([BLOCK_ROWS; 40])), 5);
        assert_eq!(workers(files([2 * BLOCK_ROWS; 2])), 4, "the blocks of larger files stay with their owners");
        assert_eq!(workers(files([8 * RUN_ROWS; 500])), 200);
    }
}
