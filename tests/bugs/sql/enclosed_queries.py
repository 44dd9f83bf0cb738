"""Clauses inside and after the parentheses of a query: A-785."""

import itertools

from harness import outcome
from known import agree, both, sql_case

ROWS = "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 9); CREATE TABLE copies (k INT)"


@sql_case
def clauses_after_parentheses_belong_to_the_query_inside():
    queries = []
    for body, limit in itertools.product(("SELECT k FROM t", "TABLE t UNION SELECT 0"), ("LIMIT 5", "FETCH FIRST 5 ROWS ONLY", "LIMIT ALL")):
        for depths in itertools.product(range(3), repeat=3):
            clauses = list(zip(depths, ("ORDER BY k DESC", "OFFSET 2", limit)))
            inner, middle, outer = (" ".join(clause for at, clause in clauses if at == depth) for depth in range(3))
            queries.append(f"(({body} {inner}) {middle}) {outer}")
    agree(*both(ROWS), *queries)


@sql_case
def an_offset_after_parentheses_comes_before_their_limit_everywhere():
    page = "(SELECT k FROM t ORDER BY k LIMIT 5) OFFSET 2"
    silt, postgres = both(ROWS, f"CREATE VIEW v AS {page}", f"CREATE TABLE made AS {page}", f"INSERT INTO copies {page}")
    sums = [f"SELECT sum(k)::int FROM {source}" for source in ("v", "made", "copies", f"({page}) AS s", f"t WHERE k IN ({page})")]
    with_query = "(WITH t AS (SELECT -k AS k FROM t) SELECT k FROM t ORDER BY (SELECT min(k) FROM t), k LIMIT 5) OFFSET 2"
    agree(silt, postgres, *sums, with_query, f"({page}) UNION SELECT 0 ORDER BY 1", "(VALUES (1), (2), (3) LIMIT 2) OFFSET 1")
    assert outcome(silt, "(SELECT k FROM t ORDER BY k LIMIT %s) OFFSET %s", [2, 3]) == [(4,), (5,)]
    assert outcome(silt, "(SELECT k FROM t ORDER BY k LIMIT 5 OFFSET 1) OFFSET 2") == [(4,), (5,), (6,)], "a repeated clause makes a subquery"
