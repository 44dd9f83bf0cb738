"""Writes that take no snapshot, sent to one node the moment that another has acknowledged a change of what they mean.

The changes are numbered, and so is a whole transaction. A lone `INSERT` cannot be, so after one in doubt its key is left out.
"""

import contextlib
import itertools

from network import Failed, Session, message

COLUMNS = "(k INT PRIMARY KEY, a INT, b INT, era INT DEFAULT {})"


def send_whole(session, *parts):
    """Sends a transaction in one piece. A part is a statement, or the data of the `COPY` before it. Raises the first error."""
    encode = lambda part: message(b"Q", part.encode() + b"\0") if isinstance(part, str) else message(b"d", part) + message(b"c")
    request, codes = b"".join(map(encode, parts)), []
    for _ in [part for part in parts if isinstance(part, str)]:
        try:
            session.exchange(request, copy_data=None)
        except Failed as failure:
            codes.append(failure)
            if not session.is_open:
                break
        request = b""
    if codes:
        raise codes[0]


class Desk:
    """The model: a table, and whether its writer may write."""

    def __init__(self, name, rng):
        self.name, self.rng, self.eras = name, rng, itertools.count(1)
        self.rows, self.era, self.refusal, self.doubts = {}, 0, None, set()
        self.grant = f"GRANT INSERT, UPDATE ON {name} TO {name}_group"
        self.remedy = None

    def create(self):
        self.rows, self.era = {}, next(self.eras)
        return f"CREATE TABLE {self.name} {COLUMNS.format(self.era)}; {self.grant}"

    def change(self):
        name = self.name
        if self.remedy:
            sql, self.remedy, self.refusal = self.remedy(), None, None
            return sql
        bars = [
            ("42501", f"REVOKE INSERT ON {name} FROM {name}_group", self.grant),
            ("42501", f"REVOKE {name}_group FROM {name}", f"GRANT {name}_group TO {name}"),
            ("42P01", f"ALTER TABLE {name} RENAME TO {name}_aside", f"ALTER TABLE {name}_aside RENAME TO {name}"),
            ("42P01", f"DROP TABLE {name}", f"UNDROP TABLE {name}; {self.grant}"),
            ("42703", f"ALTER TABLE {name} RENAME a TO c", f"ALTER TABLE {name} RENAME c TO a"),
            ("23514", f"ALTER TABLE {name} ADD CONSTRAINT no CHECK (a < 0) NOT VALID", f"ALTER TABLE {name} DROP CONSTRAINT no"),
        ]
        match self.rng.randrange(8):
            case 0:
                self.era = next(self.eras)
                return f"ALTER TABLE {name} ALTER era SET DEFAULT {self.era}"
            case 1:
                self.rows = {k: (b, a, era) for k, (a, b, era) in self.rows.items()}
                return "; ".join(f"ALTER TABLE {name} RENAME {old} TO {new}" for old, new in ["ac", "ba", "cb"])
            case 2:
                return f"DROP TABLE IF EXISTS {name}_old; ALTER TABLE {name} RENAME TO {name}_old; {self.create()}"
            case 3:
                rows, self.rows = self.rows, {}
                self.remedy = lambda: setattr(self, "rows", rows) or f"RESTORE TABLE {name} BEFORE TRUNCATE"
                return f"TRUNCATE {name}"
        self.refusal, sql, remedy = self.rng.choice(bars)
        self.remedy = lambda: remedy
        return sql


def mind_desk(client):
    rng, workload, numbers, keys = client.rng, client.workload, itertools.count(1), itertools.count(1)
    desk = Desk(name := f"desk_{next(workload.ids)}", rng)

    def commit(sql):
        numbered = f"BEGIN; SET LOCAL silt.source = '{name}'; SET LOCAL silt.sequence = {next(numbers)}; {sql}; COMMIT"
        return workload.insist(client, "desk change", numbered) is not None

    def write(session):
        k, how = next(keys), rng.choice(["lone", "prepared", "insert", "copy"])
        insert = f"INSERT INTO own.{name} (k, a, b) VALUES ({k}, 1, 2)"
        with client.operation("desk write", how=how, after=sql, due=desk.refusal) as op:
            op.at_stake = True
            if how in ("lone", "prepared"):
                (session.run if how == "lone" else session.pipeline)(insert)
            else:
                parts = [insert] if how == "insert" else [f"COPY own.{name} (k, a, b) FROM STDIN", f"{k}\t1\t2\n".encode()]
                send_whole(session, "BEGIN", *parts, "COMMIT")
            desk.rows[k] = 1, 2, desk.era
        if op.outcome == "unknown":
            desk.doubts.add(k)

    commit(f"CREATE USER {name}; CREATE ROLE {name}_group; GRANT {name}_group TO {name}; {desk.create()}")
    while not workload.over.wait(rng.random() / 2):
        with contextlib.suppress(Failed), contextlib.closing(Session(rng.choice(client.ips), name)) as writer:
            for is_after_change in (False, True):
                sql = is_after_change and desk.change()
                if sql and not commit(sql):
                    return
                if writer.is_open:
                    write(writer)
            with client.operation("desk read", after=sql) as op:
                rows = [list(map(int, row)) for row in client.session.run(f"SELECT k, a, b, era FROM {name}")] if not desk.refusal else None
                op.wrong = rows is not None and {(k, tuple(rest)) for k, *rest in rows if k not in desk.doubts} ^ set(desk.rows.items())


def check(ops, retryable):
    for op in ops["desk write"]:
        if op.code != op.due and op.code not in retryable:
            yield "P118", f"a write took no notice of the change before it: {op}"
    yield from (("P118", f"rows differ from the model: {op}") for op in ops["desk read"] if not op.code and op.wrong)
