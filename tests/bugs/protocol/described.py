"""What a driver gets if it converts its values to the types that `Describe` gives (S-155 to S-172)."""

from decimal import Decimal

from harness import outcome
from known import agree, both, refuses, servers, sql_case
from neighbours import prepared

TABLE = "CREATE TABLE t (n INT, b BIGINT, m NUMERIC(10, 2), d DATE); INSERT INTO t VALUES (7, 5, 25.10, '2020-01-02')"


def are_described_alike(*statements):
    """Each is a statement with one value, which is a truth, and its parameter."""
    sides = both(TABLE)
    for statement in statements:
        got, right = (prepared(db, *statement) for db in sides)
        assert isinstance(right, tuple)
        assert got == right, f"{statement[0]} gave {got}, and PostgreSQL {right}"


@sql_case
def a_parameter_beside_a_sum_or_a_field_may_have_a_fraction():
    """S-155."""
    are_described_alike(
        ("SELECT sum(b) >= $1 FROM t", "5.5"),
        ("SELECT sum(b) * $1 = 2.5 FROM t", "0.5"),
        ("SELECT least(sum(b), $1) = 2.5 FROM t", "2.5"),
        ("SELECT $1 IN (SELECT sum(b) FROM t)", "5.5"),
        ("SELECT x < $1 FROM (SELECT extract(day FROM d) AS x FROM t) s", "2.5"),
        ("SELECT extract(day FROM d) = ANY ($1) FROM t", "{2.5}"),
        ("SELECT date_part('day', d) < $1 FROM t", "2.5"),
        ("SELECT extract(day FROM d) / $1 = 4 FROM t GROUP BY extract(day FROM d) / $1", "0.5"),
        ("SELECT n IN ($1, 2.5) FROM t", "7.5"),
        ("SELECT sum(n) / $1 = 3 FROM t", "2"),
        ("SELECT extract(day FROM d)::int / $1 = 0 FROM t", "3"),
    )


@sql_case
def the_first_place_of_a_number_says_whether_it_has_a_fraction():
    """S-155."""
    are_described_alike(
        ("SELECT true FROM t WHERE m > $1 HAVING count(*) < $1", "1.5"),
        ("SELECT count(*) = 0 FROM t WHERE n / $1 > 3 HAVING coalesce(sum(m), 9) > $1", "2"),
        ("SELECT count(*) = 0 FROM t WHERE b / $1 > 2 HAVING coalesce(sum(b), 9) > $1", "2"),
        ("SELECT make_date(2020, 1, $1) = d FROM t WHERE extract(day FROM d) = $1", "2"),
    )


@sql_case
def a_number_may_be_compared_with_all_the_digits_of_a_float():
    """S-156. asyncpg sends these in binary for a parameter that is described as `NUMERIC`."""
    sides = both(TABLE, "INSERT INTO t VALUES (0, 0, 0.10, NULL), (-70, -50, -0.10, NULL)")
    tests = ["m > %b", "m = %b", "%b::numeric <= m", "n < %b", "m::numeric >= %b", "m BETWEEN -10 AND %b", "m IN (%b, 25.1)"]
    for value in [*map(Decimal, (0.1, -0.1, 0.0003, 25.1)), Decimal("0.1" + "0" * 36)]:
        for test in tests:
            got, right = (outcome(db, f"SELECT {test} FROM t ORDER BY n", [value]) for db in sides)
            assert got == right, f"{test} of {value} gave {got}, and PostgreSQL {right}"


@sql_case
def a_quotient_of_an_outer_field_keeps_its_fraction():
    """S-157."""
    agree(*both(TABLE), "SELECT (SELECT x / 4 = 0.5 FROM t) FROM (SELECT extract(day FROM d) AS x FROM t) s")


# S-158 to S-166

ROWS = (
    "CREATE TABLE w (id INT PRIMARY KEY, n INT, b BIGINT, m NUMERIC(10, 2), r REAL, f FLOAT8, d DATE, at TIMESTAMP)",
    "INSERT INTO w VALUES (1, 2, 2, 2.25, 0, 2.6, '2020-01-01', '2020-01-02 06:00')",
    "INSERT INTO w VALUES (2, 7, 5, 25.10, 0, 0.1, '2020-01-01', '2020-01-02 18:00')",
)
NOON = "2020-01-02 12:00"
TEXT_OID, VARCHAR_OID = 25, 1043


@sql_case
def a_write_describes_a_parameter_by_the_place_that_is_read_first():
    """S-158. A driver cuts its value to the type that is described."""
    sides = both(*ROWS)
    merge = "MERGE INTO w USING (SELECT 1) o"
    for statement, value in [
        ("UPDATE w SET d = $1 WHERE at <= $1", NOON),
        ("UPDATE w SET n = $1 WHERE m <= $1", "2.6"),
        ("UPDATE w SET n = n + $1 WHERE m <= $1", "2.6"),
        ("UPDATE w SET r = $1 WHERE f = $1", "2.6"),
        ("INSERT INTO w (id, at, d) VALUES (3, $1::timestamp, $1)", NOON),
        ("INSERT INTO w (id, d) SELECT id + 10, $1 FROM (SELECT id FROM w WHERE at <= $1) s", NOON),
        (f"{merge} ON at <= $1 WHEN MATCHED THEN UPDATE SET d = $1", NOON),
        (f"{merge} ON true WHEN MATCHED AND m <= $1 THEN UPDATE SET n = $1", "2.6"),
        ("UPDATE w SET m = m + $1, n = $1", "2.6"),
        # Here the column comes first.
        ("INSERT INTO w (id, b) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET f = w.f + $1", "9007199254740993"),
    ]:
        got, right = (written(db, statement, value) for db in sides)
        assert right[1]
        assert got == right, f"{statement} had the type and the count {got}, and in PostgreSQL {right}"
    agree(*sides, "SELECT * FROM w ORDER BY id")


def written(connection, statement, value):
    connection.pgconn.prepare(b"", statement.encode())
    described = connection.pgconn.describe_prepared(b"").param_type(0)
    return described, connection.pgconn.exec_prepared(b"", [value.encode()]).command_tuples


@sql_case
def the_first_place_of_a_time_says_whether_it_has_a_time_of_day():
    """S-159. Nor may a double be cut to a `REAL`."""
    both(*ROWS)
    are_described_alike(
        ("WITH s AS (SELECT * FROM w WHERE at >= $1) SELECT count(*) FROM s WHERE d < $1", NOON),
        ("SELECT count(*) FROM w WHERE at >= $1 HAVING max(d) < $1", NOON),
        ("SELECT count(*) FROM w WHERE at >= $1 AND d <= $1::date", NOON),
        ("SELECT count(*) FROM w WHERE f = $1 HAVING max(r) < $1", "2.6"),
        ("SELECT count(*) FROM w WHERE d < $1 AND at >= $1", NOON),
    )


@sql_case
def all_the_digits_of_a_float_may_be_added_and_multiplied():
    """S-160. asyncpg sends these in binary for a parameter that is described as `NUMERIC`."""
    sides = both(*ROWS, "CREATE TABLE p (u NUMERIC PRIMARY KEY, v NUMERIC); INSERT INTO p VALUES (1, 1000.5)")
    got, right = (outcome(db, "INSERT INTO p VALUES (1 + %b, 0) RETURNING u::text", [Decimal(0.1)]) for db in sides)
    assert isinstance(right, list) and got == right, f"a key became {got}, and in PostgreSQL {right}"
    for value in map(Decimal, (0.1, -0.075, 19.99)):
        for statement in [
            "SELECT round(m + %b, 4), round(%b * m, 2), abs(m - %b) < 3 FROM w ORDER BY id",
            "SELECT round(sum(b) * %b, 1), round(sum(m) * (1 + %b), 2) FROM w",
            "UPDATE w SET m = m * %b RETURNING id > 0",
            "UPDATE w SET m = m - %b::numeric WHERE id = 2 RETURNING m",
            "UPDATE p SET v = v + %b RETURNING round(v, 10)",
            "INSERT INTO w (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET m = w.m + %b RETURNING m",
        ]:
            got, right = (outcome(db, statement, [value] * statement.count("%b")) for db in sides)
            assert isinstance(right, list)
            assert got == right, f"{statement} of {value} gave {got}, and PostgreSQL {right}"
    agree(*sides, "SELECT m FROM w ORDER BY id")


@sql_case
def all_the_digits_of_a_float_may_be_chosen_and_totalled():
    """S-160."""
    sides = both(*ROWS)
    for statement in ["SELECT round(greatest(m, %b), 2) FROM w ORDER BY id", "SELECT round(sum((m + 7) * %b), 2) FROM w"]:
        got, right = (outcome(db, statement, [Decimal(0.1)]) for db in sides)
        assert got == right, f"{statement} gave {got}, and PostgreSQL {right}"


@sql_case
def the_select_list_of_an_insert_types_a_parameter_before_its_condition():
    """S-161."""
    sides = both("CREATE TABLE s (c CHAR(3), v VARCHAR(3), b BOOLEAN); INSERT INTO s VALUES ('x', 'x ', NULL)")
    for insert in [b"INSERT INTO s (b) SELECT v = $1 FROM s WHERE c = $1", b"INSERT INTO s (b) SELECT c = $1 FROM s WHERE v = $1"]:
        for db in sides:
            assert db.pgconn.exec_params(insert, [b"x"]).command_tuples is not None
        agree(*sides, "SELECT b FROM s ORDER BY b")


@sql_case
def a_field_may_be_divided_in_a_recursive_query_and_beside_a_namesake():
    """S-162."""
    day = "SELECT extract(day FROM d) AS k FROM t"
    agree(
        *both(TABLE),
        f"WITH RECURSIVE r AS ({day} UNION ALL SELECT k / 2 FROM r WHERE k > 1) SELECT count(*) FROM r",
        f"SELECT (SELECT k > 0) FROM ({day}) s UNION SELECT (SELECT k / 4 = 1) FROM (SELECT n AS k FROM t) s",
    )


@sql_case
def a_half_of_a_field_is_rounded_by_the_rule_of_its_type():
    """S-163. `date_part` gives a float, whose halves go to the even number, and `extract` a `NUMERIC`."""
    agree(
        *both(TABLE),
        "SELECT round(date_part('day', d) / 4)::int FROM t",
        "SELECT round(floor(extract(day FROM d)) * 1.25)::int FROM t",
        "SELECT (ceil(extract(day FROM d)) * 1.25)::int, (round(extract(day FROM d)) * 1.25)::int FROM t",
        "SELECT (date_part('day', d) * 1.25)::int, (-date_part('day', d) / 4)::bigint FROM t",
        "SELECT round(x)::int, count(*) FROM (SELECT date_part('day', d) / 4 AS x FROM t) s GROUP BY round(x)",
        "SELECT round(avg(date_part('day', d + i)))::int FROM t, generate_series(0, 1) i",
        "WITH RECURSIVE r AS (SELECT round(date_part('day', d) * 1.25) AS k FROM t UNION ALL SELECT k + 1 FROM r WHERE k < 4)"
        " SELECT count(*) FROM r",
        # These are no floats.
        "SELECT round(extract(day FROM d) / 4)::int, (date_part('day', d)::numeric / 4)::int FROM t",
        "SELECT round(date_part('day', d)::int * 0.25)::int, round((date_part('day', d) / 4)::numeric)::int FROM t",
    )


@sql_case
def a_half_of_a_field_is_rounded_by_that_rule_when_it_is_stored_or_rounded_again():
    """S-163."""
    agree(
        *both(TABLE),
        "UPDATE t SET n = date_part('day', d) / 4 RETURNING n",
        "SELECT round(floor(extract(day FROM d) / 1) * 1.25)::int FROM t",
    )


@sql_case
def returning_and_a_later_condition_of_a_merge_are_read_before_the_values():
    """S-158."""
    sides = both(*ROWS)
    merge = "MERGE INTO w USING (SELECT 1) o ON true WHEN MATCHED AND id = 9 THEN"
    for statement, value in [
        ("UPDATE w SET d = $1 RETURNING at <= $1", NOON),
        ("UPDATE w SET n = $1 RETURNING m <= $1", "2.6"),
        (f"{merge} DELETE WHEN MATCHED AND at <= $1 THEN UPDATE SET d = $1", NOON),
        # Here the integer comes first.
        ("UPDATE w SET n = $1 WHERE b >= $1 - n RETURNING m <= $1", "2"),
        (f"{merge} UPDATE SET n = $1 WHEN MATCHED AND m <= $1 THEN UPDATE SET b = 0", "3"),
    ]:
        got, right = (written(db, statement, value) for db in sides)
        assert right[1]
        assert got == right, f"{statement} had the type and the count {got}, and in PostgreSQL {right}"
    agree(*sides, "SELECT * FROM w ORDER BY id")


@sql_case
def a_write_that_is_not_described_types_a_parameter_by_its_condition():
    """S-158."""
    for db in both(*ROWS):
        result = db.pgconn.exec_params(b"UPDATE w SET n = $1 WHERE m <= $1", [b"2.6"])
        assert result.command_tuples == 1, f"it gave {result.error_message}"


@sql_case
def a_declared_string_that_is_appended_to_bytes_is_stored_as_it_was_sent():
    """S-164. PostgreSQL refuses these."""
    table = "CREATE TABLE s (id INT PRIMARY KEY, y BYTEA, j JSONB, a INT[], v VARCHAR[])"
    db, _ = both(table, """INSERT INTO s VALUES (1, 'x', '{"a": 1}', '{1}', '{}')""")
    for oid in (TEXT_OID, VARCHAR_OID):
        update = b"UPDATE s SET y = y || $1, j = (j || $2), a = a || $3, v = v || $3"
        assert db.pgconn.exec_params(update, [b"ab", b'{"b": 2}', b"{2}"], [oid] * 3).command_tuples == 1, "it was refused"
    got = outcome(db, "SELECT y, j, a, v FROM s")
    assert got == [(b"xabab", {"a": 1, "b": 2}, [1, 2, 2], ["{2}", "{2}"])], f"it stored {got}"


@sql_case
def a_stored_product_with_the_digits_of_a_float_may_be_in_parentheses_or_divided():
    """S-166. SQLAlchemy writes the parentheses."""
    sides = both(*ROWS)
    for value in ["(m * %b)", "m * %b / 100", "m / %b"]:
        got, right = (outcome(db, f"UPDATE w SET m = {value} WHERE id = 2 RETURNING m", [Decimal(19.99)]) for db in sides)
        assert isinstance(right, list)
        assert got == right, f"{value} gave {got}, and PostgreSQL {right}"


@sql_case
def a_described_value_of_a_varchar_may_be_a_char():
    """S-90."""
    sides = both("CREATE TABLE s (c CHAR(3), v VARCHAR(3)); INSERT INTO s VALUES ('x', '')")
    for db in sides:
        assert written(db, "UPDATE s SET v = $1 WHERE c = $1", "x ")[1] == 1
    agree(*sides, "SELECT v FROM s")


@sql_case
def a_string_that_is_appended_to_bytes_anywhere_in_a_write_is_refused_if_declared():
    """S-167. PostgreSQL refuses a declared string in these, and takes one with no type."""
    db, _ = both("CREATE TABLE s (id INT PRIMARY KEY, y BYTEA)", "INSERT INTO s VALUES (0, 'x'), (1, 'x')")
    joined = "SELECT y || $1 AS z FROM s WHERE id = 0"
    for statement in [
        "UPDATE s SET y = coalesce(y || $1, 'z') WHERE id = 1",
        f"UPDATE s SET y = z FROM ({joined}) o WHERE id = 1",
        f"INSERT INTO s VALUES (2, ({joined}))",
        "INSERT INTO s SELECT 2, y || $1 FROM s WHERE id = 0",
        "INSERT INTO s VALUES (1) ON CONFLICT (id) DO UPDATE SET y = nullif(s.y || $1, 'z')",
        f"MERGE INTO s USING ({joined}) o ON id = 1 WHEN MATCHED THEN UPDATE SET y = z",
    ]:
        assert [rows_after(db, statement, oid) for oid in (TEXT_OID, VARCHAR_OID)] == ["0A000"] * 2, statement
        got = rows_after(db, statement, 0)
        assert [row[1] for row in got if row[1] != b"x"] == [b"xab"], f"{statement} stored {got}"


@sql_case
def a_declared_string_is_still_a_text_in_the_writes_of_bytes_that_postgresql_takes():
    """S-167."""
    sides = both("CREATE TABLE s (id INT PRIMARY KEY, y BYTEA, t TEXT, a TEXT[])", "INSERT INTO s VALUES (1, 'x', 't', '{}')")
    for db in sides:
        for statement in [
            b"INSERT INTO s SELECT 2, y || 'z', y::text || $1, a || $1 FROM s WHERE id = 1",
            b"INSERT INTO s SELECT 3, 'z', t, a || $1 FROM s WHERE id = 1",
            b"UPDATE s SET y = (y::text || $1)::bytea WHERE id = 1",
        ]:
            result = db.pgconn.exec_params(statement, [b"ab"], [VARCHAR_OID])
            assert result.command_tuples == 1, f"{statement} gave {result.error_message}"
    agree(*sides, "SELECT * FROM s ORDER BY id")


@sql_case
def a_write_describes_a_time_by_its_first_place_even_if_that_has_no_zone():
    """S-168. A driver reads a time without a zone in its own zone, if it is asked for an instant."""
    sides = both("CREATE TABLE z (at TIMESTAMP, tz TIMESTAMPTZ)", "INSERT INTO z VALUES ('2020-01-01')")
    got, right = (written(db, "UPDATE z SET tz = $1 WHERE at <= $1", NOON) for db in sides)
    assert got == right, f"it had the type and the count {got}, and in PostgreSQL {right}"


@sql_case
def a_text_column_that_is_appended_to_bytes_is_refused_or_stored_as_it_is():
    """S-169. PostgreSQL refuses it."""
    db, _ = both("CREATE TABLE s (y BYTEA, t TEXT)", "INSERT INTO s VALUES ('x', 'ab')")
    refuses(db, "0A000", "UPDATE s SET y = y || t", "SELECT t || y FROM s")
    assert outcome(db, "UPDATE s SET y = y || convert_to(t, 'UTF8') || 'c' RETURNING y") == [(b"xabc",)]


JOINED = ("CREATE TABLE s (id INT, y BYTEA, t TEXT, a TEXT[], n INT)", "INSERT INTO s VALUES (1, 'x', 't', '{q}')")


def rows_after(connection, statement, oid):
    """The rows of `s` after a write whose parameter is `ab`, or its SQLSTATE. The write is rolled back."""
    with connection.transaction(force_rollback=True):
        state = connection.pgconn.exec_params(statement.encode(), [b"ab"], [oid]).error_field(ord("C"))
        return state.decode() if state else outcome(connection, "SELECT * FROM s ORDER BY id")


def are_stored_alike(statement, oid):
    """It makes the table, so it comes first in a case."""
    got, right = (rows_after(db, statement, oid) for db in both(*JOINED))
    assert isinstance(right, list)
    assert got == right, f"{statement} gave {got}, and PostgreSQL {right}"


def is_refused(statement, oid, state="0A000"):
    got = rows_after(servers()[0].connect(), statement, oid)
    assert got == state, f"{statement} gave {got}"


@sql_case
def a_null_for_bytes_does_not_change_a_text_that_is_joined_to_bytes():
    """S-170."""
    are_stored_alike("INSERT INTO s (id, y, t) SELECT 2, NULL, y::text || $1 FROM s", VARCHAR_OID)
    is_refused("INSERT INTO s (id, y, t) SELECT 2, NULL, y || $1 FROM s", VARCHAR_OID)


@sql_case
def a_null_for_bytes_does_not_make_an_array_of_a_declared_string():
    """S-170."""
    are_stored_alike("INSERT INTO s (id, y, t, a) SELECT 2, NULL, y::text || t, a || $1 FROM s", VARCHAR_OID)
    is_refused("INSERT INTO s (id, y, t, a) SELECT 2, NULL, y || t, a || $1 FROM s", VARCHAR_OID)


@sql_case
def a_declared_string_is_appended_to_bytes_alike_in_each_place_of_a_write():
    """S-171. PostgreSQL refuses the declared string too."""
    are_stored_alike(update := "UPDATE s SET y = y || $1, n = length(y || $1)", 0)
    is_refused(update, VARCHAR_OID)


@sql_case
def a_declared_string_that_a_recursive_query_appends_to_bytes_is_refused_or_stored_as_sent():
    """S-171. PostgreSQL refuses the declared string too."""
    steps = "WITH RECURSIVE w (i, z) AS (SELECT id, y FROM s UNION ALL SELECT i + 1, z || $1 FROM w WHERE i < 2)"
    are_stored_alike(insert := f"INSERT INTO s (id, y) {steps} SELECT * FROM w WHERE i = 2", 0)
    is_refused(insert, VARCHAR_OID)


@sql_case
def a_parameter_that_is_joined_to_bytes_is_bytes_in_its_other_places():
    """S-172."""
    are_stored_alike("UPDATE s SET y = $1 || y || $1, t = t || 'c'", 0)
    is_refused("UPDATE s SET y = y || $1, t = t || $1", 0, "42P08")
