"""Aggregates that are given an order which cannot matter to them, or one value twice."""

from harness import outcome
from known import agree, both, sql_case

TABLE = """CREATE TABLE t (k INT PRIMARY KEY, g INT, a INT, b INT, s TEXT);
    INSERT INTO t SELECT i, i % 2, nullif(i % 5, 0), nullif(i % 3, 0), nullif(i % 4, 1)::text FROM generate_series(1, 40) i"""
QUERIES = "SELECT {} FROM t", "SELECT g, {} FROM t GROUP BY g ORDER BY g", "SELECT g, {}, sum(k) FROM t GROUP BY ROLLUP (g) ORDER BY g"
OF_ONE = ["avg", "bit_and", "bit_or", "bit_xor", "count", "max", "min", "stddev", "sum", "variance"]


def each_query(calls):
    return [query.format(call) for call in calls for query in QUERIES]


@sql_case
def an_order_changes_no_total():
    silt, postgres = both(TABLE)
    calls = [f"{name}(a ORDER BY b, s DESC)" for name in OF_ONE]
    calls += ["bool_and(a > 1 ORDER BY b)", "bool_or(a > 1 ORDER BY b)", "regr_count(a, k ORDER BY b)", "count(1 ORDER BY b)"]
    calls += ["count(s ORDER BY b) FILTER (WHERE k > 3)", "count(DISTINCT a ORDER BY a)", "count(a ORDER BY b), count(a ORDER BY s), count(a)"]
    agree(silt, postgres, *each_query(calls))
    for name in "median", "approx_median", "approx_distinct":
        for ordered, plain in zip(each_query([f"{name}(a ORDER BY b)"]), each_query([f"{name}(a)"]), strict=True):
            got = outcome(silt, ordered)
            assert isinstance(got, list) and got == outcome(silt, plain), f"{ordered} gave {got}"


@sql_case
def distinct_pairs_may_have_one_value_twice():
    calls = [f"{name}(DISTINCT a, a)" for name in ("regr_count", "corr", "covar_pop", "regr_sxx")]
    agree(*both(TABLE), *each_query([*calls, "count(DISTINCT a), regr_count(DISTINCT a, a)"]))
