"""Deals a fixed list of faults to a cluster of namespaces: timed cuts (P52, P54, P55), and starts in odd orders (P63). It needs root.

    SILT=target/release/silt python tests/audit/scripted.py cuts     # It measures time, so it needs idle cores.
    SILT=target/release/silt python tests/audit/scripted.py order
"""

import argparse
import contextlib
import itertools
import random
import shutil
import threading
import time
from time import monotonic as now

from netfaults import isolate  # It puts tests/bugs on the path.

from harness import until
from network import Cluster, Failed, ask, both_ways, one_way

ROWS, CUT_S = 100_000, 9
FILL = f"CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT) WITH (tablets = 4); INSERT INTO t SELECT k, 0 FROM generate_series(1, {ROWS}) k"
WORK = {
    "write": ("UPDATE t SET n = n + 1 WHERE k = 1", []),
    "read": ("SET silt.distribute = always; SET silt.reuse_aggregates = off; SELECT count(n) FROM t", [[str(ROWS)]]),
}


def settle(cluster):
    until(lambda: all(node.is_up() for node in cluster.nodes), 120, "the cluster")


def longest_gaps(node, seconds, fault):
    """For writes and for reads, the longest time in which one client of that node had no right answer."""
    over, moments = threading.Event(), {kind: [now()] for kind in WORK}

    def work(kind, sql, rows):
        while not over.wait(0.02):
            with contextlib.suppress(Failed):
                if ask(node.ip, sql) == rows:
                    moments[kind].append(now())
        moments[kind].append(now())

    threads = [threading.Thread(target=work, args=(kind, *it), daemon=True) for kind, it in WORK.items()]
    for thread in threads:
        thread.start()
    time.sleep(1)
    with fault:
        time.sleep(seconds)
    over.set()
    for thread in threads:
        thread.join()
    return {kind: round(max(b - a for a, b in itertools.pairwise(some)), 1) for kind, some in moments.items()}


def cuts(cluster, _):
    """Each cut takes one node away. The client's own node is never that one."""
    logs, deltas, (own, *queries) = map(cluster.of, ["log", "delta", "query"])
    ask(own.ip, FILL)
    victims = {
        "leader": cluster.leader,
        "follower": lambda: next(node for node in logs if not node.status()["leader"]),
        "delta node": lambda: deltas[0],
        "query node": lambda: queries[0],
    }
    directions = {"both ways": both_ways, "outward": one_way, "inward": lambda node, others: one_way(others, node)}
    plan = [(who, "everyone", cluster.nodes) for who in victims] + [("leader", "its peers", logs), ("leader", "its clients", [own, *queries, *deltas])]
    plan += [("delta node", "the log", logs), ("delta node", "the query nodes", [own, *queries])]
    for (who, whom, others), (how, rules) in itertools.product(plan, directions.items()):
        cluster.leader()  # Every cut begins with one.
        victim = victims[who]()
        gaps = longest_gaps(own, CUT_S, cluster.rules_in_force(rules([victim], [it for it in others if it is not victim])))
        yield max(gaps.values()) < 3, f"a {who} is cut from {whom}, {how}: {gaps}"
        settle(cluster)
        time.sleep(3)


def order(cluster, rng):
    """The first start is from nothing. In all but the last, the store comes last."""
    backward = [*reversed(cluster.nodes), cluster.store]
    for count, nodes in enumerate([backward, backward, rng.sample(cluster.nodes, len(cluster.nodes)) + [cluster.store], rng.sample(backward, len(backward))]):
        for node in nodes:
            node.kill()
        for node in nodes * (count == 0):
            shutil.rmtree(node.dir)
            node.dir.mkdir()
        for node in nodes:
            node.start()
            time.sleep(3)
        start = now()
        settle(cluster)
        waited_s, first = now() - start, cluster.of("query")[0]
        if count == 0:
            ask(first.ip, FILL)
        ask(first.ip, "CHECKPOINT")
        ask(first.ip, "UPDATE t SET n = n + 1")
        sums = [ask(node.ip, "SELECT sum(n) FROM t") for node in cluster.of("query")]
        yield all(it == [[str(ROWS * (count + 1))]] for it in sums), f"{nodes} were up {waited_s:.0f} s after the last start, with {sums}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("script", choices=["cuts", "order"])
    parser.add_argument("--seed", type=int, default=0)
    options, failed = parser.parse_args(), False
    isolate()
    with Cluster() as cluster:
        for has_held, what in {"cuts": cuts, "order": order}[options.script](cluster, random.Random(options.seed)):
            print("ok    " if has_held else "FAILED", what, flush=True)
            failed |= not has_held
    print(f"see {cluster.dir}")
    raise SystemExit(failed)


if __name__ == "__main__":
    main()
