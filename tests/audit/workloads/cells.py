"""Racing partial upserts. Each writer counts up in its own column of the same rows; no other may set it back."""

from functools import partial

from history import group, ok, rising

COLUMNS, KEYS = 3, 40

TABLES = ["CREATE TABLE cells (k INT PRIMARY KEY, c0 BIGINT, c1 BIGINT, c2 BIGINT) WITH (order_by = 'c0', tablets = 2)"]


def write(column, client):
    for n in client.rounds(0.005):
        # Some keys are hot, and others rest long enough to be folded.
        keys = list({int(KEYS * client.random.random() ** 6) for _ in range(2)})
        with client.operation("cell", column=column, keys=keys, n=n):
            rows = ", ".join(f"({k}, {n})" for k in keys)
            client.commit(
                f"INSERT INTO cells (k, c{column}) VALUES {rows} ON CONFLICT (k) DO UPDATE SET c{column} = EXCLUDED.c{column}"
            )


def read(client):
    for _ in client.rounds(0.05):
        with client.operation("cell read") as op:
            op.rows = client.query("SELECT k, c0, c1, c2 FROM cells")


WRITERS = [partial(write, column) for column in range(COLUMNS)]
READERS = [read]


def check(ops):
    writes = group(((op, k) for op in ops["cell"] for k in op.keys), lambda write: (write[1], write[0].column))
    reads = [(op, {k: row for k, *row in op.rows}) for op in ok(ops["cell read"])]
    for op, rows in reads:
        if len(rows) != len(op.rows):
            yield "one version a key", "a key came twice", op
    for (k, column), sent in writes.items():
        # A write of unknown outcome may land after later ones, so reading its value proves nothing.
        late = {op.n for op, _ in sent if op.outcome == "unknown"}
        seen = [(op, rows.get(k, [0] * COLUMNS)[column] or 0) for op, rows in reads]
        yield from rising(
            f"c{column} of {k}", [(op, op.n) for op, _ in sent], [read for read in seen if read[1] not in late]
        )
