"""Samples a cluster on this machine until it stops, for `where.py`. Needs Linux.

    python3 tools/bench/sample.py --silt target/release/silt --dir DIR --out samples.jsonl.gz

Each line is one JSON object with the Unix time `at` and one of `pools`, `machine` and `metrics`. All figures are totals so far.
"""

import argparse
import gzip
import json
import os
import re
import subprocess
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TICK_SECONDS = 0.05
TICKS_A_STATE = 4
TICKS_A_MACHINE = 20
TICKS_A_SCRAPE = 40


@dataclass
class Thread:
    pool: str
    schedstat: int
    stat: int
    ran_ns: int = 0
    queued_ns: int = 0


class Pools:
    """For each `node/thread name`: nanoseconds on a core, in the run queue, and in uninterruptible sleep, which is nearly always the disk."""

    def __init__(self, pids: dict[str, int]) -> None:
        self.pids = pids
        self.threads: dict[int, Thread] = {}
        self.totals: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])

    def find_threads(self) -> None:
        for node, pid in self.pids.items():
            for task in Path(f"/proc/{pid}/task").glob("*"):
                if int(task.name) not in self.threads:
                    try:
                        pool = re.sub(r"[-_ ]?\d+$", "", (task / "comm").read_text().strip())
                        files = [os.open(task / name, os.O_RDONLY) for name in ("schedstat", "stat")]
                    except OSError:
                        continue
                    self.threads[int(task.name)] = Thread(f"{node}/{pool}", *files)

    def read(self, state_stands_for_ns: int) -> dict[str, list[int]]:
        """Returns the pools that have changed. The kernel does not add up time on the disk, so that is sampled."""
        changed = {}
        for number, thread in list(self.threads.items()):
            try:
                ran_ns, queued_ns, _ = map(int, os.pread(thread.schedstat, 100, 0).split())
                on_disk = state_stands_for_ns > 0 and b") D " in os.pread(thread.stat, 64, 0)
            except (OSError, ValueError):
                os.close(thread.schedstat)
                os.close(thread.stat)
                del self.threads[number]
                continue
            if ran_ns != thread.ran_ns or on_disk:
                total = changed[thread.pool] = self.totals[thread.pool]
                total[0] += ran_ns - thread.ran_ns
                total[1] += queued_ns - thread.queued_ns
                total[2] += on_disk * state_stands_for_ns
                thread.ran_ns, thread.queued_ns = ran_ns, queued_ns
        return changed

    def sizes(self) -> dict[str, int]:
        sizes: dict[str, int] = defaultdict(int)
        for thread in self.threads.values():
            sizes[thread.pool] += 1
        return sizes


def numbers(path: str) -> dict[str, int]:
    """The lines of the form `name: number` in a file of /proc."""
    try:
        return {name: int(value) for name, value in re.findall(r"^(\w+):\s+(\d+)", Path(path).read_text(), re.MULTILINE)}
    except OSError:
        return {}


def page_faults(pid: int) -> int:
    try:
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[7])
    except OSError:
        return 0


def machine(pools: Pools, folder: Path) -> dict[str, Any]:
    device = os.stat(folder).st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    space = os.statvfs(folder)
    return {
        "threads": pools.sizes(),
        "resident_kib": {node: numbers(f"/proc/{pid}/status").get("VmRSS", 0) for node, pid in pools.pids.items()},
        "page_faults": {node: page_faults(pid) for node, pid in pools.pids.items()},
        "io": {node: numbers(f"/proc/{pid}/io") for node, pid in pools.pids.items()},
        "cpu_ticks": [int(ticks) for ticks in Path("/proc/stat").read_text().split("\n")[0].split()[1:]],
        "pressure_us": {it.name: int(it.read_text().split("total=")[1].split()[0]) for it in Path("/proc/pressure").glob("*")},
        "disk": [int(field) for field in disk.read_text().split()] if disk.exists() else [],
        "dirty_kib": numbers("/proc/meminfo")["Dirty"],
        "free_disk_bytes": space.f_bavail * space.f_frsize,
        "loopback_bytes": int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0]),
    }


def scrape(address: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=1) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:
        return {}
    return {series: float(value) for series, _, value in (line.rpartition(" ") for line in lines if line[:1].isalpha())}


def samples(status: dict[str, Any], others: dict[str, int], folder: Path) -> Iterator[dict[str, Any]]:
    nodes = status["nodes"]
    pools = Pools({node["name"]: node["pid"] for node in nodes} | others)
    tick, last_state = 0, time.monotonic_ns()
    while any(Path(f"/proc/{node['pid']}").exists() for node in nodes):
        if tick % TICKS_A_MACHINE == 0:
            pools.find_threads()
            yield {"at": time.time(), "machine": machine(pools, folder)}
        since_state = 0 if tick % TICKS_A_STATE else time.monotonic_ns() - last_state
        last_state += since_state
        yield {"at": time.time(), "pools": pools.read(since_state)}
        # One node at a time, so that no tick is long.
        for node in nodes[tick % TICKS_A_SCRAPE :: TICKS_A_SCRAPE]:
            yield {"at": time.time(), "node": node["name"], "metrics": scrape(node["http"])}
        tick += 1
        time.sleep(TICK_SECONDS - time.monotonic() % TICK_SECONDS)


def wait_for_cluster(silt: str, folder: Path) -> dict[str, Any]:
    while True:
        answer = subprocess.run([silt, "status", "--json", "--dir", folder], capture_output=True, check=False)
        status: dict[str, Any] = json.loads(answer.stdout or "{}")
        if status.get("nodes") and all(node["state"] == "up" for node in status["nodes"]):
            return status
        time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--silt", required=True)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder; it may not be up yet")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--driver", type=int, metavar="PID", help="also sample this process")
    args = parser.parse_args()
    status = wait_for_cluster(args.silt, args.dir)
    others = {"emulator": (status.get("emulator") or {}).get("pid"), "driver": args.driver}
    with gzip.open(args.out, "wt", compresslevel=1) as out:
        print(json.dumps({"at": time.time(), "status": status}), file=out)
        for sample in samples(status, {name: pid for name, pid in others.items() if pid}, args.dir):
            print(json.dumps(sample, separators=(",", ":")), file=out)


if __name__ == "__main__":
    main()
