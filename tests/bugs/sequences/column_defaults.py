"""A column's default, and its sequence, outlast changes of type, renames and dumps."""

from harness import outcome
from known import agree, both, sql_case
from restores import check_restores

# A type, its default, and the types that the column is then given.
RETYPED = [
    ("NUMERIC(12,2)", "0", "NUMERIC(14,4)", "NUMERIC"),
    ("NUMERIC(12,2)", "'1.5'", "NUMERIC"),
    ("NUMERIC(12,2)", "-1.500", "NUMERIC"),
    ("NUMERIC(12,2)", "1::numeric(5,1)", "NUMERIC"),
    ("NUMERIC(12,2)[]", "'{1,2.5}'", "NUMERIC[]"),
    ("NUMERIC", "1.5", "NUMERIC(5,3)", "NUMERIC"),
    ("INT", "7", "NUMERIC(12,2)", "NUMERIC"),
    ("INT", "'007'", "BIGINT", "NUMERIC"),
    ("REAL", "0.1", "FLOAT8"),
    ("REAL", "'0.1'", "FLOAT8"),
    ("REAL", "0.123456789", "FLOAT8"),
    ("VARCHAR(2)", "'a   '", "VARCHAR(3)", "TEXT"),
]


@sql_case
def a_default_is_read_again_for_each_new_type():
    connections = both()
    for first, default, *later in RETYPED:
        for made in f"CREATE TABLE t (c {first} DEFAULT {default})", f"CREATE TABLE t (c {first}); ALTER TABLE t ALTER c SET DEFAULT {default}":
            steps = [(f"ALTER TABLE t ALTER c TYPE {ty}", f"INSERT INTO t DEFAULT VALUES RETURNING c::text /* {made} */") for ty in later]
            agree(*connections, made, *(statement for step in steps for statement in step), "DROP TABLE t")


@sql_case
def a_restored_default_has_its_own_scale():
    set_up = "CREATE TABLE t (c NUMERIC(12,2) DEFAULT 0)"
    copy = "CREATE TABLE u (LIKE t INCLUDING DEFAULTS)"
    check_restores(set_up, copy, "ALTER TABLE u ALTER c TYPE NUMERIC", "INSERT INTO u DEFAULT VALUES RETURNING c::text")


def restore_numbered(set_up, tables, source):
    """Each table must go on from the number that it had reached."""
    inserts = [f"INSERT INTO {table} DEFAULT VALUES" for table in tables]
    counts = [f"SELECT count(DISTINCT {table}::text), count(*) FILTER (WHERE {table} IS NULL) FROM {table}" for table in tables]
    check_restores(";".join([set_up, *inserts]), *inserts, *counts, source=source)


@sql_case
def sequences_that_postgresql_has_named_are_restored():
    set_up = """CREATE TABLE t (k SERIAL PRIMARY KEY); ALTER TABLE t RENAME TO old; CREATE TABLE t (k SERIAL); CREATE TABLE z (LIKE old INCLUDING DEFAULTS);
        CREATE TABLE i ("K" INT GENERATED ALWAYS AS IDENTITY PRIMARY KEY); ALTER TABLE i RENAME "K" TO id"""
    restore_numbered(set_up, ["old", "t", "z", "i"], source=1)


@sql_case
def sequences_whose_names_would_come_to_clash_are_restored():
    set_up = """CREATE TABLE a_b (c SERIAL); CREATE TABLE x (b_c SERIAL); ALTER TABLE x RENAME TO a;
        CREATE TABLE f_g (h INT GENERATED ALWAYS AS IDENTITY); CREATE TABLE f (k INT GENERATED ALWAYS AS IDENTITY); ALTER TABLE f RENAME k TO g_h;
        CREATE TABLE m_n (o SERIAL); CREATE TABLE e.m (n_o SERIAL); ALTER TABLE e.m SET SCHEMA d;
        CREATE TABLE p_q (r SERIAL); CREATE TABLE p (); ALTER TABLE p ADD q_r SERIAL"""
    restore_numbered(set_up, ["a_b", "a", "f_g", "f", "m_n", "m", "p_q", "p"], source=0)


@sql_case
def a_clone_has_a_sequence_of_its_own_name():
    db = both("CREATE TABLE a_b (c SERIAL); CREATE TABLE x (b_c SERIAL)")[0]
    for clone, of in ("a", "x"), ("y", "a"):
        db.execute(f"CREATE TABLE {clone} CLONE {of}")
    names = outcome(db, "SELECT split_part(pg_get_serial_sequence(t, c), '.', 2) FROM (VALUES ('a_b', 'c'), ('a', 'b_c'), ('x', 'b_c'), ('y', 'b_c')) v (t, c) ORDER BY 1")
    assert names == [("a_b_c_seq",), ("a_b_c_seq1",), ("x_b_c_seq",), ("y_b_c_seq",)], f"the sequences are {names}"
    listed = outcome(db, "SELECT sequencename::text FROM pg_sequences ORDER BY 1")
    assert listed == [("a_b_c_seq",), ("x_b_c_seq",)], f"the catalog lists {listed}"
