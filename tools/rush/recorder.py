"""Records what a machine and its node are doing, so that a run can be explained afterwards.

A record is a gzip stream of JSON lines, and can be read while it grows. Each line has only the readings that have changed.
"""

import gzip
import json
import os
import shutil
import time
import urllib.request
import zlib
from collections import Counter
from contextlib import suppress
from pathlib import Path

from machine import HTTP_PORT_OFFSET, Node

INTERVAL_SECONDS = 3
SECTOR_BYTES = 512
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]

Readings = dict[str, float]


def of_machine(data: Path) -> Readings:
    ticks = Path("/proc/stat").read_text().split()[1:]
    readings = {f"cpu.{state}": int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks, strict=False)}
    for name, *fields in map(str.split, Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]):
        readings |= {f"received.{name}": int(fields[0]), f"sent.{name}": int(fields[8])}
    device = data.stat().st_dev
    for major, minor, _, *fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(major), int(minor)) == device:
            readings["disk.read"], readings["disk.written"] = int(fields[2]) * SECTOR_BYTES, int(fields[6]) * SECTOR_BYTES
            readings["disk.busy"] = int(fields[9]) / 1e3
    return readings | {"disk.free_mib": shutil.disk_usage(data).free >> 20}


def of_threads(pid: int) -> Readings:
    """The seconds that the living threads of each name have run, and have waited for a core."""
    nanoseconds: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(OSError):
            name = (thread / "comm").read_text().rstrip("0123456789-\n")
            ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
            nanoseconds.update({f"ran.{name}": ran, f"runnable.{name}": waited})
    return {name: round(total / 1e9, 2) for name, total in nanoseconds.items()}


def of_metrics(node: Node) -> Readings:
    with urllib.request.urlopen(f"http://{node.machine.address(HTTP_PORT_OFFSET)}/metrics", timeout=1) as reply:
        series = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if line and not line.startswith("#")]
    return {name: round(float(value), 3) for name, value in series if 'le="' not in name and "quantile=" not in name}


def slowness() -> float:
    """The CPU seconds of a fixed loop, since machines of one size can differ by a factor of two."""
    began = time.process_time()
    sum(number * number for number in range(3_000_000))
    return round(time.process_time() - began, 3)


def record(node: Node) -> None:
    """Runs until it is stopped."""
    known: Readings = {}
    readings = {"cores": float(os.cpu_count() or 1), "slowness": slowness()}
    with gzip.open(node.run.results / f"{node.machine.name}.record.gz", "wt") as file:
        while True:
            readings |= of_machine(node.run.data) | {"time": round(time.time(), 2)}
            # A node that is paused or starting does not answer.
            with suppress(OSError):
                if (pid := node.pid()) is not None:
                    readings |= of_threads(pid)
                    readings |= {} if node.machine.role == "store" else of_metrics(node)
            print(json.dumps({name: value for name, value in readings.items() if known.get(name) != value}), file=file, flush=True)
            known = dict(readings)
            time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


def read(path: Path) -> list[Readings]:
    """All readings at each moment. The last line may be unfinished."""
    moments: list[Readings] = [{}]
    for line in zlib.decompressobj(wbits=31).decompress(path.read_bytes()).split(b"\n")[:-1]:
        moments.append(moments[-1] | json.loads(line))
    return moments[1:]
