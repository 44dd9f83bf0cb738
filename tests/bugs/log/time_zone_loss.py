"""Times how long writes and queries stop when a leader or a zone is lost, under the benchmark's stream. It needs idle cores.

    SILT=target/release/silt tests/bugs/python tests/bugs/log/time_zone_loss.py --orders 100000000 --rate 400000 --memory 16GiB

The victim is always in the third zone, and the clients use the other two.
"""

import argparse
import itertools
import signal
import subprocess
import threading
import time
from time import monotonic as now

from harness import SILT, Cluster, outcome, until

ZONE = ["log-3", "delta-3", "query-3"]
# Its name, its nodes, and whether the leader is among them.
VICTIMS = [("the leader", ZONE[:1], True), ("the leader's zone", ZONE, True), ("another zone", ZONE, False)]
FAULT_S = 4


class Probes:
    """Three clients, which note when they are answered, and check that each read has every earlier write."""

    def __init__(self, cluster):
        cluster.connect().execute("CREATE TABLE probe (k BIGINT PRIMARY KEY) WITH (tablets = 6)")
        self.over, self.written, self.errors, self.answered = threading.Event(), 0, [], {}
        for probe in (self.write, self.read, self.scan):
            threading.Thread(target=self.repeat, args=(probe, cluster.connect()), daemon=True).start()

    def repeat(self, probe, db):
        moments = self.answered[probe.__name__] = []
        while not self.over.wait(0.02):
            if error := probe(db):
                self.errors.append(f"{probe.__name__}: {error}")
            else:
                moments.append(now())

    def write(self, db):
        told = outcome(db, f"INSERT INTO probe VALUES ({self.written})")
        self.written += told == "INSERT 0 1"
        return told != "INSERT 0 1" and told

    def read(self, db):
        due = self.written
        told = outcome(db, f"SELECT count(k) FROM probe WHERE k < {due}")
        return told != [(due,)] and told

    def scan(self, db):
        db.execute("SET silt.distribute = always")
        told = outcome(db, "SELECT count(*) FROM orders WHERE quantity = 3")
        return isinstance(told, str) and told

    def longest_gaps(self, began):
        since = {name: [began, *(at for at in moments if at > began), now()] for name, moments in self.answered.items()}
        return ", ".join(f"{name} {max(b - a for a, b in itertools.pairwise(some)):.2f} s" for name, some in since.items())


def settle(cluster):
    cluster.up()
    until(lambda: all(node["state"] == "up" for node in cluster.nodes()), 300, "every node")


def place_leader(cluster, is_in_zone):
    while ((leader := cluster.leader())["name"] in ZONE) != is_in_zone:
        cluster.kill(leader)
        settle(cluster)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in {"orders": 2_000_000, "rate": 100_000, "rounds": 3, "memory": "2GiB"}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    memory = "--query-memory", options.memory, "--delta-memory", options.memory
    with Cluster("--zones", 3, "--query-nodes", 3, "--store", "emulator", *memory) as cluster:
        near = ",".join(node["sql"] for node in cluster.nodes("query")[:2])
        bench = f"{SILT} bench --seed 4102 --orders {options.orders} --rate {options.rate} --dashboards 1 --connect {near}".split()
        subprocess.run([*bench, "--load-only"], check=True, capture_output=True)
        stream = subprocess.Popen([*bench, "--skip-load", "--warm-up=0", "--measure=3600"], stdout=subprocess.DEVNULL)
        probes = Probes(cluster)
        try:
            time.sleep(10)
            for _, (who, names, has_leader), fault in itertools.product(range(options.rounds), VICTIMS, [signal.SIGKILL, signal.SIGSTOP]):
                place_leader(cluster, has_leader)
                time.sleep(3)
                victims = [node for node in cluster.nodes() if node["name"] in names]
                began = now()
                for node in victims:
                    cluster.signal(node, fault)
                time.sleep(FAULT_S)
                print(f"{fault.name} to {who}: {probes.longest_gaps(began)}", *set(probes.errors), flush=True)
                for node in victims:
                    cluster.signal(node, signal.SIGCONT)
                settle(cluster)
            assert stream.poll() is None, "the stream ended early"
            assert not probes.errors, probes.errors[:10]
        finally:
            probes.over.set()
            stream.kill()


if __name__ == "__main__":
    main()
