"""`silt check` takes no more memory for a larger table."""

import os
import subprocess

from harness import SILT, Cluster, case, outcome, until


@case
def a_large_tablet_is_checked_in_bounded_memory():
    """DS-7. A real tablet has billions of rows, so a check must hold less than a word for each."""
    with Cluster("--query-nodes", 1, "--set", "fold.max_tablets=1,history.retention=0s") as c:
        db, peaks = c.connect(), []
        db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY) WITH (tablets = 1)")
        for millions in range(12):
            insert = f"INSERT INTO t SELECT generate_series({millions}000000, {millions}999999)"
            until(lambda insert=insert: outcome(db, insert) == "INSERT 0 1000000")
            if millions in (3, 11):
                until(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", 120)
                _, status, usage = os.wait4(subprocess.Popen([SILT, "check", "--dir", c.dir]).pid, 0)
                assert status == 0
                peaks.append(usage.ru_maxrss >> 10)
        assert peaks[1] - peaks[0] < 64, f"silt check took {peaks[0]} MiB for a tablet of 4 million rows, and {peaks[1]} for 12 million"
