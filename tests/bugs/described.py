"""What a driver gets if it converts its values to the types that `Describe` gives (S-155, S-156, S-157)."""

from decimal import Decimal

from harness import outcome
from known import agree, both, sql_case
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
