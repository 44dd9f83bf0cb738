"""A column that was added with a default can be a sort key, unless its value would take a delta node past its memory."""

from harness import Cluster, case, outcome
from operator_cases import SMALL, run


@case
def a_long_default_of_an_added_column_cannot_be_sorted_by():
    """TO-2"""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (k INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CHECKPOINT")
        run(db, *(f"ALTER TABLE t ADD {name} TEXT DEFAULT '{'x' * length}'" for name, length in [("a", 8000), ("b", 200), ("c", 200)]))
        got = [outcome(db, f"ALTER TABLE t SET (order_by = '{order}')") for order in ("a", "b, c", "b, k")]
        assert got == ["54000", "54000", "ALTER TABLE"], f"sort keys of 8,000, 400 and 200 bytes give {got}"
