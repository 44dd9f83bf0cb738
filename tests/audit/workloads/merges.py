"""`MERGE`s race each other and `ON CONFLICT` to make the same rows and append to them. The record is checked as that of `lists`."""

from history import ok

from . import lists

TABLES = ["CREATE TABLE merged (k BIGINT PRIMARY KEY, items TEXT)"]

MERGE = "MERGE INTO merged t USING (VALUES (%(k)s::bigint, %(item)s::text)) s (k, item) ON {} "
APPEND = "WHEN MATCHED THEN UPDATE SET items = t.items || s.item "
INSERT = "WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.item)"
# Each with the append of `lists` that it must behave like.
STATEMENTS = [
    ("upsert", MERGE.format("t.k = s.k") + APPEND + INSERT),
    ("upsert", MERGE.format("t.k + 0 = s.k") + APPEND + INSERT),
    ("update", MERGE.format("t.k = s.k") + APPEND),
    ("claim", MERGE.format("t.k = s.k") + INSERT),
    ("upsert", lists.APPENDS["upsert"].replace("lists", "merged")),
]


def merge(client):
    for n in client.rounds(0.02):
        (how, sql), is_lone = client.random.choice(STATEMENTS), client.random.random() < 0.8
        kind = "merge" if is_lone else "merge in a block"
        with client.operation(kind, k=lists.hot_key(client), item=f"{client.name}.{n}", how=how, count=None) as op:
            if not is_lone:
                client.run("BEGIN")
            client.at_stake = is_lone
            op.count = client.run(sql, {"k": op.k, "item": op.item + " "})
            if not is_lone:
                client.commit()


def read(client):
    for n in client.rounds(0.05):
        with client.operation("merge read", k=None if n % 400 == 1 else lists.hot_key(client)) as op:
            op.rows = client.query("SELECT k, items FROM merged" + ("" if op.k is None else f" WHERE k = {op.k}"))


WRITERS = [merge] * 3
READERS = [read]


def check(ops):
    return lists.check({"append": ops["merge"] + ops["merge in a block"], "list read": ok(ops["merge read"])})
