"""How a probe is declared, and how it asks a question and judges the answer."""

import re

import psycopg

PROBES = []


def probe(*options):
    return lambda function: PROBES.append((function, options))


def answer(db, sql, data=None):
    """Rows, a command tag, or `!` and the error."""
    try:
        cursor = db.cursor()
        if data is None:
            cursor.execute(sql, prepare=False)
        else:
            with cursor.copy(sql) as copy:
                copy.write(data)
        return repr(cursor.fetchall()) if cursor.description and data is None else cursor.statusmessage
    except psycopg.Error as error:
        return f"!{error.sqlstate} {error}"


def expect(got, wanted):
    matches = re.match(f"!({wanted[1:]})", got) if wanted.startswith("!") else got == wanted
    assert matches if wanted else not got.startswith("!"), f"wanted {wanted or 'success'}, got {got}"


def fill(db, rows=100_000):
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, x TEXT)")
    db.execute(f"INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, {rows}) k")
