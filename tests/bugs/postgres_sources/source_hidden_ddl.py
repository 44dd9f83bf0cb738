"""DDL that leaves little trace in PostgreSQL's catalog or stream, and everyday DDL that must not be taken for it."""

from harness import Cluster, case, until
from pgsource_cases import PARTITIONED, TWO_PARTITIONS, WITH_ENUM, catch_up, mirrored
from source_history import published
from sources import Origin, expect_mirror, rows

PLAIN = "CREATE TABLE t (id varchar(9) PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'old'), (2, 'old')"
FULL = f"{PLAIN}; ALTER TABLE t REPLICA IDENTITY FULL"
WITHOUT_KEY = (
    "ALTER TABLE t DROP CONSTRAINT t_pkey",
    "INSERT INTO t VALUES (1, 'new')",
    "DELETE FROM t WHERE id = '1' AND v = 'old'",
    "ALTER TABLE t ADD PRIMARY KEY (id)",
)
NEW_PARTITION = "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (100) TO (200)"


def while_paused(schema, *histories, needs_copy=True):
    """The source is paused for each history. A step is a transaction, or the mode of a restart of PostgreSQL."""
    with mirrored(schema) as (origin, owner, client):
        before = published(origin)
        for history in histories:
            client.execute("ALTER SOURCE s PAUSE")
            until(lambda: origin.ask("SELECT active FROM pg_replication_slots") == [(False,)])
            for step in history:
                if step in ("fast", "immediate"):
                    origin.restart(step)
                    owner = origin.owner()
                else:
                    owner.execute(step)
            client.execute("ALTER SOURCE s RESUME")
            catch_up(client, owner)
            expect_mirror(client, owner, "t")
            assert needs_copy or published(origin) == before, f"it was copied again after {history}"


@case
def a_key_that_is_dropped_for_several_transactions_is_noticed():
    while_paused(FULL, WITHOUT_KEY)


@case
def a_key_that_is_dropped_after_a_new_column_and_under_a_passing_identity_is_noticed():
    first = "ALTER TABLE t ADD x int; UPDATE t SET x = 1", "ALTER TABLE t REPLICA IDENTITY FULL"
    while_paused(PLAIN, [*first, *WITHOUT_KEY, "ALTER TABLE t REPLICA IDENTITY DEFAULT"])


@case
def a_key_that_is_rebuilt_or_widened_needs_no_copy():
    steps = "REINDEX TABLE CONCURRENTLY t", "ALTER TABLE t ALTER id TYPE varchar(20)", "VACUUM FULL t"
    while_paused(FULL, *([step, "UPDATE t SET v = v || '!'"] for step in steps), needs_copy=False)


@case
def a_partition_that_had_another_identity_for_a_while_is_noticed():
    other = "ALTER TABLE t0 ALTER v SET NOT NULL; CREATE UNIQUE INDEX by_v ON t0 (v); ALTER TABLE t0 REPLICA IDENTITY USING INDEX by_v"
    while_paused(PARTITIONED, ["UPDATE t SET v = id", other, "UPDATE t SET id = 9 WHERE id = 1", "ALTER TABLE t0 REPLICA IDENTITY DEFAULT"])


@case
def new_partitions_need_no_copy():
    def new(number):
        return f"CREATE TABLE t{number} PARTITION OF t FOR VALUES FROM ({number}00) TO ({number}99)"

    while_paused(
        PARTITIONED,
        [new(1), "INSERT INTO t VALUES (100)", "fast"],
        [new(2), "immediate"],
        [new(3), "BEGIN; SAVEPOINT a; INSERT INTO t VALUES (200), (300); COMMIT"],
        [f"{new(4)}; INSERT INTO t VALUES (3), (400), (401); UPDATE t SET v = 'filled'"],
        [f"{new(5)}; INSERT INTO t VALUES (500), (501)", "DELETE FROM t WHERE id = 500"],
        needs_copy=False,
    )


@case
def a_new_partition_that_is_truncated_and_gets_its_first_row_again_is_noticed():
    trial = f"{NEW_PARTITION}; INSERT INTO t VALUES (100), (101); TRUNCATE t1"
    again = "INSERT INTO t VALUES (100)"
    while_paused(PARTITIONED, [f"{trial}; {again}"], ["DROP TABLE t1"], [f"BEGIN; SAVEPOINT a; {trial}; COMMIT", again])


@case
def a_label_whose_name_another_takes_is_noticed():
    add = "ALTER TYPE status ADD VALUE 'done'"
    while_paused(WITH_ENUM, [add, "UPDATE t SET v = 'done'", "ALTER TYPE status RENAME VALUE 'done' TO 'closed'", add])


@case
def a_label_in_an_array_that_is_renamed_and_back_is_noticed():
    rename = "ALTER TYPE status RENAME VALUE '{}' TO '{}'".format
    while_paused(f"{WITH_ENUM}; ALTER TABLE t ADD list status[]", [rename("open", "new"), "INSERT INTO t VALUES (2, NULL, '{new}')", rename("new", "open")])


@case
def new_labels_need_no_copy():
    labels = "ALTER TYPE status ADD VALUE 'a \"b\", é'", "ALTER TYPE status ADD VALUE 'NULL' BEFORE 'open'"
    use = "INSERT INTO t VALUES (2, 'NULL', enum_range(NULL::status)), (3, NULL, '{{open},{NULL}}')"
    while_paused(f"{WITH_ENUM}; ALTER TABLE t ADD list status[]", [*labels, use], needs_copy=False)


@case
def columns_that_change_during_a_pause_need_no_copy():
    steps = "ADD x int DEFAULT 7", "RENAME x TO y", "DROP y"
    write = "UPDATE t SET v = v || '!' WHERE id = '1'"
    while_paused(PLAIN, *([write, f"ALTER TABLE t {step}", *last] for last in ([], [write]) for step in steps), needs_copy=False)


@case
def a_new_column_behind_a_backlog_that_fits_no_commit_needs_no_copy():
    with Origin() as origin, Cluster("--set", "txn.max_transaction_bytes=8MiB") as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute(PARTITIONED)
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
        expect_mirror(client, owner, "t")
        before = published(origin)
        client.execute("ALTER SOURCE s PAUSE")
        owner.execute("CREATE TABLE t1 PARTITION OF t DEFAULT")
        for first in range(100, 30_000, 100):
            owner.execute(f"INSERT INTO t SELECT generate_series({first}, {first + 99}), repeat('x', 1000)")
        owner.execute("ALTER TABLE t ADD x int DEFAULT 7")
        client.execute("ALTER SOURCE s RESUME")
        expect_mirror(client, owner, "(SELECT count(*), sum(x) FROM t) v")
        assert published(origin) == before, "it was copied again"


def together(client, *tables):
    with client.transaction():
        client.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY")
        return [rows(client, table) for table in tables]


@case
def ddl_is_shown_with_its_transactions_rows_in_other_tables():
    with mirrored(f"{TWO_PARTITIONS}; INSERT INTO t VALUES (100, 'old')") as (_, owner, client):
        for ddl in "ALTER TABLE t DROP v", "ALTER TABLE t ADD x int DEFAULT 1", "ALTER TABLE t DETACH PARTITION t0", "TRUNCATE t1":
            before = together(owner, "t", "beat")
            owner.execute(f"{ddl}; UPDATE beat SET n = n + 1")
            after = together(owner, "t", "beat")

            def has_arrived(before=before, after=after, ddl=ddl):
                seen = together(client, "t", "beat")
                has_failed = any(isinstance(table, bytes) for table in seen)
                assert has_failed or seen in (before, after), f"after {ddl}, it shows {seen}"
                return seen == after

            until(has_arrived)
