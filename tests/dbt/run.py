"""Runs dbt-postgres, unchanged, on a new Silt cluster.

    tests/dbt/run.py target/debug/silt               the example, the project and the basic tests, as in `make test`
    tests/dbt/run.py target/debug/silt whole-suite   all of dbt's suite for adapters, on Silt and on PostgreSQL

- `example` builds `examples/dbt` twice on `silt demo`, while its orders stream in.
- `project` builds `tests/dbt/project` three times on Silt and on PostgreSQL. After each build the two must have the same rows
  and grants, and at the end the same documentation.
- `basic` and `whole-suite` run `test_adapter.py`. A test must pass on Silt if it passes on PostgreSQL, unless
  `known-failures.txt` says why it cannot. The others need another kind of database, or an adapter's own overrides.
"""

import argparse
import collections
import concurrent.futures
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from xml.etree import ElementTree

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
sys.path.append(str(ROOT / "tests/differential"))

from servers import connect, started  # noqa: E402

PROGRAMS = ROOT / ".venv/dbt/bin"
TIMEOUT_SECONDS = 1800
# The suite grants privileges to the roles that these variables name.
ROLES = {f"DBT_TEST_USER_{number}": f"dbt_test_user_{number}" for number in (1, 2, 3)}
# dbt-postgres does not have the macro that this tests, so it fails on PostgreSQL too.
NOT_FOR_POSTGRES = "GetCatalogForSingleRelation"
# A snapshot fills these from the clock, so only whether they are null can be compared.
CLOCK_COLUMNS = {"dbt_scd_id", "dbt_updated_at", "dbt_valid_from", "dbt_valid_to"}


def run(connection, folder, program, *words, **variables):
    """Runs one of dbt's programs against the server of this connection, and keeps all that it writes in the folder."""
    variables |= {"PGPORT": str(connection.info.port), "PGDATABASE": connection.info.dbname}
    variables |= ROLES | {"DO_NOT_TRACK": "1", "PYTHONDONTWRITEBYTECODE": "1"}
    options = {"cwd": folder, "env": os.environ | variables, "timeout": TIMEOUT_SECONDS}
    return subprocess.run([PROGRAMS / program, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)


def dbt(connection, project, folder, *words):
    paths = {"DBT_PROJECT_DIR": project, "DBT_PROFILES_DIR": project, "DBT_TARGET_PATH": folder, "DBT_LOG_PATH": folder}
    result = run(connection, folder, "dbt", *words, **paths)
    assert result.returncode == 0, result.stdout


def documented(folder):
    """The kind, comment and columns of each relation in the documentation that dbt has generated."""
    described = {}
    for node in json.loads(Path(folder, "catalog.json").read_text())["nodes"].values():
        # PostgreSQL's numbers have gaps where columns were dropped, and Silt's types show the digits of a plain NUMERIC.
        columns = sorted(node["columns"].values(), key=lambda column: column["index"])
        columns = [(it["name"], it["type"].replace("numeric(38,16)", "numeric"), it["comment"]) for it in columns]
        described[node["metadata"]["name"]] = (node["metadata"]["type"], node["metadata"]["comment"], columns)
    return described


def check_example(binary, port):
    with tempfile.TemporaryDirectory() as folder:
        command = [binary, "demo", "--rate=100", f"--dir={folder}/silt", f"--port={port}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
            try:
                assert any("psql -h" in line for line in demo.stdout), "the demo ended before it was ready"
                with connect(port, "silt", "60s") as silt:
                    counts = []
                    for _ in range(2):
                        dbt(silt, ROOT / "examples/dbt", folder, "build")
                        counts += silt.execute("SELECT sum(orders) FROM analytics.daily_revenue").fetchone()
                    assert 0 < counts[0] < counts[1], f"the second build added no orders: {counts}"
                    dbt(silt, ROOT / "examples/dbt", folder, "docs", "generate")
                    assert documented(folder)["sales"][0] == "VIEW"
            finally:
                demo.send_signal(signal.SIGINT)
                demo.communicate(timeout=TIMEOUT_SECONDS)


def contents(connection):
    """The rows of each relation that the project has made, and who may read it."""
    found = {}
    listed = "SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema LIKE 'built%'"
    listed += " UNION ALL SELECT schemaname, matviewname FROM pg_matviews WHERE schemaname LIKE 'built%'"
    for schema, name in connection.execute(listed).fetchall():
        rows = connection.execute(f"SELECT * FROM {schema}.{name}")
        names = [column.name for column in rows.description]
        rows = [[value is None if name in CLOCK_COLUMNS else value for name, value in zip(names, row)] for row in rows]
        is_granted = connection.execute(f"SELECT has_table_privilege('dbt_test_user_1', '{schema}.{name}', 'SELECT')")
        found[name] = (names, collections.Counter(map(tuple, rows)), is_granted.fetchone())
    return found


def build_project(connection):
    """Returns all that there is to compare, by the step after which it was read and the name of its relation."""
    found = {}
    with tempfile.TemporaryDirectory() as folder:
        for number in (1, 2, 3):
            variables = ["--vars", json.dumps({"round": number})]
            days = ["--event-time-start=2027-01-01", "--event-time-end=2027-01-04"]
            dbt(connection, HERE / "project", folder, "build", *variables, *days)
            found |= {(f"build {number}", name): it for name, it in contents(connection).items()}
        dbt(connection, HERE / "project", folder, "docs", "generate", "--no-compile", *variables)
        return found | {("docs", name): it for name, it in documented(folder).items()}


def check_project(silt, postgres):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        ours, theirs = pool.map(build_project, [silt, postgres])
    assert ("build 3", "by_check") in theirs and ("docs", "merged") in theirs
    differing = [key for key in sorted(ours.keys() | theirs.keys()) if ours.get(key) != theirs.get(key)]
    assert not differing, "".join(f"\n{key}\n  Silt:       {ours.get(key)}\n  PostgreSQL: {theirs.get(key)}" for key in differing)


def run_suite(connection, chosen=""):
    """Returns the report of each test that failed, or `None` for one that passed. Those that the suite skips are left out."""
    with tempfile.TemporaryDirectory() as folder:
        options = [f"--rootdir={folder}", f"--basetemp={folder}/temporary", f"--junitxml={folder}/report.xml"]
        options += ["--numprocesses=auto", "--maxprocesses=8", "--dist=loadscope"]
        options += ["--tb=short", "-o", "junit_logging=system-out", "-k", chosen]
        result = run(connection, folder, "pytest", *options, HERE / "test_adapter.py")
        assert result.returncode in (0, 1), result.stdout
        reports = {}
        for case in ElementTree.parse(f"{folder}/report.xml").iter("testcase"):
            if case.find("skipped") is None:
                name = f"{case.get('classname').rpartition('.')[2]}::{case.get('name')}"
                has_failed = any(part.tag in ("failure", "error") for part in case)
                reports[name] = reports.get(name) or ("".join(case.itertext()) if has_failed else None)
        return reports


def check_basic(silt, _postgres):
    reports = run_suite(silt, f"Test_basic_ and not {NOT_FOR_POSTGRES}")
    assert not any(reports.values()), "".join(f"\n{name}\n{report}" for name, report in reports.items() if report)
    print(f"All {len(reports)} of dbt's basic tests pass.")


def check_whole_suite(silt, postgres):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        ours, theirs = pool.map(run_suite, [silt, postgres])
    expected = {name for name, report in theirs.items() if not report}
    failed = {name for name in expected if ours[name]}
    print(f"Of {len(theirs)} tests, {len(expected)} pass on PostgreSQL, and {len(expected - failed)} of those on Silt.")
    known = {line for line in (HERE / "known-failures.txt").read_text().splitlines() if line and not line.startswith("#")}
    assert failed <= known, "".join(f"\n{name}\n{ours[name]}" for name in sorted(failed - known))
    assert known <= failed, f"these are no longer known failures: {sorted(known - failed)}"


def main():
    checks = {"project": check_project, "basic": check_basic, "whole-suite": check_whole_suite}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("parts", nargs="*", default=["example", "project", "basic"])
    parser.add_argument("--port", type=int, default=18000, help="the first of 1,000 ports that it may use")
    options = parser.parse_args()
    if "example" in options.parts:
        check_example(options.silt, options.port)
        print("example: passed")
    with started(options.silt, options.port) as servers:
        # Some of the suite's tests know the name of their database.
        with servers.postgres() as postgres:
            postgres.execute("CREATE DATABASE dbt")
        with servers.silt() as silt, servers.postgres("dbt") as postgres:
            silt.execute("ALTER SYSTEM SET silt.foreign_keys = not_enforced")
            for connection, role in itertools.product([silt, postgres], ROLES.values()):
                connection.execute(f"CREATE ROLE {role}")
            for part in [part for part in options.parts if part != "example"]:
                checks[part](silt, postgres)
                print(f"{part}: passed")
        assert not servers.panics(), servers.panics()


if __name__ == "__main__":
    main()
