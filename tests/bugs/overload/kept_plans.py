"""Plans that are kept between queries stay within their budget (A-700)."""

from harness import Cluster, case, outcome
from security import resident_mib

ORDERS = """CREATE TABLE o (id BIGINT PRIMARY KEY, customer BIGINT, sku TEXT, cents INT);
INSERT INTO o SELECT g, g % 100, 's' || g % 7, g FROM generate_series(1, 1000) g"""


def check_reports(view, query, times):
    """One client sends each text twice, so that its shape gets a plan too."""
    with Cluster("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        db, pid = cluster.connect(prepare_threshold=None), cluster.nodes("query")[0]["pid"]
        db.execute(f"{ORDERS}; CREATE VIEW v AS {view}")
        for number in range(times):
            text = query(number)
            found = outcome(db, text), outcome(db, text)
            assert isinstance(found[0], list) and isinstance(found[1], list), f"text {number} gave {found}, at {resident_mib(pid)} MiB"
        assert outcome(db, "SELECT count(*) FROM o") == [(1000,)]


@case
def queries_with_a_large_constant_leave_the_node_usable():
    check_reports("SELECT * FROM o WHERE sku <> repeat('x', 5000000)", lambda i: f"SELECT sum(cents + {i}) FROM v", 100)
