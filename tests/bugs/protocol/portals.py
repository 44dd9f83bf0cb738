"""Prepared statements, portals and the settings of a session, as drivers use them."""

import itertools
import socket
import struct

from harness import Cluster, Postgres, case, outcome


class Wire:
    """Sends the protocol's messages as they are given."""

    def __init__(self, cluster):
        host, port = cluster.nodes("query")[0]["sql"].split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=30)
        self.input = self.socket.makefile("rb")
        greeting = struct.pack("!I", 196608) + b"user\0silt\0\0"
        self.socket.sendall(struct.pack("!I", len(greeting) + 4) + greeting)
        self.replies()

    def send(self, *messages):
        """The fields of the rows that come before the next `ReadyForQuery`, or the SQLSTATE of an error."""
        self.socket.sendall(b"".join(it[:1] + struct.pack("!I", len(it) + 3) + it[1:] for it in messages))
        return self.replies()

    def replies(self):
        rows, error = [], None
        while True:
            tag, length = struct.unpack("!cI", self.input.read(5))
            body = self.input.read(length - 4)
            if tag == b"Z":
                return error or rows
            if tag == b"E":
                error = next(it[1:].decode() for it in body.split(b"\0") if it[:1] == b"C")
            if tag == b"D":
                row, body = [], body[2:]
                while body:
                    size = max(0, struct.unpack("!i", body[:4])[0])
                    row, body = [*row, body[4 : 4 + size]], body[4 + size :]
                rows.append(tuple(row))


def after_a_change(query, describe, change):
    with Cluster() as cluster:
        other, wire = cluster.connect(), Wire(cluster)
        other.execute("CREATE TABLE acct (id int PRIMARY KEY, balance int, debt int); INSERT INTO acct VALUES (1, 1234, 7)")
        in_binary = b"B\0s\0\0\0\0\0\0\1\0\1"
        before = wire.send(b"Ps\0" + query + b"\0\0\0", in_binary, describe, b"E\0\0\0\0\0", b"S")
        assert len(before) == 1
        other.execute(change)
        return before, wire.send(in_binary, b"E\0\0\0\0\0", b"S")


@case
def a_statement_whose_portal_was_described_keeps_its_types():
    """JDBC describes only the first portal of a named statement. It read 0 from the first four of the eight bytes."""
    before, after = after_a_change(b"SELECT balance FROM acct", b"DP\0", "ALTER TABLE acct ALTER balance TYPE bigint")
    assert after in (before, "0A000"), f"it was described as an int4, and now sends {after}"


@case
def a_described_statement_keeps_the_names_of_its_columns():
    """asyncpg, pgx and JDBC go on calling the second column `balance`."""
    change = "ALTER TABLE acct DROP balance; ALTER TABLE acct ADD note int DEFAULT 9"
    before, after = after_a_change(b"SELECT * FROM acct", b"DSs\0", change)
    assert after in (before, "0A000"), f"it was described as (id, balance, debt), and now sends (id, debt, note): {after}"


@case
def a_portal_does_not_see_the_writes_that_follow_its_bind():
    """asyncpg's `await connection.cursor(…)` sends only `Bind` and `Sync`."""
    with Cluster() as cluster:
        wire = Wire(cluster)
        cluster.connect().execute("CREATE TABLE q (id int PRIMARY KEY); INSERT INTO q VALUES (1), (2)")
        assert wire.send(b"QBEGIN\0") == []
        assert wire.send(b"Ps\0SELECT id FROM q ORDER BY id\0\0\0", b"DSs\0", b"Bp\0s\0\0\0\0\0\0\0", b"S") == []
        deleted = wire.send(b"QDELETE FROM q\0")
        rows = wire.send(b"Ep\0\0\0\0\x0a", b"S")
        assert "0A000" in (deleted, rows) or rows == [(b"1",), (b"2",)], f"the cursor was opened before the DELETE, and gave {rows}"


@case
def a_portal_sends_nothing_in_a_failed_block_and_fetches_only_once():
    with Cluster() as cluster:
        wire = Wire(cluster)
        assert wire.send(b"QBEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 9)\0") == []
        fetch, execute = [b"P\0FETCH 2 c\0\0\0", b"Bf\0\0\0\0\0\0\0\0"], b"Ef\0\0\0\0\0"
        assert wire.send(b"QSAVEPOINT s\0") == []
        assert wire.send(*fetch, execute, b"S") == [(b"1",), (b"2",)]
        again = wire.send(execute, b"S")
        assert again in ([], "55000"), f"the portal of a FETCH ran again, and gave {again}"
        assert wire.send(b"QSELECT 1 / 0\0") in ("22012", "25P02")
        rows = wire.send(b"Ec\0\0\0\0\1", b"S")
        assert rows == "25P02", f"a failed block gave {rows}"
        assert wire.send(b"QROLLBACK TO s\0") == []
        assert wire.send(b"Ec\0\0\0\0\1", b"S") == [(b"3",)]


SHOWN = "SELECT (timestamptz '2020-01-01 00:00Z')::text"


@case
def reset_gives_back_the_offset_that_the_session_began_with():
    """JDBC sends this for a JVM whose zone is GMT+05:30."""
    with Cluster() as cluster:
        c = cluster.connect(options="-c TimeZone=GMT-05:30")
        assert outcome(c, SHOWN) == [("2020-01-01 05:30:00+05:30",)]
        c.execute("RESET timezone")
        assert outcome(c, SHOWN) == [("2020-01-01 05:30:00+05:30",)], f"after RESET it is {outcome(c, SHOWN)}"


@case
def the_name_of_an_offset_means_that_offset():
    with Cluster() as cluster:
        c = cluster.connect()
        c.execute("SET TIME ZONE 5")
        local = outcome(c, "SELECT (timestamptz '2020-01-01 00:00Z' AT TIME ZONE current_setting('TimeZone'))::text")
        c.execute("SELECT set_config('TimeZone', current_setting('TimeZone'), false)")
        seen = local + outcome(c, SHOWN)
        assert seen == [("2020-01-01 05:00:00",), ("2020-01-01 05:00:00+05",)], f"five hours east gave {seen}"


@case
def each_spelling_of_an_offset_is_read_and_shown_as_in_postgresql():
    spellings = "5", "-3", "+2", "5.5", "-0.5", "'+05'", "'+05:30'", "'utc+3'", "'PST8'", "'<+05>-05'", "'-03:30:00'", "'Etc/GMT+5'"
    spellings += "INTERVAL '+05:30' HOUR TO MINUTE", "INTERVAL '-08:00'"
    shown = f"{SHOWN}, current_setting('TimeZone'), (timestamptz '2020-01-01 00:00Z' AT TIME ZONE current_setting('TimeZone'))::text"
    with Cluster() as cluster, Postgres() as judge:
        clients = cluster.connect(), judge.connect()
        for spelling in spellings:
            ours, theirs = ((outcome(client, f"SET TIME ZONE {spelling}"), outcome(client, shown)) for client in clients)
            assert ours == theirs, f"{spelling} gave {ours}, and not {theirs}"


@case
def an_escaped_space_in_options_is_part_of_its_value():
    with Cluster() as cluster:
        setup = cluster.connect()
        setup.execute("CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE a.t AS SELECT 'a' AS v; CREATE TABLE b.t AS SELECT 'b' AS v")
        seen = outcome(cluster.connect(options=r"-c search_path=a,\ b"), "SELECT v FROM t")
        assert seen == [("a",)], f"the path 'a, b' gave {seen}"
        setup.execute("DROP TABLE a.t")
        seen = outcome(cluster.connect(options=r"-c search_path=a,\ b"), "SELECT v FROM t")
        assert seen == [("b",)], f"the path 'a, b' gave {seen}"


@case
def options_may_choose_repeatable_read():
    with Cluster() as cluster:
        try:
            c = cluster.connect(options=r"-c default_transaction_isolation=repeatable\ read")
        except Exception as error:
            assert False, f"the connection was refused: {error}"
        assert outcome(c, "SHOW default_transaction_isolation") == [("repeatable read",)], "it has another level"


@case
def set_reads_every_kind_of_string():
    with Cluster() as cluster:
        c, seen = cluster.connect(), []
        for value in "$$x$$", "local", r"E'a\\b'":
            done = outcome(c, f"SET app.tenant = {value}")
            seen.append(outcome(c, "SHOW app.tenant")[0][0] if done == "SET" else done)
        assert seen == ["x", "local", "a\\b"], f"the values are {seen}"


@case
def a_search_path_may_be_in_any_kind_of_string():
    with Cluster() as cluster:
        c = cluster.connect()
        seen = outcome(c, "SET search_path = $$a$$, E'B'"), outcome(c, "SHOW search_path")
        assert seen == ("SET", [('a, "B"',)]), f"it gave {seen}"


@case
def a_quotient_keeps_its_type_when_its_parameter_is_null():
    """JDBC sends this with `stringtype=unspecified`. It got `0A000` though no table had changed."""
    with Cluster() as cluster:
        wire = Wire(cluster)
        cluster.connect().execute("CREATE TABLE t (cents bigint); INSERT INTO t VALUES (3)")
        two, null = (b"B\0\0\0\0\0\1" + value + b"\0\0" for value in (b"\0\0\0\x012", b"\xff" * 4))
        for quotient in b"sum(cents) / $1", b"$1 / sum(cents)", b"max(cents) / $1":
            assert len(wire.send(b"P\0SELECT " + quotient + b" FROM t\0\0\0", two, b"DP\0", b"E\0\0\0\0\0", b"S")) == 1
            rows = wire.send(null, b"E\0\0\0\0\0", b"S")
            assert rows == [(b"",)], f"{quotient} of a null gave {rows}"


@case
def a_portal_that_is_never_run_changes_no_setting():
    with Cluster() as cluster:
        wire = Wire(cluster)
        assert wire.send(b"QSET app.tenant = a\0") == []
        assert wire.send(b"P\0SELECT set_config('app.tenant', 'b', false)\0\0\0", b"Bp\0\0\0\0\0\0\0\0", b"S") == []
        shown = wire.send(b"QSHOW app.tenant\0")
        assert shown == [(b"a",)], f"the portal was only bound, and the setting is {shown}"


# W-156


@case
def a_repeatable_transaction_may_write_after_it_has_described_a_query():
    with Cluster() as cluster:
        c, wire = cluster.connect(), Wire(cluster)
        c.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        begin, describe = b"QBEGIN ISOLATION LEVEL REPEATABLE READ\0", [b"P\0SELECT k FROM t\0\0\0", b"DS\0", b"S"]
        results = [wire.send(begin), wire.send(*describe), wire.send(*describe), wire.send(b"QINSERT INTO t VALUES (1); COMMIT\0")]
        assert results == [[]] * 4 and outcome(c, "SELECT k FROM t") == [(1,)], results

        # As in PostgreSQL, the description chooses the snapshot. Once a row has been read, a write is still refused.
        wire.send(begin)
        wire.send(*describe)
        c.execute("INSERT INTO t VALUES (2)")
        results = [wire.send(b"QSELECT k FROM t\0"), wire.send(*describe), wire.send(b"QINSERT INTO t VALUES (3)\0")]
        assert results == [[(b"1",)], [], "0A000"], results


# W-157


@case
def a_row_value_reaches_a_driver_as_a_record():
    with Cluster() as cluster, Postgres() as postgres:
        sides = cluster.connect(), postgres.connect()
        for db in sides:
            db.execute("CREATE TABLE t (k INT, s TEXT, d DATE); INSERT INTO t VALUES (1, 'a b', '2020-01-02'), (2, NULL, NULL)")
        queries = (
            "SELECT ROW(1, 'a b'::text)",
            "SELECT (k, s, d, 1.50, ARRAY[k], (k, true), ARRAY[(k, s)]) FROM t ORDER BY k",
            "SELECT array_agg((k, s) ORDER BY k) FROM t",
            "SELECT CASE WHEN k = 1 THEN (k, s) END FROM t ORDER BY k",
            "UPDATE t SET k = k WHERE k = 1 RETURNING (k, s)",
        )
        # A whole row has a type of its own in PostgreSQL, which a driver leaves as text.
        for query, binary in [*itertools.product(queries, (False, True)), ("SELECT t FROM t ORDER BY k", False)]:
            ours, theirs = (db.execute(query, binary=binary).fetchall() for db in sides)
            assert ours == theirs, f"{query} gave {ours}, and PostgreSQL {theirs}"


@case
def a_side_of_except_keeps_its_type_when_its_parameter_is_null():
    with Cluster() as cluster:
        wire = Wire(cluster)
        cluster.connect().execute("CREATE TABLE t (n int, d date, b boolean); INSERT INTO t VALUES (3, '2020-01-01', false)")
        null = b"B\0\0\0\0\0\1\xff\xff\xff\xff\0\0"
        for column, value in (b"n", b"2"), (b"d", b"2020-01-02"), (b"b", b"t"):
            bind = b"B\0\0\0\0\0\1" + struct.pack("!I", len(value)) + value + b"\0\0"
            for operator, due in (b"EXCEPT", [(b"",)]), (b"INTERSECT", []):
                query = b"SELECT $1 %s SELECT %s FROM t" % (operator, column)
                assert len(wire.send(b"P\0" + query + b"\0\0\0", bind, b"DP\0", b"E\0\0\0\0\0", b"S")) == len(due)
                rows = wire.send(null, b"E\0\0\0\0\0", b"S")
                assert rows == due, f"{query} of a null gave {rows}"


@case
def set_does_not_take_a_placeholder_for_its_value():
    """PostgreSQL refuses this with `42601`."""
    with Cluster() as cluster:
        c = cluster.connect()
        for setting in "app.tenant", "search_path":
            done, shown = outcome(c, f"SET {setting} = %s", ["a"]), outcome(c, f"SHOW {setting}")
            assert done == "42601" or shown == [("a",)], f"{setting} was bound to 'a', which gave {done} and the value {shown}"


@case
def set_does_not_take_a_placeholder_in_a_name():
    with Cluster() as cluster, Postgres() as postgres:
        ours, theirs = (outcome(server.connect(), "SET app.%s = 1", ["a"]) for server in (cluster, postgres))
        assert ours == theirs, f"{ours}, and PostgreSQL gives {theirs}"


@case
def a_cursor_changes_a_setting_at_its_first_fetch():
    with Cluster("--query-nodes", 1) as cluster, Postgres() as postgres:
        declare = "DECLARE c CURSOR FOR SELECT set_config('app.tenant', 'b', false)"
        statements = ("SET app.tenant = a", "BEGIN", declare, "SHOW app.tenant", "FETCH c", "SHOW app.tenant")
        ours, theirs = ([outcome(db, it) for it in statements] for db in (cluster.connect(), postgres.connect()))
        assert ours == theirs, f"{ours}, and PostgreSQL gives {theirs}"
