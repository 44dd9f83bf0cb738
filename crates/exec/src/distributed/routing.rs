//! Which node reads which rows. This is a pure function, and no answer depends on it, since any node can read anything.
//!
//! A part is divided into *stripes* of consecutive blocks, and each stripe goes to the node for which it hashes highest
//! (rendezvous hashing). That node is its *owner*. So a stripe keeps going to the node that has it cached, and when a node
//! joins or leaves, only its own stripes move. Leaving a node out of one query works in the same way: the others keep
//! their stripes.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use silt_core::catalog::{Catalog, Member, Roster};
use silt_core::{NodeName, PartId};
use silt_part::BLOCK_ROWS;
use xxhash_rust::xxh3::xxh3_64;

use silt_scan::leaf::{PartSlice, SliceRows};
use silt_scan::reader::Part;

/// A query waits for its busiest node, which argues for short stripes. But every owner of a stripe follows all the
/// tombstones of that part, which argues for few. So a part has at most this many stripes, unless that would make them
/// longer than [`MAX_STRIPE_BLOCKS`].
const STRIPES_PER_PART: u32 = 16;
const MAX_STRIPE_BLOCKS: u32 = 8;

fn stripe_rows(part: &Part) -> u32 {
    part.rows.div_ceil(STRIPES_PER_PART * BLOCK_ROWS).min(MAX_STRIPE_BLOCKS) * BLOCK_ROWS
}

fn stripe_of(part: &Part, block: u32) -> u32 {
    block * BLOCK_ROWS / stripe_rows(part)
}

fn stripe_hash(part: PartId, stripe: u32) -> u64 {
    let name = match part {
        PartId::File(file) => [0, file.job.0, u64::from(file.serial) << 32 | u64::from(stripe)],
        PartId::Chunk(chunk) => [1, chunk.tablet.0.into(), chunk.serial],
    };
    xxh3_64(name.map(u64::to_le_bytes).as_flattened())
}

fn seed_of(node: &NodeName) -> u64 {
    xxh3_64(node.as_str().as_bytes())
}

/// How high a stripe hashes for a node. This is computed for each stripe and each node. Both inputs are hashes already,
/// so one multiplication mixes enough.
fn score(stripe_hash: u64, seed: u64) -> u64 {
    let product = u128::from(stripe_hash ^ seed) * u128::from(seed | 1);
    product as u64 ^ (product >> 64) as u64
}

/// How high something other than a stripe hashes for a node. The key must be a hash itself.
pub fn rank(key: u64, node: &NodeName) -> u64 {
    score(key, seed_of(node))
}

/// The index of the seed for which a stripe hashes highest.
fn highest(stripe_hash: u64, seeds: &[u64]) -> Option<usize> {
    seeds.iter().map(|&seed| score(stripe_hash, seed)).position_max()
}

/// The nodes of a roster, whether or not they can be reached.
#[derive(Clone, Debug)]
pub struct Owners {
    names: Vec<NodeName>,
    seeds: Vec<u64>,
    /// A number for each node's zone. It is empty unless the roster can put second holders in other zones.
    zones: Vec<usize>,
    /// Whether its second holders keep their stripes, in memory or on disk.
    has_second_copies: bool,
}

impl Owners {
    pub fn new(roster: &Roster, catalog: &Catalog) -> Self {
        let names = &roster.nodes;
        let named = names.iter().map(|name| catalog.zone_of(name)).collect_vec();
        let first_in_zone = |node: usize| named[node].and_then(|zone| named.iter().position(|it| *it == Some(zone)));
        let are_apart = !named.iter().all_equal();
        let zones = (0..names.len()).filter(|_| are_apart).map(|node| first_in_zone(node).unwrap_or(node));
        let (seeds, has_second_copies) = (names.iter().map(seed_of).collect(), roster.has_second_holders);
        Self { names: names.clone(), seeds, zones: zones.collect(), has_second_copies }
    }

    /// For the roster of a pool's only replica group, whose second copies are on disk if they are not in memory.
    #[must_use]
    pub fn of_lone_group(self) -> Self {
        Self { has_second_copies: true, ..self }
    }

    /// Whether each stripe has a second copy, in another zone than its owner.
    pub fn has_holders_apart(&self) -> bool {
        self.has_second_copies && !self.zones.is_empty()
    }

    /// Whether zones ensure that no stripe has both of its holders among these nodes.
    pub fn can_lose(&self, is_lost: impl Fn(&NodeName) -> bool) -> bool {
        let lost = self.names.iter().zip(&self.zones).filter(|(name, _)| is_lost(name));
        self.has_holders_apart() && lost.map(|(_, zone)| zone).all_equal()
    }

    pub fn len(&self) -> usize {
        self.names.len()
    }

    pub fn has(&self, node: &NodeName) -> bool {
        self.names.contains(node)
    }

    /// The owner of this block's stripe, and then its second holder.
    pub fn holders(&self, part: &Part, block: u32) -> impl Iterator<Item = &NodeName> {
        let hash = stripe_hash(part.id, stripe_of(part, block));
        let owner = highest(hash, &self.seeds);
        let second = owner.into_iter().filter_map(move |owner| self.second_holder(hash, owner));
        owner.into_iter().chain(second).map(|node| &self.names[node])
    }

    /// The node for which the stripe hashes highest outside its owner's zone.
    fn second_holder(&self, stripe_hash: u64, owner: usize) -> Option<usize> {
        let zone = |node: usize| self.zones.get(node).copied().unwrap_or(node);
        let others = (0..self.len()).filter(|&node| zone(node) != zone(owner));
        others.max_by_key(|&node| score(stripe_hash, self.seeds[node]))
    }
}

/// Routes stripes to a list of distinct query nodes. The order of the list does not affect who owns a stripe.
#[derive(Clone, Debug)]
pub struct Router {
    members: Vec<Arc<Member>>,
    /// The hash of each member's name.
    seeds: Vec<u64>,
    /// A stripe goes to its owner under the first of these rosters in which that owner is a member of this router. If
    /// there is no such roster, it goes to the member for which it hashes highest. That may not be a second holder in
    /// another zone, so such a one counts as an owner.
    preferred: Vec<Arc<Owners>>,
    /// Whether each stripe starts at a preferred roster of its own, so that all of them share the work.
    is_spread: bool,
}

impl Router {
    pub fn new(members: impl IntoIterator<Item = Arc<Member>>) -> Self {
        let members = members.into_iter().unique_by(|member| member.name.clone()).collect_vec();
        let seeds = members.iter().map(|member| seed_of(&member.name)).collect();
        Self { members, seeds, preferred: Vec::new(), is_spread: false }
    }

    /// Sends each stripe to its owner under the first of these rosters that can take it.
    pub fn preferring(self, rosters: Vec<Arc<Owners>>) -> Self {
        Self { preferred: rosters, is_spread: false, ..self }
    }

    /// Divides the stripes among these rosters in proportion to their sizes, and sends each to its owner there.
    pub fn spreading_over(self, rosters: Vec<Arc<Owners>>) -> Self {
        Self { is_spread: !rosters.is_empty(), preferred: rosters, ..self }
    }

    /// A router to other members. A stripe whose owner is among them keeps that owner, unless members were added.
    pub fn among(&self, members: impl IntoIterator<Item = Arc<Member>>) -> Self {
        Self { preferred: self.preferred.clone(), is_spread: self.is_spread, ..Self::new(members) }
    }

    pub fn members(&self) -> &[Arc<Member>] {
        &self.members
    }

    pub fn first(&self, count: usize) -> Self {
        self.among(self.members.iter().take(count).cloned())
    }

    /// Keeps only the owners of these slices, the busiest first. An owner of nothing but parts of one block, which are
    /// cheap to fetch again, is kept only if that leaves each node about `rows_each` rows.
    pub fn narrowed_to<'a>(&self, slices: impl Iterator<Item = &'a PartSlice>, rows_each: u64) -> Self {
        let mut rows = vec![0; self.members.len()];
        let mut is_needed = vec![false; self.members.len()];
        for slice in slices {
            for (owner, stripe) in self.stripes(slice) {
                rows[owner] += stripe.len() as u64;
                is_needed[owner] |= slice.part.rows > BLOCK_ROWS;
            }
        }
        let needed = is_needed.iter().filter(|is_needed| **is_needed).count();
        let wanted = needed.max(rows.iter().sum::<u64>().div_ceil(rows_each) as usize);
        let owners = (0..rows.len()).filter(|&index| rows[index] > 0);
        let owners = owners.sorted_by_key(|&index| Reverse((is_needed[index], rows[index])));
        self.among(owners.take(wanted).map(|index| self.members[index].clone()))
    }

    /// Returns each member's slices. Every row of the input is in exactly one of them.
    pub fn divide(&self, slices: &[PartSlice]) -> Vec<Vec<PartSlice>> {
        let mut assignments = vec![Vec::new(); self.members.len()];
        for slice in slices {
            if let SliceRows::At(_) = slice.rows {
                assignments[self.owner(slice.part.id, 0)].push(slice.clone());
                continue;
            }
            for (owner, stripes) in self.stripes(slice).into_group_map() {
                assignments[owner].push(PartSlice { part: slice.part.clone(), rows: SliceRows::LiveIn(stripes) });
            }
        }
        assignments
    }

    /// As [`Self::divide`], but every part is divided evenly among all the members, however small it is. Tests use
    /// this.
    pub fn scatter(&self, slices: &[PartSlice]) -> Vec<Vec<PartSlice>> {
        let count = self.members.len();
        let portion = |slice: &PartSlice, index: usize| {
            let fraction = |length: usize| length * index / count..length * (index + 1) / count;
            let fraction_of_range = |range: &Range<u32>| {
                let Range { start, end } = fraction(range.len());
                Some(range.start + start as u32..range.start + end as u32).filter(|portion| !portion.is_empty())
            };
            let rows = match &slice.rows {
                SliceRows::LiveIn(ranges) => SliceRows::LiveIn(ranges.iter().filter_map(fraction_of_range).collect()),
                SliceRows::At(positions) => SliceRows::At(positions[fraction(positions.len())].to_vec()),
            };
            Some(PartSlice { part: slice.part.clone(), rows }).filter(|portion| portion.rows_visited() > 0)
        };
        (0..count).map(|index| slices.iter().filter_map(|slice| portion(slice, index)).collect()).collect()
    }

    /// The member that reads this block, unless there are no members.
    pub fn owner_of(&self, part: &Part, block: u32) -> Option<&Arc<Member>> {
        (!self.members.is_empty()).then(|| &self.members[self.index_of_owner(part, block)])
    }

    /// The same as an index among the members, of which there must be one.
    pub fn index_of_owner(&self, part: &Part, block: u32) -> usize {
        self.owner(part.id, stripe_of(part, block))
    }

    /// The slice's rows in each stripe, with the index of the stripe's owner. A look-up by position has no stripes.
    fn stripes<'a>(&'a self, slice: &'a PartSlice) -> impl Iterator<Item = (usize, Range<u32>)> + 'a {
        let ranges = match &slice.rows {
            SliceRows::LiveIn(ranges) => &ranges[..],
            SliceRows::At(_) => &[],
        };
        let stripe_rows = stripe_rows(&slice.part);
        ranges.iter().flat_map(move |range| {
            (range.start / stripe_rows..range.end.div_ceil(stripe_rows)).map(move |stripe| {
                let rows =
                    range.start.max(stripe * stripe_rows)..range.end.min((stripe + 1).saturating_mul(stripe_rows));
                (self.owner(slice.part.id, stripe), rows)
            })
        })
    }

    fn owner(&self, part: PartId, stripe: u32) -> usize {
        let hash = stripe_hash(part, stripe);
        let (before, from) = self.preferred.split_at(self.first_preference(hash));
        let member_under = |roster: &Arc<Owners>| {
            let member = |node: usize| self.seeds.iter().position(|member| *member == roster.seeds[node]);
            let owner = highest(hash, &roster.seeds)?;
            match member(owner) {
                None if roster.has_holders_apart() => member(roster.second_holder(hash, owner)?),
                found => found,
            }
        };
        let preferred = from.iter().chain(before).find_map(member_under);
        preferred.or_else(|| highest(hash, &self.seeds)).expect("rows are divided among at least one node")
    }

    /// The index of the preferred roster that a stripe tries first.
    fn first_preference(&self, stripe_hash: u64) -> usize {
        if !self.is_spread {
            return 0;
        }
        let nodes: usize = self.preferred.iter().map(|roster| roster.len()).sum();
        let rosters = self.preferred.iter().enumerate();
        let mut roster_by_node = rosters.flat_map(|(index, roster)| std::iter::repeat_n(index, roster.len()));
        roster_by_node.nth(stripe_hash as usize % nodes.max(1)).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use silt_core::catalog::{MemberState, Role};

    use super::*;

    const STRIPE_ROWS: u32 = MAX_STRIPE_BLOCKS * BLOCK_ROWS;

    fn router(numbers: impl IntoIterator<Item = u32>) -> Router {
        Router::new(numbers.into_iter().map(|number| {
            let (name, rpc, http) = (format!("query-{number}").as_str().into(), String::new(), String::new());
            Arc::new(Member {
                name,
                role: Role::Query,
                state: MemberState::Up,
                rpc,
                http,
                sql: None,
                zone: None,
                pool: <_>::default(),
            })
        }))
    }

    fn files(rows: impl IntoIterator<Item = u32>) -> Vec<PartSlice> {
        (0..).zip(rows).map(|(job, rows)| PartSlice::whole(&Arc::new(Part::made_up(job, rows)))).collect()
    }

    /// Every range of rows, in order, with its node.
    fn portions(router: &Router, assignments: Vec<Vec<PartSlice>>) -> BTreeMap<(PartId, u32, u32), NodeName> {
        let mut portions = BTreeMap::new();
        for (member, slice) in router
            .members
            .iter()
            .zip(assignments)
            .flat_map(|(member, assignment)| std::iter::repeat(member).zip(assignment))
        {
            let SliceRows::LiveIn(ranges) = slice.rows else { panic!("these are whole files") };
            for range in ranges {
                assert!(portions.insert((slice.part.id, range.start, range.end), member.name.clone()).is_none());
            }
        }
        portions
    }

    proptest! {
        #[test]
        fn every_row_goes_to_exactly_one_node(
            rows in prop::collection::vec(prop_oneof![1..9_u32, 1..3 * STRIPE_ROWS, Just(STRIPE_ROWS)], 0..6),
            nodes in 1..7_u32,
        ) {
            let (router, slices) = (router(0..nodes), files(rows));
            for assignments in [router.divide(&slices), router.scatter(&slices)] {
                let joined = portions(&router, assignments).into_keys().coalesce(|a, b| {
                    if (a.0, a.2) == (b.0, b.1) { Ok((a.0, a.1, b.2)) } else { Err((a, b)) }
                });
                prop_assert_eq!(joined.collect_vec(), slices.iter().map(|slice| (slice.part.id, 0, slice.part.rows)).collect_vec());
            }
        }
    }

    #[test]
    fn a_new_node_takes_only_its_own_stripes() {
        let (slices, before, after) = (files([4 * STRIPE_ROWS; 500]), router(0..4), router([3, 4, 0, 2, 1]));
        let (old, new) = (portions(&before, before.divide(&slices)), portions(&after, after.divide(&slices)));
        let moved = new.iter().filter(|(stripe, node)| old[stripe] != **node).map(|(_, node)| node.as_str()).counts();
        assert_eq!(moved.keys().collect_vec(), [&"query-4"]);
        assert!(new.values().counts().values().all(|stripes| (1500..1700).contains(stripes)));
        let part = |id| &slices.iter().find(|slice| slice.part.id == id).unwrap().part;
        assert!(
            new.iter()
                .all(|(&(id, first, _), node)| after.owner_of(part(id), first / BLOCK_ROWS + 1).unwrap().name == *node)
        );
    }

    /// The busiest node's rows, in hundredths of the mean, over many windows of so many files.
    fn unevenness(nodes: u32, files_each: usize, file_rows: u32) -> u64 {
        let (router, slices) = (router(0..nodes), files(vec![file_rows; 100 * files_each]));
        let rows = |assignment: &Vec<PartSlice>| assignment.iter().map(PartSlice::rows_visited).sum::<u64>();
        let busiest = slices.chunks(files_each).map(|window| router.divide(window).iter().map(rows).max().unwrap());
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
        let workers =
            |slices: Vec<PartSlice>| router(0..200).narrowed_to(slices.iter(), STRIPE_ROWS.into()).members.len();
        assert_eq!(workers(files([1000; 100])), 1);
        assert_eq!(workers(files([BLOCK_ROWS; 40])), 5);
        assert_eq!(workers(files([2 * BLOCK_ROWS; 2])), 4, "the blocks of larger files stay with their owners");
        assert_eq!(workers(files([8 * STRIPE_ROWS; 500])), 200);
    }
}
