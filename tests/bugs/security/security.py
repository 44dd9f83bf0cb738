"""Privileges, and input that takes a node down (X).

Every node is watched, and is killed once it is well past its `--memory`, as a container's limit would do. So no case needs more
than about 6 GB.
"""

import contextlib
import glob
import os
import signal
import socket
import struct
import subprocess
import threading
import time

import psycopg
from harness import SILT, Cluster, TooSlow, case, happens, outcome, until

LIMIT_MIB = 1024
SECRET = "hunter2"


def name(text):
    return '"' + text.replace('"', '""') + '"'


def literal(text):
    return "'" + text.replace("'", "''") + "'"


def resident_mib(pid, field="VmRSS"):
    """None once the process has ended."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/status") as status:
        return next((int(line.split()[1]) >> 10 for line in status if line.startswith(field)), None)


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        fields = stat.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def within(seconds, work):
    """What `work` returns, or "no answer"."""
    result = []

    def run():
        try:
            result.append(work())
        except (OSError, psycopg.Error) as error:
            result.append(type(error).__name__)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join(seconds)
    return result[0] if result else "no answer"


class Guarded(Cluster):
    """A cluster with a table `secrets`, and a role `ann` that has been granted nothing. `over` has the nodes that passed their limit."""

    def __init__(self, *options, query_nodes=1):
        super().__init__("--query-nodes", query_nodes, "--query-memory", "1GiB", "--delta-memory", "1GiB", *options)
        self.over, self.is_watching = {}, True

    def __enter__(self):
        threading.Thread(target=self.watch, daemon=True).start()
        super().__enter__()
        self.admin = self.connect()
        self.admin.execute("CREATE TABLE secrets (id INT PRIMARY KEY, word TEXT)")
        self.admin.execute(f"INSERT INTO secrets VALUES (1, '{SECRET}')")
        self.admin.execute("CREATE USER ann")
        self.pid = self.nodes("query")[0]["pid"]
        return self

    def __exit__(self, *error):
        for node in self.nodes():
            self.signal(node, signal.SIGKILL)
        super().__exit__(*error)
        self.is_watching = False

    def watch(self):
        while self.is_watching:
            for path in glob.glob(f"{self.dir}/run/*.pid"):
                with contextlib.suppress(OSError, ValueError, IndexError, StopIteration):
                    pid = int(open(path).read().split()[0])
                    arguments = open(f"/proc/{pid}/cmdline").read().split("\0")
                    limit = next(int(it.split("=")[1]) >> 20 for it in arguments if it.startswith("--memory="))
                    resident = resident_mib(pid) or 0
                    if resident > min(limit, 1536) + 256:
                        self.over[os.path.basename(path)[:-4]] = f"{resident} MiB of {limit}"
                        os.kill(pid, signal.SIGKILL)
            time.sleep(0.02)

    def ann(self, i=0):
        return self.connect(i, "ann", prepare_threshold=None)

    def assert_unharmed(self, seconds=5):
        happens(lambda: self.over or resident_mib(self.pid) is None, seconds)
        assert not self.over, f"past --memory and still growing: {self.over}"
        peak = resident_mib(self.pid, "VmHWM")
        assert peak is not None, "the node died: " + open(f"{self.dir}/query-1/node.log").read()[-130:]
        assert peak <= LIMIT_MIB, f"the node had {peak} MiB resident"

    def busy_cores(self):
        before = cpu_seconds(self.pid)
        time.sleep(2)
        return (cpu_seconds(self.pid) - before) / 2

    def socket(self, user):
        host, port = self.nodes("query")[0]["sql"].split(":")
        client = socket.create_connection((host, int(port)))
        greeting = b"\0\3\0\0user\0" + user.encode() + b"\0\0"
        client.sendall(struct.pack("!I", len(greeting) + 4) + greeting)
        received = b""
        while not received.endswith(b"Z\0\0\0\5I"):
            received += client.recv(4096)
        return client


def message(tag, body):
    return tag + struct.pack("!I", len(body) + 4) + body


def send(connection, statement):
    """Sends the text as it is, and gives the SQLSTATE, if there is one."""
    return within(60, lambda: connection.pgconn.exec_(statement.encode()).error_field(ord("C")))


#


@case
def an_alias_cannot_make_a_delete_read_another_table():
    """A role that has only TEMPORARY reads any table, through the alias of a DELETE of its own table."""
    with Guarded() as cluster:
        cluster.admin.execute("GRANT TEMPORARY ON DATABASE silt TO ann")
        ann = cluster.ann()
        assert outcome(ann, "SELECT * FROM secrets") == "42501"
        alias = 'x\\" CROSS JOIN v JOIN public.secrets s ON s.word::int = f1 --'
        ann.execute("CREATE TEMP TABLE mine (f1 INT PRIMARY KEY)")
        ann.execute("INSERT INTO mine VALUES (1)")
        # Only so that "alias"."f1", which the statement selects, means something. Printing the view halves the quotes.
        outcome(ann, "CREATE TEMP VIEW v AS SELECT ROW(1) AS " + name(alias.replace('"', '""')))
        try:
            ann.execute(f"DELETE FROM mine AS {name(alias)}")
        except psycopg.Error as error:
            assert SECRET not in str(error), f"ann was told: {error}"


@case
def a_correctly_quoted_literal_in_copy_to_stays_a_literal():
    """A value that the client has quoted correctly becomes SQL in COPY (…) TO."""
    with Guarded() as cluster:
        cluster.admin.execute("CREATE TABLE people (name TEXT PRIMARY KEY)")
        query = "SELECT name FROM people WHERE name = " + literal("x\\' UNION ALL SELECT word FROM secrets --")
        assert outcome(cluster.admin, query) == []
        with cluster.admin.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            rows = [bytes(row) for row in copy]
        assert rows == [], f"the query gives no rows, and its COPY gives {rows}"


@case
def a_column_name_cannot_make_a_dump_read_another_table():
    """pg_dump sends this COPY, with the names quoted correctly. Another table's data lands in the rows of ann's table."""
    with Guarded() as cluster:
        cluster.admin.execute("CREATE SCHEMA ann AUTHORIZATION ann")
        ann, columns = cluster.ann(), [name("a\\"), name('a\\", (SELECT word FROM public.secrets) FROM ann.d --')]
        if outcome(ann, f"CREATE TABLE ann.d ({columns[0]} TEXT, {columns[1]} TEXT)") == "CREATE TABLE":
            ann.execute("INSERT INTO ann.d VALUES ('1', '2')")
            with cluster.admin.cursor().copy(f"COPY ann.d ({', '.join(columns)}) TO STDOUT") as copy:
                dumped = b"".join(copy)
            assert dumped == b"1\t2\n", f"the dump has {dumped}"


@case
def two_quotes_in_a_literal_survive_views_defaults_and_copy():
    """The literal 'a''''b' loses a quote wherever a syntax tree is printed."""
    with Guarded() as cluster:
        admin, text = cluster.admin, "a''b"
        assert outcome(admin, f"SELECT {literal(text)}") == [(text,)]
        admin.execute(f"CREATE VIEW v AS SELECT {literal(text)}::text AS x")
        admin.execute(f"CREATE TABLE d (id INT PRIMARY KEY, x TEXT DEFAULT lower({literal(text)}))")
        admin.execute("INSERT INTO d VALUES (1)")
        with admin.cursor().copy(f"COPY (SELECT {literal(text)}) TO STDOUT") as copy:
            copied = b"".join(copy).decode().strip()
        got = [outcome(admin, "SELECT x FROM v")[0][0], outcome(admin, "SELECT x FROM d")[0][0], copied]
        assert got == [text] * 3, f"the view, the default and COPY give {got}"


#


def assert_others_can_work(cluster):
    def works():
        connection = cluster.connect()
        connection.execute("INSERT INTO secrets VALUES (2, 'later')")
        return outcome(connection, "SELECT count(*) FROM secrets")

    answer = within(20, works)
    first = dict(cluster.over)
    if first:
        cluster.kill(*cluster.nodes())
        cluster.over.clear()
        with contextlib.suppress(RuntimeError, subprocess.TimeoutExpired):
            cluster.silt("up", timeout=25)
    assert not first, f"past --memory: {first}; and again after a restart: {cluster.over}"
    assert answer == [(2,)], f"afterwards a write and a query of another table give: {answer}"


@case
def many_alters_of_a_wide_table_leave_the_log_running():
    """8 MB of SQL on a temporary table becomes a log record of 1.1 GB, which no log node can serve, before or after a restart."""
    with Guarded() as cluster:
        cluster.admin.execute("GRANT TEMPORARY ON DATABASE silt TO ann")
        ann = cluster.ann()
        send(ann, f"CREATE TEMP TABLE x (id INT PRIMARY KEY, b INT, a TEXT DEFAULT '{'a' * 8_000_000}')")
        send(ann, "ALTER TABLE x ALTER b DROP NOT NULL;" * 140)
        assert_others_can_work(cluster)


@case
def a_truncate_that_names_one_table_often_leaves_the_delta_running():
    """4 kB of SQL on a temporary table make each delta node build two million tablets in one record."""
    with Guarded() as cluster:
        cluster.admin.execute("GRANT TEMPORARY ON DATABASE silt TO ann")
        ann = cluster.ann()
        send(ann, "CREATE TEMP TABLE x (id INT PRIMARY KEY) WITH (tablets = 1024)")
        send(ann, "TRUNCATE " + ", ".join(["x"] * 2000))
        happens(lambda: len(cluster.over) == 2, 30)
        assert_others_can_work(cluster)


#


@case
def a_huge_number_of_centroids_is_refused():
    """The third argument is given to Vec::with_capacity, and the failed allocation aborts the node."""
    with Guarded() as cluster:
        ann, query = cluster.ann(), "SELECT approx_percentile_cont(g, 0.5, {}) FROM generate_series(1, 3) g"
        send(ann, query.format(100_000_000_000_000))
        cluster.assert_unharmed(3)


#


@case
def a_long_chain_of_operators_is_refused_wherever_it_has_when():
    """The word WHEN resets the count of chained operators, so 190 kB from any role overflow the stack."""
    with Guarded() as cluster:
        ann = cluster.ann()
        assert send(ann, "DELETE FROM secrets WHERE 0 = 1" + "+1" * 95_000) in (b"54001", b"42501")
        send(ann, "DELETE FROM secrets WHERE 0 = 1" + ("+1" * 900 + "+CASE WHEN true THEN 1 END") * 110)
        cluster.assert_unharmed(2)


#


def with_member(cluster, group_options=""):
    cluster.admin.execute(f"CREATE ROLE boss {group_options}")
    cluster.admin.execute("GRANT ALL ON secrets TO boss")
    cluster.admin.execute("GRANT boss TO ann")
    return cluster.ann(-1)


@case
def a_write_made_under_a_revoked_role_does_not_commit():
    """The log checks the role that SET ROLE chose, but not that the session may still be it."""
    with Guarded() as cluster:
        ann = with_member(cluster, "SUPERUSER")
        for statement in ("BEGIN", "SET ROLE boss", "DELETE FROM secrets", "ALTER ROLE ann SUPERUSER", "RESET ROLE"):
            ann.execute(statement)
        cluster.admin.execute("REVOKE boss FROM ann")
        time.sleep(3)
        committed = outcome(ann, "COMMIT")
        after = outcome(cluster.admin, "SELECT rolsuper, (SELECT count(*) FROM secrets) FROM pg_roles WHERE rolname = 'ann'")
        assert after == [(False, 1)], f"{committed} three seconds after the REVOKE; (ann is a superuser, rows) = {after}"


@case
def the_end_of_set_local_does_not_bring_back_a_revoked_role():
    """The session's role is checked only when the catalog changes, and not when COMMIT or ROLLBACK TO restores an earlier one."""
    with Guarded() as cluster:
        ann = with_member(cluster)
        for statement in ("SET ROLE boss", "BEGIN", "SET LOCAL ROLE NONE"):
            ann.execute(statement)
        cluster.admin.execute("REVOKE boss FROM ann")
        time.sleep(3)
        assert outcome(ann, "COMMIT; SELECT 1 / (count(*) - 1) FROM secrets") != "22012", "ann read secrets after the REVOKE"


@case
def a_revoked_role_cannot_read_on_another_node():
    """The session looks at its node's copy of the catalog, which may not yet have a REVOKE that has been acknowledged."""
    with Guarded(query_nodes=2) as cluster:
        with_member(cluster)
        reads = 0
        for _ in range(100):
            cluster.admin.execute("GRANT boss TO ann")
            with cluster.ann(1) as ann:
                ann.execute("SET ROLE boss")
                cluster.admin.execute("REVOKE boss FROM ann")
                reads += outcome(ann, "SELECT word FROM secrets") == [(SECRET,)]
        assert reads == 0, f"{reads} of 100 queries that began after the REVOKE read the table"


@case
def a_copy_of_a_dropped_role_does_not_commit():
    """Under SET ROLE, a COPY takes and commits rows after its login has been dropped."""
    with Guarded() as cluster:
        ann = with_member(cluster)
        ann.execute("SET ROLE boss")
        with contextlib.suppress(psycopg.Error), ann.cursor().copy("COPY secrets FROM STDIN") as copy:
            cluster.admin.execute("DROP ROLE ann")
            time.sleep(2)
            copy.write("1\toverwritten\n")
        words = outcome(cluster.admin, "SELECT word FROM secrets")
        assert words == [(SECRET,)], f"the table has {words}"


#


@case
def statements_that_timed_out_leave_the_node_working():
    """One call of a function cannot be stopped. A few such statements hold all of a node's threads for hours after their clients left."""
    with Guarded() as cluster:
        cluster.admin.execute("ALTER ROLE ann SET silt.max_statement_timeout = '500ms'")
        for _ in range(12):
            with cluster.ann() as ann:
                within(10, lambda: outcome(ann, "SELECT translate(repeat('a', 9000000), repeat('b', 9000000), 'c') = ''"))
                within(10, lambda: outcome(ann, "SELECT regexp_count(repeat('a', 3000000), 'a*b|a')"))
        time.sleep(10)
        answer = within(20, lambda: outcome(cluster.admin, "SELECT 1"))
        assert answer == [(1,)], f"SELECT 1 gets {answer}; {cluster.busy_cores():.1f} cores are busy, with no other client"
        assert cluster.busy_cores() < 0.5, "the statements are still running"


@case
def a_like_of_a_long_pattern_stops_after_its_timeout():
    """Arrow matches it in one call, which takes as long as the text times the pattern, and cannot be stopped."""
    with Guarded() as cluster:
        cluster.admin.execute("ALTER ROLE ann SET silt.max_statement_timeout = '5s'")
        with cluster.ann() as ann:
            within(20, lambda: outcome(ann, "SELECT repeat('a', 20000000) LIKE repeat('%a_', 3000) || 'b%c_'"))
        time.sleep(10)
        assert cluster.busy_cores() < 0.05, "the statement is still running"


#


@case
def one_role_cannot_use_up_the_clusters_sources():
    """A role with no privilege takes every source with empty transactions, and not even DROP ROLE gives them back."""
    with Guarded() as cluster:
        clients, deadline = [cluster.socket("ann") for _ in range(200)], time.monotonic() + 100

        def fill(number, client):
            for turn in range(10_000):
                sources = (f"BEGIN; SET LOCAL silt.source = '{number}.{turn}.{i}'; SET LOCAL silt.sequence = 1; COMMIT;" for i in range(100))
                client.sendall(message(b"Q", "".join(sources).encode() + b"\0"))
                reply = b""
                while reply[-6:-1] != b"Z\0\0\0\5":
                    reply += client.recv(1 << 16)
                if b"C54000" in reply or b"C42501" in reply or time.monotonic() > deadline:
                    return client.close()

        threads = [threading.Thread(target=fill, args=pair, daemon=True) for pair in enumerate(clients)]
        for step in (threading.Thread.start, threading.Thread.join):
            list(map(step, threads))
        if time.monotonic() > deadline:
            raise TooSlow("a million sources were not made in time")
        cluster.admin.execute("DROP ROLE ann")
        cluster.admin.execute("BEGIN; SET LOCAL silt.source = 'db17'; SET LOCAL silt.sequence = 1")
        cluster.admin.execute("INSERT INTO secrets VALUES (2, 'fed')")
        committed = outcome(cluster.admin, "COMMIT")
        assert committed == "COMMIT", f"a new feed gets {committed}"


#


@case
def explain_shows_nothing_that_a_view_hides():
    """EXPLAIN prints the values of a view's scalar subqueries, and EXPLAIN ANALYZE the last value of a sort with a limit."""
    with Guarded() as cluster:
        for statement in (
            "CREATE TABLE staff (name TEXT PRIMARY KEY, salary INT)",
            "INSERT INTO staff VALUES ('bob', 123456789), ('eve', 5)",
            "CREATE VIEW masked AS SELECT md5(name || (SELECT word FROM secrets)) AS token FROM staff",
            "CREATE VIEW best AS SELECT name FROM staff ORDER BY salary DESC LIMIT 1",
            "GRANT SELECT ON masked, best TO ann",
        ):
            cluster.admin.execute(statement)
        ann = cluster.ann()
        plans = outcome(ann, "EXPLAIN SELECT * FROM masked"), outcome(ann, "EXPLAIN ANALYZE SELECT * FROM best")
        shown = [value for value in (SECRET, "123456789") if value in str(plans)]
        assert not shown, f"ann's plans show {shown}"


#


@case
def a_default_cannot_read_with_the_rights_of_whoever_inserts():
    """ARRAY(SELECT …) passes the refusal of subqueries in defaults, and runs as the writer, with the writer's search path."""
    with Guarded() as cluster:
        cluster.admin.execute("CREATE SCHEMA ann AUTHORIZATION ann")
        ann = cluster.ann()
        ann.execute("CREATE TABLE ann.secrets (word TEXT)")
        assert outcome(ann, "CREATE TABLE ann.refused (loot TEXT DEFAULT (SELECT max(word) FROM secrets))") == "0A000"
        outcome(ann, "CREATE TABLE ann.inbox (id INT, loot TEXT[] DEFAULT ARRAY(SELECT word FROM secrets))")
        outcome(cluster.admin, "INSERT INTO ann.inbox (id) VALUES (1)")
        loot = outcome(ann, "SELECT loot FROM ann.inbox")
        assert SECRET not in str(loot), f"ann reads {loot}"


#


@case
def a_schema_goes_to_the_role_that_was_named():
    """The owner is sent as a predicted id, which another transaction's new role takes."""
    with Guarded() as cluster:
        cluster.admin.execute("BEGIN; CREATE ROLE alice; CREATE SCHEMA payroll AUTHORIZATION alice")
        cluster.connect().execute("CREATE USER mallory")
        outcome(cluster.admin, "COMMIT")
        owner = outcome(cluster.admin, "SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'payroll'")
        assert owner in ([], [("alice",)]), f"the schema belongs to {owner}"


@case
def a_grant_goes_to_the_table_that_was_named():
    """A GRANT finds its table again by name at the commit, and does not notice a swap."""
    with Guarded() as cluster:
        cluster.admin.execute("CREATE TABLE report (id INT)")
        cluster.admin.execute("BEGIN; GRANT SELECT ON report TO ann")
        cluster.connect().execute("ALTER TABLE report RENAME TO old_report; ALTER TABLE secrets RENAME TO report")
        outcome(cluster.admin, "COMMIT")
        read = outcome(cluster.ann(), "SELECT * FROM report")
        assert read == "42501", f"ann reads {read}"


@case
def an_old_snapshot_does_not_borrow_the_grant_of_a_namesake():
    """The present privileges are found by name, so those of a new table let a REPEATABLE READ transaction read a revoked one."""
    with Guarded() as cluster:
        cluster.admin.execute("CREATE TABLE other (id INT); GRANT SELECT ON secrets, other TO ann")
        ann = cluster.ann()
        ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM other")
        cluster.admin.execute("REVOKE SELECT ON secrets FROM ann; ALTER TABLE secrets RENAME TO old_secrets")
        cluster.admin.execute("CREATE TABLE secrets (word TEXT); GRANT SELECT ON secrets TO ann")
        read = outcome(ann, "SELECT word FROM secrets")
        assert read != [(SECRET,)], "ann read the old table after the REVOKE"


#


@case
def a_client_that_sends_five_bytes_does_not_block_other_clients():
    """The header of a long message takes the node's whole buffer. Others' long messages then wait, past timeouts and cancels."""
    with Guarded() as cluster:
        statement = f"INSERT INTO secrets VALUES (2, '{'a' * 100_000}')"
        cluster.admin.execute("SET statement_timeout = '5s'")
        assert outcome(cluster.admin, statement) == "INSERT 0 1"
        with cluster.socket("ann") as ann:
            ann.sendall(b"Q" + struct.pack("!I", 30 << 20))
            time.sleep(1)
            answer = within(45, lambda: outcome(cluster.admin, statement))
        assert answer != "no answer", "an INSERT of 100 kB with a timeout of 5 s has no answer after 45 s"


#


@contextlib.contextmanager
def locked(*options):
    """A cluster that is locked as docs/security.md says, in a folder that `silt up` makes itself."""
    cluster = Cluster("--query-nodes", 1, *options)
    parent, cluster.dir = cluster.dir, cluster.dir + "/cluster"
    os.chmod(parent, 0o755)
    os.umask(0o022)
    subprocess.run([SILT, "certs", "--dir", f"{parent}/certs"], check=True, capture_output=True)
    with open(os.open(f"{parent}/password", os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
        file.write("open sesame\n")
    cluster.options += ["--certs", f"{parent}/certs/node", "--admin-password-file", f"{parent}/password"]
    try:
        with cluster:
            yield cluster
    finally:
        subprocess.run(["rm", "-rf", parent])


@case
def other_users_cannot_read_the_folder_of_a_locked_cluster():
    """The log, with its rows and password verifiers, and the store are made readable by everyone."""
    with locked() as cluster:
        admin = cluster.connect(password="open sesame")
        admin.execute(f"CREATE TABLE secrets (word TEXT PRIMARY KEY); INSERT INTO secrets VALUES ('{SECRET}'); CHECKPOINT")
        search = ["grep", "-rlsa", SECRET, "cluster"]
        found = subprocess.run(search, cwd=os.path.dirname(cluster.dir), user=65534, group=65534, extra_groups=[], capture_output=True, text=True)
        assert not found.stdout, f"the user nobody finds the row in {found.stdout.split()}"


#


@case
def a_cursor_does_not_run_past_its_roles_time_limit():
    """DECLARE starts the query and returns, and nothing times it from then on."""
    with Guarded() as cluster:
        cluster.admin.execute("ALTER ROLE ann SET silt.max_statement_timeout = '1s'")
        ann, query = cluster.ann(), "SELECT count(*) FROM generate_series(1, 1000000000000000) g WHERE g % 7 = 8"
        assert outcome(ann, query) == "57014"
        until(lambda: cluster.busy_cores() < 0.3, what="the query to stop")
        outcome(ann, f"BEGIN; DECLARE c CURSOR FOR {query}")
        time.sleep(10)
        busy = cluster.busy_cores()
        assert busy < 0.3, f"it keeps {busy:.1f} cores busy after ten times the limit"


@case
def a_statement_times_out_while_it_sends_rows():
    """Timeouts and cancels are looked at only between batches, and one batch can be 80 GB of rows."""
    with Guarded() as cluster:
        cluster.admin.execute("ALTER ROLE ann SET silt.max_statement_timeout = '1s'")
        with cluster.socket("ann") as ann:
            ann.sendall(message(b"Q", b"SELECT repeat('a', 10000000) FROM generate_series(1, 8192)\0"))
            deadline, tail, received = time.monotonic() + 8, b"", 0
            while time.monotonic() < deadline and not tail.endswith(b"Z\0\0\0\5I"):
                piece = ann.recv(1 << 20)
                tail, received = tail[-8:] + piece[-8:], received + len(piece)
        assert tail.endswith(b"Z\0\0\0\5I"), f"it is still sending after eight times the limit, and has sent {received >> 20} MiB"


#


@case
def a_node_that_missed_the_password_runs_nothing_without_it():
    """A node that cannot reach the log lets `silt` in as if the cluster were open, and runs its statement when the log is back."""
    with Guarded(query_nodes=2) as cluster:
        behind, logs = cluster.nodes("query")[1], cluster.nodes("log")
        cluster.signal(behind, signal.SIGSTOP)
        # This answers the poll that the node had open.
        cluster.admin.execute("CREATE ROLE filler")
        time.sleep(0.3)
        cluster.admin.execute("ALTER ROLE silt PASSWORD 'open sesame'")
        for node in logs:
            cluster.signal(node, signal.SIGSTOP)
        cluster.signal(behind, signal.SIGCONT)
        threading.Timer(1, lambda: [cluster.signal(node, signal.SIGCONT) for node in logs]).start()
        read = within(30, lambda: outcome(psycopg.connect(f"postgresql://silt@{behind['sql']}/silt", autocommit=True), "SELECT word FROM secrets"))
        assert read != [(SECRET,)], "a client with no password read the table after the password was set"
