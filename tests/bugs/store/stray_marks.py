"""Marks that land in an old copy of the store do not make it pass for the store."""

import contextlib

import network
from fence_cases import ProxyThatMovesAtAMark
from harness import MissedTrigger, case, until
from stores import attempt, running_copy_of_the_store


def marks(client):
    return [listed["Key"] for listed in client.list_objects_v2(Bucket="silt", Prefix="line/").get("Contents", [])]


def contents(client, key):
    with contextlib.suppress(client.exceptions.NoSuchKey):
        return client.get_object(Bucket="silt", Key=key)["Body"].read()


def check_after_two_strays(make_the_first):
    """The copy has no marks, and lacks the file of `u`. Once it has one, the endpoint moves there just as the next is put, and stays."""
    with network.Cluster(queries=1) as cluster:
        proxy = ProxyThatMovesAtAMark(cluster, *cluster.nodes)
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY); CREATE TABLE IF NOT EXISTS u (id INT PRIMARY KEY)") == [])
        until(lambda: attempt(cluster, "CREATE SNAPSHOT IF NOT EXISTS s") == [])
        copy = running_copy_of_the_store(cluster)
        in_copy = network.client_of(copy)
        for key in marks(in_copy):
            in_copy.delete_object(Bucket="silt", Key=key)
        cluster.s3.put_object(Bucket="audit", Key="rows.csv", Body="1\n")
        until(lambda: attempt(cluster, "COPY u FROM 's3://audit/rows.csv' (FORMAT csv)") == [])
        until(lambda: int(max(marks(cluster.s3)).rpartition("-")[2]) >= 2, what="a quiet log")
        make_the_first(cluster, proxy, copy, in_copy)
        proxy.later = copy.ip
        until(lambda: proxy.target == copy.ip, what="another stray mark")
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(1, 1000)") == [])
        assert attempt(cluster, "CHECKPOINT", 20) != [], "rows were folded into a copy that lacks another table's file"


@case
def two_stray_marks_in_a_row_do_not_make_an_old_copy_pass():
    """KN-5. The leader makes the first again, for the original."""

    def stray(cluster, proxy, copy, in_copy):
        proxy.later = copy.ip
        [first] = until(lambda: marks(in_copy), what="a stray mark")
        proxy.target = cluster.store.ip
        until(lambda: max(marks(cluster.s3)) >= first, what="a mark in the original")
        if contents(cluster.s3, first) == contents(in_copy, first):
            raise MissedTrigger("one put has reached both stores, which is the next case")

    check_after_two_strays(stray)


@case
def a_mark_in_both_stores_and_a_stray_one_do_not_make_an_old_copy_pass():
    """OP-20. The first is what a put leaves that loses its reply in the copy, and is sent again to the original."""

    def land_in_both(cluster, _proxy, _copy, in_copy):
        before = max(marks(cluster.s3))
        first = until(lambda: (last := max(marks(cluster.s3))) > before and last, what="a mark")
        in_copy.put_object(Bucket="silt", Key=first, Body=contents(cluster.s3, first) or b"")

    check_after_two_strays(land_in_both)
