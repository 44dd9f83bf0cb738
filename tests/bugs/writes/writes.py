"""Writes, transactions, DDL and the protocol (W).

Where PostgreSQL can run the same statements without waiting for a lock, it runs them first, as the control.
"""

import contextlib
import functools
import itertools
import os
import socket
import struct
import threading
import time
import urllib.request
from decimal import Decimal

import psycopg
from harness import Cluster, Postgres, case, lasting, outcome, sharing_case

_schemas = itertools.count()


@functools.cache
def cluster():
    return lasting(Cluster)


@functools.cache
def postgres():
    return lasting(Postgres)


def sessions(server, setup, count=2, nodes=(0,)):
    """Connections that share a new schema, in which `setup` has run."""
    schema = f"s{next(_schemas)}"
    options = {"options": f"-c search_path={schema}"}
    if isinstance(server, Postgres):
        connections = [server.connect(**options) for _ in range(count)]
    else:
        connections = [server.connect(nodes[i % len(nodes)], **options) for i in range(count)]
    connections[0].execute(f"CREATE SCHEMA {schema}; {setup}")
    return connections


def on_both(check):
    """Runs `check(server)` on PostgreSQL, where it must hold, and then on Silt."""
    try:
        check(postgres())
    except AssertionError as error:
        raise RuntimeError(f"the control failed: {error}") from error
    check(cluster())


def failed(result):
    return isinstance(result, str) and (result == "broken connection" or result[:1].isdigit() or result[:2] == "XX")


def refused(result):
    """A clear refusal: unsupported, bad input, a dependency, or a conflict to retry."""
    return failed(result) and result[:2] in ("0A", "22", "23", "25", "2B", "40", "42", "55")


def run(connection, *statements):
    """Whether all of them succeeded. Otherwise the transaction is rolled back."""
    for statement in statements:
        if failed(outcome(connection, statement)):
            outcome(connection, "ROLLBACK")
            return False
    return True


def meanwhile(connection, statement):
    """Runs a statement beside another session's open transaction. A fix may make it wait, so it has a time limit."""
    connection.execute("SET statement_timeout = '5s'")
    succeeded = run(connection, statement)
    connection.execute("RESET statement_timeout")
    return succeeded


def copy_in(connection, statement, data):
    try:
        with connection.cursor() as cursor:
            with cursor.copy(statement) as copy:
                copy.write(data)
            return f"COPY {cursor.rowcount}"
    except psycopg.Error as error:
        return error.sqlstate or "broken connection"


def copy_out(connection, statement):
    try:
        with connection.cursor().copy(statement) as copy:
            return b"".join(bytes(piece) for piece in copy)
    except psycopg.Error as error:
        return error.sqlstate


def in_parallel(work, arguments):
    threads = [threading.Thread(target=work, args=(argument,)) for argument in arguments]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]


# W-1


@case
def a_migration_that_runs_twice_at_once_keeps_the_rows():
    """Two clients run CREATE TABLE IF NOT EXISTS and ADD PRIMARY KEY. The slower one's commit must not empty the table."""
    slow, quick = sessions(cluster(), "")
    migration = ["BEGIN", "CREATE TABLE IF NOT EXISTS t (id INT, v TEXT)", "ALTER TABLE t ADD PRIMARY KEY (id)"]
    assert run(slow, *migration)
    if meanwhile(quick, "; ".join([*migration, "COMMIT"])):
        quick.execute("INSERT INTO t VALUES (1, 'a'), (2, 'b')")
        committed = outcome(slow, "COMMIT")
        rows = outcome(quick, "SELECT id FROM t ORDER BY id")
        assert rows == [(1,), (2,)], f"two rows were acknowledged; after the other {committed} the table has {rows}"


@case
def a_column_that_has_nulls_is_not_made_not_null():
    """The same race with SET NOT NULL, which searched only the transaction's own empty table."""
    slow, quick = sessions(cluster(), "")
    create = "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, v TEXT)"
    assert run(slow, "BEGIN", create, "ALTER TABLE t ALTER v SET NOT NULL")
    if meanwhile(quick, f"{create}; INSERT INTO t VALUES (1, NULL)"):
        outcome(slow, "COMMIT")
        found = outcome(quick, "SELECT count(*) FROM t WHERE v IS NULL"), outcome(quick, "SELECT * FROM t")
        assert found == ([(1,)], [(1, None)]), f"the table has one row, with a null; the queries give {found}"


# W-2


@case
def rows_are_never_committed_under_another_schema():
    """ALTER TABLE IF EXISTS and an INSERT, while another session adds a column and renames the table."""
    with Cluster() as own:
        first, second = sessions(own, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (0)")
        assert run(first, "BEGIN", "ALTER TABLE IF EXISTS t ADD a BIGINT", "INSERT INTO t VALUES (1, 1000000)")
        if not meanwhile(second, "BEGIN; ALTER TABLE t ADD b TEXT; ALTER TABLE t RENAME TO u; COMMIT"):
            return
        committed = outcome(first, "COMMIT")
        second.execute("SET statement_timeout = '20s'")
        rows, checkpoint = outcome(second, "SELECT id FROM u WHERE id = 0"), outcome(second, "CHECKPOINT")
        deltas = [node["state"] for node in own.nodes("delta")]
        assert (rows, checkpoint) == ([(0,)], "CHECKPOINT"), (
            f"after {committed}, the query gives {rows}, CHECKPOINT gives {checkpoint}, and the delta nodes are {deltas}"
        )


# W-3


@sharing_case
def a_write_that_reports_a_changed_result_type_has_written_nothing():
    """A lone INSERT … RETURNING that fails with 0A000, because of a typed parameter, or of an ALTER since it was prepared."""

    def check(server):
        client, other = sessions(server, "CREATE TABLE t (v INT)")
        results = {1: outcome(client, "INSERT INTO t VALUES (1) RETURNING v + %s", (2.5,))}
        prepared = "INSERT INTO t VALUES (%s) RETURNING *"
        client.execute(prepared, (0,), prepare=True)
        other.execute("ALTER TABLE t ADD w INT")
        try:
            results[2] = client.execute(prepared, (2,), prepare=True).fetchall()
        except psycopg.Error as error:
            results[2] = error.sqlstate
        stored = [v for (v,) in outcome(other, "SELECT v FROM t")]
        wrong = {v: result for v, result in results.items() if failed(result) and v in stored}
        assert not wrong, f"these rows are stored, although their statements failed: {wrong}"

    on_both(check)


@case
def a_write_that_times_out_while_returning_has_written_nothing():
    """The client is slow to read the rows of a lone INSERT … RETURNING, so statement_timeout passes."""

    def check(server):
        client, other = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
        client.execute("SET statement_timeout = '6s'")
        client.pgconn.send_query(b"INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series(1, 60000) g RETURNING *")
        time.sleep(7)
        errors = [result.error_field(ord("C")) for result in iter(client.pgconn.get_result, None)]
        count = outcome(other, "SELECT count(*) FROM t")
        assert b"57014" not in errors or count == [(0,)], f"the error was 57014, and the table has {count} rows"

    on_both(check)


# W-4

INJECTION = r"'\'' OR 1 = 1 --'"


@sharing_case
def a_quoted_literal_cannot_inject_sql_into_a_copy_or_a_view():
    """The literal is correctly quoted, and equals no row's value."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (name TEXT); INSERT INTO t VALUES ('secret')")
        copied = copy_out(client, f"COPY (SELECT * FROM t WHERE name = {INJECTION}) TO STDOUT")
        has_view = run(client, f"CREATE VIEW v AS SELECT * FROM t WHERE name = {INJECTION}")
        viewed = outcome(client, "SELECT * FROM v") if has_view else []
        assert (copied == b"" or refused(copied)) and viewed == [], f"COPY gives {copied}, and the view gives {viewed}"

    on_both(check)


@sharing_case
def two_quotes_in_a_literal_stay_two_in_a_copy_a_view_and_a_default():
    """'a''''b' has two quotes in it."""

    def check(server):
        client, _ = sessions(server, "")
        copied = copy_out(client, "COPY (SELECT 'a''''b') TO STDOUT")
        found = {} if refused(copied) else {"COPY": copied.decode().strip()}
        if run(client, "CREATE VIEW v AS SELECT 'a''''b' AS s"):
            found["the view"] = outcome(client, "SELECT s FROM v")[0][0]
        if run(client, "CREATE TABLE t (s TEXT DEFAULT lower('a''''b'))", "INSERT INTO t DEFAULT VALUES"):
            found["the default"] = outcome(client, "SELECT s FROM t")[0][0]
        assert all(text == "a''b" for text in found.values()), f"they give {found}"

    on_both(check)


# W-5


@sharing_case
def a_write_sees_an_alter_that_was_acknowledged_before_it_began():
    """Inside BEGIN, an INSERT into a column that another node has just dropped and added again. It tries 300 times."""
    writer, alterer = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, v INT); CREATE TABLE o (id INT)", nodes=(0, 1))
    for attempt in range(300):
        assert run(writer, "BEGIN", f"INSERT INTO o VALUES ({attempt})")
        alterer.execute("ALTER TABLE t DROP v, ADD v INT")
        if run(writer, f"INSERT INTO t VALUES ({attempt}, 7)", "COMMIT"):
            stored = outcome(alterer, f"SELECT v FROM t WHERE id = {attempt}")
            assert stored == [(7,)], f"in attempt {attempt}, 7 was acknowledged and {stored} is stored"


# W-6


@case
def a_column_migration_loses_no_row_that_is_written_meanwhile():
    """ADD, UPDATE and DROP a column in one transaction. PostgreSQL makes the other writer wait."""
    migrator, writer = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, dollars INT); INSERT INTO t VALUES (1, 5)")
    assert run(migrator, "BEGIN", "ALTER TABLE t ADD cents INT", "UPDATE t SET cents = dollars * 100")
    if meanwhile(writer, "INSERT INTO t VALUES (2, 7)") and run(migrator, "ALTER TABLE t DROP dollars", "COMMIT"):
        rows = outcome(writer, "SELECT * FROM t ORDER BY id")
        assert rows == [(1, 500), (2, 700)], f"both transactions were acknowledged, and the table is {rows}"


@case
def a_table_that_is_rebuilt_loses_no_row_that_is_written_meanwhile():
    """Rename, copy and drop in one transaction. PostgreSQL's RENAME keeps writers out from then on."""
    migrator, writer = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    rebuild = ["ALTER TABLE t RENAME TO old", "CREATE TABLE t (LIKE old INCLUDING ALL)", "INSERT INTO t SELECT * FROM old"]
    assert run(migrator, "BEGIN", *rebuild)
    if meanwhile(writer, "INSERT INTO t VALUES (2)") and run(migrator, "DROP TABLE old", "COMMIT"):
        rows = outcome(writer, "SELECT * FROM t ORDER BY id")
        assert rows == [(1,), (2,)], f"both transactions were acknowledged, and the table is {rows}"


# W-7


@case
def a_lock_holds_for_the_last_statement_of_a_string():
    """Four clients number rows with LOCK and max(id) + 1. Every acknowledged INSERT must add a row."""

    def check(server):
        clients = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY)", count=4, nodes=(0, 1))
        acknowledged = []

        def insert(client):
            for _ in range(60):
                acknowledged.append(run(client, "LOCK t; INSERT INTO t SELECT coalesce(max(id), 0) + 1 FROM t"))

        in_parallel(insert, clients)
        count = outcome(clients[0], "SELECT count(*) FROM t")[0][0]
        assert count == sum(acknowledged), f"{sum(acknowledged)} inserts were acknowledged, and there are {count} rows"

    on_both(check)


@case
def a_lock_holds_for_the_last_statement_of_a_pipeline():
    """LOCK, SELECT and UPDATE in a pipeline. Someone writes the table in between, so one of the two must fail."""
    client, other = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 100)")
    try:
        with client.pipeline():
            client.execute("LOCK t")
            (read,) = client.execute("SELECT v FROM t").fetchone()
            has_added = meanwhile(other, "UPDATE t SET v = v + 50")
            client.execute("UPDATE t SET v = %s", (read + 1,))
    except psycopg.Error:
        return
    rows = outcome(other, "SELECT v FROM t")
    assert not has_added or rows == [(151,)], f"100 + 50 + 1 is {rows}"


# W-8


@case
def a_default_keeps_its_value_when_its_column_is_widened_meanwhile():
    """SET DEFAULT 12.50 in an open transaction, while another session gives the column more decimal places."""
    first, second = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, price NUMERIC(6,2))")
    assert run(first, "BEGIN", "ALTER TABLE t ALTER price SET DEFAULT 12.50")
    meanwhile(second, "ALTER TABLE t ALTER price TYPE NUMERIC(12,4)")
    if run(first, "COMMIT"):
        rows = outcome(second, "INSERT INTO t (id) VALUES (1) RETURNING price")
        assert rows == [(Decimal("12.5"),)], f"the default of 12.50 gives {rows}"


@case
def a_default_of_another_type_never_makes_a_table_unreadable():
    """SET DEFAULT 'none' in an open transaction, while another session replaces the column with a UUID."""
    with Cluster() as own:
        first, second = sessions(own, "CREATE TABLE t (id INT PRIMARY KEY, u TEXT)")
        assert run(first, "BEGIN", "ALTER TABLE t ALTER u SET DEFAULT 'none'")
        meanwhile(second, "ALTER TABLE t DROP u, ADD u UUID")
        outcome(first, "COMMIT")
        second.execute("INSERT INTO t (id) VALUES (1); SET statement_timeout = '15s'")
        rows, checkpoint = outcome(second, "SELECT * FROM t"), outcome(second, "CHECKPOINT")
        assert not failed(rows) and not failed(checkpoint), f"the query gives {rows}, and CHECKPOINT {checkpoint}"


@case
def an_alter_does_not_undo_a_view_that_was_replaced_meanwhile():
    """ADD COLUMN rewrites the view's old text, and its commit puts that back."""
    first, second = sessions(cluster(), "CREATE TABLE t (id INT); INSERT INTO t VALUES (1), (2); CREATE VIEW v AS SELECT * FROM t")
    assert run(first, "BEGIN", "ALTER TABLE t ADD z INT")
    if meanwhile(second, "CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE id = 1"):
        outcome(first, "COMMIT")
        rows = outcome(second, "SELECT * FROM v")
        assert rows == [(1,)], f"the view that shows only row 1 gives {rows}"


@case
def a_view_that_is_made_during_a_rename_keeps_its_column():
    """The renaming transaction has not seen the view, and so does not rewrite it."""
    first, second = sessions(cluster(), "CREATE TABLE t (v INT, secret INT); INSERT INTO t VALUES (5, 99)")
    assert run(first, "BEGIN", "ALTER TABLE t RENAME v TO old_v", "ALTER TABLE t RENAME secret TO v")
    if meanwhile(second, "CREATE VIEW w AS SELECT v FROM t"):
        before = outcome(second, "SELECT * FROM w")
        outcome(first, "COMMIT")
        after = outcome(second, "SELECT * FROM w")
        assert after == before, f"the view gave {before}, and now gives {after}"


# W-9


@case
def on_conflict_keeps_a_column_that_is_added_and_written_meanwhile():
    """SET v = EXCLUDED.v names every column that the table had then. The control's table has one that it does not name."""

    def race(columns):
        first, second = sessions(cluster(), f"CREATE TABLE t (id INT PRIMARY KEY, {columns}); INSERT INTO t (id) VALUES (1)")
        assert run(first, "BEGIN", "INSERT INTO t (id, v) VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET v = EXCLUDED.v")
        has_written = meanwhile(second, "ALTER TABLE t ADD x INT") and meanwhile(second, "UPDATE t SET x = 5")
        outcome(first, "COMMIT")
        return outcome(second, "SELECT x FROM t") if has_written else [(5,)]

    if race("v INT, other INT") != [(5,)]:
        raise RuntimeError("the control failed")
    rows = race("v INT")
    assert rows == [(5,)], f"x = 5 was acknowledged, and x is {rows}"


# W-10

MOST_MIB = 1024 + 100


def peak_mib(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


@case
def partial_updates_do_not_take_a_delta_node_past_its_memory():
    """One transaction of about 15 MB writes 100 rows of 100 kB, and then sets a small column of them 100,000 times."""
    with Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB") as own:
        client, _ = sessions(own, "CREATE TABLE t (id INT PRIMARY KEY, n INT, doc TEXT)")
        pids = [node["pid"] for node in own.nodes("delta")]
        rows = "INSERT INTO t SELECT g, 0, repeat(md5(g::text), 3125) FROM generate_series(1, 100) g"
        updates = """INSERT INTO t (id, n) SELECT 1 + g % 100, g FROM generate_series(1, 100000) g
                     ON CONFLICT (id) DO UPDATE SET n = EXCLUDED.n"""
        if not run(client, "BEGIN", rows, updates, "COMMIT"):
            return
        client.execute("SET statement_timeout = '1s'")
        deadline = time.monotonic() + 100
        try:
            while time.monotonic() < deadline and failed(outcome(client, "SELECT max(n) FROM t")):
                peak = max(map(peak_mib, pids))
                assert peak <= MOST_MIB, f"a delta node with --memory 1GiB has had {peak} MiB, and t cannot be read yet"
        finally:
            own.kill(*own.nodes("delta"))


# W-11


def stays_within_memory(setup, statement):
    """The statement may succeed or fail. Its node is killed as soon as it is past its limit."""
    with Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB") as own:
        client, _ = sessions(own, setup)
        node = own.nodes("query")[0]
        client.execute("SET statement_timeout = '45s'")
        running = threading.Thread(target=outcome, args=(client, statement))
        running.start()
        while running.is_alive() and peak_mib(node["pid"]) <= MOST_MIB:
            time.sleep(0.05)
        peak = peak_mib(node["pid"])
        own.kill(node)
        running.join()
        assert peak <= MOST_MIB, f"a query node with --memory 1GiB had {peak} MiB when it was stopped"


@case
def drawing_defaults_does_not_take_a_query_node_past_its_memory():
    """Thousands of values of an expression default are drawn ahead, however long each is."""
    setup = "CREATE TABLE t (id INT PRIMARY KEY, doc TEXT DEFAULT repeat('x', 300000) || 'y')"
    stays_within_memory(setup, "INSERT INTO t (id) SELECT generate_series(1, 3000)")


@case
def on_conflict_does_not_take_a_query_node_past_its_memory():
    """It copies the stored rows of a whole batch of keys, however wide they are."""
    setup = """CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 6000); COMMIT;
               ALTER TABLE t ADD doc TEXT DEFAULT repeat('x', 400000)"""
    stays_within_memory(setup, "INSERT INTO t SELECT g, '' FROM generate_series(1, 6000) g ON CONFLICT DO NOTHING")


# W-16


@sharing_case
def a_view_keeps_its_meaning_when_a_table_is_altered():
    """None of these changes the names of the view's own columns, so the view is not rewritten."""
    setup = """CREATE TABLE t (id INT, x INT); INSERT INTO t VALUES (1, 1), (2, 2);
               CREATE TABLE u (id INT); INSERT INTO u VALUES (1); CREATE TABLE w (x INT); INSERT INTO w VALUES (5)"""
    changes = [
        ("SELECT t.id FROM t NATURAL JOIN u", "ALTER TABLE u ADD x INT"),
        ("SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE x = 1)", "ALTER TABLE u ADD x INT"),
        ("SELECT id FROM t WHERE EXISTS (SELECT 1 FROM w WHERE x = 1)", "ALTER TABLE w RENAME x TO y"),
        ("SELECT id FROM t WHERE EXISTS (SELECT 1 FROM w WHERE x = 1)", "ALTER TABLE w DROP x"),
        ("SELECT x / 2 AS half FROM t", "ALTER TABLE t ALTER x TYPE NUMERIC(20,2)"),
    ]

    def check(server):
        wrong = []
        for query, alter in changes:
            client, _ = sessions(server, f"{setup}; CREATE VIEW v AS {query}")
            before = outcome(client, "SELECT * FROM v ORDER BY 1")
            outcome(client, alter)
            if (after := outcome(client, "SELECT * FROM v ORDER BY 1")) != before:
                wrong.append(f"{alter}: {before} became {after}")
        assert not wrong, "; ".join(wrong)

    on_both(check)


# W-17


@case
def the_writes_of_a_repeatable_read_transaction_read_one_snapshot():
    """Two INSERT … SELECT of one table, which someone else changes in between."""

    def check(server):
        client, other = sessions(server, "CREATE TABLE t (v INT); INSERT INTO t VALUES (100); CREATE TABLE seen (v INT)")
        if run(client, "BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO seen SELECT v FROM t"):
            other.execute("UPDATE t SET v = 5")
            if run(client, "INSERT INTO seen SELECT v FROM t", "COMMIT"):
                rows = outcome(other, "SELECT v FROM seen")
                assert rows == [(100,), (100,)], f"one transaction has read {rows}"

    on_both(check)


# W-18


@case
def the_statements_of_a_string_take_effect_together():
    """CHECKPOINT, DISCARD TEMP and DISCARD ALL commit what came before them."""

    def check(server):
        client, other = sessions(server, "CREATE TABLE t (s TEXT NOT NULL)")
        for middle in ("CHECKPOINT", "DISCARD TEMP", "DISCARD ALL"):
            assert failed(outcome(client, f"INSERT INTO t VALUES ('{middle}'); {middle}; INSERT INTO t VALUES (NULL)"))
        rows = outcome(other, "SELECT s FROM t")
        assert rows == [], f"every string failed, and these are stored: {rows}"

    on_both(check)


@case
def a_resent_string_with_a_checkpoint_adds_nothing():
    """What follows the CHECKPOINT has lost its sequence number."""
    client, _ = sessions(cluster(), "CREATE TABLE t (v INT)")
    string = """SET LOCAL silt.source = 'checkpointed'; SET LOCAL silt.sequence = 1;
                INSERT INTO t VALUES (1); CHECKPOINT; INSERT INTO t VALUES (2)"""
    if run(client, string, string):
        rows = outcome(client, "SELECT v FROM t ORDER BY v")
        assert rows == [(1,), (2,)], f"the table is {rows}"


# W-19


@sharing_case
def on_conflict_sees_the_with_queries_of_its_statement():
    """A table of the same name is read instead."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1); CREATE TABLE x AS SELECT 100 AS v")
        statement = "WITH x AS (SELECT 7 AS v) INSERT INTO t VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET v = (SELECT v FROM x)"
        if run(client, statement):
            rows = outcome(client, "SELECT v FROM t")
            assert rows == [(7,)], f"it stored {rows}"

    on_both(check)


# W-20


def message(tag, body=b""):
    return tag + struct.pack("!I", len(body) + 4) + body


def exchange(connection, messages):
    """Sends raw messages that end with a Sync, and returns the SQLSTATEs of the errors."""
    with socket.socket(fileno=os.dup(connection.pgconn.socket)) as raw:
        raw.settimeout(60)
        raw.sendall(b"".join(messages))
        replies, errors = raw.makefile("rb"), []
        while True:
            tag, length = struct.unpack("!cI", replies.read(5))
            body = replies.read(length - 4)
            errors += [field[1:].decode() for field in body.split(b"\0") if tag == b"E" and field[:1] == b"C"]
            if tag == b"Z":
                return errors


def parse_bind_execute(sql, oids=(), binary=()):
    values = b"".join(struct.pack("!I", len(value)) + value for value in binary)
    return [
        message(b"P", b"\0" + sql.encode() + b"\0" + struct.pack(f"!H{len(oids)}I", len(oids), *oids)),
        message(b"B", b"\0\0" + struct.pack("!HHH", 1, 1, len(binary)) + values + b"\0\0"),
        message(b"E", b"\0\0\0\0\0"),
    ]


@case
def a_lone_update_never_fails_whatever_comes_before_its_sync():
    """Execute, then Flush (as pg8000 sends) or Close, then Sync. The control has nothing in between."""

    def errors_with(*between):
        clients = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)", count=4)
        errors, messages = [], [*parse_bind_execute("UPDATE t SET n = n + 1"), *between, message(b"S")]
        in_parallel(lambda client: [errors.extend(exchange(client, messages)) for _ in range(25)], clients)
        return errors

    if errors_with():
        raise RuntimeError("the control failed")
    flush, close = errors_with(message(b"H")), errors_with(message(b"C", b"P\0"))
    assert not flush + close, f"of 100 each, {len(flush)} with Flush and {len(close)} with Close failed with {set(flush + close)}"


# W-25


@case
def a_copy_of_generated_keys_commits_in_a_few_rounds_after_an_alter():
    """It proposes the same stale rows again and again, until something else changes the catalog."""
    client, other = sessions(cluster(), "CREATE TABLE t (id SERIAL PRIMARY KEY, v INT)")

    def conflicts():
        text = urllib.request.urlopen(f"http://{cluster().nodes('query')[0]['http']}/metrics").read().decode()
        return sum(int(line.split()[1]) for line in text.splitlines() if line.startswith("silt_txn_conflicts_total"))

    for attempt in range(5):
        before, began = conflicts(), time.monotonic()
        with contextlib.suppress(psycopg.errors.SerializationFailure), client.cursor().copy("COPY t (v) FROM STDIN") as copy:
            copy.write(b"1\n")
            time.sleep(0.2)
            other.execute(f"ALTER TABLE t ADD c{attempt} INT")
        rounds = conflicts() - before
        assert rounds < 10, f"one row took {rounds} rounds, and {time.monotonic() - began:.1f} s"
