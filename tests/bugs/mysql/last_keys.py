"""Keys by which a copy from MySQL may go on, and those by which it may not. MYSQLD works as in source_mysql.py."""

import math
import re

from harness import Cluster, case, until
from resumed_copies import Cutter
from source_mysql import PORT, URL, Mysql
from sources import rows, state


def copy_with_cuts(table, keys, most_cuts):
    """The first replies are cut after 40% of the table. Gives the requests for its rows."""
    with Mysql() as origin, Cutter(PORT) as cutter, Cluster("--query-nodes", 1, "--set", "txn.batch_bytes=20kB") as cluster:
        client, requests = cluster.connect(), []
        origin.ask(f"SET sql_mode = ''; {table}; INSERT INTO t VALUES " + ", ".join(f"({key}, {n}, repeat('x', 1000))" for n, key in enumerate(keys)))

        def reply_bytes(request):
            if not re.search(rb"`body` FROM", request):
                return math.inf
            requests.append(request)
            return 250_000 if len(requests) <= most_cuts else math.inf

        cutter.reply_bytes = reply_bytes
        client.execute(f"CREATE SOURCE s FROM MYSQL '{cutter.url(URL)}' FOR TABLES (t)")
        until(lambda: state(client) == ("following", None), 240)
        found, wanted = rows(client, "(SELECT n FROM t) v"), origin.ask("SELECT n FROM t")
        assert found == wanted, f"after {cutter.cuts} cuts the mirror has {len(found)} of {len(wanted)} rows"
        assert cutter.cuts, "the copy was not interrupted"
        return requests


@case
def a_copy_does_not_trust_the_order_of_a_set_across_partitions():
    """A-800. Only MySQL loses rows by it, so the requests are looked at too."""
    labels = ", ".join(f"'m{at}'" for at in range(64))
    table = f"CREATE TABLE t (a set({labels}), b int, n int, body text, PRIMARY KEY (a, b)) PARTITION BY HASH (b) PARTITIONS 2"
    requests = copy_with_cuts(table, [f"{2**63 if b % 2 else 1}, {b}" for b in range(600)], 1)
    assert not any(b"ORDER BY" in it for it in requests), requests


@case
def a_copy_does_not_have_partitions_sorted():
    """A-804. Only MySQL sorts these, and it fails if a row is large."""
    table = "CREATE TABLE t (a int, b int, c text, n int, body text, PRIMARY KEY (a, b, c(9))) PARTITION BY HASH (b) PARTITIONS 2"
    requests = copy_with_cuts(table, [f"1, {b}, 'c'" for b in range(600)], 1)
    assert not any(b"ORDER BY" in it for it in requests), requests


@case
def a_copy_goes_on_within_a_table_of_ascii_urls():
    """A-801."""
    table = "CREATE TABLE t (a varchar(99) CHARACTER SET ascii PRIMARY KEY, n int, body text)"
    requests = copy_with_cuts(table, [f"'/item?id={n}'" for n in range(600)], 12)
    assert len(requests) <= 12, "each try began at the table's start"


@case
def a_copy_goes_on_within_a_partitioned_table_with_an_integer_key():
    """A-905."""
    table = "CREATE TABLE t (a int, b int, n int, body text, PRIMARY KEY (a, b)) PARTITION BY HASH (b) PARTITIONS 2"
    requests = copy_with_cuts(table, [f"{b % 19}, {b}" for b in range(600)], 6)
    assert len(requests) <= 6, "each try began at the table's start"
