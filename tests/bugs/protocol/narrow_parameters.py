"""A repeated parameter has the limits of the type that its first place gives it."""

from known import both, sql_case


@sql_case
def a_parameter_that_is_a_smallint_takes_no_larger_number():
    statement = b"SELECT id FROM t WHERE s < $1 OR id = $1"
    connections = both("CREATE TABLE t (id INT PRIMARY KEY, s SMALLINT); INSERT INTO t VALUES (1, 3)")
    got, right = (it.pgconn.exec_params(statement, [b"40000"]).error_field(ord("C")) for it in connections)
    assert got == right, f"its code is {got}, and PostgreSQL's {right}"
