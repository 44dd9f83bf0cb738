"""What each case takes of the machine, as costs.txt records it, and how that is measured.

The figures only decide when a case starts. So one that is missing or out of date costs time, and changes no verdict.
"""

import contextlib
import os
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from expectations import HERE, Case, rows

HEADING = "# Each case's seconds, its seconds of CPU, and its most gigabytes of memory and disk together. `run.py --record` writes this.\n"


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float
    gigabytes: float

    @property
    def cores(self) -> float:
        return self.cpu_seconds / max(self.seconds, 1)


def recorded() -> dict[str, Cost]:
    return {name: Cost(*map(float, figures)) for name, *figures in rows("costs.txt")}


def record(costs: dict[str, Cost], cases: Iterable[Case]) -> None:
    """Keeps the older figures of the other cases that still exist."""
    costs = recorded() | costs
    names = sorted(case.name for case in cases if case.name in costs)
    (HERE / "costs.txt").write_text(HEADING + "".join("{} {:.1f} {:.1f} {:.2f}\n".format(name, *costs[name]) for name in names))


def estimates(cases: list[Case], known: dict[str, Cost]) -> dict[str, Cost]:
    """A case with no record is taken to cost more than nine in ten of its like: those of its area that are as `large` or not."""

    def kind(case: Case) -> tuple[str, bool]:
        return case.area, "large" in case.traits

    def guess(area: str, is_large: bool) -> Cost:
        like = [known[case.name] for case in cases if case.name in known and kind(case) == (area, is_large)]
        if len(like) < 10:
            return Cost(60, 90, 4) if is_large else Cost(20, 20, 1.5)
        return Cost(*(sorted(figures)[len(like) * 9 // 10] for figures in zip(*like)))

    guesses = {it: guess(*it) for it in set(map(kind, cases))}
    return {case.name: known.get(case.name) or guesses[kind(case)] for case in cases}


class Meter:
    """Watches a folder, and the processes in the namespaces that a process has made."""

    def __init__(self, pid: int, folder: Path) -> None:
        self.processes, self.folder = Path(f"/proc/{pid}/root/proc"), folder
        self.cpu_seconds = self.gigabytes = self.disk_bytes = self.sampled = self.walked = 0.0

    def sample(self) -> None:
        now = time.monotonic()
        # Until the namespaces have their own /proc, it is the machine's, in which this process finds itself.
        if now < self.sampled + 0.25 or (self.processes / "self").exists():
            return
        self.sampled, ticks, pages = now, 0, 0
        with contextlib.suppress(OSError):
            for process in list(self.processes.glob("[0-9]*")):
                with contextlib.suppress(OSError):
                    # Its own time, and that of the children that it has waited for.
                    ticks += sum(map(int, (process / "stat").read_text().rpartition(") ")[2].split()[11:15]))
                    _, resident, of_files, *_ = map(int, (process / "statm").read_text().split())
                    pages += resident - of_files
        if now > self.walked + 3:
            self.walked, self.disk_bytes = now, disk_bytes(self.folder)
        self.cpu_seconds = max(self.cpu_seconds, ticks / os.sysconf("SC_CLK_TCK"))
        self.gigabytes = max(self.gigabytes, (pages * os.sysconf("SC_PAGE_SIZE") + self.disk_bytes) / 1e9)


def disk_bytes(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError):
                total += os.lstat(f"{parent}/{name}").st_blocks * 512
    return total
