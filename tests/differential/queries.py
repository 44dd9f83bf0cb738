"""Random queries, as trees that know how to become simpler."""

import re

from grammar import AGGREGATES, ANY, COMPARE, EXPRESSIONS, TESTS
from tables import ADDED, COLUMNS, VALUES

KINDS = ["int"] * 6 + ["text"] * 3 + ["num", "big", "bool"] * 2 + ["float", "date", "ts", "tz", "span"]
DIRECTION = "{|| DESC| NULLS FIRST| DESC NULLS LAST}"


class Node:
    """Text and other nodes. Any of `simpler`, or a node of the same kind below it, could stand in its place."""

    def __init__(self, *parts, kind=None, simpler=()):
        self.parts, self.kind, self.simpler = parts, kind, simpler

    def __str__(self):
        return "".join(map(str, self.parts))

    def walk(self):
        yield self
        for part in self.parts:
            if isinstance(part, Node):
                yield from part.walk()


def listed(items, between=", "):
    return Node(*[part for item in items for part in (between, item)][1:])


class Generator:
    """A scope is a list of (column, kind). A source is a FROM item, its scope, and columns that tell its rows apart."""

    def __init__(self, random, tables):
        self.random, self.pick, self.tables, self.names = random, random.choice, list(tables), 0

    def chance(self, odds):
        return self.random.random() < odds

    def maybe(self, odds, *parts):
        return Node(*parts, simpler=[""]) if self.chance(odds) else ""

    def name(self):
        self.names += 1
        return f"x{self.names}"

    def fill(self, template, scope=(), depth=0, **holes):
        def part(index, word):
            if index % 2 == 0:
                return word
            return self.pick(word.split("|")) if "|" in word else holes[word]() if word in holes else self.expr(word, scope, depth)
        return Node(*[part(*pair) for pair in enumerate(re.split(r"\{(.*?)\}", template))])

    def value(self, kind):
        return f"({self.pick(VALUES[kind])}){'::bigint' * (kind == 'big')}"

    def column(self, kind, scope):
        columns = [column for column, its_kind in scope if its_kind == kind]
        return self.pick(columns) if columns else self.value(kind)

    def expr(self, kind, scope, depth, about=None):
        if kind == "rough":
            return self.fill(self.pick(EXPRESSIONS[kind]), scope, depth - 1)
        if depth <= 0 or self.chance(0.15):
            leaf = self.column(kind, scope) if self.chance(0.75) else self.value(kind)
            return Node(leaf if self.chance(0.97) else f"nullif({leaf}, {leaf})", kind=kind)
        template, operand = self.pick(ANY if self.chance(0.2) else EXPRESSIONS[kind]), kind
        if kind == "bool" and (about or self.chance(0.5)) and about != "json":
            template, operand = self.pick(TESTS), about or self.pick(KINDS + ["uuid"])
        if kind == "json":
            template = self.pick(EXPRESSIONS[kind])
        same = self.column(operand, scope)
        node = self.fill(template.replace("{T}", f"{{{operand}}}"), scope, depth - 1, same=lambda: same,
                         column=lambda: self.column(operand, scope), value=lambda: self.value(operand))
        return Node(node, kind=kind, simpler=[self.column(kind, scope), self.value(kind)])

    def match(self, left, right):
        kind = self.pick(KINDS)
        test = self.fill(self.pick(["=", "=", "=", "=", "=", "=", COMPARE, "IS NOT DISTINCT FROM"]))
        sides = [self.expr(kind, side, 1) if self.chance(0.15) else self.column(kind, side) for side in (left, right)]
        extra = self.expr("bool", self.pick([left, right, left + right]), 1)
        return Node("(", sides[0], " ", test, " ", sides[1], ")", self.maybe(0.3, self.pick([" AND ", " AND ", " OR "]), extra))

    def subquery(self, kind, outer, depth):
        """An expression with a subquery in it, which may refer to `outer`."""
        source, scope, key = self.source(depth - 1)
        where = Node(" FROM ", source, self.maybe(0.8, " WHERE ", self.match(scope, outer) if self.chance(0.7) else self.condition(scope, depth - 1)))
        if kind == "bool":
            kind = self.pick(KINDS)
            tail = self.pick(["", "", "", " GROUP BY 1", " ORDER BY 1 LIMIT 2", " ORDER BY 1 OFFSET 1"])
            item = self.aggregate(kind, scope) if not tail and self.chance(0.2) else self.expr(kind, scope, self.pick([0, 0, 1]))
            test = self.pick(["({|NOT }EXISTS {rows})", "({it} {|NOT }IN {rows})", "({it} {|NOT }IN {rows})", f"({{it}} {COMPARE} {{ANY|ALL}} {{rows}})"])
            rows = Node("(SELECT ", item, where, self.maybe(1, tail), ")")
            return Node(self.fill(test, it=lambda: self.expr(kind, outer, 0), rows=lambda: rows), kind="bool")
        if self.chance(0.3):
            return Node("(SELECT ", self.expr(kind, scope, 1), where, " ORDER BY ", self.order(key), " LIMIT 1)", kind=kind)
        return Node("(SELECT ", self.aggregate(kind, scope), where, ")", kind=kind)

    def condition(self, scope, depth):
        if self.chance(0.15):
            # Columns of the same name from different tables, which are easily taken for each other.
            column, kind = self.pick(scope)
            return self.expr("bool", [other for other in scope if other[0].split(".")[1] == column.split(".")[1]], 2, kind)
        if depth <= 0 or self.chance(0.6):
            return self.expr("bool", scope, self.pick([1, 1, 2]))
        kind = self.pick(["int", "big", "num"])
        test = self.subquery("bool", scope, depth) if self.chance(0.7) else Node(
            "(", self.expr(kind, scope, 0), self.fill(f" {COMPARE} "), self.subquery(kind, scope, depth), ")", kind="bool")
        shape = self.pick(["{it}", "{it}", "({it} {AND|OR} {bool})", "(NOT {it})", "(NOT ({it} {AND|OR} {bool}))", "({it} IS {NULL|NOT TRUE})"])
        return Node(self.fill(shape, scope, 1, it=lambda: test), kind="bool")

    def order(self, keys):
        return listed(Node(key, self.maybe(1, self.fill(DIRECTION))) for key in keys)

    def aggregate(self, kind, scope, over=""):
        if not over and kind == "text" and self.chance(0.5):
            item = self.column("text", scope)
            call = self.pick([f"string_agg({{|DISTINCT }}{item}, ','", f"array_agg({{|DISTINCT }}{item}"])
            return self.fill(f"{call} ORDER BY {item}{DIRECTION})::text")
        if not over and kind == "rough" and self.chance(0.15):
            return self.fill("percentile_cont({0.5|0.9|0}) WITHIN GROUP (ORDER BY {int}{| DESC})", scope)
        after = Node(self.maybe(0.2, " FILTER (WHERE ", self.expr("bool", scope, 1), ")"), over)
        distinct = "" if over else self.maybe(0.25, "DISTINCT ")
        return self.fill(self.pick(AGGREGATES[kind]), scope, self.pick([0, 0, 1]), F=lambda: after, D=lambda: distinct)

    def window(self, kind, scope, key):
        """What depends on the order of peers is ordered by `key` too."""
        def over(*order):
            return Node(" OVER (", self.maybe(0.6, "PARTITION BY ", self.column(self.pick(KINDS), scope), " "), *order, ")")

        loose = self.order([self.column(self.pick(KINDS), scope) if self.chance(0.5) else self.column("int", scope)])
        total = Node("ORDER BY ", self.maybe(0.6, loose, ", "), self.order(key))
        frame = self.fill("BETWEEN {UNBOUNDED PRECEDING|3 PRECEDING|1 PRECEDING|CURRENT ROW|1 FOLLOWING} AND {1 PRECEDING|CURRENT ROW|2 FOLLOWING|UNBOUNDED FOLLOWING}")
        if kind in ("big", "rough") and self.chance(0.5):
            if kind == "big" and self.chance(0.5):
                return Node(self.fill("{row_number()|ntile(3)}"), over(total))
            return Node(self.fill("{rank|dense_rank}()" if kind == "big" else "{percent_rank|cume_dist}()"), over("ORDER BY ", loose))
        if kind != "rough" and self.chance(0.4):
            call = self.pick(["{lag|lead}({T}{|, 2|, 0|, -1})", "{lag|lead}({T}, 1, {T})", "{first|last}_value({T})", "nth_value({T}, 2)"])
            return Node(self.fill(call.replace("T", kind), scope), over(total, self.maybe(0.5, " ROWS ", frame)))
        by_time = self.fill(" RANGE BETWEEN INTERVAL '{1 day|1 month}' PRECEDING AND CURRENT ROW")
        return self.aggregate(kind, scope, self.pick([
            over(), over("ORDER BY ", loose), over(total, " ROWS ", frame), over("ORDER BY ", loose, self.fill(" {RANGE|GROUPS} "), frame),
            over("ORDER BY ", self.order([self.column(self.pick(["date", "ts", "tz"]), scope)]), by_time)]))

    def source(self, depth):
        alias, roll = self.name(), self.random.random()
        if depth <= 0 or roll < 0.35:
            return Node(f"{self.pick(self.tables)} {alias}"), [(f"{alias}.{name}", kind) for name, _, kind in COLUMNS + [ADDED]], [f"{alias}.id"]
        if roll < 0.65:
            kinds = ["int"] + self.random.choices(KINDS, k=self.pick([1, 2, 3]))
            scope = [(f"{alias}.c{index}", kind) for index, kind in enumerate(kinds)]
            return Node("(", self.query(kinds, depth - 1), f") {alias}"), scope, [column for column, _ in scope]
        (left, left_scope, left_key), (right, right_scope, right_key) = self.source(depth - 1), self.source(depth - 1)
        join = self.fill(" {|LEFT |LEFT |RIGHT |FULL }JOIN ")
        on = Node(self.match(left_scope, right_scope), simpler=["true"])
        if self.chance(0.1):
            kinds = ["int", self.pick(KINDS)]
            items = [self.aggregate(kind, right_scope) for kind in kinds] if self.chance(0.5) else [self.expr(kind, right_scope, 1) for kind in kinds]
            scope = [(f"{alias}.c{index}", kind) for index, kind in enumerate(kinds)]
            lateral = Node(self.fill(" {|LEFT }JOIN LATERAL (SELECT "), items[0], " AS c0, ", items[1], " AS c1 FROM ", right, " WHERE ", on, f") {alias} ON true")
            return Node("(", left, lateral, ")"), left_scope + scope, left_key + [column for column, _ in scope]
        if self.chance(0.1):
            return Node("(", left, join, right, self.fill(" USING ({k|i|s|c0|i, b|id}))")), left_scope + right_scope, left_key + right_key
        return Node("(", left, join, right, " ON ", on, ")"), left_scope + right_scope, left_key + right_key

    def select(self, kinds, depth):
        source, scope, key = self.source(depth)
        rest, roll = [self.maybe(0.55, " WHERE ", self.condition(scope, depth))], self.random.random()
        if roll < 0.35:
            groups = [(str(self.expr(kind, scope, 1)) if self.chance(0.2) else self.column(kind, scope), kind)
                      for kind in self.random.choices(kinds + ["int"], k=self.pick([0, 1, 1, 2])) if kind != "rough"]
            groups = [group for group in dict.fromkeys(groups) if re.search(r"x\d", group[0])]
            keys = ", ".join(column for column, _ in groups)
            if groups:
                # PostgreSQL 15 itself forgets that a computed key of a grouping set may be null.
                sets = keys if "(" in keys or "CASE" in keys else self.pick([keys] * 5 + [f"ROLLUP ({keys})", f"CUBE ({keys})", f"GROUPING SETS (({keys}), ({groups[0][0]}), ())"])
                rest += [" GROUP BY ", Node(sets, simpler=[keys])]
            rest.append(self.maybe(0.25, " HAVING ", self.expr("bool", groups + [(self.aggregate(kind, scope), kind) for kind in sorted(set(KINDS))], 1)))
            flags = [(f"grouping({keys})", "int")] * (groups != [] and self.chance(0.2))
            items = [self.expr(kind, groups + flags + [(self.aggregate(kind, scope), kind)], self.pick([0, 0, 0, 1]))
                     if kind != "rough" else self.aggregate(kind, scope) for kind in kinds]
        else:
            special = (lambda kind: self.window(kind, scope, key)) if roll < 0.55 else (lambda kind: self.subquery(kind, scope, depth)) if roll < 0.65 else None
            places = [index for index in range(len(kinds)) if special and self.chance(0.6)]
            if roll < 0.55 and not all(column.endswith(".id") for column in key):
                # A subquery's rows may be alike, and two windows need not number those the same way.
                places = places[:1]
            items = [special(kind) if index in places else self.expr(kind, scope, self.pick([0, 0, 1, 2])) for index, kind in enumerate(kinds)]
        items = [self.value(kind) if kind != "rough" and self.chance(0.1) else item for item, kind in zip(items, kinds)]
        items = [Node(Node(item, simpler=[self.value(kind) if kind != "rough" else "0"]), f" AS c{index}") for index, (item, kind) in enumerate(zip(items, kinds))]
        # PostgreSQL 15 takes a key that WHERE has fixed to be constant above a grouping set too, and DISTINCT then drops the total.
        is_risky = re.search(r"GROUP BY (ROLLUP|CUBE|GROUPING SETS)", "".join(map(str, rest[1:]))) and rest[0]
        distinct = self.maybe(0.12 * ("rough" not in kinds and not is_risky), "DISTINCT ")
        return Node("SELECT ", distinct, listed(items), " FROM ", source, *rest)

    def query(self, kinds, depth):
        kind, body = tuple(kinds), self.select(kinds, depth)
        if "rough" in kinds:
            return body
        body = Node(body, kind=kind)
        if depth > 0 and self.chance(0.25):
            body = Node("(", body, self.fill(") {UNION|UNION ALL|UNION ALL|INTERSECT|EXCEPT} ("), self.query(kinds, depth - 1), ")", kind=kind)
        elif depth > 0 and self.chance(0.08):
            name = self.name()
            body = Node(f"WITH {name} AS (", body, self.fill(f") SELECT {{*|{'*' if kinds[0] == 'float' else 'DISTINCT ON (c0) *'}}} FROM {name} ORDER BY "),
                        self.order([f"c{index}" for index in range(len(kinds))]), kind=kind)
            return body
        limit = self.fill(" {LIMIT 1|LIMIT 3|LIMIT 5 OFFSET 2|OFFSET 3|LIMIT 0|LIMIT 10}")
        order = self.order(self.random.sample([f"c{index}" for index in range(len(kinds))], len(kinds)))
        return Node(body, self.maybe(0.35, " ORDER BY ", order, self.maybe(0.8, limit)), kind=kind)

    def statement(self):
        """Most are about the shape of the query, and the rest are expressions over one table."""
        if self.chance(0.7):
            return self.query(self.random.choices(KINDS + ["rough"], k=self.pick([1, 2, 3])), self.pick([1, 1, 2, 2, 3]))
        source, scope, key = self.source(0)
        if self.chance(0.3):
            return Node(f"SELECT {key[0]} FROM ", source, " WHERE ", self.expr("bool", scope, self.pick([1, 2, 3])))
        return Node(f"SELECT {key[0]}, ", self.expr(self.pick(KINDS + ["rough", "text", "json"]), scope, self.pick([1, 2, 3])), " FROM ", source)
