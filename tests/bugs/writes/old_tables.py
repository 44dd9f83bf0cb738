"""A sort key that is changed, and rows that expire, beside writers and faults."""

import contextlib
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import network
from harness import Cluster, case, happens, outcome, until
from sources import Origin, copied, expect_mirror

QUICK = "--set", "txn.expiry_interval=200ms", "--set", "fold.fold_interval=1s"
ROWS = "SELECT id, a, b FROM t ORDER BY id"


def unsorted(db, table="t"):
    return outcome(db, f"SELECT unsorted_files FROM silt.tables WHERE name = '{table}'")


def blocks_read(db, query):
    plan = " ".join(line for (line,) in outcome(db, f"EXPLAIN ANALYZE {query}"))
    return int(plan.partition("blocks_read=")[2].split()[0].rstrip(",]"))


@contextlib.contextmanager
def beside(work):
    """Runs `work` again and again, at least once, and raises what it raised."""
    stop = threading.Event()

    def repeat():
        work()
        while not stop.is_set():
            work()

    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(repeat)
        try:
            yield
        finally:
            stop.set()
    working.result()


def insist(db, statement):
    """For a statement that may be repeated."""
    until(lambda: outcome(db, statement) not in ("40001", "40003", "53000"), 120, statement)


@case
def a_new_sort_key_prunes_once_its_files_are_sorted():
    with Cluster(*QUICK, "--query-nodes", 1, "--set", "fold.max_tablets=1") as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b TEXT)")
        db.execute("INSERT INTO t SELECT n, n::bigint * 7919 % 100000, 'x' FROM generate_series(1, 600000) g (n); CHECKPOINT")
        query = "SELECT id FROM t WHERE a = 50000"
        answer, before = sorted(outcome(db, query)), blocks_read(db, query)
        assert before >= 9 and len(answer) == 6
        db.execute("ALTER SYSTEM SET folding = off")
        db.execute("ALTER TABLE t SET (order_by = 'a')")
        assert unsorted(db) != [(0,)], "no file counts as unsorted"
        assert sorted(outcome(db, query)) == answer, "the answer changed with the sort key"
        db.execute("ALTER SYSTEM SET folding = on")
        assert happens(lambda: unsorted(db) == [(0,)], 120), "the files are never sorted"
        assert sorted(outcome(db, query)) == answer, "the answer changed with the files"
        assert (after := blocks_read(db, query)) <= 2, f"it reads {after} blocks, and read {before}"
        # Nothing else wakes this tablet.
        db.execute("ALTER TABLE t RESET (order_by)")
        assert happens(lambda: unsorted(db) == [(0,)], 120), "an idle table's files are never sorted"


@case
def random_sort_keys_lose_no_write_while_delta_nodes_die():
    draw, orders, rows = random.Random(1), random.Random(2), {n: (n, n % 97, str(n % 13)) for n in range(30000)}
    with Cluster(*QUICK, "--set", "fold.min_fold_bytes=1KiB", "--set", "fold.small_tablet_bytes=1KiB") as cluster:
        db, writer = cluster.connect(), cluster.connect(1)
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b TEXT) WITH (tablets = 2)")
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT b, count(*) AS n, sum(a) AS a FROM t GROUP BY b")
        db.execute("INSERT INTO t SELECT n, n % 97, (n % 13)::text FROM generate_series(0, 29999) g (n); CHECKPOINT")

        def write():
            new = {key: (key, draw.choice([None, draw.randrange(97)]), str(draw.randrange(13))) for key in draw.sample(range(33000), 50)}
            insist(writer, f"INSERT INTO t VALUES {', '.join(map(str, new.values())).replace('None', 'NULL')}")
            rows.update(new)
            insist(writer, f"DELETE FROM t WHERE id = {(gone := draw.randrange(33000))}")
            rows.pop(gone, None)
            low = draw.randrange(97)
            wanted = [(sum(row[1] is not None and low <= row[1] < low + 9 for row in rows.values()),)]
            got = outcome(writer, f"SELECT count(*) FROM t WHERE a >= {low} AND a < {low + 9}")
            assert got in (wanted, "40001", "53000"), f"a range has {got} rows, and not {wanted}"

        with beside(write):
            for turn in range(6):
                order = ", ".join(orders.sample(["id", "a", "b"], orders.randint(1, 2)))
                insist(db, f"ALTER TABLE t SET (order_by = '{order}')")
                if turn % 3 == 1:
                    cluster.kill(cluster.nodes("delta")[turn % 2])
                    cluster.up()
                if turn % 3 != 0:
                    assert happens(lambda: unsorted(db) == [(0,)], 120), f"the files are never sorted by {order}"
        assert outcome(db, ROWS) == sorted(rows.values()), "the rows are not those that were written"
        groups = [[row for row in rows.values() if row[2] == b] for b in sorted(map(str, range(13)))]
        totals = [(it[0][2], len(it), sum(row[1] or 0 for row in it)) for it in groups]
        assert (view := outcome(db, "SELECT * FROM v ORDER BY b")) == totals, f"the view has {view}"


@case
def a_mirror_keeps_its_sort_key_through_a_new_copy():
    options = "SELECT reloptions::text FROM pg_class WHERE relname = 't'"
    with Origin() as origin, Cluster(*QUICK, "--query-nodes", 1) as cluster:
        owner, db = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); INSERT INTO t SELECT n, -n, 0 FROM generate_series(1, 100) n")
        db.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        expect_mirror(db, owner, "t")
        with beside(lambda: owner.execute("UPDATE t SET b = b + 1 WHERE id = 7")):
            for order in "b", "a":
                assert (got := outcome(db, f"ALTER TABLE t SET (order_by = '{order}')")) == "ALTER TABLE", f"it gave {got}"
        expect_mirror(db, owner, "t")
        assert copied(db) == 100, "it was copied again"
        owner.execute("ALTER TABLE t ALTER b TYPE BIGINT; UPDATE t SET b = 5000000000")
        expect_mirror(db, owner, "t")
        assert (got := outcome(db, options)) == [("{order_by=a}",)], f"the new copy has the options {got}"
        owner.execute("ALTER TABLE t ADD at DATE; UPDATE t SET at = '2000-01-01'")
        expect_mirror(db, owner, "t")
        for also in "", ", order_by = 'at'":
            assert outcome(db, f"ALTER TABLE t SET (ttl = '1 day', ttl_column = 'at'{also})") == "55000", "a mirror took a ttl"


@case
def bad_options_change_nothing():
    refusals = {
        "SET (ttl = '1 day')": "22023",
        "SET (ttl = 90, ttl_column = 'at')": "22023",
        "SET (ttl = '0 days', ttl_column = 'at')": "22023",
        "SET (ttl = '1 month -40 days', ttl_column = 'at')": "22023",
        "SET (ttl = '200 years', ttl_column = 'at')": "22023",
        "SET (ttl = 'soon', ttl_column = 'at')": "22007",
        "SET (ttl = '1 day', ttl_column = 'id')": "42P16",
        "SET (order_by = 'at', tablets = 4)": "22023",
        "SET (order_by = 'nothing')": "42703",
        "SET (order_by = 'list')": "0A000",
        "SET (order_by = 'at'), DROP list": "0A000",
    }
    with Cluster("--query-nodes", 1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, at DATE, list INT[]); CREATE USER ann; GRANT ALL ON t TO ann")
        got = {change: outcome(db, f"ALTER TABLE t {change}") for change in refusals}
        assert got == refusals, f"they gave {got}"
        for statement in "ALTER TABLE t SET (ttl = '1 day', ttl_column = at)", "ALTER SYSTEM SET expiry = off":
            assert outcome(cluster.connect(user="ann"), statement) == "42501", f"anyone may {statement}"
        assert outcome(db, "SELECT reloptions FROM pg_class WHERE relname = 't'") == [(None,)], "an option was kept"
        db.execute("ALTER TABLE t SET (ttl = '1 day', ttl_column = at)")
        assert outcome(db, "ALTER TABLE t DROP at") == "42P16", "the ttl_column was dropped"


@case
def rows_expire_by_each_kind_of_time_and_can_be_had_back():
    with Cluster(*QUICK, "--query-nodes", 1, "--set", "txn.max_read_set_keys=64") as cluster:
        db = cluster.connect()
        db.execute("ALTER SYSTEM SET expiry = off")
        kinds = {"zoned": "TIMESTAMPTZ", "plain": "TIMESTAMP", "dated": "DATE"}
        for name, kind in kinds.items():
            db.execute(f"""CREATE TABLE {name} (id INT, "a""t" {kind}) WITH (ttl = '10 days', ttl_column = '"a""t"')""")
            db.execute(f"INSERT INTO {name} SELECT n, now() - INTERVAL '12 days' FROM generate_series(1, 200) g (n)")
            db.execute(f"INSERT INTO {name} VALUES (-1, NULL), (-2, now() - INTERVAL '9 days 20 hours'), (-3, 'infinity')")
        db.execute("CREATE SNAPSHOT whole")
        assert outcome(db, "SELECT count(*) FROM zoned") == [(203,)], "rows expired while expiry was off"
        db.execute("ALTER SYSTEM SET expiry = on")
        for name in kinds:
            left = lambda name=name: outcome(db, f"SELECT id FROM {name} ORDER BY id")
            assert happens(lambda left=left: len(left()) <= 3, 120), f"the rows of {name} do not expire"
            assert left() == [(-3,), (-2,), (-1,)], f"{name} has {left()}"
        db.execute("CREATE TABLE clone CLONE zoned AS OF 'whole'")
        db.execute("ALTER TABLE plain RESET (ttl), SET (order_by = 'id')")
        db.execute("RESTORE TABLE plain AS OF 'whole'")
        for _ in range(2):
            db.execute("INSERT INTO dated VALUES (0, '-infinity')")
            until(lambda: outcome(db, "SELECT count(*) FROM dated") == [(3,)], what="another round")
        for name in "clone", "plain":
            assert (got := outcome(db, f"SELECT count(*) FROM {name}")) == [(203,)], f"{name} has {got} rows"


@case
def a_row_that_is_made_young_in_time_never_expires():
    """Each update races a delete of its row. One that is acknowledged has won, and a node dies meanwhile."""
    draw, young = random.Random(3), set()
    with Cluster(*QUICK, "--set", "txn.max_read_set_keys=128") as cluster:
        db = cluster.connect(1)
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (order_by = 'at', ttl = '1 hour', ttl_column = 'at')")
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n, sum(id) AS ids FROM t")
        old = "FROM t WHERE at < now() - INTERVAL '1 day'"
        for turn in range(6):
            keys = range(turn * 1000, turn * 1000 + 1000)
            insist(db, f"INSERT INTO t SELECT n, '2000-01-01' FROM generate_series({keys[0]}, {keys[-1]}) g (n)")
            if turn == 3:
                cluster.signal(cluster.nodes("query")[0], signal.SIGKILL)

            def rescue():
                first = outcome(db, f"SELECT id {old} ORDER BY id LIMIT 100")
                if isinstance(first, list) and first:
                    (key,) = draw.choice(first)
                    update = lambda: outcome(db, f"UPDATE t SET at = now() WHERE id = {key}")
                    if until(lambda: (tag := update()).startswith("UPDATE") and tag, what="the update") == "UPDATE 1":
                        young.add(key)
                return first == []

            assert happens(rescue, 120), "the rows do not expire"
        assert (left := outcome(db, "SELECT id FROM t ORDER BY id")) == [(key,) for key in sorted(young)], f"{left} are not {young}"
        assert (view := outcome(db, "SELECT * FROM v")) == [(len(young), sum(young) if young else None)], f"the view has {view}"


@case
def a_wrong_clock_expires_nothing():
    """The store would refuse a node whose clock was off by over 15 minutes."""
    with network.Cluster(queries=1, skewed=True, settings=["txn.expiry_interval=200ms"]) as cluster:
        query = cluster.of("query")[0]
        db = psycopg.connect(f"postgresql://silt@{query.ip}:5432/silt", autocommit=True)
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (ttl = '12 minutes', ttl_column = 'at')")
        db.execute("INSERT INTO t VALUES (1, now())")
        left = lambda: outcome(db, "SELECT id FROM t ORDER BY id")

        def whole_round():
            for _ in range(2):
                insist(db, "INSERT INTO t VALUES (2, '2000-01-01')")
                until(lambda: left() in ([(1,)], []), what="a round")

        whole_round()
        jump = 14 * 60
        for node in cluster.leader(), query:
            node.set_clock(jump)
        until(lambda: outcome(db, "SELECT at < now() - INTERVAL '13 minutes' FROM t WHERE id = 1") != [(False,)], what="the jump")
        for _ in range(3):
            whole_round()
        assert left() == [(1,)], "one log node's clock expired a row"
        for node in cluster.of("log"):
            node.set_clock(jump)
        assert happens(lambda: outcome(db, "SHOW expiry") == [("held",)], 120), "the jump was not noticed"
        assert left() == [(1,)], "a jump of all the clocks expired a row"
        db.execute("ALTER SYSTEM SET expiry = on")
        assert happens(lambda: left() == [], 120), "nothing expires although the operator has agreed"


@case
def a_jump_while_no_table_has_a_ttl_holds_expiry():
    with network.Cluster(queries=1, skewed=True, settings=["txn.expiry_interval=200ms"]) as cluster:
        db = psycopg.connect(f"postgresql://silt@{cluster.of('query')[0].ip}:5432/silt", autocommit=True)
        ttl = "(ttl = '12 minutes', ttl_column = 'at')"
        insist(db, f"CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH {ttl}")
        insist(db, "INSERT INTO t VALUES (1, now()), (2, '2000-01-01')")
        left = lambda: outcome(db, "SELECT id FROM t ORDER BY id")
        until(lambda: left() == [(1,)], what="a round")
        until(lambda: outcome(db, "ALTER TABLE t RESET (ttl)") == "ALTER TABLE", what="the reset")
        # These pauses let a watch that ends with the last ttl miss the jump. A sound one passes without them.
        time.sleep(2)
        for node in cluster.of("log"):
            node.set_clock(14 * 60)
        time.sleep(3)
        until(lambda: outcome(db, f"ALTER TABLE t SET {ttl}") == "ALTER TABLE", what="the new ttl")
        assert happens(lambda: left() == [] or outcome(db, "SHOW expiry") == [("held",)], 120), "the jump was not noticed"
        assert happens(lambda: left() == [(1,)], 20), "a jump of all the clocks expired a row"
