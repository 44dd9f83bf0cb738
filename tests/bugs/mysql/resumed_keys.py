"""G-61: a copy from MySQL goes on from the last key that it has committed, whatever the key's types and collations.

    SILT=target/debug/silt unshare --net sh -c 'ip link set lo up; tests/bugs/python tests/bugs/mysql/resumed_keys.py FIRST_SEED LAST_SEED'

MYSQLD works as in source_mysql.py.
"""

import math
import random
import re
import sys

from harness import Cluster, case, happens
from resumed_copies import Cutter
from source_mysql import MYSQLD, PORT, URL, Mysql
from sources import rows, state

ROWS = 600
LETTERS = ["a", "A", "b", "c", "h", "ch", "ss", "ß", "ä", "é", "e\u0301", "\t", "\x01", " ", "'", "\\", "?", "z", "Z", "€", "😀", "😁"]


def text(draw):
    return f"_utf8mb4 X'{''.join(draw.choices(LETTERS, k=draw.randint(0, 4))).encode().hex()}'"


def one_of(*values):
    return lambda draw: draw.choice(values)


def some_bytes(count):
    return lambda draw: f"X'{bytes(draw.choices([0, 1, 32, 39, 92, 128, 255], k=draw.randint(0, count))).hex()}'"


def moment(draw):
    return f"'2020-{draw.randint(1, 12)}-{draw.randint(1, 28)} 02:30:00.{draw.randrange(1000):03}'" if draw.random() < 0.99 else "0"


def uuid(draw):
    return f"'{draw.getrandbits(48):012x}{draw.choice('1467')}{draw.getrandbits(12):03x}{draw.choice('08c')}{draw.getrandbits(60):015x}'"


# Each has the types of `a` and `b`, their values, and the key.
TEXT_KEY = "varchar(8)", "int", text, one_of(0), "a"
KEYS = [
    TEXT_KEY,
    ("char(8)", "varchar(8) COLLATE utf8mb4_bin", text, text, "a, b"),
    ("varchar(8) COLLATE utf8mb4_czech_ci", "int", text, one_of(1, 2), "a DESC, b"),
    ("varchar(8) CHARACTER SET ascii", "char(8) CHARACTER SET latin1 COLLATE latin1_german2_ci", one_of("'a'", "'B'", "'c'"), text, "a, b"),
    ("int", "varchar(8) CHARACTER SET utf8mb3", one_of(-7, 7), text, "a, b DESC"),
    ("int", "int", lambda draw: draw.randint(-9, 9), lambda draw: draw.randrange(999), "a DESC, b DESC"),
    ("bigint unsigned", "int", lambda draw: 2**64 - draw.randint(1, 2000), one_of(0), "a"),
    ("binary(3)", "varbinary(4)", some_bytes(1), some_bytes(4), "a, b"),
    ("enum('z', '3', 'a')", "decimal(38,20)", one_of(1, 2, 3), lambda draw: f"{draw.randint(-1, 1)}.{draw.randrange(999):020}", "a, b"),
    ("year", "timestamp(3)", one_of(0, 1901, 2155), moment, "a, b"),
    ("date", "int(6) zerofill", one_of("'1000-01-01'", "'2020-02-29'"), lambda draw: draw.randrange(999), "a, b"),
    ("bit(64)", "datetime(3)", one_of(0, 2**63, 2**64 - 1), moment, "a, b"),
    # Only their first columns give an order.
    ("tinyint", "text", lambda draw: draw.randrange(50), text, "a, b(3)"),
    ("tinyint", "float", lambda draw: draw.randrange(50), lambda draw: draw.randrange(99) / 4, "a, b"),
]
if not MYSQLD:
    KEYS += [
        ("uuid", "int", uuid, one_of(0), "a"),
        ("inet4", "inet6", one_of("'9.0.0.1'", "'10.0.0.1'"), lambda draw: f"'{draw.getrandbits(16):x}::1'", "a, b"),
        ("tinyint", "char(8) COLLATE utf8mb4_nopad_bin", lambda draw: draw.randrange(50), text, "a, b"),
    ]


def play(seed):
    """Every reply is cut after less than half of its table. Meanwhile rows come, go and move."""
    draw = random.Random(seed)
    settings = "--query-nodes", 1, "--set", "txn.batch_bytes=20kB", "--set", "txn.max_transaction_bytes=1MiB"
    with Mysql("--performance-schema=ON") as origin, Cutter(PORT) as cutter, Cluster(*settings) as cluster:
        client = cluster.connect()
        keys = dict(enumerate([TEXT_KEY, *KEYS]))
        for at, (first, second, a, b, key) in keys.items():
            values = ", ".join(f"({a(draw)}, {b(draw)}, {n}, repeat('x', 1000))" for n in range(3 * ROWS))
            origin.ask(f"""SET sql_mode = ''; CREATE TABLE t{at} (a {first} NOT NULL, b {second} NOT NULL, n int, body text, PRIMARY KEY ({key}));
                INSERT IGNORE INTO t{at} VALUES {values}; SET @extra = (SELECT n FROM t{at} ORDER BY n LIMIT 1 OFFSET {ROWS});
                DELETE FROM t{at} WHERE n >= @extra; ANALYZE TABLE t{at}""")
        tries = dict.fromkeys(keys, 0)

        def reply_bytes(request):
            found = re.search(rb"`body` FROM `shop`.`t(\d+)`", request)
            if not found:
                return math.inf
            at = int(found[1])
            tries[at] += 1
            _, _, a, b, *_ = keys[at]
            # The reader has its snapshot, so only the next sees these. It may be the last, so they are also followed.
            origin.ask(f"""SET sql_mode = ''; DELETE FROM t{at} WHERE n % 97 = {tries[at]}; UPDATE t{at} SET n = -n WHERE n % 89 = {tries[at]};
                UPDATE IGNORE t{at} SET a = {a(draw)}, b = {b(draw)} WHERE n = {tries[at] + 100};
                INSERT IGNORE INTO t{at} VALUES ({a(draw)}, {b(draw)}, {-tries[at]}, '')""")
            return draw.randint(220, 280) * 1000

        def sorts():
            return origin.ask("SELECT digest_text FROM performance_schema.events_statements_summary_by_digest WHERE sum_sort_rows AND digest_text LIKE '%FORCE INDEX%'")

        cutter.reply_bytes = reply_bytes
        for at in keys:
            client.execute(f"CREATE SOURCE s{at} FROM MYSQL '{cutter.url(URL)}' FOR TABLES (t{at})" + " WITH (shard_column = 'db')" * (at == 0))

        def unfinished():
            return {keys[at][:2]: it for at in keys if (it := state(client, f"s{at}")) != ("following", None)}

        assert happens(lambda: not unfinished() or max(tries.values()) > 12, 300) and not unfinished(), f"after {tries} tries: {unfinished()}"
        for at in keys:
            query = f"(SELECT n FROM t{at}) v"
            wanted = origin.ask(f"SELECT * FROM {query}")
            assert happens(lambda query=query, wanted=wanted: rows(client, query) == wanted, 60), f"the mirror with the key {keys[at][:2]} differs"
        assert min(tries.values()) > 1, f"not every copy was interrupted: {tries}"
        assert not sorts(), f"the server has sorted for {sorts()}"
        print(f"seed {seed}: {sum(tries.values())} tries", flush=True)


@case
def a_copy_ends_although_no_connection_outlasts_its_table():
    play(seed=1)


if __name__ == "__main__":
    for each in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        play(each)
