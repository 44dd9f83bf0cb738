"""Everyday SQL beside a real PostgreSQL."""

from harness import Cluster, Postgres, case, outcome

EVENTS = """SET TimeZone = 'America/New_York';
    CREATE TABLE t (id INT PRIMARY KEY, d DATE, ts TIMESTAMP, r REAL);
    INSERT INTO t VALUES (1, '2024-05-01', '2024-05-01 10:00', 0.1), (2, '2024-05-02', '2024-05-01 14:00', 0.7)"""


def agree(setup, *statements):
    """Each statement, a text or a text and its parameters, must do what it does in PostgreSQL, or be refused with 0A000."""
    with Cluster() as cluster, Postgres() as postgres:
        silt, judge = cluster.connect(), postgres.connect()
        silt.execute(setup)
        judge.execute(setup)
        wrong = []
        for statement in statements:
            arguments = [statement] if isinstance(statement, str) else statement
            got, expected = outcome(silt, *arguments), outcome(judge, *arguments)
            if got not in (expected, "0A000"):
                wrong.append(f"got {got}, not {expected}, from {arguments[0]}")
        assert not wrong, f"{len(wrong)} of {len(statements)} differ: " + "; ".join(wrong)


@case
def each_end_of_between_is_typed_by_the_column():
    """J-1. psycopg sends a string with no type, as JDBC sends a Timestamp."""
    agree(
        EVENTS,
        ("DELETE FROM t WHERE ts BETWEEN %s AND now()", ["2024-05-01T12:00:00Z"]),
        "INSERT INTO t VALUES (3, '2024-05-01', '2024-03-10 02:30', 0.1)",
        ("SELECT id FROM t WHERE id = 3 AND d BETWEEN %s AND now()", ["2024-05-01 12:00"]),
        "SELECT id FROM t WHERE id = 3 AND ts BETWEEN TIMESTAMP '2024-03-10 03:00' AND now()",
        "SELECT id FROM t WHERE id = 3 AND r BETWEEN 0 AND '0.1'",
    )


@case
def each_end_of_between_is_typed_by_the_column_control():
    agree(
        EVENTS,
        ("DELETE FROM t WHERE ts >= %s AND ts <= now()", ["2024-05-01T12:00:00Z"]),
        "INSERT INTO t VALUES (3, '2024-05-01', '2024-03-10 02:30', 0.1)",
        ("SELECT id FROM t WHERE id = 3 AND d >= %s AND d <= now()", ["2024-05-01 12:00"]),
        "SELECT id FROM t WHERE id = 3 AND ts >= TIMESTAMP '2024-03-10 03:00' AND ts <= now()",
        "SELECT id FROM t WHERE id = 3 AND r >= 0 AND r <= '0.1'",
    )


@case
def a_quoted_item_is_not_typed_by_the_other_items():
    """J-2."""
    agree(
        EVENTS,
        "SELECT id FROM t WHERE r IN ('0.1', 0)",
        "SELECT id FROM t WHERE d IN ('2024-05-01 12:00', ts)",
        "SELECT CASE r WHEN '0.1' THEN 1 WHEN 0 THEN 2 END FROM t WHERE id = 1",
        "SELECT CASE ts WHEN '2024-05-01 10:00Z' THEN 1 WHEN now() THEN 2 END FROM t WHERE id = 1",
        "SELECT id FROM t WHERE ts = ANY (ARRAY['2024-05-01 10:00', DATE '2024-01-01'])",
    )


@case
def a_quoted_item_is_not_typed_by_the_other_items_control():
    agree(
        EVENTS,
        "SELECT id FROM t WHERE r = '0.1' OR r = 0",
        "SELECT id FROM t WHERE d = '2024-05-01 12:00' OR d = ts",
        "SELECT CASE WHEN r = '0.1' THEN 1 WHEN r = 0 THEN 2 END FROM t WHERE id = 1",
        "SELECT CASE WHEN ts = '2024-05-01 10:00Z' THEN 1 WHEN ts = now() THEN 2 END FROM t WHERE id = 1",
        "SELECT id FROM t WHERE ts = ANY (ARRAY[DATE '2024-05-01 10:00', DATE '2024-01-01'])",
    )


NUMBERS = "CREATE TABLE t (k NUMERIC PRIMARY KEY, v INT); INSERT INTO t VALUES (1.500, 1)"
UPSERT = "INSERT INTO t VALUES (1.5, 7) ON CONFLICT (k) DO UPDATE SET {}v = t.v + 1 RETURNING k::text, v"


@case
def an_upsert_that_assigns_a_numeric_key_stores_its_scale():
    """J-3."""
    agree(NUMBERS, UPSERT.format("k = EXCLUDED.k, "))


@case
def an_upsert_that_assigns_a_numeric_key_stores_its_scale_control():
    agree(NUMBERS, UPSERT.format(""))


DEFAULTS = "CREATE TABLE t (id INT PRIMARY KEY, p NUMERIC(12,2) DEFAULT 0); ALTER TABLE t ALTER p TYPE NUMERIC"


@case
def a_default_keeps_its_own_scale_when_its_column_is_widened():
    """J-4."""
    agree(DEFAULTS, "INSERT INTO t (id) VALUES (1) RETURNING p::text")


@case
def a_default_keeps_its_own_scale_when_its_column_is_widened_control():
    agree(DEFAULTS + "; ALTER TABLE t ALTER p SET DEFAULT 0", "INSERT INTO t (id) VALUES (1) RETURNING p::text")


@case
def an_array_of_chars_is_padded_when_it_is_stored_as_text():
    """J-5."""
    agree("CREATE TABLE t (s TEXT)", "INSERT INTO t VALUES ('{a}'::char(4)[]) RETURNING s")


@case
def an_array_of_chars_is_padded_when_it_is_stored_as_text_control():
    agree("CREATE TABLE t (s TEXT)", "INSERT INTO t SELECT '{a}'::char(4)[]::text RETURNING s")
