"""Two query nodes of 1 GiB under dashboards and a store of 20 reads a second. Large aggregates come in a burst, and then a node loses its disk.

    small_nodes.py SILT FOLDER [--port N] [--seed N]

It passes if the replacement serves before its timeout, and dashboards are quick again within two minutes while the clients go on.
FOLDER is loaded if it is empty, and is kept for the next run.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

import psycopg

GAUGES = ["cache_capacity_bytes", "cache_memory_bytes", "cache_share_bytes", "cache_standby_bytes", "memory_allocated_bytes"]
BURST = "SELECT player_id % 320000, sum(amount_cents) FROM orders GROUP BY 1 ORDER BY 2 DESC OFFSET 1000 LIMIT 1"
BURST_AT, LOSS_AT, RECOVERED_BY, END = 40, 55, 175, 200

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("silt")
parser.add_argument("folder", type=Path)
parser.add_argument("--port", default="15400")
parser.add_argument("--seed", default="1")
args = parser.parse_args()


def silt(verb, *words):
    return subprocess.run([args.silt, verb, "--dir", args.folder, *words], check=True, capture_output=True, text=True).stdout


def status():
    return json.loads(silt("status", "--json"))


def gauges(node):
    try:
        lines = urllib.request.urlopen(f"http://{node['http']}/metrics", timeout=3).read().decode().splitlines()
    except OSError:
        return None
    values = dict(line.rsplit(" ", 1) for line in lines if line.startswith("silt_"))
    return [round(float(values.get(f"silt_{name}", 0)) / 2**20) for name in GAUGES]


def send_burst(node, until):
    with psycopg.connect(f"postgresql://silt@{node['sql']}/silt", autocommit=True) as db:
        db.execute("SET silt.reuse_aggregates = off")
        while time.monotonic() < until and not db.closed:
            try:
                db.execute(BURST)
            except psycopg.OperationalError:
                time.sleep(0.2)


def main():
    is_loaded = (args.folder / "cluster.json").exists()
    silt("up", "--port", args.port, "--store", "emulator", "--query-nodes", "2", "--query-memory", "1GiB", "--delta-memory", "2GiB")
    nodes = [node for node in status()["nodes"] if node["role"] == "query"]
    options = f"bench --size quick --orders 12000000 --rate 4000 --sources 16 --tables 20 --seed {args.seed}"
    bench = [args.silt, *options.split(), "--connect", ",".join(node["sql"] for node in nodes)]
    if not is_loaded:
        subprocess.run([*bench, "--load-only", "--load-connections", "4"], check=True)
    report, start_at = args.folder / "report.json", int(time.time()) + 5
    options = f"--skip-load --skip-tables --reuse off --dashboards 1 --check-one-in 20 --warm-up {RECOVERED_BY} --measure {END - RECOVERED_BY}"
    with subprocess.Popen([*bench, *options.split(), "--start-at", str(start_at), "--json", report]) as run:
        time.sleep(start_at + BURST_AT - time.time())
        faults = urllib.request.Request(status()["emulator"]["url"] + "/_emulator/faults", b'{"reads_per_second": 20}', method="PUT")
        urllib.request.urlopen(faults).read()
        for node in nodes * 8:
            threading.Thread(target=send_burst, args=[node, time.monotonic() + LOSS_AT - BURST_AT], daemon=True).start()
        time.sleep(start_at + LOSS_AT - time.time())
        print("MiB of", *GAUGES, [gauges(node) for node in nodes], flush=True)
        os.kill(nodes[1]["pid"], signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(nodes[1]["dir"])
        began, served_after = time.monotonic(), None
        with subprocess.Popen([args.silt, "start", "--dir", args.folder, nodes[1]["name"]], stdout=subprocess.DEVNULL):
            while run.poll() is None:
                if served_after is None and all(node["state"] == "up" for node in status()["nodes"]) and time.monotonic() > began + 3:
                    served_after = time.monotonic() - began
                print(f"        {[gauges(node) for node in nodes]}", flush=True)
                time.sleep(5)
    found = json.loads(report.read_text())
    print(f"The replacement served after {served_after} s. In the end the dashboards' p99 was {found['dashboard_p99_ms']} ms.")
    return 0 if found["rules"][0]["passed"] and (served_after or END) < 115 and (found["dashboard_p99_ms"] or 3000) < 3000 else 1


try:
    sys.exit(main())
finally:
    silt("down", "--now")
