"""A table is split for its first load only if that is large."""

from harness import Cluster, case, happens


@case
def a_load_is_counted_once_although_its_node_is_late_with_a_heartbeat():
    """CI-3. The bar for a first load is 8 * 5.5 * 3600 = 158,400 rows here, and the load has 100,000."""
    with Cluster("--set", "fold.rate_window=1h,fold.split_changes_per_second=5.5,log.down_after=1min") as cluster:
        node, loader, other = cluster.nodes("query")[0], cluster.connect(), cluster.connect(1)

        def tablets():
            return other.execute("SELECT tablets FROM silt.tables WHERE name = 't'").fetchone()[0]

        loader.execute("CREATE TABLE t (k BIGINT PRIMARY KEY)")
        loader.execute("BEGIN; INSERT INTO t SELECT generate_series(1, 100000)")
        assert not happens(lambda: tablets() > 1, 3)
        loader.execute("COMMIT")
        cluster.pause(node)  # Its last heartbeat still tells of the load.
        assert not happens(lambda: tablets() > 1, 15), f"a load below the bar split its table into {tablets()}"
