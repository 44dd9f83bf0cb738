"""Mirrors of PostgreSQL that differ from it in silence. Run from the project's root:

    .venv/bin/python tests/bugs/run.py target/debug/silt CASE…
"""

import contextlib
import os
import shutil
import subprocess
import time

from harness import Cluster, case, happens, outcome, until
from sources import Origin, rows, state

PARTITIONED = """
    CREATE TABLE t (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
    CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (100);
    INSERT INTO t VALUES (1, 'old'), (2, 'old')"""


@contextlib.contextmanager
def mirrored(schema):
    """A source that follows `t`, and `beat`, which shows how far it has come."""
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute(f"{schema}; CREATE TABLE beat (id int PRIMARY KEY, n int); INSERT INTO beat VALUES (1, 0)")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t, beat)")
        until(lambda: rows(client, "t") == rows(owner, "t"))
        catch_up(client, owner)
        yield origin, owner, client


def has_failed(client):
    return state(client)[0] == "failed"


def catch_up(client, owner):
    owner.execute("UPDATE beat SET n = (random() * 1e9)::int")
    until(lambda: has_failed(client) or rows(client, "beat") == rows(owner, "beat"))


def expect_same_or_stopped(client, owner):
    """It waits for five looks at the catalog."""
    catch_up(client, owner)
    is_right = happens(lambda: has_failed(client) or rows(client, "t") == rows(owner, "t"), 22)
    ours, theirs = rows(client, "t"), rows(owner, "t")
    lacked, extra = [row for row in theirs if row not in ours], [row for row in ours if row not in theirs]
    assert is_right, f"the source is {state(client)}, but lacks {len(lacked)} of {len(theirs)} rows {lacked[:2]}, and has {len(extra)} others {extra[:2]}"


def attach_a_partition(crashes):
    with mirrored(PARTITIONED) as (origin, owner, client):
        owner.execute("""
            BEGIN;
            CREATE TABLE t1 (LIKE t INCLUDING ALL);
            INSERT INTO t1 SELECT i, 'loaded' FROM generate_series(100, 199) i;
            ALTER TABLE t ATTACH PARTITION t1 FOR VALUES FROM (100) TO (200);
            COMMIT""")
        origin.restart("immediate" if crashes else "fast")
        expect_same_or_stopped(client, origin.owner())


@case
def a_partition_that_is_attached_before_a_crash_is_copied():
    attach_a_partition(crashes=True)


@case
def a_partition_that_is_attached_before_a_crash_is_copied_control():
    attach_a_partition(crashes=False)


def do_without_the_key(identity, statements):
    schema = f"""CREATE TABLE t (id int PRIMARY KEY, v text); ALTER TABLE t REPLICA IDENTITY {identity};
        INSERT INTO t SELECT i, 'row ' || i FROM generate_series(1, 100) i"""
    with mirrored(schema) as (_, owner, client):
        owner.execute(f"BEGIN; ALTER TABLE t DROP CONSTRAINT t_pkey; {statements}; ALTER TABLE t ADD PRIMARY KEY (id); COMMIT")
        expect_same_or_stopped(client, owner)


def load_and_deduplicate(first):
    return f"""INSERT INTO t SELECT i, 'loaded' FROM generate_series({first}, 150) i;
        DELETE FROM t old USING t new WHERE old.id = new.id AND old.v <> 'loaded' AND new.v = 'loaded'"""


@case
def rows_that_are_loaded_while_the_key_is_dropped_stay():
    do_without_the_key("FULL", load_and_deduplicate(first=51))


@case
def rows_that_are_loaded_while_the_key_is_dropped_stay_control():
    do_without_the_key("FULL", load_and_deduplicate(first=101))


@case
def rows_that_are_renumbered_while_the_key_is_dropped_stay():
    do_without_the_key("FULL", "UPDATE t SET id = id + 1")


@case
def rows_that_are_renumbered_while_the_key_is_dropped_stay_control():
    do_without_the_key("FULL", "UPDATE t SET id = id + 1000")


def go_back_to_a_copy_of_the_disk(is_restored):
    with mirrored("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (0, 'old')") as (origin, owner, client):

        def start(port):
            origin._run("pg_ctl", "-w", "-l", f"{origin.dir}/log", "-o", f"-p {port} -k ''", "start")

        origin.stop()
        subprocess.run(["cp", "-a", origin.dir, f"{origin.dir}-copy"], check=True)
        start(origin.port)
        owner = origin.owner()
        for key in range(1, 101):
            owner.execute(f"INSERT INTO t VALUES ({key}, 'undone')")
        catch_up(client, owner)
        origin.stop()
        shutil.rmtree(origin.dir if is_restored else f"{origin.dir}-copy")
        if is_restored:
            os.rename(f"{origin.dir}-copy", origin.dir)
        # The other port only makes sure that the application is back before the source is.
        origin.port += 1
        start(origin.port)
        owner = origin.owner()
        for key in range(1001, 2001):
            owner.execute(f"INSERT INTO t VALUES ({key}, 'new')")
        origin.stop()
        origin.port -= 1
        start(origin.port)
        expect_same_or_stopped(client, origin.owner())


@case
def a_server_that_is_restored_from_a_copy_of_its_disk_is_copied_again():
    go_back_to_a_copy_of_the_disk(is_restored=True)


@case
def a_server_that_is_restored_from_a_copy_of_its_disk_is_copied_again_control():
    go_back_to_a_copy_of_the_disk(is_restored=False)


def empty_a_new_partition(statement):
    with mirrored(PARTITIONED) as (_, owner, client):
        owner.execute(f"""
            BEGIN;
            CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (100) TO (200);
            INSERT INTO t SELECT i, 'trial' FROM generate_series(100, 149) i;
            {statement};
            INSERT INTO t VALUES (150, 'real');
            COMMIT""")
        expect_same_or_stopped(client, owner)


@case
def a_partition_that_is_made_and_truncated_together_is_empty():
    empty_a_new_partition("TRUNCATE t1")


@case
def a_partition_that_is_made_and_truncated_together_is_empty_control():
    empty_a_new_partition("COMMIT; BEGIN; TRUNCATE t1")


WITH_ENUM = "CREATE TYPE status AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, v status); INSERT INTO t VALUES (1, 'open')"


def rename_a_new_label(seconds):
    with mirrored(WITH_ENUM) as (_, owner, client):
        owner.execute("INSERT INTO t VALUES (2, 'open')")
        catch_up(client, owner)
        owner.execute("ALTER TYPE status ADD VALUE 'canceled'")
        owner.execute("UPDATE t SET v = 'canceled' WHERE id = 1")
        time.sleep(seconds)
        owner.execute("ALTER TYPE status RENAME VALUE 'canceled' TO 'cancelled'")
        expect_same_or_stopped(client, owner)


@case
def a_label_that_is_added_and_soon_renamed_is_followed():
    rename_a_new_label(seconds=0.5)


@case
def a_label_that_is_added_and_soon_renamed_is_followed_control():
    rename_a_new_label(seconds=12)


def expect_only_real_states(schema, warm_up, *transactions):
    with mirrored(schema) as (_, owner, client):
        owner.execute(warm_up)
        catch_up(client, owner)
        real = [rows(owner, "t")]
        for transaction in transactions:
            owner.execute(transaction)
            real.append(rows(owner, "t"))

        def has_arrived():
            seen = rows(client, "t")
            assert seen in real, f"the source is {state(client)}, and shows {seen}, which PostgreSQL never had: {real}"
            return seen == real[-1]

        until(has_arrived)


TWO_PARTITIONS = f"{PARTITIONED}; CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (100) TO (200)"


@case
def a_truncated_partition_is_noticed_before_a_later_change():
    expect_only_real_states(TWO_PARTITIONS, "INSERT INTO t VALUES (100, 'old')", "TRUNCATE t0", "INSERT INTO t VALUES (101, 'later')")


@case
def a_truncated_partition_is_noticed_before_a_later_change_control():
    expect_only_real_states(TWO_PARTITIONS, "INSERT INTO t VALUES (100, 'old')", "TRUNCATE t0", "INSERT INTO t VALUES (3, 'later')")


@case
def a_dropped_partition_is_noticed_before_a_later_change():
    expect_only_real_states(TWO_PARTITIONS, "INSERT INTO t VALUES (100, 'old')", "DROP TABLE t0", "INSERT INTO t VALUES (101, 'later')")


@case
def a_dropped_partition_is_noticed_before_a_later_change_control():
    expect_only_real_states(TWO_PARTITIONS, "INSERT INTO t VALUES (100, 'old')", "DROP TABLE t0")


@case
def a_renamed_label_is_noticed_before_a_later_change():
    rename = "ALTER TYPE status RENAME VALUE 'open' TO 'active'"
    expect_only_real_states(WITH_ENUM, "INSERT INTO t VALUES (2, 'open')", rename, "INSERT INTO t VALUES (3, 'active')")


@case
def a_renamed_label_is_noticed_before_a_later_change_control():
    expect_only_real_states(WITH_ENUM, "INSERT INTO t VALUES (2, 'open')", "ALTER TYPE status RENAME VALUE 'open' TO 'active'")


def share_a_column(other_type):
    with Origin() as first, Origin() as second, Cluster() as cluster:
        client = cluster.connect()
        for name, origin, kind in ("s", first, "char(4)"), ("other", second, other_type):
            origin.owner().execute(f"CREATE TABLE t (id int PRIMARY KEY, v {kind}); INSERT INTO t VALUES (1, 'ab')")
            if outcome(client, f"CREATE SOURCE {name} FROM POSTGRES '{origin.url}' FOR ALL TABLES WITH (shard_column = 'db')") == "42804":
                return
            until(lambda name=name: state(client, name)[0] != "copying")
        first.owner().execute("INSERT INTO t VALUES (2, 'ab')")
        until(lambda: len(rows(client, "t WHERE db = 's'")) == 2)
        groups = outcome(client, "SELECT v, count(*) FROM t WHERE db = 's' GROUP BY v")
        assert len(groups) == 1, f"one value of one shard has become two: {groups}"


@case
def a_shards_char_beside_anothers_varchar_stays_one_value():
    share_a_column("varchar(8)")


@case
def a_shards_char_beside_anothers_varchar_stays_one_value_control():
    share_a_column("char(4)")
