"""Columns appear in a topic with schemas. Each must be refused, or have the database's value in every row."""

import json
import time

import history
from network import Failed
from source_kafka import create

TOPIC, ROWS = "db.public.widening", 300
ASKED_FOR = {("55000", "held read"), ("42703", "held read"), ("55000", "fill"), ("42703", "fill")}


class Holds:
    """An odd column has a constant in its older rows, and is filled. An even one has a value for each row, and is sent again."""

    def __init__(self, topic):
        self.broker, self.producer, self.lsn, self.touched = topic.broker, topic.producer, 0, [set()]
        self.broker.create(TOPIC, partitions=3)
        self.send(range(ROWS), "c")
        self.tables = create(self.broker.address, repr(TOPIC), "widening")

    def value(self, column, id):
        return 7 if column % 2 and id not in self.touched[column] else column * 1000 + id

    def send(self, ids, op="u"):
        records = []
        for id in ids:
            self.lsn += 1
            row = {"id": id} | {f"c{column}": self.value(column, id) for column in range(1, len(self.touched))}
            fields = [{"type": "int32", "field": name, "optional": name != "id"} for name in row]
            source = {"name": "db", "table": "widening", "sequence": json.dumps([str(self.lsn)] * 2), "lsn": self.lsn, "txId": self.lsn}
            key = {"schema": {"type": "struct", "fields": fields[:1]}, "payload": {"id": id}}
            schema = {"type": "struct", "fields": [{"type": "struct", "field": "after", "fields": fields}]}
            value = {"schema": schema, "payload": {"before": None, "after": row, "source": source, "op": op}}
            records.append({"key": json.dumps(key), "value": json.dumps(value), "headers": {"__debezium.context.runId": "1"}})
        self.broker.send(TOPIC, *records, producer=self.producer)

    def widen(self, client):
        column, ids = len(self.touched), client.rng.sample(range(ROWS), ROWS)
        self.touched.append(set(ids[:40]))
        self.send(ids[:40])
        time.sleep(3)
        if column % 2 == 0:
            self.send(ids[40:-1])
            time.sleep(6)
            return self.send(ids[-1:])
        # This goes on after the run's end, so that no column is left held.
        for _ in range(300):
            if client.workload.log_in(client):
                with client.operation("fill", column=column) as op:
                    client.session.run(f"ALTER SOURCE widening FILL widening.c{column} WITH 7")
                if not op.code:
                    return
            time.sleep(0.3)

    def read(self, client):
        last = len(self.touched) - 1
        if column := client.rng.choice([last, last, client.rng.randint(0, last)]):
            with client.operation("held read", column=column) as op:
                rows = client.session.run(f"SELECT id, c{column} FROM widening")
                # A filled row's own record may still be on its way.
                op.wrong = [row for row in rows if row[1] not in [str(self.value(column, int(row[0]))), *["7"] * (column % 2)]][:5]
                op.found = len(rows)

    def differences(self, run):
        due = [[str(id), *(str(self.value(column, id)) for column in range(1, len(self.touched)))] for id in range(ROWS)]
        names = "".join(f", c{column}" for column in range(1, len(self.touched)))
        try:
            found = run(f"SELECT id{names} FROM own.widening ORDER BY id")
        except Failed as failure:
            return failure, run("SELECT name, state, error FROM silt.sources")
        return found != due and [len(found), *(row for row in found if row not in due)][:4]

    def check(self, ops):
        yield from (("P157", f"a column has values that no record had: {op}") for op in history.ok(ops["held read"]) if op.wrong)
