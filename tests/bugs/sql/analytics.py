"""What a comparison with PostgreSQL of scans, transactions and parameters found (Q-85 and on)."""

from harness import outcome, sharing_case
from writes import on_both, sessions


def expect(client, statement, expected, parameters=None):
    found = outcome(client, statement, parameters)
    assert found == expected, f"{statement} gives {found}"


@sharing_case
def a_recursive_union_keeps_the_rows_after_two_of_one_hash():
    """Q-85."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (a INT, b INT, c INT)")
        for first, rows in [
            ("(1, NULL::int, 2), (1, 2, NULL), (3, 3, 3)", 3),
            ("(NULL::int[]), ('{}'), ('{NULL}'), ('{1}'), ('{}')", 4),
        ]:
            expect(client, f"WITH RECURSIVE r AS (VALUES {first} UNION SELECT * FROM r) SELECT count(*) FROM r", [(rows,)])

    on_both(check)


@sharing_case
def a_transaction_that_has_written_a_table_still_sees_its_padding():
    """Q-86."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY, n INT, c CHAR(3), b BPCHAR, a CHAR(2)[])")
        client.execute("INSERT INTO t VALUES (1, 0, 'US', 'x  ', '{a}')")
        client.execute("BEGIN; INSERT INTO t VALUES (2, 0, 'US', 'x  ', '{a}')")
        expect(client, "SELECT c, b, a FROM t", [("US ", "x  ", ["a "])] * 2)
        expect(client, "UPDATE t SET n = 1 WHERE c = 'US '", "UPDATE 2")
        client.execute("COMMIT")
        client.execute("ALTER TABLE t ADD m INT, ALTER c TYPE CHAR(2)")
        expect(client, "SELECT n, c, b FROM t", [(1, "US", "x  ")] * 2)

    on_both(check)


@sharing_case
def a_parameter_has_the_type_of_its_first_place():
    """Q-87. The second run of each query may use a generic plan."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (id INT PRIMARY KEY, day DATE, at TIMESTAMP)")
        client.execute("INSERT INTO t VALUES (1, '2020-01-02', '2020-01-02 12:00')")
        morning, evening = {"time": "2020-01-02 10:00"}, {"time": "2020-01-02 20:00"}
        for _ in range(3):
            expect(client, "SELECT id FROM t WHERE at >= %(time)s AND day >= %(time)s", [], morning)
            expect(client, "SELECT id FROM t WHERE day >= %(time)s AND at >= %(time)s", [(1,)], evening)
        expect(client, "DELETE FROM t WHERE at >= %(time)s AND day >= %(time)s", "DELETE 0", morning)

    on_both(check)


@sharing_case
def a_quoted_literal_may_be_distinct_from_any_type():
    """Q-88."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (done BOOLEAN, id UUID, span INTERVAL, tags INT[], n NUMERIC(20, 2))")
        client.execute("INSERT INTO t VALUES (true, NULL, '30 days', '{1}', 3000000000)")
        tests = "done IS DISTINCT FROM 't', '1 mon' IS NOT DISTINCT FROM span, (tags, done) IS DISTINCT FROM ('{1}', 'f')"
        expect(client, f"SELECT {tests}, id IS DISTINCT FROM %s FROM t", [(False, True, True, True)], ["a" * 32])
        expect(client, "SELECT n::int FROM t", "22003")

    on_both(check)


@sharing_case
def a_grouped_view_tells_the_namesakes_of_two_tables_apart():
    """Q-89."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE a (x TIMESTAMPTZ); CREATE TABLE b (x TEXT)")
        client.execute("INSERT INTO a VALUES (NULL); INSERT INTO b VALUES (NULL); SET TIME ZONE 'Asia/Tokyo'")
        since, label = "coalesce(a.x, '2020-01-01')", "coalesce(b.x, '2020-01-01')"
        client.execute(f"CREATE VIEW v AS SELECT {since} AS since, {label} AS label FROM a, b GROUP BY {since}, {label}")
        item = "x > CAST('2020-01-01' AS timestamp with time zone) OR x > '2020-01-01'"
        key = "x > '2020-01-01'::timestamptz OR x > ('2020-01-01')"
        expect(client, f"CREATE VIEW w AS SELECT {item} AS late FROM a GROUP BY {key}", "CREATE VIEW")
        client.execute("SET TIME ZONE 'UTC'")
        expect(client, "SELECT since::text, label FROM v", [("2019-12-31 15:00:00+00", "2020-01-01")])

    on_both(check)


@sharing_case
def a_right_join_merges_strings_in_the_type_of_its_left_side():
    """Q-90."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE a (k TEXT); CREATE TABLE b (k CHAR(3)); INSERT INTO b VALUES ('x')")
        expect(client, "SELECT k FROM a RIGHT JOIN b USING (k)", [("x",)])

    on_both(check)


@sharing_case
def two_items_of_one_column_are_two_keys_of_a_rollup():
    """Q-91."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (a INT); INSERT INTO t VALUES (1)")
        expect(client, "SELECT a, t.a FROM t GROUP BY ROLLUP (1, 2) ORDER BY 1, 2", [(1, 1), (1, None), (None, None)])

    on_both(check)


@sharing_case
def a_merged_column_and_its_wider_side_are_two_keys_of_a_rollup():
    """Q-90."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE a (k INT); CREATE TABLE b (k BIGINT)")
        client.execute("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)")
        query = "SELECT k, b.k FROM a JOIN b USING (k) GROUP BY ROLLUP (1, 2) ORDER BY 1, 2"
        expect(client, query, [(1, 1), (1, None), (None, None)])

    on_both(check)


@sharing_case
def jsonb_has_percentiles_and_a_mode():
    """A-209."""

    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (j JSONB)")
        client.execute("INSERT INTO t VALUES ('10'), ('9'), ('2')")
        expect(client, "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY j), mode() WITHIN GROUP (ORDER BY j) FROM t", [(9, 2)])

    on_both(check)
