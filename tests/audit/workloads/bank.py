"""Transfers between two tables, by read-modify-write inside `BEGIN`. The total never changes."""

from history import ok

ACCOUNTS = 8

TABLES = [
    statement
    for table in ("checking", "savings")
    for statement in (
        f"CREATE TABLE {table} (id INT PRIMARY KEY, balance NUMERIC(18, 0))",
        f"INSERT INTO {table} VALUES " + ", ".join(f"({id}, 0)" for id in range(ACCOUNTS)),
    )
]


def transfer(client):
    for _ in client.rounds(0.01):
        amount = client.random.randint(-1000, 1000)
        with client.operation("transfer") as op:
            client.run("BEGIN")
            op.counts = [
                client.run(
                    f"UPDATE {table} SET balance = balance + %s WHERE id = %s",
                    (change, client.random.randrange(ACCOUNTS)),
                )
                for table, change in [("checking", amount), ("savings", -amount)]
            ]
            client.commit()


def read(client):
    for _ in client.rounds(0.02):
        with client.operation("total") as op:
            op.rows = client.query("""SELECT count(*), sum(c.balance + s.balance) + (SELECT sum(balance) FROM savings)
                                      + (SELECT sum(balance) FROM checking) FROM checking c JOIN savings s USING (id)""")


WRITERS = [transfer] * 2
READERS = [read]


def check(ops):
    for op in ok(ops["total"]):
        if op.rows != [[ACCOUNTS, 0]]:
            yield "one snapshot", "money or accounts came or went", op
    for op in ok(ops["transfer"]):
        if op.counts != [1, 1]:
            yield "row counts", "each update names one row", op
