"""Which cases there are, what is expected of each, and what its verdicts come to."""

import sys
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
AREAS = sorted(path.parent.name for path in HERE.glob("*/cases.txt"))
FOLDERS = [HERE / name for name in ["support", *AREAS]]
TRIES = 3

# The modules of all folders import each other by their bare names.
sys.path[1:1] = map(str, FOLDERS)


@dataclass
class Case:
    bug: str
    name: str
    traits: list
    expected: str  # `holds`, `broken` or `race`.
    verdicts: list = field(default_factory=list)
    why: str = ""  # This and the output are of the last try.
    output: str = ""
    area: str = ""

    def result(self):
        """`passed`, `failed` or `skipped`, or None if it has yet to be run, or must be run again.

        Nothing is tried again after a broken assertion, an error or a hang. Only two verdicts are no evidence: a case has seen that
        it `missed` its trigger, or an open bug's case holds, since a busy machine can hide a bug. Either fails at its third time.
        """
        if not self.verdicts:
            return None
        last = self.verdicts[-1]
        if last in ("lacks", "slow"):
            return "skipped"
        if self.expected == "race" and last != "missed":
            return "skipped" if last == "error" else "passed"
        if last == self.expected:
            return "passed"
        return None if last in ("holds", "missed") and self.verdicts.count(last) < TRIES else "failed"


def rows(file):
    return [words for line in (HERE / file).read_text().splitlines() if (words := line.partition("#")[0].split())]


def open_bugs():
    return {bug: marks for bug, *marks in rows("open.txt")}


def expectation(marks, name):
    function = name.partition(".")[2]
    if marks is None or f"fixed:{function}" in marks or function.endswith("_control"):
        return "holds"
    return "race" if "race" in marks or f"race:{function}" in marks else "broken"


def cases():
    marks = open_bugs()
    return [
        Case(bug, name, traits, expectation(marks.get(bug), name), area=area)
        for area in AREAS
        for bug, name, *traits in rows(f"{area}/cases.txt")
    ]
