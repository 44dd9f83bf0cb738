"""Shards that no one commit can hold are replaced in pieces, and every read has all of their old rows or all of their new ones."""

import contextlib
import re
import threading
import urllib.request

from harness import Cluster, case, happens, outcome, until
from kafka import Broker, Connect
from source_kafka import change, create
from source_mysql import URL, Mysql
from source_shards import Shards
from sources import KINDS, Origin, copied, refusal, rows, state

SMALL_COMMITS = ("--set", "txn.max_transaction_bytes=4MiB", "--query-memory", "1GiB", "--delta-memory", "1GiB")
ROWS = 40_000
FILL = f"TRUNCATE t; INSERT INTO t SELECT 1, i, repeat('x', 150) FROM generate_series(1, {ROWS}) i"
TOTALS = "CREATE MATERIALIZED VIEW totals AS SELECT db, count(*) AS c, sum(n) AS s FROM t GROUP BY db"


def totals(name):
    """In one snapshot: by a scan, through a materialized view, and by key."""
    return f"""SELECT count(*), sum(n), (SELECT s FROM totals WHERE db = '{name}'),
        (SELECT n FROM public.t WHERE t.db = '{name}' AND id = '1' GROUP BY db, id), (SELECT count(*) FROM t WHERE length(db) <> 1)
        FROM t WHERE db = '{name}'"""


def whole(count, n):
    """What that gives if each of so many rows has this n."""
    return [(count, count * n, count * n, n, 0)] if count else [(0, None, None, None, 0)]


@contextlib.contextmanager
def only(cluster, name, *answers):
    """Reads the shard all the while, until it has come to the last of these."""
    reader, seen, is_over = cluster.connect(), [], threading.Event()

    def read():
        while not is_over.wait(0.02):
            seen.append(outcome(reader, totals(name)))

    thread = threading.Thread(target=read, daemon=True)
    thread.start()
    yield
    client = cluster.connect()
    busy = "SELECT name, state, error FROM silt.sources WHERE state <> 'following'"
    is_done = happens(lambda: seen[-1:] == [answers[-1]] and outcome(client, busy) == [], 240)
    is_over.set()
    thread.join()
    wrong = [answer for answer in seen if answer not in answers]
    assert not wrong, f"{name} was seen as {wrong[:3]}"
    assert is_done, f"{name} is {seen[-1]}, and not {answers[-1]}: {outcome(client, busy)}"


def fill(origin, cluster, *names):
    shards = Shards(origin, cluster.connect(), *names)
    for name, owner in shards.owners.items():
        owner.execute(FILL)
        assert shards.create(name) == "CREATE SOURCE"
    until(lambda: all(state(shards.client, name)[0] == "following" for name in names), 240)
    shards.client.execute(TOTALS)
    return shards


@case
def a_large_shard_outlasts_ddl_a_lost_slot_and_a_truncate():
    with Origin() as origin, Cluster(*SMALL_COMMITS) as cluster:
        shards = fill(origin, cluster, "a", "b")
        client, b = shards.client, shards.owners["b"]
        with only(cluster, "a", whole(ROWS, 1)):
            with only(cluster, "b", whole(ROWS, 1), whole(ROWS, 2)):
                b.execute("ALTER TABLE t ALTER n TYPE bigint USING 2")
            with only(cluster, "b", whole(ROWS, 2), whole(ROWS - 9, 3)):
                client.execute("ALTER SOURCE b PAUSE")
                drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = 'b'"
                until(lambda: origin.ask(drop) == [])
                b.execute(f"UPDATE t SET n = 3; DELETE FROM t WHERE id > {ROWS - 9}")
                client.execute("ALTER SOURCE b RESUME")
            with only(cluster, "b", whole(ROWS - 9, 3), whole(2, 4)):
                b.execute("TRUNCATE t; INSERT INTO t VALUES (9, 9); TRUNCATE t; INSERT INTO t VALUES (4, 1), (4, -1)")
            assert happens(lambda: copied(client, "b") == 3 * ROWS - 9, 30), f"it has copied {copied(client, 'b')} rows"
            with only(cluster, "b", whole(2, 4), whole(1, 5)):
                b.execute("DELETE FROM t WHERE id < 0; UPDATE t SET n = 5")
        assert not refusal(client, "CREATE TABLE twin CLONE t"), "the table cannot be cloned"
        assert outcome(client, "SELECT count(*) FROM twin") == [(ROWS + 1,)], "hidden rows were left behind"


@case
def large_shards_migrate_together():
    with Origin() as origin, Cluster(*SMALL_COMMITS) as cluster:
        shards = fill(origin, cluster, *"abcd")
        with only(cluster, "a", whole(ROWS, 1), whole(ROWS, 2)), only(cluster, "d", whole(ROWS, 1), whole(ROWS, 2)):
            for width, (name, owner) in enumerate(shards.owners.items(), 1):
                owner.execute(f"""ALTER TABLE t ALTER n TYPE bigint USING 2, ADD own_{name} int DEFAULT 7,
                    ADD label varchar({width}) DEFAULT '{name * width}'; ALTER TABLE t RENAME body TO note""")
        for name in shards.owners:
            shards.expect(name, f"count(note), sum(own_{name}), count(label), max(label)")
        assert happens(lambda: outcome(shards.client, "SELECT body FROM t LIMIT 1") == "42703", 60), "the old column is still there"


@case
def every_value_outlasts_a_rewrite():
    with Origin() as origin, Cluster(*SMALL_COMMITS) as cluster:
        shards = fill(origin, cluster, "a")
        owner = shards.owners["a"]
        owner.execute("CREATE TYPE mood AS ENUM ('glad'); CREATE DOMAIN positive AS int CHECK (VALUE > 0)")
        with only(cluster, "a", whole(ROWS, 1), whole(ROWS, 2)), owner.transaction():
            owner.execute("ALTER TABLE t ALTER n TYPE bigint USING 2")
            for at, (kind, texts) in enumerate(KINDS.items()):
                owner.execute(f"ALTER TABLE t ADD c{at} {kind}")
                for id, text in enumerate(texts, 1):
                    owner.execute(f"UPDATE t SET c{at} = %s WHERE id = {id}", [text])
        shards.expect("a", ", ".join(["id", *(f"c{at}" for at in range(len(KINDS)))]))


def interrupt(is_shown, act):
    """Calls `act` as soon as a later copy is seen to be under way, or to be shown. The table must end with one whole copy."""
    with Origin() as origin, Cluster(*SMALL_COMMITS) as cluster:
        shards = fill(origin, cluster, "a")
        client = shards.client
        shards.owners["a"].execute(f"ALTER TABLE t ALTER n TYPE bigint USING 2; INSERT INTO t SELECT 2, -generate_series(1, {9 * ROWS})")
        sign = "SELECT n = 2 FROM t WHERE id = 1" if is_shown else f"SELECT live_rows > {ROWS} FROM silt.tables WHERE name = 't'"
        until(lambda: outcome(client, sign) == [(True,)], 240)
        client = act(cluster, shards) or client
        answers = [whole(10 * ROWS, 2)] + [whole(ROWS, 1)] * (not is_shown)

        def is_free():
            was_free, answer = outcome(client, "DELETE FROM t WHERE db = '' AND id = 0") == "DELETE 0", outcome(client, totals("a"))
            assert answer in answers, f"the shard is {answer}"
            return was_free

        assert happens(is_free, 240), f"the table has not become an ordinary one: {outcome(client, 'TABLE silt.sources')}"


def run(*statements):
    def act(_, shards):
        for statement in statements:
            shards.client.execute(statement)

    return act


@case
def a_later_copy_that_is_dropped_leaves_no_part():
    interrupt(False, run("DROP SOURCE a FORCE"))


@case
def a_rewrite_is_finished_after_its_table_has_left_a_paused_source():
    interrupt(True, run("ALTER SOURCE a PAUSE", "ALTER SOURCE a DROP TABLE t"))


@case
def a_rewrite_is_finished_after_a_crash_and_beside_a_new_source_of_its_name():
    def act(cluster, shards):
        cluster.kill(*cluster.nodes("query"))
        cluster.up()
        shards.client = cluster.connect()
        shards.client.execute("DROP SOURCE a")
        assert shards.create("a") == "CREATE SOURCE"
        until(lambda: outcome(shards.client, "SELECT state FROM silt.sources") == [("following",)], 240)
        shards.client.execute("DROP SOURCE a")
        return shards.client

    interrupt(True, act)


@case
def a_large_shard_of_mysql_outlasts_ddl_and_a_truncate():
    with Mysql() as origin, Cluster(*SMALL_COMMITS) as cluster:
        client = cluster.connect()
        origin.ask(f"CREATE TABLE t (n int, id int PRIMARY KEY, body text); INSERT INTO t SELECT 1, seq, repeat('x', 150) FROM seq_1_to_{ROWS}")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES WITH (shard_column = 'db')")
        assert happens(lambda: state(client)[0] == "following", 240), f"it is {state(client)}"
        client.execute(TOTALS)
        with only(cluster, "s", whole(ROWS, 1), whole(ROWS, 2)):
            origin.ask("ALTER TABLE t ADD x int DEFAULT 7; UPDATE t SET n = 2")
        assert outcome(client, "SELECT sum(x) FROM t") == [(7 * ROWS,)], "the new column lacks its values"
        with only(cluster, "s", whole(ROWS, 2), whole(0, 0), whole(1, 3)):
            origin.ask("TRUNCATE t; INSERT INTO t (n, id) VALUES (3, 1)")


@case
def a_large_shard_of_kafka_outlasts_a_truncate_and_a_copy_that_meets_it():
    with Broker() as broker, Cluster(*SMALL_COMMITS[2:], "--set", "txn.max_transaction_bytes=8MiB") as cluster:
        client, count = cluster.connect(), 20_000
        broker.create("db.public.t")
        # Their keys alone are more than a commit holds.
        broker.send("db.public.t", change("1", n=1), *(change(f"{id:0600}", n=1) for id in range(2, count + 1)))
        client.execute("CREATE TABLE t (db text, id text, n int, PRIMARY KEY (db, id))")
        client.execute(f"{TOTALS}; {create(broker.address)} WITH (shard_column = 'db')")
        until(lambda: outcome(client, totals("s")) == whole(count, 1), 240)
        with only(cluster, "s", whole(count, 1), whole(0, 0), whole(1, 2)):
            broker.send("db.public.t", change("1", "t", lsn=2) | {"key": None}, change("1", lsn=3, n=2))
        with only(cluster, "s", whole(1, 2), whole(2, 2)):
            client.execute("ALTER SOURCE s RECOPY TABLE t")
            broker.send("db.public.t", change("2", lsn=4, n=2))


@case
def a_shard_joins_only_a_table_that_shards_have_left():
    with Origin() as origin, Cluster() as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "a", "b")
        table = "CREATE TABLE t (db text, n int, id int, body text, PRIMARY KEY (db, id))"
        for flaw in "CREATE ROLE other; ALTER TABLE t OWNER TO other", "ALTER TABLE t ADD x int DEFAULT 7", "ALTER TABLE t RENAME db TO place":
            client.execute(f"{table}; {flaw}")
            assert shards.create("a") == "42P07", f"it has taken over a table after {flaw}"
            client.execute("DROP TABLE t")
        for name in "ab":
            shards.create(name)
            shards.expect(name, "n, id, body")
        client.execute("DROP SOURCE b; ALTER SOURCE a DROP TABLE t")
        shards.owners["a"].execute("DELETE FROM t WHERE id = 1")
        assert not refusal(client, "ALTER SOURCE a ADD TABLE t"), "the last shard cannot come back"
        for name in "ab":
            shards.expect(name, "n, id, body")


@case
def a_value_is_the_same_before_and_after_another_shard_widens_its_column():
    with Origin() as origin, Cluster() as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "a", "b")
        for name, text, number in ("a", "char(4)", "real"), ("b", "text", "float8"):
            shards.owners[name].execute(f"""DROP TABLE t; CREATE TABLE t (id {text} PRIMARY KEY, r {number}, rs {number}[], cs {text}[]);
                INSERT INTO t SELECT unnest('{{x,y}}'::text[]), 1.1, '{{1.1}}', '{{ab}}'""")
            assert shards.create(name) == "CREATE SOURCE"
            until(lambda name=name: state(client, name)[0] == "following")
        shards.owners["a"].execute("UPDATE t SET id = 'z' WHERE id = 'y'")
        until(lambda: outcome(client, "SELECT id FROM t WHERE id LIKE 'z%'"))
        found = rows(client, "(SELECT count(*), max(id) FROM t WHERE db = 'a' GROUP BY r, rs::text, cs::text) v")
        assert found == [[b"2", b"z"]], f"the shard has {rows(client, 't')}"


@case
def shards_change_their_types_one_after_another():
    with Origin() as origin, Cluster(*SMALL_COMMITS) as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "a", "b")
        a, b = shards.owners.values()
        for name, owner in shards.owners.items():
            owner.execute(FILL)
            shards.create(name)
        for owner, kind in (a, "numeric(12, 2)"), (b, "numeric(14, 4)"), (a, "numeric(9, 6)"):
            owner.execute(f"ALTER TABLE t ALTER n TYPE {kind}; UPDATE t SET n = 1.234567 WHERE id = 1")
            for name in "ab":
                shards.expect(name, "count(*), trim_scale(sum(n::numeric))")
        for name, owner in shards.owners.items():
            owner.execute("ALTER TABLE t ALTER n TYPE text")
            until(lambda name=name: state(client, name)[0] == "failed", 120)
            assert "drop the column in Silt" in state(client, name)[1], f"it has no remedy: {state(client, name)}"
            client.execute(f"ALTER SOURCE {name} DROP TABLE t")
        client.execute("ALTER TABLE t DROP n")
        for name in "ab":
            assert not refusal(client, f"ALTER SOURCE {name} ADD TABLE t"), "the remedy is refused"
            shards.expect(name, "count(*), min(n), max(n)")


@case
def a_shards_copy_goes_on_while_another_widens_a_column():
    with Origin() as origin, Cluster(*SMALL_COMMITS) as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "a", "b")
        a, b = shards.owners.values()
        a.execute(f"ALTER TABLE t ALTER n TYPE real; INSERT INTO t SELECT 0.1, generate_series(4, {30 * ROWS})")
        b.execute("ALTER TABLE t ALTER n TYPE float8")
        shards.create("a")
        until(lambda: outcome(client, "SELECT live_rows > 0 FROM silt.tables") == [(True,)], 120)
        shards.create("b")
        assert happens(lambda: state(client, "a")[0] == "following", 240), f"its copy has stalled: {state(client, 'a')}"
        shards.expect("a", "count(*), count(DISTINCT n), max(n::float8)")


@contextlib.contextmanager
def from_debezium(kind):
    with Origin() as origin, Broker() as broker, Connect(broker) as connect, Cluster() as cluster:
        owner, client = origin.connect(), cluster.connect()
        for name in "su":
            owner.execute(f"CREATE SCHEMA {name} CREATE TABLE t (id int PRIMARY KEY, v {kind}); INSERT INTO {name}.t VALUES (1, 0.1)")
        connect.capture(origin, "db")
        for name in "su":
            statement = create(broker.address, f"'db.{name}.t'", name) + " WITH (shard_column = 'db')"
            until(lambda statement=statement: not refusal(client, statement), 120)
        until(lambda: outcome(client, "SELECT count(*) FROM t") == [(2,)], 120)
        yield owner, client


@case
def shards_from_debezium_follow_a_greater_scale():
    with from_debezium("numeric(9, 2)") as (owner, client):
        for name in "su":
            owner.execute(f"ALTER TABLE {name}.t ALTER v TYPE numeric(12, 4); INSERT INTO {name}.t VALUES (2, 1.2345)")
        wanted = outcome(owner, "SELECT 2 * sum(v) FROM s.t")
        assert happens(lambda: outcome(client, "SELECT sum(v) FROM t") == wanted, 120), f"it is not followed: {state(client)}"


@case
def a_real_from_debezium_beside_anothers_double_stays_one_value():
    with from_debezium("real") as (owner, client):
        for count, step in (3, "ALTER TABLE s.t ALTER v TYPE float8; INSERT INTO s.t VALUES (2, 5)"), (4, "INSERT INTO u.t VALUES (2, 0.1)"):
            owner.execute(step)
            until(lambda count=count: outcome(client, "SELECT count(*) FROM t") == [(count,)], 120)
        found = outcome(client, "SELECT DISTINCT v FROM t WHERE db = 'u'")
        assert len(found) == 1, f"a shard's one value has become {found}"


@case
def an_interrupted_copy_keeps_what_it_has_read():
    with Origin() as origin, Cluster("--query-nodes", 1) as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute(f"CREATE TABLE t (n int, id int PRIMARY KEY, body text); {FILL}")
        # Its row stops the copy, after all of t has been read.
        owner.execute("CREATE TABLE u (id int PRIMARY KEY, list int[]); INSERT INTO u VALUES (1, '{{1}}')")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t, u)")
        until(lambda: state(client)[0] == "failed", 120)
        owner.execute("DELETE FROM u")
        client.execute("ALTER SOURCE s RESUME")
        until(lambda: state(client)[0] == "following", 120)
        with urllib.request.urlopen(f"http://{cluster.nodes('query')[0]['http']}/metrics", timeout=60) as metrics:
            read = int(re.search(r"^silt_source_rows_copied_total (\d+)", metrics.read().decode(), re.MULTILINE)[1])
        assert read < 1.5 * ROWS, f"it has read {read} rows for a table of {ROWS}"
