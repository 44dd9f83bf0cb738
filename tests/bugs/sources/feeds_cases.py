"""Sources with many shards, switchovers, restores, cut links and a small delta (G-8 to G-17)."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import disks
from harness import Cluster, MissedTrigger, at_the_end, case, happens, outcome, until
from source_faults import cut_off
from source_mysql import URL, Mysql
from source_shards import Shards
from sources import PASSWORD, Origin, copied, rows, state

SMALL = ("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB")
TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int)"


def add_shards_during_a_large_copy(*names):
    """All but `old` have the column x, which is null in the older rows."""
    with Origin() as origin, Cluster(*SMALL) as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "large", "old", "new")
        shards.owners["new"].execute("ALTER TABLE t ADD x int")
        shards.owners["large"].execute("""INSERT INTO t SELECT 0, i FROM generate_series(4, 5000000) i;
            ALTER TABLE t ADD x int; INSERT INTO t SELECT 0, -i, '', 7 FROM generate_series(1, 1000) i""")
        shards.create("large")
        until(lambda: outcome(client, "SELECT live_rows > 0 FROM silt.tables") == [(True,)])
        for name in names:
            assert shards.create(name) == "CREATE SOURCE"
            until(lambda name=name: state(client, name)[0] == "following")
            time.sleep(0.5)
        if (reached := state(client, "large")[0]) == "following":
            raise MissedTrigger("the large copy has ended before the other shards were added")
        assert reached == "copying"
        until(lambda: state(client, "large")[0] == "following", 120)
        found = outcome(client, "SELECT count(*), count(x) FROM t WHERE db = 'large' AND id < 0")
        assert found == [(1000, 1000)], f"it is {state(client, 'large')}, and its new rows and their values of x number {found}"


@case
def a_large_shard_keeps_a_column_that_another_shard_lacks():
    """G-8."""
    add_shards_during_a_large_copy("old", "new")


@case
def a_large_shard_keeps_a_column_control():
    add_shards_during_a_large_copy("new", "old")


def mirror(origin, cluster):
    client = cluster.connect()
    origin.ask("INSERT INTO t VALUES (1, 1)")
    client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
    origin.expect_mirror(client, "t")
    return client


def expect_rows_or_failure(origin, client):
    wanted = origin.ask("SELECT * FROM t")
    happens(lambda: rows(client, "t") == wanted, 20)
    assert rows(client, "t") == wanted or state(client)[0] == "failed", f"it is {state(client)}, and has {rows(client, 't')}, not {wanted}"


def switch_over_and_back(*options):
    def follow(port, start):
        return f"CHANGE MASTER TO master_host = '127.0.0.1', master_port = {port}, master_user = 'feeder', master_password = '{PASSWORD}', {start}; START SLAVE"

    with Mysql(*options) as first, Mysql("--port=3307", "--server-id=2", *options) as second, Cluster(*SMALL) as cluster:
        for server in first, second:
            server.ask(f"{TABLE}; RESET MASTER")
        second.ask(follow(3306, "master_use_gtid = slave_pos"))
        client = mirror(first, cluster)
        until(lambda: second.ask("SELECT * FROM t"))
        second.ask("STOP SLAVE; RESET SLAVE ALL")
        first.ask(follow(3307, "master_demote_to_slave = 1"))
        second.ask("INSERT INTO t VALUES (2, 2); UPDATE t SET n = 7 WHERE id = 1")
        until(lambda: first.ask("SELECT * FROM t") == second.ask("SELECT * FROM t"))
        first.ask("STOP SLAVE; RESET SLAVE ALL; INSERT INTO t VALUES (3, 3)")
        expect_rows_or_failure(first, client)


@case
def a_mariadb_that_was_a_replica_for_a_while_loses_nothing():
    """G-9."""
    switch_over_and_back()


@case
def a_mariadb_that_was_a_replica_for_a_while_control():
    switch_over_and_back("--log-slave-updates")


def resume_after_a_run_with(option):
    with Mysql() as origin, Cluster(*SMALL) as cluster:
        origin.ask(TABLE)
        client, line = mirror(origin, cluster), origin.line
        for key, origin.line in (2, [*line, option]), (3, line):
            origin.process.terminate()
            origin.process.wait()
            origin.start()
            origin.ask(f"INSERT INTO t VALUES ({key}, 0)")
            until(lambda: state(client)[0] == "failed")
        outcome(client, "ALTER SOURCE s RESUME")
        expect_rows_or_failure(origin, client)


@case
def a_source_that_found_the_binary_log_off_does_not_skip_that_time():
    """G-10."""
    resume_after_a_run_with("--skip-log-bin")


@case
def a_source_that_found_its_database_left_out_does_not_skip_that_time():
    """G-10."""
    resume_after_a_run_with("--binlog-ignore-db=shop")


@case
def a_source_that_found_the_binary_log_off_control():
    resume_after_a_run_with("--binlog-format=STATEMENT")


def make_a_shard_again(count):
    with Origin() as origin, Cluster(*SMALL) as cluster:
        client = cluster.connect()
        shards, seen = Shards(origin, client, "a", "b"), set()
        shards.owners["b"].execute(f"INSERT INTO t SELECT 0, i, repeat('x', 100) FROM generate_series(4, {count}) i")
        for name, owner in shards.owners.items():
            owner.execute("CREATE TABLE total (n int PRIMARY KEY); INSERT INTO total SELECT count(*) FROM t")
            shards.create(name)
            until(lambda name=name: state(client, name)[0] == "following")
        client.execute("DROP SOURCE b")
        until(lambda: outcome(client, "SELECT name FROM silt.sources") == [("a",)])
        assert shards.create("b") == "CREATE SOURCE"
        while state(client, "b")[0] == "copying":
            seen.update(client.execute("SELECT count(*), (SELECT n FROM total WHERE db = 'b') FROM t WHERE db = 'b'"))
        assert seen
        assert seen <= {(count, count), (0, None)}, f"the shard's rows and its own count of them were {seen}"


@case
def a_shard_that_is_made_again_is_shown_whole_or_not_at_all():
    """G-11."""
    make_a_shard_again(400_000)


@case
def a_shard_that_is_made_again_control():
    make_a_shard_again(100_000)


def restore_beside_the_old_cluster(is_running):
    options = (*SMALL, "--store=s3://silt/own", "--set", "fold.checkpoint_interval=1s")
    with Origin() as origin, disks.Store() as store, Cluster(*options) as old:
        owner, client = origin.owner(), old.connect()
        owner.execute("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        until(lambda: outcome(client, "SELECT checkpointed_sequence > 0 FROM silt.sources") == [(True,)])
        # The old cluster reaches the bucket through the proxy, and the new one directly.
        store.hook, os.environ["AWS_ENDPOINT_URL"] = lambda _: (503, {}, b""), "http://127.0.0.1:9000"
        if not is_running:
            old.silt("down", "--now")
        time.sleep(1)
        at_the_end.push(new := Cluster(*options))
        new.silt("restore", "--in-place", "--accept-loss", "--source-key-file", f"{old.dir}/source.key", *new.options)
        client, errors = new.connect(), set()
        for _ in range(450):
            owner.execute("INSERT INTO t DEFAULT VALUES")
            errors.add(state(client)[1])
            time.sleep(0.1)
        errors.discard(None)
        assert not errors and copied(client) == 1, f"the new cluster copied {copied(client) - 1} rows again, and met {sorted(errors, reverse=True)}"


@case
def an_old_cluster_that_is_cut_off_leaves_the_restored_source_alone():
    """G-12."""
    restore_beside_the_old_cluster(is_running=True)


@case
def an_old_cluster_that_is_cut_off_control():
    restore_beside_the_old_cluster(is_running=False)


def expect_count(client, count):
    happens(lambda: outcome(client, "SELECT count(*) FROM t") == [(count,)] or state(client)[0] == "failed", 90)
    assert outcome(client, "SELECT count(*) FROM t") == [(count,)], f"it is {state(client)}"


def copy_beside_a_backlog(*options):
    with Origin() as origin, Cluster(*SMALL, "--delta-budget", "128MB", *options) as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (id serial PRIMARY KEY, body text); CREATE TABLE u (id int PRIMARY KEY, n int)")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        until(lambda: state(client)[0] == "following")
        # The copy of u waits for this transaction, while t takes small ones.
        with origin.owner() as slow, slow.transaction():
            slow.execute("SELECT txid_current()")
            owner.execute("ALTER TABLE u ALTER n TYPE bigint")
            until(lambda: state(client)[0] == "copying")
            for _ in range(150):
                owner.execute("INSERT INTO t (body) SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
        expect_count(client, 150_000)


@case
def a_new_copy_outlasts_more_changes_than_the_delta_holds():
    """G-13."""
    copy_beside_a_backlog()


@case
def a_new_copy_outlasts_more_changes_control():
    copy_beside_a_backlog("--set", "txn.max_transaction_bytes=100MB")


def copy_compressed_values(options):
    with Origin() as origin, Cluster(*SMALL, "--delta-budget", "128MB") as cluster:
        items = "SELECT json_agg(json_build_object('player', i, 'slot', j, 'state', 'not yet unlocked')) FROM generate_series(1, 200) j"
        origin.owner().execute(f"CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t SELECT i, ({items}) FROM generate_series(1, 12000) i")
        client = cluster.connect()
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES {options}")
        expect_count(client, 12_000)


@case
def a_shards_first_copy_may_have_any_size():
    """G-14."""
    copy_compressed_values("WITH (shard_column = 'db')")


@case
def a_shards_first_copy_control():
    copy_compressed_values("")


def watch_the_lag(is_cut):
    with Mysql() as origin, Cluster(*SMALL) as cluster:
        origin.ask(TABLE)
        client, lags = mirror(origin, cluster), []
        with cut_off(3306) if is_cut else contextlib.nullcontext():
            time.sleep(1)
            origin.ask("INSERT INTO t SELECT seq, 0 FROM seq_2_to_3000000")
            committed = time.time()
            time.sleep(15 * is_cut)
        while True:
            age, [(lag,)] = time.time() - committed, outcome(client, "SELECT lag_seconds FROM silt.sources")
            if outcome(client, "SELECT count(*) FROM t WHERE id = 2") == [(1,)]:
                break
            lags += [(round(lag, 1), round(age, 1))] if lag is not None and lag < age - 5 else []
        assert not lags, f"lag_seconds was {lags[0][0]} while it lacked a commit of {lags[0][1]} s before, and stayed wrong until {lags[-1][1]} s"


@case
def lag_is_true_after_a_cut_link_to_mariadb():
    """G-15."""
    watch_the_lag(is_cut=True)


@case
def lag_is_true_control():
    watch_the_lag(is_cut=False)


def update_a_file_in_another_database(size):
    with Mysql("--max-allowed-packet=1G") as origin, Cluster(*SMALL) as cluster:
        origin.ask(f"{TABLE}; CREATE DATABASE other; CREATE TABLE other.files (id int PRIMARY KEY, n int, body longblob)")
        client = mirror(origin, cluster)
        origin.ask(f"INSERT INTO other.files VALUES (1, 0, repeat('x', {size})); UPDATE other.files SET n = 1; INSERT INTO t VALUES (2, 2)")
        expect_count(client, 2)


@case
def a_large_row_of_another_database_is_passed_over():
    """G-16."""
    update_a_file_in_another_database(70_000_000)


@case
def a_large_row_of_another_database_control():
    update_a_file_in_another_database(60_000_000)


def write_two_tables_as_a_copy_begins(tables):
    with Mysql() as origin, Cluster(*SMALL) as cluster, ThreadPoolExecutor() as pool:
        origin.ask(f"{TABLE}; CREATE TABLE u LIKE t")
        client = cluster.connect()
        for key, (first, second) in enumerate(["tu", "ut"]):
            sql = f"BEGIN; INSERT INTO {first} VALUES ({key}, 0); DO sleep(2); INSERT INTO {second} VALUES ({key}, 0); COMMIT"
            writer = pool.submit(origin.ask, sql)
            time.sleep(0.7)
            client.execute(f"CREATE SCHEMA {first}; CREATE SOURCE {first} FROM MYSQL '{URL}' FOR TABLES ({tables}) WITH (schema = '{first}')")
            assert not writer.exception(), f"the server's only writer got {writer.exception()}"
            until(lambda first=first: state(client, first)[0] == "following")


@case
def a_copy_only_holds_up_the_writers_of_mariadb():
    """G-17."""
    write_two_tables_as_a_copy_begins("t, u")


@case
def a_copy_only_holds_up_the_writers_control():
    write_two_tables_as_a_copy_begins("t")
