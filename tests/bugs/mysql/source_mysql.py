"""A source mirrors a real MariaDB. With MYSQLD set to the path of MySQL's server, the cases use that instead."""

import contextlib
import os
import random
import shutil
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import SILT, Cluster, case, happens, outcome, until
from sources import PASSWORD, SPELLED, copied, refusal, rows, state

MYSQLD = os.environ.get("MYSQLD")
PORT = 3306
URL = f"mysql://feeder:{SPELLED}@127.0.0.1:{PORT}/shop"


class Mysql:
    def __init__(self, *options, folds_names=0):
        self.dir = tempfile.mkdtemp(prefix="silt-mysql-")
        common = "--no-defaults", f"--datadir={self.dir}/data", "--user=root", f"--lower-case-table-names={folds_names}"
        own = ["--gtid-mode=ON", "--enforce-gtid-consistency", "--mysqlx=OFF"] if MYSQLD else []
        self.install = [MYSQLD, *common, "--initialize-insecure"] if MYSQLD else ["mariadb-install-db", *common, "--skip-test-db"]
        self.line = [MYSQLD or "/usr/sbin/mariadbd", *common, *own, f"--port={PORT}", "--bind-address=127.0.0.1", f"--socket={self.dir}/s"]
        self.line += ["--log-bin=binlog", "--server-id=1", "--binlog-format=ROW", "--skip-name-resolve", *options]

    def __enter__(self):
        subprocess.run(self.install, check=True, capture_output=True)
        self.start()
        self.ask(f"""CREATE DATABASE shop CHARACTER SET utf8mb4; CREATE USER feeder IDENTIFIED BY '{PASSWORD}';
            GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO feeder; GRANT SELECT, LOCK TABLES ON shop.* TO feeder""", "mysql")
        return self

    def __exit__(self, *_):
        self.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def start(self):
        self.process = subprocess.Popen(self.line, stderr=subprocess.DEVNULL)

        def is_up():
            with contextlib.suppress(RuntimeError):
                return self.ask("SELECT 1", "mysql")

        until(is_up, 120)

    def kill(self):
        self.process.kill()
        self.process.wait()
        # MySQL does not start again if another process has since been given the id in this.
        with contextlib.suppress(FileNotFoundError):
            os.remove(f"{self.dir}/s.lock")

    def ask(self, statements, database="shop"):
        line = ["mariadb", "--no-defaults", f"--socket={self.dir}/s", "-uroot", "--default-character-set=utf8mb4", "-NBc", database]
        done = subprocess.run(line, input=statements.encode(), capture_output=True, check=False)
        if done.returncode:
            raise RuntimeError(done.stderr.decode()[-500:])
        return sorted(([None if it == b"NULL" else it for it in row.split(b"\t")] for row in done.stdout.splitlines()), key=repr)

    def expect_mirror(self, client, *tables):
        for table in tables:
            wanted = self.ask(f"SELECT * FROM {table}")
            same = happens(lambda table=table, wanted=wanted: rows(client, table) == wanted, 90)
            assert same, f"{state(client)}: {table} has {rows(client, table)!s:.500}, not {wanted!s:.500}"


def same(*texts):
    return {f"'{text}'": text for text in texts}


KINDS = {
    "tinyint": same("-128"),
    "tinyint unsigned": same("255"),
    "smallint unsigned": same("65535"),
    "mediumint": same("-5", "8388607"),
    "int(8) zerofill": same("42", "4294967295"),
    "bigint": same("-9223372036854775808"),
    "bigint unsigned": same("18446744073709551615"),
    "bit(1)": {"1": "1"},
    "bit(64)": {"0xffffffffffffffff": "18446744073709551615"},
    "decimal(5,5)": same("-0.00001", "0.00000"),
    "decimal(20,10)": same("-1000000001.0000000010"),
    "decimal(65,0)": same("9" * 65, "0"),
    "float": same("1.2345678", "-1e-30"),
    "double": same("0.30000000000000004"),
    "year": {"0": "0", "2155": "2155"},
    "date": {**same("9999-12-31"), "'0000-00-00'": "-infinity"},
    "datetime": {"0": "-infinity"},
    "datetime(3)": same("1000-01-02 03:04:05.678"),
    "timestamp(6) NULL": {"'2038-01-19 03:14:07.000001'": "2038-01-19 01:14:07.000001+00", "0": "-infinity"},
    "time": same("-838:59:59"),
    "time(2)": same("-00:00:01.25", "100:00:00.01"),
    "time(4)": same("-00:00:00.0001"),
    "time(6)": same("-01:02:03.000004"),
    "char(4)": {"'ab '": "ab"},
    "char(100)": same("é😀"),
    "varchar(5)": same("", "ab "),
    "varchar(300) CHARACTER SET latin1": same("é€"),
    "longtext": {"repeat('x', 70000)": "x" * 70000},
    "binary(4)": {"'a'": "\\x61000000"},
    "varbinary(4)": {"0xfb00": "\\xfb00"},
    "mediumblob": {"0x00ff": "\\x00ff"},
    "enum('7', 'it''s', 'a,b')": {"1": "7", "2": "it's", "3": "a,b", "'other'": ""},
    "set('a', 'b', 'c')": same("a,c", ""),
    "point": {"point(1, 2)": "\\x000000000101000000000000000000f03f0000000000000040"},
    "geometry": {"ST_GeomFromText('GEOMETRYCOLLECTION EMPTY', 3857)": "\\x110f0000010700000000000000"},
    "json": same('{"a": [1, -70000, 1.5, 2.0, null, true, "é"], "bb": {"c": 18446744073709551615}}'),
}
if MYSQLD:
    KINDS["json"] |= {
        "json_array(0.50, 1e15, DATE '2020-01-02', TIME '-01:02:03', 0x00ff)": '[0.50, 1000000000000000, "2020-01-02", "-01:02:03.000000", "base64:type15:AP8="]',
        "json_array(repeat('x', 70000), 70000)": f'["{"x" * 70000}", 70000]',
    }
else:
    KINDS |= {
        "uuid": same("123e4567-e89b-12d3-a456-426655440000", "018f6c2e-7a00-7bcd-8000-0123456789ab", "00000000-0000-0000-0000-000000000000"),
        "inet4": same("10.0.0.0"),
        "inet6": same("::", "::1", "1::", "1:2:3:4:5:6:7:8", "1::3:4:5:6:7:8", "1::4:5:0:0:8", "1:0:3::8", "::1.2.3.4", "::ffff:1.2.3.4"),
    }


@case
def every_type_is_the_same_by_the_copy_and_by_the_log():
    with Mysql() as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask(f"CREATE TABLE t (id serial PRIMARY KEY, {', '.join(f'c{at} {kind}' for at, kind in enumerate(KINDS))})")
        inserts = [f"INSERT INTO t (c{at}) VALUES ({value})" for at, values in enumerate(KINDS.values()) for value in values]
        for times in 1, 2:
            origin.ask(";".join(["SET sql_mode = '', time_zone = '+02:00'", *inserts]))
            if times == 1:
                client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
            else:
                origin.ask("UPDATE t SET id = id + 1000")
            origin.expect_mirror(client, "(SELECT id FROM t) v")
            for at, (kind, values) in enumerate(KINDS.items()):
                found = [text for (text,) in outcome(client, f"SELECT c{at}::text FROM t WHERE c{at} IS NOT NULL ORDER BY id")]
                assert found == list(values.values()) * times, f"{kind} has {found!s:.500}"
        assert happens(lambda: copied(client) == len(inserts), 10), "the rows did not come by both ways"
        assert outcome(client, "SELECT kind, state FROM silt.sources") == [("mysql", "following")], state(client)


@case
def what_the_log_does_not_give_as_rows_is_copied_again():
    with Mysql() as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("""CREATE TABLE t (id varchar(5) PRIMARY KEY, n int); INSERT INTO t VALUES ('a', 1), ('b', 2);
            CREATE TABLE other (id serial PRIMARY KEY); CREATE DATABASE elsewhere""")
        client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR TABLES (t, shop.other)")
        origin.expect_mirror(client, "t")

        def follow(*steps):
            for step in steps:
                origin.ask(f"{step}; INSERT INTO shop.other VALUES ()")
                origin.expect_mirror(client, "other", "t")

        new_origin = "SET gtid_next = 'aaaaaaaa-0000-0000-0000-000000000000:1'; @; SET gtid_next = automatic" if MYSQLD else "SET gtid_domain_id = 7; @"
        follow(
            "UPDATE t SET id = 'A' WHERE id = 'a'; REPLACE INTO t VALUES ('B', 3), ('c', 4); DELETE FROM t WHERE id = 'c'",
            "BEGIN; UPDATE t SET n = 5; SAVEPOINT a; DELETE FROM t; ROLLBACK TO a; COMMIT",
            "CREATE INDEX by_n ON t (n); ANALYZE TABLE t; USE elsewhere; CREATE TABLE t AS SELECT 1 AS n",
            new_origin.replace("@", "UPDATE t SET n = 6"),
        )
        client.execute("ALTER SOURCE s RESUME")
        follow("UPDATE t SET n = n + 1")
        assert happens(lambda: copied(client) == 2, 10), "it was copied again for nothing"
        follow(
            "/* a migration */ ALTER TABLE t ADD x int DEFAULT 7 AFTER id",
            "USE elsewhere; ALTER TABLE shop.t MODIFY n bigint, DROP x",
            "SET binlog_format = STATEMENT; UPDATE t SET n = n * 2",
            "SET binlog_row_image = MINIMAL; UPDATE t SET n = n + 1",
            "CREATE TABLE u LIKE t; INSERT INTO u VALUES ('u', 0); RENAME TABLE t TO old, u TO t",
            "TRUNCATE t",
        )
        client.execute("ALTER SOURCE s PAUSE")
        origin.ask("INSERT INTO t VALUES ('gap', 0)")
        until(lambda: len(origin.ask("FLUSH BINARY LOGS; DO sleep(1); PURGE BINARY LOGS BEFORE '2037-01-01'; SHOW BINARY LOGS")) == 1)
        client.execute("ALTER SOURCE s RESUME")
        follow("DO 0", "UPDATE t SET n = 9")


@case
def a_server_that_cannot_be_followed_is_refused_with_every_remedy():
    with tempfile.TemporaryDirectory() as certs:
        subprocess.run([SILT, "certs", "--dir", certs], check=True, capture_output=True)
        tls = f"--ssl-cert={certs}/node/node.crt", f"--ssl-key={certs}/node/node.key"
        with Mysql("--binlog-format=MIXED", "--binlog-ignore-db=shop", *tls) as origin, Cluster() as cluster:
            client = cluster.connect()
            origin.ask("""CREATE TABLE keyless (a int); CREATE TABLE flat (a int PRIMARY KEY) ENGINE MyISAM;
                CREATE TABLE wide (a int PRIMARY KEY, b text CHARACTER SET utf16);
                CREATE TABLE child (a int PRIMARY KEY, FOREIGN KEY (a) REFERENCES wide (a) ON DELETE CASCADE)""")
            for options in "sslmode=disable", f"sslmode=verify-full&sslrootcert={certs}/ca.crt":
                said = refusal(client, f"CREATE SOURCE s FROM MYSQL '{URL}?{options}' FOR ALL TABLES")
                for word in "binlog_format", "binlog_ignore_db", "keyless", "flat", "utf16", "child":
                    assert word in said, f"{word} is not in: {said}"
                origin.ask("ALTER USER feeder REQUIRE SSL; FLUSH PRIVILEGES")
            for typo in "SORCE s FROM MYSQL", "SOURCE s FROM POSTGRES":
                assert "hunter" not in (refusal(client, f"CREATE {typo} '{URL}' FOR ALL TABLES") or "hunter"), f"{typo} shows the password"


@case
def a_name_must_be_spelled_as_the_log_has_it():
    with Mysql(folds_names=1) as origin, Cluster() as cluster:
        client = cluster.connect()
        origin.ask("CREATE TABLE Orders (id int PRIMARY KEY)")
        create = f"CREATE SOURCE s FROM MYSQL '{URL}' FOR TABLES (NAME) WITH (shard_column = 'db')"
        assert "spelled" in refusal(client, create.replace("NAME", '"Orders"')), "its changes would be passed over"
        client.execute(create.replace("NAME", "Orders"))
        for step in "INSERT INTO ORDERS VALUES (1)", "UPDATE ORDERS SET id = 2", "TRUNCATE ORDERS":
            origin.ask(step)
            origin.expect_mirror(client, "(SELECT id FROM orders) v")


@case
def transfers_stay_whole_through_copies_and_crashes():
    sums = "SELECT (SELECT sum(balance) FROM accounts), coalesce(sum(amount), 0), count(*) FROM history"
    with Mysql() as origin, Cluster() as cluster:
        origin.ask("""CREATE TABLE accounts (id int PRIMARY KEY, balance int, filler text); CREATE TABLE history (id serial PRIMARY KEY, amount int);
            INSERT INTO accounts WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 199)
            SELECT a.i * 200 + b.i, 0, repeat('x', 1000) FROM n a, n b; ANALYZE TABLE accounts""")
        stop, seen, client = threading.Event(), [], cluster.connect()

        def transfer():
            while not stop.wait(0.02):
                steps = "BEGIN; UPDATE accounts SET balance = balance + 3 WHERE id = {}; INSERT INTO history (amount) VALUES (3); COMMIT;"
                with contextlib.suppress(RuntimeError):
                    origin.ask("".join(steps.format(int(random.random() ** 4 * 40000)) for _ in range(20)))

        def expect_progress(after):
            [[written]] = origin.ask("SELECT count(*) FROM history")

            def has_passed():
                if isinstance(found := outcome(client, sums), list):
                    seen.extend(found)
                return seen and seen[-1][2] > int(written)

            assert happens(has_passed, 120), f"after {after}, it is {state(client)}"

        threads = [threading.Thread(target=transfer) for _ in range(2)]
        for thread in threads:
            thread.start()
        try:
            for step in f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES", "ALTER SOURCE s RECOPY TABLE history":
                client.execute(step)
                expect_progress(step[:14])
            origin.kill()
            origin.start()
            expect_progress("a crash of the server")
            cluster.kill(*cluster.nodes("query"))
            cluster.up()
            client = cluster.connect()
            expect_progress("a crash of the query nodes")
        finally:
            stop.set()
            for thread in threads:
                thread.join(60)
        torn = [found for found in seen if found[0] != found[1]]
        assert not torn, f"{len(torn)} of {len(seen)} snapshots are torn: {torn[:3]}"
        origin.expect_mirror(client, "history", "(SELECT id, balance, length(filler) FROM accounts) v")


@case
def copies_among_busy_writers_are_exact_and_fail_none_of_them():
    """A query and the log spell each column of the key differently. Every write moves a row, so one that a copy got wrong would stay."""
    with Mysql() as origin, Cluster() as cluster, ThreadPoolExecutor() as pool:
        origin.ask("""CREATE TABLE t (writer int(4) zerofill, n float, day datetime DEFAULT '2020-01-01', PRIMARY KEY (writer, n, day));
            INSERT INTO t (writer, n) VALUES (0, 0.1), (1, 0.1), (2, 0.1), (3, 0.1); CREATE TABLE u LIKE t; INSERT INTO u SELECT * FROM t""")
        stop, client = threading.Event(), cluster.connect()

        def write(writer):
            moves = [f"UPDATE {table} SET n = n + 1 WHERE writer + 0 = {writer};" for table in ("tu", "ut")[writer % 2]]
            while not stop.is_set():
                origin.ask("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED;" + f"BEGIN; {'DO sleep(0.002);'.join(moves)} COMMIT; DO sleep(0.005);" * 50)

        writers = [pool.submit(write, writer) for writer in range(4)]
        try:
            client.execute(f"CREATE SOURCE s FROM MYSQL '{URL}' FOR ALL TABLES")
            for copies in range(1, 11):
                until(lambda copies=copies: copied(client) >= 8 * copies and state(client) == ("following", None))
                of_t, of_u = outcome(client, "SELECT count(*), sum(n::int) FROM t UNION ALL SELECT count(*), sum(n::int) FROM u")
                assert of_t == of_u and of_t[0] == 4, f"copy {copies} left {of_t} and {of_u}"
                client.execute("ALTER SOURCE s RECOPY TABLE t; ALTER SOURCE s RECOPY TABLE u")
        finally:
            stop.set()
        assert not any(failures := [writer.exception() for writer in writers]), f"the writers got {failures}"
