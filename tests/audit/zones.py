"""Takes zones from a cluster under load, and restarts the other log nodes on old and empty disks meanwhile. It needs root.

    SILT=target/release/silt python tests/audit/zones.py --seed 7 --seconds 180 [--kafka]

The cluster is that of `netfaults.py`, with enough delta nodes for the feed to be filtered. The clients are lighter, and cover what that
leaves out: writes that take no snapshot, ranges from rollups, backups, erasure and Kafka. `--sabotage` shows that they notice harm.
`--large` adds a table of three million rows, tables that share counters, moved columns and, with Kafka, held ones. It needs 12 GB.
`--tenants` adds orders with random keys, which roles read through policies, with and without shortcuts. `--appends` adds loads that append, and
`--mosaics` large batches of many types, and `--leases` rows that expire.
"""

import argparse
import contextlib
import http.client
import itertools
import os
import random
import re
import signal
import sys
import threading
import time
from collections import Counter
from time import monotonic as now

import cuts  # noqa: F401 (It puts tests/bugs on the path.)
import history
import network
from cuts import appends, clients, hasty, holds, leases, mosaics, ranges, shortcuts, successors, sweeps, tenants, trails
from cuts.absences import ZoneNemesis, metric
from cuts.nemesis import repeating
from cuts.recovery import eventually
from cuts.strata import Strata
from cuts.topics import Topic
from cuts.watched import Cluster
from netfaults import CHOICES, isolate
from network import ask

FAULTS = ["restarts_in_absence", "broken_pledge", "broken_pledge", "zones_in_turn", "crash_in_erasure"]
OTHERS = "isolate halves flap resets pause stutter kill kill wipe old_disk power_cut rescale_deltas rescale_deltas move twin store_trouble"
OF_QUERY_NODES = "rescale rescale rescale old_cache old_cache old_cache lose_query_nodes lose_query_nodes store_cut"
SETTINGS = ["log.pledge_after=0s", "history.retention=1h", "engine.auto_rollup_interval=1s"]
ASKED_FOR = successors.ASKED_FOR | holds.ASKED_FOR | appends.ASKED_FOR
# A run prints these, to show which shortcuts it reached.
PATHS = ["delta_index_merges", "delta_merged_index_lookups", "scan_followed_bytes", "scan_shared_tail_calls", "scan_tombstone_refills"]
PATHS += ["cache_copy_memory_bytes", "cache_copied_bytes", "cache_copy_written_bytes"]
PATHS += ["reuse_rows_reused", "reuse_rows_corrected", "reuse_summaries_given_up"]
PATHS += ["delta_peeked_keys", "scan_arranged_blocks", "rollup_divisions", "rollup_rounds", "expiry_rows"]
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

    def start_large_clients(self, topic):
        self.ips = ips = [node.ip for node in self.cluster.everyone if node.role == "query"]
        self.holds = topic and holds.Holds(topic)
        ask(ips[0], f"SET search_path = own; {successors.TABLES}; {self.holds.tables if topic else ''}")
        self.strata = Strata(ips[0])
        ask(ips[0], "CHECKPOINT")
        self.start((actor, some, "silt", pause_s) for actor, some, pause_s in self.strata.actors(ips) + [(successors.draw, ips, 0.05)] * 3)

    def start_newer_clients(self):
        """Those that need data version 18."""
        actors = [(successors.succeed, 0.7), (successors.move, 0.5)]
        actors += [(self.holds.widen, 2), (self.holds.read, 0.2)] if self.holds else []
        self.start((actor, self.ips, "silt", pause_s) for actor, pause_s in actors)

    def start_tenants(self):
        self.ips = [node.ip for node in self.cluster.everyone if node.role == "query"]
        self.tenants = tenants.Tenants(self.ips[0], self.seed)
        ask(self.ips[0], "CHECKPOINT")
        self.start(self.tenants.actors(self.ips))

    def start_bound_clients(self):
        self.start(self.tenants.bind(self.ips))
        self.start((shortcuts.compare, self.ips, role, 1) for role in ("silt", "viewer"))

    def start_clients_of(self, module):
        ips = [node.ip for node in self.cluster.of("query")]
        ask(ips[0], f"SET search_path = own; {module.TABLES}")
        self.start((actor, ips, "silt", pause_s) for actor, pause_s in module.ACTORS)

    def records_of_ddl(self, ip):
        """Waits for the records of the moves, for as long as is promised."""
        due, deadline = {sql for op in self.ops if op.kind == "move" for sql in op.done}, now() + 30
        while True:
            recorded = {sql for [sql] in ask(ip, "SELECT query FROM silt.query_history WHERE reason = 'ddl'")}
            if due <= recorded or now() > deadline:
                return recorded
            time.sleep(1)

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


def harm_large_table(ip, has_topic):
    ask(ip, "UPDATE own.strata SET n = n + 1 WHERE k BETWEEN 2900000 AND 2900001")  # P14 and P17
    ask(ip, "DROP TABLE IF EXISTS own.serial_next; TRUNCATE own.serial_live RESTART IDENTITY")  # P34
    ask(ip, "DELETE FROM silt.query_history WHERE query ~ 'ADD b BOOL'")  # P121
    if has_topic:
        with contextlib.suppress(network.Failed):
            ask(ip, "ALTER SOURCE widening FILL widening.c1 WITH 8")  # P157


def harm_tenants(ip):
    ask(ip, "UPDATE own.orders SET amount = amount + 4 WHERE amount = 4999 AND tenant = 4")  # P16
    ask(ip, "CREATE POLICY leak ON own.orders FOR SELECT TO viewer USING (amount = 5000)")  # R1


def paths_taken(cluster):
    """By process, since a restart begins at zero."""
    found = Counter()
    for node in cluster.nodes:
        with contextlib.suppress(OSError, http.client.HTTPException):
            for name, value in re.findall(r"^silt_(\w+?)(?:_total)?(?:{.*})? (\S+)", node.get("/metrics"), re.MULTILINE):
                found[name, node.process.pid] += float(value) if name in PATHS else 0
    return found


def run(options):
    rng = random.Random(options.seed)
    settings = SETTINGS + [setting for choice in [*CHOICES, SMALL_RING] if rng.random() < 0.5 for setting in choice]
    settings = (["history.retention=1d"] if options.defaults else settings) + leases.SETTINGS * options.leases + options.set
    network.SILT = options.upgrade_from or network.SILT
    print(f"seed {options.seed}:", *settings)
    cluster = Cluster(False, settings=settings, deltas=rng.choice([4, 5]), queries=5 if options.large else 3, calm_store=rng.random() < 0.7, has_zones=True)
    topic, ip, counts = options.kafka and Topic(), cluster.of("query")[0].ip, Counter()
    spares = [cluster.node("query", f"query-{i}") for i in (6, 7) if options.large]
    nemesis, workload, paths = ZoneNemesis(cluster, rng, spares), Workload(cluster, options.seed, topic, not options.automatic), Counter()
    if options.large:
        workload.start_large_clients(topic)
        if not options.upgrade_from:
            workload.start_newer_clients()
    if options.tenants:
        workload.start_tenants()
        if not options.upgrade_from:
            workload.start_bound_clients()
    if options.appends and not options.upgrade_from:
        workload.start_clients_of(appends)
    if options.mosaics:
        workload.start_clients_of(mosaics)
    if options.leases:
        workload.start_clients_of(leases)

    def nodes_that_are_not_up():
        return [node for node in cluster.nodes if not node.is_up()] or ask(ip, "INSERT INTO own.pings VALUES (1)")

    def rows_that_differ_from_the_topic():
        return topic.differences(ask(ip, "SELECT * FROM own.mirror"))

    def rows_that_differ_from_the_wider_topic():
        return workload.holds.differences(lambda sql: ask(ip, sql))

    def rows_that_should_have_expired():
        return ask(ip, leases.OVERDUE)

    def is_backed_up():
        return any(op.kind == "backup" and op.end and not op.failure for op in workload.ops)

    deadline = now() + options.seconds
    with repeating(lambda: remove_revocations(cluster) if options.sabotage == "revocations" else 60):
        while (is_well := eventually(cluster, "P58", nodes_that_are_not_up)) and now() < deadline:
            workload.over.wait(4)
            counts |= Counter({node: metric(node, "silt_txn_outdated_catalogs_total") for node in cluster.of("query")})
            paths |= paths_taken(cluster)
            for node in [node for node in nemesis.leaving if node.role == "query" and not node.is_running()]:
                nemesis.leaving.remove(node)
                spares.append(node)
            if network.SILT != network.LATEST and deadline - now() < 0.75 * options.seconds and is_backed_up():
                nemesis.round(["upgrade"], 1, 1)
                nemesis.round(["pause", "kill", "wipe", "isolate"], 2, 3)
                if options.large:
                    workload.start_newer_clients()
                eventually(cluster, "P10", nodes_that_are_not_up)
                if options.tenants:
                    workload.start_bound_clients()
                if options.appends:
                    workload.start_clients_of(appends)
            elif options.large and rng.random() < 0.8:
                nemesis.round(rng.choice([OF_QUERY_NODES, OTHERS, f"{OTHERS} {OF_QUERY_NODES}"]).split(), 3, rng.choice([1, 3, 8]))
            elif options.faults or rng.random() < 0.5:
                nemesis.round(options.faults or FAULTS, 1, 1)
            else:
                nemesis.round(OTHERS.split(), 3, rng.choice([1, 3, 8]))
    if not is_well:
        return True
    if options.sabotage == "rows":
        harm_rows(ip)
        if options.large:
            harm_large_table(ip, bool(topic))
        if options.tenants:
            harm_tenants(ip)
        if options.mosaics:
            ask(ip, "UPDATE own.mosaic SET big = 3 WHERE shelf < 20 AND name = 'a1'; DELETE FROM own.mosaic WHERE name = 'b1'")  # P21 and P1
        if options.leases:
            ask(ip, "DELETE FROM own.leases WHERE k = 399")  # P1
        workload.over.wait(30)
    if network.SILT != network.LATEST:
        cluster.violate("P110", "the older build made no backup, so nothing was upgraded")
    if not all(thread.is_alive() for thread in workload.threads):
        cluster.violate("P2", "a client has crashed, so its checks are incomplete")
    workload.stop()
    if topic:
        eventually(cluster, "P126", rows_that_differ_from_the_topic)
    if options.leases:
        eventually(cluster, "P58", rows_that_should_have_expired)
    if options.large:
        if topic:
            eventually(cluster, "P157", rows_that_differ_from_the_wider_topic)
        recorded = workload.records_of_ddl(ip)
        print("files:", ask(ip, "SELECT count(*) FROM silt.files WHERE table_name = 'strata'"))
        print("bytes of dead rows:", [metric(node, "silt_cache_tombstone_bytes") for node in cluster.of("query")])
    last_read = history.Op(start=now(), part=None, items=trails.items(ask(ip, trails.READ.format("true"))), end=now())
    if damage := trails.command(cluster, "check", "--url", f"postgresql://silt@{ip}:5432"):
        cluster.violate("P7", f"silt check says: {damage}")
    paths |= paths_taken(cluster)
    print("paths, at least:", {path: int(sum(count for (name, _), count in paths.items() if name == path)) for path in PATHS})
    if options.tenants:
        plan = ask(ip, f"SET search_path = own; SET silt.distribute = never; EXPLAIN ANALYZE SELECT max(long || twin) FROM {tenants.TWINS}")
        print("the large join:", re.findall(r"spilled_bytes=[^,\]]*", str(plan)))
    print("rollups:", ask(ip, "SELECT name, state, uses FROM silt.rollups"))
    print("blind writes that met newer DDL, at least:", counts.total())
    for node in cluster.everyone:
        node.kill()

    ops = history.group(workload.ops, lambda op: op.kind)
    checks = [trails.check(ops, last_read, rng), hasty.check(ops, clients.RETRYABLE), ranges.check(ops), sweeps.check(ops), appends.check(ops)]
    checks += [mosaics.check(ops), shortcuts.check(ops), leases.check(ops)]
    if options.large:
        checks += [workload.strata.check(ops), successors.check(ops, recorded), workload.holds.check(ops) if topic else []]
    if options.tenants:
        checks.append(tenants.check(workload.tenants.model, ops))
    for violation in itertools.chain(*checks, topic.check(ops) if topic else []):
        cluster.violate(*violation)
    for op in workload.ops:
        if op.code and op.code not in clients.RETRYABLE and op.kind != "desk write" and (op.code, op.kind) not in ASKED_FOR:
            cluster.violate("P47", f"{op.code} for a valid request: {op.message}: {op}")
    for log in cluster.dir.glob("*.log"):
        if panic := re.search(r".*panicked.*\n.*", log.read_text(errors="replace")):
            cluster.violate("P66", f"{log.stem} panicked: {panic[0]}")
    cluster.stop()
    if topic:
        topic.broker.__exit__()
    print("faults:", dict(nemesis.dealt))
    print("operations:", {kind: dict(Counter(op.outcome for op in some)) for kind, some in ops.items()})
    errors = Counter((op.kind, op.code, re.sub(r"\d+", "N", op.message)[:120]) for op in workload.ops if op.code not in (None, "broken"))
    print(*(f"{count:7} {' '.join(error)}" for error, count in errors.most_common(40)), sep="\n")
    print("in all:", len(workload.ops))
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
    parser.add_argument("--large", action="store_true", help="add the clients of a large table, and rescale the query nodes")
    parser.add_argument("--tenants", action="store_true", help="add orders with random keys, and roles that policies bind")
    parser.add_argument("--appends", action="store_true", help="add bulk loads that append to a table")
    parser.add_argument("--mosaics", action="store_true", help="add large batches of many types, with versions")
    parser.add_argument("--leases", action="store_true", help="add rows that expire, and change their sort key")
    parser.add_argument("--defaults", action="store_true", help="use the default settings")
    parser.add_argument("--upgrade-from", metavar="BINARY", help="an older build, which runs for a quarter of the time, and until a backup")
    parser.add_argument("--automatic", action="store_true", help="declare no views, so that Silt makes its own rollups")
    parser.add_argument("--sabotage", choices=["revocations", "rows"], help="delete or change these behind the clients' backs")
    arguments = parser.parse_args()
    isolate()
    signal.alarm(int(arguments.seconds) + 900)
    failed = run(arguments)
    sys.stdout.flush()
    os._exit(failed)
