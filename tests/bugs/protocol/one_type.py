"""A parameter with no declared type has one type in all its places: PostgreSQL's, or else the statement gets `42P08`."""

import itertools
import random

from psycopg import pq

from known import both, sql_case

TABLE = """CREATE TABLE p (k INT PRIMARY KEY, s SMALLINT, b BIGINT, r REAL, d FLOAT8, n NUMERIC(10, 2), m NUMERIC,
    day DATE, at TIMESTAMP, z TIMESTAMPTZ, flag BOOL, note TEXT, u UUID, j JSONB DEFAULT '{"a": 1}')"""
ROWS = """DELETE FROM p; INSERT INTO p VALUES
    (1, 1, 1, 0.1, 0.1, 0.1, 0.1, '2020-01-01', '2020-01-01 06:00', '2020-01-01 06:00+00', false, '007', '0000000a-0000-0000-0000-000000000000'),
    (2, 7, 5, 19.99, 19.99, 19.99, 19.99, '2020-01-02', '2020-01-02 06:00', '2020-01-02 18:00+00', true, '7', NULL),
    (3, 25, 25, 25, 25, 25, 25, '2020-01-03', '2020-01-02 18:00', '2020-01-03 00:00+00', false, 'true', NULL)"""
NUMBERS = ["k", "s", "b", "r", "d", "n", "m"]
TIMES = ["day", "at", "z"]
CASTS = {"k": "int", "s": "int", "b": "bigint", "r": "real", "d": "float8", "n": "numeric", "m": "numeric"}
CASTS |= {"day": "date", "at": "timestamp", "z": "timestamptz"}

# Each is a condition with the parameter `?`, a column `{x}`, another of its family `{y}`, and the type of the first.
COMPARISONS = ["{x} >= ?", "? < {x}", "{x} = (?)", "{x} IS DISTINCT FROM ?", "{x} BETWEEN ? AND {y}", "? BETWEEN {x} AND {y}", "{x} <= ?::{ty}"]
ARITHMETIC = ["{x} - ? >= 0", "? * {x} > 3", "{x} / ? = 0.5", "{x} / ? * ? = {x}", "{x} * 2 > ?", "{x} + {y} > ?", "-{x} < ?", "? > 1", "? < 2.5", "? * ? > {x}"]
CHOICES = [
    "coalesce(?, {x}) = {y}",
    "greatest({x}, ?, {y}) = {x}",
    "nullif({x}, ?) IS NULL",
    "{x} IN (?)",
    "{x} IN (?, {y})",
    "? IN ({x}, {y})",
    "CASE WHEN k > 1 THEN ? ELSE {x} END = {y}",
    "CASE {x} WHEN ? THEN true ELSE false END",
    "({x}, k) >= (?, 2)",
    "? IN (SELECT {x} FROM p)",
    "? >= ALL (SELECT {x} FROM p WHERE k < 3)",
    "{y} IN (SELECT ? UNION SELECT {x} FROM p WHERE k = 3)",
    "{y} >= (SELECT min({x}) FROM p WHERE {x} >= ?)",
    "(? IS NULL OR {x} > {y})",
    "? = ANY (ARRAY[{x}, {y}])",
]
OF_NUMBERS = ["{x} IN (?, 2.5)", "power({x}, ?) > 2", "abs({x} - ?) < 1", "round({x} * ?) > 1", "floor({x} / ?) * ? = {x}", "sqrt(?) > {x}"]
OF_TIMES = ["{x} < ? + interval '1 day'", "{x} + interval '6 hours' >= ?", "date_trunc('day', {x}) = ?", "?::{ty}::text < '2020-01-02 1'"]

# Each has conditions, values `{v}` and `{w}`, and columns to store in.
PLAIN = [
    "SELECT k FROM p WHERE {0} AND {1} ORDER BY k",
    "SELECT k, {0} FROM p WHERE {1} OR {2} ORDER BY k",
    "SELECT {v}, {w} FROM p ORDER BY k",
    "SELECT k FROM p WHERE {0} ORDER BY {1}, k",
    "SELECT k, {0} FROM (SELECT * FROM p WHERE {1}) AS p ORDER BY k",
    "WITH q AS (SELECT * FROM p WHERE {0}) SELECT {v} FROM q ORDER BY k",
    "SELECT k, {0} FROM p JOIN (SELECT 1) AS o ON {1} ORDER BY k",
    "UPDATE p SET flag = {0} WHERE {1}",
    "UPDATE p SET flag = {0} RETURNING k, {1}",
    "UPDATE p SET {x} = ? WHERE {0} RETURNING k, {v}",
    "DELETE FROM p WHERE {0} RETURNING k, {1}",
    "INSERT INTO p (k, flag) SELECT k + 10, {0} FROM p WHERE {1}",
    "MERGE INTO p USING (SELECT 1) AS o ON {0} WHEN MATCHED AND {1} THEN UPDATE SET {x} = ? WHEN MATCHED THEN UPDATE SET flag = {2}",
]
RARE = [
    "SELECT {0}, count(*) FROM p WHERE {1} GROUP BY {0} ORDER BY 1",
    "SELECT count(*) FROM p WHERE {0} GROUP BY {1} HAVING bool_or({2}) ORDER BY 1",
    "SELECT count(*) FILTER (WHERE {0}), bool_and({1}) FROM p",
    "SELECT DISTINCT ON ({0}) k FROM p WHERE {1} ORDER BY {0}, k",
    "SELECT k, count(*) OVER (PARTITION BY {0}) FROM p WHERE {1} ORDER BY k",
    "SELECT k FROM p WHERE {0} UNION ALL SELECT -k FROM p WHERE {1} ORDER BY 1",
    "UPDATE p SET {x} = ?, flag = {0}",
    "UPDATE p SET flag = {0}, {x} = ?",
    "INSERT INTO p (k, {x}, {y}) VALUES (9, ?, ?)",
    "INSERT INTO p (k, {x}) VALUES (8, ?), (9, NULL) RETURNING k, {0}",
    "INSERT INTO p (k, {x}) VALUES (2, ?) ON CONFLICT (k) DO UPDATE SET {y} = ? RETURNING k, {0}",
    "INSERT INTO p (k, {x}) SELECT k + 10, ? FROM p WHERE {0}",
]


def answer(db, statement, values, describe):
    """The described types and the rows, to five digits, or the error's code."""
    wire, types, values = db.pgconn, None, [None if value is None else value.encode() for value in values]
    if describe:
        result = wire.prepare(b"", statement.encode())
        if result.status != pq.ExecStatus.FATAL_ERROR:
            result = wire.describe_prepared(b"")
        if result.status != pq.ExecStatus.FATAL_ERROR:
            types = [result.param_type(at) for at in range(result.nparams)]
            result = wire.exec_prepared(b"", values)
    else:
        result = wire.exec_params(statement.encode(), values)
    if result.status == pq.ExecStatus.FATAL_ERROR:
        return result.error_field(pq.DiagnosticField.SQLSTATE).decode()

    def cell(row, column):
        text = result.get_value(row, column)
        return f"{float(text):.5g}" if text and result.ftype(column) in (700, 701, 1700) else text

    rows = [[cell(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
    return [types, result.command_status, rows if statement.startswith(("SELECT", "WITH")) else sorted(rows, key=repr)]


def effect(db, statement, values, describe):
    """The answer, and the table as a write has left it."""
    if statement.startswith(("SELECT", "WITH")):
        return answer(db, statement, values, describe)
    db.execute("BEGIN")
    got = answer(db, statement, values, describe)
    if isinstance(got, list):
        got.append(answer(db, "SELECT * FROM p ORDER BY k", [], False))
    db.execute("ROLLBACK")
    return got


def compare(trials):
    """Each trial is a statement, its values, and whether it may be refused. Returns how many PostgreSQL has answered."""
    silt, postgres = both(TABLE, ROWS)
    wrong, answered = [], 0
    for (statement, values, may_refuse), describe in itertools.product(trials, (False, True)):
        got, right = (effect(db, statement, values, describe) for db in (silt, postgres))
        answered += isinstance(right, list)
        # A value that its type does not take must not be read in another.
        is_judged = isinstance(right, list) or (right.startswith("22") and isinstance(got, list))
        if is_judged and got != right and not (may_refuse and got == "42P08"):
            wrong.append(f"{statement} with {values}{', described,' * describe} gave {got}, and PostgreSQL {right}")
    assert not wrong, f"{len(wrong)} of {answered} differ:\n" + "\n".join(sorted(wrong, key=len)[:20])
    return answered


def generated(rng, is_plain):
    are_times = rng.random() < 0.25
    columns = TIMES if are_times else NUMBERS
    forms = COMPARISONS + ([] if are_times else ARITHMETIC)
    if not is_plain:
        forms = forms + CHOICES + (OF_TIMES if are_times else OF_NUMBERS)
    names = ["$1", "$2"] if rng.random() < 0.3 else ["$1"]

    def filled(form):
        x, y = rng.choices(columns, k=2)
        return form.format(x=x, y=y, ty=CASTS[x]).replace("?", rng.choice(names))

    values = ["least({x}, ?)"] if are_times else ["{x} * ?", "{x} / ?", "? + {x}", "({x} + ?) / {y}"]
    x, y = rng.sample([column for column in columns if column != "k"], 2)
    shape = rng.choice(PLAIN if is_plain else PLAIN + RARE).replace("?", "$1")
    statement = shape.format(*(filled(rng.choice(forms)) for _ in range(3)), v=filled(rng.choice(values)), w=filled(rng.choice(values)), x=x, y=y)
    if "$1" not in statement:
        statement = statement.replace("$2", "$1")
    texts = ["2020-01-02", "2020-01-02 12:00", "2020-01-02 12:00+09"] if are_times else ["2", "2", "0.1", "19.99", "7"]
    return statement, rng.choices(texts, k=1 + ("$2" in statement)), not is_plain


@sql_case
def comparisons_and_arithmetic_have_postgresqls_types():
    rng = random.Random(1)
    assert compare([generated(rng, is_plain=True) for _ in range(400)]) > 400


@sql_case
def any_place_has_postgresqls_type_or_is_refused():
    rng = random.Random(2)
    assert compare([generated(rng, is_plain=False) for _ in range(600)]) > 600


@sql_case
def a_parameter_has_one_type_in_all_its_places():
    forms = [
        "SELECT k FROM p WHERE {a} - $1 >= 0 AND {b} >= $1 ORDER BY k",
        "SELECT {a} * $1, {b} / $1 FROM p ORDER BY k",
        "SELECT {b} / $1 FROM p WHERE {a} >= $1 ORDER BY k",
        "SELECT k FROM p WHERE $1 BETWEEN {a} AND coalesce({b}, {a}) OR $1 IS NULL ORDER BY k",
        "SELECT {a} >= $1, count(*) FROM p GROUP BY {a} >= $1 HAVING min({b}) >= $1 ORDER BY 1",
        "UPDATE p SET flag = {a} >= $1 WHERE {b} >= $1 AND k = 1 RETURNING k, flag",
    ]
    chosen = itertools.product(forms, "krdn", "krdn", ["0.1", "19.99", "2"])
    assert compare([(form.format(a=a, b=b), [value], False) for form, a, b, value in chosen]) > 400


@sql_case
def everyday_statements_that_repeat_a_parameter_are_answered():
    upsert = "INSERT INTO p (k, n, note) VALUES ($1, $2, $3) ON CONFLICT (k) DO UPDATE SET n = p.n + $2, note = $3 WHERE p.note <> $3"
    trials = [
        ("SELECT floor(k / $1) * $1, count(*) FROM p GROUP BY floor(p.k / $1) * $1 ORDER BY 1", "2"),
        ("SELECT date_trunc($1, at), count(*) FROM p GROUP BY date_trunc($1, at) ORDER BY 1", "day"),
        ("SELECT z AT TIME ZONE $1 FROM p WHERE (z AT TIME ZONE $1)::date = day ORDER BY 1", "Asia/Tokyo"),
        ("SELECT k FROM p WHERE $1 = '' OR k = nullif($1, '')::int ORDER BY k", ""),
        ("SELECT k FROM p WHERE $1::int IS NULL OR k = $1 ORDER BY k", None),
        ("SELECT k FROM p WHERE note = $1 OR k = $1::int ORDER BY k", "007"),
        ("SELECT k FROM p WHERE s = $1 OR note = $1::text ORDER BY k", "007"),
        ("SELECT k FROM p WHERE u = $1 AND $1::text LIKE '%a%'", "0000000A-0000-0000-0000-000000000000"),
        ("SELECT k FROM p WHERE flag = $1 OR note = $1::text ORDER BY k", "t"),
        ("SELECT k FROM p WHERE note ILIKE '%' || $1 || '%' OR k::text = $1 ORDER BY k", "3"),
        ("SELECT k || $1, $1 || note FROM p ORDER BY k", "07"),
        ("SELECT k FROM p WHERE r = ANY ($1) AND d <> ALL ($1) ORDER BY k", "{0.1,25}"),
        ("SELECT k FROM p WHERE at >= $1 AND at < $1::timestamp + interval '1 day' ORDER BY k", "2020-01-02"),
        ("SELECT k FROM p WHERE at > day::timestamp + $1 AND z < at + $1 ORDER BY k", "5 hours"),
        ("SELECT k FROM p WHERE (day, k) > ($1, $2) OR (day = $1 AND k = $2) ORDER BY k LIMIT $3 OFFSET $3 - 1", "2020-01-01", "1", "2"),
        ("SELECT k, k / $1 FROM p WHERE k >= $1 ORDER BY k LIMIT $1", "2"),
        ("SELECT k FROM p WHERE d * $1 > 0 AND k * $1 >= $2 AND r >= $2 ORDER BY k", "0.1", "0.1"),
        ("SELECT k, count(*) OVER (ORDER BY d RANGE $1 PRECEDING) FROM p WHERE r >= $1 ORDER BY k", "5.01"),
        ("SELECT k FROM p WHERE day >= $1 AND day < $1 + 2 AND at BETWEEN $2 AND $2 + interval '1 day' ORDER BY k", "2020-01-01", "2020-01-02"),
        ("SELECT k, (d - $1) / ($1 * $1) FROM p WHERE $1 + $2 > 0 ORDER BY -$1 * k", "2", "0.5"),
        ("SELECT k FROM p WHERE j = $1 AND $1::text = j::text ORDER BY k", '{"a":1}'),
        ("SELECT string_agg(note, $1 ORDER BY k), string_agg(k::text, $1 ORDER BY k) FROM p", ","),
        ("INSERT INTO p (k, note) SELECT $1, $2 WHERE NOT EXISTS (SELECT 1 FROM p WHERE k = $1 OR note = $2)", "9", "new"),
        ("INSERT INTO p (k, b) VALUES (8, $1), (9, $1)", "5"),
        ("UPDATE p SET n = n - $1 WHERE k = $2 AND n >= $1 RETURNING n", "2.5", "2"),
        ("UPDATE p SET note = $1 WHERE k = $1", "002"),
        (upsert, "2", "1.005", "new"),
    ]
    assert compare([(statement, values, False) for statement, *values in trials]) == 2 * len(trials)


@sql_case
def a_list_of_patterns_or_bytes_may_be_repeated():
    trials = [
        ("SELECT k FROM p WHERE note ILIKE ANY ($1) OR k::text LIKE ANY ($1) ORDER BY k", "{T%,1}"),
        ("SELECT k FROM p WHERE $1::text[] IS NULL OR note NOT LIKE ANY ($1) ORDER BY k", "{%7}"),
        ("SELECT k FROM p WHERE k BETWEEN $1 AND $1 + 1 AND note LIKE ANY ($2) ORDER BY k", "1", "{7}"),
        ("DELETE FROM p WHERE note = ANY ($1) OR note ILIKE ANY ($1)", "{7,T%}"),
        ("SELECT k FROM p WHERE convert_to(note, 'UTF8') = $1 OR length($1) = k ORDER BY k", "\\x37"),
        ("UPDATE p SET note = md5($1), s = length($1) WHERE convert_to(note, 'UTF8') = $1", "\\x37"),
    ]
    assert compare([(statement, values, False) for statement, *values in trials]) == 2 * len(trials)


@sql_case
def a_parameter_that_no_one_type_suits_is_refused():
    sides = both(TABLE, ROWS)
    for (statement, value), describe in itertools.product(
        [
            ("INSERT INTO p (k, day, at) VALUES (9, $1, $1)", "2020-01-02 12:00"),
            ("INSERT INTO p (k, note) VALUES ($1, $1)", "007"),
            ("SELECT k FROM p WHERE $1 IN (day, at)", "2020-01-02 06:00"),
            ("SELECT k FROM p WHERE note = $1 OR k / $1 = 0", "2"),
        ],
        (False, True),
    ):
        got, right = (effect(db, statement, [value], describe) for db in sides)
        assert right in ("42P08", "42883")
        assert got == "42P08", f"{statement} gave {got}"


@sql_case
def the_types_are_found_again_when_a_table_changes():
    """A node keeps them by the statement's text, and so does its cache of plans."""
    sides = both()
    statements = "SELECT a * $1, 1 / $1 FROM t ORDER BY 1", "SELECT count(*) FROM t WHERE a >= $1 AND b >= $1", "INSERT INTO t (a) VALUES ($1) RETURNING 1 / $1"
    for columns, values in ("a INT, b BIGINT", ["2"]), ("a FLOAT8, b INT", ["2", "0.5"]):
        for db in sides:
            db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns}); INSERT INTO t VALUES (3, 2)")
        for statement, value, _ in itertools.product(statements, values, range(3)):
            got, right = (answer(db, statement, [value], False) for db in sides)
            assert got == right, f"{statement} of ({columns}) gave {got}, not {right}"
    for db in sides:
        db.execute("DROP TABLE t; CREATE TABLE t (a DATE, b TIMESTAMP); INSERT INTO t VALUES ('2020-01-02', '2020-01-02 06:00')")
    for value in ["2020-01-02"] * 3 + ["2020-01-02 12:00", "20200102T120000"]:
        got, right = (answer(db, statements[1], [value], False) for db in sides)
        assert got == right or got == "22007", f"{value} gave {got}, and PostgreSQL {right}"


@sql_case
def execute_and_a_batch_give_a_parameter_one_type_too():
    sides = both(TABLE, ROWS, "PREPARE halved AS SELECT d * $1, k / $1 FROM p WHERE k = 1")
    for argument in "'2'", "2":
        got, right = (answer(db, f"EXECUTE halved({argument})", [], False) for db in sides)
        assert got == right, f"EXECUTE of {argument} gave {got}, and PostgreSQL {right}"
    for db in sides:
        with db.transaction():
            db.cursor().executemany("UPDATE p SET note = %(k)s WHERE k = %(k)s", [{"k": f"00{k}"} for k in (1, 2, 3, 1, 2, 3)])
    got, right = (answer(db, "SELECT note FROM p ORDER BY k", [], False) for db in sides)
    assert got == right, f"a batch left {got}, and in PostgreSQL {right}"
