"""Ranges, lists, swapped names, files and a moved store: A-290 to A-299."""

import shutil
from pathlib import Path

from harness import Cluster, case, outcome, until
from loads_cases import loaded
from storage import ALLOW, Bucket

ROWS = """CREATE TABLE t (id INT PRIMARY KEY, lo INT, price NUMERIC(9,2), since TIMESTAMPTZ, last_day DATE, r REAL, u UUID);
    INSERT INTO t VALUES (1, 5, 0.1, '2024-05-01Z', '2024-05-31', 0.1, '00000000-0000-0000-0000-000000000001')"""
TWINS = "CREATE TABLE t (id INT PRIMARY KEY, v TEXT); CREATE TABLE u (LIKE t INCLUDING ALL)"
SWAP = "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u"
COUNTS = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM u)"


def check_deletes(*conditions):
    """Each condition comes with its parameters, and with how many rows PostgreSQL 15 deletes by it."""
    with Cluster() as cluster:
        db, wrong = cluster.connect(), []
        db.execute(ROWS)
        for condition, parameters, count in conditions:
            db.execute("BEGIN")
            if (got := outcome(db, f"DELETE FROM t WHERE {condition}", parameters)) != f"DELETE {count}":
                wrong.append(f"{condition} with {parameters} gives {got} and not DELETE {count}")
            db.execute("ROLLBACK")
        assert not wrong, f"{len(wrong)} differ: {wrong}"


def check_ranges(integer, numeric, instant):
    check_deletes(
        (f"{integer} BETWEEN lo AND %s", ["100", "20"], 0),
        (f"{integer} BETWEEN lo AND '10'", ["9"], 1),
        (f"{numeric} BETWEEN price AND 100", ["9.5"], 1),
        (f"{instant} BETWEEN since AND last_day", ["2024-05-31 12:00Z"], 0),
        (f"{instant} BETWEEN since AND %s", ["2024-05-31 12:00+05", "2024-05-31 10:00Z"], 1),
    )


@case
def a_parameter_has_one_type_at_both_ends_of_a_range():
    """A-290"""
    check_ranges("%s", "%s", "%s")


@case
def a_parameter_has_one_type_at_both_ends_of_a_range_control():
    check_ranges("%s::int", "%s::numeric", "%s::timestamptz")


def write_across_a_swap(first, *options):
    with Bucket() as bucket, Cluster(*ALLOW, *options) as cluster:
        db, other = cluster.connect(0), cluster.connect(1)
        bucket.put("a.csv", "1,a\n")
        other.execute(TWINS)
        db.execute(f"BEGIN; {first}")
        other.execute(SWAP)
        endings = [outcome(db, it) for it in ("INSERT INTO t VALUES (2, 'b')", "COMMIT")]
        [counts] = other.execute(COUNTS).fetchall()
        assert 0 in counts, f"the transaction ended with {endings}, and its two rows are divided as {counts}"


@case
def a_bulk_load_is_not_divided_by_a_swap():
    """A-291. The setting only stands in for an input of 64 MiB."""
    write_across_a_swap("COPY t FROM 's3://data/a.csv' (FORMAT csv)", "--set", "load.min_bulk_in_block_bytes=0")


@case
def a_bulk_load_is_not_divided_by_a_swap_control():
    write_across_a_swap("COPY t FROM 's3://data/a.csv' (FORMAT csv)")


def truncate_after_a_swap(statement):
    with Cluster() as cluster:
        db, other = cluster.connect(0), cluster.connect(1)
        other.execute(f"{TWINS}; INSERT INTO u VALUES (9, 'kept')")
        db.execute("BEGIN; INSERT INTO t VALUES (1, 'a')")
        other.execute(SWAP)
        endings = [outcome(db, it) for it in (statement, "COMMIT")]
        assert "40001" in endings, f"it ended with {endings}, and the other table has {outcome(other, 'SELECT * FROM t')}"


@case
def a_swapped_name_is_not_truncated():
    """A-292"""
    truncate_after_a_swap("TRUNCATE t")


@case
def a_swapped_name_is_not_truncated_control():
    truncate_after_a_swap("DELETE FROM t")


def archive_across(change, *statements):
    with Cluster() as cluster:
        db, other = cluster.connect(0), cluster.connect(1)
        for statement in statements:
            other.execute(f"DROP TABLE IF EXISTS t, u, archive; {TWINS}; CREATE TABLE archive (LIKE t)")
            other.execute("INSERT INTO t VALUES (1, 'a'); INSERT INTO u VALUES (9, 'kept')")
            db.execute("BEGIN; INSERT INTO archive SELECT * FROM t")
            other.execute(change)
            endings = [outcome(db, it) for it in (statement, "COMMIT")]
            yield statement, "40001" in endings


@case
def a_table_is_not_emptied_for_having_the_name_of_one_that_was_copied():
    """J-6"""
    for statement, failed in list(archive_across(SWAP, "DELETE FROM t", "TRUNCATE t", "DROP TABLE t", "SELECT * FROM t; UPDATE t SET v = 'x'")):
        assert failed, f"{statement} changed a table that was never copied"


@case
def a_table_is_not_emptied_for_having_the_name_of_one_that_was_copied_control():
    ended = [*archive_across(SWAP, "INSERT INTO archive SELECT * FROM t"), *archive_across("ALTER TABLE t ADD w INT", "DELETE FROM t")]
    assert not any(failed for _, failed in ended), f"one failed needlessly: {ended}"


@case
def a_rename_that_is_rolled_back_hides_no_swap():
    """A-292"""
    write_across_a_swap("INSERT INTO t VALUES (1, 'a'); SAVEPOINT s; ALTER TABLE t RENAME TO y; ROLLBACK TO s")


@case
def a_rename_that_is_rolled_back_hides_no_swap_control():
    write_across_a_swap("INSERT INTO t VALUES (1, 'a'); SAVEPOINT s; ROLLBACK TO s")


COUNTED, FOUND = "(SELECT count(*)::int FROM t o WHERE o.id = t.id)", "EXISTS (SELECT FROM t o WHERE o.id = t.id)"


@case
def a_list_reads_its_subquery():
    """A-293"""
    check_deletes((f"id NOT IN (7, {COUNTED})", None, 0), (f"id IN (7, {COUNTED})", None, 1), (f"true IN (false, {FOUND})", None, 1))


@case
def a_list_reads_its_subquery_control():
    check_deletes((f"id <> 7 AND id <> {COUNTED}", None, 0), (f"id = {COUNTED}", None, 1), (f"true = {FOUND}", None, 1))


@case
def an_array_of_reals_does_not_round_its_subject():
    """A-294"""
    check_deletes(("price = ANY (ARRAY[r, '1'])", None, 0), ("price <> ALL (ARRAY[r, %s])", ["1"], 1))


@case
def an_array_of_reals_does_not_round_its_subject_control():
    check_deletes(("price = ANY (ARRAY[r, 1])", None, 0), ("price <> ALL (ARRAY[r, 1])", None, 1))


def check_warns_after_a_move(*statements):
    """The setting only widens the default window of 30 s."""
    with Cluster("--set", "fold.checkpoint_interval=10min") as cluster:
        db = cluster.connect()
        for statement in TWINS, "INSERT INTO t VALUES (1, 'a')", "CHECKPOINT":
            db.execute(statement)
        files = list(Path(cluster.dir, "store").glob("*/jobs/*/*"))
        assert files
        for statement in "DROP TABLE t", "CHECKPOINT", *statements:
            db.execute(statement)
        cluster.silt("down")
        skipped = lambda folder, names: [name for name in names if Path(folder, name) in files]
        cluster.dir = shutil.copytree(cluster.dir, cluster.dir + "-moved", ignore=skipped)
        cluster.silt("up")
        db = cluster.connect()
        db.execute("INSERT INTO u VALUES (1, 'a'); SET statement_timeout = '10s'")
        has_warned = lambda: any("incomplete copy" in log.read_text() for log in Path(cluster.dir).glob("log-*/node.log"))
        until(lambda: has_warned() or outcome(db, "CHECKPOINT") == "CHECKPOINT", 120)
        assert has_warned(), f"CHECKPOINT works with no warning, and UNDROP gives {outcome(db, 'UNDROP TABLE t')}"


@case
def a_copy_that_lacks_a_table_just_dropped_is_not_taken_for_whole():
    """A-295"""
    check_warns_after_a_move()


@case
def a_copy_that_lacks_a_table_just_dropped_control():
    check_warns_after_a_move("CREATE SNAPSHOT s")


def copy_quoted(text):
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        db = cluster.connect()
        db.execute(TWINS)
        bucket.put("a.csv", f'1,"{text}"\n2,"{text}"\n')
        got = [outcome(db, it) for it in ("COPY t FROM 's3://data/a.csv' (FORMAT csv)", "SELECT * FROM t ORDER BY id")]
        assert got == ["COPY 2", [(1, text), (2, text)]], f"well-quoted CSV gives {got}"


@case
def a_delimiter_in_quotes_raises_no_doubt():
    """A-296"""
    copy_quoted("Mozilla/5.0 (X11; Linux)")


@case
def a_delimiter_in_quotes_raises_no_doubt_control():
    copy_quoted("Mozilla/5.0 (X11)")


ONE, TWO = (f"'00000000-0000-0000-0000-00000000000{n}'" for n in (1, 2))


@case
def a_case_may_choose_by_a_uuid():
    """A-297"""
    check_deletes((f"id = CASE u WHEN {ONE} THEN 1 WHEN {TWO} THEN 2 END", None, 1))


@case
def a_case_may_choose_by_a_uuid_control():
    check_deletes((f"id = CASE WHEN u = {ONE} THEN 1 WHEN u = {TWO} THEN 2 END", None, 1))


def load_two_folders(first, second):
    files = {f"{first}/a.csv": "id,v\n1,a\n", f"{second}/a.csv": "id,v\n1,b\n"}
    got = loaded(files, "SELECT * FROM t", "(id INT PRIMARY KEY, v TEXT)")
    assert got is None, f"rows that differ in a partition became {got}"


@case
def a_partition_that_only_some_files_have_is_refused():
    """A-298"""
    load_two_folders("old", "region=eu")


@case
def a_partition_that_only_some_files_have_is_refused_control():
    load_two_folders("region=__HIVE_DEFAULT_PARTITION__", "region=eu")


def load_leap_second(text):
    got = loaded({"a.csv": f"k,v\n{text},1\n20170101T000000Z,2\n"}, "SELECT v FROM t", "(k TIMESTAMPTZ PRIMARY KEY, v INT)")
    assert got is None, f"two keys became one, with {got}"


@case
def a_leap_second_without_colons_is_no_key():
    """A-299"""
    load_leap_second("20161231T235960Z")


@case
def a_leap_second_without_colons_is_no_key_control():
    load_leap_second("2016-12-31T23:59:60Z")


@case
def a_literal_is_compared_with_each_end_of_a_range_by_itself():
    """A-434"""
    check_deletes(("'2024-05-31 12:00' NOT BETWEEN since AND last_day", None, 0), ("'0.1' BETWEEN r AND price", None, 1))


@case
def a_literal_is_compared_with_each_end_of_a_range_by_itself_control():
    check_deletes(("'2024-05-31 12:00' < since OR '2024-05-31 12:00' > last_day", None, 0), ("'0.1' >= r AND '0.1' <= price", None, 1))


@case
def a_parameter_in_a_row_has_one_type_at_both_ends_of_a_range():
    """A-435"""
    check_deletes(("(%s, 1) NOT BETWEEN (lo, 1) AND (%s, 1)", ["9", "10"], 0))


@case
def a_parameter_in_a_row_has_one_type_at_both_ends_of_a_range_control():
    check_deletes(("(%s::int, 1) NOT BETWEEN (lo, 1) AND (%s, 1)", ["9", "10"], 0))


@case
def a_parameter_before_a_range_has_the_type_of_its_low_end():
    """A-434"""
    check_deletes(("%s BETWEEN last_day AND TIMESTAMP '2024-05-31 10:00'", ["2024-05-31 12:00"], 1))
