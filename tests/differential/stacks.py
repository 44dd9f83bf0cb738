"""Joins, groups, windows, sorts, limits and unions on top of each other, as dbt models and BI tools nest them.

Every value is an integer, and the columns of every table and subquery are called c0, c1 and c2. So any subquery can stand in
for another of its width, which lets a query shrink. Each query has one right answer: whatever cuts or numbers rows is ordered by
all their columns.
"""

from queries import Generator, Node, listed

LARGE = "large"
COLUMNS = ["c0", "c1", "c2"]
FRAME = "BETWEEN {UNBOUNDED PRECEDING|2 PRECEDING|1 PRECEDING|CURRENT ROW} AND {CURRENT ROW|1 FOLLOWING|UNBOUNDED FOLLOWING}"
VALUES = ["{a}"] * 12 + [
    "(- {a})", "({a} + {a})", "({a} + 1)", "coalesce({a}, 0)", "{0|1|2}", "({a} % 2)", "abs({a} - 2)", "{a}::bigint", "nullif({a}, 1)",
    "CASE WHEN {a} > 1 THEN {a} END", "({a} IS NULL)::int", "greatest({a}, {a})", "NULL::int",
]
CONDITIONS = [
    "{a} = {1|2}", "{a} = {1|2}", "{a} <= 2", "{a} > 1", "{a} = {a}", "{a} < {a}", "{a} IS {|NOT }NULL", "{a} {|NOT }IN (1, 2)",
    "({a} = 1 OR {a} IS NULL)", "{a} IS {|NOT }DISTINCT FROM {a}", "({a} = {a} AND {a} = 1)", "coalesce({a}, 0) < 2", "{a} % 2 = 1",
]
TOTALS = ["sum({a})", "{min|max}({a})", "count(*)", "count({a})"]


def digest(text):
    """An integer that stands for a text or an array."""
    return Node("ascii(md5((", text, ")::text))")


class Stacks(Generator):
    """A relation is a FROM item and its columns. A query names at most one table that has many rows, so that joins stay small."""

    def __init__(self, random, tables):
        super().__init__(random, tables)
        self.common, self.is_large = [], LARGE in tables

    def statement(self):
        return self.query(self.pick([1, 2, 2, 3]), self.pick([1, 2, 2, 3, 3]), is_sorted=self.chance(0.8))

    def of(self, templates, columns):
        return self.fill(self.pick(templates), a=lambda: self.pick(columns))

    def scalar(self, columns):
        return Node(self.of(VALUES, columns), simpler=columns[:1])

    def key(self, columns):
        """A value that is not a bare number, which would be taken for a position."""
        value = str(self.scalar(columns))
        return value if "." in value else self.pick(columns)

    def total_order(self, columns):
        return self.order(self.random.sample(columns, len(columns)))

    def total(self, columns):
        a, roll = self.pick(columns), self.random.random()
        if roll < 0.1:
            call = self.pick([f"array_agg({a}", f"string_agg({a}::text, ','"])
            return digest(Node(call, " ORDER BY ", self.maybe(0.6, self.order([self.key(columns)]), ", "), self.order([a]), ")"))
        call = self.of(TOTALS + ["{count|sum}(DISTINCT {a})"], columns)
        return Node(call, self.maybe(0.15, " FILTER (WHERE ", self.of(CONDITIONS, columns), ")"))

    def window_call(self, columns, tells_peers_apart):
        keys = [self.key(columns) for _ in range(self.pick([0, 1, 1, 1, 2]))]
        partition = self.maybe(bool(keys), "PARTITION BY ", ", ".join(keys), " ")
        if not tells_peers_apart:
            frame = self.maybe(0.25, self.fill(" {RANGE|GROUPS} " + FRAME))
            order = self.maybe(0.7, "ORDER BY ", self.order([self.key(columns)]), frame)
            return Node(self.of(TOTALS + ["{rank|dense_rank}()"], columns), " OVER (", partition, order, ")")
        over = Node(" OVER (", partition, "ORDER BY ", self.total_order(columns), self.maybe(0.5, self.fill(" ROWS " + FRAME)), ")")
        if self.chance(0.1) and not self.is_large:
            return digest(Node(f"array_agg({self.pick(columns)})", over))
        return Node(self.of(TOTALS + ["row_number()", "row_number()", "{lag|lead}({a})", "{first|last}_value({a})", "ntile(2)"], columns), over)

    def table(self):
        name = LARGE if LARGE in self.tables else self.pick(self.tables)
        if name == LARGE:
            self.tables.remove(LARGE)
        return name

    def relation(self, depth):
        alias, roll, width = self.name(), self.random.random(), 3
        if self.common and roll < 0.6:
            text, width = self.pick(self.common)
        elif depth > 0:
            width = self.pick([1, 2, 2, 3, 3])
            text = Node("(", self.query(width, depth, is_sorted=self.chance(0.35)), ")", simpler=self.tables[:1])
        elif roll > 0.95:
            return self.fill(f"generate_series({{1, 4|3, 0, -1}}) {alias} (c0)"), [f"{alias}.c0"]
        elif roll > 0.92:
            return f"(VALUES (1, 2), (2, NULL), (1, 2), (0, 1)) {alias} (c0, c1)", [f"{alias}.c0", f"{alias}.c1"]
        else:
            text = self.table()
        return Node(text, f" {alias}"), [f"{alias}.{column}" for column in COLUMNS[:width]]

    def equality(self, ours, theirs):
        def pair():
            return self.fill(f"{self.pick(ours)} = {self.pick(theirs)}")
        return Node(pair(), self.maybe(0.2, " AND ", pair()), self.maybe(0.2, " AND ", self.of(CONDITIONS, ours + theirs)))

    def filter(self, columns, depth):
        if self.chance(0.7):
            return self.of(CONDITIONS, columns)
        other, theirs = self.relation(self.random.randint(0, depth - 1))
        a, b, matched = self.pick(columns), self.pick(theirs), Node(" FROM ", other, " WHERE ", self.equality(columns, theirs), ")")
        test = self.pick([
            Node(self.fill("{|NOT }EXISTS (SELECT 1"), matched),
            Node(a, self.fill(f" {{|NOT }}IN (SELECT {b} FROM "), other, self.maybe(0.2, " ORDER BY 1 LIMIT 2"), ")"),
            Node(f"{a} >= (SELECT ", self.of(TOTALS, theirs), matched),
            Node(f"{a} >= (SELECT {b} FROM ", other, " ORDER BY 1 LIMIT 1", self.maybe(0.5, " OFFSET 1"), ")"),
        ])
        return Node("(", test, self.maybe(0.2, " OR ", self.of(CONDITIONS, columns)), ")")

    def joined(self, depth):
        source, columns = self.relation(depth - 1)
        for _ in range(self.pick([0, 0, 0, 0, 1, 1, 1, 2])):
            other, theirs = self.relation(self.random.randint(0, depth - 1))
            roll, on = self.random.random(), self.equality(columns, theirs)
            if roll < 0.08:
                alias, value = self.name(), self.pick(theirs)
                rows = Node(f"(SELECT {value} AS c0 FROM ", other, " WHERE ", on, " ORDER BY ", self.order([value]), self.fill(" LIMIT {1|2})"))
                other, theirs, on = Node("LATERAL ", rows, f" {alias}"), [f"{alias}.c0"], "true"
            elif roll < 0.16:
                on = self.fill(f"{self.pick(columns)} {{<|>=|IS NOT DISTINCT FROM}} {self.pick(theirs)}")
            kind = self.fill(" {|LEFT }JOIN " if roll < 0.16 else " {||LEFT |LEFT |RIGHT |FULL }JOIN ")
            source, columns = Node(source, kind, other, " ON ", on), columns + theirs
        return source, columns

    def collected(self, width, depth):
        """Values that depend on the order of a sorted subquery. SQL does not promise that, but queries rely on it."""
        alias, inner = self.name(), self.pick([1, 2, 3])
        columns = [f"{alias}.{column}" for column in COLUMNS[:inner]]
        source = Node(" FROM (", self.query(inner, depth - 1, is_sorted=True), f") {alias}", self.maybe(0.3, " WHERE ", self.of(CONDITIONS, columns)))
        if self.chance(0.5):
            return [digest(self.of(["array_agg({a})", "string_agg({a}::text, ',')"], columns)) for _ in range(width)], source
        return [self.of(["row_number() OVER ()", "lag({a}) OVER ()"], columns)] + [self.scalar(columns) for _ in range(width - 1)], source

    def select(self, width, depth):
        head, roll = "SELECT ", self.random.random()
        if depth > 1 and self.chance(0.06):
            values, rest = self.collected(width, depth)
            return Node(head, self.named(values), rest)
        source, columns = self.joined(depth)
        rest = [" FROM ", source, self.maybe(0.35, " WHERE ", self.filter(columns, depth))]
        if roll < 0.3:
            keys = list(dict.fromkeys(self.key(columns) for _ in range(self.pick([0, 1, 1, 1, 2, 2, 3]))))
            values = [self.pick(keys) if keys and self.chance(0.55) else self.total(columns) for _ in range(width)]
            if keys and self.chance(0.1):
                values[-1] = self.fill(f"{{sum(count(*))|rank()}} OVER ({{PARTITION|ORDER}} BY {self.pick(keys)})")
            # PostgreSQL 15 takes a key that WHERE has fixed to be constant above a grouping set, and a computed one never to be null.
            has_sets = not rest[2] and set(keys) <= set(columns) and self.chance(0.2)
            grouping = self.fill(f"{{ROLLUP|CUBE}} ({', '.join(keys)})") if has_sets else ", ".join(keys)
            rest += [" GROUP BY ", grouping, self.maybe(0.15, " HAVING ", self.total(columns), " > 1")] if keys else []
        elif roll < 0.58:
            # Two windows need not number equal rows in the same way, so only one tells them apart.
            values = [self.window_call(columns, self.chance(0.6))]
            values += [self.window_call(columns, False) if self.chance(0.3) else self.scalar(columns) for _ in range(width - 1)]
            self.random.shuffle(values)
        else:
            values = [self.scalar(columns) for _ in range(width)]
            if roll < 0.63:
                values[-1] = self.of(["unnest(ARRAY[{a}, {a}])", "generate_series(1, least({a}, 2)::int)"], columns)
            elif roll < 0.7:
                first = self.random.sample(columns, min(len(columns), self.pick([1, 1, 2])))
                order = [" ORDER BY ", self.order(first), ", ", self.total_order(columns)]
                return Node(f"(SELECT DISTINCT ON ({', '.join(first)}) ", self.named(values), *rest, *order, ")")
        return Node(head, self.maybe(0.15, "DISTINCT "), self.named(values), *rest)

    def named(self, values):
        return listed(Node(value, f" AS {name}") for value, name in zip(values, COLUMNS))

    def labelled(self, width, depth):
        """A UNION ALL whose first column tells, or seems to tell, which side a row is from."""
        def side():
            source, columns = self.relation(depth - 1)
            values = [self.fill("{0|1|2}")] + [self.pick(columns) for _ in range(width - 1)]
            return Node("SELECT ", self.named(values), " FROM ", source, self.maybe(0.3, " WHERE ", self.of(CONDITIONS, columns)))
        return listed([side() for _ in range(self.pick([2, 2, 3]))], " UNION ALL ")

    def query(self, width, depth, is_sorted):
        head, roll, outer = "", self.random.random(), self.common
        if depth > 1 and not self.is_large and self.chance(0.12):
            name, its_width = self.name(), self.pick([1, 2, 3])
            head = Node(f"WITH {name} AS (", self.query(its_width, depth - 1, is_sorted=self.chance(0.5)), ") ")
            self.common = outer + [(name, its_width)]
        body = self.labelled(width, depth) if roll < 0.08 else self.select(width, depth)
        if roll > 0.9:
            other = self.query(width, self.random.randint(1, depth), is_sorted=self.chance(0.3))
            body = Node("(", body, self.fill(") {UNION|UNION ALL|UNION ALL|EXCEPT|INTERSECT} ("), other, ")")
        self.common = outer
        if not is_sorted:
            return Node(head, body, kind=width)
        if str(body).startswith("(SELECT DISTINCT ON") and roll <= 0.9:
            body = Node("SELECT * FROM ", body, f" {self.name()}")
        limit = self.fill(" {LIMIT 1|LIMIT 2|LIMIT 3|LIMIT 5|LIMIT 2 OFFSET 1|LIMIT 3 OFFSET 2|OFFSET 1|LIMIT 9000 OFFSET 1}")
        return Node(head, body, " ORDER BY ", self.total_order(COLUMNS[:width]), self.maybe(0.55, limit), kind=(width, "sorted"))
