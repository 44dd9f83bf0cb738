"""Open writes across others' ADD and DROP COLUMN (A-788, A-903 and A-904)."""

import psycopg

from harness import outcome
from known import servers, sql_case


def play(*steps):
    sessions = {name: servers()[0].connect(node) for node, name in enumerate("ab")}
    sessions["a"].execute("DROP TABLE IF EXISTS t; CREATE TABLE t (k INT PRIMARY KEY, deleted_at DATE, n INT); INSERT INTO t VALUES (1, '2020-01-01', 1), (2, NULL, 2)")
    return [outcome(sessions[step[0]], step[2:]) for step in steps]


ADD, DROP = "b ALTER TABLE t ADD is_live BOOL", "b ALTER TABLE t DROP deleted_at"


def check_flag(value):
    *_, ending, rows = play("a BEGIN", f"a INSERT INTO t VALUES (3, {value}, 3)", ADD, "b UPDATE t SET is_live = deleted_at IS NULL", DROP, "a COMMIT", "b SELECT k FROM t WHERE is_live IS NULL")
    assert rows == [], f"the commit gave {ending}, and the migration missed {rows}"


@sql_case
def a_null_that_a_migration_turns_into_a_value_is_not_lost():
    check_flag("NULL")


@sql_case
def a_null_that_a_migration_turns_into_a_value_is_not_lost_control():
    check_flag("'2021-01-01'")


def check_commits(*steps):
    got = play("a BEGIN", "a UPDATE t SET n = 9 WHERE k = 1", *steps, "a COMMIT", "b SELECT n FROM t WHERE k = 1")
    assert got[-2:] == ["COMMIT", [(9,)]], f"nothing can have been copied, but it gave {got}"


@sql_case
def an_update_of_another_column_outlives_a_drop_and_then_an_add():
    check_commits(DROP, ADD)


@sql_case
def an_update_of_another_column_outlives_a_drop_and_then_an_add_control():
    check_commits(DROP)


def check_copy(*steps):
    play()
    copier, other = (servers()[0].connect(node) for node in range(2))
    try:
        with copier.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("3\t2021-01-01\t3\n")
            for step in steps:
                other.execute(step[2:])
    except psycopg.errors.SerializationFailure as error:
        raise AssertionError(f"a lone COPY failed because of another: {error}") from error
    assert (rows := outcome(other, "SELECT n FROM t WHERE k = 3")) == [(3,)], f"the COPY left {rows}"


@sql_case
def a_lone_copy_outlives_an_add_and_the_drop_of_a_column_that_it_fills():
    check_copy(ADD, DROP)


@sql_case
def a_lone_copy_outlives_an_add_and_the_drop_of_a_column_that_it_fills_control():
    check_copy(DROP)
