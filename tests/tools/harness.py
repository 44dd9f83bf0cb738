"""One Silt cluster and one PostgreSQL with the same schema, which all the tests of this folder share.

Most tests give a tool the same job on both servers, and compare what it saw. `SILT` names the binary. To debug against servers
that are already running, set `SILT_TOOLS_PORTS` to Silt's port and PostgreSQL's.
"""

import atexit
import contextlib
import dataclasses
import functools
import os
import subprocess
import sys
import unittest
from pathlib import Path

import psycopg

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
# What `.ci/install-tools` has installed for these tests.
INSTALLED = ROOT / ".venv/tools"
sys.path.append(str(ROOT / "tests/differential"))

import servers  # noqa: E402


@dataclasses.dataclass(frozen=True)
class Server:
    port: int
    database: str = "silt"
    user: str = "silt"

    def url(self, scheme="postgresql"):
        return f"{scheme}://{self.user}@127.0.0.1:{self.port}/{self.database}"

    def connect(self):
        return psycopg.connect(self.url(), autocommit=True)

    def execute(self, script):
        with self.connect() as connection:
            for statement in filter(str.strip, script.split(";\n")):
                connection.execute(statement)

    def texts(self, sql):
        """The rows of a query, as the server writes them."""
        with self.connect() as connection:
            answer = servers.ask(connection, sql)
        if answer.state:
            raise AssertionError(f"{answer.state} {answer.message}\n{sql}")
        return answer.rows

    def psql(self, *commands):
        return run("psql", self.url(), "-XAq", "-v", "ON_ERROR_STOP=1", *(f"--command={it}" for it in commands))


def run(*command, stdin=None, **environment):
    """Returns what a program prints, and fails with its errors if it fails."""
    done = subprocess.run(
        list(map(str, command)), input=stdin, env=os.environ | environment, capture_output=True, text=True, timeout=240
    )
    if done.returncode:
        raise AssertionError(f"{command[0]} failed:\n{done.stdout[-2000:]}\n{done.stderr[-4000:]}")
    return done.stdout


@functools.cache
def both():
    """Silt and PostgreSQL. They start when they are first asked for, and stop when the process ends."""
    if ports := os.environ.get("SILT_TOOLS_PORTS"):
        silt, postgres = (Server(int(port)) for port in ports.split())
    else:
        stack = contextlib.ExitStack()
        atexit.register(stack.close)
        port = int(os.environ.get("SILT_TOOLS_FIRST_PORT", 18000))
        stack.enter_context(servers.started(os.environ.get("SILT", ROOT / "target/debug/silt"), port))
        silt, postgres = Server(port), Server(port + servers.POSTGRES_PORT_OFFSET)
        dataclasses.replace(postgres, database="postgres").execute("CREATE DATABASE silt")
    for server in silt, postgres:
        server.execute((HERE / "shop.sql").read_text())
    return silt, postgres


class ToolTest(unittest.TestCase):
    maxDiff = None

    @classmethod
    def setUpClass(cls):
        cls.silt, cls.postgres = both()

    def setUp(self):
        """A test makes its tables in the schema `scratch`, which is empty when it begins."""
        for server in both():
            server.execute("DROP SCHEMA IF EXISTS scratch CASCADE;\nCREATE SCHEMA scratch")

    def assert_same(self, job):
        """Runs a job on both servers, checks that it saw something and that it saw the same, and returns that."""
        expected = job(self.postgres)
        self.assertTrue(expected, "the job saw nothing on PostgreSQL")
        self.assertEqual(job(self.silt), expected)
        return expected
