//! Each test tries every combination of answers, in a cluster of three log nodes and two delta nodes, or every order of a few marks.
//! It checks what must follow, and does not repeat how the verdict is reached.

use itertools::{Itertools, iproduct};

use super::*;
use crate::FenceError;

const NODES: [(&str, Role); 5] = [
    ("log-1", Role::Log),
    ("log-2", Role::Log),
    ("log-3", Role::Log),
    ("delta-1", Role::Delta),
    ("delta-2", Role::Delta),
];
const BOTH: [bool; 2] = [false, true];

fn witness(node: usize, sighting: Option<Sighting>) -> Witness {
    Witness { name: NODES[node].0.into(), role: NODES[node].1, is_down: false, had_objected: false, sighting }
}

/// Every state of one witness: down, silent, or with any of eight sightings.
fn states(node: usize) -> Vec<Witness> {
    let seen = |(is_found, is_writer, has_had_a_leader)| {
        Some(Sighting { is_found, is_writer, has_had_a_leader, last_mark: 0 })
    };
    let answers = iproduct!(BOTH, BOTH, BOTH).map(seen).chain([None]).map(|sighting| witness(node, sighting));
    answers.chain([Witness { is_down: true, ..witness(node, None) }]).collect()
}

/// Every state of the witnesses of a log node, of a delta node and of a query node.
fn hearings() -> impl Iterator<Item = (Role, Vec<Witness>)> {
    [(Role::Log, 1..5), (Role::Delta, 0..4), (Role::Query, 0..5)]
        .into_iter()
        .flat_map(|(role, others)| others.map(states).multi_cartesian_product().map(move |states| (role, states)))
}

fn count(witnesses: &[Witness], holds: impl Fn(Sighting) -> bool) -> usize {
    witnesses.iter().filter_map(|witness| witness.sighting).filter(|&sighting| holds(sighting)).count()
}

fn stops(verdict: &FenceResult<Grounds>) -> bool {
    matches!(verdict, Err(FenceError::WrongStore(_)))
}

#[test]
fn a_probe_admits_and_stops_only_whom_it_should() {
    for ((role, witnesses), (has_had_a_leader, has_moved)) in hearings().cartesian_product(iproduct!(BOTH, BOTH)) {
        let verdict = judge(Sightings::Probe { role, witnesses: &witnesses, has_had_a_leader, has_moved });
        let check =
            |holds: bool, what: &str| assert!(holds, "{what}: {verdict:?} for a {role:?} node and {witnesses:?}");
        let (found, missed) = (count(&witnesses, |it| it.is_found), count(&witnesses, |it| !it.is_found));
        let half = witnesses.len().div_ceil(2);

        let is_found_by_a_writer = count(&witnesses, |it| it.is_found && it.is_writer) > 0;
        check((verdict == Ok(Grounds::Settled)) == is_found_by_a_writer, "only a writer settles it");
        if is_found_by_a_writer {
            continue;
        }
        check(verdict != Ok(Grounds::IfNotNew), "that is no answer to a probe");
        check(found > 0 || verdict.is_err(), "no node admits itself");
        check(stops(&verdict) == (missed > half && !has_had_a_leader), "only a majority stops a node");
        let is_missed_by_a_writer = count(&witnesses, |it| it.is_writer) > 0;
        if let Err(FenceError::Undecided(Doubt::ProbeMissed { is_clear, .. })) = verdict {
            check(is_clear == (is_missed_by_a_writer || missed > half), "the rest are awaited if they can turn it");
        }
        if is_missed_by_a_writer {
            check(verdict.is_err(), "no writer is outvoted");
            continue;
        }
        check(found == 0 || missed > 0 || verdict.is_ok(), "nodes that agree do not wait for absent ones");
        check(missed == 0 || verdict.is_ok() == (1 + found > half), "a disagreement takes a majority");
        let has_delta = role == Role::Delta || witnesses.iter().any(|it| it.role == Role::Delta && it.has_found());
        let may_be_damaged = missed == 0 && 1 + found > half && has_delta && !has_moved;
        check((verdict == Ok(Grounds::SoFar)) == may_be_damaged, "any other store must be whole");
    }
}

/// All have just started. They are divided between two stores in every way, and each hears any subset of the others.
#[test]
fn two_stores_never_both_win_a_vote_and_never_both_lose_it() {
    for has_copy in [BOTH; 5].into_iter().multi_cartesian_product() {
        let verdicts_of = |side: bool| {
            let hearings = iproduct!((0..5).filter(|&me| has_copy[me] == side), (0..5).powerset());
            Vec::from_iter(hearings.map(|(me, heard)| {
                let sighting = |node: usize| Sighting {
                    is_found: has_copy[node] == side,
                    is_writer: false,
                    has_had_a_leader: false,
                    last_mark: 0,
                };
                let others = (0..5).filter(|&node| node != me);
                let witnesses =
                    others.map(|node| witness(node, heard.contains(&node).then(|| sighting(node)))).collect_vec();
                let probe = Sightings::Probe {
                    role: NODES[me].1,
                    witnesses: &witnesses,
                    has_had_a_leader: false,
                    has_moved: false,
                };
                (judge(probe), count(&witnesses, |it| !it.is_found) > 0)
            }))
        };
        let sides = BOTH.map(verdicts_of);
        // A node that hears only of its own side cannot know, which is why its store must then be whole.
        let wins = |(verdict, knows): &(FenceResult<Grounds>, bool)| {
            *verdict == Ok(Grounds::SoFar) || (verdict.is_ok() && *knows)
        };
        assert_eq!(sides.iter().filter(|side| side.iter().any(wins)).count(), 1, "{has_copy:?}");
        assert!(!sides.iter().all(|side| side.iter().any(|(verdict, _)| stops(verdict))), "{has_copy:?}");
    }
}

/// Any one node may have objected, before the hearing or during it. So may one that is no longer a witness.
#[test]
fn one_objection_stops_new_objects() {
    let objections = iproduct!(["nobody", "log-2", "delta-1", "gone"], [(true, true), (true, false), (false, true)]);
    let hearings = hearings().filter(|(role, _)| *role != Role::Query);
    for ((_, mut witnesses), (objector, (stood, stands))) in hearings.cartesian_product(objections) {
        witnesses.iter_mut().for_each(|witness| witness.had_objected = stood && witness.name.as_str() == objector);
        let standing = BTreeSet::from_iter((stands && objector != "nobody").then(|| NodeName::from(objector)));
        let its_sighting =
            witnesses.iter().find(|witness| witness.name.as_str() == objector).and_then(|it| it.sighting);
        let is_opposed = count(&witnesses, |it| !it.is_found && (it.is_writer || it.has_had_a_leader)) > 0
            || its_sighting.map_or(!standing.is_empty(), |sighting| !sighting.is_found);
        for role in [Role::Log, Role::Delta] {
            let me = &"me".into();
            let verdict = judge(Sightings::NewObjects { me, role, witnesses: &witnesses, standing: &standing });
            let is_witnessed = witnesses.iter().any(|witness| witness.role == role && witness.has_found());
            let is_anyone_silent = witnesses.iter().any(|witness| !witness.is_down && witness.sighting.is_none());
            let is_right = match &verdict {
                Err(FenceError::Undecided(Doubt::Opposed { .. })) => is_opposed,
                Err(FenceError::Undecided(Doubt::Unwitnessed { .. })) => !is_opposed && !is_witnessed,
                Ok(Grounds::SoFar) => !is_opposed && is_witnessed && is_anyone_silent,
                Ok(Grounds::Settled) => !is_opposed && is_witnessed && !is_anyone_silent,
                _ => false,
            };
            assert!(is_right, "{verdict:?} for {role:?}, {standing:?} and {witnesses:?}");
        }
    }
}

#[test]
fn a_store_without_our_cluster_passes_only_with_our_line() {
    for records in 0..4 {
        let verdict = |founded| judge(Sightings::Identity { founded, ours: Epoch(1), records });
        assert_eq!(verdict(Some(Epoch(1))), Ok(Grounds::Settled));
        assert_eq!(verdict(Some(Epoch(2))), Err(Mismatch::OtherCluster.into()));
        assert_eq!(verdict(None), if records < 2 { Err(Mismatch::NoCluster.into()) } else { Ok(Grounds::IfNotNew) });
    }
}

#[test]
fn a_store_may_lack_only_the_last_mark_and_those_without_a_witness() {
    for (last_mark, unwitnessed_marks) in iproduct!(0..8, 0..8) {
        let is_old = |head| stops(&judge(Sightings::Age { head, last_mark, unwitnessed_marks }));
        let may_be_lacking = (1..=last_mark).rev().take(1 + unwitnessed_marks as usize).collect_vec();
        for head in 0..10 {
            assert_eq!(is_old(Some(head)), (head + 1..=last_mark).any(|mark| !may_be_lacking.contains(&mark)));
        }
        assert!(!is_old(None));
    }
}

/// Two logs share some marks, and then make their own. A log makes a mark only after it has seen its last at the head.
#[test]
fn of_two_logs_only_the_one_whose_mark_is_at_the_head_goes_on() {
    for (shared, put, has_made_its_own) in iproduct!(0..3, 0..4, BOTH) {
        let mark = |number, log| LineMark { number, lsn: Lsn(number), token: if number <= shared { 0 } else { log } };
        let head = mark(shared + put, 1);
        let passes = |mark, ours| judge(Sightings::Head { number: head.number, mark, ours }).is_ok();
        assert!(passes(Some(head), head) && passes(Some(head), mark(head.number + 1, 1)) && passes(None, head));
        let rivals = mark(shared + u64::from(has_made_its_own), 2);
        assert_eq!(passes(Some(head), rivals), put == 0);
        // A damaged head is judged by its number.
        assert_eq!(passes(None, rivals), head.number <= rivals.number);
    }
}

#[test]
fn an_unmarked_store_may_have_nothing_that_the_log_has_yet_to_reach() {
    for (job, checkpoint) in iproduct!(0..5, 0..5) {
        let publishers = [Publisher::Job(JobId(job)), Publisher::Checkpoint { lsn: Lsn(checkpoint) }];
        let listed = publishers.map(|publisher| ObjectName::new(Epoch(1), publisher, 0, 0, "x"));
        let verdict = judge(Sightings::Unmarked { listed: &listed, next_job: JobId(3), lsn: Lsn(2) });
        assert_eq!(stops(&verdict), job > 2 || checkpoint > 2);
    }
}

#[test]
fn three_renewals_of_one_mark_show_a_rival() {
    let places = iproduct!(0..3, 0..7).filter(|&latest| stops(&judge(Sightings::Renewals { first: (1, 2), latest })));
    assert_eq!(places.collect_vec(), [(1, 5), (1, 6)]);
}
