"""Says where the machines' time went in one period, from the records that `rush.py record` has kept.

    times.py FOLDER FROM TO [--show PATTERN] [--each ROLE]

FOLDER has the records, at any depth. FROM and TO are Unix times. A line has the mean of a role's machines, and below it is the busiest one.
"""

import argparse
import re
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import fmean

from layout import ROLES
from recorder import Readings, read

COLUMNS = ["node %", "other %", "disk %", "idle %", "stolen %", "runnable", "sent MB/s", "got MB/s", "read MB/s", "wrote MB/s", "slowness"]


@dataclass(frozen=True)
class Period:
    """What one machine did."""

    name: str
    moments: list[Readings]

    @property
    def last(self) -> Readings:
        return self.moments[-1]

    def rate(self, reading: str) -> float:
        """A counter falls when its process or one of its threads ends, so only the rises count."""
        rises = (max(0, after.get(reading, 0) - before.get(reading, 0)) for before, after in pairwise(self.moments))
        return sum(rises) / (self.last["time"] - self.moments[0]["time"])

    def rates(self, pattern: str) -> Readings:
        return {reading: self.rate(reading) for reading in self.last if re.search(pattern, reading)}

    def idle(self) -> float:
        return self.rate("cpu.idle") / self.last["cores"]

    def columns(self, link: str) -> list[float]:
        """`other` is all that is not the node's own threads, which is mostly the network, or the emulator or a driver. `runnable` is the threads that wait for a core."""
        node = self.rate("process_cpu_seconds_total")
        busy = sum(self.rates(r"^cpu\.(user|nice|system|irq|softirq)").values())
        cores = [node, busy - node, self.rate("cpu.iowait"), self.rate("cpu.idle"), self.rate("cpu.steal")]
        moved = [self.rate(reading) / 1e6 for reading in (f"sent.{link}", f"received.{link}", "disk.read", "disk.written")]
        return [*(100 * it / self.last["cores"] for it in cores), sum(self.rates(r"^runnable\.").values()), *moved, self.last["slowness"]]


def periods(folder: Path, start: float, end: float) -> dict[str, list[Period]]:
    by_role = defaultdict(list)
    for path in sorted(folder.rglob("*.record.gz")):
        name, moments = path.name.split(".")[0], [it for it in read(path) if start <= it["time"] <= end]
        if len(moments) > 1:
            by_role[name.split("-")[0]].append(Period(name, moments))
    return {role: by_role[role] for role in ROLES if role in by_role}


def print_line(name: str, figures: list[float]) -> None:
    print(f"{name:14}" + "".join(f"{figure:11.2f}" for figure in figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("start", type=float, metavar="FROM")
    parser.add_argument("end", type=float, metavar="TO")
    parser.add_argument("--link", default="eth0", help="the network device between the machines")
    parser.add_argument("--show", metavar="PATTERN", help="also add up these readings for each role: their growth a second, and their last value")
    parser.add_argument("--each", choices=ROLES, help="a line for each machine of this role")
    args = parser.parse_args()
    by_role = periods(args.folder, args.start, args.end)
    print(" " * 14 + "".join(f"{column:>11}" for column in COLUMNS))
    for role, machines in by_role.items():
        print_line(f"{len(machines)} {role}", [fmean(column) for column in zip(*(it.columns(args.link) for it in machines), strict=True)])
        for machine in sorted(machines, key=Period.idle)[: None if role == args.each else 1]:
            print_line(f"  {machine.name}", machine.columns(args.link))
    for role, machines in by_role.items():
        for reading in sorted({reading for it in machines for reading in it.last if args.show and re.search(args.show, reading)}):
            rate, last = sum(it.rate(reading) for it in machines), sum(it.last.get(reading, 0) for it in machines)
            print(f"{role:7}{reading:80}{rate:16.3f}{last:18.1f}")


if __name__ == "__main__":
    main()
