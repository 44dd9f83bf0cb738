"""A number with no declared type, in a `GROUP BY` key that is spelled in two ways, or in a frame: A-960 and A-961."""

from harness import outcome
from known import both, sql_case

ROWS = """CREATE TABLE t (k INT PRIMARY KEY, ratio REAL, exact FLOAT8, price NUMERIC(10, 2));
    INSERT INTO t VALUES (1, 0.1, 0.1, 0.1), (2, 19.99, 19.99, 19.99), (3, 25, 25, 25)"""


def check(statement, value):
    got, right = (outcome(db, statement.replace("$1", "%(a)s"), {"a": value}) for db in both(ROWS))
    assert got == right, f"{statement} with {value} gave {got}, and PostgreSQL {right}"


@sql_case
def a_key_that_group_by_spells_otherwise_types_its_number():
    """A-960"""
    check("SELECT ratio >= $1, count(*) FROM t WHERE exact >= $1 GROUP BY t.ratio >= $1", "0.1")


@sql_case
def a_key_that_group_by_spells_otherwise_types_its_number_control():
    check("SELECT ratio >= $1, count(*) FROM t WHERE exact >= $1 GROUP BY ratio >= $1", "0.1")


@sql_case
def a_numeric_in_a_frame_keeps_its_first_type():
    """A-961"""
    check("SELECT k, count(*) OVER (ORDER BY ratio RANGE $1 PRECEDING) FROM t WHERE price >= $1 AND ratio >= $1 ORDER BY k", "19.99")


@sql_case
def a_numeric_in_a_frame_keeps_its_first_type_control():
    check("SELECT k, count(*) OVER (ORDER BY ratio RANGE 19.99 PRECEDING) FROM t WHERE price >= $1 AND ratio >= $1 ORDER BY k", "19.99")
