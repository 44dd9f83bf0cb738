"""`FILL` beside views, shards and a busy source, and what becomes of a table that keeps its holds without one."""

import threading

from harness import case, happens, outcome, until
from source_kafka import create, expect_ids
from sources import refusal, state
from topic_answers import expect_held, fill, held
from topic_holds import OLD, RETURN, changed, expect_rows, mirror, read

SHARD = "WITH (shard_column = 'db')"


def add_shard(it, *records):
    it.broker.create("us.public.t")
    it.broker.send("us.public.t", *records)
    it.db.execute(f"""{create(it.broker.address, "'us.public.t'", "us")} {SHARD}""")


def leave(it, name):
    it.db.execute(f"DROP SOURCE {name}")
    until(lambda: outcome(it.db, f"SELECT 1 FROM silt.sources WHERE name = '{name}'") == [])


@case
def views_keep_their_columns_while_new_ones_are_released_in_any_order():
    with mirror(*OLD) as it:
        it.db.execute("CREATE VIEW before AS TABLE t; CREATE MATERIALIZED VIEW summed AS SELECT sum(a) FROM t")
        it.take(changed(3, 3, a=3, x=30, y="why"))
        it.db.execute("CREATE VIEW during AS TABLE t; CREATE TABLE twin (LIKE t); CHECKPOINT")
        fill(it.db, "t.y", "'old'")
        it.db.execute("CREATE VIEW later AS SELECT second, third FROM t v (first, second, third)")
        expect_rows(it.db, "TABLE t ORDER BY id", (1, 1, "old"), (2, 2, "old"), (3, 3, "why"))
        it.send(read(4, 1, a=1, x=10, y="old"), read(4, 2, a=2, x=20, y="old"))
        expect_rows(it.db, "TABLE t ORDER BY id", (1, 1, 10, "old"), (2, 2, 20, "old"), (3, 3, 30, "why"))
        for view in "before", "during":
            expect_rows(it.db, f"TABLE {view} ORDER BY 1", (1, 1), (2, 2), (3, 3))
        expect_rows(it.db, "TABLE later ORDER BY 1", (1, "old"), (2, "old"), (3, "why"))
        expect_rows(it.db, "TABLE summed", (6,))
        assert outcome(it.db, "INSERT INTO twin TABLE before") == "INSERT 0 3", "LIKE has copied a hidden column"


@case
def a_constant_of_each_type_fills_its_column():
    constants = {
        "boolean": "true", "numeric": "1.50", "numeric(5,2)": "-0.5", "real": "'NaN'", "float8": "'-0'", "char(4)": "'a'", "bytea": r"'\x00ff'",
        "json": "'{ \"a\": 1 }'", "jsonb": "'{ \"a\": 1 }'", "int[]": "'{1,NULL}'", "interval": "'1 month'", "date": "DATE '2027-01-02'",
        "timestamptz": "'2027-01-02 03:04:05.678+01'", "timestamp(0)": "'2027-01-02 03:04:05.678'", "uuid": f"'{'a' * 32}'",
    }  # fmt: skip
    columns = ", ".join(f"c{at} {ty}" for at, ty in enumerate(constants))
    table = f"CREATE TABLE t (id INT PRIMARY KEY, a INT, {columns}); CREATE TABLE wanted ({columns})"
    with mirror(*OLD, table=table) as it:
        names = [f"c{at}" for at in range(len(constants))]
        it.take(changed(3, 3, a=3, types=dict.fromkeys(names, "string"), **dict.fromkeys(names)))
        it.db.execute(f"INSERT INTO wanted VALUES ({', '.join(constants.values())})")
        for name, constant in zip(names, constants.values(), strict=True):
            fill(it.db, f"t.{name}", constant)
            [wanted] = outcome(it.db, f"SELECT {name}::text FROM wanted")
            assert (found := outcome(it.db, f"SELECT {name}::text FROM t ORDER BY id")) == [wanted, wanted, (None,)], f"{constant} gives {found}"


@case
def confirming_the_told_default_rewrites_no_row():
    with mirror(*OLD) as it:
        it.db.execute("CHECKPOINT")
        it.take(changed(3, 3, a=3, x=30, y="why", defaults={"x": 7, "y": "because"}))
        assert "because" in refusal(it.db, "SELECT y FROM t"), "the error does not show the default"
        dead = lambda: outcome(it.db, "SELECT dead_rows FROM silt.tables WHERE name = 't'")
        for column in "t.x", "t.y":
            fill(it.db, column, "DEFAULT")
        expect_rows(it.db, "SELECT x, y FROM t ORDER BY id", (7, "because"), (7, "because"), (30, "why"))
        assert not happens(lambda: dead() != [(0,)], 3), f"{dead()} rows were written again"
        fill(it.db, "t.x", "8")
        assert happens(lambda: dead() == [(2,)], 30), f"another value leaves {dead()} dead rows"


@case
def a_fill_that_a_row_refuses_leaves_its_column_held():
    with mirror(changed(1, 1, a=1), changed(2, 2, a=100_000)) as it:
        it.take(changed(3, 3, a=3, x=3, types={"x": "int16"}))
        it.db.execute("ALTER SOURCE s PAUSE")
        assert "still held" in refusal(it.db, "ALTER TABLE t FILL x WITH COLUMN a"), "a value is cut to fit"
        expect_held(it.db, "t.x")
        assert outcome(it.db, "BEGIN; ALTER TABLE t FILL x WITH 1") == "25001", "it runs in a block, which could not undo it"
        it.db.execute("ROLLBACK")
        it.db.execute("ALTER TABLE t FILL x WITH COLUMN id")
        assert (outcome(it.db, "SELECT x FROM t ORDER BY id"), state(it.db)[0]) == ([(1,), (2,), (3,)], "paused"), state(it.db)


@case
def a_table_without_its_source_takes_no_change_until_its_holds_end():
    with mirror(*OLD, *RETURN) as it:
        it.take(changed(5, 5, a=5, x="new"))
        leave(it, "s")
        changes = "INSERT INTO t VALUES (9)", "UPDATE t SET id = 9 WHERE id = 1", "DELETE FROM t WHERE id = 1", "ALTER TABLE t ADD y INT"
        found = {change: outcome(it.db, change) for change in (*changes, "ALTER TABLE t DROP CONSTRAINT t_pkey", create(it.broker.address))}
        assert set(found.values()) == {"55000"}, found
        assert outcome(it.db, "BEGIN; ALTER TABLE t DROP x; SELECT a FROM t") == "55000", "a transaction's own DDL shows it"
        it.db.execute("ROLLBACK; DROP TABLE t")
        it.db.execute("UNDROP TABLE t")
        assert outcome(it.db, "SELECT a FROM t") == outcome(it.db, "SELECT x FROM t") == "55000", "UNDROP shows it"
        it.db.execute("ALTER TABLE t DROP a; CREATE VIEW ids AS TABLE t")
        it.db.execute("ALTER TABLE t FILL x WITH 'old'")
        it.db.execute("UPDATE t SET id = 9 WHERE id = 1; INSERT INTO t VALUES (6, 'own'); DELETE FROM t WHERE id < 5")
        expect_rows(it.db, "TABLE t ORDER BY id", (5, "new"), (6, "own"), (9, "old"))
        expect_rows(it.db, "TABLE ids ORDER BY id", (5,), (6,), (9,))


@case
def a_mirror_with_no_holds_leaves_ordinary_tables():
    with mirror(*OLD) as it:
        it.db.execute("CREATE SNAPSHOT fed")
        it.db.execute("CREATE TABLE twin CLONE t")
        leave(it, "s")
        for table in "t", "twin":
            it.db.execute(f"UPDATE {table} SET a = a + 1; ALTER TABLE {table} DROP CONSTRAINT {table}_pkey; INSERT INTO {table} VALUES (1, 0)")
            expect_rows(it.db, f"TABLE {table} ORDER BY a", (1, 0), (1, 2), (2, 3))
            it.db.execute(f"DELETE FROM {table} WHERE a = 0; ALTER TABLE {table} ADD PRIMARY KEY (id)")
        it.db.execute("RESTORE TABLE t AS OF 'fed'")
        it.db.execute("UPDATE t SET a = -a")
        expect_rows(it.db, "TABLE t ORDER BY id", (1, -1), (2, -2))


@case
def a_shard_that_has_left_is_filled_by_another_and_comes_back_with_no_marks():
    with mirror(*OLD, options=SHARD) as it:
        add_shard(it, changed(1, 11, connector="us", a=11), changed(2, 12, connector="us", a=12, x=120))
        expect_ids(it.db, 1, 2, 11, 12)
        leave(it, "us")
        again = f"""{create(it.broker.address, "'again.public.t'", "us")} {SHARD}"""
        it.broker.create("again.public.t")
        it.broker.send("again.public.t", changed(5, 13, connector="again", a=13, x=130), changed(6, 14, connector="again", a=14, x=140, y=1))
        assert "is held" in refusal(it.db, again), "a new source takes over the holds of another"
        fill(it.db, "t.x", "1")
        assert held(it.db) == ["t.x"], "one shard's FILL has released the rows of another"
        it.db.execute("ALTER TABLE t FILL x WITH 7")
        expect_rows(it.db, "SELECT id, x FROM t ORDER BY id", (1, 7), (2, 7), (11, 7), (12, 120))
        it.db.execute(again)
        expect_ids(it.db, 1, 2, 11, 12, 13, 14)
        it.db.execute("ALTER TABLE t FILL y WITH 5")
        expect_rows(it.db, "SELECT x, y FROM t ORDER BY id", (7, 5), (7, 5), (7, 5), (120, 5), (130, 5), (140, 1))


@case
def a_fill_beside_a_busy_source_revives_no_row_and_undoes_no_change():
    count = 60_000
    with mirror(*(changed(1, id, a=id) for id in range(count))) as it:
        it.take(changed(2, count, a=0, x=0))
        filled = []
        filler = threading.Thread(target=lambda: filled.append(outcome(it.cluster.connect(), "ALTER TABLE t FILL x WITH COLUMN a")))
        changes = lambda at: [changed(3 + at, id, op="ud"[at % 2], a=-id, x=1) for id in range(at, count, 100)]
        for at in range(40):
            it.send(*changes(at))
            if at == 2:
                filler.start()
        filler.join(240)
        assert filled == ["ALTER TABLE"], filled
        left = [(-id, 1) if id % 100 < 40 else (id, id) for id in range(count) if id % 100 >= 40 or id % 2 == 0]
        expect_rows(it.db, "SELECT count(*), count(x), sum(a), sum(x) FROM t", (len(left) + 1, len(left) + 1, *map(sum, zip(*left, strict=True))))
