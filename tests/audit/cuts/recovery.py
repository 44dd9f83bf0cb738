"""What must be so once the faults are over."""

import contextlib
import signal
import time
from time import monotonic as now

from harness import happens
from network import Failed, Session, ask

RECOVERY_S = 150


def eventually(cluster, promise, problem, seconds=RECOVERY_S):
    """`problem` returns what is still wrong, if anything is."""
    found, start = [None], now()

    def is_solved():
        cluster.watch()
        try:
            found[0] = problem()
        except (Failed, OSError) as error:
            found[0] = str(error)
        return not found[0] or time.sleep(0.3)

    if not happens(is_solved, seconds):
        cluster.violate(promise, f"{seconds} s after the faults ended, {problem.__name__}: {found[0]}")
    elif now() - start > 10:
        cluster.say(f"waited {now() - start:.0f} s for {problem.__name__}")
    return not found[0]


def recover(cluster, nemesis, workload):
    mended, ip = now(), cluster.of("query")[0].ip

    def nodes_that_are_not_up():
        # `eventually` has just recorded any that exited unasked. They start again, so that the run can find more.
        for node in cluster.nodes:
            node.may_exit and node.start()
        return {node: state for node in cluster.nodes if (state := node.status()["state"]) != "up"}

    def nodes_that_the_catalog_does_not_have_up():
        return {node.name for node in cluster.nodes} - {name for [name] in ask(ip, "SELECT name FROM silt.nodes WHERE state = 'up'")}

    def requests_from_before_that_still_wait():
        return [op for op in workload.ops if not op.end and op.start < mended and op.kind != "keep" and getattr(op, "how", None) != "idle"]

    def nodes_that_do_not_write_and_read():
        for node in cluster.of("query"):
            ask(node.ip, "UPDATE own.slots SET ids = ids WHERE k = 999")
            ask(node.ip, "SET silt.distribute = always; SELECT count(*) FROM own.wide")

    def floods_that_have_not_resumed():
        floods = [op for op in workload.ops if op.kind == "flood"]
        return floods and not any(op.start > mended and op.end and not op.code for op in floods) and floods[-3:]

    def a_checkpoint_statement():
        ask(ip, "CHECKPOINT")

    problems = [("P58", nodes_that_are_not_up), ("P58", nodes_that_the_catalog_does_not_have_up), ("P50", requests_from_before_that_still_wait)]
    problems += [("P58", nodes_that_do_not_write_and_read), ("P48", floods_that_have_not_resumed), ("P58", a_checkpoint_statement)]
    is_well = all(eventually(cluster, *problem) for problem in problems)
    for node in [node for node in nemesis.leaving if not node.is_running()]:
        nemesis.leaving.remove(node)
        nemesis.spare_queries += [node] * (node.role == "query")
    cluster.say("recovered" if is_well else "did not recover")
    return is_well


def contents(ip):
    with contextlib.closing(Session(ip)) as session:
        tables = session.run("SELECT schema || '.' || name, live_rows FROM silt.tables")
        digest = "coalesce(sum(ascii(d) * 65536 + ascii(substr(d, 2)) * 256 + ascii(substr(d, 3))), 0)"
        sql = f"SELECT count(*), {digest} FROM (SELECT md5(row_to_json(t)::text) AS d FROM {{}} t) rows"
        return {table: [live, *session.run(sql.format(table))[0]] for table, live in tables}


def check_at_rest(cluster, nemesis, keeps_history, keeps_a_day):
    ip = cluster.of("query")[0].ip

    def nodes_that_have_not_left():
        return [node for node in nemesis.leaving if node.is_running()]

    def temporary_tables():
        return ask(ip, "SELECT schema, name FROM silt.tables WHERE schema ~ '^pg_temp'")

    def tablets_that_are_not_on_two_nodes():
        names = {node.name for node in cluster.of("delta")}
        rows = ask(ip, "SELECT table_name, tablet, string_agg(node, ' ') FROM silt.tablets GROUP BY table_schema, table_name, tablet")
        return [row for row in rows if len(row[2].split()) != 2 or not names >= set(row[2].split())][:5]

    def open_work():
        return ask(ip, "SELECT kind, table_name FROM silt.jobs UNION ALL SELECT phase, table_name FROM silt.loads") + ask(ip, "SELECT node, query FROM silt.queries WHERE elapsed_seconds > 5")

    def garbage_or_missing_files():
        files = {name for [name] in ask(ip, "SELECT object FROM silt.files")}
        stored = {name for name in cluster.objects() if name.endswith(".parquet")}
        stored &= files if keeps_a_day else stored
        return stored != files and f"{len(stored - files)} too many, such as {sorted(stored - files)[:3]}, and {len(files - stored)} missing"

    for promise, problem in [("P62", nodes_that_have_not_left), ("P38", temporary_tables), ("P61", tablets_that_are_not_on_two_nodes)]:
        eventually(cluster, promise, problem)
    if astray := [name for name in cluster.objects("audit") if name.startswith("mistyped")]:
        cluster.violate("P65", f"a node wrote to a store that is not its cluster's: {astray[:3]}")
    for name, expiry in ask(ip, "SELECT name, expires_at FROM silt.snapshots WHERE name IS NOT NULL"):
        if not expiry and not name.startswith(("till_", "pots_")):
            cluster.violate("P59", f"no client asked for the snapshot {name}, and it never expires")
        ask(ip, f'DROP SNAPSHOT IF EXISTS "{name}"')
    before = contents(ip)
    if wrong := {table: row for table, row in before.items() if row[0] != row[1]}:
        cluster.violate("P44", f"live_rows is not the count: {wrong}")
    eventually(cluster, "P58", lambda: ask(ip, "CHECKPOINT"))
    eventually(cluster, "P59", open_work)
    eventually(cluster, "P59", garbage_or_missing_files)

    for node in cluster.nodes:
        with contextlib.suppress(OSError):
            (cluster.dir / f"{node.name}.metrics").write_text(node.get("/metrics"))

    # The history of queries is a table too. It cannot be dropped, so it is stopped here, and emptied with the others.
    cluster.settings.append("query_history.retention=0s")
    # A day's history must go too, or the end could not tell a leak.
    cluster.settings += ["history.retention=0s"] * keeps_a_day
    # Whatever was held only by a cache is now lost.
    for node in cluster.nodes:
        node.kill()
        node.role == "log" or node.wipe()
    for node in cluster.nodes:
        node.start()

    def nodes_that_are_not_up_after_a_cold_start():
        return [node for node in cluster.nodes if not node.is_up()] or not ask(ip, "SELECT count(*) FROM own.wide")

    if eventually(cluster, "P6", nodes_that_are_not_up_after_a_cold_start) and (after := contents(ip)) != before:
        cluster.violate("P6", f"a cold start changed {[(table, row, after.get(table)) for table, row in before.items() if after.get(table) != row]}")

    def objects():
        """The revocation of a pledge must stay for ever."""
        return [name for name in cluster.objects() if "revoked/" not in name]

    def objects_that_outlive_every_table():
        return len(left := objects()) > 4 and f"{len(left)}, such as {list(left)[:8]}"

    def objects_besides_the_manifests_of_history():
        kept = {f"{int(lsn):016}" for [lsn] in ask(ip, "SELECT lsn FROM silt.snapshots ORDER BY lsn DESC OFFSET 1")}
        left = [name for name in objects() if not (name.endswith(".manifest") and name.split("/")[-2] in kept)]
        return len(left) > 4 and f"{len(left)}, such as {left[:8]}"

    # This comes first, since its checkpoint reuses no pack, and so would hide one that a dropped table keeps.
    if ask(ip, "SELECT 1 FROM silt.query_history LIMIT 1"):
        ask(ip, "DELETE FROM silt.query_history")
        ask(ip, "VACUUM FULL silt.query_history")
    ask(ip, f"DROP TABLE {', '.join(before)} CASCADE")
    if keeps_history:
        # The tables' expiry brings one more checkpoint, and only then does the one before it begin to age.
        eventually(cluster, "P59", objects_besides_the_manifests_of_history)
    eventually(cluster, "P59", objects_that_outlive_every_table)
    if gone := {name for name in cluster.versions if "revoked/" in name} - set(cluster.objects()):
        cluster.violate("P115", f"revocations were deleted: {gone}")
    # One for each log node at each fault, and at the cold start.
    if (revoked := sum("revoked/" in name for name in cluster.objects())) > len(cluster.of("log")) * (nemesis.dealt.total() + 1):
        cluster.violate("P69", f"{nemesis.dealt.total()} faults left {revoked} revocations")


def sabotage(cluster, workload):
    """Each line should bring the violation that it names."""
    ip, writes = cluster.of("query")[0].ip, [op for op in workload.writes if op.outcome != "unknown"]
    find = lambda outcome, place: next(op for op in writes if op.outcome == outcome and list(op.effect) == [place] and getattr(op, "how", 0) != "returning")
    ask(ip, f"DELETE FROM own.marks WHERE id = {find('ok', 'marks').id}")  # P1
    ask(ip, f"INSERT INTO own.piles VALUES ({find('ok', 'piles').id}, 1, '')")  # P13
    ask(ip, f"UPDATE own.slots SET ids = ids || '{find('refused', 'slots').id} ' WHERE k = 0")  # P45
    ask(ip, "DELETE FROM own.wide WHERE k = 7")  # P14
    ask(ip, "GRANT pg_read_all_data TO guest")  # P74
    ask(ip, "DELETE FROM own.rebuilt WHERE id % 5 = 1; INSERT INTO own.prices (id, price) SELECT id, id FROM own.prices")  # P36
    ask(ip, "INSERT INTO own.graves VALUES (1, 1000000)")  # P33
    ask(ip, "UPDATE own.refilled SET n = n + 1 WHERE k = 1")  # P24
    ask(ip, "INSERT INTO own.contested VALUES (0, 1e18, 0)")  # P33, and P39
    for table in {op.table for op in workload.ops if op.kind == "book" and op.number > 1}:
        is_ledger = ask(ip, f"SELECT 1 FROM information_schema.columns WHERE table_name = '{table}' AND column_name = 'x'")
        ask(ip, f"UPDATE own.{table} SET {'x = x * 1.0' if is_ledger else 'v = v + 1'}")  # P82, or P14
    ask(ip, "UPDATE own.purses SET x = x + 1e-50 WHERE k = 1")  # P82
    ask(ip, "ALTER TABLE own.spans DROP CONSTRAINT spans_check")  # P85
    ask(ip, "DELETE FROM own.gated WHERE id % 5 = 1")  # P86
    ask(ip, "GRANT UPDATE ON own.claims TO guest")  # P88
    ask(ip, "DELETE FROM own.numbered WHERE k % 50 = 1")  # P91
    ask(ip, "ALTER VIEW own.shown RESET (security_barrier)")  # P92
    for op in [op for op in workload.ops if op.kind == "unpack" and op.end and not op.code][:1]:
        ask(ip, f"UPDATE own.{op.table} SET x = x * 1.0 WHERE k = 2000.5")  # P93
    ask(ip, "UPDATE own.pots SET v = v + 1 WHERE k = 9")  # P98
    for table in {op.table for op in workload.ops if op.kind == "till" and op.how == "fold"}:
        ask(ip, f"UPDATE own.{table} SET v = v + 1 WHERE k < 300; DELETE FROM own.{table} WHERE k < 10")  # P97, P101 and P102
    cluster.s3.put_object(Bucket="silt", Key="stray.parquet", Body=b"")  # P59
    cluster.of("query")[-1].signal(signal.SIGKILL)  # P66
    time.sleep(5)
    cluster.watch()
    cluster.of("query")[-1].start()
