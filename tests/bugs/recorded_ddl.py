"""What the history of queries, and so the console, says of changes to the catalog."""

from harness import Cluster, case, outcome, until


@case
def ddl_that_was_rolled_back_is_not_recorded_as_a_change():
    """Z-5. The console lists these rows as the latest changes."""
    with Cluster("--set", "query_history.retention=7d,query_history.write_interval=200ms") as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE kept (k INT)")
        assert outcome(db, "DROP TABLE kept; SELECT 1/0") == "22012"
        db.execute("CREATE VIEW later AS SELECT 1")
        changes = lambda: outcome(db, "SELECT command FROM silt.query_history WHERE reason = 'ddl' AND sqlstate IS NULL")
        until(lambda: ("CREATE VIEW",) in changes(), what="the history")
        assert ("DROP TABLE",) not in changes(), "a drop that was rolled back is recorded like one that happened"
