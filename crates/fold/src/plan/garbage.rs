//! Which objects nothing can need any more (I8).
//!
//! An object is either *retired*, when a catalog once referred to it, or an *orphan*, when none ever did.
//!
//! ```text
//!            retired at b          horizon         last checkpoint
//! ────────────────┬───────────────────┬───────────────────┬────────────▶ LSN
//!   readable here │   no snapshot reads it ▶   no replay opens it ▶ garbage
//! ```
//!
//! A pin keeps what was retired after it, as the horizon does. So does a delta node that has yet to apply the log past
//! some LSN.
//!
//! Both verdicts are final: once true of one catalog they are true of every later one. So a collector that is paused
//! between judging and deleting, for however long, does no harm. They hold for one log only, which is why the
//! collector first [covers](silt_fence::Fence::cover) their LSN.

use std::collections::BTreeSet;

use silt_core::catalog::Catalog;
use silt_core::object::Publisher;
use silt_core::{Lsn, ObjectName};

/// The retired objects to delete, and the LSN through which retirements can then be forgotten.
pub fn retired(catalog: &Catalog, needs_after: Option<Lsn>) -> Option<(Vec<ObjectName>, Lsn)> {
    let passed = catalog.horizon.min(catalog.checkpoint.as_ref()?.lsn);
    let passed = catalog.pins.values().map(|pin| pin.at).chain(needs_after).fold(passed, Lsn::min);
    let due = || catalog.retired.iter().take_while(|retired| retired.at <= passed);
    let through = due().last()?.at;
    // Bitmaps share objects. One that is skipped here comes up again when its last reference is retired.
    let needed = referred_to_after(catalog, through);
    let garbage: BTreeSet<_> = due().map(|retired| &retired.object).filter(|name| !needed.contains(name)).collect();
    Some((garbage.into_iter().cloned().collect(), through))
}

/// The orphans among `listed`, judged by the catalog at `lsn` and the objects that its checkpoints need.
pub fn orphans(
    listed: Vec<ObjectName>,
    catalog: &Catalog,
    lsn: Lsn,
    checkpoint: &BTreeSet<ObjectName>,
) -> Vec<ObjectName> {
    let mut needed = referred_to_after(catalog, Lsn::ZERO);
    needed.extend(checkpoint.iter().chain(catalog.checkpoints().map(|checkpoint| &checkpoint.manifest)));
    let is_inherited = |name: &ObjectName| name.epoch().is_some_and(|epoch| catalog.ancestors.contains(&epoch));
    let can_never_be_published = |name: &ObjectName| match name.publisher() {
        // An ancestor may have used ids and LSNs that this cluster has yet to reach.
        Some(_) if is_inherited(name) => true,
        Some(Publisher::Job(job)) => {
            job < catalog.next.job && !catalog.jobs.contains_key(&job) && !catalog.loads.contains_key(&job)
        }
        Some(Publisher::Checkpoint { lsn: checkpoint_lsn }) => {
            checkpoint_lsn <= lsn && catalog.open_checkpoint != Some(checkpoint_lsn)
        }
        // A saved rollup is of use only for as long as its checkpoint can be read.
        None => name.rollup_lsn().is_some_and(|saved| {
            let is_kept = catalog.open_checkpoint == Some(saved) || catalog.history.checkpoints.contains_key(&saved);
            is_inherited(name) || (saved <= lsn && !is_kept)
        }),
    };
    let is_needed = |name: &ObjectName| needed.contains(name.principal().as_ref().unwrap_or(name));
    listed.into_iter().filter(|name| can_never_be_published(name) && !is_needed(name)).collect()
}

/// What any catalog from `lsn` to the present refers to.
fn referred_to_after(catalog: &Catalog, lsn: Lsn) -> BTreeSet<&ObjectName> {
    catalog
        .file_objects()
        .chain(catalog.retired.iter().filter(|retired| retired.at > lsn).map(|retired| &retired.object))
        .collect()
}

#[cfg(test)]
mod tests {
    use silt_core::catalog::{Checkpoint, Retired};
    use silt_core::{Epoch, Extent, JobId};

    use super::*;

    fn object(publisher: Publisher) -> ObjectName {
        ObjectName::new(Epoch(1), publisher, 0, 0, "x")
    }

    fn catalog(horizon: u64, checkpoint_lsn: u64, retired: &[(u64, &str)]) -> Catalog {
        let checkpoint = Checkpoint {
            lsn: Lsn(checkpoint_lsn),
            manifest: object(Publisher::Checkpoint { lsn: Lsn(checkpoint_lsn) }),
        };
        let retired = retired.iter().map(|&(at, name)| Retired { at: Lsn(at), object: name.into() }).collect();
        Catalog { horizon: Lsn(horizon), checkpoint: Some(checkpoint), retired, ..Catalog::new(Epoch(1)) }
    }

    #[test]
    fn both_the_horizon_and_the_checkpoint_must_pass() {
        assert_eq!(retired(&catalog(9, 20, &[(10, "a")]), None), None);
        assert_eq!(retired(&catalog(20, 9, &[(10, "a")]), None), None);
        assert_eq!(retired(&catalog(10, 11, &[(10, "a"), (11, "b")]), None), Some((vec!["a".into()], Lsn(10))));
    }

    #[test]
    fn a_delta_node_that_is_behind_keeps_what_was_retired_since() {
        let catalog = catalog(20, 20, &[(10, "a"), (11, "b")]);
        assert_eq!(retired(&catalog, Some(Lsn(10))), Some((vec!["a".into()], Lsn(10))));
    }

    #[test]
    fn a_shared_object_waits_for_its_last_reference() {
        assert_eq!(retired(&catalog(15, 15, &[(10, "a"), (20, "a")]), None), Some((vec![], Lsn(10))));
    }

    #[test]
    fn a_repair_is_kept_for_as_long_as_what_it_repairs() {
        let damaged = object(Publisher::Job(JobId(4)));
        let repair = vec![Extent { object: damaged.clone(), bytes: 7..9 }.repair()];
        for (retired, garbage) in [(&[(15, damaged.as_str())][..], &[][..]), (&[], &repair)] {
            let mut catalog = catalog(20, 10, retired);
            catalog.next.job = JobId(5);
            assert_eq!(orphans(repair.clone(), &catalog, Lsn(25), &BTreeSet::new()), garbage);
        }
    }

    #[test]
    fn only_a_closed_publisher_leaves_orphans() {
        let mut catalog = catalog(0, 10, &[]);
        (catalog.next.job, catalog.open_checkpoint) = (JobId(5), Some(Lsn(20)));
        let [closed, future] = [4, 5].map(|job| object(Publisher::Job(JobId(job))));
        let checkpoint_lsns =
            [3, 5, 10, 15, 20, 30].map(|checkpoint_lsn| object(Publisher::Checkpoint { lsn: Lsn(checkpoint_lsn) }));
        let [surviving, superseded, _manifest, abandoned, _open, _future] = checkpoint_lsns.clone();
        let listed = [closed.clone(), future, ObjectName::cluster()].into_iter().chain(checkpoint_lsns).collect();
        assert_eq!(orphans(listed, &catalog, Lsn(25), &[surviving].into()), [closed, superseded, abandoned]);
    }
}
