"""Every suite that `make test` runs, and what each claims of the machine. The longest come first.

A new test program of Cargo's is found by itself. Any other new suite needs a line in `scripts`.
"""

import json
import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PYTHON = ".venv/bin/python"
SILT = "target/debug/silt"
CARGO_FLAGS = ["--workspace", "--locked"]


@dataclass
class Suite:
    name: str
    command: list[str]
    # What it keeps busy on average. These only decide what else may run beside it.
    cores: int = 1
    gigabytes: float = 1
    folder: Path = ROOT
    variables: dict[str, str] = field(default_factory=dict)
    needs_build: bool = True
    # It measures a rate, so nothing else runs beside it.
    is_alone: bool = False
    # A compiler takes every core, so it does not run beside tests that have limits in real time.
    compiles: bool = False
    is_simulated: bool = False

    @property
    def is_real_time(self) -> bool:
        return self.needs_build and not self.compiles and not self.is_simulated

    @property
    def starts_with_the_build(self) -> bool:
        """It may then be the first to want a crate, so it keeps the machine's network."""
        return self.compiles and not self.needs_build

    def answers_to(self, name: str) -> bool:
        """`log.unit` is also chosen by `log`, and by `unit`."""
        return name in (self.name, *self.name.split("."))


def unittests(folder: str, python: str = PYTHON) -> list[str]:
    return [python, "-m", "unittest", "discover", folder]


def scripts(budget_gigabytes: float) -> list[Suite]:
    for_bugs = min(60, budget_gigabytes * 0.55)
    bugs = [PYTHON, "tests/bugs/run.py", SILT, f"--gigabytes={for_bugs:.0f}"]
    # In the build's folder it would wait for the build's lock.
    clippy = ["cargo", "clippy", *CARGO_FLAGS, "--all-targets", "--target-dir=target/clippy", "--", "-D", "warnings"]
    return [
        Suite("doctests", ["cargo", "test", *CARGO_FLAGS, "--offline", "--doc", "--no-fail-fast"], compiles=True),
        Suite("lint.clippy", clippy, cores=8, gigabytes=12, needs_build=False, compiles=True),
        Suite("bugs.crowd", [*bugs, "--part=crowd"], cores=10, gigabytes=for_bugs),
        Suite("dbt", [PYTHON, "tests/dbt/run.py", SILT], cores=2, gigabytes=3),
        Suite("races", [PYTHON, "tests/races/run.py", SILT], cores=3, gigabytes=3),
        Suite("edges", [PYTHON, "tests/differential/edges.py", SILT], cores=6, gigabytes=4),
        Suite("arithmetic", [PYTHON, "tests/differential/arithmetic.py", SILT], cores=2, gigabytes=3),
        Suite("shapes", [PYTHON, "tests/differential/shapes.py", SILT], cores=5, gigabytes=6),
        Suite("tools", unittests("tests/tools", ".venv/tools/bin/python"), cores=2, gigabytes=3),
        Suite("superset", [PYTHON, "tests/superset/run.py", SILT], cores=1, gigabytes=3),
        Suite("watching", unittests("tests/watching"), cores=3, gigabytes=5),
        Suite("peers", unittests("tools/peers"), cores=2, gigabytes=2),
        Suite("written", [PYTHON, "tests/differential/written.py"], needs_build=False),
        Suite("audit", unittests("tests/audit"), needs_build=False),
        Suite("repository", unittests("tests/repository"), needs_build=False),
        Suite("suites", unittests("tools/suites"), needs_build=False),
        Suite("bugs.lists", unittests("tests/bugs"), needs_build=False),
        Suite("planted", [PYTHON, "tests/simulation/random_faults/planted_bugs.py", "--check"], needs_build=False),
        Suite("lint.rustfmt", ["cargo", "fmt", "--all", "--check"], needs_build=False),
        Suite("lint.python", [".ci/lint-python"], needs_build=False),
        Suite("bugs.alone", [*bugs, "--part=alone"], is_alone=True),
    ]


def program(name: str, executable: str, folder: Path) -> Suite:
    """One test program of Cargo's, run as Cargo would run it."""
    suite = Suite(name, [executable], cores=4, gigabytes=2, folder=folder, variables={"CARGO_MANIFEST_DIR": str(folder)})
    if name == "silt.cluster":
        # Its harness has at most ten clusters at a time, which holds only because it is one process.
        suite.cores, suite.gigabytes = 8, 26
    elif name == "simulation.simulation":
        # It would keep every core busy, and starve the suites that run in real time.
        cores = sorted(os.sched_getaffinity(0))[-10:]
        suite.command = ["taskset", "--cpu-list", ",".join(map(str, cores)), executable]
        suite.cores, suite.gigabytes, suite.is_simulated = len(cores), 8, True
    else:
        suite.variables["RUST_TEST_THREADS"] = str(min(suite.cores, len(os.sched_getaffinity(0))))
    return suite


def with_history(cluster: Suite) -> Suite:
    """The cluster tests of faults again, with the default history of tables and of queries."""
    chosen = """
        backups:: ddl_races:: delta_nodes:: durability:: hedging:: keys:: log_disks:: outages:: restores:: rollup_upkeep::
        stores:: zones:: copy_objects::a_load_outlives elastic::a_rolling_restart elastic::the_autoscaler
    """
    # These count all jobs, files or requests, and the history of queries has its own.
    counting = """
        sixteen_clients a_check_names_a_damaged_file an_idle_cluster_puts a_copy_of_generated_keys what_is_warm_on_one_node
        big_tablets_and_busy_ones
    """
    command = [*cluster.command, "--test-threads=5", *chosen.split(), *(f"--skip={test}" for test in counting.split())]
    variables = cluster.variables | {"SILT_TESTS_KEEP_HISTORY": "1"}
    return Suite("silt.with-history", command, cores=4, gigabytes=13, folder=cluster.folder, variables=variables)


def programs(messages: str) -> Iterator[Suite]:
    """The test programs among Cargo's messages."""
    for message in map(json.loads, messages.splitlines()):
        if message["reason"] == "compiler-artifact" and message["profile"]["test"] and message["executable"]:
            folder, target = Path(message["manifest_path"]).parent, message["target"]
            kind = {"lib": "unit", "bin": "bin.unit"}.get(target["kind"][0], target["name"])
            suite = program(f"{folder.name}.{kind}", message["executable"], folder)
            yield suite
            if suite.name == "silt.cluster":
                yield with_history(suite)


def build() -> list[Suite]:
    """Builds the binary and every test program, and returns those."""
    line = ["cargo", "test", *CARGO_FLAGS, "--no-run", "--message-format=json-render-diagnostics"]
    messages = subprocess.run(line, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout
    return sorted(programs(messages), key=lambda suite: (-suite.gigabytes, suite.name))
