"""What the history of queries says that each one cost."""

from harness import Cluster, case, outcome, until

RECORDING = ("--set", "query_history.retention=7d,query_history.write_interval=200ms,query_history.sample_ratio=1")
ROWS = 200_000


def recorded(db, mark):
    query = f"SELECT cpu_ms, bytes_read, peak_bytes, fingerprint FROM silt.query_history WHERE query LIKE '%/* {mark} *' || '/'"
    return until(lambda: outcome(db, query), what=f"the record of {mark}")[0]


@case
def a_query_is_charged_for_what_all_its_nodes_read_and_hold():
    with Cluster(*RECORDING) as cluster:
        db = cluster.connect(prepare_threshold=None)
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, x FLOAT8)")
        db.execute(f"INSERT INTO t SELECT g, random() FROM generate_series(1, {ROWS}) g")
        db.execute("CHECKPOINT")
        db.execute("SET silt.reuse_aggregates = off; SET silt.hedge = never")
        for mode in ("never", "always"):
            db.execute(f"SET silt.distribute = {mode}")
            db.execute(f"SELECT x < 0.5, sum(x) FROM t WHERE x > {-len(mode)} GROUP BY 1 /* {mode} */")
        db.execute("SET silt.distribute = shuffle")
        # A worker's last report may come just after the row is written.
        shuffled = "SELECT bytes_read FROM silt.query_history WHERE query LIKE 'SELECT x > 0.5%' AND bytes_read >= " + str(8 * ROWS)
        until(lambda: outcome(db, "SELECT x > 0.5, sum(x) FROM t GROUP BY 1") and outcome(db, shuffled), what="a whole count")
        db.execute("SET silt.distribute = never")
        db.execute("SELECT cardinality(array_agg(md5(k::text))) FROM t /* held */")
        db.execute("SELECT 1 /* nothing */")
        alone, spread, held, nothing = (recorded(db, mark) for mark in ("never", "always", "held", "nothing"))
        # A float takes eight bytes. Two nodes may each read a block of which they scan a half.
        assert 8 * ROWS <= alone[1] < 9 * ROWS and alone[1] <= spread[1] <= 2 * alone[1], (alone, spread)
        assert alone[0] > 0 and spread[0] > 0 and nothing[1] == 0, (alone, spread, nothing)
        assert held[2] > 32 * ROWS > nothing[2], (held, nothing)
        assert alone[3] == spread[3] != held[3]

        db.execute("CREATE USER ann; GRANT SELECT ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
        db.execute("CREATE POLICY p ON t FOR SELECT USING (x < 0.5)")
        ann = cluster.connect(user="ann")
        ann.execute("SELECT max(x) FROM t /* bound */")
        assert recorded(ann, "bound")[1:3] == (None, None) and recorded(db, "bound")[1] > 0
        assert outcome(db, "ALTER TABLE silt.query_history ADD IF NOT EXISTS other INT") == "42501"
