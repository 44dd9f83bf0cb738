"""Runs the cases of the bugs that have been found. Those of the bugs in open.txt must fail, and all others must hold.

    .venv/bin/python tests/bugs/run.py target/debug/silt [ID | CASE]…

Each case has network, process and mount namespaces of its own, and a folder that is removed afterwards unless KEEP=1. So it
takes no ports and leaves nothing behind. That needs root. Only the SQL cases of fixed bugs take turns in one such place, and
share its servers: see shared_servers.py. `Case.result` in expectations.py says what fails the run.
"""

import argparse
import collections
import functools
import importlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from expectations import HERE, cases, open_bugs

LIMIT_S = 420
MOST_GB = 60
IDLE_CORES = 6
MOST_SHARING = 12
LINES_OF_FAILURES = 20
# The shell is process 1 there: it reaps the nodes that are killed, and its end ends the rest. So does the end of this process.
ISOLATED = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
ISOLATED += ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
PROBES = {
    "namespaces": "mount -t tmpfs tmpfs .",
    "bridge": "ip link add br0 type bridge && ip link add type veth && nft 'table bridge t { chain c { type filter hook forward priority 0; }; }'",
    "faketime": "ls /usr/lib/*/faketime/libfaketimeMT.so.1",
    "loop": "truncate -s 16M image && mkfs.ext4 -q image && mkdir guest && mount -o loop image guest && fstrim guest",
    "minio": f"test -x {HERE}/../../.venv/minio/bin/minio",
    "nft": "nft 'table inet t { chain c { type filter hook output priority 0; meta skgid 1 drop; }; }'",
    "strace": "strace -o /dev/null true",
}


@functools.cache
def has(need):
    with tempfile.TemporaryDirectory() as folder:
        try:
            return not subprocess.run([*ISOLATED, "sh", "-c", PROBES[need]], cwd=folder, capture_output=True, timeout=120).returncode
        except (OSError, subprocess.TimeoutExpired):
            return False


def idle_cores(seconds=2):
    def idle_ticks():
        lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
        return sum(int(words[4]) for words in lines if words[0] in {f"cpu{core}" for core in os.sched_getaffinity(0)})

    before = idle_ticks()
    time.sleep(seconds)
    return (idle_ticks() - before) / os.sysconf("SC_CLK_TCK") / seconds


def lacking(case):
    if "alone" in case.traits and idle_cores() < IDLE_CORES:
        return f"{IDLE_CORES} idle cores"
    return next((need for need in ["namespaces", *case.traits] if need in PROBES and not has(need)), None)


def gigabytes(case):
    return 5 if "large" in case.traits else 2


def available_gigabytes():
    return int(re.search(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[1]) / 1e6


@functools.cache
def is_sql_case(name):
    module, function = name.split(".")
    return hasattr(getattr(importlib.import_module(module), function), "is_sql_case")


def may_share(case):
    """An open bug may harm the servers."""
    return case.expected == "holds" and not case.traits and is_sql_case(case.name)


def own_part(output, case):
    """Cases that share their servers each begin with a heading."""
    _, heading, rest = output.partition(f"--- {case.name}\n")
    return re.split(r"(?m)^--- \w+\.\w+$", rest)[0] if heading else output


class Attempt:
    """One case, or several that share their servers."""

    def __init__(self, cases):
        self.cases, self.began, self.folder = cases, time.monotonic(), Path(tempfile.mkdtemp(prefix="silt-bugs-"))
        self.folder.chmod(0o755)  # PostgreSQL runs as another user.
        main = "harness" if len(cases) == 1 else "shared_servers"
        line = [*ISOLATED, sys.executable, "-Buc", f"import {main}; {main}.main()", self.folder / "verdicts", *(it.name for it in cases)]
        # Many cases count objects, or copy a cluster that must be idle.
        environment = {"SILT_NO_QUERY_HISTORY": "1", **os.environ, "TMPDIR": str(self.folder), "PYTHONPATH": str(HERE)}
        with open(self.folder / "output", "w") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            self.process = subprocess.Popen(line, cwd=self.folder, env=environment, start_new_session=True, **streams)

    def seconds(self):
        return time.monotonic() - self.began

    def is_over(self):
        return self.process.poll() is not None or self.seconds() > LIMIT_S

    def end(self):
        """For each case that was begun: the case, its seconds, its verdict, the reason, and what was printed."""
        self.process.kill()
        self.process.wait()
        report = self.folder / "verdicts"
        verdicts = [json.loads(line) for line in report.read_text().split("\n")[:-1]] if report.exists() else []
        if len(verdicts) < len(self.cases):
            why = "it ended with no verdict" if self.seconds() < LIMIT_S else "it ran out of time"
            verdicts.append((self.seconds() - sum(it[0] for it in verdicts), "error", why))
        output = (self.folder / "output").read_text(errors="replace")
        kept = f"(kept in {self.folder}) " if os.environ.get("KEEP") else ""
        ended = [(case, seconds, verdict, kept + why, own_part(output, case)) for case, (seconds, verdict, why) in zip(self.cases, verdicts)]
        if kept:
            return ended
        # The nodes of a case that was killed may go on writing for a moment.
        for _ in range(50):
            shutil.rmtree(self.folder, ignore_errors=True)
            if not self.folder.exists():
                break
            time.sleep(0.2)
        return ended


def last_lines(output, count):
    """Without those that only underline a part of a traceback."""
    lines = [f"        {line[:400]}" for line in output.splitlines() if line.strip(" ^~")]
    return lines[max(0, len(lines) - count) :]


def report_of_failures(failed):
    """It is short, since only the end of a log may be kept."""
    for case in failed:
        yield f"FAILED {case.bug} {case.name}: {', '.join(case.verdicts)} (expected: {case.expected}) {case.why[:600]}".rstrip()
        yield from last_lines(case.output, LINES_OF_FAILURES // len(failed) - 1)


def record(case, seconds, verdict, why, output=""):
    case.verdicts.append(verdict)
    case.why, case.output = " ".join(why.split()), output
    result, why = case.result() or "again", case.why[:200]
    print(f"{result:7} {seconds:4.0f} s  {case.bug:5} {case.name}: {verdict} (expected: {case.expected}) {why}".rstrip(), flush=True)
    if output and (verdict == "error" or result == "failed"):
        print(*last_lines(output, 25), sep="\n", flush=True)


def run(waiting, jobs, budget):
    """Tries each case once, with as many at a time as the cores and the memory allow."""
    running = []

    def fits(case):
        return not running or len(running) < jobs and sum(gigabytes(it.cases[0]) for it in running) + gigabytes(case) <= budget

    def is_crowded():
        """Other suites may be running too. The cases have time limits, so no more are started while the cores are all busy."""
        return len(running) >= max(4, jobs // 2) and idle_cores(0.1) < 3

    try:
        while waiting or running:
            if (case := next(filter(fits, waiting), None)) and not is_crowded():
                waiting.remove(case)
                if need := lacking(case):
                    record(case, 0, "lacks", need)
                else:
                    others = list(filter(may_share, waiting))[: MOST_SHARING - 1] if may_share(case) else []
                    waiting = [it for it in waiting if it not in others]
                    running.append(Attempt([case, *others]))
            time.sleep(0.05)
            for attempt in [it for it in running if it.is_over()]:
                running.remove(attempt)
                for ended in attempt.end():
                    record(*ended)
    finally:
        for attempt in running:
            attempt.end()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt")
    parser.add_argument("only", nargs="*", help="ids of bugs, or names of cases")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) * 5 // 8), help="cases at a time")
    parser.add_argument("--gigabytes", type=float, default=min(MOST_GB, available_gigabytes() * 0.7), help="for all cases together")
    parser.add_argument("--part", choices=["alone", "crowd"], help="only the cases that are marked `alone`, or only the others")
    options = parser.parse_intermixed_args()
    names = lambda case: {case.bug, case.name, case.name.partition(".")[2]}
    chosen = [case for case in cases() if not options.only or names(case) & set(options.only)]
    if unknown := set(options.only).difference(*map(names, chosen)):
        parser.error(f"no such bug or case: {', '.join(sorted(unknown))}")
    chosen = [case for case in chosen if options.part in (None, "alone" if "alone" in case.traits else "crowd")]
    if not os.access(options.silt, os.X_OK):
        parser.error(f"{options.silt} is not a program")
    os.environ.update(SILT=os.path.abspath(options.silt), PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    # The cases that only compare answers take seconds, so they come last, and fill the gaps that the others leave.
    chosen.sort(key=lambda case: case.bug[0] in "NQW" and "large" not in case.traits)
    jobs = options.jobs
    while waiting := [case for case in chosen if not case.result()]:
        run([case for case in waiting if "alone" not in case.traits], jobs, options.gigabytes)
        run([case for case in waiting if "alone" in case.traits], 1, options.gigabytes)
        jobs = max(1, jobs // 3)  # A bug or a trigger that a busy machine has hidden is looked for on a calmer one.

    for bug in open_bugs():
        own = [case for case in chosen if case.bug == bug and case.expected != "holds"]
        if mended := [case for case in own if case.result() == "failed" and case.verdicts[-1] == "holds"]:
            marks = " ".join(f"fixed:{case.name.partition('.')[2]}" for case in mended)
            is_whole = all(case.verdicts[-1] == "holds" for case in own)
            print(f"{bug} seems fixed: take it out of open.txt and the README." if is_whole else f"{bug} seems partly fixed: add {marks}")
    for line in report_of_failures([case for case in chosen if case.result() == "failed"]):
        print(line)
    counts = collections.Counter(case.result() for case in chosen)
    print(", ".join(f"{counts[result]} {result}" for result in ("passed", "failed", "skipped")))
    sys.exit(bool(counts["failed"]))


if __name__ == "__main__":
    main()
