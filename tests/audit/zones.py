"""Takes zones from a cluster under load, and restarts the other log nodes on old and empty disks meanwhile. It needs root.

    SILT=target/release/silt python tests/audit/zones.py --seed 7 --seconds 180 [--kafka]

The cluster is that of `netfaults.py`, with enough delta nodes for the feed to be filtered. The clients are lighter, and cover what that
leaves out: writes that take no snapshot, ranges from rollups, backups, erasure and Kafka. `--sabotage` shows that they notice harm.
"""

import argparse
import contextlib
import itertools
import os
import random
import re
import signal
import sys
import threading
from collections import Counter
from time import monotonic as now

import cuts  # noqa: F401 (It puts tests/bugs on the path.)
import history
from cuts import clients, hasty, ranges, sweeps, trails
from cuts.absences import ZoneNemesis, metric
from cuts.nemesis import repeating
from cuts.recovery import eventually
from cuts.topics import Topic
from cuts.watched import Cluster
from netfaults import CHOICES, isolate
from network import ask

FAULTS = ["restarts_in_absence", "broken_pledge", "broken_pledge", "zones_in_turn", "crash_in_erasure"]
OTHERS = "isolate halves flap resets pause stutter kill kill wipe old_disk power_cut rescale_deltas rescale_deltas move twin store_trouble"
SETTINGS = ["log.pledge_after=0s", "history.retention=1h", "engine.auto_rollup_interval=1s"]
SMALL_RING = ["log.bootstrap.recent_bytes=4KiB"]


class Workload(clients.Workload):
    def __init__(self, cluster, seed, topic, has_views):
        self.cluster, self.seed, self.ops, self.threads, self.over = cluster, seed, [], [], threading.Event()
        self.ids, self.trail_ids, self.latest = itertools.count(1), itertools.count(1), 0
        ips = [node.ip for node in cluster.of("query")]
        ask(ips[0], "CREATE SCHEMA own; GRANT USAGE ON SCHEMA own TO PUBLIC; CREATE TABLE own.pings (k INT PRIMARY KEY)")
        for sql in [trails.TABLES, sweeps.TABLES, *ranges.TABLES.split(";"), *ranges.VIEWS * has_views, topic.tables if topic else ""]:
            ask(ips[0], f"SET search_path = own; {sql}")
        ask(ips[0], "CHECKPOINT")
        actors = [(actor, [ip], pause_s) for ip in ips for actor, pause_s in [(trails.write, 0.004)] * 2 + [(trails.read, 0.4)]]
        actors += [(hasty.mind_desk, ips, 0)] * 2 + [(ranges.change, ips, 0.2)] + [(ranges.compare, ips, 0.02)] * 2
        actors += [(ranges.pester, ips, 0)] * 2 * (not has_views)
        actors += [(trails.back_up, ips, 4), (self.vacuum, ips, 4)]
        actors += [(sweeps.sweep, ips, 0.5), (sweeps.touch, ips, 0.3), (sweeps.read, ips, 0.2)]
        actors += [(topic.produce, ips, 0.03), (topic.read, ips, 0.1)] if topic else []
        self.start((actor, some, "silt", pause_s) for actor, some, pause_s in actors)

    def insist(self, client, kind, sql):
        """Returns its rows, or `None` if the run ends first."""
        while not self.over.is_set():
            if self.log_in(client):
                with client.operation(kind, sql=sql):
                    return client.session.run(sql)

    def vacuum(self, client):
        """Each makes the log nodes rewrite their files."""
        with client.operation("vacuum"):
            for sql in ["DELETE FROM pings", "VACUUM FULL pings", "CHECKPOINT"]:
                client.session.run(sql)


def remove_revocations(cluster):
    """What docs/deploy.md forbids. `broken_pledge` should then lose writes."""
    with contextlib.suppress(Exception):
        for name in cluster.objects():
            if "revoked/" in name:
                cluster.s3.delete_object(Bucket="silt", Key=name)
    return 0.3


def harm_rows(ip):
    ask(ip, "DELETE FROM own.trail WHERE id % 500 < 2; DELETE FROM own.stubs WHERE id % 500 = 0")  # P1 and P13
    ask(ip, "UPDATE own.swept SET v = 0, sweeps = 0 WHERE k = 1")  # P24
    for [role] in ask(ip, "SELECT rolname FROM pg_roles WHERE rolname ~ '^desk'"):
        ask(ip, f"GRANT pg_write_all_data TO {role}")  # P118


def run(options):
    rng = random.Random(options.seed)
    settings = SETTINGS + [setting for choice in [*CHOICES, SMALL_RING] if rng.random() < 0.5 for setting in choice] + options.set
    print(f"seed {options.seed}:", *settings)
    cluster = Cluster(False, settings=settings, deltas=rng.choice([4, 5]), queries=3, calm_store=rng.random() < 0.7, has_zones=True)
    topic, ip, counts = options.kafka and Topic(), cluster.of("query")[0].ip, Counter()
    nemesis, workload = ZoneNemesis(cluster, rng, []), Workload(cluster, options.seed, topic, not options.automatic)

    def nodes_that_are_not_up():
        return [node for node in cluster.nodes if not node.is_up()] or ask(ip, "INSERT INTO own.pings VALUES (1)")

    def rows_that_differ_from_the_topic():
        return topic.differences(ask(ip, "SELECT * FROM own.mirror"))

    deadline = now() + options.seconds
    with repeating(lambda: remove_revocations(cluster) if options.sabotage == "revocations" else 60):
        while (is_well := eventually(cluster, "P58", nodes_that_are_not_up)) and now() < deadline:
            workload.over.wait(4)
            counts |= Counter({node: metric(node, "silt_txn_outdated_catalogs_total") for node in cluster.of("query")})
            if options.faults or rng.random() < 0.5:
                nemesis.round(options.faults or FAULTS, 1, 1)
            else:
                nemesis.round(OTHERS.split(), 3, rng.choice([1, 3, 8]))
    if not is_well:
        return True
    if options.sabotage == "rows":
        harm_rows(ip)
        workload.over.wait(30)
    if options.sabotage == "topic":
        topic.repeat_old_changes()
    if not all(thread.is_alive() for thread in workload.threads):
        cluster.violate("P2", "a client has crashed, so its checks are incomplete")
    workload.stop()
    if topic:
        eventually(cluster, "P126", rows_that_differ_from_the_topic)
    last_read = history.Op(start=now(), part=None, items=trails.items(ask(ip, trails.READ.format("true"))), end=now())
    if damage := trails.command(cluster, "check", "--url", f"postgresql://silt@{ip}:5432"):
        cluster.violate("P7", f"silt check says: {damage}")
    print("rollups:", ask(ip, "SELECT name, state, uses FROM silt.rollups"))
    print("blind writes that met newer DDL, at least:", counts.total())
    for node in cluster.everyone:
        node.kill()

    ops = history.group(workload.ops, lambda op: op.kind)
    checks = [trails.check(ops, last_read, rng), hasty.check(ops, clients.RETRYABLE), ranges.check(ops), sweeps.check(ops)]
    for violation in itertools.chain(*checks, topic.check(ops) if topic else []):
        cluster.violate(*violation)
    for op in workload.ops:
        if op.code and op.code not in clients.RETRYABLE and op.kind != "desk write":
            cluster.violate("P47", f"{op.code} for a valid request: {op.message}: {op}")
    for log in cluster.dir.glob("*.log"):
        if panic := re.search(r".*panicked.*\n.*", log.read_text(errors="replace")):
            cluster.violate("P66", f"{log.stem} panicked: {panic[0]}")
    cluster.stop()
    if topic:
        topic.broker.__exit__()
    print("faults:", dict(nemesis.dealt))
    print("operations:", {kind: dict(Counter(op.outcome for op in some)) for kind, some in ops.items()})
    print("ranges from rollups:", sum(op.has_rollup for op in history.ok(ops["range"])))
    print("their plans:", Counter(re.sub(r"\d+", "N", line) for op in history.ok(ops["range"]) for line in op.plan).most_common(12))
    print("backups:", dict(Counter(re.sub(r"\d+", "N", op.failure or "made") for op in ops["backup"])))
    print(f"seed {options.seed}: {dict(Counter(promise for promise, _ in cluster.violations)) or 'passed'}; see {cluster.dir}")
    return bool(cluster.violations)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=180, help="how long faults are dealt")
    parser.add_argument("--faults", nargs="+", metavar="FAULT", help="only these, one at a time")
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="further settings for every node")
    parser.add_argument("--kafka", action="store_true", help="follow a topic too")
    parser.add_argument("--automatic", action="store_true", help="declare no views, so that Silt makes its own rollups")
    parser.add_argument("--sabotage", choices=["revocations", "rows", "topic"], help="delete or change these behind the clients' backs")
    arguments = parser.parse_args()
    isolate()
    signal.alarm(int(arguments.seconds) + 900)
    failed = run(arguments)
    sys.stdout.flush()
    os._exit(failed)
