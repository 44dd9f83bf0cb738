"""The transactions that race.

They leave out what `READ COMMITTED` itself lets go wrong. So no two write the same key without reading it, and a statement
reads rows that another could add only as part of a migration, which must notice them.
"""

import dataclasses
import itertools

COLUMNS = "id INT, a INT, price NUMERIC(6,2)"
KEYED = f"{COLUMNS}, PRIMARY KEY (id)"


class Write(str):
    """A statement that changes rows and nothing else."""


@dataclasses.dataclass
class Script:
    statements: list
    is_lone: bool
    # What comes with `BEGIN`. It uses nothing that the others use.
    opening: str = ""

    def messages(self):
        return self.statements if self.is_lone else [f"BEGIN; {self.opening}", *self.statements, "COMMIT"]


def writes(t, who, n):
    """`who` is the key of a row that exists from the start, and `n` is a number that nothing else has."""
    upsert = f"INSERT INTO {t} (id, a, price) VALUES ({who}, {n}, 1) ON CONFLICT (id) DO UPDATE SET a = EXCLUDED.a"
    return [
        [Write(f"INSERT INTO {t} (id, a) VALUES ({n}, {n})")],
        [Write(f"INSERT INTO {t} (id) VALUES ({n})")],
        [Write(upsert)],
        [Write(f"{upsert}, price = EXCLUDED.price")],
        [Write(f"UPDATE {t} SET a = {n} WHERE id = {who}")],
        [f"ALTER TABLE {t} ADD x INT", f"UPDATE {t} SET x = {n} WHERE id < 4"],
        [f"ALTER TABLE IF EXISTS {t} ADD c{n} BIGINT", Write(f"INSERT INTO {t} (id, c{n}) VALUES ({n}, {n})")],
    ]


def alterations(t, who, n):
    changes = [
        "DROP a, ADD a INT",
        "DROP a, ADD a INT DEFAULT 7",
        f"ADD c{n} TEXT",
        "ADD COLUMN IF NOT EXISTS b INT DEFAULT 3",
        "DROP COLUMN IF EXISTS price",
        "RENAME a TO b",
        "ALTER price TYPE NUMERIC(12,4)",
        f"ALTER price SET DEFAULT {who}.5",
        f"ALTER a SET DEFAULT {n}",
        "ALTER a SET NOT NULL",
        "ADD PRIMARY KEY (id)",
        f"DROP CONSTRAINT IF EXISTS {t}_pkey",
    ]
    exchange = [f"ALTER TABLE {t} RENAME {old} TO {new}" for old, new in [("a", "z"), ("price", "a"), ("z", "price")]]
    return [[f"ALTER TABLE {t} {change}"] for change in changes] + [exchange]


def tables(t, who, n):
    create = f"CREATE TABLE IF NOT EXISTS {t} ({COLUMNS})"
    return [
        [create],
        [create, f"ALTER TABLE {t} ADD PRIMARY KEY (id)", Write(f"INSERT INTO {t} (id) VALUES ({n})")],
        [create, f"ALTER TABLE {t} ALTER price SET NOT NULL"],
        [f"DROP TABLE IF EXISTS {t} CASCADE"],
        [f"DROP TABLE IF EXISTS {t}", f"CREATE TABLE {t} ({KEYED})"],
        [f"ALTER TABLE IF EXISTS {t} RENAME TO old"],
        [f"CREATE TABLE IF NOT EXISTS old (LIKE {t})"],
        ["DROP TABLE IF EXISTS old"],
        [f"ALTER TABLE {old} RENAME TO {new}" for old, new in [("t", "z"), ("u", "t"), ("z", "u")]],
        [f"TRUNCATE {t}"],
        [f"COMMENT ON TABLE {t} IS '{n}'"],
    ]


def migrations(t, who, n):
    copy = f"CREATE TABLE n{n} AS SELECT * FROM {t}"
    return [
        [f"ALTER TABLE {t} ADD cents INT", f"UPDATE {t} SET cents = a * 100", f"ALTER TABLE {t} DROP a"],
        [copy, f"DROP TABLE {t} CASCADE", f"ALTER TABLE n{n} RENAME TO {t}"],
        [copy, f"ALTER TABLE {t} RENAME TO o{n}", f"ALTER TABLE n{n} RENAME TO {t}"],
        [copy, f"TRUNCATE {t}"],
    ]


def views(t, who, n):
    return [
        [f"CREATE OR REPLACE VIEW v AS SELECT * FROM {t} WHERE id <> {who}"],
        [f"CREATE VIEW w{n} AS SELECT a FROM {t}"],
        [f"CREATE VIEW w{n} AS SELECT * FROM v"],
        ["DROP VIEW IF EXISTS v CASCADE"],
        ["ALTER VIEW IF EXISTS v RENAME TO w"],
    ]


def rights(t, who, n):
    return [
        [f"GRANT SELECT ON {t} TO @_ann"],
        [f"REVOKE ALL ON {t} FROM @_ann"],
        [f"ALTER TABLE {t} OWNER TO @_ann"],
        ["DROP ROLE IF EXISTS @_ann", "CREATE ROLE @_ann"],
        ["ALTER ROLE @_ann RENAME TO @_bob", "CREATE ROLE @_ann"],
        [f"CREATE ROLE @_r{n}", f"GRANT INSERT ON {t} TO @_r{n}"],
        [f"CREATE ROLE @_r{n}", f"CREATE SCHEMA IF NOT EXISTS @_s AUTHORIZATION @_r{n}"],
        ["DROP SCHEMA IF EXISTS @_s"],
    ]


def setup_of(chance):
    setup = ["CREATE ROLE @_ann", "CREATE TABLE notes (n INT)"]
    for number, table in enumerate("tu"):
        if chance.random() < 0.8:
            setup.append(f"CREATE TABLE {table} ({KEYED if chance.random() < 0.75 else COLUMNS})")
            setup.append(f"INSERT INTO {table} VALUES " + ", ".join(f"({id}, {id + number}, 2)" for id in (1, 2, 3)))
            if table == "t" and chance.random() < 0.3:
                setup.append("CREATE VIEW v AS SELECT * FROM t")
    return setup


def sequel_of(chance):
    """The same for a write whose block is already open when a table is altered."""
    setup = ["CREATE ROLE @_ann", "CREATE TABLE notes (n INT)", f"CREATE TABLE t ({KEYED})"]
    write, alteration = chance.choice(writes("t", 1, 10)[:4]), chance.choice(alterations("t", 2, 11)[: chance.choice([2, 99])])
    return setup, [Script(write, False, "INSERT INTO notes VALUES (1)"), Script(alteration, len(alteration) == 1)]


def move_of(chance):
    """The same for a write that is open across a migration whose statements each commit. Also says whether the write must commit."""
    setup = ["CREATE ROLE @_ann", "CREATE TABLE notes (n INT)", f"CREATE TABLE t ({chance.choice([KEYED, KEYED, COLUMNS])})"]
    setup.append("INSERT INTO t VALUES (1, 1, 2), (2, NULL, 2)")
    value = chance.choice(["NULL", "5"])
    choices = [f"INSERT INTO t (id, a) VALUES (3, {value})", "INSERT INTO t (id) VALUES (3)", "DELETE FROM t WHERE id = 1"]
    choices += [f"UPDATE t SET a = {value} WHERE id = {chance.choice([1, 2])}", "UPDATE t SET price = 9 WHERE id = 1"]
    add, drop = "ALTER TABLE t ADD b INT" + chance.choice(["", " DEFAULT 7"]), "ALTER TABLE t DROP a"
    copy = "UPDATE t SET b = " + chance.choice(["a", "coalesce(a, 0)", "(a IS NULL)::int"])
    moves = [[add, copy, drop], [add, copy, f"{drop}, ADD c INT"], [add, "ALTER TABLE t RENAME a TO z", "UPDATE t SET b = coalesce(z, 0)", "ALTER TABLE t DROP z"]]
    harmless = [[drop, add], [f"{add}, DROP a"], [add, "ALTER TABLE t DROP b"]]
    migration = chance.choice(moves * 2 + harmless)
    # Its second statement makes it notice the DDL so far.
    write = Script([Write(chance.choice(choices)), "INSERT INTO notes VALUES (1)"], False)
    return setup, [write, Script(migration, True)], migration in harmless


def race_of(chance):
    """Returns the statements that set a race up, and its scripts."""
    setup, numbers = setup_of(chance), itertools.count(10)
    count = chance.choice([2, 2, 2, 3])
    # A third transaction could read a table between another's ALTER and the commit of a write that came before that.
    kinds = [alterations, tables, migrations, views, rights] + [writes] * 3 * (count == 2) + [alterations]
    is_new = not any(it.startswith("CREATE TABLE t") for it in setup)
    # Copies of one migration make the same choices.
    seeds = [chance.random()] * count if chance.random() < (0.6 if is_new else 0.1) else [chance.random() for _ in range(count)]
    scripts = []
    for who, seed in enumerate(seeds, 1):
        own, statements = type(chance)(seed), []
        for place in range(own.choice([1, 1, 2, 3])):
            table = own.choice("tttttu")
            kind = tables if is_new and place == 0 else own.choice(kinds)
            choices = kind(table, who, next(numbers))
            # The earlier choices of each kind are the likelier.
            statements += choices[min(own.randrange(len(choices)) for _ in range(own.choice([1, 1, 3])))]
        is_lone = len(statements) == 1 and chance.random() < 0.3
        scripts.append(Script(statements, is_lone, chance.choice(["", "INSERT INTO notes VALUES (1)"])))
    return setup, scripts
