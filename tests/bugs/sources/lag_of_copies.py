"""The lag of a source counts from its copy's snapshot, however long it takes from there to the first row."""

import re
import time

from harness import Cluster, case, outcome, until
from resumed_copies import Cutter
from silent_nodes import ONE_NODE
from source_mysql import PORT, URL, Mysql
from sources import Origin

DELAY_S = 4


def check_lag(proxy, create, write, snapshot_taken, rows_read):
    """A row is committed just after the snapshot, and the copy is then held up. Its source never gets to follow."""
    write("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    has_snapshot, written_at, has_read = False, None, False

    def is_cut(request):
        nonlocal has_snapshot, written_at, has_read
        if has_snapshot and not written_at:
            write("INSERT INTO t VALUES (2)")
            written_at = time.time()
            time.sleep(DELAY_S)
        has_snapshot = has_snapshot or re.search(snapshot_taken, request)
        has_read = has_read or rows_read in request
        return has_read and re.search(rb"IDENTIFY_SYSTEM|SET NAMES", request)

    proxy.is_cut = is_cut
    with Cluster(*ONE_NODE) as cluster:
        db = cluster.connect()
        db.execute(create)
        until(lambda: outcome(db, "SELECT lag_seconds FROM silt.sources") != [(None,)], 120, "a lag")
        age, ((lag,),) = time.time() - written_at, outcome(db, "SELECT lag_seconds FROM silt.sources")
        assert outcome(db, "SELECT id FROM t") == [(1,)]
        assert lag >= age - 1, f"lag_seconds is {lag}, but Silt lacks a commit of {age:.1f} s ago"


@case
def the_lag_of_a_copy_from_postgres_counts_from_its_snapshot():
    with Origin() as origin, Cutter(origin.port) as proxy:
        create = f"CREATE SOURCE s FROM POSTGRES '{proxy.url(origin.url)}' FOR ALL TABLES"
        check_lag(proxy, create, origin.owner().execute, rb"SET TRANSACTION SNAPSHOT", b"WHERE ctid")


@case
def the_lag_of_a_copy_from_mysql_counts_from_its_snapshot():
    with Mysql() as origin, Cutter(PORT) as proxy:
        create = f"CREATE SOURCE s FROM MYSQL '{proxy.url(URL)}' FOR ALL TABLES"
        check_lag(proxy, create, origin.ask, rb"information_schema.partitions", b"FORCE INDEX")
