"""Times a table's expiry and a change of its sort key, beside a writer and a reader, and checks its rows.

    SILT=target/release/silt unshare --net sh -c 'ip link set lo up; tests/bugs/python tests/bugs/writes/old_table_timing.py ROWS'

The table has a hundred days of events, sorted by time. Its oldest quarter expires, it is sorted by tenant, and another quarter expires.
A step lasts until the compactions that it causes have ended, and the caches are warm again. Its costs are those of all nodes, less what
the two clients cost when nothing else runs.
"""

import collections
import random
import sys
import threading
import time
import urllib.request
from collections.abc import Callable

from harness import Cluster, until

DAYS, TENANTS, BATCH_ROWS = 100, 10_000, 500_000
CALM_SECONDS = 10
COSTS = {
    "CPU s": "process_cpu_seconds_total",
    "bytes read": "silt_store_read_bytes_total",
    "bytes written": "silt_store_written_bytes_total",
    "store calls": "silt_store_requests_total",
}


class OldTable:
    def __init__(self, cluster: Cluster, rows: int) -> None:
        self.cluster, self.client, self.rows = cluster, cluster.connect(), rows
        self.addresses = [node["http"] for node in cluster.nodes()]
        self.waits: dict[str, list[float]] = {"writer": [], "reader": []}
        self.idle_rates = dict.fromkeys(COSTS, 0.0)
        self.updates, self.is_over = 0, threading.Event()

    def value(self, query: str) -> int:
        [(found,)] = self.client.execute(query).fetchall()
        return int(found)

    def load(self) -> None:
        """Each day's events lie in ten hours, so that no row comes near the `ttl` while this runs."""
        self.client.execute("CREATE TABLE events (id bigint PRIMARY KEY, tenant int, at timestamptz, amount int, price int, note text) WITH (order_by = 'at')")
        for first in range(0, self.rows, BATCH_ROWS):
            self.client.execute(f"""INSERT INTO events SELECT g, power(random(), 4) * {TENANTS},
                now() - ({DAYS - 1} - g::bigint * {DAYS} / {self.rows}) * interval '1 day' - random() * interval '10 hours', 0, random() * 10000,
                left(md5(random()::text), 12) FROM generate_series({first}, {min(first + BATCH_ROWS, self.rows) - 1}) g""")
        self.client.execute("CHECKPOINT")

    def write(self) -> None:
        client = self.cluster.connect()
        while not self.is_over.wait(0.02):
            began = time.monotonic()
            self.updates += client.execute("UPDATE events SET amount = amount + 1 WHERE id = %s", [self.rows - 1 - int(random.random() ** 4 * self.rows / 2.1)]).rowcount
            self.waits["writer"].append(time.monotonic() - began)

    def read(self) -> None:
        client = self.cluster.connect(-1)
        while not self.is_over.wait(0.2):
            began = time.monotonic()
            client.execute("SELECT count(*), sum(price) FROM events WHERE tenant = %s AND at > now() - interval '7 days'", [int(random.random() ** 4 * TENANTS)])
            self.waits["reader"].append(time.monotonic() - began)

    def counters(self) -> dict[str, float]:
        totals: dict[str, float] = collections.defaultdict(float)
        for address in self.addresses:
            with urllib.request.urlopen(f"http://{address}/metrics", timeout=60) as reply:
                for line in reply.read().decode().splitlines():
                    if line and not line.startswith("#"):
                        totals[line.split("{")[0].split()[0]] += float(line.split()[-1])
        return totals

    def await_calm(self) -> None:
        """The clients alone make the store send and take a few kilobytes."""
        moved = -1e9
        while (now := sum(self.counters()[COSTS[cost]] for cost in ("bytes read", "bytes written"))) > moved + 500_000:
            moved = now
            time.sleep(CALM_SECONDS)

    def step(self, name: str, rows: int, work: Callable[[], object]) -> None:
        """With no rows, it measures the clients alone."""
        self.waits = {who: [] for who in self.waits}
        before, began = self.counters(), time.monotonic()
        work()
        seconds = time.monotonic() - began
        self.await_calm()
        after, whole_seconds = self.counters(), time.monotonic() - began
        spent = {cost: after[metric] - before[metric] for cost, metric in COSTS.items()}
        if rows:
            own = {cost: amount - self.idle_rates[cost] * whole_seconds for cost, amount in spent.items()}
            rewritten = after["silt_fold_rows_written_total"] - before["silt_fold_rows_written_total"]
            print(f"{name}: {rows} rows in {seconds:.1f} s, calm after {whole_seconds:.0f} s, {rewritten:.0f} rows rewritten")
            print("  in all:", ", ".join(f"{amount:.1f} {cost}" for cost, amount in own.items()))
            print("  for a million rows:", ", ".join(f"{amount * 1e6 / rows:.1f} {cost}" for cost, amount in own.items()))
        else:
            self.idle_rates = {cost: amount / whole_seconds for cost, amount in spent.items()}
            print(f"{name}, each second:", ", ".join(f"{amount:.2f} {cost}" for cost, amount in self.idle_rates.items()))
        print("  waits:", ", ".join(f"{who} p50 {sorted(it)[len(it) // 2] * 1000:.0f} ms, longest {max(it) * 1000:.0f} ms" for who, it in self.waits.items()), flush=True)

    def expire(self, days: int) -> None:
        self.client.execute(f"ALTER TABLE events SET (ttl = '{days} days', ttl_column = 'at')")
        until(lambda: time.sleep(0.4) or self.counters()["silt_expiry_rows_total"] >= self.rows * (DAYS - days) // DAYS, 900, "the expiry")
        # The next `ttl` is then applied at once.
        self.client.execute("ALTER TABLE events RESET (ttl)")

    def sort_anew(self) -> None:
        self.client.execute("ALTER TABLE events SET (order_by = 'tenant, at')")
        until(lambda: time.sleep(0.4) or not self.value("SELECT unsorted_files FROM silt.tables WHERE name = 'events'"), 900, "the new order")


def main(rows: int) -> None:
    with Cluster() as cluster:
        it = OldTable(cluster, rows)
        it.load()
        digest = f"SELECT sum(id % 1000 * price + tenant) FROM events WHERE id >= {rows // 2}"
        wanted = it.value(digest)
        threads = [threading.Thread(target=target, daemon=True) for target in (it.write, it.read)]
        for thread in threads:
            thread.start()
        it.await_calm()
        it.step("the clients alone", 0, lambda: None)
        it.step("expiry by the sort key", rows // 4, lambda: it.expire(75))
        it.step("a new sort key", rows * 3 // 4, it.sort_anew)
        it.step("the clients alone", 0, lambda: None)
        it.step("expiry by another column", rows // 4, lambda: it.expire(50))
        assert all(thread.is_alive() for thread in threads)
        it.is_over.set()
        for thread in threads:
            thread.join()
        found = it.client.execute("SELECT count(*), min(id), sum(amount) FROM events").fetchall()
        assert found == [(rows // 2, rows // 2, it.updates)] and it.value(digest) == wanted, found
        print("The rows are right.")


if __name__ == "__main__":
    main(int(sys.argv[1]))
