"""Which cases run together, and when they start.

Most cases spend their time waiting, so a job claims only what it was seen to use. The longest start first, so that none is left
running alone at the end. The cases have time limits, so nothing more starts while the machine is busy, whoever keeps it so.
"""

import collections
import importlib
import os
import re
import shutil
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from costs import Cost
from expectations import Case

MOST_SHARING = 12
# Jobs of this size write gigabytes. They are among the longest, so they would otherwise all meet on the disk at the start.
HEAVY_GIGABYTES = 4
MOST_HEAVY = 4
SPARE_CORES = 3
SPARE_GIGABYTES = 8
# Below this many, jobs start however busy the machine is, or other work could keep them waiting for ever.
FEWEST_JOBS = max(4, len(os.sched_getaffinity(0)) * 5 // 16)
WINDOW_S = 0.4


@dataclass
class Job:
    """One case, or several that take turns on one set of servers."""

    cases: list[Case]
    seconds: float
    cores: float
    gigabytes: float


def shared_options(case: Case) -> tuple[str, ...] | None:
    """The options of the cluster that it may share. An open bug may harm the servers, so its case shares none."""
    if case.expected != "holds" or case.traits:
        return None
    module, function = case.name.split(".")
    return getattr(getattr(importlib.import_module(module), function), "shared_options", None)


def job_of(cases: list[Case], costs: dict[str, Cost]) -> Job:
    own = [costs[case.name] for case in cases]
    whole = Cost(sum(it.seconds for it in own), sum(it.cpu_seconds for it in own), max(it.gigabytes for it in own))
    # Memory is sampled, and a slow machine lets more pile up, so the claim has some slack.
    return Job(cases, whole.seconds, whole.cores, whole.gigabytes * 1.25 + 0.1)


def plan(cases: list[Case], costs: dict[str, Cost]) -> list[Job]:
    groups = collections.defaultdict(list)
    for case in cases:
        groups[shared_options(case)].append(case)
    turns = [[case] for case in groups.pop(None, [])]
    turns += [group[at : at + MOST_SHARING] for group in groups.values() for at in range(0, len(group), MOST_SHARING)]
    return sorted((job_of(it, costs) for it in turns), key=lambda job: -job.seconds)


@dataclass
class Budget:
    jobs: int
    cores: float
    gigabytes: float

    def admits(self, job: Job, running: list[Job]) -> bool:
        """A job that claims more than the whole budget runs by itself."""
        together = [job, *running]
        return not running or (
            len(together) <= self.jobs
            and sum(it.cores for it in together) <= self.cores
            and sum(it.gigabytes for it in together) <= self.gigabytes
            and sum(it.gigabytes > HEAVY_GIGABYTES for it in together) <= MOST_HEAVY
        )

    def calmer(self) -> "Budget":
        return Budget(max(1, min(self.jobs, 2 * FEWEST_JOBS) // 3), self.cores / 3, self.gigabytes)


def idle_seconds() -> float:
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(words[4]) for words in lines if words[0] in own) / os.sysconf("SC_CLK_TCK")


def idle_cores(seconds: float = 2) -> float:
    before = idle_seconds()
    time.sleep(seconds)
    return (idle_seconds() - before) / seconds


def available_gigabytes() -> float:
    return int(re.findall(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[0]) / 1e6


class Machine:
    """What is free now, whatever the records say. Other suites may be running too."""

    def __init__(self) -> None:
        self.readings = collections.deque([(time.monotonic(), idle_seconds())])

    def look(self) -> None:
        self.readings.append((time.monotonic(), idle_seconds()))
        while self.readings[1][0] < self.readings[-1][0] - WINDOW_S:
            self.readings.popleft()

    def has_room(self, job: Job, ages_s: list[float]) -> bool:
        """It is given the age of each running job. The youngest have yet to show in the cores' use, so each counts for a core."""
        if len(ages_s) < FEWEST_JOBS:
            return True
        (then, idle_then), (now, idle) = self.readings[0], self.readings[-1]
        cores = (idle - idle_then) / (now - then) - sum(age < WINDOW_S for age in ages_s)
        gigabytes = min(available_gigabytes(), shutil.disk_usage(tempfile.gettempdir()).free / 1e9) - job.gigabytes
        return cores >= SPARE_CORES and gigabytes >= SPARE_GIGABYTES
