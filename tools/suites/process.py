"""A suite while it runs, in namespaces of its own, and what its log says afterwards."""

import functools
import os
import re
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from suites import Suite

# The shell is process 1 there: it reaps orphans, and its end ends the rest. So does the end of this process.
ISOLATED = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
ISOLATED += ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"]
FAILED_CASE = r"FAILED \S+ (\w+\.\w+):"


@functools.cache
def can_isolate() -> bool:
    try:
        return subprocess.run([*ISOLATED, "true"], capture_output=True, check=False).returncode == 0
    except OSError:
        return False


@dataclass
class Counts:
    passed: int
    failed: int
    skipped: int = 0

    def __str__(self) -> str:
        return f"{self.passed} passed, {self.failed} failed" + (f", {self.skipped} skipped" if self.skipped else "")


def counts(log: str, has_passed: bool) -> Counts:
    """The tests that a log reports. A suite that does not count its tests is one test. Only its exit status says if it passed."""
    found = Counts(int(has_passed), 0)
    if cargo := re.findall(r"^test result: \w+\. (\d+) passed; (\d+) failed", log, re.MULTILINE):
        found = Counts(sum(int(passed) for passed, _ in cargo), sum(int(failed) for _, failed in cargo))
    elif cases := re.search(r"^(\d+) passed, (\d+) failed, (\d+) skipped\n\Z", log, re.MULTILINE):
        found = Counts(*map(int, cases.groups()))
    elif unittest := re.search(r"^Ran (\d+) tests? in .*\n\n((?:OK|FAILED).*)", log, re.MULTILINE):
        failed = sum(map(int, re.findall(r"(?:failures|errors)=(\d+)", unittest[2])))
        skipped = sum(map(int, re.findall(r"skipped=(\d+)", unittest[2])))
        found = Counts(max(0, int(unittest[1]) - failed - skipped), failed, skipped)
    found.failed = 0 if has_passed else max(1, found.failed)
    return found


def reasons(log: str) -> list[str]:
    """The lines that say why a test failed. A panic's message is on the line after its name."""
    beginnings = rf"{FAILED_CASE}|FAIL: |ERROR: |thread '.* panicked at .*\n"
    return [" ".join(it[0].split())[:600] for it in re.finditer(rf"^(?:{beginnings}).*", log, re.MULTILINE)]


def failed_tests(log: str) -> list[str]:
    """Their names, as the runner of the bugs' cases, Cargo, unittest and pytest give them."""
    forms = FAILED_CASE, r"test (.+) \.\.\. FAILED$", r"(?:FAIL|ERROR): (\w+) \(", r"(?:FAILED|ERROR) \S+\.py::(\S+)"
    found = [it[it.lastindex or 0] for it in re.finditer(f"^(?:{'|'.join(forms)})", log, re.MULTILINE)]
    # Cargo's list at the end also has those whose own line a child's output has broken.
    for names in re.findall(r"^failures:\n((?:    .+\n)+)", log, re.MULTILINE):
        found += map(str.strip, names.splitlines())
    return list(dict.fromkeys(found))


@dataclass
class Outcome:
    suite: Suite
    seconds: float
    counts: Counts
    log: Path


class Process:
    def __init__(self, suite: Suite, logs: Path) -> None:
        self.suite, self.log, self.began = suite, logs / f"{suite.name}.log", time.monotonic()
        self.scratch = Path(tempfile.mkdtemp(prefix="silt-"))
        self.scratch.chmod(0o1777)  # PostgreSQL runs as another user.
        variables = os.environ | suite.variables | {"TMPDIR": str(self.scratch), "PYTHONUNBUFFERED": "1"}
        line = [*ISOLATED, *suite.command] if can_isolate() and not suite.starts_with_the_build else suite.command
        with self.log.open("w") as log:
            self.child = subprocess.Popen(line, cwd=suite.folder, env=variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def is_over(self) -> bool:
        return self.child.poll() is not None

    def end(self) -> Outcome:
        self.child.kill()
        has_passed = self.child.wait() == 0
        seconds = time.monotonic() - self.began
        # The nodes of a suite that was killed may go on writing for a moment.
        deadline = time.monotonic() + 10
        while not os.environ.get("KEEP") and self.scratch.exists() and time.monotonic() < deadline:
            shutil.rmtree(self.scratch, ignore_errors=True)
            time.sleep(0.05)
        return Outcome(self.suite, seconds, counts(self.log.read_text(errors="replace"), has_passed), self.log)
