use std::collections::BTreeMap;
use std::ops::Range;

use proptest::prelude::*;
use silt_core::catalog::{Catalog, NextRoster, ReplicaGroup, Role, Rosters};
use silt_core::{Epoch, PartId};
use silt_part::BLOCK_ROWS;
use silt_scan::leaf::{PartSlice, SliceRows};

use super::*;

fn name(number: u32) -> NodeName {
    format!("query-{number}").as_str().into()
}

fn roster(numbers: impl IntoIterator<Item = u32>, has_second_holders: bool) -> Roster {
    Roster { nodes: numbers.into_iter().map(name).collect(), has_second_holders }
}

/// A catalog in which node `n` has the `n`th state, and each group has a serving and perhaps a next roster.
fn catalog(states: impl IntoIterator<Item = MemberState>, groups: Vec<(Roster, Option<Roster>)>) -> Catalog {
    let member = |(number, state)| {
        let (rpc, http) = Default::default();
        (
            name(number),
            Arc::new(Member {
                name: name(number),
                role: Role::Query,
                state,
                rpc,
                http,
                sql: None,
                zone: None,
                pool: <_>::default(),
            }),
        )
    };
    let group = |(number, (serving, next)): (u32, (Roster, Option<Roster>))| ReplicaGroup {
        number,
        serving,
        next: next.map(|roster| NextRoster { roster, since: 1 }),
    };
    let rosters = Arc::new(Rosters { version: 1, groups: (1..).zip(groups).map(group).collect() });
    Catalog { members: (0..).zip(states).map(member).collect(), rosters, ..Catalog::new(Epoch(1)) }
}

/// A placement of groups with these nodes, which are all up.
pub fn of_groups(groups: &[Range<u32>]) -> Placement {
    let groups = groups.iter().map(|nodes| (roster(nodes.clone(), false), None)).collect();
    Placement::new(catalog([MemberState::Up; 200], groups).default_pool())
}

fn files() -> Vec<PartSlice> {
    (0..20).map(|job| PartSlice::whole(&Arc::new(Part::made_up(job, (1 + 3 * job as u32) * BLOCK_ROWS - 7)))).collect()
}

/// The node that reads each block. It checks that every block of the slices is read exactly once.
fn readers(router: &Router, slices: &[PartSlice]) -> BTreeMap<(PartId, u32), (Arc<Part>, NodeName)> {
    let blocks = |slice: &PartSlice| {
        let SliceRows::LiveIn(ranges) = &slice.rows else { panic!("these are ranges") };
        ranges.iter().flat_map(|rows| rows.start / BLOCK_ROWS..rows.end.div_ceil(BLOCK_ROWS)).collect_vec()
    };
    let rows = |slices: &[PartSlice]| slices.iter().map(PartSlice::rows_visited).sum::<u64>();
    let assignments = router.divide(slices);
    assert_eq!(rows(&assignments.concat()), rows(slices));
    let mut readers = BTreeMap::new();
    for (member, assignment) in router.members().iter().zip(assignments) {
        for slice in assignment {
            for block in blocks(&slice) {
                assert!(readers.insert((slice.part.id, block), (slice.part.clone(), member.name.clone())).is_none());
            }
        }
    }
    assert_eq!(readers.len(), slices.iter().flat_map(blocks).count());
    readers
}

fn routers(placement: &Placement) -> Vec<Router> {
    placement.groups().iter().map(|group| placement.router(group)).chain([placement.router_of_all()]).collect()
}

/// Whether each block goes to a node that holds it under the serving rosters alone.
fn is_warm(catalog: &Catalog, router: &Router, slices: &[PartSlice]) -> bool {
    let mut rosters = Rosters::clone(&catalog.rosters);
    rosters.groups.iter_mut().for_each(|group| group.next = None);
    let served = Catalog { rosters: Arc::new(rosters), ..catalog.clone() };
    readers(router, slices)
        .iter()
        .all(|(&(_, block), (part, node))| Share::of(node, served.default_pool()).holds(part, block))
}

fn any_state() -> impl Strategy<Value = MemberState> {
    use MemberState::*;
    prop::sample::select(vec![Starting, Up, Up, Up, Draining, Down])
}

/// It may be empty, and may name nodes that the catalog does not know, or that another group has too.
fn any_roster() -> impl Strategy<Value = Roster> {
    (prop::collection::btree_set(0..14_u32, 0..6), any::<bool>()).prop_map(|(nodes, twice)| roster(nodes, twice))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn under_any_rosters_every_row_goes_to_exactly_one_live_node(
        states in prop::collection::vec(any_state(), 12),
        groups in prop::collection::vec((any_roster(), prop::option::of(any_roster())), 0..4),
        late in (0..12_u32).prop_map(name),
    ) {
        let catalog = catalog(states.clone(), groups);
        let placement = Placement::new(catalog.default_pool());
        prop_assert!(!placement.groups().is_empty() || !states.contains(&MemberState::Up));
        let standby = placement.standby(&late).map(|standby| standby.router);
        prop_assert!(standby.iter().flat_map(Router::members).all(|member| member.name != late));
        for router in routers(&placement).into_iter().chain(standby).filter(|router| !router.members().is_empty()) {
            prop_assert!(router.members().iter().all(|member| member.state != MemberState::Down));
            readers(&router, &files());
            readers(&router.first(2), &files());
        }
    }

    #[test]
    fn with_a_second_copy_no_block_goes_to_a_cold_node_whatever_one_node_does(
        sizes in prop::collection::vec(2..5_u32, 1..4),
        next in prop::option::of(any_roster()),
        (odd_one, state) in (0..12_u32, any_state()),
    ) {
        let mut numbers = 0..;
        let serving = |&size: &u32| roster(numbers.by_ref().take(size as usize), sizes.len() == 1);
        let groups = sizes.iter().map(serving).zip([next, None, None]).collect();
        let catalog = catalog((0..14).map(|node| if node == odd_one { state } else { MemberState::Up }), groups);
        let placement = Placement::new(catalog.default_pool());
        for router in routers(&placement) {
            prop_assert!(is_warm(&catalog, &router, &files()));
            let is_cold = matches!(state, MemberState::Starting | MemberState::Down);
            prop_assert!(!is_cold || router.members().iter().all(|member| member.name != name(odd_one)));
        }
        let standby = placement.standby(&name(odd_one)).unwrap();
        prop_assert!(standby.is_warm && is_warm(&catalog, &standby.router, &files()));
    }

    /// Each node sees a catalog of its own, in which the others are in any state.
    #[test]
    fn joiners_agree_on_their_shares(
        next in any_roster(),
        views in prop::collection::vec(prop::collection::vec(any_state(), 14), 6),
    ) {
        let share = |(node, states): (&NodeName, Vec<MemberState>)| {
            Share::of(node, catalog(states, vec![(Roster::default(), Some(next.clone()))]).default_pool())
        };
        let shares = next.nodes.iter().zip(views).map(share).collect_vec();
        for PartSlice { part, .. } in files() {
            for block in 0..part.rows.div_ceil(BLOCK_ROWS) {
                let holders = shares.iter().filter(|share| share.holds(&part, block)).count();
                prop_assert_eq!(holders, copies(next.has_second_holders).min(shares.len()));
            }
        }
    }
}

#[test]
fn without_a_second_copy_the_standby_is_cold_and_a_restarted_node_keeps_its_work() {
    let states = [MemberState::Starting, MemberState::Up, MemberState::Up];
    let catalog = catalog(states, vec![(roster(0..3, false), None)]);
    let placement = Placement::new(catalog.default_pool());
    assert!(is_warm(&catalog, &placement.router_of_all(), &files()));
    assert!(!placement.standby(&name(1)).unwrap().is_warm);
}

#[test]
fn a_block_that_two_groups_lack_is_read_in_a_third() {
    let states = (0..9).map(|node| if node % 3 == 0 { MemberState::Down } else { MemberState::Up });
    let catalog = catalog(states, [0..3, 3..6, 6..9].map(|nodes| (roster(nodes, false), None)).into());
    let placement = Placement::new(catalog.default_pool());
    for (&(_, block), (part, node)) in &readers(&placement.router(&placement.groups()[0]), &files()) {
        let holds = |node: &NodeName| Share::of(node, catalog.default_pool()).holds(part, block);
        assert!(holds(node) || [0, 3, 6].map(name).iter().all(holds));
    }
}

#[test]
fn a_query_on_all_groups_gives_each_node_about_as_much() {
    let slices = (0..500).map(|job| PartSlice::whole(&Arc::new(Part::made_up(job, 16 * BLOCK_ROWS)))).collect_vec();
    let readers = readers(&of_groups(&[0..4, 4..20]).router_of_all(), &slices);
    let blocks = readers.values().map(|(_, node)| node).counts();
    assert!(blocks.len() == 20 && blocks.values().all(|blocks| (320..480).contains(blocks)), "{blocks:?}");
}

#[test]
fn a_block_is_borrowed_from_its_owner_in_the_own_group_and_then_in_the_oldest() {
    let placement = of_groups(&[0..4, 4..8, 8..12, 12..16]);
    let part = Part::made_up(1, BLOCK_ROWS);
    let owners = [0, 4, 8, 12].map(|first| placement.holder(&part, 0, &name(first)).unwrap().name.clone());
    let lenders = |asker: &NodeName| placement.lenders(&part, 0, asker).iter().map(|it| it.name.clone()).collect_vec();
    let other = (12..16).map(name).find(|node| *node != owners[3]).unwrap();
    assert_eq!(lenders(&other), [3, 0, 1].map(|group| owners[group].clone()));
    assert_eq!(lenders(&owners[3]), owners[..3]);
}

#[test]
fn with_any_one_zone_away_every_block_is_read_by_a_node_that_holds_it() {
    let with_away = |away: u32| {
        let states = (0..7).map(|node| if node % 3 == away { MemberState::Down } else { MemberState::Up });
        let mut catalog = catalog(states, vec![(roster(0..7, true), None)]);
        (0..7).for_each(|node| Arc::make_mut(&mut catalog.members[&name(node)]).zone = Some((node % 3).to_string()));
        catalog
    };
    let whole = with_away(3);
    for away in 0..4 {
        let unreachable = (0..7).filter(|node| node % 3 == away);
        let suspected =
            unreachable.fold(Placement::new(whole.default_pool()), |placement, node| placement.without(&name(node)));
        for placement in [Placement::new(with_away(away).default_pool()), suspected] {
            let [group] = placement.groups() else { panic!("there is one group") };
            assert!(group.has_every_block());
            for ((_, block), (part, reader)) in readers(&placement.router(group), &files()) {
                assert!(Share::of(&reader, whole.default_pool()).holds(&part, block));
                assert_eq!(placement.holder(&part, block, &name(0)).unwrap().name, reader);
            }
        }
    }
    assert!(!Placement::new(whole.default_pool()).without(&name(0)).without(&name(1)).groups()[0].has_every_block());
}

#[test]
fn a_zone_that_is_away_or_loading_has_its_blocks_read_where_their_copies_are_on_disk() {
    for state in [MemberState::Down, MemberState::Starting] {
        let states = (0..9).map(|node| if node % 3 == 0 { state } else { MemberState::Up });
        let mut catalog = catalog(states, vec![(roster(0..9, false), None)]);
        (0..9).for_each(|node| Arc::make_mut(&mut catalog.members[&name(node)]).zone = Some((node % 3).to_string()));
        let placement = Placement::with_disk_standby(catalog.default_pool());
        let [group] = placement.groups() else { panic!("there is one group") };
        assert!(group.size() == 6 && !group.has_every_block());
        let owners = Owners::new(&roster(0..9, false), &catalog);
        for ((_, block), (part, reader)) in readers(&placement.router(group), &files()) {
            assert!(owners.holders(&part, block).contains(&reader));
        }
    }
}
