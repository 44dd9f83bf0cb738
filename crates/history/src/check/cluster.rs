//! Checks a running cluster, by a checkpoint and the history that its catalog lists.
//!
//! Nothing holds that history meanwhile, so some may expire and be deleted. What a manifest lacks counts only if the cluster
//! [still spares](spared_now) it afterwards.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use silt_core::catalog::{Catalog, Checkpoint, Departure};
use silt_core::object::Publisher;
use silt_core::{Error, ErrorKind, Lsn, ObjectName, Result, TableId};
use silt_delta::checkpoint::Manifest;
use silt_fence::spared_now;
use silt_fold::soundness::{Expected, expected_by};
use silt_log::{epoch_of, read_origin};
use silt_store::Store;

use super::{Findings, ObjectCheck};
use crate::restore_point::{find_departed, is_manifest};
use crate::{ObjectTransfer, snapshots};

/// A kept manifest, and what users know it as.
struct PastManifest {
    checkpoint: Checkpoint,
    described: String,
    /// One of departed tables may also have tables that nothing can bring back any more.
    stand_ins: Option<BTreeSet<TableId>>,
}

/// Reads every row of the checkpoint, and verifies all that its snapshots and its dropped and truncated tables need.
pub async fn check_cluster(store: &Store, checkpoint: &Checkpoint, transfer: &ObjectTransfer) -> Result<Findings> {
    let (check, manifest) =
        (ObjectCheck::new(store, transfer), Manifest::read_as_history(store, &transfer.cores, checkpoint).await?);
    let mut catalog = Catalog::clone(&manifest.state.catalog);
    let beside = names_from(store, checkpoint, checkpoint.lsn).await?;
    find_departed(store, &mut catalog.history, checkpoint, beside.iter()).await?;

    let mut findings = check.rows(&manifest).await?;
    if findings.problems.is_empty() {
        // The checkpoint has just found these damaged.
        findings.problems = std::mem::take(&mut findings.undecoded);
    }
    check_identity(store, &catalog, &mut findings).await?;
    let mut damaged_past = Vec::new();
    for past in past_manifests(&catalog) {
        let mut found = Findings::default();
        if let Some(mut manifest) =
            found.note(Manifest::read_as_history(store, &transfer.cores, &past.checkpoint).await)?
        {
            manifest.retain_tables(|id| past.stand_ins.as_ref().is_none_or(|wanted| wanted.contains(&id)));
            found.problems = check.damage_among(expected_by(&manifest)).await?;
        }
        found.problems.retain(|problem| !findings.problems.contains(problem));
        damaged_past.extend((!found.problems.is_empty()).then_some((past, found.problems)));
    }
    if findings.problems.is_empty() && damaged_past.is_empty() {
        return Ok(findings);
    }

    let spared = spared_now(store, &catalog).await?;
    let is_later = spared.checkpoint.as_ref().is_some_and(|last| last.lsn > checkpoint.lsn);
    let has_ended = |kept: &Checkpoint| spared.includes(&kept.manifest) == Some(false);
    if is_later && has_ended(checkpoint) {
        return Err(Error::retry("the snapshot that it was reading has expired or been dropped; run it again"));
    }
    let mut needers = BTreeMap::<_, Vec<_>>::new();
    for (past, problems) in damaged_past.iter().filter(|(past, _)| !has_ended(&past.checkpoint)) {
        problems.iter().for_each(|problem| needers.entry(problem).or_default().push(&past.described));
    }
    findings.problems.extend(needers.into_iter().map(|(problem, needers)| {
        let others = if needers.len() > 1 { format!(", and {} more", needers.len() - 1) } else { String::new() };
        format!("{problem} (only the past needs it: {}{others})", needers[needers.len() - 1])
    }));
    Ok(findings)
}

/// What is wrong with the files of the latest attempt at a checkpoint, while none finishes after the `last`. They may be the reason.
pub async fn check_unfinished(store: &Store, last: &Checkpoint, transfer: &ObjectTransfer) -> Result<BTreeSet<String>> {
    let check = ObjectCheck::new(store, transfer);
    let attempts = names_from(store, last, last.lsn.next()).await?.into_iter().filter(is_manifest);
    let attempts = attempts.filter_map(|manifest| match manifest.publisher()? {
        Publisher::Checkpoint { lsn } => Some(Checkpoint { lsn, manifest }),
        Publisher::Job(_) => None,
    });
    for attempt in attempts.sorted_by_key(|attempt| attempt.lsn).rev() {
        let manifest = match Manifest::read_as_history(store, &transfer.cores, &attempt).await {
            // An attempt is collected once it has been given up. A pin's manifest has another LSN.
            Err(error) if error.kind == ErrorKind::Corrupt => continue,
            read => read?,
        };
        // A manifest of departed tables has no catalog of the cluster.
        if manifest.state.catalog.members.is_empty() {
            continue;
        }
        // The attempt's packs are collected with it. No file is, until a checkpoint finishes.
        let mut files = expected_by(&manifest);
        files.retain(|_, expected| !matches!(**expected, Expected::Pack(_)));
        for name in Manifest::read(store, last).await?.objects() {
            files.remove(&name);
        }
        let damage = check.damage_among(files).await?;
        let has_gone_on =
            spared_now(store, &manifest.state.catalog).await?.checkpoint.is_some_and(|it| it.lsn > last.lsn);
        return Ok(if has_gone_on { BTreeSet::new() } else { damage });
    }
    Ok(BTreeSet::new())
}

/// The running cluster does without these objects, but a restore in place cannot.
async fn check_identity(store: &Store, catalog: &Catalog, findings: &mut Findings) -> Result<()> {
    let restores = catalog.restores();
    if restores > 0 {
        findings.note(read_origin(store, restores).await)?;
    } else if epoch_of(store, restores).await?.is_none() {
        findings.problems.insert(format!(
            "{} is absent or damaged, so the cluster could not be restored in place",
            ObjectName::cluster()
        ));
    }
    Ok(())
}

/// The objects of that cluster's checkpoints, from the one at `first` on.
async fn names_from(store: &Store, checkpoint: &Checkpoint, first: Lsn) -> Result<Vec<ObjectName>> {
    let Some(epoch) = checkpoint.manifest.epoch() else { return Ok(Vec::new()) };
    let start = ObjectName::checkpoint_prefix(epoch, first);
    let listed = store.list_after(&ObjectName::checkpoints_prefix(epoch), Some(&start)).await?;
    Ok(listed.into_iter().map(|listed| listed.name).collect())
}

/// Oldest first, since the first manifest to have a pack needs all of it.
fn past_manifests(catalog: &Catalog) -> Vec<PastManifest> {
    let history = &catalog.history;
    let mut all = BTreeMap::new();
    for kept in history.checkpoints.values() {
        let (checkpoint, described) = (kept.checkpoint.clone(), snapshots::describe(history, kept));
        all.insert(&kept.checkpoint.manifest, PastManifest { checkpoint, described, stand_ins: None });
    }
    for (departure, departed) in &history.departed {
        let Some(saved) = departed.saved() else { continue };
        let described = match (departure, catalog.name_of_departed(departure)) {
            (Departure::Dropped(name), _) => format!("the dropped table {name}"),
            (Departure::Truncated(_), Some(name)) => format!("{name} before its truncation"),
            (Departure::Truncated(_), None) => "a truncated table".to_owned(),
        };
        let past = all
            .entry(&saved.manifest)
            .and_modify(|past| past.described = "one of several dropped or truncated tables".to_owned())
            .or_insert_with(|| PastManifest { checkpoint: saved.clone(), described, stand_ins: None });
        past.stand_ins.get_or_insert_default().insert(departed.stand_in);
    }
    all.into_values().sorted_by_key(|past| past.checkpoint.lsn).collect()
}
