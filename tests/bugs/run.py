"""Runs the cases of the bugs that have been found. Those of the bugs in open.txt must fail, and all others must hold.

    .venv/bin/python tests/bugs/run.py target/debug/silt [ID | CASE]…

Each case has network, process and mount namespaces of its own, and a folder that is removed afterwards unless KEEP=1. So it
takes no ports and leaves nothing behind. That needs root. `Case.result` in expectations.py says what fails the run.
"""

import argparse
import collections
import functools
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
# The shell is process 1 there: it reaps the nodes that are killed, and its end ends the rest. So does the end of this process.
ISOLATED = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
ISOLATED += ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
PROBES = {
    "namespaces": "mount -t tmpfs tmpfs .",
    "bridge": "ip link add br0 type bridge && ip link add type veth && nft 'table bridge t { chain c { type filter hook forward priority 0; }; }'",
    "faketime": "ls /usr/lib/*/faketime/libfaketimeMT.so.1",
    "loop": "truncate -s 16M image && mkfs.ext4 -q image && mkdir guest && mount -o loop image guest && fstrim guest",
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


def idle_cores():
    def idle_ticks():
        lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
        return sum(int(words[4]) for words in lines if words[0] in {f"cpu{core}" for core in os.sched_getaffinity(0)})

    before = idle_ticks()
    time.sleep(2)
    return (idle_ticks() - before) / os.sysconf("SC_CLK_TCK") / 2


def lacking(case):
    if "alone" in case.traits and idle_cores() < IDLE_CORES:
        return f"{IDLE_CORES} idle cores"
    return next((need for need in ["namespaces", *case.traits] if need in PROBES and not has(need)), None)


def gigabytes(case):
    return 5 if "large" in case.traits else 2


def available_gigabytes():
    return int(re.search(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[1]) / 1e6


class Attempt:
    def __init__(self, case):
        self.case, self.began, self.folder = case, time.monotonic(), Path(tempfile.mkdtemp(prefix="silt-bugs-"))
        self.folder.chmod(0o755)  # PostgreSQL runs as another user.
        line = [*ISOLATED, sys.executable, "-Buc", "import harness; harness.main()", case.name, self.folder / "verdict"]
        environment = {**os.environ, "TMPDIR": str(self.folder), "PYTHONPATH": str(HERE)}
        with open(self.folder / "output", "w") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            self.process = subprocess.Popen(line, cwd=self.folder, env=environment, start_new_session=True, **streams)

    def seconds(self):
        return time.monotonic() - self.began

    def is_over(self):
        return self.process.poll() is not None or self.seconds() > LIMIT_S

    def end(self):
        """Its verdict, the reason, and what it printed."""
        self.process.kill()
        self.process.wait()
        try:
            verdict, why = json.loads((self.folder / "verdict").read_text())
        except (OSError, ValueError):
            verdict, why = "error", "it ended with no verdict" if self.seconds() < LIMIT_S else "it ran out of time"
        output = (self.folder / "output").read_text(errors="replace")
        if os.environ.get("KEEP"):
            return verdict, f"(kept in {self.folder}) {why}", output
        # The nodes of a case that was killed may go on writing for a moment.
        for _ in range(50):
            shutil.rmtree(self.folder, ignore_errors=True)
            if not self.folder.exists():
                break
            time.sleep(0.2)
        return verdict, why, output


def record(case, seconds, verdict, why, output=""):
    case.verdicts.append(verdict)
    result, why = case.result() or "again", " ".join(why.split())[:200]
    print(f"{result:7} {seconds:4.0f} s  {case.bug:5} {case.name}: {verdict} (expected: {case.expected}) {why}".rstrip(), flush=True)
    if output and (verdict == "error" or result == "failed"):
        print("".join(f"        {line[:400]}\n" for line in output.splitlines()[-25:]), end="", flush=True)


def run(waiting, jobs):
    """Tries each case once, with as many at a time as the cores and the memory allow."""
    running, budget = [], min(MOST_GB, available_gigabytes() * 0.7)

    def fits(case):
        return not running or len(running) < jobs and sum(gigabytes(it.case) for it in running) + gigabytes(case) <= budget

    try:
        while waiting or running:
            if case := next(filter(fits, waiting), None):
                waiting.remove(case)
                if need := lacking(case):
                    record(case, 0, "lacks", need)
                else:
                    running.append(Attempt(case))
            time.sleep(0.05)
            for attempt in [it for it in running if it.is_over()]:
                running.remove(attempt)
                record(attempt.case, attempt.seconds(), *attempt.end())
    finally:
        for attempt in running:
            attempt.end()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt")
    parser.add_argument("only", nargs="*", help="ids of bugs, or names of cases")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) * 5 // 8), help="cases at a time")
    options = parser.parse_intermixed_args()
    names = lambda case: {case.bug, case.name, case.name.partition(".")[2]}
    chosen = [case for case in cases() if not options.only or names(case) & set(options.only)]
    if unknown := set(options.only).difference(*map(names, chosen)):
        parser.error(f"no such bug or case: {', '.join(sorted(unknown))}")
    if not os.access(options.silt, os.X_OK):
        parser.error(f"{options.silt} is not a program")
    os.environ.update(SILT=os.path.abspath(options.silt), PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    # The cases that only compare answers take seconds, so they come last, and fill the gaps that the others leave.
    chosen.sort(key=lambda case: case.bug[0] in "NQW" and "large" not in case.traits)
    jobs = options.jobs
    while waiting := [case for case in chosen if not case.result()]:
        run([case for case in waiting if "alone" not in case.traits], jobs)
        run([case for case in waiting if "alone" in case.traits], 1)
        jobs = max(1, jobs // 3)  # What a busy machine has spoiled is tried again on a calmer one.

    for bug in open_bugs():
        own = [case for case in chosen if case.bug == bug and case.expected != "holds"]
        if mended := [case for case in own if case.result() == "failed" and case.verdicts[-1] == "holds"]:
            marks = " ".join(f"fixed:{case.name.partition('.')[2]}" for case in mended)
            is_whole = all(case.verdicts[-1] == "holds" for case in own)
            print(f"{bug} seems fixed: take it out of open.txt and the README." if is_whole else f"{bug} seems partly fixed: add {marks}")
    for case in chosen:
        if case.result() == "failed":
            print(f"FAILED {case.bug} {case.name}: {', '.join(case.verdicts)} (expected: {case.expected})")
    counts = collections.Counter(case.result() for case in chosen)
    print(", ".join(f"{counts[result]} {result}" for result in ("passed", "failed", "skipped")))
    sys.exit(bool(counts["failed"]))


if __name__ == "__main__":
    main()
