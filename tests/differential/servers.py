"""A new Silt cluster and a new PostgreSQL, side by side, for as long as a comparison lasts."""

import contextlib
import dataclasses
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus

# PostgreSQL listens this far above Silt's first port, beyond those that the cluster takes.
POSTGRES_PORT_OFFSET = 999


@dataclasses.dataclass(frozen=True)
class Servers:
    binary: str
    folder: str
    port: int
    silt_options: tuple = ()

    def silt(self, timeout="30s"):
        return connect(self.port, "silt", timeout)

    def postgres(self, database="postgres", timeout="30s"):
        return connect(self.port + POSTGRES_PORT_OFFSET, database, timeout)

    def start_silt(self):
        """Starts the cluster, or those of its nodes that have died."""
        command = [self.binary, "up", "--dir", f"{self.folder}/silt", "--port", str(self.port), *self.silt_options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def panics(self):
        logs = (path.read_text(errors="replace") for path in Path(self.folder).glob("silt/*/node.log"))
        return [line[line.index("panicked") :][:300] for log in logs for line in log.splitlines() if "panicked" in line]


@contextlib.contextmanager
def started(binary, port, silt_options=()):
    programs = "/usr/lib/postgresql/15/bin"
    # PostgreSQL will not run as root.
    user = {"user": "postgres"} if os.geteuid() == 0 else {}
    with tempfile.TemporaryDirectory() as folder:
        servers, data = Servers(os.path.abspath(binary), folder, port, tuple(silt_options)), f"{folder}/postgres"

        def postgres(program, *words, check=True):
            command = [f"{programs}/{program}", "-D", data, *words]
            subprocess.run(command, check=check, stdout=subprocess.DEVNULL, cwd="/", **user)

        if user:
            shutil.chown(folder, "postgres")
        try:
            postgres("initdb", "-U", "silt", "-A", "trust", "-E", "UTF8", "--locale=C", "--lc-ctype=C.UTF-8", "--no-sync")
            options = f"-p {port + POSTGRES_PORT_OFFSET} -h 127.0.0.1 -k '' -c fsync=off -c jit=off -c log_min_messages=fatal"
            postgres("pg_ctl", "-o", options, "-l", f"{data}/log", "start")
            servers.start_silt()
            yield servers
        finally:
            subprocess.run([binary, "down", "--now", "--dir", f"{folder}/silt"], stdout=subprocess.DEVNULL)
            postgres("pg_ctl", "-m", "immediate", "stop", check=False)


def connect(port, database, timeout):
    options = f"-c statement_timeout={timeout} -c TimeZone=UTC"
    return psycopg.connect(
        host="127.0.0.1", port=port, user="silt", dbname=database, options=options, autocommit=True, prepare_threshold=None
    )


@dataclasses.dataclass
class Answer:
    """Either the OIDs of the columns' types and rows of text, or a SQLSTATE and a message."""

    types: list = None
    rows: list = None
    state: str = None
    message: str = None


def ask(connection, sql):
    result = connection.pgconn.exec_(sql.encode())
    if result.status not in (ExecStatus.TUPLES_OK, ExecStatus.COMMAND_OK):
        state, message = map(result.error_field, (DiagnosticField.SQLSTATE, DiagnosticField.MESSAGE_PRIMARY))
        return Answer(state=(state or b"08006").decode(), message=(message or b"").decode(errors="replace")[:200])

    def cell(row, column):
        value = result.get_value(row, column)
        return value if value is None else value.decode(errors="replace")

    columns = range(result.nfields)
    rows = [[cell(row, column) for column in columns] for row in range(result.ntuples)]
    return Answer([result.ftype(column) for column in columns], rows)
