"""Subqueries whose aliases, columns, tables and WITH queries all draw on the same few names."""

from queries import Generator, Node

COLUMNS = ["id", "x", "y", "z"]
TABLES = {"p": ["id", "x", "y"], "q": ["id", "x", "z"]}
ROWS = """
CREATE TABLE p (id INT PRIMARY KEY, x INT, y INT);
INSERT INTO p VALUES (1, 3, NULL), (2, 1, 2), (3, 1, 5), (4, NULL, 1), (5, 2, 2);
CREATE TABLE q (id INT PRIMARY KEY, x INT, z INT);
INSERT INTO q VALUES (1, 2, 4), (2, NULL, 1), (4, 1, 1), (6, 2, NULL)
"""


class Names(Generator):
    """A scope is a list of aliases, each with its columns. Many queries are not valid, and PostgreSQL sorts those out."""

    def statement(self):
        return Node(self.query([], TABLES, self.pick([0, 1, 1, 2, 2]), self.random.randint(1, 2), top=True)[0])

    def column(self, scopes):
        tables = scopes[-1] if scopes[-1] and self.chance(0.7) else [table for scope in scopes for table in scope]
        if not tables:
            return "1"
        alias, columns = self.pick(tables)
        return f"{alias}." * self.chance(0.5) + self.pick(columns)

    def value(self, scopes, tables, depth):
        if depth > 0 and self.chance(0.12):
            return f"({self.query(scopes, tables, depth - 1, 1, scalar=True)[0]})"
        a, b = self.column(scopes), self.column(scopes)
        return self.pick([a] * 7 + [f"-{a}", f"{a} + {b}", f"coalesce({a}, 0)"])

    def condition(self, scopes, tables, depth):
        if depth > 0 and self.chance(0.25):
            test = self.pick(["EXISTS", "NOT EXISTS"] + [f"{self.column(scopes)} {word}" for word in ("IN", "NOT IN", "> ALL")])
            return f"{test} ({self.query(scopes, tables, depth - 1, 1)[0]})"
        return f"{self.value(scopes, tables, depth - 1)} {self.pick(['=', '=', '<', '<>', 'IS NOT DISTINCT FROM'])} {self.value(scopes, tables, depth - 1)}"

    def item(self, scopes, tables, depth, before):
        used = [alias for alias, _ in before]
        alias = self.pick([name for name in "pqtuw" if name not in used])
        if depth > 0 and self.chance(0.25):
            lateral = bool(before) and self.chance(0.5)
            text, columns = self.query(scopes + [before] * lateral, tables, depth - 1, self.random.randint(1, 2))
            return f"{'LATERAL ' * lateral}({text}) {alias}", (alias, columns)
        name = self.pick(list(tables))
        alias = name if name not in used and self.chance(0.6) else alias
        return f"{name} {alias}", (alias, tables[name])

    def query(self, scopes, tables, depth, width, scalar=False, top=False):
        head, source, local = "", "", []
        if depth > 0 and self.chance(0.2):
            (text, columns), name = self.query(scopes, tables, depth - 1, self.random.randint(1, 2)), self.pick("ttuwp")
            head, tables = f"WITH {name} AS ({text}) ", {**tables, name: columns}
        while (not local and (top or self.chance(0.88))) or (0 < len(local) < 3 and self.chance(0.3)):
            text, table = self.item(scopes, tables, depth, local)
            local = local + [table]
            if len(local) == 1:
                source = f" FROM {text}"
            else:
                on = f"USING ({self.pick(table[1])})" if self.chance(0.4) else f"ON {self.condition(scopes + [local], tables, depth - 1)}"
                source += f", {text}" if self.chance(0.15) else f" {self.pick(['', 'LEFT', 'LEFT', 'RIGHT', 'FULL'])} JOIN {text} {on}"
        scopes, names = scopes + [local], self.random.sample(COLUMNS, width)
        source += f" WHERE {self.condition(scopes, tables, depth)}" * self.chance(0.45)
        if self.chance(0.3):
            key = self.column(scopes)
            values = [self.pick([key, f"{key} % 2", "count(*)", f"max({self.column(scopes)})"]) for _ in names]
            source += f" GROUP BY {self.pick([key, key, self.pick(names)])}" + f" HAVING {self.pick([key, self.pick(COLUMNS), 'count(*)'])} > 1" * self.chance(0.3)
        else:
            values = [self.value(scopes, tables, depth) for _ in names]
        text = f"{head}SELECT {'DISTINCT ' * self.chance(0.08)}{', '.join(map(' AS '.join, zip(values, names)))}{source}"
        if scalar or top or self.chance(0.15):
            key = self.pick([self.pick(COLUMNS), self.pick(names), f"{self.pick(COLUMNS)} + 0", self.value(scopes, tables, depth - 1)])
            text += f" ORDER BY {key}{self.pick(['', ' DESC'])}, {', '.join(str(i + 1) for i in range(width))}"
            text += " LIMIT 1" if scalar else " LIMIT 2" * self.chance(0.4)
        return text, names
