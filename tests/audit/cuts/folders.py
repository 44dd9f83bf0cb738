"""A client that loads folders as other programs save them, into a table with a plain `NUMERIC` key and a `CHECK`."""

import gzip

import history

from . import books

ROWS = 4000
REGIONS = ["eu", "us"]
ASKED_FOR = {("23514", "unpack")}


def row(n, zeros):
    """Both files of a region have every key. The later one spells it with more zeros, and wins."""
    return [f"{n}.5{'0' * zeros}", f"{n * 10**30 + zeros}.{'0' * (n % 25)}1", f'é; "{n}"']


def save(s3):
    """`good` has a byte order mark, semicolons, gzip, partitions and files to pass over. `bad` ends with a row that breaks the check."""
    for folder in ["good", "bad"]:
        files = {"_SUCCESS": b"", "_temporary/0.csv": b"no rows", "region=eu/.0.csv.crc": b"\xff"}
        for i, region in enumerate(REGIONS):
            for zeros, name in enumerate(["0.csv", "1.csv.gz"]):
                rows = [row(n, zeros) for n in range(i * ROWS, (i + 1) * ROWS)] + [["0", "-1", ""]] * (folder == "bad" and i * zeros)
                lines = ["x;k;note"] + [f'{x};{k};"{note.replace(chr(34), chr(34) * 2)}"' for k, x, note in rows]
                body = "\r\n".join(lines).encode("utf-8-sig")
                files[f"region={region}/{name}"] = gzip.compress(body) if name.endswith(".gz") else body
        for name, body in files.items():
            s3.put_object(Bucket="audit", Key=f"own/{folder}/{name}", Body=body)


def unpack(client):
    table = f"unpacked_{next(client.workload.ids)}"
    with client.operation("unpack", table=table, folder=client.rng.choice(["good", "good", "bad"])) as op:
        client.session.run(f"CREATE TABLE {table} (k NUMERIC PRIMARY KEY, x NUMERIC CHECK (x > 0), note TEXT, region TEXT)")
        with client.racing(op, 3):
            op.at_stake = True
            client.session.run(f"COPY {table} FROM 's3://audit/own/{op.folder}/' (FORMAT csv, HEADER, DETECT)")


ACTORS = [(unpack, "silt", 3)]


def check(ops, session):
    whole, empty = books.digest([[*row(n, 1), REGIONS[n // ROWS]] for n in range(len(REGIONS) * ROWS)]), books.digest([])
    yield from (("P85", f"a load broke a check: {op}") for op in history.ok(ops["unpack"]) if op.folder == "bad")
    for op in ops["unpack"]:
        if op.code == "23514" and op.folder == "good":
            yield "P85", f"rows that keep their check were refused: {op}"
        elif op.at_stake:
            found = books.digest(session.run(f"SELECT * FROM own.{op.table} ORDER BY k"))
            if found not in {"ok": [whole], "refused": [empty], "unknown": [whole, empty]}[op.outcome]:
                yield "P93", f"the table has {found} after {op}"
