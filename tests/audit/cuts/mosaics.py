"""Writers that race to send large batches of many types to a table with a `version_column`, so that the log carries them by column.

A row follows from its key and its version, and so does whether it is a delete. A version gives each column one of several styles for the whole
batch: all null, constant, few words, hexadecimal, narrow or extreme. Each of those is stored in another way.
"""

import functools
import hashlib
import random
from collections import defaultdict

import history

KEYS, SHELVES = 60_000, 240
WORDS = ["", "a", "00", "paid", "fifteen letters", "sixteen letters!", "é€", "deadbeef0"]
FLOATS = ["0", "-0", "NaN", "Infinity", "-Infinity", "5e-324", "1.7976931348623157e+308", "0.1"]


def among(*values):
    return lambda n: str(values[n % len(values)])


def cents(n):
    return f"{'-' * (n < 0)}{abs(n) // 100}.{abs(n) % 100:02}"


def digits(n, most):
    return (f"{n:016x}" * 3)[: n % most]


# Each style takes 64 random bits to the text of a value.
STYLES = {
    "small SMALLINT": [among(-32768, 32767), lambda n: str(n % 3)],
    "big BIGINT": [among(-(2**63), 2**63 - 1, 0), *(lambda n, bits=bits: str(n % 2**bits - 7) for bits in (1, 13, 56, 57))],
    "flag BOOLEAN": [among("t", "f")],
    "share FLOAT8": [among(*FLOATS), lambda n: f"{n % 10**6}.5"],
    "price NUMERIC(38, 2)": [lambda n: cents(n % 10**6 - 500), lambda n: cents((n % 3 - 1) * (2**63 - 1 + n % 2)), lambda n: cents(n * 10**17)],
    "plain NUMERIC": [among("1", "1.0", "1.00", "-0.000001", "123456789012345678901234567890"), lambda n: cents(n % 10**9)],
    "word TEXT": [among(*WORDS), among(*WORDS[:5]), lambda n: digits(n, 41), lambda n: digits(n, 41) + "g" * (n % 500 == 0), lambda n: "x" * (n % 300)],
    "bytes BYTEA": [among("\\x", "\\x00", "\\x0000", "\\x6100"), lambda n: "\\x" + digits(n, 41).encode().hex()],
    "id UUID": [lambda n: f"{n >> 32:08x}-0000-0000-0000-{n % 2**48:012x}"],
    "day DATE": [among("infinity", "-infinity", "2027-01-01"), lambda n: f"{1000 + n % 9000}-02-28"],
    "at TIMESTAMP": [lambda n: f"2027-01-01 00:00:{n % 60:02}.{n % 10**5:05}1", among("infinity", "0001-01-01 00:00:00")],
}
NAMES = ", ".join(["shelf", "name", "version", *(column.split()[0] for column in STYLES)])
TABLES = f"""CREATE TABLE mosaic (shelf INT, name TEXT, version BIGINT, {", ".join(STYLES)}, PRIMARY KEY (name, shelf))
    WITH (version_column = 'version', tablets = 3, order_by = 'shelf')"""


def name_of(k):
    return f"{k // SHELVES:x}" if k % 3 else f"{k // SHELVES:020x}"


@functools.cache
def styles_of(version):
    """For each column, a style and in how many of 16 rows it is null."""
    rng = random.Random(version)
    styles = [rng.choice([*styles, among(styles[0](version))]) for styles in STYLES.values()]
    return [(style, rng.choice([0, 0, 0, 1, 15, 16])) for style in styles]


def row_of(k, version):
    """It is `None` for a delete."""
    bits = hashlib.shake_128(f"{k} {version}".encode()).digest(9 * len(STYLES) + 1)
    if bits[-1] < (256 if version % 23 == 0 else 30 * (version % 2)):
        return None
    drawn = lambda at: int.from_bytes(bits[9 * at + 1 : 9 * at + 9], "big")
    return [None if bits[9 * at] % 16 < nulls else style(drawn(at)) for at, (style, nulls) in enumerate(styles_of(version))]


def line_of(k, version):
    row = row_of(k, version)
    values = ["\\N" if value is None else value.replace("\\", "\\\\") for value in row or [None] * len(STYLES)]
    return "\t".join([str(k % SHELVES), name_of(k), str(version), *values, "f\n" if row else "t\n"])


def write(client):
    rng, version = client.rng, next(client.workload.ids)
    skew, size = rng.choice([1, 5]), rng.choice([2, 47, 48, 64, 65, 300, 300, 3000])
    keys = [int(rng.random() ** skew * KEYS) for _ in range(size)]
    data = "".join(line_of(k, version) for k in keys).encode()
    with client.operation("mosaic write", version=version, keys=keys) as op:
        op.at_stake = True
        client.session.run(f"COPY mosaic ({NAMES}, _deleted) FROM STDIN", copy_data=data)


def read(client):
    """A shelf is scanned, or some of its keys are looked up."""
    shelf = int(client.rng.random() ** 2 * SHELVES)
    keys, test = range(shelf, KEYS, SHELVES), "true"
    if client.rng.random() < 0.3:
        keys = client.rng.sample(keys, 12)
        test = f"name IN ({', '.join(repr(name_of(k)) for k in keys)})"
    with client.operation("mosaic read", keys=keys) as op:
        rows = client.session.run(f"SELECT {NAMES} FROM mosaic WHERE shelf = {shelf} AND {test}")
        rows = [(int(name, 16) * SHELVES + shelf, int(version), values) for _, name, version, *values in rows]
        op.versions, op.rows = {k: version for k, version, _ in rows}, len(rows)
        op.changed = [(k, version, values) for k, version, values in rows if values != row_of(k, version)][:3]


ACTORS = [(write, 0.25)] * 3 + [(read, 0.2)]


def check(ops):
    writes, reads = defaultdict(list), history.ok(ops["mosaic read"])
    for op in history.possible(ops["mosaic write"]):
        for k in op.keys:
            writes[k].append(op)
    floors = {k: history.HighWater((op.end, op.version) for op in history.ok(some)) for k, some in writes.items()}
    for op in reads:
        said = f"in a read of {op.ip} at {op.start:.1f}"
        yield from (("P21", f"key {k} at version {version} is {values}, and not {row_of(k, version)}, {said}") for k, version, values in op.changed)
        if op.rows != len(op.versions):
            yield "P14", f"a key of the mosaic has two rows {said}"
        for k in op.keys:
            floor, found = floors[k].before(op.start) if k in floors else 0, op.versions.get(k)
            allowed = {write.version for write in writes.get(k, []) if write.start < op.end and write.version >= floor}
            if found is None and floor and all(row_of(k, version) for version in allowed):
                yield "P1", f"key {k} is absent, though version {floor} was acknowledged, {said}"
            elif found is not None and found not in allowed:
                yield "P33" if found < floor else "P45", f"key {k} has version {found}, and not one of {sorted(allowed)}, {said}"
