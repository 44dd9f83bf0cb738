"""Clients that stay on one node, and keep their sessions after an error, with the checks of what they saw."""

import bisect
import contextlib
import itertools
import random
import threading
import time
from collections import Counter, defaultdict
from time import monotonic as now
from types import SimpleNamespace as Op

import history
from network import PATIENCE_S, Failed, Session, ask

from . import books, folders, migrations, numerics, pots, rivals, rules, tills

WIDE_ROWS, LOAD_ROWS, FLOOD_ROWS, FLOOD_PARTS = 60_000, 30_000, 50_000, 12
TABLES = f"""
    CREATE SCHEMA own; SET search_path = own;
    CREATE TABLE marks (id BIGINT, i INT, pad TEXT, PRIMARY KEY (id, i)) WITH (tablets = 3);
    CREATE TABLE piles (id BIGINT, i INT, pad TEXT) WITH (order_by = 'id', tablets = 2);
    CREATE TABLE slots (k BIGINT PRIMARY KEY, ids TEXT);
    CREATE TABLE doomed (id BIGINT PRIMARY KEY);
    CREATE TABLE wide (k INT PRIMARY KEY, mirror INT, n INT, pad TEXT) WITH (tablets = 4, order_by = 'mirror');
    CREATE TABLE secret (k INT PRIMARY KEY, n INT);
    CREATE TABLE quiet (k INT PRIMARY KEY) WITH (tablets = 2);
    CREATE TABLE flood (k INT PRIMARY KEY, id BIGINT, pad TEXT);
    CREATE TABLE ranks (k BIGINT PRIMARY KEY, version INT) WITH (version_column = 'version', tablets = 2);
    INSERT INTO slots SELECT k, '' FROM generate_series(0, 999) k;
    INSERT INTO wide SELECT k, {WIDE_ROWS} + 1 - k, 0, md5(k::text) || md5((-k)::text) || md5((k * 3)::text) FROM generate_series(1, {WIDE_ROWS}) k;
    INSERT INTO secret VALUES (1, 0);
    CREATE USER guest; GRANT USAGE ON SCHEMA own TO guest"""
UNKNOWN = {"40003", "broken", "hung"}
RETRYABLE = {"40001", "40003", "53000", "57P01", "broken"}
ASKED_FOR = {("57014", "raced"), ("42501", "trespass"), ("53200", "stream"), ("53200", "sort")} | migrations.ASKED_FOR | rules.ASKED_FOR | folders.ASKED_FOR | tills.ASKED_FOR


class Client:
    def __init__(self, workload, name, ips, user="silt"):
        self.workload, self.ips, self.user, self.session = workload, ips, user, None
        self.rng = random.Random(f"{workload.seed} {name}")

    def connect(self):
        if self.session and self.session.is_open and len(self.ips) > 1 and self.rng.random() < 0.2:
            self.session.close()
        if not (self.session and self.session.is_open):
            self.session = Session(self.rng.choice(self.ips), self.user)
            self.session.run("SET search_path = own")

    @contextlib.contextmanager
    def operation(self, kind, **fields):
        op = Op(kind=kind, ip=self.session.ip, start=now(), end=None, code=None, raced=None, at_stake=False, **fields)
        self.workload.ops.append(op)
        try:
            yield op
        except Failed as failure:
            op.code, op.message = failure.code, failure.message
        op.outcome = "ok" if not op.code else "unknown" if op.code in UNKNOWN and op.at_stake else "refused"
        op.end = now()
        if op.code:
            time.sleep(0.05)
        if self.session.is_open and (op.raced or op.code):
            try:
                self.session.run("ROLLBACK")
                self.session.run("SET statement_timeout = 0")
            except Failed:
                self.session.close()

    @contextlib.contextmanager
    def racing(self, op, usual_s):
        """Sets a timeout, or sends a cancel, for about when the commit is under way."""
        rng, op.raced = self.rng, self.rng.choice(["timeout", "cancel", "cancels", None])
        delay_s = rng.choice([usual_s, usual_s, usual_s, 3 * usual_s, 2, 12]) * rng.random()
        if op.raced == "timeout":
            self.session.run(f"SET statement_timeout = {int(delay_s * 1000) + 1}")
        over, session = threading.Event(), self.session

        def cancel():
            if op.raced in ("cancel", "cancels") and not over.wait(delay_s):
                session.cancel()
                while op.raced == "cancels" and not over.wait(0.02):
                    session.cancel()

        (thread := threading.Thread(target=cancel, daemon=True)).start()
        try:
            yield
        finally:
            over.set()
            thread.join()


class Workload:
    def __init__(self, cluster, ips, seed, floods, keepers, sorters, rewriters, hoarders):
        self.cluster, self.seed, self.ops, self.writes, self.over = cluster, seed, [], [], threading.Event()
        self.ips, self.ids, self.generation = ips, itertools.count(1), 1
        ask(ips[0], TABLES)
        ask(ips[0], migrations.TABLES)
        ask(ips[0], rivals.TABLES)
        ask(ips[0], numerics.OLDER_TABLE)
        self.began_before_16 = ask(ips[0], "SELECT x FROM own.heirloom") != [["1.5"]]
        for format, line in [("csv", '{0},"a,\n{0}"\n'), ("json", '{{"k": {0}, "pad": "a{0}"}}\n')]:
            for part in range(3):
                body = "".join(line.format(k) for k in range(part, LOAD_ROWS, 3))
                cluster.s3.put_object(Bucket="audit", Key=f"own/{format}/{part}", Body=body.encode())
        actors = [(actor, [ip], "silt", pause_s) for ip in ips for actor, pause_s in [(self.race, 0.05), (self.steady, 0.1)]]
        actors += [(self.bump, ips, "silt", 3), (self.stream, ips, "silt", 1), (self.stream, ips, "silt", 2), (self.pour, ips, "silt", 2)]
        actors += [(self.grant, ips, "silt", 0.3), (self.trespass, ips, "guest", 0.05), (self.trespass, ips, "guest", 0.05)]
        actors += [(self.flood, ips, "silt", 0)] * floods + [(self.gauge, ips, "silt", 1)] * bool(floods)
        actors += [(self.census, ips, "silt", 0.3)] + [(self.settle, ips, "silt", 4)] * (not floods)
        actors += [(self.idle, ips, "silt", 1)] * 6 + [(actor, ips, user, pause_s) for actor, user, pause_s in migrations.ACTORS]
        actors += [(self.keep, ips, "silt", 2)] * keepers + [(self.sort, ips, "silt", 2)] * sorters
        actors += [(self.outrank, ips, "silt", 0.2), (self.report, ips, "guest", 1)]
        actors += [(actor, ips, user, pause_s) for actor, user, pause_s in migrations.REWRITERS] * rewriters
        actors += [(actor, ips, user, pause_s) for actor, user, pause_s in rivals.ACTORS + books.ACTORS] + [(rivals.hoard, ips[:1], "guest", 1)] * hoarders
        # An older build has bugs and meanings of its own, so some checks apply only from the upgrade on.
        self.ranked, self.upgraded, self.threads = [], 0, []
        self.start(actors)

    def start(self, actors):
        for actor in actors:
            self.threads.append(threading.Thread(target=self.act, args=(len(self.threads), *actor), daemon=True))
            self.threads[-1].start()

    def start_newer_clients(self, keeps_history):
        """Those that need data version 16."""
        ask(self.ips[0], f"{numerics.TABLES}; {rules.TABLES}")
        ask(self.ips[0], pots.TABLES)
        folders.save(self.cluster.s3)
        self.keeps_history = keeps_history
        self.start((actor, self.ips, user, pause_s) for actor, user, pause_s in numerics.ACTORS + rules.ACTORS + folders.ACTORS + pots.ACTORS + tills.ACTORS)

    def act(self, name, actor, ips, user, pause_s):
        client = Client(self, name, ips, user)
        while not self.over.wait(pause_s * 2 * client.rng.random()):
            if self.log_in(client):
                actor(client)
        client.session and client.session.close()

    def log_in(self, client):
        try:
            client.connect()
        except Failed as failure:
            if failure.code not in RETRYABLE:
                self.cluster.violate("P47", f"a login failed with {failure}")
            time.sleep(0.2)
            return False
        return True

    def stop(self):
        self.over.set()
        for thread in self.threads:
            thread.join()

    def race(self, client):
        """One write with an id of its own. `effect` says how many traces it leaves in each place."""
        rng, session, id, slot = client.rng, client.session, next(self.ids), int(now() - self.cluster.zero) // 2
        hows = ["values", "select", "copy", "update", "conflict", "merge", "delete", "block", "string", "pipeline", "returning"]
        how = "create" if rng.random() < 0.005 else rng.choice(hows)
        size, table = 12_000 if rng.random() < 0.01 else rng.randint(1, 4), rng.choice(["marks", "piles"])
        fill = f"INSERT INTO {table} SELECT {id}, i, repeat(md5(i::text), 6) FROM generate_series(1, {size}) i"
        append = f"UPDATE slots SET ids = ids || '{id} ' WHERE k = {slot}"
        with client.operation("write", how=how, id=id, slot=slot, effect={}) as op:
            if how == "delete":
                session.run(f"INSERT INTO doomed VALUES ({id})")
            if how in ("block", "string", "pipeline"):
                op.effect = {table: size, "slots": 1}
            elif how in ("update", "conflict", "merge", "returning"):
                op.effect = {"slots": 1}
            else:
                op.effect = {"values": {table: 1}, "delete": {"deleted": 1}, "create": {"made": 1}}.get(how, {table: size})
            if how == "block":
                for sql in ["BEGIN", fill, append]:
                    session.run(sql)
            statement = {
                "values": f"INSERT INTO {table} VALUES ({id}, 1, '')",
                "select": fill,
                "copy": f"COPY {table} FROM STDIN",
                "update": append,
                "returning": append + " RETURNING k",
                "conflict": f"INSERT INTO slots VALUES ({slot}, '{id} ') ON CONFLICT (k) DO UPDATE SET ids = slots.ids || EXCLUDED.ids",
                "merge": f"MERGE INTO slots t USING (SELECT {slot} AS k) s ON t.k = s.k WHEN MATCHED THEN UPDATE SET ids = ids || '{id} '",
                "delete": f"DELETE FROM doomed WHERE id = {id}",
                "create": f"CREATE TABLE made_{id} (k INT PRIMARY KEY)",
                "block": "COMMIT",
                "string": f"{fill}; {append}",
            }.get(how)
            data = "".join(f"{id}\t{i}\t{'x' * 192}\n" for i in range(size * (how == "copy"))).encode()
            with client.racing(op, 0.2 if size > 4 else 0.04):
                op.at_stake = True
                if how == "pipeline":
                    session.pipeline(fill, append)
                elif how in ("copy", "string") or rng.random() < 0.5:
                    session.run(statement, copy_data=data)
                else:
                    session.pipeline(statement)
            op.tags = session.tags
        if op.effect:
            self.writes.append(op)

    def steady(self, client):
        """A plain write, and a look for the latest write of any node. Their gaps show when this node was of no use."""
        with client.operation("steady", id=next(self.ids), slot=0, effect={"marks": 1}) as op:
            op.at_stake = True
            client.session.run(f"INSERT INTO marks VALUES ({op.id}, 1, '')")
        self.writes.append(op)
        write = self.writes[-client.rng.randint(1, min(3, len(self.writes)))]
        if client.session.is_open:
            with client.operation("peek", id=write.id) as op:
                client.session.run(f"SET silt.distribute = {client.rng.choice(['auto', 'always'])}")
                op.seen = self.traces(client.session, write)[write.id]

    def traces(self, session, write=None):
        """What one write, or every write, has left in each place."""
        where = f"WHERE id = {write.id}" if write else ""
        parts = {table: f"SELECT '{table}', id, count(*)::text FROM own.{table} {where} GROUP BY id" for table in ("marks", "piles")}
        parts["slots"] = "SELECT 'slots', k, ids FROM own.slots" + (f" WHERE k = {write.slot}" if write else "")
        parts["deleted"] = f"SELECT 'doomed', id, '1' FROM own.doomed {where}"
        parts["made"] = "SELECT 'made', substr(tablename, 6)::bigint, '1' FROM pg_tables WHERE tablename ~ '^made_'"
        traces = defaultdict(Counter)
        for place, id, value in session.run(" UNION ALL ".join(parts[place] for place in (write.effect if write else parts))):
            for id, count in [(id, 1) for id in value.split()] if place == "slots" else [(id, int(value))]:
                traces[int(id)][place] += count
        for some in [write] if write else self.writes:
            if "deleted" in some.effect:
                traces[some.id]["deleted"] = 1 - traces[some.id].pop("doomed", 0)
        return defaultdict(dict, {id: {place: n for place, n in left.items() if n} for id, left in traces.items()})

    def spread(self, client):
        rng = client.rng
        client.session.run(f"SET silt.distribute = {rng.choice(['always', 'shuffle'])}; SET silt.hedge = {rng.choice(['auto', 'auto', 'always'])}")

    def bump(self, client):
        with client.operation("bump") as op:
            self.spread(client)
            with client.racing(op, 2):
                op.at_stake = True
                client.session.run("UPDATE wide SET n = n + 1")
            op.right = client.session.tags == [f"UPDATE {WIDE_ROWS}"]

    def stream(self, client):
        """Large results, which are read slowly, so that workers are lost after rows have reached the client."""
        rng, session = client.rng, client.session
        sql = rng.choice(["SELECT k, n, pad FROM wide"] * 2 + ["SELECT a.k, b.n, b.pad FROM wide a JOIN wide b ON a.k = b.mirror AND a.n = b.n"])
        sql += rng.choice(["", "", " ORDER BY 3"])
        with client.operation("stream", how=rng.choice(["plain", "copy", "cursor"]), sql=sql) as op:
            self.spread(client)
            dawdle_s = rng.choice([0, 0.2, 0.7])
            if op.how == "cursor":
                session.run(f"BEGIN; DECLARE c CURSOR FOR {sql}")
                rows = []
                while some := session.run("FETCH 10000 FROM c", dawdle_s=dawdle_s):
                    rows += some
                session.run("COMMIT")
            else:
                rows = session.run(sql if op.how == "plain" else f"COPY ({sql}) TO STDOUT", dawdle_s=dawdle_s)
            op.found = [len(rows), len({row[0] for row in rows}), sorted({int(row[1]) for row in rows})]

    def idle(self, client):
        """Leaves a spread cursor alone for a while, with most of its rows unread."""
        session = client.session
        with client.operation("stream", how="idle") as op:
            self.spread(client)
            rows = session.run(f"BEGIN; DECLARE c CURSOR FOR SELECT k, n, pad FROM wide {client.rng.choice(['', 'ORDER BY 3'])}; FETCH 10 FROM c")
            self.over.wait(client.rng.uniform(5, 40))
            rows += session.run("FETCH ALL FROM c; COMMIT")
            op.found = [len(rows), len({row[0] for row in rows}), sorted({int(row[1]) for row in rows})]

    def pour(self, client):
        """Fills a table with no key, where work that is done twice shows, from a spread query or from the bucket."""
        rng, session, table = client.rng, client.session, f"poured_{next(self.ids)}"
        how, first = rng.choice(["query", "csv", "json"]), rng.randrange(2)
        with client.operation("pour", how=how, table=table, size=WIDE_ROWS if how == "query" else LOAD_ROWS) as op:
            session.run(f"CREATE TABLE {table} (k INT, pad TEXT)" + f"; INSERT INTO {table} VALUES (-1, '')" * first)
            self.spread(client)
            with client.racing(op, 1.5):
                op.at_stake = True
                session.run(f"INSERT INTO {table} SELECT k, pad FROM wide" if how == "query" else f"COPY {table} FROM 's3://audit/own/{how}/' (FORMAT {how})")

    def census(self, client):
        with client.operation("census") as op:
            op.rows = client.session.run("SELECT live_rows FROM silt.tables WHERE name = 'wide'")

    def settle(self, client):
        """After a CHECKPOINT, the files must have all the rows that a query saw before it."""
        with client.operation("settle") as op:
            client.session.run(f"INSERT INTO quiet VALUES ({next(self.ids)})")
            [[op.rows]] = client.session.run("SELECT count(*) FROM quiet")
            client.session.run("CHECKPOINT")
            [[op.folded]] = client.session.run("SELECT coalesce(sum(rows), 0) FROM silt.files WHERE table_name = 'quiet'")

    def keep(self, client):
        """Reads a table for the first time long after its snapshot was taken. A savepoint carries it through errors."""
        session = client.session
        with client.operation("keep", taken=None) as op:
            self.spread(client)
            session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT n FROM secret; SAVEPOINT s")
            op.taken = now()
            self.over.wait(client.rng.uniform(5, 60))
            [[rows, keys, low, high]] = self.in_snapshot(session, "SELECT count(*), count(DISTINCT k), min(n), max(n) FROM wide")
            op.found = [int(rows), int(keys), sorted({int(low), int(high)})]
            session.run("COMMIT")

    def report(self, client):
        """An ordinary role reads a table that was dropped after its snapshot, while other rights of that role come and go."""
        session, table = client.session, f"own.dropped_{next(self.ids)}"
        with client.operation("report", taken=None) as op:
            ask(session.ip, f"CREATE TABLE {table} AS SELECT k FROM generate_series(1, 100) k; GRANT SELECT ON {table} TO guest")
            session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM pg_class; SAVEPOINT s")
            op.taken = now()
            with contextlib.suppress(Failed):
                ask(session.ip, f"DROP TABLE {table}")
            self.over.wait(client.rng.uniform(0, 2))
            op.rows = self.in_snapshot(session, f"SELECT sum(k) FROM {table}")
            session.run("COMMIT")

    @staticmethod
    def in_snapshot(session, sql):
        for attempt in itertools.count():
            try:
                return session.run(sql)
            except Failed as failure:
                if failure.code not in ("40001", "53000") or "too old" in failure.message or attempt > 60:
                    raise
                time.sleep(1)
                session.run("ROLLBACK TO s")

    def sort(self, client):
        """Its keys come to 230 MB, so it has to spill."""
        with client.operation("sort") as op:
            client.session.run(f"SET silt.distribute = {client.rng.choice(['never', 'always', 'shuffle'])}")
            rows = client.session.run("SELECT k, n, pad FROM wide ORDER BY repeat(pad, 40)")
            op.found = [len(rows), len({row[0] for row in rows}), sorted({int(row[1]) for row in rows})]
            op.is_sorted = all(a[2] <= b[2] for a, b in itertools.pairwise(rows))

    def outrank(self, client):
        """Ten new keys are written or deleted at version 5. An earlier ten then get one more change each, and only those from 5 up are returned. `COPY` counts all."""
        rng, session, first = client.rng, client.session, next(self.ids) * 10
        with client.operation("rank"):
            session.run("COPY ranks (k, version, _deleted) FROM STDIN", copy_data="".join(f"{first + i}\t5\t{i % 3 == 0}\n" for i in range(10)).encode())
            self.ranked.append(first)
        if session.is_open and len(self.ranked) > 20:
            first = self.ranked.pop(rng.randrange(len(self.ranked)))
            changes = [(first + i, rng.randint(3, 7)) for i in range(10)]
            with client.operation("outrank", strays=[], due=sum(version >= 5 for _, version in changes)) as op:
                if rng.random() < 0.5:
                    returned = session.run(f"INSERT INTO ranks VALUES {', '.join(map(str, changes))} RETURNING k")
                    op.strays = sorted({int(k) for [k] in returned} ^ {k for k, version in changes if version >= 5})
                else:
                    op.due = len(changes)
                    session.run("COPY ranks FROM STDIN", copy_data="".join(f"{k}\t{version}\n" for k, version in changes).encode())
                op.count = int(session.tags[0].split()[-1])

    def flood(self, client):
        """Rewrites one part of a table with 10 MB of rows, as fast as the cluster lets it."""
        with client.operation("flood", id=next(self.ids), part=client.rng.randrange(FLOOD_PARTS)) as op:
            op.at_stake, first = True, op.part * FLOOD_ROWS
            pad = f"repeat(md5((k + {op.id})::text) || md5(k::text), 3)"
            client.session.run(f"INSERT INTO flood SELECT k, {op.id}, {pad} FROM generate_series({first}, {first + FLOOD_ROWS - 1}) k")

    def gauge(self, client):
        with client.operation("gauge") as op:
            op.rows = client.session.run(f"SELECT k / {FLOOD_ROWS}, count(*), min(id), max(id) FROM flood GROUP BY 1")

    def grant(self, client):
        """The guest may read the secret only while it is odd."""
        n = self.generation
        with client.operation("grant", n=n) as op:
            op.at_stake = True
            change = "GRANT SELECT ON secret TO guest" if n % 2 else "REVOKE SELECT ON secret FROM guest"
            client.session.run(f"BEGIN; SET LOCAL silt.source = 'own'; SET LOCAL silt.sequence = {n}; {change}; INSERT INTO secret VALUES (1, {n}); COMMIT")
            self.generation += 1

    def trespass(self, client):
        with client.operation("trespass") as op:
            [[op.n]] = client.session.run("SELECT n FROM secret WHERE k = 1")

    def check(self, ip, troubles):
        """Yields each violation, as its promise and what happened."""
        ops = defaultdict(list)
        for op in self.ops:
            ops[op.kind].append(op)
            if op.code == "hung":
                yield "P50", f"no answer in {PATIENCE_S} s: {op}"
            elif op.code and history.is_excused(op, troubles):
                continue
            elif op.code and op.code not in RETRYABLE and (op.code, "raced" if op.code == "57014" and op.raced else op.kind) not in ASKED_FOR:
                yield "P47", f"{op.code} for a valid request: {op}"
            elif op.code and "another transaction" in op.message and getattr(op, "how", None) not in ("block", "string", "pipeline") and op.kind not in migrations.BLOCKS | rules.BLOCKS:
                yield "P25", f"a lone statement failed because of another: {op}"
        with contextlib.closing(Session(ip)) as session:
            yield from migrations.check(ops, session)
            yield from rivals.check(ops, session)
            yield from books.check(ops, self.upgraded * self.began_before_16)
            for module in (numerics, rules, folders, pots, tills):
                yield from module.check(ops, session)
            if self.began_before_16:
                yield from numerics.check_older_table(session)
            left = self.traces(session)
            for op in ops["pour"]:
                if op.at_stake:
                    [[rows, keys]] = session.run(f"SELECT count(*), count(DISTINCT k) FROM own.{op.table} WHERE k >= 0")
                    if rows != keys or int(rows) not in {"ok": [op.size], "refused": [0], "unknown": [0, op.size]}[op.outcome]:
                        yield "P45" if op.outcome == "refused" else "P40", f"{rows} rows with {keys} keys after {op}"
            [[low, high]] = session.run("SELECT min(n), max(n) FROM own.wide")
        ops["stream"].append(Op(outcome="ok", start=now(), end=now(), found=[WIDE_ROWS, WIDE_ROWS, sorted({int(low), int(high)})]))

        ops["stream"] += [Op(**vars(op) | {"end": op.taken}) for op in ops["keep"]] + ops["sort"]
        yield from (("P2", f"rows are out of order: {op}") for op in history.ok(ops["sort"]) if not op.is_sorted)
        yield from (("P17", f"a dropped table has changed: {op}") for op in history.ok(ops["report"]) if op.rows != [["5050"]])
        miscounted = [op for op in history.ok(ops["outrank"]) if (op.count != op.due or op.strays) and op.start > self.upgraded * self.began_before_16]
        yield from (("P87", f"a wrong count: {op}") for op in miscounted)
        if not any(op.code == "53000" and "budget" in op.message for op in self.ops):
            yield from (("P18", f"a snapshot was lost: {op}") for op in ops["keep"] + ops["report"] if op.taken and op.code == "40001" and op.start > self.upgraded)

        peeks = defaultdict(list)
        for op in ops["peek"]:
            if op.outcome == "ok":
                peeks[op.id].append(op)
        for op in self.writes:
            was_seen = op.end if op.outcome == "ok" else float("inf")
            for read in sorted(peeks[op.id], key=lambda read: read.end) + [Op(start=now(), end=now(), seen=left[op.id], ip="the last read")]:
                if read.seen and op.outcome == "refused":
                    yield "P45", f"a refused write left {read.seen}: {op}"
                    break
                elif read.seen and read.seen != op.effect:
                    yield "P13", f"a write left {read.seen} at {read.ip}: {op}"
                elif read.seen:
                    was_seen = min(was_seen, read.end)
                elif was_seen < read.start:
                    yield "P11" if left[op.id] else "P1", f"{read.ip} did not find {op}"

        done = sorted(op.end for op in ops["bump"] if op.outcome == "ok")
        sent = sorted(op.start for op in ops["bump"] if op.outcome != "refused")
        for op in ops["bump"]:
            if op.outcome == "ok" and not op.right:
                yield "P24", f"a wrong count: {op}"
        for op in ops["stream"]:
            if op.outcome != "ok":
                continue
            if op.found[:2] != [WIDE_ROWS] * 2 or len(op.found[2]) != 1:
                yield "P14", f"rows came or went: {op}"
            elif op.found[2][0] < bisect.bisect(done, op.start):
                yield "P11", f"{bisect.bisect(done, op.start)} updates were acknowledged before {op}"
            elif op.found[2][0] > bisect.bisect(sent, op.end):
                yield "P45", f"only {bisect.bisect(sent, op.end)} updates can have been made before {op}"

        for op in history.ok(ops["burst"]):
            if op.rows != [[str(WIDE_ROWS)]]:
                yield "P2", f"a wrong answer under overload: {op}"
        for op in ops["census"]:
            if op.outcome == "ok" and op.rows not in ([[str(WIDE_ROWS)]], [[None]]):
                yield "P44", f"live_rows is wrong: {op}"
        for op in ops["settle"]:
            if op.outcome == "ok" and int(op.folded) < int(op.rows):
                yield "P42", f"a CHECKPOINT returned early: {op}"

        floods = {op.id: op for op in ops["flood"] if op.outcome != "refused"}
        for op in [op for op in ops["gauge"] if op.outcome == "ok"]:
            found = {int(part): list(map(int, rest)) for part, *rest in op.rows}
            for part in range(FLOOD_PARTS):
                due = max((w.start for w in floods.values() if w.part == part and w.outcome == "ok" and w.end < op.start), default=0)
                count, id, highest = found.get(part, [0, 0, 0])
                if count and (count, id, id in floods) != (FLOOD_ROWS, highest, True):
                    yield "P14", f"part {part} is not that of one write: {op}"
                elif due and (not count or floods[id].outcome == "ok" and floods[id].end < due):
                    yield "P11", f"part {part} is stale: {op}"

        granted = sorted(op.end for op in ops["grant"] if op.outcome == "ok")
        for op in ops["trespass"]:
            if op.outcome == "ok" and (int(op.n) % 2 == 0 or int(op.n) < bisect.bisect(granted, op.start)):
                yield "P74", f"a read after a REVOKE: {op}"

    def stalls(self, start, end):
        """For each node, the longest time between those two in which its plain writes or its reads did not succeed."""
        worst = {}
        for node, kind in itertools.product(self.cluster.of("query"), ["steady", "peek"]):
            ends = [op.end for op in self.ops if op.ip == node.ip and op.kind == kind and op.end and not op.code and start < op.end < end]
            times = [start, *ends, end]
            worst[node] = max(worst.get(node, 0), *(b - a for a, b in zip(times, times[1:])))
        return {node: round(seconds, 1) for node, seconds in worst.items() if seconds > 3 and node.ip in self.ips}
