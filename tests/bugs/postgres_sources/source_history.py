"""A source copies again when PostgreSQL no longer has the history that it followed, and only then."""

import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import time

import psycopg

from harness import SILT, Cluster, at_the_end, case, happens, outcome, until
from sources import Origin, expect_mirror, leftovers, state

EAGER = ("--set", "fold.checkpoint_interval=1s")


class RestorableOrigin(Origin):
    def __exit__(self, *error):
        shutil.rmtree(f"{self.dir}-saved", ignore_errors=True)
        super().__exit__(*error)

    def start(self):
        self._run("pg_ctl", "-w", "-l", f"{self.dir}/log", "-o", f"-p {self.port} -k '' -c fsync=off -c timezone=UTC", "start")

    def crash(self):
        self._run("pg_ctl", "-w", "-m", "immediate", "stop")

    def save_disk(self):
        self.stop()
        shutil.rmtree(f"{self.dir}-saved", ignore_errors=True)
        subprocess.run(["cp", "-a", self.dir, f"{self.dir}-saved"], check=True)
        self.start()

    def restore_disk(self):
        """Leaves the server stopped."""
        self.stop()
        shutil.rmtree(self.dir)
        os.rename(f"{self.dir}-saved", self.dir)

    @contextlib.contextmanager
    def unseen(self):
        """Runs the stopped server where no source finds it, and then starts it as usual, with its log far ahead."""
        self.port += 1
        self.start()
        with self.owner() as owner:
            yield owner
        for _ in range(2):
            self.ask("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
        self.stop()
        self.port -= 1
        self.start()


@contextlib.contextmanager
def mirrored(*options):
    with RestorableOrigin() as origin, Cluster(*options) as cluster:
        client = cluster.connect()
        origin.owner().execute("""CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE u (LIKE t INCLUDING ALL);
            CREATE TABLE other (LIKE t INCLUDING ALL); INSERT INTO t VALUES (0, 'old')""")
        client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR TABLES (t, u)")
        expect_mirror(client, origin.owner(), "t")
        yield origin, cluster, client


def follow(origin, client, statement):
    with origin.owner() as owner:
        owner.execute(statement)
        expect_mirror(client, owner, "t", "u")


def published(origin):
    """This changes with each copy, which publishes its tables anew."""
    return origin.ask("SELECT oid FROM pg_publication_rel ORDER BY oid")


def until_released(origin):
    [(end,)] = origin.ask("SELECT pg_current_wal_flush_lsn()")
    until(lambda: origin.ask(f"SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots") == [(True,)], 120)


def write_otherwise(undone, instead, *options):
    with mirrored(*options) as (origin, _, client):
        origin.save_disk()
        follow(origin, client, undone)
        if options:
            until_released(origin)
        origin.restore_disk()
        with origin.unseen() as owner:
            owner.execute(instead)
        follow(origin, client, "INSERT INTO u VALUES (1)")


@case
def another_transaction_in_the_place_of_the_last_is_noticed():
    write_otherwise("UPDATE t SET v = 'one'", "UPDATE t SET v = 'two'")


@case
def a_restore_is_noticed_after_the_slot_has_moved_on():
    write_otherwise("DELETE FROM t", "INSERT INTO other VALUES (1)", *EAGER)


@case
def a_restore_that_undoes_only_ddl_is_noticed():
    write_otherwise("ALTER TABLE t ADD x int DEFAULT 1", "ALTER TABLE t ADD x int DEFAULT 2")


@case
def a_restore_that_writes_where_the_stream_was_quiet_is_noticed():
    write_otherwise("INSERT INTO other SELECT generate_series(1, 5000)", "UPDATE t SET v = 'new'", *EAGER)


@case
def a_restore_that_undoes_what_only_a_copy_saw_is_noticed():
    with mirrored() as (origin, _, client):
        client.execute("ALTER SOURCE s PAUSE")
        origin.save_disk()
        client.execute("ALTER SOURCE s RECOPY TABLE t; ALTER SOURCE s RECOPY TABLE u")
        origin.ask("UPDATE t SET v = 'undone'")
        client.execute("ALTER SOURCE s RESUME")
        follow(origin, client, "SELECT")
        origin.restore_disk()
        with origin.unseen():
            pass
        follow(origin, client, "INSERT INTO u VALUES (1)")


@case
def a_crash_that_loses_the_logs_tail_but_not_the_slots_position_is_noticed():
    with mirrored(*EAGER) as (origin, _, client):
        origin.save_disk()
        follow(origin, client, "UPDATE t SET v = 'lost'")
        until_released(origin)
        client.execute("ALTER SOURCE s PAUSE")
        until(lambda: origin.ask("SELECT active FROM pg_replication_slots") == [(False,)])
        # This only makes the server write the slot's position to its disk when it stops.
        origin.ask("SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_replication_slots")
        origin.restart("fast")
        [slot] = pathlib.Path(origin.dir).glob("pg_replslot/*/state")
        moved = slot.read_bytes()
        origin.restore_disk()
        slot.write_bytes(moved)
        with origin.unseen():
            pass
        client.execute("ALTER SOURCE s RESUME")
        follow(origin, client, "INSERT INTO u VALUES (1)")


def restore_a_dump(makes_database):
    with Origin() as origin, Cluster() as cluster:
        origin.ask("CREATE DATABASE shop OWNER feeder")
        url, client = origin.url.removesuffix("postgres") + "shop", cluster.connect()

        def run(program, *arguments):
            line = [f"{origin.programs}/{program}", "-h", "127.0.0.1", "-p", str(origin.port), "-U", "silt", *arguments]
            subprocess.run(line, check=True, capture_output=True)

        with origin.connect(dbname="shop") as owner:
            owner.execute("SET ROLE feeder; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
            client.execute(f"CREATE SOURCE s FROM POSTGRES '{url}' FOR ALL TABLES")
            expect_mirror(client, owner, "t")
            run("pg_dump", "-Fc", "-f", f"{cluster.dir}/dump", "shop")
            owner.execute("INSERT INTO t VALUES (2)")
            expect_mirror(client, owner, "t")
        if makes_database:
            client.execute("ALTER SOURCE s PAUSE")
            until(lambda: origin.ask("DROP DATABASE shop") == "DROP DATABASE")
            run("pg_restore", "--create", "-d", "postgres", f"{cluster.dir}/dump")
            client.execute("ALTER SOURCE s RESUME")
            assert happens(lambda: state(client)[0] == "failed", 60), f"it is {state(client)}"
            assert outcome(client, "SELECT count(*) FROM t") == [(2,)], "it has not kept its rows"
            client.execute(f"ALTER SOURCE s CONNECTION '{url}'")
        else:
            run("pg_restore", "--clean", "--single-transaction", "-d", "shop", f"{cluster.dir}/dump")
        owner = origin.connect(dbname="shop")
        owner.execute("INSERT INTO t VALUES (3)")
        expect_mirror(client, owner, "t")


@case
def a_dump_that_is_restored_over_the_tables_is_copied():
    restore_a_dump(makes_database=False)


@case
def a_dump_that_is_restored_as_another_database_stops_the_source():
    restore_a_dump(makes_database=True)


@case
def restarts_of_either_side_need_no_copy():
    with mirrored() as (origin, cluster, client):
        before = published(origin)
        steps = "INSERT INTO t VALUES (@)", "ALTER TABLE t ADD x@ int DEFAULT 1", "ALTER TABLE u ADD y@ int; INSERT INTO u VALUES (@)"
        for key, (fault, step) in enumerate(((fault, step) for fault in ("fast", "immediate", "silt") for step in steps), 1):
            follow(origin, client, step.replace("@", str(key)))
            if fault == "silt":
                cluster.silt("down", "--now")
                cluster.up()
                client = cluster.connect()
            else:
                origin.restart(fault)
        follow(origin, client, "UPDATE t SET v = 'new'; UPDATE u SET v = 'new'")
        assert published(origin) == before, "it was copied again"


@case
def an_idle_source_lets_the_log_go_and_needs_no_copy():
    with mirrored(*EAGER) as (origin, _, client):
        follow(origin, client, "INSERT INTO t VALUES (1)")
        before = published(origin)
        [(segment,)] = origin.ask("SELECT pg_walfile_name(pg_current_wal_lsn())")

        def is_forgotten():
            origin.ask("TRUNCATE other")
            origin.ask("CHECKPOINT")
            time.sleep(1)
            return not os.path.exists(f"{origin.dir}/pg_wal/{segment}")

        origin.ask("SELECT pg_switch_wal()")
        assert happens(is_forgotten, 180), "the last transaction keeps PostgreSQL's log"
        comment = "SELECT obj_description(oid, 'pg_publication') FROM pg_publication"
        stamp = origin.ask(comment)
        origin.restart("immediate")
        origin.ask("TRUNCATE other")
        until_released(origin)
        assert origin.ask(comment) == stamp, "an idle source goes on writing to PostgreSQL"
        follow(origin, client, "INSERT INTO t VALUES (2)")
        assert published(origin) == before, "it was copied again"


@case
def a_run_that_wakes_after_its_source_is_dropped_leaves_no_slot():
    with Origin() as origin, Cluster() as cluster:
        owner, client = origin.owner(), cluster.connect()
        owner.execute("CREATE TABLE t (id int PRIMARY KEY)")
        # The lock holds the run just before it makes its publication and its slot.
        with owner.transaction():
            owner.execute("LOCK t IN SHARE MODE")
            client.execute(f"CREATE SOURCE s FROM POSTGRES '{origin.url}' FOR ALL TABLES")
            until(lambda: origin.ask("SELECT 1 FROM pg_locks WHERE NOT granted"))
            [(name,)] = outcome(client, "SELECT node FROM silt.sources")
            nodes = cluster.nodes("query")
            at = [node["name"] for node in nodes].index(name)
            client = cluster.connect(1 - at)
            cluster.signal(nodes[at], signal.SIGSTOP)
            until(lambda: outcome(client, "DROP SOURCE IF EXISTS s") == "DROP SOURCE")
            until(lambda: outcome(client, "SELECT name FROM silt.sources") == [], 120)
        # It must not learn from the log that its claim is gone.
        others = cluster.nodes("log")
        for node in others:
            cluster.signal(node, signal.SIGSTOP)
        cluster.signal(nodes[at], signal.SIGCONT)
        time.sleep(3)
        for node in others:
            cluster.signal(node, signal.SIGCONT)
        assert leftovers(origin) == [], f"PostgreSQL still has {leftovers(origin)}"


@case
def a_short_idle_session_timeout_does_not_disturb_a_source():
    with mirrored() as (origin, _, client):
        origin.ask("ALTER ROLE feeder SET idle_session_timeout = '900ms'")
        origin.restart("fast")
        senders = "SELECT pid FROM pg_stat_replication WHERE state = 'streaming'"

        def stays_connected():
            first = origin.ask(senders)
            return first and not happens(lambda: origin.ask(senders) != first, 8)

        assert happens(stays_connected, 40), f"it is {state(client)}"


def start_elsewhere(folder, store, port):
    """Starts the nodes of a stopped cluster's folder at other addresses, and returns a client."""
    join = ",".join(f"127.0.0.1:{port + at}" for at in range(3))
    for at, name in enumerate(["log-1", "log-2", "log-3", "delta-1", "delta-2", "query-1"]):
        line = f"node --role {name[:-2]} --name {name} --data-dir {folder}/{name} --store {store} --join {join} --memory 1GiB"
        line += f" --listen 127.0.0.1:{port + at} --http-listen 127.0.0.1:{port + 10 + at}"
        line += f" --sql-listen 127.0.0.1:{port + 20} --console-listen off --source-key-file {folder}/source.key" * (at == 5)
        at_the_end.callback(subprocess.Popen([SILT, *line.split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
    clients = []

    def has_connected():
        with contextlib.suppress(psycopg.OperationalError):
            clients.append(psycopg.connect(f"postgresql://silt@127.0.0.1:{port + 20}/silt", autocommit=True))
        return clients and outcome(clients[-1], "SELECT name FROM silt.sources") == [("s",)]

    until(has_connected, 120)
    return clients[-1]


@case
def a_copy_of_a_cluster_pauses_its_source_and_then_makes_its_own_slot():
    with mirrored() as (origin, cluster, _):
        before, copy = published(origin), f"{cluster.dir}-copy"
        cluster.silt("down")
        shutil.copytree(cluster.dir, copy)
        at_the_end.callback(shutil.rmtree, copy, ignore_errors=True)
        twin = start_elsewhere(copy, f"{copy}/store", cluster.options[1] + 800)
        assert happens(lambda: state(twin)[0] == "paused", 60), f"the copy's source is {state(twin)}"
        assert "RESUME" in state(twin)[1], f"it says {state(twin)}"
        twin.execute("ALTER SOURCE s RESUME")
        cluster.up()
        for key, client in enumerate([twin, cluster.connect()], 1):
            follow(origin, client, f"INSERT INTO t VALUES ({key})")
        twin.execute("DROP SOURCE s")
        until(lambda: outcome(twin, "SELECT name FROM silt.sources") == [])
        follow(origin, client, "INSERT INTO t VALUES (3)")
        assert published(origin) == before and len(leftovers(origin)) == 2, "the original was copied again, or the copy has left a slot"


@case
def a_cluster_that_moves_to_other_addresses_keeps_its_slot():
    with mirrored() as (origin, cluster, _):
        before, moved = published(origin), f"{cluster.dir}-moved"
        cluster.silt("down")
        shutil.copytree(cluster.dir, moved)
        at_the_end.callback(shutil.rmtree, moved, ignore_errors=True)
        follow(origin, start_elsewhere(moved, f"{cluster.dir}/store", cluster.options[1] + 800), "INSERT INTO t VALUES (1)")
        assert published(origin) == before, "it was copied again"
