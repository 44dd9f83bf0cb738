"""DDL on a label, a partition or a publication that no description of its table has seen, and the everyday use that resembles it."""

from harness import case, until
from source_takeovers import LABELLED, NEW_PARTITION, PARTED, PLAIN, expect_same, mirrored, no_copy, paused

ADD = "ALTER TYPE status ADD VALUE '{}'".format
RENAME = "ALTER TYPE status RENAME VALUE '{}' TO '{}'".format


def write_backlog(owner):
    for _ in range(30):
        owner.execute("INSERT INTO t SELECT (SELECT min(id) FROM t) - i, repeat('x', 1000) FROM generate_series(1, 1000) i")


@case
def new_labels_that_swap_names_are_noticed_after_a_vacuum():
    """A-304"""
    with mirrored(LABELLED) as (origin, owner, client):
        with paused(origin, client):
            owner.execute(f"{ADD('a')}; {ADD('b')}")
            with owner.transaction():
                owner.execute("SELECT pg_current_xact_id()")
                origin.owner().execute("INSERT INTO t VALUES (1, 'a'), (2, 'b')")
                owner.execute(f"{RENAME('a', 'c')}; {RENAME('b', 'a')}; {RENAME('c', 'b')}")
            for vacuum in "FREEZE", "FULL":
                assert origin.ask(f"VACUUM {vacuum} pg_enum") == "VACUUM"
        expect_same(client, owner)


@case
def a_label_that_is_renamed_while_a_copy_waits_for_its_slot_is_noticed():
    """A-304: the writer commits after the copy's snapshot, and its row is sent with the name of before."""
    with mirrored(LABELLED) as (origin, owner, client):
        first, second, writer = (origin.owner() for _ in range(3))

        def is_waited_for(session):
            return origin.ask(f"SELECT 1 FROM pg_stat_activity WHERE {session.info.backend_pid} = ANY (pg_blocking_pids(pid))")

        first.execute("BEGIN; SELECT pg_current_xact_id()")
        client.execute("ALTER SOURCE s RECOPY TABLE t")
        until(lambda: is_waited_for(first))
        second.execute("BEGIN; SELECT pg_current_xact_id()")
        first.execute("COMMIT")
        until(lambda: is_waited_for(second))
        writer.execute("BEGIN; INSERT INTO t VALUES (1, 'old')")
        owner.execute(RENAME("old", "new"))
        second.execute("COMMIT")
        # A slot that is made anew waits for the writer.
        until(lambda: is_waited_for(writer) or client.execute("SELECT v FROM t").fetchall() == [("new",)])
        writer.execute("COMMIT")
        expect_same(client, owner)


@case
def several_new_labels_need_no_copy_after_an_earlier_renaming():
    """A-303"""
    with mirrored(f"{LABELLED}; CREATE TYPE other AS ENUM ('x'); ALTER TYPE other RENAME VALUE 'x' TO 'y'") as (origin, owner, client):
        owner.execute(RENAME("old", "older"))
        expect_same(client, owner)
        with no_copy(origin, owner, client), paused(origin, client), owner.transaction():
            owner.execute("INSERT INTO t VALUES (1, 'older')")
            origin.owner().execute(f"{ADD('a')}; {ADD('b')}")
            owner.execute("INSERT INTO t VALUES (2, 'a'), (3, 'b'); ALTER TABLE t ADD w status DEFAULT 'a', ADD x other DEFAULT 'y'")


@case
def a_label_is_checked_under_any_ranges_domains_and_arrays():
    """G-50"""
    schema = """CREATE TYPE status AS ENUM ('old'); CREATE DOMAIN checked AS status; CREATE TYPE span AS RANGE (subtype = checked);
        CREATE TYPE deep AS ENUM ('old'); CREATE TYPE lists AS RANGE (subtype = deep[]); CREATE TYPE spans AS RANGE (subtype = lists);
        CREATE TABLE t (id int PRIMARY KEY, v span, w spans_multirange[]);
        INSERT INTO t VALUES (0, '[old,)', ARRAY[spans_multirange(spans(lists('{old}', NULL), NULL))])"""
    with mirrored(schema) as (_, owner, client):
        for enum in "status", "deep":
            owner.execute(f"ALTER TYPE {enum} RENAME VALUE 'old' TO 'new'")
            expect_same(client, owner)


@case
def a_truncated_new_partition_is_noticed_before_a_backlog():
    """A-302: the first row's key comes back far ahead."""
    with mirrored(PARTED) as (origin, owner, client):
        with paused(origin, client):
            owner.execute(f"{NEW_PARTITION}; INSERT INTO t VALUES (100), (101); TRUNCATE t1")
            write_backlog(owner)
            owner.execute("INSERT INTO t VALUES (100)")
            owner.execute("UPDATE t SET v = 'paid' WHERE id = 100")
        expect_same(client, owner, 90)


@case
def new_partitions_and_a_new_column_in_a_backlog_need_no_copy():
    """A-302"""
    with mirrored(PARTED) as (origin, owner, client), no_copy(origin, owner, client):
        with paused(origin, client):
            owner.execute(f"{NEW_PARTITION}; INSERT INTO t VALUES (100), (101)")
            write_backlog(owner)
            owner.execute("CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (200) TO (300); INSERT INTO t VALUES (200)")
            owner.execute("ALTER TABLE t ADD n int")
            owner.execute("DELETE FROM t WHERE id = 100; UPDATE t SET n = 1 WHERE id = 200")
        expect_same(client, owner, 90)
        assert client.execute("SELECT count(*) FROM t").fetchall() == [(30003,)]


@case
def a_publication_that_sent_less_for_a_while_is_noticed_under_a_new_owner():
    """A-301"""
    with mirrored(PLAIN) as (origin, owner, client):
        [(name,)] = origin.ask("SELECT pubname FROM pg_publication")
        with paused(origin, client):
            owner.execute(f"""ALTER PUBLICATION {name} SET (publish = 'insert'); DELETE FROM t;
                ALTER PUBLICATION {name} SET (publish = 'insert, update, delete, truncate')""")
            assert origin.ask("CREATE ROLE app ROLE feeder") == "CREATE ROLE"
            assert origin.ask(f"ALTER PUBLICATION {name} OWNER TO app") == "ALTER PUBLICATION"
            assert origin.ask("VACUUM pg_publication") == "VACUUM"
        expect_same(client, owner)
