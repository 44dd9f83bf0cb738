"""A query that a rollup may answer has PostgreSQL's answer in any time zone."""


from harness import Cluster, Postgres, case, until

HOURLY = "SELECT date_trunc('hour', at) AS hour, count(*) FROM t GROUP BY 1"
SLOTS = "SELECT date_bin('{} minutes', at, '2000-01-01Z')::date::text, count(*) FROM t GROUP BY 1 ORDER BY 1"
HOUR = "extract(hour FROM at)::int"
AFTERNOONS = f"SELECT date_trunc('hour', at) AS hour, max({HOUR}) FROM t WHERE {HOUR} >= 12 GROUP BY 1"


def compare(view, zone, query):
    """With no view, a report by the hour recurs until Silt makes a rollup of its own."""
    with Cluster("--set", "engine.auto_rollup_interval=500ms") as cluster, Postgres() as postgres:
        db, judge = cluster.connect(), postgres.connect()
        for client in (db, judge):
            client.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, at TIMESTAMPTZ)")
            client.execute(f"""INSERT INTO t SELECT i, '2025-03-01Z'::timestamptz + i % 2880 * interval '1 minute'
                FROM generate_series(1, {2880 if view else 2880 * 500}) i""")
        db.execute("CHECKPOINT")
        if view:
            db.execute(f"CREATE MATERIALIZED VIEW v AS {view}")

        def is_ready():
            db.execute(HOURLY)
            return ("ready",) in db.execute("SELECT state FROM silt.rollups").fetchall()

        until(is_ready, what="the rollup")
        for client in (db, judge):
            client.execute(f"SET TimeZone = '{zone}'")
        expected, got = judge.execute(query).fetchall(), db.execute(query).fetchall()
        db.execute("SET silt.reuse_aggregates = off")
        assert db.execute(query).fetchall() == expected
        assert got == expected, f"got {got}, but a scan and PostgreSQL give {expected}"


@case
def utc_bins_fall_on_their_local_days():
    """M-1"""
    compare(HOURLY, "Europe/Athens", SLOTS.format(90))


@case
def utc_bins_fall_on_their_local_days_with_no_view():
    """M-1"""
    compare(None, "Europe/Athens", SLOTS.format(90))


@case
def utc_bins_fall_on_their_local_days_control():
    compare(HOURLY, "UTC", SLOTS.format(90))
    compare(HOURLY, "Europe/Athens", SLOTS.format(180))


@case
def a_threshold_of_utc_gives_no_local_maximum():
    """M-2"""
    compare(AFTERNOONS, "America/New_York", f"SELECT max({HOUR}) FROM t")


@case
def a_threshold_of_utc_gives_no_local_maximum_control():
    compare(AFTERNOONS, "UTC", f"SELECT max({HOUR}) FROM t")
    compare(HOURLY, "America/New_York", f"SELECT max({HOUR}) FROM t")
