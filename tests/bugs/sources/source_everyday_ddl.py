"""Everyday statements and odd types in a source's server. A rollback, SET STATEMENT and the odd types are for MariaDB alone."""

import contextlib

from harness import Cluster, case, happens, outcome, until
from pgsource_cases import PARTITIONED, catch_up
from pgsource_cases import mirrored as mirrored_postgres
from source_failovers import expect_same_or_stopped
from source_history import published
from source_mysql import URL
from source_mysql_history import TABLE, RestorableMysql, expect_no_copy, mirrored
from sources import copied, expect_mirror, rows, state


def use_a_temporary_table(ending):
    with mirrored() as (origin, client):
        origin.ask("CREATE DATABASE other; CREATE TABLE other.jobs (id int PRIMARY KEY)")
        origin.ask(f"BEGIN; CREATE TEMPORARY TABLE scratch (id int); INSERT INTO jobs VALUES (1); {ending}", "other")
        expect_no_copy(origin, client, 3)


@case
def a_rollback_in_another_database_needs_no_copy():
    """A-382"""
    use_a_temporary_table("ROLLBACK")


@case
def a_rollback_in_another_database_needs_no_copy_control():
    """A-382"""
    use_a_temporary_table("COMMIT")


def alter_another_database(prefix):
    with mirrored() as (origin, client):
        origin.ask("CREATE DATABASE other; CREATE TABLE other.jobs (id int PRIMARY KEY)")
        origin.ask(f"{prefix} ALTER TABLE jobs ADD x int", "other")
        expect_no_copy(origin, client, 3)


@case
def set_statement_before_ddl_of_another_database_needs_no_copy():
    """A-382"""
    alter_another_database("SET STATEMENT lock_wait_timeout = 5 FOR")


@case
def set_statement_before_ddl_of_another_database_needs_no_copy_control():
    """A-382"""
    alter_another_database("SET lock_wait_timeout = 5;")


def make_a_database_beside(name):
    with RestorableMysql() as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask(f"CREATE DATABASE `{name}`; GRANT SELECT, LOCK TABLES ON `{name}`.* TO feeder")
        origin.ask(f"{TABLE}; INSERT INTO t VALUES (1, 1)", name)
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL.replace('shop', name)}' FOR ALL TABLES")
        until(lambda: state(client)[0] == "following")
        origin.ask("CREATE DATABASE other", "mysql")
        origin.ask("INSERT INTO t VALUES (2, 2)", name)
        until(lambda: len(rows(client, "t")) == 2)
        assert happens(lambda: copied(client) == 1, 10), "it was copied again"


@case
def a_database_with_a_hyphen_is_not_copied_when_another_is_made():
    """A-382"""
    make_a_database_beside("shop-eu")


@case
def a_database_with_a_hyphen_is_not_copied_when_another_is_made_control():
    """A-382"""
    make_a_database_beside("shop_eu")


def alter_under_a_view(change):
    with mirrored(table="CREATE TABLE t (id int PRIMARY KEY, n int, price decimal(10, 2))") as (origin, client):
        client.execute("CREATE VIEW v AS SELECT n, price FROM t")
        origin.ask(f"ALTER TABLE t {change}")
        expect_same_or_stopped(origin, client)
        assert state(client)[0] != "failed", f"it is {state(client)}"


@case
def a_column_that_moves_under_a_view_does_not_stop_the_source():
    """A-378"""
    alter_under_a_view("MODIFY price decimal(10, 2) AFTER id")


@case
def a_column_that_moves_under_a_view_does_not_stop_the_source_control():
    """A-378"""
    alter_under_a_view("MODIFY price decimal(10, 2) AFTER n")


def widen_under_a_view(wider):
    with mirrored_postgres("CREATE TABLE t (id int PRIMARY KEY, price numeric(10, 2))") as (_, owner, client):
        client.execute("CREATE VIEW v AS SELECT * FROM t")
        owner.execute(f"ALTER TABLE t ALTER price TYPE {wider}; INSERT INTO t VALUES (1, 1)")
        catch_up(client, owner)
        assert state(client)[0] != "failed", f"it is {state(client)}"


@case
def a_numeric_that_is_widened_under_a_view_does_not_stop_the_source():
    """A-378"""
    widen_under_a_view("numeric")


@case
def a_numeric_that_is_widened_under_a_view_does_not_stop_the_source_control():
    """A-378"""
    widen_under_a_view("numeric(12, 2)")


def add_a_column_under_aliases(place):
    with mirrored() as (origin, client):
        client.execute("CREATE VIEW v AS SELECT amount FROM t AS q (code, amount) WHERE code = 1")
        before = rows(client, "v")
        origin.ask(f"ALTER TABLE t ADD x int DEFAULT 7 {place}")
        expect_same_or_stopped(origin, client)
        assert rows(client, "v") == before, f"the view of n has {rows(client, 'v')}, not {before}"


@case
def a_view_with_column_aliases_keeps_its_columns_when_one_is_put_between():
    """A-375"""
    add_a_column_under_aliases("AFTER id")


@case
def a_view_with_column_aliases_keeps_its_columns_when_one_is_put_between_control():
    """A-375"""
    add_a_column_under_aliases("AFTER n")


def mirror_a_year(kind):
    with RestorableMysql() as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask(f"CREATE TABLE t (id int PRIMARY KEY, n {kind}); INSERT INTO t VALUES (1, 2024)")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
        until(lambda: state(client)[0] == "following")
        origin.ask("INSERT INTO t VALUES (2, 2024)")
        until(lambda: len(rows(client, "t")) == 2)
        assert len(outcome(client, "SELECT DISTINCT n FROM t")) == 1, f"one year has become {rows(client, 't')}"


@case
def a_year_of_two_digits_is_the_same_by_the_copy_and_by_the_log():
    """A-384"""
    mirror_a_year("year(2)")


@case
def a_year_of_two_digits_is_the_same_by_the_copy_and_by_the_log_control():
    """A-384"""
    mirror_a_year("year")


NEW_PARTITION = "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (100) TO (200)"


@contextlib.contextmanager
def with_no_copy_or_stop():
    with mirrored_postgres(PARTITIONED) as (origin, owner, client):
        before = published(origin)
        yield origin, owner
        catch_up(client, owner)
        assert state(client)[0] != "failed", f"it is {state(client)}"
        expect_mirror(client, owner, "t")
        assert published(origin) == before, "it was copied again"


@case
def a_partition_that_an_administrator_makes_is_followed():
    """A-377"""
    with with_no_copy_or_stop() as (origin, owner):
        origin.ask(NEW_PARTITION)
        owner.execute("INSERT INTO t VALUES (100)")


@case
def a_partition_that_an_administrator_makes_is_followed_control():
    """A-377"""
    with with_no_copy_or_stop() as (origin, owner):
        origin.ask(f"{NEW_PARTITION}; ALTER TABLE t1 OWNER TO feeder")
        owner.execute("INSERT INTO t VALUES (100)")


def migrate(*transactions):
    with with_no_copy_or_stop() as (_, owner):
        for transaction in transactions:
            owner.execute(transaction)


NEW_ENUM = "CREATE TYPE status AS ENUM ('open', 'done'); ALTER TABLE t ADD s status"


@case
def a_migration_that_makes_and_uses_an_enum_needs_no_copy():
    """A-379"""
    migrate(f"{NEW_ENUM}; UPDATE t SET s = 'done' WHERE id = 1")


@case
def a_migration_that_makes_and_uses_an_enum_needs_no_copy_control():
    """A-379"""
    migrate(NEW_ENUM, "UPDATE t SET s = 'done' WHERE id = 1")


@case
def a_new_column_and_then_a_new_partition_need_no_copy():
    """A-381"""
    migrate(f"ALTER TABLE t ADD x int DEFAULT 7; {NEW_PARTITION}")


@case
def a_new_column_and_then_a_new_partition_need_no_copy_control():
    """A-381"""
    migrate(f"{NEW_PARTITION}; ALTER TABLE t ADD x int DEFAULT 7")


def write_across_a_new_partition(insert):
    with with_no_copy_or_stop() as (origin, owner), origin.owner() as writer, writer.transaction():
        writer.execute("UPDATE beat SET n = 0")
        owner.execute(NEW_PARTITION)
        writer.execute(insert)


@case
def a_writer_that_is_older_than_a_new_partition_needs_no_copy():
    """A-380"""
    write_across_a_new_partition("SAVEPOINT a; INSERT INTO t VALUES (100); RELEASE a")


@case
def a_writer_that_is_older_than_a_new_partition_needs_no_copy_control():
    """A-380"""
    write_across_a_new_partition("INSERT INTO t VALUES (100)")


@case
def a_partition_that_is_truncated_and_filled_again_under_savepoints_is_noticed():
    """A-380"""
    with mirrored_postgres(PARTITIONED) as (_, owner, client):
        owner.execute(f"BEGIN; {NEW_PARTITION}; SAVEPOINT a; INSERT INTO t VALUES (100), (101); RELEASE a; TRUNCATE t1")
        owner.execute("SAVEPOINT b; INSERT INTO t VALUES (100); COMMIT")
        catch_up(client, owner)
        expect_mirror(client, owner, "t")


@case
def a_copy_asks_for_the_right_to_read_a_partition():
    """A-377"""
    with mirrored_postgres(PARTITIONED) as (origin, owner, client):
        origin.ask(f"{NEW_PARTITION}; INSERT INTO t VALUES (100); TRUNCATE t0")
        until(lambda: state(client)[0] == "failed")
        assert "GRANT SELECT" in state(client)[1], state(client)
        origin.ask("GRANT SELECT ON t1 TO feeder")
        client.execute("ALTER SOURCE s RESUME")
        expect_mirror(client, owner, "t")


@case
def views_keep_their_meaning_as_columns_move_and_widen():
    """A-378"""
    with mirrored(table="CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 5, price decimal(10, 2) DEFAULT 1.25)") as (origin, client):
        client.execute("CREATE VIEW whole AS SELECT * FROM t; CREATE VIEW counted AS SELECT c FROM t AS q (a, b, c) WHERE a = 1")
        client.execute("CREATE MATERIALIZED VIEW totals AS SELECT n, sum(price) FROM t GROUP BY n")
        for change, price, total in ("decimal(10, 2) FIRST", "2.50", "5.00"), ("decimal(12, 4)", "0.0003", "0.0006"), ("decimal(12, 4) AFTER n", "1.0000", "2.0000"):
            origin.ask(f"ALTER TABLE t MODIFY price {change}")
            origin.expect_mirror(client, "t")
            origin.ask(f"UPDATE t SET price = {price}")
            origin.expect_mirror(client, "t")
            assert rows(client, "whole") == origin.ask("SELECT id, n, price FROM t")
            assert [rows(client, "counted"), rows(client, "totals")] == [[[price.encode()]], [[b"5", total.encode()]]]


@case
def odd_texts_come_by_the_log_as_a_query_shows_them():
    """A-384"""
    with mirrored(table="CREATE TABLE t (id int PRIMARY KEY, a varchar(9) CHARACTER SET ascii, s set('', 'a'))") as (origin, client):
        origin.ask("SET sql_mode = ''; INSERT INTO t VALUES (3, 0xc3a9, 3); CREATE UNIQUE INDEX by_a ON t (a)")
        expect_no_copy(origin, client, 4)
