"""Runs the cases of the bugs that have been found. Those of the bugs in open.txt must fail, and all others must hold.

    .venv/bin/python tests/bugs/run.py target/debug/silt [AREA | ID | CASE]…
    .venv/bin/python tests/bugs/run.py target/debug/silt --changed

Each case has network, process and mount namespaces of its own, and a folder that is removed afterwards unless KEEP=1. So it
takes no ports and leaves nothing behind. That needs root. Only the SQL cases of fixed bugs take turns in one such place, and
share its servers: see support/shared_servers.py. schedule.py says when each starts, and `Case.result` in expectations.py what fails the run.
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import costs
from changes import changed_since
from expectations import FOLDERS, HERE, cases, open_bugs
from schedule import Budget, Machine, available_gigabytes, idle_cores, plan

LIMIT_S = 420
MOST_GB = 60
IDLE_CORES = 6
REPAYING = 25  # So many cases repay a head start.
LINES_OF_FAILURES = 20
REMOVER = ThreadPoolExecutor(4)  # A folder can take a second to remove, in which no case could start.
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


def lacking(case):
    if "alone" in case.traits and idle_cores() < IDLE_CORES:
        return f"{IDLE_CORES} idle cores"
    return next((need for need in ["namespaces", *case.traits] if need in PROBES and not has(need)), None)


def own_part(output, case):
    """Cases that share their servers each begin with a heading."""
    _, heading, rest = output.partition(f"--- {case.name}\n")
    return re.split(r"(?m)^--- \w+\.\w+$", rest)[0] if heading else output


def place_of_hang(output):
    """Where the case's own thread was when `judge` had the stacks printed. That thread comes last."""
    stack = output.rpartition("Timeout (")[2].rpartition("(most recent call first):")[2]
    frames = re.findall(r'File ".*/tests/bugs/\w+/(\w+\.py)", line (\d+)', stack)
    return ", and after five minutes was at " + " < ".join(map(":".join, frames)) if frames and "Timeout (" in output else ""


def start(module, arguments, folder, environment):
    """Calls the module's `main`, in namespaces."""
    folder.chmod(0o755)  # PostgreSQL runs as another user.
    line = [*ISOLATED, sys.executable, "-Buc", f"import {module}; {module}.main()", *arguments]
    environment = environment | {"TMPDIR": str(folder), "PYTHONPATH": os.pathsep.join(map(str, FOLDERS))}
    with open(folder / "output", "w") as output:
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        return subprocess.Popen(line, cwd=folder, env=environment, start_new_session=True, **streams)


def remove(folder):
    # The nodes of a case that was killed may go on writing for a moment.
    for _ in range(50):
        shutil.rmtree(folder, ignore_errors=True)
        if not folder.exists():
            break
        time.sleep(0.2)


class HeadStart:
    """What support/head_start.py makes, if there are enough cases to repay it."""

    def __init__(self, chosen):
        self.folder, self.process = Path(tempfile.mkdtemp(prefix="silt-bugs-")), None
        if len(chosen) >= REPAYING and has("namespaces"):
            parts = ["kafka"] * (sum(case.area == "kafka" for case in chosen) >= REPAYING)
            self.process = start("head_start", parts, self.folder, dict(os.environ))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.process:
            if self.process.poll():
                print("The cases lacked a head start:", *last_lines((self.folder / "output").read_text(), 5), sep="\n")
            self.process.kill()
            self.process.wait()
        remove(self.folder)

    def environment(self):
        archive = self.folder / "kafka.jsa"
        java = {"JAVA_TOOL_OPTIONS": f"-XX:SharedArchiveFile={archive}"} if archive.exists() else {}
        return {"SILT_HEAD_START": str(self.folder), **java}


class Attempt:
    """A job while it runs."""

    def __init__(self, job, environment):
        self.job, self.cases, self.began, self.folder = job, job.cases, time.monotonic(), Path(tempfile.mkdtemp(prefix="silt-bugs-"))
        main = "harness" if len(self.cases) == 1 else "shared_servers"
        # Many cases count objects, or copy a cluster that must be idle.
        environment = {"SILT_NO_QUERY_HISTORY": "1", **environment, **os.environ}
        self.process = start(main, [self.folder / "verdicts", *(it.name for it in self.cases)], self.folder, environment)
        self.meter = costs.Meter(self.process.pid, self.folder)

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
        output = (self.folder / "output").read_text(errors="replace")
        if len(verdicts) < len(self.cases):
            why = "it ended with no verdict" if self.seconds() < LIMIT_S else f"it ran out of time{place_of_hang(output)}"
            verdicts.append((self.seconds() - sum(it[0] for it in verdicts), "error", why))
        kept = f"(kept in {self.folder}) " if os.environ.get("KEEP") else ""
        ended = [(case, seconds, verdict, kept + why, own_part(output, case)) for case, (seconds, verdict, why) in zip(self.cases, verdicts)]
        if not kept:
            REMOVER.submit(remove, self.folder)
        return ended

    def costs(self, ended):
        """Cases that share servers divide the cost by their seconds."""
        total = sum(seconds for _, seconds, *_ in ended)
        return {
            case.name: costs.Cost(self.seconds() * seconds / total, self.meter.cpu_seconds * seconds / total, self.meter.gigabytes)
            for case, seconds, verdict, *_ in ended
            if verdict in ("holds", "broken")
        }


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


def run(waiting, budget, head_start, measured):
    """Tries each case once, with as many at a time as the cores and the memory allow. It fills `measured`, unless that is None."""
    running, machine = [], Machine()
    try:
        while waiting or running:
            machine.look()
            jobs = [it.job for it in running]
            job = next((it for it in waiting if budget.admits(it, jobs)), None)
            if job and machine.has_room(job, [it.seconds() for it in running]):
                waiting[:] = [it for it in waiting if it is not job]
                if need := next(filter(None, map(lacking, job.cases)), None):
                    for case in job.cases:
                        record(case, 0, "lacks", need)
                else:
                    running.append(Attempt(job, head_start.environment()))
            time.sleep(0.05)
            for attempt in running if measured is not None else []:
                attempt.meter.sample()
            for attempt in [it for it in running if it.is_over()]:
                running.remove(attempt)
                ended = attempt.end()
                for it in ended:
                    record(*it)
                if measured is not None:
                    measured |= attempt.costs(ended)
    finally:
        for attempt in running:
            attempt.end()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt")
    parser.add_argument("only", nargs="*", help="areas, ids of bugs, or names of cases")
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--jobs", type=int, default=cores * 2, help="the most cases at a time")
    parser.add_argument("--cores", type=float, default=cores * 0.9, help="that all cases together keep busy, on average")
    parser.add_argument("--gigabytes", type=float, default=min(MOST_GB, available_gigabytes() * 0.7), help="for all cases together")
    parser.add_argument("--part", choices=["alone", "crowd"], help="only the cases that are marked `alone`, or only the others")
    parser.add_argument("--record", action="store_true", help="write what these cases cost to costs.txt")
    parser.add_argument("--changed", nargs="?", const="main", metavar="BASE", help="the areas that were touched since BASE, or main")
    options = parser.parse_intermixed_args()
    if options.changed:
        options.only += sorted(changed_since(options.changed))
        print(f"Chosen: {' '.join(options.only) or 'nothing'}", flush=True)
        if not options.only:
            return
    names = lambda case: {case.area, case.bug, case.name, case.name.partition(".")[2]}
    chosen = [case for case in cases() if not options.only or names(case) & set(options.only)]
    if unknown := set(options.only).difference(*map(names, chosen)):
        parser.error(f"no such area, bug or case: {', '.join(sorted(unknown))}")
    chosen = [case for case in chosen if options.part in (None, "alone" if "alone" in case.traits else "crowd")]
    if not os.access(options.silt, os.X_OK):
        parser.error(f"{options.silt} is not a program")
    os.environ.update(SILT=os.path.abspath(options.silt), PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    estimates = costs.estimates(cases(), costs.recorded())
    budget, measured = Budget(options.jobs, options.cores, options.gigabytes), {} if options.record else None
    with REMOVER, HeadStart(chosen) as head_start:
        while waiting := [case for case in chosen if not case.result()]:
            run(plan([it for it in waiting if "alone" not in it.traits], estimates), budget, head_start, measured)
            run(plan([it for it in waiting if "alone" in it.traits], estimates), Budget(1, 0, 0), head_start, measured)
            budget = budget.calmer()  # A bug or a trigger that a busy machine has hidden is looked for on a calmer one.
    if measured:
        costs.record(measured, cases())

    for bug in open_bugs():
        own = [case for case in chosen if case.bug == bug and case.expected != "holds"]
        if mended := [case for case in own if case.result() == "failed" and case.verdicts[-1] == "holds"]:
            marks = " ".join(f"fixed:{case.name.partition('.')[2]}" for case in mended)
            is_whole = all(case.verdicts[-1] == "holds" for case in own)
            print(f"{bug} seems fixed: take it out of open.txt and the known issues." if is_whole else f"{bug} seems partly fixed: add {marks}")
    for line in report_of_failures([case for case in chosen if case.result() == "failed"]):
        print(line)
    counts = collections.Counter(case.result() for case in chosen)
    print(", ".join(f"{counts[result]} {result}" for result in ("passed", "failed", "skipped")))
    sys.exit(bool(counts["failed"]))


if __name__ == "__main__":
    main()
