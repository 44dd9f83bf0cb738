"""What an operator sees of a Kafka source's held columns and questions, and how they answer."""

from harness import happens, outcome
from sources import refusal, rows, state


def listed(client, column, name):
    found = outcome(client, f"SELECT {column} FROM silt.sources WHERE name = '{name}' AND {column} IS NOT NULL")
    return found[0][0].split(", ") if found and isinstance(found, list) else []


def held(client, name="s"):
    return listed(client, "held_columns", name)


def offered(client, name="s"):
    """The words that `RESUME` takes now."""
    return listed(client, "answers", name)


def is_held(client, table):
    """Whether a query of all these columns is refused for a held one."""
    found = rows(client, table)
    return isinstance(found, bytes) and b"is held" in found


def expect_held(client, column, name="s", seconds=90):
    """The column is spelled `table.column`."""
    table, _, own = column.partition(".")
    read = lambda: outcome(client, f"SELECT {own} FROM {table}")
    is_refused = happens(lambda: column in held(client, name) and read() == "55000", seconds)
    assert is_refused, f"{column} is not held, and gives {read()!s:.300}: {state(client, name)}"


def expect_to_stay_held(client, column, name="s"):
    expect_held(client, column, name)
    assert not happens(lambda: column not in held(client, name), 6), f"{column} is released: {rows(client, column.partition('.')[0])!s:.300}"


def fill(client, column, value, name="s"):
    """Waits until the source has the column."""
    statement, got = f"ALTER SOURCE {name} FILL {column} WITH {value}", []
    happens(lambda: got.append(outcome(client, statement)) or got[-1] not in ("42703", "40001"), 90)
    assert got[-1] == "ALTER SOURCE", f"{statement}: {refusal(client, statement)}: {state(client, name)}"


def keep(client, *columns):
    """Says that the stored values of these columns are right."""
    for column in columns:
        fill(client, column, f"COLUMN {column.partition('.')[2]}")


def expect_question(client, *words, name="s"):
    """The source must stop, offer the first word as an answer, have the others in `error`, and refuse a plain `RESUME`."""
    assert happens(lambda: offered(client, name), 90), f"it is {state(client, name)}, and has not asked for {words[0]}"
    status, error = state(client, name)
    assert status == "failed" and words[0] in offered(client, name), f"it is {status}, and offers {offered(client, name)}: {error}"
    assert all(word in error for word in words), f"{words} are not all in: {error}"
    assert outcome(client, f"ALTER SOURCE {name} RESUME") == "55000", "a plain RESUME is taken for an answer"
    return error


def answer(client, word, *words, table="t", name="s"):
    expect_question(client, word, *words, name=name)
    client.execute(f"ALTER SOURCE {name} RESUME TABLE {table} WITH {word}")


def attend(client, *words, table="t", name="s"):
    """Gives the first of these answers that is asked for, if any is. Every one must be true of the case's history."""
    if words and (word := next((word for word in words if word in offered(client, name)), None)):
        outcome(client, f"ALTER SOURCE {name} RESUME TABLE {table} WITH {word}")


def recopy_at_the_snapshot(client, table="t", name="s"):
    expect_question(client, "SKIP_SNAPSHOT", "another snapshot begins", "RECOPY TABLE", name=name)
    client.execute(f"ALTER SOURCE {name} RECOPY TABLE {table}")
