"""`CHECK` is enforced on every way to write a row, and a foreign key is refused unless it is known not to be (K-19)."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster, case, outcome, sharing_case
from restores import dump, url_of
from restores import run as run_program
from storage import ALLOW, Bucket
from writes import cluster, on_both, postgres, run, sessions

RANGES = "CREATE TABLE t (k INT PRIMARY KEY, low INT, high INT, note TEXT, CHECK (low <= high)); INSERT INTO t VALUES (1, 1, 9)"


def partial(column, *rows):
    return f"INSERT INTO t (k, {column}) VALUES {', '.join(map(str, rows))} ON CONFLICT (k) DO UPDATE SET {column} = EXCLUDED.{column}"


def agree(script):
    """Each line must have the same outcome on both servers."""
    [ours], [theirs] = (sessions(server, "", count=1) for server in (cluster(), postgres()))
    for statement in script.strip().splitlines():
        got, due = outcome(ours, statement), outcome(theirs, statement)
        assert got == due, f"{statement.strip()} gave {got}, and in PostgreSQL {due}"


@sharing_case
def every_statement_meets_a_check():
    agree(f"""
        {RANGES}
        INSERT INTO t VALUES (2, 5, 4)
        INSERT INTO t VALUES (2, 5, NULL), (3, 4, 4)
        INSERT INTO t SELECT i, i, 59999 FROM generate_series(10, 60000) i
        INSERT INTO t VALUES (4, 5, 4) RETURNING k
        INSERT INTO t VALUES (4, 5, 4) ON CONFLICT DO NOTHING
        INSERT INTO t VALUES (1, 5, 4, '') ON CONFLICT (k) DO UPDATE SET low = EXCLUDED.low, high = EXCLUDED.high, note = EXCLUDED.note
        INSERT INTO t VALUES (1, 5, 4) ON CONFLICT (k) DO UPDATE SET low = EXCLUDED.low, high = EXCLUDED.high
        INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET low = t.high + 1
        {partial("low", (1, 10))}
        {partial("low", (1, 8), (5, 100))}
        {partial("note", (1, "kept"))}
        INSERT INTO t VALUES (6, 5, 4, '') ON CONFLICT (k) DO UPDATE SET note = EXCLUDED.note
        {partial("high", (1, 20))}; {partial("low", (1, 15))}
        {partial("high", (1, 16))}; {partial("low", (1, 18))}
        UPDATE t SET low = low + 1
        UPDATE t SET low = low + 1 WHERE k = 1
        MERGE INTO t USING (VALUES (1)) s (k) ON t.k = s.k WHEN MATCHED THEN UPDATE SET high = 0
        MERGE INTO t USING (VALUES (7)) s (k) ON t.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (s.k, 2, 1)
        DELETE FROM t WHERE k = 3
        SELECT * FROM t ORDER BY k
        CREATE TABLE loose (n INT DEFAULT 0 CHECK (n > 0), s CHAR(4) CHECK (s IN ('a', 'b')), at TIMESTAMPTZ CHECK (loose.at > '2020-01-01'))
        INSERT INTO loose DEFAULT VALUES
        INSERT INTO loose VALUES (1, 'c')
        SET TIME ZONE 'Asia/Tokyo'
        INSERT INTO loose VALUES (1, 'a', '2019-12-31 23:00+00')
        INSERT INTO loose VALUES (1, 'a', '2020-01-01 01:00+00')
    """)


@case
def a_check_is_defined_and_altered_as_in_postgresql():
    listed = "SELECT conname, conkey, convalidated, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1"
    agree(f"""
        CREATE TABLE t (n INT CHECK (n))
        CREATE TABLE t (n INT CHECK (absent > 0))
        CREATE TABLE t (n INT CHECK (n > (SELECT 1)))
        CREATE TABLE t (n INT CHECK (sum(n) > 0))
        CREATE TABLE t (k INT, n INT CHECK (n > 0) CHECK (n < 100), "Odd ""name" INT, CHECK (n <> "Odd ""name"))
        INSERT INTO t VALUES (1, 3)
        ALTER TABLE t ADD CHECK (k > 1)
        ALTER TABLE t ADD CONSTRAINT later CHECK (k > 1) NOT VALID
        ALTER TABLE t ADD CONSTRAINT later CHECK (k > 0)
        INSERT INTO t VALUES (0, 3)
        UPDATE t SET n = 4
        ALTER TABLE t VALIDATE CONSTRAINT later
        ALTER TABLE t RENAME n TO "select"
        INSERT INTO t VALUES (2, 0)
        {listed}
        ALTER TABLE t ADD PRIMARY KEY (k)
        UPDATE t SET k = 2; ALTER TABLE t VALIDATE CONSTRAINT later
        ALTER TABLE t ADD m INT DEFAULT 0 CHECK (m > 0)
        ALTER TABLE t ADD m INT DEFAULT 3 CHECK (m / 2 = 1)
        ALTER TABLE t ALTER m TYPE FLOAT8
        ALTER TABLE t ALTER m TYPE BIGINT
        CREATE TABLE bare (LIKE t); INSERT INTO bare VALUES (0, 0)
        CREATE TABLE whole (LIKE t INCLUDING ALL)
        INSERT INTO whole VALUES (5, 0)
        ALTER TABLE t DROP m, DROP "Odd ""name", DROP CONSTRAINT t_n_check, DROP CONSTRAINT t_pkey
        INSERT INTO t VALUES (5, 0)
        {listed}
        SELECT relchecks FROM pg_class WHERE oid = 't'::regclass
        SELECT check_clause FROM information_schema.check_constraints WHERE constraint_name = 'later' AND constraint_schema = current_schema() LIMIT 1
    """)


@case
def a_copy_and_a_load_meet_a_check():
    with Bucket() as bucket, Cluster(*ALLOW) as own:
        db = own.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT CONSTRAINT positive CHECK (n > 0))")
        good = "".join(f"{k},1\n" for k in range(70000))
        bucket.put("good/a", good.encode())
        bucket.put("bad/a", f"{good}-1,0\n".encode())

        def failure(source):
            try:
                if source == "STDIN":
                    with db.cursor().copy("COPY t FROM STDIN (FORMAT csv)") as copy:
                        copy.write(f"{good}-1,0\n")
                else:
                    db.execute(f"COPY t FROM 's3://data/{source}' (FORMAT csv)")
            except psycopg.errors.CheckViolation as error:
                return str(error)
            return ""

        # The first load from the bucket is a bulk load, and the last goes through the log.
        for source, is_bad, rows in ("STDIN", True, 0), ("bad", True, 0), ("good", False, 70000), ("bad", True, 70000):
            message = failure(source)
            assert ("row 70001" in message and '"positive"' in message) == is_bad, f"{source} gave {message!r}"
            assert outcome(db, "SELECT count(*) FROM t") == [(rows,)], f"{source} left other than {rows} rows"


@sharing_case
def racing_writes_cannot_break_a_check_together():
    for mine, theirs, due in [
        (partial("low", (1, 6)), partial("high", (1, 4)), ("23514", [(1, 4)])),
        (partial("low", (1, 6)), partial("high", (1, 7)), ("COMMIT", [(6, 7)])),
        (partial("low", (2, 6)), "INSERT INTO t VALUES (2, 0, 0); DELETE FROM t WHERE k = 1", ("23514", [(0, 0)])),
        ("INSERT INTO t VALUES (1, 5, 6)", "ALTER TABLE t ADD CHECK (low < 5)", ("23514", [(1, 9)])),
        ("INSERT INTO t VALUES (1, 4, 6)", "ALTER TABLE t ADD CHECK (low < 5)", ("COMMIT", [(4, 6)])),
        (partial("note", (1, "x")), "ALTER TABLE t ADD CHECK (note IS NULL OR low > 1)", ("23514", [(1, 9)])),
        ("ALTER TABLE t ADD CHECK (low < 5)", "INSERT INTO t VALUES (1, 5, 6)", ("40001", [(5, 6)])),
    ]:
        client, other = sessions(cluster(), RANGES, nodes=(0, 1))
        assert run(client, "BEGIN", mine) and run(other, theirs)
        got = outcome(client, "COMMIT"), outcome(other, "SELECT low, high FROM t")
        assert got == due, f"{mine}, across {theirs}, gave {got}"


@case
def racing_withdrawals_stop_at_a_check():
    def check(server):
        setup = "CREATE TABLE t (k INT PRIMARY KEY, n INT CHECK (n >= 0)); INSERT INTO t VALUES (1, 30)"
        clients = sessions(server, setup, count=4, nodes=(0, 1))
        with ThreadPoolExecutor() as pool:
            told = list(pool.map(lambda client: [outcome(client, "UPDATE t SET n = n - 1") for _ in range(15)], clients))
        got = [sum(each.count(tag) for each in told) for tag in ("UPDATE 1", "23514")], outcome(clients[0], "SELECT n FROM t")
        assert got == ([30, 30], [(0,)]), f"the successes, the failures and the balance were {got}"

    on_both(check)


@sharing_case
def a_partial_update_is_judged_by_the_row_that_it_leaves():
    """PostgreSQL would also judge the proposed row, and would refuse a key that comes twice."""
    setup = "CREATE TABLE t (k INT PRIMARY KEY, v INT, price INT DEFAULT 0 CHECK (price > 0), cost INT, CHECK (cost < price))"
    [client] = sessions(cluster(), f"{setup} WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5, 10, 1)", count=1)
    for rows, due in ("(1, 6, 9)", "INSERT 0 1"), ("(2, 6, NULL)", "23514"), ("(1, 1, 50)", "INSERT 0 1"), ("(1, 7, 2), (1, 8, 50)", "23514"):
        got = outcome(client, f"INSERT INTO t (k, v, cost) VALUES {rows} ON CONFLICT (k) DO UPDATE SET cost = EXCLUDED.cost")
        assert got == due, f"{rows} gave {got}"
    assert outcome(client, "SELECT * FROM t") == [(1, 6, 10, 9)], "the row is not that of the first update"


@case
def a_dump_keeps_its_checks():
    with Cluster("--query-nodes", 1) as own:
        client = own.connect()
        client.execute(f"{RANGES}; ALTER TABLE t ADD CONSTRAINT later CHECK (low > 1 AND note <> 'it''s') NOT VALID")
        script = dump(own)
        client.execute("DROP TABLE t")
        errors = run_program("psql", "-Xq", url_of(own), given=script).stderr
        got = errors, [outcome(client, f"INSERT INTO t VALUES {row}") for row in ("(2, 5, 4)", "(2, 1, 4)", "(2, 2, 4)")]
        assert got == (b"", ["23514", "23514", "INSERT 0 1"]), f"the restore and three inserts gave {got}"
        shown = run_program("psql", "-X", url_of(own), "-c", r"\d t").stdout
        assert b'"t_check" CHECK (low <= high)' in shown, f"psql showed {shown}"


@case
def a_foreign_key_is_accepted_only_as_not_enforced():
    admin = cluster().connect()
    admin.execute("CREATE TABLE parents (id INT PRIMARY KEY); CREATE USER ann; GRANT CREATE ON SCHEMA public TO ann")
    forms = ["CREATE TABLE c (p INT REFERENCES parents {})", "CREATE TABLE c (p INT); ALTER TABLE c ADD FOREIGN KEY (p) REFERENCES parents (id) {}"]

    def expect(client, due, why, clause=""):
        got = [outcome(client, f"{form.format(clause)}; DROP TABLE c") for form in forms]
        assert got == [due] * 2, f"{why}, a foreign key gave {got}"

    expect(admin, "0A000", "by default")
    expect(admin, "CREATE TABLE", "with NOT ENFORCED", "NOT ENFORCED")
    expect(cluster().connect(options="-c silt.foreign_keys=not_enforced"), "CREATE TABLE", "with the connection's setting")
    admin.execute("ALTER ROLE ann SET silt.foreign_keys = not_enforced")
    ann = cluster().connect(1, user="ann")
    expect(ann, "CREATE TABLE", "with the role's setting")
    expect(admin, "0A000", "with another role's setting")
    got = outcome(ann, "ALTER SYSTEM SET silt.foreign_keys = not_enforced"), outcome(ann, "SET silt.foreign_keys = enforced")
    assert got == ("42501", "22023"), f"a role's ALTER SYSTEM and a bad value gave {got}"
    cluster().connect(1).execute("ALTER SYSTEM SET silt.foreign_keys = 'not_enforced'")
    expect(admin, "CREATE TABLE", "with the cluster's setting")
    assert outcome(admin, "SHOW silt.foreign_keys") == [("not_enforced",)], "SHOW does not give the cluster's setting"
    ann.execute("SET silt.foreign_keys = refused")
    expect(ann, "0A000", "with the connection's refusal")
    admin.execute("CREATE TABLE c (p INT CONSTRAINT mine REFERENCES parents, n INT CHECK (n > 0) NOT ENFORCED); INSERT INTO c VALUES (9, 0)")
    shown = outcome(admin, "SELECT constraint_name, constraint_type, enforced FROM information_schema.table_constraints WHERE table_name = 'c' ORDER BY 1")
    assert shown == [("c_n_check", "CHECK", "NO"), ("mine", "FOREIGN KEY", "NO")], f"the catalog shows {shown}"
    admin.execute("DROP TABLE c")
    admin.execute("ALTER SYSTEM RESET silt.foreign_keys")
    expect(admin, "0A000", "after the reset")
