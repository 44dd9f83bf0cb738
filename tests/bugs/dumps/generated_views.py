"""Random views that select columns through a grouped key. Each is restored equal or not at all, and never as a placeholder: L-196."""

import random

from harness import outcome
from known import both, servers, sql_case
from restores import check_restores, dump, run, url_of

TABLES = """CREATE SCHEMA d; SET search_path = d;
    CREATE TABLE c (id INT PRIMARY KEY, name VARCHAR(9), credit NUMERIC(8, 2), ratio REAL, code CHAR(3));
    CREATE TABLE j (id INT PRIMARY KEY, name TEXT, credit NUMERIC(8, 2), ratio REAL, code CHAR(3), doc JSON, docs JSON[]);
    CREATE TABLE o (k INT PRIMARY KEY, buyer INT, n INT);
    INSERT INTO c VALUES (1, 'Ann', 2.5, 0.5, 'a'), (2, 'Ann', NULL, 0.25, 'b'), (3, NULL, 1, NULL, NULL);
    INSERT INTO j SELECT *, '{"a":  1}', ARRAY['[1, 2]'::json] FROM c;
    INSERT INTO o VALUES (1, 1, 7), (2, 1, 8), (3, 2, 9), (4, 3, NULL);"""
ITEMS = [
    "x.name",
    "credit",
    "code",
    "name::name",
    'x.name COLLATE "C"',
    "current_user",
    "INTERVAL '1' DAY",
    "sum(ratio) + ratio",
    "sum(n) * credit",
    "upper(name) || x.id",
    "rank() OVER w",
    "rank() OVER (ORDER BY credit)",
    "percentile_disc(coalesce(ratio, 0)) WITHIN GROUP (ORDER BY n)",
    "(SELECT count(*) FROM o WHERE n > x.credit)",
    "to_jsonb(x)",
    "row_to_json(x.*)::text",
]
OF_JSON = ["doc", "x.doc ->> 'a'", "docs", "json_build_object('d', doc, 'n', max(n))::text"]
# PostgreSQL lacks this function, so it would keep a placeholder whatever the view's types.
ONLY_SILTS = "approx_distinct(n) > 0"


def generated(rng, is_altered):
    """The query, and whether both servers must restore it."""
    table = rng.choice("ccj")
    items = rng.sample(ITEMS + OF_JSON * 2 * (table == "j"), rng.randint(1, 3))
    keys = rng.choice(["x.id", "id", "1", "x.id, ROLLUP (n)", "x.id, lower(name)", "GROUPING SETS ((id, n), (id))"])
    having = rng.choice(["", "", "credit IS NOT NULL", ONLY_SILTS])
    distinct = "DISTINCT ON (x.id, code) " * (rng.random() < 0.15 and "n)" not in keys)
    query = f"SELECT {distinct}x.id, {', '.join(f'{item} AS c{at}' for at, item in enumerate(items))} FROM {table} AS x JOIN o ON buyer = x.id GROUP BY {keys}"
    query += f" HAVING {having}" * bool(having) + " WINDOW w AS (ORDER BY x.credit)" * ("OVER w" in query)
    forms = ["{}", "{}", f"WITH {table} AS ({{}}) SELECT * FROM {table}", "SELECT * FROM ({}) AS s"]
    query = rng.choice(forms + ["{} ORDER BY ratio", "({}) ORDER BY x.code"] * (not distinct)).format(query)
    has_row = "(x)" in query or "(x.*)" in query
    return query, having != ONLY_SILTS and not (has_row and (is_altered or "n)" in keys))


def check(seeds, later=""):
    silt, _ = both()
    silt.execute(TABLES)
    views = {f"v{seed}": generated(random.Random(seed), bool(later)) for seed in seeds}
    views = {name: view for name, view in views.items() if outcome(silt, f"CREATE VIEW {name} AS {view[0]}") == "CREATE VIEW"}
    silt.execute(later)

    def rows(db, name):
        got = outcome(db, f"SELECT * FROM d.{name}")
        return sorted(map(repr, got)) if isinstance(got, list) else got

    before = {name: got for name in views if isinstance(got := rows(silt, name), list)}
    assert len(before) > len(seeds) * 0.7
    script = dump(servers()[0], "--schema=d")
    silt.execute("DROP SCHEMA d CASCADE")
    wrong = []
    for server in servers():
        run("psql", "-Xq", url_of(server), given=script)
        db = server.connect()
        for name, right in before.items():
            query, must_restore = views[name]
            if (got := rows(db, name)) != right and (must_restore or got != "42P01"):
                wrong.append(f"in {type(server).__name__}, {query} gives {got}, not {right}")
    assert not wrong, f"{len(wrong)} restores of {len(before)} views differ:\n" + "\n".join(sorted(wrong, key=len)[:20])


@sql_case
def a_grouped_view_is_restored_equal_or_not_at_all():
    check(range(120))


@sql_case
def so_is_one_whose_tables_have_been_altered():
    renamed = "ALTER TABLE c RENAME credit TO debit; ALTER TABLE j RENAME doc TO paper; ALTER TABLE c RENAME TO customers"
    check(range(200, 280), renamed + "; ALTER TABLE j ADD later INT")


@sql_case
def a_json_may_come_from_a_wildcard_or_be_sorted_by():
    tables = TABLES.partition("d;\n")[2] + "UPDATE j SET doc = json_build_object('a', -id);"
    joined = "FROM j JOIN o ON buyer = j.id GROUP BY j.id"
    views = [
        f"SELECT j.*, count(*) {joined}",
        "SELECT * FROM j GROUP BY id",
        "SELECT * FROM j AS x (key, label) GROUP BY 1",
        f"SELECT * {joined}, k",
        f"SELECT j.id, sum(n) {joined} ORDER BY j.doc ->> 'a' DESC LIMIT 1",
        f"SELECT j.id, doc ->> 'a' AS doc {joined} ORDER BY doc DESC LIMIT 1",
        f"SELECT DISTINCT doc ->> 'a' AS a {joined} ORDER BY doc ->> 'a'",
    ]
    made = "".join(f"CREATE VIEW v{at} AS {view};" for at, view in enumerate(views))
    made += "CREATE TABLE t (id INT PRIMARY KEY, doc JSON); INSERT INTO t VALUES (1, '2'); CREATE VIEW altered AS SELECT * FROM t GROUP BY id;"
    names = [*(f"v{at}" for at in range(len(views))), "altered"]
    later = "ALTER TABLE t RENAME doc TO paper; ALTER TABLE t ADD later INT"
    check_restores(tables + made + later, *(f"SELECT row_to_json(v)::text FROM {name} AS v ORDER BY 1" for name in names))
