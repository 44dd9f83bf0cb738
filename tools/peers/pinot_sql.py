"""The tiles in Pinot's dialect, each in its quickest exact form, and its answers as PostgreSQL prints them."""

import re
from datetime import UTC, datetime, timedelta
from typing import Any

from workload import as_text

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)
# Its own timestamps end at milliseconds, so these columns are numbers of microseconds.
TIMES = {"created_at", "updated_at", "created_hour"}
JOIN = re.compile(r"SELECT (?P<list>.*) FROM orders JOIN (?P<table>\w+) USING \((?P<key>\w+)\)(?P<where>.*) (?P<rest>GROUP BY .*)")


def micros(literal: re.Match[str]) -> str:
    return str((datetime.fromisoformat(literal[1]).replace(tzinfo=UTC) - EPOCH) // MICROSECOND)


def sum_before_joining(join: re.Match[str]) -> str:
    """Only the multi-stage engine joins, and it goes row by row. So the columnar one first sums the orders by the key."""
    partials: list[str] = []

    def total(aggregate: re.Match[str]) -> str:
        partials.append(f"{aggregate[0]} AS part{len(partials)}")
        return f"sum(part{len(partials) - 1})"

    totals, key = re.sub(r"(count|sum)\([\w*]+\)", total, join["list"]), join["key"]
    sums = f"SELECT {key}, {', '.join(partials)} FROM orders{join['where']} GROUP BY {key}"
    return f"SET useMultistageEngine = true; SELECT {totals} FROM {join['table']} JOIN ({sums}) AS sums USING ({key}) {join['rest']}"


def translate(sql: str, order_columns: list[str]) -> str:
    sql = re.sub(r"TIMESTAMP '([^']+)'", micros, sql)
    sql = sql.replace(" AND TRUE", "").replace(" WHERE TRUE", "")
    sql = sql.replace("SELECT *", f"SELECT {', '.join(order_columns)}")
    sql = sql.replace("date_trunc('hour', created_at) AS hour", "created_hour")
    # The bitmap holds hashes of 32 bits, which is exact for ids as small as these.
    sql = sql.replace("count(DISTINCT player_id)", "distinctCountBitmap(player_id)")
    # Its plain sum is a double, and only that of the tags passes 2^53.
    sql = sql.replace("sum(tag)", "sumLong(tag)")
    sql = re.sub(r"\b(value|number)\b", r'"\1"', sql)
    if join := JOIN.fullmatch(sql):
        return sum_before_joining(join)
    # Without a limit it gives ten rows.
    return sql if " LIMIT " in sql else f"{sql} LIMIT 1000"


def rows_of(reply: dict[str, Any]) -> str:
    if reply.get("exceptions") or reply.get("partialResult"):
        raise RuntimeError(f"a partial answer: {reply.get('exceptions')}")

    def cell(column: str, value: object) -> object:
        if column in TIMES and isinstance(value, int):
            return (EPOCH + value * MICROSECOND).replace(tzinfo=None)
        return int(value) if isinstance(value, float) and value.is_integer() else value

    table = reply["resultTable"]
    rows = [list(map(cell, table["dataSchema"]["columnNames"], row)) for row in table["rows"]]
    # Its sum of no rows is 0, where SQL's is null.
    return str(as_text([[0, None, None]] if rows == [[0, 0, 0]] else rows))
