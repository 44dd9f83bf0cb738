"""Values that a real Debezium sends in a misleading form, or not at all."""

from debezium_cases import PLAIN, after, captured
from harness import case, happens, outcome, until
from sources import expect_mirror, rows, state
from topic_answers import attend, expect_held, expect_question, fill, held, keep


def wide_row(labels):
    """With 150 labels the row has over 2 kB, and PostgreSQL moves out the array, which is its largest value."""
    every = ", ".join(f"'{a}{b}'" for a in "ABCDEFGHIJKLMNOP" for b in "ABCDEFGHIJKLMNOP")
    some = f"(SELECT array_agg(c) FROM (SELECT c FROM unnest(enum_range(NULL::country)) c ORDER BY md5(c::text) LIMIT {labels}) v)"
    text = "(SELECT string_agg(md5(x::text), '') FROM generate_series(1, 16) x)"
    return f"""CREATE TYPE country AS ENUM ({every}); CREATE TABLE t (id int PRIMARY KEY, n int, ships_to country[], a text, b text, c text);
        INSERT INTO t SELECT 1, 0, {some}, {text}, {text}, {text}"""


def update_in_a_wide_row(labels, change):
    with captured(wide_row(labels)) as (owner, client, _):
        after(f"UPDATE t SET {change}", owner, client, "(SELECT n, cardinality(ships_to) FROM t) v")
        if "NULL" in change:
            until(lambda: attend(client, "TRUE_NULL") or outcome(client, "SELECT ships_to FROM t") == [(None,)])
        return state(client)[1]


@case
def an_update_keeps_an_array_of_600_bytes():
    """A-520"""
    update_in_a_wide_row(150, "n = 1")


@case
def an_update_keeps_an_array_of_600_bytes_control():
    assert not (error := update_in_a_wide_row(30, "ships_to = NULL")), error


def change_an_id(key):
    script = f"{PLAIN.replace('PRIMARY KEY', key)}; ALTER TABLE t REPLICA IDENTITY FULL"
    with captured(script, table="CREATE TABLE t (id int PRIMARY KEY, n int)") as (owner, client, _):
        after("UPDATE t SET id = 10 WHERE id = 1", owner, client)


@case
def records_with_no_key_do_not_double_a_row():
    """A-521"""
    change_an_id("NOT NULL")


@case
def records_with_no_key_do_not_double_a_row_control():
    change_an_id("PRIMARY KEY")


@case
def a_column_that_is_renamed_and_retyped_is_held():
    """A-524"""
    with captured(f"{PLAIN}; ALTER TABLE t ADD created timestamp; UPDATE t SET created = '2020-01-02'") as (owner, client, _):
        after("UPDATE t SET n = 1", owner, client)
        migration = "ALTER TABLE t RENAME created TO created_at; ALTER TABLE t ALTER created_at TYPE timestamptz"
        owner.execute(f"{migration}; UPDATE t SET n = 2 WHERE id = 1")
        expect_held(client, "t.created_at")
        fill(client, "t.created_at", "COLUMN created")
        expect_mirror(client, owner, "(SELECT id, created_at FROM t) v")


@case
def older_rows_get_a_default_of_infinity():
    """A-525"""
    kinds = [f"{kind} DEFAULT '{sign}infinity'" for kind in ("timestamp", "date") for sign in ("", "-")]
    with captured(PLAIN) as (owner, client, _):
        for at, kind in enumerate(kinds):
            owner.execute(f"ALTER TABLE t ADD c{at} {kind}; UPDATE t SET n = 0 WHERE id = 1")
            fill(client, f"t.c{at}", "DEFAULT")
            assert happens(lambda: rows(client, "t") == rows(owner, "t"), 60), f"it is {state(client)}, and has {rows(client, 't')}"


@case
def older_rows_get_the_default_of_a_plain_numeric():
    """A-525"""
    with captured(PLAIN) as (owner, client, _):
        owner.execute("ALTER TABLE t ADD v numeric DEFAULT 0; UPDATE t SET n = 0 WHERE id = 1")
        expect_held(client, "t.v")
        fill(client, "t.v", "0")
        expect_mirror(client, owner, "t")


@case
def a_column_that_becomes_text_is_spelled_as_in_the_database():
    """Y-65"""
    values = {
        "float8": ("1e7", "1", "1e20", "-1.5e-7", "NaN", "-Infinity"),
        "real": ("1e7", "0.1"),
        "numeric": ("1e60", "0.001"),
        "numeric(9, 2)": ("1.50",),
        "timestamptz": ("2020-01-02 03:04:05.6+00", "infinity", "0044-03-15 01:00+00 BC"),
        "timestamp": ("2020-01-02 03:04:05.6",),
        "interval": ("1 year 2 days 03:00:00.5",),
        "bool": ("true",),
        "bytea": ("a",),
        "int[]": ("{1,NULL}",),
        "text[]": ('{a,"b c"}',),
        "float8[]": ("{1e7,1}",),
    }
    script = f"CREATE TABLE t (id serial PRIMARY KEY, {', '.join(f'c{at} {kind}' for at, kind in enumerate(values))});"
    script += "".join(f"INSERT INTO t (c{at}) VALUES ('{text}');" for at, texts in enumerate(values.values()) for text in texts)
    with captured(script) as (owner, client, _):
        retyped = ", ".join(f"ALTER c{at} TYPE text{'[]' * (kind == 'float8[]')}" for at, kind in enumerate(values))
        for step in "ADD late float8 DEFAULT 1e7", f"{retyped}, ALTER late TYPE text":
            owner.execute(f"ALTER TABLE t {step}; INSERT INTO t DEFAULT VALUES")
            expect_held(client, "t.late")
            fill(client, "t.late", "DEFAULT") if "ADD" in step else keep(client, *held(client))
            is_equal = happens(lambda: rows(client, "t") == rows(owner, "t"), 60)
            assert is_equal, f"it is {state(client)}, and has {[row for row in rows(client, 't') if row not in rows(owner, 't')]}"


def addresses_beside_a_text(kind):
    """The text stays in the row, so PostgreSQL moves out the array."""
    some = "(SELECT array_agg(host('128.0.0.0'::inet + hashint4(x))) FROM generate_series(1, 20) x)"
    return f"""CREATE TABLE t (id int PRIMARY KEY, n int, ships_to {kind}[], body text); ALTER TABLE t ALTER body SET STORAGE MAIN;
        INSERT INTO t SELECT 1, 0, {some}::{kind}[], string_agg(md5(x::text), '') FROM generate_series(1, 100) x"""


def update_beside_an_array(script):
    with captured(script) as (owner, client, _):
        owner.execute("UPDATE t SET n = 1")
        said = expect_question(client, "TRUE_NULL", "t.ships_to", "REPLICA IDENTITY FULL")
        client.execute(f"ALTER SOURCE s {said[said.index('SKIP TABLE') :].partition(';')[0]}")
        owner.execute("ALTER TABLE t REPLICA IDENTITY FULL; UPDATE t SET n = n")
        expect_mirror(client, owner, "(SELECT n, cardinality(ships_to) FROM t) v")


@case
def an_update_keeps_an_array_of_enums_whatever_else_its_row_has():
    """A-720"""
    update_beside_an_array(f"{wide_row(150)}; UPDATE t SET a = NULL, b = NULL, c = NULL")


@case
def an_update_keeps_an_array_of_addresses_whatever_else_its_row_has():
    """A-720"""
    update_beside_an_array(addresses_beside_a_text("inet"))
