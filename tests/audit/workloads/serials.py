"""Values are drawn from a `BIGSERIAL` key and an identity column, by inserts, by inserts that are rolled back, and by `nextval`.

A squatter inserts keys that the sequence is about to give. An insert that then meets one must fail, and leave the squatter's row alone.
"""

from collections import Counter

from history import growing, ok

PARTS = 16

TABLES = ["CREATE TABLE tickets (id BIGSERIAL PRIMARY KEY, stub BIGINT GENERATED ALWAYS AS IDENTITY, holder BIGINT)"]


def draw(writer):
    def actor(client):
        for n in client.rounds(0.03):
            holder, rows = n * 4 + writer, client.random.choice([1, 1, 2, 9])
            how = client.random.choice(["lone", "lone", "copy", "merge", "commit", "rollback"])
            with client.operation("ticket", holder=holder, size=rows, how=how, given=[]) as op:
                if how in ("commit", "rollback"):
                    client.run("BEGIN")
                client.at_stake = how not in ("commit", "rollback")
                if how == "copy":
                    client.copy("tickets (holder)", [[holder]] * rows)
                elif how == "merge":
                    client.run(f"""MERGE INTO tickets t USING (SELECT -i AS id FROM generate_series(1, {rows}) i) s
                                   ON t.id = s.id WHEN NOT MATCHED THEN INSERT (holder) VALUES ({holder})""")
                else:
                    values = ", ".join(["(%s)"] * rows)
                    op.given = client.query(
                        f"INSERT INTO tickets (holder) VALUES {values} RETURNING id, stub", [holder] * rows
                    )
                if how in ("commit", "rollback"):
                    client.commit(how)

    return actor


def squat(client):
    for n in client.rounds(0.1):
        with client.operation("nextval") as op:
            [[op.value]] = client.query("SELECT nextval('tickets_id_seq')")
        if op.outcome == "ok":
            with client.operation("squat", holder=n * 4 + 3, id=op.value + client.random.randint(1, 4), count=None) as op:
                sql = "INSERT INTO tickets (id, holder) VALUES (%s, %s) ON CONFLICT DO NOTHING"
                op.count = client.commit(sql, (op.id, op.holder))


def read(client):
    for n in client.rounds(0.3):
        part = None if n % 100 == 1 else client.random.randrange(PARTS)
        with client.operation("ticket read", part=part) as op:
            where = "" if part is None else f"WHERE holder / 4 % {PARTS} = {part}"
            op.rows = client.query(f"SELECT holder, id, stub FROM tickets {where}")


WRITERS = [draw(0), draw(1), squat]
READERS = [read]


def check(ops):
    writes = [(op, op.holder, op.size) for op in ops["ticket"] if op.how != "rollback"]
    writes += [(op, op.holder, 1) for op in ops["squat"] if op.count != 0]
    reads = [(op, Counter(holder for holder, _, _ in op.rows)) for op in ok(ops["ticket read"])]
    yield from growing("tickets", writes, reads, lambda holder: holder // 4 % PARTS)

    # A value counts as given once any client has seen it, whatever became of its transaction.
    squatters = {op.holder for op in ops["squat"]}
    sightings = [(op, [op.holder, *row]) for op in ops["ticket"] for row in op.given]
    sightings += [(op, row) for op, _ in reads for row in op.rows]
    sightings += [(op, [("nextval", op.start), op.value, None]) for op in ok(ops["nextval"])]
    owners = {}
    for op, (holder, id, stub) in sightings:
        for column, value in [("id", None if holder in squatters else id), ("stub", stub)]:
            if value is not None and owners.setdefault((column, value), (holder, id, stub)) != (holder, id, stub):
                yield "never given twice", f"{column} {value} went to {owners[column, value]} and to {holder}", op
    squatted = {op.id for op in ops["squat"] if op.outcome != "refused" and op.count != 0}
    for op in ops["ticket"]:
        if op.code == "23505" and (not squatted or op.given and not squatted & {id for id, _ in op.given}):
            yield "never given twice", "a generated key existed, although no client had chosen it", op
