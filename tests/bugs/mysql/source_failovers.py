"""Restores and failovers that a MySQL server's log does not show. MYSQLD works as in source_mysql.py."""

import contextlib
import os
import shutil

from harness import Cluster, case, outcome, until
from source_mysql import MYSQLD, PORT, URL
from source_mysql_history import TABLE, RestorableMysql, expect_no_copy, follow, paused
from sources import rows, state


def expect_same_or_stopped(origin, client):
    """Once a later row has come, the mirror must have all the server's rows and no others."""
    origin.insert(99)
    until(lambda: state(client)[0] == "failed" or outcome(client, "SELECT id FROM t WHERE id = 99") == [(99,)])
    found, wanted = rows(client, "t"), origin.ask("SELECT * FROM t")
    assert state(client)[0] == "failed" or found == wanted, f"it is {state(client)}, and has {found}, not {wanted}"


def executed(server):
    return server.ask("SELECT @@gtid_executed" if MYSQLD else "SELECT @@gtid_binlog_pos")[0][0].decode()


def wait_for_replica(first, second):
    wait = "wait_for_executed_gtid_set" if MYSQLD else "master_gtid_wait"
    assert second.ask(f"SELECT {wait}('{executed(first)}', 30)") == [[b"0"]]


@contextlib.contextmanager
def with_a_replica():
    """The source follows the first server, whose table has rows 1 and 2."""
    with RestorableMysql() as first, RestorableMysql("--server-id=2", "--log-slave-updates", f"--port={PORT + 1}") as second, Cluster() as cluster:
        for server in first, second:
            server.ask(TABLE)
            server.reset()
        second.replicate()
        client = follow(first, cluster)
        wait_for_replica(first, second)
        yield first, second, client


def fail_over(first, second):
    wait_for_replica(first, second)
    second.ask("STOP REPLICA; RESET REPLICA ALL")
    first.kill()
    second.restart(f"--port={PORT}")


def recover_from_a_delete(is_skipped):
    with with_a_replica() as (first, second, client):
        second.ask("STOP REPLICA")
        first.ask("DELETE FROM t")
        mistake = executed(first)
        expect_no_copy(first, client, 3)
        if is_skipped and MYSQLD:
            second.ask(f"SET gtid_next = '{mistake.replace(':1-', ':')}'; BEGIN; COMMIT")
        elif is_skipped:
            second.ask(f"SET GLOBAL gtid_slave_pos = '{mistake}'")
        second.ask("START REPLICA")
        fail_over(first, second)
        expect_same_or_stopped(second, client)


@case
def a_recovery_that_leaves_out_a_mistaken_delete_brings_its_rows_back():
    """A-371"""
    recover_from_a_delete(is_skipped=True)


@case
def a_recovery_that_leaves_out_a_mistaken_delete_brings_its_rows_back_control():
    """A-371"""
    recover_from_a_delete(is_skipped=False)


def restore_the_data_folder(has_log_elsewhere):
    origin = RestorableMysql()
    if has_log_elsewhere:
        os.mkdir(f"{origin.dir}/logs")
        origin.line.append(f"--log-bin={origin.dir}/logs/binlog")
    with origin, Cluster() as cluster:
        origin.ask(TABLE)
        client = follow(origin, cluster)
        origin.save_disk()
        origin.ask("DELETE FROM t")
        expect_no_copy(origin, client, 3)
        origin.stop()
        shutil.rmtree(f"{origin.dir}/data")
        shutil.move(f"{origin.dir}/saved", f"{origin.dir}/data")
        origin.start()
        expect_same_or_stopped(origin, client)


@case
def a_restored_server_whose_log_is_in_another_folder_is_copied_again():
    """A-372"""
    restore_the_data_folder(has_log_elsewhere=True)


@case
def a_restored_server_whose_log_is_in_another_folder_is_copied_again_control():
    """A-372"""
    restore_the_data_folder(has_log_elsewhere=False)


def fail_over_after_a_write_to_the_replica(script):
    with with_a_replica() as (first, second, client):
        second.ask(script)
        for key in 3, 4, 5:
            expect_no_copy(first, client, key)
        fail_over(first, second)
        expect_same_or_stopped(second, client)


@case
def a_replicas_own_old_writes_do_not_undo_newer_rows():
    """A-370"""
    own_domain = "" if MYSQLD else "SET gtid_domain_id = 2;"
    fail_over_after_a_write_to_the_replica(f"{own_domain} INSERT INTO t (id) VALUES (3); DELETE FROM t WHERE id = 3")


@case
def a_replicas_own_old_writes_do_not_undo_newer_rows_control():
    """A-370"""
    fail_over_after_a_write_to_the_replica("DO 0")


@case
def a_row_that_only_the_new_primary_has_is_mirrored():
    """A-373"""
    fail_over_after_a_write_to_the_replica("INSERT INTO t VALUES (50, 50)")


@case
def a_row_that_only_the_new_primary_has_is_mirrored_control():
    """A-373"""
    fail_over_after_a_write_to_the_replica("DO 0")


@contextlib.contextmanager
def following_a_replica():
    """The source follows the second server's `t` and `u`."""
    with RestorableMysql() as first, RestorableMysql("--server-id=2", "--log-slave-updates", f"--port={PORT + 1}") as second, Cluster() as cluster:
        for server in first, second:
            server.ask(f"{TABLE}; CREATE TABLE u LIKE t")
            server.reset()
        second.replicate()
        first.insert(1)
        wait_for_replica(first, second)
        client = cluster.connect()
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL.replace(str(PORT), str(PORT + 1))}' FOR ALL TABLES")
        second.expect_mirror(client, "t")
        yield first, second, client


def copy_another_table_after(maintenance):
    with following_a_replica() as (first, second, client):
        with paused(client):
            second.ask(maintenance * 3)
            first.insert(2, 3)
            wait_for_replica(first, second)
            client.execute("ALTER SOURCE s RECOPY TABLE u")
        until(lambda: outcome(client, "SELECT sequence > 2 OR state = 'failed' FROM silt.sources") == [(True,)])
        expect_same_or_stopped(first, client)


@case
def a_copy_from_a_replica_that_has_run_analyze_skips_no_rows_of_other_tables():
    """A-374"""
    copy_another_table_after("ANALYZE TABLE t;")


@case
def a_copy_from_a_replica_that_has_run_analyze_skips_no_rows_of_other_tables_control():
    """A-374"""
    copy_another_table_after("ANALYZE LOCAL TABLE t;")


def maintain_the_replica(maintenance):
    with following_a_replica() as (first, second, client):
        second.ask(maintenance)
        count = sum(int(gtid.replace(":", "-").rpartition("-")[2]) for gtid in executed(second).split(","))
        until(lambda: outcome(client, "SELECT sequence FROM silt.sources") == [(count + 1,)])
        first.insert(2)
        until(lambda: state(client)[0] == "failed" or len(rows(client, "t")) == 2)
        assert state(client)[0] != "failed", f"it is {state(client)}"


@case
def analyze_on_a_followed_replica_does_not_stop_the_source():
    """A-374"""
    maintain_the_replica("ANALYZE TABLE t; ANALYZE TABLE u")


@case
def analyze_on_a_followed_replica_does_not_stop_the_source_control():
    """A-374"""
    maintain_the_replica("ANALYZE LOCAL TABLE t; ANALYZE LOCAL TABLE u")


def fail_over_when_idle(has_expired):
    with with_a_replica() as (first, second, client):
        second.ask("FLUSH BINARY LOGS")
        if has_expired:
            second.purge()
        fail_over(first, second)
        expect_same_or_stopped(second, client)
        assert state(client)[0] != "failed", f"it is {state(client)}"


@case
def a_replica_that_has_all_transactions_but_not_in_its_log_takes_over():
    """A-376"""
    fail_over_when_idle(has_expired=True)


@case
def a_replica_that_has_all_transactions_but_not_in_its_log_takes_over_control():
    """A-376"""
    fail_over_when_idle(has_expired=False)


def give_the_password_again(has_failed_over):
    with with_a_replica() as (origin, second, client):
        if has_failed_over:
            fail_over(origin, second)
            origin = second
        expect_no_copy(origin, client, 3)
        client.execute(f"ALTER SOURCE s CONNECTION '{URL}'")
        expect_no_copy(origin, client, 4)


@case
def a_new_password_after_a_failover_needs_no_copy():
    """A-383"""
    give_the_password_again(has_failed_over=True)


@case
def a_new_password_after_a_failover_needs_no_copy_control():
    """A-383"""
    give_the_password_again(has_failed_over=False)


@case
def a_replica_that_logs_the_last_transaction_otherwise_takes_over():
    """A-376"""
    with with_a_replica() as (first, second, client):
        [(before,)] = outcome(client, "SELECT sequence FROM silt.sources")
        first.ask("CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, 1); SET binlog_row_image = MINIMAL; UPDATE u SET n = 2")
        until(lambda: outcome(client, "SELECT sequence FROM silt.sources") == [(before + 3,)])
        fail_over(first, second)
        expect_no_copy(second, client, 3)


@case
def a_replica_of_another_database_stops_the_source():
    """A-376: in MariaDB, it has the same GTIDs."""
    with with_a_replica() as (first, second, client):
        second.ask("STOP REPLICA; RESET REPLICA ALL; DELETE FROM t; DO sleep(1.1)")
        second.reset()
        second.ask("/*M! SET server_id = 1 */; INSERT INTO t (id) VALUES (7); INSERT INTO t (id) VALUES (8); INSERT INTO t (id) VALUES (9)")
        first.kill()
        second.restart(f"--port={PORT}")
        until(lambda: state(client)[0] == "failed" or len(rows(client, "t")) != 2, 90)
        assert outcome(client, "SELECT id FROM t ORDER BY id") == [(1,), (2,)], state(client)
