"""A source under pgbench, while nodes of both sides are killed, paused and cut off."""

import contextlib
import os
import pathlib
import signal
import subprocess
import threading
import time

import psycopg

from harness import Cluster, case, happens, outcome, until
from sources import Origin, expect_mirror

PGBENCH = "/usr/lib/postgresql/15/bin/pgbench"
TABLES = [f"pgbench_{name}" for name in ("history", "accounts", "tellers", "branches")]
SUMS = """SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
    (SELECT sum(bbalance) FROM pgbench_branches), coalesce(sum(delta), 0), count(*) FROM pgbench_history"""


@contextlib.contextmanager
def paused(*pids):
    def send(number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    send(signal.SIGSTOP)
    try:
        yield
    finally:
        send(signal.SIGCONT)


@contextlib.contextmanager
def cut_off(port):
    rules = f"tcp dport {port} drop; tcp sport {port} drop;"
    subprocess.run(["nft", f"table inet cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet cut"], check=True)


@case
def pgbench_balances_in_every_snapshot():
    with Origin() as origin, Cluster("--query-nodes", 3) as cluster:
        subprocess.run([PGBENCH, "-i", origin.url], check=True, capture_output=True)
        origin.ask("ALTER TABLE pgbench_history ADD id bigserial PRIMARY KEY")
        stop, seen, names = threading.Event(), [], [node["name"] for node in cluster.nodes("query")]

        def write():
            while not stop.wait(0.1):
                subprocess.run([PGBENCH, "-n", "-c4", "-R300", "-T3", origin.url], capture_output=True, check=False)

        def watch(at):
            while not stop.wait(0.2):
                with contextlib.suppress(psycopg.OperationalError), cluster.connect(at, connect_timeout=5) as client:
                    while not stop.wait(0.05) and not client.closed:
                        if isinstance(found := outcome(client, SUMS), list):
                            seen.append(found[0])

        def expect_progress(after):
            [(written,)] = origin.ask("SELECT count(*) FROM pgbench_history")
            assert happens(lambda: seen and seen[-1][4] > written, 120), f"it has not gone on after {after}"

        def running_node():
            until(lambda: all(node["state"] == "up" for node in cluster.nodes()), 120)
            [(name,)] = until(lambda: cluster.connect().execute("SELECT node FROM silt.sources WHERE node IS NOT NULL").fetchall(), 120)
            return cluster.nodes("query")[names.index(name)]

        threads = [threading.Thread(target=write), *(threading.Thread(target=watch, args=[at]) for at in range(3))]
        for thread in threads:
            thread.start()
        try:
            cluster.connect().execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
            expect_progress("the copy")
            for find in running_node, cluster.leader, lambda: cluster.nodes("delta")[0]:
                with paused((node := find())["pid"]):
                    expect_progress(f"a pause of {node['name']}")
                running_node()
                cluster.connect().execute("ALTER SOURCE s RECOPY TABLE pgbench_accounts")
                time.sleep(0.5)
                cluster.kill(node := find())
                expect_progress(f"a kill of {node['name']}")
                cluster.up()
            with cut_off(cluster.leader()["rpc"].split(":")[1]):
                time.sleep(5)
            expect_progress("a cut from the leader")
            with cut_off(origin.port):
                time.sleep(5)
            expect_progress("a cut from PostgreSQL")
            postmaster = int(pathlib.Path(origin.dir, "postmaster.pid").read_text().split()[0])
            with paused(postmaster, *(pid for (pid,) in origin.ask("SELECT pid FROM pg_stat_activity"))):
                time.sleep(5)
            expect_progress("a pause of PostgreSQL")
            origin.restart("immediate")
            expect_progress("a crash of PostgreSQL")
        finally:
            stop.set()
            for thread in threads:
                thread.join(60)
        torn = [found for found in seen if len(set(found[:4])) > 1]
        assert not torn, f"{len(torn)} of {len(seen)} snapshots are torn: {torn[:3]}"
        expect_mirror(cluster.connect(), origin.owner(), *TABLES)
        print(len(seen), "snapshots of", max(found[4] for found in seen), "transactions")
