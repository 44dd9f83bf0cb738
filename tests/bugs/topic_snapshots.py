"""A snapshot may have only some of a table's rows. A source's `error` must tell of just those that no record accounts for."""

import json

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka_order import Followed, sent
from source_kafka_unsent import TABLE, following, snapshot
from source_mysql import PORT
from sources import PASSWORD, rows, state
from topic_alarms import alter, expect_right_or_told, following_mariadb


def delete_after_a_snapshot(count):
    """The second snapshot lacks rows 0 and 1."""
    with Broker() as broker, Cluster() as cluster:
        it = Followed(broker, cluster)

        def expect_lack(rows):
            assert happens(lambda: f"lacks {rows} of" in (state(it.client)[1] or ""), 150), f"it is {state(it.client)}, and lacks {rows}"

        it.take(*snapshot(10, range(5)))
        second = list(snapshot(20, range(2, count)))
        for first in range(0, len(second), 20_000):
            it.take(*second[first : first + 20_000])
        expect_lack(2)
        it.take(sent(1, 0, 0, "d"), sent(2, 0, 2, "d"), sent(3, 1, 3, "d"), sent(4, 0, 4), sent(5, 1, -1, "c"))
        it.alter("RESUME")
        expect_lack(1)
        it.take(sent(6, 1, 1, "d"))
        it.alter("RESUME")
        assert not happens(lambda: state(it.client)[1], 8), f"the rows are right, but it is {state(it.client)}"


@case
def only_their_own_deletes_account_for_the_rows_that_a_snapshot_lacks():
    """A-427"""
    delete_after_a_snapshot(10)


@case
def only_their_own_deletes_account_for_the_rows_that_a_large_snapshot_lacks():
    """A-427"""
    delete_after_a_snapshot(101_000)


def mend_some_rows(kind):
    with following(TABLE) as it:

        def ask(**more):
            asked = {"type": kind, "data-collections": ["public.t"], **more}
            it.owner.execute("INSERT INTO signals VALUES (random(), 'execute-snapshot', %s)", [json.dumps(asked)])

        it.run("SELECT", alter("DROP a"), alter("ADD a int"))
        it.expect_told("t.a")
        ask(**{"additional-conditions": [{"data-collection": "public.t", "filter": "SELECT * FROM t WHERE " * (kind == "blocking") + "id <> 2"}]})
        until(lambda: outcome(it.client, "SELECT a FROM t WHERE id = 1") == [(None,)], 120, "the snapshot")
        assert not happens(lambda: not state(it.client)[1], 8), f"the warning has gone, and it has {rows(it.client, 't')}"
        ask()
        it.expect_right("id, a")


@case
def a_blocking_snapshot_of_some_rows_does_not_end_a_warning():
    """Y-61"""
    mend_some_rows("blocking")


@case
def an_incremental_snapshot_of_some_rows_does_not_end_a_warning():
    """Y-61"""
    mend_some_rows("incremental")


@case
def rows_of_mariadb_that_go_before_a_repeated_snapshot_are_told_of():
    """Y-63"""
    with following_mariadb(**{"offset.flush.interval.ms": 3_600_000}) as (run, origin, connect, client):
        run("SELECT 1")
        connect.kill()
        origin.ask("DELETE FROM t WHERE id = 1")
        connect.start()
        connect.capture_mariadb(PORT, PASSWORD, "m")
        run("SELECT 1")
        assert happens(lambda: "lacks 1 of" in (state(client)[1] or ""), 30), f"it is {state(client)}, and has {rows(client, 't')}"


@case
def rows_that_go_before_a_snapshot_at_every_start_are_right_or_told_of():
    """Y-63"""
    with following(TABLE, {"snapshot.mode": "always"}) as it:
        it.run("SELECT", "SELECT")
        it.connect.ask("PUT", "connectors/db/stop")
        until(lambda: not rows(it.owner, "pg_stat_replication"), 120)
        it.owner.execute("DELETE FROM t WHERE id = 1")
        it.connect.ask("PUT", "connectors/db/resume")
        it.run("SELECT")
        happens(lambda: state(it.client)[1], 30)
        expect_right_or_told(it, "id")
