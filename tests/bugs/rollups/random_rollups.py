"""Random nests of time expressions, in random zones, get PostgreSQL's answers from rollups, during writes and faults. SEEDS may choose others."""

import os
import random
import threading

from harness import Cluster, Postgres, case, happens, outcome, until

ZONES = "UTC", "Europe/Athens", "America/New_York", "Asia/Kolkata", "Asia/Kathmandu", "Australia/Lord_Howe"
FIELDS = "hour", "dow", "day"
# The rows span the changes of the clocks in all those zones.
TABLE = """CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ, n INT);
    INSERT INTO t SELECT i, '2025-03-07Z'::timestamptz + i * interval '137 seconds', i % 7 FROM generate_series(1, 20000) i"""
# It replaces rows, and changes no answer.
TRADE = "UPDATE t SET at = u.at, n = u.n FROM t u WHERE u.id = 20001 - t.id AND least(t.id, u.id) % 50 = {}"
VIEWS = [
    "SELECT date_trunc('hour', at) AS k, count(*), sum(n) FROM t GROUP BY 1",
    "SELECT date_bin('15 minutes', at, '2000-01-01Z') AS k, count(*), sum(n) FROM t GROUP BY 1",
    "SELECT date_bin('1 day', at, '2000-01-01Z') AS k, count(*), sum(n) FROM t GROUP BY 1",
    *(
        f"SELECT date_trunc('hour', at) AS k, max(extract({field} FROM at)::int) FROM t WHERE extract({field} FROM at)::int >= {least} GROUP BY 1"
        for field, least in zip(FIELDS, (12, 4, 20))
    ),
]


def instant(draw, depth):
    if not depth:
        return "at"
    inner, stride = instant(draw, depth - 1), draw.choice([15, 30, 45, 60, 90, 180, 1440])
    unit = draw.choice(["hour", "day", "week", "month"])
    binned = f"date_bin('{stride} minutes', {inner}, '2000-01-01Z')"
    return draw.choice([binned, binned, f"date_trunc('{unit}', {inner})", f"{inner}::date::timestamptz"])


def query(draw):
    time, field = instant(draw, draw.randrange(4)), draw.choice(FIELDS)
    if draw.random() < 0.15:
        return f"SELECT max(extract({field} FROM at)::int) FROM t"
    key = draw.choice([time, f"{time}::date", f"extract({field} FROM {time})::int"]) if time != "at" else "at::date"
    condition = draw.choice(["true", "true", f"{instant(draw, draw.randrange(3))} >= '2025-03-{draw.randrange(8, 31)} 01:30'"])
    return f"SELECT ({key})::text, count(*), sum(n) FROM t WHERE {condition} GROUP BY {key} ORDER BY {key}"


def disturb(cluster, draw, done):
    writer = cluster.connect(0)
    while not done.is_set():
        for _ in range(20):
            outcome(writer, TRADE.format(draw.randrange(50)))
            done.wait(0.1)
        cluster.kill(draw.choice([cluster.nodes("query")[1], *cluster.nodes("delta")]))
        cluster.up()


def answer(db, sql):
    endings = []
    happens(lambda: endings.append(outcome(db, sql)) or endings[-1] not in ("40001", "53000"), 60)
    return endings[-1]


def uses_a_rollup(db, sql):
    return "SubtotalsExec" in str(answer(db, f"EXPLAIN VERBOSE {sql}"))


@case
def rollups_give_the_answers_of_postgresql_in_any_zone():
    with Cluster() as cluster, Postgres() as postgres:
        db, judge, done = cluster.connect(), postgres.connect(), threading.Event()
        db.prepare_threshold = judge.prepare_threshold = None
        db.execute(TABLE)
        judge.execute(TABLE)
        for number, view in enumerate(VIEWS):
            db.execute(f"CREATE MATERIALIZED VIEW v{number} AS {view}")
        until(lambda: outcome(db, "SELECT DISTINCT state FROM silt.rollups") == [("ready",)], what="the rollups")
        db.execute("SET TimeZone = 'Europe/Athens'")
        for key in "at::date", "date_trunc('month', at)", "date_bin('3 hours', at, '2000-01-01Z')::date":
            assert uses_a_rollup(db, f"SELECT {key}, sum(n) FROM t GROUP BY 1"), f"a report by {key} scans"
        assert not uses_a_rollup(db, "SELECT n, sum(id) FROM t GROUP BY 1")

        disturber = threading.Thread(target=disturb, args=[cluster, random.Random(0), done], daemon=True)
        disturber.start()
        wrong = []
        for seed in os.environ.get("SEEDS", "1").split():
            draw = random.Random(int(seed))
            for _ in range(400):
                settings, sql = f"SET TimeZone = '{draw.choice(ZONES)}'; SET DateStyle = '{draw.choice(['MDY', 'DMY'])}'", query(draw)
                db.execute(f"{settings}; SET silt.reuse_aggregates = {draw.choice(['on', 'on', 'always', 'off'])}")
                judge.execute(settings)
                if answer(db, sql) != judge.execute(sql).fetchall():
                    wrong.append(f"{settings}; {sql}")
        done.set()
        disturber.join()
        print(*wrong, sep="\n")
        assert not wrong, f"{len(wrong)} answers differ, as that of: {wrong[0]}"
