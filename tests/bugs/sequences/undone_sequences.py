"""No `SERIAL` value is given twice after an undo or a restore."""

import tempfile

from harness import Cluster, case, outcome
from operator_cases import SMALL, Restored, restored_in_place, run

add = "INSERT INTO {} (v) VALUES ('{}')".format


def check_staging(*steps):
    """Each row that the steps add to `t` or to its staging table must end in `t`."""
    with Cluster(*SMALL) as cluster:
        db, steps = cluster.connect(), [add("t", "old"), *steps, add("t", "direct"), add("staging", "staged")]
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", "CREATE TABLE staging (LIKE t INCLUDING ALL)")
        fills = [f"INSERT INTO {name} (v) SELECT NULL FROM generate_series(1, 500)" for name in ("t", "staging")]
        for step in *steps, *fills, "INSERT INTO t SELECT * FROM staging":
            said = outcome(db, step)
            assert said[0].isalpha(), f"{step} gave {said}"
        [(rows,)], expected = outcome(db, "SELECT count(*) FROM t"), 1000 + "".join(steps).count("VALUES")
        assert rows == expected, f"staged keys have replaced {expected - rows} rows"


@case
def a_staged_key_replaces_no_row_of_an_undropped_table():
    """A-540"""
    check_staging(*["DROP TABLE t", add("staging", "meanwhile"), f"UNDROP TABLE t; {add('staging', 'at once')}", add("t", "after")] * 2)


@case
def a_staged_key_replaces_no_row_if_the_lender_is_undropped_first():
    drops = "DROP TABLE t", add("staging", "meanwhile"), "DROP TABLE staging"
    check_staging(*drops, "UNDROP TABLE t", add("t", "alone"), "UNDROP TABLE staging", *drops, "UNDROP TABLE t; UNDROP TABLE staging")


@case
def a_staged_key_replaces_no_row_if_the_borrower_is_undropped_first():
    newer = "CREATE TABLE newer (LIKE staging INCLUDING ALL)", add("newer", "meanwhile"), "UNDROP TABLE t", add("newer", "after")
    check_staging("DROP TABLE staging", add("t", "alone"), "DROP TABLE t", "UNDROP TABLE staging", *newer, "INSERT INTO t SELECT * FROM newer")


@case
def a_staged_key_replaces_no_row_control():
    check_staging()


SWAP = """BEGIN; CREATE TABLE t_new (LIKE t INCLUDING ALL); INSERT INTO t_new SELECT * FROM t;
    ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t; COMMIT"""
STAGE_ANEW = "DROP TABLE staging; CREATE TABLE staging (LIKE t INCLUDING ALL)"


@case
def a_staged_key_replaces_no_row_of_a_swapped_table_that_was_undropped():
    """A-740"""
    check_staging(SWAP, "DROP TABLE t_old", STAGE_ANEW, "DROP TABLE t", add("staging", "meanwhile"), "UNDROP TABLE t")


@case
def a_staged_key_replaces_no_row_if_the_table_from_before_a_swap_is_undropped():
    drops = "DROP TABLE t_old", add("t", "heir"), "DROP TABLE t", add("staging", "alone")
    back = "UNDROP TABLE t_old", "INSERT INTO t_old (v) SELECT NULL", "UNDROP TABLE t", add("t", "back")
    check_staging(SWAP, *drops, *back, "DROP TABLE t_old", "DROP TABLE staging", "UNDROP TABLE t_old", "UNDROP TABLE staging")


@case
def a_staged_key_replaces_no_row_after_the_table_from_before_a_swap_is_dropped():
    """A-741"""
    check_staging(SWAP, STAGE_ANEW, "DROP TABLE t_old")


@case
def a_staging_table_from_before_two_swaps_replaces_no_row():
    at_once = SWAP.replace("COMMIT", "DROP TABLE t_old; COMMIT")
    restart = "ALTER SEQUENCE t_id_seq RESTART {}".format
    check_staging(SWAP, "DROP TABLE t_old", restart(5000), add("staging", "first"), at_once, restart(9000), add("t", "second"), at_once)


@case
def a_staged_key_replaces_no_row_if_the_new_table_takes_the_name_after_the_drop():
    copy = "CREATE TABLE t_new (LIKE t INCLUDING ALL); INSERT INTO t_new SELECT * FROM t"
    check_staging(copy, "DROP TABLE t", add("staging", "meanwhile"), "ALTER TABLE t_new RENAME TO t")


@case
def a_staging_table_that_was_dropped_during_a_swap_joins_the_new_table():
    check_staging("DROP TABLE staging", SWAP, "DROP TABLE t_old", add("t", "alone"), "UNDROP TABLE staging")


@case
def a_copy_whose_owner_may_not_write_the_heir_goes_on_alone():
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", "CREATE ROLE ann LOGIN", "GRANT INSERT ON t TO ann")
        run(db, "CREATE TABLE b (LIKE t INCLUDING ALL)", "ALTER TABLE b OWNER TO ann", SWAP, "DROP TABLE t_old")
        said = outcome(cluster.connect(user="ann"), add("b", "hers"))
        assert said == "INSERT 0 1", f"her insert gave {said}"


@case
def a_staging_table_that_is_restored_before_the_undrop_joins_again():
    """A-745"""
    mistake = "TRUNCATE staging; DROP TABLE t"
    check_staging("ALTER SEQUENCE t_id_seq RESTART 1000", mistake, "RESTORE TABLE staging BEFORE TRUNCATE", "UNDROP TABLE t")


@case
def a_staging_table_that_is_restarted_before_the_undrop_joins_again():
    check_staging("DROP TABLE t", "TRUNCATE staging RESTART IDENTITY", "UNDROP TABLE t")


def check_numbering(definition, *steps):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE old (id SERIAL, v TEXT)", f"CREATE TABLE t ({definition})", add("t", "a"), *steps, add("t", "b"))
        rows = outcome(db, "SELECT * FROM t ORDER BY v")
        assert len({id for id, _ in rows}) == 2, f"a SERIAL value was given twice: {rows}"


UNTRUNCATE = "TRUNCATE old, t RESTART IDENTITY", "RESTORE TABLE t BEFORE TRUNCATE"
UNDROP = "DROP TABLE t", "CREATE SNAPSHOT later", "DROP TABLE old", "UNDROP TABLE t"


@case
def a_restored_borrower_gives_no_value_twice():
    """A-543"""
    check_numbering("LIKE old INCLUDING ALL", *UNTRUNCATE)


@case
def an_undropped_borrower_gives_no_value_twice():
    check_numbering("LIKE old INCLUDING ALL", *UNDROP)


@case
def a_borrower_gives_no_value_twice_control():
    check_numbering("id SERIAL, v TEXT", *UNTRUNCATE, *UNDROP)


@case
def a_second_restore_of_a_backup_gives_other_values_than_the_first():
    """A-546"""
    with tempfile.TemporaryDirectory() as place:
        with Cluster(*SMALL) as cluster:
            cluster.connect().execute("CREATE TABLE t (id SERIAL PRIMARY KEY)")
            cluster.silt("backup", "--to", place)
        given = []
        for _ in range(2):
            with Restored("--from", place) as cluster:
                given += outcome(cluster.connect(), "INSERT INTO t DEFAULT VALUES RETURNING id")
        assert len(set(given)) == 2 and min(given) >= (1 << 27,), f"the two clusters gave {given}"


@case
def a_table_that_is_undropped_after_a_restore_skips_the_lost_values():
    """A-744"""
    insert = "INSERT INTO t DEFAULT VALUES RETURNING id"
    with Cluster(*SMALL, "--set", "fold.checkpoint_interval=1h") as old:
        db = old.connect()
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY)", insert, "DROP TABLE t", "CREATE SNAPSHOT s", "UNDROP TABLE t")
        lost = outcome(db, insert)
        with restored_in_place(old) as new:
            db = new.connect()
            outcome(db, "UNDROP TABLE t")
            given = outcome(db, insert)
            assert given > lost, f"a lost transaction had {lost}, and the next gets {given}"
