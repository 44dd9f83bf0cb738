"""The marker of a deleted key takes no room once it has expired."""

import time
from pathlib import Path

from harness import Cluster, case, happens
from operator_cases import SMALL, run


@case
def expired_markers_leave_the_files():
    """DS-5. A queue: 10,000 keys come and go in each round, and their markers last for a second."""
    settings = "fold.marker_lifetime=1s,fold.max_file_keys=5000,fold.small_tablet_bytes=0,fold.max_tablets=1"
    with Cluster(*SMALL, "--set", settings) as cluster:
        db, sizes = cluster.connect(), []

        def index_bytes():
            return sum(path.stat().st_size for path in Path(cluster.dir, "delta-1").rglob("index-*"))

        db.execute("CREATE TABLE q (k BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v')")
        for first in range(0, 60_000, 10_000):
            run(db, f"INSERT INTO q SELECT i, 1 FROM generate_series({first}, {first + 9999}) i", "DELETE FROM q", "CHECKPOINT")
            time.sleep(1.5)
            sizes.append(index_bytes())
        assert happens(lambda: index_bytes() < 3 * sizes[0], 10), f"after each round, an empty table had key indexes of {sizes} bytes"
