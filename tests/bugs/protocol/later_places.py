"""A number with no declared type and several places, in clauses that are not read as they are written: A-789, and A-900 to A-902."""

import itertools

from harness import outcome
from known import both, sql_case

ROWS = """CREATE TABLE t (k INT PRIMARY KEY, ratio REAL, exact FLOAT8, flag BOOL);
    INSERT INTO t VALUES (1, 0.1, 0.1, false), (2, 19.99, 19.99, false), (3, 25, 25, false)"""


def check(*statements):
    connections = both(ROWS)
    for statement, value in itertools.product(statements, ("0.1", "19.99")):
        statement = statement.replace("$1", "%(a)s")
        got, right = ([outcome(db, statement, {"a": value}), outcome(db, "SELECT k, flag FROM t ORDER BY k")] for db in connections)
        assert got == right, f"{statement} with {value} gave {got}, and PostgreSQL {right}"


@sql_case
def a_number_that_group_by_repeats_is_typed_where_it_is_read_first():
    check(
        "SELECT count(*) FROM t WHERE ratio >= $1 GROUP BY exact >= $1 ORDER BY exact >= $1",
        "SELECT count(*) FROM t WHERE exact >= $1 GROUP BY ratio >= $1 ORDER BY ratio >= $1",
        "SELECT ratio >= $1, count(*) FROM t GROUP BY ratio >= $1 HAVING min(exact) >= $1 ORDER BY 1",
    )


@sql_case
def a_number_in_a_frame_may_be_compared_too():
    check("SELECT k, count(*) OVER (ORDER BY ratio RANGE $1 PRECEDING) FROM t WHERE exact >= $1 AND ratio >= $1 AND k <> 2 ORDER BY k")


@sql_case
def an_aggregates_filter_types_a_number_before_its_order():
    check("SELECT array_agg(k ORDER BY ratio >= $1, k) FILTER (WHERE exact >= $1) FROM t")


@sql_case
def a_merges_clauses_type_a_number_in_turn():
    merge = "MERGE INTO t USING (SELECT 1) s ON k = 1 WHEN MATCHED AND "
    check(
        merge + "NOT flag THEN UPDATE SET flag = exact = $1 WHEN MATCHED AND ratio = $1 THEN DELETE",
        merge + "ratio >= $1 THEN UPDATE SET flag = exact = $1",
    )


@sql_case
def a_number_that_is_first_computed_with_has_one_type():
    check("SELECT k FROM t WHERE exact - $1 >= 0 AND ratio >= $1 ORDER BY k")
