"""Quick writers, which keep their nodes busy, and readers and backups, which must have all that those were told is written."""

import hashlib
import itertools
import os
import subprocess

import history
import network
from harness import Cluster

from .hasty import send_whole

TABLES = """CREATE TABLE trail (id INT, i INT, x NUMERIC, f FLOAT, pad TEXT) WITH (tablets = 6, order_by = 'id');
    CREATE TABLE stubs (id INT PRIMARY KEY, size INT) WITH (tablets = 6);"""
PART = 300
# Each write's number of rows by its stub, in all, and with the right values.
READ = """SELECT id, sum(size), sum(found), sum(sound) FROM (SELECT id, size, 0 AS found, 0 AS sound FROM own.stubs UNION ALL
    SELECT id, 0, 1, (x::text = i || '.50' AND f IS NOT DISTINCT FROM nullif(i % 3, 0) AND pad = left(md5(i::text), i % 33))::int FROM own.trail) t
    WHERE {} GROUP BY id"""
TAILS = [f"\t{i}\t{i}.50\t{i % 3 or chr(92) + 'N'}\t{hashlib.md5(str(i).encode()).hexdigest()[: i % 33]}\n" for i in range(3000)]


def write(client):
    id, size = next(client.workload.trail_ids), client.rng.choices([1, 4, 300, 3000], [200, 200, 3, 1])[0]
    with client.operation("trail", id=id, size=size) as op:
        op.at_stake, client.workload.latest = True, id
        data = "".join(f"{id}{tail}" for tail in TAILS[:size]).encode()
        send_whole(client.session, "BEGIN", "COPY trail FROM STDIN", data, f"INSERT INTO stubs VALUES ({id}, {size})", "COMMIT")


def items(rows):
    return {int(id): list(map(int, counts)) for id, *counts in rows}


def read(client):
    last = max(0, client.workload.latest - 20) // PART
    with client.operation("trail read", part=client.rng.choice([last, last, client.rng.randint(0, last)])) as op:
        op.items = items(client.session.run(READ.format(f"id >= {op.part * PART} AND id < {(op.part + 1) * PART}")))


def command(cluster, *line, patience=90):
    keys = {"AWS_ACCESS_KEY_ID": "silt", "AWS_SECRET_ACCESS_KEY": "silt", "AWS_REGION": "us-east-1"}
    environment = os.environ | keys | {"AWS_ENDPOINT_URL": f"http://{cluster.store.ip}:9000"}
    try:
        done = subprocess.run([network.SILT, *map(str, line)], env=environment, capture_output=True, text=True, timeout=patience, check=False)
    except subprocess.TimeoutExpired:
        return "killed"
    return done.returncode and (done.stdout + done.stderr)[-400:]


def back_up(client):
    """Some are killed half-way. After each, the place must be sound, and a copy of it is kept to restore."""
    cluster, ops = client.workload.cluster, client.workload.ops
    place, url = cluster.dir / "disks/backup", f"postgresql://silt@{client.session.ip}:5432"
    with client.operation("backup", part=None, damage=None, copy=None, build=network.SILT) as op:
        patience = client.rng.choice([40, 40, client.rng.uniform(0.2, 4)])
        op.failure = command(cluster, "backup", "--url", url, "--to", place, "--keep", client.rng.randint(1, 2), patience=patience)
        if good := [it for it in ops if it.kind == "backup" and not it.failure]:
            op.damage, op.copy, op.due_at = command(cluster, "check", "--from", place), f"{place}-{op.start}", good[-1].start
            subprocess.run(["cp", "-al", place, op.copy], check=True)


def restore(op):
    restored = Cluster("--query-nodes", 1)
    restored.silt("restore", "--from", op.copy, *restored.options)
    with restored:
        return history.Op(start=op.due_at, end=op.end, part=None, copy=op.copy), items(restored.connect().execute(READ.format("true")))


def check(ops, last_read, rng):
    yield from (("P110", f"a backup is damaged: {op}") for op in ops["backup"] if op.damage)
    copies = history.group((op for op in ops["backup"] if op.copy), lambda op: (bool(op.failure), op.build))
    reads = [(op, vars(op).pop("items")) for op in [*history.ok(ops["trail read"]), last_read]]
    reads += [restore(rng.choice(some)) for some in copies.values()]
    writes = [(op, op.id, [op.size] * 3) for op in ops["trail"]]
    for kind, what, op in itertools.islice(history.growing("the trail", writes, reads, lambda id: id // PART), 100):
        yield "P110" if hasattr(op, "copy") else {"lost or stale": "P1", "never written": "P45"}.get(kind, "P13"), f"{what}: {op}"
