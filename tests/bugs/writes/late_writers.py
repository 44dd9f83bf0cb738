"""Writes that are open while another session's DDL commits: A-500 to A-504."""

from harness import Cluster, case, outcome

SETUP = "CREATE TABLE t (id INT PRIMARY KEY, a INT); CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO t VALUES (1, 10), (2, 20)"
WRITE = "INSERT INTO t VALUES (3, 30)"
SWAP = ["ALTER TABLE t RENAME TO old", "ALTER TABLE n RENAME TO t", "COMMIT"]
BY_CLIENT = ["BEGIN", "LOCK t", "SELECT * FROM t", "CREATE TABLE n (LIKE t INCLUDING ALL)", "INSERT INTO n VALUES {rows}", *SWAP]
BY_CLONE = ["BEGIN", "LOCK t", "CREATE TABLE n CLONE t", *SWAP]
BY_QUERY = ["BEGIN", "LOCK t", "CREATE TABLE n (LIKE t INCLUDING ALL)", "INSERT INTO n SELECT * FROM t", *SWAP]
ROTATION = ["ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old INCLUDING ALL)", "INSERT INTO u SELECT * FROM old"]
OF_SCHEMAS = ["ALTER SCHEMA public RENAME TO old; CREATE SCHEMA public", "CREATE TABLE t AS SELECT * FROM old.t"]
MOVE = ["BEGIN", "LOCK t", "SELECT * FROM t", "INSERT INTO u VALUES {rows}", "ALTER TABLE t DROP a", "COMMIT"]
MOVED = "SELECT a FROM u WHERE id = 3"
IN_STEPS = ["ALTER TABLE t ADD b INT", "UPDATE t SET b = a", "ALTER TABLE t DROP a", "ALTER TABLE t RENAME b TO a"]
REPLACED = "SELECT a FROM t WHERE id = 3"
IN_A_PATH = f"CREATE SCHEMA s; CREATE TABLE s.t (LIKE t); SET search_path = public, s; COMMIT; BEGIN; {WRITE}"
COPY_BACK = "INSERT INTO t SELECT id, a + 1 FROM t"
THREE = "SELECT id FROM t WHERE id = 3"
BOTH = "SELECT id FROM t WHERE id = 3 UNION ALL SELECT id FROM u WHERE id = 3"


def play(connection, steps):
    rows = ""
    for step in steps:
        if (cursor := connection.execute(step.format(rows=rows), prepare=False)).description:
            rows = ", ".join(map(str, cursor.fetchall()))


def race(steps, query, right, write=WRITE, then=(), is_open=True, may_fail=True):
    """A writes, B runs its steps, and A goes on and commits. With no query, the answer is that of A's last statement."""
    with Cluster() as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.execute(SETUP)
        a.execute(f"BEGIN; {write}" if is_open else write)
        play(b, steps)
        results = [outcome(a, step) for step in [*then, "COMMIT"]]
        if not (is_open and may_fail and "40001" in results):
            assert results[-1] == "COMMIT", f"the writer ended with {results}"
            got = outcome(b, query) if query else results[-2]
            assert got == right, f"both committed, and {query or then[-1]} gives {got}, not {right}"


@case
def a_swap_under_a_lock_loses_no_open_write():
    """A-500"""
    race(BY_CLIENT, THREE, [(3,)])
    race(BY_CLONE, THREE, [(3,)])


@case
def a_swap_under_a_lock_loses_no_open_write_control():
    race(BY_QUERY, THREE, [(3,)])


@case
def a_column_that_is_moved_under_a_lock_loses_no_open_write():
    """A-500"""
    race(MOVE, MOVED, [(30,)])


@case
def a_column_that_is_moved_under_a_lock_loses_no_open_write_control():
    race(MOVE, MOVED, [(30,)], is_open=False)


@case
def a_rotation_loses_no_open_write():
    """A-501"""
    race(ROTATION, BOTH, [(3,)])
    race(OF_SCHEMAS, THREE, [(3,)])


@case
def a_rotation_loses_no_open_write_control():
    race(ROTATION, BOTH, [(3,)], is_open=False)


@case
def a_column_that_is_replaced_in_steps_loses_no_open_write():
    """A-501"""
    race(IN_STEPS, REPLACED, [(30,)])


@case
def a_column_that_is_replaced_in_steps_loses_no_open_write_control():
    race(IN_STEPS, REPLACED, [(30,)], is_open=False)


@case
def a_transaction_never_misses_its_write_under_another_name():
    """A-502"""
    race(["ALTER TABLE t RENAME TO old; CREATE VIEW t AS SELECT * FROM u"], None, [(3,)], then=[THREE])
    race(["ALTER TABLE t RENAME TO old"], None, [(3,)], write=IN_A_PATH, then=[THREE])


@case
def a_transaction_never_misses_its_write_under_another_name_control():
    race([], None, [(3,)], write=IN_A_PATH, then=[THREE], may_fail=False)


@case
def truncated_rows_are_not_written_back():
    """A-503"""
    race(["TRUNCATE t"], "SELECT * FROM t", [], write=COPY_BACK)
    race(["TRUNCATE t"], "SELECT * FROM t", [], write=f"{COPY_BACK} ON CONFLICT (id) DO UPDATE SET a = EXCLUDED.a")


@case
def truncated_rows_are_not_written_back_control():
    race(["TRUNCATE t"], THREE, [(3,)], may_fail=False)
    race([WRITE], THREE, [(3,)], write=COPY_BACK, may_fail=False)


def restore_and_number(is_open):
    with Cluster() as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        take = "INSERT INTO s (a) SELECT 1 FROM generate_series(1, 100) RETURNING id"
        a.execute("CREATE TABLE s (id SERIAL PRIMARY KEY, a INT); INSERT INTO s (a) VALUES (1), (2)")
        a.execute("TRUNCATE s RESTART IDENTITY")
        a.execute("BEGIN; " * is_open + "RESTORE TABLE s BEFORE TRUNCATE")
        first = b.execute(take).fetchall()
        outcome(a, "COMMIT")
        twice = set(first) & set(b.execute(take).fetchall())
        assert not twice, f"{len(twice)} values were given twice after the last restart"


@case
def a_restore_gives_no_serial_twice():
    """A-504"""
    restore_and_number(True)


@case
def a_restore_gives_no_serial_twice_control():
    restore_and_number(False)


@case
def a_table_further_along_the_path_is_not_emptied():
    """A-582"""
    copy = "CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 7 id; SET search_path = public, s; COMMIT; BEGIN; INSERT INTO u SELECT * FROM t"
    race(["ALTER TABLE t RENAME TO old"], "SELECT * FROM s.t", [(7,)], write=copy, then=["TRUNCATE t"])


@case
def a_writer_that_renames_its_schema_notices_a_rotation():
    """A-583"""
    race(ROTATION, "SELECT id FROM live.t", [(3,)], write=f"{WRITE}; ALTER SCHEMA public RENAME TO live")


@case
def truncated_rows_are_not_written_back_by_a_later_statement():
    """A-584"""
    back = "INSERT INTO t SELECT * FROM u ON CONFLICT DO NOTHING"
    race(["TRUNCATE t"], "SELECT * FROM t", [], write="INSERT INTO u SELECT * FROM t", then=[back])


@case
def a_write_of_no_row_outlasts_the_drop_of_its_table():
    """A-501"""
    race(["DROP TABLE u"], THREE, [(3,)], write=f"{WRITE}; DELETE FROM u", may_fail=False)
