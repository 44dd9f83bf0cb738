"""A summary has -0 and 0 in one group, so it must not serve a query that tells them apart."""

from harness import outcome
from known import both, sql_case

TABLES = """CREATE TABLE moves (id INT PRIMARY KEY, g INT, dx FLOAT8, dy FLOAT8, r REAL);
    INSERT INTO moves SELECT n, n % 2, -1, v, v FROM (SELECT n, round((ARRAY[-0.2, 0.2, -1, 1])[n % 4 + 1]::float8) AS v FROM generate_series(1, 20000) n) s;
    CREATE TABLE words (g INT PRIMARY KEY, w TEXT); INSERT INTO words VALUES (0, 'a'), (1, 'b')"""
QUERIES = [
    "SELECT count(*) FROM moves WHERE atan2(dy, dx) < -0.{}",
    "SELECT count(*) FROM moves WHERE r::text IN ('-0', '{}.5')",
    "SELECT count(*) FROM moves WHERE dy >= 0 AND dy < 0.{}",
    "SELECT dy::text || w, count(*) FROM moves JOIN words USING (g) WHERE g < {} GROUP BY 1",
]


@sql_case
def a_summary_tells_the_two_zeros_apart():
    silt, postgres = both(TABLES)
    silt.execute("CHECKPOINT")
    silt.execute("SET silt.reuse_aggregates = always")
    for query in (form.format(bound) for form in QUERIES for bound in range(2, 6)):
        got, right = outcome(silt, query), outcome(postgres, query)
        assert sorted(got) == sorted(right), f"{query} gave {got}, not {right}"
