"""Marks that land in an old copy of the store do not make it pass for the store."""

import network
from fence_cases import ProxyThatMovesAtAMark
from harness import case, until
from stores import attempt, running_copy_of_the_store


def marks(client):
    return [listed["Key"] for listed in client.list_objects_v2(Bucket="silt", Prefix="line/").get("Contents", [])]


@case
def two_stray_marks_in_a_row_do_not_make_an_old_copy_pass():
    """KN-5. The copy has no marks, and lacks the file of `u`. The endpoint moves there twice just as a mark is put, and then stays."""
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
        proxy.later = copy.ip
        until(lambda: marks(in_copy), what="a stray mark")
        proxy.target = cluster.store.ip
        until(lambda: max(marks(cluster.s3)) >= max(marks(in_copy)), what="a mark in the original")
        proxy.later = copy.ip
        until(lambda: proxy.target == copy.ip and len(marks(in_copy)) >= 2, what="another stray mark")
        until(lambda: attempt(cluster, "INSERT INTO t SELECT generate_series(1, 1000)") == [])
        assert attempt(cluster, "CHECKPOINT", 20) != [], "rows were folded into a copy that lacks another table's file"
