"""No way of reading a mirror shows a held column, and `FILL` gives only the rows that lack it their values. The records are made here."""

import contextlib
import itertools
import json
import tempfile
import threading
import time

import psycopg
from confluent_kafka.admin import NewPartitions

from harness import Cluster, case, happens, outcome, until
from kafka import Broker
from source_kafka import UNAVAILABLE, create, expect_ids
from source_kafka_order import TOPIC
from sources import refusal, state
from topic_answers import answer, attend, expect_held, expect_question, expect_to_stay_held, fill, held, recopy_at_the_snapshot


def changed(at, id, table="t", op="u", connector="db", defaults=(), types=(), **values):
    """The only change of the transaction with this number, which is made ten seconds after the one before."""
    row = {"id": id, **values}
    kind = lambda name: dict(types).get(name) or ("string" if isinstance(row[name], str) or name == "note" else "int32")
    fields = [{"type": kind(name), "field": name, "optional": name != "id"} for name in row]
    for field in fields:
        field |= {"default": defaults[field["field"]]} if field["field"] in defaults else {}
    source = {"name": connector, "db": "shop", "schema": "public", "table": table, "sequence": json.dumps([str(100 * at)] * 2)}
    source |= {"lsn": 100 * at, "txId": at, "ts_us": at * 10**7, "snapshot": "incremental" if op == "r" else "false"}
    payload = {"before": None, "after": None if op in "dt" else row, "source": source, "op": op, "ts_us": at * 10**7}
    key = {"schema": {"type": "struct", "fields": fields[:1]}, "payload": {"id": id}}
    value = {"schema": {"type": "struct", "fields": [{"type": "struct", "field": "after", "fields": fields}]}, "payload": payload}
    return {"key": None if op == "t" else json.dumps(key), "value": json.dumps(value), "headers": {"__debezium.context.runId": connector}}


def read(at, id, table="t", **values):
    """A row of an incremental snapshot."""
    return changed(at, id, table, "r", **values)


def moved(at, old, new, **values):
    halves = changed(at, old, op="d", **values), changed(at, new, op="c", **values)
    return [half | {"headers": {f"__debezium.{name}": "{}"}} for half, name in zip(halves, ("newkey", "oldkey"), strict=True)]


def expect_rows(db, query, *wanted):
    assert happens(lambda: outcome(db, query) == list(wanted), 90), f"{query} gives {outcome(db, query)}, not {wanted}: {outcome(db, 'TABLE silt.sources')}"


class Mirror:
    def __init__(self, broker, cluster):
        self.broker, self.cluster, self.db = broker, cluster, cluster.connect()

    def send(self, *records):
        self.broker.send(TOPIC, *records)

    def take(self, *records):
        """The last record must be of a new row. Any drop among them is a plain one."""
        self.send(*records)
        id = json.loads(records[-1]["key"])["payload"]["id"]
        assert happens(lambda: attend(self.db, "DROPPED") or outcome(self.db, f"SELECT id FROM t WHERE id = {id}") == [(id,)], 90), state(self.db)


@contextlib.contextmanager
def mirror(*records, options="", table="SELECT 1"):
    with Broker() as broker, Cluster() as cluster:
        it = Mirror(broker, cluster)
        broker.create(TOPIC)
        it.send(*records)
        it.db.execute(table)
        it.db.execute(f"{create(broker.address)} {options}")
        it.take(records[-1])
        until(lambda: state(it.db)[0] == "following")
        yield it


OLD = changed(1, 1, a=1), changed(2, 2, a=2)
RETURN = changed(3, 3), changed(4, 4, a=4)
READS = [
    "SELECT * FROM t",
    "SELECT t FROM t",
    "SELECT to_jsonb(t) FROM t",
    "SELECT id FROM t WHERE a = 1",
    "SELECT id FROM t ORDER BY a LIMIT 1",
    "SELECT min(a), max(a), count(a) FROM t",
    "SELECT a, count(*) FROM t GROUP BY a",
    "SELECT id FROM t JOIN (SELECT 1 AS a) v USING (a)",
    "SELECT id FROM t NATURAL JOIN (SELECT 1 AS a) v",
    "SELECT y FROM t v (x, y)",
    "SELECT (SELECT a) FROM t",
    "SELECT a FROM t WHERE id = 1",
    "TABLE plain",
    "TABLE summed",
    "CREATE TEMP TABLE copied AS TABLE t",
    "INSERT INTO other SELECT id, a FROM t",
    "UPDATE other SET a = t.a FROM t WHERE t.id = other.id",
]


@case
def no_read_shows_a_held_column():
    with mirror(*OLD) as it:
        it.db.execute("CREATE VIEW plain AS TABLE t; CREATE MATERIALIZED VIEW summed AS SELECT sum(a) FROM t; CREATE TABLE other (LIKE t INCLUDING ALL)")
        it.db.execute("CREATE VIEW ids AS SELECT id FROM t; CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t; INSERT INTO other VALUES (1, 0)")
        it.db.execute("CHECKPOINT")
        prepared = lambda: outcome(it.db, "EXECUTE total")
        it.db.execute("PREPARE total AS SELECT sum(a) FROM t")
        for _ in range(20):
            assert prepared() == outcome(it.db, "TABLE summed") == [(3,)]
        it.take(*RETURN)
        assert prepared() == "55000", f"a prepared statement gives {prepared()}"
        served = {query: found for query in READS if (found := outcome(it.db, query)) != "55000"}
        assert not served, f"these are not refused: {served}"
        copied = []
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState), it.db.cursor().copy("COPY t TO STDOUT") as copy:
            copied.extend(itertools.chain(copy, ["no error"]))
        assert not copied, f"COPY gives {copied}"
        it.db = it.cluster.connect(1)
        for table in "(SELECT count(*) FROM t) v", "(SELECT count(*) FROM ids) v", "counted":
            expect_rows(it.db, f"SELECT * FROM {table}", (4,))
        fill(it.db, "t.a", "10")
        found = [outcome(it.db, query) for query in ("SELECT sum(a) FROM plain", "TABLE summed")]
        assert found == [[(34,)]] * 2, f"once filled, it has {found}"


@case
def a_held_sort_key_answers_no_query_from_the_bounds_of_its_files():
    with mirror(*OLD, table="CREATE TABLE t (id int PRIMARY KEY, a int) WITH (order_by = 'a')") as it:
        it.db.execute("CHECKPOINT")
        it.take(*RETURN)
        queries = "SELECT count(*) FROM t WHERE a > 0", "SELECT id FROM t WHERE a > 100", "SELECT max(a) FROM t", "SELECT id FROM t ORDER BY a LIMIT 1"
        served = {query: found for query in queries if (found := outcome(it.db, query)) != "55000"}
        assert not served, f"these are not refused: {served}"


@case
def a_column_may_have_the_name_of_the_mark():
    with mirror(changed(1, 1, _silt_mark=70)) as it:
        it.take(changed(2, 2, _silt_mark=80, x=2))
        expect_held(it.db, "t.x")
        fill(it.db, "t.x", "COLUMN _silt_mark")
        expect_rows(it.db, "TABLE t ORDER BY id", (1, 70, 70), (2, 80, 2))


@case
def a_new_column_changes_no_query_until_it_is_filled():
    with mirror(*OLD) as it:
        it.take(changed(3, 3, a=3, x=30, defaults={"x": 7}))
        expect_held(it.db, "t.x")
        columns = "SELECT column_name FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position"
        found = outcome(it.db, "TABLE t ORDER BY id"), outcome(it.db, "SELECT to_jsonb(t) FROM t WHERE id = 3"), outcome(it.db, columns), state(it.db)
        assert found == ([(1, 1), (2, 2), (3, 3)], [({"id": 3, "a": 3},)], [("id",), ("a",)], ("following", None)), found
        assert "FILL" in refusal(it.db, "SELECT x FROM t"), "the error has no remedy"
        wrong = {"t.y WITH 1": "42703", "t.a WITH 1": "55000", "t.x WITH 'seven'": "22P02", "t.x WITH 9999999999": "22003", "t.x WITH COLUMN y": "42703"}
        assert (found := {how: outcome(it.db, f"ALTER SOURCE s FILL {how}") for how in wrong}) == wrong, found
        it.db.execute("CREATE ROLE reader LOGIN PASSWORD 'secret'; GRANT SELECT ON t TO reader")
        with it.cluster.connect(user="reader", password="secret") as reader:
            found = [outcome(reader, statement) for statement in ("ALTER SOURCE s FILL t.x WITH 1", "ALTER TABLE t FILL x WITH 1")]
            assert found == ["42501"] * 2, f"a reader's FILL gets {found}"
        expect_held(it.db, "t.x")
        for value, older in ("DEFAULT", 7), ("-8", -8), ("COLUMN id", 1), ("NULL", None):
            fill(it.db, "t.x", value)
            assert (found := outcome(it.db, "SELECT * FROM t WHERE id <> 2 ORDER BY id")) == [(1, 1, older), (3, 3, 30)], f"{value} leaves {found}"


@case
def a_fills_text_stays_text():
    text = "it's '); DROP TABLE t; -- \\ é"
    with mirror(*OLD) as it:
        it.take(changed(3, 3, a=3, **{'X "y': "new"}))
        fill(it.db, 't."X ""y"', "'{}'".format(text.replace("'", "''")))
        for _ in "first", "copy":
            expect_rows(it.db, 'SELECT "X ""y" FROM t ORDER BY id', (text,), (text,), ("new",))
            it.db.execute("ALTER SOURCE s RECOPY TABLE t")
            until(lambda: state(it.db)[0] == "following")


@case
def clones_the_past_and_a_table_whose_source_is_dropped_keep_their_holds():
    with mirror(*OLD) as it:
        it.db.execute("CREATE SNAPSHOT before")
        it.take(*RETURN)
        it.db.execute("CREATE SNAPSHOT during")
        it.db.execute("CREATE TABLE twin CLONE t")
        it.db.execute("DROP SOURCE s")
        until(lambda: outcome(it.db, "TABLE silt.sources") == [])
        for table, value in ("t", 0), ("twin", 9):
            assert (found := outcome(it.db, f"SELECT a FROM {table}")) == "55000", f"{table} gives {found}"
            it.db.execute(f"ALTER TABLE {table} FILL a WITH {value}")
            it.db.execute(f"INSERT INTO {table} VALUES (5, 5)")
            expect_rows(it.db, f"TABLE {table} ORDER BY id", (1, value), (2, value), (3, value), (4, 4), (5, 5))
        for name, wanted in ("before", [(1,), (2,)]), ("during", "55000"):
            it.db.execute(f"SET silt.as_of = '{name}'")
            assert (found := outcome(it.db, "SELECT a FROM t ORDER BY id")) == wanted, f"the snapshot '{name}' gives {found}"


@case
def a_backup_has_the_holds_and_the_question():
    with mirror(*OLD, *RETURN) as it, tempfile.TemporaryDirectory() as backup, contextlib.ExitStack() as stack:
        it.take(changed(5, 5, a=5, b=50))
        it.send(changed(6, 6, a=60))
        expect_question(it.db, "DROPPED")
        it.cluster.silt("backup", "--to", backup)
        stack.push(twin := Cluster())
        twin.silt("restore", "--from", backup, *twin.options)
        db = twin.connect()
        expect_held(db, "t.a")
        outcome(db, "ALTER SOURCE s RESUME")
        answer(db, "DROPPED")
        fill(db, "t.a", "NULL")
        expect_rows(db, "SELECT a FROM t ORDER BY id", (None,), (None,), (None,), (4,), (5,), (60,))


@case
def a_fill_outlasts_kills_and_overwrites_no_later_change():
    count = 40_000
    with mirror(*(changed(1, id, a=id) for id in range(count))) as it:
        it.take(changed(2, count, b=count))
        expect_held(it.db, "t.b")
        filler = threading.Thread(target=outcome, args=[it.cluster.connect(), "ALTER SOURCE s FILL t.b WITH COLUMN a"])
        filler.start()
        for at, role in enumerate(["query", "log", "query"], 3):
            it.send(*(changed(at, id, b=-id) for id in range(at, count, 10)), *(changed(at, id, op="d", b=0) for id in range(at + 4, count, 10)))
            time.sleep(0.3)
            it.cluster.kill(*it.cluster.nodes(role))
            it.cluster.up()
            it.db = it.cluster.connect()
            found = outcome(it.db, "SELECT count(*) FROM t WHERE abs(b) IS DISTINCT FROM id")
            assert found == [(0,)] or isinstance(found, str), f"after a kill of the {role} nodes, {found} rows are wrong"
        filler.join(120)
        fill(it.db, "t.b", "COLUMN a")
        total = sum(-id if id % 10 in (3, 4, 5) else id for id in range(count + 1) if id % 10 < 7)
        expect_rows(it.db, "SELECT count(*), count(b), sum(b) FROM t", (count * 7 // 10 + 1, count * 7 // 10 + 1, total))


@case
def a_column_that_one_shard_adds_is_held_until_all_are_filled():
    with mirror(*OLD, options="WITH (shard_column = 'db')") as it:
        it.broker.create("us.public.t")
        it.broker.send("us.public.t", changed(1, 11, connector="us", a=11))
        it.db.execute(create(it.broker.address, "'us.public.t'", "us") + " WITH (shard_column = 'db')")
        expect_ids(it.db, 1, 2, 11)
        it.take(changed(3, 3, a=3, x=30, defaults={"x": 7}))
        fill(it.db, "t.x", "DEFAULT")
        assert (found := outcome(it.db, "SELECT id, x FROM t")) == "55000", f"the idle shard's rows give {found}"
        it.db.execute("ALTER TABLE t FILL x WITH 7")
        it.broker.send("us.public.t", changed(2, 12, connector="us", a=12), changed(3, 13, connector="us", a=13, x=0, defaults={"x": 7}))
        expect_rows(it.db, "SELECT id, x FROM t ORDER BY id", (1, 7), (2, 7), (3, 30), (11, 7), (12, 7), (13, 0))


@case
def the_operators_word_on_defaults_covers_only_new_columns():
    with mirror(*OLD) as it:
        it.take(changed(3, 3, a=3, x=30, defaults={"x": 7}))
        expect_held(it.db, "t.x")
        assert outcome(it.db, "ALTER SOURCE s SET (new_columns = 'guessed')") == "22023", "any word is taken"
        it.db.execute("ALTER SOURCE s SET (new_columns = 'as_told')")
        it.take(changed(4, 4, a=4, x=40, y=400, defaults={"x": 7}))
        expect_rows(it.db, "SELECT x, y FROM t ORDER BY id", (7, None), (7, None), (30, None), (40, 400))
        it.take(changed(5, 5, a=5, x=50, renamed=500, defaults={"x": 7, "renamed": 0}))
        expect_to_stay_held(it.db, "t.renamed")
        it.take(changed(6, 6, a=6, x=60, renamed=600, y=1, defaults={"y": 0}))
        expect_to_stay_held(it.db, "t.y")


def expect_doubt(column, before, after, types=()):
    """The second record has the same names as after a plain drop or addition, but the column may have other values in the first row."""
    with mirror(changed(1, 1, **before), options="WITH (new_columns = 'as_told')") as it:
        it.send(changed(2, 2, types=types, **after))
        until(lambda: state(it.db)[0] == "failed" or outcome(it.db, "SELECT count(*) FROM t") == [(2,)])
        if state(it.db)[0] == "failed":
            answer(it.db, "RENAMED")
        expect_held(it.db, f"t.{column}")
        it.send(read(3, 1, types=types, **after))
        expect_rows(it.db, f"SELECT {column} FROM t", *[(after[column],)] * 2)


@case
def a_wider_column_that_takes_its_neighbors_name_is_not_taken_for_a_widened_one():
    """Y-62"""
    expect_doubt("a", {"a": 1, "cents": 100}, {"a": 200}, {"a": "int64"})


@case
def a_chain_of_renames_is_not_taken_for_a_drop_of_its_last_column():
    """Y-62"""
    expect_doubt("a", {"a": 1, "b": 10, "c": 100}, {"a": 20, "b": 200})


@case
def two_columns_that_take_their_neighbors_names_beside_a_new_one_are_held():
    """Y-62"""
    expect_doubt("a", {"a": 1, "b": "x", "a2": 100, "b2": "y"}, {"a": 200, "b": "z", "new": 0})


@case
def a_column_that_is_set_aside_for_a_new_one_of_its_name_is_held():
    expect_doubt("a", {"a": 1}, {"old_a": 2, "a": 0})


@case
def a_value_that_an_update_leaves_out_stays_held_through_a_change_of_key():
    """A-600"""
    with mirror(changed(1, 1, note="old")) as it:
        it.take(changed(2, 2), changed(3, 3, note="new"))
        it.take(read(4, 2, note="new"), *moved(5, 1, 4, note=UNAVAILABLE))
        expect_to_stay_held(it.db, "t.note")
        it.send(read(6, 4, note="new"))
        expect_rows(it.db, "SELECT DISTINCT note FROM t", ("new",))


@case
def a_copy_passes_the_updates_that_leave_out_a_held_value():
    with mirror(changed(1, 1, n=0, note="large")) as it:
        it.take(changed(2, 2, n=0, body="new"), changed(3, 1, n=1, body=UNAVAILABLE), changed(4, 1, n=2, body=UNAVAILABLE), changed(5, 3, n=0, body=""))
        for later in (), [read(6, 1, n=2, body="large")]:
            it.send(*later)
            until(lambda later=later: bool(held(it.db)) != bool(later))
            it.db.execute("ALTER SOURCE s RECOPY TABLE t")
            until(lambda: state(it.db)[0] != "copying")
            assert state(it.db) == ("following", None), state(it.db)
        expect_rows(it.db, "SELECT n, body FROM t ORDER BY id", (2, "large"), (0, "new"), (0, ""))


@case
def a_late_row_and_an_update_that_leaves_out_its_value_may_come_together():
    with mirror(changed(1, 1, n=0, note="")) as it:
        it.take(changed(3, 1, n=0, body=""), changed(4, 2, n=0, body=""))
        expect_rows(it.db, "SELECT DISTINCT body FROM t", ("",))
        it.db.execute("ALTER SOURCE s PAUSE")
        it.broker.manage("create_partitions", NewPartitions(TOPIC, 2))
        late = changed(2, 3, n=0, note="large"), changed(5, 3, n=1, body=UNAVAILABLE), changed(6, 4, n=0, body="")
        it.send(*(record | {"partition": 1} for record in late))
        it.db.execute("ALTER SOURCE s RESUME")
        assert happens(lambda: state(it.db)[0] == "failed" or outcome(it.db, "SELECT count(*) FROM t") == [(4,)], 90)
        assert state(it.db) == ("following", None), state(it.db)
        expect_held(it.db, "t.body")
        fill(it.db, "t.body", "COLUMN note")
        expect_rows(it.db, "SELECT n, body FROM t WHERE id = 3", (1, "large"))


@case
def a_large_value_that_was_filled_from_a_column_outlasts_that_ones_return():
    with mirror(changed(1, 1, n=0, note="large"), changed(2, 2, n=0, note="other")) as it:
        it.take(changed(3, 3, n=0, body="new"))
        fill(it.db, "t.body", "COLUMN note")
        it.take(changed(4, 4, n=0, body="new", note="back"))
        fill(it.db, "t.note", "NULL")
        it.take(changed(5, 1, n=1, body=UNAVAILABLE, note="set"), *moved(6, 2, 5, n=1, body=UNAVAILABLE, note="set"))
        for _ in "first", "copy":
            expect_rows(it.db, "SELECT id, body, note FROM t ORDER BY id", (1, "large", "set"), (3, "new", None), (4, "new", "back"), (5, "other", "set"))
            it.db.execute("ALTER SOURCE s RECOPY TABLE t")
            until(lambda: state(it.db)[0] == "following")


@case
def an_old_fill_does_not_answer_for_a_value_that_a_replay_has_lost():
    """A-522. The key moves just before a blocking snapshot is read, and the old one is used again."""

    def blocking(id, place, note):
        value = json.loads((record := changed(10, id, op="r", note=note))["value"])
        value["payload"]["source"] |= {"snapshot": place, "ts_us": 13 * 10**7}
        value["payload"]["ts_us"] = 13 * 10**7
        return record | {"value": json.dumps(value)}

    with mirror(changed(1, 9)) as it:
        it.take(changed(2, 1, note="large"))
        fill(it.db, "t.note", "NULL")
        it.send(blocking(1, "first", "other"), blocking(2, "true", "large"), blocking(9, "last", None))
        it.send(*moved(11, 1, 2, note=UNAVAILABLE), changed(12, 1, op="c", note="other"), changed(20, 3, note="last"))
        recopy_at_the_snapshot(it.db)
        expect_ids(it.db, 1, 2, 3, 9)
        assert (found := outcome(it.db, "SELECT note FROM t WHERE id = 2")) in ("55000", [("large",)]), f"the moved row has {found}"


@case
def a_filled_column_keeps_its_values_when_it_becomes_a_text():
    """Y-65"""
    with mirror(*OLD) as it:
        it.take(changed(3, 3, a=3, x=30))
        fill(it.db, "t.x", "7")
        it.take(changed(4, 4, a=4, x="040"))
        expect_held(it.db, "t.x")
        fill(it.db, "t.x", "COLUMN x")
        for _ in "first", "copy":
            found = outcome(it.db, "SELECT x FROM t ORDER BY id")
            assert found == [("7",), ("7",), ("30",), ("040",)], f"it has {found}"
            it.db.execute("ALTER SOURCE s RECOPY TABLE t")
            until(lambda: state(it.db)[0] == "following")


@case
def a_new_column_may_become_a_text_while_it_is_held():
    with mirror(*OLD) as it:
        it.take(changed(3, 3, a=3, x=30))
        expect_held(it.db, "t.x")
        it.take(changed(4, 4, a=4, x="040"), read(5, 1, a=1, x="1"), read(5, 2, a=2, x="2"), read(5, 3, a=3, x="30"), changed(6, 5, a=5, x=""))
        expect_rows(it.db, "SELECT * FROM t ORDER BY id", (1, 1, "1"), (2, 2, "2"), (3, 3, "30"), (4, 4, "040"), (5, 5, ""))


@case
def a_filled_column_keeps_its_values_when_it_moves_and_is_copied():
    with mirror(*OLD) as it:
        it.take(changed(3, 3, a=3, x=30))
        fill(it.db, "t.x", "7")
        it.take(changed(4, 4, a=4, sent_now=0, x=40))
        expect_held(it.db, "t.x")
        fill(it.db, "t.x", "COLUMN x")
        for _ in "first", "copy":
            found = outcome(it.db, "SELECT x FROM t ORDER BY id")
            assert found == [(7,), (7,), (30,), (40,)], f"it has {found}"
            it.db.execute("ALTER SOURCE s RECOPY TABLE t")
            until(lambda: state(it.db)[0] == "following")


@case
def a_truncate_removes_only_its_own_tables_rows_though_keys_move_between_them():
    """A-255"""
    with mirror(changed(1, 1, "t1", a=1), changed(2, 2, "t2", a=2), changed(3, 3, "t1", a=3)) as it:
        it.take(changed(4, 3, "t1", "d"), changed(5, 3, "t2", a=3), changed(6, 0, "t1", "t"), changed(7, 4, "t1", a=4))
        for _ in "first", "copy":
            expect_ids(it.db, 2, 3, 4)
            it.db.execute("ALTER SOURCE s RECOPY TABLE t")
            until(lambda: state(it.db)[0] == "following")


@case
def a_question_outlasts_restarts_and_takes_only_its_own_answers():
    with mirror(changed(1, 1, a=1, b=10)) as it:
        it.send(changed(2, 2, a=20))
        expect_question(it.db, "DROPPED")
        for word in "TRUE_NULL", "SKIP_SNAPSHOT", "NONSENSE":
            assert refusal(it.db, f"ALTER SOURCE s RESUME TABLE t WITH {word}"), f"{word} is taken"
        for how in "PAUSE", "RESUME", f"CONNECTION '{it.broker.address}'", "SET (new_columns = 'as_told')":
            outcome(it.db, f"ALTER SOURCE s {how}")
        it.cluster.kill(*it.cluster.nodes())
        it.cluster.up()
        it.db = it.cluster.connect()
        expect_question(it.db, "DROPPED")
        expect_ids(it.db, 1)
        answer(it.db, "DROPPED")
        expect_rows(it.db, "SELECT a FROM t ORDER BY id", (1,), (20,))
        assert refusal(it.db, "ALTER SOURCE s RESUME TABLE t WITH DROPPED"), "an answer is taken before its question"
        assert not held(it.db), f"it holds {held(it.db)}"
