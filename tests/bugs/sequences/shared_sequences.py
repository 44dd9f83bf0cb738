"""The copy that `LIKE` makes of a `SERIAL` column takes its values from the original's sequence."""

from harness import Cluster, Postgres, case, outcome
from restores import dump, url_of
from restores import run as run_program
from writes import cluster, on_both, run, sessions

ORDERS = "CREATE TABLE orders (id SERIAL PRIMARY KEY, day TEXT)"
STAGED = "CREATE TABLE staged (LIKE orders INCLUDING DEFAULTS)"


def next_id(client, table):
    found = outcome(client, f"INSERT INTO {table} (day) VALUES ('x') RETURNING id")
    return found if isinstance(found, str) else found[0][0]


@case
def a_staging_table_does_not_reuse_keys():
    def check(server):
        for kind in "TEMP", "":
            [client] = sessions(server, ORDERS, count=1)
            for day in "monday", "tuesday":
                client.execute(f"CREATE {kind} TABLE staged (LIKE orders INCLUDING DEFAULTS)")
                assert run(client, f"INSERT INTO staged (day) VALUES ('{day}')", "INSERT INTO orders SELECT * FROM staged", "DROP TABLE staged")
            rows = outcome(client, "SELECT * FROM orders ORDER BY id")
            assert rows == [(1, "monday"), (2, "tuesday")], f"the table has {rows}"

    on_both(check)


@case
def a_copy_follows_the_sequence_of_its_original():
    """All three tables are made in one transaction, where they have no ids yet."""

    def check(server):
        [client] = sessions(server, f"{ORDERS}; {STAGED}; CREATE TABLE third (LIKE staged INCLUDING ALL)", count=1)
        ids = [next_id(client, table) for table in ("staged", "orders", "third", "staged")]
        assert ids == [1, 2, 3, 4], f"the tables took {ids}"
        assert run(client, "SELECT setval('orders_id_seq', 100)", "TRUNCATE staged RESTART IDENTITY")
        got = next_id(client, "staged"), outcome(client, "SELECT currval('orders_id_seq')")
        assert got == (101, [(101,)]), f"after setval, the copy took {got}"
        default = "SELECT pg_get_expr(adbin, adrelid), pg_get_serial_sequence('staged', 'id') FROM pg_attrdef WHERE adrelid = 'staged'::regclass"
        shown = outcome(client, default)
        # PostgreSQL gives a null, with which `setval` does nothing.
        name = None if isinstance(server, Postgres) else outcome(client, "SELECT current_schema")[0][0] + ".staged_id_seq"
        assert shown == [("nextval('orders_id_seq'::regclass)", name)], f"the catalog shows {shown}"

    on_both(check)


@case
def a_copy_goes_on_when_its_original_is_dropped():
    """PostgreSQL would refuse the drop."""
    for in_block in False, True:
        client, other = sessions(cluster(), ORDERS, nodes=(0, 1))
        client.execute(STAGED)
        ids = [next_id(client, "staged"), next_id(other, "orders"), next_id(other, "staged")]
        assert run(client, *["BEGIN"] * in_block, "DROP TABLE orders")
        ids += [next_id(client, "staged")]
        assert run(client, "COMMIT")
        ids += [next_id(other, "staged"), next_id(client, "staged")]
        assert len(set(ids)) == 6 and all(isinstance(id, int) for id in ids), f"the values were {ids}"
        assert ids[0] < ids[3] < ids[5] and ids[1] < ids[2] < ids[4], f"a node's values went back in {ids}"
    done = outcome(client, f"{ORDERS}; CREATE TABLE u (LIKE orders INCLUDING ALL); INSERT INTO u DEFAULT VALUES; DROP TABLE orders")
    got = done, next_id(other, "u")
    assert got == ("CREATE TABLE", 2), f"a sequence that was made, shared and dropped in one transaction gave {got}"


@case
def a_reader_cannot_use_up_a_sequence_through_a_copy():
    owner = cluster().connect()
    owner.execute(f"{ORDERS}; CREATE USER ann; GRANT SELECT ON orders TO ann; GRANT CREATE ON SCHEMA public TO ann")
    ann = cluster().connect(user="ann")
    ann.execute(STAGED)
    got = [next_id(ann, "staged"), outcome(ann, "INSERT INTO staged VALUES (7)")]
    owner.execute("GRANT INSERT ON orders TO ann")
    got += [next_id(ann, "staged")]
    assert got == ["42501", "INSERT 0 1", 1], f"without and with INSERT on the original, the copy gave {got}"


@case
def a_dump_keeps_a_sequence_shared():
    with Cluster("--query-nodes", 1) as own:
        client = own.connect()
        client.execute(f"{ORDERS}; {STAGED}; CREATE TABLE arrivals (LIKE orders INCLUDING DEFAULTS); INSERT INTO orders DEFAULT VALUES")
        script = dump(own)
        client.execute("DROP TABLE staged, arrivals, orders")
        errors = run_program("psql", "-Xq", url_of(own), given=script).stderr
        ids = [next_id(client, table) for table in ("staged", "orders", "arrivals")]
        assert (errors, ids) == (b"", [2, 3, 4]), f"psql said {errors}, and the tables took {ids}"
