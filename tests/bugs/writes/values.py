"""Writes that store or return another value than was sent (W)."""

import datetime
import struct
import time
from decimal import Decimal

from harness import case, outcome, sharing_case
from writes import cluster, copy_in, exchange, message, on_both, parse_bind_execute, postgres, refused, run, sessions

# W-12


@sharing_case
def a_rounded_interval_default_is_the_same_in_every_row():
    """INTERVAL(0) DEFAULT '1 day', left out of two rows. The second gets another column's value, or the session panics."""

    def check(server):
        client, other = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY, a INTERVAL, i INTERVAL(0) DEFAULT '1 day')")
        first = outcome(client, "INSERT INTO t (id, a) VALUES (1, NULL), (2, '9 days')")
        second = outcome(client, "INSERT INTO t (id) VALUES (3), (4)")
        days = [i.days for (i,) in outcome(other, "SELECT i FROM t ORDER BY id")]
        assert days == [1] * 4, f"the inserts give {first} and {second}, and the days are {days}"

    on_both(check)


# W-13


@case
def a_date_style_is_obeyed_or_refused():
    """SET DateStyle = 'ISO, DMY', and then 01/02/2020 is the first of February."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (d DATE)")
        if run(client, "SET DateStyle = 'ISO, DMY'", "INSERT INTO t VALUES ('01/02/2020')"):
            rows = outcome(client, "SELECT d FROM t")
            assert rows == [(datetime.date(2020, 2, 1),)], f"it is stored as {rows}"

    on_both(check)


@sharing_case
def a_time_zone_with_seconds_counts_west():
    """'-03:30:00' is POSIX's notation, as '-03:30' is."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (at TIMESTAMPTZ)")
        if run(client, "SET TIME ZONE '-03:30:00'", "INSERT INTO t VALUES ('2020-07-01 12:00')", "SET TIME ZONE 'UTC'"):
            rows = outcome(client, "SELECT at::text FROM t")
            assert rows == [("2020-07-01 08:30:00+00",)], f"it is stored as {rows}"

    on_both(check)


# W-14


@sharing_case
def lines_that_end_in_a_carriage_return_are_copied_or_refused():
    """With HEADER the whole file is taken for the header. With one column it is taken for one value."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (a TEXT, b TEXT); CREATE TABLE u (a TEXT)")
        tags = (
            copy_in(client, "COPY t FROM STDIN (FORMAT csv, HEADER)", b"a,b\r1,2\r3,4\r"),
            copy_in(client, "COPY u FROM STDIN", b"x\ry\r"),
        )
        assert all(tag == "COPY 2" or refused(tag) for tag in tags), f"two files of two rows each give {tags}"

    on_both(check)


# W-15


@sharing_case
def a_quoted_number_in_values_is_not_rounded_to_its_neighbours_scale():
    """The usual form of a bulk UPDATE, with 10.5 in one row and '7.25' in the next."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY, n NUMERIC(12,4)); INSERT INTO t (id) VALUES (1), (2)")
        if run(client, "UPDATE t SET n = x FROM (VALUES (1, 10.5), (2, '7.25')) v (k, x) WHERE id = k"):
            rows = outcome(client, "SELECT n FROM t WHERE id = 2")
            assert rows == [(Decimal("7.25"),)], f"'7.25' is stored as {rows}"

    on_both(check)


@sharing_case
def the_values_of_an_insert_with_a_with_take_their_columns_types():
    """They are given one type among themselves first."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY, s TEXT, n NUMERIC(30,4))")
        if run(client, "WITH x AS (SELECT 1) INSERT INTO t VALUES (1, 1, 1e-30), (2, '007', 12345678901234567890.1234)"):
            rows = outcome(client, "SELECT s, n::text FROM t WHERE id = 2")
            assert rows == [("007", "12345678901234567890.1234")], f"they are stored as {rows}"

    on_both(check)


# W-21


@sharing_case
def a_float_is_stored_in_a_numeric_column_as_its_cast_gives_it():
    """1.115 * 3 as a float is 3.345 to 15 digits, which rounds to 3.35."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (assigned NUMERIC(8,2), casted NUMERIC(8,2))")
        client.execute("INSERT INTO t SELECT x, x::numeric(8,2) FROM (SELECT 1.115::float8 * 3 AS x) s")
        rows = outcome(client, "SELECT * FROM t")
        assert rows == [(Decimal("3.35"), Decimal("3.35"))], f"the assignment and the cast give {rows}"

    on_both(check)


# W-22


@case
def now_has_one_value_in_a_statement():
    """A bare now() is when the transaction began, and any other is when its own query began."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (made TIMESTAMPTZ DEFAULT now(), due TIMESTAMPTZ DEFAULT now() + interval '1 day')")
        run(client, "BEGIN", "INSERT INTO t DEFAULT VALUES")
        time.sleep(1)
        run(client, "INSERT INTO t DEFAULT VALUES", "COMMIT")
        rows = outcome(client, "SELECT (due - made)::text FROM t")
        assert rows == [("1 day",)] * 2, f"due - made is {rows}"

    on_both(check)


# W-23


@sharing_case
def a_deleted_row_does_not_take_its_key_or_version_from_a_default():
    """Without the defaults, both are refused with 23502."""
    client, _ = sessions(
        cluster(),
        """CREATE TABLE t (id INT PRIMARY KEY, v BIGINT DEFAULT 0) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5);
           CREATE TABLE u (id INT PRIMARY KEY DEFAULT 1, v INT); INSERT INTO u VALUES (1, 5)""",
    )
    no_version = copy_in(client, "COPY t (id, _deleted) FROM STDIN", b"1\tt\n"), outcome(client, "SELECT id FROM t")
    no_key = copy_in(client, "COPY u (v, _deleted) FROM STDIN", b"77\tt\n"), outcome(client, "SELECT id FROM u")
    assert refused(no_version[0]) and refused(no_key[0]), f"with no version: {no_version}; with no key: {no_key}"


# W-24


@sharing_case
def two_different_plain_numeric_keys_are_two_rows():
    """They differ after the sixteenth place."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (id NUMERIC PRIMARY KEY)")
        if run(client, "INSERT INTO t VALUES (0.00000000000000001), (0.00000000000000002)"):
            rows = outcome(client, "SELECT id FROM t")
            assert len(rows) == 2, f"two rows were acknowledged, and the table is {rows}"

    on_both(check)


# W-26


def agrees_with_postgres(setup, *statements):
    """The last statement gives what it gives in PostgreSQL, unless Silt refuses one of them."""
    results = []
    for server in (postgres(), cluster()):
        client, _ = sessions(server, setup)
        results.append([outcome(client, statement) for statement in statements])
        client.close()
    expected, found = results
    assert any(map(refused, found)) or found[-1] == expected[-1], f"PostgreSQL gives {expected[-1]}, and Silt {found[-1]}"


@sharing_case
def adjacent_literals_are_joined_or_refused():
    """Literals with only a line break between them are one."""
    agrees_with_postgres("CREATE TABLE t (s TEXT)", "INSERT INTO t SELECT 'a'\n'b'", "SELECT s FROM t")


@sharing_case
def a_new_column_whose_default_seldom_differs_is_filled_or_refused():
    """Only 64 values are drawn to see whether a default is constant."""
    setup = "CREATE TABLE t AS SELECT generate_series(1, 200000) AS id"
    agrees_with_postgres(setup, "ALTER TABLE t ADD chosen BOOLEAN DEFAULT random() < 0.0001", "SELECT bool_or(chosen) FROM t")


@sharing_case
def a_default_is_converted_when_it_is_used():
    """A DATE is a moment in the writer's zone, and 1.005 is rounded to the scale that the column has then."""
    setup = "CREATE TABLE t (id INT, at TIMESTAMPTZ DEFAULT DATE '2020-01-01', p NUMERIC(6,2) DEFAULT 1.005)"
    steps = ["ALTER TABLE t ALTER p TYPE NUMERIC(10,4)", "SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO t (id) VALUES (1)"]
    agrees_with_postgres(setup, *steps, "SELECT at::text, p::text FROM t")


@sharing_case
def returning_a_star_has_the_columns_of_from_or_is_refused():
    """PostgreSQL returns the columns of both tables."""
    setup = "CREATE TABLE t AS SELECT 1 AS id, 0 AS x; CREATE TABLE u AS SELECT 1 AS id, 60 AS y"
    agrees_with_postgres(setup, "UPDATE t SET x = y FROM u WHERE u.id = t.id RETURNING *")


@sharing_case
def a_unique_index_stays_enforced_when_the_primary_key_is_dropped():
    """The index is accepted because the key enforces it, and then forgotten."""
    setup = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)"
    steps = ["CREATE UNIQUE INDEX ON t (id)", "ALTER TABLE t DROP CONSTRAINT t_pkey", "INSERT INTO t VALUES (1)"]
    agrees_with_postgres(setup, *steps, "SELECT count(*) FROM t")


@sharing_case
def a_cursor_shows_no_row_that_was_rolled_back():
    """A cursor that is declared after a savepoint outlives ROLLBACK TO, if one of its name was open before."""
    declare = "DECLARE c CURSOR FOR SELECT * FROM t"
    steps = ["BEGIN", declare, "SAVEPOINT s", "CLOSE c", "INSERT INTO t VALUES (1)", declare, "ROLLBACK TO s"]
    client, _ = sessions(cluster(), "CREATE TABLE t (id INT)")
    assert run(client, *steps)
    rows = outcome(client, "FETCH ALL c")
    client.close()
    assert rows != [(1,)], "FETCH gives the row that was rolled back"


@sharing_case
def a_read_only_transaction_stays_read_only():
    """PostgreSQL refuses READ WRITE after a query, and a new default does not change the present transaction."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (id INT)")
        run(client, "BEGIN READ ONLY", "SELECT 1", "SET TRANSACTION READ WRITE", "INSERT INTO t VALUES (1)", "COMMIT")
        client.execute("SET default_transaction_read_only = on")
        run(client, "BEGIN", "SET default_transaction_read_only = off", "INSERT INTO t VALUES (2)", "COMMIT")
        rows = outcome(client, "SELECT id FROM t ORDER BY id")
        assert rows == [], f"read-only transactions have written {rows}"

    on_both(check)


@case
def a_binary_parameter_of_an_unknown_type_is_not_read_as_another():
    """12.34 as a binary MONEY, into a NUMERIC column."""

    def check(server):
        client, other = sessions(server, "CREATE TABLE t (n NUMERIC(8,2))")
        if not exchange(client, [*parse_bind_execute("INSERT INTO t VALUES ($1)", [790], [struct.pack("!q", 1234)]), message(b"S")]):
            rows = outcome(other, "SELECT n FROM t")
            assert rows == [(Decimal("12.34"),)], f"it is stored as {rows}"

    on_both(check)


@sharing_case
def a_json_string_in_an_array_of_jsonb_stays_a_string():
    """COPY in the JSON format, into JSONB[]."""
    client, _ = sessions(cluster(), "CREATE TABLE t (j JSONB[])")
    if not refused(copy_in(client, "COPY t FROM STDIN (FORMAT json)", b'{"j": ["1", "true"]}')):
        rows = outcome(client, "SELECT j[1]::text, j[2]::text FROM t")
        assert rows == [('"1"', '"true"')], f"the strings are stored as {rows}"


@sharing_case
def a_merge_counts_only_the_rows_that_it_inserts():
    """The key was deleted at a higher version, so the insert is ignored. ON CONFLICT DO NOTHING counts this truly."""
    client, _ = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5)")
    client.execute("DELETE FROM t")
    tag = outcome(client, "MERGE INTO t USING (VALUES (1, 3)) s (i, w) ON id = i WHEN NOT MATCHED THEN INSERT VALUES (i, w)")
    count = outcome(client, "SELECT count(*) FROM t")[0][0]
    assert refused(tag) or tag == f"MERGE {count}", f"the tag is {tag}, and the table has {count} rows"


@case
def set_overrides_an_earlier_set_local_of_the_source():
    """The transaction is the first of its source, but is dropped as a resend of the source that it no longer names."""
    client, _ = sessions(cluster(), "CREATE TABLE t (id INT)")
    assert run(client, "BEGIN", "SET LOCAL silt.source = 'old'", "SET LOCAL silt.sequence = 1", "COMMIT")
    steps = ["SET LOCAL silt.source = 'old'", "SET silt.source = 'new'", "SET LOCAL silt.sequence = 1"]
    if run(client, "BEGIN", *steps, "INSERT INTO t VALUES (1)", "COMMIT"):
        assert outcome(client, "SELECT id FROM t") == [(1,)], "the row was acknowledged, and is not there"


@sharing_case
def a_field_of_a_row_keeps_the_sign_of_its_zero():
    """F-75."""
    client, _ = sessions(cluster(), "CREATE TABLE t AS SELECT '-0'::float8 AS v")
    rows = outcome(client, "SELECT t::text FROM t")
    assert rows == [("(-0)",)], f"the row is {rows}"
