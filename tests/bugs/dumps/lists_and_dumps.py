"""Lists of mixed types, views of nulls, names of sequences, and idle DDL in the history."""

from harness import Cluster, case, outcome, until
from known import agree, both, sql_case
from restores import check_restores

TABLE = """SET TimeZone = 'America/New_York';
    CREATE TABLE t (id INT PRIMARY KEY, price NUMERIC(10,2), sale NUMERIC(10,2), r REAL, f FLOAT8, d DATE, ts TIMESTAMP, tz TIMESTAMPTZ, c CHAR(2));
    INSERT INTO t VALUES (1, 25, 15, 0.1, 1, '2024-05-01', '2024-05-01 10:00', '2024-05-01 10:00', 'b')"""


@sql_case
def a_quoted_number_is_compared_with_an_array_of_columns():
    """A-470. Like most drivers of scripts, psycopg sends a string with no type."""
    silt, postgres = both(TABLE)
    query = "SELECT id FROM t WHERE %s > ANY (ARRAY[price, sale])"
    for value in "19.999", "123456789012":
        got, right = (outcome(db, query, [value]) for db in (silt, postgres))
        assert got == right, f"{value} gave {got}, and PostgreSQL {right}"
        agree(silt, postgres, query % f"'{value}'")


@sql_case
def a_quoted_number_is_compared_with_an_array_of_columns_control():
    tests = "'19.99' > ANY (ARRAY[price, sale])", "19.999 > ANY (ARRAY[price, sale])", "'19.999' > price OR '19.999' > sale"
    agree(*both(TABLE), *(f"SELECT id FROM t WHERE {test}" for test in tests))


def agree_on(*tests):
    agree(*both(TABLE), *(f"SELECT {test} FROM t" for test in tests))


@sql_case
def a_quoted_item_has_the_type_of_the_constants_beside_a_float_column():
    """A-471."""
    agree_on("id IN ('2.5', 1.5, f)")


@sql_case
def a_quoted_item_has_the_type_of_the_constants_beside_a_float_column_control():
    agree_on("id IN ('2.5', 1.5)", "id IN (2.5, 1.5, f)")


@sql_case
def a_quoted_subject_is_read_for_each_column_of_its_list():
    """A-472."""
    agree_on("'2024-05-01 11:00' IN (d, ts)", "'2024-05-01 10:00Z' IN (ts, tz)", "'0.1' IN (f, r)", "CASE 'b ' WHEN c THEN 1 ELSE 0 END")


@sql_case
def a_quoted_subject_is_read_once_for_the_constants_of_its_list():
    """A-472."""
    agree_on(
        "'2024-05-01 11:00' NOT IN (d, ts, NULL)",
        "'2024-05-02 11:00' IN (d, DATE '2024-05-02')",
        "'2024-05-02 11:00' IN (d, DATE '2024-05-02', TIMESTAMP '2020-01-01')",
        "'b ' IN (c, c || 'x')",
        "'b ' NOT IN ('b', c || '')",
        "'1' IN (id, c)",
        "E'2024-05-01 11:00' IN (d, ts)",
        "E'2024-05-01 11:00' BETWEEN ts AND d",
        "$$2024-05-01 11:00$$ NOT BETWEEN ts AND d",
        "CASE 'x' WHEN c THEN 1 WHEN 'x ' THEN 2 ELSE 0 END",
        "CASE 'b' WHEN c THEN c ELSE 'no' END",
    )


@sql_case
def a_quoted_subject_is_read_for_each_column_of_its_list_control():
    agree_on("'2024-05-01 11:00' = d", "'2024-05-01 10:00Z' = ts", "'0.1' = r OR '0.1' = f", "CASE 'b '::text WHEN c THEN 1 ELSE 0 END")


def retype_view_of(value):
    views = f"CREATE VIEW v AS SELECT {value}::int AS a; CREATE VIEW above AS SELECT a + 1 AS x FROM v"
    agree(*both(views), "CREATE OR REPLACE VIEW v AS SELECT 'x'::text AS a", "SELECT * FROM above")


@sql_case
def replacing_a_view_of_nulls_does_not_break_those_above_it():
    """A-473."""
    retype_view_of("NULL")


@sql_case
def replacing_a_view_of_nulls_does_not_break_those_above_it_control():
    retype_view_of("1")


def restore_beside_a_sequence(name):
    set_up = f"CREATE TABLE t (id SERIAL PRIMARY KEY); CREATE TABLE {name} (k INT); INSERT INTO {name} VALUES (7)"
    if outcome(both()[0], set_up) != "42P07":
        check_restores(set_up, f"SELECT k FROM {name}", "INSERT INTO t DEFAULT VALUES RETURNING id")


@sql_case
def a_table_with_the_name_of_a_sequence_is_refused_or_restored():
    """A-474."""
    restore_beside_a_sequence("t_id_seq")


@sql_case
def a_table_with_the_name_of_a_sequence_is_refused_or_restored_control():
    restore_beside_a_sequence("t_id_log")


def roll_back_a_drop(name):
    with Cluster("--set", "query_history.retention=7d,query_history.write_interval=200ms") as cluster:
        db = cluster.connect()
        for statement in "CREATE TABLE t (k INT)", "BEGIN", f"DROP TABLE IF EXISTS {name}", "ROLLBACK", "CREATE VIEW v AS SELECT 1":
            db.execute(statement)
        until(lambda: outcome(db, "SELECT count(*) FROM silt.query_history WHERE command = 'CREATE VIEW'") == [(1,)], what="the history")
        reasons = outcome(db, "SELECT reason FROM silt.query_history WHERE command = 'DROP TABLE'")
        assert ("ddl",) not in reasons, "a drop that was rolled back is recorded as a change"


@case
def idle_ddl_that_was_rolled_back_is_not_recorded_as_a_change():
    """A-475."""
    roll_back_a_drop("missing")


@case
def idle_ddl_that_was_rolled_back_is_not_recorded_as_a_change_control():
    roll_back_a_drop("t")


def restore_a_serial_of(table):
    check_restores(f"CREATE TABLE {table} (id SERIAL PRIMARY KEY)", f"INSERT INTO {table} DEFAULT VALUES RETURNING id")


@sql_case
def a_serial_of_a_table_with_a_long_name_is_restored():
    """A-476."""
    restore_a_serial_of("t" * 63)


@sql_case
def a_serial_and_a_key_of_a_table_with_a_long_name_are_restored():
    """A-476."""
    restore_a_serial_of("t" * 62)


@sql_case
def a_serial_of_a_table_with_a_long_name_is_restored_control():
    restore_a_serial_of("t" * 50)


@sql_case
def a_volatile_subject_is_compared_with_each_item_by_itself():
    """J-2b."""
    drawn = "(9007199254740992 + id + (random() * 0)::bigint)"
    large = f"(9007199254740992 + greatest({', '.join(f'id - {n}' for n in range(700))}))"
    tests = "IN (9007199254740992, f)", "NOT IN (9007199254740992, 5, f)", "BETWEEN f AND 9007199254740992"
    agree_on(
        *(f"{subject} {test}" for subject in (drawn, large) for test in tests),
        f"CASE {large} WHEN 9007199254740992 THEN 1 WHEN f THEN 2 END",
        "'x ' || left(random()::text, 0) IN (c, 'x')",
        "'b ' || left(random()::text, 0) BETWEEN c AND 'b'",
    )


@sql_case
def a_volatile_subject_is_drawn_once_for_all_constants():
    """J-2b."""
    silt, postgres = both(TABLE)
    agree(silt, postgres, "SELECT count(*) FROM t, generate_series(1, 200) n WHERE floor(random() * 2)::bigint + 5 + 0 * n IN (5, 6, f)")
    drawn = "9007199254740992 + id + (random() * 0)::bigint"
    agree(silt, postgres, f"SELECT CASE {drawn} WHEN 9007199254740992 THEN 1 WHEN f THEN 2 END FROM t", may_refuse=True)


@sql_case
def a_volatile_subject_is_compared_with_each_item_by_itself_control():
    agree_on("(9007199254740992 + id) IN (9007199254740992, f)")


@sql_case
def a_parameter_before_between_has_the_type_of_the_low_end():
    """J-8."""
    table = "CREATE TABLE t (r REAL, n NUMERIC(5,2), c CHAR(3), u VARCHAR(3), x TEXT); INSERT INTO t VALUES (1, 0.55, '1', '1', '1')"
    silt, postgres = both(table)
    spaced = "%s BETWEEN u AND c", "%s NOT BETWEEN x AND c", "%s BETWEEN c AND x", "(%s, 1) BETWEEN (x, 1) AND (c, 1)", "(%s, 1) BETWEEN (c, 1) AND (u, 1)"
    tests = [("%s BETWEEN r AND n * 2", "1.1"), ("%s BETWEEN n AND n * 2", "1.1"), *((test, "1 ") for test in spaced)]
    wrong = [test for test, value in tests if len({str(outcome(db, f"SELECT {test} FROM t", [value])) for db in (silt, postgres)}) > 1]
    assert not wrong, f"these differ from PostgreSQL: {wrong}"
