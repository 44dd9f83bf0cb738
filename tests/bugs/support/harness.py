"""What the cases share: a real cluster, and a real PostgreSQL as the judge. `run.py` calls `main`, in namespaces, for each case.

A case is a function marked `@case` that asserts the *right* behaviour, with a message. So it is broken while its bug is there, and
holds once that is fixed. An `assert` with no message only checks the set-up. If that fails, or anything else is raised, the case
has met an error, and proves nothing.
"""

import contextlib
import faulthandler
import importlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

import psycopg

SILT = os.path.abspath(os.environ.get("SILT", "target/debug/silt"))
at_the_end = contextlib.ExitStack()  # For servers that last as long as their case.
lent_servers = {}  # A cluster and a PostgreSQL from shared_servers.py, under the cluster's options.
_postgreses = itertools.count()
_ports = itertools.cycle(range(10_000, 30_000, 1000))


class TooSlow(Exception):
    """The machine cannot make the load that the case needs, so the case is skipped."""


class MissedTrigger(Exception):
    """The case has seen that its set-up lost a race which it cannot control, and has yet to assert anything. So it is set up again.

    Raise it only for that exact condition, and never for a wait that ran out or an error of Silt's.
    """


def until(condition, seconds=60, what="the condition"):
    """Waits for a step of the set-up, and gives its value. A case that tests for a hang should assert on `happens` instead."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return value


def happens(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def has_stopped(pid):
    """Whether a SIGSTOP has taken effect. A thread first ends the call to the disk that it is in."""
    try:
        return all(path.read_text().rpartition(") ")[2][0] in "TZ" for path in Path(f"/proc/{pid}/task").glob("*/stat"))
    except OSError:
        return False


def outcome(connection, statement, parameters=None):
    """The rows of a query, the tag of any other statement, or the SQLSTATE of its error."""
    try:
        cursor = connection.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "broken connection"


class Cluster:
    """`silt up` with these options, in a folder that is removed afterwards unless KEEP=1."""

    def __init__(self, *options):
        self.dir = tempfile.mkdtemp(prefix="silt-")
        self.options = ["--port", next(_ports), *options]
        for flag in ("--query-memory", "--delta-memory"):
            if flag not in options:
                self.options += [flag, "2GiB"]

    def __enter__(self):
        self.up()
        return self

    def __exit__(self, *_):
        for node in self.nodes():
            if node["state"] != "down":
                self.signal(node, signal.SIGCONT)
        subprocess.run([SILT, "down", "--now", "--dir", self.dir], capture_output=True, timeout=120)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def silt(self, verb, *arguments, timeout=180):
        line = [SILT, verb, "--dir", self.dir, *map(str, arguments)]
        done = subprocess.run(line, capture_output=True, text=True, timeout=timeout)
        if done.returncode:
            raise RuntimeError(f"silt {verb} failed: {done.stderr.strip()[-600:]}")
        return done.stdout

    def up(self):
        self.silt("up", *self.options)

    def status(self):
        return json.loads(self.silt("status", "--json"))

    def nodes(self, role=None):
        return [node for node in self.status()["nodes"] if role in (None, node["role"])]

    def leader(self):
        """Waits for one, since a busy machine can cause an election at any time."""
        return until(lambda: next((node for node in self.nodes("log") if node["leader"]), None), what="a leader")

    def connect(self, i=0, user="silt", **options):
        address = self.nodes("query")[i]["sql"]
        return psycopg.connect(f"postgresql://{user}@{address}/silt", autocommit=True, **options)

    def signal(self, node, number):
        try:
            if node["pid"]:
                os.kill(node["pid"], number)
        except ProcessLookupError:
            pass

    def pause(self, *nodes):
        """Their files do not change once it has returned."""
        for node in nodes:
            self.signal(node, signal.SIGSTOP)
        until(lambda: all(has_stopped(node["pid"]) for node in nodes if node["pid"]), what="the pause")

    def kill(self, *nodes):
        for node in nodes:
            self.signal(node, signal.SIGKILL)
        names = {node["name"] for node in nodes}
        until(lambda: all(n["state"] == "down" for n in self.nodes() if n["name"] in names), what="the kill")

    def store_faults(self, **faults):
        url = self.status()["emulator"]["url"] + "/_emulator/faults"
        urllib.request.urlopen(urllib.request.Request(url, json.dumps(faults).encode(), method="PUT"), timeout=10).read()


class Postgres:
    """PostgreSQL 15, with the locale that Silt documents."""

    programs = "/usr/lib/postgresql/15/bin"

    def initialise(self):
        self.dir, self.port = tempfile.mkdtemp(prefix="silt-pg-"), next(_ports)
        shutil.chown(self.dir, "postgres")
        blank = os.environ.get("SILT_HEAD_START") and Path(os.environ["SILT_HEAD_START"], f"postgres-{next(_postgreses)}")
        if blank and blank.exists() and self.programs == Postgres.programs:
            subprocess.run(["cp", "-a", f"{blank}/.", self.dir], check=True)
        else:
            self._run("initdb", "-U", "silt", "-A", "trust", "--locale", "C.UTF-8", "--no-sync")

    def __enter__(self):
        self.initialise()
        self._run("pg_ctl", "-w", "-l", f"{self.dir}/log", "-o", f"-p {self.port} -k '' -c fsync=off -c timezone=UTC", "start")
        return self

    def __exit__(self, *_):
        self._run("pg_ctl", "-m", "immediate", "stop")
        shutil.rmtree(self.dir, ignore_errors=True)

    def _run(self, program, *arguments):
        path = f"{self.programs}/{program}"
        subprocess.run([path, "-D", self.dir, *arguments], user="postgres", cwd="/", check=True, capture_output=True)

    def connect(self, user="silt", **options):
        return psycopg.connect(f"postgresql://{user}@127.0.0.1:{self.port}/postgres", autocommit=True, **options)


def case(function):
    function.is_case = True
    return function


def sharing_case(function):
    """A case that only sends SQL, to servers that `lasting` gives it. They are empty, but other cases may have used them."""
    function.shared_options = ()
    return case(function)


def lasting(kind):
    """A `Cluster` with no options, or a `Postgres`, for the rest of the case."""
    return next((it for it in lent_servers.get((), []) if type(it) is kind), None) or at_the_end.enter_context(kind())


def verdict_of(function):
    """One of `holds`, `broken`, `slow`, `missed` and `error`, and why."""
    try:
        function()
        return "holds", ""
    except TooSlow as error:
        return "slow", str(error)
    except MissedTrigger as error:
        return "missed", str(error)
    except Exception as error:
        traceback.print_exc()
        if isinstance(error, AssertionError) and error.args:
            return "broken", str(error)
        return "error", repr(error)


def judge(name, report):
    """Runs a case, and adds a line to the report."""
    module, function = name.split(".")
    began = time.monotonic()
    faulthandler.dump_traceback_later(300)  # If it is ended for hanging, its output says where.
    verdict = verdict_of(getattr(importlib.import_module(module), function))
    with open(report, "a") as file:
        print(json.dumps([time.monotonic() - began, *verdict]), file=file)


def main():
    report, name = sys.argv[1:]
    judge(name, report)
    # The end of the namespaces ends every server and thread, and `run.py` removes their folders.
    os._exit(0)
