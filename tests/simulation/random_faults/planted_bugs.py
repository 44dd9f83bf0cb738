#!/usr/bin/env python3
"""Shows that the simulation can fail: plants each bug in turn, expects some seed to catch it, and takes it out again.

    planted_bugs.py [NAME...]   all of them, or these. It edits the working tree, and each takes a minute or so.
    planted_bugs.py --check     only that each can still be planted
"""

import os
import re
import subprocess
import sys
from pathlib import Path

CRATES = Path(__file__).resolve().parents[3] / "crates"

# Each is a file, some text that it has exactly once, and what to put there instead. More such pairs may follow.
BUGS = {
    # A swap forgets the rows that died while its job ran.
    "dropped-carry-over": (
        "delta/src/tablet/rewrite.rs",
        "self.files.extend(copies.into_files(lsn)",
        "self.files.extend(Copies::new(&output.files, &indexes).into_files(lsn)",
    ),
    # The same, but only for deaths from before the checkpoint that a replica was rebuilt from.
    "carry-over-not-checkpointed": (
        "delta/src/tablet/image.rs",
        "0..job.died.len() as u64",
        "0..0 * job.died.len() as u64",
    ),
    # An entry counts as stored once it is queued.
    "early-acknowledgment": (
        "log/src/node/wal/mod.rs",
        "state.awaiting_sync.push(callback);",
        "callback.io_completed(Ok(())); self.0.synced.send_replace(state.last());",
    ),
    # An entry counts as stored once it is written.
    "no-sync": (
        "log/src/node/wal/segments.rs",
        "\n        file.sync()?;",
        "",
    ),
    # A leader takes its own word for it that it still leads.
    "stale-snapshot": (
        "log/src/node/leader/reads.rs",
        "if !last.confirmed {",
        "if false && !last.confirmed {",
    ),
    # Retired files are deleted without waiting for the horizon.
    "early-collection": (
        "fold/src/plan/garbage.rs",
        "catalog.horizon.min(catalog.checkpoint.as_ref()?.lsn)",
        "catalog.checkpoint.as_ref()?.lsn",
    ),
    # A file that is uploaded, but not yet published, is taken for an orphan.
    "collected-before-published": (
        "fold/src/plan/garbage.rs",
        " && !catalog.jobs.contains_key(&job)",
        "",
    ),
    # A node with an empty or old disk votes as if it had lost nothing.
    "wiped-voter-votes": (
        "log/src/node/recovery.rs",
        "self.0.lock().values().map(|it| it.last).max().unwrap_or_else(genesis)",
        "genesis()",
    ),
    # A proposal that is sent again, after a lost reply, is carried out again.
    "resend-applied-twice": (
        "log/src/state_machine/replies.rs",
        "self.by_id.insert(id, reply.into());",
        "",
    ),
    # Validating a read set does not see what a staged transaction wrote.
    "read-set-misses-stagings": (
        "log/src/state_machine/commit.rs",
        "hashes.extend(piece.batches.into_iter().map(|batch| batch.hashes));",
        "let _ = hashes;",
    ),
    # A partial update is filled in from a hint that a fold has overtaken.
    "stale-hint": (
        "log/src/state_machine/commit.rs",
        "or_insert_with(last_fold) > Some(read_set.since)",
        "or_insert_with(last_fold) > Some(read_set.since.max(self.lsn))",
    ),
    # A compaction drops the markers of deleted keys, so a late change revives the row.
    "markers-dropped": (
        "fold/src/runner/input.rs",
        "if file.index.markers == 0 {",
        "if true {",
    ),
    # A chunk's rows are counted at the snapshot, but its tombstones at the present.
    "tombstones-from-the-future": (
        "delta/src/tablet/read.rs",
        "chunk.tombstones.count_at(at), bounded",
        "chunk.tombstones.count(), bounded",
    ),
}

# These are in code that only the SQL clients reach.
SQL_BUGS = {
    # A query takes more tombstones from the cache than its snapshot has, if a newer query has fetched them.
    "cached-tombstones-too-new": (
        "scan/src/reader/tombstones.rs",
        "is_in_reach.then(|| Self { count, ..self.clone() })",
        "is_in_reach.then(|| self.clone())",
    ),
    # The waiters of a shared load that fails are never told, so they hang.
    "failed-load-wakes-nobody": (
        "scan/src/reader/prefixes.rs",
        "Ok(load.wait().await?[index].clone())",
        """{
                let outcome = load.wait().await;
                if outcome.is_err() { std::future::pending::<()>().await }
                Ok(outcome?[index].clone())
            }""",
    ),
    # A statement that has ended keeps its snapshot pinned in the log.
    "pin-leaked": (
        "scan/src/reader/pins.rs",
        "pinned.logged.get_or_init(|| (pin, log));",
        "pinned.logged.get_or_init(|| (pin, log)); std::mem::forget(pinned.clone());",
    ),
    # A transaction commits although another has changed a row that it read.
    "conflict-not-verified": (
        "txn/src/commit/repair.rs",
        "if conflicting.overtakes(workspace, step, &picked).await? {",
        "if conflicting.overtakes(workspace, step, &picked).await? && false {",
    ),
}

# These are in code that only bulk loads reach.
LOAD_BUGS = {
    # A load commits although its table has been written since it began.
    "load-overlooks-a-write": (
        "log/src/state_machine/load.rs",
        "if last_write > bulk.empty_at {",
        "if false && last_write > bulk.empty_at {",
    ),
    # The objects of an open load are taken for orphans.
    "load-collected-while-open": (
        "fold/src/plan/garbage.rs",
        " && !catalog.loads.contains_key(&job)",
        "",
    ),
    # A partial update that found no row before a load is not checked again after it.
    "load-leaves-hints-fresh": (
        "core/src/catalog/edit.rs",
        "tablet.folded_through = lsn;",
        "",
    ),
    # A table that has only markers is taken for empty, so the load revives deleted keys.
    "load-overlooks-markers": (
        "fold/src/load/bulk.rs",
        " || stats.markers > 0",
        "",
    ),
    # Of a key's rows in two stretches, the earlier wins.
    "load-keeps-the-first": (
        "fold/src/load/duplicates.rs",
        "files.into_iter().sorted_by_key(|&(stretch, _)| stretch)",
        "files.into_iter().sorted_by_key(|&(stretch, _)| Reverse(stretch))",
    ),
}

# These are in code that only rollups reach.
ROLLUP_BUGS = {
    # A row that died while a job ran is taken back again, when the swap carries its tombstone over.
    "carried-tombstone-retracted-twice": (
        "delta/src/tablet/changes.rs",
        "base.tombstones.between(after.max(base.life.born), until)",
        "base.tombstones.between(after, until)",
    ),
    # The rows that a chunk's compaction moves are born again, and never die.
    "moved-rows-born-twice": (
        "delta/src/tablet/write.rs",
        "is_compacted = true;",
        "is_compacted = false;",
    ),
    # A run that starts inside a step repeats the changes of the LSN before it.
    "interval-off-by-one": (
        "rollup/src/feed/step.rs",
        "after < stamp.lsn()",
        "after <= stamp.lsn()",
    ),
    # The merger overlooks a run, when two have come since its last step.
    "lost-run": (
        "rollup/src/versions.rs",
        "state.unmerged.drain(..).for_each",
        "state.unmerged.drain(..).take(1).for_each",
    ),
    # The rollup that counts each value never takes one back.
    "dead-maximum": (
        "rollup/src/summing.rs",
        "if batch.num_rows() == 0 {",
        "if batch.num_rows() == 0 || (change == RowChange::Died && self.recipe.definition.sum_places().is_empty()) {",
    ),
    # A cell stays when its last row has died, and the check of its count lets that pass.
    "emptied-group-stays": (
        "cells/src/sums.rs",
        "vec![false; self.slots]",
        "vec![true; self.slots]",
        "min: min @ 1..",
        "min: min @ 0..",
    ),
    # A loaded rollup is taken to be at the present, and not at its checkpoint.
    "saved-rollup-is-current": (
        "rollup/src/upkeep/saving.rs",
        "snapshot: then,",
        "snapshot: self.snapshot().await?.0,",
    ),
    # A round of a build corrects nothing of what the earlier ones counted.
    "round-is-not-corrected": (
        "rollup/src/upkeep/building.rs",
        "while correction.parts() > 0 {",
        "while correction.parts() > 0 && !self.may_divide {",
    ),
    # A shard's rows depend on their place in the batch.
    "shard-by-position": (
        "rollup/src/shard.rs",
        "let mut hashes = vec![0; rows];",
        "let mut hashes = Vec::from_iter(0..rows as u64);",
    ),
    # A rollup skips an update that leaves only some of its columns alone.
    "update-skipped": (
        "rollup/src/feed/pairing.rs",
        "self.0 & other.0 == other.0",
        "self.0 & other.0 != 0",
    ),
    # A gap is read as no change.
    "gap-is-no-change": (
        "rollup/src/feed/gathering.rs",
        "FeedStep::new(after, until, None)",
        "FeedStep::new(after, until, Some(GroupedRows::default()))",
    ),
}

# These are in code that only snapshots and their copies reach.
HISTORY_BUGS = {
    # The collector deletes objects that only a snapshot needs.
    "kept-object-collected": (
        "fold/src/scheduler/collector.rs",
        "&judged_at.catalog, &mut garbage)",
        "&judged_at.catalog, &mut garbage.clone())",
    ),
    # A clone's shared files have their deleted rows back.
    "clone-forgets-tombstones": (
        "history/src/table_copy.rs",
        "if !dead.is_empty() {",
        "if false && !dead.is_empty() {",
    ),
}
SUMMARY_BUGS = {
    # The first tombstone after a summary's is overlooked.
    "summary-misses-a-death": (
        "scan/src/reader/tombstones.rs",
        "number >= earlier.count",
        "number > earlier.count",
    ),
    # A query keeps the rows of a file that a compaction has retired.
    "summary-keeps-retired-rows": (
        "scan/src/fused/reuse/summary.rs",
        "(!surplus.is_empty())",
        "(false && !surplus.is_empty())",
    ),
}
VERSION_BUGS = {
    # A tablet that splits or moves forgets which keys were deleted (CO-1).
    "ended-tablet-forgets-markers": (
        "delta/src/tablet/read.rs",
        "snapshot.marker_version(key.bytes).or(probe.version)",
        "snapshot.marker_version(key.bytes).or(probe.version).filter(|_| self.life.is_alive())",
    ),
}
TESTS = {
    "every_promise_is_kept": BUGS,
    "sql_clients": SQL_BUGS,
    "bulk_loads": LOAD_BUGS,
    "rollups_equal": ROLLUP_BUGS,
    "snapshots_and_their": HISTORY_BUGS,
    "summaries_equal": SUMMARY_BUGS,
    "open_writes_know": VERSION_BUGS,
}
ALL_BUGS = BUGS | SQL_BUGS | LOAD_BUGS | ROLLUP_BUGS | HISTORY_BUGS | SUMMARY_BUGS | VERSION_BUGS


def verdict(test):
    """What caught the bug that is planted now, if anything did."""
    cargo = [os.environ.get("CARGO", "cargo"), "test", "--workspace", "--test", "simulation", test]
    env = {"SILT_SEEDS": "0..2000", **os.environ, "RUST_BACKTRACE": "0"}
    run = subprocess.run(cargo, cwd=CRATES, env=env, text=True, capture_output=True)
    if "test result:" not in run.stdout:
        sys.exit(run.stderr)
    failures = re.findall(r"SILT_SEED=(\d+) failed: .*\n(.*)", run.stdout)
    if failures:
        (first, why), (last, _) = failures[0], failures[-1]
        return f"{len(failures)} of seeds 0 to {last}; first {first}: {why[:160]}"


def main(arguments):
    missed = []
    for name in ALL_BUGS if arguments in ([], ["--check"]) else arguments:
        path, *edits = ALL_BUGS[name]
        source = (CRATES / path).read_text()
        planted = source
        for right, wrong in zip(edits[::2], edits[1::2], strict=True):
            if source.count(right) != 1:
                sys.exit(f"{name} can no longer be planted: {path} must have {right!r} exactly once. Update {__file__}")
            planted = planted.replace(right, wrong)
        if arguments == ["--check"]:
            continue
        try:
            (CRATES / path).write_text(planted)
            caught = verdict(next(test for test, bugs in TESTS.items() if name in bugs))
        finally:
            (CRATES / path).write_text(source)
        print(f"{name}: {caught or 'NOT CAUGHT'}", flush=True)
        missed += [] if caught else [name]
    sys.exit(f"not caught: {missed}" if missed else 0)


if __name__ == "__main__":
    main(sys.argv[1:])
