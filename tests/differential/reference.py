"""docs/functions.md, written from the lists that a running Silt shows in silt.functions."""

import collections
from pathlib import Path

PAGE = Path(__file__).parents[2] / "docs/functions.md"
LISTING = "SELECT family, kind, name, arguments, result, extension FROM silt.functions"
TITLES = {"arrays": "Arrays and JSON", "aggregates": "Aggregates and window functions", "system": "Everything else"}
INTRODUCTION = """# Functions, operators and casts

These are all that a query can use. They mean what they mean in PostgreSQL 15, with
[these differences](sql.md#where-silt-differs-from-postgresql), and `make test` compares each with a real PostgreSQL.
The table `silt.functions` also has their argument types. This page is written from it, by
`tests/differential/edges.py target/debug/silt --write-reference`.
"""


def page(rows):
    text = INTRODUCTION
    for family in dict.fromkeys(row[0] for row in rows):
        names, casts, extensions = collections.defaultdict(set), collections.defaultdict(list), {}
        for _, kind, name, source, target, extension in (row for row in rows if row[0] == family):
            if extension:
                extensions[name] = extension
            elif kind == "cast":
                casts[source].append(target)
            else:
                names[kind].add(name)
        text += f"\n## {TITLES.get(family, family.capitalize())}\n"
        for kind in sorted(names):
            text += f"\n**{kind.capitalize()}s:** {quoted(sorted(names[kind]))}.\n"
        if casts:
            text += "\n| a cast from | to |\n|---|---|\n"
            text += "".join(f"| `{source}` | {quoted(sorted(casts[source]))} |\n" for source in sorted(casts))
        if extensions:
            text += "\n| not in PostgreSQL | |\n|---|---|\n"
            text += "".join(f"| `{name}` | {extensions[name]} |\n" for name in sorted(extensions))
    return text


def quoted(names):
    return ", ".join(f"`{name}`" for name in names)
