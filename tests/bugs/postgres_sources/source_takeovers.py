"""What a test of the fixes of PostgreSQL sources and of shards found."""

import contextlib

from harness import Cluster, case, happens, outcome, until
from source_shards import Shards
from sources import PASSWORD, Origin, refusal, rows, state

SMALL = ("--query-nodes", 1, "--query-memory", "1GiB", "--delta-memory", "1GiB", "--set", "fold.checkpoint_interval=1s")
PLAIN = "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (0, 'old')"
LABELLED = "CREATE TYPE status AS ENUM ('old'); " + PLAIN.replace("text", "status")
PARTED = """CREATE TABLE t (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
    CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (MINVALUE) TO (100); INSERT INTO t VALUES (0, 'old')"""
NEW_PARTITION = "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (100) TO (200)"


@contextlib.contextmanager
def mirrored(schema):
    with Origin() as origin, Cluster(*SMALL) as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute(schema)
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)")
        until(lambda: rows(client, "t") == rows(owner, "t"))
        yield origin, owner, client


def expect_same(client, owner, seconds=30):
    is_same = happens(lambda: rows(client, "t WHERE id >= 0") == rows(owner, "t WHERE id >= 0"), seconds)
    assert is_same, f"{state(client)}: it has {rows(client, 't WHERE id >= 0')}, not {rows(owner, 't WHERE id >= 0')}"


@contextlib.contextmanager
def no_copy(origin, owner, client):
    """Each copy publishes its tables anew."""
    before = origin.ask("SELECT oid FROM pg_publication_rel")
    yield
    expect_same(client, owner)
    assert origin.ask("SELECT oid FROM pg_publication_rel") == before, "the table was copied again"


@contextlib.contextmanager
def paused(origin, client):
    client.execute("ALTER SOURCE s PAUSE")
    until(lambda: origin.ask("SELECT 1 FROM pg_replication_slots WHERE active") == [])
    yield
    client.execute("ALTER SOURCE s RESUME")


def audit(is_enabled):
    with mirrored(PLAIN) as (origin, owner, client), origin.connect() as admin:
        admin.execute("""CREATE TABLE ddl_log (tag text);
            CREATE FUNCTION log_ddl() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_log VALUES (tg_tag); END'""")
        if is_enabled:
            admin.execute("CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()")
        owner.execute("ALTER TABLE t ADD x int")
        expect_same(client, owner, 25)


@case
def a_source_goes_on_beside_a_trigger_that_logs_ddl():
    """A-300: the stamp is DDL, and runs the server's event triggers with only pg_catalog on the search path."""
    audit(True)


@case
def a_source_goes_on_beside_a_trigger_that_logs_ddl_control():
    """A-300"""
    audit(False)


@case
def a_trigger_has_the_search_path_of_its_database_throughout_a_sources_life():
    """A-300"""
    with Origin() as origin, Cluster(*SMALL) as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute(PLAIN)
        origin.ask("""CREATE SCHEMA audit; CREATE TABLE audit.ddl_log (tag text); ALTER DATABASE postgres SET search_path = public, audit;
            CREATE FUNCTION log_ddl() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_log VALUES (tg_tag); END';
            CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()""")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t)")
        expect_same(client, owner)
        client.execute("DROP SOURCE s")
        until(lambda: origin.ask("SELECT 1 FROM audit.ddl_log WHERE tag = 'DROP PUBLICATION'"))


def rotate(user, is_granted=False):
    with mirrored(PLAIN) as (origin, owner, client), no_copy(origin, owner, client):
        origin.ask(f"""CREATE ROLE app ROLE feeder; ALTER TABLE t OWNER TO app; GRANT ALL ON DATABASE postgres TO app;
            CREATE ROLE second LOGIN REPLICATION PASSWORD '{PASSWORD}' IN ROLE app""")
        client.execute(f"ALTER SOURCE s CONNECTION '{origin.url.replace('feeder', user)}'")
        owner.execute("CREATE TABLE other (n int); INSERT INTO t VALUES (1)")
        if happens(lambda: outcome(owner, "INSERT INTO other VALUES (1)") and "owner" in str(state(client)), 90 if is_granted else 20):
            [(publication,)] = origin.ask("SELECT pubname FROM pg_publication")
            grant = f"GRANT feeder TO {user}"
            assert not is_granted or grant in str(state(client)), state(client)
            origin.ask(grant if is_granted else f"ALTER PUBLICATION {publication} OWNER TO {user}")
            client.execute("ALTER SOURCE s RESUME")
        else:
            assert not is_granted, "the source has asked for no grant"
        owner.execute("INSERT INTO t VALUES (2)")


@case
def another_user_needs_no_copy():
    """A-301: the stamp needs the publication's owner, and the remedy of the changelog counts as an altered publication."""
    rotate("second")


@case
def another_user_needs_no_copy_control():
    """A-301"""
    rotate("feeder")


@case
def another_user_is_told_a_grant_that_needs_no_copy():
    """A-301"""
    rotate("second", is_granted=True)


def update_after_backlog(id):
    with mirrored(PARTED) as (origin, owner, client), no_copy(origin, owner, client), paused(origin, client):
        owner.execute(f"{NEW_PARTITION}; INSERT INTO t VALUES (100, 'new'), (101, 'new')")
        for _ in range(30):
            owner.execute("INSERT INTO t SELECT (SELECT min(id) FROM t) - i, repeat('x', 1000) FROM generate_series(1, 1000) i")
        owner.execute(f"UPDATE t SET v = 'paid' WHERE id = {id}")


@case
def a_new_partition_whose_first_row_is_updated_later_needs_no_copy():
    """A-302: the first row is looked for in the server's present, which a stream that is behind has not reached."""
    update_after_backlog(100)


@case
def a_new_partition_whose_first_row_is_updated_later_needs_no_copy_control():
    """A-302"""
    update_after_backlog(101)


def use_new_label(first):
    with mirrored(LABELLED) as (origin, owner, client), no_copy(origin, owner, client), owner.transaction():
        owner.execute(first)
        origin.owner().execute("ALTER TYPE status ADD VALUE 'new'")
        owner.execute("INSERT INTO t VALUES (2, 'new')")


@case
def a_new_label_in_an_older_transaction_needs_no_copy():
    """A-303: a label that was added after its user got its transaction id is taken for a renamed one."""
    use_new_label("INSERT INTO t VALUES (1, 'old')")


@case
def a_new_label_in_an_older_transaction_needs_no_copy_control():
    """A-303"""
    use_new_label("SELECT 1")


def swap_labels(first):
    with mirrored(LABELLED) as (origin, owner, client):
        with paused(origin, client):
            owner.execute("ALTER TYPE status ADD VALUE 'done'")
            with owner.transaction():
                owner.execute(first)
                origin.owner().execute("INSERT INTO t VALUES (1, 'done')")
                owner.execute("ALTER TYPE status RENAME VALUE 'done' TO 'shipped'; ALTER TYPE status ADD VALUE 'done'")
        expect_same(client, owner, 20)


@case
def a_label_whose_name_an_older_transaction_gives_to_another_is_noticed():
    """A-304: the order of transaction ids is taken for that of commits."""
    swap_labels("CREATE TABLE migrations (n int)")


@case
def a_label_whose_name_an_older_transaction_gives_to_another_is_noticed_control():
    """A-304"""
    swap_labels("SELECT 1")


def rename_in(kind, value):
    with mirrored(f"CREATE TYPE status AS ENUM ('old'); CREATE TYPE span AS RANGE (subtype = status); CREATE TABLE t (id int PRIMARY KEY, v {kind})") as (origin, owner, client):
        with paused(origin, client):
            owner.execute("ALTER TYPE status ADD VALUE 'done'")
            owner.execute(f"INSERT INTO t VALUES (1, '{value}')")
            owner.execute("ALTER TYPE status RENAME VALUE 'done' TO 'shipped'")
        expect_same(client, owner, 20)


@case
def a_new_label_in_a_range_that_is_renamed_is_noticed():
    """A-306: the labels that rows use are noted for enums and their arrays, but not for their ranges."""
    rename_in("span", "[old,done]")


@case
def a_new_label_in_a_range_that_is_renamed_is_noticed_control():
    """A-306"""
    rename_in("status[]", "{old,done}")


@case
def ranges_of_odd_labels_need_no_copy():
    """A-306"""
    schema = r"""CREATE TYPE status AS ENUM ('', 'a "b", \c]', '{d}', 'empty'); CREATE TYPE span AS RANGE (subtype = status);
        CREATE TABLE t (id int PRIMARY KEY, one span, several span_multirange, list span[])"""
    with mirrored(schema) as (origin, owner, client), no_copy(origin, owner, client):
        owner.execute("ALTER TYPE status ADD VALUE 'new'")
        owner.execute("""INSERT INTO t SELECT row_number() OVER (), s, span_multirange(s, '[new,new]'), ARRAY[s, NULL]
            FROM unnest(enum_range(NULL::status)) l, unnest(ARRAY[span(l, l, '[]'), span(l, NULL), 'empty']) s""")


def refill(statements):
    with mirrored(PARTED) as (_, owner, client):
        owner.execute(f"{NEW_PARTITION}; INSERT INTO t VALUES (100), (101); TRUNCATE t1; {statements}")
        expect_same(client, owner, 20)


@case
def a_truncated_new_partition_whose_first_key_comes_back_by_an_update_is_noticed():
    """A-307: only the old key of an update is compared with that of the partition's first row."""
    refill("INSERT INTO t VALUES (102); UPDATE t SET id = 100 WHERE id = 102")


@case
def a_truncated_new_partition_whose_first_key_comes_back_by_an_update_is_noticed_control():
    """A-307"""
    refill("INSERT INTO t VALUES (100)")


def fail_shard(migration):
    with Origin() as origin, Cluster(*SMALL) as cluster:
        client = cluster.connect()
        shards = Shards(origin, client, "a", "b")
        shards.owners["b"].execute("ALTER TABLE t ADD list int[]; INSERT INTO t SELECT 1, generate_series(4, 300000)")
        for name in "a", "b":
            shards.create(name)
            shards.expect(name, "count(*)")
        shards.owners["b"].execute(f"{migration}; INSERT INTO t (id, list) VALUES (0, ARRAY[[1], [2]])")
        until(lambda: state(client, "b")[0] == "failed")
        clone = "CREATE TABLE twin CLONE t"
        assert happens(lambda: not refusal(client, clone), 20), refusal(client, clone)


@case
def a_shard_that_fails_in_a_later_copy_leaves_no_part():
    """A-305: a source that has failed never removes its unfinished copy, so the shared table cannot be cloned."""
    fail_shard("ALTER TABLE t ALTER n TYPE bigint")


@case
def a_shard_that_fails_in_a_later_copy_leaves_no_part_control():
    """A-305"""
    fail_shard("SELECT 1")
