"""Three small tables of awkward values, with a history: some rows folded, some dead, some older than their columns."""

# Few values of each type, so that joins match and groups have several rows.
VALUES = {
    "int": ["0", "1", "2", "3", "5", "7", "-1", "-7", "10", "100"],
    "big": ["0", "1", "2", "3", "-5", "100", "2147483648", "-3000000000", "9007199254740993"],
    "num": ["0.00", "1.00", "0.50", "1.50", "2.50", "-2.50", "-0.05", "3.14", "99.99", "12345.67"],
    "float": [f"'{x}'::float8" for x in "0 -0 1 0.5 1.5 2.5 -2.5 3 100.25 NaN Infinity -Infinity".split()],
    "text": ["''", "'a'", "'A'", "'ab'", "'abc'", "'b'", "' a b '", "'a%'", "'a_c'", "'a,b,c'", "'12'", "'né€'", "'a long text, of many bytes'"],
    "bool": ["true", "false"],
    "date": [f"DATE '{x}'" for x in "2024-01-31 2024-02-29 2024-03-10 2024-11-03 2023-01-01 2024-12-30 1969-12-31 2000-01-01".split()],
    "ts": [f"TIMESTAMP '{x}'" for x in [
        "2024-01-31 00:00", "2024-02-29 23:59:59.999999", "2024-03-10 02:30", "2024-03-09 12:00", "2024-11-03 01:30",
        "2023-01-01 12:34:56.5", "1969-12-31 23:59:58.25", "2024-12-30 08:00"]],
    "tz": [f"TIMESTAMPTZ '{x}'" for x in [
        "2024-01-31 00:00+00", "2024-03-10 07:30+00", "2024-03-09 17:00+00", "2024-11-03 05:30+00", "2024-11-03 06:30+00",
        "2023-01-01 03:04:05.678+00", "1969-12-31 23:00+00"]],
    "span": [f"INTERVAL '{x}'" for x in ["1 day", "25 hours", "1 month", "45 days", "-90 minutes", "1 year 2 days", "1.5 seconds", "-3 days"]],
    "uuid": [f"'{x * 8}-0000-4000-8000-00000000000{x}'::uuid" for x in "07af"],
    "json": [f"'{x}'::jsonb" for x in ['{"a": 1, "b": "x"}', '{"b": {"a": [1, 2]}, "a": null}', '[1, "a", {"a": 2.50}]', '"a"', "null", "{}"]],
}

# A column's name, its declaration, and its kind in the grammar.
COLUMNS = [
    ("id", "INT PRIMARY KEY", "int"), ("k", "INT NOT NULL", "int"), ("i", "INT", "int"), ("h", "SMALLINT", "int"),
    ("g", "BIGINT", "big"), ("n", "NUMERIC(12,2)", "num"), ("m", "NUMERIC(18,4)", "num"), ("f", "DOUBLE PRECISION", "float"),
    ("r", "REAL", "float"), ("s", "TEXT", "text"), ("v", "VARCHAR(40)", "text"), ("b", "BOOLEAN", "bool"), ("d", "DATE", "date"),
    ("t", "TIMESTAMP", "ts"), ("z", "TIMESTAMPTZ", "tz"), ("u", "UUID", "uuid"), ("j", "JSONB", "json"),
]
ADDED = ("late", "INT DEFAULT 7", "int")


def tables(seed, scale):
    """Their names and sizes. Each seed has its own, so that seeds can run side by side."""
    return {f"a{seed}": 24 * scale, f"b{seed}": 12 * scale, f"c{seed}": 4}


def history(random, sizes):
    """Three lists of statements, to be run with a fold between them. The options after WITH are only for Silt."""
    def value(declaration, kind):
        return "NULL" if "NOT NULL" not in declaration and random.random() < 0.2 else random.choice(VALUES[kind])

    def insert(table, ids, columns):
        rows = (", ".join([str(id)] + [value(*column[1:]) for column in columns[1:]]) for id in ids)
        return f"INSERT INTO {table} ({', '.join(column[0] for column in columns)}) VALUES ({'), ('.join(rows)})"

    def changes(table):
        name, *column = random.choice(COLUMNS[1:])
        yield f"UPDATE {table} SET {name} = {value(*column)} WHERE id % 4 = {random.randrange(4)}"
        yield f"DELETE FROM {table} WHERE id % 9 = {random.randrange(9)}"

    first, second, third = [], [], []
    declarations = ", ".join(f"{name} {declaration}" for name, declaration, _ in COLUMNS).replace("BIGINT", "INT")
    for table, rows in sizes.items():
        options = f"order_by = '{random.choice(['id', 'k', 'd', 's'])}', tablets = {random.choice([1, 3])}"
        first += [f"DROP TABLE IF EXISTS {table}", f"CREATE TABLE {table} (gone TEXT, {declarations}) WITH ({options})"]
        first += [insert(table, range(rows // 2), [column for column in COLUMNS if column[0] != "g"]), f"UPDATE {table} SET g = i"]
        second += [f"ALTER TABLE {table} {change}" for change in ["ALTER COLUMN g TYPE BIGINT", "DROP COLUMN gone", f"ADD COLUMN {ADDED[0]} {ADDED[1]}"]]
        second += [insert(table, range(rows // 2, rows * 3 // 4), COLUMNS + [ADDED]), *changes(table)]
        if random.random() < 0.8:
            third += [insert(table, range(rows * 3 // 4, rows), COLUMNS + [ADDED]), *changes(table)]
    return first, second, third
