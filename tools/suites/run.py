#!/usr/bin/env python3
"""Builds the tests, and runs their suites side by side, as many as the cores and the memory allow.

    tools/suites/run.py [SUITE]… [-- ARGUMENTS FOR EACH]

`log.unit` is also chosen by `log`, and by `unit`. Each suite's output goes to target/test-logs/SUITE.log.
Each has network and process namespaces of its own, so no ports collide, within a run or between two. That needs root.
Without it, the suites run one at a time.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from process import Counts, Outcome, Process, can_isolate, failed_tests, reasons
from suites import ROOT, Suite, build, scripts

LOGS = ROOT / "target/test-logs"
LOG_LINES_SHOWN = 60
REASONS_SHOWN = 4
PROGRESS_INTERVAL_S = 120
# They may not all fit at once, and the first sets the length of the whole run.
LONGEST = ["bugs.crowd", "silt.cluster", "simulation.simulation", "silt.with-history"]


@dataclass
class Budget:
    cores: int
    gigabytes: float

    def admits(self, suite: Suite, running: list[Suite]) -> bool:
        """A suite that claims more than the whole budget runs by itself."""
        together = [suite, *running]
        return not running or (
            not any(it.is_alone for it in together)
            and not (any(it.compiles for it in together) and any(it.is_real_time for it in together))
            and sum(it.cores for it in together) <= self.cores
            and sum(it.gigabytes for it in together) <= self.gigabytes
        )


def available_gigabytes() -> float:
    return int(re.findall(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[0]) / 1e6


def run(suites: list[Suite], budget: Budget, logs: Path, started: Iterable[Process] = ()) -> Iterator[Outcome]:
    """Starts the first waiting suite that fits, whenever one does. Some may have been `started` already."""
    running, last_progress = list(started), time.monotonic()
    waiting = [it for it in suites if it.name not in {process.suite.name for process in running}]
    try:
        while waiting or running:
            if suite := next((it for it in waiting if budget.admits(it, [process.suite for process in running])), None):
                waiting.remove(suite)
                running.append(Process(suite, logs))
            time.sleep(0.1)
            for process in [it for it in running if it.is_over()]:
                running.remove(process)
                yield process.end()
            if time.monotonic() > last_progress + PROGRESS_INTERVAL_S:
                last_progress = time.monotonic()
                print(f"running: {' '.join(it.suite.name for it in running)}; {len(waiting)} more are waiting", flush=True)
    finally:
        for process in running:
            process.end()


def in_order(built: list[Suite], others: list[Suite]) -> list[Suite]:
    """What compiles comes first, so that nothing which runs in real time has started yet. Then the longest do."""
    places = {name: place for place, name in enumerate(LONGEST)}
    return sorted([*others, *built], key=lambda it: (it.is_alone, not it.compiles, places.get(it.name, len(places))))


def choose(names: list[str], budget: Budget) -> list[Suite]:
    suites = scripts(budget.gigabytes)
    if not names or not set(names) <= {it.name for it in suites if not it.needs_build}:
        began = time.monotonic()
        built = build()
        print(f"built in {time.monotonic() - began:.0f} s", flush=True)
        suites = in_order(built, suites)
    if unknown := [name for name in names if not any(it.answers_to(name) for it in suites)]:
        raise LookupError(f"no suite is called {', '.join(unknown)}. There are: {' '.join(sorted(it.name for it in suites))}")
    return [it for it in suites if not names or any(map(it.answers_to, names))]


def line_of(outcome: Outcome) -> str:
    return f"{'FAILED' if outcome.counts.failed else 'ok':6} {outcome.seconds:5.0f} s  {outcome.suite.name:24} {outcome.counts}"


def report(outcomes: list[Outcome], seconds: float) -> Counts:
    failures = [it for it in outcomes if it.counts.failed]
    for outcome in failures:
        print(f"\n--- The end of {outcome.log}", *outcome.log.read_text(errors="replace").splitlines()[-LOG_LINES_SHOWN:], sep="\n")
    print()
    # Only the last lines of a run may be kept, so they say why, and then name every test.
    for outcome in failures:
        print(line_of(outcome), *reasons(outcome.log.read_text(errors="replace"))[-REASONS_SHOWN:], sep="\n    ")
    print(f"The suites took {seconds:.0f} s. Their logs are in {LOGS}.")
    for outcome in failures:
        print(f"Failed in {outcome.suite.name}:", *failed_tests(outcome.log.read_text(errors="replace")) or ["the suite as a whole"])
    total = Counts(sum(it.counts.passed for it in outcomes), sum(it.counts.failed for it in outcomes))
    print(total)
    return total


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suites", nargs="*", help="by default, all")
    parser.add_argument("--list", action="store_true", help="only show the suites and their commands")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="1 runs one suite at a time")
    parser.add_argument("--gigabytes", type=float, default=available_gigabytes() * 0.85, help="for all suites together")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_intermixed_args(sys.argv[1:split])
    os.environ["PATH"] = f"{ROOT}/.venv/bin:{os.environ['PATH']}:{Path.home()}/.cargo/bin:/usr/sbin:/sbin"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    budget = Budget(options.cores if can_isolate() else 1, options.gigabytes)
    LOGS.mkdir(parents=True, exist_ok=True)
    # Much of the build is a chain of crates that leaves most cores idle.
    is_whole_run = not options.suites and not options.list and budget.cores > 1
    started = [Process(it, LOGS) for it in scripts(budget.gigabytes) if it.starts_with_the_build and is_whole_run]
    try:
        suites = choose(options.suites, budget)
    except LookupError as error:
        parser.error(str(error))
    except subprocess.CalledProcessError:
        for process in started:
            process.end()
        print("The build failed.", Counts(0, 1), sep="\n")
        return 1
    for suite in suites:
        suite.command += sys.argv[split + 1 :]
    if options.list:
        print(*(f"{it.name:24} {' '.join(it.command)}" for it in suites), sep="\n")
        return 0

    began, outcomes = time.monotonic(), []
    for outcome in run(suites, budget, LOGS, started):
        print(line_of(outcome), flush=True)
        outcomes.append(outcome)
    return int(report(outcomes, time.monotonic() - began).failed > 0)


if __name__ == "__main__":
    sys.exit(main())
