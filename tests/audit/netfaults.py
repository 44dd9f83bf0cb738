"""Breaks the network and the nodes of a real cluster under load, and checks what its clients saw. It needs root.

    SILT=target/release/silt python tests/audit/netfaults.py --seed 7 --seconds 180

Every node is a `silt node` in a network namespace of its own. They hang on one bridge inside an outer namespace, so a run
takes no ports and leaves no process. The seed chooses the settings, the size of the cluster and the faults, though not their timing.

Two sets of clients run. One is that of `record.py`, and `check.py` judges it at the end. The other is in `cuts/`, and covers what
that leaves out: writes that race cancels, timeouts and DDL, sessions that go on after an error, clients that stay on one side of a
cut, large results, idle cursors, loads of CSV and JSON, revocation, and whether everything resumes afterwards.
Violations are named by their numbers in `promises.md`. `--sabotage` does harm behind the clients' backs, to show that they notice.

It needs `nft`, `ip`, `tc`, `ss`, `nsenter` and libfaketime, about 8 cores and 12 GB, and takes some two minutes longer than
`--seconds`. The records and the nodes' logs stay in a folder under TMPDIR. The exit status is 1 if either checker found anything.
"""

import argparse
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from time import monotonic as now

import cuts  # noqa: F401 (It puts tests/bugs on the path.)
import network
from cuts import tills
from cuts.clients import Workload
from cuts.nemesis import Nemesis
from cuts.recovery import check_at_rest, eventually, recover, sabotage
from cuts.storage import ON_DEVICES
from cuts.watched import Cluster
from harness import happens, until
from network import MEMORY_MIB, PATIENCE_S, Failed, ask

HERE = Path(__file__).resolve().parent
HURRIED = """fold.fold_interval=1s fold.min_fold_bytes=20000 fold.small_tablet_bytes=20000 fold.min_dead_bytes=5000 fold.min_bitmap_tombstones=20
    fold.split_rows=20000 fold.split_changes_per_second=100 fold.max_tablets=8 fold.checkpoint_interval=2s fold.gc_interval=1s""".split()
CHOICES = [
    HURRIED,
    ["log.segment_bytes=100000", "log.retention_bytes=100000"],
    ["log.leader_feed_bytes_per_second=0"],
    ["rosters.group_nodes=2"],
    ["fold.lost_after=7s", "rosters.lost_after=4s"],
    ["log.bootstrap.rules.chunk_rows=2048", "log.bootstrap.rules.compact_dead_rows=16"],
    ["delta.chunk_memory_bytes=4MiB", "delta.staged_memory_bytes=1MiB", "delta.index_cache_bytes=1MiB", "delta.dead_set_bytes=64KiB"],
    ["cache.memory_bytes=24MiB", "cache.disk_bytes=64MiB"],
]
# Long enough for an UNDROP to outlast a round of faults, and short enough for the ending to see all of it expire.
HISTORY = "history.retention=100s"
ALWAYS = ["fold.sweep_interval=10s", "load.task_input_bytes=100kB"]


def isolate():
    """Starts this script again in namespaces of its own. The shell is process 1 there, and its end ends the rest."""
    if not os.environ.get("REPRO_ISOLATED"):
        inside = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh", sys.executable, "-u", *sys.argv]
        environment = {**os.environ, "REPRO_ISOLATED": "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
        os.execvpe("unshare", ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", *inside], environment)


def run(options):
    rng = random.Random(options.seed)
    settings = [setting for choice in CHOICES if rng.random() < 0.5 and not options.defaults for setting in choice]
    settings += [HISTORY] * options.history + ["history.retention=1d"] * options.default_history
    most_queries, shape = rng.choice([6, 8, 12]), {name: rng.random() < 0.5 for name in ["calm_store", "in_memory", "skewed"]}
    shape |= {"deltas": rng.choice([2, 3, 3, 4]), "queries": rng.randint(5, min(8, most_queries))}
    if options.faults:
        shape |= {"in_memory": any(name.startswith("full_") for name in options.faults), "skewed": "clock" in options.faults}
        shape |= {"on_devices": any(name in ON_DEVICES for name in options.faults)}
    print(f"seed {options.seed}: {shape}, up to {most_queries} query nodes; {' '.join(settings + options.set)}")
    network.SILT = options.upgrade_from or network.SILT
    cluster = Cluster(settings=ALWAYS + settings + options.set, **shape)
    spares = [cluster.node("query", f"query-{i + 1}") for i in range(shape["queries"], most_queries)]
    ips = [node.ip for node in cluster.of("query") + spares]
    nemesis, workload = Nemesis(cluster, rng, spares), Workload(cluster, ips, options.seed, options.floods, options.keepers, options.sorters, options.rewriters, options.hoarders)
    python, recorder = [sys.executable, "-B"], None
    if not options.no_recorder:
        # It cannot be told to stop, so the faults end early enough for its last reads to come after them.
        line = [*python, HERE / "record.py", cluster.dir / "record", *(f"{ip}:5432" for ip in ips), "--seed", options.seed]
        line += ["--seconds", options.seconds + 50 + 20 * bool(options.upgrade_from), "--pause", options.pause, "--snapshot-seconds", rng.choice([3, 3, 60])]
        recorder = subprocess.Popen(list(map(str, line)))
    threading.Thread(target=cluster.watch_names, args=(workload.over,), daemon=True).start()
    if not workload.began_before_16:
        workload.start_newer_clients(options.history or options.default_history)
    if options.upgrade_from:
        time.sleep(25)
        nemesis.round(["upgrade"], 1, 1)
        workload.upgraded = now()
        eventually(cluster, "P10", lambda: not ask(ips[0], "SELECT count(*) FROM own.wide"))
    if workload.began_before_16:
        workload.start_newer_clients(options.history or options.default_history)
    time.sleep(0 if options.upgrade_from else 8)
    if recorder:
        until(lambda: any(cluster.dir.glob("record/*.jsonl")), PATIENCE_S, "the recorder to make its tables")

    names = options.faults or [name for name in Nemesis.USUAL if {"clock": cluster.skewed, "full_disk": cluster.in_memory}.get(name, True)]
    deadline, is_well = now() + options.seconds, True
    while is_well and now() < deadline:
        start = now()
        if stalls := workload.stalls(start, nemesis.round(names, options.at_once, options.hold)):
            cluster.say("seconds without service:", stalls)
        if options.at_once == 1 or rng.random() < 0.35 or now() > deadline:
            is_well = recover(cluster, nemesis, workload)
    if options.sabotage:
        sabotage(cluster, workload)
    verdict = "not run"
    if recorder:
        recorder.wait()
    workload.stop()
    happens(lambda: all(op.end for op in nemesis.bursts), PATIENCE_S)
    workload.ops += nemesis.bursts
    if recorder:
        (cluster.dir / "record/faults.jsonl").write_text("".join(json.dumps(vars(op)) + "\n" for op in nemesis.troubles))
        checker = subprocess.Popen([*python, HERE / "check.py", cluster.dir / "record"], stdout=open(cluster.dir / "check.txt", "w"))
    try:
        for violation in itertools.islice(workload.check(cluster.of("query")[0].ip, nemesis.troubles), 1000):
            cluster.violate(*violation)
        if is_well:
            check_at_rest(cluster, nemesis, options.history, options.default_history)
    except Failed as failure:
        cluster.violate("P58", f"the last reads failed with {failure}")
    cluster.watch()
    for node in cluster.everyone:
        if node.role != "store" and node.peak_mib > MEMORY_MIB:
            cluster.violate("P67", f"{node} had {node.peak_mib} MiB resident")
    for log in cluster.dir.glob("*.log"):
        if panic := re.search(r".*panicked.*\n.*", log.read_text(errors="replace")):
            cluster.violate("P66", f"{log.stem} panicked: {panic[0]}")
    cluster.stop()

    for op in workload.ops:
        op.start, op.end = op.start - cluster.zero, op.end - cluster.zero
    (cluster.dir / "own.jsonl").write_text("".join(json.dumps(vars(op)) + "\n" for op in workload.ops))
    errors = Counter((op.code, re.sub(r"\d+", "N", op.message)[:150]) for op in workload.ops if op.code)
    for (code, text), count in errors.most_common(25):
        print(f"{count:7} {code} {text}")
    if recorder:
        verdict = "FAILED" if checker.wait() or recorder.returncode else "passed"
        print(*re.findall(r"^in all.*|^BROKEN.*\n.*\n.*", (cluster.dir / "check.txt").read_text(), re.M), sep="\n")
    writes = Counter(op.code if op.outcome == "refused" else op.outcome for op in workload.writes)
    print(f"faults: {sum(nemesis.dealt.values())} {dict(nemesis.dealt)}")
    print(f"names seen in the store: {len(cluster.versions)}; the most memory: {max((node.peak_mib, node.name) for node in cluster.nodes)}")
    print("acknowledged:", dict(Counter(op.kind for op in workload.ops if op.outcome == "ok")))
    print("of the tills:", tills.describe(workload.ops))
    print(f"own operations: {len(workload.ops)}, the slowest {max(op.end - op.start for op in workload.ops):.0f} s; writes: {dict(writes)}")
    print(f"seed {options.seed}: tests/audit {verdict}; own checks {dict(Counter(promise for promise, _ in cluster.violations)) or 'passed'}; see {cluster.dir}")
    return verdict == "FAILED" or bool(cluster.violations)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=180, help="how long faults are dealt")
    parser.add_argument("--faults", nargs="+", choices=sorted({*Nemesis.USUAL, *Nemesis.UNUSUAL}), metavar="FAULT", help="only these: %(choices)s")
    parser.add_argument("--at-once", type=int, default=3, help="the most faults in one round")
    parser.add_argument("--hold", type=float, help="how long each round lasts [default: 1 to 23 s]")
    parser.add_argument("--pause", type=float, default=0.1, help="seconds that the recorder's clients add between operations")
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="further settings for every node")
    parser.add_argument("--defaults", action="store_true", help="the seed chooses no settings")
    parser.add_argument("--history", action="store_true", help="keep history, so that rollups are saved, and drops and truncations are undone")
    parser.add_argument("--default-history", action="store_true", help="the same, with the default retention of a day until the faults are over")
    parser.add_argument("--no-recorder", action="store_true", help="run only the clients of this file")
    parser.add_argument("--floods", type=int, default=0, help="how many clients write as much as they can")
    parser.add_argument("--keepers", type=int, default=0, help="how many clients keep snapshots open, which holds back garbage collection")
    parser.add_argument("--sorters", type=int, default=0, help="how many clients sort more than a query's memory holds")
    parser.add_argument("--rewriters", type=int, default=0, help="how many clients have a table rewritten under its writers, and how many read it in snapshots")
    parser.add_argument("--hoarders", type=int, default=0, help="how many clients of an ordinary role fill one node with suspended portals")
    parser.add_argument("--upgrade-from", metavar="BINARY", help="an older build, which runs for the first 25 s")
    parser.add_argument("--sabotage", action="store_true")
    options = parser.parse_args()
    isolate()
    signal.alarm(int(options.seconds) + 900)
    failed = run(options)
    sys.stdout.flush()
    os._exit(failed)


if __name__ == "__main__":
    main()
