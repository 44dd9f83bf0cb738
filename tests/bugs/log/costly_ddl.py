"""One statement of DDL does not keep the log from serving others."""

from concurrent.futures import ThreadPoolExecutor

from disks import cluster
from harness import case, outcome


def write_beside(c, statement):
    other, endings = c.connect(1), set()
    other.execute("CREATE TABLE kept (id int PRIMARY KEY)")
    running = ThreadPoolExecutor().submit(outcome, c.connect(), statement)
    while not running.done() and endings <= {"INSERT 0 1"}:
        endings.add(outcome(other, "INSERT INTO kept VALUES (1)"))
    assert endings <= {"INSERT 0 1"}, f"beside one {statement.split()[0]}, another table's writes gave {endings}"


@case
def dropping_many_tables_beside_many_views_stops_nobody():
    """LM-3. 70 views each read 800 tables, and 4,000 other tables are dropped."""
    with cluster() as c:
        db = c.connect()
        for low in range(0, 4800, 100):
            db.execute(";".join(f"CREATE TABLE shard_{i} (id int PRIMARY KEY)" for i in range(low, low + 100)))
        for number in range(70):
            db.execute(f"CREATE VIEW v{number} AS " + " UNION ALL ".join(f"SELECT id, 1 AS n FROM shard_{i}" for i in range(800)))
        write_beside(c, "DROP TABLE " + ", ".join(f"shard_{i}" for i in range(800, 4800)))


@case
def granting_a_role_that_has_many_others_stops_nobody():
    """LM-13. The role is a member of 5,500 others."""
    with cluster() as c:
        db = c.connect()
        db.execute("CREATE ROLE analysts; CREATE ROLE newcomer")
        for low in range(0, 5500, 100):
            db.execute(";".join(f"CREATE ROLE tenant_{i}; GRANT tenant_{i} TO analysts" for i in range(low, low + 100)))
        write_beside(c, "GRANT analysts TO newcomer")
