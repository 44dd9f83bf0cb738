"""Backups, restores and undoing a drop, under faults."""

import contextlib
import os
import signal
import socket
import subprocess
import tempfile
import threading
from pathlib import Path

import dumps
from harness import SILT, Cluster, case, outcome
from operator_cases import SMALL, Restored, run
from store_servers import start_minio

STORE = "s3://silt/new"
TABLE = "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)"
ROWS = "INSERT INTO t SELECT i, md5(i::text) FROM generate_series({}, {}) AS s(i)"


def start(*arguments, **variables):
    return subprocess.Popen([SILT, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=os.environ | variables)


def finish(process):
    said = process.communicate(timeout=60)[0]
    return process.returncode, said.strip()


def keys(s3, prefix):
    return [it["Key"] for it in s3.list_objects_v2(Bucket="silt", Prefix=prefix).get("Contents", [])]


def signal_when(process, condition, number):
    while not condition():
        assert process.poll() is None
    process.send_signal(number)


# H-14


def restore_twice(backs_up_between):
    s3 = start_minio()
    with Cluster(*SMALL) as cluster, tempfile.TemporaryDirectory() as place:
        run(cluster.connect(), TABLE, ROWS.format(1, 300_000))
        cluster.silt("backup", "--to", place)
        line = "restore", "--from", place, "--store", STORE, "--no-start"
        first = start(*line)
        signal_when(first, lambda: keys(s3, "new/cluster"), signal.SIGKILL)
        assert finish(first)[0] and not keys(s3, "new/restores/")
        if backs_up_between:
            run(cluster.connect(), ROWS.format(0, 0))
            cluster.silt("backup", "--to", place)
        code, said = finish(start(*line))
        assert code == 0 or "--snapshot 1" in said, f"run again, the restore says: {said[-130:]}"


@case
def an_interrupted_restore_goes_on_after_a_newer_backup():
    restore_twice(True)


@case
def an_interrupted_restore_goes_on_after_a_newer_backup_control():
    restore_twice(False)


def restore_earlier(tries_the_latest):
    start_minio()
    with Cluster(*SMALL) as cluster, tempfile.TemporaryDirectory() as place:
        run(cluster.connect(), TABLE, ROWS.format(0, 0))
        cluster.silt("backup", "--to", place)
        earlier = set(Path(place).rglob("*"))
        run(cluster.connect(), ROWS.format(1, 300_000), "CHECKPOINT")
        cluster.silt("backup", "--to", place)
        victim = max(set(Path(place).rglob("*")) - earlier, key=lambda path: path.stat().st_size)
        content = bytearray(victim.read_bytes())
        content[len(content) // 2] ^= 1
        victim.write_bytes(content)
        line = "restore", "--from", place, "--store", STORE, "--no-start"
        if tries_the_latest:
            assert finish(start(*line))[0]
        code, said = finish(start(*line, "--snapshot", 1))
        assert code == 0, f"the sound snapshot is refused: {said[-130:]}"


@case
def an_earlier_snapshot_is_restored_after_a_damaged_one():
    restore_earlier(True)


@case
def an_earlier_snapshot_is_restored_after_a_damaged_one_control():
    restore_earlier(False)


def restore_again_after(name):
    with Cluster(*SMALL) as cluster, tempfile.TemporaryDirectory() as place:
        run(cluster.connect(), TABLE, ROWS.format(1, 300_000))
        cluster.silt("backup", "--to", place)
        new = Restored("--from", place)
        line = "restore", "--dir", new.dir, *new.how, *new.options
        first = start(*line)
        signal_when(first, lambda: any(Path(new.dir, "store").glob(name)), signal.SIGKILL)
        assert finish(first)[0]
        code, said = finish(start(*line))
        assert code == 0 or "silt up" in said, f"run again, the restore says: {said[-100:]}"


@case
def a_restore_that_is_interrupted_after_its_copy_is_run_again():
    restore_again_after("restores/*")


@case
def a_restore_that_is_interrupted_after_its_copy_is_run_again_control():
    restore_again_after("cluster")


# H-13


def dump_a_joining(kind):
    dumps.check(
        f"""CREATE TABLE shops (shop INT PRIMARY KEY, city TEXT); CREATE TABLE orders (k INT PRIMARY KEY, shop INT);
        INSERT INTO shops VALUES (1, 'a'); INSERT INTO orders VALUES (1, 1);
        CREATE {kind} m AS SELECT city, count(*) FROM orders JOIN shops USING (shop) GROUP BY city""",
        "SELECT * FROM m",
    )


@case
def a_materialized_view_with_a_join_is_restored_from_a_dump():
    dump_a_joining("MATERIALIZED VIEW")


@case
def a_materialized_view_with_a_join_is_restored_from_a_dump_control():
    dump_a_joining("VIEW")


# H-12


def proxy_that_holds_the_second_listing_of_snapshots():
    """On port 9001, before MinIO. Returns two events: that it holds the request, and that it may let it go."""
    holds, goes, seen = threading.Event(), threading.Event(), []

    def relay(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if data.startswith(b"GET") and b"list-type" in data and b"snapshots" in data:
                    seen.append(data)
                    if len(seen) >= 2:
                        holds.set()
                        goes.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve(listener):
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", 9000))
            for pair in ends, ends[::-1]:
                threading.Thread(target=relay, args=pair, daemon=True).start()

    threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", 9001))], daemon=True).start()
    return holds, goes


def back_up_twice(overlaps):
    start_minio()
    holds, goes = proxy_that_holds_the_second_listing_of_snapshots()
    with Cluster(*SMALL) as cluster:
        line = "backup", "--dir", cluster.dir, "--to", "s3://silt/backup", "--keep", 1
        run(cluster.connect(), TABLE, ROWS.format(1, 10))
        assert finish(start(*line))[0] == 0
        first = start(*line, AWS_ENDPOINT_URL="http://127.0.0.1:9001")
        holds.wait(20)
        if not overlaps:
            goes.set()
            first.wait(60)
        codes = [finish(start(*line))[0]]
        goes.set()
        codes.append(finish(first)[0])
        code, said = finish(start("restore", "--from", "s3://silt/backup", "--store", STORE, "--no-start"))
        assert code == 0, f"the backups exited with {codes}, and the restore says: {said[-150:]}"


@case
def a_backup_that_is_overtaken_leaves_a_sound_snapshot():
    back_up_twice(True)


@case
def a_backup_that_is_overtaken_leaves_a_sound_snapshot_control():
    back_up_twice(False)


# H-11


def undo_after(connect, rows, fault, cure, seconds):
    """The fault lasts until a checkpoint has finished, or for so many seconds."""
    db, names = connect(), [f"t{i}" for i in range(6)]
    pairs = [("TRUNCATE {}", "RESTORE TABLE {} BEFORE TRUNCATE"), ("DROP TABLE {}", "UNDROP TABLE {}")]
    plans = {name: pairs[i // 3] for i, name in enumerate(names)}
    run(db, *(f"CREATE TABLE {name} (k INT PRIMARY KEY, v TEXT)" for name in names), "CHECKPOINT")
    for name, (mistake, _) in plans.items():
        run(db, ROWS.replace(" t ", f" {name} ").format(1, rows), mistake.format(name))
    fault()
    checkpoint = threading.Thread(target=outcome, args=[connect(), "CREATE SNAPSHOT s"], daemon=True)
    checkpoint.start()
    checkpoint.join(seconds)
    cure()
    got = {name: (outcome(db, undo.format(name)), outcome(db, f"SELECT count(*) FROM {name}")) for name, (_, undo) in plans.items()}
    lost = {name: said for name, (said, count) in got.items() if count != [(rows,)]}
    assert not lost, f"{len(lost)} of 6 tables did not come back: {lost}"


def undo_after_kills(count):
    """With the default `fold.lost_after`, this takes over two minutes."""
    with Cluster(*SMALL, "--delta-nodes", 4, "--set", "fold.lost_after=10s") as cluster:
        undo_after(cluster.connect, 100, lambda: cluster.kill(*cluster.nodes("delta")[-count:]), cluster.up, 100)


def undo_after_slow_uploads(**faults):
    with Cluster(*SMALL, "--store", "emulator", "--calm") as cluster:
        undo_after(cluster.connect, 100_000, lambda: cluster.store_faults(**faults), cluster.store_faults, 100)


@case
def an_undo_outlasts_the_absence_of_both_replicas():
    undo_after_kills(2)


@case
def an_undo_outlasts_the_absence_of_both_replicas_control():
    undo_after_kills(1)


@case
def an_undo_outlasts_slow_uploads():
    undo_after_slow_uploads(upload_bytes_per_second=200_000)


@case
def an_undo_outlasts_slow_uploads_control():
    undo_after_slow_uploads()


# H-15


def restore_in_three_passes(value):
    """It follows docs/tools.md."""
    with Cluster(*SMALL) as old, Cluster(*SMALL) as new, tempfile.NamedTemporaryFile() as dump:
        url = lambda cluster: f"postgresql://silt@{cluster.nodes('query')[0]['sql']}/silt"
        run(old.connect(), TABLE, ROWS.format(1, 9), f"INSERT INTO t VALUES (0, '{value}')", "ALTER TABLE t ADD CHECK (v <> '') NOT VALID")
        subprocess.run([dumps.PG + "pg_dump", "-Fc", "-f", dump.name, url(old)], check=True)
        items = subprocess.check_output([dumps.PG + "pg_restore", "-l", dump.name], text=True).splitlines(keepends=True)
        for section, has_checks in ("pre-data", False), ("post-data", False), ("data", False), ("post-data", True):
            chosen = "".join(item for item in items if ("CHECK CONSTRAINT" in item) == has_checks)
            line = [dumps.PG + "pg_restore", "--section", section, "-L", "/dev/stdin", "-d", url(new), dump.name]
            subprocess.run(line, input=chosen, text=True, check=True)
        got = outcome(new.connect(), "SELECT count(*) FROM t")
        assert got == [(10,)], f"10 rows were dumped, and the table counts {got}"
        assert outcome(new.connect(), "INSERT INTO t VALUES (10, '')") == "23514", "the check was not restored"


@case
def three_passes_restore_a_table_with_a_check_that_is_not_valid():
    restore_in_three_passes("")


@case
def three_passes_restore_a_table_with_a_check_that_is_not_valid_control():
    restore_in_three_passes("a")


# H-16


def erase_beside_a_clone(*between):
    with Cluster(*SMALL) as cluster:
        db, notices = cluster.connect(), []
        run(db, TABLE, ROWS.format(1, 9), "CREATE SNAPSHOT s", "DROP TABLE t", TABLE, ROWS.format(1, 9))
        run(db, "CREATE TABLE spare CLONE t", *between, "DELETE FROM t WHERE k = 1")
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("VACUUM FULL t")
        assert outcome(db, "SELECT count(*) FROM spare WHERE k = 1") == [(1,)]
        assert '"spare"' in notices[0], f"the clone has the row, and the notice says: {notices[0]}"


@case
def a_vacuum_names_a_clone_from_before_a_restore():
    erase_beside_a_clone("RESTORE TABLE t AS OF 's'")


@case
def a_vacuum_names_a_clone_from_before_a_restore_control():
    erase_beside_a_clone()
